//! Small meshes whose plans are known. At 100 batches a second, a whole feed takes about 72 Mbit/s of a
//! link, and half of one 43.

use rankcast_plan::{Feed, Plan};
use rankcast_topology::{Mesh, Role, Sample, draft};

use crate::{
    judge::{feeds, fullest},
    meshes::{cap, generated, only, plan},
};

const HALF: f64 = 50.0;

fn cap_all(mut sample: Sample, mbit: f64) -> Sample {
    sample.draft.links.iter_mut().for_each(|link| link.capacity_mbit = Some(draft::Capacity::Both(mbit)));
    sample
}

fn served(sample: &Sample) -> (Mesh, Plan) {
    let mesh = sample.mesh();
    let planning = plan(&mesh);
    assert_eq!(planning.unserved, []);
    (mesh, only(&planning).clone())
}

fn stages_at(mesh: &Mesh, plan: &Plan, name: &str) -> usize {
    plan.stages.iter().filter(|stage| mesh.node_name(stage.node) == name).count()
}

/// Relays `r0` to `r7` in a ring, the source on the first and last, and a receiver on each.
fn ring() -> Sample {
    (0..8).fold(Sample::new().stream("s", &["r0", "r7"]), |sample, at| {
        let (relay, next) = (format!("r{at}"), format!("r{}", (at + 1) % 8));
        let sample = if at < 7 { sample.link(&relay, &next) } else { sample };
        sample.receiver(&format!("x{at}"), &[&relay])
    })
}

#[test]
fn a_lean_plan_without_caps_is_a_shallow_tree() {
    let (mesh, plan) = served(&generated((2, 60, 200), 1));
    assert!(feeds(&plan).all(|(_, feed)| feed.packets == (0..49) && feed.link.is_some()));
    assert!(
        plan.stages[1..]
            .iter()
            .all(|stage| Feed::usual(&stage.feeds).count() == 1 && stage.width == 49 && stage.need >= 44)
    );
    // Only a standby that feeds nobody may decode.
    assert!(
        feeds(&plan).all(|(_, feed)| feed.parent == 0 || plan.stages[usize::from(feed.parent)].need == 44)
    );
    assert!(plan.stages.iter().all(|stage| stages_at(&mesh, &plan, &mesh.node_name(stage.node)) == 1));
    let mut depths = vec![0];
    plan.stages[1..].iter().for_each(|stage| depths.push(depths[usize::from(stage.feeds[0].parent)] + 1));

    let mut graph = petgraph::graphmap::DiGraphMap::<_, ()>::new();
    for (&node, _) in mesh.nodes.iter().filter(|(_, node)| matches!(node.role, Role::Relay | Role::Source)) {
        graph.extend(
            mesh.neighbours(node)
                .iter()
                .filter(|far| far.role != Role::Source)
                .map(|far| (node, far.node, ())),
        );
    }
    let hops = petgraph::algo::dijkstra(&graph, plan.stages[0].node, None, |_| 1);
    for sink in &plan.sinks {
        assert_eq!(Feed::usual(&sink.feeds).count(), 1);
        assert!(depths[usize::from(sink.feeds[0].parent)] < hops[&sink.node] + 3);
    }
}

#[test]
fn receivers_with_a_choice_spread_over_relays() {
    let relays = Sample::new().stream("s", &["hub"]).link("hub", "a").link("hub", "b");
    let sample =
        (0..30).fold(relays, |sample, at| sample.receiver(&format!("x{at}"), &["hub", ["a", "b"][at % 2]]));
    let (_, plan) = served(&sample);
    let children = |stage: usize| feeds(&plan).filter(|(_, feed)| usize::from(feed.parent) == stage).count();
    assert!((0..plan.stages.len()).all(|stage| children(stage) <= 15));
}

#[test]
fn the_butterfly_s_middle_link_carries_one_flow_for_both_receivers() {
    let sample = Sample::new().stream("s", &["a", "b"]).link("a", "c").link("b", "c").link("c", "d");
    let (mesh, plan) = served(&cap_all(sample.receiver("x", &["a", "d"]).receiver("y", &["b", "d"]), HALF));
    let middle = plan.stages.iter().find(|stage| mesh.node_name(stage.node) == "d").unwrap();
    assert!(middle.feeds.len() == 1 && middle.feeds[0].flow < 30);
    assert_eq!(plan.stages[usize::from(middle.feeds[0].parent)].feeds.len(), 2);
}

fn combination(relays: usize) -> Sample {
    let names: Vec<_> = (0..relays).map(|at| format!("r{at}")).collect();
    let mut sample = Sample::new().stream("s", &names.iter().map(String::as_str).collect::<Vec<_>>());
    for (at, a) in names.iter().enumerate() {
        sample = names[..at].iter().fold(sample, |sample, b| sample.receiver(&format!("x{a}{b}"), &[a, b]));
    }
    cap_all(sample, HALF)
}

#[test]
fn each_pair_of_a_combination_network_adds_up() {
    let (_, plan) = served(&combination(6));
    assert!(plan.stages[1..].iter().all(|stage| stage.width < 35), "a relay's receivers share a slice");
}

#[test]
fn receivers_are_reported_when_a_stage_cannot_make_enough_different_packets() {
    let unserved = plan(&combination(12).mesh()).unserved.len();
    assert!((1..12).contains(&unserved), "{unserved} of 66");
}

#[test]
fn a_narrow_ring_carries_half_each_way_round() {
    let mut sample = ring();
    for link in sample.draft.links.iter_mut().filter(|link| !link.ends[1].starts_with('x')) {
        link.capacity_mbit = Some(draft::Capacity::Both(HALF));
    }
    let (mesh, plan) = served(&sample);
    assert!(stages_at(&mesh, &plan, "r3") > 1);
}

#[test]
fn parallel_links_add_up_and_carry_different_packets() {
    let mut sample = Sample::new().stream("s", &["a"]).link("a", "b").receiver("x", &["b"]);
    for (ends, port) in [(["a", "b"], 1), (["b", "x"], 3)] {
        let addresses = Some([port, port + 1].map(|port| ([127, 0, 0, 1], port).into()));
        sample.draft.links.push(draft::Link {
            name: format!("radio{port}"),
            addresses,
            ..draft::Link::new(ends[0], ends[1])
        });
    }
    cap(&mut sample, HALF, &[["a", "b"], ["b", "x"]]);
    let (_, plan) = served(&sample);
    assert_eq!((plan.stages[2].feeds.len(), plan.sinks[0].feeds.len()), (2, 2));
}

#[test]
fn a_receiver_s_link_goes_to_the_streams_that_it_takes() {
    let mut sample =
        Sample::new().stream("s", &["a"]).stream("t", &["a"]).receiver("x", &["a"]).receiver("y", &["a"]);
    cap(&mut sample, 80.0, &[["a", "x"], ["a", "y"]]);
    sample.draft.nodes.iter_mut().find(|node| node.name == "x").unwrap().takes = Some(vec!["s".into()]);
    let mesh = sample.mesh();
    let unserved: Vec<_> =
        plan(&mesh).unserved.iter().map(|unserved| mesh.node_name(unserved.receiver)).collect();
    assert_eq!(unserved, ["y"]);
}

#[test]
fn a_receiver_that_cannot_be_carried_is_reported_with_its_cut_and_changes_nothing_else() {
    let sample = Sample::new().stream("s", &["a"]).link("a", "b").receiver("x", &["b"]);
    let (_, without) = served(&sample);
    let mut sample = sample.link("a", "c").link("b", "c").receiver("y", &["c"]);
    cap(&mut sample, 25.0, &[["a", "c"], ["b", "c"]]);
    let mesh = sample.mesh();
    let planning = plan(&mesh);
    let [unserved] = &planning.unserved[..] else { panic!("{:?}", planning.unserved) };
    assert_eq!(mesh.node_name(unserved.receiver), "y");
    assert_eq!(unserved.cut.iter().map(|&link| mesh.link_name(link)).collect::<Vec<_>>(), ["a--c", "b--c"]);
    assert_eq!((only(&planning).stages.len(), only(&planning).sinks.len()), (without.stages.len(), 1));
}

#[test]
fn flights_take_turns_where_split_flows_do_not_fit_and_every_node_can_follow() {
    let sample = Sample::new().stream("s", &["a", "b", "c"]).receiver("x", &["a", "b", "c"]);
    let mut sample = cap_all(sample, 60.0);
    cap(&mut sample, 40.0, &[["c", "x"]]);
    sample.draft.streams[0].rate = 160;
    assert_eq!(served(&sample).1.sinks[0].feeds.len(), 3);

    sample.draft.streams[0].rate = 200;
    let (mesh, planning) = (sample.mesh(), plan(&sample.mesh()));
    assert_eq!((planning.unserved.len(), planning.plans.len()), (0, 3));
    assert!(fullest(&mesh, &planning.plans) <= 0.9);
}
