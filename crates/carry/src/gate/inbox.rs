//! The parcels that are coming over one link, within that link's quota.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rankcast_plan::TopUps;
use rankcast_topology::Hash;
use rankcast_wire::{Budget, Counter, Outbox, Time, earliest};

use super::{FlightId, unread::Unread};
use crate::{
    format::{Packet, Preview, Unpacker},
    generations::Generations,
    top_up::Asking,
};

/// How long a parcel's frames may take to come, or wait for their plan.
const PATIENCE: Duration = TopUps::LIFETIME;
const MAX_PARCELS: usize = 2048;
/// For frames that cannot be used yet: those that lack their label, plan or parity.
const MAX_HELD_BYTES: usize = 8 << 20;

/// One parcel.
#[derive(Debug, Default)]
pub struct Slot {
    pub serial: u32,
    pub unpacker: Unpacker,
    pub state: State,
}

impl Slot {
    /// Whether a top-up could bring it anything of use.
    pub fn is_lacking(&self) -> bool {
        match &self.state {
            State::Unlabelled | State::Previewed(_) | State::AwaitingPlan => true,
            State::Placed(place) => !place.awaited().is_empty(),
            State::Refused => false,
        }
    }

    /// Whether its last packet has come.
    pub fn is_over(&self) -> bool {
        matches!(&self.state, State::Placed(place) if place.sent() == place.generations)
    }
}

#[derive(Debug, Default)]
pub enum State {
    #[default]
    Unlabelled,
    /// A preview's label has come, and no manifest. If the label was accepted, these are its flight and feed.
    Previewed(Option<(FlightId, usize)>),
    AwaitingPlan,
    Placed(Place),
    Refused,
}

/// Where a parcel belongs, and how much of it has come.
#[derive(Debug)]
pub struct Place {
    pub flight: FlightId,
    pub header: Hash,
    pub feed: usize,
    pub generations: Generations,
    /// The generations that count toward the link's tally once enough of them has come.
    pub untallied: Generations,
    /// Whether it began to come late.
    pub late: bool,
    /// Whether its feed has top-ups.
    pub top_ups: bool,
    pub slice_len: usize,
    pub slice_end: usize,
    /// The generations below this one have been sent in full.
    pub passed: usize,
    pub counts: [u8; Generations::MOST as usize],
}

impl Place {
    /// Counts packets. Returns the generations of which no more will come, and those that now
    /// count as having come.
    pub fn count(&mut self, packets: &[Packet]) -> (Generations, Generations) {
        for packet in packets {
            let generation = usize::from(packet.generation);
            self.counts[generation] += 1;
            self.passed =
                self.passed.max(generation + usize::from(usize::from(packet.index) + 1 == self.slice_end));
        }
        let enough =
            |&generation: &u8| 2 * usize::from(self.counts[usize::from(generation)]) >= self.slice_len;
        let came: Generations = self.untallied.iter().filter(enough).collect();
        self.untallied = self.untallied & !came;
        (self.sent() & !self.awaited(), came)
    }

    fn sent(&self) -> Generations {
        self.generations & Generations::below(self.passed)
    }

    /// The generations that top-ups are to complete.
    fn awaited(&self) -> Generations {
        let lacks = |&generation: &u8| usize::from(self.counts[usize::from(generation)]) < self.slice_len;
        if self.top_ups { self.generations.iter().filter(lacks).collect() } else { Generations::NONE }
    }
}

#[derive(Debug)]
pub struct Inbox {
    slots: BTreeMap<u32, Box<Slot>>,
    arrivals: VecDeque<(Time, u32)>,
    held_bytes: usize,
    /// Its part of the node's declared memory.
    pub allowance: usize,
    pub asking: Asking,
    /// Headers that may still fail their check. It keeps forgeries from using up the core.
    pub forgeries: Budget,
    /// Stale headers that may still be checked: a flight for each batch at full rate, in a tenth of a core.
    pub stale: Budget,
    /// Times that the caller may be told of a missing plan.
    pub reminders: Budget,
    pub unread: Unread,
}

impl Default for Inbox {
    fn default() -> Self {
        Self {
            slots: BTreeMap::new(),
            arrivals: VecDeque::new(),
            held_bytes: 0,
            allowance: usize::MAX,
            asking: Asking::default(),
            forgeries: Budget::new(100.0, 16),
            stale: Budget::new(2000.0, 2000),
            reminders: Budget::new(20.0, 2),
            unread: Unread::default(),
        }
    }
}

impl Inbox {
    /// Takes a parcel out to work on, or starts one. [`Inbox::put_back`] must follow.
    pub fn take(&mut self, serial: u32, now: Time) -> Box<Slot> {
        let slot = self.slots.remove(&serial).unwrap_or_else(|| {
            self.arrivals.push_back((now, serial));
            Box::new(Slot { serial, ..Slot::default() })
        });
        self.held_bytes -= slot.unpacker.held_bytes();
        slot
    }

    pub fn put_back(&mut self, slot: Box<Slot>, out: &mut Outbox) {
        self.held_bytes += slot.unpacker.held_bytes();
        if !slot.is_lacking() {
            self.asking.forget(slot.serial);
        } else if slot.is_over() {
            self.asking.end(slot.serial);
        }
        self.slots.insert(slot.serial, slot);
        self.sweep(out);
    }

    pub fn preview(&self, serial: u32) -> Option<&Preview> {
        self.slots.get(&serial)?.unpacker.preview()
    }

    pub fn awaiting_plan(&self) -> Vec<u32> {
        let waits = |serial: &u32| {
            self.slots.get(serial).is_some_and(|slot| matches!(slot.state, State::AwaitingPlan))
        };
        self.arrivals.iter().map(|&(_, serial)| serial).filter(waits).collect()
    }

    pub fn sweep(&mut self, out: &mut Outbox) {
        while let Some((_, serial)) = {
            let crowded =
                self.arrivals.len() > MAX_PARCELS || self.held_bytes > MAX_HELD_BYTES.min(self.allowance);
            self.arrivals.pop_front_if(|(came, _)| crowded || out.now.since(*came) >= PATIENCE)
        } {
            let Some(slot) = self.slots.remove(&serial) else { continue };
            self.held_bytes -= slot.unpacker.held_bytes();
            self.asking.forget(serial);
            if matches!(slot.state, State::Unlabelled | State::Previewed(_) | State::AwaitingPlan) {
                out.count(Counter::ParcelsDropped, 1);
            }
            if matches!(slot.state, State::AwaitingPlan) {
                self.unread.keep_refused(slot.unpacker, out);
            }
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// When to ask for a top-up, or let go of frames that will never be used.
    pub fn deadline(&self) -> Option<Time> {
        let stale = self.arrivals.back().filter(|_| self.held_bytes > 0).map(|&(came, _)| came + PATIENCE);
        earliest([stale, self.asking.deadline()])
    }
}
