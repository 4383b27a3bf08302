//! How each stream stands: as the node said last, but silent once its lease has ended.

use std::{collections::BTreeMap, time::Duration};

use crate::proto::{self, event::Kind};

const SILENT: i32 = proto::State::Silent as i32;
/// A lease with less than this left is in doubt.
const WARNING: Duration = Duration::from_millis(300);
/// How long a doubt must last. A reader that was away finds its renewals in that time, and is handed nothing meanwhile.
/// With the time to wake, it must stay within the 250 ms by which a state may be late.
const GRACE: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(super) struct Standings(BTreeMap<String, Standing>);

#[derive(Default)]
struct Standing {
    reported: Option<i32>,
    told: Option<i32>,
    /// When its lease ends.
    lease: Duration,
    doubted: Option<Duration>,
}

impl Standings {
    pub fn report(&mut self, stream: String, state: i32) {
        self.0.entry(stream).or_default().reported = Some(state);
    }

    pub fn renew(&mut self, lease: proto::Lease) {
        self.0.entry(lease.stream).or_default().lease = Duration::from_micros(lease.until_us);
    }

    /// Whether the node has reported the stream's source as heard, under a lease that still runs.
    pub fn is_heard(&self, stream: &str, now: Duration) -> bool {
        self.0.get(stream).is_some_and(|standing| {
            standing.reported.is_some_and(|state| state != SILENT) && now < standing.lease
        })
    }

    /// Notes which leases are in doubt, and returns whether one newly is.
    pub fn doubt(&mut self, now: Duration) -> bool {
        let mut newly = false;
        for standing in self.0.values_mut() {
            let ending = standing.relied_on().is_some_and(|end| now + WARNING >= end);
            newly |= ending && standing.doubted.is_none();
            standing.doubted = standing.doubted.or(Some(now)).filter(|_| ending);
        }
        newly
    }

    /// A silence that needs no word from the node.
    pub fn lapse(&mut self, now: Duration) -> Option<proto::Event> {
        let lapsed = |standing: &Standing| standing.doubted.is_some() && standing.deadline() <= Some(now);
        let (stream, standing) = self.0.iter_mut().find(|(_, standing)| lapsed(standing))?;
        Some(standing.tell(stream, SILENT))
    }

    /// Whether the node has said something that the reader has not been told.
    pub fn have_news(&self) -> bool {
        self.0.values().any(|standing| standing.reported != standing.told)
    }

    /// The next such state, of those that are still true.
    pub fn take_news(&mut self, now: Duration) -> Option<proto::Event> {
        self.0.iter_mut().find_map(|(stream, standing)| {
            let state = standing.reported.filter(|&state| Some(state) != standing.told)?;
            (state == SILENT || now < standing.lease).then(|| standing.tell(stream, state))
        })
    }

    /// Whether the reader takes every stream for silent.
    pub fn are_silent(&self) -> bool {
        !self.0.is_empty() && self.0.values().all(|standing| standing.told == Some(SILENT))
    }

    /// When a stream's lease ends.
    pub fn lease(&self, stream: &str) -> Option<Duration> {
        Some(self.0.get(stream)?.lease)
    }

    /// Whether every lease that the reader relies on still runs.
    pub fn hold(&self, now: Duration) -> bool {
        self.0.values().filter_map(Standing::relied_on).all(|end| now < end)
    }

    /// When a doubt or a lapse is next due.
    pub fn deadline(&self) -> Option<Duration> {
        self.0.values().filter_map(Standing::deadline).min()
    }
}

impl Standing {
    /// The lease's end, unless the reader already takes the stream for silent.
    fn relied_on(&self) -> Option<Duration> {
        Some(self.lease).filter(|_| self.reported.is_some() && self.told != Some(SILENT))
    }

    fn deadline(&self) -> Option<Duration> {
        let end = self.relied_on()?;
        Some(self.doubted.map_or(end.saturating_sub(WARNING), |since| end.max(since + GRACE)))
    }

    fn tell(&mut self, stream: &str, state: i32) -> proto::Event {
        (self.told, self.doubted) = (Some(state), None);
        proto::Event { stream: stream.into(), kind: Some(Kind::State(state)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIVE: i32 = proto::State::Live as i32;

    fn renew(standings: &mut Standings, until_ms: u64) {
        standings.renew(proto::Lease { stream: "north".into(), until_us: until_ms * 1000 });
    }

    /// What a reader is told, and whether it may have a batch.
    fn look(standings: &mut Standings, ms: u64) -> (Option<i32>, bool) {
        let now = Duration::from_millis(ms);
        standings.doubt(now);
        let event = standings.lapse(now).or_else(|| standings.take_news(now));
        let state = event.map(|event| if let Some(Kind::State(state)) = event.kind { state } else { 0 });
        (state, standings.hold(now))
    }

    fn live_until_3500() -> Standings {
        let mut standings = Standings::default();
        renew(&mut standings, 3500);
        standings.report("north".into(), LIVE);
        assert_eq!(look(&mut standings, 0), (Some(LIVE), true));
        standings
    }

    #[test]
    fn a_reader_that_waits_is_told_as_the_lease_ends() {
        let mut standings = live_until_3500();
        assert_eq!(standings.deadline(), Some(Duration::from_millis(3200)));
        assert_eq!(look(&mut standings, 3210), (None, true));
        assert_eq!(standings.deadline(), Some(Duration::from_millis(3500)));
        assert_eq!(look(&mut standings, 3500), (Some(SILENT), true));
        assert_eq!(standings.deadline(), None);
    }

    #[test]
    fn a_reader_that_was_away_finds_its_renewal() {
        let mut standings = live_until_3500();
        assert_eq!(look(&mut standings, 9000), (None, false));
        renew(&mut standings, 12_000);
        assert_eq!(look(&mut standings, 9300), (None, true));
    }

    #[test]
    fn late_renewals_neither_put_a_silence_off_nor_end_it() {
        let mut standings = live_until_3500();
        for (ms, expected) in [(9000, (None, false)), (9100, (None, false)), (9150, (Some(SILENT), true))] {
            renew(&mut standings, ms - 1000);
            assert_eq!(look(&mut standings, ms), expected);
        }
        standings.report("north".into(), LIVE);
        assert_eq!(look(&mut standings, 9300), (None, true));
        renew(&mut standings, 12_000);
        assert_eq!(look(&mut standings, 9400), (Some(LIVE), true));
    }
}
