//! The rules that every signed topology keeps, so that nodes can rely on them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use crate::{
    Code, Format, Link, LinkId, MAX_BATCH_BYTES, NodeId, PublicKey, Role, Stream, StreamId, Topology,
};

/// A batch that waited longer for company would look to its publisher as if the log had halted.
const MOST_WITHIN_MS: u32 = 250;
/// The most that a frame adds to a packet.
const FRAME_HEAD_BYTES: usize = 6;
/// A source takes a keeper whose answer is this old to be away.
const MAX_KEEPER_ROUND_TRIP: Duration = Duration::from_secs(1);
/// Enough to move a log of five keepers in one version.
const MAX_SPARES: usize = 5;
/// The field's degree, which bounds n.
const MAX_N: usize = 51;
/// The most links between a receiver and a source or keeper. No audit's route is longer, and a request for repair
/// lives for 80.
pub const MAX_HOPS: usize = 64;
/// The largest encoded proof. One for a batch of 48,000 B is about 70 KB.
pub const MAX_PROOF_BYTES: usize = 2 << 20;
/// A proof holds the packets that a relay mixed: for each n, as many as two feeds bring with half as many spares.
const PROOF_PACKETS_PER_N: usize = 3;

/// Where a rule is broken.
#[derive(Clone, Copy)]
pub enum Place {
    Key(&'static str),
    Node(NodeId),
    Link(LinkId),
    Stream(StreamId),
}

type Checked = Result<(), (Place, String)>;
type Adjacent = BTreeMap<NodeId, BTreeSet<NodeId>>;

macro_rules! require {
    ($holds:expr, $place:expr, $($cause:tt)+) => {
        if !$holds {
            return Err(($place, format!($($cause)+)));
        }
    };
}

/// Names become folder names, labels and arguments, so they hold nothing that those treat specially.
pub fn name(name: &str) -> Result<(), String> {
    let plain = name.starts_with(char::is_alphanumeric)
        && name.chars().all(|c| c.is_alphanumeric() || "-_.".contains(c));
    if plain && name.len() <= 140 {
        return Ok(());
    }
    Err(format!(
        "{name:?} is not a name: start with a letter or digit, go on with those or - _ . and stop at 140 bytes"
    ))
}

/// Whether the largest batch's packets cross a link whole.
pub fn fits(code: Code, link: &Link) -> bool {
    code.packet_len(MAX_BATCH_BYTES) + FRAME_HEAD_BYTES <= link.max_frame()
}

pub fn check(topology: &Topology, previous: Option<&Topology>, revoked: &[PublicKey]) -> Checked {
    require!(
        topology.format >= Format::OLDEST_LIVE,
        Place::Key("format"),
        "format must be 6 or 7, as no node runs an earlier one"
    );
    require!(
        topology.format >= Format::Seven || topology.extensions.resources.is_empty(),
        Place::Key("format"),
        "`cores`, `nic_mbit` and `memory_mb` need `format = 7`: raise that once every node runs release 0.7.0"
    );
    require!(
        topology.format >= Format::Seven || topology.extensions.addressed_only.is_empty(),
        Place::Key("format"),
        "`addressed_only` needs `format = 7`: raise that once every node runs release 0.7.0"
    );
    let readers: usize = topology.extensions.sealing.keys().map(|&id| topology.receivers(id).count()).sum();
    require!(
        readers <= crate::sealing::MAX_READERS,
        Place::Key("stream"),
        "the sealed streams have {readers} receivers between them, and may have {}: give receivers `takes`",
        crate::sealing::MAX_READERS
    );
    settings(topology, revoked)?;
    nodes(topology, revoked)?;
    let adjacent = links(topology)?;
    for (&id, stream) in &topology.streams {
        members(topology, id, stream, &adjacent)?;
        let before = previous.and_then(|previous| previous.streams.get(&id));
        seats(topology, id, stream, before)?;
        topology.check_keeping(id, stream).map_err(|cause| (Place::Stream(id), cause))?;
        require!(
            (1..=MOST_WITHIN_MS).contains(&topology.within_ms(id)),
            Place::Stream(id),
            "stream {}: within_ms must be from 1 to {MOST_WITHIN_MS}",
            stream.name
        );
        near_keepers(topology, Place::Stream(id), stream)?;
        reach(topology, id, stream, &adjacent)?;
    }
    previous.map_or(Ok(()), |previous| change(topology, previous))
}

fn settings(topology: &Topology, revoked: &[PublicKey]) -> Checked {
    let Code { k, t } = topology.code;
    require!(k >= 1, Place::Key("k"), "k must be at least 1");
    require!(
        t >= 1 && topology.code.n() <= MAX_N,
        Place::Key("t"),
        "t is {t}, and must be at least 1, with k + 2t at most {MAX_N} (k is {k})"
    );
    require!(
        PROOF_PACKETS_PER_N * topology.code.n() * topology.code.packet_len(MAX_BATCH_BYTES)
            <= MAX_PROOF_BYTES,
        Place::Key("k"),
        "with k = {k} and t = {t}, a proof against a relay could be too large to send; raise k, or lower t"
    );
    let retention = topology.retention.as_secs();
    require!(
        (35..=3600).contains(&retention),
        Place::Key("retention_s"),
        "retention_s must be from 35 to 3600, to keep batches recoverable for 30 s"
    );
    require!(!topology.operators.is_empty(), Place::Key("operators"), "list at least one operator's key");
    require!(
        !topology.operators.iter().any(|key| revoked.contains(key)),
        Place::Key("operators"),
        "an operator's key is also listed as revoked"
    );
    require!(!topology.streams.is_empty(), Place::Key("stream"), "add at least one [[stream]]");
    Ok(())
}

fn nodes(topology: &Topology, revoked: &[PublicKey]) -> Checked {
    let mut owners = BTreeMap::new();
    for (&id, node) in &topology.nodes {
        let at = Place::Node(id);
        if let Some(other) = owners.insert(node.key, &node.name) {
            return Err((at, format!("it has the same key as {other}; each node needs its own")));
        }
        require!(!revoked.contains(&node.key), at, "its key is revoked; give it a new one");
        require!(node.takes.is_none() || node.role == Role::Receiver, at, "only a receiver has `takes`");
        require!(
            node.position.iter().flatten().all(|x| x.is_finite()),
            at,
            "its position must be two numbers"
        );
        if matches!(node.role, Role::Source | Role::Keeper) {
            let streams = topology.streams.keys().filter(|&&stream| topology.carries(id, stream)).count();
            require!(streams == 1, at, "exactly one stream must list it, and {streams} do");
        }
    }
    Ok(())
}

fn links(topology: &Topology) -> Result<Adjacent, (Place, String)> {
    let mut adjacent: Adjacent = topology.nodes.keys().map(|&id| (id, BTreeSet::new())).collect();
    let mut pairs = BTreeMap::new();
    for (&id, link) in &topology.links {
        let (at, [a, b]) = (Place::Link(id), &link.ends);
        require!(a.node != b.node, at, "its two ends are the same node");
        require!(a.address != b.address, at, "its two ends have the same address");
        require!(a.address.is_ipv4() == b.address.is_ipv4(), at, "its ends must both be IPv4, or both IPv6");
        let needed = usize::from(link.mtu) + topology.code.packet_len(MAX_BATCH_BYTES) + FRAME_HEAD_BYTES
            - link.max_frame();
        require!(link.mtu >= 1280, at, "its MTU is {}, and must be at least 1280", link.mtu);
        require!(
            fits(topology.code, link),
            at,
            "its MTU is {}, and k = {} needs {needed}; raise the MTU or k",
            link.mtu,
            topology.code.k
        );
        let receives = |end: &crate::End| topology.nodes[&end.node].role == Role::Receiver;
        require!(
            !topology.is_metered(id) || receives(a) || receives(b),
            at,
            "only a receiver's link is `metered`"
        );
        for (near, far) in [(a, b), (b, a)] {
            let dials_out = receives(near)
                && is_unicast(far.address)
                && near.address == crate::stand_in(near.node, far.address);
            require!(
                dials_out || is_unicast(near.address),
                at,
                "{} is not an address that a neighbour can send to",
                near.address
            );
            // A scope is one machine's number for an interface, and the signed topology has no room for it.
            require!(
                !matches!(near.address, SocketAddr::V6(it) if it.ip().is_unicast_link_local() || it.scope_id() != 0),
                at,
                "{} is link-local or has a scope; give the interface a global or unique local address, and use that",
                near.address
            );
            if let Some(other) = pairs.insert((near.address, far.address), &link.name) {
                return Err((
                    at,
                    format!("it has the same addresses as link {other}; give it its own `addresses`"),
                ));
            }
            adjacent.entry(near.node).or_default().insert(far.node);
        }
    }
    match adjacent.iter().find(|(_, neighbours)| neighbours.is_empty()) {
        Some((&id, _)) => Err((Place::Node(id), "it has no link, so nothing can reach it".into())),
        None => Ok(adjacent),
    }
}

fn is_unicast(address: SocketAddr) -> bool {
    let ip = address.ip().to_canonical();
    !ip.is_unspecified() && !ip.is_multicast() && ip != Ipv4Addr::BROADCAST && address.port() != 0
}

fn members(topology: &Topology, id: StreamId, stream: &Stream, adjacent: &Adjacent) -> Checked {
    let (at, keepers) = (Place::Stream(id), Vec::from_iter(topology.keepers_and_spares(id)));
    require!(topology.spares(id).len() <= MAX_SPARES, at, "it may have {MAX_SPARES} spares at most");
    require!((1..=8).contains(&stream.sources.len()), at, "it needs a source, and may have 7 standbys");
    require!(
        (1..=1_000_000).contains(&stream.rate),
        at,
        "its rate must be from 1 to 1000000 batches a second"
    );
    require!(
        (1..=MAX_BATCH_BYTES).contains(&(stream.batch_bytes as usize)),
        at,
        "batch_bytes must be from 1 to {MAX_BATCH_BYTES}"
    );
    let mut seen = BTreeSet::new();
    for (ids, role, word) in [(&stream.sources, Role::Source, "source"), (&keepers, Role::Keeper, "keeper")] {
        for id in ids {
            let node = &topology.nodes[id];
            require!(node.role == role, at, "{} is not a {word}", node.name);
            require!(seen.insert(id), at, "it lists {} twice", node.name);
            for keeper in keepers.iter().filter(|&keeper| keeper != id) {
                require!(
                    adjacent[id].contains(keeper),
                    at,
                    "{} needs a link to keeper {}",
                    node.name,
                    topology.node_name(*keeper)
                );
            }
        }
    }
    Ok(())
}

/// An even number of keepers bears no more faults than one fewer, so only a restart of the log may leave one. That is
/// how an order does without a dead keeper at format 4, which has no room to name the others.
fn seats(topology: &Topology, id: StreamId, stream: &Stream, before: Option<&Stream>) -> Checked {
    let (at, count) = (Place::Stream(id), stream.keepers.len());
    let restarts = before.is_some_and(|before| before.era < stream.era);
    let may_be_even = restarts || before.is_some_and(|before| before.keepers.len() == count);
    require!(
        matches!(count, 3 | 5) || (may_be_even && matches!(count, 2 | 4)),
        at,
        "it needs 3 or 5 keepers"
    );
    let Some(order) = topology.order(id) else { return Ok(()) };
    let is_keeper = |&node: &NodeId| topology.keeper_key(id, node).is_some();
    require!(
        !restarts || ((count / 2 + 1..=5).contains(&order.seats.len()) && order.seats.keys().all(is_keeper)),
        at,
        "its order must name {} to 5 of its keepers and spares, and no other node",
        count / 2 + 1
    );
    require!(
        !restarts || order.writer.is_none_or(|writer| stream.sources.contains(&writer)),
        at,
        "its order's writer is not one of its sources"
    );
    Ok(())
}

/// A source that cannot hear from a majority in time would never commit.
fn near_keepers(topology: &Topology, at: Place, stream: &Stream) -> Checked {
    for &source in &stream.sources {
        let quick = topology.links.values().filter(|link| 2 * link.delay < MAX_KEEPER_ROUND_TRIP);
        let near: BTreeSet<_> =
            quick.filter_map(|link| link.seen_from(source)).map(|(_, far)| far.node).collect();
        require!(
            stream.keepers.iter().filter(|keeper| near.contains(keeper)).count() > stream.keepers.len() / 2,
            at,
            "{} needs a round trip of under {MAX_KEEPER_ROUND_TRIP:?} to most of its keepers; move them nearer",
            topology.node_name(source)
        );
    }
    Ok(())
}

/// Only relays forward, so each of a stream's sources and keepers must reach its receivers through them.
fn reach(topology: &Topology, id: StreamId, stream: &Stream, adjacent: &Adjacent) -> Checked {
    for start in stream.sources.iter().copied().chain(topology.keepers_and_spares(id)) {
        let mut hops = BTreeMap::from([(start, 0)]);
        let mut frontier = VecDeque::from([start]);
        while let Some(node) = frontier.pop_front() {
            for &next in &adjacent[&node] {
                if !hops.contains_key(&next) {
                    hops.insert(next, hops[&node] + 1);
                    frontier.extend((topology.nodes[&next].role == Role::Relay).then_some(next));
                }
            }
        }
        let receivers = topology.nodes.iter().filter(|(_, node)| node.role == Role::Receiver);
        for (&node, _) in receivers.filter(|&(&node, _)| topology.carries(node, id)) {
            let (at, from) = (Place::Node(node), || topology.node_name(start));
            require!(hops.contains_key(&node), at, "no path through relays leads to it from {}", from());
            require!(
                hops[&node] <= MAX_HOPS,
                at,
                "it is {} hops from {}, and repairs and audits need {MAX_HOPS} at most; add a shorter path",
                hops[&node],
                from()
            );
        }
    }
    Ok(())
}

fn change(topology: &Topology, previous: &Topology) -> Checked {
    require!(
        topology.deployment == previous.deployment,
        Place::Key("deployment"),
        "the version in force belongs to deployment {}",
        previous.deployment
    );
    for (id, node) in &topology.nodes {
        require!(
            previous.nodes.get(id).is_none_or(|before| before.role == node.role),
            Place::Node(*id),
            "a node cannot change its role; add it under a new name"
        );
    }
    Ok(())
}
