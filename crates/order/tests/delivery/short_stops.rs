//! Stops of the source that are too short to tell from a slow poll, or from drift. [`Client`](crate::client::Client)
//! checks that no age is too low.

use rand::RngExt;
use rankcast_wire::api::Start;

use crate::{
    chain,
    liar::Liar,
    world::{World, ms, secs},
};

const KEEPERS: [&str; 3] = ["s-k1", "s-k2", "s-k3"];

/// No receiver asks, so nothing but the log's own polls can see a stop.
fn unasked(seed: u64) -> World {
    let mut world = World::new(&chain(), seed);
    ["x", "y"].iter().for_each(|receiver| world.kill(receiver));
    world
}

fn assert_every_batch_has_an_age(world: &mut World) {
    world.liars.clear();
    world.run(ms(700));
    world.start("x");
    world.run(ms(2500));
    let x = world.subscribe("x", Start::At(1));
    world.run(secs(1));
    world.assert_complete(x);
    assert!(world.clients[x].batches.iter().all(|got| got.age.is_some()));
}

#[test]
fn stops_count_that_each_hide_in_a_new_writers_slow_polls() {
    for (stop, writers) in [(90, 1), (30, 1), (90, 10), (15, 10)] {
        let mut world = unasked(1);
        for _ in 0..writers {
            world.liars.insert(world.id("s"), Liar::Delays(ms(stop)));
            world.start("s");
            world.publish(1, 100);
            world.stop("s", ms(stop));
            world.liars.clear();
            world.run(ms(400));
        }
        assert_every_batch_has_an_age(&mut world);
    }
}

#[test]
fn a_stop_counts_that_hides_in_the_drift_between_two_polls_although_all_keepers_restart() {
    for (seed, restarted) in (0..20).flat_map(|seed| [(seed, 0), (seed, 3)]) {
        let mut world = unasked(seed);
        world.run(secs(9));
        world.publish(1, 100);
        world.stop("s", ms(25));
        KEEPERS[..restarted].iter().for_each(|keeper| world.restart(keeper));
        assert_every_batch_has_an_age(&mut world);
    }
}

#[test]
fn stops_count_that_each_hide_in_the_quick_poll_by_which_a_booted_keeper_inherits_the_watch() {
    let mut world = unasked(1);
    world.publish(1, 100);
    world.liars.extend(KEEPERS.map(|keeper| (world.id(keeper), Liar::Delays(ms(7)))));
    for keeper in KEEPERS.iter().cycle().take(30) {
        world.stop("s", ms(6));
        world.run(ms(10));
        world.start(keeper);
        world.run(ms(100));
    }
    assert_every_batch_has_an_age(&mut world);
}

#[test]
fn no_age_is_too_low_for_a_live_or_a_late_reader_after_random_short_stops_restarts_and_boots() {
    let log = [&KEEPERS[..], &["s"]].concat();
    for seed in 0..12 {
        let (mut world, jitter) = (World::new(&chain(), seed), [3, 30, 90][seed as usize % 3]);
        world.subscribe("y", Start::At(1));
        for _ in 0..15 {
            let (span, node) = (ms(world.rng.random_range(1..100)), log[world.rng.random_range(0..4)]);
            world.stop("s", span);
            world.run(span);
            [World::start, World::restart][world.rng.random_range(0..2)](&mut world, node);
            for _ in 0..12 {
                for node in &log {
                    let delay = ms(world.rng.random_range(0..jitter));
                    world.liars.insert(world.id(node), Liar::Delays(delay));
                }
                world.publish(1, 100);
                world.run(ms(100));
            }
        }
        world.liars.clear();
        world.start("x");
        let x = world.subscribe("x", Start::At(1));
        world.run(secs(3));
        world.assert_complete(x);
    }
}

#[test]
fn stops_of_the_whole_log_add_up_at_a_running_receiver_although_each_is_as_short_as_jitter() {
    let mut world = World::new(&chain(), 1);
    world.run(secs(3));
    world.publish(1, 100);
    for _ in 0..12 {
        KEEPERS.iter().chain(&["s"]).for_each(|node| world.stop(node, ms(7)));
        world.run(secs(1));
    }
    world.run(secs(3));
    let x = world.subscribe("x", Start::At(1));
    world.run(secs(1));
    assert!(world.clients[x].batches[0].age.is_some());
}
