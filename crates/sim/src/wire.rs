//! One direction of a physical link.

use std::{ops::Range, time::Duration};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_wire::Time;

use crate::stalls;

/// How much traffic a capped link queues before it drops, unless its conditions say.
const QUEUE: Duration = Duration::from_millis(50);
/// Datagrams that are due within this many microseconds stay one batch, which arrives with the last.
const GRAIN: u64 = 200;

/// What a direction does to datagrams.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Conditions {
    /// The least delay.
    pub delay: Duration,
    /// The most that is added to it at random.
    pub jitter: Duration,
    /// The share of datagrams that are later still, and by how much.
    pub late: (f64, Duration),
    /// Once in each span of this length, nothing arrives for a random part of it. What was due then comes together, in order.
    pub stall: Duration,
    /// The share of datagrams that arrive twice.
    pub duplicates: f64,
    /// Bits a second, if capped.
    pub capacity: Option<u64>,
    /// How much traffic it then queues, if not 50 ms.
    pub queue: Option<Duration>,
    /// The bytes that it lets through at once after a pause, as a shaper's token bucket does.
    pub bucket: usize,
    /// The largest IP packet that passes, if limited.
    pub mtu: Option<u16>,
    /// The share of datagrams lost.
    pub loss: f64,
    /// The mean length of a run of losses. At 1 or less, losses are independent.
    pub burst: f64,
    /// The share of datagrams with a flipped bit.
    pub corruption: f64,
    /// Nothing passes.
    pub blocked: bool,
}

/// What became of a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    /// It never arrives.
    Lost,
    /// It arrives.
    Arrives {
        /// When.
        at: Time,
        /// A random number that picks the bit to flip, if one is.
        flip: Option<u32>,
    },
}

/// Datagrams that arrive together.
#[derive(Clone, Debug)]
pub struct Group {
    /// When.
    pub at: Time,
    /// Where they are in the batch that they were sent in.
    pub span: Range<usize>,
}

/// Decides each datagram's fate.
#[derive(Clone, Debug)]
pub struct Wire {
    /// They may change at any time.
    pub conditions: Conditions,
    rng: ChaCha8Rng,
    seed: u32,
    losing: bool,
    /// Stands in for [`GRAIN`] while nothing reorders datagrams.
    ordered_grain: u64,
    free_at_ns: u64,
    sent_bytes: u64,
}

impl Wire {
    /// A wire whose chances follow from `seed`.
    pub fn new(conditions: Conditions, seed: u64) -> Self {
        Self {
            conditions,
            ordered_grain: GRAIN,
            rng: ChaCha8Rng::seed_from_u64(seed),
            seed: seed as u32,
            losing: false,
            free_at_ns: 0,
            sent_bytes: 0,
        }
    }

    /// Keeps a batch whole although the line needs up to `spread` to send it. Its last datagram is still on time.
    pub fn coarse(self, spread: Duration) -> Self {
        Self { ordered_grain: spread.as_micros() as u64, ..self }
    }

    /// The bytes put on it, IP headers included.
    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    /// Sends a batch of datagrams of `segment` bytes, to each of which IP and UDP add `headers`, and closes the
    /// gaps that losses leave in it. `flipped` picks a byte to damage, from a length and a random number.
    pub fn send(
        &mut self,
        now: Time,
        batch: &mut [u8],
        segment: usize,
        headers: usize,
        flipped: fn(usize, usize) -> usize,
    ) -> Vec<Group> {
        let (mut groups, mut copies, mut first, mut end) = (Vec::<Group>::new(), Vec::new(), now, 0);
        let reorders = !self.conditions.jitter.is_zero() || self.conditions.late.0 > 0.0;
        let grain = if reorders { GRAIN } else { self.ordered_grain };
        for from in (0..batch.len()).step_by(segment) {
            let len = segment.min(batch.len() - from);
            self.sent_bytes += (len + headers) as u64;
            let Fate::Arrives { at, flip } = self.pass(now, len + headers) else { continue };
            if let Some(bit) = flip {
                batch[from + flipped(len, bit as usize / 8)] ^= 1 << (bit % 8);
            }
            if from != end {
                batch.copy_within(from..from + len, end);
            }
            end += len;
            let alone = Group { at, span: end - len..end };
            copies.extend(self.chance(self.conditions.duplicates).then(|| alone.clone()));
            match groups.last_mut().filter(|_| first.0.abs_diff(at.0) <= grain) {
                Some(open) => (open.at, open.span.end) = (open.at.max(at), end),
                None => {
                    first = at;
                    groups.push(alone);
                }
            }
        }
        groups.extend(copies);
        groups
    }

    /// Sends an IP packet of `len` bytes.
    fn pass(&mut self, now: Time, len: usize) -> Fate {
        let Conditions { delay, jitter, late, capacity, mtu, corruption, blocked, .. } = self.conditions;
        if blocked || mtu.is_some_and(|mtu| len > mtu.into()) {
            return Fate::Lost;
        }
        let mut sent = now;
        if let Some(capacity) = capacity {
            let now_ns = now.0 * 1000;
            let saved_ns = serialise_ns(self.conditions.bucket, capacity);
            let start_ns = self.free_at_ns.max(now_ns.saturating_sub(saved_ns));
            if start_ns.saturating_sub(now_ns) > self.conditions.queue.unwrap_or(QUEUE).as_nanos() as u64 {
                return Fate::Lost;
            }
            self.free_at_ns = start_ns + serialise_ns(len, capacity);
            sent = now.max(Time(self.free_at_ns / 1000));
        }
        if self.loses() {
            return Fate::Lost;
        }
        let jitter = if jitter.is_zero() { jitter } else { jitter.mul_f64(self.rng.random()) };
        let late = if self.chance(late.0) { late.1 } else { Duration::ZERO };
        Fate::Arrives {
            at: stalls::wait_out(self.conditions.stall, self.seed.into(), sent + delay + jitter + late),
            flip: self.chance(corruption).then(|| self.rng.random()),
        }
    }

    /// Gilbert's two-state model, set so that the share and the mean run are as stated.
    fn loses(&mut self) -> bool {
        let Conditions { loss, burst, .. } = self.conditions;
        let chance = match self.losing {
            _ if burst <= 1.0 || loss <= 0.0 || loss >= 1.0 => loss,
            true => 1.0 - 1.0 / burst,
            false => loss / (burst * (1.0 - loss)),
        };
        self.losing = self.chance(chance);
        self.losing
    }

    fn chance(&mut self, chance: f64) -> bool {
        chance > 0.0 && self.rng.random::<f64>() < chance
    }
}

/// How long `len` bytes occupy a link.
fn serialise_ns(len: usize, capacity: u64) -> u64 {
    len as u64 * 8_000_000_000 / capacity.max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bursty_loss_has_the_stated_share_and_run() {
        let mut wire = Wire::new(Conditions { loss: 0.05, burst: 4.0, ..Conditions::default() }, 1);
        let lost: Vec<_> = (0..400_000).map(|_| wire.pass(Time(0), 100) == Fate::Lost).collect();
        let losses = lost.iter().filter(|&&lost| lost).count() as f64;
        let runs = lost.windows(2).filter(|pair| pair == &[false, true]).count() as f64;
        assert!((losses / 400_000.0 - 0.05).abs() < 0.004);
        assert!((losses / runs - 4.0).abs() < 0.2);
    }

    #[test]
    fn a_capped_wire_queues_and_then_drops() {
        let mut wire = Wire::new(Conditions { capacity: Some(8_000_000), ..Conditions::default() }, 1);
        let fates: Vec<_> = (0..60).map(|_| wire.pass(Time(0), 1000)).collect();
        assert_eq!(fates[9], Fate::Arrives { at: Time(10_000), flip: None });
        assert_eq!(fates.iter().filter(|&&fate| fate == Fate::Lost).count(), 9);
    }

    #[test]
    fn a_bucket_lets_its_bytes_through_at_once_and_no_more() {
        let conditions = Conditions { capacity: Some(8_000_000), bucket: 3_000, ..Conditions::default() };
        let mut wire = Wire::new(conditions, 1);
        let fates = [(); 5].map(|()| wire.pass(Time(50_000), 1000));
        let times = [50_000, 50_000, 50_000, 51_000, 52_000];
        assert_eq!(fates, times.map(|at| Fate::Arrives { at: Time(at), flip: None }));
    }
}
