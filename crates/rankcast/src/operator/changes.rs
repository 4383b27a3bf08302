//! What differs between two versions of a topology, in an operator's words.

use std::{collections::BTreeMap, fmt::Display};

use rankcast_topology::{Link, LinkId, Node, NodeId, Stream, StreamId, Topology};

/// A thing's settings, under their names in `topology.toml`.
type Fields = Vec<(&'static str, String)>;

/// One line for each difference.
pub fn describe(old: &Topology, new: &Topology) -> Vec<String> {
    let (old, new) = (things(old), things(new));
    // A name in another letter case is the same thing's.
    let mut gone =
        BTreeMap::from_iter(old.iter().map(|(name, fields)| (name.to_lowercase(), (name, fields))));
    let mut lines = Vec::new();
    for (name, fields) in &new {
        let Some((former, before)) = gone.remove(&name.to_lowercase()) else {
            let fields = Vec::from_iter(fields.iter().map(|(field, value)| format!("{field} {value}")));
            lines.push(if fields.is_empty() {
                format!("+ {name}")
            } else {
                format!("+ {name}: {}", fields.join(", "))
            });
            continue;
        };
        if former != name {
            lines.push(format!("~ {former}: now {name}"));
        }
        let changed = before.iter().zip(fields).filter(|(before, after)| before != after);
        lines.extend(
            changed.map(|((field, before), (_, after))| format!("~ {name}: {field} {before} -> {after}")),
        );
    }
    gone.into_values().map(|(name, _)| format!("- {name}")).chain(lines).collect()
}

/// The nodes, links and streams that keep their names and get other ids, which `describe` cannot see.
pub fn renewed(old: &Topology, new: &Topology) -> Vec<String> {
    let before = BTreeMap::from_iter(ids(old).map(|(name, id)| (name.to_lowercase(), id)));
    let is_renewed =
        |(name, id): &(String, u32)| before.get(&name.to_lowercase()).is_some_and(|was| was != id);
    ids(new).filter(is_renewed).map(|(name, _)| name).collect()
}

fn ids(topology: &Topology) -> impl Iterator<Item = (String, u32)> {
    let streams = topology.streams.iter().map(|(id, it)| (format!("stream {}", it.name), id.0.into()));
    let nodes = topology.nodes.iter().map(|(id, it)| (format!("node {}", it.name), id.0));
    let links = topology.links.iter().map(|(id, it)| (format!("link {}", it.name), id.0));
    streams.chain(nodes).chain(links)
}

fn things(topology: &Topology) -> BTreeMap<String, Fields> {
    let operators = topology.operators.iter().map(|key| (format!("operator {key}"), Vec::new()));
    let revoked = topology.additions.past.revoked.iter().map(|key| (format!("revoked {key}"), Vec::new()));
    let nodes = topology.nodes.iter().map(|(&id, n)| (format!("node {}", n.name), node(topology, id, n)));
    let links = topology.links.iter().map(|(&id, l)| (format!("link {}", l.name), link(topology, id, l)));
    let streams =
        topology.streams.iter().map(|(&id, s)| (format!("stream {}", s.name), stream(topology, id, s)));
    let settings = ("settings".to_owned(), settings(topology));
    operators.chain(revoked).chain(nodes).chain(links).chain(streams).chain([settings]).collect()
}

fn settings(topology: &Topology) -> Fields {
    vec![
        ("k", topology.code.k.to_string()),
        ("t", topology.code.t.to_string()),
        ("plan", serde_json::json!(topology.plan).to_string()),
        ("quarantine", topology.quarantine.to_string()),
        ("failover", serde_json::json!(topology.extensions.failover).to_string()),
        ("retention_s", topology.retention.as_secs().to_string()),
        ("format", u8::from(topology.format).to_string()),
    ]
}

fn node(topology: &Topology, id: NodeId, node: &Node) -> Fields {
    let takes = node.takes.as_ref().map(|takes| list(takes.iter().map(|&id| topology.stream_name(id))));
    let resources = topology.resources(id);
    let own = topology.addressed_only(id);
    let declared = |value: Option<u32>| value.map_or("none".into(), |value| value.to_string());
    vec![
        ("role", serde_json::json!(node.role).to_string()),
        ("key", node.key.to_string()),
        ("site", format!("{:?}", node.site.as_deref().unwrap_or_default())),
        ("position", list(node.position.iter().flatten())),
        ("takes", takes.unwrap_or("all".into())),
        ("groups", list(topology.groups_of(id))),
        ("addressed_only", own.is_some().to_string()),
        ("addressed_rate", declared(own.map(|own| own.rate))),
        ("addressed_bytes", declared(own.map(|own| own.batch_bytes))),
        ("drained", node.drained.to_string()),
        ("history_mb", topology.extensions.histories.get(&id).map_or("default".into(), u32::to_string)),
        ("store_mb", (topology.store_bytes(id) / 1_000_000).to_string()),
        ("cores", declared(resources.cores)),
        ("nic_mbit", declared(resources.nic_mbit)),
        ("memory_mb", declared(resources.memory_mb)),
    ]
}

fn link(topology: &Topology, id: LinkId, link: &Link) -> Fields {
    let address = |it| if rankcast_topology::is_stand_in(it) { "dials out".into() } else { format!("{it}") };
    let mbit = |bits: Option<u64>| bits.map_or("uncapped".into(), |bits| (bits as f64 / 1e6).to_string());
    vec![
        ("ends", names(topology, link.ends.iter().map(|end| &end.node))),
        ("addresses", list(link.ends.iter().map(|end| address(end.address)))),
        ("capacity_mbit", list(link.ends.iter().map(|end| mbit(end.capacity)))),
        ("delay_ms", (link.delay.as_nanos() as f64 / 1e6).to_string()),
        ("loss", link.loss.to_string()),
        ("burst", topology.burst(id).to_string()),
        ("mtu", link.mtu.to_string()),
        ("dscp", link.dscp.to_string()),
        ("drained", link.drained.to_string()),
        ("metered", topology.is_metered(id).to_string()),
    ]
}

fn stream(topology: &Topology, id: StreamId, stream: &Stream) -> Fields {
    let order = topology.order(id).map(|order| {
        let writer = order.writer.map(|writer| format!(" for {}", topology.node_name(writer)));
        names(topology, order.seats.keys()) + &writer.unwrap_or_default()
    });
    vec![
        ("sources", names(topology, &stream.sources)),
        ("keepers", names(topology, &stream.keepers)),
        ("spares", names(topology, topology.spares(id))),
        ("rate", stream.rate.to_string()),
        ("batch_bytes", stream.batch_bytes.to_string()),
        ("within_ms", topology.within_ms(id).to_string()),
        ("sealed", topology.is_sealed(id).to_string()),
        ("era", stream.era.to_string()),
        ("expire_before", topology.expire_before(id).to_string()),
        ("keep_s", topology.keep(id).as_secs().to_string()),
        ("keep_mb", (topology.keep_bytes(id) / 1_000_000).to_string()),
        ("order", order.unwrap_or("none".into())),
        ("former keys that vouch for stored batches", stream.former_keys.len().to_string()),
    ]
}

fn names<'a>(topology: &Topology, nodes: impl IntoIterator<Item = &'a NodeId>) -> String {
    list(nodes.into_iter().map(|&id| topology.node_name(id)))
}

fn list(items: impl Iterator<Item = impl Display>) -> String {
    format!("[{}]", items.map(|item| item.to_string()).collect::<Vec<_>>().join(", "))
}

#[cfg(test)]
mod tests {
    use rankcast_topology::{Draft, Sample};

    use super::*;

    #[test]
    fn every_key_of_the_file_is_shown() {
        let mut sample = Sample::new().stream("s", &["r"]).receiver("x", &["r"]);
        sample.draft.revoked.push(Sample::key("stolen").public().to_string());
        let shown = things(&sample.mesh());
        let is_shown = |key: &str| {
            shown.iter().any(|(thing, fields)| {
                thing.starts_with(key.trim_end_matches('s')) || fields.iter().any(|&(field, _)| field == key)
            })
        };
        // As JSON, a draft has every key but those that are left out while false.
        let draft = serde_json::to_value::<Draft>(sample.draft).unwrap();
        let tables = [&draft, &draft["stream"][0], &draft["node"][0], &draft["link"][0]];
        let keys = tables.into_iter().flat_map(|table| table.as_object().unwrap().keys());
        let left_out = Vec::from_iter(keys.filter(|key| !is_shown(key)));
        // The first never changes, a name heads its lines, and a node's address is shown with each link.
        assert_eq!(left_out, ["deployment", "name", "address", "name", "name"]);
    }
}
