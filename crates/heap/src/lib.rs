//! Takes a heavily loaded node's memory from the system at its start, and gives others' back beside their work.
//! See journal/driver.md, journal/failover.md and journal/prepared-heap.md.

use std::{fs, hint::black_box, io, thread, time::Duration};

use mimalloc::sys::mi_option_purge_delay;
use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

/// A huge page on x86-64, and a multiple of any machine's small ones.
const HUGE_PAGE: usize = 2 << 20;
/// What a node that is starting has left of the allocator's first arena, which is 1 GiB.
const ARENA_ROOM: usize = 960 << 20;
/// How long freed pages wait to go back to the system, at most.
const PURGE_PERIOD: Duration = Duration::from_secs(2);
/// A heap that is prepared with no more than this holds a node's usual work, and none of its backlogs.
const SMALL_HEAP: usize = 16 << 20;

/// Sets the heap up for a node that wants so many bytes at once, which may be none.
pub fn set_up(bytes: usize) -> io::Result<()> {
    if bytes >= HUGE_PAGE {
        prepare(bytes);
    }
    // A purge breaks up the prepared huge pages, so it waits until a backlog has left more than those to return.
    if bytes <= SMALL_HEAP { purge_aside(4 * bytes) } else { Ok(()) }
}

/// The memory that the process has in use, its code included.
fn resident_bytes() -> Option<usize> {
    let pages: usize = fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size())
}

/// Leaves the return of freed pages to a thread of its own. Otherwise a worker does it, for a whole store at once, and
/// is silent for long enough to lose its links or its place as the writer.
fn purge_aside(above_bytes: usize) -> io::Result<()> {
    mimalloc::option_set(mi_option_purge_delay, i32::MAX.into());
    let purge = move || loop {
        thread::sleep(PURGE_PERIOD);
        if above_bytes == 0 || resident_bytes().is_none_or(|bytes| bytes > above_bytes) {
            mimalloc::collect(true);
        }
    };
    thread::Builder::new().name("purger".into()).spawn(purge).map(drop)
}

/// Maps the next so many bytes of the heap, and has mimalloc, the allocator of `rankcast`, keep all freed pages from now on.
///
/// These bytes get huge pages where the system has them. Later ones do not, as a new huge page stalls its thread for long.
fn prepare(bytes: usize) {
    mimalloc::option_set(mi_option_purge_delay, -1);
    // The allocator fills its arena upwards. It would map a block of all these bytes apart, and put no packet there.
    let mut top = black_box(Vec::<u8>::with_capacity(HUGE_PAGE));
    let start = top.as_mut_ptr().map_addr(|address| address.next_multiple_of(HUGE_PAGE));
    // Pages also come when they are first used, so none of these calls need succeed.
    let were_disabled = transparent_huge_pages_are_disabled().unwrap_or(true);
    _ = disable_transparent_huge_pages(false);
    for advice in [libc::MADV_HUGEPAGE, libc::MADV_POPULATE_WRITE] {
        // SAFETY: neither advice changes the contents of any page, or the access to it.
        unsafe { libc::madvise(start.cast(), bytes.min(ARENA_ROOM).next_multiple_of(HUGE_PAGE), advice) };
    }
    _ = disable_transparent_huge_pages(were_disabled);
}
