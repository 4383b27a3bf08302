//! The highest planned rates, beside the most that any plan could carry.
//!
//! The bounds treat traffic as a fluid: any part of a stream costs that part of one whole feed, with the
//! shortest possible trail. They pay nothing for splitting, for whole packets, for cycles, or for planning
//! streams apart. With `--nocapture` these print their figures.

use std::{collections::BTreeMap, ops::Range};

use good_lp::{Expression, ProblemVariables, Solution, SolverModel, microlp, variable};
use petgraph::{algo::dijkstra, graphmap::DiGraphMap};
use rankcast_plan::{
    Conditions, Loss, Planner,
    report::Report,
    tariff::{Carriage, Tariff},
};
use rankcast_topology::{Mesh, NodeId, Role, Sample, Stream};

use crate::{
    judge::{assert_sound, fullest, max_flow},
    meshes::narrow,
};

/// A direction that may carry live traffic. Figures are Mbit/s.
struct Direction {
    from: NodeId,
    to: NodeId,
    /// After the reserved tenth.
    capacity: f64,
    /// What one stream pays for a feed of rank n, with top-ups in place of spares.
    whole: f64,
}

fn directions(mesh: &Mesh, stream: &Stream) -> Vec<Direction> {
    let role = |node| mesh.nodes[&node].role;
    let both = mesh
        .links
        .values()
        .flat_map(|link| [0, 1].map(|end| (link, &link.ends[end], link.ends[1 - end].node)));
    let live = both.filter(|(_, from, to)| {
        matches!((role(from.node), role(*to)), (Role::Source | Role::Relay, Role::Relay | Role::Receiver))
    });
    let graph = DiGraphMap::<_, ()>::from_edges(live.clone().map(|(_, from, to)| (from.node, to)));
    let (hops, tariff) = (dijkstra(&graph, stream.sources[0], None, |_| 1), Tariff::new(mesh, stream, 1.0));
    live.map(|(link, from, to)| {
        let mut carriage =
            Carriage::new(link, Loss::independent(link.loss), 1 + hops.get(&from.node).unwrap_or(&0));
        carriage.top_ups = true;
        let whole = tariff.bytes(tariff.n, &carriage) * 8e-6;
        let capacity = 0.9e-6 * from.capacity.unwrap() as f64;
        Direction { from: from.node, to, capacity, whole }
    })
    .collect()
}

fn receivers(mesh: &Mesh) -> impl Iterator<Item = NodeId> {
    mesh.nodes.iter().filter(|(_, node)| node.role == Role::Receiver).map(|(&id, _)| id)
}

/// Declares the highest rates that the report finds, and checks the plans there.
fn at_highest_rates(mut sample: Sample) -> Mesh {
    let report = Report::new(&sample.mesh());
    for (stream, found) in sample.draft.streams.iter_mut().zip(report.streams) {
        stream.rate = found.highest_rate.unwrap() as u32;
    }
    let mesh = sample.mesh();
    let (planner, mut plans) = (Planner::new(&mesh), Vec::new());
    for (&id, stream) in &mesh.streams {
        let planning = planner.plan(id, stream.sources[0], &Conditions::default());
        assert_eq!(planning.unserved, []);
        assert_sound(&mesh, &planning);
        plans.extend(planning.plans);
    }
    let fullest = fullest(&mesh, &plans);
    assert!((0.85..0.900_001).contains(&fullest), "{fullest}");
    mesh
}

/// The smallest max-flow to any receiver, each direction being worth what `worth` says.
fn smallest_flow(mesh: &Mesh, stream: &Stream, worth: impl Fn(&Direction) -> f64) -> f64 {
    let edge = |way: &Direction| (way.from.0, way.to.0, (worth(way) * 1e6) as u64);
    let edges: Vec<_> = directions(mesh, stream).iter().map(edge).collect();
    let flow = |receiver: NodeId| max_flow(edges.clone(), stream.sources[0].0, receiver.0);
    receivers(mesh).map(flow).min().unwrap() as f64 / 1e6
}

/// The least share of the capacity with which the declared rates could be carried: each receiver has a
/// flow of 1 within its stream's part of each direction.
fn optimum(mesh: &Mesh, price: impl Fn(&Stream, &Direction) -> f64) -> f64 {
    let (mut variables, mut rules, mut totals) = (ProblemVariables::new(), Vec::new(), BTreeMap::new());
    let needed = variables.add(variable().min(0));
    for stream in mesh.streams.values() {
        let directions = directions(mesh, stream);
        let parts = variables.add_vector(variable().min(0).max(1), directions.len());
        for (at, (way, &part)) in directions.iter().zip(&parts).enumerate() {
            *totals.entry(at).or_insert(-way.capacity * needed) += price(stream, way) * part;
        }
        for receiver in receivers(mesh) {
            let mut gains = BTreeMap::from([(receiver, Expression::from(-1))]);
            let leads_there =
                |(way, _): &(&Direction, _)| way.to == receiver || mesh.nodes[&way.to].role == Role::Relay;
            for (way, &part) in directions.iter().zip(&parts).filter(leads_there) {
                let flow = variables.add(variable().min(0));
                rules.push((flow - part).leq(0));
                *gains.entry(way.to).or_default() += flow;
                *gains.entry(way.from).or_default() -= flow;
            }
            gains.remove(&stream.sources[0]);
            rules.extend(gains.into_values().map(|gain| gain.geq(0)));
        }
    }
    rules.extend(totals.into_values().map(|total| total.leq(0)));
    variables.minimise(needed).using(microlp).with_all(rules).solve().unwrap().value(needed)
}

/// The coded rate over the smallest max-flow, and the goodput over that.
fn one_source(seed: u64) -> [f64; 2] {
    let mesh = at_highest_rates(narrow((1, 30, 40), 3000.0, seed));
    let stream = mesh.streams.values().next().unwrap();
    let goodput = f64::from(stream.rate * stream.batch_bytes) * 8e-6;
    let coded = 1.0 / smallest_flow(&mesh, stream, |way| way.capacity / way.whole);
    [coded, goodput / smallest_flow(&mesh, stream, |way| way.capacity)]
}

/// The coded rates over the optimum, and the goodput over an optimum that has no overhead at all.
fn several_sources(counts: (usize, usize, usize), seed: u64) -> [f64; 2] {
    let mesh = at_highest_rates(narrow(counts, 3000.0, seed));
    let bare = |stream: &Stream, _: &Direction| f64::from(stream.rate * stream.batch_bytes) * 8e-6;
    [optimum(&mesh, |_, way| way.whole), optimum(&mesh, bare)]
}

#[test]
fn one_source_carries_nine_tenths_of_its_smallest_max_flow() {
    assert_nine_tenths("one source", 0..20, one_source);
}

#[test]
fn uneven_sources_together_carry_nine_tenths_of_the_optimum() {
    assert_nine_tenths("three sources", 0..20, |seed| several_sources((3, 6, 5), seed));
}

#[test]
#[ignore = "a survey of some minutes"]
fn other_meshes() {
    survey("one source, 30 relays", 1000..1200, one_source);
    survey("three sources, 6 relays", 1000..1200, |seed| several_sources((3, 6, 5), seed));
    survey("six sources, 10 relays", 1000..1030, |seed| several_sources((6, 10, 6), seed));
}

/// Prints the spread of both ratios, and returns the coded ones.
fn survey(title: &str, seeds: Range<u64>, ratios: impl Fn(u64) -> [f64; 2]) -> Vec<f64> {
    let (coded, goodput): (Vec<_>, Vec<_>) = seeds.clone().map(|seed| ratios(seed).into()).unzip();
    let spread = |ratios: &[f64]| {
        let mut sorted = ratios.to_vec();
        sorted.sort_by(f64::total_cmp);
        format!("worst {:.3}, median {:.3}", sorted[0], sorted[sorted.len() / 2])
    };
    let under: Vec<_> = seeds.zip(&coded).filter(|(_, ratio)| **ratio < 0.9).collect();
    println!("{title}: coded {}; goodput {}; seeds under 0.9: {under:.3?}", spread(&coded), spread(&goodput));
    coded
}

fn assert_nine_tenths(title: &str, seeds: Range<u64>, ratios: impl Fn(u64) -> [f64; 2]) {
    let coded = survey(title, seeds, ratios);
    assert!(coded.iter().all(|ratio| (0.9..1.01).contains(ratio)), "{coded:.3?}");
}
