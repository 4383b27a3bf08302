//! Takes a heavily loaded node's memory from the system at its start, and gives others' back beside their work.
//! See journal/driver.md and journal/failover.md.

use std::{fs, hint::black_box, io, thread, time::Duration};

use mimalloc::sys::mi_option_purge_delay;
use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

/// A huge page on x86-64, and a multiple of any machine's small ones.
const HUGE_PAGE: usize = 2 << 20;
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

/// Touches so many bytes of the heap, and has mimalloc, the allocator of `rankcast`, keep all freed pages from now on.
///
/// These bytes get huge pages where the system has them. Later ones do not, as a new huge page stalls its thread for long.
fn prepare(bytes: usize) {
    mimalloc::option_set(mi_option_purge_delay, -1);
    let mut block = Vec::<u8>::with_capacity(bytes + HUGE_PAGE);
    let room = block.spare_capacity_mut();
    let start = room.as_ptr().align_offset(HUGE_PAGE);
    let pages = &mut room[start..][..bytes - bytes % HUGE_PAGE];
    // Small pages do the same job, so none of these calls need succeed.
    let were_disabled = transparent_huge_pages_are_disabled().unwrap_or(true);
    _ = disable_transparent_huge_pages(false);
    // SAFETY: the range is whole pages of a live allocation, and this advice changes neither their contents nor their access.
    unsafe { libc::madvise(pages.as_mut_ptr().cast(), pages.len(), libc::MADV_HUGEPAGE) };
    // Zeros might leave the pages untouched.
    block.resize(bytes + HUGE_PAGE, 1);
    drop(black_box(block));
    _ = disable_transparent_huge_pages(were_disabled);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

    /// The page faults of a new thread that allocates and keeps 32 MB of packets.
    fn faults_of_a_load() -> u64 {
        let faults = || {
            let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
            stat.rsplit_once(") ").unwrap().1.split(' ').nth(7).unwrap().parse::<u64>().unwrap()
        };
        let load = move || {
            let before = faults();
            black_box(vec![vec![1_u8; 80_000]; 400]).leak();
            faults() - before
        };
        std::thread::spawn(load).join().unwrap()
    }

    #[test]
    fn another_thread_finds_the_prepared_pages_in_place() {
        let cold = faults_of_a_load();
        prepare(160 << 20);
        // What is left of the regions that the allocator had begun goes first.
        faults_of_a_load();
        let warm = faults_of_a_load();
        assert!(10 * warm < cold, "{warm} faults, against {cold}");
    }
}
