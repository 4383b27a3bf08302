//! Single elements of F.

// Index loops over small arrays unroll into registers.
#![allow(clippy::needless_range_loop)]

use crate::lanes::{Lanes, lanes_below};
use crate::{BLOCK, Block, DEGREE, scalar};

/// Row s, lane p: z^(sp), which is what θ^s multiplies that lane by.
pub static POWERS: [Block; DEGREE] = {
    let mut table = [Block::ZERO; DEGREE];
    let mut i = 0;
    while i < DEGREE * DEGREE {
        table[i / DEGREE].0[i % DEGREE] = scalar::z((i / DEGREE) * (i % DEGREE));
        i += 1;
    }
    table
};

#[inline(always)]
fn twisted<L: Lanes>(lanes: L, a: &Block, power: isize) -> L::Vector {
    if power == 0 {
        return lanes.load(a);
    }
    lanes.mul_lanes(lanes.load(a), &POWERS[power.rem_euclid(DEGREE as isize) as usize])
}

#[inline(always)]
pub fn frobenius<L: Lanes>(lanes: L, a: &Block, power: isize) -> Block {
    Block(lanes.bytes(twisted(lanes, a, power)))
}

#[inline(always)]
pub fn shift_each<L: Lanes>(lanes: L, elements: &mut [Block]) {
    for (power, a) in elements.iter_mut().enumerate() {
        a.0 = lanes.bytes(lanes.shift(lanes.load(a), power));
    }
}

#[inline(always)]
pub fn shifted_sum<L: Lanes>(lanes: L, terms: &[Block], stride: usize) -> Block {
    let mut sum = lanes.zero();
    for power in 0..terms.len().div_ceil(stride) {
        sum = lanes.xor(sum, lanes.shift(lanes.load(&terms[power * stride]), power));
    }
    Block(lanes.bytes(sum))
}

#[inline(always)]
pub fn add_times<L: Lanes>(lanes: L, sum: &mut Block, a: &Block, b: &Block, power: isize) {
    let product = times(lanes, a, twisted(lanes, b, power));
    sum.0 = lanes.bytes(lanes.xor(lanes.load(sum), product));
}

/// The product of a's other conjugates, over the norm.
#[inline(always)]
pub fn inverse<L: Lanes>(lanes: L, a: &Block) -> Block {
    // `run` is a · θ(a) ··· θ^(len − 1)(a). Doubling `len` or adding one leads from one factor to all 51.
    let (mut run, mut others, mut len) = (*a, Block::ZERO, 1);
    for next in [2, 3, 6, 12, 24, 25, 50, 51] {
        let (first, power) = if next == len + 1 { (a, 1) } else { (&run, len) };
        others.0 = lanes.bytes(twisted(lanes, &run, power));
        (run.0, len) = (lanes.bytes(times(lanes, first, lanes.load(&others))), next);
    }
    Block(lanes.bytes(lanes.scale(scalar::inverse(run[0]), lanes.load(&others))))
}

#[inline(always)]
fn times<L: Lanes>(lanes: L, a: &Block, b: L::Vector) -> L::Vector {
    // Left to itself the compiler loads whole words of a and picks them apart, which is slower than
    // broadcasting each byte from memory.
    let a = std::hint::black_box(a);
    if L::ROOMY { in_steps::<L, 7>(lanes, a, b) } else { in_steps::<L, 4>(lanes, a, b) }
}

/// Large steps of b and small steps of the partial sums take about 15 shifts, where plain long
/// multiplication takes 50. A small step stays within the 13 spare lanes, so it does not wrap.
#[inline(always)]
fn in_steps<L: Lanes, const STEP: usize>(lanes: L, a: &Block, b: L::Vector) -> L::Vector {
    let (doubled, mut parts) = (lanes.doubled(b), [lanes.zero(); STEP]);
    for large in 0..DEGREE / STEP + 1 {
        // Lane 51 is zero. Starting there makes the steps of 4 come out even.
        let top = DEGREE - large * STEP;
        let shifted = lanes.operand(lanes.slide(&doubled, BLOCK - top));
        for small in 0..STEP {
            if small <= top {
                parts[small] = lanes.xor(parts[small], lanes.mul(lanes.factor(a[top - small]), shifted));
            }
        }
    }
    let mut blocks = [[Block::ZERO; 2]; STEP];
    for small in 1..STEP {
        blocks[small][0].0 = lanes.bytes(parts[small]);
    }
    // Where a slide goes through memory, the compiler would store the parts in slow little pieces.
    let blocks = if L::ROOMY { &blocks } else { std::hint::black_box(&blocks) };
    let mut total = parts[0];
    for small in 1..STEP {
        total = lanes.xor(total, lanes.slide(&blocks[small], small));
    }
    lanes.and(total, lanes_below(DEGREE))
}
