//! Repair of small batches that share generations.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_wire::{Counter, api::Start};

use crate::{
    chain,
    world::{World, ms, secs},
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
        let [requested, repaired] = [Counter::Requested, Counter::Repaired].map(|it| world.counter("x", it));
        let served = world.counter("b", Counter::RepairsServed);
        assert!(requested < 5 * 250 && served < repaired * 5 / 4, "{requested}, {repaired}, {served}");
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
