//! Two operators sign on either side of a cut.

use std::time::Duration;

use rankcast_sim::Conditions;
use rankcast_topology::{
    Mesh, Role, Sample, SecretKey,
    draft::{ANY_RUN, Order},
};
use rankcast_wire::{Counter, Event, api::Answer};

use crate::rig::{Rig, two_paths};

fn restarted() -> Sample {
    let mut sample = two_paths();
    sample.draft.streams[0].era = 1;
    sample
}

fn revoking() -> Sample {
    let mut sample = two_paths();
    sample.draft.nodes.iter_mut().find(|node| node.name == "a").unwrap().key =
        Sample::key("new").public().to_string();
    sample.draft.revoked.push(Sample::key("a").public().to_string());
    sample
}

pub fn holders(rig: &Rig, mesh: &Mesh) -> Vec<String> {
    let holds = |&&node: &&_| rig.world.mesh(node).hash() == mesh.hash();
    mesh.nodes.keys().filter(holds).map(|&node| mesh.node_name(node)).collect()
}

#[test]
fn a_stale_version_undoes_no_order_wherever_it_enters_and_one_newer_version_heals_both_sides() {
    for order in [restarted(), revoking()] {
        let mut rig = Rig::new(&two_paths());
        rig.world.prepare_key(rig.id("a"), Sample::key("new"));
        let stale = two_paths().after(&two_paths().after(&rig.mesh));
        rig.world.kill(rig.id("d"));
        rig.change(&order, "operator");
        rig.wait(1000);
        assert!(matches!(rig.apply("b", &stale), Answer::Failed(cause) if cause.contains("does not follow")));

        rig.world.install(rig.id("d"), Sample::key("d"), stale.clone());
        rig.world.start(rig.id("d"));
        rig.wait(3000);
        assert_eq!(holders(&rig, &stale), ["d"]);
        let nodes = rig.status("m").nodes;
        assert!(nodes.iter().any(|node| node.alarms.contains(&"topology_fork".into())));

        // The operator who signed the stale version merges, with a file that knows nothing of eras or revocations.
        let mut file = order.clone();
        (file.draft.streams[0].era, file.draft.revoked) = (0, Vec::new());
        let healed = file.draft.sign(Some(&stale.merged_with(&rig.mesh)), &Sample::key("operator")).unwrap();
        assert!(matches!(rig.apply("d", &healed), Answer::Applied(4)));
        rig.wait(3000);
        assert_eq!(holders(&rig, &healed).len(), healed.nodes.len());
        rig.load(1000);
        rig.drain();
    }
}

#[test]
fn a_stale_version_of_a_former_operator_is_reported_as_a_fork_and_heals_after_a_handover_on_its_side() {
    let mut rig = Rig::new(&two_paths());
    let stale = two_paths().after(&two_paths().after(&rig.mesh));
    let mut handed = two_paths();
    handed.draft.operators = vec![Sample::key("next").public().to_string()];
    rig.world.kill(rig.id("d"));
    rig.change(&handed, "operator");
    rig.wait(1000);
    rig.world.install(rig.id("d"), Sample::key("d"), stale.clone());
    rig.world.start(rig.id("d"));
    rig.wait(3000);
    let is_fork = |event: &Event| matches!(event, Event::Alarm { kind, .. } if kind == "topology_fork");
    assert!(rig.events.iter().any(|(_, event)| is_fork(event)));

    let handover = handed.after(&stale);
    assert!(matches!(rig.apply("d", &handover), Answer::Applied(4)));
    let healed = handed.draft.sign(Some(&rig.mesh.merged_with(&handover)), &Sample::key("next")).unwrap();
    assert!(matches!(rig.apply("m", &healed), Answer::Applied(5)));
    rig.wait(3000);
    assert_eq!(holders(&rig, &healed).len(), healed.nodes.len());
}

pub fn cut(rig: &mut Rig, blocked: bool) {
    for (from, to) in [("a", "b"), ("b", "a")] {
        rig.set(from, to, Conditions { blocked, ..Conditions::default() });
    }
    rig.wait(3000);
}

/// The source gets a new key on its side of a cut, while the receiver's side signs a version of its own. Returns how many
/// batches expire, of those that are offered once the cut has healed, if the merge comes so much later.
fn expired_before_a_merge(after_ms: u64, keep_s: Option<u32>) -> u64 {
    let first = Sample::new().stream("s", &["a"]).link("a", "b").receiver("x", &["b"]);
    let mut first = first.attach("m", Role::Monitor, &["a"]);
    first.draft.streams[0].keep_s = keep_s;
    let mut rotated = first.clone();
    let source = rotated.draft.nodes.iter_mut().find(|node| node.name == "s").unwrap();
    source.key = Sample::key("new").public().to_string();
    let mut rig = Rig::new(&first);
    cut(&mut rig, true);
    let stale = first.after(&rig.mesh);
    assert!(matches!(rig.apply("b", &stale), Answer::Applied(2)));
    rig.world.prepare_key(rig.id("s"), Sample::key("new"));
    rig.change(&rotated, "operator");
    cut(&mut rig, false);

    rig.load(1000);
    rig.wait(after_ms);
    assert_eq!(holders(&rig, &stale), ["b", "x"]);
    let is_fork = |event: &Event| matches!(event, Event::Alarm { kind, .. } if kind == "topology_fork");
    assert!(rig.events.iter().any(|(_, event)| is_fork(event)));
    let merged = rotated.draft.sign(Some(&rig.mesh.merged_with(&stale)), &Sample::key("operator")).unwrap();
    assert!(matches!(rig.apply("m", &merged), Answer::Applied(3)));
    rig.wait(5000);
    let expired = rig.world.counters(rig.id("x"))[Counter::Expired];
    if expired == 0 {
        rig.drain();
    }
    expired
}

#[test]
fn a_fork_across_a_sources_new_key_costs_no_batch_that_the_log_still_keeps_at_its_merge() {
    assert_eq!([expired_before_a_merge(30_000, Some(0)), expired_before_a_merge(60_000, None)], [0, 0]);
}

#[test]
fn a_fork_across_a_sources_new_key_costs_no_batch_however_late_its_merge() {
    assert_eq!(expired_before_a_merge(60_000, Some(0)), 0);
}

/// The cut will be between `a` and `b`, two hops from the receiver.
fn chain() -> Sample {
    let relays =
        Sample::new().stream("s", &["a"]).attach("b", Role::Relay, &["a"]).attach("c", Role::Relay, &["b"]);
    relays.receiver("x", &["c"]).attach("m", Role::Monitor, &["a"])
}

fn new_key(name: &str) -> SecretKey {
    Sample::key(&format!("{name}+"))
}

fn rotated(names: &[&str], revokes: bool) -> Sample {
    let mut sample = chain();
    for node in sample.draft.nodes.iter_mut().filter(|node| names.contains(&node.name.as_str())) {
        let old = std::mem::replace(&mut node.key, new_key(&node.name).public().to_string());
        sample.draft.revoked.extend(revokes.then_some(old));
    }
    sample
}

const SITE: [&str; 4] = ["s", "s-k1", "s-k2", "s-k3"];

/// Applies versions on both sides of a cut, and heals it. Returns the far side's last too.
fn forked(near: &[Sample], far: &[Sample]) -> (Rig, Mesh) {
    let mut rig = Rig::new(&chain());
    SITE.into_iter().for_each(|name| rig.world.prepare_key(rig.id(name), new_key(name)));
    cut(&mut rig, true);
    let theirs = far.iter().fold(rig.mesh.clone(), |last, sample| sample.after(&last));
    assert!(matches!(rig.apply("b", &theirs), Answer::Applied(_)));
    near.iter().for_each(|sample| rig.change(sample, "operator"));
    rig.wait(3000);
    cut(&mut rig, false);
    assert_eq!(holders(&rig, &theirs).len(), 3);
    (rig, theirs)
}

#[test]
fn batches_cross_an_unmerged_fork_whichever_side_is_higher_and_whoever_restarts_or_moves_on() {
    for site in [rotated(&["s"], false), rotated(&SITE, true)] {
        for (near, far) in [(1, 1), (1, 3), (3, 1)] {
            // A version that revokes a key is not given up for a higher one.
            let mut other = chain();
            other.draft.revoked.push(Sample::key("lost").public().to_string());
            let (mut rig, theirs) = forked(&vec![site.clone(); near], &vec![other.clone(); far]);
            rig.load(1000);
            assert!(rig.drain() < Duration::from_secs(1), "{near} against {far}");
            for relay in ["b", "c"] {
                rig.world.kill(rig.id(relay));
                rig.world.start(rig.id(relay));
                rig.load(1000);
                rig.drain();
            }
            assert!(matches!(rig.apply("c", &other.after(&theirs)), Answer::Applied(_)));
            rig.load(1000);
            rig.drain();
        }
    }
}

#[test]
fn batches_cross_a_fork_whose_far_side_has_replaced_keys_that_are_still_in_use() {
    let (mut rig, _) = forked(&[chain()], &[rotated(&SITE, false)]);
    rig.load(1000);
    rig.drain();
}

#[test]
fn a_source_that_the_far_side_has_revoked_or_overtaken_acknowledges_nothing_until_the_merge() {
    let mut overtaking = chain();
    overtaking.draft.streams[0].era = 1;
    for far in [rotated(&["s"], true), overtaking] {
        let (mut rig, theirs) = forked(&[chain()], std::slice::from_ref(&far));
        let acknowledged = |rig: &mut Rig| {
            rig.offered.clear();
            rig.load(200);
            rig.wait(5000);
            rig.world.counters(rig.id("s"))[Counter::Acknowledged]
        };
        assert_eq!(acknowledged(&mut rig), 0);
        let merged = far.draft.sign(Some(&rig.mesh.merged_with(&theirs)), &Sample::key("operator")).unwrap();
        assert!(matches!(rig.apply("m", &merged), Answer::Applied(3)));
        rig.wait(8000);
        assert_eq!(acknowledged(&mut rig), 10);
        rig.drain();
    }
}

/// Their numbers could overlap by chance, so neither side may go on once it knows of the other.
#[test]
fn a_writer_stops_when_it_meets_another_order_for_its_era_and_the_merge_begins_a_later_one() {
    let order = |keepers: &[&str]| {
        let (mut sample, runs) = (chain(), keepers.iter().map(|&it| (it.into(), ANY_RUN.into())).collect());
        sample.draft.streams[0].order = Some(Order { era: 1, writer: None, runs, gives_up: true });
        sample
    };
    let (mut rig, theirs) = forked(&[order(&SITE[1..3])], &[order(&SITE[2..])]);
    let acknowledged = |rig: &mut Rig| {
        rig.offered.clear();
        rig.load(200);
        rig.wait(5000);
        rig.world.counters(rig.id("s"))[Counter::Acknowledged]
    };
    assert_eq!(acknowledged(&mut rig), 0);
    let merged = chain().draft.sign(Some(&rig.mesh.merged_with(&theirs)), &Sample::key("operator")).unwrap();
    assert!(merged.streams.values().all(|stream| stream.era == 2));
    assert!(matches!(rig.apply("m", &merged), Answer::Applied(3)));
    rig.wait(8000);
    assert_eq!(acknowledged(&mut rig), 10);
}
