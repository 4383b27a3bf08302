//! AVX2, which multiplies by looking up each nibble in a table of 16 products, or with GFNI if it has that.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::{Lanes, NIBBLES};
use crate::{BLOCK, scalar};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Avx2<const GFNI: bool>(());

impl<const GFNI: bool> Avx2<GFNI> {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && (!GFNI || is_x86_feature_detected!("gfni"))).then_some(Self(()))
    }
}

impl<const GFNI: bool> Lanes for Avx2<GFNI> {
    type Vector = [__m256i; 2];
    /// The tables for the low and the high nibble. With GFNI, the factor itself, twice.
    type Factor = [__m256i; 2];
    /// The low nibbles and the high ones. With GFNI, the vector itself, twice.
    type Operand = [Self::Vector; 2];
    const LOOKS_UP: bool = !GFNI;

    #[inline(always)]
    fn load(self, from: &[u8; BLOCK]) -> Self::Vector {
        // SAFETY: `self` proves the instruction set, and `from` is 64 bytes.
        unsafe { [_mm256_loadu_si256(from.as_ptr().cast()), _mm256_loadu_si256(from[32..].as_ptr().cast())] }
    }

    #[inline(always)]
    fn bytes(self, a: Self::Vector) -> [u8; BLOCK] {
        // SAFETY: both types are 64 plain bytes.
        unsafe { transmute(a) }
    }

    /// A row's first 32 bytes and its last 32, which overlap.
    #[inline(always)]
    fn load_scrambled(self, from: &[u8]) -> Self::Vector {
        match (from.first_chunk::<32>(), from.last_chunk()) {
            // SAFETY: both types are 64 plain bytes.
            (Some(&first), Some(&last)) => unsafe { transmute::<[[u8; 32]; 2], Self::Vector>([first, last]) },
            _ => self.load_short(from),
        }
    }

    #[inline(always)]
    fn store_scrambled(self, to: &mut [u8], a: Self::Vector) {
        let Some(last) = to.len().checked_sub(32) else { return self.store_short(to, a) };
        to[..32].copy_from_slice(&self.bytes(a)[..32]);
        to[last..].copy_from_slice(&self.bytes(a)[32..]);
    }

    #[inline(always)]
    fn xor(self, a: Self::Vector, b: Self::Vector) -> Self::Vector {
        // SAFETY: `self` proves the instruction set.
        unsafe { [_mm256_xor_si256(a[0], b[0]), _mm256_xor_si256(a[1], b[1])] }
    }

    #[inline(always)]
    fn factor(self, a: u8) -> Self::Factor {
        if GFNI {
            // SAFETY: `self` proves the instruction set.
            return [unsafe { _mm256_set1_epi8(a as i8) }; 2];
        }
        let [low, high] = &NIBBLES[usize::from(a)];
        // SAFETY: `self` proves the instruction set, and each table is 16 bytes.
        unsafe {
            [
                _mm256_broadcastsi128_si256(_mm_loadu_si128(low.as_ptr().cast())),
                _mm256_broadcastsi128_si256(_mm_loadu_si128(high.as_ptr().cast())),
            ]
        }
    }

    #[inline(always)]
    fn operand(self, a: Self::Vector) -> Self::Operand {
        if GFNI { [a; 2] } else { self.nibbles(a) }
    }

    #[inline(always)]
    fn look_up(self, table: &[u8; 16], nibbles: Self::Vector) -> Self::Vector {
        // SAFETY: `self` proves the instruction set, and the table is 16 bytes.
        unsafe {
            let table = _mm256_broadcastsi128_si256(_mm_loadu_si128(table.as_ptr().cast()));
            [_mm256_shuffle_epi8(table, nibbles[0]), _mm256_shuffle_epi8(table, nibbles[1])]
        }
    }

    #[inline(always)]
    fn nibbles(self, a: Self::Vector) -> [Self::Vector; 2] {
        // SAFETY: `self` proves the instruction set.
        let high = unsafe { [_mm256_srli_epi16::<4>(a[0]), _mm256_srli_epi16::<4>(a[1])] };
        [self.and(a, &[15; BLOCK]), self.and(high, &[15; BLOCK])]
    }

    #[inline(always)]
    fn mul(self, tables: Self::Factor, [low, high]: Self::Operand) -> Self::Vector {
        // SAFETY: `self` proves the instruction set.
        unsafe {
            if GFNI {
                return [_mm256_gf2p8mul_epi8(tables[0], low[0]), _mm256_gf2p8mul_epi8(tables[1], low[1])];
            }
            self.xor(
                [_mm256_shuffle_epi8(tables[0], low[0]), _mm256_shuffle_epi8(tables[0], low[1])],
                [_mm256_shuffle_epi8(tables[1], high[0]), _mm256_shuffle_epi8(tables[1], high[1])],
            )
        }
    }

    #[inline(always)]
    fn and(self, a: Self::Vector, mask: &[u8; BLOCK]) -> Self::Vector {
        let mask = self.load(mask);
        // SAFETY: `self` proves the instruction set.
        unsafe { [_mm256_and_si256(a[0], mask[0]), _mm256_and_si256(a[1], mask[1])] }
    }

    #[inline(always)]
    fn mul_lanes(self, a: Self::Vector, b: &[u8; BLOCK]) -> Self::Vector {
        let (mut b, mut sum) = (self.load(b), self.zero());
        if GFNI {
            return self.mul(b, self.operand(a));
        }
        for _ in 0..8 {
            for half in 0..2 {
                // SAFETY: `self` proves the instruction set.
                unsafe {
                    let zero = _mm256_setzero_si256();
                    let (sum_top, b_top) =
                        (_mm256_cmpgt_epi8(zero, sum[half]), _mm256_cmpgt_epi8(zero, b[half]));
                    let carry = _mm256_and_si256(sum_top, _mm256_set1_epi8(scalar::double(0x80) as i8));
                    let doubled = _mm256_xor_si256(_mm256_add_epi8(sum[half], sum[half]), carry);
                    sum[half] = _mm256_xor_si256(doubled, _mm256_and_si256(b_top, a[half]));
                    b[half] = _mm256_add_epi8(b[half], b[half]);
                }
            }
        }
        sum
    }

    #[inline(always)]
    fn zip(self, a: Self::Vector, b: Self::Vector) -> [Self::Vector; 2] {
        // SAFETY: `self` proves the instruction set.
        unsafe {
            [
                [_mm256_unpacklo_epi8(a[0], b[0]), _mm256_unpacklo_epi8(a[1], b[1])],
                [_mm256_unpackhi_epi8(a[0], b[0]), _mm256_unpackhi_epi8(a[1], b[1])],
            ]
        }
    }

    #[inline(always)]
    fn nonzero(self, a: Self::Vector) -> u64 {
        // SAFETY: `self` proves the instruction set.
        let (low, high) = unsafe {
            (
                _mm256_movemask_epi8(_mm256_cmpeq_epi8(a[0], _mm256_setzero_si256())),
                _mm256_movemask_epi8(_mm256_cmpeq_epi8(a[1], _mm256_setzero_si256())),
            )
        };
        !(u64::from(low as u32) | u64::from(high as u32) << 32)
    }
}
