//! All the sockets that a node reads. Worker 0 changes them, and each worker keeps a list of its own.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use rankcast_link::MAX_BATCH_DATAGRAMS;
use rankcast_wire::{Counter, Time};

use super::{
    Outlet, Socket, Steering,
    drops::{Causes, Ledger},
};
use crate::shared::{Shared, lock};

/// Sockets are added to trace damage only up to this many, as each is polled in every round.
const MOST_SOCKETS: usize = 128;

pub(crate) struct Sockets {
    steering: Steering,
    open: Mutex<Open>,
    /// Counts the changes to the open sockets.
    version: AtomicU64,
    ledger: Mutex<Ledger>,
}

#[derive(Default)]
struct Open {
    /// Each with the worker that reads it. The first at an address heads its group.
    sockets: Vec<(usize, Arc<Socket>)>,
    /// The links that they serve.
    links: Vec<Arc<Outlet>>,
}

impl Sockets {
    pub(crate) fn new(steering: Steering) -> Self {
        Self { steering, open: Mutex::default(), version: 0.into(), ledger: Mutex::new(Ledger::new()) }
    }

    /// Each socket with its worker, unless they are still those of this `version`.
    pub(super) fn changed(&self, version: &mut u64) -> Option<Vec<(usize, Arc<Socket>)>> {
        let newest = self.version.load(SeqCst);
        (std::mem::replace(version, newest) != newest).then(|| lock(&self.open).sockets.clone())
    }

    /// The first socket at an address.
    pub(super) fn find(&self, address: SocketAddr) -> Option<Arc<Socket>> {
        lock(&self.open).sockets.iter().map(|(_, it)| it).find(|it| it.address == address).cloned()
    }

    /// The same, after binding its group if the address is new.
    pub(super) fn bind(&self, address: SocketAddr, shared: &Shared) -> io::Result<Arc<Socket>> {
        if let Some(first) = self.find(address) {
            return Ok(first);
        }
        let first = Arc::new(Socket::bind(address, &shared.nat)?);
        let others = first.steer(&self.steering).unwrap_or_else(|error| {
            shared.events.log("link", format!("one thread reads all that comes to {address}: {error}"));
            Vec::new()
        });
        let group = [first.clone()].into_iter().chain(others.into_iter().map(Arc::new));
        lock(&self.open).sockets.extend(self.steering.readers.iter().copied().zip(group));
        Ok(first)
    }

    /// Closes the sockets that none of these links uses, but for those at the `unlinked` addresses, and has the workers take up the rest.
    pub(super) fn keep_for(
        &self,
        links: Vec<Arc<Outlet>>,
        unlinked: &std::collections::BTreeSet<SocketAddr>,
        shared: &Shared,
    ) {
        let mut open = lock(&self.open);
        open.sockets.retain(|(_, socket)| {
            unlinked.contains(&socket.address) || links.iter().any(|link| socket.serves(link.route))
        });
        open.links = links;
        self.announce(shared);
    }

    fn announce(&self, shared: &Shared) {
        self.version.fetch_add(1, SeqCst);
        shared.mailboxes.iter().for_each(|mailbox| mailbox.ring());
    }

    /// Puts what the kernel has dropped at some sockets down to this node or to its links.
    pub(super) fn explain_drops(&self, drops: Vec<(Arc<Socket>, u64)>, now: Time, shared: &Shared) {
        let mut ledger = lock(&self.ledger);
        ledger.enter(now, Causes::read());
        for (socket, dropped) in drops {
            let Causes { overflowed, damaged } = ledger.claim(dropped);
            shared.count(Counter::Overflowed, overflowed);
            shared.count(Counter::BadChecksums, damaged);
            let links =
                Vec::from_iter(lock(&self.open).links.iter().filter(|it| socket.serves(it.route)).cloned());
            for link in links {
                link.gate.excuse_loss(overflowed * MAX_BATCH_DATAGRAMS as u64);
                let Some(peer) = link.peer().filter(|_| damaged > 0) else { continue };
                self.close_stale_branch(&link, peer, shared);
                if socket.hears(peer) {
                    link.gate.count_damage(damaged);
                } else if link.gate.has_lost() {
                    self.branch(&link, peer, shared);
                }
            }
        }
    }

    fn close_stale_branch(&self, link: &Outlet, peer: SocketAddr, shared: &Shared) {
        let is_stale =
            |(_, it): &mut (_, Arc<Socket>)| it.only.is_some() && it.serves(link.route) && !it.hears(peer);
        if lock(&self.open).sockets.extract_if(.., is_stale).count() > 0 {
            self.announce(shared);
        }
    }

    /// The kernel does not say who sent a damaged datagram, but a socket that reads one link does. Worker 0 reads it.
    fn branch(&self, link: &Outlet, peer: SocketAddr, shared: &Shared) {
        let (sockets, far) = (&mut lock(&self.open).sockets, link.route.far);
        let mut serving = sockets.iter().map(|(_, it)| it).filter(|it| it.serves(link.route));
        let (Some(first), has_one) = (serving.next(), serving.any(|it| it.only.is_some())) else { return };
        if has_one || sockets.iter().filter(|&&(reader, _)| reader == 0).count() >= MOST_SOCKETS {
            return;
        }
        // It fails while there is no route to the neighbour. The shared sockets then serve the link.
        match first.branch(far, peer) {
            Ok(branch) => sockets.push((0, Arc::new(branch))),
            Err(error) => return shared.events.log("link", format!("no own socket for {peer}: {error}")),
        }
        self.announce(shared);
    }
}
