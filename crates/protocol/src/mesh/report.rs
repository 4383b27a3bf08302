//! What a node signs about its own inbound links. A liar can take out only those.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_carry::Cited;
use rankcast_plan::Loss;
use rankcast_topology::{
    DeploymentId, LinkId, Mesh, NodeId, Rejected, Signable, Signed, StreamId, Tail, Verified,
};
use rankcast_wire::LinkFault;
use serde::{Deserialize, Serialize};

/// A node's numbered findings. Each replaces the one before.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub deployment: DeploymentId,
    pub node: NodeId,
    /// The topology's version in the high half, and a count in the low half.
    pub number: u64,
    pub findings: Findings,
}

impl Report {
    /// Accepts a report that its node signed, and that holds no more than an honest one can.
    pub(super) fn verify(signed: Signed<Self>, mesh: &Mesh) -> Result<Verified<Self>, Rejected> {
        signed.verify(|report| {
            let Findings { links, starved, more } = &report.findings;
            let modest = links.len() <= 2 * mesh.neighbours(report.node).len() + 8
                && more.never_up.len().max(more.overloaded_senders.len()).max(more.held_down.len())
                    <= links.len()
                && more.cited.len() <= links.iter().map(|(_, f)| f.withheld.len()).sum()
                && starved.len() <= 255
                && links.iter().all(|(_, f)| f.withheld.len() <= 255);
            mesh.key(report.node).filter(|_| modest && report.deployment == mesh.deployment)
        })
    }

    /// The number that follows `last` under a version of the topology.
    pub fn next_number(last: Option<&Self>, version: u64) -> u64 {
        last.map_or(0, |last| last.number).max(version << u32::BITS).saturating_add(1)
    }

    /// The version of the topology that it was made under, which says whose keys it speaks of.
    pub fn version(&self) -> u64 {
        self.number >> u32::BITS
    }
}

impl Signable for Report {
    const CONTEXT: &'static str = "rankcast link report 1";
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// The inbound links that have something wrong.
    pub links: Vec<(LinkId, Finding)>,
    /// Streams of which the node got too little to pass on, so its own silence is not its fault.
    pub starved: Vec<StreamId>,
    pub more: Tail<MoreFindings>,
}

/// What only formats from 5 can say.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct MoreFindings {
    /// The links to receivers that are down, and have not been up since this node started.
    pub never_up: Vec<LinkId>,
    /// Whether the node is short of processor time, which makes sound links to it and from it seem to withhold.
    pub overloaded: bool,
    /// The links that a receiver charges, and whose senders have told it that they are short of it.
    pub overloaded_senders: Vec<LinkId>,
    /// With quarantine off: whether a receiver has lately been unable to check a relay below a liar.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub unverifiable: bool,
    /// From a source or a relay: the links to relays and keepers that are up again, and count as down as they have flapped.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub held_down: Vec<LinkId>,
    /// Beside a charge by an `addressed_only` receiver, or one that passes its blame up: batches that the link did not bring.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub cited: Vec<(LinkId, StreamId, Cited)>,
}

impl Findings {
    /// The links that have brought false packets.
    pub fn accused(&self) -> impl Iterator<Item = LinkId> {
        self.links.iter().filter(|(_, finding)| finding.false_packets).map(|&(link, _)| link)
    }

    /// Whether there is any.
    pub fn accuse(&self) -> bool {
        self.accused().next().is_some()
    }

    /// Each link that withholds, with each of its streams.
    pub fn charges(&self) -> BTreeSet<(LinkId, StreamId)> {
        self.links.iter().flat_map(|(link, it)| it.withheld.iter().map(|&stream| (*link, stream))).collect()
    }

    /// Adds a charge of withholding.
    pub fn charge(&mut self, link: LinkId, stream: StreamId) {
        let at = self.links.binary_search_by_key(&link, |&(link, _)| link).unwrap_or_else(|at| {
            self.links.insert(at, (link, Finding::default()));
            at
        });
        let withheld = &mut self.links[at].1.withheld;
        if let Err(at) = withheld.binary_search(&stream) {
            withheld.insert(at, stream);
        }
    }

    /// Adds the finding of false packets to these links.
    pub fn uphold(&mut self, accused: impl Iterator<Item = LinkId>) {
        let mut links = BTreeMap::from_iter(std::mem::take(&mut self.links));
        accused.for_each(|link| links.entry(link).or_default().false_packets = true);
        self.links = links.into_iter().collect();
    }

    /// Withdraws the finding of false packets from the links that are `cleared`.
    pub fn acquit(&mut self, cleared: impl Fn(LinkId) -> bool) {
        self.links.iter_mut().for_each(|(link, finding)| finding.false_packets &= !cleared(*link));
    }
}

/// What is wrong with one inbound link.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    pub down: bool,
    pub corrupting: bool,
    pub false_packets: bool,
    /// Loss well above the declared share.
    pub loss: Option<Loss>,
    /// Streams whose planned packets do not come.
    pub withheld: Vec<StreamId>,
}

impl Finding {
    /// Its faults, but for withholding, which only the sender's own report can settle.
    pub fn faults(&self) -> impl Iterator<Item = LinkFault> + use<> {
        [
            (self.down, LinkFault::Down),
            (self.corrupting, LinkFault::Corrupting),
            (self.false_packets, LinkFault::FalsePackets),
            (self.loss.is_some(), LinkFault::Lossy),
        ]
        .into_iter()
        .filter_map(|(found, fault)| found.then_some(fault))
    }
}
