//! Takes a heavily loaded node's memory from the system at its start. See journal/driver.md.

use std::hint::black_box;

use mimalloc::sys::mi_option_purge_delay;

/// Small enough for the allocator to cut from its own arenas, where it stays once it is freed.
const BLOCK_BYTES: usize = 1 << 20;

/// Touches so many bytes of the heap, and has mimalloc, the allocator of `rankcast`, keep all freed pages from now on.
pub(crate) fn prepare(bytes: usize) {
    if bytes > 0 {
        mimalloc::option_set(mi_option_purge_delay, -1);
        // Zeros would leave the pages untouched.
        drop(black_box(vec![vec![1_u8; BLOCK_BYTES]; bytes / BLOCK_BYTES]));
    }
}
