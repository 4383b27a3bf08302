//! What a cursor promises, and children and parents that abuse its words.

use std::ops::Range;

use rand::RngExt;
use rankcast_order::message::{Ask, Class, Cursor, Hole, MAX_HOLES, RepairMessage, Serial};
use rankcast_topology::{Sample, draft::Capacity};
use rankcast_wire::{
    Counter, Seq, Time, Topic,
    api::{Request, Start},
    encode,
};

use crate::{
    chain, ring,
    world::{Input, World, ms, secs},
};

fn narrow(mut sample: Sample, name: &str, mbit: f64) -> Sample {
    let link = sample.draft.links.iter_mut().find(|link| link.name == name).unwrap();
    (link.capacity_mbit, link.delay_ms) = (Some(Capacity::Both(mbit)), 10.0);
    sample
}

/// Says something on all of a node's links, behind the back of its own lane.
fn say(world: &mut World, name: &str, message: &RepairMessage) {
    let from = world.id(name);
    for far in world.mesh.neighbours(from).to_vec() {
        world.send(from, far.link, Topic::Repair, encode(message));
    }
}

fn cursor(runs: impl IntoIterator<Item = Range<Seq>>, class: Class) -> Cursor {
    let holes = runs.into_iter().map(|seqs| Hole { seqs, class, life_ms: u16::MAX }).collect();
    Cursor { holes, ..Cursor::default() }
}

#[test]
fn a_receiver_with_no_feed_gets_each_batch_without_asking_for_it() {
    let mut world = World::new(&chain(), 1);
    let x = world.subscribe("x", Start::At(1));
    world.live.loss = 1.0;
    world.load(20, 1000, secs(2));
    let before = world.clients[x].batches.len();
    world.load(20, 1000, secs(10));
    world.assert_complete(x);
    // That is three hops one way.
    assert!(world.clients[x].slowest(before) < ms(4), "{:?}", world.clients[x].slowest(before));
    assert_eq!(world.counter("b", Counter::RepairsServed), world.log.extent.next - 1);
}

#[test]
fn a_backlog_that_is_withdrawn_costs_its_link_no_more_than_that_holds() {
    let mut world = World::new(&narrow(chain(), "b--x", 8.0), 1);
    world.load(100, 10_000, secs(20));
    let ticket = world.subscribe("x", Start::At(1)) as u64;
    world.run(secs(2));
    world.input(world.id("x"), Input::Request(Request::Unsubscribe { ticket }));
    world.run(secs(2));
    // The link carries 100 a second, and has 50 ms and a round trip's worth in it.
    let [served, wasted] =
        [("b", Counter::RepairsServed), ("x", Counter::Discarded)].map(|(at, it)| world.counter(at, it));
    assert!(served > 180 && wasted <= 8, "{served} were sent, {wasted} in vain");
}

/// The batches waited for 40 s at their publisher, and may be kept for 45 s from when they were acknowledged.
#[test]
fn a_reader_of_batches_that_were_old_when_they_were_published_costs_nobody_the_feed() {
    let mut world = World::new(&narrow(chain(), "b--x", 10.0), 1);
    world.live.share = 0.8;
    let current = world.subscribe("x", Start::At(1));
    world.run(secs(40));
    (0..40).for_each(|_| world.publish_stamped(5, 14_400, world.now, Time(0)));
    world.load(50, 14_400, secs(1));
    let (before, old) = (world.clients[current].batches.len(), world.subscribe("x", Start::At(1)));
    world.load(50, 14_400, secs(20));
    [current, old].into_iter().for_each(|client| world.assert_complete(client));
    assert_eq!(
        (world.clients[current].slowest(before), world.counter("x", Counter::FellBehind)),
        (world.live.delay, 0)
    );
}

/// `x` repairs a fifth of its batches, while `liar` says what `lie` makes up, twenty times a second.
fn beside(liar: &str, mut lie: impl FnMut(&mut World) -> RepairMessage) -> World {
    let mut world = World::new(&ring(), 1);
    (world.live.loss, world.live.hints) = (0.2, true);
    let x = world.subscribe("x", Start::At(1));
    let mut memory_after = |seconds: u32| {
        let mut run = || {
            let message = lie(&mut world);
            say(&mut world, liar, &message);
            world.load(100, 100, ms(50));
        };
        allocation_counter::measure(|| (0..20 * seconds).for_each(|_| run())).bytes_current
    };
    // The test's own records take about 1 MB in 30 s.
    let [_, grown] = [60, 30].map(&mut memory_after);
    world.run(secs(1));
    world.assert_complete(x);
    let slowest = world.clients[x].slowest(0);
    assert!(
        slowest < ms(500) && grown < 2 << 20,
        "{liar}: the slowest took {slowest:?}, and memory grew by {grown} B"
    );
    world
}

/// Runs that exist, that never will, that overlap, and that end before they begin.
fn wild_runs(world: &mut World) -> Vec<Range<Seq>> {
    let head = world.log.extent.next;
    let mut end = || match world.rng.random_range(0..8) {
        0 => Seq::MAX,
        1 => world.rng.random(),
        _ => world.rng.random_range(0..2 * head),
    };
    (0..2 * MAX_HOLES).map(|_| end()..end()).collect()
}

#[test]
fn a_child_that_wants_everything_and_acknowledges_at_random_gets_its_quota_and_slows_nobody() {
    for (liar, parent) in [("y", "r4"), ("r3", "r2")] {
        let world = beside(liar, |world| {
            let class =
                [Class::Current, Class::Ahead, Class::Backlog, Class::Expiring][world.rng.random_range(0..4)];
            let acks = [(); 4].map(|()| world.rng.random_range(0..20_000));
            RepairMessage::Cursor(Cursor { acks, ..cursor(wild_runs(world), class) })
        });
        // A relay's quota is 1,600 a second.
        assert!(world.counter(parent, Counter::RepairsServed) < 91 * 1700);
    }
}

#[test]
fn a_flood_of_cursors_and_keys_gets_one_share_of_a_parent_s_time() {
    let mut world = World::new(&ring(), 1);
    world.load(100, 100, secs(3));
    let full =
        RepairMessage::Cursor(cursor((0..MAX_HOLES as Seq).map(|at| 2 * at..2 * at + 1), Class::Backlog));
    let ask = Ask { keys: Vec::new(), reminder: false, coded: false };
    for _ in 0..2000 {
        say(&mut world, "y", &full);
        say(&mut world, "y", &RepairMessage::Ask { ask: ask.clone(), framed: false });
    }
    world.run(ms(20));
    let throttled = world.counter("r4", Counter::Throttled);
    assert!(throttled > 1000, "{throttled}");
}

#[test]
fn a_flood_of_the_smallest_cursors_is_charged_too() {
    let mut world = World::new(&ring(), 1);
    world.load(100, 100, secs(3));
    let small = RepairMessage::Cursor(cursor(Some(1 << 40..(1 << 40) + 1), Class::Backlog));
    (0..5000).for_each(|_| say(&mut world, "y", &small));
    world.run(ms(20));
    let throttled = world.counter("r4", Counter::Throttled);
    assert!(throttled > 2500, "{throttled}");
}

#[test]
fn a_parent_that_refuses_and_pings_at_random_only_costs_time() {
    beside("r1", |world| match world.rng.random() {
        true => RepairMessage::Refused(wild_runs(world)),
        false => {
            RepairMessage::Ping(Serial { track: world.rng.random_range(0..6), number: world.rng.random() })
        }
    });
}

/// Both receivers' holes come to the narrow trunk from one neighbour, whose store holds none of them.
#[test]
fn a_child_that_calls_old_batches_current_holds_up_no_current_reader() {
    let mut sample = narrow(chain(), "a--b", 24.0);
    sample.draft.nodes.iter_mut().filter(|node| node.name == "b").for_each(|node| node.store_mb = Some(16));
    let mut world = World::new(&sample, 1);
    (world.live.loss, world.live.hints) = (0.05, true);
    world.live.cut.insert(world.id("y"));
    let x = world.subscribe("x", Start::At(1));
    world.load(30, 48_000, secs(30));
    for step in 0..60 {
        let first = world.log.extent.oldest + step % 3 * 200;
        say(
            &mut world,
            "y",
            &RepairMessage::Cursor(cursor(std::iter::once(first..first + 200), Class::Current)),
        );
        world.load(30, 48_000, ms(500));
    }
    assert!(world.counter("a", Counter::RepairsServed) > 500, "the trunk was idle");
    assert!(world.clients[x].slowest(0) < ms(200), "{:?}", world.clients[x].slowest(0));
}

#[test]
fn a_child_that_acknowledges_nothing_is_sent_each_batch_once() {
    let mut world = World::new(&chain(), 1);
    world.load(100, 100, secs(1));
    for _ in 0..100 {
        say(&mut world, "y", &RepairMessage::Cursor(cursor(std::iter::once(1..101), Class::Backlog)));
        world.run(ms(100));
    }
    assert_eq!(world.counter("b", Counter::RepairsServed), 100);
}
