//! When a receiver learned of each batch, in bounded room.

use rankcast_wire::{Seq, Time};

/// An age may be too short by one part in so many. The marks of a year then fit in [`THINNED_AT`].
const PARTS: u32 = 16;
const THINNED_AT: usize = 512;

/// Where the log has ended, each with when that was first seen.
#[derive(Default)]
pub(super) struct Timeline(Vec<(Seq, Time)>);

impl Timeline {
    pub fn push(&mut self, end: Seq, now: Time) {
        // A restart of the log can take its end back.
        self.0.truncate(self.0.partition_point(|&(earlier, _)| earlier < end));
        if self.0.len() >= THINNED_AT {
            for mark in std::mem::take(&mut self.0) {
                // A mark that goes leaves its batches to the next.
                if matches!(self.0[..], [.., (_, before), _] if mark.1.since(before) < now.since(mark.1) / PARTS)
                {
                    self.0.pop();
                }
                self.0.push(mark);
            }
        }
        self.0.push((end, now));
    }

    /// When the log was known to hold a batch, or a little later.
    pub fn learned(&self, seq: Seq) -> Option<Time> {
        self.0.get(self.0.partition_point(|&(end, _)| end <= seq)).map(|&(_, at)| at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_week_of_batches_takes_little_room_and_no_age_is_far_out() {
        let (mut timeline, week) = (Timeline::default(), 7 * 86_400);
        (0..=week).for_each(|second| timeline.push(second + 1, Time(second * 1_000_000)));
        assert!(timeline.0.len() <= THINNED_AT + 1);
        for seq in (0..=week).step_by(7) {
            let (age, told) = (week - seq, week - timeline.learned(seq).unwrap().0 / 1_000_000);
            assert!((age - age / u64::from(PARTS)..=age).contains(&told), "{told} for {age}");
        }
    }
}
