//! Where a log stood at earlier times.
//!
//! A batch may wait long before it is committed, and its age does not show that. So only the writer can tell a receiver
//! that nobody can have had it by some time. Every fresh head says so of the latest halt, and a nonce can ask about any
//! position.

use std::{collections::VecDeque, time::Duration};

use rankcast_wire::{Seq, Time};

use super::{Head, LEAST_STOP, Nonce, Stop};

/// Keepers confirm a writer ten times a second, so this long with neither that nor a commit is a halt.
const HALT: Duration = Duration::from_secs(1);
/// Receivers allow this much for their own clocks anyway.
const SPACING: Duration = LEAST_STOP;
/// A nonce that asks ends in this, and the low 32 bits of a position. That leaves it 72 random bits. To earlier releases it is
/// a nonce like any other, and one that asks by chance only gets a longer head.
const QUESTION: &[u8; 3] = b"pos";

/// Makes a nonce ask when the log reached `position`.
pub(crate) fn ask_about(nonce: &mut Nonce, position: Seq) {
    nonce[9..12].copy_from_slice(QUESTION);
    nonce[12..].copy_from_slice(&(position as u32).to_le_bytes());
}

/// The position that a nonce asks about, which is taken to be `near` this one.
pub(crate) fn asked_about(nonce: &Nonce, near: Seq) -> Option<Seq> {
    let (rest, low) = nonce.split_last_chunk()?;
    let distance = u32::from_le_bytes(*low).wrapping_sub(near as u32) as i32;
    near.checked_add_signed(distance.into()).filter(|_| rest.ends_with(QUESTION))
}

/// Until the writer's clock showed `until`, no batch from `next` on could be read.
#[derive(Clone, Copy)]
pub(crate) struct Milestone {
    pub until: Time,
    pub next: Seq,
}

impl Milestone {
    /// Earlier releases reject a head with a new field, and pass over stops before [`Time::NEVER`]. So it goes as two
    /// of those, after the bound on short stops.
    pub(super) fn to_stops(self) -> [Stop; 2] {
        [self.until.0, self.next].map(|it| Stop { before: Time::NEVER, lost: Duration::from_secs(it) })
    }

    /// Those that a writer's fresh head tells of, from topology format 3.
    pub fn of(head: &Head) -> impl Iterator<Item = Self> {
        let passed_over = head.stops.iter().filter(|stop| stop.before == Time::NEVER);
        let mut numbers = passed_over.skip(1).map(|stop| stop.lost.as_secs());
        std::iter::from_fn(move || Some(Self { until: Time(numbers.next()?), next: numbers.next()? }))
    }
}

/// Those of one writer's epoch.
pub(crate) struct Milestones {
    /// Where the log stands, and when the writer was last confirmed. Another may have committed more since.
    latest: Milestone,
    /// When it was last confirmed, or moved on.
    progressed: Time,
    /// The end of its latest halt, or the start of its epoch.
    resumed: Milestone,
    /// When the log moved on, for the batches that have not expired. Oldest first.
    steps: VecDeque<Milestone>,
}

impl Milestones {
    pub fn new(latest: Milestone, now: Time) -> Self {
        Self { latest, progressed: now, resumed: Milestone { until: now, ..latest }, steps: VecDeque::new() }
    }

    /// Takes where the log stands after each input, and the `oldest` batch that has not expired.
    pub fn follow(&mut self, latest: Milestone, oldest: Seq, now: Time) {
        let last = std::mem::replace(&mut self.latest, latest);
        if (last.until, last.next) == (latest.until, latest.next) {
            return;
        }
        let step = Milestone { until: now, ..last };
        if now >= std::mem::replace(&mut self.progressed, now) + HALT {
            self.resumed = step;
        }
        if latest.next > last.next && self.steps.back().is_none_or(|back| now >= back.until + SPACING) {
            self.steps.push_back(step);
        }
        self.steps.drain(..self.steps.partition_point(|step| step.next <= oldest).saturating_sub(1));
    }

    /// What a fresh head for these nonces tells.
    pub(super) fn told<'a>(&'a self, nonces: &'a [Nonce]) -> impl Iterator<Item = Milestone> {
        let asked = nonces.iter().filter_map(|nonce| asked_about(nonce, self.latest.next));
        let all = [self.resumed].into_iter().chain(asked.filter_map(|position| self.last_before(position)));
        all.map(|it| Milestone { until: it.until.min(self.latest.until), ..it })
    }

    fn last_before(&self, position: Seq) -> Option<Milestone> {
        if self.latest.next < position {
            return Some(self.latest);
        }
        self.steps.range(..self.steps.partition_point(|step| step.next < position)).next_back().copied()
    }
}

#[cfg(test)]
mod tests {
    use rankcast_wire::era_start;

    use super::*;

    #[test]
    fn a_writer_tells_when_it_reached_any_position_that_it_keeps_and_remembers_no_more() {
        // A batch every millisecond, each kept for 10 s. The numbers' low bits wrap.
        let (first, ms) = (era_start(3) + (1 << 32) - 55_000, |ms: u64| Time(ms * 1000));
        let at = |now| Milestone { until: ms(now), next: first + now };
        let mut milestones = Milestones::new(at(0), ms(0));
        (1..=60_000).for_each(|now| milestones.follow(at(now), first + now - 10_000, ms(now)));
        assert!(milestones.steps.len() <= 101);
        for reached in [50_001, 50_100, 54_321, 59_999, 60_000] {
            let mut nonce = Nonce::default();
            ask_about(&mut nonce, first + reached);
            let told = milestones.told(&[nonce]).last().unwrap();
            assert!(told.next < first + reached && (ms(reached - 100)..=ms(reached)).contains(&told.until));
        }
    }
}
