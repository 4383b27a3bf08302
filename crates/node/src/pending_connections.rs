//! Bounds the TCP connections of peers that have yet to show who they are. Without it, anyone who can
//! reach a port could use up the node's descriptors.

use std::{
    collections::VecDeque,
    io,
    net::{Shutdown, SocketAddr},
    os::fd::AsFd,
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::{net::TcpStream, task::AbortHandle, time::sleep};

use crate::shared::lock;

const PLACES: usize = 64;
const PATIENCE: Duration = Duration::from_secs(10);

/// One port's strangers. Each is hung up on unless it is admitted in time. Clones share them.
#[derive(Clone, Default)]
pub struct PendingConnections(Arc<Mutex<VecDeque<Stranger>>>);

struct Stranger {
    peer: SocketAddr,
    socket: std::net::TcpStream,
    timer: AbortHandle,
}

impl Drop for Stranger {
    fn drop(&mut self) {
        self.timer.abort();
    }
}

impl PendingConnections {
    /// Takes a new connection, inside a runtime. If there is no place, the address with the most loses its
    /// oldest, so a flood shuts nobody else out.
    pub fn enter(&self, stream: &TcpStream) -> io::Result<()> {
        self.hold(stream.peer_addr()?, stream.as_fd().try_clone_to_owned()?.into(), PATIENCE);
        Ok(())
    }

    /// Moves a connection to the places of `other`, which may be these, and gives it `patience` from now.
    pub fn pass(&self, peer: SocketAddr, other: &Self, patience: Duration) {
        if let Some(socket) = self.remove(peer).and_then(|stranger| stranger.socket.try_clone().ok()) {
            other.hold(peer, socket, patience);
        }
    }

    fn hold(&self, peer: SocketAddr, socket: std::net::TcpStream, patience: Duration) {
        let crowded = {
            let strangers = lock(&self.0);
            let alike = |peer: &SocketAddr| strangers.iter().filter(|s| s.peer.ip() == peer.ip()).count();
            strangers.iter().rev().filter(|_| strangers.len() >= PLACES).map(|s| s.peer).max_by_key(alike)
        };
        crowded.into_iter().for_each(|peer| self.hang_up(peer));
        // The address may be back before its last connection's time is up.
        self.hang_up(peer);
        let pending = self.clone();
        let timer = tokio::spawn(async move {
            sleep(patience).await;
            pending.hang_up(peer);
        });
        lock(&self.0).push_back(Stranger { peer, socket, timer: timer.abort_handle() });
    }

    /// Lets a connection stay.
    pub fn admit(&self, peer: SocketAddr) {
        self.remove(peer);
    }

    fn hang_up(&self, peer: SocketAddr) {
        if let Some(stranger) = self.remove(peer) {
            // It fails only if the peer has gone.
            let _ = stranger.socket.shutdown(Shutdown::Both);
        }
    }

    fn remove(&self, peer: SocketAddr) -> Option<Stranger> {
        let mut strangers = lock(&self.0);
        let at = strangers.iter().position(|stranger| stranger.peer == peer)?;
        strangers.remove(at)
    }
}
