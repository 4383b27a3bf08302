//! What messages may always send beside a link's frames.
//!
//! A busy neighbour queues for as long as a narrow path does, so heavy frames would hold the window at
//! its smallest, and a few lost batches would take longer to repair than a receiver's memory lasts.
//! A tenth more adds little to a path that is really full.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use crate::Gate;

const SHARE: f64 = 0.1;
/// The frames' rate is taken over at least this long.
const SPELL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(super) struct Share {
    gate: Arc<Gate>,
    /// When the spell began, and the gate's count then.
    mark: Option<(Instant, u64)>,
    rate: f64,
    /// The highest rate of this session.
    peak: f64,
}

impl Share {
    pub(super) fn new(gate: Arc<Gate>) -> Self {
        Self { gate, mark: None, rate: 0.0, peak: 0.0 }
    }

    pub(super) fn measure(&mut self, now: Instant) {
        let framed = self.gate.framed();
        let (began, before) = *self.mark.get_or_insert((now, framed));
        if now - began >= SPELL {
            self.rate = (framed - before) as f64 / (now - began).as_secs_f64();
            (self.mark, self.peak) = (Some((now, framed)), self.peak.max(self.rate));
        }
    }

    /// The bytes a second that frames take.
    pub(super) fn rate(&self) -> f64 {
        self.rate
    }

    /// The bytes a second that frames have taken, and no longer take.
    pub(super) fn vacated(&self) -> f64 {
        self.peak - self.rate
    }

    /// In bytes a second, on a link that carries `capacity` at most.
    pub(super) fn of(&self, capacity: f64) -> f64 {
        SHARE * self.rate.min(capacity)
    }
}

#[cfg(test)]
mod tests {
    use rankcast_topology::{LinkId, NodeId, Sample};
    use rankcast_wire::{Lane, Time};

    use super::*;
    use crate::Terms;

    #[test]
    fn the_share_follows_the_frames() {
        let mesh = Sample::new().stream("s", &["r"]).mesh();
        let gate = Arc::new(Gate::new(&Terms::new(&mesh, NodeId(0), LinkId(0)).unwrap()));
        let (mut share, start) = (Share::new(gate.clone()), Instant::now());
        share.measure(start);
        gate.offer(
            Time(0),
            Lane::Mesh,
            rankcast_wire::flow::Priority::Feed,
            vec![vec![0; 1_000].into(); 100],
        );
        share.measure(start + Duration::from_secs(1));
        assert_eq!([share.of(1e9), share.of(5e4)], [1e4, 5e3]);
        share.measure(start + Duration::from_secs(2));
        assert_eq!(share.of(1e9), 0.0);
    }
}
