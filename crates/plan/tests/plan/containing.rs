//! What plans have relays do below a liar that they cannot avoid.

use std::collections::BTreeSet;

use rankcast_plan::{Conditions, Plan, Stage};
use rankcast_topology::{Format, Mesh, PlanKind, Sample};

use crate::{
    judge::fullest,
    meshes::{cap, narrow, only, plan, plan_under},
};

/// A link of so many Mbit/s carries a little over half of a stream of 30 batches a second.
const HALF: f64 = 11.0;

fn convicted(mesh: &Mesh, liar: &str) -> Conditions {
    Conditions { quarantined: [mesh.node_named(liar).unwrap()].into(), ..Conditions::default() }
}

/// The relays that decode, and those that copy.
fn duties(mesh: &Mesh, plan: &Plan) -> [Vec<String>; 2] {
    let decoders = plan.stages.iter().filter(|stage| stage.need == Stage::DECODE);
    let copiers = plan.extensions.copiers.iter().map(|&id| &plan.stages[usize::from(id)]);
    [Vec::from_iter(decoders), copiers.collect()].map(|stages| {
        Vec::from_iter(BTreeSet::from_iter(stages.iter().map(|stage| mesh.node_name(stage.node))))
    })
}

/// The source feeds `liar`, all of these links are half as wide as the stream, and `x` and `y` are receivers.
fn halves(links: &[[&str; 2]]) -> Sample {
    let uplinks =
        |receiver: &str| Vec::from_iter(links.iter().filter(|ends| ends[1] == receiver).map(|ends| ends[0]));
    let between = links.iter().filter(|ends| !["x", "y"].contains(&ends[1]));
    let mut sample = between.fold(Sample::new().stream("s", &["liar"]), |sample, [a, b]| sample.link(a, b));
    for receiver in ["x", "y"].into_iter().filter(|receiver| !uplinks(receiver).is_empty()) {
        sample = sample.receiver(receiver, &uplinks(receiver));
    }
    cap(&mut sample, HALF, links);
    (sample.draft.streams[0].rate, sample.draft.plan) = (30, PlanKind::Lean);
    sample
}

fn duties_below_the_liar(sample: &Sample) -> [Vec<String>; 2] {
    let mesh = sample.mesh();
    let planning = plan_under(&mesh, &convicted(&mesh, "liar"));
    assert_eq!(planning.unserved, []);
    duties(&mesh, only(&planning))
}

#[test]
fn a_child_that_gets_rank_n_decodes() {
    let sample = Sample::new().stream("s", &["liar"]).link("liar", "a").link("a", "b").receiver("x", &["b"]);
    assert_eq!(duties_below_the_liar(&sample), [vec!["a"], vec![]]);
}

/// The same halves, for commands of 100 B on links of so many Mbit/s.
fn commands(links: &[[&str; 2]], mbit: f64) -> Mesh {
    let mut sample = halves(links);
    cap(&mut sample, mbit, links);
    (sample.draft.format, sample.draft.streams[0].batch_bytes) = (Some(Format::Seven), 100);
    sample.mesh()
}

#[test]
fn a_liar_moves_no_link_to_flights_that_it_cannot_carry() {
    let (chain, split) =
        ([["liar", "a"], ["a", "x"]], [["liar", "a"], ["liar", "b"], ["a", "x"], ["b", "x"]]);
    // Stages copy the packets only of wide flights, and the narrowest halves have no room for those.
    let cases =
        [(&chain[..], 1.0, vec!["a"], 0), (&split, 0.62, vec![], 0), (&split, 0.72, vec!["a", "b"], 2)];
    for (links, mbit, decoders, signed_copies) in cases {
        let mesh = commands(links, mbit);
        let planning = plan_under(&mesh, &convicted(&mesh, "liar"));
        assert_eq!(planning.unserved, []);
        assert_eq!(duties(&mesh, only(&planning)), [decoders, vec![]]);
        assert_eq!(only(&planning).sinks[0].feeds.iter().filter(|it| it.has_copies()).count(), signed_copies);
        assert!(only(&planning).suits_narrow_flights(&mesh) && fullest(&mesh, &planning.plans) <= 0.9);
    }
}

#[test]
fn the_far_end_of_a_link_that_brings_false_bytes_decodes() {
    let mesh = Sample::new().stream("s", &["liar"]).link("liar", "a").receiver("x", &["a"]).mesh();
    let a = mesh.node_named("a").unwrap();
    let falsifying = mesh.neighbours(a).iter().map(|far| (far.link, a)).collect();
    let planning = plan_under(&mesh, &Conditions { falsifying, ..Conditions::default() });
    assert_eq!(duties(&mesh, only(&planning)), [vec!["a"], vec![]]);
}

#[test]
fn relays_with_less_copy_until_one_can_decode_and_only_from_format_five() {
    let links = [["liar", "a"], ["a", "b"], ["b", "join"], ["liar", "c"], ["c", "join"], ["join", "x"]];
    let mut sample = halves(&links);
    sample
        .draft
        .links
        .iter_mut()
        .filter(|link| link.ends[1] == "x")
        .for_each(|link| link.capacity_mbit = None);
    assert_eq!(duties_below_the_liar(&sample), [vec!["join"], vec!["a", "b", "c"]]);
    assert!(plan(&sample.mesh()).plans[0].extensions.copiers.is_empty());
}

/// Copies could not serve both receivers through the middle link.
#[test]
fn the_middle_of_a_butterfly_decodes_and_mixes_afresh() {
    let wings = [["liar", "a"], ["liar", "b"], ["a", "x"], ["b", "y"], ["a", "mid"], ["b", "mid"]];
    let sample = halves(&[&wings[..], &[["mid", "low"], ["low", "x"], ["low", "y"]]].concat());
    assert_eq!(duties_below_the_liar(&sample), [vec!["mid"], vec!["a", "b"]]);
}

#[test]
fn flows_move_to_leave_room_for_copiers_statements() {
    let links = [["liar", "a"], ["a", "b"], ["b", "c"], ["c", "x"], ["liar", "d"], ["d", "x"]];
    assert_eq!(duties_below_the_liar(&halves(&links)), [vec![], vec!["a", "b", "c", "d"]]);
}

#[test]
fn a_relay_mixes_where_only_new_spares_can_make_up_for_the_next_link() {
    let mut sample = halves(&[["liar", "a"], ["a", "x"], ["liar", "b"], ["b", "x"]]);
    for link in sample.draft.links.iter_mut().filter(|link| link.ends[1] == "x") {
        (link.capacity_mbit, link.loss, link.delay_ms) = (None, 0.3, 200.0);
    }
    assert_eq!(duties_below_the_liar(&sample), [[""; 0]; 2]);
}

/// `plan_under` holds each receiver's rank against real coefficients.
#[test]
fn containing_any_liar_in_a_narrow_mesh_leaves_every_receiver_served() {
    let mut contained = [0; 2];
    for seed in 0..12 {
        let mesh = narrow((1, 8, 6), 800.0, seed).mesh();
        let served = plan(&mesh).unserved.is_empty();
        for liar in mesh.nodes.values().filter(|node| served && node.name.starts_with("relay")) {
            let planning = plan_under(&mesh, &convicted(&mesh, &liar.name));
            for plan in &planning.plans {
                contained.iter_mut().zip(duties(&mesh, plan)).for_each(|(sum, relays)| *sum += relays.len());
            }
        }
    }
    assert!(contained.iter().all(|&relays| relays > 0), "{contained:?}");
}
