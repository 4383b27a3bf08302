//! What monitors should learn, and do not yet. See "Known bugs" in `docs/testing.md`.

use rankcast_protocol::{Input, Note};
use rankcast_topology::{Role, Sample};
use rankcast_wire::Lane;

use crate::tamper::*;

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
    rig.wait(3000);
    assert_eq!(bad_links(&mut rig), ["honest--h1", "honest--h2"]);
    rig.wait(7000);
    assert_eq!(named(&mut rig), [""; 0], "known bug: an honest relay is named");
}
