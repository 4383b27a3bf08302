//! What each end tells the other in its pulses.
//!
//! After a pulse's flags and any [stamp](crate::sounding) come the hold and the lag in microseconds (4 B each), the missing frames in percent (1 B), and the MiB
//! that may wait behind lost packets (1 B). From format 7, a link that is in use adds a byte of 1, or of 2 if its delivery is
//! steady, and six numbers (4 B each): the two of [`Arrivals`], the rate that this end has found for its own sending, and the counts of [`Fates`].
//! That byte is 4 more while this end probes a shaper. While the neighbour does, it is 2 more, and the two numbers of a [`Tally`] follow.

use std::time::Duration;

use bytes::{Buf, BufMut};
use rankcast_wire::{LinkHealth, Time};

use super::{Arrivals, Fates, spacing::Tally};
use crate::messages::{MOST_HOLD, MOST_UNACKED};

/// A node that is further behind than this is overloaded, and should be sent less.
const MOST_LAG: Duration = Duration::from_millis(30);
/// A lag is remembered for one or two of these. It is also the least time between news of the line.
const SPELL: Duration = Duration::from_millis(50);
/// Less growth of the hold and of the lag can wait for the next beat.
const NEWS: (Duration, Duration) = (Duration::from_micros(100), Duration::from_millis(4));
/// The percentage of missing frames is over at least this many.
const JUDGED: f64 = 200.0;

/// What one end sees, and the other's acknowledgements cannot show.
#[derive(Clone, Copy, Default)]
pub(crate) struct Report {
    /// How long packets wait behind a gap, in the sorter.
    pub hold: Duration,
    /// How long they wait for the node's thread.
    pub lag: Duration,
    missing: u8,
    /// `None` before format 7, and while the link is idle.
    pub arrivals: Option<Arrivals>,
    /// The bytes a second that it keeps to, if it has found its line slower than declared.
    pub pace: Option<u32>,
    /// Whether it probes a shaper, and so needs tallies.
    pub probes: bool,
}

impl Report {
    /// What the node adds to a round trip, which is no queue on the path.
    pub fn wait(self) -> Duration {
        self.hold + self.lag
    }

    /// Whether the node is further behind than a report can say. A round trip then shows nothing of the path.
    pub fn is_starved(self) -> bool {
        self.lag >= MOST_LAG
    }
}

/// One session's reports.
#[derive(Default)]
pub(crate) struct Reports {
    pub near: Report,
    pub far: Report,
    told: (Time, Report),
    /// When the spell began, and the worst lag in it.
    spell: (Time, Duration),
    /// This end's counts when it last judged what is missing, and the neighbour's latest.
    judged: [u32; 3],
    far_counts: Option<[u32; 3]>,
}

impl Reports {
    /// Takes this end's hold, and how long the packets that it is about to answer have waited for it.
    pub fn measure(&mut self, now: Time, hold: Duration, lag: Duration) {
        let (began, worst) = self.spell;
        if now >= began + SPELL {
            self.near.lag = if now < began + 2 * SPELL { worst } else { Duration::ZERO };
            self.spell = (now, Duration::ZERO);
        }
        self.spell.1 = self.spell.1.max(lag.min(MOST_LAG));
        (self.near.hold, self.near.lag) = (hold, self.near.lag.max(self.spell.1));
    }

    /// Whether the wait has grown, or a line that holds the neighbour back has widened, by enough to be worth a pulse.
    pub fn is_news(&self, now: Time) -> bool {
        let (near, (at, told)) = (self.near, self.told);
        let line = |report: Report| report.arrivals.unwrap_or_default().line;
        let has_widened =
            self.far.pace.is_some_and(|pace| line(near) / 3 > pace / 2 && line(told) / 3 <= pace / 2);
        near.hold > told.hold * 17 / 16 + NEWS.0
            || near.lag > told.lag + NEWS.1
            || has_widened && now >= at + SPELL
    }

    /// Adds this end's report to a pulse.
    pub fn tell(&mut self, now: Time, health: LinkHealth, measures: bool, pulse: &mut Vec<u8>) {
        let (counts, mut judged) = (Fates::counts(health), self.judged);
        let fates = Fates::since(&mut judged, counts);
        if fates.total() >= JUDGED {
            (self.near.missing, self.judged) = ((100.0 * fates.share()) as u8, counts);
        }
        self.told = (now, self.near);
        [self.near.hold, self.near.lag].iter().for_each(|wait| pulse.put_u32(wait.as_micros() as u32));
        pulse.extend([self.near.missing, (MOST_UNACKED >> 20) as u8]);
        if let Some(Arrivals { line, delivered, is_steady, tally }) = self.near.arrivals.filter(|_| measures)
        {
            let tally = tally.filter(|_| self.far.probes);
            pulse.push(
                1 + u8::from(is_steady) + 2 * u8::from(tally.is_some()) + 4 * u8::from(self.near.probes),
            );
            [line, delivered, self.near.pace.unwrap_or(0)]
                .into_iter()
                .chain(counts)
                .chain(tally.into_iter().flat_map(|tally| tally.0))
                .for_each(|it| pulse.put_u32(it));
        }
    }

    /// Takes what follows a pulse's flags. Returns what it newly says of this end's sealed datagrams.
    pub fn hear(&mut self, mut said: &[u8]) -> Option<Fates> {
        let mut wait = || said.try_get_u32().ok().map(|micros| Duration::from_micros(micros.into()));
        let (hold, lag, missing) = (wait()?.min(MOST_HOLD), wait()?.min(MOST_LAG), *said.first()?);
        let before = std::mem::replace(
            &mut self.far,
            Report { hold, lag, missing, arrivals: None, pace: None, probes: false },
        );
        let [_, _, kind @ 1..=8, ref rest @ ..] = *said else {
            // A percentage shows that it is new only by changing.
            let lost = JUDGED * f64::from(missing.min(100)) / 100.0;
            let is_new = missing != before.missing && self.far_counts.is_none();
            return is_new.then_some(Fates { arrived: JUDGED - lost, lost, runs: lost });
        };
        let [line, delivered, pace, counts @ ..] =
            rest.as_chunks().0.first_chunk::<6>()?.map(u32::from_be_bytes);
        let tally = rest.as_chunks().0[6..]
            .first_chunk()
            .filter(|_| (kind - 1) & 2 != 0)
            .map(|it| Tally(it.map(u32::from_be_bytes)));
        self.far.probes = kind > 4;
        (self.far.arrivals, self.far.pace) = (
            Some(Arrivals { line, delivered, is_steady: kind % 2 == 0, tally }),
            Some(pace).filter(|&pace| pace > 0),
        );
        Some(Fates::since(self.far_counts.get_or_insert(counts), counts))
    }
}
