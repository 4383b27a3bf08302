//! Charges each thread for its processor time.
//!
//! Real work takes almost no virtual time, so a thread works first and pays afterwards. Its *cursor* is the virtual moment
//! at which its machine would have got through all that it has done. To *settle* is to move the cursor on by the work since
//! the last time, and to sleep until virtual time has caught up.

use std::{
    cell::Cell,
    sync::atomic::{AtomicI64, Ordering::Relaxed},
};

use rustix::process::{getpid, getpriority_process};

use crate::{LATE, Nanos, PROCESS, Process, ledger::Ledger, real, timeline::TARDY};

/// A thread sleeps only once its cursor is this far ahead, as each sleep costs the host time. The debt stands meanwhile.
const QUANTUM: Nanos = 100_000;
/// A real thread takes about this long to come out of a sleep, which is no processor time.
const WAKING: Nanos = 60_000;
/// A call that took less real time than this did not sleep.
const SHORTEST_SLEEP: Nanos = 50_000;
/// After so much work at a stretch, other threads get their turn on a core, as they do under Linux.
const SLICE: Nanos = 3_000_000;
/// A thread of lower priority gets what others leave, and at least one part in so many of a core.
const YIELDING_PARTS: Nanos = 10;
/// One call in so many that send datagrams is timed.
const SENDS_A_SAMPLE: u32 = 16;

struct Account {
    /// Whether it is charged, if that is not as for the rest of its process.
    is_charged: Cell<Option<bool>>,
    /// The calls that this module makes itself must not settle.
    is_busy: Cell<bool>,
    cursor: Cell<Nanos>,
    /// Its processor time when it last settled, unless nothing was measured then.
    paid: Cell<Option<Nanos>>,
    /// The real time then.
    settled: Cell<Nanos>,
    /// Its ledger, and whether it has a lower priority than its process.
    standing: Cell<Option<(&'static Ledger, bool)>>,
    sends: Cell<u32>,
}

thread_local! {
    // It has no destructor, so it is there for a thread's very last calls.
    static ACCOUNT: Account = const {
        Account {
            is_charged: Cell::new(None),
            is_busy: Cell::new(false),
            cursor: Cell::new(0),
            paid: Cell::new(None),
            settled: Cell::new(0),
            standing: Cell::new(None),
            sends: Cell::new(0),
        }
    };
}

/// Does `work` with this thread's account, if it is charged and is not at such work already.
fn with<T>(work: impl FnOnce(&Account, &Process) -> T) -> Option<T> {
    let process = PROCESS.get()?;
    ACCOUNT.with(|account| {
        if !account.is_charged.get().unwrap_or(process.is_charged) || account.is_busy.replace(true) {
            return None;
        }
        let outcome = work(account, process);
        account.is_busy.set(false);
        Some(outcome)
    })
}

/// The same, for `work` that must be done in any case.
fn around<T, F: FnOnce() -> T>(work: F, wrap: impl FnOnce(&Account, &Process, F) -> T) -> T {
    let mut work = Some(work);
    let wrapped = with(|account, process| work.take().map(|work| wrap(account, process, work)));
    wrapped.flatten().or_else(|| work.map(|work| work())).expect("one of the two has done the work")
}

impl Account {
    fn standing(&self) -> (&'static Ledger, bool) {
        let yields = || getpriority_process(None).ok() > getpriority_process(Some(getpid())).ok();
        self.standing.set(self.standing.get().or_else(|| Some((Ledger::open(), yields()))));
        self.standing.get().expect("it has just been set")
    }

    fn enter(&self, process: &Process, column: impl FnOnce(&Ledger) -> &AtomicI64, nanos: Nanos) {
        if process.timeline.is_loaded(self.cursor.get()) {
            column(self.standing().0).fetch_add(nanos, Relaxed);
        }
    }

    /// What it has used since it last settled is not its own work.
    fn forgive(&self) {
        self.paid.set(self.paid.get().map(|_| real::thread_cpu()));
    }

    fn sleep_until(&self, process: &Process, until: Nanos) {
        while process.timeline.now() < until {
            real::sleep(process.timeline.step(until));
        }
        process.timeline.judge(until, process.timeline.now());
        self.forgive();
    }

    /// Works on the machine's cores from the cursor on, and returns when that is done.
    fn work(&self, process: &Process, mut work: Nanos) -> Nanos {
        let mut at = self.cursor.get();
        let Some(cores) = process.cores else { return at + work };
        // What the others leave is known only once its time has passed.
        while work > QUANTUM && self.standing().1 {
            let (until, sure) = (at + work.min(SLICE), work.min(SLICE) / YIELDING_PARTS);
            cores.book(at, sure);
            self.sleep_until(process, until);
            work -= sure + cores.glean(at..until, until - at - sure);
            at = until;
        }
        while work > SLICE {
            (at, work) = (cores.book(at, SLICE), work - SLICE);
            self.sleep_until(process, at);
        }
        cores.book(at, work)
    }

    fn settle(&self, process: &Process) {
        let (timeline, now) = (process.timeline, process.timeline.now());
        let used = timeline.is_measured(now).then(real::thread_cpu);
        if let Some((paid, used)) = self.paid.replace(used).zip(used) {
            let work = ((used - paid) as f64 * timeline.charge()) as Nanos;
            let done = self.work(process, work);
            self.enter(process, |ledger| &ledger.working, work);
            self.enter(process, |ledger| &ledger.queued, done - self.cursor.get() - work);
            if done - now > QUANTUM {
                self.sleep_until(process, done);
            } else if now - done >= TARDY {
                // The host was slower than the machine that it stands for.
                timeline.judge(done, now);
            }
            // A thread may make up for a sleep that lasted a little too long.
            self.cursor.set(done.max(now - LATE.as_nanos() as Nanos));
        } else {
            self.cursor.set(now);
        }
        self.settled.set(real::now());
    }
}

/// Says whether this thread is charged, and its timers judged.
pub fn set_charged(is_charged: bool) {
    ACCOUNT.with(|account| account.is_charged.set(Some(is_charged)));
}

/// Settles before this thread tells anyone anything, unless too little real time has passed for that to end in a sleep.
pub(crate) fn settle() {
    with(|account, process| {
        let real = real::now();
        let most = ((real - account.settled.get()) as f64 * process.timeline.charge()) as Nanos;
        if account.cursor.get() + most - process.timeline.virtual_at(real) > QUANTUM {
            account.settle(process);
        }
    });
}

/// The virtual moment that this thread has reached, which may be a little ahead of the clock.
pub(crate) fn position(process: &Process) -> Nanos {
    process.timeline.now().max(ACCOUNT.with(|account| account.cursor.get()))
}

/// Settles, and then waits for something, at most `until` a virtual moment. Returns nothing if that came first.
///
/// `attempt` is given the longest real time that it may wait, if there is a limit, and returns nothing when that is over.
pub(crate) fn wait<T>(
    process: &Process,
    until: Option<Nanos>,
    mut attempt: impl FnMut(Option<Nanos>) -> Option<T>,
) -> Option<T> {
    with(Account::settle);
    let (timeline, began) = (process.timeline, real::now());
    let outcome = loop {
        let (outcome, now) = (attempt(until.map(|until| timeline.step(until))), timeline.now());
        if outcome.is_some() {
            break outcome;
        }
        if let Some(until) = until.filter(|&until| until <= now) {
            if until > timeline.virtual_at(began) {
                with(|_, _| timeline.judge(until, now));
            }
            break None;
        }
        with(|account, _| account.forgive());
    };
    with(|account, _| {
        let real = real::now();
        if real - began >= SHORTEST_SLEEP {
            account.cursor.set(account.cursor.get().max(timeline.virtual_at(real) + WAKING));
            account.settled.set(real);
        }
    });
    outcome
}

/// Settles, and has the kernel send datagrams.
pub(crate) fn send<T>(call: impl FnOnce() -> T) -> T {
    settle();
    around(call, |account, process, call| {
        if account.sends.replace(account.sends.get().wrapping_add(1)) % SENDS_A_SAMPLE != 0 {
            return call();
        }
        let (before, outcome, after) = (real::thread_cpu(), call(), real::thread_cpu());
        let all = (after - before) as f64 * f64::from(SENDS_A_SAMPLE) * process.timeline.charge();
        account.enter(process, |ledger| &ledger.sending, all as Nanos);
        outcome
    })
}

/// Does work that is the lab's own, and takes no virtual time.
pub fn uncharged<T>(work: impl FnOnce() -> T) -> T {
    around(work, |account, _, work| {
        let (before, outcome, after) = (real::thread_cpu(), work(), real::thread_cpu());
        account.paid.set(account.paid.get().map(|paid| paid + after - before));
        outcome
    })
}

/// Does work that waits for a disk. A disk is no faster for slow clocks, so that wait takes as long in virtual time.
pub fn on_disk<T>(work: impl FnOnce() -> T) -> T {
    around(work, |account, process, work| {
        account.settle(process);
        // The time in which it has neither run nor waited for one of the host's cores.
        let asleep = || -real::thread_delay().unwrap_or(0) - real::thread_cpu() + real::now();
        let before = asleep();
        account.forgive();
        let outcome = work();
        let (used, waited) = (real::thread_cpu(), (asleep() - before).max(0));
        account.paid.set(account.paid.get().map(|paid| paid + real::thread_cpu() - used));
        account.enter(process, |ledger| &ledger.on_disk, waited);
        account.cursor.set(account.cursor.get() + waited);
        account.settle(process);
        outcome
    })
}
