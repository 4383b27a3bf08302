//! Whether one version can have come from another. One that was signed without its history, or beside another
//! operator's, may give an id or an era a second meaning.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Hash, NodeId, Past, PublicKey, StreamId, Topology, era, handover};

/// Far more versions than anybody signs without applying one, in about a kilobyte.
const MAX_ANCESTORS: usize = 32;

/// Fills in what `topology` remembers of `previous`.
pub fn record(topology: &mut Topology, previous: Option<&Topology>, revoked: &[PublicKey]) {
    let mut past = Past { revoked: revoked.iter().copied().collect(), ..Past::default() };
    if let Some(previous) = previous {
        let is_former = |key: &PublicKey| !topology.operators.contains(key) && !revoked.contains(key);
        past.former_operators = handover::all_operators(previous).filter(is_former).collect();
        let ancestors = previous.additions.past.ancestors.iter().copied().chain([previous.as_ancestor()]);
        past.ancestors = ancestors.rev().take(MAX_ANCESTORS).collect();
        let highest = topology.streams.keys().map(|&id| (id, previous.highest_rate(id)));
        past.streams.rates = highest.filter(|(id, rate)| *rate > topology.streams[id].rate).collect();
    }
    topology.additions.past = past;
}

impl Topology {
    /// Checks that this version keeps the revocations, ids, eras and sources' keys of an `earlier` one, over any number of
    /// versions between.
    pub fn descends_from(&self, earlier: &Self) -> Result<(), String> {
        if let Some(key) = earlier.additions.past.revoked.iter().find(|&&key| !self.is_revoked(key)) {
            return Err(format!("key {key} would no longer be revoked"));
        }
        let unused = earlier.unused;
        keeps_ids("node", [&self.nodes, &earlier.nodes], |&id| earlier.has_given_out(id), |node| &node.name)?;
        keeps_ids("link", [&self.links, &earlier.links], |&id| id < unused.1, |link| &link.name)?;
        keeps_ids("stream", [&self.streams, &earlier.streams], |&id| id < unused.2, |stream| &stream.name)?;
        for (&id, stream) in &self.streams {
            let Some(namesake) = earlier.stream_named(&stream.name) else { continue };
            if u32::from(stream.era) < u32::from(earlier.streams[&namesake].era) + u32::from(namesake != id)
                || self.shares_era_with_another_order(id, earlier)
            {
                return Err(format!("stream {} would use its numbers again", stream.name));
            }
        }
        for stream in earlier.streams.values() {
            if self.stream_named(&stream.name).is_none() && era::fresh(self) <= u64::from(stream.era) {
                return Err(format!("stream {} could use its numbers again if it came back", stream.name));
            }
        }
        for (&id, stream) in &self.streams {
            // Only a version that knew of an order can withdraw it.
            if self.expire_before(id) < earlier.expire_before(id)
                && self.was_made_from(earlier) == Some(false)
            {
                return Err(format!(
                    "stream {} would deliver batches that operators have expired",
                    stream.name
                ));
            }
            let (now, before) = (self.signers(id), earlier.signers(id));
            if let Some((_, key)) = before.difference(&now).find(|&&(_, key)| !self.is_revoked(key)) {
                return Err(format!("stream {} would lose the batches that key {key} signed", stream.name));
            }
        }
        let forgets = self.unused.0 < unused.0 || self.unused.1 < unused.1 || self.unused.2 < unused.2;
        let forgets = forgets || !earlier.named_ids().all(|id| self.has_given_out(id));
        if forgets || era::fresh(self) < era::fresh(earlier) {
            return Err("it does not know of all that was deleted or replaced".into());
        }
        self.follows_keyrings_of(earlier)
    }

    /// The highest rate that a stream has declared.
    pub fn highest_rate(&self, id: StreamId) -> u32 {
        let former = self.additions.past.streams.rates.get(&id).copied();
        former.max(self.streams.get(&id).map(|stream| stream.rate)).unwrap_or(0)
    }

    /// Whether this version was made from `earlier`, if it remembers that far back.
    pub fn was_made_from(&self, earlier: &Self) -> Option<bool> {
        let ancestors = &self.additions.past.ancestors;
        (ancestors.first()?.0 <= earlier.version).then(|| ancestors.contains(&earlier.as_ancestor()))
    }

    /// A stand-in for this version to sign the next on, which then gets a number above `version` too. Those between are
    /// abandoned.
    pub fn skipping_to(&self, version: u64) -> Self {
        let mut base = self.numbered(version);
        base.abandon_keys_of(self.version + 1..=version);
        base
    }

    /// A stand-in for this version, whose number is at least `version`.
    fn numbered(&self, version: u64) -> Self {
        let mut base = Self { version: self.version.max(version), ..self.clone() };
        base.additions.past.ancestors.extend((version > self.version).then(|| self.as_ancestor()));
        base
    }

    /// A stand-in for both sides of a fork. What is signed on it descends from either. It lacks the nodes, links
    /// and streams whose ids the other side has deleted or given to something else, so those get new ones.
    pub fn merged_with(&self, other: &Self) -> Self {
        let (mut base, unused) = (self.numbered(other.version), other.unused);
        base.nodes
            .retain(|id, node| !other.has_given_out(*id) || has(&other.nodes, id, &node.name, |it| &it.name));
        base.links.retain(|id, link| *id >= unused.1 || has(&other.links, id, &link.name, |it| &it.name));
        base.streams.retain(|id, own| *id >= unused.2 || has(&other.streams, id, &own.name, |it| &it.name));
        for (id, stream) in &mut base.streams {
            // Whatever either side's sources signed stays valid, also under an id that is another node's by now.
            let held = |&(node, key): &_| {
                stream.sources.contains(&node) && base.nodes.get(&node).is_some_and(|node| node.key == key)
            };
            let signers = &self.signers(*id) | &other.signers(*id);
            let is_new = |signer: &_| !held(signer) && !stream.former_keys.contains(signer);
            stream.former_keys.extend(Vec::from_iter(signers.into_iter().filter(is_new)));
        }
        Vec::from_iter(base.streams.keys().copied()).into_iter().for_each(|id| base.merge_era(id, other));
        let gone = self.streams.iter().chain(&other.streams).filter(|(id, _)| !base.streams.contains_key(id));
        let fresh = era::fresh(self).max(era::fresh(other));
        base.additions.fresh_era = gone.map(|(_, stream)| u64::from(stream.era) + 1).fold(fresh, u64::max);
        base.unused = (self.unused.0.max(unused.0), self.unused.1.max(unused.1), self.unused.2.max(unused.2));
        // Either side's sources may run on under a version that is higher than the other side's dismissal.
        let dismissed = other.extensions.dismissed.iter().cloned();
        base.extensions
            .dismissed
            .extend(dismissed.chain([self, other].into_iter().flat_map(Self::dismissible)));
        base.format = self.format.max(other.format);
        base.add_keyrings_of(other);
        base.merge_groups(other);
        for (id, before) in base.expired_by(other) {
            base.extensions.keeping.entry(id).or_default().expire_before = Some(before);
        }
        handover::merge(&mut base, other);
        base.merge_identities([self, other]);
        for side in [self, other] {
            base.record_moves(side);
            base.record_source_links(side);
        }
        let (past, theirs) = (&mut base.additions.past, &other.additions.past);
        past.revoked.extend(&theirs.revoked);
        let highest = |&id| (id, self.highest_rate(id).max(other.highest_rate(id)));
        past.streams.rates = base.streams.keys().map(highest).collect();
        past.former_operators.extend(handover::all_operators(other));
        past.ancestors.extend(theirs.ancestors.iter().copied().chain([self, other].map(Self::as_ancestor)));
        base
    }

    /// The stand-in on which this side's operators sign a merge. It keeps all that [`Self::merged_with`] does, and any stream
    /// whose id only the `other` side has given out, since one with a new id has lost its batches.
    pub fn base_of_merge(&self, other: &Self) -> Self {
        let own = self.merged_with(other);
        if other.streams.keys().all(|&id| id < self.unused.2) {
            return own;
        }
        // A version records much about a stream, and little about a node or a link. So those are what is carried over.
        let mut base = other.merged_with(self);
        base.nodes.extend(own.nodes.into_iter().filter(|&(id, _)| !other.has_given_out(id)));
        base.links.extend(own.links.into_iter().filter(|&(id, _)| id >= other.unused.1));
        base.merge_identities([self, other]);
        base.additions.past.former_operators.extend(&other.operators);
        (base.operators, base.signer) = (own.operators, own.signer);
        base.extensions.failover = own.extensions.failover;
        base
    }

    /// Whether the two differ in nothing but their places in the line of versions.
    pub fn says_the_same_as(&self, other: &Self) -> bool {
        let mut this = Self { version: other.version, ..self.clone() };
        this.additions.past.ancestors.clone_from(&other.additions.past.ancestors);
        this == *other
    }

    /// Every key that vouches for a stream's stored batches, with the id that it signed as.
    fn signers(&self, id: StreamId) -> BTreeSet<(NodeId, PublicKey)> {
        let Some(stream) = self.streams.get(&id) else { return BTreeSet::new() };
        let held = stream.sources.iter().filter_map(|&node| Some((node, self.key(node)?)));
        held.chain(stream.former_keys.iter().copied()).collect()
    }

    fn as_ancestor(&self) -> (u64, Hash) {
        let contents = postcard::to_stdvec(self).expect("a topology always encodes");
        (self.version, blake3::hash(&contents).into())
    }
}

fn keeps_ids<I: Ord, T>(
    kind: &str,
    [now, before]: [&BTreeMap<I, T>; 2],
    was_given_out: impl Fn(&I) -> bool,
    name: impl Fn(&T) -> &String,
) -> Result<(), String> {
    match now.iter().find(|&(id, thing)| was_given_out(id) && !has(before, id, name(thing), &name)) {
        Some((_, thing)) => Err(format!("{kind} {} would get the id of another", name(thing))),
        None => Ok(()),
    }
}

fn has<I: Ord, T>(things: &BTreeMap<I, T>, id: &I, wanted: &str, name: impl Fn(&T) -> &String) -> bool {
    things.get(id).is_some_and(|thing| name(thing).to_lowercase() == wanted.to_lowercase())
}
