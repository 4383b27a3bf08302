//! Telling a source that it has been removed, or that its key has been replaced. Its links no longer come up, so no
//! version reaches it, and with its old keepers it could go on acknowledging batches that nobody gets.

use std::{collections::BTreeSet, net::SocketAddr};

use serde::{Deserialize, Serialize};

use crate::{
    DeploymentId, NodeId, Operators, PublicKey, Role, SecretKey, Signable, Signed, Topology, Verified,
};

/// Every source of eight streams with all their standbys, in about 20 kB.
const MAX_DISMISSED: usize = 64;
/// Three moves of a source with twenty links.
const MAX_FORMER_LINKS: usize = 64;

/// An operator's word that a key is no source's in a version. Whoever runs with it must not write before it has that version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dismissal {
    deployment: DeploymentId,
    version: u64,
    signer: PublicKey,
    key: PublicKey,
}

impl Signable for Dismissal {
    const CONTEXT: &'static str = "rankcast dismissal 1";
}

/// A dismissal, and where its source was.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dismissed {
    /// The key that it ran with.
    pub key: PublicKey,
    /// The source's ends of its links. Only callers from these are told.
    pub addresses: BTreeSet<SocketAddr>,
    /// What they are told. It is there once the version is signed.
    pub notice: Option<Signed<Dismissal>>,
}

/// Where a link's ends were: a source's, and then its neighbour's.
pub type SourceLink = [(NodeId, SocketAddr); 2];

impl Topology {
    /// The dismissed sources that may call from an address.
    pub fn dismissed_at(&self, address: SocketAddr) -> impl Iterator<Item = &Dismissed> {
        self.extensions.dismissed.iter().filter(move |it| {
            it.addresses.contains(&address) || self.former_links(it).any(|[source, _]| source.1 == address)
        })
    }

    /// The addresses at which a removed source may call a node, on ports that none of its links uses.
    pub fn ports_for_the_removed(&self, node: NodeId) -> BTreeSet<SocketAddr> {
        let links = self.extensions.dismissed.iter().flat_map(|it| self.former_links(it));
        let own = links.filter(|[source, far]| far.0 == node && !self.nodes.contains_key(&source.0));
        let mut addresses = BTreeSet::from_iter(own.map(|[_, far]| far.1));
        addresses.retain(|&address| {
            let mut ends = self.links.values().flat_map(|link| &link.ends);
            ends.all(|end| end.address != address && (end.node, end.address.port()) != (node, address.port()))
        });
        addresses
    }

    fn former_links(&self, source: &Dismissed) -> impl Iterator<Item = &SourceLink> {
        self.extensions.source_links.get(&source.key).into_iter().flatten()
    }

    fn source_links(&self) -> impl Iterator<Item = (PublicKey, SourceLink)> {
        let ends = self.links.values().map(|link| link.ends.each_ref().map(|end| (end.node, end.address)));
        ends.flat_map(|[a, b]| [[a, b], [b, a]]).filter_map(|link| {
            self.nodes.get(&link[0].0).filter(|it| it.role == Role::Source).map(|source| (source.key, link))
        })
    }

    /// Remembers the links that sources had under an `earlier` version, since one may never have got a later.
    pub(crate) fn record_source_links(&mut self, earlier: &Self) {
        let present = BTreeSet::from_iter(self.source_links().map(|(_, link)| link));
        let older = earlier.extensions.source_links.iter();
        let older = older.flat_map(|(&key, links)| links.iter().map(move |&link| (key, link)));
        for (key, link) in earlier.source_links().chain(older).filter(|(_, link)| !present.contains(link)) {
            let links = self.extensions.source_links.entry(key).or_default();
            if links.len() < MAX_FORMER_LINKS && !links.contains(&link) {
                links.push(link);
            }
        }
    }

    /// Whether a notice claims that one of these `operators` has since dismissed `key`. Its signature is not checked.
    pub fn claims_to_dismiss(
        &self,
        key: PublicKey,
        notice: &Signed<Dismissal>,
        operators: &Operators,
    ) -> bool {
        notice.peek().is_ok_and(|it| {
            (it.deployment, it.key) == (self.deployment, key)
                && it.version > self.version
                && operators.contains(&it.signer)
        })
    }

    /// The version that a source with this topology and `key` must wait for, if the notice proves that claim.
    pub fn awaited_version(
        &self,
        key: PublicKey,
        notice: Signed<Dismissal>,
        operators: &Operators,
    ) -> Option<u64> {
        let applies = self.claims_to_dismiss(key, &notice, operators);
        notice.verify(|it| applies.then_some(it.signer)).ok().map(|dismissal| dismissal.version)
    }

    /// What it would take to dismiss each of its sources.
    pub(crate) fn dismissible(&self) -> impl Iterator<Item = Dismissed> {
        self.nodes.iter().filter(|(_, node)| node.role == Role::Source).map(|(&id, node)| {
            let ends = self.links.values().flat_map(|link| &link.ends).filter(|end| end.node == id);
            Dismissed { key: node.key, addresses: ends.map(|end| end.address).collect(), notice: None }
        })
    }
}

/// Carries dismissals on from `previous`, and adds its sources that have gone.
pub fn inherit(topology: &mut Topology, previous: &Topology) {
    let mut seen = BTreeSet::from_iter(topology.dismissible().map(|source| source.key));
    let oldest_first =
        Vec::from_iter(previous.extensions.dismissed.iter().cloned().chain(previous.dismissible()));
    let latest = oldest_first.into_iter().rev().filter(|it| seen.insert(it.key));
    let mut dismissed = Vec::from_iter(latest.take(MAX_DISMISSED));
    dismissed.reverse();
    let keys = topology.dismissible().map(|it| it.key).chain(dismissed.iter().map(|it| it.key));
    let keys = BTreeSet::from_iter(keys);
    topology.extensions.dismissed = dismissed;
    topology.record_source_links(previous);
    topology.extensions.source_links.retain(|key, _| keys.contains(key));
}

/// Signs the dismissals that are new in this version.
pub fn sign(topology: &mut Topology, operator: &SecretKey) {
    let Topology { deployment, version, signer, .. } = *topology;
    for Dismissed { key, notice, .. } in &mut topology.extensions.dismissed {
        let dismissal = Dismissal { deployment, version, signer, key: *key };
        notice.get_or_insert_with(|| Verified::sign(dismissal, operator).signed().clone());
    }
}
