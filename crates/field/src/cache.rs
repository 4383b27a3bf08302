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

/// Fetches a value if `DP` is 1, and what it seems to point to as well if that is 2.
pub fn prefetch_parts<T: ?Sized>(value: &T) {
    static ON: std::sync::LazyLock<u8> =
        std::sync::LazyLock::new(|| std::env::var("DP").map_or(0, |v| v.parse().unwrap()));
    if *ON == 0 {
        return;
    }
    let (p, n) = (value as *const T as *const usize, size_of_val(value) / 8);
    let f =
        |a: usize| unsafe { std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(a as _) };
    for i in (0..n).step_by(8) {
        f(p as usize + i * 8)
    }
    if *ON > 1 {
        for i in 0..n {
            let w = unsafe { p.add(i).read_volatile() };
            if (w ^ p as usize) >> 36 == 0 {
                f(w);
                f(w + 64);
            }
        }
    }
}
/// Fetches `CP` KiB of code from the offset `TX`, a line in each `ST` bytes.
pub fn prefetch_code() {
    unsafe extern "C" {
        static __executable_start: u8;
    }
    static ON: std::sync::LazyLock<(usize, usize, usize)> = std::sync::LazyLock::new(|| {
        let g = |k, d| std::env::var(k).map_or(d, |v| v.parse().unwrap());
        (g("TX", 0), g("CP", 0) << 10, g("ST", 64))
    });
    for i in (0..ON.1).step_by(ON.2) {
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(
                (&raw const __executable_start).add(ON.0 + i).cast(),
            )
        }
    }
}
