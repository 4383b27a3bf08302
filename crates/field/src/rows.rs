//! The operands of the kernels that work on long rows.

use crate::{BLOCK, Block};

/// Coefficients: one row for each output, one column for each input.
#[derive(Clone, Copy, Debug)]
pub struct Matrix<'a> {
    pub(crate) bytes: &'a [u8],
    pub(crate) stride: usize,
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

/// Rows to write, evenly spaced in one buffer or two. The bytes between them are left alone.
#[derive(Debug)]
pub struct Rows<'a> {
    bytes: &'a mut [u8],
    /// The buffer for the rows from `split` on.
    more: &'a mut [u8],
    split: usize,
    pub(crate) count: usize,
    pub(crate) len: usize,
    pub(crate) stride: usize,
}

impl<'a> Rows<'a> {
    /// `count` rows of `len` bytes; row i starts at `bytes[i * stride]`.
    ///
    /// # Panics
    /// If the rows overlap or do not fit.
    #[inline]
    pub fn new(bytes: &'a mut [u8], count: usize, len: usize, stride: usize) -> Self {
        Self::in_two([(bytes, count), (&mut [], 0)], len, stride)
    }

    /// As [`new`](Self::new), for some rows in one buffer and then some in another.
    #[inline]
    pub fn in_two(
        [(bytes, split), (more, rest)]: [(&'a mut [u8], usize); 2],
        len: usize,
        stride: usize,
    ) -> Self {
        let fit = len <= stride && holds(bytes, split, len, stride) && holds(more, rest, len, stride);
        assert!(fit, "the output rows do not fit their buffer");
        Self { bytes, more, split, count: split.saturating_add(rest), len, stride }
    }

    /// How many rows, from `index` on, lie in the same buffer.
    #[inline(always)]
    pub(crate) fn in_one_buffer(&self, index: usize) -> usize {
        (if index < self.split { self.split } else { self.count }) - index
    }

    /// A row and the rest of its buffer.
    ///
    /// # Safety
    /// `index` is below `count`.
    #[inline(always)]
    pub(crate) unsafe fn onward(&mut self, index: usize) -> &mut [u8] {
        // SAFETY: the row exists, and `in_two` checked that it fits.
        unsafe {
            match index.checked_sub(self.split) {
                None => self.bytes.get_unchecked_mut(index * self.stride..),
                Some(index) => self.more.get_unchecked_mut(index * self.stride..),
            }
        }
    }
}

#[inline]
pub(crate) fn holds(bytes: &[u8], count: usize, len: usize, stride: usize) -> bool {
    count == 0 || (count - 1).saturating_mul(stride).saturating_add(len) <= bytes.len()
}
