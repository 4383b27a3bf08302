//! What one side of a fork owes the other. Only operators can join the two, and until then batches must still cross.

use std::collections::BTreeSet;

use crate::{Format, Mesh, NodeId, PublicKey, StreamId, Topology};

/// What a key may sign for a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Office {
    /// Flights and heads.
    Source,
    /// Only what shows the past.
    FormerSource,
    /// Heads with no reading of the stream clock.
    Keeper,
}

/// The keys that only versions beyond a fork give an office. Nobody signs or stores this.
pub type RivalKeys = BTreeSet<(StreamId, Office, NodeId, PublicKey)>;

impl Topology {
    /// Whether a node that holds `other` would never take this version. A version that this one has replaced or merged
    /// is no rival, so a relay brings back no key by showing it again.
    pub fn is_rival(&self, other: &Self) -> bool {
        // Below format 5, an ancestor's keys may have been given up with no record.
        let is_ancestor = self.was_made_from(other).unwrap_or(other.format < Format::Five);
        other.version >= self.version || (!is_ancestor && self.descends_from(other).is_err())
    }

    /// The keys that only these versions give an office in one of this one's streams, and that none has revoked.
    pub fn keys_of_rivals(&self, rivals: &[Mesh]) -> RivalKeys {
        let shared = |rival: &Self, id| {
            self.streams.get(&id).is_some_and(|own| rival.stream_named(&own.name) == Some(id))
        };
        let is_revoked = |key| self.is_revoked(key) || rivals.iter().any(|rival| rival.is_revoked(key));
        let theirs =
            rivals.iter().flat_map(|rival| rival.offices().filter(move |&(id, ..)| shared(rival, id)));
        &theirs.filter(|&(.., key)| !is_revoked(key)).collect::<RivalKeys>() - &self.offices().collect()
    }

    /// Whether a `rival` shows that what a source writes would be lost to its side, take numbers that are in use there, or be
    /// read by somebody whom it has shut out.
    pub fn is_overruled(&self, source: NodeId, rival: &Self) -> bool {
        self.streams.iter().filter(|(_, own)| own.sources.contains(&source)).any(|(&id, own)| {
            let is_overtaken = rival.stream_named(&own.name) == Some(id) && rival.streams[&id].era > own.era;
            is_overtaken
                || self.leaks_by(id, rival)
                || self.shares_era_with_another_order(id, rival)
                || self.key(source).is_some_and(|key| rival.is_revoked(key))
        })
    }

    /// The streams in which a `rival` expires more batches than this version does, each with its `expire_before`.
    pub fn expired_by(&self, rival: &Self) -> Vec<(StreamId, u64)> {
        let shared = self.streams.iter().filter(|&(&id, own)| rival.stream_named(&own.name) == Some(id));
        shared
            .map(|(&id, _)| (id, rival.expire_before(id)))
            .filter(|&(id, before)| before > self.expire_before(id))
            .collect()
    }

    /// The highest `expire_before` of a stream beyond a fork, where that is above this version's own.
    pub fn rivals_expire_before(&self, stream: StreamId) -> u64 {
        self.extensions.keeping.get(&stream).map_or(0, |keeping| keeping.rivals_expire_before)
    }

    /// The keys under which a node holds an office, here or beyond a fork. The likeliest comes first.
    pub fn keys_in(&self, office: Office, stream: StreamId, node: NodeId) -> impl Iterator<Item = PublicKey> {
        let (present, former) = match office {
            Office::Source => (self.source_key(stream, node), None),
            Office::Keeper => (self.keeper_key(stream, node), None),
            Office::FormerSource => (None, self.streams.get(&stream)),
        };
        let former = former.into_iter().flat_map(|stream| stream.former_keys.iter().rev());
        let rivals = self.rival_keys.iter().filter(move |it| (it.0, it.1, it.2) == (stream, office, node));
        present
            .into_iter()
            .chain(former.filter(move |it| it.0 == node).map(|it| it.1))
            .chain(rivals.map(|it| it.3))
    }

    fn offices(&self) -> impl Iterator<Item = (StreamId, Office, NodeId, PublicKey)> {
        self.streams.iter().flat_map(move |(&id, stream)| {
            let sources = stream.sources.iter().map(|&node| (Office::Source, node));
            let present = sources.chain(self.keepers_and_spares(id).map(|node| (Office::Keeper, node)));
            let former =
                stream.former_keys.iter().map(move |&(node, key)| (id, Office::FormerSource, node, key));
            present.filter_map(move |(office, node)| Some((id, office, node, self.key(node)?))).chain(former)
        })
    }
}

impl Mesh {
    /// The same version, for checking and opening what may have come across a fork.
    pub fn with_rival_keys(&self, rivals: &[Self]) -> Self {
        let add = |topology: &mut Topology| {
            topology.rival_keys = self.keys_of_rivals(rivals);
            for rival in rivals {
                topology.add_keyrings_of(rival);
                topology.doubt_ids_of(rival);
                for (id, before) in self.expired_by(rival) {
                    let highest =
                        &mut topology.extensions.keeping.entry(id).or_default().rivals_expire_before;
                    *highest = before.max(*highest);
                }
            }
        };
        Self::new(self.derive(add).expect("a topology in force decodes"))
    }
}
