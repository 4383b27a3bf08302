//! A small matrix over K times a list of long rows.
//!
//! The rows are cut into strips, so that one strip of every input stays in the first-level cache while
//! all outputs are made from it. A tile of outputs stays in registers for a whole pass over the inputs.

// Index loops over the tile's arrays unroll into registers; iterator adapters may not be inlined.
#![allow(clippy::needless_range_loop)]

use super::karatsuba;
use crate::lanes::{Lanes, lanes_from};
use crate::rows::holds;
use crate::{BLOCK, Matrix, Rows};

/// A product whose sizes `run` has checked.
pub struct Product<'a> {
    pub matrix: Matrix<'a>,
    pub inputs: &'a [&'a [u8]],
    pub out: Rows<'a>,
    addend: Addend<'a>,
}

/// What a product is added to.
#[derive(Clone, Copy)]
pub enum Addend<'a> {
    Zero,
    /// What the outputs held before.
    Outputs,
    /// One row for each output.
    Rows(&'a [&'a [u8]]),
}

#[inline(always)]
pub fn run<L: Lanes>(lanes: L, matrix: Matrix, inputs: &[&[u8]], out: Rows, addend: Addend) {
    let len = out.len;
    assert!(holds(matrix.bytes, out.count, inputs.len(), matrix.stride), "the matrix is too small");
    for input in inputs {
        assert!(input.len() >= len, "an input row is shorter than the outputs");
    }
    if let Addend::Rows(rows) = addend {
        assert!(
            rows.len() == out.count && rows.iter().all(|row| row.len() >= len),
            "the addends do not match the outputs"
        );
    }
    let mut product = Product { matrix, inputs, out, addend };
    if L::LOOKS_UP && karatsuba::suits(&product) {
        return karatsuba::run(lanes, &mut product);
    }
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
        // The inputs are too many for the processor to foresee. They are not aligned, so a strip ends a line further on.
        for input in self.inputs {
            for c in 1..=C {
                lanes.prefetch(input.as_ptr().wrapping_add(start + (C + c) * BLOCK));
            }
        }
        let mut row = 0;
        while row < self.out.count {
            let left = self.out.in_one_buffer(row);
            row += match left {
                1 => self.tile::<L, 1, C, SHORT>(lanes, row, start),
                2 => self.tile::<L, 2, C, SHORT>(lanes, row, start),
                3 => self.tile::<L, 3, C, SHORT>(lanes, row, start),
                8.. if C == 2 => self.tile::<L, 8, C, SHORT>(lanes, row, start),
                _ => self.tile::<L, 4, C, SHORT>(lanes, row, start),
            };
        }
    }

    /// `C` blocks of `R` outputs, which lie in one buffer. Returns `R`.
    #[inline(always)]
    fn tile<L: Lanes, const R: usize, const C: usize, const SHORT: bool>(
        &mut self,
        lanes: L,
        row: usize,
        start: usize,
    ) -> usize {
        let (offsets, stride) = (self.offsets::<C>(start), self.out.stride);

        // A batch's memory is seldom in a cache, and its rows are too many for the processor to foresee.
        // SAFETY: `strip` keeps the rows in range.
        let next_strip = unsafe { self.out.onward(row) }.as_ptr().wrapping_add(start + C * BLOCK);
        for r in 0..R {
            for c in 0..C {
                lanes.prefetch(next_strip.wrapping_add(r * stride + c * BLOCK));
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

        // SAFETY: `strip` keeps the rows in one buffer, and only its last block can pass a row's end.
        unsafe { self.write::<L, R, C, SHORT>(lanes, row, start, sums) };
        R
    }

    /// Sets or adds to a tile. If its last block would overrun the rows, it stands for their last 64 bytes.
    ///
    /// # Safety
    /// The `R` rows lie in one buffer, every block starts within them, and `SHORT` says whether they are
    /// shorter than a block.
    #[inline(always)]
    pub unsafe fn write<L: Lanes, const R: usize, const C: usize, const SHORT: bool>(
        &mut self,
        lanes: L,
        row: usize,
        start: usize,
        mut sums: [[L::Vector; C]; R],
    ) {
        let (stride, len) = (self.out.stride, if SHORT { self.out.len } else { BLOCK });
        let offsets = self.offsets::<C>(start);
        // SAFETY: the caller's promise.
        let out = unsafe { self.out.onward(row) };
        if let Addend::Rows(rows) = self.addend {
            for r in 0..R {
                for c in 0..C {
                    // SAFETY: these bytes end within a row, and `run` checked that each output has an addend as long.
                    let addend =
                        unsafe { rows.get_unchecked(row + r).get_unchecked(offsets[c]..offsets[c] + len) };
                    sums[r][c] = lanes.xor(sums[r][c], lanes.load_scrambled(addend));
                }
            }
        } else if let Addend::Outputs = self.addend {
            // All loads go before any store, so what the last block shares with this tile is added once.
            let fresh = lanes_from(start.saturating_sub(offsets[C - 1]));
            for r in 0..R {
                sums[r][C - 1] = lanes.and(sums[r][C - 1], fresh);
                for c in 0..C {
                    let at = r * stride + offsets[c];
                    // SAFETY: these bytes end within a row, and `Rows` checked that the rows fit.
                    let before = lanes.load_scrambled(unsafe { out.get_unchecked(at..at + len) });
                    sums[r][c] = lanes.xor(sums[r][c], before);
                }
            }
        }
        for r in 0..R {
            for c in 0..C {
                let at = r * stride + offsets[c];
                // SAFETY: as above.
                lanes.store_scrambled(unsafe { out.get_unchecked_mut(at..at + len) }, sums[r][c]);
            }
        }
    }

    /// Where a strip's blocks start. A row's last steps back over the one before, to need no partial load.
    #[inline(always)]
    fn offsets<const C: usize>(&self, start: usize) -> [usize; C] {
        let mut offsets = [0; C];
        for c in 0..C {
            offsets[c] = start + c * BLOCK;
        }
        offsets[C - 1] = offsets[C - 1].min(self.out.len.saturating_sub(BLOCK));
        offsets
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
                        lanes.load_scrambled(input.get_unchecked(..self.out.len))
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
