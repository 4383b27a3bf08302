//! Dormant feeds and standbys.

use std::collections::BTreeSet;

use rankcast_plan::{Conditions, Plan, Stage};
use rankcast_topology::{Format, LinkId, Mesh, NodeId, Role, Sample};

use crate::{
    judge::{Failure, all_feeds, fullest, max_flow},
    meshes::{cap, generated, only, plan, plan_under},
};

/// The receivers that the source reaches over these links, each given with its tail and its head.
fn reached(mesh: &Mesh, source: NodeId, ways: &[(NodeId, LinkId, NodeId)], failure: Failure) -> Vec<NodeId> {
    let (mut found, mut next) = (BTreeSet::from([source]), vec![source]);
    while let Some(node) = next.pop() {
        let open = ways.iter().filter(|&&(tail, link, _)| tail == node && failure != Failure::Link(link));
        let new = open.map(|&(.., head)| head).filter(|&head| found.insert(head));
        next.extend(
            new.filter(|&head| mesh.nodes[&head].role == Role::Relay && failure != Failure::Relay(head)),
        );
    }
    found.into_iter().filter(|node| mesh.nodes[node].role == Role::Receiver).collect()
}

/// The most rank that a receiver can get after a failure, with every feed awake.
fn rank_awake(plan: &Plan, receiver: NodeId, failure: Failure) -> u64 {
    let inputs = plan.stages.iter().map(|stage| &stage.feeds).chain([&plan.sink(receiver).unwrap().feeds]);
    let feeds = (0..).zip(inputs).flat_map(|(to, feeds)| feeds.iter().map(move |feed| (to, feed)));
    let working = feeds.filter(|(_, feed)| {
        feed.link.map(Failure::Link) != Some(failure)
            && (feed.parent == 0 || failure != Failure::Relay(parent(plan, feed.parent)))
    });
    let edges = working.map(|(to, feed)| (feed.parent.into(), to, feed.packets.len() as u64));
    max_flow(edges, 0, plan.stages.len() as u32)
}

fn parent(plan: &Plan, stage: u16) -> NodeId {
    plan.stages[usize::from(stage)].node
}

/// Each dormant feed as `parent>child`.
fn dormant(mesh: &Mesh, plan: &Plan) -> Vec<String> {
    let feeds = all_feeds(plan).filter(|(_, feed)| feed.is_dormant());
    let names =
        feeds.map(|(to, feed)| [parent(plan, feed.parent), to].map(|it| mesh.node_name(it)).join(">"));
    BTreeSet::from_iter(names).into_iter().collect()
}

/// `x` has a short path through `a`, and a long one through `b` and `c`. `d` leads nowhere.
fn two_paths() -> Sample {
    Sample::new().stream("s", &["a", "b"]).link("b", "c").link("b", "d").receiver("x", &["a", "c"])
}

#[test]
fn a_plan_reaches_whoever_the_mesh_reaches_after_any_one_failure() {
    for seed in 0..24 {
        let mesh = generated((1, 5 + 2 * seed as usize, [2, 8, 40][seed as usize % 3]), seed).mesh();
        let planning = plan(&mesh);
        let (plan, nodes) = (only(&planning), mesh.nodes.keys());
        let ways = all_feeds(plan).map(|(to, feed)| (parent(plan, feed.parent), feed.link.unwrap(), to));
        let planned = Vec::from_iter(ways);
        let all =
            nodes.clone().flat_map(|&at| mesh.neighbours(at).iter().map(move |far| (at, far.link, far.node)));
        let all = Vec::from_iter(all);
        for failure in
            nodes.map(|&it| Failure::Relay(it)).chain(mesh.links.keys().map(|&it| Failure::Link(it)))
        {
            let [by_plan, by_mesh] =
                [&planned, &all].map(|ways| reached(&mesh, parent(plan, 0), ways, failure));
            assert_eq!(by_plan, by_mesh, "seed {seed}, {failure:?}");
            let short = by_plan.iter().find(|&&it| rank_awake(plan, it, failure) < mesh.code.n() as u64);
            assert_eq!(short, None, "seed {seed}, {failure:?}");
        }
    }
}

#[test]
fn only_the_idle_relays_on_a_detour_are_fed_and_the_last_of_them_decodes() {
    let mesh = two_paths().mesh();
    let planning = plan(&mesh);
    let stages = only(&planning).stages.iter().map(|it| (mesh.node_name(it.node), it.need == Stage::DECODE));
    assert!(
        stages
            .eq([("s", false), ("a", false), ("b", false), ("c", true)].map(|(name, it)| (name.into(), it)))
    );
    assert_eq!(dormant(&mesh, only(&planning)), ["c>x"]);
}

#[test]
fn a_relay_that_is_down_stays_a_standby_and_one_that_lies_or_is_drained_does_not() {
    let mesh = two_paths().mesh();
    let a = mesh.node_named("a").unwrap();
    let down = mesh.neighbours(a).iter().flat_map(|far| [(far.link, a), (far.link, far.node)]).collect();
    let under = |conditions| dormant(&mesh, only(&plan_under(&mesh, &conditions)));
    assert_eq!(under(Conditions { down, ..Conditions::default() }), ["a>x"]);
    assert!(under(Conditions { quarantined: [a].into(), ..Conditions::default() }).is_empty());

    let mut sample = two_paths();
    sample.draft.nodes.iter_mut().find(|node| node.name == "a").unwrap().drained = true;
    assert!(dormant(&sample.mesh(), only(&plan(&sample.mesh()))).is_empty());
}

#[test]
fn a_quarantined_relay_is_the_last_resort_of_a_busy_streams_receivers_and_of_no_relay() {
    let relays = Sample::new().stream("s", &["a", "b", "liar"]).link("a", "c").link("liar", "c");
    let mut sample =
        relays.receiver("x", &["a", "liar"]).receiver("y", &["a", "liar", "b"]).receiver("z", &["c"]);
    sample.draft.streams[0].rate = 200;
    for (format, expected) in [(Format::Seven, &["liar>x"][..]), (Format::Six, &[])] {
        sample.draft.format = Some(format);
        let (mesh, liar) = (sample.mesh(), sample.mesh().node_named("liar").unwrap());
        let planning = plan_under(&mesh, &Conditions { quarantined: [liar].into(), ..Conditions::default() });
        let from_liar = dormant(&mesh, only(&planning)).into_iter().filter(|it| it.starts_with("liar"));
        assert_eq!(Vec::from_iter(from_liar), expected);
        assert_eq!(only(&planning).extensions.last_resorts, vec![liar; expected.len()]);
    }
}

#[test]
fn a_dormant_feed_takes_only_the_room_that_is_left() {
    let mut sample = two_paths();
    cap(&mut sample, 30.0, &[["b", "c"]]);
    assert!(dormant(&sample.mesh(), only(&plan(&sample.mesh()))).is_empty());
}

#[test]
fn a_third_narrow_uplink_stands_by_for_either_of_the_two_in_use() {
    let relays = ["a", "b", "c"];
    let sample = Sample::new().stream("s", &relays).receiver("x", &relays);
    let mut sample =
        relays.iter().fold(sample, |sample, relay| sample.receiver(&format!("at-{relay}"), &[relay]));
    cap(&mut sample, 62.0, &relays.map(|relay| [relay, "x"]));
    let (mesh, planning) = (sample.mesh(), plan(&sample.mesh()));
    assert_eq!(dormant(&mesh, only(&planning)).len(), 1);
    assert!(fullest(&mesh, &planning.plans) <= 0.9);
}

#[test]
fn a_standby_has_a_detour_round_the_relay_that_it_shares_with_the_usual_way() {
    let mut sample = Sample::new().stream("s", &["a1", "a2"]);
    sample
        .draft
        .links
        .iter_mut()
        .filter(|link| link.ends.contains(&"a2".into()))
        .for_each(|link| link.delay_ms += 1.0);
    let sample = ["b1", "b2"].iter().fold(sample, |sample, b| sample.link("a1", b).link("a2", b));
    let mesh = sample.receiver("x", &["b1", "b2"]).mesh();
    assert_eq!(dormant(&mesh, only(&plan(&mesh))), ["a2>b1", "a2>b2", "b1>a1", "b2>x"]);
}
