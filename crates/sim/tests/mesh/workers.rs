//! Nodes whose lanes are spread over several workers, as a heavy load has them.

use std::time::Duration;

use rankcast_protocol::machine;
use rankcast_sim::{Placement, Team, World};
use rankcast_topology::Sample;
use rankcast_wire::{Counter, Event, LinkFault};

use crate::rig::{Rig, two_paths};

/// The links, the stream, the mesh lane and audits each have a worker, and a fifth sends on every other link.
fn spread(sample: &Sample) -> Rig {
    let teams = [(2, Team { senders: vec![1], sharers: 1, ..Team::default() })].into();
    let mut world = World::new(1, Box::new(machine));
    world.set_placement(Placement { workers: 5, audit: Some(4), mesh: 3, streams: [2; _], teams });
    Rig::in_world(sample, world)
}

#[test]
fn a_healthy_mesh_needs_no_repair() {
    let mut rig = spread(&two_paths());
    rig.load(2000);
    assert!(rig.drain() < Duration::from_millis(30));
    assert_eq!(rig.world.counters(rig.id("x"))[Counter::Repaired], 0);
}

#[test]
fn new_sessions_and_keys_lose_nothing_and_blame_nobody() {
    let mut sample = two_paths();
    let mut rig = spread(&sample);
    for name in ["a", "c"] {
        let node = rig.id(name);
        rig.load(500);
        rig.world.kill(node);
        rig.world.start(node);
        rig.load(2500);
        // It comes back to sockets full of a session that its neighbours have given up.
        rig.world.pause(node);
        rig.load(2000);
        rig.world.resume(node);
    }
    sample.draft.nodes.iter_mut().find(|node| node.name == "c").unwrap().key =
        Sample::key("next").public().to_string();
    rig.world.prepare_key(rig.id("c"), Sample::key("next"));
    rig.change(&sample, "operator");
    rig.load(3000);
    rig.drain();
    let blames = |event: &Event| match event {
        Event::BadLink { kind, .. } => *kind != LinkFault::Down,
        event => matches!(event, Event::Named { .. }),
    };
    assert_eq!(rig.events.iter().find(|(_, event)| blames(event)).map(|it| format!("{it:?}")), None);
    assert_eq!(rig.status("c").version, 2);
}

/// Whether a receiver with this share of the processor time that it needs finds within 4 s that it is behind. It must catch up afterwards.
fn notices_starving(share: f64) -> bool {
    let mut rig = spread(&two_paths());
    let receiver = rig.id("x");
    rig.load(1000);
    let before = rig.world.cpu_time(receiver);
    rig.load(1000);
    let needed = (rig.world.cpu_time(receiver) - before).as_secs_f64();
    rig.world.set_cpu_share(receiver, Some(needed * share));
    rig.load(4000);
    let has_noticed = rig.world.counters(receiver)[Counter::FellBehind] > 0;
    rig.world.set_cpu_share(receiver, None);
    rig.drain();
    has_noticed
}

#[test]
fn a_starved_receiver_finds_that_it_is_behind_and_then_catches_up() {
    // Heartbeats alone miss it at some shares, which change with any shift of timing.
    assert!((260..350).step_by(5).all(|permille| notices_starving(f64::from(permille) / 1e3)));
}

#[test]
fn a_receiver_that_is_starved_more_or_less_finds_that_it_is_behind_and_then_catches_up() {
    assert_eq!([0.1, 0.2, 0.25, 0.35, 0.4].map(notices_starving), [true; 5]);
}
