//! What a node knows of the mesh, as `rankcast status` and the console show it. A monitor knows of
//! every node, and any other node of itself.

use std::collections::BTreeMap;

use rankcast_topology::{Format, Role};
use rankcast_wire::LinkFault;
use serde::{Deserialize, Serialize};

use crate::mesh::progress::NEWEST_FORMAT;
pub use crate::mesh::progress::{Standing, State};

/// The answer to a status request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The node that answers.
    pub node: String,
    /// Its topology's version.
    pub version: u64,
    /// Relays that lied.
    pub named: Vec<Named>,
    /// Relays that audits could lately neither clear nor convict.
    pub unverifiable: Vec<String>,
    /// Faulty links.
    pub bad_links: Vec<BadLink>,
    /// The links that errors' structure points to.
    pub entry_links: Vec<String>,
    /// The nodes that it knows of.
    pub nodes: Vec<NodeStatus>,
}

/// A relay that lied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Named {
    /// The relay.
    pub relay: String,
    /// The proof's file in the answering node's folder, unless the relay is only witnessed.
    pub proof: Option<String>,
    /// What it did.
    pub offence: String,
    /// The links on which its errors entered, as far as their structure shows.
    pub entry_links: Vec<String>,
    /// The receivers that have reported errors which it can explain.
    pub affected: Vec<String>,
    /// The receivers that got bytes from it which it had not signed.
    pub witnesses: Vec<String>,
}

/// A fault in one direction of a link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BadLink {
    /// The link.
    pub link: String,
    /// The sender, then the node that reports the fault.
    pub ends: [String; 2],
    /// The fault.
    pub kind: LinkFault,
    /// The share of datagrams lost, where that is well above the declared one.
    pub loss: Option<f32>,
}

/// A node's last word about itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node.
    pub name: String,
    /// Its role.
    pub role: Role,
    /// How long ago it was heard, if ever.
    pub heard_ms_ago: Option<u64>,
    /// Whether that is too long ago to believe the rest.
    pub unheard: bool,
    /// Its topology's version.
    pub version: Option<u64>,
    /// Its totals since it started, where they are not zero.
    pub counters: BTreeMap<String, u64>,
    /// How much a second they rose between its last two words.
    pub rates: BTreeMap<String, f32>,
    /// How it stands with each stream.
    pub streams: BTreeMap<String, Standing>,
}

impl NodeStatus {
    /// Whether it has said that its release knows `format`. The first release knows one, and does not say.
    pub fn knows(&self, format: Format) -> bool {
        self.counters.get(NEWEST_FORMAT).copied().unwrap_or(1) >= u8::from(format).into()
    }
}
