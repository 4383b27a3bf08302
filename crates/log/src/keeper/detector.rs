//! A keeper's failure detector for the source that holds its fence. It bears only on availability.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::NodeId;
use rankcast_wire::Time;

use crate::group::{BEAT, Group, SILENCE};

/// The second half of the timeout is counted in rounds, so that a stall of the keeper itself, after which the writer's
/// word may still lie unread, counts as only one.
const ROUNDS: u32 = 3;
/// A source greets twice in [`SILENCE`], and one greeting may be lost.
const GREETED_FOR: Duration = SILENCE.saturating_add(BEAT).saturating_add(BEAT);

#[derive(Clone, Copy)]
enum Holder {
    /// It was last heard at this time.
    Heard(Time),
    /// So many rounds are left, and the present one ends at `until`.
    Missed {
        left: u32,
        until: Time,
    },
    Silent,
    /// It has said that another source would do better.
    Unfit,
}

pub struct Detector {
    holder: Holder,
    /// When the holder last stopped being silent or unfit.
    returned: Option<Time>,
    greeted: BTreeMap<NodeId, Time>,
}

impl Detector {
    pub fn new(now: Time) -> Self {
        Self { holder: Holder::Heard(now), returned: None, greeted: BTreeMap::new() }
    }

    /// The fence has a new holder, or a new epoch.
    pub fn restart(&mut self, now: Time) {
        (self.holder, self.returned) = (Holder::Heard(now), None);
    }

    /// Takes a claim, an entry or a mark from the holder.
    pub fn hear(&mut self, now: Time) {
        if !matches!(self.holder, Holder::Unfit) {
            self.keep_alive(true, now);
        }
    }

    pub fn keep_alive(&mut self, is_fit: bool, now: Time) {
        if self.is_vacant() {
            self.returned = Some(now);
        }
        self.holder = if is_fit { Holder::Heard(now) } else { Holder::Unfit };
    }

    pub fn greet(&mut self, source: NodeId, group: &Group, now: Time) {
        self.greeted.retain(|source, _| group.stream.sources.contains(source));
        self.greeted.insert(source, now);
    }

    /// Whether the log wants another writer.
    pub fn is_vacant(&self) -> bool {
        matches!(self.holder, Holder::Silent | Holder::Unfit)
    }

    /// Whether to tell a source so. One that is not heard here could not win, and would keep others from winning.
    pub fn invites(&self, source: NodeId, now: Time) -> bool {
        self.is_vacant() && self.hears(source, now)
    }

    pub fn hears(&self, source: NodeId, now: Time) -> bool {
        self.greeted.get(&source).is_some_and(|&at| now.since(at) < GREETED_FOR)
    }

    /// Whether to grant a standby's own claim. One that crosses the holder's return is granted too: another keeper may
    /// have done so, which ends the holder's epoch anyway.
    pub fn admits(&self, source: NodeId, group: &Group, now: Time) -> bool {
        self.is_vacant()
            || self.returned.is_some_and(|at| now.since(at) < group.round_trip(source) + BEAT / 2)
    }

    pub fn deadline(&self, holder: Option<NodeId>, group: &Group) -> Option<Time> {
        match self.holder {
            _ if !group.replaces(holder) => None,
            Holder::Heard(at) => Some(at + group.failure_timeout(holder) / 2),
            Holder::Missed { until, .. } => Some(until),
            Holder::Silent | Holder::Unfit => None,
        }
    }

    /// To be called at the deadline.
    pub fn expire(&mut self, holder: Option<NodeId>, group: &Group, now: Time) {
        let until = now + group.failure_timeout(holder) / (2 * ROUNDS);
        self.holder = match self.holder {
            Holder::Heard(_) => Holder::Missed { left: ROUNDS, until },
            Holder::Missed { left: 1, .. } => Holder::Silent,
            Holder::Missed { left, .. } => Holder::Missed { left: left - 1, until },
            vacant => vacant,
        };
    }
}
