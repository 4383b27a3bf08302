//! Where a process's virtual time has gone while the load ran.

use std::{
    fs,
    sync::{
        Mutex,
        atomic::{AtomicI64, AtomicU64, Ordering::Relaxed},
    },
};

use serde::{Deserialize, Serialize};

use crate::PROCESS;

/// One thread's nanoseconds.
#[derive(Default)]
pub(crate) struct Ledger {
    name: String,
    pub working: AtomicI64,
    pub sending: AtomicI64,
    pub queued: AtomicI64,
    pub on_disk: AtomicI64,
}

static LEDGERS: Mutex<Vec<&Ledger>> = Mutex::new(Vec::new());
pub(crate) static SENT_BYTES: AtomicU64 = AtomicU64::new(0);
pub(crate) static RECEIVED_BYTES: AtomicU64 = AtomicU64::new(0);
/// Summed over every byte received, in microseconds: its wait for the card, and then for a thread to read it.
pub(crate) static WAITS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

impl Ledger {
    /// A ledger for this thread, which outlives it.
    pub fn open() -> &'static Self {
        let name = fs::read_to_string("/proc/thread-self/comm").unwrap_or_default().trim().into();
        let ledger = Box::leak(Box::new(Self { name, ..Self::default() }));
        LEDGERS.lock().expect("no holder panics").push(ledger);
        ledger
    }
}

/// What a process has used while the load ran.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spent {
    /// How much of the load that covers.
    pub span_us: u64,
    /// Each thread that has been charged.
    pub threads: Vec<ThreadTime>,
    /// Its datagrams, with IPv4's and UDP's headers.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// How long a byte that it received took to pass its card, on average.
    pub card_wait_us: u64,
    /// How long it then lay in a socket.
    pub socket_wait_us: u64,
}

/// One thread's virtual time. For the rest it had nothing to do, or waited for another thread's lock.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ThreadTime {
    pub name: String,
    /// On a core.
    pub working_us: u64,
    /// The part of that in the kernel's sending of datagrams, by a sample.
    pub sending_us: u64,
    /// Waiting for one of its machine's cores.
    pub queued_us: u64,
    /// Waiting for a disk.
    pub disk_us: u64,
}

/// What this process has used so far.
pub fn spent() -> Spent {
    let micros = |nanos: &AtomicI64| nanos.load(Relaxed) as u64 / 1000;
    let thread = |ledger: &&Ledger| ThreadTime {
        name: ledger.name.clone(),
        working_us: micros(&ledger.working),
        sending_us: micros(&ledger.sending),
        queued_us: micros(&ledger.queued),
        disk_us: micros(&ledger.on_disk),
    };
    let [card_wait_us, socket_wait_us] =
        WAITS.each_ref().map(|sum| sum.load(Relaxed) / RECEIVED_BYTES.load(Relaxed).max(1));
    Spent {
        card_wait_us,
        socket_wait_us,
        span_us: PROCESS.get().map_or(0, |process| process.timeline.loaded_since(process.joined)) as u64
            / 1000,
        threads: LEDGERS.lock().expect("no holder panics").iter().map(thread).collect(),
        sent_bytes: SENT_BYTES.load(Relaxed),
        received_bytes: RECEIVED_BYTES.load(Relaxed),
    }
}
