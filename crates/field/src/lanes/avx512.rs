//! AVX-512 with GFNI, which multiplies in K in one instruction.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::Lanes;
use crate::{BLOCK, Block, DEGREE, scalar};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Self> {
        let present = is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512vbmi")
            && is_x86_feature_detected!("gfni");
        present.then_some(Self(()))
    }
}

static LANE_NUMBERS: Block = {
    let mut numbers = Block::ZERO;
    let mut lane = 0;
    while lane < BLOCK {
        numbers.0[lane] = lane as u8;
        lane += 1;
    }
    numbers
};

#[inline(always)]
fn first_lanes(count: usize) -> u64 {
    if count >= BLOCK { u64::MAX } else { (1 << count) - 1 }
}

impl Lanes for Avx512 {
    type Vector = __m512i;
    type Factor = __m512i;
    type Operand = __m512i;
    const ROOMY: bool = true;

    #[inline(always)]
    fn load(self, from: &[u8; BLOCK]) -> __m512i {
        // SAFETY: `self` proves the instruction set, and `from` is 64 bytes.
        unsafe { _mm512_loadu_si512(from.as_ptr().cast()) }
    }

    #[inline(always)]
    fn bytes(self, a: __m512i) -> [u8; BLOCK] {
        // SAFETY: both types are 64 plain bytes.
        unsafe { transmute(a) }
    }

    #[inline(always)]
    fn xor(self, a: __m512i, b: __m512i) -> __m512i {
        // SAFETY: `self` proves the instruction set.
        unsafe { _mm512_xor_si512(a, b) }
    }

    #[inline(always)]
    fn factor(self, a: u8) -> __m512i {
        // SAFETY: `self` proves the instruction set.
        unsafe { _mm512_set1_epi8(a as i8) }
    }

    #[inline(always)]
    fn operand(self, a: __m512i) -> __m512i {
        a
    }

    #[inline(always)]
    fn mul(self, a: __m512i, b: __m512i) -> __m512i {
        // SAFETY: `self` proves the instruction set.
        unsafe { _mm512_gf2p8mul_epi8(a, b) }
    }

    #[inline(always)]
    fn prefetch(self, line: *const u8) {
        // SAFETY: a prefetch never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(line.cast()) }
    }

    #[inline(always)]
    fn load_short(self, from: &[u8]) -> __m512i {
        // SAFETY: `self` proves the instruction set, and lanes past `from` are masked, so not read.
        unsafe { _mm512_maskz_loadu_epi8(first_lanes(from.len()), from.as_ptr().cast()) }
    }

    #[inline(always)]
    fn store_short(self, to: &mut [u8], a: __m512i) {
        // SAFETY: `self` proves the instruction set, and lanes past `to` are masked, so not written.
        unsafe { _mm512_mask_storeu_epi8(to.as_mut_ptr().cast(), first_lanes(to.len()), a) }
    }

    #[inline(always)]
    fn and(self, a: __m512i, mask: &[u8; BLOCK]) -> __m512i {
        // SAFETY: `self` proves the instruction set.
        unsafe { _mm512_and_si512(a, self.load(mask)) }
    }

    #[inline(always)]
    fn zip(self, a: __m512i, b: __m512i) -> [__m512i; 2] {
        // SAFETY: `self` proves the instruction set.
        unsafe { [_mm512_unpacklo_epi8(a, b), _mm512_unpackhi_epi8(a, b)] }
    }

    #[inline(always)]
    fn nonzero(self, a: __m512i) -> u64 {
        // SAFETY: `self` proves the instruction set.
        unsafe { _mm512_test_epi8_mask(a, a) }
    }

    #[inline(always)]
    fn mul_lanes(self, a: __m512i, b: &[u8; BLOCK]) -> __m512i {
        self.mul(a, self.load(b))
    }

    #[inline(always)]
    fn slide(self, [low, high]: &[Block; 2], start: usize) -> __m512i {
        // SAFETY: `self` proves the instruction set.
        unsafe {
            let sources = _mm512_add_epi8(self.load(&LANE_NUMBERS), self.factor(start as u8));
            _mm512_permutex2var_epi8(self.load(low), sources, self.load(high))
        }
    }

    #[inline(always)]
    fn doubled(self, a: __m512i) -> [Block; 2] {
        let wrapped = self.slide(&[Block::ZERO, Block(self.bytes(self.scale(scalar::G, a)))], DEGREE);
        [Block(self.bytes(wrapped)), Block(self.bytes(a))]
    }
}
