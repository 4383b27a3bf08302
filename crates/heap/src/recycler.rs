//! An allocator that hands out the memory that was freed last, and so is likeliest to be in the core's cache.
//!
//! mimalloc goes through all of a page's blocks before it reuses one. A node that sleeps between flights would then wait
//! for memory at nearly every allocation. See journal/lone-flights.md.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

use mimalloc::MiMalloc;

/// Every block that is recycled has this alignment, and a multiple of it as its size.
const GRAIN: usize = 16;
/// The packets that a stage makes of the largest usual batch fit.
const LARGEST: usize = 80 << 10;
const CLASSES: usize = Class::of_size(LARGEST).0 + 1;
/// With its length, a stack is two cache lines. It also ends once it holds more than `LARGEST` bytes, so a thread
/// keeps under 3 MB.
const DEPTH: usize = 15;

/// mimalloc, behind a few free blocks of each size for each thread.
pub struct Recycler;

/// Sizes that share blocks: each multiple of the grain up to eight, and then four to each doubling, as in mimalloc.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Class(usize);

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        (layout.size() <= LARGEST && layout.align() <= GRAIN).then(|| Self::of_size(layout.size()))
    }

    #[inline]
    const fn of_size(size: usize) -> Self {
        let grains = size.saturating_sub(1) / GRAIN;
        let doublings = (grains | 4).ilog2() as usize - 2;
        Self(4 * doublings + (grains >> doublings))
    }

    #[inline]
    fn layout(self) -> Layout {
        let doublings = (self.0 / 4).saturating_sub(1);
        // SAFETY: the grain is a power of two, and the size is at most `LARGEST`.
        unsafe {
            Layout::from_size_align_unchecked(((self.0 - 4 * doublings + 1) << doublings) * GRAIN, GRAIN)
        }
    }
}

/// Free blocks of one class.
#[repr(C, align(64))]
struct Stack {
    len: Cell<usize>,
    blocks: [Cell<*mut u8>; DEPTH],
}

/// One thread's free blocks.
struct Stacks([Stack; CLASSES]);

thread_local! {
    static STACKS: Stacks = const {
        Stacks([const { Stack { len: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; _] } }; _])
    };
}

impl Stacks {
    #[inline]
    fn pop(&self, class: Class) -> Option<*mut u8> {
        let stack = self.0.get(class.0)?;
        stack.len.set(stack.len.get().checked_sub(1)?);
        stack.blocks.get(stack.len.get()).map(Cell::get)
    }

    #[inline]
    fn push(&self, class: Class, block: *mut u8) -> Option<()> {
        let stack = self.0.get(class.0).filter(|stack| stack.len.get() * class.layout().size() <= LARGEST)?;
        stack.blocks.get(stack.len.get())?.set(block);
        stack.len.update(|len| len + 1);
        Some(())
    }

    /// A thread that is ending has none.
    #[inline]
    fn with<T>(work: impl FnOnce(&Self) -> Option<T>) -> Option<T> {
        STACKS.try_with(work).ok()?
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for class in (0..CLASSES).map(Class) {
            while let Some(block) = self.pop(class) {
                // SAFETY: a stack holds only free blocks that mimalloc made with its class's layout.
                unsafe { MiMalloc.dealloc(block, class.layout()) }
            }
        }
    }
}

// SAFETY: a layout that has a class always gets a block of that class's layout, which is at least as large and as aligned,
// and such a block goes back to mimalloc with it. A block is on a stack only from its `dealloc` to its next `alloc`.
unsafe impl GlobalAlloc for Recycler {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = Class::of(layout);
        // SAFETY: neither layout is empty.
        let new = || unsafe { MiMalloc.alloc(class.map_or(layout, Class::layout)) };
        Stacks::with(|stacks| stacks.pop(class?)).unwrap_or_else(new)
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let class = Class::of(layout);
        let kept = Stacks::with(|stacks| stacks.pop(class?));
        // SAFETY: a kept block is large enough, and neither layout is empty.
        unsafe {
            kept.inspect(|block| block.write_bytes(0, layout.size()))
                .unwrap_or_else(|| MiMalloc.alloc_zeroed(class.map_or(layout, Class::layout)))
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = Class::of(layout);
        if Stacks::with(|stacks| stacks.push(class?, block)).is_none() {
            // SAFETY: mimalloc made the block with this layout.
            unsafe { MiMalloc.dealloc(block, class.map_or(layout, Class::layout)) }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the new layout is valid, and that the block is live with the old one.
        unsafe {
            let new = Layout::from_size_align_unchecked(size, old.align());
            match (Class::of(old), Class::of(new)) {
                (None, None) => MiMalloc.realloc(block, old, size),
                (from, to) if from == to => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, old.size().min(size));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_size_has_the_smallest_class_that_holds_it() {
        for size in 1..=LARGEST {
            let class = Class::of_size(size);
            assert!((size..=LARGEST).contains(&class.layout().size()) && class.0 < CLASSES);
            assert!(class.0 == 0 || Class(class.0 - 1).layout().size() < size);
        }
    }

    #[test]
    fn the_block_that_was_freed_last_comes_first_and_is_cleared_if_asked() {
        let (first, second) = (vec![1_u8; 1000], vec![2_u8; 1000]);
        let places = [second.as_ptr(), first.as_ptr()];
        drop(std::hint::black_box((first, second)));
        let again = std::hint::black_box([vec![0_u8; 990], vec![0; 1010]]);
        assert_eq!(again.each_ref().map(Vec::as_ptr), places);
        assert!(again.iter().flatten().all(|&byte| byte == 0));
    }

    #[test]
    fn contents_survive_growing_shrinking_and_a_change_of_thread() {
        let churn = |mut lists: Vec<Vec<u8>>, salt: usize| {
            for step in 0..4_000_usize {
                let (at, len) =
                    (step * 7 % 64, ((step * step + salt) * 7_919 % (3 * LARGEST)) >> (step % 13));
                assert!(lists[at].iter().all(|&byte| byte == at as u8));
                lists[at].resize(len, at as u8);
                lists[at].shrink_to_fit();
            }
            lists
        };
        let there = std::thread::spawn(move || churn(vec![Vec::new(); 64], 1));
        churn(there.join().unwrap(), 2);
    }
}
