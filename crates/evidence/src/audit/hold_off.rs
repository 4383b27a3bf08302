//! Random hold-offs, as reliable multicast uses against an implosion of feedback.
//!
//! All receivers behind a liar see its first lie in the same instant. If all acted then, their inquiries and proofs would reach
//! the relays in one burst, and flights would wait behind it. So each waits for a secret share of a span that grows with their
//! number. The first still acts within about one [`SLOT`], and nobody's work is left out, so nothing rests on another's word.

use std::{collections::BTreeMap, time::Duration};

use rankcast_wire::Time;

use crate::Terms;

/// What each receiver adds to the span: several times what its inquiries and its proof cost the relays.
const SLOT: Duration = Duration::from_millis(40);
/// So few receivers make no burst.
const FEW: u64 = 4;

/// The span for a flight's receivers.
pub(super) fn span(terms: &Terms, longest: Duration) -> Duration {
    let crowd = terms.plan().plan.sinks().saturating_sub(FEW);
    SLOT.saturating_mul(crowd as u32).min(longest)
}

/// The share of that span that a secret `draw` gives.
pub(super) fn hold_off(terms: &Terms, longest: Duration, draw: u64) -> Duration {
    span(terms, longest) * (draw % 1024) as u32 / 1024
}

/// Items that wait out their hold-offs.
#[derive(Debug)]
pub(super) struct DelayLine<T> {
    /// By when each is due and its number, with its bytes.
    items: BTreeMap<(Time, u64), (T, usize)>,
    count: u64,
    bytes: usize,
    most_bytes: usize,
}

impl<T> DelayLine<T> {
    /// Beyond `most_bytes`, items come out early.
    pub fn new(most_bytes: usize) -> Self {
        Self { items: BTreeMap::new(), count: 0, bytes: 0, most_bytes }
    }

    pub fn push(&mut self, item: T, bytes: usize, due: Time) {
        (self.count, self.bytes) = (self.count + 1, self.bytes + bytes);
        self.items.insert((due, self.count), (item, bytes));
    }

    pub fn pop(&mut self, now: Time) -> Option<T> {
        let first =
            self.items.first_entry().filter(|it| it.key().0 <= now || self.bytes > self.most_bytes)?;
        let (item, bytes) = first.remove();
        self.bytes -= bytes;
        Some(item)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.items.keys().next().map(|&(due, _)| due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_line_lets_items_out_early_and_loses_none() {
        let mut line = DelayLine::new(20);
        [('a', 30), ('b', 10), ('c', 20)].into_iter().for_each(|(item, due)| line.push(item, 10, Time(due)));
        let popped = [0, 0, 20, 20, 30].map(|now| line.pop(Time(now)));
        assert_eq!(popped, [Some('b'), None, Some('c'), None, Some('a')]);
    }
}
