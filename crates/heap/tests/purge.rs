//! The allocator's options are the whole process's, so this test has one to itself.

use std::{
    hint::black_box,
    thread::sleep,
    time::{Duration, Instant},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn resident_pages() -> u64 {
    std::fs::read_to_string("/proc/self/statm").unwrap().split(' ').nth(1).unwrap().parse().unwrap()
}

#[test]
fn freed_pages_go_back_to_the_system_while_the_thread_that_freed_them_sleeps() {
    rankcast_heap::set_up(0).unwrap();
    let store = black_box(vec![vec![1_u8; 48_000]; 2000]);
    let (full, began) = (resident_pages(), Instant::now());
    drop(store);
    while resident_pages() > full / 2 {
        assert!(began.elapsed() < Duration::from_secs(60), "the pages are still held");
        sleep(Duration::from_millis(500));
    }
}
