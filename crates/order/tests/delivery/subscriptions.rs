//! Where subscriptions start, and how they share a receiver.

use std::{ops::Range, time::Duration};

use rankcast_topology::{Format, Sample};
use rankcast_wire::{
    Counter, Time, Topic,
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
fn nor_does_a_writer_refuse_one_that_only_a_dead_keeper_has_the_mark_for() {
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
fn nor_does_it_begin_on_an_old_heartbeat_as_its_link_comes_up() {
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
fn a_position_that_only_later_batches_reach_is_refused() {
    for loss in [0.0, 1.0] {
        let mut world = World::new(&chain(), 1);
        world.load(100, 100, secs(1));
        world.run(secs(1));
        world.live.loss = loss;
        world.kill("s");
        world.run(secs(5));
        let wrong = world.subscribe("x", Start::At(world.log.extent.next + 10));
        world.run(secs(6));
        world.start("s");
        (0..6).for_each(|_| world.publish(5, 100));
        world.run(secs(3));
        assert_eq!(world.clients[wrong].begin, None);
        assert!(world.clients[wrong].failed.as_ref().unwrap().contains("beyond the head"));
    }
}

/// Gives a position in a halt, at whose start these nodes restart. Batches that are older then pass it.
fn is_refused_after_a_halt(sample: &Sample, restarted: &[&str], beyond: u64) -> bool {
    let mut world = World::new(sample, 1);
    world.load(100, 100, secs(1));
    world.run(secs(1));
    world.halted = true;
    restarted.iter().for_each(|name| world.start(name));
    world.run(secs(1));
    let made = world.now;
    world.run(secs(4));
    let client = world.subscribe("x", Start::At(world.log.extent.next + beyond));
    world.run(secs(6));
    world.halted = false;
    world.input(world.id("s"), Input::Tick);
    (0..6).for_each(|_| world.publish_dated(5, 100, made, made));
    world.run(secs(5));
    let client = &world.clients[client];
    assert_ne!(
        client.begin.is_some(),
        client.failed.as_ref().is_some_and(|it| it.contains("beyond the head"))
    );
    client.begin.is_none()
}

#[test]
fn so_is_one_that_is_passed_by_batches_which_waited_through_a_halt() {
    for format in [Format::Three, Format::NEWEST] {
        let mut sample = chain();
        sample.draft.format = Some(format);
        for restarted in [&[][..], &["s"], &["s", "s-k1", "s-k2", "s-k3"], &["s", "x"]] {
            let refused = [0, 1, 10].map(|beyond| is_refused_after_a_halt(&sample, restarted, beyond));
            assert_eq!(refused, [false, true, true], "{restarted:?}");
        }
    }
}

/// Gives a position at a receiver that is cut off, while batches are committed that were made `waited` before.
fn is_refused_after_a_cut(beyond: u64, waited: Duration) -> bool {
    let mut world = World::new(&chain(), 1);
    world.run(secs(5));
    let x = world.id("x");
    let link = world.mesh.links[&world.mesh.neighbours(x)[0].link].name.clone();
    world.set_cut(&link, true);
    world.live.cut.insert(x);
    world.load(100, 100, secs(1));
    let client = world.subscribe("x", Start::At(world.log.extent.next + beyond));
    world.run(secs(1));
    let made = world.now - waited;
    world.publish_dated(15, 100, made, made);
    world.run(secs(5));
    world.set_cut(&link, false);
    world.run(secs(5));
    let client = &world.clients[client];
    assert_ne!(client.begin.is_some(), client.failed.is_some());
    client.begin.is_none()
}

#[test]
fn so_is_one_that_later_batches_pass_while_its_receiver_is_cut_off() {
    assert_eq!([0, 1, 10].map(|beyond| is_refused_after_a_cut(beyond, ms(0))), [false, true, true]);
}

#[test]
fn and_if_those_had_waited_for_a_source_that_pushed_back() {
    assert_eq!([0, 1, 10].map(|beyond| is_refused_after_a_cut(beyond, secs(2))), [false, true, true]);
}

/// Gives positions at a receiver that is cut off, while a queue of old batches is worked off at 20 a second. `meanwhile`
/// follows once the log has passed them all.
fn refused_behind_a_queue<const N: usize>(beyond: [i64; N], meanwhile: fn(&mut World)) -> [bool; N] {
    let mut world = World::new(&chain(), 1);
    world.run(secs(5));
    let (x, made) = (world.id("x"), world.now);
    let work_off = |world: &mut World, batches| {
        for _ in 0..batches {
            world.publish_dated(1, 100, made, made);
            world.run(ms(50));
        }
    };
    world.set_cut("b--x", true);
    world.live.cut.insert(x);
    work_off(&mut world, 40);
    let next = world.log.extent.next;
    let clients = beyond.map(|beyond| world.subscribe("x", Start::At(next.strict_add_signed(beyond))));
    work_off(&mut world, 400);
    meanwhile(&mut world);
    world.set_cut("b--x", false);
    world.run(secs(2));
    clients.map(|client| {
        let client = &world.clients[client];
        assert_ne!(client.begin.is_some(), client.failed.is_some());
        client.begin.is_none()
    })
}

#[test]
fn however_long_the_cut_and_however_many_ask_at_once() {
    let refused = refused_behind_a_queue([300, -30, 6, 0, 60, -1, 6], |_| ());
    assert_eq!(refused, [true, false, true, false, true, false, true]);
}

/// Gives a position for each of `places`, counted from the head, at a far receiver that is cut off while a queue is worked off.
/// Returns which have begun, so long after the cut.
fn begun_in_a_crowd(places: Range<i64>, after: Duration) -> Vec<bool> {
    let mut sample = chain();
    sample.draft.links.iter_mut().find(|link| link.name == "b--x").unwrap().delay_ms = 150.0;
    let mut world = World::new(&sample, 1);
    world.run(secs(5));
    let made = world.now;
    world.set_cut("b--x", true);
    world.live.cut.insert(world.id("x"));
    world.load(10, 100, secs(4));
    let next = world.log.extent.next;
    let clients =
        Vec::from_iter(places.map(|place| world.subscribe("x", Start::At(next.strict_add_signed(place)))));
    world.run(secs(1));
    for _ in 0..40 {
        world.publish_dated(1, 100, made, made);
        world.run(ms(200));
    }
    world.set_cut("b--x", false);
    world.run(after);
    clients.iter().map(|&client| world.clients[client].begin.is_some()).collect()
}

#[test]
fn good_positions_do_not_wait_for_each_other() {
    assert_eq!(begun_in_a_crowd(-29..1, ms(1500)), [true; 30]);
}

#[test]
fn nor_is_a_wrong_one_taken_for_having_waited() {
    assert_eq!(begun_in_a_crowd(-29..31, secs(20)), [[true; 30], [false; 30]].concat());
}

#[test]
fn nor_do_those_from_a_cut_wait_for_as_long_as_newer_ones_come() {
    for gap in [ms(80), ms(160), ms(340)] {
        let mut sample = chain();
        sample.draft.links.iter_mut().find(|link| link.name == "b--x").unwrap().delay_ms = 200.0;
        let mut world = World::new(&sample, 1);
        world.live.cut.insert(world.id("x"));
        world.load(50, 100, secs(5));
        let (start, mut clients) = (world.now, Vec::new());
        while world.now < start + secs(15) {
            world.set_cut("b--x", world.now < start + secs(2));
            clients.push((world.now, world.subscribe("x", Start::At(world.log.extent.next))));
            world.load(50, 100, gap);
            let waiting = clients.iter().find(|&&(_, client)| world.clients[client].begin.is_none());
            assert!(waiting.is_none_or(|&(made, _)| world.now < made + secs(5)), "{gap:?}: {waiting:?}");
        }
    }
}

/// Only the writer's memory holds when each batch was committed, so the receiver hears the same as for a good position.
#[test]
#[should_panic(expected = "known bug: a position beyond the head is taken")]
fn or_if_the_writer_has_changed_since() {
    let refused = refused_behind_a_queue([60], |world| {
        world.start("s");
        world.run(secs(3));
    });
    assert!(refused[0], "known bug: a position beyond the head is taken");
}

#[test]
#[should_panic(expected = "known bug: a position beyond the head is taken")]
fn or_if_it_is_dead() {
    let refused = refused_behind_a_queue([60], |world| world.kill("s"));
    assert!(refused[0], "known bug: a position beyond the head is taken");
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
