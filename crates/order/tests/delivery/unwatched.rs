//! Stops that only machines which have since booted, or stopped too, could have seen. An age must count such a stop, or
//! be unknown.

use std::time::Duration;

use rand::RngExt;
use rankcast_wire::api::Start;

use crate::{
    chain,
    liar::Liar,
    world::{World, ms, secs},
};

const KEEPERS: [&str; 3] = ["s-k1", "s-k2", "s-k3"];

/// Reads every batch at `x`.
fn assert_no_age_is_too_low(world: &mut World) {
    let x = world.subscribe("x", Start::At(1));
    world.clients[x].excused_until = Duration::MAX;
    world.run(secs(4));
    world.assert_complete(x);
    for got in &world.clients[x].batches {
        let holds = got.age.is_none_or(|age| age >= got.latency.mul_f64(0.9995));
        assert!(holds, "an age is too low: {:?} for {:?}", got.age, got.latency);
    }
}

/// Stops each group of machines in turn, while others are dead. The dead then boot, and so does `x`.
fn stop_beside_the_dead(stops: &[(&[&str], Duration)], dead: &[&str]) {
    stop_beside_the_dead_and(stops, dead, |_| {});
}

/// The same, with something that happens `before_x` starts.
fn stop_beside_the_dead_and(stops: &[(&[&str], Duration)], dead: &[&str], before_x: impl FnOnce(&mut World)) {
    let mut world = World::new(&chain(), 1);
    ["x", "y"].iter().for_each(|receiver| world.kill(receiver));
    world.load(50, 100, secs(3));
    dead.iter().for_each(|keeper| world.kill(keeper));
    for &(stopped, span) in stops {
        stopped.iter().for_each(|node| world.stop(node, span));
        world.run(span);
    }
    dead.iter().for_each(|keeper| world.start(keeper));
    world.run(secs(3));
    before_x(&mut world);
    world.start("x");
    assert_no_age_is_too_low(&mut world);
}

#[test]
fn a_stop_of_the_source_counts_if_one_keeper_runs_on_and_another_boots() {
    stop_beside_the_dead(&[(&["s", "s-k1"], ms(800))], &["s-k3"]);
}

#[test]
fn a_stop_of_the_source_counts_although_all_keepers_boot_meanwhile() {
    stop_beside_the_dead(&[(&["s"], secs(2))], &KEEPERS);
}

#[test]
fn stops_of_the_source_and_its_only_keeper_count_if_one_follows_the_other_and_the_dead_boot() {
    for (keepers, sources) in [(3, 2), (2, 2), (1, 3)] {
        stop_beside_the_dead(&[(&["s-k1"], secs(keepers)), (&["s"], secs(sources))], &KEEPERS[1..]);
    }
}

/// No running clock has seen this stop. Until the wall clocks are set, every node has the inputs of a run without one.
#[test]
fn a_stop_of_the_source_with_all_running_keepers_counts_once_their_wall_clocks_are_set_right() {
    for (stopped, span, dead) in
        [(&["s", "s-k1", "s-k2"][..], ms(800), &KEEPERS[2..]), (&["s", "s-k1"], secs(2), &KEEPERS[1..])]
    {
        stop_beside_the_dead_and(&[(stopped, span)], dead, |world| {
            stopped.iter().for_each(|node| world.step_wall(node, span));
            world.run(ms(100));
        });
    }
}

#[test]
fn a_stop_of_all_keepers_that_a_relay_hides_counts_across_a_boot_of_the_source() {
    let mut world = World::new(&chain(), 1);
    world.liars.insert(world.id("b"), Liar::Delays(ms(900)));
    world.run(secs(8));
    KEEPERS.iter().for_each(|keeper| world.stop(keeper, ms(900)));
    world.run(ms(890));
    world.liars.clear();
    world.publish(1, 100);
    world.start("s");
    world.run(secs(3));
    assert_no_age_is_too_low(&mut world);
}

/// No nonce makes the source poll during the stop, so only the stamp outlives its clock.
#[test]
fn a_stop_of_all_keepers_between_two_polls_counts_across_a_boot_of_the_source() {
    let mut world = World::new(&chain(), 1);
    ["x", "y"].iter().for_each(|receiver| world.kill(receiver));
    world.run(secs(8));
    KEEPERS.iter().for_each(|keeper| world.stop(keeper, ms(900)));
    world.run(ms(890));
    world.publish(1, 100);
    world.start("s");
    world.run(secs(3));
    world.start("x");
    assert_no_age_is_too_low(&mut world);
}

#[test]
fn a_stop_of_the_source_counts_although_a_poll_was_on_its_way_after_a_boot() {
    for booted in ["s-k1", "s"] {
        let mut world = World::new(&chain(), 1);
        ["x", "y"].iter().for_each(|receiver| world.kill(receiver));
        world.liars.insert(world.id("s"), Liar::Delays(ms(450)));
        world.start(booted);
        world.run(ms(20));
        world.publish(1, 100);
        world.stop("s", ms(400));
        world.liars.clear();
        world.run(secs(5));
        world.start("x");
        assert_no_age_is_too_low(&mut world);
    }
}

#[test]
fn stops_of_the_whole_log_count_although_a_relay_hides_each_behind_a_shorter_delay() {
    let mut world = World::new(&chain(), 1);
    world.liars.insert(world.id("b"), Liar::Delays(ms(900)));
    world.start("x");
    world.run(secs(8));
    for delay in [750, 600, 450, 300, 150, 0] {
        world.publish(1, 100);
        KEEPERS.iter().chain(&["s"]).for_each(|node| world.stop(node, ms(140)));
        world.liars.insert(world.id("b"), Liar::Delays(ms(delay)));
        world.run(secs(4));
    }
    world.publish(1, 100);
    assert_no_age_is_too_low(&mut world);
    let last = &world.clients[0].batches[6];
    assert!(last.age.is_some_and(|age| age < last.latency + ms(20)));
}

#[test]
fn a_new_writers_slow_polls_hide_no_stop_from_a_running_receiver_and_cost_no_age() {
    for stop in [0, 150, 400, 700, 3000] {
        for slow in [&["s"][..], &KEEPERS] {
            let mut world = World::new(&chain(), 1);
            world.run(secs(3));
            slow.iter().for_each(|node| _ = world.liars.insert(world.id(node), Liar::Delays(ms(450))));
            world.start("s");
            world.publish(1, 100);
            world.stop("s", ms(stop));
            world.liars.clear();
            world.run(secs(6));
            world.publish(1, 100);
            assert_no_age_is_too_low(&mut world);
            let [first, last] = &world.clients[0].batches[..] else { panic!("two were published") };
            assert!(stop > 0 || first.age.is_some_and(|age| age < first.latency + ms(500)));
            assert!(last.age.is_some_and(|age| age < last.latency + ms(20)));
        }
    }
}

#[test]
fn short_stops_count_although_keepers_boot_in_turn_while_the_others_answer_slowly() {
    let mut sample = chain();
    let far = sample.draft.links.iter_mut().filter(|link| link.name.contains("s-k"));
    far.for_each(|link| link.delay_ms = 40.0);
    let mut world = World::new(&sample, 1);
    world.run(secs(3));
    world.publish(1, 100);
    for keeper in KEEPERS.iter().cycle().take(12) {
        world.stop("s", ms(50));
        world.liars.extend(KEEPERS.map(|keeper| (world.id(keeper), Liar::Delays(ms(60)))));
        world.liars.remove(&world.id(keeper));
        world.run(ms(300));
        world.start(keeper);
        world.run(ms(2200));
    }
    world.start("x");
    assert_no_age_is_too_low(&mut world);
}

#[test]
fn short_stops_count_although_keepers_boot_in_turn_on_links_with_jitter() {
    for (seed, jitter) in (0..3).flat_map(|seed| [(seed, ms(20)), (seed, ms(300))]) {
        let mut world = World::new(&chain(), seed);
        world.run(secs(3));
        for (boots, keeper) in KEEPERS.iter().cycle().take(52).enumerate() {
            world.stop("s", ms(50));
            world.run(ms(50));
            world.start(keeper);
            for _ in 0..200 {
                for node in KEEPERS.into_iter().chain(["s"]) {
                    let delay = jitter.mul_f64(world.rng.random());
                    world.liars.insert(world.id(node), Liar::Delays(delay));
                }
                world.run(ms(10));
            }
            if boots == 35 {
                world.publish(1, 100);
            }
        }
        world.liars.clear();
        world.run(secs(3));
        world.start("x");
        assert_no_age_is_too_low(&mut world);
    }
}
