//! What monitors should learn, and do not yet. See "Known bugs" in `docs/testing.md`.

use rankcast_lab::scenario::LieKind;
use rankcast_protocol::{Findings, Input, MeshMessage, Note, Report};
use rankcast_topology::{Role, Sample, StreamId, Verified};
use rankcast_wire::{Action, Counter, Lane, Topic};

use crate::{hostile::Deaf, rig::two_paths, tamper::*};

/// An honest relay lies between two liars, and no plan can avoid the first.
fn two_liars() -> Sample {
    let relays = Sample::new().stream("s", &["first"]).link("first", "honest").link("honest", "second");
    relays.link("second", "edge").receiver("x", &["edge"]).attach("m", Role::Monitor, &["edge"])
}

/// A way round `second` through these relays. Plans do not use it.
fn detour(mut sample: Sample, relays: &[&str]) -> Sample {
    for ends in [&["honest"], relays, &["edge"]].concat().windows(2) {
        sample = sample.link(ends[0], ends[1]);
        sample.draft.links.last_mut().unwrap().drained = true;
    }
    sample
}

fn second_liar_is_named(sample: &Sample, drops_requests: bool, dead: &[&str]) -> bool {
    let mut rig = rig_with(sample, &["first", "second"], move |honest, me, lane| {
        let liar = lying(honest, me, lane, LieKind::Error);
        if drops_requests && me.mesh.node_name(me.node) == "second" {
            return Box::new(Deaf(liar, |input| {
                matches!(input, Input::Message { topic: Topic::Evidence, .. })
            }));
        }
        liar
    });
    dead.iter().for_each(|name| rig.world.kill(rig.id(name)));
    rig.wait(5000);
    rig.load(6000);
    let named = named(&mut rig);
    if named == ["first", "second"] {
        return true;
    }
    assert_eq!(named, ["first"]);
    assert!(rig.world.counters(rig.id("x"))[Counter::CorrectedAtT] > 100, "the second liar did not lie");
    false
}

#[test]
fn a_second_liar_is_named_if_auditors_can_ask_through_it_or_round_it() {
    assert!(second_liar_is_named(&two_liars(), false, &[]));
    assert!(second_liar_is_named(&detour(two_liars(), &["detour"]), true, &[]));
}

#[test]
#[should_panic(expected = "known bug: the second liar is not named")]
fn a_second_liar_that_drops_auditors_requests_is_named_with_no_way_round_it() {
    assert!(second_liar_is_named(&two_liars(), true, &[]), "known bug: the second liar is not named");
}

#[test]
fn a_second_liar_is_named_while_the_shortest_way_round_it_is_down() {
    let sample = detour(detour(two_liars(), &["detour"]), &["far1", "far2"]);
    assert!(second_liar_is_named(&sample, false, &["detour"]));
    assert!(second_liar_is_named(&sample, true, &["detour"]));
}

/// What the monitor names, 5 s after the liar's 20th false generation. It must show one of these links by then.
fn named_for_false_bytes(sample: &Sample, links: &[&str]) -> Vec<String> {
    let mut rig = false_bytes(sample);
    rig.load(5400);
    let shown = bad_links(&mut rig);
    assert!(links.iter().any(|link| shown.iter().any(|shown| shown == link)), "{shown:?}");
    named(&mut rig)
}

#[test]
#[should_panic(expected = "known bug: the monitor names nobody")]
fn a_monitor_names_a_relay_that_seals_false_bytes_to_one_receiver() {
    let sample =
        Sample::new().stream("s", &["liar"]).receiver("x", &["liar"]).attach("m", Role::Monitor, &["liar"]);
    let named = named_for_false_bytes(&sample, &["liar--x"]);
    assert!(!named.is_empty(), "known bug: the monitor names nobody");
    assert_eq!(named, ["liar"]);
}

#[test]
#[should_panic(expected = "known bug: the monitor names nobody")]
fn a_monitor_names_a_relay_that_seals_false_bytes_to_relays() {
    let relays = Sample::new().stream("s", &["liar"]).link("liar", "a").link("liar", "b");
    let sample = relays.receiver("x", &["a"]).receiver("y", &["b"]).attach("m", Role::Monitor, &["a", "b"]);
    let named = named_for_false_bytes(&sample, &["liar--a", "liar--b"]);
    assert!(!named.is_empty(), "known bug: the monitor names nobody");
    assert_eq!(named, ["liar"]);
}

#[test]
#[should_panic(expected = "known bug: an honest relay is named")]
fn two_lying_receivers_do_not_get_their_honest_uplink_named() {
    let sample = Sample::new().stream("s", &["honest"]).attach("m", Role::Monitor, &["honest"]);
    let sample = sample.receiver("h1", &["honest"]).receiver("h2", &["honest"]);
    let mut rig = rig_with(&sample, &["h1", "h2"], |honest, me, lane| {
        let me = me.clone();
        tampered(honest, move |honest, input, out| {
            if let (Lane::Mesh, Input::Link { link, up: true }) = (lane, &input) {
                honest.handle(Input::Note(Note::distrust(&me, *link).unwrap()), out);
            }
            honest.handle(input, out);
        })
    });
    rig.wait(10_000);
    assert_eq!(named(&mut rig), [""; 0], "known bug: an honest relay is named");
}

#[test]
#[should_panic(expected = "known bug: the withholder stays in the plan")]
fn a_relay_that_sends_nothing_and_says_it_is_starved_is_planned_around() {
    let mut rig = rig_with(&two_paths(), &["a"], |honest, me, _| {
        // It names no inbound link that starves it.
        let findings = Findings { links: Vec::new(), starved: vec![StreamId(0)] };
        let report = Report { deployment: me.mesh.deployment, node: me.node, number: u64::MAX, findings };
        let excuse = MeshMessage::Report(Verified::sign(report, &me.key).signed().clone());
        let neighbours = me.mesh.neighbours(me.node).to_vec();
        tampered(honest, move |honest, input, out| {
            honest.handle(input, out);
            if out
                .io
                .actions
                .iter()
                .any(|action| matches!(action, Action::Message { topic: Topic::Gossip, .. }))
            {
                neighbours.iter().for_each(|far| out.io.send(far.link, Topic::Gossip, &excuse));
            }
            out.io.actions.retain(|action| !matches!(action, Action::Frames { .. }));
        })
    });
    rig.load(25_000);
    let counters = rig.world.counters(rig.id("x"));
    let (repaired, all) = (counters[Counter::Repaired], counters[Counter::Timed]);
    assert!(all > 1000, "{all} were delivered");
    assert!(
        repaired < all / 4,
        "known bug: the withholder stays in the plan, and {repaired} of {all} were repaired"
    );
}
