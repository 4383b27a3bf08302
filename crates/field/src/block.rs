//! The unit that kernels work in.

use std::ops::{Deref, DerefMut};

/// The bytes in a [`Block`].
pub const BLOCK: usize = 64;

/// 64 elements of K, aligned to a cache line: a short row, or one element of F.
///
/// An element of F has the coefficient of x^p in lane p, and zero in lanes 51 and up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C, align(64))]
pub struct Block(pub [u8; BLOCK]);

impl Block {
    /// Every lane zero.
    pub const ZERO: Self = Self([0; BLOCK]);
    /// The 1 of F.
    pub const ONE: Self = Self::unit(0);

    /// 1 in `lane` and 0 elsewhere.
    pub const fn unit(lane: usize) -> Self {
        let mut block = Self::ZERO;
        block.0[lane] = 1;
        block
    }

    /// At most 64 bytes, padded with zeros.
    #[inline]
    pub fn padded(bytes: &[u8]) -> Self {
        let mut block = Self::ZERO;
        block[..bytes.len()].copy_from_slice(bytes);
        block
    }

    /// Whether every lane is zero.
    #[inline]
    pub fn is_zero(&self) -> bool {
        self.0.as_chunks().0.iter().fold(0, |any, &word| any | u64::from_ne_bytes(word)) == 0
    }

    /// Blocks as one run of bytes.
    #[inline]
    pub fn bytes(blocks: &[Self]) -> &[u8] {
        // SAFETY: a block is 64 initialised bytes with no padding.
        unsafe { std::slice::from_raw_parts(blocks.as_ptr().cast(), size_of_val(blocks)) }
    }

    /// Blocks as one run of bytes, to write to.
    #[inline]
    pub fn bytes_mut(blocks: &mut [Self]) -> &mut [u8] {
        // SAFETY: as in `bytes`; any bytes make a valid block, and the borrow is exclusive.
        unsafe { std::slice::from_raw_parts_mut(blocks.as_mut_ptr().cast(), size_of_val(blocks)) }
    }
}

impl Deref for Block {
    type Target = [u8; BLOCK];

    #[inline(always)]
    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Block {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
