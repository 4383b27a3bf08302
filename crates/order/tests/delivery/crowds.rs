//! A quick reader catches up over a long link, however little of its receiver's store is left to it.

use rankcast_wire::{
    Counter,
    api::{Request, Start, StreamState},
};

use crate::{
    chain,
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
