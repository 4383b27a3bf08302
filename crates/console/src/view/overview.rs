//! All that the page polls.

use std::collections::BTreeMap;

use rankcast_topology::{NodeId, Role};
use rankcast_wire::LinkFault;
use serde::Serialize;

use super::{
    Excerpt, Selection, Snapshot,
    faults::{Faults, unexplained_links},
    node::NodePage,
    outages::{self, Outage},
    snapshot::{Health, Node},
    streams::Stream,
    substations::Table,
};

#[derive(Serialize)]
pub struct Overview<'a> {
    monitor: &'a str,
    version: u64,
    figures: Figures,
    streams: Vec<Stream<'a>>,
    outages: Excerpt<Outage<'a>>,
    #[serde(flatten)]
    faults: Faults<'a>,
    substations: Table<'a>,
    node: Option<NodePage<'a>>,
    marks: Marks<'a>,
}

#[derive(Serialize)]
struct Figures {
    /// Summed over the substations.
    rates: BTreeMap<&'static str, f32>,
    /// Relays that decode refuse too, but do not count their receptions.
    refused_at_relays: f32,
    worst_delay_ms: Option<f32>,
}

/// How the map differs from that of a healthy mesh.
#[derive(Serialize)]
struct Marks<'a> {
    nodes: BTreeMap<Health, Vec<NodeId>>,
    links: BTreeMap<&'a str, LinkFault>,
    /// These two are the selected liar's, or else the first's.
    entry_links: &'a [String],
    affected: Vec<NodeId>,
}

impl<'a> Overview<'a> {
    pub fn new(snapshot: &'a Snapshot, selection: &Selection) -> Self {
        Self {
            monitor: &snapshot.status.node,
            version: snapshot.mesh.version,
            figures: Figures::new(snapshot),
            streams: snapshot.mesh.streams.keys().map(|&id| Stream::new(snapshot, id)).collect(),
            outages: outages::list(snapshot),
            faults: Faults::new(snapshot, selection),
            substations: Table::new(snapshot, selection),
            node: selection.node.as_ref().and_then(|name| NodePage::new(snapshot, name)),
            marks: Marks::new(snapshot, selection),
        }
    }
}

impl Figures {
    fn new(snapshot: &Snapshot) -> Self {
        let sum = |role, counter| snapshot.with_role(role).fold(0.0, |sum, node| sum + node.rate(counter));
        let counters = ["receptions", "corrected", "refused", "timed", "repaired"];
        Self {
            rates: counters.map(|counter| (counter, sum(Role::Receiver, counter))).into(),
            refused_at_relays: sum(Role::Relay, "refused"),
            worst_delay_ms: snapshot.with_role(Role::Receiver).filter_map(Node::delay_ms).reduce(f32::max),
        }
    }
}

impl<'a> Marks<'a> {
    fn new(snapshot: &'a Snapshot, selection: &Selection) -> Self {
        let status = &snapshot.status;
        let mut nodes = BTreeMap::<_, Vec<_>>::new();
        for &id in snapshot.mesh.nodes.keys() {
            let health = snapshot.node(id).map_or(Health::Unheard, Node::health);
            if health > Health::Standby {
                nodes.entry(health).or_default().push(id);
            }
        }
        let mut links = BTreeMap::new();
        for bad in unexplained_links(snapshot) {
            let kind = links.entry(bad.link.as_str()).or_insert(bad.kind);
            *kind = bad.kind.min(*kind);
        }
        let selected = status.named.iter().find(|named| selection.liar.as_ref() == Some(&named.relay));
        let liar = selected.or(status.named.first());
        let affected = liar.into_iter().flat_map(|liar| &liar.affected);
        Self {
            nodes,
            links,
            entry_links: liar.map_or(&status.entry_links, |liar| &liar.entry_links),
            affected: affected.filter_map(|name| Some(snapshot.named(name)?.id)).collect(),
        }
    }
}
