//! Single elements of F.

// Index loops over small arrays unroll into registers.
#![allow(clippy::needless_range_loop)]

use crate::lanes::{Lanes, lanes_below, window};
use crate::{Block, DEGREE, scalar};

/// θ^s multiplies lane p by z^(sp).
static TWISTS: [Block; DEGREE] = {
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
    lanes.mul_lanes(lanes.load(a), &TWISTS[power.rem_euclid(DEGREE as isize) as usize])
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

/// Small steps of b and large steps of the partial sums take 13 shifts, where plain long multiplication
/// takes 50.
#[inline(always)]
pub fn add_times<L: Lanes>(lanes: L, sum: &mut Block, a: &Block, b: &Block, power: isize) {
    const STEP: usize = 6;
    // Left to itself the compiler loads whole words of a and picks them apart, which is slower than
    // broadcasting each byte from memory.
    let a = std::hint::black_box(a);
    let b = twisted(lanes, b, power);
    if !L::ROOMY {
        // Here a shift goes through memory, so it pays to go there once.
        let (doubled, mut product) = (lanes.doubled(b), lanes.zero());
        for power in 0..DEGREE {
            product = lanes.xor(product, lanes.scale(a[power], lanes.load(window(&doubled, DEGREE - power))));
        }
        sum.0 = lanes.bytes(lanes.xor(lanes.load(sum), lanes.and(product, lanes_below(DEGREE))));
        return;
    }
    let mut steps = [lanes.operand(b); STEP];
    for small in 1..STEP {
        steps[small] = lanes.operand(lanes.shift(b, small));
    }
    let mut total = lanes.load(sum);
    for large in 0..DEGREE.div_ceil(STEP) {
        let mut part = lanes.zero();
        for small in 0..STEP {
            if large * STEP + small < DEGREE {
                let factor = lanes.factor(a[large * STEP + small]);
                part = lanes.xor(part, lanes.mul(factor, steps[small]));
            }
        }
        total = lanes.xor(total, if large == 0 { part } else { lanes.shift(part, large * STEP) });
    }
    sum.0 = lanes.bytes(total);
}
