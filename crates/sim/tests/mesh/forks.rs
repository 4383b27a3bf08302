//! Two operators sign on either side of a cut.

use rankcast_sim::Conditions;
use rankcast_topology::{Mesh, Role, Sample};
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

fn holders(rig: &Rig, mesh: &Mesh) -> Vec<String> {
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
    let cut = |rig: &mut Rig, blocked| {
        for (from, to) in [("a", "b"), ("b", "a")] {
            rig.set(from, to, Conditions { blocked, ..Conditions::default() });
        }
        rig.wait(3000);
    };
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

/// `apply` refuses the new key during a split, unless it comes with a revocation or goes through another node than a monitor.
#[test]
#[should_panic(expected = "known bug: the far side's batches expire")]
fn a_fork_across_a_sources_new_key_costs_no_batch_however_late_its_merge() {
    assert_eq!(expired_before_a_merge(60_000, Some(0)), 0, "known bug: the far side's batches expire");
}
