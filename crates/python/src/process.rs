//! What each process has of its own. A forked child inherits no thread, and may inherit any lock held.

use std::{
    io,
    ops::Deref,
    sync::{
        Mutex, MutexGuard, OnceLock, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

/// A program that never waits takes no warnings, so later ones are dropped.
const MOST_WARNINGS: usize = 256;

pub(crate) struct Process {
    id: u32,
    /// Its one thread serves every connection.
    pub runtime: Runtime,
    warnings: Mutex<Vec<String>>,
    has_warned: AtomicBool,
    /// In a forked child, the child's. This one is then never used or dropped.
    child: OnceLock<Box<Process>>,
}

static FIRST: OnceLock<Box<Process>> = OnceLock::new();

impl Process {
    /// This one, which starts at its first use.
    pub fn current() -> io::Result<&'static Self> {
        let latest = Self::latest();
        if let Some(process) = latest.filter(|process| process.is_current()) {
            return Ok(process);
        }
        if latest.is_none() {
            let log = tracing_subscriber::fmt().with_max_level(tracing::Level::WARN).with_writer(|| Warnings);
            // Only a second import finds one set.
            let _ = log.without_time().with_level(false).with_target(false).try_init();
        }
        let runtime =
            Builder::new_multi_thread().worker_threads(1).thread_name("rankcast").enable_all().build()?;
        let process = Self {
            id: std::process::id(),
            runtime,
            warnings: Mutex::default(),
            has_warned: false.into(),
            child: OnceLock::new(),
        };
        Ok(latest.map_or(&FIRST, |parent| &parent.child).get_or_init(|| Box::new(process)))
    }

    fn latest() -> Option<&'static Self> {
        std::iter::successors(FIRST.get(), |process| process.child.get()).last().map(Box::as_ref)
    }

    pub fn is_current(&self) -> bool {
        self.id == std::process::id()
    }

    /// Whether there has been a warning since this was last asked.
    pub fn has_warned(&self) -> bool {
        self.has_warned.swap(false, Relaxed)
    }
}

/// Takes what the client logs, an event at each write.
struct Warnings;

impl io::Write for Warnings {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if let Some(process) = Process::latest() {
            let mut warnings = lock(&process.warnings);
            warnings.push(String::from_utf8_lossy(line).trim().into());
            warnings.truncate(MOST_WARNINGS);
            process.has_warned.store(true, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// What the client has logged since the last call.
#[pyfunction]
pub(crate) fn take_warnings() -> PyResult<Vec<String>> {
    Ok(std::mem::take(&mut *lock(&Process::current()?.warnings)))
}

/// A value that only its own process drops. A child's drop would take locks, and unregister the parent's sockets.
pub(crate) struct Owned<T> {
    pub process: &'static Process,
    value: Option<T>,
}

impl<T> Owned<T> {
    pub fn new(value: T) -> io::Result<Self> {
        Ok(Self { process: Process::current()?, value: Some(value) })
    }
}

impl<T> Deref for Owned<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value.as_ref().expect("only the drop takes it")
    }
}

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        if !self.process.is_current() {
            std::mem::forget(self.value.take());
        }
    }
}

/// Make or drop no Python object under this lock: either may run a finalizer, which may call in again.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
