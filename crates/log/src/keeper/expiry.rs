//! When a keeper lets batches go. Three marks pass over each batch in turn:
//!
//! - `due`, which the writer moves after the retention time. The batch leaves the index for the archive.
//! - The keeper's own `floor`, which rises as far as `due` when it needs room. The batch leaves its disk.
//! - `oldest`, which receivers hear. The writer moves it after `keep_s`, and a keeper once no keeper
//!   [holds](super::holdings) the batch.

use std::{collections::VecDeque, time::Duration};

use rankcast_topology::{NodeId, usable_room};
use rankcast_wire::{Epoch, Outbox, Seq, Time};

use super::replica::Replica;
use crate::{
    epoch::era,
    group::{BEAT, Group, SILENCE},
    message::Bequest,
};

/// Expired batches are served for this much longer, so that a receiver that is fetching the oldest
/// does not race their removal for ever.
const LINGER: Duration = Duration::from_secs(3);
/// A disk that was full may have a quota that its free room does not show. So it is refilled only after a wait, which
/// doubles whenever that has filled it again.
const LEAST_WAIT: Duration = Duration::from_secs(2);
const MOST_WAIT: Duration = Duration::from_secs(3600);

/// A keeper's marks beside `oldest`.
pub struct Retention {
    /// The retention time has passed for all below this number.
    pub due: Seq,
    /// All below this number has expired, or this keeper has no room for it.
    pub floor: Seq,
    /// The highest that `floor` has been in this run.
    pub highest_floor: Seq,
    /// `floor` at recent beats, and when what is below it goes.
    lingering: VecDeque<(Time, Seq)>,
    /// The rank of its bequest at the last beat.
    aged: Option<(Epoch, Time)>,
    /// When its disk was last full, unless it has been refilled since, and how long it then waits.
    filled: Option<Time>,
    wait: Duration,
}

impl Retention {
    /// For a keeper that starts with this mark, and knows all below `due` to be due.
    pub fn new(oldest: Seq, due: Seq, now: Time) -> Self {
        // A keeper that keeps restarting would otherwise never see the end of a wait.
        let lingering = [(now, oldest)].into();
        Self {
            due: oldest.max(due),
            floor: oldest,
            highest_floor: oldest,
            lingering,
            aged: None,
            filled: None,
            wait: LEAST_WAIT,
        }
    }

    /// Lowers the floor again if the disk has ample room, so that the keeper copies what it let go.
    fn note_room(&mut self, is_ample: bool, now: Time) {
        if is_ample && self.filled.is_none_or(|at| now.since(at) >= self.wait) {
            self.floor = 0;
            if self.filled.take().is_some() {
                self.wait = (2 * self.wait).min(MOST_WAIT);
            }
        }
    }

    /// Has the next beat forget what is below `oldest`, without letting it linger.
    pub fn forget_soon(&mut self, oldest: Seq, now: Time) {
        self.lingering.push_front((now, oldest));
    }
}

impl Replica {
    /// Moves the marks, and forgets what they have passed. It is called at each beat.
    pub fn expire(&mut self, group: &mut Group, out: &mut Outbox) {
        let now = out.now;
        self.age(group, out);
        // An order for numbers that the log has yet to reach is a mistake, and stops the writer.
        let ordered = group.mesh.expire_before(group.id);
        if ordered <= self.store.index().at(self.commit).1 {
            self.oldest = self.oldest.max(ordered);
        }
        let due = self.retention.due.max(self.oldest);
        self.store.due = due;
        // Damage sends batches to the archive before they are due, even where no others are kept there.
        let keeps = group.keeps_due_batches() || due < self.store.index().base().next;
        let bound = self.bound(group);
        let shed = self.store.shed.take().inspect(|_| self.retention.filled = Some(now));
        let floor = if keeps && !self.store.is_full() {
            if !self.store.is_failing() {
                let last_due = self.store.index().before(due).min(self.commit);
                self.store.archive_up_to(last_due);
                // Only the archive can do without one entry, and an idle stream may be long in moving it there.
                if self.catch_up.has_damage_in(self.store.index().base().at.index + 1..last_due + 1) {
                    self.store.archive_damage(last_due);
                }
                self.retention.note_room(self.store.bytes() < bound / 2, now);
            }
            self.store.floor_within(bound).max(shed.unwrap_or(0)).min(due)
        } else {
            due
        };
        (self.retention.due, self.retention.floor) = (due, floor.max(self.retention.floor).max(self.oldest));
        self.retention.highest_floor = self.retention.highest_floor.max(self.retention.floor);
        if keeps {
            self.take_stock(bound, group, out);
        } else {
            // The writer may have a later version, with a longer `keep_s`. So beside one, only a full disk expires anything.
            let expired = if self.fencing.has_writer(now) { self.store.freed().min(due) } else { due };
            (self.oldest, self.stock.own) = (self.oldest.max(expired), None);
        }

        self.retention.lingering.push_back((now + LINGER, self.retention.floor));
        while let Some((_, floor)) = self.retention.lingering.pop_front_if(|(until, _)| *until <= now) {
            self.store.forget_below(floor.min(self.retention.floor), self.commit, out);
        }
        self.store.reclaim(keeps, out);
    }

    /// To be called before it says anything. A keeper that names no holdings passes for one that holds all.
    pub fn take_first_stock(&mut self, group: &mut Group, out: &mut Outbox) {
        if group.keeps_due_batches() {
            self.take_stock(self.bound(group), group, out);
        }
    }

    /// Expiry needs a writer, and a new writer needs a majority to write. So a keeper whose full disk is what
    /// keeps a majority from forming runs the clock itself, for each beat in which nobody else has moved it.
    fn age(&mut self, group: &Group, out: &mut Outbox) {
        let rank = |replica: &Self| replica.store.bequest().map(Bequest::rank);
        if self.blocks_majority(group, out.now) && self.is_served(group, out.now) {
            self.store.tally(BEAT, out);
            if rank(self) == self.retention.aged {
                let due = self.store.age(BEAT, group.mesh.retention).unwrap_or(0);
                self.retention.due = self.retention.due.max(due);
                if !group.keeps_due_batches() {
                    self.oldest = self.oldest.max(self.retention.due);
                }
            }
        }
        self.retention.aged = rank(self);
    }

    /// The bytes beyond which the floor rises. The log goes on growing for some seconds after that: by what the
    /// stream sends, for which `keep_mb` allows, or at worst by what it declares. The disk spares a quarter for that.
    fn bound(&self, group: &Group) -> u64 {
        let late = group.stream.late_bytes();
        let growth = late.min(self.store.indexed_bytes() / 4);
        let asked = group.mesh.keep_bytes(group.id).saturating_sub(growth);
        let room = self.store.room().map_or(u64::MAX, usable_room);
        asked.min(room.saturating_sub(late.min(room / 4).max(growth)))
    }

    /// Whether a majority is there to serve batches, and one of them has all that this keeper knows to be committed.
    fn is_served(&self, group: &Group, now: Time) -> bool {
        let serves = |peer: &NodeId| self.serving.get(peer).is_some_and(|&at| now.since(at) < SILENCE);
        let tip = |peer| self.peers.get(&peer).map(|peer| peer.state.tip).unwrap_or_default();
        let own = (!self.cannot_serve()).then(|| self.store.index().tip());
        let tips = Vec::from_iter(group.peers().filter(serves).map(tip).chain(own));
        let committed = self.peers.values().map(|peer| peer.state.commit).fold(self.marked.0, Ord::max);
        // An order gives up what the others held.
        let is_held = era(committed.epoch) < group.stream.era || tips.iter().any(|&tip| tip >= committed);
        is_held
            && self
                .is_majority(group, |keeper| if keeper == group.me { own.is_some() } else { serves(&keeper) })
    }

    /// Whether the keepers that pass `test` are a majority, under the best charter that it has heard of.
    pub fn is_majority(&self, group: &Group, test: impl Fn(NodeId) -> bool) -> bool {
        group.majority(self.peers.values().map(|peer| &peer.vote).chain([&self.vote()])).passes(test)
    }

    /// Whether it cannot write, and its peers are no quorum without it.
    fn blocks_majority(&self, group: &Group, now: Time) -> bool {
        let votes = || self.votes(group, now);
        self.store.is_failing() && group.roll(&votes()).decide(&votes()).is_none()
    }
}
