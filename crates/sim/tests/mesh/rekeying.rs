//! A relay's new key interrupts nothing, and leaves its former key nothing.

use std::time::Duration;

use rankcast_topology::{Role, Sample};
use rankcast_wire::Counter;

use crate::rig::Rig;

/// No detour could hide an outage. The nodes that are `rotated` have their second keys.
fn chain(rotated: &[&str]) -> Sample {
    let relays = Sample::new().stream("s", &["a"]).link("a", "b");
    let mut sample = relays.receiver("x", &["b"]).attach("m", Role::Monitor, &["a"]);
    for node in sample.draft.nodes.iter_mut().filter(|node| rotated.contains(&&*node.name)) {
        node.key = Sample::key(&format!("{}2", node.name)).public().to_string();
    }
    sample
}

fn revoking(mut sample: Sample, key: &str) -> Sample {
    sample.draft.revoked.push(Sample::key(key).public().to_string());
    sample
}

/// A chain under load, in which these nodes have their second keys ready.
fn prepared(names: &[&str]) -> Rig {
    let mut rig = Rig::new(&chain(&[]));
    for name in names {
        rig.world.prepare_key(rig.id(name), Sample::key(&format!("{name}2")));
    }
    rig.load(500);
    rig
}

fn downs(rig: &mut Rig) -> u64 {
    rig.world.counters(rig.id("a"))[Counter::LinkDowns]
}

#[test]
fn new_keys_take_no_link_down_and_delay_no_batch() {
    for names in [&["b"][..], &["a", "b", "x"]] {
        let mut rig = prepared(names);
        let before = downs(&mut rig);
        rig.change(&chain(names), "operator");
        rig.load(2000);
        assert!(rig.drain() < Duration::from_millis(30));
        assert_eq!((downs(&mut rig), rig.world.counters(rig.id("x"))[Counter::Repaired]), (before, 0));
        assert!(rig.status("m").nodes.iter().all(|node| !node.unheard && node.version == Some(2)));

        rig.world.kill(rig.id("b"));
        rig.world.install(rig.id("b"), Sample::key("b2"), rig.mesh.clone());
        rig.world.start(rig.id("b"));
        rig.load(1000);
        rig.drain();
    }
}

#[test]
fn a_relay_with_only_its_former_key_is_shut_out_and_at_once_if_that_is_revoked() {
    for (sample, millis) in [(chain(&["b"]), 300), (revoking(chain(&["b"]), "b"), 40)] {
        let mut rig = prepared(&[]);
        rig.change(&sample, "operator");
        rig.load(millis);
        let offered = rig.offered.len();
        rig.load(3000);
        assert!(rig.delivered[&rig.id("x")].len() <= offered, "after {millis} ms");
    }
}

#[test]
fn a_revocation_ends_the_sessions_that_began_under_its_key() {
    let mut rig = prepared(&["b"]);
    rig.change(&chain(&["b"]), "operator");
    rig.load(1000);
    let before = downs(&mut rig);
    rig.change(&revoking(chain(&["b"]), "b"), "operator");
    rig.load(1000);
    assert_eq!(downs(&mut rig), before + 1);
    rig.drain();
}
