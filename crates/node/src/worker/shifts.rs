//! A keeper's worker does its own disk work, and a second thread takes its place whenever that lasts.
//!
//! Handing a group to a disk thread and back takes two wake-ups, and the bytes change cores. Here a quick sync takes
//! none. The threads are equals, as in the leader/followers pattern: one that finds its place taken becomes the follower.

use std::{io, os::fd::AsFd, sync::Mutex, time::Duration};

use nix::{
    poll::{PollFd, PollFlags, ppoll},
    sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags},
};

use super::Worker;
use crate::{
    clock,
    disk::Executor,
    shared::{Shared, lock},
};

/// The longest that sockets and mail go unread. What comes meanwhile could not be written before the sync ends anyway,
/// and the least socket buffer holds three times as much.
const LONGEST_ABSENCE: Duration = Duration::from_millis(2);
/// A deadline may be missed by as long as it takes to wake the follower for it.
const SHORTEST_ABSENCE: Duration = Duration::from_micros(200);
/// A timer that is set to no time is off.
const AT_ONCE: Duration = Duration::from_nanos(1);

/// What two threads share.
pub(crate) struct Shifts {
    vacant: Mutex<Vacant>,
    /// The follower sleeps on it.
    timer: TimerFd,
}

/// The jobs that neither thread is doing.
struct Vacant {
    worker: Option<Box<Worker>>,
    disk: Option<Executor>,
}

/// Lets the follower go when a thread ends, even by a panic.
struct Release<'a>(&'a Shifts, &'a Shared);

impl Drop for Release<'_> {
    fn drop(&mut self) {
        self.1.stop();
        self.0.set_timer(AT_ONCE);
    }
}

impl Shifts {
    pub(crate) fn new(disk: Executor) -> io::Result<Self> {
        let timer =
            TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC | TimerFlags::TFD_NONBLOCK)?;
        Ok(Self { vacant: Mutex::new(Vacant { worker: None, disk: Some(disk) }), timer })
    }

    /// Runs one of the two threads until the node stops. The first leader brings the worker.
    pub(crate) fn run(&self, worker: Option<Worker>, shared: &Shared) {
        let _release = Release(self, shared);
        if let Some(mut worker) = worker {
            worker.start();
            self.lead(Box::new(worker), shared);
        }
        while !shared.is_stopped() {
            // There is nothing to read after a signal, or if the timer has been set anew meanwhile.
            _ = ppoll(&mut [PollFd::new(self.timer.as_fd(), PollFlags::POLLIN)], None, None);
            if nix::unistd::read(&self.timer, &mut [0; 8]).is_err() {
                continue;
            }
            let worker = lock(&self.vacant).worker.take();
            worker.into_iter().for_each(|worker| self.lead(worker, shared));
        }
    }

    /// Runs the worker until the other thread has taken it, or the node has stopped.
    fn lead(&self, mut worker: Box<Worker>, shared: &Shared) {
        while !shared.is_stopped() {
            if let Some(disk) = self.take_disk() {
                let absence = worker.sleep(clock::now()).clamp(SHORTEST_ABSENCE, LONGEST_ABSENCE);
                // Under the lock, so that a follower who wakes finds the worker, and no later setting is undone.
                let mut vacant = lock(&self.vacant);
                vacant.worker = Some(worker);
                self.set_timer(absence);
                drop(vacant);
                let Some(same) = self.work(disk) else { return };
                self.set_timer(Duration::ZERO);
                worker = same;
            }
            worker.turn();
        }
        worker.close();
        self.take_disk().and_then(|disk| self.work(disk));
    }

    fn set_timer(&self, after: Duration) {
        self.timer
            .set(Expiration::OneShot(after.into()), TimerSetTimeFlags::empty())
            .expect("the timer and its time are valid");
    }

    /// The disk, if it has a job and the other thread is not at it.
    fn take_disk(&self) -> Option<Executor> {
        lock(&self.vacant).disk.take_if(|disk| disk.has_job())
    }

    /// Does every job, and returns the worker, unless the other thread has taken that.
    fn work(&self, mut disk: Executor) -> Option<Box<Worker>> {
        loop {
            disk.do_job();
            let mut vacant = lock(&self.vacant);
            if !disk.has_job() {
                vacant.disk = Some(disk);
                return vacant.worker.take();
            }
        }
    }
}
