//! Holds a stream to its declared rate, in batches and in bytes, and spreads it so that links can carry it.

use std::time::Duration;

use rankcast_topology::Stream;
use rankcast_wire::{Budget, MAX_BATCH_BYTES, Time};

/// How far above its declared rate a stream may run, so that it can work off a backlog.
const SLACK: f64 = 1.2;
/// The same for this long after a failover. At `SLACK`, its backlog would last five times as long as its stall.
const HASTE: f64 = 1.5;
const HASTE_TIME: Duration = Duration::from_secs(2);
/// A stream that has been quiet may send this many microseconds' worth at once...
const BURST_US: f64 = 100_000.0;
/// ...or this many usual batches, if that is more.
const BURST_BATCHES: f64 = 32.0;
/// On capped links, both stop short of that: the rate at this share of the fullest link, and a burst at
/// this many microseconds of its time. Beyond those, the link would shed packets.
const MOST_FILL: f64 = 0.92;
const MOST_QUEUE_US: f64 = 50_000.0;
/// Coefficients, padding and evidence cost a link about as much as this many more bytes in each batch.
const OVERHEAD_BYTES: f64 = 8_000.0;
/// No batch holds up the next for longer, in microseconds. That is the gap at the lowest rate, and well within
/// what publishers wait for an answer.
const LONGEST_WAIT_US: u64 = 1_000_000;
/// The share of a link to a keeper that batches can count on, beside headers, marks and packets that are sent again.
const LOG_FILL: f64 = 0.7;
/// A timer may be this many microseconds late at no cost to a stream that is held to its declared bytes.
const LATE_US: u64 = 10_000;

/// A budget whose tokens are microseconds of the stream's time.
struct Limit {
    budget: Budget,
    batch_us: f64,
    byte_us: f64,
    burst_us: u64,
}

impl Limit {
    fn cost(&self, len: u32) -> u64 {
        (self.batch_us + self.byte_us * f64::from(len)) as u64
    }

    fn charge(&mut self, len: u32, at: Time) {
        self.budget.charge(at, self.cost(len).min(LONGEST_WAIT_US));
    }

    fn repaid(&self) -> Time {
        self.budget.holds_at(0)
    }
}

/// A stream within its declared rate and mean size passes, however its sizes are mixed or ordered.
///
/// `batches` and `bytes` count from a batch's arrival, so neither loses its credit while a batch waits for the
/// other. `wire` counts from its departure, and is linear in the size, so any mix costs what its mean does.
pub struct Admission {
    batches: Limit,
    bytes: Limit,
    wire: Limit,
    /// What batches have cost beyond the longest wait. Only other such batches wait for it.
    outsize: Budget,
    charged_at: Time,
    /// When the last batch alone is paid for, at just the declared bytes a second.
    paid_at: Time,
    last_len: u32,
    /// When a batch last found nothing owed. A wait before that was not for admission, and earns no credit.
    idle_at: Time,
    /// The share of the fullest link that the declared rate takes.
    fill: f64,
    /// What lone batches have taken ahead of their time, in bytes on a link, since a batch last went on time.
    lent: f64,
    hastens_until: Option<Time>,
}

impl Admission {
    pub fn new(stream: &Stream) -> Self {
        let limit = || Limit { budget: Budget::new(1e6, 0), batch_us: 0.0, byte_us: 0.0, burst_us: 0 };
        let mut admission = Self {
            batches: limit(),
            bytes: limit(),
            wire: limit(),
            outsize: limit().budget,
            charged_at: Time(0),
            paid_at: Time(0),
            last_len: 0,
            idle_at: Time(0),
            fill: 0.0,
            lent: 0.0,
            hastens_until: None,
        };
        admission.adjust(stream, None);
        admission
    }

    /// Takes a new declared rate, or a new plan's fill. What has been charged stands.
    pub fn adjust(&mut self, stream: &Stream, fill: Option<f64>) {
        self.fill = fill.unwrap_or(self.fill);
        let (gap_us, usual) = (1e6 / f64::from(stream.rate.max(1)), f64::from(stream.batch_bytes.max(1)));
        let batch_us = gap_us / self.slack();
        let burst_us = BURST_US.max(BURST_BATCHES * batch_us);
        self.batches = Limit { batch_us, burst_us: burst_us as u64, ..self.batches };
        self.bytes = Limit { byte_us: batch_us / usual, burst_us: burst_us as u64, ..self.bytes };

        let byte_us = gap_us / (MOST_FILL / self.fill).clamp(1.0, self.slack()) / (usual + OVERHEAD_BYTES);
        let burst_us = burst_us.min(MOST_QUEUE_US / self.fill) as u64;
        self.wire = Limit { batch_us: byte_us * OVERHEAD_BYTES, byte_us, burst_us, ..self.wire };
    }

    /// Makes up for a time with no writer, as far as capped links have room.
    pub fn hasten(&mut self, stream: &Stream, now: Time) {
        self.hastens_until = Some(now + HASTE_TIME);
        self.adjust(stream, None);
    }

    /// Ends that once its time is up.
    pub fn review(&mut self, stream: &Stream, now: Time) {
        if self.hastens_until.take_if(|until| *until <= now).is_some() {
            self.adjust(stream, None);
        }
    }

    fn slack(&self) -> f64 {
        if self.hastens_until.is_some() { HASTE } else { SLACK }
    }

    /// How many batches take a burst's time.
    pub fn batches_in_a_burst(&self) -> usize {
        (BURST_US / self.batches.batch_us) as usize
    }

    /// When the next batch may go.
    pub fn opens(&self) -> Time {
        // A debt may be from when the burst was larger, as it is until a new writer has its plan.
        let repaid = self.latest(|limit| Time(limit.repaid().0.saturating_sub(limit.burst_us - 1)));
        repaid.min(self.charged_at + Duration::from_micros(LONGEST_WAIT_US))
    }

    /// The same with no burst, for when the keepers' links are full, and carry so many bytes a second. It may go as fast
    /// as they surely do, to make up for lost time, and always at the declared bytes.
    pub fn opens_evenly(&self, bytes_a_second: u64) -> Time {
        let crossing = f64::from(self.last_len) / (LOG_FILL * bytes_a_second.max(1) as f64);
        self.opens().max(self.paid_at.min(self.charged_at + Duration::from_secs_f64(crossing)))
    }

    /// Whether a lone batch may go ahead of its time, which jobs then make up. No more is lent than one full batch costs.
    pub fn can_lend(&self, len: u32) -> bool {
        self.lent + f64::from(len) <= MAX_BATCH_BYTES as f64
    }

    /// Takes the length of a batch that went early, or `None` for one that went on time.
    pub fn note_loan(&mut self, early: Option<u32>) {
        self.lent = early.map_or(0.0, |len| self.lent + f64::from(len) + OVERHEAD_BYTES);
    }

    fn excess(&self, len: u32) -> u64 {
        self.bytes.cost(len).max(self.wire.cost(len)).saturating_sub(LONGEST_WAIT_US)
    }

    /// Why a batch is too large for now, if it is.
    pub fn refusal(&self, len: u32, now: Time) -> Option<String> {
        let wait =
            self.outsize.holds_at(0).since(now).saturating_sub(Duration::from_micros(self.bytes.burst_us));
        (self.excess(len) > 0 && !wait.is_zero()).then(|| {
            format!(
                "a batch of {len} bytes is far above what the stream declares, and the last such is not paid for until {} s \
                 from now; offer it then, or raise the stream's `batch_bytes`",
                wait.as_secs() + 1
            )
        })
    }

    fn latest(&self, time: impl Fn(&Limit) -> Time) -> Time {
        time(&self.batches).max(time(&self.bytes)).max(time(&self.wire))
    }

    /// The microseconds until the whole burst is there again.
    pub fn owed(&self, now: Time) -> u64 {
        self.latest(Limit::repaid).0.saturating_sub(now.0)
    }

    /// Takes on what an earlier writer owed, and the batches that it admitted after it had said so.
    pub fn resume(&mut self, owed: u64, later_batches: u64, now: Time) {
        self.charged_at = now;
        // Word may be old, and so miss any number of batches that have long been paid for.
        let later_us = later_batches as f64 * self.batches.batch_us;
        for limit in [&mut self.batches, &mut self.bytes, &mut self.wire] {
            let later = (later_us as u64).min(limit.burst_us);
            limit.budget.charge(now, owed.saturating_add(later).min(2 * limit.burst_us));
        }
    }

    /// Charges for a batch that has waited since it `arrived`.
    pub fn charge(&mut self, len: u32, arrived: Time, now: Time) {
        if self.owed(now) == 0 {
            self.idle_at = now;
        }
        let since = arrived.max(self.idle_at);
        self.batches.charge(len, since);
        self.bytes.charge(len, since);
        self.wire.charge(len, now);
        self.outsize.charge(now, self.excess(len));
        (self.charged_at, self.last_len) = (now, len);
        let cost = ((self.bytes.cost(len) as f64 * self.slack()) as u64).min(LONGEST_WAIT_US);
        self.paid_at = Time(self.paid_at.0.clamp(now.0.saturating_sub(LATE_US), now.0) + cost);
    }
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;

    use super::*;

    const RATE: u64 = 20;

    /// The longest wait, in seconds, in each half of a long run that repeats these sizes at the declared rate.
    fn longest_waits(sizes: &[u32], fill: f64) -> [f64; 2] {
        let mesh = Sample::new().stream("s", &["r"]).mesh();
        let batch_bytes = sizes.iter().sum::<u32>().div_ceil(sizes.len() as u32);
        let stream =
            Stream { rate: RATE as u32, batch_bytes, ..mesh.streams.values().next().unwrap().clone() };
        let mut admission = Admission::new(&stream);
        admission.adjust(&stream, Some(fill));
        let (mut now, mut longest) = (Time(0), [0.0; 2]);
        for (at, &len) in (0..20_000).zip(sizes.iter().cycle()) {
            let arrived = Time(at * 1_000_000 / RATE);
            now = now.max(arrived).max(admission.opens());
            admission.charge(len, arrived, now);
            let longest = &mut longest[usize::from(at >= 10_000)];
            *longest = now.since(arrived).as_secs_f64().max(*longest);
        }
        longest
    }

    #[test]
    fn after_a_failover_it_admits_half_as_much_again_for_two_seconds_unless_a_link_is_full() {
        let mesh = Sample::new().stream("s", &["r"]).mesh();
        let stream =
            Stream { rate: 2000, batch_bytes: 48_000, ..mesh.streams.values().next().unwrap().clone() };
        for (fill, expected) in [(0.0, [3000, 2400]), (0.92, [2000, 2000])] {
            let (mut admission, mut now, mut admitted) = (Admission::new(&stream), Time(0), [0_u32; 4]);
            admission.hasten(&stream, now);
            admission.adjust(&stream, Some(fill));
            while let Some(count) = admitted.get_mut(now.0 as usize / 1_000_000) {
                *count += 1;
                admission.review(&stream, now);
                admission.charge(48_000, now, now);
                now = now.max(admission.opens());
            }
            assert!(
                admitted[1].abs_diff(expected[0]) + admitted[3].abs_diff(expected[1]) < 20,
                "{admitted:?}"
            );
        }
    }

    #[test]
    fn no_mix_or_order_of_sizes_makes_a_stream_within_its_declaration_wait_ever_longer() {
        for fill in [0.0, 0.5, 0.9] {
            for (large, small) in [(1, 1), (1, 4), (4, 1), (1, 99), (10, 40), (100, 400), (400, 100)] {
                let sizes = [vec![48_000; large], vec![100; small]].concat();
                let [early, late] = longest_waits(&sizes, fill);
                let period = sizes.len() as f64 / RATE as f64;
                assert!(
                    late <= early + 0.01 && late < period,
                    "{large} + {small} at {fill}: {early}, {late}"
                );
            }
        }
    }
}
