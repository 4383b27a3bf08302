//! A stream heavy enough for padded groups, entries of many blocks, and answers in parts.

use rankcast_log::Keeper;
use rankcast_wire::{
    api::{Answer, Outcome, Publish, Request},
    disk::{self, BLOCK_BYTES, Op},
};

use crate::{
    checker::check_converged,
    publisher::publish,
    world::{KEEPER, SOURCE, World, ms},
};

/// A deployment that declares 96 MB a second.
fn heavy() -> World {
    let mut world = World::new(1, 3);
    world.order(|stream| (stream.rate, stream.batch_bytes) = (2000, 48_000));
    for host in world.keepers().into_iter().chain([SOURCE]) {
        world.kill(host);
        world.hosts[host].mesh = world.mesh.clone();
        world.start(host);
    }
    world.run(ms(1500));
    world
}

/// Offers batches at the declared rate, and returns how long the last took to be acknowledged.
fn offer(world: &mut World, requests: std::ops::Range<u64>) -> std::time::Duration {
    let offer =
        |request: u64| Publish { payload: vec![request as u8; 48_000].into(), ..publish("p", request) };
    for request in requests.start..requests.end - 1 {
        world.ask(SOURCE, |ticket| Request::Publish { ticket, publish: offer(request) });
        world.run(ms(1) / 2);
    }
    let (asked, last) = (world.now, requests.end - 1);
    let answer = world.call(SOURCE, |ticket| Request::Publish { ticket, publish: offer(last) });
    assert!(matches!(answer, Answer::Outcome(Outcome::Committed(Some(seq))) if seq == last), "{answer:?}");
    world.now.since(asked)
}

#[test]
fn groups_fill_whole_blocks_and_outlive_power_cuts() {
    let world = &mut heavy();
    for round in 0..4 {
        offer(world, 1 + 40 * round..41 + 40 * round);
        let list = disk::Request { token: 0, op: Op::List { prefix: String::new() } };
        let Ok(disk::Outcome::Listed(files)) = world.hosts[KEEPER].disk.apply(list).result else { panic!() };
        assert!(files.last().unwrap().1.is_multiple_of(BLOCK_BYTES as u64), "{files:?}");
        world.keepers().into_iter().for_each(|host| world.cut_power(host));
        world.keepers().into_iter().for_each(|host| world.start(host));
        world.run(ms(1000));
    }
    check_converged(world, SOURCE);
    assert!(!world.keepers().into_iter().any(|host| world.alarmed(host, "disk_damaged")));
}

#[test]
fn an_empty_keeper_overtakes_the_stream_and_can_then_stand_in() {
    let world = &mut heavy();
    offer(world, 1..1201);
    world.wipe(KEEPER);
    world.start(KEEPER);
    for round in 0..10 {
        assert!(offer(world, 1201 + 60 * round..1261 + 60 * round) < ms(25), "the refill held the stream up");
    }
    assert!(world.keeper(KEEPER).is_some_and(Keeper::counts));
    world.kill(KEEPER + 1);
    assert!(offer(world, 1801..1861) < ms(25));
    world.start(KEEPER + 1);
    world.run(ms(1000));
    check_converged(world, SOURCE);
}
