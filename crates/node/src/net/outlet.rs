//! Where any thread puts a link's datagrams on the wire.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use nix::errno::Errno;
use rankcast_link::{Gate, Link};
use rankcast_wire::Time;

use super::Socket;
use crate::{Shaper, clock, shared::lock};

pub(crate) struct Outlet {
    pub(crate) gate: Arc<Gate>,
    /// The link's own, or the shared one if the process has no descriptor to spare.
    socket: Arc<Socket>,
    far: SocketAddr,
    dscp: u8,
    shaper: Option<Mutex<Box<dyn Shaper>>>,
    errors: Mutex<Option<(u64, Errno)>>,
}

impl Outlet {
    pub(crate) fn new(link: &Link, socket: Arc<Socket>, shaper: Option<Box<dyn Shaper>>) -> Self {
        let (gate, far, dscp) = (link.gate().clone(), link.terms().far, link.terms().dscp);
        let socket = socket.sender().map_or(socket, Arc::new);
        Self { gate, socket, far, dscp, shaper: shaper.map(Mutex::new), errors: Mutex::default() }
    }

    /// How long frames wait before they are sealed.
    pub(crate) fn lead(&self) -> Duration {
        self.shaper.as_ref().map_or(Duration::ZERO, |shaper| lock(shaper).lead())
    }

    /// Sends a batch. The caller then watches the deadline that [`Outlet::release`] returns.
    pub(crate) fn send(&self, now: Time, waited: Duration, batch: &mut [u8], segment: usize) {
        match &self.shaper {
            Some(shaper) => lock(shaper)
                .send(now, waited, batch, segment, &mut |batch, segment| self.wire(batch, segment)),
            None => self.wire(batch, segment),
        }
    }

    /// Sends what the shaper has held until now, and returns when it will have more.
    pub(crate) fn release(&self, now: Time) -> Option<Time> {
        let mut shaper = lock(self.shaper.as_ref()?);
        if shaper.deadline()? <= now {
            shaper.release(now, &mut |batch, segment| self.wire(batch, segment));
        }
        shaper.deadline()
    }

    /// Advances the link and sends what it has. Returns the same as [`Outlet::release`].
    pub(crate) fn advance(&self, link: &mut Link, buffer: &mut Vec<u8>) -> Option<Time> {
        let now = clock::now();
        link.advance(now);
        while let Some(segment) = link.transmit(now, buffer) {
            self.send(now, Duration::ZERO, buffer, segment);
        }
        self.release(now)
    }

    /// Ends the link's session, and tells the neighbour.
    pub(crate) fn close(&self, link: &mut Link) {
        let now = clock::now();
        if let Some(mut farewell) = link.close(now) {
            let len = farewell.len();
            self.send(now, Duration::ZERO, &mut farewell, len);
        }
    }

    /// How many sends failed since the last call, and why the last one did.
    pub(crate) fn take_errors(&self) -> Option<(u64, Errno)> {
        lock(&self.errors).take()
    }

    fn wire(&self, batch: &[u8], segment: usize) {
        if let Err(error) = self.socket.send(self.far, self.dscp, batch, segment) {
            let mut errors = lock(&self.errors);
            *errors = Some((errors.map_or(1, |(count, _)| count + 1), error));
        }
    }
}
