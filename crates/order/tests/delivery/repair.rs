//! Losses, and relays that stand in the way of their repair.

use std::time::Duration;

use rankcast_order::message::{Ask, RepairMessage};
use rankcast_topology::Sample;
use rankcast_wire::{Counter, Topic, api::Start, encode};

use crate::{
    chain,
    liar::Liar,
    ring,
    world::{Input, World, ms, secs},
};

#[test]
fn batches_that_are_only_late_are_not_repaired() {
    let mut world = World::new(&chain(), 1);
    (world.live.delay, world.live.jitter) = (ms(60), ms(15));
    let x = world.subscribe("x", Start::At(1));
    world.load(500, 100, secs(5));
    world.run(secs(2));
    world.assert_complete(x);
    assert!(!world.sent.contains_key(&(world.id("x"), Topic::Repair)));
}

#[test]
fn a_feed_that_lags_but_moves_is_left_alone_and_one_that_stops_is_not() {
    let mut sample = chain();
    sample.draft.streams[0].rate = 1000;
    let mut world = World::new(&sample, 1);
    let x = world.subscribe("x", Start::At(1));
    for delay in (0..1500).step_by(10) {
        world.live.delay = ms(delay);
        world.load(1000, 100, ms(20));
    }
    assert!(!world.sent.contains_key(&(world.id("x"), Topic::Repair)));
    world.live.delay = ms(5);
    world.load(1000, 100, secs(30));
    let before = world.clients[x].batches.len();
    world.live.loss = 1.0;
    world.load(1000, 100, secs(2));
    // A heartbeat's interval, its grace, and the repair.
    assert!(world.clients[x].slowest(before) < ms(300));
}

#[test]
fn a_receiver_learns_how_late_batches_come() {
    let mut world = World::new(&chain(), 1);
    world.live.jitter = ms(150);
    let x = world.subscribe("x", Start::At(1));
    world.load(500, 100, secs(1));
    let early = world.counter("x", Counter::Repaired);
    world.load(500, 100, secs(10));
    assert_eq!(world.counter("x", Counter::Repaired), early);
    world.run(secs(1));
    world.assert_complete(x);
}

#[test]
fn a_hint_starts_repair_at_once() {
    let mut world = World::new(&chain(), 1);
    (world.live.loss, world.live.hints) = (0.2, true);
    let x = world.subscribe("x", Start::At(1));
    world.load(100, 1000, secs(3));
    world.assert_complete(x);
    // 5 ms for the hint, three hops each way, and a few reads from a keeper's disk.
    assert!(world.clients[x].slowest(0) <= ms(5 + 6 + 3));
}

#[test]
fn a_lost_last_batch_is_fetched_once_for_all() {
    let mut world = World::new(&chain(), 1);
    let clients = ["x", "y"].map(|name| world.subscribe(name, Start::At(1)));
    world.live.loss = 1.0;
    world.publish(1, 1000);
    world.run(ms(200));
    clients.into_iter().for_each(|client| world.assert_complete(client));
    assert_eq!(world.counter("x", Counter::Repaired), 1);
    assert_eq!(
        (world.counter("a", Counter::RepairsServed), world.counter("b", Counter::RepairsServed)),
        (1, 2)
    );
}

#[test]
fn one_keeper_delivers_what_a_dead_source_never_sent() {
    let mut world = World::new(&ring(), 1);
    let y = world.subscribe("y", Start::At(1));
    world.stuck.insert(world.id("s-k1"), (world.log.extent.clone(), false));
    world.live.loss = 1.0;
    world.publish(3, 1000);
    world.kill("s");
    world.kill("s-k2");
    world.run(secs(3));
    world.assert_complete(y);
}

#[test]
fn repair_goes_the_long_way_round_a_liar_and_remembers_it() {
    for liar in [Liar::Withholds, Liar::Denies, Liar::Corrupts(12), Liar::Drips(secs(1)), Liar::Garbles] {
        let mut world = World::new(&ring(), 1);
        world.liars.insert(world.id("r1"), liar);
        (world.live.loss, world.live.hints) = (0.3, true);
        world.run(secs(2));
        let x = world.subscribe("x", Start::Now);
        world.load(100, 1000, secs(30));
        world.run(secs(1));
        world.assert_complete(x);
        let batches = &world.clients[x].batches;
        let slow = batches.iter().filter(|got| got.latency > ms(40)).count();
        let slowest = world.clients[x].slowest(0);
        assert!(slow < batches.len() / 20 && slowest < ms(500), "{liar:?}: {slow} slow, up to {slowest:?}");
    }
}

/// Streams whose repairs come as messages and as frames, on a ring of long links. Returns the slowest delivery.
fn slowest_round_a_wide_ring(liar: Liar, span: Duration) -> Duration {
    slowest_with(8000, false, liar, span).max(slowest_with(48_000, true, liar, span))
}

fn slowest_with(batch_bytes: u32, framed: bool, liar: Liar, span: Duration) -> Duration {
    let mut sample = ring();
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (1000, batch_bytes);
    sample.draft.links.iter_mut().for_each(|link| link.delay_ms = 15.0);
    let mut world = World::new(&sample, 1);
    world.liars.insert(world.id("r1"), liar);
    (world.live.loss, world.live.hints) = (0.3, true);
    world.run(secs(2));
    let x = world.subscribe("x", Start::Now);
    world.run(secs(1));
    world.load(1000, 100, span);
    world.run(secs(10));
    world.assert_complete(x);
    assert_eq!(world.framed > 0, framed);
    world.clients[x].slowest(0)
}

#[test]
fn refusals_round_a_liar_are_not_taken_for_lost_frames() {
    let slowest = slowest_round_a_wide_ring(Liar::Denies, secs(15));
    assert!(slowest < secs(2), "{slowest:?}");
}

#[test]
fn a_liar_that_says_its_frames_were_lost_only_costs_time() {
    slowest_round_a_wide_ring(Liar::Mislays(3), secs(15));
}

#[test]
fn a_sole_uplink_that_lies_within_t_cannot_block_repair() {
    let mut world = World::new(&chain(), 1);
    world.liars.insert(world.id("b"), Liar::Corrupts(4));
    world.liars.insert(world.id("a"), Liar::Corrupts(4));
    world.live.loss = 0.5;
    let x = world.subscribe("x", Start::At(1));
    world.load(50, 48_000, secs(2));
    world.run(secs(1));
    world.assert_complete(x);
    assert_eq!(
        world.accused,
        [("b", "a"), ("x", "b")].map(|(by, liar)| (world.id(by), world.id(liar))).into()
    );
    assert!((1..=8).contains(&world.counter("x", Counter::FalseRepairs)));
}

#[test]
fn a_coded_repair_of_a_small_batch_is_short() {
    let mut world = World::new(&chain(), 1);
    world.liars.insert(world.id("b"), Liar::Corrupts(4));
    world.live.loss = 1.0;
    let x = world.subscribe("x", Start::At(1));
    world.load(100, 100, secs(5));
    world.run(secs(1));
    world.assert_complete(x);
    let bytes = world.sent[&(world.id("b"), Topic::Repair)].1 / 500;
    assert!(bytes < 700, "{bytes} B");
}

#[test]
fn a_sole_uplink_that_lies_above_t_gets_nothing_delivered() {
    let mut world = World::new(&chain(), 1);
    world.liars.insert(world.id("b"), Liar::Corrupts(5));
    world.live.loss = 1.0;
    let x = world.subscribe("x", Start::At(1));
    world.load(5, 1000, secs(16));
    assert!(world.clients[x].batches.is_empty());
    assert_eq!(world.alarms(), ["falling_behind"]);
    world.liars.clear();
    world.run(secs(2));
    world.assert_complete(x);
}

#[test]
fn a_flood_of_requests_gets_its_quota_and_slows_nobody() {
    let mut world = World::new(&chain(), 1);
    (world.live.loss, world.live.hints) = (0.2, true);
    let x = world.subscribe("x", Start::At(1));
    world.load(100, 1000, secs(2));
    let y = world.id("y");
    let link = world.mesh.neighbours(y)[0].link;
    for _ in 0..200 {
        let keys = (1..2000).map(|seq| (seq, u16::MAX)).collect();
        world.send(
            y,
            link,
            Topic::Repair,
            encode(&RepairMessage::Ask { ask: Ask { keys, reminder: false, coded: false }, framed: false }),
        );
        world.load(100, 1000, ms(50));
    }
    world.assert_complete(x);
    assert!(world.clients[x].slowest(0) <= ms(20));
    // Four times the declared rate for ten seconds, and what the live feed lost.
    assert!(world.counter("b", Counter::RepairsServed) < 4000 + 600);
}

#[test]
fn requests_for_what_nobody_has_die_out() {
    let mut world = World::new(&ring().link("r2", "r6").link("r3", "r7"), 1);
    world.liars.insert(world.id("r0"), Liar::Withholds);
    world.input(world.id("x"), Input::Failed(77));
    world.run(secs(4));
    let repairs = |world: &World| {
        world.sent.iter().filter(|(key, _)| key.1 == Topic::Repair).map(|(_, sent)| sent.0).sum()
    };
    let sent: usize = repairs(&world);
    world.run(secs(10));
    assert!(sent < 500 && repairs(&world) == sent, "{sent} messages, then {}", repairs(&world));
}

#[test]
fn a_standby_that_a_receiver_learns_of_late_only_costs_time() {
    let mut world = World::new(&chain().standby("t", &["a"]), 1);
    let known = world.mesh.clone();
    let mut unaware = chain().standby("t", &["a"]);
    unaware.draft.nodes.last_mut().unwrap().key = Sample::key("another").public().to_string();
    world.mesh = unaware.mesh();
    world.start("x");
    world.mesh = known.clone();
    let x = world.subscribe("x", Start::At(1));
    world.live.loss = 1.0;
    world.load(50, 1000, secs(1));
    world.kill("s");
    world.log.writer = world.id("t");
    world.start("t");
    world.load(50, 1000, secs(2));
    assert!(world.clients[x].next <= 51);
    world.input(world.id("x"), Input::Mesh(known));
    world.run(secs(2));
    assert!(world.accused.is_empty());
    world.assert_complete(x);
}

#[test]
fn a_relay_passes_on_no_request_for_what_has_long_expired() {
    let mut world = World::new(&chain(), 1);
    world.load(100, 1000, secs(1));
    world.run(secs(55));
    let (x, b) = (world.id("x"), world.id("b"));
    let ask = Ask { keys: (1..100).map(|seq| (seq, 3000)).collect(), reminder: false, coded: false };
    world.send(
        x,
        world.mesh.neighbours(x)[0].link,
        Topic::Repair,
        encode(&RepairMessage::Ask { ask, framed: false }),
    );
    world.run(secs(1));
    assert!(world.sent.contains_key(&(b, Topic::Repair)), "it says that it lacks them");
    assert!(!world.sent.contains_key(&(world.id("a"), Topic::Repair)));
}
