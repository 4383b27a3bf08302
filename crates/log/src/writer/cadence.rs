//! When flights close. Each pays once for signatures, syncs and wake-ups at every node, so fuller
//! ones are cheaper, and make their batches wait. A flight therefore gathers batches for longer
//! where the mesh is loaded, which the topology says, or where commits are slow, which the source sees.

use std::time::Duration;

use rankcast_topology::Topology;
use rankcast_wire::{Seq, Time, loaded_gap};

/// A flight closes when it is full, or a gap after the one before. So a batch that finds the stream idle leaves at once.
const LEAST_GAP: Duration = Duration::from_millis(1);
const MOST_GAP: Duration = Duration::from_millis(6);
const FIRST_GAP: Duration = Duration::from_millis(4);
/// Fewer batches than this cost so much each that they wait longer for company.
const FEW_BATCHES: usize = 3;
const FEW_GAP: Duration = Duration::from_millis(3);
/// A commit lasts this many gaps. With fewer, large flights slow commits enough to stay large.
const GAPS_A_COMMIT: u32 = 3;

pub struct Cadence {
    /// The gap that the mesh's declared load calls for.
    loaded: Duration,
    /// When the last flight closed.
    closed: Option<Time>,
    /// The number after it, until it is committed.
    uncommitted: Option<Seq>,
    /// The smoothed time from closing a flight to its commit.
    commit: Duration,
    /// The flight that is being timed: the number after its last batch, and when it closed.
    timed: Option<(Seq, Time)>,
}

impl Default for Cadence {
    /// Until commits have been timed, a gap that is too long does less harm than one that is too short.
    fn default() -> Self {
        Self {
            loaded: Duration::ZERO,
            closed: None,
            uncommitted: None,
            commit: FIRST_GAP * GAPS_A_COMMIT,
            timed: None,
        }
    }
}

impl Cadence {
    /// Takes a topology's declared rates.
    pub fn adjust(&mut self, topology: &Topology) {
        self.loaded = loaded_gap(topology);
    }

    /// When a flight of this many batches may close, unless it fills first.
    pub fn close_at(&self, batches: usize) -> Time {
        let Some(closed) = self.closed else { return Time(0) };
        // Its publisher may well be waiting for it before it offers another.
        if batches == 1 && self.uncommitted.is_none() {
            return closed + self.loaded.min(FEW_GAP);
        }
        let least = if batches < FEW_BATCHES { FEW_GAP } else { LEAST_GAP };
        closed + (self.commit / GAPS_A_COMMIT).max(least).max(self.loaded)
    }

    /// A flight has closed, and `next` is the number after it.
    pub fn closed(&mut self, next: Seq, now: Time) {
        (self.closed, self.uncommitted) = (Some(now), Some(next));
        self.timed.get_or_insert((next, now));
    }

    /// Everything below `next` is committed.
    pub fn committed(&mut self, next: Seq, now: Time) {
        self.uncommitted.take_if(|end| *end <= next);
        if let Some((_, closed)) = self.timed.take_if(|(end, _)| *end <= next) {
            self.commit = (self.commit * 7 + now.since(closed).min(MOST_GAP * GAPS_A_COMMIT)) / 8;
        }
    }
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;

    use super::*;

    #[test]
    fn the_gap_follows_the_load_of_all_streams() {
        let mut topology = Topology::clone(&Sample::new().stream("s", &["r"]).stream("t", &["r"]).mesh());
        let mut cadence = Cadence { commit: Duration::ZERO, closed: Some(Time(0)), ..Cadence::default() };
        for (rate, gap_us) in [(10, 1_000), (3_000, 4_000), (6_000, 8_000), (u32::MAX, 8_000)] {
            topology.streams.values_mut().for_each(|stream| stream.rate = rate);
            cadence.adjust(&topology);
            assert_eq!(cadence.close_at(FEW_BATCHES), Time(gap_us));
        }
    }

    #[test]
    fn a_lone_batch_waits_for_company_only_while_a_commit_is_under_way() {
        let mut cadence = Cadence { commit: Duration::ZERO, ..Cadence::default() };
        cadence.closed(2, Time(0));
        assert_eq!(cadence.close_at(1), Time(3_000));
        cadence.committed(2, Time(900));
        assert_eq!([1, 2].map(|batches| cadence.close_at(batches)), [Time(0), Time(3_000)]);
    }

    #[test]
    fn the_gap_follows_commits_within_its_bounds() {
        let mut cadence = Cadence::default();
        let mut gap_after = |flights, commit_us| {
            for next in 0..flights {
                cadence.closed(next, Time(0));
                cadence.committed(next, Time(commit_us));
            }
            cadence.close_at(FEW_BATCHES).0
        };
        assert_eq!(gap_after(100, 500), 1_000);
        assert!(gap_after(1, 60_000_000) < 1_100, "one stall changes little");
        assert!(gap_after(100, 9_000).abs_diff(3_000) < 10);
        assert!(gap_after(100, 500_000).abs_diff(6_000) < 10);
        assert_eq!(gap_after(30, 500), 1_000);
        assert_eq!(cadence.close_at(FEW_BATCHES - 1), Time(3_000));
    }
}
