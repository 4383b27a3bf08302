//! Works a batch's age out as it is handed over, from its stamp and a tie to the stream clock that has not lapsed.
//!
//! An age that came with the batch would leave out any time for which either end's machine has since stood still.

use std::{collections::HashMap, time::Duration};

use crate::{
    clock::Pauses,
    proto::{self, event::Kind},
};

/// The stream clock and this one may differ in rate by one part in this many.
const DRIFT: u64 = 1000;
/// Any batch waits this long for a tie, and one with a `valid_for` for as long as that.
const LEAST_WAIT: Duration = Duration::from_secs(1);
/// Each request brings a tie, and a few of them outlast one that was slow.
const MAX_TIES: usize = 8;

/// The ties of one call.
#[derive(Default)]
pub(super) struct Ages {
    streams: HashMap<String, Stream>,
    pauses: Pauses,
    /// When this machine was last found to have been paused. No tie that goes by an earlier reading of its clock counts.
    resumed_us: u64,
}

#[derive(Default)]
struct Stream {
    /// Oldest first.
    ties: Vec<proto::Tie>,
    /// Whether the receiver has given up waiting for one.
    withheld: bool,
    /// Since when batches have had none, and until when the next is held back for one.
    waiting: Option<Duration>,
    held_until: Option<Duration>,
}

fn most_at(tie: &proto::Tie, now_us: u64) -> u64 {
    let elapsed = now_us.saturating_sub(tie.as_of_us);
    tie.most_us.saturating_add(elapsed + elapsed / DRIFT)
}

/// Ties last longer by the `trip` that they take to come.
fn is_current(tie: &proto::Tie, now: Duration, trip: Duration) -> bool {
    now < Duration::from_micros(tie.until_us) + trip
}

impl Ages {
    /// Takes what a reply says of a stream.
    pub fn tie(
        &mut self,
        proto::StreamTies { stream, ties, withheld }: proto::StreamTies,
        now: Duration,
        trip: Duration,
    ) {
        self.heed_pauses(now);
        let stream = self.streams.entry(stream).or_default();
        (stream.withheld, stream.held_until) = (withheld, None);
        for new in
            ties.into_iter().filter(|tie| is_current(tie, now, trip) && tie.as_of_us >= self.resumed_us)
        {
            stream.waiting = None;
            // A tie is of use only while it is tighter than a later one, or outlasts it.
            let is_of_use =
                |old: &proto::Tie| most_at(old, new.as_of_us) < new.most_us || old.until_us > new.until_us;
            stream.ties.retain(|old| old.epoch >= new.epoch && is_current(old, now, trip) && is_of_use(old));
            stream.ties.truncate(MAX_TIES - 1);
            stream.ties.push(new);
        }
    }

    fn heed_pauses(&mut self, now: Duration) {
        if self.pauses.take().is_some() {
            self.resumed_us = now.as_micros() as u64;
            self.streams.values_mut().for_each(|stream| stream.ties.clear());
        }
    }

    /// Whether an event may be handed over now. If so, a batch has its age as of now.
    pub fn release(&mut self, event: &mut proto::Event, now: Duration, trip: Duration) -> bool {
        self.heed_pauses(now);
        if !self.streams.contains_key(&event.stream) {
            self.streams.insert(event.stream.clone(), Stream::default());
        }
        let stream = self.streams.get_mut(&event.stream).expect("it has been added");
        if stream.held_until.is_some_and(|until| now < until) {
            return false;
        }
        stream.held_until = None;
        let Some(Kind::Batch(batch)) = &mut event.kind else { return true };
        let Some(stamp) = batch.stamp else { return true };
        let now_us = now.as_micros() as u64;
        let holds = |tie: &&proto::Tie| stamp.epoch <= tie.epoch && is_current(tie, now, trip);
        let age = stream
            .ties
            .iter()
            .filter(holds)
            .filter_map(|tie| most_at(tie, now_us).checked_sub(stamp.time_us))
            .min();
        if age.is_none() {
            let valid_for = batch.valid_for_ms.filter(|_| !stream.withheld && !batch.stale);
            let wait = Duration::from_millis(valid_for.unwrap_or(0).into()).max(LEAST_WAIT);
            stream.held_until = Some(*stream.waiting.get_or_insert(now) + wait).filter(|&until| now < until);
        } else {
            stream.waiting = None;
        }
        batch.age =
            age.map(|age| proto::Age { at_most_us: age.saturating_add(age / DRIFT), as_of_us: now_us });
        // The receiver judged by its own bound, which may be looser.
        if let Some((age, valid_for_ms)) = batch.age.zip(batch.valid_for_ms) {
            batch.stale = age.at_most_us > 1000 * u64::from(valid_for_ms);
        }
        stream.held_until.is_none()
    }

    /// Whether a stream's batches wait for a tie.
    pub fn holds_back(&self, stream: &str, now: Duration) -> bool {
        self.streams.get(stream).is_some_and(|stream| stream.held_until > Some(now))
    }

    /// Whether a batch has found no tie since the last came.
    pub fn lacks_tie(&self) -> bool {
        self.streams.values().any(|stream| stream.waiting.is_some())
    }

    /// When a batch stops waiting.
    pub fn deadline(&self, now: Duration) -> Option<Duration> {
        self.streams.values().filter_map(|stream| stream.held_until).filter(|&until| now < until).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_of_an_idle_readers_wall_clock_holds_no_later_command_back() {
        let mut ages = Ages::default();
        ages.pauses.wall -= Duration::from_secs(60);
        for as_of_us in [0, 500_000] {
            let ties = vec![proto::Tie { as_of_us, until_us: 2_000_000, ..Default::default() }];
            ages.tie(
                proto::StreamTies { ties, ..Default::default() },
                Duration::from_micros(as_of_us),
                Duration::ZERO,
            );
        }
        let batch = proto::Batch { stamp: Some(Default::default()), ..Default::default() };
        let mut event = proto::Event { kind: Some(Kind::Batch(batch)), ..Default::default() };
        assert!(ages.release(&mut event, Duration::from_secs(1), Duration::ZERO));
    }

    #[test]
    fn after_a_pause_of_the_readers_machine_a_command_waits_for_a_tie_from_since() {
        let (mut ages, now) = (Ages::default(), Duration::from_millis(10));
        ages.pauses.wall -= Duration::from_secs(60);
        let stale_by = [(0, 1000), (10_000, 60_000_000)].map(|(as_of_us, most_us)| {
            let ties = vec![proto::Tie { most_us, as_of_us, until_us: 2_000_000, ..Default::default() }];
            ages.tie(proto::StreamTies { ties, ..Default::default() }, now, Duration::ZERO);
            let batch = proto::Batch {
                stamp: Some(Default::default()),
                valid_for_ms: Some(500),
                ..Default::default()
            };
            let mut event = proto::Event { kind: Some(Kind::Batch(batch)), ..Default::default() };
            let is_released = ages.release(&mut event, now, Duration::ZERO);
            is_released.then_some(matches!(event.kind, Some(Kind::Batch(batch)) if batch.stale))
        });
        assert_eq!(stale_by, [None, Some(true)]);
    }

    #[test]
    fn a_batch_is_stale_by_the_age_that_it_is_handed_over_with() {
        for (most_us, is_stale) in [(Some(499_000), false), (Some(501_000), true), (None, true)] {
            let (mut ages, now) = (Ages::default(), Duration::ZERO);
            let tie = most_us.map(|most_us| proto::Tie { most_us, until_us: 1, ..Default::default() });
            ages.tie(proto::StreamTies { ties: Vec::from_iter(tie), ..Default::default() }, now, now);
            let stamp = Some(Default::default());
            let batch = proto::Batch { stamp, valid_for_ms: Some(500), stale: true, ..Default::default() };
            let mut event = proto::Event { kind: Some(Kind::Batch(batch)), ..Default::default() };
            ages.release(&mut event, now, now);
            let read = crate::Event::read(event, now).unwrap().kind;
            assert!(matches!(read, crate::Kind::Batch(batch) if batch.stale == is_stale), "{most_us:?}");
        }
    }
}
