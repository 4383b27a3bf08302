//! How a keeper comes to count. Its disk may be old or empty, so it first takes on every promise
//! and entry that its earlier runs could have been counted for.

use std::{collections::BTreeMap, time::Duration};

use rand::RngExt;
use rankcast_topology::{Format, NodeId};
use rankcast_wire::{History, Outbox, Time};

use super::{
    doubt::Doubt,
    replica::{Peer, Replica},
};
use crate::{
    epoch::{self, Position},
    group::{Group, SILENCE},
    message::{Account, Incarnation, State, Trailer},
    roster::Roster,
};

/// How long a merge may take before operators hear of it, and a peer that has more may be silent before it is given up.
const PATIENCE: Duration = Duration::from_secs(5);

/// More incarnations than any keeper has under one version of the topology.
const RUNS_PER_VERSION: u64 = 1 << 24;

/// A merge under way.
pub struct Merge {
    began: Time,
    /// Whether this run has picked the incarnation that it registers.
    incarnated: bool,
    targets: BTreeMap<NodeId, Target>,
    /// Present if the keeper counted until it found its clock behind, and nothing shows that it was more than frozen.
    doubt: Option<Doubt>,
    /// The three keepers, if it counted among them until they went to five. It has lost nothing, and one other is enough.
    among_three: Vec<NodeId>,
}

/// What a peer held once it had registered this incarnation. Its log may grow meanwhile, and need
/// not be chased, unless the peer was itself still merging.
struct Target {
    of: Incarnation,
    whole: bool,
    counts: bool,
    tip: Position,
    commit: (Position, History),
}

impl Merge {
    pub fn new(now: Time) -> Self {
        Self { began: now, incarnated: false, targets: BTreeMap::new(), doubt: None, among_three: Vec::new() }
    }
}

impl Replica {
    /// Follows the topology's list of keepers.
    pub fn regroup(&mut self, group: &Group, out: &mut Outbox) {
        let keepers = &group.stream.keepers;
        self.sources.extend(&group.stream.sources);
        if group.ordered && !self.fence.reached(group.stream.era) {
            self.holders = group.roster();
        }
        self.holders.follow(&group.roster());
        // A majority of three need not overlap a majority of the five before.
        if keepers.len() < self.incarnations.len() {
            self.merge = Some(Merge::new(out.now));
        }
        let grows = keepers.len() > self.incarnations.len();
        let stayed = keepers.iter().filter(|keeper| self.incarnations.contains_key(keeper)).count();
        // A list without this keeper is from an earlier node on its disk, and says nothing of who has joined how.
        let replaces =
            self.incarnations.contains_key(&group.me) && stayed < keepers.len().min(self.incarnations.len());
        // A bare majority may have carried out an order that this keeper missed, and among other keepers.
        let missed_order = self.has_missed_order(group);
        let among_three = if grows && self.merge.is_none() && !missed_order {
            self.incarnations.keys().copied().collect()
        } else {
            Vec::new()
        };
        let mut unmoved = if grows { self.still_at_three() } else { std::mem::take(&mut self.unmoved) };
        if grows && self.counts() {
            let new = keepers.iter().filter(|keeper| !self.incarnations.contains_key(keeper));
            self.joined = new.map(|&keeper| (keeper, (group.stream.era, Incarnation::default()))).collect();
        }
        self.joined.retain(|keeper, (era, _)| keepers.contains(keeper) && *era == group.stream.era);
        // One that replaces another may have been a keeper before, and have missed that it left. It must merge all the same.
        // The present version would outbid one that joined while this keeper was away, and that counts by now.
        let earliest = std::mem::replace(&mut self.version, group.mesh.version).saturating_add(1);
        let count = if replaces { earliest.saturating_mul(RUNS_PER_VERSION) } else { 0 };
        let least = Incarnation { count, nonce: 0 };
        let known = |keeper: &NodeId| (*keeper, self.incarnations.get(keeper).copied().unwrap_or(least));
        self.incarnations = keepers.iter().map(known).collect();
        self.peers.retain(|peer, _| keepers.contains(peer));
        if grows || missed_order || self.merge.as_ref().is_some_and(|merge| !merge.incarnated) {
            self.reincarnate(Incarnation::default(), group, out);
            self.merge = self.merge.take().map(|merge| Merge { among_three, ..merge });
        }
        // Releases before format 4 go to five under the incarnation that they have. And once any keeper has been replaced,
        // a majority may form without the first three.
        let holds = group.mesh.format >= Format::Four && !replaces;
        unmoved.retain(|peer, era| holds && *era == group.stream.era && keepers.contains(peer));
        self.unmoved = unmoved;
    }

    /// The peers whose latest incarnations were last heard among the present keepers, and in which era.
    fn still_at_three(&self) -> BTreeMap<NodeId, u16> {
        let stays = |(node, peer): &(&NodeId, &Peer)| {
            let (theirs, ours) = (&peer.state.incarnations, &self.incarnations);
            let Roster { era, keepers, .. } = &peer.state.holders;
            let holds = *era == peer.state.era && keepers.iter().eq(ours.keys());
            self.merge.is_none()
                && holds
                && theirs.keys().eq(ours.keys())
                && theirs.get(node) == ours.get(node)
        };
        self.peers.iter().filter(stays).map(|(&node, peer)| (node, peer.state.era)).collect()
    }

    /// Starts a merge under an incarnation higher than `above` and than its own.
    pub fn reincarnate(&mut self, above: Incarnation, group: &Group, out: &mut Outbox) {
        if let Some(mine) = self.incarnations.get_mut(&group.me) {
            *mine = Incarnation {
                count: above.count.max(mine.count).saturating_add(1),
                nonce: self.rng.random::<u64>() ^ out.entropy.draw() as u64,
            };
        }
        self.unmoved.clear();
        self.merge = Some(Merge { incarnated: true, ..Merge::new(out.now) });
    }

    pub fn look_at_clock(&self, group: &mut Group, now: Time) {
        if let Some(&mine) = self.incarnations.get(&group.me) {
            group.sightings.look(group.me, mine, now);
        }
    }

    /// Takes a message's trailer, and returns its history. If that shows this keeper's clock to be behind, its memory
    /// and its disk may both be old, as at a start.
    pub fn take_trailer(&mut self, trailer: Option<Trailer>, group: &mut Group, out: &mut Outbox) -> History {
        let history = group.take_trailer(trailer, out.now);
        if let Some((seen, &mine)) =
            group.sightings.of(group.me, out.now).zip(self.incarnations.get(&group.me))
            && (seen.of, seen.due) > (mine, out.now)
        {
            let since = self.merge.as_ref().map_or(self.echo, |merge| Some(merge.doubt.as_ref()?.since));
            let since = since.filter(|_| seen.of == mine && seen.may_have_frozen(out.now));
            self.reincarnate(seen.of, group, out);
            self.merge.iter_mut().for_each(|merge| merge.doubt = since.map(Doubt::new));
            // It may have forgotten a joiner's first incarnation.
            self.joined.clear();
        }
        self.look_at_clock(group, out.now);
        history
    }

    pub fn doubts(&self) -> bool {
        self.merge.as_ref().is_some_and(|merge| merge.doubt.is_some())
    }

    pub fn take_account(&mut self, source: NodeId, account: Account, group: &Group, now: Time) {
        if let Some(doubt) = self.merge.as_mut().and_then(|merge| merge.doubt.as_mut())
            && self.incarnations.get(&group.me) == Some(&account.to)
        {
            doubt.hear(source, account, now);
        }
    }

    /// Drops the entries of a history that has lost. It may have been counted for some that came before the fork.
    pub fn leave_fork(&mut self, group: &Group, out: &mut Outbox) {
        if std::mem::take(&mut self.forked) {
            self.store.cut(self.commit);
            self.reincarnate(Incarnation::default(), group, out);
        }
    }

    /// Takes a peer's state. This is how incarnations are registered, too.
    pub fn gossip(&mut self, from: NodeId, peer: Peer, group: &Group, out: &mut Outbox) {
        let state = &peer.state;
        for (&keeper, &theirs) in &state.incarnations {
            if let Some((_, first)) = self.joined.get_mut(&keeper).filter(|(_, first)| first.count == 0) {
                *first = theirs;
            }
            match self.incarnations.get_mut(&keeper) {
                Some(ours) if *ours < theirs && keeper != group.me => {
                    *ours = theirs;
                    self.unmoved.remove(&keeper);
                }
                Some(ours) if *ours < theirs => self.reincarnate(theirs, group, out),
                _ => {}
            }
        }
        self.oldest = self.oldest.max(state.oldest);
        // It goes from three holders to five only by a merge of its own, so that its peers can tell.
        if !self.holders.is_outgrown_by(&state.holders) {
            self.holders.join(&state.holders);
        }
        self.holders.follow(&group.roster());
        let commit = (state.commit, state.commit_history);
        self.learn_commit(commit);
        let registered = self.has_registered(from, state, group);
        if let Some(merge) = &mut self.merge {
            self.fence = self.fence.max(state.fence);
            let of = self.incarnations.get(&from).copied().unwrap_or_default();
            let State { whole, counts, tip, .. } = *state;
            let outdated =
                |old: &Target| old.of != of || tip < old.tip || (whole, counts) > (old.whole, old.counts);
            if registered && merge.targets.get(&from).is_none_or(outdated) {
                merge.targets.insert(from, Target { of, whole, counts, tip, commit });
            }
        }
        if !state.whole
            && self
                .peers
                .get(&from)
                .is_some_and(|last| last.state.whole && last.state.era == group.stream.era)
        {
            self.lost_in = Some(group.stream.era);
        }
        self.peers.insert(from, peer);
    }

    /// Whether `state` is from a peer's latest incarnation, and from after it registered this one's.
    fn has_registered(&self, peer: NodeId, state: &State, group: &Group) -> bool {
        let current = |keeper| state.incarnations.get(&keeper) == self.incarnations.get(&keeper);
        group.agrees(state) && current(peer) && current(group.me)
    }

    /// The peers that have registered this incarnation, and what they held.
    fn answers<'a>(&'a self, group: &'a Group) -> impl Iterator<Item = (NodeId, &'a State, &'a Target)> {
        let targets = self.merge.iter().flat_map(|merge| &merge.targets);
        targets
            .filter_map(|(&peer, target)| Some((peer, &self.peers.get(&peer)?.state, target)))
            .filter(|&(peer, state, _)| self.has_registered(peer, state, group))
    }

    /// Whether a peer that runs knows more than `tip` to be committed.
    pub fn lags(&self, tip: Position, now: Time) -> bool {
        self.peers.values().any(|peer| peer.state.commit > tip && now.since(peer.heard) < PATIENCE)
    }

    /// Whether the log has yet to be restarted by an order that no keeper is known to have seen come.
    fn has_missed_order(&self, group: &Group) -> bool {
        self.fence.epoch > 0 && epoch::era(self.fence.epoch).max(self.holders.era) < group.stream.era
    }

    /// The latest holders that this keeper or a peer knows of.
    fn latest_holders(&self, group: &Group) -> Roster {
        let mut latest = self.holders.clone();
        self.peers.values().for_each(|peer| latest.join(&peer.state.holders));
        latest.follow(&group.roster());
        latest
    }

    /// Whether these keepers' disks leave no majority of the last holders to go on elsewhere.
    fn is_handed_on(&self, disks: &[NodeId], group: &Group) -> bool {
        let latest = self.latest_holders(group);
        // One that never merged among five is no part of their majority, as the other two of its three may undo that step.
        let is_member = |keeper: &NodeId| {
            let own = self.peers.get(keeper).map_or(&self.holders, |peer| &peer.state.holders);
            !own.is_outgrown_by(&latest) || own.is_covered_by(disks.iter().copied())
        };
        latest.keepers == group.roster().keepers
            || latest.is_covered_by(disks.iter().copied().filter(is_member))
    }

    /// Whether a peer that names no holders shows the present keepers to hold the log. An earlier release merges with no
    /// regard to the last holders, so its word is enough only if that would have been allowed, or if most peers count.
    pub fn may_follow(&self, from: NodeId, state: &State, group: &Group) -> bool {
        let others =
            self.peers.iter().filter(|&(&node, _)| node != from).map(|(&node, peer)| (node, &peer.state));
        let agreeing = others.chain([(from, state)]).filter(|(_, state)| group.agrees(state));
        let disks = agreeing.clone().filter(|(_, state)| state.whole).map(|(node, _)| node);
        let disks = Vec::from_iter(disks.chain(self.whole.then_some(group.me)));
        let counting = agreeing.filter(|(_, state)| state.counts).count();
        state.counts
            && group.agrees(state)
            && (counting >= group.quorum() || self.is_handed_on(&disks, group))
    }

    /// Ends the merge, if enough is merged.
    pub fn try_merge(&mut self, group: &mut Group, out: &mut Outbox) {
        let Some(began) = self.merge.as_ref().map(|merge| merge.began) else { return };
        // What is not yet synced is dropped if its write fails, and would then never be merged.
        let synced = self.store.synced().map(|state| state.tip).unwrap_or_default();
        let (tip, era) = (self.store.index().tip().min(synced), group.stream.era);
        let (keepers, quorum) = (group.stream.keepers.len(), group.quorum());
        // A better log lacks a committed entry of its era only if it is of a history that has lost.
        let index = self.store.index();
        let has = |(commit, history): (Position, History)| {
            epoch::era(commit.epoch) < era.max(epoch::era(tip.epoch))
                || commit.index < index.base().at.index
                || index.holds_in(commit, history)
        };
        let merged: Vec<_> =
            self.answers(group).filter(|(_, _, target)| target.tip <= tip && has(target.commit)).collect();
        let whole = merged.iter().filter(|(_, _, target)| target.whole).count();
        let counting = merged.iter().filter(|(_, _, target)| target.counts).count();
        let everyone = merged.len() + 1 == keepers;
        // Every majority that counted an earlier run holds one of these peers. But the disk of one that does not count
        // may be old and seem whole, so those are enough only when no peer is left out.
        let covered = if everyone { whole } else { counting } > keepers - quorum;
        // A keeper that joins three needs only a majority of those, if it has never counted among the five. Any run of it
        // that has counted is known to two of the three.
        let is_first =
            |peer: &NodeId| self.peers[peer].first_known == self.incarnations.get(&group.me).copied();
        let joining = merged.iter().filter(|(peer, _, target)| target.counts && is_first(peer)).count() >= 2;
        // Until a source has claimed an epoch in this era, there is nothing of it to have lost. All
        // keepers together can tell that. So can a majority that kept its disks, if an operator
        // has given up on the rest, and none of those turns out to run and have more.
        let by_order = group.ordered
            && whole + usize::from(self.whole) >= quorum
            && out.now.since(began) >= SILENCE
            && !self.lags(tip, out.now);
        // Most disks may be lost only under a version for which the order is known to stand. Under a later one they
        // may be new machines, in place of those that have carried it out. So may one whose disk was lost after the order.
        let lost_since = self.lost_in == Some(era) || self.peers.values().any(|peer| peer.saw_loss);
        let stands = self.latest_holders(group).version >= group.mesh.version && !lost_since;
        let may_be_empty = stands || (self.fence.epoch == 0 && !group.mesh.has_only_new_keepers(group.id));
        let by_all = everyone && group.ordered_for_all;
        let all_can_tell = by_all || everyone && (may_be_empty || whole + usize::from(self.whole) >= quorum);
        let founding = !self.fence.reached(era) && (all_can_tell || by_order);
        let cover = self.merge.as_ref().and_then(|merge| merge.doubt.as_ref()?.cover(&self.sources, began));
        let vouched = cover.filter(|writer| {
            let holds = writer.tip <= tip && has((writer.tip, writer.history));
            holds && writer.tip.epoch == self.fence.epoch && merged.len() + 1 >= quorum
        });
        let grown =
            merged.iter().any(|(peer, ..)| self.merge.iter().any(|merge| merge.among_three.contains(peer)));
        // Back at three, it can do without a peer that never counted among the five, as each majority of those then held
        // one of the other two. That peer would first have registered a new incarnation with one of them.
        let undone = keepers == 3
            && merged.iter().any(|(peer, ..)| {
                self.peers[peer].unmoved.iter().any(|third| self.unmoved.contains_key(third))
            });
        let enough = covered || joining || grown || founding || vouched.is_some();
        // All of that takes these keepers to hold the log. If others did last, a majority of those may be going on.
        let disks = merged.iter().filter(|(_, _, target)| target.whole).map(|&(peer, ..)| peer);
        let disks = Vec::from_iter(disks.chain(self.whole.then_some(group.me)));
        if !(undone || enough && self.is_handed_on(&disks, group))
            || (self.has_missed_order(group) && !by_all)
        {
            return;
        }
        let latest = self.peers.values().map(|peer| (peer.state.commit, peer.state.commit_history));
        let commits: Vec<_> = merged.iter().map(|(_, _, target)| target.commit).chain(latest).collect();
        commits.into_iter().for_each(|commit| self.learn_commit(commit));
        self.commit = self.commit.max(vouched.map_or(0, |writer| writer.marked));
        if !self.whole && tip.index > 1 {
            let detail = "this keeper's disk was empty, damaged or from another key or address. It has now copied the log from the others";
            group.alarm("disk_refilled", detail, out);
        }
        (self.merge, self.whole) = (None, true);
        self.holders.join(&group.roster());
        // What had expired has lingered at its peers. Keepers refilled in turn would pass it round for ever.
        self.retention.forget_soon(self.oldest, out.now);
    }

    /// Tells operators what a long merge is waiting for.
    pub fn explain_merge(&self, group: &mut Group, out: &mut Outbox) {
        if self.store.is_failing()
            || self.merge.as_ref().is_none_or(|merge| out.now.since(merge.began) < PATIENCE)
        {
            return;
        }
        let obstacle = |peer| {
            let why = match self.answers(group).find(|&(answered, ..)| answered == peer) {
                None => "has not answered under this topology",
                Some((_, state, _)) if !state.whole => {
                    "has a disk that is empty, damaged or from another key or address"
                }
                Some(_) => return None,
            };
            Some(format!("{} {why}", group.mesh.node_name(peer)))
        };
        let obstacles: Vec<_> = group.peers().filter_map(obstacle).collect();
        let counting = self.answers(group).filter(|(_, _, target)| target.counts).count();
        let why = if !self.is_handed_on(&group.stream.keepers, group) {
            "too many of the keepers that last held the log have been dropped. Make sure that those do not go on \
             elsewhere, and run `rankcast log restart`"
                .into()
        } else if obstacles.is_empty() && self.has_missed_order(group) {
            "no keeper saw the last order come, so it may have been carried out. Run `rankcast log restart` again".into()
        } else if obstacles.is_empty() || counting >= group.quorum() {
            "it is still copying the log from the others".into()
        } else {
            format!("{}. If that cannot be mended, run `rankcast log restart`", obstacles.join(", and "))
        };
        group.alarm("keeper_merging", format!("this keeper does not count yet: {why}"), out);
    }
}
