//! The flights that a node is working on, with their timers, within bounds.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_wire::{Counter, Outbox, Time};

use crate::gate::FlightId;

/// How long past its planned wait a flight stays open, for stragglers and repairs.
const LINGER: Duration = Duration::from_millis(500);
/// Lapsed flights wait this long for the next one to sweep them out, so that a sparse stream needs no timer.
const SWEEP: Duration = Duration::from_secs(1);
const MAX_FLIGHTS: usize = 2048;

/// One flight's state.
pub trait InFlight {
    /// Whether nothing that may still come is of use. It is then dropped at once, while its memory is in the cache.
    fn is_over(&self) -> bool;
    /// When it next has something to do.
    fn due(&self) -> Option<Time>;
    /// The packets and evidence that it holds.
    fn held_bytes(&self) -> usize;
}

#[derive(Debug)]
struct Entry<T> {
    state: T,
    lapses: Time,
    due: Option<Time>,
    held_bytes: usize,
}

/// Open flights, oldest first.
#[derive(Debug)]
pub struct Flights<T> {
    open: BTreeMap<FlightId, Entry<T>>,
    timers: BTreeSet<(Time, FlightId)>,
    held_bytes: usize,
    max_bytes: usize,
}

impl<T: InFlight> Flights<T> {
    pub fn new(max_bytes: usize) -> Self {
        Self { open: BTreeMap::new(), timers: BTreeSet::new(), held_bytes: 0, max_bytes }
    }

    /// Adds a flight whose planned wait ends at `waited`.
    pub fn insert(&mut self, id: FlightId, state: T, waited: Time) {
        self.open.insert(id, Entry { state, lapses: waited + LINGER, due: None, held_bytes: 0 });
    }

    pub fn contains(&self, id: FlightId) -> bool {
        self.open.contains_key(&id)
    }

    /// Works on a flight, unless it has been dropped.
    pub fn update(&mut self, id: FlightId, work: impl FnOnce(&mut T)) {
        let Some(entry) = self.open.get_mut(&id) else { return };
        work(&mut entry.state);
        let (due, held_bytes) = (entry.state.due(), entry.state.held_bytes());
        if due != entry.due {
            entry.due.inspect(|&old| _ = self.timers.remove(&(old, id)));
            self.timers.extend(due.map(|due| (due, id)));
        }
        self.held_bytes = self.held_bytes - entry.held_bytes + held_bytes;
        (entry.due, entry.held_bytes) = (due, held_bytes);
        if entry.state.is_over() {
            debug_assert_eq!((due, held_bytes), (None, 0));
            self.open.remove(&id);
        }
    }

    /// Works on every flight that `wanted` picks.
    pub fn update_where(&mut self, wanted: impl Fn(&T) -> bool, mut work: impl FnMut(&mut T)) {
        let ids = self.open.iter().filter(|(_, entry)| wanted(&entry.state)).map(|(&id, _)| id);
        ids.collect::<Vec<_>>().into_iter().for_each(|id| self.update(id, &mut work));
    }

    /// Works on every flight that is due.
    pub fn update_due(&mut self, now: Time, mut work: impl FnMut(&mut T)) {
        let ids = self.timers.iter().take_while(|(due, _)| *due <= now).map(|&(_, id)| id);
        ids.collect::<Vec<_>>().into_iter().for_each(|id| self.update(id, &mut work));
    }

    /// Takes out the oldest flight, if it has lapsed or the flights are over their bounds. One that
    /// still has work to do never lapses, so a pause loses nothing.
    pub fn pop_spent(&mut self, out: &mut Outbox) -> Option<T> {
        let crowded = self.open.len() > MAX_FLIGHTS || self.held_bytes > self.max_bytes;
        let lapsed = |entry: &Entry<T>| entry.lapses <= out.now && entry.due.is_none();
        let (id, entry) =
            self.open.first_entry().filter(|oldest| crowded || lapsed(oldest.get()))?.remove_entry();
        self.held_bytes -= entry.held_bytes;
        if let Some(due) = entry.due {
            self.timers.remove(&(due, id));
            out.count(Counter::FlightsShed, 1);
        }
        Some(entry.state)
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn deadline(&self) -> Option<Time> {
        let idle = self.open.values().next().filter(|oldest| oldest.due.is_none());
        let timer = self.timers.first().map(|&(due, _)| due);
        rankcast_wire::earliest([timer, idle.map(|oldest| oldest.lapses + SWEEP)])
    }
}
