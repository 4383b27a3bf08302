//! An entry that a keeper may still need, and the two forms in which it travels.

use bytes::Bytes;
use rankcast_wire::{Flight, History, Seq, Time, encode};

use crate::{
    entry::{Entry, Record, frame_start},
    epoch::Position,
    group::Group,
    message::Message,
    pieces,
};

/// The history up to an entry.
#[derive(Clone, Copy, Default)]
pub struct Histories {
    /// As keepers know it. See [`crate::entry::salt`].
    pub entries: History,
    /// As subscribers know it.
    pub flights: History,
}

pub struct Held {
    at: Position,
    /// Its frame, end to end. The batches are not copied.
    parts: Vec<Bytes>,
    message: Option<Bytes>,
    pieces: Option<Vec<Bytes>>,
    /// The bytes of this epoch's entries before it.
    pub start: u64,
    /// The number after its last batch.
    pub next: Seq,
    pub histories: Histories,
    /// Taken when it commits.
    flight: Option<Flight>,
    pub committed: Option<Time>,
}

impl Held {
    pub fn new(entry: Entry, flight: Option<Flight>, start: u64, next: Seq, histories: Histories) -> Self {
        let at = entry.at;
        let mut parts =
            [flight.as_ref().map_or(&[][..], Flight::payloads), &[encode(&entry.lineage)]].concat();
        parts.insert(0, frame_start(&Record::Entry(entry), &parts));
        Self { at, parts, message: None, pieces: None, start, next, histories, flight, committed: None }
    }

    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.len() as u64).sum()
    }

    /// Whether it is a flight that a commit waits for. Others go as messages, which yield to congestion.
    pub fn is_urgent(&self) -> bool {
        self.flight.is_some()
    }

    /// Its flight, until that commits.
    pub fn flight(&self) -> Option<&Flight> {
        self.flight.as_ref()
    }

    /// Returns its flight, if it is one.
    pub fn commit(&mut self, now: Time) -> Option<Flight> {
        (self.committed, self.pieces, self.message) = (Some(now), None, None);
        self.flight.take()
    }

    pub fn message(&mut self) -> Bytes {
        let join = || [&[Message::Append.to_vec().into()], &self.parts[..]].concat().concat().into();
        // Only until it commits is it likely to go to several keepers.
        if self.committed.is_some() { join() } else { self.message.get_or_insert_with(join).clone() }
    }

    /// Its frames, cut once for all keepers.
    pub fn pieces(&mut self, group: &Group) -> Vec<Bytes> {
        let cut = || {
            let links =
                group.members.iter().filter_map(|&keeper| group.mesh.links.get(&group.link_to(keeper)?));
            pieces::cut(self.at, &self.parts, links)
        };
        self.pieces.get_or_insert_with(cut).clone()
    }
}
