//! Links that lose datagrams in runs, and have little room for spares.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_plan::{Conditions, Loss, Plan, report::Report};
use rankcast_topology::{Mesh, Sample, draft::Capacity};

use crate::{
    judge::{feeds, fullest},
    meshes::{cap, only, plan, plan_under},
};

/// The Mbit/s of a sample's batches.
const LOAD: f64 = 38.4;

/// A chain of six relays with a receiver at its end, and one whose two uplinks carry half as much each. Every
/// link but the keepers' carries `times` the load. Without `top_ups`, they are too long for those.
fn chain(top_ups: bool, mut times: impl FnMut() -> f64) -> Sample {
    let hops = (1..6).map(|at| (format!("r{at}"), format!("r{}", at + 1)));
    let sample = hops.fold(Sample::new().stream("s", &["r1"]), |sample, (a, b)| sample.link(&a, &b));
    let mut sample = sample.receiver("end", &["r6"]).receiver("split", &["r2", "r3"]);
    for link in sample.draft.links.iter_mut().filter(|link| !link.name.contains("s-k")) {
        let part = if link.ends[1] == "split" { 0.5 } else { 1.0 };
        link.capacity_mbit = Some(Capacity::Both(part * times() * LOAD));
        link.delay_ms = if top_ups { link.delay_ms } else { 300.0 };
    }
    sample
}

fn measured(mesh: &Mesh, mut loss: impl FnMut() -> Loss) -> Conditions {
    let directions =
        mesh.links.iter().flat_map(|(&id, link)| link.ends.iter().map(move |end| (id, end.node)));
    Conditions { loss: directions.map(|direction| (direction, loss())).collect(), ..Conditions::default() }
}

fn flow(mesh: &Mesh, plan: &Plan, receiver: &str) -> usize {
    let sink = plan.sink(mesh.node_named(receiver).unwrap());
    sink.into_iter().flat_map(|sink| &sink.feeds).map(|feed| usize::from(feed.flow)).sum()
}

#[test]
fn no_receiver_loses_its_feed_to_spares() {
    for (seed, top_ups) in (0..200).zip([false, true].into_iter().cycle()) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let most = if seed % 4 < 2 { 2.2 } else { 6.0 };
        let mesh = chain(top_ups, || rng.random_range(2.0..most)).mesh();
        let loss = || Loss { permille: rng.random_range(5..40), burst: rng.random_range(1..=12) };
        let planning = plan_under(&mesh, &measured(&mesh, loss));
        for receiver in ["end", "split"] {
            let least = planning.plans.iter().map(|plan| flow(&mesh, plan, receiver)).min();
            assert!(least >= Some(mesh.code.n()), "seed {seed}: {receiver}");
        }
        assert!(fullest(&mesh, &planning.plans) <= 0.9, "seed {seed}");
        assert!(!top_ups || planning.unserved.is_empty(), "seed {seed}");
    }
}

#[test]
fn a_receiver_with_too_few_spares_and_no_top_ups_is_reported() {
    let mesh = chain(false, || 2.1).mesh();
    let planning = plan_under(&mesh, &measured(&mesh, || Loss { permille: 20, burst: 8 }));
    assert_eq!(planning.unserved.len(), 2);
    assert!(planning.plans.iter().all(|plan| plan.sinks.len() == 2));
    assert!(planning.plans.iter().flat_map(feeds).all(|(_, feed)| !feed.has_top_ups()));
}

/// Ends a sample in a receiver, behind a link of `times` the load that is too long for top-ups.
fn long_link(sample: Sample, times: f64) -> Mesh {
    let mut sample = sample.receiver("x", &["r"]);
    let link = sample.draft.links.last_mut().unwrap();
    (link.delay_ms, link.loss, link.burst) = (300.0, 0.016, Some(8.0));
    link.capacity_mbit = Some(Capacity::Both(times * LOAD));
    sample.mesh()
}

#[test]
fn spares_for_bursts_get_only_what_catching_up_leaves() {
    let trunk = |times: f64| {
        let report = Report::new(&long_link(Sample::new().stream("s", &["r"]), times));
        assert!(report.streams[0].unserved.is_empty());
        let load = report.loads.iter().find(|load| load.to == "x").unwrap();
        assert!(times - load.mbit / LOAD > 2.0, "{times}: {}", load.mbit);
        assert_eq!(load.fewer_spares, report.to_string().contains("No room for all spares"));
        (load.mbit, load.fewer_spares)
    };
    let [narrow, wider, ample] = [6.2, 7.0, 9.0].map(trunk);
    assert!(narrow.0 < wider.0 && wider.0 < ample.0, "{narrow:?} {wider:?} {ample:?}");
    assert_eq!([narrow.1, wider.1, ample.1], [true, true, false]);
}

#[test]
fn one_streams_spares_for_bursts_cost_no_other_its_feed() {
    for tenths in 32..60 {
        let mut sample = Sample::new().stream("s", &["r"]).stream("t", &["r"]);
        sample.draft.streams[1].rate = 70;
        let mesh = long_link(sample, f64::from(tenths) / 10.0);
        for (&id, stream) in &mesh.streams {
            let planning = rankcast_plan::plan(&mesh, id, stream.sources[0], &Conditions::default());
            assert_eq!(flow(&mesh, only(&planning), "x"), mesh.code.n(), "{tenths}");
        }
    }
}

#[test]
fn spares_stay_where_they_are_cheap_and_leave_room() {
    let topped_up = |times, burst| {
        let mut sample = chain(true, || times);
        sample.draft.links.iter_mut().for_each(|link| link.burst = Some(burst));
        let mesh = sample.mesh();
        let planning = plan(&mesh);
        assert_eq!(planning.unserved, []);
        let trunk = feeds(&planning.plans[0]).filter(|(to, _)| mesh.node_name(*to) != "split");
        trunk.filter(|(_, feed)| feed.has_top_ups()).count()
    };
    assert_eq!(
        [topped_up(6.0, 1.0), topped_up(6.0, 8.0), topped_up(1.82, 1.0), topped_up(1.75, 1.0)],
        [0, 7, 7, 7]
    );
}

#[test]
fn a_split_flow_leaves_room_on_each_uplink() {
    let mut sample = Sample::new().stream("s", &["a", "b"]).receiver("x", &["a", "b"]);
    cap(&mut sample, 1.4 * LOAD, &[["a", "x"], ["b", "x"]]);
    let mesh = sample.mesh();
    assert!(fullest(&mesh, &plan(&mesh).plans) < 0.7);
}

#[test]
fn the_report_charges_declared_bursts_as_plans_do() {
    let mbit = |delay_ms, burst| {
        let mut sample = Sample::new().stream("s", &["r"]).receiver("x", &["r"]);
        let link = sample.draft.links.last_mut().unwrap();
        (link.delay_ms, link.loss, link.burst) = (delay_ms, 0.02, Some(burst));
        let loads = Report::new(&sample.mesh()).loads;
        let load = loads.iter().find(|load| load.to == "x").unwrap();
        assert_eq!(load.top_ups, delay_ms < 100.0);
        load.mbit
    };
    assert!(mbit(1.0, 8.0) < 1.6 * LOAD, "a short link gets top-ups");
    assert!(mbit(300.0, 1.0) < 2.0 * LOAD && mbit(300.0, 8.0) > 3.0 * LOAD, "a long one needs spares");
}

#[test]
fn bursts_too_long_for_any_slice_still_leave_a_feed() {
    let mut sample = Sample::new().stream("s", &["r"]).receiver("x", &["r"]);
    let link = sample.draft.links.last_mut().unwrap();
    (link.delay_ms, link.loss, link.burst) = (300.0, 0.05, Some(60.0));
    let mesh = sample.mesh();
    assert_eq!(flow(&mesh, only(&plan(&mesh)), "x"), mesh.code.n());
}
