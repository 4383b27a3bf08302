//! A node's processor, on which work takes as long as the table of [costs](Cost) says.

use std::time::Duration;

pub use rankcast_plan::cost::Cost;
use rankcast_topology::{Mesh, NodeId};
use rankcast_wire::{Counter, Time};

use crate::Meter;

/// What a lane's work costs beyond its bytes, by the counter that shows it.
pub const COUNTED: [(Counter, Cost); 6] = [
    (Counter::Flights, Cost::FLIGHT),
    (Counter::Emissions, Cost::EMISSION),
    (Counter::Corrected, Cost::CORRECTED),
    (Counter::Refused, Cost::REFUSED),
    (Counter::Short, Cost::SHORT),
    (Counter::Audits, Cost::AUDIT),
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
    pub fn spend(&mut self, cost: Cost, count: usize, bytes: usize) {
        if let Some(meter) = self.meter.filter(|_| count > 0) {
            meter.count(cost.name(), count, bytes);
        }
        let work = cost.nanos(count as u64, bytes as u64);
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

    /// What it has done by `now`. A round is charged as it begins, and on a starved node may last for seconds.
    pub fn used(&self, now: Time) -> Duration {
        let left: u64 = self.free_at_ns.iter().map(|free_at| free_at.saturating_sub(now.0 * 1000)).sum();
        Duration::from_nanos(self.used_ns.saturating_sub((left as f64 * self.speed) as u64))
    }
}
