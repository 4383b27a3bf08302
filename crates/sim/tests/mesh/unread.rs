//! Lies that no decoder meets.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use rankcast_lab::{
    liar,
    scenario::{Liar, LieKind},
};
use rankcast_protocol::Input;
use rankcast_sim::Conditions;
use rankcast_topology::{Role, Sample, draft::Capacity};
use rankcast_wire::{Action, Counter, Event, Topic};

use crate::{
    hostile::Deaf,
    rig::{Leave, Rig},
    tamper::*,
};

/// A rig whose `liar` lies while it has `leave`, and holds its frames back until their `release`.
fn hoarding(sample: &Sample, leave: Arc<Leave>, release: Arc<AtomicBool>) -> Rig {
    rig_with(sample, &["liar"], move |honest, me, lane| {
        let (mut hoard, release) = (Vec::new(), release.clone());
        let script = (Liar::errors("liar".into(), 2), leave.clone() as _);
        tampered(liar::wrap(honest, me, lane, 1, &[script]), move |liar, input, out| {
            liar.handle(input, out);
            hoard.extend(out.io.actions.extract_if(.., |action| matches!(action, Action::Frames { .. })));
            if release.load(Relaxed) {
                out.io.actions.append(&mut hoard);
            }
        })
    })
}

/// Who is named if the liar's frames reach `victim` 30 s late, after so many failures that each bring a new plan.
/// The nearest source is a standby.
fn named_for_late_lies(victim: Role, failures: usize) -> Vec<String> {
    let relays = Sample::new().stream("s", &["top", "a", "b"]).link("top", "liar");
    let sample = relays.attach("m", Role::Monitor, &["liar"]).standby("standby", &["liar", "a"]);
    let sample = match victim {
        Role::Relay => sample.link("liar", "edge").receiver("x", &["edge"]),
        _ => sample.receiver("x", &["liar"]),
    };
    let others = Vec::from_iter((0..failures).map(|at| format!("y{at}")));
    let sample = others.iter().fold(sample, |sample, name| sample.receiver(name, &["a", "b"]));
    let release = Arc::new(AtomicBool::new(false));
    let mut rig = hoarding(&sample, Arc::new(Leave(u32::MAX.into())), release.clone());
    rig.load(400);
    for failed in ["a", "b"] {
        for name in &others {
            rig.set(failed, name, Conditions { blocked: true, ..Conditions::default() });
            rig.wait(1000);
        }
        rig.wait(15_000 - 1000 * failures as u64);
    }
    assert_eq!(named(&mut rig), [""; 0]);
    release.store(true, Relaxed);
    rig.wait(5000);
    named(&mut rig)
}

#[test]
fn a_liar_is_named_for_lies_that_reach_a_relay_half_a_minute_late() {
    assert_eq!(named_for_late_lies(Role::Relay, 0), ["liar"]);
}

#[test]
fn a_liar_is_named_for_lies_to_a_relay_under_a_plan_that_is_long_gone() {
    assert_eq!(named_for_late_lies(Role::Relay, 10), ["liar"]);
}

#[test]
fn a_liar_is_named_for_lies_to_a_receiver_under_a_plan_that_is_long_gone() {
    assert_eq!(named_for_late_lies(Role::Receiver, 10), ["liar"]);
}

/// Who is named if 20 late lies reach a relay all at once, behind so many milliseconds of true batches that are as late.
fn named_for_late_lies_behind(true_ms: u64) -> Vec<String> {
    let relays = Sample::new().stream("s", &["liar"]).link("liar", "edge");
    let sample = relays.receiver("x", &["edge"]).attach("m", Role::Monitor, &["liar"]);
    let (leave, release) = (Arc::new(Leave::default()), Arc::new(AtomicBool::new(false)));
    let mut rig = hoarding(&sample, leave.clone(), release.clone());
    rig.load(true_ms);
    leave.0.store(20, Relaxed);
    rig.load(400);
    rig.wait(15_000);
    assert_eq!((leave.0.load(Relaxed), named(&mut rig)), (0, vec![]));
    release.store(true, Relaxed);
    rig.wait(5000);
    named(&mut rig)
}

#[test]
#[should_panic(expected = "known bug: the liar is not named")]
fn true_batches_that_come_late_do_not_crowd_late_lies_out_of_the_audit() {
    assert_eq!(named_for_late_lies_behind(0), ["liar"]);
    for true_ms in [1000, 2000, 2500, 3000] {
        assert!(
            !named_for_late_lies_behind(true_ms).is_empty(),
            "known bug: the liar is not named, at {true_ms}"
        );
    }
}

/// Who is named if the relays below the liar get too little to decode, their receiver is away, and the liar drops what
/// they refer to the source.
fn named_for_undecoded_lies(has_detour: bool) -> Vec<String> {
    let relays = Sample::new().stream("s", &["liar"]).link("liar", "east").link("liar", "west");
    let mut sample = relays.receiver("x", &["east", "west"]).attach("m", Role::Monitor, &["east"]);
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (50, 3000);
    let halves = sample.draft.links.iter_mut().filter(|link| link.ends[0] == "liar");
    halves.for_each(|link| link.capacity_mbit = Some(Capacity::Both(3.0)));
    for ends in ["s", "far", "near", "east"].windows(2).filter(|_| has_detour) {
        sample = sample.link(ends[0], ends[1]);
        // A short detour would be the nearest way, which every trail takes anyway. A wide one would let `east` decode.
        let link = sample.draft.links.last_mut().unwrap();
        (link.drained, link.delay_ms, link.capacity_mbit) = (true, 30.0, Some(Capacity::Both(0.3)));
    }
    let mut rig = rig_with(&sample, &["liar"], |honest, me, lane| {
        let liar = lying(honest, me, lane, LieKind::Error);
        Box::new(Deaf(liar, |input| matches!(input, Input::Message { topic: Topic::Repair, .. })))
    });
    rig.world.kill(rig.id("x"));
    rig.load(400);
    rig.wait(5000);
    for relay in ["east", "west"] {
        assert_eq!(rig.world.counters(rig.id(relay))[Counter::Handled], 20);
    }
    let first = rig.events.iter().find(|(_, event)| matches!(event, Event::Named { .. }));
    assert!(first.is_none_or(|(node, _)| node == "s"), "{first:?}: the source was not the auditor");
    named(&mut rig)
}

#[test]
fn undecoded_lies_are_referred_round_a_liar_that_drops_their_trails() {
    assert_eq!(named_for_undecoded_lies(true), ["liar"]);
}

#[test]
#[should_panic(expected = "known bug: the liar is not named")]
fn undecoded_lies_name_a_liar_that_drops_their_trails_on_the_only_way_to_a_source() {
    assert!(!named_for_undecoded_lies(false).is_empty(), "known bug: the liar is not named");
}
