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

/// The receiver stops, and wakes to `trouble`. Returns whether batches that wait for a reader are told of the stop within 2 s.
fn waiting_ages_hold(stop: Duration, trouble: impl FnOnce(&mut World)) -> bool {
    let mut world = World::new(&chain(), 1);
    let x = world.subscribe("x", Start::At(1));
    world.load(50, 100, secs(3));
    world.stop("x", stop);
    trouble(&mut world);
    world.run(stop + secs(2));
    // It is counted on a clock that may be 0.1% slow.
    world.clients[x].lost.iter().any(|&lost| lost >= stop - stop / 1000)
}

#[test]
#[should_panic(expected = "known bug: they keep their ages")]
fn batches_that_wait_are_told_of_a_stop_of_the_receiver_that_a_relay_hides_behind_a_delay() {
    let delays = |delay| move |world: &mut World| _ = world.liars.insert(world.id("b"), Liar::Delays(delay));
    assert!(waiting_ages_hold(ms(400), delays(Duration::ZERO)));
    assert!(waiting_ages_hold(ms(400), delays(ms(400))), "known bug: they keep their ages");
}

#[test]
#[should_panic(expected = "known bug: they keep their ages")]
fn or_of_one_from_which_it_wakes_cut_off() {
    assert!(waiting_ages_hold(secs(2), |_| {}));
    assert!(
        waiting_ages_hold(secs(2), |world| world.set_cut("b--x", true)),
        "known bug: they keep their ages"
    );
}
