//! Judges a plan from its public form alone, with none of the planner's logic.

use std::collections::{BTreeMap, BTreeSet};

use petgraph::{Graph, algo::dinics};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rankcast_codec::{Rank, mix};
use rankcast_plan::{
    Feed, NARROW_K, Plan, Planning, Stage, TopUps, Turn, Unserved, copy_order,
    tariff::{Carriage, Tariff},
};
use rankcast_topology::{Code, LinkId, Mesh, NodeId, Role};

/// What has failed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failure {
    None,
    Relay(NodeId),
    Link(LinkId),
}

/// Every feed that carries each flight, with the node that takes it.
pub fn feeds(plan: &Plan) -> impl Iterator<Item = (NodeId, &Feed)> {
    all_feeds(plan).filter(|(_, feed)| !feed.is_dormant())
}

/// The same, and the dormant ones.
pub fn all_feeds(plan: &Plan) -> impl Iterator<Item = (NodeId, &Feed)> {
    let stages = plan.stages.iter().map(|stage| (stage.node, &stage.feeds));
    let all = stages.chain(plan.sinks.iter().map(|sink| (sink.node, &sink.feeds)));
    all.flat_map(|(node, feeds)| feeds.iter().map(move |feed| (node, feed)))
}

/// The max-flow between two of some numbered vertices.
pub fn max_flow(edges: impl IntoIterator<Item = (u32, u32, u64)>, from: u32, to: u32) -> u64 {
    let graph = Graph::<(), u64>::from_edges(edges.into_iter().chain([(from, to, 0)]));
    dinics(&graph, from.into(), to.into()).0
}

/// A receiver's max-flow through the plan's stages, each feed being worth what `worth` says.
pub fn planned_flow(plan: &Plan, receiver: NodeId, worth: impl Fn(&Feed) -> u64) -> u64 {
    let Some(sink) = plan.sink(receiver) else { return 0 };
    let inputs = plan.stages.iter().map(|stage| &stage.feeds).chain([&sink.feeds]);
    let edges = (0..).zip(inputs).flat_map(|(to, feeds)| Feed::usual(feeds).map(move |feed| (to, feed)));
    max_flow(edges.map(|(to, feed)| (feed.parent.into(), to, worth(feed))), 0, plan.stages.len() as u32)
}

/// Really mixes one generation's coefficients along a plan, and gives each receiver's rank. Each link
/// loses all of a feed's spares but two, and a stage uses only what it has when it may first emit.
/// A stage that copies makes no new spares, so the links from it lose none. Without a failure, it asserts that each stage comes within one of its need.
pub fn ranks(mesh: &Mesh, plan: &Plan, failure: Failure, seed: u64) -> BTreeMap<NodeId, usize> {
    let (n, mut rng) = (mesh.code.n(), ChaCha8Rng::seed_from_u64(seed));
    let mut made: Vec<Vec<u8>> = Vec::new();
    let take = |feeds: &[Feed], need: usize, made: &[Vec<u8>], rng: &mut ChaCha8Rng| {
        let (mut rank, mut held) = (Rank::new(n), Vec::new());
        let mut feeds: Vec<_> =
            Feed::usual(feeds).filter(|feed| feed.link.map(Failure::Link) != Some(failure)).collect();
        feeds.shuffle(rng);
        let mut spares = Vec::new();
        for feed in feeds {
            let emission = made[usize::from(feed.parent)].chunks(n);
            let mut packets: Vec<_> =
                emission.skip(feed.packets.start.into()).take(feed.packets.len()).collect();
            packets.shuffle(rng);
            let left = if plan.extensions.copiers.contains(&feed.parent) { usize::MAX } else { 2 };
            spares.extend(packets.iter().skip(feed.flow.into()).take(left).copied());
            for packet in packets.into_iter().take(feed.flow.into()) {
                if !rank.is_full() {
                    rank.insert(packet);
                    held.push(packet.to_vec());
                }
            }
        }
        for packet in spares {
            if rank.rank() < need && rank.insert(packet) {
                held.push(packet.to_vec());
            }
        }
        (rank.rank(), held)
    };
    for (id, stage) in (0..).zip(&plan.stages) {
        let need = if stage.need == Stage::DECODE { n } else { stage.need.into() };
        let (rank, mut held) = take(&stage.feeds, need, &made, &mut rng);
        if made.is_empty() {
            held = (0..n).map(|row| (0..n).map(|column| u8::from(row == column)).collect()).collect();
        } else if failure == Failure::None {
            assert!(rank + 1 >= need, "{} has rank {rank} of {}", mesh.node_name(stage.node), stage.need);
        }
        let mut emission = Vec::new();
        if !held.is_empty() && failure != Failure::Relay(stage.node) {
            let width = usize::from(stage.width);
            if plan.extensions.copiers.contains(&id) {
                made.push(copies(stage, &made, n));
                continue;
            }
            let coefficients: Vec<u8> = (0..width * held.len()).map(|_| rng.random()).collect();
            emission.resize(width * n, 0);
            mix(&coefficients, &held.iter().map(Vec::as_slice).collect::<Vec<_>>(), &mut emission, n);
        }
        made.push(emission);
    }
    plan.sinks.iter().map(|sink| (sink.node, take(&sink.feeds, n, &made, &mut rng).0)).collect()
}

/// What a stage that copies makes of everything that its feeds hold.
fn copies(stage: &Stage, made: &[Vec<u8>], n: usize) -> Vec<u8> {
    let slice = |feed: &Feed| {
        Vec::from_iter(
            made[usize::from(feed.parent)].chunks(n).skip(feed.packets.start.into()).take(feed.packets.len()),
        )
    };
    let feeds = Vec::from_iter(stage.feeds.iter().map(slice));
    let order =
        copy_order(stage.width, stage.feeds.iter().zip(&feeds).map(|(feed, held)| (feed.flow, held.len())));
    let held = feeds.concat();
    order.into_iter().flat_map(|at| held[at].to_vec()).collect()
}

/// Asserts that the plans share out all flights, and that each is well formed and gives rank n to every
/// receiver that is not reported.
pub fn assert_sound(mesh: &Mesh, Planning { plans, unserved }: &Planning) {
    assert_eq!(plans.iter().map(|plan| plan.turn.parts).sum::<u8>(), Turn::WHOLE);
    for (place, plan) in (0..).zip(plans) {
        assert_eq!(plan.turn.place, place);
        assert_serves(mesh, plan, unserved);
        assert_serves_narrow_flights(mesh, plan, unserved);
    }
}

fn assert_serves_narrow_flights(mesh: &Mesh, full: &Plan, unserved: &[Unserved]) {
    for k in NARROW_K.into_iter().filter(|&k| k < mesh.code.k && full.suits_narrow_flights(mesh)) {
        let (code, mut plan) = (Code { k, ..mesh.code }, full.clone());
        plan.narrow(mesh, code);
        for ((_, feed), (_, was)) in feeds(&plan).zip(feeds(full)) {
            assert!(feed.packets.end <= plan.stages[usize::from(feed.parent)].width);
            assert!((feed.flow.into()..=was.packets.len()).contains(&feed.packets.len()));
            assert_eq!((feed.has_top_ups(), feed.is_dormant()), (was.has_top_ups(), was.is_dormant()));
        }
        let served = plan.sinks.iter().filter(|sink| unserved.iter().all(|it| it.receiver != sink.node));
        for sink in served.step_by(1 + plan.sinks.len() / 20) {
            assert!(planned_flow(&plan, sink.node, |feed| feed.flow.into()) >= code.n() as u64);
        }
    }
}

fn assert_serves(mesh: &Mesh, plan: &Plan, unserved: &[Unserved]) {
    assert_well_formed(mesh, plan);
    let n = mesh.code.n();
    // One generation in 255 may lack a rank where a cut is exactly n wide, so the better of two counts.
    let ranks = [1, 2].map(|seed| ranks(mesh, plan, Failure::None, seed));
    for (&id, node) in mesh.nodes.iter().filter(|(_, node)| node.role == Role::Receiver) {
        if !mesh.carries(id, plan.stream) {
            assert!(plan.sink(id).is_none(), "{} gets a stream that it does not take", node.name);
        } else if unserved.iter().all(|unserved| unserved.receiver != id) {
            let flow = planned_flow(plan, id, |feed| feed.flow.into());
            assert!(flow >= n as u64, "{} has a flow of {flow}", node.name);
            assert_eq!(ranks[0][&id].max(ranks[1][&id]), n, "the rank of {}", node.name);
        }
    }
}

fn assert_well_formed(mesh: &Mesh, plan: &Plan) {
    assert!(plan.stages[0].feeds.is_empty() && plan.sinks.is_sorted_by(|a, b| a.node < b.node));
    for (id, stage) in plan.stages.iter().enumerate().skip(1) {
        assert_eq!(mesh.nodes[&stage.node].role, Role::Relay, "only relays forward");
        assert!(
            Feed::usual(&stage.feeds)
                .map(|feed| feed.parent)
                .max()
                .is_some_and(|last| usize::from(last) < id)
        );
        assert!(all_feeds(plan).any(|(_, feed)| usize::from(feed.parent) == id), "stage {id} feeds nobody");
    }
    let mut seen = BTreeSet::new();
    for (node, feed) in all_feeds(plan) {
        let parent = &plan.stages[usize::from(feed.parent)];
        assert!(!feed.packets.is_empty() && feed.packets.end <= parent.width);
        if feed.has_top_ups() {
            assert!(TopUps::new(mesh, feed.link.unwrap(), parent.node, feed.loss).is_some());
        } else if feed.has_copies() {
            assert_eq!(
                [mesh.nodes[&parent.node].role, mesh.nodes[&node].role],
                [Role::Relay, Role::Receiver]
            );
            assert!(usize::from(parent.need) >= mesh.code.n(), "a relay must decode what it copies");
        } else if !feed.is_dormant() {
            assert_eq!(feed.packets.len(), usize::from(feed.flow) + feed.loss.spares(feed.flow.into()));
        }
        match feed.link {
            Some(link) => {
                assert_eq!(mesh.neighbour(node, link).map(|far| far.node), Some(parent.node));
                assert!(seen.insert((feed.parent, link)), "two feeds have one parent and link");
            }
            None => assert_eq!(parent.node, node),
        }
    }
}

/// The largest share of its capacity that any direction carries under all these plans, with every dormant feed awake. Each feed is
/// charged for a statement from every one of its ancestors.
pub fn fullest(mesh: &Mesh, plans: &[Plan]) -> f64 {
    let mut loads = BTreeMap::new();
    for plan in plans {
        let (tariff, mut trails) = (Tariff::new(mesh, &mesh.streams[&plan.stream], 1.0), Vec::new());
        let tariff = if plan.suits_narrow_flights(mesh) { tariff } else { tariff.wide() };
        for (id, stage) in plan.stages.iter().enumerate() {
            let above = Feed::usual(&stage.feeds).flat_map(|feed| &trails[usize::from(feed.parent)]);
            let trail: BTreeSet<usize> = above.copied().chain([id]).collect();
            trails.push(trail);
        }
        for (to, feed) in all_feeds(plan) {
            let Some(id) = feed.link else { continue };
            let link = &mesh.links[&id];
            let carriage = Carriage::of(link, feed, trails[usize::from(feed.parent)].len());
            let awake = || (1..=tariff.n).rfind(|&flow| carriage.slice(flow) <= feed.packets.len()).unwrap();
            let flow = if feed.is_dormant() { awake() } else { feed.flow.into() };
            let bits = 8.0 * tariff.bytes(flow, &carriage) * plan.turn.share();
            let capacity = link.seen_from(to).unwrap().1.capacity;
            *loads.entry((id, to)).or_insert(0.0) += capacity.map_or(0.0, |capacity| bits / capacity as f64);
        }
    }
    loads.into_values().fold(0.0, f64::max)
}
