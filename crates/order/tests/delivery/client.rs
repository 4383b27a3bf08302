//! A subscriber that checks every event against the true log.

use std::{ops::Range, time::Duration};

use rankcast_order::Head;
use rankcast_topology::{Mesh, NodeId, StreamId};
use rankcast_wire::{
    Seq, Ties, Time,
    api::{Answer, Delivery, GapCause, StreamState},
    decode,
};

use crate::log::Log;

/// What one subscription has been told.
pub struct Client {
    pub node: NodeId,
    /// Whether it returns credit as it goes.
    pub reads: bool,
    pub timely: bool,
    /// Until when a stop of a clock may make ages too low.
    pub excused_until: Duration,
    pub begin: Option<Seq>,
    pub next: Seq,
    pub batches: Vec<Got>,
    pub gaps: Vec<(Range<Seq>, GapCause)>,
    /// Whether it was told, before anything else, that nothing before its start is vouched for.
    pub unvouched: bool,
    pub states: Vec<StreamState>,
    /// The end of each lease, on the receiver's clock.
    pub leases: Vec<Time>,
    /// How often it was told that a clock may have stood still.
    pub recalls: usize,
    pub ties: Ties,
    pub failed: Option<String>,
}

pub struct Got {
    /// The true age.
    pub latency: Duration,
    pub age: Option<Duration>,
    pub stale: bool,
    /// Whether the last state before it was `Live`.
    pub live: bool,
}

impl Client {
    pub fn new(node: NodeId) -> Self {
        Self {
            node,
            reads: true,
            timely: false,
            excused_until: Duration::ZERO,
            begin: None,
            next: 0,
            batches: vec![],
            gaps: vec![],
            unvouched: false,
            states: vec![],
            leases: vec![],
            recalls: 0,
            ties: Ties::default(),
            failed: None,
        }
    }

    pub fn state(&self) -> StreamState {
        *self.states.last().expect("it has been told a state")
    }

    /// The longest that a batch took, from the `skip`th on.
    pub fn slowest(&self, skip: usize) -> Duration {
        self.batches[skip..].iter().map(|got| got.latency).max().expect("it has batches")
    }

    pub fn take(&mut self, answer: Answer, log: &Log, mesh: &Mesh, now: Duration) {
        assert!(self.failed.is_none(), "an event after the end");
        let delivery = match answer {
            Answer::Delivery(delivery) => delivery,
            Answer::Lease(until) => return self.leases.push(until),
            Answer::History(_) | Answer::Outlived(_) => return,
            Answer::ClockLost => return self.recalls += 1,
            Answer::Ties(ties) => return self.ties = ties,
            Answer::Failed(reason) => return self.failed = Some(reason),
            other => panic!("{other:?} is no event of a subscription"),
        };
        assert_eq!(
            self.begin.is_none(),
            matches!(delivery, Delivery::Begin(_)),
            "Begin comes first, and once"
        );
        match delivery {
            Delivery::Begin(seq) => (self.begin, self.next) = (Some(seq), seq),
            Delivery::State(state) => self.states.push(state),
            Delivery::Batch { batch, age, stale } => {
                assert_eq!(batch.seq(), self.next, "a repeat or a silent skip");
                let (accepted, flight) = log.holding(self.next).expect("it was committed");
                assert_eq!(
                    batch.payload(),
                    flight.generations().find_map(|it| it.batch(self.next)).unwrap().payload()
                );
                let latency = now - *accepted;
                // The receiver's own clock may be slow.
                let least = if now < self.excused_until { Duration::ZERO } else { latency.mul_f64(0.9995) };
                assert!(age.is_none_or(|age| age >= least), "{age:?} old, but really {latency:?}");
                let valid_for = batch.info().valid_for_ms.map(|ms| Duration::from_millis(ms.into()));
                assert!(stale || valid_for.is_none_or(|valid| least <= valid), "it looks fresh");
                let live = self.states.last() == Some(&StreamState::Live);
                self.batches.push(Got { latency, age, stale, live });
                self.next += 1;
            }
            Delivery::Gap { seqs, cause: GapCause::Unvouched, .. } => {
                assert!(seqs.is_empty() && self.begin == Some(seqs.start) && self.next == seqs.start);
                assert!(!std::mem::replace(&mut self.unvouched, true));
            }
            Delivery::Gap { seqs, cause, notice } => {
                assert!(seqs.start == self.next && !seqs.is_empty());
                let head =
                    Head::verify(decode(&notice).unwrap(), mesh, StreamId(0)).expect("the notice is signed");
                match cause {
                    GapCause::Expired if self.timely => assert!(seqs.end <= head.due().min(log.due)),
                    GapCause::Expired => assert!(seqs.end <= head.extent.oldest.min(log.extent.oldest)),
                    _ => {
                        assert!(
                            head.extent
                                .voids
                                .iter()
                                .any(|void| void.start <= seqs.start && seqs.end <= void.end)
                        );
                    }
                }
                self.next = seqs.end;
                self.gaps.push((seqs, cause));
            }
        }
    }
}
