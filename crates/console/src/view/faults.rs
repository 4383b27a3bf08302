//! The faults that no outage explains.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use rankcast_protocol::status::{BadLink, Named, Suspected};
use rankcast_topology::Role;
use rankcast_wire::LinkFault;
use serde::Serialize;

use super::{
    Excerpt, LINE, PANEL, Selection, Snapshot, outages,
    snapshot::{Health, Node},
};

#[derive(Serialize)]
pub struct Faults<'a> {
    named: Vec<Liar<'a>>,
    unverifiable: Excerpt<&'a String>,
    suspected: &'a [Suspected],
    troubled: Excerpt<Troubled<'a>>,
    /// The nodes that raised each kind.
    alarms: Excerpt<(&'a str, Excerpt<&'a str>)>,
    bad_links: Excerpt<LinkGroup<'a>>,
}

#[derive(Serialize)]
struct Liar<'a> {
    relay: &'a str,
    offence: &'a str,
    entry_links: Excerpt<&'a String>,
    affected: Excerpt<&'a String>,
}

#[derive(Serialize)]
struct Troubled<'a> {
    name: &'a str,
    role: Role,
    trouble: String,
}

/// Faults of one kind on the links of one node.
#[derive(Serialize)]
struct LinkGroup<'a> {
    kind: LinkFault,
    node: &'a str,
    links: usize,
    reports: Excerpt<&'a BadLink>,
}

impl<'a> Faults<'a> {
    pub fn new(snapshot: &'a Snapshot, selection: &Selection) -> Self {
        let status = &snapshot.status;
        let liar = |Named { relay, offence, entry_links, affected, .. }: &'a Named| {
            let most = if selection.liar.as_ref() == Some(relay) { usize::MAX } else { LINE };
            let [entry_links, affected] = [entry_links, affected].map(|names| Excerpt::new(names, most));
            Liar { relay, offence, entry_links, affected }
        };
        let mut troubled = Vec::from_iter(snapshot.nodes().filter_map(|node| {
            Some(Troubled { name: node.name(), role: node.role, trouble: trouble(node, status.version)? })
        }));
        troubled.sort_by_key(|node| node.role);
        Self {
            named: status.named.iter().map(liar).collect(),
            unverifiable: Excerpt::new(&status.unverifiable, LINE),
            suspected: &status.suspected,
            troubled: Excerpt::new(troubled, PANEL),
            alarms: alarms(snapshot),
            bad_links: link_groups(snapshot),
        }
    }
}

/// What is wrong with a node, beyond what the outages and the table of substations show.
pub(super) fn trouble(node: Node, version: u64) -> Option<String> {
    if let Some(loss) = node.loss() {
        Some(loss)
    } else if node.stalled.is_some() && !node.is_out {
        Some("short of processor time".into())
    } else if node.is_out || node.role == Role::Receiver {
        None
    } else if let Some(other) = node.version.filter(|&own| own != version) {
        Some(format!("on topology version {other}"))
    } else if node.health() == Health::Silent {
        Some("its stream's thread does not answer".into())
    } else if node.rate("refused") > 0.0 {
        Some(format!("refusing errors above t, {} times so far", node.total("refused")))
    } else {
        (node.health() == Health::Behind).then(|| "catching up".into())
    }
}

fn alarms(snapshot: &Snapshot) -> Excerpt<(&str, Excerpt<&str>)> {
    let mut kinds = BTreeMap::<&str, Vec<_>>::new();
    for node in snapshot.nodes() {
        node.status.alarms.iter().for_each(|kind| kinds.entry(kind).or_default().push(node.name()));
    }
    Excerpt::new(kinds.into_iter().map(|(kind, nodes)| (kind, Excerpt::new(nodes, LINE))), PANEL)
}

pub fn unexplained_links(snapshot: &Snapshot) -> impl Iterator<Item = &BadLink> {
    snapshot.status.bad_links.iter().filter(|bad| outages::explaining(snapshot, bad).is_none())
}

/// A report goes to whichever of its ends has more of that kind. The largest group comes first.
fn link_groups(snapshot: &Snapshot) -> Excerpt<LinkGroup<'_>> {
    let mut counts = BTreeMap::<_, usize>::new();
    for bad in unexplained_links(snapshot) {
        bad.ends.iter().for_each(|end| *counts.entry((bad.kind, end)).or_default() += 1);
    }
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for bad in unexplained_links(snapshot) {
        let [sender, reporter] = bad.ends.each_ref().map(|end| (counts[&(bad.kind, end)], end));
        groups.entry((bad.kind, sender.max(reporter).1)).or_default().push(bad);
    }
    let mut groups = Vec::from_iter(groups.into_iter().map(|((kind, node), reports)| {
        let links = BTreeSet::from_iter(reports.iter().map(|bad| &bad.link)).len();
        LinkGroup { kind, node, links, reports: Excerpt::new(reports, 2) }
    }));
    groups.sort_by_key(|group| Reverse(group.links));
    Excerpt::new(groups, PANEL)
}
