//! Stops of several machines at once, and stops that nothing on the way shows.

use std::time::Duration;

use rankcast_wire::{Age, api::Start};

use crate::{
    chain,
    liar::Liar,
    world::{World, ms, secs},
};

const MACHINES: [&str; 5] = ["s", "s-k1", "s-k2", "s-k3", "x"];

/// Stops machines together, while a publisher goes on by its last reading. Returns each batch's age at `x` 2 s later, with
/// its true age: first as it leaves a slow reader's queue, and then for a new subscription. A `late` `x` starts only then.
fn ages_after(stopped: &[&str], span: Duration, late: bool) -> Vec<(Option<Duration>, Duration)> {
    let mut world = World::new(&chain(), 1);
    let slow = world.subscribe("x", Start::At(1));
    world.load(10, 100, ms(3300));
    let (made, stamp) = (world.now + span / 2, world.reading().unwrap() + span.mul_f64(0.499));
    world.clients[slow].excused_until = Duration::MAX;
    stopped.iter().for_each(|node| world.stop(node, span));
    world.run(span);
    world.publish_stamped(1, 100, made, stamp);
    world.run(secs(2));
    let known = |(age, truth)| (if let Age::AtMost(age) = age { Some(age) } else { None }, truth);
    let waiting = (1..world.log.extent.next).map(|seq| known(world.age_at_hand_over(slow, seq)));
    let mut ages = Vec::from_iter(waiting.filter(|_| !late));
    if late {
        world.start("x");
    }
    let x = world.subscribe("x", Start::At(1));
    world.clients[x].excused_until = Duration::MAX;
    world.run(secs(3));
    world.assert_complete(x);
    ages.extend(world.clients[x].batches.iter().map(|got| (got.age, got.latency)));
    ages
}

#[test]
fn no_age_is_too_low_after_a_stop_of_any_machines_while_one_of_the_log_or_the_receiver_runs_on() {
    for late in [false, true] {
        for (subset, span) in (0..32).flat_map(|subset| [ms(300), secs(5)].map(|span| (subset, span))) {
            let stopped = Vec::from_iter((0..5).filter(|at| subset >> at & 1 == 1).map(|at| MACHINES[at]));
            let keepers = stopped.iter().filter(|name| name.starts_with("s-k")).count();
            let with_source = if stopped.contains(&"s") { keepers } else { 0 };
            if with_source == 3 && (late || stopped.contains(&"x")) {
                continue;
            }
            for (age, truth) in ages_after(&stopped, span, late) {
                let case = format!("{age:?} for {truth:?}, after {span:?} of {stopped:?}");
                assert!(age.is_none_or(|age| age >= truth.mul_f64(0.9995)), "{case}");
                // A head needs only two keepers, so a receiver may see the clock lose time before the third mends it.
                // One that starts later needs the word of two machines that ran on.
                let is_vouched =
                    if late { keepers + usize::from(stopped.contains(&"s")) <= 2 } else { with_source < 2 };
                assert!(age.is_some() || !is_vouched, "{case}");
            }
        }
    }
}

/// Every node then gets the same inputs, at the same times on its clock, as if nothing had stopped.
#[test]
fn a_stop_of_every_clock_that_spans_a_batchs_life_is_left_out_of_its_age() {
    for (stopped, late) in [(&MACHINES[..], false), (&MACHINES[..4], true)] {
        let (age, truth) = ages_after(stopped, secs(5), late)[0];
        assert!((age.unwrap() + secs(5)).abs_diff(truth) < ms(100));
    }
}

/// The receiver stops, and wakes to `trouble`. Returns what a batch that waits for its reader is taken for `later`.
fn waiting_after(stop: Duration, later: Duration, trouble: impl FnOnce(&mut World)) -> (Age, Duration) {
    let mut world = World::new(&chain(), 1);
    let x = world.subscribe("x", Start::At(1));
    world.load(50, 100, secs(3));
    world.stop("x", stop);
    trouble(&mut world);
    world.run(stop + later);
    world.age_at_hand_over(x, 1)
}

#[test]
fn a_batch_that_waits_ages_by_a_stop_of_the_receiver_that_a_relay_hides_behind_a_delay() {
    for delay in [Duration::ZERO, ms(400)] {
        let delays = |world: &mut World| _ = world.liars.insert(world.id("b"), Liar::Delays(delay));
        for later in (2000..4000).step_by(50).map(ms) {
            match waiting_after(ms(400), later, delays) {
                (Age::AtMost(age), truth) => assert!(age >= truth.mul_f64(0.9995), "{age:?} for {truth:?}"),
                // The first slow answer counts as lost, so the batch waits for the second.
                (age, _) => assert!(
                    age == Age::Awaited && !delay.is_zero() && later < secs(3),
                    "{age:?} at {later:?}"
                ),
            }
        }
    }
}

#[test]
fn a_batch_that_waits_has_no_age_while_its_receiver_is_cut_off_after_a_stop() {
    assert_eq!(waiting_after(secs(2), secs(2), |world| world.set_cut("b--x", true)).0, Age::Awaited);
}

#[test]
fn a_wall_clock_that_is_set_right_after_a_stop_ends_the_ties_at_once() {
    let mut world = World::new(&chain(), 1);
    let x = world.subscribe("x", Start::At(1));
    world.load(50, 100, secs(3));
    world.stop("x", secs(5));
    world.run(secs(5) - ms(1));
    world.step_wall("x", secs(5));
    world.run(ms(1));
    assert_eq!(world.age_at_hand_over(x, 1).0, Age::Awaited);
    world.run(ms(50));
    assert!(matches!(world.age_at_hand_over(x, 1), (Age::AtMost(age), truth) if age >= truth));
}
