//! Jobs that are offered all at once, behind keeper links whose declared capacity is little above the stream's.

use std::time::Duration;

use rankcast_wire::api::{Answer, Outcome, Publish, Request};

use crate::{
    publisher::publish,
    world::{KEEPER, SOURCE, STREAM, World, ms},
};

const BATCH_BYTES: u32 = 48_000;

/// A deployment whose source's links to the first `narrow` keepers declare `byte_us` microseconds for a byte.
fn declared(rate: u32, narrow: usize, byte_us: f64) -> World {
    let mut world = World::new(1, 3);
    let source = world.hosts[SOURCE].node;
    let keepers: Vec<_> = world.hosts[KEEPER..][..narrow].iter().map(|host| host.node).collect();
    world.amend(|topology| {
        let stream = topology.streams.get_mut(&STREAM).unwrap();
        (stream.rate, stream.batch_bytes) = (rate, BATCH_BYTES);
        for link in topology.links.values_mut() {
            if link.seen_from(source).is_some_and(|(_, far)| keepers.contains(&far.node)) {
                link.ends.iter_mut().for_each(|end| end.capacity = Some((8e6 / byte_us) as u64));
            }
        }
    });
    world.run(ms(3000));
    world
}

/// Runs a job. Returns how long it took, and the longest that the writer went unconfirmed.
fn job(world: &mut World, batches: u64) -> (Duration, Duration) {
    let (began, mut unconfirmed) = (world.now, Duration::ZERO);
    let offer = |request| {
        let publish = Publish { payload: vec![1; BATCH_BYTES as usize].into(), ..publish("p", request) };
        world.ask(SOURCE, |ticket| Request::Publish { ticket, publish })
    };
    for ticket in Vec::from_iter((1..=batches).map(offer)) {
        while !world.answers.contains_key(&ticket) {
            world.run(ms(1));
            let confirmed = world.writer(SOURCE).unwrap().confirmed_at().unwrap();
            unconfirmed = unconfirmed.max(world.now.since(confirmed));
        }
        let answer = &world.answers[&ticket];
        assert!(matches!(answer, Answer::Outcome(Outcome::Committed(_))), "{answer:?}");
    }
    (world.now.since(began), unconfirmed)
}

/// The writer stays confirmed through a job, which goes at the declared rate or better.
fn check_job(world: &mut World, rate: u32, byte_us: u64) {
    // Packets' headers and the link's own traffic take a share of what is declared.
    world.byte_us = byte_us + byte_us / 10;
    let (took, unconfirmed) = job(world, 100);
    let case = format!("rate {rate}, {byte_us} µs a byte: took {took:?}, unconfirmed for {unconfirmed:?}");
    assert!(unconfirmed < ms(1000) && took < ms(100_000) / rate, "{case}");
    assert!(!world.alarmed(SOURCE, "cannot_commit"), "{case}");
}

#[test]
fn a_job_does_not_stop_a_stream_whose_keeper_links_are_narrow() {
    // From 1.3 to 10 times the declared bytes.
    for (rate, byte_us) in [(1, 13), (1, 8), (1, 4), (1, 2), (2, 8), (2, 6), (2, 4), (5, 3), (16, 1)] {
        check_job(&mut declared(rate, 3, byte_us as f64), rate, byte_us);
    }
}

#[test]
fn nor_one_that_needs_its_only_narrow_link_since_a_keeper_died() {
    let world = &mut declared(1, 1, 8.0);
    world.kill(KEEPER + 1);
    world.run(ms(1500));
    check_job(world, 1, 8);
}

#[test]
fn full_links_and_slow_disks_still_carry_the_declared_rate() {
    let world = &mut declared(5, 3, 3.0);
    world.byte_us = 3;
    world.keepers().into_iter().for_each(|host| world.hosts[host].disk_delay = 150_000);
    let (took, _) = job(world, 300);
    assert!(took < ms(61_000), "{took:?}");
}

#[test]
fn so_do_links_with_room_to_make_up_for_a_writer_that_is_often_unconfirmed() {
    let world = &mut declared(5, 3, 1.4);
    world.byte_us = 1;
    world.keepers().into_iter().for_each(|host| world.hosts[host].disk_delay = 400_000);
    for request in 1..=300 {
        let publish = Publish { payload: vec![1; BATCH_BYTES as usize].into(), ..publish("p", request) };
        world.ask(SOURCE, |ticket| Request::Publish { ticket, publish });
        if request % 25 == 0 {
            world.run(ms(5000));
        }
    }
    assert_eq!(world.extent(SOURCE).unwrap().next, 301);
}

#[test]
fn ample_links_or_one_narrow_one_hold_back_no_burst() {
    for (narrow, byte_us) in [(0, 1.0), (1, 13.0), (3, 0.08)] {
        let (took, _) = job(&mut declared(1, narrow, byte_us), 32);
        assert!(took < ms(50), "{narrow} at {byte_us} µs a byte: {took:?}");
    }
}

#[test]
fn entries_go_as_frames_only_where_the_declared_capacity_is_ample() {
    // 10 Gbit/s is 8.7 times the first stream's bytes, and 1.3 times the second's. 400 Mbit/s is too slow for a full flight.
    for (rate, byte_us, is_framed) in [(3_000, 0.0008, true), (20_000, 0.0008, false), (10, 0.02, false)] {
        let world = &mut declared(rate, 3, byte_us);
        let before = world.frames;
        job(world, 20);
        assert_eq!(world.frames - before > 20 * 3 * 30, is_framed, "{rate} a second");
    }
}
