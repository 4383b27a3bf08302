//! A receiver's second uplink leads to a quarantined relay.

use std::time::Duration;

use rankcast_lab::scenario::LieKind;
use rankcast_sim::Conditions;
use rankcast_topology::{Role, Sample};
use rankcast_wire::Counter;

use crate::{
    rig::Rig,
    tamper::{lying, named, rig_with},
};

fn load(rig: &mut Rig, millis: u64) {
    for _ in 0..millis / 4 {
        rig.offer();
        rig.wait(4);
    }
}

/// The liar has been named, and plans feed `x` by way of `b`.
fn quarantined() -> Rig {
    let relays = Sample::new().stream("s", &["liar", "a"]).link("a", "b").attach("m", Role::Monitor, &["a"]);
    let mut sample = relays.receiver("x", &["liar", "b"]);
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (250, 3000);
    let mut rig = rig_with(&sample, &["liar"], |honest, me, lane| lying(honest, me, lane, LieKind::Error));
    load(&mut rig, 500);
    assert_eq!(named(&mut rig), ["liar"]);
    rig
}

#[test]
fn it_does_not_stall_when_its_other_relay_dies() {
    let mut rig = quarantined();
    rig.world.kill(rig.id("b"));
    load(&mut rig, 1000);
    let slowest = rig.drain();
    assert!(slowest < Duration::from_millis(40), "{slowest:?}");
}

#[test]
fn it_takes_nothing_from_the_liar_while_its_usual_feed_runs_however_late() {
    let mut rig = quarantined();
    let corrected = |rig: &Rig| rig.world.counters(rig.id("x"))[Counter::Corrected];
    let before = corrected(&rig);
    for delay in 2..=20 {
        rig.set("a", "b", Conditions { delay: Duration::from_millis(delay), ..Conditions::default() });
        load(&mut rig, 40);
    }
    assert!(rig.world.counters(rig.id("x"))[Counter::DormantCalls] > 0, "the liar's notices came first");
    assert_eq!(corrected(&rig), before);
    rig.drain();
}
