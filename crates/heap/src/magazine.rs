//! The allocator of `rankcast`: mimalloc, behind a few of each thread's latest freed blocks.
//!
//! mimalloc hands out all of a page's free blocks before it reuses one, and reads each block to find the next. On a node that
//! streams packets through its caches, nearly each of those reads waits for memory. See journal/cold-memory.md.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

use mimalloc::MiMalloc;

/// Every kept block has this alignment.
const ALIGN: usize = 16;
const LARGEST: usize = 8 << 10;
const CLASSES: usize = class(LARGEST).0 + 1;
/// What a thread keeps of one size at most: a few for each generation of a flight, within so many bytes.
const MOST_BLOCKS: usize = 31;
const MOST_BYTES: usize = 16 << 10;

/// For `#[global_allocator]`.
#[derive(Debug)]
pub struct Allocator;

/// A stack of free blocks of one size class.
struct Magazine {
    len: Cell<usize>,
    blocks: [Cell<*mut u8>; MOST_BLOCKS],
}

struct Magazines([Magazine; CLASSES]);

thread_local! {
    static MAGAZINES: Magazines = const {
        Magazines([const { Magazine { len: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; _] } }; _])
    };
}

/// The number and the block size of the class that holds so many bytes. As in mimalloc, there are four to each doubling.
const fn class(size: usize) -> (usize, usize) {
    let shift = ((size - 1) | (4 * ALIGN)).ilog2() - 2;
    let steps = (size - 1) >> shift;
    (4 * (shift - ALIGN.ilog2()) as usize + steps, (steps + 1) << shift)
}

/// A request's class, if it has one, and what mimalloc is asked for.
#[inline]
fn classify(layout: Layout) -> (Option<usize>, Layout) {
    if layout.size() > LARGEST || layout.align() > ALIGN {
        return (None, layout);
    }
    let (class, size) = class(layout.size());
    // SAFETY: the alignment is a power of two, and the size is small.
    (Some(class), unsafe { Layout::from_size_align_unchecked(size, ALIGN) })
}

/// Does nothing for a request without a class, or on a thread that is ending.
#[inline]
fn with_magazine<T>(class: Option<usize>, work: impl FnOnce(&Magazine) -> Option<T>) -> Option<T> {
    MAGAZINES.try_with(|magazines| work(&magazines.0[class?])).ok()?
}

// SAFETY: every block comes from mimalloc with its class's layout, which serves any request of that class, and goes back
// with the same. A block in a magazine has been freed by its user, and is handed out once.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (class, layout) = classify(layout);
        // SAFETY: the size is at least the caller's, which is not zero.
        with_magazine(class, Magazine::pop).unwrap_or_else(|| unsafe { MiMalloc.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, asked: Layout) -> *mut u8 {
        let (class, layout) = classify(asked);
        // SAFETY: as in `alloc`, and a kept block holds the size that was asked for.
        unsafe {
            let kept = with_magazine(class, Magazine::pop).inspect(|block| block.write_bytes(0, asked.size()));
            kept.unwrap_or_else(|| MiMalloc.alloc_zeroed(layout))
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (class, layout) = classify(layout);
        if with_magazine(class, |magazine| magazine.push(block, layout.size())).is_none() {
            // SAFETY: mimalloc gave the block for this layout.
            unsafe { MiMalloc.dealloc(block, layout) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises a live block of the old layout, and a size that makes a valid new one.
        unsafe {
            let new = Layout::from_size_align_unchecked(size, old.align());
            match (classify(old).0, classify(new).0) {
                (None, None) => MiMalloc.realloc(block, old, size),
                (from, to) if from == to => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, size.min(old.size()));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}

impl Magazine {
    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        self.len.set(self.len.get().checked_sub(1)?);
        self.blocks.get(self.len.get()).map(Cell::get)
    }

    #[inline]
    fn push(&self, block: *mut u8, size: usize) -> Option<()> {
        self.blocks.get(self.len.get()).filter(|_| self.len.get() * size < MOST_BYTES)?.set(block);
        self.len.set(self.len.get() + 1);
        Some(())
    }
}

impl Drop for Magazines {
    fn drop(&mut self) {
        for block in self.0.iter().flat_map(|magazine| std::iter::from_fn(|| magazine.pop())) {
            // SAFETY: mimalloc gave the block, and nothing uses it.
            unsafe { mimalloc::sys::mi_free(block.cast()) }
        }
    }
}
