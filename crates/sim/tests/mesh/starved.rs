//! Monitors have to hear in time from a mesh whose links flap, as they do when nodes lack processor time.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use rankcast_lab::{
    liar,
    scenario::{Liar, LiarLog},
};
use rankcast_protocol::{Input, Machine, machine, status::State};
use rankcast_sim::Conditions;
use rankcast_topology::{Role, Sample, draft::Capacity};
use rankcast_wire::{Counter, Event, Identity, LinkFault, Topic};

use crate::{
    hostile::Deaf,
    rig::{Leave, Rig},
};

fn cut(rig: &mut Rig, (a, b): (&str, &str), blocked: bool) {
    rig.set(a, b, Conditions { blocked, ..Conditions::default() });
}

/// Leaves a link up, after it has failed so often that plans will avoid it for half a minute.
fn flap(rig: &mut Rig, link: (&str, &str)) {
    for _ in 0..7 {
        let downs = |rig: &Rig| rig.world.counters(rig.id(link.1))[Counter::LinkDowns];
        let before = downs(rig);
        cut(rig, link, true);
        while downs(rig) == before {
            rig.wait(100);
        }
        cut(rig, link, false);
        rig.wait(400);
    }
}

/// The links that the monitor has logged as down.
fn logged_down(rig: &Rig) -> Vec<&str> {
    let links = rig.events.iter().filter_map(|(node, event)| match event {
        Event::BadLink { link, kind: LinkFault::Down, .. } if node == "m" => Some(&link[..]),
        _ => None,
    });
    links.collect()
}

/// Whether the monitor records a word of `x` soon after it has lost its disk.
fn hears_x_afresh(rig: &mut Rig) -> bool {
    let monitor = rig.id("m");
    rig.world.kill(monitor);
    *rig.world.disk(monitor) = Default::default();
    rig.events.clear();
    rig.world.start(monitor);
    rig.wait(5000);
    rig.events.iter().any(|(_, event)| matches!(event, Event::Progress { by, .. } if by == "x"))
}

/// The relay `a`, with so many receivers and the monitor.
fn hub(receivers: usize) -> Sample {
    let hub = Sample::new().stream("s", &["a"]).attach("m", Role::Monitor, &["a"]);
    (0..receivers).fold(hub, |sample, number| sample.receiver(&format!("x{number}"), &["a"]))
}

#[test]
fn a_relay_that_is_seconds_behind_keeps_its_sessions_and_starts_new_ones() {
    // It is always busy at each share, but how late that makes batches varies widely.
    // So shares are tried until five have left it seconds behind, and sessions must hold at every one.
    let delays = [0.0087, 0.00895, 0.012, 0.011, 0.009, 0.0105, 0.01, 0.0095, 0.0115, 0.0085, 0.008, 0.0075]
        .into_iter()
        .map(keeps_and_starts_sessions);
    let behind = delays.filter(|&delay| delay > Duration::from_secs(3)).take(5).count();
    assert_eq!(behind, 5, "it was not starved");
}

/// See journal/bugs/links-starved-relay-loses-sessions.md.
#[test]
#[should_panic(expected = "known bug: a starved relay loses sessions")]
fn a_relay_that_has_a_twentieth_of_the_time_that_it_needs_keeps_its_sessions() {
    let mut rig = Rig::new(&hub(12));
    rig.world.set_cpu_share(rig.id("a"), Some(0.001));
    rig.load(10_000);
    assert_eq!(
        rig.world.counters(rig.id("a"))[Counter::LinkDowns],
        0,
        "known bug: a starved relay loses sessions"
    );
}

/// Returns the worst delay of a batch.
fn keeps_and_starts_sessions(cpu_share: f64) -> Duration {
    let mut rig = Rig::new(&hub(12));
    let (relay, monitor) = (rig.id("a"), rig.id("m"));
    rig.world.set_cpu_share(relay, Some(cpu_share));
    rig.load(10_000);
    let downs = rig.world.counters(relay)[Counter::LinkDowns];
    for restarts in 1..=3 {
        rig.world.kill(monitor);
        rig.world.start(monitor);
        rig.load(4000);
        assert!(
            rig.status("m").bad_links.iter().all(|bad| bad.kind != LinkFault::Down),
            "a starved relay loses sessions, at {cpu_share}"
        );
        assert_eq!(
            rig.world.counters(relay)[Counter::LinkDowns],
            downs + restarts,
            "a starved relay loses sessions, at {cpu_share}"
        );
    }
    rig.world.set_cpu_share(relay, None);
    rig.drain()
}

#[test]
fn a_monitor_logs_every_dead_link_of_a_relay_that_has_many() {
    let mut rig = Rig::new(&hub(50));
    (0..50).for_each(|number| rig.world.kill(rig.id(&format!("x{number}"))));
    rig.wait(5000);
    assert_eq!(logged_down(&rig).len(), 50);
}

#[test]
fn progress_crosses_a_link_that_is_held_down_if_there_is_no_other_way() {
    let chain = Sample::new().stream("s", &["a"]).link("a", "b").link("b", "c").receiver("x", &["a"]);
    let mut rig = Rig::new(&chain.attach("m", Role::Monitor, &["c"]));
    flap(&mut rig, ("b", "c"));
    assert!(hears_x_afresh(&mut rig));
}

#[test]
fn progress_takes_a_monitors_link_that_has_flapped_and_not_a_nearer_one_that_is_dead() {
    let chain = Sample::new().stream("s", &["a"]).link("a", "b").receiver("x", &["a"]);
    let mut rig = Rig::new(&chain.attach("m", Role::Monitor, &["a", "b"]));
    cut(&mut rig, ("m", "a"), true);
    flap(&mut rig, ("m", "b"));
    assert!(hears_x_afresh(&mut rig));
}

#[test]
fn a_liar_is_named_while_every_receiver_behind_it_goes_without_the_live_feed() {
    let chain = Sample::new().stream("s", &["h"]).link("h", "a").attach("m", Role::Monitor, &["a"]);
    let mut sample = chain.receiver("x", &["a"]);
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (50, 3000);
    sample.draft.links.last_mut().unwrap().capacity_mbit = Some(Capacity::Both(5.0));
    let leave = Arc::new(Leave::default());
    let script = [(Liar::errors("h".into(), 4), leave.clone() as Arc<dyn LiarLog>)];
    let factory = move |me: &Identity, lane| -> Box<dyn Machine> {
        if me.mesh.node_name(me.node) != "h" {
            return machine(me, lane);
        }
        // It goes on feeding a child that says that it is behind.
        let says_so = |input: &Input| matches!(input, Input::Message { topic: Topic::Feed, .. });
        Box::new(Deaf(liar::wrap(machine(me, lane), me, lane, 1, &script), says_so))
    };
    let mut rig = Rig::with(&sample, Box::new(factory));
    rig.world.pause(rig.id("x"));
    rig.load(20_000);
    rig.world.resume(rig.id("x"));
    rig.load(2000);
    leave.0.store(20, Relaxed);
    rig.load(1000);
    assert_eq!(leave.0.load(Relaxed), 0);
    assert_eq!(rig.status("x").nodes[0].streams["s"].state, State::Behind);
    rig.load(4000);
    assert!(matches!(&rig.status("m").named[..], [named] if named.relay == "h" && named.proof.is_some()));
    rig.load(10_000);
    rig.drain();
}

#[test]
fn no_link_is_called_withholding_because_its_relay_is_short_of_processor_time() {
    let charged = |cpu_share| {
        let mut rig = Rig::new(&hub(12));
        rig.world.set_cpu_share(rig.id("a"), Some(cpu_share));
        rig.load(15_000);
        let is_charge = |event: &Event| matches!(event, Event::BadLink { kind: LinkFault::Withholding, .. });
        rig.events.iter().any(|(node, event)| node == "m" && is_charge(event))
    };
    // It would use about 2.3% of a core. Whether a link is reported turns on the very share.
    assert!(!charged(0.03));
    let shares = [0.0065, 0.0115, 0.007, 0.01, 0.009, 0.008, 0.006];
    assert_eq!(shares.into_iter().find(|&share| charged(share)), None, "sound links are reported");
}

/// The kinds of fault that the monitor has logged.
fn logged_kinds(rig: &Rig) -> BTreeSet<LinkFault> {
    let kinds = rig.events.iter().filter_map(|(node, event)| match event {
        Event::BadLink { kind, .. } if node == "m" => Some(*kind),
        _ => None,
    });
    kinds.collect()
}

/// The same, over runs in which a node has each of these shares of a core.
fn kinds_when_starved(sample: &Sample, name: &str, shares: &[f64]) -> BTreeSet<LinkFault> {
    let run = |&share| {
        let mut rig = Rig::new(sample);
        rig.world.set_cpu_share(rig.id(name), Some(share));
        rig.load(15_000);
        logged_kinds(&rig)
    };
    shares.iter().flat_map(run).collect()
}

#[test]
fn a_relays_links_are_called_overloaded_though_their_charges_reach_the_monitor_by_a_quicker_way() {
    let relays = Sample::new().stream("s", &["a", "b"]).link("a", "b").link("b", "c");
    let sample = (0..12).fold(relays, |sample, number| sample.receiver(&format!("x{number}"), &["a", "c"]));
    let kinds =
        kinds_when_starved(&sample.attach("m", Role::Monitor, &["c"]), "a", &[0.002, 0.004, 0.006, 0.008]);
    assert!(kinds.contains(&LinkFault::Overloaded) && !kinds.contains(&LinkFault::Withholding), "{kinds:?}");
}

#[test]
fn a_receiver_that_is_short_of_processor_time_does_not_get_its_uplink_called_withholding() {
    let kinds = kinds_when_starved(&hub(12), "x0", &[0.0005, 0.0007, 0.001, 0.0012, 0.0015]);
    assert!(!kinds.contains(&LinkFault::Withholding));
}

#[test]
fn an_overloaded_relay_with_no_way_to_a_monitor_is_not_called_withholding() {
    let relays = Sample::new().stream("s", &["a", "b"]).link("b", "c").attach("m", Role::Monitor, &["c"]);
    let sample = (0..12).fold(relays, |sample, number| sample.receiver(&format!("x{number}"), &["a", "c"]));
    let kinds = kinds_when_starved(&sample, "a", &[0.002, 0.004, 0.006, 0.008]);
    assert!(
        kinds.contains(&LinkFault::Overloaded) && !kinds.contains(&LinkFault::Withholding),
        "a starved relay is called withholding: {kinds:?}"
    );
}
