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
