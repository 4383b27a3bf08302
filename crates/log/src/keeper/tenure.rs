//! A keeper's run, and whether that has a seat.
//!
//! A keeper never judges its own vote. It says which run speaks, and whoever counts asks the charter. So all that it
//! must do is to take a new run whenever it may have forgotten anything (rule 2).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rankcast_topology::{NodeId, Role};
use rankcast_wire::{
    Outbox, Time,
    charter::{Mandate, Roll, Run, Vote},
};

use super::{doubt::Doubt, replica::Replica};
use crate::{
    epoch::{Position, era},
    group::{Group, SILENCE},
    sighting::Sighting,
};

/// How long a keeper may go without a seat before operators hear of it.
const PATIENCE: Duration = Duration::from_secs(5);
/// With [`SILENCE`], the time after which a writer takes a silent keeper's seat.
const CUT_OFF: Duration = Duration::from_secs(2);
/// Ids fit a JSON number. The two lowest stand for disks and runs from before ids.
const IDS: std::ops::Range<u64> = 2..1 << 53;

#[derive(Clone, Copy, PartialEq)]
enum SeatStatus {
    /// It has had no part in a quorum since this time.
    Outside(Time),
    /// No writer is there to seat it, but it has caught up, and is a quorum together with every other seat (rule 4).
    Backed,
    /// A committed charter seats this run (rule 3).
    Seated,
}

/// Who a keeper is to the others.
pub struct Tenure {
    pub run: Run,
    pub doubt: Option<Doubt>,
    status: SeatStatus,
    /// Its disk is new, and this run has yet to count.
    pub is_refilling: bool,
    /// It counts on a new disk, and operators have yet to hear that it has copied all.
    is_refill_untold: bool,
    /// When it last heard a writer or a majority.
    in_touch: Time,
    /// That was so long ago, at its last review, that it may have lost its seat unawares.
    is_cut_off: bool,
    /// When it or a peer last had a link to a relay, or else when it started.
    linked_at: Time,
    /// What it had heard at its last review.
    pub roll: Arc<Roll>,
}

/// Memory that is restored twice gives the same `rng` twice, so the entropy is mixed in.
pub fn draw(rng: &mut ChaCha8Rng, out: &mut Outbox) -> u64 {
    IDS.start + (rng.random::<u64>() ^ out.entropy.draw() as u64) % (IDS.end - IDS.start)
}

impl Tenure {
    /// A new run, on the `disk` that has held the log so far, if there is one.
    pub fn new(disk: Option<u64>, rng: &mut ChaCha8Rng, out: &mut Outbox) -> Self {
        let run = Run { disk: disk.unwrap_or_else(|| draw(rng, out)), id: draw(rng, out) };
        Self {
            run,
            doubt: None,
            status: SeatStatus::Outside(out.now),
            is_refilling: disk.is_none(),
            is_refill_untold: false,
            in_touch: out.now,
            is_cut_off: false,
            linked_at: out.now,
            roll: Arc::default(),
        }
    }

    /// Gives up this run, and with it any seat.
    pub fn renew(&mut self, rng: &mut ChaCha8Rng, out: &mut Outbox) {
        let since = self.doubt.take().map_or(out.now, |doubt| doubt.began);
        (self.run.id, self.status) = (draw(rng, out), SeatStatus::Outside(since));
    }

    /// The same, for a keeper that knows that it has lost part of its log.
    pub fn lose_disk(&mut self, rng: &mut ChaCha8Rng, out: &mut Outbox) {
        *self = Self::new(None, rng, out);
    }
}

impl Replica {
    pub fn counts(&self) -> bool {
        self.is_sound() && !matches!(self.tenure.status, SeatStatus::Outside(_))
    }

    /// Whether it should hold the log. A spare copies nothing until a writer or an order calls on it.
    pub fn is_wanted(&self, group: &Group, now: Time) -> bool {
        group.stream.keepers.contains(&group.me)
            || self.fencing.has_writer(now)
            || self.is_ordered(group)
            || self.tenure.roll.charter.as_ref().is_some_and(|charter| charter.names(group.me))
    }

    /// Whether an order that names this keeper has yet to be carried out.
    fn is_ordered(&self, group: &Group) -> bool {
        let mut tips = self.peers.values().map(|peer| peer.state.tip).chain([self.store.index().tip()]);
        group.mesh.order(group.id).is_some_and(|order| order.seats.contains_key(&group.me))
            && tips.all(|tip| era(tip.epoch) < group.stream.era)
    }

    /// Whether the latest charter in its log seats this disk, in any run.
    pub fn has_seated_disk(&self, group: &Group) -> bool {
        let lists = self.store.index().charter(u64::MAX).into_iter().flat_map(|charter| charter.lists());
        let mut seats = lists.filter_map(|seats| seats.runs.get(&group.me)).peekable();
        seats.peek().is_some() && seats.all(|seat| seat.disk == self.tenure.run.disk)
    }

    pub fn vote(&self) -> Vote {
        self.vote_upto(u64::MAX)
    }

    /// Its vote for the log up to an entry.
    pub fn vote_upto(&self, last: u64) -> Vote {
        let (tip, _) = self.store.index().at(last);
        Vote {
            run: self.tenure.run,
            tip: (tip.epoch, tip.index),
            charter: self.store.index().charter(last).cloned(),
        }
    }

    /// The votes of the keepers that are heard and sound, this one included.
    pub fn votes(&self, group: &Group, now: Time) -> BTreeMap<NodeId, Vote> {
        let heard = self.peers.iter().filter(|(_, peer)| peer.state.sound && now.since(peer.heard) < SILENCE);
        let own = self.is_sound().then(|| (group.me, self.vote()));
        heard.map(|(&keeper, peer)| (keeper, peer.vote.clone())).chain(own).collect()
    }

    /// Takes what another member knows of clocks. If this keeper's is behind, its memory and its disk may both be old.
    pub fn take_sightings(&mut self, told: &[Sighting], group: &mut Group, out: &mut Outbox) {
        group.sightings.hear(told, &group.members, out.now);
        if group.sightings.is_behind(group.me, self.tenure.run.id, out.now) {
            self.distrust_memory(group, out);
        }
        group.sightings.look(group.me, self.tenure.run.id, out.now);
    }

    /// Follows the committed charter.
    pub fn take_seat(&mut self, group: &mut Group, out: &mut Outbox) {
        let charter = self.store.index().charter(self.commit);
        let is_seated =
            charter.is_some_and(|it| it.lists().all(|seats| seats.holds(group.me, self.tenure.run)));
        let is_seated = is_seated && !self.tenure.is_cut_off;
        match (is_seated, self.tenure.status) {
            (true, SeatStatus::Outside(_) | SeatStatus::Backed) => self.stand(SeatStatus::Seated, group, out),
            (false, SeatStatus::Seated) => self.stand(SeatStatus::Outside(out.now), group, out),
            _ => {}
        }
    }

    /// Takes stock of the other keepers.
    pub fn review(&mut self, group: &mut Group, out: &mut Outbox) {
        self.peers.retain(|peer, _| group.members.contains(peer));
        let is_heard = |keeper| {
            keeper == group.me || self.peers.get(&keeper).is_some_and(|it| out.now.since(it.heard) < SILENCE)
        };
        if self.fencing.has_writer(out.now) || self.is_majority(group, is_heard) {
            self.tenure.in_touch = out.now;
        }
        self.tenure.is_cut_off = out.now.since(self.tenure.in_touch) >= CUT_OFF;
        if self.has_relay(group, out.now) {
            self.tenure.linked_at = out.now;
        }
        let votes = self.votes(group, out.now);
        self.tenure.roll = group.roll(&votes).into();
        let is_needed = match self.tenure.roll.decide(&votes) {
            // A new disk counts as lost until it is seated, however much it has copied.
            Some(Mandate::Continue(charter)) => {
                let mut seats = charter.lists().filter_map(|seats| seats.runs.get(&group.me));
                charter.names(group.me) && seats.all(|seat| seat.disk == self.tenure.run.disk)
            }
            Some(Mandate::Found(seats)) => seats.runs.contains_key(&group.me),
            None => false,
        };
        let is_backed = is_needed && !self.lags(out.now) && !self.fencing.has_writer(out.now);
        match (is_backed, self.tenure.status) {
            (true, SeatStatus::Outside(_)) => self.stand(SeatStatus::Backed, group, out),
            // A writer that has come is about to seat it.
            (false, SeatStatus::Backed) if !is_needed => self.stand(SeatStatus::Outside(out.now), group, out),
            _ => {}
        }
    }

    /// Whether it or a peer that it hears has a link to a relay.
    pub fn has_relay(&self, group: &Group, now: Time) -> bool {
        group.has_relay() || self.peers.values().any(|peer| peer.has_relay && now.since(peer.heard) < SILENCE)
    }

    /// Whether it should have one, and has had none for as long as the log keeps a batch.
    pub fn is_isolated(&self, group: &Group, now: Time) -> bool {
        now.since(self.tenure.linked_at) > group.mesh.keep(group.id)
            && group.mesh.neighbours(group.me).iter().any(|far| far.role == Role::Relay)
    }

    /// Whether a peer knows more to be committed than this keeper has synced.
    pub fn lags(&self, now: Time) -> bool {
        let tip = self.store.synced().map(|state| state.tip).unwrap_or_default();
        self.committed_at_peers(now) > tip
    }

    /// The most that a peer which is heard knows to be committed.
    pub fn committed_at_peers(&self, now: Time) -> Position {
        let heard = self.peers.values().filter(|peer| now.since(peer.heard) < SILENCE);
        heard.map(|peer| peer.state.commit).max().unwrap_or_default()
    }

    fn stand(&mut self, status: SeatStatus, group: &mut Group, out: &mut Outbox) {
        let was = std::mem::replace(&mut self.tenure.status, status);
        if !matches!(was, SeatStatus::Outside(_)) {
            return;
        }
        let index = self.store.index();
        let is_founder =
            index.charter(0).or(index.charter(1)).is_some_and(|it| it.seats.holds(group.me, self.tenure.run));
        if std::mem::take(&mut self.tenure.is_refilling) && index.tip().index > 1 && !is_founder {
            self.tenure.is_refill_untold = true;
            self.store.note_refill(true, out);
        }
        self.tell_of_refill(group, out);
        // What had expired has lingered at its peers. Keepers refilled in turn would pass it round for ever.
        self.retention.forget_soon(self.oldest, out.now);
    }

    /// Operators replace the next disk on this word, so it waits for the due batches too.
    pub fn tell_of_refill(&mut self, group: &mut Group, out: &mut Outbox) {
        if self.tenure.is_refill_untold && self.copying(group, out.now).is_none() {
            self.tenure.is_refill_untold = false;
            self.store.note_refill(false, out);
            let detail = "this keeper's disk was empty, damaged, copied or from another key or address. It has now copied the log from the others";
            group.alarm("disk_refilled", detail, out);
        }
    }

    /// Tells operators why it has long had no seat.
    pub fn explain_absence(&self, group: &mut Group, out: &mut Outbox) {
        let is_overdue =
            matches!(self.tenure.status, SeatStatus::Outside(since) if out.now.since(since) >= PATIENCE);
        if !is_overdue || !self.is_sound() || !self.is_wanted(group, out.now) {
            return;
        }
        let why = match group.obstacle(&self.votes(group, out.now)) {
            Some(obstacle) => obstacle,
            None if self.lags(out.now) => "it is still copying the log from the others".into(),
            None => "only the active source can seat it. Check that one runs and reaches it".into(),
        };
        group.alarm("keeper_merging", format!("this keeper does not count yet: {why}"), out);
    }
}
