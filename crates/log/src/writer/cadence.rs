//! When flights close. Each pays once for signatures, syncs and wake-ups at every node, so fuller
//! ones are cheaper, and make their batches wait. A flight therefore gathers batches for longer
//! where the mesh is loaded, which the topology says, or where commits are slow, which the source sees.
//!
//! At a few hundred batches a second that still leaves flights of one. Those *linger*, within what the plan leaves of the stream's `within_ms`.

use std::time::Duration;

use rankcast_plan::Leeway;
use rankcast_topology::Topology;
use rankcast_wire::{Seq, Time, loaded_gap};

use super::linger::{Closing, Linger};

/// A flight closes when it is full, or a gap after the one before. So a batch that finds the stream idle leaves at once.
const LEAST_GAP: Duration = Duration::from_millis(1);
const MOST_GAP: Duration = Duration::from_millis(6);
const FIRST_GAP: Duration = Duration::from_millis(4);
/// Fewer batches than this cost so much each that they wait longer for company.
const FEW_BATCHES: usize = 3;
const FEW_GAP: Duration = Duration::from_millis(3);
/// A commit lasts this many gaps. With fewer, large flights slow commits enough to stay large.
const GAPS_A_COMMIT: u32 = 3;
/// So many flights a second take a third of a core at a relay with a few children. Where streams declare fewer, flights use only
/// that share of their slack.
const COSTLY_FLIGHTS: u32 = 400;
/// After a silence so many times as long as it could wait, a batch will hardly find company, however busy the stream was.
const QUIET_SLACKS: u32 = 8;

pub struct Cadence {
    /// The gap that the mesh's declared load calls for.
    loaded: Duration,
    /// The flights a second that all streams would have if none lingered, up to [`COSTLY_FLIGHTS`].
    flights: u32,
    pub leeway: Leeway,
    linger: Linger,
    /// When the open flight took its first batch, and whether another has joined it while it lingered.
    open: (Time, bool),
    /// When it took its latest.
    boarded: Time,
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
            flights: 0,
            leeway: Leeway::default(),
            linger: Linger::default(),
            open: (Time(0), false),
            boarded: Time(0),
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
        let most = Duration::from_secs(1).div_duration_f64(FEW_GAP) as u32;
        self.flights =
            topology.streams.values().map(|stream| stream.rate.min(most)).sum::<u32>().min(COSTLY_FLIGHTS);
    }

    /// A batch has boarded, and the flight now has so many.
    pub fn boarded(&mut self, batches: usize, now: Time) {
        self.open = if batches == 1 {
            (now, false)
        } else {
            (self.open.0, self.open.1 || self.has_lingered(batches - 1, now))
        };
        self.boarded = now;
    }

    /// When a flight of this many batches may close, unless it fills first.
    pub fn close_at(&self, batches: usize) -> Time {
        let latest = self.open.0 + self.slack(batches);
        let spacing = self.boarded.since(self.open.0) / (batches.max(2) as u32 - 1);
        let expects_more = self.follows_within(QUIET_SLACKS) && self.boarded + spacing < latest;
        let lingers =
            self.linger.is_on(self.follows_within(1)) && batches < self.leeway.ample && expects_more;
        self.earliest(batches).max(if lingers { latest } else { Time(0) })
    }

    /// How long a flight can stay open, and still arrive in time with one more batch.
    fn slack(&self, batches: usize) -> Duration {
        let slack =
            self.leeway.slack.saturating_sub(self.commit + self.leeway.per_batch * (batches as u32 + 1));
        slack * self.flights / COSTLY_FLIGHTS
    }

    /// Whether the silence before this flight was under so many times what it could wait.
    fn follows_within(&self, slacks: u32) -> bool {
        self.closed.is_some_and(|closed| self.open.0 < closed + self.slack(1) * slacks)
    }

    /// Batches that come within [`LEAST_GAP`] are taken for one burst, which needed no lingering.
    fn has_lingered(&self, batches: usize, now: Time) -> bool {
        now.min(self.close_at(batches)) > self.earliest(batches).max(self.open.0 + LEAST_GAP)
    }

    fn earliest(&self, batches: usize) -> Time {
        let Some(closed) = self.closed else { return Time(0) };
        // Its publisher may well be waiting for it before it offers another.
        if batches == 1 && self.uncommitted.is_none() {
            return closed + self.loaded.min(FEW_GAP).max(self.leeway.gap);
        }
        let least = if batches < FEW_BATCHES { FEW_GAP } else { LEAST_GAP };
        closed + (self.commit / GAPS_A_COMMIT).max(least).max(self.loaded).max(self.leeway.gap)
    }

    /// A flight of so many batches has closed, and `next` is the number after it.
    pub fn closed(&mut self, batches: usize, next: Seq, now: Time) {
        self.linger.note(match self.open {
            (_, true) => Closing::Joined,
            _ if self.has_lingered(batches, now) => Closing::InVain,
            _ if self.follows_within(1) => Closing::Promptly,
            _ => Closing::Alone,
        });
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
    use rand::prelude::*;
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
        cadence.closed(1, 2, Time(0));
        assert_eq!(cadence.close_at(1), Time(3_000));
        cadence.committed(2, Time(900));
        assert_eq!([1, 2].map(|batches| cadence.close_at(batches)), [Time(0), Time(3_000)]);
    }

    /// Each batch's wait in microseconds, and how many flights they took. A commit takes 2 ms, and the plan leaves 22.
    /// `next` says when a batch comes, from when the last came and when that would be acknowledged.
    fn waits(mut next: impl FnMut(u64, u64) -> u64) -> (Vec<u64>, u64) {
        let leeway = Leeway { slack: Duration::from_millis(22), ample: 8, ..Leeway::default() };
        let mut cadence = Cadence { leeway, flights: COSTLY_FLIGHTS, ..Cadence::default() };
        let (mut waits, mut flights, mut open, mut now) = (Vec::new(), 0, Vec::new(), 0);
        for seq in 0..10_000 {
            open.push(now);
            cadence.boarded(open.len(), Time(now));
            let closes = cadence.close_at(open.len()).0.max(now);
            now = next(now, closes + 2_000);
            if now >= closes {
                cadence.closed(open.len(), seq, Time(closes));
                cadence.committed(seq, Time(closes + 2_000));
                waits.extend(open.drain(..).map(|came| closes - came));
                flights += 1;
            }
        }
        (waits, flights)
    }

    #[test]
    fn steady_traffic_fills_its_flights_within_the_slack() {
        let (waits, flights) = waits(|last, _| last + 4_000);
        assert!(flights < 2_100 && waits.iter().all(|&wait| wait <= 20_000), "{flights}");
    }

    #[test]
    fn traffic_at_random_fills_its_flights_too() {
        for (rate, least_batches) in [(50.0, 1.8), (100.0, 2.6), (250.0, 5.0)] {
            let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
            let (waits, flights) =
                waits(|last, _| last + (-(1.0 - rng.random::<f64>()).ln() * 1e6 / rate) as u64);
            let batches = waits.len() as f64 / flights as f64;
            assert!(batches > least_batches && waits.iter().all(|&wait| wait <= 20_000), "{rate}: {batches}");
        }
    }

    #[test]
    fn a_quiet_stream_never_waits_and_a_publisher_that_awaits_each_outcome_hardly_ever() {
        assert!(waits(|last, _| last + 25_000).0.iter().all(|&wait| wait == 0));
        let held = waits(|_, acknowledged| acknowledged + 200).0.into_iter().filter(|&wait| wait > 0);
        assert!(held.count() < 20);
    }

    #[test]
    fn the_gap_follows_commits_within_its_bounds() {
        let mut cadence = Cadence::default();
        let mut gap_after = |flights, commit_us| {
            for next in 0..flights {
                cadence.closed(1, next, Time(0));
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
