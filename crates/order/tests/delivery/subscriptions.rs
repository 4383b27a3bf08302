//! Where subscriptions start, and how they share a receiver.

use rankcast_wire::{
    Counter, Event, Time, Topic,
    api::{Request, Start, StreamState},
};

use crate::{
    chain, ring, small_store,
    world::{Input, World, ms, secs},
};

#[test]
fn each_start_begins_where_it_says() {
    let mut world = World::new(&chain(), 1);
    world.load(10, 100, secs(50));
    let (oldest, next) = (world.log.extent.oldest, world.log.extent.next);
    world.start("x");
    let starts =
        [Start::Oldest, Start::Now, Start::At(300), Start::At(next), Start::At(next + 1), Start::At(0)];
    let clients = starts.map(|from| world.subscribe("x", from));
    world.run(ms(100));
    let begins = clients.map(|client| world.clients[client].begin);
    assert!((oldest..=world.log.extent.oldest).contains(&begins[0].unwrap()) && oldest > 1);
    assert_eq!(begins[1..], [Some(next), Some(300), Some(next), None, None]);
    assert!(world.clients[clients[4]].failed.as_ref().unwrap().contains("beyond the head"));
    assert!(world.clients[clients[5]].failed.is_some());
    world.load(10, 100, secs(2));
    clients[..4].iter().for_each(|&client| world.assert_complete(client));
}

#[test]
fn keepers_that_lack_the_last_commits_leave_a_position_to_the_writer() {
    let mut world = World::new(&chain(), 1);
    world.load(100, 100, secs(1));
    for keeper in ["s-k2", "s-k3"] {
        world.stuck.insert(world.id(keeper), (world.log.extent.clone(), true));
    }
    world.publish(3, 100);
    world.run(ms(100));
    let next = world.log.extent.next;
    ["s", "s-k1", "s-k2", "s-k3", "a", "b", "x", "y"].iter().for_each(|name| world.kill(name));
    ["s-k2", "s-k3", "a", "b", "x"].into_iter().for_each(|name| world.start(name));
    let [given, wrong, now] =
        [Start::At(next), Start::At(next + 1), Start::Now].map(|from| world.subscribe("x", from));
    world.run(secs(10));
    assert_eq!(world.clients[now].begin, Some(next - 3));
    assert_eq!(world.clients[given].failed, None);

    world.stuck.clear();
    world.start("s");
    world.run(secs(3));
    assert_eq!(world.clients[given].begin, Some(next));
    assert!(world.clients[wrong].failed.as_ref().unwrap().contains("beyond the head"));
    world.load(10, 100, secs(2));
    world.assert_complete(given);
}

#[test]
fn a_writer_refuses_no_position_that_only_a_dead_keeper_has_the_mark_for() {
    let mut world = World::new(&chain(), 1);
    world.load(100, 100, secs(1));
    for name in ["s", "s-k2", "s-k3"] {
        world.stuck.insert(world.id(name), (world.log.extent.clone(), true));
    }
    ["s-k1", "a", "b", "x", "y"].iter().for_each(|name| world.kill(name));
    world.publish(3, 100);
    world.run(ms(100));
    ["a", "b", "x"].into_iter().for_each(|name| world.start(name));
    let next = world.log.extent.next;
    let [given, wrong] = [next, next + 1].map(|seq| world.subscribe("x", Start::At(seq)));
    world.run(secs(10));
    assert_eq!(world.clients[given].failed, None);
    assert!(world.clients[wrong].failed.as_ref().unwrap().contains("beyond the head"));

    world.stuck.clear();
    world.load(10, 100, secs(2));
    assert_eq!(world.clients[given].begin, Some(next));
    world.assert_complete(given);
}

#[test]
fn oldest_does_not_wait_for_a_majority_while_batches_expire() {
    let mut world = World::new(&chain(), 1);
    world.load(100, 100, secs(1));
    world.stuck.insert(world.id("s-k2"), (world.log.extent.clone(), false));
    ["s", "s-k3"].iter().for_each(|name| world.kill(name));
    world.run(secs(3));
    let [oldest, now] = [Start::Oldest, Start::Now].map(|from| world.subscribe("x", from));
    world.run(secs(8));
    assert_eq!([oldest, now].map(|client| world.clients[client].begin), [Some(1), None]);
    world.assert_complete(oldest);
}

#[test]
fn oldest_does_not_begin_on_an_old_heartbeat_as_its_link_comes_up() {
    let mut world = World::new(&chain(), 1);
    world.load(10, 100, secs(1));
    ["a--b", "b--x"].iter().for_each(|link| world.set_cut(link, true));
    world.kill("x");
    world.load(10, 100, secs(55));
    world.start("x");
    let client = world.subscribe("x", Start::Oldest);
    world.run(secs(5));
    world.set_cut("b--x", false);
    world.run(ms(500));
    world.set_cut("a--b", false);
    world.run(secs(5));
    assert!(world.clients[client].begin > Some(100), "{:?}", world.clients[client].begin);
}

#[test]
fn a_stale_keeper_alone_starts_and_fails_nothing() {
    subscribe_beside_a_stale_keeper(&["y"], None);
}

#[test]
fn a_heartbeat_that_another_receiver_has_kept_starts_a_position_and_not_now() {
    subscribe_beside_a_stale_keeper(&[], Some(90));
}

/// `early` is where a subscription to position 90 begins while only the stale keeper runs.
fn subscribe_beside_a_stale_keeper(also_killed: &[&str], early: Option<u64>) {
    let mut world = World::new(&chain(), 1);
    world.stuck.insert(world.id("s-k1"), (world.log.extent.clone(), true));
    world.load(100, 100, secs(1));
    ["s", "s-k2", "s-k3", "a", "b", "x"].iter().chain(also_killed).for_each(|name| world.kill(name));
    ["s-k1", "a", "b", "x"].into_iter().for_each(|name| world.start(name));
    let clients = [Start::Now, Start::At(90)].map(|from| world.subscribe("x", from));
    world.run(secs(10));
    assert_eq!(clients.map(|client| world.clients[client].begin), [None, early]);
    assert!(clients.iter().all(|&client| world.clients[client].failed.is_none()));
    world.start("s-k3");
    world.run(secs(3));
    assert_eq!(clients.map(|client| world.clients[client].begin), [Some(101), Some(90)]);
    assert_eq!(world.clients[clients[1]].state(), StreamState::Silent);
    // With no clock to tie, nothing can be shown to be fresh.
    assert!(world.clients[clients[1]].batches.iter().all(|got| got.age.is_none() && got.stale));
    world.assert_complete(clients[1]);
}

#[test]
fn a_stalled_subscription_stalls_nobody_and_is_fed_again_from_the_log() {
    let mut world = World::new(&small_store(chain()), 1);
    let (stalled, reading) = (world.subscribe("x", Start::At(1)), world.subscribe("x", Start::At(1)));
    world.clients[stalled].reads = false;
    // 96 MB, which is twice what a stream may hold.
    world.load(200, 48_000, secs(10));
    world.assert_complete(reading);
    assert_eq!((world.clients[stalled].next, world.clients[stalled].state()), (65, StreamState::Behind));
    assert_eq!(world.receiver("x").status(Time(0)).lag, 2000 - 64);
    assert!(!world.sent.contains_key(&(world.id("x"), Topic::Repair)));
    world.resume(stalled);
    world.load(200, 48_000, secs(6));
    world.assert_complete(stalled);
    assert_eq!(world.clients[reading].slowest(0), ms(5));
    assert!(
        world.counter("b", Counter::RepairsServed) >= 2000 - 64 - (48 << 20) / 48_000,
        "it held more than its budget"
    );
    assert_eq!(world.counter("x", Counter::Repaired), 0, "the live feed brought each batch first");
    assert_eq!(world.alarms(), [""; 0]);
}

#[test]
fn an_expiry_is_reported_though_the_receiver_once_held_the_batches() {
    let mut world = World::new(&small_store(chain()), 1);
    let stalled = world.subscribe("x", Start::At(1));
    world.clients[stalled].reads = false;
    world.load(200, 48_000, secs(10));
    world.run(secs(60));
    world.resume(stalled);
    world.run(secs(5));
    let missed: u64 = world.clients[stalled].gaps.iter().map(|(gap, _)| gap.end - gap.start).sum();
    assert!(missed > 0);
    assert_eq!(world.counter("x", Counter::Expired), missed);
}

#[test]
fn an_ended_subscription_fetches_no_more() {
    let mut world = World::new(&chain(), 1);
    world.load(1000, 100, secs(5));
    let x = world.subscribe("x", Start::At(1));
    world.run(ms(50));
    world.input(world.id("x"), Input::Request(Request::Unsubscribe { ticket: x as u64 }));
    let (sent, next) = (world.sent[&(world.id("x"), Topic::Repair)], world.clients[x].next);
    world.run(secs(5));
    assert_eq!((world.sent[&(world.id("x"), Topic::Repair)], world.clients[x].next), (sent, next));
}

#[test]
fn a_subscription_that_stalls_past_expiry_asks_for_nothing_that_is_gone() {
    let mut world = World::new(&ring(), 1);
    let (stalled, reading) = (world.subscribe("x", Start::At(1)), world.subscribe("x", Start::At(1)));
    world.clients[stalled].reads = false;
    world.load(100, 48_000, secs(15));
    world.run(secs(45));
    // It reads on until batches that have left memory, and have long expired, are within its reach.
    world.input(world.id("x"), Input::Request(Request::Credit { ticket: stalled as u64, credit: 700 }));
    world.run(secs(5));
    let asked = |world: &World| world.sent.get(&(world.id("x"), Topic::Repair)).copied();
    let before = asked(&world);
    world.run(secs(5));
    assert_eq!(asked(&world), before);

    (world.live.loss, world.live.hints) = (0.5, true);
    world.load(100, 48_000, secs(1));
    world.run(ms(100));
    world.assert_complete(reading);
}

#[test]
fn asking_for_batches_that_have_expired_is_no_loss_at_the_receiver() {
    for (restarts, history) in [(false, 0), (true, 0)] {
        let mut world = World::new(&chain(), 1);
        world.load(10, 100, secs(60));
        if restarts {
            world.start("x");
            world.run(secs(2));
        }
        let client = world.subscribe("x", Start::After { next: 5, history });
        world.run(secs(2));
        assert!(
            !world.clients[client].gaps.is_empty() && world.clients[client].next == world.log.extent.next
        );
        assert_eq!(world.counter("x", Counter::Expired), 0);
        assert!(!world.events.iter().any(|(_, event)| matches!(event, Event::Expired { .. })));
    }
}

#[test]
fn what_expired_while_a_subscriber_was_away_is_a_loss_once_it_resumes() {
    let mut world = World::new(&chain(), 1);
    world.load(10, 100, secs(60));
    let client = world.subscribe("x", Start::After { next: 5, history: 7 });
    world.run(secs(2));
    let missed: u64 = world.clients[client].gaps.iter().map(|(gap, _)| gap.end - gap.start).sum();
    assert!(missed > 100);
    assert_eq!(world.counter("x", Counter::Expired), missed);
}

#[test]
fn what_expired_while_a_receiver_was_down_is_its_loss_once_a_subscriber_resumes() {
    let mut world = World::new(&chain(), 1);
    world.kill("x");
    world.load(10, 100, secs(60));
    world.run(secs(1));
    world.start("x");
    world.run(secs(2));
    let client = world.subscribe("x", Start::After { next: 5, history: 7 });
    world.run(secs(2));
    let missed: u64 = world.clients[client].gaps.iter().map(|(gap, _)| gap.end - gap.start).sum();
    assert!(missed > 100);
    assert_eq!(world.counter("x", Counter::Expired), missed);
}
