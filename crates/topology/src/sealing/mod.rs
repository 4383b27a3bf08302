//! The keys of sealed streams. Whoever signs a version wraps them for their holders, so they spread, last and merge as
//! the topology does (journal/sealed-streams.md).

mod cipher;
mod keyring;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

pub use cipher::{KeyId, MessageKey, StreamKey, Tag};
use keyring::Keyring;
use serde::{Deserialize, Serialize};

use crate::{Node, NodeId, PublicKey, SecretKey, StreamId, Topology, encode};

/// The most receivers of sealed streams, counting each once for each stream. Their copies take 2.6 MB, which is a third
/// of the largest message.
pub(crate) const MAX_READERS: usize = 100_000;

/// What a topology holds for a stream that is sealed, or has been.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Sealing {
    /// Whether new batches are sealed.
    on: bool,
    /// The version that last turned it on, or changed a key.
    since: u64,
    /// The keys of payloads, which receivers hold too. A signed version has one ring, and two sides of a fork have two.
    payloads: Vec<Keyring>,
    /// The keys of fingerprints. No receiver holds these, so they outlast its removal.
    fingerprints: Vec<Keyring>,
    /// The versions that were signed and then given up. Nothing shows whom they gave the keys to.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    abandoned: BTreeSet<u64>,
    /// The nodes that have stopped taking or sending the stream, each with the last version in which it did.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    left: BTreeMap<NodeId, u64>,
    /// See [`Topology::abandon_fingerprints_of`]. Signing clears it.
    #[serde(skip)]
    fingerprints_have_leaked: bool,
}

/// The keys that one node has for a stream, the latest first. It has none for a stream that was never sealed.
#[derive(Clone, Debug, Default)]
pub struct StreamKeys {
    /// Whether new batches must be sealed.
    pub is_sealed: bool,
    /// Those of payloads, with their names.
    pub payloads: Vec<(KeyId, StreamKey)>,
    /// Those of fingerprints.
    pub fingerprints: Vec<StreamKey>,
}

impl StreamKeys {
    /// Whether they include this payload key.
    pub fn has(&self, key: KeyId) -> bool {
        self.payloads.iter().any(|&(id, _)| id == key)
    }
}

impl Topology {
    /// Whether a stream's new batches are sealed.
    pub fn is_sealed(&self, stream: StreamId) -> bool {
        self.extensions.sealing.get(&stream).is_some_and(|it| it.on)
    }

    /// The version that a source needs, to seal as this one does. It is 0 if the stream was never sealed.
    pub fn sealed_since(&self, stream: StreamId) -> u64 {
        self.extensions.sealing.get(&stream).map_or(0, |it| it.since)
    }

    /// The keys that it has for `holder`.
    pub fn stream_keys(&self, stream: StreamId, holder: &SecretKey) -> StreamKeys {
        let open =
            |rings: &[Keyring]| Vec::from_iter(rings.iter().filter_map(|it| it.open(holder)).flatten());
        self.extensions.sealing.get(&stream).map_or_else(StreamKeys::default, |sealing| StreamKeys {
            is_sealed: sealing.on,
            payloads: open(&sealing.payloads).into_iter().map(|key| (key.id(), key)).collect(),
            fingerprints: open(&sealing.fingerprints),
        })
    }

    /// Whether `other` has a payload key that this version lacks, for a stream that both have.
    pub fn lacks_stream_keys_of(&self, other: &Self) -> bool {
        let ids = |sealing: &Sealing| BTreeSet::from_iter(sealing.payloads.iter().flat_map(Keyring::ids));
        let own = |id| self.extensions.sealing.get(&id).map(ids).unwrap_or_default();
        self.sealings_in(other).into_iter().any(|(id, theirs)| !ids(theirs).is_subset(&own(id)))
    }

    /// Whether a stream's present key is wrapped for a signer who is no longer an operator, as release 0.5.0 left it.
    pub fn seals_for_former_operator(&self) -> bool {
        let mut sealed = self.extensions.sealing.iter().filter(|_| !self.operators.contains(&self.signer));
        sealed.any(|(&id, it)| it.payloads.iter().any(|ring| ring.holders() > self.key_holders(id)[0].len()))
    }

    /// Whether a `rival` version has shut somebody out who could read what is sent under this one.
    pub(crate) fn leaks_by(&self, id: StreamId, rival: &Self) -> bool {
        if !self.sealings_in(rival).iter().any(|&(shared, theirs)| shared == id && theirs.on) {
            return false;
        }
        let Some(own) = self.extensions.sealing.get(&id).filter(|own| own.on) else {
            return rival.version >= self.version && rival.sealed_since(id) > self.sealed_since(id);
        };
        let names = BTreeSet::from_iter(rival.readers(id).map(|node| rival.node_name(node).to_lowercase()));
        let ([readers, _], [theirs, _]) = (self.key_holders(id), rival.key_holders(id));
        let is_removed = |node| {
            let Node { name, key, .. } = &self.nodes[&node];
            // Where the rival has another node under this id, each side has added one.
            let is_deleted = rival.has_given_out(node) && !rival.nodes.contains_key(&node);
            // Where this side knows that it has left, this side has let it in again.
            let has_left = rival.extensions.sealing[&id]
                .left
                .get(&node)
                .is_some_and(|at| own.left.get(&node) < Some(at));
            (is_deleted || has_left) && !names.contains(&name.to_lowercase()) && !theirs.contains(key)
        };
        readers.into_iter().any(|key| rival.is_revoked(key))
            || (!own.abandoned.contains(&rival.version) && self.readers(id).any(is_removed))
    }

    /// The nodes that hold a stream's payload keys.
    fn readers(&self, id: StreamId) -> impl Iterator<Item = NodeId> {
        self.streams.get(&id).into_iter().flat_map(|it| it.sources.iter().copied()).chain(self.receivers(id))
    }

    /// Those who hold a stream's payload keys, and those who hold its keys of fingerprints.
    fn key_holders(&self, id: StreamId) -> [BTreeSet<PublicKey>; 2] {
        let sources = self.streams[&id].sources.iter().filter_map(|&node| self.key(node));
        let writers = BTreeSet::from_iter(sources.chain(self.operators.clone()));
        [&writers | &self.receivers(id).filter_map(|node| self.key(node)).collect(), writers]
    }

    /// Has the next version change every stream's payload key, as these versions were given up.
    pub(crate) fn abandon_keys_of(&mut self, versions: RangeInclusive<u64>) {
        self.extensions.sealing.values_mut().for_each(|sealing| sealing.abandoned.extend(versions.clone()));
    }

    /// Has the next version change each key of fingerprints that an `abandoned` one gave to a further source or operator.
    pub fn abandon_fingerprints_of(&mut self, abandoned: &Self) {
        for (id, _) in self.sealings_in(abandoned) {
            let has_leaked = !abandoned.key_holders(id)[1].is_subset(&self.key_holders(id)[1]);
            self.extensions.sealing.entry(id).and_modify(|own| own.fingerprints_have_leaked |= has_leaked);
        }
    }

    /// Adds the keyrings of the `other` side of a fork.
    pub(crate) fn add_keyrings_of(&mut self, other: &Self) {
        for (id, theirs) in self.sealings_in(other) {
            let own = self.extensions.sealing.entry(id).or_default();
            own.since = own.since.max(theirs.since);
            own.abandoned.extend(&theirs.abandoned);
            own.fingerprints_have_leaked |= theirs.fingerprints_have_leaked;
            for (&node, &version) in &theirs.left {
                own.left.entry(node).and_modify(|own| *own = version.max(*own)).or_insert(version);
            }
            own.payloads.extend_from_slice(&theirs.payloads);
            own.fingerprints.extend_from_slice(&theirs.fingerprints);
        }
    }

    /// Checks that it keeps an `earlier` version's keys, and seals under none that a former holder has.
    pub(crate) fn follows_keyrings_of(&self, earlier: &Self) -> Result<(), String> {
        let follow = |now: &[Keyring], before: &[Keyring]| {
            before.iter().all(|it| now.iter().any(|now| now.follows(it)))
        };
        for (id, before) in self.sealings_in(earlier) {
            let follows = |now: &Sealing| {
                follow(&now.payloads, &before.payloads) && follow(&now.fingerprints, &before.fingerprints)
            };
            if !self.extensions.sealing.get(&id).is_some_and(follows) {
                return Err(format!(
                    "sealed stream {} would forget a key, or who has one",
                    self.stream_name(id)
                ));
            }
        }
        Ok(())
    }

    /// What `other` holds for this version's streams.
    fn sealings_in<'a>(&self, other: &'a Self) -> Vec<(StreamId, &'a Sealing)> {
        let is_shared =
            |id| self.streams.get(&id).is_some_and(|own| other.stream_named(&own.name) == Some(id));
        other.extensions.sealing.iter().map(|(&id, it)| (id, it)).filter(|&(id, _)| is_shared(id)).collect()
    }
}

/// Carries keyrings on from `previous`, and says which streams are `sealed` now. Stored batches need the keys of the others.
pub(crate) fn inherit(topology: &mut Topology, previous: Option<&Topology>, sealed: &BTreeSet<StreamId>) {
    previous.inspect(|previous| topology.add_keyrings_of(previous));
    sealed.iter().for_each(|&id| _ = topology.extensions.sealing.entry(id).or_default());
    let mut sealings = std::mem::take(&mut topology.extensions.sealing);
    for (&id, sealing) in &mut sealings {
        sealing.on = sealed.contains(&id);
        if sealing.on && !previous.is_some_and(|previous| previous.is_sealed(id)) {
            sealing.since = topology.version;
        }
        let leavers =
            previous.iter().flat_map(|it| it.readers(id)).filter(|&node| !topology.carries(node, id));
        sealing.left.extend(leavers.map(|node| (node, topology.version)));
        sealing.left.retain(|node, _| topology.nodes.contains_key(node));
    }
    topology.extensions.sealing = sealings;
}

/// Wraps each stream's keys for this version's holders.
pub(crate) fn sign(topology: &mut Topology, operator: &SecretKey) -> Result<(), String> {
    for (id, mut sealing) in topology.extensions.sealing.clone() {
        // Like the nonce of an Ed25519 signature, a new key comes from the signer's secret and all that it signs.
        let mut secret = blake3::Hasher::new_derive_key("rankcast stream key 1");
        secret.update(operator.seed()).update(&encode(topology));
        if !topology.operators.contains(&topology.signer) {
            // This version shuts its own signer out, whose key must then not lead to the new one.
            let mut noise = [0; 32];
            aws_lc_rs::rand::fill(&mut noise).map_err(|_| "this machine gives no random numbers")?;
            secret.update(&noise);
        }
        let [readers, writers] = topology.key_holders(id);
        // No receiver holds a key of fingerprints, and a new one keeps jobs from resuming.
        let has_leaked = [
            sealing.abandoned.contains(&(topology.version - 1)),
            std::mem::take(&mut sealing.fingerprints_have_leaked),
        ];
        for (kind, rings, holders) in
            [(0, &mut sealing.payloads, readers), (1, &mut sealing.fingerprints, writers)]
        {
            let fresh = StreamKey::new(secret.clone().update(&[id.0, kind]).finalize().into());
            let ring = next_ring(rings, &holders, (fresh, !has_leaked[usize::from(kind)]), operator).ok_or_else(|| {
                let name = topology.stream_name(id);
                format!("this key cannot open sealed stream {name}; sign with one that is an operator's on both sides")
            })?;
            if ring.ids().next() == Some(fresh.id()) {
                sealing.since = topology.version;
            }
            *rings = vec![ring];
        }
        topology.extensions.sealing.insert(id, sealing);
    }
    Ok(())
}

/// The ring that follows all of `earlier`. Its present key is `fresh` unless the last can stay.
fn next_ring(
    earlier: &[Keyring],
    holders: &BTreeSet<PublicKey>,
    (fresh, may_stay): (StreamKey, bool),
    operator: &SecretKey,
) -> Option<Keyring> {
    let mut keys = Vec::new();
    for key in earlier.iter().filter_map(|ring| ring.open(operator)).flatten() {
        keys.extend(Some(key).filter(|key| !keys.contains(key)));
    }
    let choices = keys.split_first().filter(|_| may_stay).into_iter().chain([(&fresh, &keys[..])]);
    choices
        .map(|(&present, former)| Keyring::new(present, former, holders))
        .find(|ring| earlier.iter().all(|earlier| ring.follows(earlier)))
}
