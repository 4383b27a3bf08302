//! Which numbers a stream may use. A position names a stream and a number, and a name can be given again.
//! So a new stream starts in an era that no deleted stream has reached.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Format, NodeId, PublicKey, StreamId, Topology};

/// An offset is from this to twice this, which leaves an era half of its numbers. Two sides that each commit a billion
/// batches in one era then overlap once in 2,000 times.
const LEAST_OFFSET: u64 = 1 << 42;

/// How a stream's members have changed since the version that gave it its era. New ones know nothing of its numbers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Turnover {
    era: u16,
    /// The keepers that have joined, or have taken new keys.
    new_keepers: BTreeSet<NodeId>,
    /// The keys of its sources that have been revoked.
    revoked_signers: BTreeSet<(NodeId, PublicKey)>,
}

impl Topology {
    /// Carries each stream's [`Turnover`] on from `previous`.
    pub fn record_turnover(&mut self, previous: &Self) {
        let of = |(&id, stream): (&StreamId, &crate::Stream)| {
            let before = previous.streams.get(&id).filter(|before| before.era == stream.era)?;
            let unchanged = Turnover { era: stream.era, ..Turnover::default() };
            let mut turnover = previous.turnover(id).unwrap_or(&unchanged).clone();
            let is_new = |&&keeper: &&NodeId| !previous.lists_keeper(id, keeper, self);
            // Those who leave a shorter list may have been a quorum, so the rest can vouch for nothing either.
            let shrinks = stream.keepers.len() < before.keepers.len();
            turnover.new_keepers.extend(stream.keepers.iter().filter(|keeper| shrinks || is_new(keeper)));
            turnover.new_keepers.retain(|keeper| stream.keepers.contains(keeper));
            let held = before.sources.iter().filter_map(|&node| Some((node, previous.key(node)?)));
            let signers = before.former_keys.iter().copied().chain(held);
            turnover.revoked_signers.extend(signers.filter(|&(_, key)| self.is_revoked(key)));
            (turnover != unchanged).then_some((id, turnover))
        };
        self.additions.past.streams.turnover = self.streams.iter().filter_map(of).collect();
        self.record_era_offsets(previous);
    }

    /// Two sides of a split can both begin an era only if one has changed its keepers. From then on, each era of that
    /// stream begins at a number that the hash of its order and its keepers chooses.
    fn record_era_offsets(&mut self, previous: &Self) {
        let mut offsets = previous.extensions.era_offsets.clone();
        for (&id, stream) in &self.streams {
            let founders = Vec::from_iter(self.order(id).into_iter().flat_map(|it| it.seats.keys().copied()));
            if previous.streams.get(&id).is_some_and(|before| before.era < stream.era)
                && (offsets.iter().any(|it| it.0 == id) || self.has_other_founders(previous, id, &founders))
            {
                let keys = Vec::from_iter(stream.keepers.iter().map(|&keeper| self.key(keeper)));
                let order =
                    postcard::to_stdvec(&(stream.era, self.order(id), keys)).expect("it always encodes");
                let hash = u64::from_le_bytes(blake3::hash(&order).as_bytes().as_chunks().0[0]);
                offsets.insert((id, stream.era, LEAST_OFFSET + hash % LEAST_OFFSET));
            }
        }
        self.extensions.era_offsets = offsets;
    }

    /// The last era of a stream that may have begun without some acknowledged batches. Below format 7 none is noted.
    pub fn lossy_era(&self, id: StreamId) -> Option<u16> {
        self.extensions.lossy_eras.get(&id).copied()
    }

    /// Carries each [`Self::lossy_era`] on from `previous`. A new era is one unless its order says that it gives nothing up.
    /// So is the first of a stream whose source has sent one that is gone, since its publishers take it for that one.
    pub(crate) fn record_lossy_eras(&mut self, previous: &Self, gives_up: impl Fn(StreamId) -> bool) {
        let of = |(&id, stream): (&StreamId, &crate::Stream)| {
            let is_lossy = match previous.streams.get(&id) {
                Some(before) => before.era < stream.era && (self.order(id).is_none() || gives_up(id)),
                None => stream
                    .sources
                    .iter()
                    .flat_map(|&it| self.streams_left_by(it))
                    .any(|left| !self.streams.contains_key(&left)),
            };
            Some((id, if is_lossy { stream.era } else { previous.lossy_era(id)? }))
        };
        let streams = self.streams.iter().filter(|_| self.format >= Format::Seven);
        self.extensions.lossy_eras = streams.filter_map(of).collect();
    }

    /// How far into an era a stream's numbers begin, if not at its start. After a merge there may be one for each side.
    pub fn era_offsets(&self, id: StreamId, era: u16) -> impl Iterator<Item = u64> {
        self.extensions.era_offsets.range((id, era, 0)..=(id, era, u64::MAX)).map(|&(.., offset)| offset)
    }

    /// Whether this version's keepers or an order's `founders` are others than the era in `previous` was given to.
    /// Those may be running beyond a split, and be given an order there.
    pub fn has_other_founders(&self, previous: &Self, id: StreamId, founders: &[NodeId]) -> bool {
        let listed = &self.streams[&id].keepers;
        previous.has_new_keepers(id)
            || listed.len() != previous.streams[&id].keepers.len()
            || listed.iter().any(|&keeper| !previous.lists_keeper(id, keeper, self))
            || founders.iter().any(|founder| !listed.contains(founder))
    }

    /// Whether a keeper has joined a stream, or taken a new key, in its present era.
    pub fn has_new_keepers(&self, id: StreamId) -> bool {
        self.turnover(id).is_some_and(|turnover| !turnover.new_keepers.is_empty())
    }

    /// Whether a keeper is not among those that a stream's era was given to, under the key that it had then.
    pub(crate) fn is_new_keeper(&self, id: StreamId, keeper: NodeId) -> bool {
        self.turnover(id).is_some_and(|turnover| turnover.new_keepers.contains(&keeper))
    }

    /// Whether the two sides of a split have each given an order, and chosen the same era.
    pub(crate) fn shares_era_with_another_order(&self, id: StreamId, other: &Self) -> bool {
        let offset = |side: &Self| side.era_offsets(id, side.streams.get(&id)?.era).max();
        (self.order(id).zip(other.order(id)).is_some_and(|(own, theirs)| own != theirs)
            || offset(self) != offset(other))
            && other.stream_named(&self.stream_name(id)) == Some(id)
            && self.streams.get(&id).map(|own| own.era) == Some(other.streams[&id].era)
    }

    /// Takes a stream's era from the `other` side of a fork if that is ahead, with its order and the keepers that it
    /// was given to. A namesake's era is passed, since the name's numbers must not be used again. So is one that both
    /// sides have ordered.
    pub(crate) fn merge_era(&mut self, id: StreamId, other: &Self) {
        let Some(namesake) = other.stream_named(&self.streams[&id].name) else { return };
        let is_passed = namesake != id || self.shares_era_with_another_order(id, other);
        let era = other.streams[&namesake].era.saturating_add(is_passed.into());
        let theirs = other.extensions.era_offsets.iter().filter(|it| it.0 == id && namesake == id);
        self.extensions.era_offsets.extend(theirs);
        // The side whose era ends here may have gone on committing.
        let (own, is_level) = (self.streams[&id].era, !is_passed && era == self.streams[&id].era);
        let lossy = if is_level { self.lossy_era(id).max(other.lossy_era(id)) } else { Some(era.max(own)) };
        self.extensions.lossy_eras.extend(lossy.map(|era| (id, era)));
        if era <= self.streams[&id].era {
            return;
        }
        self.extensions.orders.remove(&id);
        if !is_passed {
            self.extensions.orders.extend(other.order(id).map(|order| (id, order.clone())));
            let mut turnover = other.turnover(id).cloned().unwrap_or(Turnover { era, ..Turnover::default() });
            let is_new = |&&keeper: &&NodeId| !other.lists_keeper(id, keeper, self);
            turnover.new_keepers.extend(self.streams[&id].keepers.iter().filter(is_new));
            self.additions.past.streams.turnover.insert(id, turnover);
        }
        self.streams.entry(id).and_modify(|stream| stream.era = era);
    }

    /// The keys of a stream's sources that have been revoked in its present era, each with the id that it signed as.
    pub fn revoked_signers(&self, id: StreamId) -> impl Iterator<Item = (NodeId, PublicKey)> {
        self.turnover(id).into_iter().flat_map(|turnover| turnover.revoked_signers.iter().copied())
    }

    /// Whether this version lists a keeper, not as a spare, under the key that it has in a `later` one.
    fn lists_keeper(&self, id: StreamId, keeper: NodeId, later: &Self) -> bool {
        self.streams[&id].keepers.contains(&keeper) && self.key(keeper) == later.key(keeper)
    }

    fn turnover(&self, id: StreamId) -> Option<&Turnover> {
        let era = self.streams.get(&id)?.era;
        self.additions.past.streams.turnover.get(&id).filter(|turnover| turnover.era == era)
    }
}

/// Carries eras and their orders on from `previous`, and gives new streams theirs. The file's `era` only ever raises one.
pub fn inherit(topology: &mut Topology, previous: &Topology) -> Result<(), String> {
    let fresh = fresh(previous);
    for (id, stream) in &mut topology.streams {
        let (least, first) = match previous.streams.get(id) {
            Some(before) => (before.era, previous.first_era(*id)),
            None => {
                let era =
                    u16::try_from(fresh).map_err(|_| "the deployment has no era left for a new stream")?;
                (era, era.max(stream.era))
            }
        };
        stream.era = stream.era.max(least);
        if previous.streams.get(id).is_some_and(|before| before.era == stream.era) {
            topology.extensions.orders.extend(previous.order(*id).map(|order| (*id, order.clone())));
        }
        if first > 0 {
            topology.additions.first_eras.insert(*id, first);
        }
    }
    let deleted = previous.streams.iter().filter(|(id, _)| !topology.streams.contains_key(id));
    topology.additions.fresh_era = deleted.map(|(_, stream)| u64::from(stream.era) + 1).fold(fresh, u64::max);
    Ok(())
}

/// The first era that no deleted stream has reached.
pub fn fresh(topology: &Topology) -> u64 {
    let has_deleted = topology.deleted_streams().next().is_some();
    match topology.format {
        // Stored versions of these keep no record, but each restart of a log and each deletion took a version. Only a merge's
        // stand-in knows better.
        Format::One | Format::Two if has_deleted => topology.version.max(topology.additions.fresh_era),
        _ => topology.additions.fresh_era,
    }
}
