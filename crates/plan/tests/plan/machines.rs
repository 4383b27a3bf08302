//! Plans keep to what nodes declare.

use std::{collections::BTreeMap, iter::successors};

use petgraph::{algo::dijkstra, graphmap::DiGraphMap};
use rankcast_plan::{Conditions, Feed, Plan, Planner, report::Report};
use rankcast_topology::{Mesh, NodeId, Role, Sample};

use crate::{
    judge::assert_sound,
    meshes::{cap, generated, plan},
};

type Families = BTreeMap<NodeId, Vec<NodeId>>;

/// The grid of `scenarios/bench/whole-grid.toml`.
fn grid(seed: u64, rate: u32) -> Mesh {
    let mut sample = generated((6, 160, 900), seed);
    sample.draft.streams.iter_mut().for_each(|stream| stream.rate = rate);
    sample.draft.links.iter_mut().for_each(|link| link.loss = 0.01);
    for node in &mut sample.draft.nodes {
        let is_relay = node.role == Role::Relay;
        (node.cores, node.nic_mbit) =
            if is_relay { (Some(12), Some(120_000)) } else { (Some(2), Some(10_000)) };
    }
    sample.mesh()
}

/// Each node that a plan feeds, with its parent.
fn parents(plan: &Plan) -> BTreeMap<NodeId, NodeId> {
    let feeds = plan
        .stages
        .iter()
        .map(|it| (it.node, &it.feeds))
        .chain(plan.sinks.iter().map(|it| (it.node, &it.feeds)));
    feeds
        .filter_map(|(node, feeds)| {
            Some((node, plan.stages[usize::from(Feed::usual(feeds).next()?.parent)].node))
        })
        .collect()
}

fn death(mesh: &Mesh, dead: NodeId) -> Conditions {
    let down = mesh.neighbours(dead).iter().flat_map(|far| [(far.link, far.node), (far.link, dead)]);
    Conditions { down: down.collect(), ..Conditions::default() }
}

/// The fewest children that the fullest relay could have, if paths could be of any length. Relays that nobody needs count for none.
fn fewest_children(mesh: &Mesh, dead: Option<NodeId>) -> usize {
    fn place(
        child: NodeId,
        most: usize,
        uplinks: &Families,
        taken: &mut Families,
        seen: &mut Vec<NodeId>,
    ) -> bool {
        for &parent in &uplinks[&child] {
            if !seen.contains(&parent) {
                seen.push(parent);
                let others = taken.entry(parent).or_default().clone();
                let moved = |&other: &NodeId| place(other, most, uplinks, taken, seen);
                let room =
                    if others.len() < most { Some(others.len()) } else { others.iter().position(moved) };
                if let Some(at) = room {
                    taken.get_mut(&parent).unwrap().splice(at..others.len().min(at + 1), [child]);
                    return true;
                }
            }
        }
        false
    }
    let relays_of = |node| {
        let relays =
            mesh.neighbours(node).iter().filter(|far| far.role == Role::Relay && Some(far.node) != dead);
        (node, Vec::from_iter(relays.map(|far| far.node)))
    };
    let receivers =
        mesh.nodes.iter().filter(|(_, it)| it.role == Role::Receiver).map(|(&id, _)| relays_of(id));
    let mut uplinks = Families::from_iter(receivers.filter(|(_, relays)| !relays.is_empty()));
    let sole = Vec::from_iter(uplinks.values().filter(|relays| relays.len() == 1).map(|relays| relays[0]));
    uplinks.extend(sole.into_iter().map(relays_of));
    let fits = |&most: &usize| {
        let mut taken = Families::new();
        uplinks.keys().all(|&child| place(child, most, &uplinks, &mut taken, &mut Vec::new()))
    };
    (1..).find(fits).unwrap()
}

#[test]
fn the_grids_fullest_relay_is_within_a_tenth_of_the_best_before_and_after_a_death() {
    for seed in 1..=4 {
        let mesh = grid(seed, 2000);
        let planner = Planner::new(&mesh);
        for dead in [None, mesh.nodes.keys().copied().max_by_key(|&node| mesh.neighbours(node).len())] {
            let conditions = dead.map(|dead| death(&mesh, dead)).unwrap_or_default();
            let mut children = BTreeMap::<NodeId, usize>::new();
            for (&id, stream) in &mesh.streams {
                let planning = planner.plan(id, stream.sources[0], &conditions);
                assert_sound(&mesh, &planning);
                let parents = parents(&planning.plans[0]);
                parents
                    .values()
                    .filter(|&&it| Some(it) != dead)
                    .for_each(|&it| *children.entry(it).or_default() += 1);
                if dead.is_none() {
                    assert_eq!(
                        deepest(&planning.plans[0]),
                        least_depth(&mesh, stream.sources[0]),
                        "seed {seed}"
                    );
                }
            }
            let (fullest, best) =
                (*children.values().max().unwrap() as f64 / 6.0, fewest_children(&mesh, dead));
            println!("seed {seed}, {dead:?}: {fullest:.1} children, and {best} at best");
            assert!(fullest <= (1.1 * best as f64).ceil(), "seed {seed}, {dead:?}: {fullest} for {best}");
        }
    }
}

#[test]
fn paths_do_not_grow_to_spare_nodes_that_are_less_full_than_one_which_cannot_be_spared() {
    let mesh = grid(1, 2400);
    let planner = Planner::new(&mesh);
    for (&id, stream) in &mesh.streams {
        let plan = &planner.plan(id, stream.sources[0], &Conditions::default()).plans[0];
        println!(
            "{:?} {} {}",
            plan.fullest_node(&mesh),
            deepest(plan),
            least_depth(&mesh, stream.sources[0])
        );
        assert!(plan.fullest_node(&mesh) > Some(1.0));
        assert!(deepest(plan) <= least_depth(&mesh, stream.sources[0]) + 1);
    }
}

fn deepest(plan: &Plan) -> usize {
    let parents = parents(plan);
    plan.sinks
        .iter()
        .map(|sink| successors(Some(sink.node), |node| parents.get(node).copied()).count() - 1)
        .max()
        .unwrap()
}

fn least_depth(mesh: &Mesh, source: NodeId) -> usize {
    let givers = mesh.nodes.iter().filter(|&(&id, node)| node.role == Role::Relay || id == source);
    let ways = givers.flat_map(|(&id, _)| mesh.neighbours(id).iter().map(move |far| (id, far.node)));
    let hops = dijkstra(&DiGraphMap::<_, ()>::from_edges(ways), source, None, |_| 1);
    hops.into_iter().filter(|(node, _)| mesh.nodes[node].role == Role::Receiver).map(|it| it.1).max().unwrap()
}

/// Six receivers hang on `near`, whose card has room for three feeds, and on `far`, which is two long hops further.
fn small_card() -> Sample {
    let relays = Sample::new().stream("s", &["near", "a"]).link("a", "b").link("b", "far");
    let mut sample =
        (1..=6).fold(relays, |sample, number| sample.receiver(&format!("x{number}"), &["near", "far"]));
    sample.draft.streams[0].rate = 100;
    sample.draft.nodes.iter_mut().find(|node| node.name == "near").unwrap().nic_mbit = Some(200);
    sample
}

/// The Mbit/s that `near` sends.
fn sent_by_near(sample: &Sample) -> f64 {
    let loads = Report::new(&sample.mesh()).loads.into_iter();
    loads.filter(|load| load.link.contains("near") && load.to != "near").map(|load| load.mbit).sum()
}

#[test]
fn receivers_take_a_longer_way_when_a_relays_card_is_full() {
    assert!((100.0..200.0).contains(&sent_by_near(&small_card())));
}

#[test]
fn the_same_holds_where_narrow_links_must_add_up() {
    let mut sample = small_card().receiver("y", &["a", "b"]);
    cap(&mut sample, 45.0, &[["a", "y"], ["y", "a"], ["b", "y"], ["y", "b"]]);
    assert!(plan(&sample.mesh()).unserved.is_empty());
    assert!((100.0..200.0).contains(&sent_by_near(&sample)));
}

#[test]
fn a_detour_avoids_a_relay_that_has_no_room() {
    let parent_of_detour = |nic_mbit| {
        let relays =
            Sample::new().stream("s", &["usual", "full", "a"]).link("a", "roomy").link("usual", "end");
        let sample = relays.link("full", "mid").link("mid", "end").link("roomy", "b").link("b", "end");
        let mut sample =
            ["end", "mid", "b"].iter().fold(sample, |it, relay| it.receiver(&format!("{relay}-x"), &[relay]));
        sample.draft.streams[0].rate = 100;
        sample.draft.nodes.iter_mut().find(|node| node.name == "mid").unwrap().nic_mbit = nic_mbit;
        let mesh = sample.mesh();
        let plan = plan(&mesh).plans.remove(0);
        let end = plan.stages.iter().find(|stage| mesh.node_name(stage.node) == "end").unwrap();
        let detour = end.feeds.iter().find(|feed| feed.is_dormant()).unwrap();
        mesh.node_name(plan.stages[usize::from(detour.parent)].node)
    };
    assert_eq!([None, Some(100)].map(parent_of_detour), ["mid", "b"]);
}

#[test]
fn the_report_names_a_node_that_no_plan_keeps_within_what_it_declares() {
    let mut sample =
        (1..=4).fold(small_card(), |sample, number| sample.receiver(&format!("y{number}"), &["near"]));
    let report = Report::new(&sample.mesh());
    let over = Vec::from_iter(report.machines.iter().filter(|it| it.usual.is_too_much()));
    assert!(matches!(over[..], [it] if it.node == "near"), "{report}");
    assert!(report.to_string().contains("Nodes that are too small:\n  near needs"), "{report}");

    let fullest = |mesh: Mesh| plan(&mesh).plans[0].fullest_node(&mesh);
    assert_eq!(fullest(sample.mesh()), None);
    sample.draft.nodes.iter_mut().for_each(|node| node.cores = Some(4));
    let share = fullest(sample.mesh()).unwrap();
    assert!((share - over[0].usual.share.unwrap()).abs() < 0.1, "{share}");
}

#[test]
fn a_relay_needs_room_for_the_receivers_that_a_death_leaves_to_it() {
    let sample = Sample::new().stream("s", &["a", "b"]);
    let mut sample =
        (1..=6).fold(sample, |sample, number| sample.receiver(&format!("x{number}"), &["a", "b"]));
    sample.draft.streams[0].rate = 2_000;
    let all = rankcast_plan::report::needs(&sample.mesh());
    let of = |name: &str| all.iter().find(|it| it.node == name).unwrap();
    // 2,000 batches of 48,000 B are 0.77 Gbit/s, and coding adds a third or more.
    let feed = of("x1").usual.gbit;
    assert!((1.0..1.3).contains(&feed), "{feed}");
    assert!((of("a").usual.gbit + of("b").usual.gbit - 6.0 * feed).abs() < 0.1 * feed);
    for (heir, dead) in [(of("a"), "b"), (of("b"), "a")] {
        assert!((heir.after_a_death.gbit - 6.0 * feed).abs() < 0.1 * feed, "{heir:?}");
        assert!(heir.after_a_death.cores > heir.usual.cores && heir.worst_death.as_deref() == Some(dead));
    }
    let keeper = all.iter().find(|it| it.role == Role::Keeper).unwrap();
    assert!(keeper.disk_mb > 96 * 30 && (0.77..0.9).contains(&keeper.usual.gbit), "{keeper:?}");
}

#[test]
fn the_report_lists_the_receivers_that_are_too_far_away() {
    let mut sample = Sample::new().stream("s", &["r"]).receiver("near", &["r"]).receiver("far", &["r"]);
    sample.draft.links.last_mut().unwrap().delay_ms = 80.0;
    let report = Report::new(&sample.mesh());
    assert!(
        matches!(&report.streams[0].late[..], [it] if it.receiver == "far" && it.delay_ms > 80.0),
        "{report}"
    );
}
