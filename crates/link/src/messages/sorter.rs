//! Puts a neighbour's packets back in order before QUIC sees them.
//!
//! QUIC resends a packet that is an eighth of a round trip late, and `quinn-proto` discards one that 129
//! others have passed. So packets wait behind a gap, for as long as late ones have been seen to need. On a
//! path that keeps order they never wait.
//!
//! The sorter drops nothing, and moves on only as packets prove authentic. A damaged or forged number can
//! therefore change when packets are taken, and no more.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use rankcast_wire::Time;

/// A gap is waited for no longer than a slow round trip, in which its packet could be sent again. Any path may need the
/// first of these, and none more than the second, which is the longest round trip that a topology can declare.
const LEAST_LIMIT: Duration = Duration::from_millis(100);
pub(crate) const MOST_HOLD: Duration = Duration::from_secs(4);
/// The most packets that wait. The neighbour's window sends no more in the time of one hold.
pub(super) const MOST_HELD: usize = 8192;
/// The hold is judged over this many packets, and no less than so many holds, as the late ones of a burst come last.
const SPELL: u32 = 1024;
const SPELL_HOLDS: u32 = 2;
/// It grows once this many of them have come too late. Fewer are better resent, as every loss waits it out.
const MANY_LATE: usize = 32;
/// It shrinks after a spell with no more than this many.
const FEW_LATE: usize = 8;
/// It ends once so many gaps in a row have been waited for in vain. A queue that drains at once reorders only that once.
const MANY_IN_VAIN: u32 = 32;
/// How many gaps are remembered, to see how late their packets come.
const REMEMBERED: usize = 512;

/// Where sorted packets go.
pub(super) trait Reader<P> {
    /// One past the highest number that has proved authentic.
    fn next(&self) -> u64;
    fn take(&mut self, packet: P);
}

pub(super) struct Sorter<P> {
    /// By number. More than one may claim it, so a count keeps them apart.
    held: BTreeMap<(u64, u64), P>,
    count: u64,
    /// When they came, the oldest first.
    arrivals: VecDeque<(Time, (u64, u64))>,
    /// Numbers that were given up, and when they were first overtaken.
    gaps: VecDeque<(Range<u64>, Time)>,
    /// The latest of those that have come.
    counted: BTreeSet<u64>,
    /// When a packet last came after a later one, and how many gaps that opened since have been given up.
    in_order: (Time, u32),
    hold: Hold,
}

impl<P> Sorter<P> {
    pub(super) fn new() -> Self {
        let (held, count, arrivals, gaps, counted, in_order) = Default::default();
        Self {
            held,
            count,
            arrivals,
            gaps,
            counted,
            in_order,
            hold: Hold { limit: LEAST_LIMIT, ..Hold::default() },
        }
    }

    /// How long a gap is waited for.
    pub(super) fn hold(&self) -> Duration {
        self.hold.time
    }

    pub(super) fn set_hold(&mut self, hold: Duration) {
        self.hold.time = hold;
    }

    /// Limits that by the path's round trip.
    pub(super) fn limit(&mut self, round_trip: Duration) {
        self.hold.limit = round_trip.clamp(LEAST_LIMIT, MOST_HOLD);
        self.hold.time = self.hold.time.min(self.hold.limit);
    }

    /// Learns from when a packet `arrived` how long gaps are worth waiting for.
    pub(super) fn time(&mut self, arrived: Time, number: u64) {
        let lateness = self.take_lateness(arrived, number);
        if lateness.is_some() || self.held.last_key_value().is_some_and(|(&(last, _), _)| number < last) {
            self.in_order = (arrived, 0);
        }
        self.hold.count(arrived, lateness);
    }

    /// Takes a packet that came at `arrived`, and passes on all that are then in order.
    pub(super) fn push(&mut self, arrived: Time, number: u64, packet: P, reader: &mut impl Reader<P>) {
        if number <= reader.next() {
            reader.take(packet);
        } else {
            self.count += 1;
            self.held.insert((number, self.count), packet);
            self.arrivals.push_back((arrived, (number, self.count)));
        }
        self.release(arrived, reader);
    }

    /// Passes on what is in order, or has waited long enough.
    pub(super) fn release(&mut self, now: Time, reader: &mut impl Reader<P>) {
        while let Some(first) = self.held.first_entry() {
            let Some(&(overtaken, _)) = self.arrivals.front() else { return };
            let gap = reader.next()..first.key().0;
            if !gap.is_empty() && now < overtaken + self.hold.time && self.arrivals.len() <= MOST_HELD {
                return;
            }
            reader.take(first.remove());
            if !gap.is_empty() && reader.next() > gap.end {
                self.gaps.drain(..self.gaps.len().saturating_sub(REMEMBERED));
                self.gaps.push_back((gap, overtaken));
                self.in_order.1 = self.in_order.1.saturating_add((overtaken > self.in_order.0).into());
                if self.in_order.1 >= MANY_IN_VAIN {
                    self.hold.time = Duration::ZERO;
                }
            }
            while self.arrivals.pop_front_if(|(_, key)| !self.held.contains_key(key)).is_some() {}
        }
    }

    /// When it next gives up a gap.
    pub(super) fn deadline(&self) -> Option<Time> {
        self.arrivals.front().map(|&(overtaken, _)| overtaken + self.hold.time)
    }

    /// The hold that a packet would have needed, if it had been given up. It counts once, however many copies come.
    fn take_lateness(&mut self, arrived: Time, number: u64) -> Option<Duration> {
        self.gaps.back().filter(|(newest, _)| number < newest.end)?;
        let (gap, overtaken) = &self.gaps[self.gaps.partition_point(|(gap, _)| gap.end <= number)];
        let lateness = gap.contains(&number).then(|| arrived.since(*overtaken))?;
        if self.counted.len() > REMEMBERED {
            self.counted.pop_first();
        }
        self.counted.insert(number).then_some(lateness)
    }
}

/// The wait that leaves one to three packets in a hundred too late.
#[derive(Default)]
struct Hold {
    time: Duration,
    limit: Duration,
    /// When the spell's first packet came, and how many have.
    began: Option<Time>,
    packets: u32,
    /// What each of those that came too late would have needed.
    needed: Vec<Duration>,
}

impl Hold {
    fn count(&mut self, now: Time, lateness: Option<Duration>) {
        self.packets = self.packets.saturating_add(1);
        let is_over =
            now >= *self.began.get_or_insert(now) + SPELL_HOLDS * self.time && self.packets >= SPELL;
        self.needed.extend(lateness.filter(|needed| (self.time..self.limit).contains(needed)));
        let time = match (self.needed.len(), is_over) {
            (MANY_LATE, _) => {
                // A few stragglers must not set it.
                self.needed.sort();
                (self.needed[MANY_LATE - 1] * 9 / 8).min(self.needed[MANY_LATE / 2] * 2).min(self.limit)
            }
            (..=FEW_LATE, true) => Duration::from_micros(self.time.as_micros() as u64 * 15 / 16),
            (_, true) => self.time,
            _ => return,
        };
        *self = Self { time, limit: self.limit, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each packet is its number, or `None` if it is forged.
    #[derive(Default)]
    struct Taken(Vec<u64>);

    impl Reader<Option<u64>> for Taken {
        fn next(&self) -> u64 {
            self.0.iter().max().map_or(0, |highest| highest + 1)
        }

        fn take(&mut self, packet: Option<u64>) {
            self.0.extend(packet);
        }
    }

    fn holding(ms: u64) -> (Sorter<Option<u64>>, Taken) {
        let hold = Hold { time: Duration::from_millis(ms), limit: LEAST_LIMIT, ..Hold::default() };
        (Sorter { hold, ..Sorter::new() }, Taken::default())
    }

    #[test]
    fn a_gap_is_waited_for_until_it_fills_or_the_hold_ends() {
        let (mut sorter, mut taken) = holding(1);
        for (at, number) in [(0, 0), (10, 2), (20, 2), (30, 5), (40, 1), (50, 4)] {
            sorter.push(Time(at), number, Some(number), &mut taken);
        }
        assert_eq!((&taken.0[..], sorter.deadline()), (&[0, 1, 2, 2][..], Some(Time(1_030))));
        sorter.release(Time(1_030), &mut taken);
        sorter.push(Time(2_000), 3, Some(3), &mut taken);
        assert_eq!((&taken.0[4..], sorter.deadline()), (&[4, 5, 3][..], None));
    }

    #[test]
    fn the_hold_follows_how_late_packets_come() {
        let (mut sorter, mut taken) = holding(0);
        for at in 0..200 {
            sorter.time(Time(at * 800), at ^ 1);
            sorter.push(Time(at * 800), at ^ 1, Some(at ^ 1), &mut taken);
        }
        assert!(sorter.hold() == Duration::from_micros(900) && taken.0[64..].is_sorted());
        (0..100 * SPELL).for_each(|at| sorter.hold.count(Time(800 * u64::from(200 + at)), None));
        assert_eq!(sorter.hold(), Duration::ZERO);
    }

    #[test]
    fn the_hold_ends_on_a_path_that_only_loses_and_stays_on_one_that_also_reorders() {
        for (reorders, hold_ms) in [(false, 0), (true, 80)] {
            let (mut sorter, mut taken) = holding(80);
            for at in (0..1000).filter(|at| at % 20 != 10) {
                let number = if reorders && at % 100 < 2 { at ^ 1 } else { at };
                sorter.time(Time(at * 1000), number);
                sorter.push(Time(at * 1000), number, Some(number), &mut taken);
            }
            assert_eq!(sorter.hold(), Duration::from_millis(hold_ms));
        }
    }

    #[test]
    fn copies_of_one_lost_packet_teach_no_hold() {
        let (mut sorter, mut taken) = holding(0);
        sorter.push(Time(0), 1, Some(1), &mut taken);
        (1..=48).for_each(|copy| sorter.time(Time(copy * 1000), 0));
        assert_eq!(sorter.hold(), Duration::ZERO);
    }

    #[test]
    fn the_hold_does_not_shrink_before_the_late_packets_of_a_burst_can_have_come() {
        let (mut sorter, _) = holding(80);
        (0..8 * u64::from(SPELL)).for_each(|at| sorter.time(Time(at), at));
        assert_eq!(sorter.hold(), Duration::from_millis(80));
    }

    #[test]
    fn forged_numbers_shut_nothing_out_teach_nothing_and_hold_bounded_memory() {
        let (mut sorter, mut taken) = holding(1);
        (0..3 * MOST_HELD as u64).for_each(|forged| sorter.push(Time(0), forged / 2, None, &mut taken));
        assert!(sorter.held.len() <= MOST_HELD && sorter.arrivals.len() <= MOST_HELD);
        for number in 0..100 {
            sorter.time(Time(50_000), number);
            sorter.push(Time(50_000), number, Some(number), &mut taken);
        }
        assert!(taken.0.into_iter().eq(0..100) && sorter.hold() <= Duration::from_millis(1));
    }
}
