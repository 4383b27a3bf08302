//! Holds a real node to a share of one core, by putting its lanes to sleep.

use std::{
    sync::{Arc, Condvar, Mutex},
    time::{Duration, Instant},
};

use rankcast_protocol::{Input, Machine, Output};
use rankcast_wire::Time;
use rustix::time::{ClockId, clock_gettime};

/// How much of its share a node may save up while idle. A sleep overshoots by less, so that is made good.
const SAVED: Duration = Duration::from_millis(2);

/// The user and system time that this process has used.
pub fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}

struct Budget {
    share: f64,
    /// The process's CPU time that has been accounted for.
    used: Duration,
    /// When a processor of that share would have got through it.
    done_at: Instant,
}

/// One node's throttle. Clones share it.
#[derive(Clone, Default)]
pub struct Throttle(Arc<(Mutex<Option<Budget>>, Condvar)>);

impl Throttle {
    /// With no share, the node runs as fast as its host lets it.
    pub fn set(&self, share: Option<f64>) {
        let (budget, changed) = &*self.0;
        *budget.lock().expect("no holder panics") =
            share.map(|share| Budget { share, used: cpu_time(), done_at: Instant::now() });
        changed.notify_all();
    }

    pub fn wrap(&self, machine: Box<dyn Machine>) -> Box<dyn Machine> {
        Box::new(Throttled { machine, throttle: self.clone() })
    }

    /// Waits until the share covers all that the process has used, on any thread, or until it changes.
    fn wait(&self) {
        let (budget, changed) = &*self.0;
        let mut guard = budget.lock().expect("no holder panics");
        let Some(budget) = guard.as_mut() else { return };
        let (used, now) = (cpu_time(), Instant::now());
        let work = used - std::mem::replace(&mut budget.used, used);
        budget.done_at = (budget.done_at + work.div_f64(budget.share)).max(now - SAVED);
        if let Some(rest) = budget.done_at.checked_duration_since(now) {
            drop(changed.wait_timeout(guard, rest));
        }
    }
}

struct Throttled {
    machine: Box<dyn Machine>,
    throttle: Throttle,
}

impl Machine for Throttled {
    fn handle(&mut self, input: Input, out: &mut Output) {
        self.machine.handle(input, out);
        self.throttle.wait();
    }

    fn deadline(&self) -> Option<Time> {
        self.machine.deadline()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_takes_as_long_as_it_would_on_the_share() {
        let (throttle, start) = (Throttle::default(), Instant::now());
        throttle.set(Some(0.1));
        let before = cpu_time();
        while cpu_time() < before + Duration::from_millis(10) {}
        throttle.wait();
        assert!(start.elapsed() >= Duration::from_millis(100));
    }
}
