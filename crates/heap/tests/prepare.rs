//! A prepared heap serves the threads that come later. It has a process to itself, as it counts on an unused heap.

use std::hint::black_box;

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
fn other_threads_find_the_prepared_pages_of_a_busy_relay_in_place() {
    let cold = faults_of_a_load();
    rankcast_heap::set_up(480 << 20).unwrap();
    // What is left of the regions that the allocator had begun goes first.
    faults_of_a_load();
    let warm = [(); 10].map(|()| faults_of_a_load());
    assert!(warm.iter().all(|warm| 10 * warm < cold), "{warm:?} faults, against {cold}");
}
