//! A source's keys for its receivers' letters.

use std::{collections::HashMap, time::Duration};

use rankcast_topology::{NodeId, StreamId};
use rankcast_wire::{Identity, Time};

use crate::message::LetterKey;

/// Keys are worked out ahead, under a millisecond's worth at a time. The first letters of 900 receivers would otherwise
/// stall the stream for 45 ms.
const AT_A_TIME: usize = 16;
const PAUSE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Keys {
    known: HashMap<NodeId, LetterKey>,
    unknown: Vec<NodeId>,
    resumes: Time,
}

impl Keys {
    pub fn set_mesh(&mut self, me: &Identity, stream: StreamId) {
        self.known.retain(|&node, key| me.mesh.receiver_key(stream, node) == Some(key.far));
        let is_wanted = |node: &NodeId| !self.known.contains_key(node);
        self.unknown = me.mesh.receivers(stream).filter(is_wanted).collect();
    }

    pub fn get(&mut self, me: &Identity, stream: StreamId, node: NodeId) -> Option<&LetterKey> {
        use std::collections::hash_map::Entry;
        Some(match self.known.entry(node) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                place.insert(LetterKey::new(me, stream, me.mesh.receiver_key(stream, node)?)?)
            }
        })
    }

    /// It rides on the lane's other inputs.
    pub fn work_ahead(&mut self, me: &Identity, stream: StreamId, now: Time) {
        if !self.unknown.is_empty() && now >= self.resumes {
            self.resumes = now + PAUSE;
            for node in self.unknown.split_off(self.unknown.len().saturating_sub(AT_A_TIME)) {
                self.get(me, stream, node);
            }
        }
    }
}
