//! A large product in three quarters of the table lookups, for instruction sets that cannot multiply in K.
//!
//! K has degree 2 over its subfield of 16 elements, so by Karatsuba's trick a product in K is three in
//! the subfield. One lookup gives two of those, for a pair of outputs, in the two nibbles of a byte.
//! Each input and each output pays for a change of basis, so small products are better done plainly.

// Index loops over the tile's arrays unroll into registers.
#![allow(clippy::needless_range_loop)]

use super::product::Product;
use crate::lanes::{Lanes, window};
use crate::scalar::{mul, power};
use crate::{BLOCK, Block};

type Table = [u8; 16];

/// The element of the subfield that each nibble stands for. g^17 generates it.
const SUBFIELD: Table = {
    let mut table = [0; 16];
    let mut nibble = 1usize;
    while nibble < 16 {
        table[nibble] = table[nibble & (nibble - 1)] ^ power(17 * nibble.trailing_zeros() as usize);
        nibble += 1;
    }
    table
};

/// β, with 1 the basis of K over the subfield. β^16 = β + 1, so λ = β² + β lies in the subfield.
const BETA: u8 = {
    let mut exponent = 0;
    while power(16 * exponent) != power(exponent) ^ 1 {
        exponent += 1;
    }
    power(exponent)
};

/// For a = a₀ + a₁β, the nibbles of a₀ and a₁.
const COORDINATES: [[u8; 2]; 256] = {
    let mut table = [[0; 2]; 256];
    let mut i = 0;
    while i < 256 {
        table[(SUBFIELD[i % 16] ^ mul(SUBFIELD[i / 16], BETA)) as usize] = [i as u8 % 16, i as u8 / 16];
        i += 1;
    }
    table
};

/// The product of `factor`, which lies in the subfield, and a nibble.
const fn times_nibble(factor: u8, nibble: u8) -> u8 {
    COORDINATES[mul(factor, SUBFIELD[nibble as usize]) as usize][0]
}

/// Maps the low and the high nibble of a to their shares of the parts a₀, `weight` · a₁ and a₀ + a₁.
const fn part_tables(weight: u8) -> [[Table; 2]; 3] {
    let mut tables = [[[0; 16]; 2]; 3];
    let mut i = 0;
    while i < 32 {
        let (half, nibble) = (i / 16, i % 16);
        let [a0, a1] = COORDINATES[nibble << (4 * half)];
        tables[0][half][nibble] = a0;
        tables[1][half][nibble] = times_nibble(weight, a1);
        tables[2][half][nibble] = a0 ^ a1;
        i += 1;
    }
    tables
}

// With m₀, m₁ and m₂ the products of like parts, a · b = (m₀ + m₁) + (m₀ + m₂)β.
static INPUT_PARTS: [[Table; 2]; 3] = part_tables(1);
static FACTOR_PARTS: [[Table; 2]; 3] = part_tables(mul(BETA, BETA) ^ BETA);

/// From the nibbles a₀ and a₁ back to their shares of a.
static JOIN: [Table; 2] = {
    let mut tables = [SUBFIELD; 2];
    let mut nibble = 0;
    while nibble < 16 {
        tables[1][nibble] = mul(SUBFIELD[nibble], BETA);
        nibble += 1;
    }
    tables
};

/// Table a + 16b maps a nibble to its product with a, and above that its product with b.
static PAIRS: [Table; 256] = {
    let mut tables = [[0; 16]; 256];
    let mut i = 0;
    while i < 256 * 16 {
        let (pair, nibble) = (i / 16, (i % 16) as u8);
        tables[pair][i % 16] =
            times_nibble(SUBFIELD[pair % 16], nibble) | times_nibble(SUBFIELD[pair / 16], nibble) << 4;
        i += 1;
    }
    tables
};

/// For a pair of outputs, each part and each input: where its table starts in `PAIRS`.
type Offsets = [[u16; BLOCK]; 3];

/// Whether this way is open to a product, and the faster.
#[inline(always)]
pub fn suits(product: &Product) -> bool {
    let (outputs, inputs) = (product.out.count, product.inputs.len());
    outputs.max(inputs) <= BLOCK
        && outputs.min(inputs) >= 16
        && outputs * inputs >= 640
        && product.out.len >= 4 * BLOCK
}

#[inline(always)]
fn map<L: Lanes>(lanes: L, tables: &[Table; 2], [low, high]: [L::Vector; 2]) -> L::Vector {
    lanes.xor(lanes.look_up(&tables[0], low), lanes.look_up(&tables[1], high))
}

#[inline(always)]
pub fn run<L: Lanes>(lanes: L, product: &mut Product) {
    let (count, len) = (product.out.count, product.out.len);
    let mut offsets: [Offsets; BLOCK / 2] = [[[0; BLOCK]; 3]; BLOCK / 2];
    for row in 0..count {
        let factors = &product.matrix.bytes[row * product.matrix.stride..];
        let factors = lanes.nibbles(lanes.load_short(&factors[..factors.len().min(BLOCK)]));
        for part in 0..3 {
            let nibbles = lanes.bytes(map(lanes, &FACTOR_PARTS[part], factors));
            for column in 0..BLOCK {
                offsets[row / 2][part][column] |= u16::from(nibbles[column]) << (4 + 4 * (row % 2));
            }
        }
    }

    let mut parts = [[Block::ZERO; 3]; BLOCK];
    let parts = &mut parts[..product.inputs.len()];
    for start in (0..len).step_by(BLOCK) {
        for (input, parts) in product.inputs.iter().zip(&mut *parts) {
            let nibbles = lanes.nibbles(lanes.load(window(input, start.min(len - BLOCK))));
            for part in 0..3 {
                parts[part].0 = lanes.bytes(map(lanes, &INPUT_PARTS[part], nibbles));
            }
        }
        let mut row = 0;
        while row < count {
            row += match count - row {
                ..=4 => tile::<L, 2>(lanes, product, &offsets, parts, row, start),
                _ => tile::<L, 4>(lanes, product, &offsets, parts, row, start),
            };
        }
    }
}

/// One block of `P` pairs of outputs. Returns how many rows that is.
#[inline(always)]
fn tile<L: Lanes, const P: usize>(
    lanes: L,
    product: &mut Product,
    offsets: &[Offsets],
    parts: &[[Block; 3]],
    row: usize,
    start: usize,
) -> usize {
    let offsets = &offsets[row / 2..][..P];
    let mut products = [[lanes.zero(); P]; 3];
    for part in 0..3 {
        let mut sums = [lanes.zero(); P];
        for column in 0..parts.len().min(BLOCK) {
            let nibbles = lanes.load(&parts[column][part]);
            for pair in 0..P {
                let offset = usize::from(offsets[pair][part][column]);
                // SAFETY: an offset is two nibbles from `FACTOR_PARTS`, so one byte, times a table's size.
                let table = unsafe { &*PAIRS.as_ptr().byte_add(offset) };
                sums[pair] = lanes.xor(sums[pair], lanes.look_up(table, nibbles));
            }
        }
        products[part] = sums;
    }
    for pair in 0..P {
        let plain = lanes.nibbles(lanes.xor(products[0][pair], products[1][pair]));
        let of_beta = lanes.nibbles(lanes.xor(products[0][pair], products[2][pair]));
        for half in 0..2 {
            let row = row + 2 * pair + half;
            if row < product.out.count {
                let sum = map(lanes, &JOIN, [plain[half], of_beta[half]]);
                // SAFETY: the row exists, `start` is within it, and `suits` saw that it is not short.
                unsafe { product.write::<L, 1, 1, false>(lanes, row, start, [[sum]]) };
            }
        }
    }
    2 * P
}
