//! What a node's threads have in common.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock, PoisonError,
        atomic::{
            AtomicBool, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
};

use rankcast_driver::Placement;
use rankcast_protocol::{Input, Note};
use rankcast_topology::{LinkId, Mesh, NodeId};
use rankcast_wire::{Counter, Counters, Event, Lane, LinkHealth, StreamClock, Time};

use crate::{
    alarms::{Alarm, Alarms},
    clock, consumers,
    disk::DiskQueue,
    events::EventLog,
    mailbox::{Mail, Mailbox},
    manager::Watchdog,
    net::Sockets,
    vm_generation::VmGeneration,
};

/// What worker 0 last saw, for handles and metrics.
#[derive(Clone)]
pub(crate) struct View {
    pub(crate) mesh: Mesh,
    pub(crate) links: Vec<(LinkId, bool, LinkHealth)>,
    pub(crate) at: Time,
    /// Whether the topology lists the key that the node uses.
    pub(crate) is_listed: bool,
}

/// The totals of one worker's lanes.
#[derive(Default)]
pub(crate) struct LaneTotals {
    running: BTreeMap<Lane, Counters>,
    ended: Counters,
}

impl LaneTotals {
    pub(crate) fn set(&mut self, lane: Lane, totals: &Counters) {
        self.running.entry(lane).or_default().clone_from(totals);
    }

    pub(crate) fn end(&mut self, lane: Lane) {
        self.running.remove(&lane).inspect(|last| self.ended.merge(last));
    }
}

pub(crate) struct Shared {
    pub(crate) node: NodeId,
    pub(crate) folder: PathBuf,
    pub(crate) placement: Arc<Placement>,
    pub(crate) sockets: Sockets,
    pub(crate) nat: BTreeMap<SocketAddr, SocketAddr>,
    pub(crate) mailboxes: Vec<Arc<Mailbox>>,
    pub(crate) disk: DiskQueue,
    pub(crate) events: EventLog,
    pub(crate) alarms: Mutex<Alarms<Self>>,
    pub(crate) consumers: consumers::Store,
    pub(crate) view: Mutex<View>,
    /// On a source: the clock of the stream that it last wrote.
    pub(crate) stream_clock: Mutex<StreamClock>,
    pub(crate) memos: crate::memos::Memos,
    /// By worker.
    pub(crate) lane_totals: Vec<Mutex<LaneTotals>>,
    /// The runtime's own totals.
    pub(crate) counters: Mutex<Counters>,
    /// Each open call holds a clone, so the count of clones is the count of calls.
    pub(crate) calls: Arc<()>,
    pub(crate) tickets: AtomicU64,
    /// Set once the node is ready.
    pub(crate) watchdog: OnceLock<Watchdog>,
    pub(crate) stopped: AtomicBool,
    /// The machine's when the node started.
    pub(crate) vm_generation: VmGeneration,
    /// Notified once that has ended.
    pub(crate) restored: tokio::sync::Notify,
}

impl Shared {
    pub(crate) fn mailbox(&self, lane: Lane) -> &Mailbox {
        &self.mailboxes[self.placement.worker(lane)]
    }

    pub(crate) fn count(&self, counter: Counter, by: u64) {
        if by > 0 {
            lock(&self.counters).add(counter, by);
        }
    }

    /// Raises one of the runtime's own alarms about a `subject`, and again for as long as its cause `lasts`.
    pub(crate) fn alarm(
        &self,
        kind: &'static str,
        subject: impl ToString,
        detail: String,
        lasts: impl Fn(&Self) -> bool + Send + 'static,
    ) {
        let alarm = Alarm { kind, subject: subject.to_string(), detail, lasts: Box::new(lasts) };
        let new = lock(&self.alarms).raise(alarm, clock::now());
        new.into_iter().for_each(|alarm| self.tell(alarm));
    }

    pub(crate) fn repeat_alarms(&self) {
        let due = lock(&self.alarms).due(self, clock::now());
        due.into_iter().for_each(|alarm| self.tell(alarm));
    }

    /// Logs an alarm, here and at the monitors.
    fn tell(&self, alarm: Event) {
        self.events.event(alarm.clone());
        self.mailbox(Lane::Mesh).post(Mail::Input(Lane::Mesh, Input::Note(Note::Told(alarm))));
    }

    pub(crate) fn totals(&self) -> Counters {
        let mut totals = lock(&self.counters).clone();
        totals.add(Counter::EventsDropped, self.events.dropped());
        for worker in self.lane_totals.iter().map(lock) {
            worker.running.values().chain([&worker.ended]).for_each(|lane| totals.merge(lane));
        }
        totals
    }

    /// A number that the process has not used.
    pub(crate) fn ticket(&self) -> u64 {
        self.tickets.fetch_add(1, Relaxed)
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.stopped.load(SeqCst)
    }

    /// Tells every worker to end.
    pub(crate) fn stop(&self) {
        self.stopped.store(true, SeqCst);
        self.mailboxes.iter().for_each(|mailbox| mailbox.ring());
    }
}

/// A panic stops the whole node, so nothing need be done about a poisoned lock.
pub(crate) fn lock<T: ?Sized>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
