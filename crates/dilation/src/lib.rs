//! Time dilation for the lab: real processes whose clocks run many times slower, so that few cores stand for many.
//!
//! All processes of a host share one [`Timeline`], which maps real time to *virtual* time. A program that links this crate
//! gets its own versions of the C library's clocks, sleeps and polls. They pass everything on, until the process [joins](join)
//! a timeline. From then on it sees only virtual time.
//!
//! Slow clocks alone would make every processor that many times faster. So a thread is *charged*: before it tells anyone
//! anything, it waits in virtual time for as long as its work would have taken on the [`Machine`] that it stands for.
//! See journal/dilated-time.md.

mod account;
mod calendar;
#[cfg(all(
    target_env = "gnu",
    not(target_feature = "crt-static"),
    any(target_arch = "x86_64", target_arch = "aarch64")
))]
mod calls;
mod card;
mod ledger;
mod real;
mod timeline;

use std::{
    io,
    sync::OnceLock,
    time::{Duration, SystemTime},
};

pub use account::{on_disk, set_charged, uncharged};
use calendar::Calendar;
use card::Card;
pub use ledger::{Spent, ThreadTime, spent};
pub use timeline::{LATE, LEAD, Timeline, Timers};

/// Nanoseconds: a span, or a reading of the real or the virtual monotonic clock.
type Nanos = i64;

/// What a process stands for.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    /// How many of its threads can work at once.
    pub cores: u32,
    /// What its network card takes in, if that has a limit.
    pub nic_mbit: Option<u32>,
}

/// This process, once it has joined.
struct Process {
    timeline: &'static Timeline,
    joined: Nanos,
    /// Whether a thread is charged without asking for that.
    is_charged: bool,
    /// With none, each thread has a core of its own.
    cores: Option<&'static Calendar>,
    card: Option<Card>,
}

static PROCESS: OnceLock<Process> = OnceLock::new();

/// Moves this process to virtual time for good. Call it before any thread has set a timer.
///
/// With a `machine`, every thread is charged unless it [opts out](set_charged).
pub fn join(timeline: &'static Timeline, machine: Option<Machine>) -> io::Result<()> {
    let own = || machine.map(|machine| &*Box::leak(Calendar::new(machine.cores)));
    let cores = timeline.shared_cores().or_else(own);
    let card = machine.and_then(|machine| machine.nic_mbit).map(Card::new);
    PROCESS
        .set(Process { timeline, joined: timeline.now(), is_charged: machine.is_some(), cores, card })
        .map_err(|_| io::Error::other("time is dilated already"))?;
    let _ = SystemTime::now();
    match timeline::WAS_READ.load(std::sync::atomic::Ordering::Relaxed) {
        true => Ok(()),
        false => Err(io::Error::other("dilated time needs x86-64 or ARM64, and glibc as a shared library")),
    }
}

/// Sleeps by the real clock, whether or not time is dilated.
pub fn sleep_in_real_time(span: Duration) {
    real::sleep(span.as_nanos() as Nanos);
}

/// The real monotonic clock.
pub fn real_time() -> Duration {
    Duration::from_nanos(real::now() as u64)
}
