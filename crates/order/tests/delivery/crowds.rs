//! A quick reader catches up, beside slow ones and with a small store.

use std::time::Duration;

use rankcast_topology::draft::Capacity;
use rankcast_wire::{
    Counter,
    api::{Request, Start, StreamState},
};

use crate::{
    chain,
    log::{KEEP, RETENTION},
    world::{Input, World, ms},
};

/// `x` is 300 ms from its relay, and its store holds 330 of the declared batches.
fn far_and_small(rate: u32) -> World {
    let mut sample = chain();
    sample.draft.streams[0].rate = rate;
    sample.draft.links.iter_mut().find(|link| link.name == "b--x").unwrap().delay_ms = 300.0;
    sample.draft.nodes.iter_mut().find(|node| node.name == "x").unwrap().store_mb = Some(16);
    World::new(&sample, 1)
}

fn set_cut(world: &mut World, cut: bool) {
    world.set_cut("b--x", cut);
    world.live.cut = [world.id("x")].into_iter().filter(|_| cut).collect();
}

/// Runs for `tenths` of a second, in each of which the `slow` clients take `pace` batches.
fn load(world: &mut World, (rate, len): (u32, usize), tenths: u32, slow: &[usize], pace: u32) {
    for _ in 0..tenths {
        world.load(rate, len, ms(100));
        for &client in slow.iter().filter(|_| pace > 0) {
            let credit = Request::Credit { ticket: client as u64, credit: pace };
            world.input(world.id("x"), Input::Request(credit));
        }
    }
}

fn slow_client(world: &mut World) -> usize {
    let client = world.subscribe("x", Start::At(world.log.extent.next));
    world.clients[client].reads = false;
    client
}

/// Cuts `x` off for 10 s, beside `others` that take `pace` batches in each 0.1 s. `drops` puts repairs out of order.
fn catches_up(traffic: (u32, usize), others: usize, pace: u32, drops: f64) {
    let world = &mut far_and_small(traffic.0);
    let (quick, mut slow) = (world.subscribe("x", Start::At(1)), Vec::new());
    load(world, traffic, 20, &slow, pace);
    for _ in 0..others {
        slow.push(slow_client(world));
        load(world, traffic, 3, &slow, pace);
    }
    for (cut, tenths) in [(false, 30), (true, 100), (false, 600)] {
        set_cut(world, cut);
        load(world, traffic, tenths, &slow, pace);
        world.drops = drops;
    }
    let (quick, head) = (&world.clients[quick], world.log.extent.next);
    let lag = (head - quick.next) as f64 / f64::from(traffic.0);
    assert!(quick.gaps.is_empty() && lag < 5.0, "it lags by {lag} s, and lost {:?}", quick.gaps);
}

#[test]
fn stalled_subscribers_do_not_keep_it_behind() {
    catches_up((100, 48_000), 12, 0, 0.0);
}

#[test]
fn nor_do_slow_ones() {
    catches_up((100, 48_000), 12, 1, 0.0);
}

#[test]
fn nor_when_repairs_come_out_of_order() {
    catches_up((100, 48_000), 10, 0, 0.002);
}

#[test]
fn nor_does_a_store_that_holds_less_than_a_round_trip_of_declared_batches() {
    catches_up((1000, 100), 0, 0, 0.0);
}

#[test]
fn what_does_not_fit_is_not_fetched_again_and_again_for_a_reader_that_slows_down() {
    let world = &mut far_and_small(600);
    let reader = world.subscribe("x", Start::At(1));
    for (cut, tenths) in [(false, 20), (true, 50), (false, 30)] {
        set_cut(world, cut);
        load(world, (600, 48_000), tenths, &[], 0);
    }
    assert_eq!(world.clients[reader].state(), StreamState::Behind);
    world.clients[reader].reads = false;
    // It never pauses for long enough to count as sated.
    let mut read = |batches| {
        for _ in 0..batches {
            world.input(world.id("x"), Input::Request(Request::Credit { ticket: reader as u64, credit: 1 }));
            world.run(ms(20));
        }
        world.counter("x", Counter::Evicted)
    };
    let (before, after) = (read(250), read(500));
    assert!(after - before < 50, "{} were evicted while it read 500", after - before);
}

const TRAFFIC: (u32, usize) = (50, 14_400);

/// The live feed takes most of the link to `x`.
fn nearly_full(mbit: f64, keep: Duration) -> World {
    let mut sample = chain();
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (TRAFFIC.0, TRAFFIC.1 as u32);
    let link = sample.draft.links.iter_mut().find(|link| link.name == "b--x").unwrap();
    link.capacity_mbit = Some(Capacity::Both(mbit));
    sample.draft.streams[0].keep_s = Some(keep.as_secs() as u32);
    let mut world = World::new(&sample, 1);
    world.log.keep = keep;
    world.live.share = 0.8;
    world
}

/// How many batches a reader loses that returns after 26 s, on a link that the live feed nearly fills. Another, which
/// is ahead of it, takes `pace` of the stream's 5 batches in each 0.1 s.
fn lost_behind(pace: u32, keep: Duration) -> u64 {
    let world = &mut nearly_full(12.0, keep);
    load(world, TRAFFIC, 160, &[], 0);
    let ahead = [slow_client(world)];
    load(world, TRAFFIC, 100, &ahead, pace);
    let returning = world.subscribe("x", Start::At(1));
    load(world, TRAFFIC, 900, &ahead, pace);
    let returning = &world.clients[returning];
    assert_eq!(returning.state(), StreamState::Live);
    returning.gaps.iter().map(|(seqs, _)| seqs.end - seqs.start).sum()
}

#[test]
fn a_slow_subscriber_that_is_ahead_keeps_no_live_feed_on_a_link_that_a_returning_one_needs() {
    assert_eq!([0, 1, 3].map(|pace| lost_behind(pace, RETENTION)), [0; 3], "the returning one loses batches");
}

#[test]
fn a_current_subscriber_keeps_no_live_feed_on_a_link_that_a_returning_one_needs() {
    assert_eq!(lost_behind(5, RETENTION), 0);
}

#[test]
fn a_returning_subscriber_loses_nothing_beside_one_that_is_ahead_while_the_log_keeps_its_batches() {
    assert_eq!([0, 1, 3, 5].map(|pace| lost_behind(pace, KEEP)), [0; 4]);
}

/// By how many seconds a live reader lags a minute after 10 s of a `cut`, or else of its own pause. Meanwhile another
/// client may keep reading the oldest hundred batches.
fn lag_after(cut: bool, polled: bool) -> u64 {
    let world = &mut nearly_full(10.0, RETENTION);
    let live = world.subscribe("x", Start::At(1));
    load(world, TRAFFIC, 400, &[], 0);
    let mut poller = polled.then(|| world.subscribe("x", Start::Oldest));
    for tenth in 0..750 {
        if let Some(done) = poller.filter(|&it| world.clients[it].batches.len() >= 100) {
            world.input(world.id("x"), Input::Request(Request::Unsubscribe { ticket: done as u64 }));
            poller = Some(world.subscribe("x", Start::Oldest));
        }
        match tenth {
            50 | 150 if cut => set_cut(world, tenth == 50),
            50 => world.clients[live].reads = false,
            150 => world.resume(live),
            _ => {}
        }
        load(world, TRAFFIC, 1, &[], 0);
    }
    (world.log.extent.next - world.clients[live].next) / u64::from(TRAFFIC.0)
}

#[test]
fn a_live_reader_that_has_paused_is_current_again_beside_one_that_keeps_replaying() {
    assert_eq!(lag_after(false, true), 0);
}

#[test]
fn a_live_reader_that_was_cut_off_is_current_again_beside_one_that_keeps_replaying() {
    assert_eq!(lag_after(true, false), 0);
    assert_eq!(lag_after(true, true), 0);
}

/// A reader returns after `away` seconds, beside a current one. Returns the batches that it has lost after `seconds` more, and the
/// longest that the current reader's took in all and in the last minute.
fn return_after_minutes(
    mbit: f64,
    valid_for_ms: Option<u32>,
    timely: bool,
    [away, seconds]: [u32; 2],
) -> (u64, [Duration; 2]) {
    let world = &mut nearly_full(mbit, KEEP);
    world.log.valid_for_ms = valid_for_ms;
    let current = world.subscribe_as("x", Start::At(1), timely);
    load(world, TRAFFIC, 10 * away, &[], 0);
    let returning = world.subscribe("x", Start::At(1));
    load(world, TRAFFIC, 10 * seconds, &[], 0);
    let (current, gaps) = (&world.clients[current], world.clients[returning].gaps.iter());
    assert!(current.gaps.is_empty() && !current.batches.iter().any(|got| got.stale));
    let slowest = [0, current.batches.len() - 60 * TRAFFIC.0 as usize].map(|skip| current.slowest(skip));
    (gaps.map(|(seqs, _)| seqs.end - seqs.start).sum(), slowest)
}

#[test]
fn a_subscriber_that_returns_after_minutes_loses_nothing_on_a_nearly_full_link_and_a_current_one_stays_fresh()
{
    for (valid_for_ms, timely) in [(None, false), (Some(10_000), false), (Some(1000), false), (None, true)] {
        let (lost, [slowest, lately]) = return_after_minutes(12.0, valid_for_ms, timely, [300, 650]);
        assert!(lost == 0 && slowest < ms(300) && lately == ms(5), "{lost} lost, {slowest:?}, {lately:?}");
    }
}

#[test]
fn a_returning_subscriber_that_is_far_from_expiry_delays_no_batch() {
    for (valid_for_ms, timely) in [(Some(1000), false), (None, true)] {
        assert_eq!(return_after_minutes(12.0, valid_for_ms, timely, [200, 60]).1, [ms(5); 2]);
    }
}

/// With 500 B of headers each, the link carries 83.9 batches a second, and the current subscriber takes 50. So 20,340 of the
/// missing 27,000 fit in the 600 s until the last expires.
#[test]
fn a_link_that_cannot_carry_both_subscribers_costs_only_what_does_not_fit_and_then_has_its_feed_again() {
    for valid_for_ms in [None, Some(1000)] {
        let (lost, [_, lately]) = return_after_minutes(10.0, valid_for_ms, false, [540, 680]);
        assert!((1..=6660).contains(&lost) && lately == ms(5), "{lost} lost, {lately:?}");
    }
}
