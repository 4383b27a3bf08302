//! Which lines bring a receiver what is addressed to it.

use rankcast_plan::{Conditions, Feed, Leeway, Room, report::Report};
use rankcast_topology::{Format, Mesh, Sample, StreamId};

use crate::meshes::{cap, only, plan_stream};

/// `x` takes only what is addressed to it, of 2,000 full batches a second. It has a line of 64 kbit/s to each of three relays.
fn three_lines() -> Sample {
    let mut sample = Sample::new().stream("s", &["a", "b", "c"]).receiver("x", &["a", "b", "c"]);
    let draft = &mut sample.draft;
    (draft.format, draft.streams[0].rate, draft.streams[0].batch_bytes) = (Some(Format::Seven), 2000, 48_000);
    draft.nodes.iter_mut().for_each(|node| node.addressed_only = node.name == "x");
    cap(&mut sample, 0.064, &[["a", "x"], ["b", "x"], ["c", "x"]]);
    sample
}

fn parents(mesh: &Mesh, conditions: &Conditions) -> String {
    let planning = plan_stream(mesh, StreamId(0), conditions);
    let plan = only(&planning);
    assert!(plan.sinks[0].feeds.iter().all(Feed::has_copies));
    let stages = plan.sinks[0].feeds.iter().map(|feed| &plan.stages[usize::from(feed.parent)]);
    assert!(stages.clone().all(|stage| usize::from(stage.need) >= mesh.code.n()), "a parent must decode");
    let mut names = Vec::from_iter(stages.map(|stage| mesh.node_name(stage.node)));
    names.sort();
    names.concat()
}

fn with_lines_down(mesh: &Mesh, relays: &str) -> Conditions {
    let x = mesh.node_named("x").unwrap();
    let down = mesh.neighbours(x).iter().filter(|far| relays.contains(&mesh.node_name(far.node)));
    Conditions { down: down.map(|far| (far.link, x)).collect(), ..Conditions::default() }
}

#[test]
fn its_lines_cap_nothing_and_hold_no_flight_back() {
    let mesh = three_lines().mesh();
    let (planning, report) = (plan_stream(&mesh, StreamId(0), &Conditions::default()), Report::new(&mesh));
    assert_eq!(
        (&planning.unserved[..], report.headroom, &report.streams[0].catch_up),
        (&[][..], None, &None)
    );
    assert_eq!(Room::of(&planning.plans, &mesh).fullest_link, 0.0);
    assert!(Leeway::of(&planning.plans, &mesh).gap.is_zero());
    assert_eq!(report.lines.iter().filter(|line| line.is_used && !line.is_too_narrow).count(), 2);
}

#[test]
fn it_gets_two_parents_that_are_neither_liars_nor_cut_off_while_it_can() {
    let mesh = three_lines().mesh();
    let quarantined = [mesh.node_named("a").unwrap()].into();
    assert_eq!(parents(&mesh, &Conditions { quarantined, ..Conditions::default() }), "bc");
    let after = ["", "b", "ab", "abc"].map(|down| parents(&mesh, &with_lines_down(&mesh, down)));
    assert_eq!(after, ["ab", "ac", "c", "ab"]);
}

#[test]
fn a_metered_or_too_narrow_line_is_used_only_when_no_other_works() {
    let mut sample = three_lines();
    sample.draft.links.iter_mut().for_each(|link| link.metered = link.ends == ["a", "x"]);
    cap(&mut sample, 0.016, &[["b", "x"]]);
    let mesh = sample.mesh();
    assert_eq!(["", "c", "ac"].map(|down| parents(&mesh, &with_lines_down(&mesh, down))), ["c", "a", "b"]);
    assert!(Report::new(&mesh).to_string().contains("too narrow for their receiver's own batches"));
}

#[test]
fn hundreds_of_them_fill_neither_their_relays_nor_their_own_small_machines() {
    let mut sample = (0..200).fold(three_lines(), |it, nth| it.receiver(&format!("x{nth}"), &["a", "b"]));
    for node in &mut sample.draft.nodes {
        node.addressed_only = node.name.starts_with('x');
        node.cores = Some(if node.addressed_only { 1 } else { 8 });
    }
    let mesh = sample.mesh();
    let planning = plan_stream(&mesh, StreamId(0), &Conditions::default());
    let fullest = Room::of(&planning.plans, &mesh).fullest_node.unwrap();
    assert!(fullest < 0.2, "{fullest}");
}
