//! A log that keeps batches past the retention time, and the two ways to read it.

use rankcast_topology::{Sample, draft::Capacity};
use rankcast_wire::{
    Counter,
    api::{GapCause, Start},
};

use crate::{
    chain,
    log::{KEEP, RETENTION},
    small_store,
    world::{World, ms, secs},
};

fn keeping(sample: &Sample) -> World {
    let mut world = World::new(sample, 1);
    world.log.keep = KEEP;
    world
}

fn set_away(world: &mut World, away: bool) {
    let x = world.id("x");
    world.set_cut("b--x", away);
    _ = if away { world.live.cut.insert(x) } else { world.live.cut.remove(&x) };
}

#[test]
fn after_a_long_outage_a_complete_subscriber_gets_everything_and_a_timely_one_what_is_recent() {
    let mut world = keeping(&chain());
    let [complete, timely] = [false, true].map(|timely| world.subscribe_as("x", Start::At(1), timely));
    world.load(50, 100, secs(5));
    set_away(&mut world, true);
    world.load(50, 100, secs(300));
    let due = world.log.due;
    set_away(&mut world, false);
    world.load(50, 100, secs(60));
    world.run(secs(1));
    world.assert_complete(complete);
    let timely = &world.clients[timely];
    assert!(timely.gaps.iter().all(|(_, cause)| *cause == GapCause::Expired));
    assert!(timely.gaps.last().unwrap().0.end <= due + 100, "it gets all that was not yet due");
    assert_eq!(timely.next, world.log.extent.next);
    assert!(timely.slowest(0) < RETENTION + secs(8), "{:?}", timely.slowest(0));
    assert_eq!(world.counter("x", Counter::Expired), 0, "nothing is lost for good");
}

#[test]
fn a_timely_subscriber_that_stalls_skips_what_its_receiver_still_holds() {
    let mut world = keeping(&chain());
    let clients = [false, true].map(|timely| world.subscribe_as("x", Start::At(1), timely));
    clients.iter().for_each(|&client| world.clients[client].reads = false);
    world.load(50, 100, secs(120));
    clients.iter().for_each(|&client| world.resume(client));
    world.run(secs(2));
    world.assert_complete(clients[0]);
    let timely = &world.clients[clients[1]];
    assert_eq!((timely.gaps.len(), timely.next), (1, world.log.extent.next));
    assert!(timely.slowest(0) < RETENTION + secs(8), "{:?}", timely.slowest(0));
}

#[test]
fn a_timely_subscriber_that_returns_takes_nothing_outlived_that_is_held_for_another() {
    let mut world = keeping(&chain());
    let stalled = world.subscribe_as("x", Start::At(1), false);
    world.clients[stalled].reads = false;
    world.load(50, 100, secs(4));
    world.run(RETENTION + secs(30));
    world.load(50, 100, secs(4));
    let timely = world.subscribe_as("x", Start::At(1), true);
    world.run(secs(2));
    let timely = &world.clients[timely];
    assert_eq!((timely.gaps.len(), timely.next), (1, world.log.extent.next));
    assert!(timely.slowest(0) < RETENTION, "{:?}", timely.slowest(0));
}

#[test]
fn oldest_is_the_first_batch_that_each_kind_of_subscriber_is_owed() {
    for source_dies in [false, true] {
        let mut world = keeping(&chain());
        world.load(10, 100, secs(100));
        if source_dies {
            ["s", "a", "b", "y"].iter().for_each(|name| world.kill(name));
            ["a", "b"].iter().for_each(|name| world.start(name));
        }
        world.start("x");
        let due = world.log.due;
        let clients = [false, true].map(|timely| world.subscribe_as("x", Start::Oldest, timely));
        world.run(secs(8));
        assert_eq!(world.clients[clients[0]].begin, Some(1));
        assert!((due..due + 30).contains(&world.clients[clients[1]].begin.unwrap()) && due > 500);
        world.assert_complete(clients[0]);
    }
}

#[test]
fn a_timely_subscriber_on_a_link_that_is_too_narrow_still_gets_what_fits() {
    let mut sample = chain();
    let link = sample.draft.links.iter_mut().find(|link| link.name == "b--x").unwrap();
    (link.capacity_mbit, link.delay_ms) = (Some(Capacity::Both(8.0)), 200.0);
    let mut world = keeping(&sample);
    world.live.cut.insert(world.id("x"));
    let timely = world.subscribe_as("x", Start::At(1), true);
    world.load(50, 48_000, secs(100));
    let before = world.clients[timely].batches.len();
    world.load(50, 48_000, secs(60));
    let timely = &world.clients[timely];
    // The link carries 20 a second.
    assert!(timely.batches.len() - before > 60 * 17, "{}", timely.batches.len() - before);
    assert!(timely.slowest(0) < RETENTION + secs(8), "{:?}", timely.slowest(0));
}

#[test]
fn what_passes_the_bound_is_lost_with_a_notice() {
    let mut world = keeping(&chain());
    let client = world.subscribe("x", Start::At(1));
    set_away(&mut world, true);
    world.load(10, 100, secs(700));
    let oldest = world.log.extent.oldest;
    set_away(&mut world, false);
    world.load(10, 100, secs(30));
    world.run(ms(100));
    let client = &world.clients[client];
    let lost: u64 = client.gaps.iter().map(|(gap, _)| gap.end - gap.start).sum();
    // One more flight may expire before a request for it arrives.
    assert!(
        (oldest - 1..=oldest + 4).contains(&lost) && client.next == world.log.extent.next,
        "{:?}",
        client.gaps
    );
    assert_eq!(world.counter("x", Counter::Expired), lost);
}

#[test]
fn a_receiver_that_is_ten_minutes_behind_catches_up_within_its_store() {
    let mut world = keeping(&small_store(chain()));
    let client = world.subscribe("x", Start::At(1));
    set_away(&mut world, true);
    // 560 MB, which is twelve times the store.
    world.load(20, 48_000, secs(590));
    set_away(&mut world, false);
    for _ in 0..300 {
        world.load(20, 48_000, ms(250));
        assert!(world.receiver("x").held_bytes() <= 48 << 20);
    }
    world.run(ms(100));
    world.assert_complete(client);
}

#[test]
fn a_receiver_takes_its_feed_again_once_it_has_been_current_for_two_seconds() {
    let mut world = World::new(&chain(), 1);
    let client = world.subscribe("x", Start::At(1));
    world.load(100, 100, secs(16));
    for _ in 0..2 {
        set_away(&mut world, true);
        world.load(100, 100, secs(4));
        set_away(&mut world, false);
        while world.clients[client].next + 25 < world.log.extent.next {
            world.load(100, 100, ms(50));
        }
        let fed = [1500, 700].map(|millis| {
            world.load(100, 100, ms(millis));
            world.wants_live("x")
        });
        assert_eq!(fed, [false, true]);
    }
    world.run(secs(1));
    world.assert_complete(client);
}
