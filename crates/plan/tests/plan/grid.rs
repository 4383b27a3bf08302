//! The full grid. With `--release` and `--nocapture`, this prints how long planning takes.

use std::time::Instant;

use petgraph::{algo::dijkstra, graphmap::UnGraphMap};
use rankcast_plan::{
    Conditions, Planner,
    generate::{Counts, generate},
};
use rankcast_topology::PlanKind;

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
    // Its rates are about the most that it can carry, which is when planning is slowest.
    let mut crowded = narrow(GRID, 2000.0, 1);
    crowded.draft.streams.iter_mut().for_each(|stream| stream.rate /= 3);
    for (name, mut sample) in [("uncapped", generated(GRID, 1)), ("crowded", crowded)] {
        for kind in [PlanKind::Lean, PlanKind::NMinusOne] {
            sample.draft.plan = kind;
            let mesh = sample.mesh();
            let (&id, stream) = mesh.streams.iter().next().unwrap();
            let start = Instant::now();
            let planner = Planner::new(&mesh);
            let divided = start.elapsed();
            let planning = planner.plan(id, stream.sources[0], &Conditions::default());
            let (planned, stages) = (
                start.elapsed() - divided,
                planning.plans.iter().map(|plan| plan.stages.len()).collect::<Vec<_>>(),
            );
            println!("{name}, {kind:?}: {divided:.0?} to divide, {planned:.0?} to plan {stages:?} stages");
            assert!(planning.unserved.is_empty() || name == "crowded");
            assert_sound(&mesh, &planning);
            assert_eq!(planning.plans, plan_stream(&mesh, id, &Conditions::default()).plans);
        }
    }
}
