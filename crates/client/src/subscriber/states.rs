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
pub(super) struct StreamStates(BTreeMap<String, LeasedState>);

#[derive(Default)]
struct LeasedState {
    reported: Option<i32>,
    told: Option<i32>,
    /// When its lease ends.
    lease: Duration,
    doubted: Option<Duration>,
}

impl StreamStates {
    pub fn report(&mut self, stream: String, state: i32) {
        self.0.entry(stream).or_default().reported = Some(state);
    }

    pub fn renew(&mut self, lease: proto::Lease) {
        self.0.entry(lease.stream).or_default().lease = Duration::from_micros(lease.until_us);
    }

    /// Whether the node has reported the stream's source as heard, under a lease that still runs.
    pub fn is_heard(&self, stream: &str, now: Duration) -> bool {
        self.0
            .get(stream)
            .is_some_and(|leased| leased.reported.is_some_and(|state| state != SILENT) && now < leased.lease)
    }

    /// Notes which leases are in doubt, and returns whether one newly is.
    pub fn doubt(&mut self, now: Duration) -> bool {
        let mut newly = false;
        for leased in self.0.values_mut() {
            let ending = leased.relied_on().is_some_and(|end| now + WARNING >= end);
            newly |= ending && leased.doubted.is_none();
            leased.doubted = leased.doubted.or(Some(now)).filter(|_| ending);
        }
        newly
    }

    /// A silence that needs no word from the node.
    pub fn lapse(&mut self, now: Duration) -> Option<proto::Event> {
        let lapsed = |leased: &LeasedState| leased.doubted.is_some() && leased.deadline() <= Some(now);
        let (stream, leased) = self.0.iter_mut().find(|(_, leased)| lapsed(leased))?;
        Some(leased.tell(stream, SILENT))
    }

    /// Whether the node has said something that the reader has not been told.
    pub fn have_news(&self) -> bool {
        self.0.values().any(|leased| leased.reported != leased.told)
    }

    /// The next such state, of those that are still true.
    pub fn take_news(&mut self, now: Duration) -> Option<proto::Event> {
        self.0.iter_mut().find_map(|(stream, leased)| {
            let state = leased.reported.filter(|&state| Some(state) != leased.told)?;
            (state == SILENT || now < leased.lease).then(|| leased.tell(stream, state))
        })
    }

    /// Whether the reader takes every stream for silent.
    pub fn are_silent(&self) -> bool {
        !self.0.is_empty() && self.0.values().all(|leased| leased.told == Some(SILENT))
    }

    /// When a stream's lease ends.
    pub fn lease(&self, stream: &str) -> Option<Duration> {
        Some(self.0.get(stream)?.lease)
    }

    /// Whether every lease that the reader relies on still runs.
    pub fn hold(&self, now: Duration) -> bool {
        self.0.values().filter_map(LeasedState::relied_on).all(|end| now < end)
    }

    /// When a doubt or a lapse is next due.
    pub fn deadline(&self) -> Option<Duration> {
        self.0.values().filter_map(LeasedState::deadline).min()
    }
}

impl LeasedState {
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

    fn renew(states: &mut StreamStates, until_ms: u64) {
        states.renew(proto::Lease { stream: "north".into(), until_us: until_ms * 1000 });
    }

    /// What a reader is told, and whether it may have a batch.
    fn look(states: &mut StreamStates, ms: u64) -> (Option<i32>, bool) {
        let now = Duration::from_millis(ms);
        states.doubt(now);
        let event = states.lapse(now).or_else(|| states.take_news(now));
        let state = event.map(|event| if let Some(Kind::State(state)) = event.kind { state } else { 0 });
        (state, states.hold(now))
    }

    fn live_until_3500() -> StreamStates {
        let mut states = StreamStates::default();
        renew(&mut states, 3500);
        states.report("north".into(), LIVE);
        assert_eq!(look(&mut states, 0), (Some(LIVE), true));
        states
    }

    #[test]
    fn a_reader_that_waits_is_told_as_the_lease_ends() {
        let mut states = live_until_3500();
        assert_eq!(states.deadline(), Some(Duration::from_millis(3200)));
        assert_eq!(look(&mut states, 3210), (None, true));
        assert_eq!(states.deadline(), Some(Duration::from_millis(3500)));
        assert_eq!(look(&mut states, 3500), (Some(SILENT), true));
        assert_eq!(states.deadline(), None);
    }

    #[test]
    fn a_reader_that_was_away_finds_its_renewal() {
        let mut states = live_until_3500();
        assert_eq!(look(&mut states, 9000), (None, false));
        renew(&mut states, 12_000);
        assert_eq!(look(&mut states, 9300), (None, true));
    }

    #[test]
    fn late_renewals_neither_put_a_silence_off_nor_end_it() {
        let mut states = live_until_3500();
        for (ms, expected) in [(9000, (None, false)), (9100, (None, false)), (9150, (Some(SILENT), true))] {
            renew(&mut states, ms - 1000);
            assert_eq!(look(&mut states, ms), expected);
        }
        states.report("north".into(), LIVE);
        assert_eq!(look(&mut states, 9300), (None, true));
        renew(&mut states, 12_000);
        assert_eq!(look(&mut states, 9400), (Some(LIVE), true));
    }
}
