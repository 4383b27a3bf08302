//! A stream heavy enough for padded groups, entries of many blocks, and answers in parts.

use std::time::Duration;

use rand::RngExt;
use rankcast_log::Keeper;
use rankcast_wire::{
    api::{Answer, Outcome, Publish, Request},
    disk::{self, BLOCK_BYTES, Op},
};

use crate::{
    checker::{Survivor, check_converged},
    publisher::{Load, publish},
    world::{KEEPER, SOURCE, STREAM, World, ms},
};

/// A deployment that declares 96 MB a second.
fn heavy() -> World {
    let mut world = World::new(1, 3);
    world.declare_heavy();
    world.run(ms(1500));
    world
}

/// Offers batches at the declared rate, and returns how long the last took to be acknowledged.
fn offer(world: &mut World, requests: std::ops::Range<u64>) -> Duration {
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
fn the_start_of_a_load_does_not_keep_the_sources_disk_busy() {
    let world = &mut heavy();
    let before = world.hosts[SOURCE].disk_ops;
    offer(world, 1..500);
    world.run(ms(20));
    // The high-water mark is noted when the load begins, and when it ends.
    assert_eq!(world.hosts[SOURCE].disk_ops - before, 2);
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

#[test]
fn a_spare_replaces_a_dead_keeper_at_the_full_rate_and_holds_no_batch_up() {
    let (world, spare) = (&mut heavy(), KEEPER + 3);
    let node = world.hosts[spare].node;
    world.amend(|topology| _ = topology.extensions.spares.insert(STREAM, vec![node]));
    world.hosts[spare].mesh = world.mesh.clone();
    world.start(spare);
    world.run(ms(300));
    world.kill(KEEPER);
    // The load begins just before the seat lapses, which spares the test's memory.
    world.run(ms(2500));
    for round in 0..40 {
        assert!(offer(world, 1 + 60 * round..61 + 60 * round) < ms(25), "the change held the stream up");
    }
    assert_eq!(world.seated(SOURCE), [KEEPER + 1, KEEPER + 2, spare]);
    world.kill(KEEPER + 1);
    assert!(offer(world, 2401..2461) < ms(25));
}

#[test]
fn a_power_cut_may_leave_any_blocks_of_a_group_and_those_of_a_removed_segment_in_place_of_the_rest() {
    let (world, load) = (&mut heavy(), &mut Load::new());
    // Groups of one block each, so that the removed segment's fit in anywhere.
    load.run(40_000, world);
    let keepers = world.keepers();
    keepers.iter().for_each(|&host| world.hosts[host].disk_delay = 4000);
    for round in 0..150 {
        let publish =
            Publish { payload: vec![1; 1 + round as usize % 3 * 20_000].into(), ..publish("p", 1 + round) };
        world.ask(SOURCE, |ticket| Request::Publish { ticket, publish: publish.clone() });
        let moment = Duration::from_micros(world.rng.random_range(2000..14_000));
        world.run(moment);
        let last = *world.checker.released.last_key_value().unwrap().0;
        let holders: Vec<_> =
            keepers.iter().filter(|&&host| Survivor::of(world, host).serves(last)).collect();
        keepers.iter().for_each(|&host| world.cut_power(host));
        assert!(
            holders.len() >= 2 && holders.iter().all(|&&host| Survivor::of(world, host).serves(last)),
            "round {round}"
        );
        keepers.iter().for_each(|&host| world.start(host));
        world.run(ms(300));
        // The source claims anew once it has heard them all, and cannot say what became of a request from before that.
        let mut offer = || world.call(SOURCE, |ticket| Request::Publish { ticket, publish: publish.clone() });
        let answer = Some(offer()).filter(|it| !matches!(it, Answer::Outcome(Outcome::Unknown { .. })));
        let answer = answer.unwrap_or_else(offer);
        assert!(matches!(answer, Answer::Outcome(Outcome::Committed(_))), "{answer:?}");
    }
    load.finish(world);
    check_converged(world, SOURCE);
    assert!(
        keepers.iter().all(|&host| world.alarmed(host, "disk_torn") && !world.alarmed(host, "disk_damaged"))
    );
}

#[test]
fn a_segment_that_ends_in_the_rest_of_an_earlier_one_loses_nothing_and_is_not_taken_for_damaged() {
    let (world, load) = (&mut heavy(), &mut Load::new());
    load.run(5000, world);
    let keepers = world.keepers();
    for _ in 0..10 {
        load.run(world.rng.random_range(500..1500), world);
        let last = *world.checker.released.last_key_value().unwrap().0;
        let holders = |world: &mut World| {
            keepers.iter().filter(|&&host| Survivor::of(world, host).serves(last)).count()
        };
        let before = holders(world);
        for &host in &keepers {
            world.cut_power(host);
            let mut apply = |op| world.hosts[host].disk.apply(disk::Request { token: 0, op }).result.unwrap();
            let disk::Outcome::Listed(mut files) = apply(Op::List { prefix: "log-".into() }) else {
                panic!()
            };
            let (file, offset) = files.pop().unwrap();
            let (earlier, _) = files.into_iter().max_by_key(|&(_, len)| len).unwrap();
            let disk::Outcome::Read(rest) = apply(Op::Read { file: earlier, offset, len: usize::MAX }) else {
                panic!()
            };
            apply(Op::Append { file: file.clone(), parts: vec![rest] });
            apply(Op::Sync { file });
        }
        assert!(holders(world) >= before.max(2));
        keepers.iter().for_each(|&host| world.start(host));
    }
    load.finish(world);
    check_converged(world, SOURCE);
    assert_eq!(world.alarms, []);
}

#[test]
fn slow_syncs_add_a_steady_delay_and_cost_no_rate() {
    for (rate, seconds) in [(200, 15), (2000, 3)] {
        let world = &mut World::new(1, 3);
        world.order(|stream| (stream.rate, stream.batch_bytes) = (rate, 48_000));
        // A group's two operations take 150 ms on average.
        world.keepers().into_iter().for_each(|host| world.hosts[host].disk_delay = 150_000);
        world.run(ms(5000));
        let (payload, batches) = (bytes::Bytes::from(vec![7; 48_000]), u64::from(rate * seconds));
        for request in 1..=batches {
            let publish = Publish { payload: payload.clone(), ..publish("p", request) };
            world.ask(SOURCE, |ticket| Request::Publish { ticket, publish });
            world.run(ms(1000) / rate);
        }
        world.run(ms(1200));
        assert_eq!(world.checker.released.len() as u64, batches, "at {rate} a second");
    }
}

#[test]
fn the_rest_of_an_earlier_segment_raises_no_alarm_if_no_write_was_under_way() {
    let world = &mut heavy();
    offer(world, 1..300);
    world.kill(KEEPER);
    world.start(KEEPER);
    world.run(ms(500));
    world.alarms.clear();
    offer(world, 300..302);
    world.run(ms(50));
    world.kill(KEEPER);
    let mut apply = |op| world.hosts[KEEPER].disk.apply(disk::Request { token: 0, op }).result.unwrap();
    let disk::Outcome::Listed(mut files) = apply(Op::List { prefix: "log-".into() }) else { panic!() };
    let (file, offset) = files.pop().unwrap();
    let (earlier, _) = files.into_iter().max_by_key(|&(_, len)| len).unwrap();
    let disk::Outcome::Read(rest) = apply(Op::Read { file: earlier, offset, len: usize::MAX }) else {
        panic!()
    };
    assert!(!rest.is_empty());
    apply(Op::Append { file, parts: vec![rest] });
    world.start(KEEPER);
    world.run(ms(500));
    assert_eq!(world.alarms, []);
}
