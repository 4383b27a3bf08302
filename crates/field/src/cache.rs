//! A hint to the processor's caches.

use crate::BLOCK;

/// Starts to fetch these bytes, so that the wait for memory overlaps other work.
#[inline]
pub fn prefetch(bytes: &[u8]) {
    for _line in bytes.chunks(BLOCK) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has SSE, and a prefetch never faults.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_line.as_ptr().cast());
        }
    }
}

/// A copy that goes straight to memory, and displaces nothing from the caches.
pub fn cold_copy(bytes: &[u8]) -> Vec<u8> {
    let mut copy = Vec::<u8>::with_capacity(bytes.len());
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_mm_loadu_si128, _mm_sfence, _mm_stream_si128};
        let (head, rest) = bytes.split_at(copy.as_ptr().align_offset(BLOCK).min(bytes.len()));
        copy.extend_from_slice(head);
        let (len, to) = (rest.len() / BLOCK * BLOCK, copy.spare_capacity_mut().as_mut_ptr());
        // SAFETY: every x86-64 processor has SSE2. `to` is aligned, and `len` bytes lie within both buffers. The fence
        // completes the stores before anything can read them.
        unsafe {
            for at in (0..len).step_by(16) {
                _mm_stream_si128(to.add(at).cast(), _mm_loadu_si128(rest.as_ptr().add(at).cast()));
            }
            _mm_sfence();
            copy.set_len(head.len() + len);
        }
    }
    copy.extend_from_slice(&bytes[copy.len()..]);
    copy
}
