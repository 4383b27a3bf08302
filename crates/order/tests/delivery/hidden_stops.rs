//! Stops that still leave ages too low. See "Known bugs" in `docs/testing.md`.

use std::time::Duration;

use rankcast_wire::api::Start;

use crate::{
    chain,
    liar::Liar,
    world::{World, ms, secs},
};

const STOP: Duration = Duration::from_millis(800);

/// Stops some nodes together, while others are dead. Returns whether `x` gives no earlier batch too low an age, well
/// after the 2 s for which a stop may mislead. If `x` is dead, it starts then.
fn ages_hold(stopped: &[&str], dead: &[&str]) -> bool {
    let mut world = World::new(&chain(), 1);
    world.load(50, 100, secs(3));
    dead.iter().for_each(|node| world.kill(node));
    stopped.iter().for_each(|node| world.stop(node, STOP));
    world.run(STOP + secs(5));
    if !world.runs("x") {
        world.start("x");
    }
    let x = world.subscribe("x", Start::At(1));
    world.clients[x].excused_until = Duration::MAX;
    world.run(secs(4));
    world.assert_complete(x);
    world.clients[x].batches.iter().all(|got| got.age.is_none_or(|age| age >= got.latency))
}

#[test]
fn a_stop_of_the_source_with_most_keepers_counts_if_one_keeper_or_the_receiver_runs_on() {
    assert!(ages_hold(&["s", "s-k1", "s-k2"], &["x"]));
    assert!(ages_hold(&["s", "s-k1"], &["s-k3", "x"]));
    assert!(ages_hold(&["s", "s-k1", "s-k2"], &["s-k3"]));
}

#[test]
#[should_panic(expected = "known bug: the stop goes unseen")]
fn and_if_the_other_keeper_is_dead_and_the_receiver_starts_later() {
    assert!(ages_hold(&["s", "s-k1", "s-k2"], &["s-k3", "x"]), "known bug: the stop goes unseen");
}

#[test]
#[should_panic(expected = "known bug: the stop goes unseen")]
fn a_stop_of_the_source_with_the_receiver_counts() {
    assert!(ages_hold(&["s"], &[]) && ages_hold(&["x"], &[]));
    assert!(ages_hold(&["s", "x"], &[]), "known bug: the stop goes unseen");
}

/// The receiver stops, and from then on its relay sends everything this late. Returns whether batches that wait for a
/// reader are told of the stop, or else have no age from 2 s after it.
fn waiting_ages_hold(stop: Duration, delay: Duration) -> bool {
    let mut world = World::new(&chain(), 1);
    let (x, node) = (world.subscribe("x", Start::At(1)), world.id("x"));
    world.load(50, 100, secs(3));
    world.stop("x", stop);
    world.liars.insert(world.id("b"), Liar::Delays(delay));
    world.run(stop + secs(2));
    (0..50).all(|_| {
        world.run(ms(100));
        let client = &world.clients[x];
        client.lost.iter().any(|&lost| lost >= stop) || client.tied <= world.nodes[&node].clock(world.now)
    })
}

#[test]
#[should_panic(expected = "known bug: they keep their ages")]
fn batches_that_wait_are_told_of_a_stop_of_the_receiver_that_a_relay_hides_behind_a_delay() {
    assert!(waiting_ages_hold(ms(400), Duration::ZERO));
    assert!(waiting_ages_hold(ms(400), ms(400)), "known bug: they keep their ages");
}
