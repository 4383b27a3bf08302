//! The full grid. With `--release` and `--nocapture`, this prints how long planning takes.

use std::{iter::successors, time::Instant};

use petgraph::{algo::dijkstra, graphmap::UnGraphMap};
use rankcast_plan::{
    Conditions, Feed, Plan, Planner,
    generate::{Counts, generate},
};
use rankcast_topology::{Sample, StreamId, Verified};

use crate::{
    judge::assert_sound,
    meshes::{generated, narrow, plan_stream},
};

const GRID: (usize, usize, usize) = (6, 160, 900);

#[test]
fn the_generated_grid_is_10_to_15_hops_across() {
    for seed in 0..10 {
        let layout =
            generate(Counts { sources: 0, standbys: 0, relays: 160, receivers: 0, monitors: 0 }, seed);
        let graph = UnGraphMap::<_, ()>::from_edges(layout.links.iter().map(|&[a, b]| (a, b)));
        let across = (0..160).flat_map(|relay| dijkstra(&graph, relay, None, |_| 1).into_values()).max();
        assert!((10..=15).contains(&across.unwrap()), "seed {seed}: {across:?}");
    }
}

#[test]
fn plans_for_the_grid_are_sound_and_repeatable() {
    let narrow_at = |percent: u32| {
        let mut sample = narrow(GRID, 2000.0, 1);
        sample.draft.streams.iter_mut().for_each(|stream| stream.rate = stream.rate * percent / 100);
        sample
    };
    // The narrow grid carries 41% of its declared rates, and no more. Planning is slowest from there on.
    let grids = [("uncapped", generated(GRID, 1)), ("full", narrow_at(41)), ("overloaded", narrow_at(60))];
    for (name, sample) in grids {
        let mesh = sample.mesh();
        let start = Instant::now();
        let planner = Planner::new(&mesh);
        let divided = start.elapsed();
        let timed = mesh.streams.iter().map(|(&id, stream)| {
            let start = Instant::now();
            (planner.plan(id, stream.sources[0], &Conditions::default()), start.elapsed())
        });
        let (plannings, times): (Vec<_>, Vec<_>) = timed.unzip();
        println!("{name}: {divided:.0?} to divide, {times:.0?} to plan each stream");
        assert_eq!(plannings.iter().any(|planning| !planning.unserved.is_empty()), name == "overloaded");
        let most = plannings.iter().max_by_key(|planning| planning.plans.len()).unwrap();
        assert_sound(&mesh, most);
        assert_eq!(most.plans, plan_stream(&mesh, most.plans[0].stream, &Conditions::default()).plans);
    }
}

/// The median bytes of the deltas that follow relays' deaths, one after another. Each must give its plan back.
fn usual_delta(relays: usize) -> usize {
    let (mesh, key) = (generated((1, relays, relays * 900 / 160), 1).mesh(), Sample::key("source1"));
    let (planner, source) = (Planner::new(&mesh), mesh.node_named("source1").unwrap());
    let mut conditions = Conditions::default();
    let plan = |conditions: &_| {
        Verified::sign(planner.plan(StreamId(0), source, conditions).plans[0].packed(), &key)
    };
    let (mut last, mut sizes) = (plan(&conditions), Vec::new());
    for number in 1..=15 {
        let dead = mesh.node_named(&format!("relay{}", 10 * number)).unwrap();
        conditions
            .down
            .extend(mesh.neighbours(dead).iter().flat_map(|far| [(far.link, far.node), (far.link, dead)]));
        let next = plan(&conditions);
        let delta = next.signed().delta_from(last.signed());
        assert_eq!(&last.signed().changed_by(&delta, next.signed().signature()).unwrap(), next.signed());
        sizes.push(postcard::to_stdvec(&delta).unwrap().len());
        last = next;
    }
    sizes.sort_unstable();
    println!("{relays} relays: a plan takes {} B, and deltas {sizes:?}", last.signed().size());
    sizes[sizes.len() / 2]
}

#[test]
fn what_a_relays_death_changes_in_a_plan_usually_fits_a_datagram_whatever_the_meshs_size() {
    assert!([160, 1600].map(usual_delta).iter().all(|&bytes| bytes < 1200));
}

/// `cargo test --release --test plan ten_times -- --ignored --nocapture`
#[test]
#[ignore = "a benchmark"]
fn a_plan_after_one_fault_on_ten_times_the_grid() {
    let mesh = generated((6, 1600, 9000), 1).mesh();
    let planner = Planner::new(&mesh);
    for (&id, stream) in &mesh.streams {
        let first =
            planner.plan(id, stream.sources[0], &Conditions::default()).plans.remove(0).stages[1].node;
        let down = mesh.neighbours(first).iter().flat_map(|far| [(far.link, first), (far.link, far.node)]);
        let dead = Conditions { down: down.collect(), ..Conditions::default() };
        let named = Conditions { quarantined: [first].into(), ..Conditions::default() };
        for (fault, conditions) in [("dead", dead), ("named", named)] {
            let mut times = [(); 9].map(|()| {
                let start = Instant::now();
                let planning = planner.plan(id, stream.sources[0], &conditions);
                assert_eq!(planning.plans[0].sinks.len(), 9000);
                start.elapsed()
            });
            times.sort_unstable();
            println!("{}, a relay {fault}: {:.1?}, and {:.1?} at most", stream.name, times[4], times[8]);
        }
    }
}

#[test]
fn a_relays_death_moves_only_those_that_hung_on_it_and_leaves_them_a_sound_plan() {
    let mesh = generated((1, 40, 120), 3).mesh();
    let (planner, source) = (Planner::new(&mesh), mesh.node_named("source1").unwrap());
    let path = |plan: &Plan, receiver| {
        let parent = |feeds: &[Feed]| Some(&plan.stages[usize::from(feeds.first()?.parent)]);
        let stages = successors(parent(&plan.sink(receiver).unwrap().feeds), |stage| parent(&stage.feeds));
        Vec::from_iter(stages.map(|stage| stage.node))
    };
    let healthy = planner.plan(StreamId(0), source, &Conditions::default()).plans.remove(0);
    for dead in (1..=40).map(|number| mesh.node_named(&format!("relay{number}")).unwrap()) {
        let down = mesh.neighbours(dead).iter().flat_map(|far| [(far.link, far.node), (far.link, dead)]);
        let planning =
            planner.plan(StreamId(0), source, &Conditions { down: down.collect(), ..Conditions::default() });
        assert_sound(&mesh, &planning);
        for receiver in healthy.sinks.iter().map(|sink| sink.node) {
            let [before, after] = [&healthy, &planning.plans[0]].map(|plan| path(plan, receiver));
            assert!(before == after || before.contains(&dead));
            assert_eq!(after.contains(&dead), planning.unserved.iter().any(|it| it.receiver == receiver));
        }
    }
}
