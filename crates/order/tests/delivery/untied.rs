//! A command that waits for a tie costs no later batch.

use rankcast_topology::Sample;
use rankcast_wire::{Time, api::Start};

use crate::{
    chain, small_store,
    world::{World, secs},
};

const HOUR_MS: u32 = 3_600_000;

/// Commits a command that is valid for an hour and so many flights behind it, and leaves `x` with one keeper.
fn with_one_keeper(sample: &Sample, flights: usize, len: usize) -> (World, usize) {
    let mut world = World::new(sample, 1);
    world.log.valid_for_ms = Some(HOUR_MS);
    world.publish(1, 100);
    world.log.valid_for_ms = None;
    (0..flights).for_each(|_| world.publish(5, len));
    world.run(secs(1));
    ["s", "s-k1", "s-k2"].iter().for_each(|node| world.kill(node));
    world.start("x");
    let x = world.subscribe("x", Start::At(1));
    (world, x)
}

#[test]
fn a_receiver_that_reaches_one_keeper_delivers_what_it_is_owed_behind_a_long_lived_command() {
    let (mut world, x) = with_one_keeper(&chain(), 100, 100);
    world.run(secs(28));
    world.assert_complete(x);
    assert!(world.clients[x].batches[0].stale);
}

#[test]
fn a_command_soon_stops_waiting_if_the_batches_behind_it_do_not_fit_the_store() {
    let (mut world, x) = with_one_keeper(&small_store(chain()), 300, 48_000);
    world.run(secs(12));
    world.assert_complete(x);
}

#[test]
fn a_client_that_holds_a_command_is_told_not_to_wait_for_a_lone_keeper() {
    let mut world = World::new(&chain(), 1);
    let x = world.subscribe("x", Start::At(1));
    world.load(50, 100, secs(1));
    ["s", "s-k1", "s-k2"].iter().for_each(|node| world.kill(node));
    world.run(secs(28));
    assert!(world.clients[x].ties.patience < Time::NEVER);
    world.restart("s-k1");
    world.run(secs(3));
    assert_eq!(world.clients[x].ties.patience, Time::NEVER);
}

#[test]
fn what_a_receiver_holds_behind_a_waiting_command_outlasts_a_long_cut() {
    let mut world = World::new(&chain(), 1);
    world.log.valid_for_ms = Some(HOUR_MS);
    let x = world.subscribe("x", Start::At(1));
    world.clients[x].reads = false;
    world.load(100, 100, secs(3));
    world.set_cut("b--x", true);
    world.run(secs(3));
    world.resume(x);
    world.run(secs(200));
    world.set_cut("b--x", false);
    world.run(secs(3));
    world.assert_complete(x);
    assert!(world.clients[x].batches.iter().all(|got| !got.stale));
}
