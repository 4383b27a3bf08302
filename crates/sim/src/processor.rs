//! What work costs, and a node's processor, on which it takes that long.

use std::time::Duration;

use rankcast_topology::{Mesh, NodeId};
use rankcast_wire::{Counter, Time};

use crate::Meter;

/// What a [`Meter`] calls such things, and nanoseconds on one Zen 5 core: for each, and for each thousand of its bytes.
#[derive(Clone, Copy)]
pub struct Cost(&'static str, u64, u64);

/// The table of costs. `journal/simulator.md` says where each figure comes from.
impl Cost {
    /// Coming out of a sleep. A node that is always busy never pays it.
    pub const WAKE: Self = Self("wake_ups", 15_000, 0);
    /// One round of the loop.
    pub const ROUND: Self = Self("rounds", 1_000, 0);
    /// A system call that reads a batch of datagrams, and one that sends a batch.
    pub const READ: Self = Self("reads", 1_500, 100);
    pub const SEND: Self = Self("sends", 3_000, 200);
    /// Sealing or opening a frame.
    pub const SEAL: Self = Self("seals", 100, 130);
    /// Making or taking one of QUIC's datagrams, or a pulse.
    pub const LINK_DATAGRAM: Self = Self("link_datagrams", 1_700, 0);
    /// An input to a lane: hashing, and decoding or mixing, the frames that it brings. A message costs the same.
    pub const INPUT: Self = Self("inputs", 500, 400);
    pub const MESSAGE: Self = Self("messages", Self::INPUT.1, Self::INPUT.2);
    /// Coding and hashing the frames or the message that a lane sends.
    pub const OUTPUT: Self = Self("outputs", 200, 280);
    /// Checking a signature.
    pub const VERIFY: Self = Self("signature_checks", 27_000, 0);
    /// Taking a batch from a client, with its hashing, and handing one to a client.
    pub const PUBLISH: Self = Self("published", 20_000, 1_000);
    pub const DELIVER: Self = Self("delivered", 10_000, 600);
    /// A disk operation, with what it reads or writes.
    pub const DISK: Self = Self("disk_operations", 10_000, 1_000);
}

/// What a lane's work costs beyond its bytes, by the counter that shows it.
pub const COUNTED: [(Counter, Cost); 6] = [
    // Signing a flight's header, or a statement with the checks of those that it cites.
    (Counter::Flights, Cost("flights", 18_000, 0)),
    (Counter::Emissions, Cost("emissions", 80_000, 0)),
    // What an error adds to a decode, and a decode that fails.
    (Counter::Corrected, Cost("corrected", 22_000, 0)),
    (Counter::Refused, Cost("refused", 22_000, 0)),
    (Counter::Short, Cost("short", 22_000, 0)),
    // Replaying a trail of a few hops.
    (Counter::Audits, Cost("audits", 200_000, 0)),
];

/// A node that declares no cores and has no stated share has a core for so many declared batches a second, and at least
/// one. That leaves the busiest role half idle, as the runtime's own choice of threads does.
const BATCHES_A_CORE: f64 = 1_000.0;

/// A node's cores. One that declares none has a single queue of work, which is as quick as several cores.
pub struct Processor {
    /// How many real cores' work each does.
    speed: f64,
    /// When each will have done all that it has been given, by the world's clock.
    free_at_ns: Vec<u64>,
    /// The one that work is given to.
    core: usize,
    is_declared: bool,
    /// Once in each such span, no round begins for a random part of it.
    pub stall: Duration,
    used_ns: u64,
    pub meter: Option<&'static dyn Meter>,
}

impl Processor {
    pub fn new(share: Option<f64>, mesh: &Mesh, node: NodeId) -> Self {
        let cores = mesh.resources(node).cores;
        let (free_at_ns, is_declared) = (vec![0; cores.unwrap_or(1) as usize], cores.is_some());
        let mut processor = Self {
            speed: 1.0,
            free_at_ns,
            core: 0,
            is_declared,
            stall: Duration::ZERO,
            used_ns: 0,
            meter: None,
        };
        processor.set_share(share, mesh);
        processor
    }

    pub fn set_share(&mut self, share: Option<f64>, mesh: &Mesh) {
        let declared: f64 = mesh.streams.values().map(|stream| f64::from(stream.rate)).sum();
        let whole = if self.is_declared { 1.0 } else { (declared / BATCHES_A_CORE).max(1.0) };
        self.speed = share.map_or(whole, |share| share / self.free_at_ns.len() as f64);
    }

    /// When the first of its cores is free, by the world's clock.
    pub fn free_at(&self) -> Time {
        Time(self.free_at_ns.iter().min().expect("it has a core") / 1000)
    }

    /// Gives the next work to that core, which idles until `now` if it has nothing left to do.
    pub fn begin(&mut self, now: Time) {
        self.core =
            (0..self.free_at_ns.len()).min_by_key(|&core| self.free_at_ns[core]).expect("it has a core");
        self.free_at_ns[self.core] = self.free_at_ns[self.core].max(now.0 * 1000);
    }

    /// Does `count` things, of so many `bytes` in all.
    pub fn spend(&mut self, Cost(name, each, each_kb): Cost, count: usize, bytes: usize) {
        if let Some(meter) = self.meter.filter(|_| count > 0) {
            meter.count(name, count, bytes);
        }
        let work = each * count as u64 + each_kb * bytes as u64 / 1000;
        self.used_ns += work;
        self.free_at_ns[self.core] += (work as f64 / self.speed) as u64;
    }

    /// How far the present work has got, by the world's clock.
    pub fn at(&self) -> Time {
        Time(self.free_at_ns[self.core] / 1000)
    }

    /// Whether threads can run side by side.
    pub fn is_parallel(&self) -> bool {
        self.free_at_ns.len() > 1
    }

    pub fn used(&self) -> Duration {
        Duration::from_nanos(self.used_ns)
    }
}
