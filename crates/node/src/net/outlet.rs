//! Where any thread puts a link's datagrams on the wire.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use nix::errno::Errno;
use rankcast_driver::Route;
use rankcast_link::{Gate, Link};
use rankcast_topology::is_stand_in;
use rankcast_wire::Time;

use super::Socket;
use crate::{Shaper, clock, shared::lock, vm_generation::VmGeneration};

pub(crate) struct Outlet {
    pub(super) gate: Arc<Gate>,
    pub(super) route: Route,
    /// The link's own, or the shared one if the process has no descriptor to spare.
    socket: Arc<Socket>,
    dscp: u8,
    /// The one that the link's keys are from.
    generation: VmGeneration,
    /// None, or one for each worker, so that no worker waits for another's system call.
    shapers: Vec<Mutex<Box<dyn Shaper>>>,
    errors: Mutex<Option<(u64, Errno)>>,
}

impl Outlet {
    pub(crate) fn new(
        link: &Link,
        socket: Arc<Socket>,
        shapers: Vec<Box<dyn Shaper>>,
        generation: VmGeneration,
    ) -> Self {
        let (gate, route, dscp) = (link.gate().clone(), Route::of(link.terms()), link.terms().dscp);
        let (socket, shapers) =
            (socket.sender().map_or(socket, Arc::new), shapers.into_iter().map(Mutex::new).collect());
        Self { gate, route, socket, dscp, generation, shapers, errors: Mutex::default() }
    }

    /// How long a worker's frames wait before they are sealed.
    pub(crate) fn lead(&self, worker: usize) -> Duration {
        self.shapers.get(worker).map_or(Duration::ZERO, |shaper| lock(shaper).lead())
    }

    /// How many sends failed since the last call, and why the last one did.
    pub(crate) fn take_errors(&self) -> Option<(u64, Errno)> {
        lock(&self.errors).take()
    }

    /// Where the neighbour is, unless it dials out and has yet to call.
    pub(super) fn peer(&self) -> Option<SocketAddr> {
        Some(self.route.far).filter(|&far| !is_stand_in(far)).or_else(|| self.gate.caller())
    }

    /// Sends a batch, past any shaper.
    pub(crate) fn wire(&self, batch: &[u8], segment: usize) {
        if self.generation.has_ended() {
            return;
        }
        let Some(far) = self.peer() else { return };
        if let Err(error) = self.socket.send(far, self.dscp, batch, segment) {
            let mut errors = lock(&self.errors);
            *errors = Some((errors.map_or(1, |(count, _)| count + 1), error));
        }
    }
}

/// The outlets at which one worker's shapers hold datagrams, each with when it next lets some go.
#[derive(Default)]
pub(crate) struct Held(Vec<(Time, Arc<Outlet>)>);

impl Held {
    /// Sends a batch by way of the worker's shaper, if the link has one.
    pub(crate) fn send(
        &mut self,
        worker: usize,
        outlet: &Arc<Outlet>,
        waited: Duration,
        batch: &mut [u8],
        segment: usize,
    ) {
        let Some(mut shaper) = outlet.shapers.get(worker).map(lock) else {
            return outlet.wire(batch, segment);
        };
        shaper.send(clock::now(), waited, batch, segment, &mut |batch, segment| outlet.wire(batch, segment));
        self.0.retain(|(_, other)| !Arc::ptr_eq(other, outlet));
        self.0.extend(shaper.deadline().map(|at| (at, outlet.clone())));
    }

    /// Sends what has been held until now.
    pub(crate) fn release(&mut self, worker: usize) {
        if self.0.is_empty() {
            return;
        }
        let now = clock::now();
        self.0.retain_mut(|(at, outlet)| {
            now < *at || {
                let mut shaper = lock(&outlet.shapers[worker]);
                shaper.release(now, &mut |batch, segment| outlet.wire(batch, segment));
                shaper.deadline().map(|next| *at = next).is_some()
            }
        });
    }

    pub(crate) fn deadline(&self) -> Option<Time> {
        self.0.iter().map(|&(at, _)| at).min()
    }
}
