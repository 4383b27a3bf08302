//! Which batches past the retention time each keeper holds, and which are gone from all.
//!
//! A batch is given up only on the word of every keeper and spare. One that is silent is done without once it has lost
//! its seat and all the others miss it, except for what it was last known to hold. Subscribers wait for that if another
//! keeper has room for it. If none has, they would lose later batches meanwhile, so they get a notice until it is back.
//! They get that too where cuts or a missing writer keep anything from being given up, and where a keeper has not heard
//! the silent one since it started, and so cannot tell what that holds.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rangemap::RangeSet;
use rankcast_topology::NodeId;
use rankcast_wire::{MAX_RUNS, Outbox, Seq, Time, era_start, some_runs};

use super::replica::{Peer, Replica};
use crate::{
    group::{Group, SILENCE},
    message::Holdings,
};

/// A peer is missed after this long, which covers a restart.
const ABSENCE: Duration = Duration::from_secs(10);
/// See [`Stock::kept_by`]. Subscribers wait only for a keeper with far more room, but batches expire only if it has
/// about the same. Equal disks show rooms that differ a little.
const WAITING_MARGIN: u64 = 2;
const EXPIRY_MARGIN: u64 = 16;
/// Operators are warned of a keeper whose room falls short of a peer's by more than one part in this many.
const WARNING_MARGIN: u64 = 4;

/// What each keeper holds, as far as this one knows.
pub struct Stock {
    /// Its own, as of the last beat.
    pub own: Option<Holdings>,
    /// Each peer's floor and holdings, as it last said.
    peers: BTreeMap<NodeId, (Seq, Option<Holdings>)>,
    /// See [`Holdings::lost`].
    lost: RangeSet<Seq>,
    /// See [`crate::message::MoreNews::away`].
    away: RangeSet<Seq>,
    /// See [`Holdings::served_from`]. This is the lowest of a majority's words.
    served_from: Seq,
    /// How far it seems to have let batches go before its start, while no peer in reach holds them.
    guessed_floor: Option<Seq>,
    started: Time,
    /// Its topology's era, and since when it has had that.
    era: Option<(u16, Time)>,
}

fn remove_all(set: &mut RangeSet<Seq>, runs: impl IntoIterator<Item = Range<Seq>>) {
    runs.into_iter().filter(|run| !run.is_empty()).for_each(|run| set.remove(run));
}

fn set_of(run: Range<Seq>) -> RangeSet<Seq> {
    RangeSet::from_iter(Some(run).filter(|run| !run.is_empty()))
}

/// The runs of a set, or of a larger one if they are too many to tell.
fn covering(set: RangeSet<Seq>) -> Vec<Range<Seq>> {
    let mut runs = Vec::from_iter(set);
    if runs.len() > MAX_RUNS {
        runs[MAX_RUNS - 1].end = Seq::MAX;
        runs.truncate(MAX_RUNS);
    }
    runs
}

impl Stock {
    pub fn new(now: Time) -> Self {
        Self {
            own: None,
            peers: BTreeMap::new(),
            lost: RangeSet::new(),
            away: RangeSet::new(),
            served_from: 0,
            guessed_floor: None,
            era: None,
            started: now,
        }
    }

    pub fn hear(&mut self, peer: NodeId, floor: Seq, holdings: Option<Holdings>) {
        self.lost.extend(
            holdings.iter().flat_map(|it| &it.lost).filter(|run| !run.is_empty()).take(MAX_RUNS).cloned(),
        );
        self.peers.insert(peer, (floor, holdings));
    }

    pub fn lost(&self) -> Vec<Range<Seq>> {
        self.lost.iter().cloned().collect()
    }

    pub fn away(&self) -> Vec<Range<Seq>> {
        self.away.iter().take(MAX_RUNS).cloned().collect()
    }

    /// Whether a peer answers [`Holdings::wants`].
    pub fn supplies(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(|(_, holdings)| holdings.is_some())
    }

    /// The batches from `first` on that a peer may hold.
    pub fn held_by(&self, peer: NodeId, first: Seq) -> RangeSet<Seq> {
        let Some((floor, holdings)) = self.peers.get(&peer) else { return RangeSet::new() };
        let mut held = set_of(first.max(*floor)..holdings.as_ref().map_or(Seq::MAX, |it| it.next));
        remove_all(&mut held, holdings.iter().flat_map(|it| &it.lacks).chain(self.lost.iter()).cloned());
        held
    }

    /// What a peer that is not active holds and would keep, given the floors and the room of the active keepers. It would
    /// let go whatever one has whose room falls short of its own by at most one part in `margin`.
    fn kept_by(&self, peer: NodeId, floors: &[(Seq, u64)], margin: u64) -> RangeSet<Seq> {
        let theirs = self.holdings(peer).map_or(0, |it| it.room);
        let alike =
            floors.iter().filter(|&&(_, room)| room >= theirs - theirs / margin).map(|&(floor, _)| floor);
        self.held_by(peer, alike.max().unwrap_or(0))
    }

    fn holdings(&self, peer: NodeId) -> Option<&Holdings> {
        self.peers.get(&peer)?.1.as_ref()
    }
}

impl Replica {
    /// The due batches that it has room for and lacks, and that have not been given up.
    pub fn lacks(&self) -> RangeSet<Seq> {
        let mut lacks = self.store.lacks(self.retention.floor.max(self.oldest));
        remove_all(&mut lacks, self.stock.lost.iter().cloned());
        lacks
    }

    /// The floor by which it and its peers judge what an absent one would keep.
    pub fn told_floor(&self) -> Seq {
        self.retention.floor.max(self.stock.guessed_floor.unwrap_or(0))
    }

    pub fn heard_peers(&self, now: Time) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(move |(_, peer)| now.since(peer.heard) < SILENCE).map(|(&node, _)| node)
    }

    /// The peers that have far more room. Due batches that only they hold are out of reach while they are away.
    pub fn roomier(&self, group: &Group, now: Time) -> Vec<NodeId> {
        let Some(own) = self.stock.own.as_ref().filter(|_| self.is_wanted(group, now)) else {
            return Vec::new();
        };
        let is_roomier = |&peer: &NodeId| {
            self.is_active(peer, &self.peers[&peer], now)
                && self
                    .stock
                    .holdings(peer)
                    .is_some_and(|theirs| own.room < theirs.room - theirs.room / WARNING_MARGIN)
        };
        self.heard_peers(now).filter(is_roomier).collect()
    }

    /// Works out what it holds in a log of at most `room` bytes, and gives up what nobody does. It is called at each beat.
    pub fn take_stock(&mut self, room: u64, group: &mut Group, out: &mut Outbox) {
        let (now, floor) = (out.now, self.retention.floor);
        let lacks = self.lacks();
        let missing = &lacks | &set_of(self.oldest..floor);
        let last_heard = |peer| self.peers.get(&peer).map_or(self.stock.started, |peer| peer.heard);
        let misses = Vec::from_iter(group.peers().filter(|&peer| now.since(last_heard(peer)) >= ABSENCE));

        // A start puts the floor back to `oldest`. Nobody may wait for what it seems to have room for only since then.
        // It may as well have been copying those. So nothing expires on this guess unless the log is in fact full.
        // Room that has come since it let batches go is no reason to wait either.
        let is_full = self.store.bytes() >= room - room / 4;
        self.stock.guessed_floor = lacks
            .get(&floor)
            .map(|run| run.start..if is_full { run.end } else { run.end.min(self.retention.highest_floor) })
            .filter(|run| !misses.is_empty() && !run.is_empty())
            .filter(|run| !self.heard_peers(now).any(|peer| self.stock.held_by(peer, 0).overlaps(run)))
            .map(|run| run.end.min(self.retention.due));
        let room = self.stock.guessed_floor.map_or(room, |_| room.min(self.store.bytes()));
        let floors = self.floors(room, now);
        let mut awaits = RangeSet::new();
        // An order gives up the keepers that have not been heard since.
        let ordered = match self.stock.era {
            Some((era, since)) => {
                if era == group.stream.era {
                    since
                } else {
                    now
                }
            }
            None => self.stock.started,
        };
        self.stock.era = Some((group.stream.era, ordered));
        let is_of_era = |peer: &NodeId| self.peers.get(peer).is_some_and(|it| it.heard >= ordered);
        for peer in misses.iter().copied().filter(is_of_era) {
            awaits.extend(self.stock.kept_by(peer, &floors, WAITING_MARGIN).intersection(&missing));
        }
        let roomless = floors.iter().map(|&(floor, _)| floor).min().unwrap_or(0);
        let away = misses.iter().flat_map(|peer| match self.peers.get(peer) {
            None if ordered == self.stock.started => set_of(0..Seq::MAX),
            Some(_) if is_of_era(peer) => self.stock.kept_by(*peer, &floors, EXPIRY_MARGIN),
            _ => RangeSet::new(),
        });
        let away = covering(away.collect());
        // One that this run has never heard may hold what this keeper never had, unless another has let that go.
        if misses.iter().any(|peer| !self.peers.contains_key(peer)) {
            let first = floors.iter().map(|&(floor, _)| floor).fold(era_start(group.stream.era), Seq::max);
            let mut uncopied = lacks.clone();
            remove_all(&mut uncopied, self.store.damaged().chain(Some(0..first)));
            awaits.extend(uncopied);
        }
        remove_all(&mut awaits, Some(0..roomless));
        let awaits = covering(awaits);
        let (next, lacks) = (self.store.next_held(), lacks.into_iter().take(MAX_RUNS).collect());
        let mut unserved = set_of(self.oldest..roomless);
        for node in group.peers().filter(|peer| !misses.contains(peer)) {
            let held = self.peers.get(&node).map(|peer| self.relied_on(node, peer, &floors, now));
            remove_all(&mut unserved, held.unwrap_or_else(|| set_of(0..Seq::MAX)));
        }
        let served_from = unserved.get(&self.oldest).map_or(self.oldest, |run| run.end);
        let words = self.heard_peers(now).filter(|peer| self.is_active(*peer, &self.peers[peer], now));
        let lowest = words
            .map(|peer| self.stock.holdings(peer).map_or(0, |it| it.served_from))
            .fold(served_from, Seq::min);
        let is_heard = |keeper| keeper == group.me || self.heard_peers(now).any(|peer| peer == keeper);
        self.stock.served_from =
            if self.is_wanted(group, now) && self.is_majority(group, is_heard) { lowest } else { 0 };
        let own =
            Holdings { next, lacks, room, served_from, misses, awaits, away, lost: Vec::new(), wants: None };

        if let Some(mut gone) = self.gone(missing.clone(), &own, &floors, group, now) {
            let words = self.heard_peers(now).filter_map(|peer| self.stock.holdings(peer)).chain([&own]);
            // While it hears every peer, another's guess at what one holds is of no use.
            let away =
                words.flat_map(|word| &word.away).filter(|run| !run.is_empty() && !own.misses.is_empty());
            // One that is back is relied on only once it follows the log again.
            let back =
                self.heard_peers(now).flat_map(|peer| self.stock.kept_by(peer, &floors, EXPIRY_MARGIN));
            let away = &gone & &RangeSet::from_iter(away.cloned().chain(back));
            let mut damaged = &away & &self.store.damaged().collect();
            remove_all(&mut damaged, std::mem::replace(&mut self.stock.away, away));
            damaged.first().inspect(|run| alarm_of_cut("no keeper in reach", run, group, out));
            remove_all(&mut gone, self.stock.away.iter().cloned());
            self.give_up(gone, roomless, group, out);
        } else {
            let mut away = &self.stock.away & &missing;
            remove_all(&mut away, self.heard_peers(now).flat_map(|peer| self.stock.held_by(peer, 0)));
            self.stock.away = away;
            self.give_up(RangeSet::new(), roomless, group, out);
        }
        self.stock.own = Some(Holdings { lost: some_runs(&self.stock.lost(), now), ..own });
    }

    /// Whether a peer follows the log and serves it, unlike a spare in reserve or a keeper that is left behind.
    fn is_active(&self, node: NodeId, peer: &Peer, now: Time) -> bool {
        let serves = self.serving.get(&node).is_some_and(|&at| now.since(at) < ABSENCE);
        serves && peer.state.tip >= self.store.index().base().at
    }

    /// The floor and the room of this keeper and of each active peer.
    fn floors(&self, room: u64, now: Time) -> Vec<(Seq, u64)> {
        let active = self.peers.iter().filter(|&(&node, peer)| self.is_active(node, peer, now));
        let said = active.filter_map(|(node, _)| self.stock.peers.get(node));
        let theirs = said.map(|(floor, holdings)| (*floor, holdings.as_ref().map_or(0, |it| it.room)));
        theirs.chain([(self.told_floor(), room)]).collect()
    }

    /// The batches for which a peer that is heard is relied on.
    fn relied_on(&self, node: NodeId, peer: &Peer, floors: &[(Seq, u64)], now: Time) -> RangeSet<Seq> {
        self.stock.kept_by(node, if self.is_active(node, peer, now) { &[] } else { floors }, WAITING_MARGIN)
    }

    /// The batches that have not expired, and for which its own heads tell subscribers not to wait.
    pub fn away(&self) -> Vec<Range<Seq>> {
        (&self.stock.away | &set_of(self.oldest..self.stock.served_from)).into_iter().take(MAX_RUNS).collect()
    }

    /// The part of what is `missing` here that no keeper holds, if it can tell.
    fn gone(
        &self,
        mut missing: RangeSet<Seq>,
        own: &Holdings,
        floors: &[(Seq, u64)],
        group: &Group,
        now: Time,
    ) -> Option<RangeSet<Seq>> {
        if missing.is_empty() || !self.is_wanted(group, now) {
            return None;
        }
        let heard =
            BTreeMap::from_iter(self.peers.iter().filter(|(_, peer)| now.since(peer.heard) < SILENCE));
        let is_heard = |keeper| keeper == group.me || heard.contains_key(&keeper);
        let words = || heard.keys().map(|&&peer| self.stock.holdings(peer)).chain([Some(own)]);
        let is_missed = |peer| words().all(|word| word.is_some_and(|it| it.misses.contains(&peer)));
        let vote = self.vote();
        let majority = group.majority(self.peers.values().map(|peer| &peer.vote).chain([&vote]));
        let is_done_without = |peer| is_missed(peer) && majority.keepers().all(|seated| seated != peer);
        if !majority.passes(is_heard) || !group.peers().all(|peer| is_heard(peer) || is_done_without(peer)) {
            return None;
        }
        for (&&node, peer) in &heard {
            remove_all(&mut missing, self.relied_on(node, peer, floors, now));
        }
        remove_all(&mut missing, words().flatten().flat_map(|word| word.awaits.iter().cloned()));
        Some(missing)
    }

    /// Expires what is `gone` if no earlier batch is kept, and else notes it as lost.
    fn give_up(&mut self, gone: RangeSet<Seq>, roomless: Seq, group: &mut Group, out: &mut Outbox) {
        self.stock.lost.extend(gone.iter().cloned());
        let voids = RangeSet::from_iter(self.store.index().voids(Seq::MAX));
        while let Some(run) = self.stock.lost.first().cloned()
            && voids.gaps(&(self.oldest..run.start.max(self.oldest))).next().is_none()
        {
            self.oldest = self.oldest.max(run.end);
            self.stock.lost.remove(run);
        }
        if let Some(run) = gone.iter().find(|run| run.start > self.oldest.max(roomless)) {
            alarm_of_cut("no keeper", run, group, out);
        }
    }
}

fn alarm_of_cut(nobody: &str, run: &Range<Seq>, group: &mut Group, out: &mut Outbox) {
    let detail = format!(
        "{nobody} has a sound copy of batches {} to {}, so subscribers that lack them get a notice. Check the disks",
        run.start,
        run.end - 1
    );
    group.alarm("log_cut", detail, out);
}
