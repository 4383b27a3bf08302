//! False bytes leave no proof. Their victim names the sender, and a monitor only suspects the link.

use rankcast_protocol::{Input, Note};
use rankcast_topology::{Role, Sample};
use rankcast_wire::{
    Counter, Event, Lane, Time, Topic,
    disk::{Op, Request},
    encode,
};

use crate::{hostile::Deaf, rig::Rig, tamper::*};

const NONE: [&str; 0] = [];

fn two_victims() -> Sample {
    let relays = Sample::new().stream("s", &["liar"]).link("liar", "a");
    relays.receiver("x", &["liar"]).receiver("y", &["liar"]).attach("m", Role::Monitor, &["a"])
}

/// The monitor suspects exactly these links, in its status and its events, and names nobody.
#[track_caller]
fn assert_suspected(rig: &mut Rig, links: &[&str]) {
    assert_eq!(suspected(rig), links);
    assert_eq!(named(rig), NONE);
    let mut logged = Vec::new();
    for (_, event) in rig.events.iter().filter(|(node, _)| node == "m") {
        assert!(!matches!(event, Event::Named { .. }), "{event}");
        if let Event::Suspected { ends, .. } = event {
            logged.push(ends.join(">"));
        }
    }
    logged.sort();
    assert_eq!(logged, links);
}

fn names_the_liar(rig: &Rig, victim: &str) -> bool {
    rig.events.contains(&(victim.into(), Event::Named { relay: "liar".into(), proof: None }))
}

#[test]
fn one_receiver_names_a_relay_that_seals_false_bytes_and_the_monitor_suspects_their_link() {
    let sample =
        Sample::new().stream("s", &["liar"]).receiver("x", &["liar"]).attach("m", Role::Monitor, &["liar"]);
    let mut rig = false_bytes(&sample);
    rig.load(5400);
    assert!(names_the_liar(&rig, "x"));
    assert_suspected(&mut rig, &["liar>x"]);
}

#[test]
fn relays_name_a_parent_that_seals_false_bytes_even_if_it_holds_back_heartbeats() {
    for holds_back in [false, true] {
        let relays = Sample::new().stream("s", &["liar"]).link("liar", "a").link("liar", "b");
        let sample =
            relays.receiver("x", &["a"]).receiver("y", &["b"]).attach("m", Role::Monitor, &["a", "b"]);
        let mut rig = rig_with(&sample, &["liar"], move |honest, me, lane| {
            let liar = lying(honest, me, lane, rankcast_lab::scenario::LieKind::FalseBytes);
            let is_head = |input: &Input| matches!(input, Input::Message { topic: Topic::Head, .. });
            if holds_back { Box::new(Deaf(liar, is_head)) } else { liar }
        });
        rig.load(5400);
        assert!(names_the_liar(&rig, "a") && names_the_liar(&rig, "b"));
        assert_suspected(&mut rig, &["liar>a", "liar>b"]);
    }
}

/// These nodes say that every link of theirs brings false bytes.
fn accusing(sample: &Sample, accusers: &'static [&str]) -> Rig {
    rig_with(sample, accusers, |honest, me, lane| {
        let me = me.clone();
        tampered(honest, move |honest, input, out| {
            if let (Lane::Mesh, Input::Link { link, up: true }) = (lane, &input) {
                honest.handle(Input::Note(Note::distrust(&me, *link).unwrap()), out);
            }
            honest.handle(input, out);
        })
    })
}

#[test]
fn two_lying_receivers_do_not_get_their_honest_uplink_named() {
    let sample = Sample::new().stream("s", &["honest"]).attach("m", Role::Monitor, &["honest"]);
    let sample = sample.receiver("h1", &["honest"]).receiver("h2", &["honest"]);
    let mut rig = accusing(&sample, &["h1", "h2"]);
    rig.wait(10_000);
    assert_suspected(&mut rig, &["honest>h1", "honest>h2"]);
}

#[test]
fn false_accusations_take_no_honest_node_off_the_live_feed() {
    let relays = Sample::new().stream("s", &["honest"]).link("honest", "accuser");
    let sample = relays.receiver("h", &["honest"]).receiver("x", &["honest"]).receiver("y", &["accuser"]);
    let mut rig = accusing(&sample.attach("m", Role::Monitor, &["honest"]), &["accuser", "h"]);
    rig.wait(5000);
    assert!(suspected(&mut rig).contains(&"honest>accuser".into()));
    rig.load(4000);
    rig.drain();
    for receiver in ["x", "y"] {
        assert_eq!(rig.world.counters(rig.id(receiver))[Counter::Repaired], 0, "{receiver}");
    }
}

#[test]
fn plans_avoid_a_suspected_link_for_as_long_as_both_keys_last() {
    let relays = Sample::new().stream("s", &["liar", "far"]).link("far", "a");
    let mut rig = false_bytes(&relays.receiver("x", &["liar", "a"]).attach("m", Role::Monitor, &["a"]));
    rig.load(2000);
    assert_suspected(&mut rig, &["liar>x"]);
    let spoiled = |rig: &Rig| {
        let counters = rig.world.counters(rig.id("x"));
        counters[Counter::Corrected] + counters[Counter::FalsePackets]
    };
    let before = spoiled(&rig);
    rig.wait(130_000);
    rig.load(2000);
    assert_eq!(spoiled(&rig), before);
}

#[test]
fn a_suspicion_reaches_a_monitor_that_was_down_for_over_a_minute() {
    let mut rig = false_bytes(&two_victims());
    rig.world.kill(rig.id("m"));
    rig.load(1000);
    rig.wait(70_000);
    rig.world.start(rig.id("m"));
    rig.wait(5000);
    assert_suspected(&mut rig, &["liar>x", "liar>y"]);
}

#[test]
fn false_bytes_are_suspected_in_time_after_their_links_flapped_in_a_large_mesh() {
    let relays = Sample::new().stream("s", &["liar"]).link("liar", "a").link("liar", "r").link("a", "hub0");
    let mut sample =
        relays.receiver("x", &["liar"]).receiver("y", &["r"]).attach("m", Role::Monitor, &["a", "liar"]);
    // Each victim has a thousandth of the mesh's links, as a substation of the whole grid has.
    for hub in 1..46 {
        sample =
            (0..hub).fold(sample, |sample, other| sample.link(&format!("hub{other}"), &format!("hub{hub}")));
    }
    let mut rig = false_bytes(&sample);
    // That spends its share of reports.
    for _ in 0..2 {
        rig.world.kill(rig.id("liar"));
        rig.wait(4000);
        rig.world.start(rig.id("liar"));
        rig.wait(2000);
    }
    while rig.world.counters(rig.id("x"))[Counter::FalsePackets] == 0 {
        assert!(rig.world.now() < Time(60_000_000), "it never lied");
        rig.load(20);
    }
    rig.load(5000);
    assert_suspected(&mut rig, &["liar>r", "liar>x"]);
}

#[test]
fn a_suspicion_is_stored_at_the_accuser_and_the_monitor_until_the_accuser_has_a_new_key() {
    let mut rig = false_bytes(&two_victims());
    rig.load(1000);
    rig.wait(70_000);
    // Relays restart too, so that none remembers a report.
    let all = ["m", "liar", "a", "s", "x", "y"].map(|name| rig.id(name));
    let restart = |rig: &mut Rig, nodes: &[_]| {
        all.iter().for_each(|&node| rig.world.kill(node));
        nodes.iter().for_each(|&node| rig.world.start(node));
        rig.wait(5000);
    };
    restart(&mut rig, &all[..1]);
    assert_eq!(suspected(&mut rig), ["liar>x", "liar>y"], "from the monitor's disk");
    *rig.world.disk(all[0]) = Default::default();
    restart(&mut rig, &all);
    assert_eq!(suspected(&mut rig), ["liar>x", "liar>y"], "from the accusers' disks");

    let mut sample = two_victims();
    sample.draft.nodes.iter_mut().find(|node| node.name == "x").unwrap().key =
        Sample::key("next").public().to_string();
    rig.world.prepare_key(rig.id("x"), Sample::key("next"));
    rig.change(&sample, "operator");
    rig.wait(5000);
    assert_eq!(suspected(&mut rig), ["liar>y"]);
    restart(&mut rig, &all);
    assert_eq!(suspected(&mut rig), ["liar>y"]);
}

#[test]
fn what_release_0_4_0_stored_of_two_witnesses_opens_as_suspicions() {
    let mut rig = Rig::new(&two_victims());
    let pairs = ["x", "y"].map(|witness| (Sample::key("liar").public(), Sample::key(witness).public()));
    let (monitor, op) =
        (rig.id("m"), Op::Replace { file: "witnesses".into(), bytes: encode(&pairs.to_vec()) });
    rig.world.kill(monitor);
    rig.world.disk(monitor).apply(Request { token: 0, op });
    rig.world.start(monitor);
    rig.wait(2000);
    assert_eq!(suspected(&mut rig), ["liar>x", "liar>y"]);
    assert_eq!(named(&mut rig), NONE);
}
