//! Virtual time as a function of real time, in a page that all of a host's processes share.

use std::{
    fs::{File, OpenOptions},
    io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    sync::atomic::{
        AtomicBool, AtomicI64, AtomicU64, AtomicUsize,
        Ordering::{Acquire, Relaxed, Release},
    },
    time::Duration,
};

use memmap2::MmapOptions;
use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};

use crate::{Nanos, calendar::Calendar, real};

/// No thread sleeps longer than this real time without a look at the timeline. So time speeds up only with this much notice.
pub const LEAD: Duration = Duration::from_millis(500);
/// The notice with which time slows down. Sleepers then wake early, and sleep again.
const SHORT_LEAD: Duration = Duration::from_millis(100);
/// A timer that fires this long after it was due, in virtual time, is late.
pub const LATE: Duration = Duration::from_micros(250);
/// One that fires this long after is tardy, which warns that others may soon be late.
pub(crate) const TARDY: Nanos = 100_000;
/// The virtual clock starts so far ahead of the real one, so that it is positive even if it began before the host did.
const HEAD_START: Nanos = 1 << 52;
/// The latest so many stretches are remembered.
const STRETCHES: usize = 4096;

/// Whether a clock of the C library has been read from a timeline.
pub(crate) static WAS_READ: AtomicBool = AtomicBool::new(false);

/// From its start on, one virtual second takes `factor` real ones.
#[repr(C)]
struct Stretch {
    real: AtomicI64,
    virt: AtomicI64,
    factor: AtomicU64,
}

/// Virtual time. Its methods speak of moments by the virtual wall clock, in Unix microseconds. One thread may change it.
#[repr(C)]
pub struct Timeline {
    count: AtomicUsize,
    /// How far the virtual wall clock is ahead of the virtual monotonic one.
    wall_offset: AtomicI64,
    charge: AtomicU64,
    /// Threads are charged and timers judged from the first to the last. The load ends at the second.
    marks: [AtomicI64; 3],
    stretches: [Stretch; STRETCHES],
    /// These change all the time, so they lie far from what is read all the time.
    timers: [AtomicU64; 3],
    cores: Calendar,
}

/// How well the host has kept up with virtual time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timers {
    /// The timers that have fired. They include the waits by which threads pay for their work.
    pub fired: u64,
    /// Those that were 0.1 ms behind, or more.
    pub tardy: u64,
    /// Those that were [`LATE`].
    pub late: u64,
}

impl Stretch {
    fn factor(&self) -> f64 {
        f64::from_bits(self.factor.load(Relaxed))
    }
}

impl Timeline {
    /// A timeline that has agreed with the real wall clock until `since`, or until now, and has had this `factor` from
    /// then on. A thread pays `charge` virtual seconds for each second of processor time.
    ///
    /// Other processes can [open](Self::open) the path for as long as this one lives.
    pub fn create(since: Option<i64>, factor: f64, charge: f64) -> io::Result<(&'static Self, PathBuf)> {
        let file = &*Box::leak(Box::new(File::from(memfd_create("timeline", MemfdFlags::CLOEXEC)?)));
        file.set_len(size_of::<Self>() as u64)?;
        let (timeline, offset) = (Self::map(file)?, real::wall_offset());
        let since = since.map_or_else(real::now, |wall| wall * 1000 - offset);
        timeline.wall_offset.store(offset - HEAD_START, Relaxed);
        timeline.charge.store(charge.to_bits(), Relaxed);
        timeline.marks.iter().for_each(|mark| mark.store(Nanos::MAX, Relaxed));
        timeline.push(0, HEAD_START, 1.0);
        timeline.push(since, since + HEAD_START, factor);
        Ok((timeline, format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd()).into()))
    }

    /// The timeline that another process has created.
    pub fn open(path: &Path) -> io::Result<&'static Self> {
        Self::map(&OpenOptions::new().read(true).write(true).open(path)?)
    }

    fn map(file: &File) -> io::Result<&'static Self> {
        if file.metadata()?.len() != size_of::<Self>() as u64 {
            return Err(io::Error::other("this is no timeline"));
        }
        let page = Box::leak(Box::new(MmapOptions::new().map_raw(file)?));
        // SAFETY: the mapping is aligned to a page, has this size, and is never unmapped. The type holds only atomics, for
        // which all bytes are valid, and which other processes may change at any time.
        Ok(unsafe { &*page.as_ptr().cast() })
    }

    fn push(&self, real: Nanos, virt: Nanos, factor: f64) {
        let count = self.count.load(Relaxed);
        let stretch = &self.stretches[count % STRETCHES];
        stretch.real.store(real, Relaxed);
        stretch.virt.store(virt, Relaxed);
        stretch.factor.store(factor.to_bits(), Relaxed);
        self.count.store(count + 1, Release);
    }

    /// The latest stretch that has `begun`, or else the earliest that is remembered.
    fn latest(&self, begun: impl Fn(&Stretch) -> bool) -> &Stretch {
        let count = self.count.load(Acquire);
        let (oldest, at) = (count.saturating_sub(STRETCHES - 1), |at| &self.stretches[at % STRETCHES]);
        (oldest..count).rev().map(at).find(|stretch| begun(stretch)).unwrap_or(at(oldest))
    }

    pub(crate) fn virtual_at(&self, real: Nanos) -> Nanos {
        let stretch = self.latest(|stretch| stretch.real.load(Relaxed) <= real);
        stretch.virt.load(Relaxed) + ((real - stretch.real.load(Relaxed)) as f64 / stretch.factor()) as Nanos
    }

    /// The real time by which virtual time has surely got this far.
    pub(crate) fn real_at(&self, virt: Nanos) -> Nanos {
        let stretch = self.latest(|stretch| stretch.virt.load(Relaxed) <= virt);
        let span = (virt - stretch.virt.load(Relaxed)).saturating_add(1) as f64 * stretch.factor();
        stretch.real.load(Relaxed).saturating_add(span as Nanos)
    }

    pub(crate) fn now(&self) -> Nanos {
        self.virtual_at(real::now())
    }

    /// How long to sleep, in real time, on the way to a virtual deadline.
    pub(crate) fn step(&self, until: Nanos) -> Nanos {
        (self.real_at(until) - real::now()).clamp(0, LEAD.as_nanos() as Nanos)
    }

    pub(crate) fn wall_offset(&self) -> Nanos {
        self.wall_offset.load(Relaxed)
    }

    fn moment(&self, wall: i64) -> Nanos {
        wall * 1000 - self.wall_offset()
    }

    /// The factor now.
    pub fn factor(&self) -> f64 {
        let now = real::now();
        self.latest(|stretch| stretch.real.load(Relaxed) <= now).factor()
    }

    /// The real seconds for each virtual one, from one moment to a later one.
    pub fn mean_factor(&self, from: i64, to: i64) -> f64 {
        (self.real_at(self.moment(to)) - self.real_at(self.moment(from))) as f64 / ((to - from) * 1000) as f64
    }

    /// The moment that comes this much real time from now.
    pub fn after(&self, span: Duration) -> i64 {
        (self.virtual_at(real::now() + span.as_nanos() as Nanos) + self.wall_offset()) / 1000
    }

    /// Sets the factor from a moment on. That is put off where it would give too little notice, or precede an earlier change.
    /// Returns the moment that it comes to.
    pub fn change(&self, at: i64, factor: f64) -> i64 {
        let last = self.latest(|_| true);
        let notice = if factor < last.factor() { LEAD } else { SHORT_LEAD };
        let earliest = last.real.load(Relaxed).max(real::now() + notice.as_nanos() as Nanos);
        let real = self.real_at(self.moment(at)).max(earliest);
        let virt = self.virtual_at(real);
        self.push(real, virt, factor);
        (virt + self.wall_offset()) / 1000
    }

    /// Charges threads and judges timers from `zero` on. [Ledgers](crate::spent) count only until the load's `end`.
    pub fn begin(&self, zero: i64, end: i64) {
        self.marks[1].store(self.moment(end), Relaxed);
        self.marks[0].store(self.moment(zero), Relaxed);
    }

    /// Charges and judges nothing more.
    pub fn end(&self) {
        self.marks[2].fetch_min(self.now(), Relaxed);
    }

    pub(crate) fn is_measured(&self, at: Nanos) -> bool {
        (self.marks[0].load(Relaxed)..self.marks[2].load(Relaxed)).contains(&at)
    }

    pub(crate) fn is_loaded(&self, at: Nanos) -> bool {
        (self.marks[0].load(Relaxed)..self.marks[1].load(Relaxed)).contains(&at)
    }

    /// How much of the load has passed since a moment.
    pub(crate) fn loaded_since(&self, since: Nanos) -> Nanos {
        (self.now().min(self.marks[1].load(Relaxed)) - since.max(self.marks[0].load(Relaxed))).max(0)
    }

    /// Has all processes that join from now on share so many cores, in place of their machines' own.
    pub fn share_cores(&self, cores: u32) {
        self.cores.set_width(cores);
    }

    pub(crate) fn shared_cores(&self) -> Option<&Calendar> {
        self.cores.is_open().then_some(&self.cores)
    }

    /// What a thread pays for each second of processor time.
    pub fn charge(&self) -> f64 {
        f64::from_bits(self.charge.load(Relaxed))
    }

    /// Counts a timer that was `due` then, and fires `now`.
    pub(crate) fn judge(&self, due: Nanos, now: Nanos) {
        let bounds = [Nanos::MIN, TARDY, LATE.as_nanos() as Nanos];
        for (count, _) in
            self.timers.iter().zip(bounds).filter(|it| now - due >= it.1 && self.is_measured(due))
        {
            count.fetch_add(1, Relaxed);
        }
    }

    /// The timers of all charged threads so far.
    pub fn timers(&self) -> Timers {
        let [fired, tardy, late] = self.timers.each_ref().map(|count| count.load(Relaxed));
        Timers { fired, tardy, late }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::real::SECOND;

    #[test]
    fn time_goes_on_from_where_it_was_at_each_change_and_another_process_sees_that() {
        let (timeline, path) = Timeline::create(None, 10.0, 1.0).unwrap();
        let change = timeline.after(Duration::from_secs(3600));
        timeline.change(change, 400.0);
        let (other, moment) = (Timeline::open(&path).unwrap(), timeline.moment(change));
        let real = other.real_at(moment);
        for (after, expected) in [(-10 * SECOND, -SECOND), (0, 0), (400 * SECOND, SECOND)] {
            assert!((other.virtual_at(real + after) - moment - expected).abs() <= 2, "{after}");
            assert!(other.virtual_at(other.real_at(moment + expected)) >= moment + expected);
        }
        assert!((other.mean_factor(change - 1_000_000, change + 1_000_000) - 205.0).abs() < 0.01);
    }

    #[test]
    fn time_speeds_up_only_once_every_sleeper_has_looked() {
        let (timeline, _) = Timeline::create(None, 10.0, 1.0).unwrap();
        let before = real::now();
        timeline.change(timeline.after(Duration::ZERO), 1.0);
        assert!(timeline.latest(|_| true).real.load(Relaxed) >= before + LEAD.as_nanos() as Nanos);
        assert_eq!(timeline.step(Nanos::MAX), LEAD.as_nanos() as Nanos);
    }

    #[test]
    fn only_timers_from_the_loads_start_on_are_judged() {
        let (timeline, _) = Timeline::create(None, 1.0, 1.0).unwrap();
        let zero = timeline.after(Duration::ZERO);
        timeline.begin(zero, zero + 1);
        let zero = timeline.moment(zero);
        timeline.judge(zero - 1, zero + SECOND);
        [0, 99_000, 100_000, 249_000, 250_000].into_iter().for_each(|late| timeline.judge(zero, zero + late));
        assert_eq!(timeline.timers(), Timers { fired: 5, tardy: 3, late: 1 });
    }
}
