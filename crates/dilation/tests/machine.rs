//! One process on a machine of two cores. A busy host only makes things take longer, so every bound here is a lower one.

use std::{
    sync::mpsc::channel,
    thread,
    time::{Duration, Instant},
};

use rankcast_dilation::{Machine, Timeline, join, on_disk, sleep_in_real_time, spent, uncharged};
use rustix::time::{ClockId, clock_gettime};

const FACTOR: u32 = 20;
const SPAN: Duration = Duration::from_millis(20);

/// This does not pass through the C library.
fn real(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

fn work() {
    let until = real(ClockId::ThreadCPUTime) + SPAN;
    while real(ClockId::ThreadCPUTime) < until {}
}

fn settle() {
    thread::sleep(Duration::from_nanos(1));
}

fn virtual_time(run: impl FnOnce()) -> Duration {
    settle();
    let start = Instant::now();
    run();
    settle();
    start.elapsed()
}

#[test]
fn waits_are_slow_and_work_takes_as_long_as_on_the_machine() {
    let (timeline, _) = Timeline::create(None, FACTOR.into(), 1.0).unwrap();
    join(timeline, Some(Machine { cores: 2, nic_mbit: None })).unwrap();
    let zero = timeline.after(Duration::ZERO);
    timeline.begin(zero, zero + 3_600_000_000);

    let (_sender, silent) = channel::<()>();
    for wait in [&(|| thread::sleep(SPAN)) as &dyn Fn(), &|| assert!(silent.recv_timeout(SPAN).is_err())] {
        let start = real(ClockId::Monotonic);
        assert!(virtual_time(wait) >= SPAN && real(ClockId::Monotonic) - start >= FACTOR * SPAN);
    }

    let least = SPAN * 9 / 10;
    assert!(virtual_time(work) >= least);
    assert!(virtual_time(|| on_disk(|| sleep_in_real_time(SPAN))) >= least);
    let six = || thread::scope(|scope| (0..6).for_each(|_| drop(scope.spawn(|| virtual_time(work)))));
    assert!(virtual_time(six) >= 3 * least);

    let charged = || spent().threads.iter().map(|thread| thread.working_us).sum::<u64>();
    let before = charged();
    virtual_time(|| uncharged(|| (0..5).for_each(|_| work())));
    assert!(before >= 7 * SPAN.as_micros() as u64 && charged() - before < 4 * SPAN.as_micros() as u64);
}
