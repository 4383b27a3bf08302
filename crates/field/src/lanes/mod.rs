//! The operations on 64 lanes of K that an instruction set supplies.
//!
//! Everything here and in `kernels` is `inline(always)` and avoids closures, so that it is compiled
//! inside the entry point that enables the instruction set.

#[cfg(target_arch = "x86_64")]
pub mod avx2;
#[cfg(target_arch = "x86_64")]
pub mod avx512;
pub mod naive;
#[cfg(target_arch = "aarch64")]
pub mod neon;

use crate::{BLOCK, Block, DEGREE, scalar};

/// A value of such a type is proof that the processor has the instruction set.
pub trait Lanes: Copy {
    /// 64 lanes in registers.
    type Vector: Copy;
    /// A scalar, made ready to multiply by.
    type Factor: Copy;
    /// A vector, made ready to be multiplied several times.
    type Operand: Copy;
    /// Whether 32 vectors fit in registers.
    const ROOMY: bool = false;
    /// Whether a product costs two of `look_up`.
    const LOOKS_UP: bool = false;

    fn load(self, from: &[u8; BLOCK]) -> Self::Vector;
    fn bytes(self, a: Self::Vector) -> [u8; BLOCK];
    fn xor(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn factor(self, a: u8) -> Self::Factor;
    fn operand(self, a: Self::Vector) -> Self::Operand;
    fn mul(self, a: Self::Factor, b: Self::Operand) -> Self::Vector;

    /// Hints that a line will soon be used. The address need not be valid.
    #[inline(always)]
    fn prefetch(self, _line: *const u8) {}

    #[inline(always)]
    fn zero(self) -> Self::Vector {
        self.load(&[0; BLOCK])
    }

    #[inline(always)]
    fn scale(self, a: u8, b: Self::Vector) -> Self::Vector {
        self.mul(self.factor(a), self.operand(b))
    }

    /// Loads at most 64 bytes; the other lanes are zero.
    #[inline(always)]
    fn load_short(self, from: &[u8]) -> Self::Vector {
        match from.try_into() {
            Ok(whole) => self.load(whole),
            Err(_) => self.load(&Block::padded(from)),
        }
    }

    /// Stores the first lanes, at most 64.
    #[inline(always)]
    fn store_short(self, to: &mut [u8], a: Self::Vector) {
        match to.first_chunk_mut() {
            Some(whole) => *whole = self.bytes(a),
            None => to.copy_from_slice(&self.bytes(a)[..to.len()]),
        }
    }

    /// Loads at most 64 bytes. Fewer may go to any lanes, but the same ones for every row of that length.
    #[inline(always)]
    fn load_scrambled(self, from: &[u8]) -> Self::Vector {
        self.load_short(from)
    }

    /// Undoes `load_scrambled`.
    #[inline(always)]
    fn store_scrambled(self, to: &mut [u8], a: Self::Vector) {
        self.store_short(to, a);
    }

    #[inline(always)]
    fn and(self, a: Self::Vector, mask: &[u8; BLOCK]) -> Self::Vector {
        let mut a = self.bytes(a);
        for lane in 0..BLOCK {
            a[lane] &= mask[lane];
        }
        self.load(&a)
    }

    /// Each lane's low nibble, and its high one.
    #[inline(always)]
    fn nibbles(self, a: Self::Vector) -> [Self::Vector; 2] {
        [self.and(a, &[15; BLOCK]), self.load(&self.bytes(a).map(|byte| byte >> 4))]
    }

    /// The entry of `table` for each lane, which must be below 16.
    #[inline(always)]
    fn look_up(self, table: &[u8; 16], nibbles: Self::Vector) -> Self::Vector {
        self.load(&self.bytes(nibbles).map(|nibble| table[usize::from(nibble)]))
    }

    #[inline(always)]
    fn load_quarters(self, [a, b, c, d]: [&[u8; 16]; 4]) -> Self::Vector {
        self.load(window([*a, *b, *c, *d].as_flattened(), 0))
    }

    /// Within each quarter, interleaves the lanes of a and b: first their low halves, then their high ones.
    #[inline(always)]
    fn zip(self, a: Self::Vector, b: Self::Vector) -> [Self::Vector; 2] {
        let (sources, mut low, mut high) = ([self.bytes(a), self.bytes(b)], [0; BLOCK], [0; BLOCK]);
        for lane in 0..BLOCK {
            let from = lane / 16 * 16 + lane % 16 / 2;
            (low[lane], high[lane]) = (sources[lane % 2][from], sources[lane % 2][from + 8]);
        }
        [self.load(&low), self.load(&high)]
    }

    /// One bit for each lane that is not zero.
    #[inline(always)]
    fn nonzero(self, a: Self::Vector) -> u64 {
        let mut bits = 0;
        for (lane, byte) in self.bytes(a).into_iter().enumerate() {
            bits |= u64::from(byte != 0) << lane;
        }
        bits
    }

    /// Lane by lane, a · b.
    #[inline(always)]
    fn mul_lanes(self, a: Self::Vector, b: &[u8; BLOCK]) -> Self::Vector {
        let (a, mut sum) = (self.bytes(a), [0; BLOCK]);
        for bit in (0..8).rev() {
            for lane in 0..BLOCK {
                sum[lane] = scalar::double(sum[lane]) ^ if b[lane] & (1 << bit) == 0 { 0 } else { a[lane] };
            }
        }
        self.load(&sum)
    }

    /// x^power · a in F, for a power below 51.
    #[inline(always)]
    fn shift(self, a: Self::Vector, power: usize) -> Self::Vector {
        self.and(self.slide(&self.doubled(a), BLOCK - power), lanes_below(DEGREE))
    }

    /// The 64 bytes from `start` on, which is at most 64.
    #[inline(always)]
    fn slide(self, pair: &[Block; 2], start: usize) -> Self::Vector {
        self.load(window(Block::bytes(pair), start))
    }

    /// g · a at the end of one block and a in the next, so that x^power · a starts `power` bytes before that.
    #[inline(always)]
    fn doubled(self, a: Self::Vector) -> [Block; 2] {
        let mut pair = [Block::ZERO; 2];
        self.store_short(
            &mut Block::bytes_mut(&mut pair)[BLOCK - DEGREE..][..BLOCK],
            self.scale(scalar::G, a),
        );
        pair[1].0 = self.bytes(a);
        pair
    }
}

#[inline(always)]
pub fn window(bytes: &[u8], start: usize) -> &[u8; BLOCK] {
    bytes[start..].first_chunk().expect("a whole block follows the start")
}

static EDGES: [[u8; BLOCK]; 3] = [[0xFF; BLOCK], [0; BLOCK], [0xFF; BLOCK]];

/// A mask of the lanes below `end`.
#[inline(always)]
pub fn lanes_below(end: usize) -> &'static [u8; BLOCK] {
    window(EDGES.as_flattened(), BLOCK - end)
}

/// A mask of the lanes from `start` on.
#[inline(always)]
pub fn lanes_from(start: usize) -> &'static [u8; BLOCK] {
    window(EDGES.as_flattened(), 2 * BLOCK - start)
}

/// For each factor, its products with the 16 low nibbles and with the 16 high ones.
static NIBBLES: [[[u8; 16]; 2]; 256] = {
    let mut tables = [[[0; 16]; 2]; 256];
    let mut i = 0;
    while i < 256 * 16 {
        let (factor, nibble) = (i / 16, i % 16);
        tables[factor][0][nibble] = scalar::mul(factor as u8, nibble as u8);
        tables[factor][1][nibble] = scalar::mul(factor as u8, (nibble as u8) << 4);
        i += 1;
    }
    tables
};
