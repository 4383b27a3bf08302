//! A receiver that dials out over two metered links.

use std::time::Duration;

use rankcast_protocol::status::State;
use rankcast_sim::Conditions;
use rankcast_topology::Sample;
use rankcast_wire::Counter;

use crate::rig::{Rig, two_paths};

fn sample() -> Sample {
    let mut sample = two_paths();
    sample.draft.nodes.iter_mut().find(|node| node.name == "x").unwrap().address = None;
    sample.draft.links.iter_mut().for_each(|link| link.metered = link.ends.contains(&"x".into()));
    sample
}

fn cellular() -> Rig {
    let mut rig = Rig::new(&sample());
    rig.load(100);
    rig.wait(70_000);
    rig
}

fn bytes(rig: &Rig) -> u64 {
    let ways = rig
        .mesh
        .neighbours(rig.id("x"))
        .iter()
        .flat_map(|far| [far.node, rig.id("x")].map(|it| (far.link, it)));
    ways.map(|(link, from)| rig.world.sent_bytes(link, from)).sum()
}

/// Its state at the monitor, if it is heard.
fn state(rig: &mut Rig) -> Option<State> {
    let node = rig.status("m").nodes.into_iter().find(|node| node.name == "x" && !node.unheard)?;
    Some(node.streams["s"].state)
}

#[test]
fn an_idle_one_stays_live_on_under_30_mb_a_day_and_a_batch_waits_only_for_one_nonce() {
    let mut rig = cellular();
    for (from, to) in [("x", "c"), ("c", "x"), ("x", "e"), ("e", "x")] {
        rig.set(from, to, Conditions { loss: 0.01, ..Conditions::default() });
    }
    let before = bytes(&rig);
    for _ in 0..120 {
        rig.wait(5000);
        assert_eq!(state(&mut rig), Some(State::Live));
    }
    let daily = (bytes(&rig) - before) * 144;
    println!("{daily} bytes a day");
    assert!(daily < 30_000_000);
    assert_eq!(rig.world.counters(rig.id("x"))[Counter::LinkDowns], 0);

    // With no tie, it would wait for a second.
    rig.load(20);
    assert!(rig.drain() < Duration::from_millis(100));
}

#[test]
fn it_calls_a_dead_source_silent_within_19_s() {
    let mut rig = cellular();
    rig.world.kill(rig.id("s"));
    // Its word takes 2 s more.
    rig.wait(21_000);
    assert_eq!(state(&mut rig), Some(State::Silent));
    rig.world.start(rig.id("s"));
    rig.wait(6000);
    assert_eq!(state(&mut rig), Some(State::Live));
}

#[test]
fn each_new_topology_reaches_it_at_once() {
    let (mut rig, mut sample) = (cellular(), sample());
    for t in 1..=3 {
        sample.draft.t = t;
        rig.change(&sample, "operator");
        rig.wait(500);
        assert_eq!(rig.world.mesh(rig.id("x")).code.t, t);
        rig.wait(10_000);
    }
}
