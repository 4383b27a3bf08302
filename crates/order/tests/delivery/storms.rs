//! A mesh that is slow must not be asked for more because it is.

use std::time::Duration;

use rankcast_topology::{Role, Sample};
use rankcast_wire::{
    Topic,
    api::{Start, StreamState},
};

use crate::{
    chain,
    liar::Liar,
    world::{World, ms, secs},
};

/// A world whose stream declares three batches a second.
fn sparse(mut sample: Sample) -> World {
    sample.draft.streams[0].rate = 3;
    World::new(&sample, 1)
}

/// Publishes three batches a second, each in a flight of its own.
fn trickle(world: &mut World, seconds: u32) {
    for _ in 0..3 * seconds {
        world.publish(1, 100);
        world.run(secs(1) / 3);
    }
}

fn sent(world: &World, name: &str, topic: Topic) -> usize {
    world.sent.get(&(world.id(name), topic)).map_or(0, |sent| sent.0)
}

/// `s` feeds `g0-0`, in a square of relays that each have a receiver, `x0-0` and so on.
fn square(side: usize) -> Sample {
    let name = |row, column| format!("g{row}-{column}");
    let mut sample = Sample::new().stream("s", &["g0-0"]);
    for (row, column) in (0..side * side).map(|at| (at / side, at % side)) {
        let here = name(row, column);
        let earlier = [
            row.checked_sub(1).map(|up| name(up, column)),
            column.checked_sub(1).map(|left| name(row, left)),
        ];
        sample = earlier.iter().flatten().fold(sample, |sample, other| sample.link(other, &here));
        sample = sample.receiver(&format!("x{row}-{column}"), &[&here]);
    }
    sample
}

fn receivers(world: &World) -> Vec<String> {
    let receivers = world.mesh.nodes.values().filter(|node| node.role == Role::Receiver);
    receivers.map(|node| node.name.clone()).collect()
}

/// Restarts every receiver with a subscriber, and returns their indices.
fn restart_receivers(world: &mut World) -> Vec<usize> {
    let names = receivers(world);
    let restart = |name: String| {
        world.start(&name);
        world.subscribe(&name, Start::Now)
    };
    names.into_iter().map(restart).collect()
}

#[test]
fn nonces_keep_to_the_way_to_the_log_after_a_slow_spell() {
    let mut world = sparse(square(6));
    let cost_of_a_restart = |world: &mut World| {
        world.sent.clear();
        let clients = restart_receivers(world);
        world.run(ms(500));
        assert!(
            clients.iter().all(|&client| world.clients[client].states.last() == Some(&StreamState::Live))
        );
        world.sent.values().map(|sent| sent.0).sum::<usize>()
    };
    let usual = cost_of_a_restart(&mut world);
    world.liars.insert(world.id("g0-0"), Liar::Delays(ms(400)));
    restart_receivers(&mut world);
    world.run(ms(1200));
    world.liars.clear();
    world.run(secs(3));
    let later = cost_of_a_restart(&mut world);
    assert!(later < usual * 3 / 2, "{later} messages, where {usual} are usual");
}

#[test]
fn slow_fresh_heads_are_asked_for_no_more_often_than_quick_ones() {
    let mut world = sparse(chain());
    world.liars.insert(world.id("b"), Liar::Delays(secs(1)));
    world.start("x");
    world.sent.clear();
    trickle(&mut world, 4);
    assert!(matches!(sent(&world, "x", Topic::Head), 1..=4), "{}", sent(&world, "x", Topic::Head));
}

#[test]
fn a_sparse_receiver_that_is_far_behind_does_not_poll() {
    let mut world = sparse(chain());
    let x = world.subscribe("x", Start::At(1));
    trickle(&mut world, 2);
    world.live.loss = 1.0;
    world.liars.insert(world.id("b"), Liar::Drips(Duration::from_secs(2)));
    world.sent.clear();
    world.publish(16, 100);
    world.publish(16, 100);
    let mut fed = true;
    for _ in 0..10 {
        trickle(&mut world, 1);
        fed &= world.wants_live("x");
    }
    assert!(!fed && sent(&world, "x", Topic::Head) <= 11, "{fed} {}", sent(&world, "x", Topic::Head));
    world.liars.clear();
    world.run(secs(10));
    world.assert_complete(x);
}

#[test]
fn a_feed_that_trails_heartbeats_by_a_second_is_learned_and_not_repaired() {
    let mut world = sparse(chain());
    let x = world.subscribe("x", Start::At(1));
    world.live.delay = secs(1);
    world.liars.insert(world.id("b"), Liar::Drips(secs(2)));
    let mut lone_batches = |count| {
        world.sent.clear();
        for _ in 0..count {
            world.publish(1, 100);
            world.run(ms(1500));
        }
        sent(&world, "x", Topic::Repair)
    };
    assert!(lone_batches(2) > 0);
    assert_eq!(lone_batches(10), 0);
    world.assert_complete(x);
}

#[test]
fn a_sparse_stream_beats_once_a_second() {
    // The source has one relay and three keepers. Each receiver's nonces cost at most as much as the beats.
    for (dead, most) in [(&["x", "y"][..], 4 * 11), (&[], 3 * 4 * 11)] {
        let mut world = sparse(chain());
        dead.iter().for_each(|name| world.kill(name));
        trickle(&mut world, 5);
        world.sent.clear();
        trickle(&mut world, 10);
        assert!(sent(&world, "s", Topic::Head) <= most, "{}", sent(&world, "s", Topic::Head));
    }
}

#[test]
fn a_lone_batch_that_is_lost_does_not_wait_for_a_relays_idle_beat() {
    let mut world = sparse(chain());
    let x = world.subscribe("x", Start::At(1));
    world.live.loss = 1.0;
    for _ in 0..10 {
        world.run(ms(2070));
        world.publish(1, 100);
    }
    world.run(secs(1));
    world.assert_complete(x);
    assert!(world.clients[x].slowest(0) < ms(250), "{:?}", world.clients[x].slowest(0));
}
