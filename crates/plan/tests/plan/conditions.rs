//! Plans around what is down, distrusted, drained or lossy.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_plan::{Conditions, Feed, Loss, Plan};
use rankcast_topology::{LinkId, Mesh, NodeId, PlanKind, Sample, draft::Capacity};

use crate::{
    judge::feeds,
    meshes::{cap, narrow, only, plan_under},
};

/// `x` has a short path through `a` and a long one through `b`. `y` hangs on `a`.
fn two_paths(kind: PlanKind) -> Sample {
    let mut sample = Sample::new()
        .stream("s", &["a", "b"])
        .link("b", "c")
        .receiver("x", &["a", "c"])
        .receiver("y", &["a"]);
    sample.draft.plan = kind;
    sample
}

fn direction(mesh: &Mesh, from: &str, to: &str) -> (LinkId, NodeId) {
    let (from, to) = (mesh.node_named(from).unwrap(), mesh.node_named(to).unwrap());
    (mesh.neighbours(from).iter().find(|far| far.node == to).unwrap().link, to)
}

fn uplinks(mesh: &Mesh, plan: &Plan, receiver: &str) -> Vec<String> {
    let feeds = &plan.sink(mesh.node_named(receiver).unwrap()).unwrap().feeds;
    Feed::usual(feeds).map(|feed| mesh.node_name(plan.stages[usize::from(feed.parent)].node)).collect()
}

#[test]
fn whatever_is_avoided_still_serves_those_with_no_other_path() {
    for kind in [PlanKind::Lean, PlanKind::NMinusOne] {
        let mesh = two_paths(kind).mesh();
        assert!(uplinks(&mesh, only(&plan_under(&mesh, &Conditions::default())), "x").contains(&"a".into()));

        let first = BTreeSet::from([direction(&mesh, "s", "a")]);
        let (mut relay, mut link) = (two_paths(kind), two_paths(kind));
        relay.draft.nodes.iter_mut().find(|node| node.name == "a").unwrap().drained = true;
        link.draft.links.iter_mut().find(|link| link.name == "s--a").unwrap().drained = true;
        for (mesh, conditions) in [
            (
                &mesh,
                Conditions { quarantined: [mesh.node_named("a").unwrap()].into(), ..Conditions::default() },
            ),
            (&mesh, Conditions { suspect: first.clone(), ..Conditions::default() }),
            (&mesh, Conditions { down: first, ..Conditions::default() }),
            (&relay.mesh(), Conditions::default()),
            (&link.mesh(), Conditions::default()),
        ] {
            let planning = plan_under(mesh, &conditions);
            assert_eq!(uplinks(mesh, only(&planning), "x"), ["c"], "{conditions:?}");
            assert_eq!(uplinks(mesh, only(&planning), "y"), ["a"], "{conditions:?}");
            let cuts: Vec<_> = planning.unserved.iter().flat_map(|unserved| &unserved.cut).collect();
            assert_eq!(cuts, conditions.down.iter().map(|(link, _)| link).collect::<Vec<_>>());
        }
    }
}

#[test]
fn a_liar_is_better_than_a_dead_link_and_worse_than_a_drained_one() {
    let mut sample = two_paths(PlanKind::Lean);
    sample.draft.links.iter_mut().find(|link| link.name == "b--c").unwrap().drained = true;
    let mesh = sample.mesh();
    let mut conditions =
        Conditions { quarantined: [mesh.node_named("a").unwrap()].into(), ..Conditions::default() };
    assert_eq!(uplinks(&mesh, only(&plan_under(&mesh, &conditions)), "x"), ["c"]);
    conditions.down.insert(direction(&mesh, "c", "x"));
    assert_eq!(uplinks(&mesh, only(&plan_under(&mesh, &conditions)), "x"), ["a"]);
}

#[test]
fn no_stage_within_reach_waits_for_a_link_that_is_down() {
    let mut sample =
        Sample::new().stream("s", &["a", "b"]).link("a", "c").link("b", "c").receiver("x", &["c"]);
    cap(&mut sample, 62.0, &[["a", "c"], ["b", "c"]]);
    let mesh = sample.mesh();
    let down = direction(&mesh, "s", "b");
    let planning = plan_under(&mesh, &Conditions { down: [down].into(), ..Conditions::default() });
    assert!(feeds(only(&planning)).all(|(_, feed)| feed.link != Some(down.0)));
    assert_eq!((planning.unserved.len(), only(&planning).sinks.len()), (1, 1), "it can still decode");
}

#[test]
fn spares_follow_measured_loss_up_to_half_of_n_and_a_bad_link_gives_way_to_a_good_one() {
    let (mild, severe) = (Loss { permille: 20, burst: 2 }, Loss { permille: 800, burst: 9 });
    for (delay_ms, loss, slice) in [
        // These links are too long for top-ups.
        (300.0, mild, 44 + mild.spares(44)),
        (300.0, severe, 66),
        // Top-ups take the place of spares, unless too much is lost.
        (0.0, mild, 45),
        (0.0, severe, 66),
    ] {
        let mut sample = two_paths(PlanKind::Lean);
        sample
            .draft
            .links
            .iter_mut()
            .filter(|link| link.ends[0] != "s" && link.ends[0] != "b")
            .for_each(|link| link.delay_ms += delay_ms);
        let mesh = sample.mesh();
        let lossy = ["x", "y"].map(|receiver| (direction(&mesh, "a", receiver), loss));
        let planning = plan_under(&mesh, &Conditions { loss: lossy.into(), ..Conditions::default() });
        let plan = only(&planning).clone();
        assert_eq!(uplinks(&mesh, &plan, "x"), ["c"]);
        assert_eq!(plan.sink(mesh.node_named("y").unwrap()).unwrap().feeds[0].packets.len(), slice);
    }
}

#[test]
fn plans_stay_sound_under_any_mix_of_trouble() {
    for seed in 0..500 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut sample = narrow((rng.random_range(1..3), rng.random_range(2..25), 15), 1500.0, seed);
        sample.draft.plan = if rng.random() { PlanKind::Lean } else { PlanKind::NMinusOne };
        for link in &mut sample.draft.links {
            link.capacity_mbit = link.capacity_mbit.filter(|_| rng.random_bool(0.8));
            link.drained = rng.random_bool(0.03);
        }
        let (mesh, mut conditions) = (sample.mesh(), Conditions::default());
        for (&id, link) in &mesh.links {
            let (direction, burst) = ((id, link.ends[rng.random_range(0..2)].node), rng.random());
            match rng.random_range(0..30) {
                0 | 1 => conditions.down.extend(link.ends.iter().map(|end| (id, end.node))),
                2 => conditions.suspect.extend([direction]),
                3 => conditions.quarantined.extend([direction.1]),
                4 => {
                    conditions.loss.extend([(direction, Loss { permille: rng.random_range(0..2000), burst })])
                }
                _ => {}
            }
        }
        plan_under(&mesh, &conditions);
    }
}

/// A line of relays from the source to one receiver.
fn line(hops: usize, rate: u32, mbit: Option<f64>) -> Mesh {
    let chain = (1..hops - 1).map(|at| (format!("r{at}"), format!("r{}", at + 1)));
    let sample = chain.fold(Sample::new().stream("s", &["r1"]), |sample, (a, b)| sample.link(&a, &b));
    let mut sample = sample.receiver("x", &[&format!("r{}", hops - 1)]);
    sample.draft.streams[0].rate = rate;
    sample.draft.links.iter_mut().for_each(|link| link.capacity_mbit = mbit.map(Capacity::Both));
    sample.mesh()
}

#[test]
fn a_long_path_keeps_flights_small() {
    let largest = |hops, mbit| {
        let mesh = line(hops, 500, mbit);
        only(&plan_under(&mesh, &Conditions::default())).largest_flight(&mesh)
    };
    assert_eq!([2, 4, 12].map(|hops| largest(hops, Some(10_000.0))), [32, 16, 5]);
    assert_eq!([2, 4, 12, 24].map(|hops| largest(hops, None)), [32, 16, 16, 8], "uncapped ones cut through");
}

#[test]
fn a_fast_stream_on_a_long_uncapped_path_gets_more_spares() {
    let slices = |hops, rate, mbit| {
        let planning = plan_under(&line(hops, rate, mbit), &Conditions::default());
        let plan = only(&planning);
        let feeds = plan.stages.iter().flat_map(|stage| &stage.feeds).chain(&plan.sinks[0].feeds);
        feeds.map(|feed| feed.packets.len()).collect::<BTreeSet<_>>()
    };
    assert_eq!(slices(12, 2000, None), [51].into());
    for usual in [slices(4, 2000, None), slices(12, 200, None), slices(12, 2000, Some(10_000.0))] {
        assert_eq!(usual, [49].into());
    }
}

#[test]
fn no_reported_loss_overflows_the_margin_of_a_fast_stream() {
    let mut sample = two_paths(PlanKind::Lean);
    sample.draft.streams[0].rate = 100_000;
    // This link has all the spares that a feed can, so a report of any loss stands as it is.
    let link = sample.draft.links.last_mut().unwrap();
    (link.loss, link.burst, link.delay_ms) = (0.5, Some(255.0), 2000.0);
    let mesh = sample.mesh();
    let loss = [(direction(&mesh, "a", "y"), Loss { permille: u16::MAX, burst: 1 })].into();
    assert!(
        !uplinks(&mesh, only(&plan_under(&mesh, &Conditions { loss, ..Conditions::default() })), "x")
            .is_empty()
    );
}
