//! One direction of a machine's network card, which all of its links share.

use std::time::Duration;

use rankcast_wire::Time;

/// How much traffic waits for a card before more is dropped.
const QUEUE: Duration = Duration::from_millis(50);

/// Passes batches of datagrams on in their order, at a fixed rate.
#[derive(Clone, Debug)]
pub struct Card {
    mbit: u64,
    free_at_ns: u64,
}

impl Card {
    /// A card of so many Mbit/s.
    pub fn new(mbit: u32) -> Self {
        Self { mbit: mbit.into(), free_at_ns: 0 }
    }

    /// Takes `len` bytes in datagrams of `segment` each, to each of which IP and UDP add `headers`. Returns when the last
    /// has passed, unless the queue is full.
    pub fn pass(&mut self, now: Time, len: usize, segment: usize, headers: usize) -> Option<Time> {
        let start_ns = self.free_at_ns.max(now.0 * 1000);
        (start_ns - now.0 * 1000 <= QUEUE.as_nanos() as u64).then(|| {
            self.free_at_ns =
                start_ns + (len + len.div_ceil(segment.max(1)) * headers) as u64 * 8_000 / self.mbit;
            Time(self.free_at_ns / 1000)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_card_queues_and_then_drops() {
        let mut card = Card::new(12);
        let passed = Vec::from_iter((0..30).map_while(|_| card.pass(Time(0), 2 * 1472, 1472, 28)));
        assert_eq!((passed[0], passed[25], passed.len()), (Time(2000), Time(52_000), 26));
    }
}
