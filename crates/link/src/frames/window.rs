//! Which of a slot's numbers have opened: the guard against replay, and the measure of loss and damage.
//!
//! A datagram that fails its seal is *damage* only if it stands for one that is missing. Others are forged, or of an earlier
//! session, and any queue on the way or in the node may hold any number of those.

use std::time::Duration;

use rankcast_wire::{LinkHealth, Time};

/// How far behind the newest a datagram may arrive: 40 ms of a stream at 2,000 batches a second.
const SPAN: u64 = 4096;
/// A gap counts as loss once it has stood this long, so that reordering does not.
const SETTLE: Duration = Duration::from_millis(100);
/// So many failed seals in a row are no chance.
const LONG_RUN: u64 = 16;

pub(crate) struct Window {
    /// A ring of one bit for each of the `SPAN` numbers below `end`.
    seen: [u64; SPAN as usize / 64],
    /// One past the highest number that has opened.
    end: u64,
    /// Numbers below this have been judged lost or not.
    judged: u64,
    /// At this time, the numbers below this one are judged.
    due: (Time, u64),
    in_run: bool,
    /// How many have failed their seal since `end` last moved, and may stand for the gap that its next move leaves.
    failed: u64,
}

impl Window {
    pub(crate) fn new() -> Self {
        Self { seen: [0; _], end: 0, judged: 0, due: (Time(0), 0), in_run: false, failed: 0 }
    }

    /// The number nearest to the newest that ends in these bits.
    pub(crate) fn expand(&self, low: u32) -> u64 {
        let ahead = low.wrapping_sub(self.end as u32) as i32;
        self.end.checked_add_signed(ahead.into()).unwrap_or(low.into())
    }

    /// Records a number that has been authenticated. Returns whether it is new.
    pub(crate) fn admit(&mut self, number: u64, health: &mut LinkHealth) -> bool {
        if number >= self.end {
            self.advance(number + 1, health);
        } else if self.end - number > SPAN || self.has(number) {
            return false;
        }
        let (word, bit) = place(number);
        self.seen[word] |= bit;
        health.received += 1;
        health.unsettled = health.unsettled.wrapping_add((number >= self.judged).into());
        true
    }

    /// Records a datagram that has failed its seal, with the number that it `claimed`.
    pub(crate) fn reject(&mut self, claimed: Option<u64>, health: &mut LinkHealth) {
        match claimed.filter(|&number| number < self.end) {
            Some(overtaken) if overtaken >= self.judged && !self.has(overtaken) => health.damaged += 1,
            _ => self.failed += 1,
        }
    }

    /// Counts a long run of failed seals as damage, without waiting for its gap.
    pub(super) fn count_run_of_failures(&mut self, health: &mut LinkHealth) {
        if self.failed >= LONG_RUN {
            health.damaged += std::mem::take(&mut self.failed);
        }
    }

    /// Counts the gaps that have stood long enough. Returns whether it was time to.
    pub(super) fn settle(&mut self, now: Time, health: &mut LinkHealth) -> bool {
        let due = now >= self.due.0;
        if due {
            self.judge(self.due.1, health);
            self.due = (now + SETTLE, self.end);
        }
        due
    }

    fn advance(&mut self, end: u64, health: &mut LinkHealth) {
        let failed = std::mem::take(&mut self.failed);
        if self.end == 0 {
            // What was sent before this lane began to listen is not the link's loss.
            self.judged = end - 1;
        } else {
            health.damaged += failed.min(end - 1 - self.end);
        }
        let start = end.saturating_sub(SPAN);
        self.judge(start, health);
        for (word, bit) in (self.end.max(start)..end).map(place) {
            self.seen[word] &= !bit;
        }
        self.end = end;
    }

    fn judge(&mut self, until: u64, health: &mut LinkHealth) {
        while self.judged < until {
            let beyond = self.judged >= self.end;
            let span = if beyond { until - self.judged } else { 1 };
            let lost = beyond || !self.has(self.judged);
            if lost {
                health.lost += span;
                health.loss_runs += u64::from(!self.in_run);
            } else {
                health.unsettled = health.unsettled.wrapping_sub(1);
            }
            self.in_run = lost;
            self.judged += span;
        }
    }

    fn has(&self, number: u64) -> bool {
        let (word, bit) = place(number);
        self.seen[word] & bit != 0
    }
}

fn place(number: u64) -> (usize, u64) {
    ((number % SPAN / 64) as usize, 1 << (number % 64))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn feed(numbers: impl IntoIterator<Item = u64>) -> (Window, LinkHealth) {
        let (mut window, mut health) = (Window::new(), LinkHealth::default());
        for number in numbers {
            window.admit(number, &mut health);
        }
        window.settle(Time(0), &mut health);
        window.settle(Time(0) + SETTLE, &mut health);
        (window, health)
    }

    #[test]
    fn datagrams_are_settled_together_with_the_gaps_between_them() {
        let (mut window, mut health) = (Window::new(), LinkHealth::default());
        (0..1000)
            .filter(|number| number % 100 != 50)
            .for_each(|number| _ = window.admit(number, &mut health));
        window.settle(Time(0), &mut health);
        assert_eq!((health.unsettled, health.lost), (990, 0));
        window.settle(Time(0) + SETTLE, &mut health);
        assert_eq!((health.unsettled, health.lost), (0, 10));
    }

    #[test]
    fn gaps_are_loss_and_reordering_is_not() {
        let (_, health) = feed([0, 2, 1, 1, 6, 7, 9]);
        assert_eq!((health.received, health.lost, health.loss_runs), (6, 4, 2));
    }

    #[test]
    fn a_failed_seal_is_damage_only_if_it_stands_for_a_missing_datagram() {
        let damaged = |arrivals: &[Result<u64, u64>]| {
            let (mut window, mut health) = (Window::new(), LinkHealth::default());
            arrivals.iter().for_each(|arrival| match *arrival {
                Ok(number) => _ = window.admit(number, &mut health),
                Err(claimed) => window.reject(Some(claimed), &mut health),
            });
            health.damaged
        };
        assert_eq!(damaged(&[Ok(0), Err(1), Err(77), Ok(3), Ok(5), Err(4)]), 3);
        assert_eq!(damaged(&[Err(0), Err(1), Ok(2), Err(2), Err(3), Err(900), Ok(3), Ok(9)]), 0);
    }

    #[test]
    fn a_long_gap_is_one_run_and_what_precedes_it_stays_shut_out() {
        let (mut window, mut health) = feed([0, 1 << 30]);
        assert_eq!((health.lost, health.loss_runs), ((1 << 30) - 1, 1));
        assert!(!window.admit(0, &mut health) && !window.admit(5, &mut health));
        assert!(!window.admit((1 << 30) - SPAN, &mut health));
        assert!(window.admit((1 << 30) - SPAN + 1, &mut health));
    }

    #[test]
    fn numbers_expand_across_the_wrap() {
        let (window, _) = feed([u64::from(u32::MAX) - 1]);
        assert_eq!(window.expand(3), (1 << 32) + 3);
        let (window, _) = feed([(1 << 32) + 3]);
        assert_eq!(window.expand(u32::MAX), u32::MAX.into());
    }
}
