//! How each subscription stands for its reader: as its lane said last, but silent once its lease has ended.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_topology::NodeId;
use rankcast_wire::api::StreamState;

use crate::records::Micros;

/// A receiver, a stream's place in the scenario, and a reader's number.
pub type Reader = (NodeId, usize, usize);

#[derive(Default)]
struct LeasedState {
    reported: Option<StreamState>,
    told: Option<StreamState>,
    lease: Micros,
}

#[derive(Default)]
pub struct ReaderStates {
    all: BTreeMap<Reader, LeasedState>,
    /// When to look at each again.
    due: BTreeSet<(Micros, Reader)>,
}

impl ReaderStates {
    /// A new subscription has been told nothing.
    pub fn begin(&mut self, reader: Reader) {
        self.all.entry(reader).and_modify(|leased| (leased.reported, leased.told) = (None, None));
    }

    pub fn report(&mut self, now: Micros, reader: Reader, state: StreamState) {
        self.all.entry(reader).or_default().reported = Some(state);
        self.due.insert((now, reader));
    }

    pub fn renew(&mut self, now: Micros, reader: Reader, lease: Micros) {
        self.all.entry(reader).or_default().lease = lease;
        self.due.extend([(now, reader), (lease, reader)]);
    }

    /// When there may next be news.
    pub fn deadline(&self) -> Option<Micros> {
        self.due.first().map(|&(at, _)| at)
    }

    /// The next state that a reader has not been told of.
    pub fn news(&mut self, now: Micros) -> Option<(Reader, StreamState)> {
        while self.deadline()? <= now {
            let (_, reader) = self.due.pop_first()?;
            let Some(LeasedState { reported: Some(reported), told, lease }) = self.all.get_mut(&reader)
            else {
                continue;
            };
            let state = if now < *lease { *reported } else { StreamState::Silent };
            if told.replace(state) != Some(state) {
                return Some((reader, state));
            }
        }
        None
    }
}
