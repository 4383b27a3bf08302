//! Counts each thread's allocations, and the bytes that it has the C library copy and clear.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    ffi::{c_int, c_void},
    thread::LocalKey,
};

thread_local! {
    static ALLOCATIONS: Cell<usize> = const { Cell::new(0) };
    static COPIED: Cell<usize> = const { Cell::new(0) };
    static CLEARED: Cell<usize> = const { Cell::new(0) };
}

fn add(total: &'static LocalKey<Cell<usize>>, more: usize) {
    total.set(total.get().wrapping_add(more));
}

/// This thread's counts since it last took them.
pub fn take() -> [(&'static str, usize); 3] {
    [("allocations", ALLOCATIONS.take()), ("copied_bytes", COPIED.take()), ("cleared_bytes", CLEARED.take())]
}

/// Whether a real allocator can grow a block in place, or must clear one, depends on its past. This one always copies and
/// always clears, so that the counts repeat.
struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: the system's allocator does all the work, and counting allocates nothing.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        add(&ALLOCATIONS, 1);
        // SAFETY: the caller has met the same conditions.
        std::hint::black_box(unsafe { System.alloc(layout) })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller has met the same conditions.
        unsafe { System.dealloc(block, layout) }
    }
}

unsafe extern "C" {
    fn __real_memmove(to: *mut c_void, from: *const c_void, len: usize) -> *mut c_void;
    fn __real_memset(to: *mut c_void, byte: c_int, len: usize) -> *mut c_void;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_memmove(to: *mut c_void, from: *const c_void, len: usize) -> *mut c_void {
    add(&COPIED, len);
    // SAFETY: the caller meant to call that function.
    unsafe { __real_memmove(to, from, len) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_memcpy(to: *mut c_void, from: *const c_void, len: usize) -> *mut c_void {
    // SAFETY: `memmove` allows all that `memcpy` does.
    unsafe { __wrap_memmove(to, from, len) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_memset(to: *mut c_void, byte: c_int, len: usize) -> *mut c_void {
    add(&CLEARED, len);
    // SAFETY: the caller meant to call that function.
    unsafe { __real_memset(to, byte, len) }
}
