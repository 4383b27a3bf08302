//! Plans as nodes hold them.

use std::{hint::black_box, time::Instant};

use rankcast_plan::{BoundPlan, Conditions, IndexedPlan, NARROW_K, Plan, Planner};
use rankcast_topology::{Code, Mesh, Sample, Signed, StreamId, Verified};

use crate::meshes::{generated, narrow, plan_stream};

fn bound(plan: Plan, mesh: &Mesh) -> BoundPlan {
    BoundPlan { plan: Verified::sign(plan, &Sample::key("source1")).into(), mesh: mesh.clone() }
}

#[test]
fn a_node_reads_each_part_as_the_source_planned_it_in_either_form_and_under_every_code() {
    for mesh in (0..4)
        .flat_map(|seed| [generated((1, 30, 90), seed), narrow((1, 12, 40), 2000.0, seed)])
        .map(|it| it.mesh())
    {
        for draft in plan_stream(&mesh, StreamId(0), &Conditions::default()).plans {
            assert_eq!(draft.packed().unpacked(), draft);
            let forms = [bound(draft.clone(), &mesh), bound(draft.packed(), &mesh)];
            for code in NARROW_K.map(|k| Code { k, ..mesh.code }).into_iter().chain([mesh.code]) {
                let mut plan = draft.clone();
                plan.narrow(&mesh, code);
                forms.iter().for_each(|held| assert_reads(&held.for_code(code), &plan));
            }
        }
    }
}

fn assert_reads(held: &BoundPlan, plan: &Plan) {
    let of_stages = (0..).zip(&plan.stages).map(|(id, stage)| (&stage.feeds, Some(id)));
    let inputs = of_stages.chain(plan.sinks.iter().map(|sink| (&sink.feeds, None)));
    let feeds = inputs.flat_map(|(feeds, child)| feeds.iter().map(move |feed| (feed.clone(), child)));
    for (id, stage) in (0..).zip(&plan.stages) {
        assert_eq!(held.plan.stage(id), Some(stage));
        assert_eq!(held.children(id), Vec::from_iter(feeds.clone().filter(|(feed, _)| feed.parent == id)));
    }
    assert!(plan.sinks.iter().all(|sink| held.plan.sink(sink.node).as_ref() == Some(sink)));
    assert_eq!(
        (held.plan.stage(plan.stages.len() as u16), held.plan.sink(plan.stages[0].node)),
        (None, None)
    );
}

/// `cargo test --release --test plan takes_a_change -- --ignored --nocapture`
#[test]
#[ignore = "a benchmark"]
fn a_receiver_takes_a_change() {
    for relays in [16, 160, 1600] {
        let mesh = generated((1, relays, relays * 900 / 160), 1).mesh();
        let (planner, source) = (Planner::new(&mesh), mesh.node_named("source1").unwrap());
        let first = planner.plan(StreamId(0), source, &Conditions::default()).plans.remove(0);
        let conditions = Conditions { quarantined: [first.stages[5].node].into(), ..Conditions::default() };
        let next = planner.plan(StreamId(0), source, &conditions).plans.remove(0);
        let [base, next] = [&first, &next].map(|plan| bound(plan.packed(), &mesh).plan.signed().clone());
        let (delta, start) = (next.delta_from(&base), Instant::now());
        for sink in first.sinks.iter().cycle().take(1000) {
            let signed: Signed<Plan> = base.changed_by(&delta, next.signature()).unwrap();
            let plan = IndexedPlan::from(Plan::verify(signed, &mesh).unwrap());
            black_box(plan.emitted(&plan.sink(sink.node).unwrap().feeds, |_, _| Default::default()));
        }
        println!("{relays} relays: {} B, {:.0?}", next.size(), start.elapsed() / 1000);
    }
}
