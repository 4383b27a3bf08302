//! When a keeper lets batches go. Three marks pass over each batch in turn:
//!
//! - `due`, which the writer moves after the retention time. The batch leaves the index for the archive.
//! - The keeper's own `floor`, which rises as far as `due` when it needs room. The batch leaves its disk.
//! - `oldest`, which receivers hear. The writer moves it after `keep_s`, and a keeper once every floor has passed.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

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
/// What only a silent peer holds is given up after this long, which covers a restart.
const ABSENCE: Duration = Duration::from_secs(10);

/// A keeper's marks beside `oldest`.
pub struct Retention {
    /// The retention time has passed for all below this number.
    pub due: Seq,
    /// This keeper lacks all below this number, or is about to.
    pub floor: Seq,
    /// The same, as each peer last said.
    pub floors: BTreeMap<NodeId, Seq>,
    /// `floor` at recent beats, and when what is below it goes.
    lingering: VecDeque<(Time, Seq)>,
    /// The rank of its bequest at the last beat.
    aged: Option<(Epoch, Time)>,
    started: Time,
}

impl Retention {
    /// For a keeper that starts with this mark, and an index that begins at `base`.
    pub fn new(oldest: Seq, base: Seq, now: Time) -> Self {
        // A keeper that keeps restarting would otherwise never see the end of a wait.
        let lingering = [(now, oldest)].into();
        Self {
            due: oldest.max(base),
            floor: oldest,
            floors: BTreeMap::new(),
            lingering,
            aged: None,
            started: now,
        }
    }

    /// Has the next beat forget what is below `oldest`, without letting it linger.
    pub fn forget_soon(&mut self, oldest: Seq, now: Time) {
        self.lingering.push_front((now, oldest));
    }
}

impl Replica {
    /// Moves the marks, and forgets what they have passed. It is called at each beat.
    pub fn expire(&mut self, group: &Group, out: &mut Outbox) {
        let now = out.now;
        self.age(group, out);
        // An order for numbers that the log has yet to reach is a mistake, and stops the writer.
        let ordered = group.mesh.expire_before(group.id);
        if ordered <= self.store.index().at(self.commit).1 {
            self.oldest = self.oldest.max(ordered);
        }
        let keeps = group.mesh.keep(group.id) > group.mesh.retention;
        let due = self.retention.due.max(self.oldest);
        let bound = self.bound(group);
        let floor = if keeps && !self.store.is_failing() {
            self.store.archive_up_to(self.store.index().before(due).min(self.commit));
            self.store.floor_within(bound).max(self.store.floor().unwrap_or(0)).min(due)
        } else {
            due
        };
        (self.retention.due, self.retention.floor) = (due, floor.max(self.retention.floor).max(self.oldest));
        self.oldest = self.oldest.max(if keeps { self.lowest_floor(group, now) } else { due });

        self.retention.lingering.push_back((now + LINGER, self.retention.floor));
        while let Some((_, floor)) = self.retention.lingering.pop_front_if(|(until, _)| *until <= now) {
            self.store.forget_below(floor, self.commit);
        }
        self.store.reclaim(keeps, out);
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
            }
        }
        self.retention.aged = rank(self);
    }

    /// The bytes beyond which the floor rises. The log goes on growing for some seconds after that: by what the
    /// stream sends, for which `keep_mb` allows, or at worst by what it declares, for which the disk must.
    fn bound(&self, group: &Group) -> u64 {
        let late = group.stream.late_bytes();
        let asked = group.mesh.keep_bytes(group.id).saturating_sub(late.min(self.store.indexed_bytes() / 4));
        let room = self.store.room().map_or(u64::MAX, |room| usable_room(room).saturating_sub(late));
        asked.min(room)
    }

    /// The number below which no keeper that can serve holds a batch, or 0 while too few are heard to tell.
    fn lowest_floor(&self, group: &Group, now: Time) -> Seq {
        let Retention { floor, floors, started, .. } = &self.retention;
        let is_recent = |at: Time| now.since(at) < ABSENCE;
        let mut heard = Vec::from_iter(self.peers.iter().filter(|(_, peer)| is_recent(peer.heard)));
        let awaits_one = is_recent(*started) && heard.len() < group.peers().count();
        // One that is behind all that can be copied, as a spare is, will begin an empty archive.
        let base = self.store.index().base().at;
        heard.retain(|(_, peer)| peer.state.tip >= base || now.since(peer.heard) >= SILENCE);
        if awaits_one || heard.len() + 1 < group.quorum() {
            return 0;
        }
        let holders =
            heard.into_iter().filter(|(node, _)| self.serving.get(node).is_some_and(|&at| is_recent(at)));
        holders.map(|(node, _)| floors.get(node).copied().unwrap_or(0)).fold(*floor, Seq::min)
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
        tips.len() >= group.quorum() && is_held
    }

    /// Whether it cannot write, and its peers are no quorum without it.
    fn blocks_majority(&self, group: &Group, now: Time) -> bool {
        let votes = || self.votes(group, now);
        self.store.is_failing() && group.roll(&votes()).decide(&votes()).is_none()
    }
}
