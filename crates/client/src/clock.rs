//! This machine's clock, and what is known of the one at the other end of a call.

use std::{
    collections::VecDeque,
    convert::Infallible,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use nix::time::ClockId;

/// How often each end of a call sends a reading of its clock.
pub const INTERVAL: Duration = Duration::from_millis(500);
/// Readings count for two rounds of at least this long. With [`INTERVAL`], a stop misleads for under 2 s.
const ROUND: Duration = Duration::from_millis(750);
/// A batch that has waited for more rounds than this, a quarter of an hour, is stamped by the oldest that is left.
const KEPT_ROUNDS: usize = 1200;
/// Two machines' clocks are taken to drift apart by at most one part in this many.
const DRIFT: u32 = 5_000;

/// A wall clock usually gains less than one part in this many, and a smaller step than this is no sign of a pause.
const SLEW: u32 = 2_000;
const LEAST_STEP: Duration = Duration::from_millis(100);
/// How often a publisher with no source looks for one.
const LOOK: Duration = Duration::from_millis(10);

/// The clocks that count through a suspend, that do not, and that no time daemon slews.
#[cfg(target_os = "linux")]
const CLOCKS: [ClockId; 3] =
    [ClockId::CLOCK_BOOTTIME, ClockId::CLOCK_MONOTONIC, ClockId::CLOCK_MONOTONIC_RAW];
#[cfg(not(target_os = "linux"))]
const CLOCKS: [ClockId; 3] = [ClockId::CLOCK_MONOTONIC; 3];

/// It goes through libc, where tests can stop or slew a clock.
fn nanos(clock: ClockId) -> i64 {
    let time = Duration::from(clock.now().expect("the system has this clock"));
    time.as_nanos() as i64
}

/// The clock of ages and leases. Unlike `Instant`, it is not slewed, and counts through a suspend.
pub fn now() -> Duration {
    static SUSPENDED: AtomicI64 = AtomicI64::new(i64::MIN);
    let [boot, awake, raw] = CLOCKS;
    // A delay between the two readings makes this too low, so the highest yet is the best.
    let suspended = nanos(boot) - nanos(awake);
    let suspended = SUSPENDED.fetch_max(suspended, Relaxed).max(suspended);
    Duration::from_nanos((suspended + nanos(raw)) as u64)
}

/// Linux's `CLOCK_BOOTTIME`, which another process can read in one call.
pub fn boot_time() -> Duration {
    Duration::from_nanos(nanos(CLOCKS[0]) as u64)
}

/// Finds this machine's pauses, after which its wall clock is set right.
#[derive(Debug)]
pub(crate) struct Pauses {
    looked: Duration,
    /// The wall clock, no earlier than that.
    pub(crate) wall: SystemTime,
}

impl Default for Pauses {
    fn default() -> Self {
        Self { looked: now(), wall: SystemTime::now() }
    }
}

impl Pauses {
    /// How long the machine may have stood still since the last call, if its wall clock has stepped forward.
    pub(crate) fn take(&mut self) -> Option<Duration> {
        let before = std::mem::take(self);
        let by_wall = self.wall.duration_since(before.wall).ok()?;
        let is_step = |until: Duration| by_wall > (until - before.looked) * (SLEW + 1) / SLEW + LEAST_STEP;
        // The second reading rules out a wait between the first two.
        (is_step(self.looked) && is_step(now())).then(|| by_wall - (self.looked - before.looked))
    }
}

/// A lower bound on a peer's clock, from the readings that it has sent.
///
/// A reading that was held up on its way says less than one before it. But so does one from a clock that has
/// stopped, so the best of the recent ones counts.
#[derive(Clone, Copy, Debug)]
pub struct PeerClock {
    /// The best reading of the last round and of this one.
    best: [Reading; 2],
    round_began: Duration,
}

/// The peer's clock showed `shown` some time before ours showed `heard`.
#[derive(Clone, Copy, Debug)]
struct Reading {
    shown: Duration,
    heard: Duration,
}

impl Reading {
    fn at_least(self, time: Duration) -> Duration {
        let (since, until) = (time.saturating_sub(self.heard), self.heard.saturating_sub(time));
        (self.shown + since).saturating_sub(until + (since + until) / DRIFT)
    }
}

impl PeerClock {
    /// Starts from a first reading.
    pub fn new(shown_us: u64, now: Duration) -> Self {
        Self { best: [Reading { shown: Duration::from_micros(shown_us), heard: now }; 2], round_began: now }
    }

    /// Takes a reading that has just come.
    pub fn hear(&mut self, shown_us: u64, now: Duration) {
        let reading = Reading { shown: Duration::from_micros(shown_us), heard: now };
        if now >= self.round_began + ROUND {
            (self.best, self.round_began) = ([self.best[1], reading], now);
        } else if reading.shown >= self.best[1].at_least(now) {
            self.best[1] = reading;
        }
    }

    /// The least microseconds that the peer's clock shows when ours shows `time`.
    pub fn at_least(&self, time: Duration) -> u64 {
        let [last, this] = self.best.map(|reading| reading.at_least(time));
        micros(last.max(this))
    }
}

/// A publisher's lower bound on its stream's clock, through all its calls. Clones share it.
///
/// A batch is stamped by the readings from before it was made, so its age holds however long its machine stands still later.
#[derive(Clone, Debug, Default)]
pub(crate) struct StreamClock(Arc<Mutex<Readings>>);

#[derive(Debug, Default)]
struct Readings {
    /// The clock that they are of.
    id: u64,
    /// The first, and then the best of each round.
    best: VecDeque<Reading>,
    round_began: Duration,
    pauses: Pauses,
    /// This machine's pauses since the last reading, each with when it was found.
    found: Vec<(Duration, Duration)>,
    /// Those that no reading of this clock came before.
    unseen: Vec<(Duration, Duration)>,
}

impl StreamClock {
    /// Looks for pauses while no readings come, so that none counts for a batch that is made after it.
    pub(crate) async fn watch(self) -> Infallible {
        loop {
            self.look();
            tokio::time::sleep(LOOK).await;
        }
    }

    fn look(&self) {
        let mut own = self.lock();
        let pause = own.pauses.take();
        own.found.extend(pause.map(|pause| (pause, now())));
    }

    /// Takes a reading that has just come.
    pub(crate) fn hear(&self, id: u64, shown_us: u64, now: Duration) {
        let (mut own, reading) =
            (self.lock(), Reading { shown: Duration::from_micros(shown_us), heard: now });
        if std::mem::replace(&mut own.id, id) != id {
            own.best.clear();
        }
        let mut found = std::mem::take(&mut own.found);
        found.extend(own.pauses.take().map(|pause| (pause, now)));
        if own.best.is_empty() {
            own.unseen.append(&mut found);
        }
        if own.best.len() < 2 || now >= own.round_began + ROUND {
            own.round_began = now;
            own.best.push_back(reading);
            if own.best.len() > KEPT_ROUNDS {
                own.best.pop_front();
            }
        } else if let Some(best) = own.best.back_mut().filter(|best| reading.shown >= best.at_least(now)) {
            *best = reading;
        }
    }

    /// The least microseconds that the stream clock showed when ours showed `made`.
    pub(crate) fn stamp(&self, made: Duration) -> Option<u64> {
        let Readings { best, unseen, .. } = &*self.lock();
        let paused = unseen.iter().filter(|&&(_, found)| made < found).map(|&(pause, _)| pause).sum();
        let by = |end: usize| best.range(end.saturating_sub(2)..end).map(|it| it.at_least(made)).max();
        let by_latest = by(best.len())?;
        // Those are lower only if the stream clock has lost time since.
        by(best.partition_point(|it| it.heard <= made).max(1))
            .map(|by_then| micros(by_then.min(by_latest).saturating_sub(paused)))
    }

    fn lock(&self) -> MutexGuard<'_, Readings> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn micros(time: Duration) -> u64 {
    u64::try_from(time.as_micros()).unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    #[test]
    fn a_peers_clock_is_never_overestimated_and_a_late_reading_changes_nothing() {
        let mut peer = PeerClock::new(60_000_000, ms(10_000));
        assert_eq!([ms(5_000), ms(15_000)].map(|time| peer.at_least(time)), [54_999_000, 64_999_000]);
        peer.hear(61_000_000, ms(15_000));
        assert_eq!(peer.at_least(ms(15_000)), 64_999_000);
    }

    /// Has `clock` hear of a stream clock that is `ahead` of ours, twice a second through these milliseconds.
    fn hear(clock: &StreamClock, id: u64, ahead: u64, through: std::ops::Range<u64>) {
        through.step_by(500).for_each(|now| clock.hear(id, (ahead + now) * 1000, ms(now)));
    }

    #[test]
    fn a_stamp_holds_however_long_the_publishers_machine_stops_later() {
        for made in [100, 2900] {
            let clock = StreamClock::default();
            hear(&clock, 1, 60_000, 0..made);
            hear(&clock, 1, 90_000, made + 100..9000);
            assert_eq!(clock.stamp(ms(made)).unwrap().div_ceil(1000), 60_000 + made);
            assert_eq!(clock.stamp(ms(9000)).unwrap().div_ceil(1000), 99_000);
        }
    }

    #[test]
    fn a_short_pause_shows_although_the_last_look_was_long_ago() {
        let mut pauses = Pauses::default();
        let idle = pauses.looked.min(ms(600_000));
        (pauses.looked, pauses.wall) = (pauses.looked - idle, pauses.wall - idle - ms(4000));
        assert!(pauses.take().is_some());
    }

    #[test]
    fn a_step_before_the_first_reading_ages_no_batch_that_was_made_after_it() {
        let clock = StreamClock::default();
        let before = now();
        clock.lock().pauses.wall -= ms(30_000);
        clock.look();
        let made = now();
        clock.hear(1, 90_000_000, made + ms(200));
        assert!(clock.stamp(made) > Some(89_000_000) && clock.stamp(before) < Some(60_000_000));
    }

    #[test]
    fn a_pause_before_the_first_reading_counts_for_the_batches_from_before_it() {
        let clock = StreamClock::default();
        clock.lock().pauses.wall -= ms(30_000);
        hear(&clock, 1, 90_000, 1000..3000);
        assert!(clock.stamp(ms(900)).unwrap().abs_diff(60_900_000) < 1_000_000);
        assert_eq!(clock.stamp(ms(1100)).unwrap().div_ceil(1000), 91_100);
    }

    #[test]
    fn a_batch_is_stamped_again_for_another_clock_or_one_that_has_lost_time() {
        for (id, ahead) in [(2, 900_000), (2, 5000), (1, 5000)] {
            let clock = StreamClock::default();
            hear(&clock, 1, 60_000, 0..3000);
            hear(&clock, id, ahead, 4000..7000);
            assert_eq!(clock.stamp(ms(2900)).unwrap().div_ceil(1000), ahead + 2900);
        }
    }

    #[test]
    fn a_stop_of_the_peers_clock_misleads_for_under_2_s() {
        for (readings_before, stop) in (1..5).flat_map(|count| [100, 300, 5000].map(|stop| (count, stop))) {
            let mut peer = PeerClock::new(0, ms(0));
            (1..readings_before).for_each(|at| peer.hear(at * 500_000, ms(at * 500)));
            let last = readings_before + 3;
            (readings_before..=last).for_each(|at| peer.hear(at * 500_000, ms(at * 500 + stop)));
            assert_eq!(peer.at_least(ms(last * 500 + stop)), last * 500_000);
        }
    }
}
