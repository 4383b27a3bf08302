//! A small matrix over K times a list of long rows.
//!
//! The rows are cut into strips, so that one strip of every input stays in the first-level cache while
//! all outputs are made from it. A tile of outputs stays in registers for a whole pass over the inputs.

// Index loops over the tile's arrays unroll into registers; iterator adapters may not be inlined.
#![allow(clippy::needless_range_loop)]

use crate::lanes::{Lanes, lanes_from};
use crate::{BLOCK, Block};

/// Coefficients: one row for each output, one column for each input.
#[derive(Clone, Copy, Debug)]
pub struct Matrix<'a> {
    bytes: &'a [u8],
    stride: usize,
}

impl<'a> Matrix<'a> {
    /// Row i starts at `bytes[i * stride]`.
    #[inline]
    pub fn new(bytes: &'a [u8], stride: usize) -> Self {
        Self { bytes, stride }
    }

    /// One row in each block.
    #[inline]
    pub fn of_blocks(rows: &'a [Block]) -> Self {
        Self::new(Block::bytes(rows), BLOCK)
    }
}

/// Rows to write, evenly spaced in one buffer. The bytes between them are left alone.
#[derive(Debug)]
pub struct Rows<'a> {
    bytes: &'a mut [u8],
    count: usize,
    len: usize,
    stride: usize,
}

impl<'a> Rows<'a> {
    /// `count` rows of `len` bytes; row i starts at `bytes[i * stride]`.
    ///
    /// # Panics
    /// If the rows overlap or do not fit.
    #[inline]
    pub fn new(bytes: &'a mut [u8], count: usize, len: usize, stride: usize) -> Self {
        assert!(len <= stride && holds(bytes, count, len, stride), "the output rows do not fit their buffer");
        Self { bytes, count, len, stride }
    }
}

#[inline]
fn holds(bytes: &[u8], count: usize, len: usize, stride: usize) -> bool {
    count == 0 || (count - 1).saturating_mul(stride).saturating_add(len) <= bytes.len()
}

/// A product whose sizes `run` has checked.
struct Product<'a> {
    matrix: Matrix<'a>,
    inputs: &'a [&'a [u8]],
    out: Rows<'a>,
    add: bool,
}

#[inline(always)]
pub fn run<L: Lanes>(lanes: L, matrix: Matrix, inputs: &[&[u8]], out: Rows, add: bool) {
    let len = out.len;
    assert!(holds(matrix.bytes, out.count, inputs.len(), matrix.stride), "the matrix is too small");
    for input in inputs {
        assert!(input.len() >= len, "an input row is shorter than the outputs");
    }
    let mut product = Product { matrix, inputs, out, add };
    if len < BLOCK {
        return product.strip::<L, 1, true>(lanes, 0);
    }
    let mut start = 0;
    while start < len {
        // A last strip of one block would spend more on loading coefficients than on multiplying.
        let blocks = match (len - start).div_ceil(BLOCK) {
            _ if !L::ROOMY => 1,
            // Tall tiles load each input half as often.
            4.. if product.out.count >= 8 => 2,
            5 => 3,
            left => left.min(4),
        };
        match blocks {
            1 => product.strip::<L, 1, false>(lanes, start),
            2 => product.strip::<L, 2, false>(lanes, start),
            3 => product.strip::<L, 3, false>(lanes, start),
            _ => product.strip::<L, 4, false>(lanes, start),
        }
        start += blocks * BLOCK;
    }
}

impl Product<'_> {
    /// `C` blocks of every output. `SHORT` says whether the rows are shorter than a block.
    #[inline(always)]
    fn strip<L: Lanes, const C: usize, const SHORT: bool>(&mut self, lanes: L, start: usize) {
        let mut row = 0;
        while row < self.out.count {
            if C == 2 && self.out.count - row >= 8 {
                self.tile::<L, 8, C, SHORT>(lanes, row, start);
                row += 8;
                continue;
            }
            match self.out.count - row {
                1 => self.tile::<L, 1, C, SHORT>(lanes, row, start),
                2 => self.tile::<L, 2, C, SHORT>(lanes, row, start),
                3 => self.tile::<L, 3, C, SHORT>(lanes, row, start),
                _ => self.tile::<L, 4, C, SHORT>(lanes, row, start),
            }
            row += 4;
        }
    }

    /// `C` blocks of `R` outputs.
    #[inline(always)]
    fn tile<L: Lanes, const R: usize, const C: usize, const SHORT: bool>(
        &mut self,
        lanes: L,
        row: usize,
        start: usize,
    ) {
        let mut offsets = [0; C];
        for c in 0..C {
            offsets[c] = start + c * BLOCK;
        }
        // A row's last block steps back over the one before it, so that it needs no partial load.
        offsets[C - 1] = offsets[C - 1].min(self.out.len.saturating_sub(BLOCK));

        // A batch's memory is seldom in a cache, and its rows are too many for the processor to foresee.
        for r in 0..R {
            for c in 0..C {
                let next_strip = (row + r) * self.out.stride + start + (C + c) * BLOCK;
                lanes.prefetch(self.out.bytes.as_ptr().wrapping_add(next_strip));
            }
        }

        let mut sums = [[lanes.zero(); C]; R];
        let mut column = 0;
        // Two products at a time share one three-way XOR.
        while L::ROOMY && column + 1 < self.inputs.len() {
            // SAFETY: both columns are inputs, `strip` keeps the rows in range, and only a strip's last
            // block can pass the end of a row, which has been moved back.
            unsafe { self.gather::<L, R, C, 2, SHORT>(lanes, &mut sums, row, column, &offsets) };
            column += 2;
        }
        while column < self.inputs.len() {
            // SAFETY: as above.
            unsafe { self.gather::<L, R, C, 1, SHORT>(lanes, &mut sums, row, column, &offsets) };
            column += 1;
        }

        let fresh = lanes_from(start + (C - 1) * BLOCK - offsets[C - 1]);
        let len = if SHORT { self.out.len } else { BLOCK };
        for r in 0..R {
            for c in 0..C {
                let at = (row + r) * self.out.stride + offsets[c];
                // SAFETY: the row exists, these bytes end within it, and `Rows::new` checked that it fits.
                let to = unsafe { self.out.bytes.get_unchecked_mut(at..at + len) };
                let mut sum = sums[r][c];
                if self.add {
                    sum =
                        lanes.xor(lanes.load_short(to), if c == C - 1 { lanes.and(sum, fresh) } else { sum });
                }
                lanes.store_short(to, sum);
            }
        }
    }

    /// Adds the share of `N` inputs to a tile.
    ///
    /// # Safety
    /// `row + R` outputs and `column + N` inputs exist, and unless `SHORT`, a whole block follows each
    /// offset within `out.len`.
    #[inline(always)]
    unsafe fn gather<L: Lanes, const R: usize, const C: usize, const N: usize, const SHORT: bool>(
        &self,
        lanes: L,
        sums: &mut [[L::Vector; C]; R],
        row: usize,
        column: usize,
        offsets: &[usize; C],
    ) {
        let mut operands = [[lanes.operand(lanes.zero()); C]; N];
        for i in 0..N {
            for c in 0..C {
                // SAFETY: the caller's promise, and `run` checked that every input has `out.len` bytes.
                operands[i][c] = lanes.operand(unsafe {
                    let input = self.inputs.get_unchecked(column + i);
                    if SHORT {
                        lanes.load_short(input.get_unchecked(..self.out.len))
                    } else {
                        lanes.load(&*input.as_ptr().add(offsets[c]).cast())
                    }
                });
            }
        }
        for r in 0..R {
            for i in 0..N {
                let at = (row + r) * self.matrix.stride + column + i;
                // SAFETY: the caller's promise, and `run` checked the matrix against both counts.
                let factor = lanes.factor(unsafe { *self.matrix.bytes.get_unchecked(at) });
                for c in 0..C {
                    sums[r][c] = lanes.xor(sums[r][c], lanes.mul(factor, operands[i][c]));
                }
            }
        }
    }
}
