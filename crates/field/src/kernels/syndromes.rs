//! The sums S_s = Σ_j z^(sj) · x^j · c_j over packets c_j, in one pass that copies no packet.
//!
//! z^17 is a cube root of 1. So packets j, j + 17 and j + 34 enter every sum through one of only three
//! combinations, chosen by s mod 3, and a sum takes 17 products however many packets there are.

// Index loops over the tile's arrays unroll into registers.
#![allow(clippy::needless_range_loop)]

use crate::lanes::Lanes;
use crate::{BLOCK, Block, DEGREE, POWERS, Rows, scalar};

const THIRD: usize = DEGREE / 3;

/// Packet j, to be read as x^j times itself, `C` blocks at a time.
#[derive(Clone, Copy)]
struct Turned<'a, const C: usize> {
    packet: &'a [u8],
    /// How many bytes move from its end to its start, times g.
    moved: usize,
    /// g times its last blocks and then its first, since those meet once it is turned.
    seam: &'a [[Block; C]; 2],
}

impl<const C: usize> Turned<'_, C> {
    /// # Safety
    /// `moved` is within the packet, and `start` is 0 or has `C` whole blocks after it.
    #[inline(always)]
    unsafe fn blocks<L: Lanes>(&self, lanes: L, start: usize) -> [L::Vector; C] {
        let wrapped = start + C * BLOCK < self.moved;
        let (bytes, at) = if start > self.moved {
            (self.packet, start - self.moved)
        } else if wrapped {
            (self.packet, self.packet.len() + start - self.moved)
        } else {
            (Block::bytes(self.seam.as_flattened()), C * BLOCK + start - self.moved)
        };
        let mut blocks = [lanes.zero(); C];
        for c in 0..C {
            // SAFETY: in the three cases, `at` is no later than `start`, over `C` blocks from the packet's
            // end, and no later than the seam's middle.
            blocks[c] = lanes.load(unsafe { &*bytes.as_ptr().add(at + c * BLOCK).cast() });
            lanes.prefetch(bytes.as_ptr().wrapping_add(at + (C + c + 1) * BLOCK - 1));
            if wrapped {
                blocks[c] = lanes.scale(scalar::G, blocks[c]);
            }
        }
        blocks
    }
}

#[inline(always)]
pub fn run<L: Lanes>(lanes: L, packets: &[&[u8]], out: Rows) -> bool {
    assert!(out.len.is_multiple_of(DEGREE), "a packet is 51 planes");
    assert!(packets.len().max(out.count) <= DEGREE, "there are at most 51 packets and sums");
    if L::ROOMY && out.len >= 2 * BLOCK {
        in_strips::<L, 2>(lanes, packets, out)
    } else {
        in_strips::<L, 1>(lanes, packets, out)
    }
}

/// A strip is `C` blocks, or the whole of a packet that is shorter than one.
#[inline(always)]
fn in_strips<L: Lanes, const C: usize>(lanes: L, packets: &[&[u8]], out: Rows) -> bool {
    let (len, strip, part) = (out.len, out.len.min(C * BLOCK), out.len.min(BLOCK));
    let mut seams = [[[Block::ZERO; C]; 2]; DEGREE];
    let mut turned = [None; DEGREE];
    for (j, (packet, seam)) in packets.iter().zip(&mut seams).enumerate() {
        assert_eq!(packet.len(), len, "the packets and the sums differ in length");
        for c in 0..C {
            let last = lanes.load_short(&packet[len - strip + c * BLOCK..][..part]);
            lanes.store_short(&mut seam[0][c][BLOCK - part..], lanes.scale(scalar::G, last));
            seam[1][c].0 = lanes.bytes(lanes.load_short(&packet[c * BLOCK..][..part]));
        }
        turned[j] = Some(Turned { packet, moved: j * (len / DEGREE), seam });
    }
    let mut pass = Pass { turned: &turned, out };
    let mut nonzero = 0;
    // Each pass starts at a multiple of 3, so that a sum's place in it gives its combination.
    for first in (0..pass.out.count).step_by(9) {
        for start in (0..len).step_by(C * BLOCK) {
            // The last strip steps back over the one before it, so that it needs no partial load.
            let start = start.min(len - strip);
            // SAFETY: every packet's length was checked, j is below 51, and `start` has been moved back.
            nonzero |= unsafe {
                match pass.out.count - first {
                    ..=4 => pass.tile::<L, 4>(lanes, first, start),
                    5..=8 => pass.tile::<L, 8>(lanes, first, start),
                    _ => pass.tile::<L, 9>(lanes, first, start),
                }
            };
        }
    }
    // The lanes past a short packet hold junk.
    nonzero << (BLOCK - part.max(1)) != 0
}

struct Pass<'a, const C: usize> {
    turned: &'a [Option<Turned<'a, C>>; DEGREE],
    out: Rows<'a>,
}

impl<const C: usize> Pass<'_, C> {
    /// One strip of at most `R` sums. Returns a bit for each lane where any of their blocks is not zero.
    ///
    /// # Safety
    /// As for [`Turned::blocks`].
    #[inline(always)]
    unsafe fn tile<L: Lanes, const R: usize>(&mut self, lanes: L, first: usize, start: usize) -> u64 {
        let mut sums = [[lanes.zero(); C]; R];
        for j in 0..THIRD {
            let mut three = [[lanes.zero(); C]; 3];
            for third in 0..3 {
                if let Some(turned) = &self.turned[j + third * THIRD] {
                    // SAFETY: the caller's promise.
                    three[third] = unsafe { turned.blocks(lanes, start) };
                }
            }
            let powers = &POWERS[j][first..][..R];
            for c in 0..C {
                let [low, middle, high] = [three[0][c], three[1][c], three[2][c]];
                let upper = lanes.xor(middle, high);
                let shared = lanes.xor(low, lanes.scale(const { scalar::z(THIRD) }, upper));
                let combinations =
                    [lanes.xor(low, upper), lanes.xor(shared, high), lanes.xor(shared, middle)];
                for class in 0..3 {
                    let operand = lanes.operand(combinations[class]);
                    for s in 0..R {
                        // S_0 has weights of 1.
                        if first + s == 0 && class == 0 {
                            sums[s][c] = lanes.xor(sums[s][c], combinations[0]);
                        } else if s % 3 == class {
                            sums[s][c] = lanes.xor(sums[s][c], lanes.mul(lanes.factor(powers[s]), operand));
                        }
                    }
                }
            }
        }
        let (len, mut nonzero) = (if C > 1 { BLOCK } else { self.out.len.min(BLOCK) }, 0);
        for s in 0..R {
            if first + s < self.out.count {
                // SAFETY: the row exists.
                let strip = &mut unsafe { self.out.onward(first + s) }[start..][..C * len];
                for c in 0..C {
                    lanes.store_short(&mut strip[c * len..][..len], sums[s][c]);
                    nonzero |= lanes.nonzero(sums[s][c]);
                }
            }
        }
        nonzero
    }
}
