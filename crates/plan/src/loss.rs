//! How many spares a lossy link needs.

use rankcast_topology::{LinkId, Topology};
use serde::{Deserialize, Serialize};

/// The share of generations, or of erasure-coded blocks, that a link may leave short.
const SHORT: f64 = 1e-5;
/// A link that claims to lose nothing still drops a datagram now and then.
const LEAST_PERMILLE: u16 = 1;
/// Packets are random, so even those that all arrive may lack a rank or two.
const LEAST_SPARES: usize = 2;
/// More shards than this are never cheaper than fewer and longer ones by much.
const MOST_SHORT_SHARDS: usize = 16;
/// Frames are numbered by a byte.
const MOST_FRAMES: usize = u8::MAX as usize;

/// What one direction of a link loses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Loss {
    /// Datagrams lost in a thousand.
    pub permille: u16,
    /// The mean length of a run of losses. Up to 1, they are independent.
    pub burst: u8,
}

impl Loss {
    /// A share of datagrams, each lost independently.
    pub fn independent(share: f32) -> Self {
        Self { permille: (share * 1000.0).round() as u16, burst: 1 }
    }

    /// What the topology says of one of its links.
    pub fn declared(topology: &Topology, link: LinkId) -> Self {
        Self {
            burst: topology.burst(link),
            ..Self::independent(topology.links.get(&link).map_or(0.0, |link| link.loss))
        }
    }

    /// The frames lost for each that arrives.
    pub(crate) fn odds(self) -> f64 {
        let permille = f64::from(self.permille.min(999));
        permille / (1000.0 - permille)
    }

    /// The nearest loss to this one that `frames` meet with at most `most` spares, if any does.
    pub(crate) fn within(self, frames: usize, most: usize) -> Self {
        let shorter = (1..=self.burst.clamp(1, 8)).rev().map(|burst| Self { burst, ..self });
        let lower =
            (0..self.permille.min(1000) / 10).rev().map(|percent| Self { permille: 10 * percent, burst: 1 });
        shorter.chain(lower).find(|loss| loss.spares(frames) <= most).unwrap_or_default()
    }

    /// The fewest extra frames with which `frames` get through all but once in 10^5. Where that would
    /// take more than 255 in all, it is what brings them to 255.
    pub fn spares(self, frames: usize) -> usize {
        self.parity(frames).max(LEAST_SPARES.min(MOST_FRAMES.saturating_sub(frames)))
    }

    /// How many shards to cut `len` bytes into, so that they and their [parity](Self::parity) take the least of a link. Each
    /// holds `most` bytes at most, and has so many of `heads`.
    pub fn cheapest_shards(self, len: usize, most: usize, heads: usize) -> usize {
        let fewest = len.div_ceil(most).max(1);
        let bytes = |&shards: &usize| (shards + self.parity(shards)) * (len.div_ceil(shards) + heads);
        (fewest..=fewest.max(MOST_SHORT_SHARDS)).min_by_key(bytes).unwrap_or(fewest)
    }

    /// As [`Self::spares`], for the shards of an erasure code. Those never lack a rank, so one more may be enough.
    pub fn parity(self, frames: usize) -> usize {
        // Gilbert's channel: after a frame that arrived, a run of losses starts with chance `start`,
        // and goes on with chance `stay`.
        let share = f64::from(self.permille.clamp(LEAST_PERMILLE, 999)) / 1000.0;
        let stay = share.max(1.0 - 1.0 / f64::from(self.burst.max(1)));
        let start = share * (1.0 - stay) / (1.0 - share);

        // The losses before the last frame needed have the generating function
        // ((a + cz) / (1 - stay·z))^frames, whose coefficients follow a three-term recurrence.
        let (a, c, wanted) = (1.0 - start, start - stay, frames as f64);
        let (mut before, mut exactly) = (0.0, power(a, frames));
        let (mut enough, mut spares) = (exactly, 0);
        while 1.0 - enough > SHORT && frames + spares < MOST_FRAMES {
            let s = spares as f64;
            let next =
                (wanted * (c + stay * a) - (c - a * stay) * s) * exactly + c * stay * (s - 1.0) * before;
            (before, exactly) = (exactly, next / (a * (s + 1.0)));
            enough += exactly;
            spares += 1;
        }
        spares
    }
}

/// By squaring. `powi` need not give the same result on every machine, and plans must.
fn power(base: f64, exponent: usize) -> f64 {
    let bits = (0..usize::BITS - exponent.leading_zeros()).rev();
    bits.fold(1.0, |power, bit| power * power * if exponent >> bit & 1 == 1 { base } else { 1.0 })
}
