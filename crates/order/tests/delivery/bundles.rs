//! Repair of small batches that share generations.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_wire::{Counter, Topic, api::Start};
use rustix::time::{ClockId, clock_gettime};

use crate::{
    chain,
    world::{Input, World, ms, secs},
};

fn world(seed: u64) -> World {
    let mut sample = chain();
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (100_000, 100);
    let mut world = World::new(&sample, seed);
    world.log.bundles = true;
    world
}

/// Flights of 1 to `most` batches, one every 4 ms. One in ten has a large batch instead.
fn load(world: &mut World, most: u64, flights: usize) {
    let mut rng = ChaCha8Rng::seed_from_u64(most);
    for _ in 0..flights {
        match rng.random_ratio(1, 10) {
            true => world.publish(1, 30_000),
            false => world.publish(rng.random_range(1..=most), 100),
        }
        world.run(ms(4));
    }
}

#[test]
fn an_outage_is_made_up_with_few_requests_and_few_generations_twice() {
    for most in [8, 100, 800] {
        let mut world = world(most);
        let x = world.subscribe("x", Start::At(1));
        load(&mut world, most, 20);
        world.live.loss = 1.0;
        load(&mut world, most, 250);
        world.run(ms(500));
        world.assert_complete(x);
        let (requested, repaired) =
            (world.sent[&(world.id("x"), Topic::Repair)].0, world.counter("x", Counter::Repaired));
        let served = world.counter("b", Counter::RepairsServed);
        let asked = world.counter("x", Counter::Requested);
        assert!(requested < 75, "{requested} statements for 250 flights");
        assert!(asked.max(served) < repaired * 5 / 4, "{asked} asked, {served} served, {repaired} repaired");
    }
}

#[test]
fn subscriptions_start_anywhere_in_a_generation_and_lose_nothing_whatever_the_sizes() {
    for (seed, hints) in [(1, false), (2, true)] {
        let mut world = world(seed);
        (world.live.loss, world.live.hints) = (0.3, hints);
        let mut clients = vec![world.subscribe("x", Start::At(1))];
        for most in [600, 1, 40, 2, 900] {
            load(&mut world, most, 60);
            clients.push(world.subscribe("x", Start::At(world.log.extent.next * 2 / 3)));
        }
        world.run(secs(2));
        clients.into_iter().for_each(|client| world.assert_complete(client));
    }
}

/// The processor time that this thread takes for `work`.
fn time_of(work: impl FnOnce()) -> Duration {
    let spent = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let before = spent();
    work();
    spent() - before
}

/// Both times are this thread's own, so their ratio holds on a busy machine.
#[test]
fn an_input_takes_little_more_work_with_thousands_of_holes_than_with_a_hundred() {
    let [few, many] = [400, 12_000].map(|flights| {
        let mut world = world(1);
        world.subscribe("x", Start::At(1));
        world.kill("y");
        world.set_cut("b--x", true);
        world.live.loss = 0.5;
        (0..flights).for_each(|_| world.publish(2, 8));
        world.run(secs(1));
        time_of(|| (0..2000).for_each(|_| world.input(world.id("x"), Input::Tick)))
    });
    assert!(many < 6 * few, "{many:?}, against {few:?}");
}

#[test]
fn a_backlog_of_uneven_generations_is_delivered_as_it_is_fetched() {
    for large_in in [4, 100] {
        let mut sample = chain();
        (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (1000, 8);
        let mut world = World::new(&sample, 1);
        world.log.bundles = true;
        ["x", "y"].iter().for_each(|receiver| world.kill(receiver));
        for flight in 0..60 * large_in {
            world.publish(if flight % large_in == 0 { 400 } else { 2 }, 8);
        }
        world.start("x");
        let x = world.subscribe("x", Start::At(1));
        for _ in 0..200 {
            world.run(ms(100));
            let undelivered = world.counter("x", Counter::Repaired).saturating_sub(world.clients[x].next);
            assert!(undelivered < 6000, "{undelivered} wait behind a hole");
        }
        world.assert_complete(x);
    }
}

#[test]
fn a_store_counts_the_hash_trees_that_headers_come_from() {
    let mut world = world(1);
    let stalled = world.subscribe("x", Start::At(1));
    world.clients[stalled].reads = false;
    (0..10).for_each(|_| world.publish(1000, 2));
    world.run(secs(1));
    // A tree has two hashes for each batch.
    assert!(world.receiver("x").held_bytes() > 10_000 * 2 * 32);
}
