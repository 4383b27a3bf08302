//! Keepers and sources whose virtual machines were paused together with their clocks. [`Client`](crate::client::Client)
//! checks that no age is too low.

use std::time::Duration;

use rand::RngExt;
use rankcast_wire::{
    Age, Counter,
    api::{Start, StreamState},
};

use crate::{
    chain,
    liar::Liar,
    world::{World, ms, secs},
};

const KEEPERS: [&str; 3] = ["s-k1", "s-k2", "s-k3"];

/// Reads all that `x` can get, and returns how many batches had an age within 100 ms of the truth.
fn tight_ages(world: &mut World) -> usize {
    let x = world.subscribe("x", Start::At(1));
    world.run(secs(4));
    world.assert_complete(x);
    let batches = world.clients[x].batches.iter();
    batches.filter(|got| got.age.is_some_and(|age| age < got.latency + ms(100))).count()
}

#[test]
fn a_keepers_stop_makes_no_batch_of_an_ended_writer_younger() {
    for (stopped, restarts) in KEEPERS.into_iter().flat_map(|name| [(name, false), (name, true)]) {
        for absent in KEEPERS.into_iter().filter(|&other| other != stopped) {
            let mut world = World::new(&chain(), 1);
            let y = world.subscribe("y", Start::At(1));
            // Polls hear this keeper first, and later cannot do without it.
            world.kill(absent);
            world.run(secs(3));
            world.start(absent);
            world.stop(stopped, secs(7));
            world.run(secs(5));
            world.load(50, 100, secs(1));
            if restarts {
                world.start("s")
            } else {
                world.kill("s")
            }
            world.run(secs(1));
            world.kill(absent);
            world.run(secs(5));
            assert_eq!(tight_ages(&mut world), 50, "{stopped} stopped, {absent} absent");
            assert_eq!(world.clients[y].recalls, 0);
            assert_eq!(world.clients[y].state() == StreamState::Live, restarts);
        }
    }
}

#[test]
fn a_stop_of_all_keepers_that_a_relay_hides_counts_across_a_restart_of_the_source() {
    let mut world = World::new(&chain(), 1);
    world.liars.insert(world.id("b"), Liar::Delays(ms(900)));
    world.run(secs(8));
    KEEPERS.iter().for_each(|keeper| world.stop(keeper, ms(900)));
    world.run(ms(890));
    world.liars.clear();
    world.publish(1, 100);
    world.restart("s");
    world.run(secs(3));
    tight_ages(&mut world);
}

#[test]
fn a_stop_of_the_source_counts_although_all_keepers_restart_meanwhile() {
    let mut world = World::new(&chain(), 1);
    world.load(50, 100, secs(3));
    KEEPERS.iter().for_each(|keeper| world.kill(keeper));
    world.stop("s", secs(2));
    world.run(secs(3));
    KEEPERS.iter().for_each(|keeper| world.restart(keeper));
    world.run(secs(3));
    world.load(50, 100, secs(1));
    world.start("x");
    assert_eq!(tight_ages(&mut world), 200);
}

#[test]
fn a_stop_of_the_source_while_all_keepers_boot_leaves_earlier_ages_unknown() {
    for late in [false, true] {
        let mut world = World::new(&chain(), 1);
        world.load(50, 100, secs(3));
        KEEPERS.iter().for_each(|keeper| world.kill(keeper));
        world.stop("s", secs(2));
        world.run(secs(3));
        KEEPERS.iter().for_each(|keeper| world.start(keeper));
        world.run(secs(3));
        world.load(50, 100, secs(1));
        if late {
            world.start("x");
        }
        assert_eq!(tight_ages(&mut world), 50);
    }
}

#[test]
fn a_stop_of_the_only_keeper_that_remembers_the_clock_leaves_earlier_ages_unknown() {
    let mut world = World::new(&chain(), 1);
    world.load(50, 100, secs(3));
    let others = ["s-k2", "s-k3", "s"];
    others.iter().for_each(|node| world.kill(node));
    world.stop("s-k1", secs(2));
    world.run(secs(3));
    others.iter().for_each(|node| world.start(node));
    world.run(secs(3));
    world.load(50, 100, secs(1));
    world.start("x");
    assert_eq!(tight_ages(&mut world), 50);
}

#[test]
fn a_stop_of_the_source_counts_although_no_receiver_was_asking() {
    let mut world = World::new(&chain(), 1);
    ["x", "y"].iter().for_each(|receiver| world.kill(receiver));
    world.run(secs(3));
    world.start("s");
    world.load(50, 100, secs(1));
    world.stop("s", secs(5));
    world.run(secs(7));
    world.start("x");
    assert_eq!(tight_ages(&mut world), 50);
}

#[test]
fn ages_stay_tight_for_a_late_receiver_while_any_keeper_has_kept_running() {
    for (survivor, asked) in KEEPERS.into_iter().flat_map(|name| [(name, false), (name, true)]) {
        let mut world = World::new(&chain(), 1);
        ["x", "y"].iter().filter(|_| !asked).for_each(|receiver| world.kill(receiver));
        world.load(50, 100, secs(3));
        KEEPERS.iter().filter(|&&keeper| keeper != survivor).for_each(|keeper| world.start(keeper));
        world.run(secs(3));
        world.start(survivor);
        world.run(secs(3));
        world.start("x");
        assert_eq!(tight_ages(&mut world), 150, "{survivor}");
    }
}

#[test]
fn a_stop_of_the_sources_clock_is_not_taken_for_overload() {
    for (span, rate) in [ms(400), secs(2), secs(10)].into_iter().flat_map(|span| [(span, 10), (span, 500)]) {
        let mut world = World::new(&chain(), 1);
        let x = world.subscribe("x", Start::At(1));
        world.clients[x].excused_until = secs(5) + span;
        world.load(rate, 100, secs(2));
        world.stop("s", span);
        world.run(span);
        // This world has no jitter, so heartbeats take 60 ms longer in every other second.
        for second in 0..10 {
            world.liars.insert(world.id("a"), Liar::Delays(ms(60) * (second % 2)));
            world.load(rate, 100, secs(1));
            assert!(world.wants_live("x"), "no live feed {second} s after a stop of {span:?}");
        }
    }
}

#[test]
fn a_stop_that_a_late_heartbeat_or_another_stop_follows_is_not_taken_for_overload() {
    for (late, again) in [(ms(100), ms(0)), (ms(0), secs(1))] {
        let mut world = World::new(&chain(), 1);
        let x = world.subscribe("x", Start::At(1));
        world.clients[x].excused_until = secs(20);
        world.load(500, 100, secs(2));
        world.stop("s", secs(10));
        world.run(secs(10));
        world.liars.insert(world.id("a"), Liar::Delays(late));
        world.load(500, 100, ms(100));
        world.stop("s", again);
        world.run(again);
        for second in 0..10 {
            world.liars.insert(world.id("a"), Liar::Delays(ms(60) * (second % 2)));
            world.load(500, 100, secs(1));
            assert!(second < 2 || world.wants_live("x"), "no live feed {second} s after {late:?}, {again:?}");
        }
    }
}

#[test]
fn a_stop_of_the_source_counts_although_its_first_poll_went_unanswered() {
    let mut world = World::new(&chain(), 1);
    world.kill("x");
    world.kill("y");
    let extent = world.log.extent.clone();
    world.stuck.extend(KEEPERS.map(|keeper| (world.id(keeper), (extent.clone(), false))));
    world.run(ms(200));
    world.start("s");
    world.run(ms(200));
    world.stuck.clear();
    world.load(50, 100, secs(1));
    world.stop("s", secs(5));
    world.run(secs(7));
    world.start("x");
    tight_ages(&mut world);
}

/// A publisher on another machine goes on through the stop, by its last reading.
#[test]
fn what_was_published_during_a_stop_of_the_source_keeps_its_age() {
    for late in [false, true] {
        let mut world = World::new(&chain(), 1);
        world.subscribe("y", Start::At(1));
        world.load(50, 100, secs(3));
        assert_eq!(world.counter("s", Counter::ClockStops), 0);
        let (made, stamp) = (world.now + secs(3), world.reading().unwrap() + ms(2997));
        world.stop("s", secs(7));
        world.run(secs(7));
        if late {
            world.start("x");
        }
        for _ in 0..30 {
            world.publish_stamped(1, 100, made, stamp);
            world.run(ms(50));
        }
        assert_eq!(world.counter("s", Counter::ClockStops), 1);
        world.run(ms(200));
        world.load(50, 100, secs(1));
        let x = world.subscribe("x", Start::At(1));
        world.run(secs(4));
        world.assert_complete(x);
        let mut last = world.clients[x].batches.iter().rev().take(50);
        assert!(last.all(|got| got.age.is_some_and(|age| age < got.latency + ms(100))));
    }
}

#[test]
fn a_stop_of_the_source_counts_although_a_poll_was_on_its_way() {
    for first_poll in [false, true] {
        let mut world = World::new(&chain(), 1);
        ["x", "y"].iter().for_each(|receiver| world.kill(receiver));
        world.liars.insert(world.id("s"), Liar::Delays(ms(450)));
        world.restart(if first_poll { "s" } else { "s-k1" });
        world.run(ms(20));
        world.publish(1, 100);
        world.stop("s", ms(400));
        world.liars.clear();
        world.run(secs(5));
        world.start("x");
        tight_ages(&mut world);
    }
}

#[test]
fn a_stop_from_before_a_receivers_start_counts_however_many_follow() {
    let mut world = World::new(&chain(), 1);
    world.load(50, 100, secs(1));
    for stops in 1..=8 {
        world.stop("s", secs(1));
        world.run(secs(3));
        if stops == 2 {
            world.start("x");
            world.run(secs(2));
        }
    }
    assert_eq!(tight_ages(&mut world), 50);
}

/// Only one clock stands still at a time, since nothing can show a stop of all that watch each other.
#[test]
fn no_age_is_too_low_after_random_stops_and_restarts() {
    for seed in 0..20 {
        let mut world = World::new(&chain(), seed);
        for _ in 0..25 {
            let keeper = KEEPERS[world.rng.random_range(0..3)];
            let span = ms(world.rng.random_range(300..2500));
            match world.rng.random_range(0..10) {
                kind @ 0..4 => {
                    world.stop(if kind == 0 && world.runs(keeper) { keeper } else { "s" }, span);
                    world.run(span);
                }
                4 => world.start("x"),
                5 | 6 => world.start(keeper),
                7 => world.kill(keeper),
                8 => world.set_cut(&format!("s--{keeper}"), span < ms(1400)),
                _ if span < ms(1000) => {
                    world.start("s");
                    world.run(ms(20));
                }
                _ => {}
            }
            let pause = ms(world.rng.random_range(0..1500));
            world.load(20, 100, pause);
            if world.rng.random_bool(0.3) {
                world.subscribe("x", Start::Oldest);
            }
        }
        world.subscribe("x", Start::Oldest);
        world.run(secs(3));
    }
}

/// Does random things to the log under load, with up to 60 ms of jitter on its links, while a reader checks each age.
/// Returns whether a receiver that starts afterwards has an age for every batch.
fn upset_the_log(seed: u64, upset: impl Fn(&mut World, &str)) -> bool {
    let mut world = with_far(&KEEPERS[..seed as usize % 4], [1.0, 40.0, 150.0][seed as usize % 3]);
    world.load(10, 100, secs(2));
    for _ in 0..20 {
        let node = [&KEEPERS[..], &["s"]].concat()[world.rng.random_range(0..4)];
        upset(&mut world, node);
        for _ in 0..world.rng.random_range(15..30) {
            for node in KEEPERS.into_iter().chain(["s"]) {
                let delay = ms(world.rng.random_range(0..60));
                world.liars.insert(world.id(node), Liar::Delays(delay));
            }
            world.load(50, 100, ms(100));
        }
    }
    world.liars.clear();
    world.run(secs(3));
    world.start("x");
    let x = world.subscribe("x", Start::Oldest);
    world.run(secs(6));
    world.assert_complete(x);
    world.clients[x].batches.iter().all(|got| got.age.is_some())
}

#[test]
fn no_age_is_too_low_or_unknown_however_often_the_logs_nodes_restart_in_turn() {
    assert!((0..12).all(|seed| upset_the_log(seed, World::restart)));
}

#[test]
fn no_age_is_too_low_however_often_the_logs_machines_boot_in_turn() {
    (0..12).for_each(|seed| _ = upset_the_log(seed, World::start));
}

#[test]
fn no_age_is_too_low_after_short_and_long_stops_among_restarts() {
    let upset = |world: &mut World, node: &str| {
        let span = ms([20, 70, 250, 2000][world.rng.random_range(0..4)]);
        world.stop(node, span);
        world.run(span);
        let restarted = [&KEEPERS[..], &["s"]].concat()[world.rng.random_range(0..4)];
        world.restart(restarted);
    };
    (0..12).for_each(|seed| _ = upset_the_log(seed, upset));
}

/// To the source, such a stop is the same as a poll that was slow on its way out and quick on its way back.
#[test]
fn a_stop_that_is_shorter_than_the_round_trip_to_the_keepers_counts() {
    let mut sample = chain();
    let to_keepers = sample.draft.links.iter_mut().filter(|link| link.name.starts_with("s--s-k"));
    to_keepers.for_each(|link| link.delay_ms = 300.0);
    let mut world = World::new(&sample, 1);
    world.run(secs(3));
    world.publish(1, 100);
    world.stop("s", ms(500));
    world.run(secs(3));
    world.start("x");
    let x = world.subscribe("x", Start::At(1));
    world.clients[x].excused_until = Duration::MAX;
    world.run(secs(4));
    let got = &world.clients[x].batches[0];
    assert!(
        got.age.is_none_or(|age| age + ms(100) >= got.latency),
        "a stop within the keepers' round trip went unseen"
    );
}

/// Sets the delay from the source to these keepers.
fn with_far(keepers: &[&str], delay_ms: f64) -> World {
    let mut sample = chain();
    let is_far = |name: &str| keepers.iter().any(|keeper| name == format!("s--{keeper}"));
    sample.draft.links.iter_mut().filter(|link| is_far(&link.name)).for_each(|link| link.delay_ms = delay_ms);
    World::new(&sample, 1)
}

#[test]
fn a_keeper_does_not_vouch_for_the_time_before_it_read_its_first_poll() {
    let mut world = with_far(&["s-k3"], 400.0);
    ["x", "y"].iter().for_each(|receiver| world.kill(receiver));
    world.load(50, 100, secs(3));
    // Its link comes up, so the source polls. The near keepers answer before the stop, and the far one after it.
    world.start("s-k3");
    world.run(ms(40));
    world.stop("s", ms(350));
    KEEPERS[..2].iter().for_each(|keeper| world.kill(keeper));
    for keeper in &KEEPERS[..2] {
        world.run(secs(2));
        world.start(keeper);
    }
    world.start("x");
    tight_ages(&mut world);
}

#[test]
fn the_restart_of_a_near_keeper_is_no_stop_though_the_others_answer_later() {
    let mut world = with_far(&KEEPERS[1..], 30.0);
    world.load(50, 100, secs(3));
    let before = world.counter("s", Counter::ClockStops);
    world.kill("s-k1");
    world.run(secs(1));
    world.start("s-k1");
    // Each subscription brings a poll.
    for _ in 0..10 {
        world.subscribe("y", Start::Now);
        world.run(ms(10));
    }
    world.run(secs(2));
    assert_eq!(world.counter("s", Counter::ClockStops), before);
}

#[test]
fn restarts_of_one_keeper_at_a_time_are_no_stops_however_many() {
    let mut world = World::new(&chain(), 1);
    world.load(50, 100, secs(3));
    let before = world.counter("s", Counter::ClockStops);
    for keeper in KEEPERS.iter().cycle().take(15) {
        world.start(keeper);
        world.run(secs(1));
    }
    world.start("x");
    assert_eq!((tight_ages(&mut world), world.counter("s", Counter::ClockStops)), (150, before));
}

#[test]
fn short_stops_of_the_source_count_however_many_and_whichever_keepers_restart_or_stop() {
    type Upset = fn(&mut World);
    let upsets: [Upset; 3] = [
        |_| {},
        |world| KEEPERS.iter().for_each(|keeper| (world.start(keeper), world.run(secs(1))).0),
        |world| KEEPERS.iter().for_each(|keeper| (world.stop(keeper, ms(300)), world.run(secs(2))).0),
    ];
    for (upset, stops) in upsets.into_iter().flat_map(|upset| [(upset, 1), (upset, 12)]) {
        for together in [None, Some("s-k1"), Some("s-k2")] {
            let mut world = World::new(&chain(), 1);
            world.load(50, 100, secs(3));
            for _ in 0..stops {
                together.into_iter().chain(["s"]).for_each(|node| world.stop(node, ms(70)));
                world.run(secs(1));
            }
            upset(&mut world);
            world.start("x");
            assert_eq!(tight_ages(&mut world), 150);
        }
    }
}

/// A publisher dates an offer too late by as much as the stop, if it waits that long on its way.
#[test]
fn what_was_dated_by_a_reading_from_before_a_short_stop_keeps_its_age() {
    for late in [false, true] {
        let mut world = World::new(&chain(), 1);
        world.run(secs(5));
        let (read, reading) = (world.now, world.reading().unwrap());
        world.stop("s", ms(80));
        world.run(ms(80));
        if late {
            world.start("x");
        }
        for _ in 0..19 {
            world.run(ms(100));
            let made = world.now - ms(80);
            world.publish_stamped(1, 100, made, reading + (made - read).mul_f64(0.999));
        }
        assert_eq!(tight_ages(&mut world), 19);
    }
}

#[test]
fn two_keepers_that_keep_restarting_are_no_stop_while_a_far_one_runs_on() {
    let mut world = with_far(&["s-k3"], 200.0);
    world.load(50, 100, secs(3));
    for _ in 0..30 {
        KEEPERS[..2].iter().for_each(|keeper| world.restart(keeper));
        world.run(ms(40));
    }
    world.run(secs(2));
    world.start("x");
    let x = world.subscribe("x", Start::At(1));
    world.run(secs(4));
    world.assert_complete(x);
    // The far keeper's round trip is all that can be vouched for.
    assert!(
        world.clients[x].batches.iter().all(|got| got.age.is_some_and(|age| age < got.latency + ms(500)))
    );
}

#[test]
fn a_long_run_of_restarts_leaves_later_ages_no_looser_for_good() {
    let mut world = with_far(&KEEPERS, 40.0);
    for keeper in KEEPERS.iter().cycle().take(120) {
        world.start(keeper);
        world.run(ms(500));
    }
    world.run(secs(5));
    world.load(50, 100, secs(1));
    world.start("x");
    let x = world.subscribe("x", Start::At(1));
    world.run(secs(4));
    world.assert_complete(x);
    assert!(
        world.clients[x].batches.iter().all(|got| got.age.is_some_and(|age| age < got.latency + ms(300)))
    );
}

/// The source and the only keeper that is up have these `stops`, and the other keepers then `come_back`. Returns whether
/// every age holds.
fn ages_hold_beside_a_lone_keeper(stops: impl Fn(&mut World), come_back: fn(&mut World, &str)) -> bool {
    let mut world = World::new(&chain(), 1);
    ["x", "y"].iter().for_each(|receiver| world.kill(receiver));
    world.load(50, 100, secs(3));
    KEEPERS[1..].iter().for_each(|keeper| world.kill(keeper));
    stops(&mut world);
    KEEPERS[1..].iter().for_each(|keeper| come_back(&mut world, keeper));
    world.run(secs(3));
    world.start("x");
    let x = world.subscribe("x", Start::At(1));
    world.clients[x].excused_until = Duration::MAX;
    world.run(secs(4));
    world.assert_complete(x);
    world.clients[x].batches.iter().all(|got| got.age.is_none_or(|age| age >= got.latency))
}

fn stop_in_turn(world: &mut World, stops: [(&str, u64); 2], gap: Duration) {
    for (node, seconds) in stops {
        world.stop(node, secs(seconds));
        world.run(secs(seconds) + gap);
    }
}

const TURNS: [[(&str, u64); 2]; 4] =
    [[("s-k1", 3), ("s", 2)], [("s-k1", 2), ("s", 2)], [("s-k1", 1), ("s", 3)], [("s", 2), ("s-k1", 2)]];

#[test]
fn stops_of_the_source_and_its_only_keeper_count_if_a_poll_lies_between_them() {
    for stops in TURNS {
        assert!(ages_hold_beside_a_lone_keeper(|world| stop_in_turn(world, stops, ms(600)), World::start));
    }
}

#[test]
fn any_stops_of_the_source_and_its_only_keeper_count_if_a_dead_keepers_machine_runs_on() {
    for stops in TURNS {
        assert!(ages_hold_beside_a_lone_keeper(|world| stop_in_turn(world, stops, ms(0)), World::restart));
    }
    let together = |world: &mut World| {
        ["s", "s-k1"].iter().for_each(|node| world.stop(node, secs(2)));
        world.run(secs(2));
    };
    assert!(ages_hold_beside_a_lone_keeper(together, World::restart));
}

#[test]
fn the_clock_outlasts_a_restart_of_the_whole_log_and_ends_when_all_its_machines_boot() {
    for survivor in KEEPERS.into_iter().chain(["s", "none"]) {
        let (mut world, log) = (World::new(&chain(), 1), [&KEEPERS[..], &["s"]].concat());
        world.load(50, 100, secs(3));
        log.iter().for_each(|node| world.kill(node));
        world.run(secs(5));
        log.iter().for_each(|&node| if node == survivor { world.restart(node) } else { world.start(node) });
        world.load(50, 100, secs(1));
        assert_eq!(tight_ages(&mut world), if survivor == "none" { 50 } else { 200 }, "{survivor}");
    }
}

#[test]
fn short_stops_of_the_receiver_count_beside_one_of_the_source() {
    for (span, source_dies) in [(ms(80), false), (ms(20), false), (ms(80), true)] {
        let mut world = World::new(&chain(), 1);
        let waiting = world.subscribe("x", Start::Now);
        world.run(secs(3));
        world.publish(1, 100);
        world.stop("s", secs(3));
        world.run(secs(6));
        if source_dies {
            world.kill("s");
        }
        for _ in 0..25 {
            world.stop("x", span);
            world.run(ms(1200));
        }
        world.run(secs(3));
        let x = world.subscribe("x", Start::At(1));
        world.run(secs(1));
        let got = &world.clients[x].batches[0];
        assert!(got.age.unwrap().abs_diff(got.latency) < ms(200), "{:?} for {:?}", got.age, got.latency);
        let (Age::AtMost(age), truth) = world.age_at_hand_over(waiting, 1) else { panic!("no age") };
        assert!(age >= truth.mul_f64(0.9995), "a batch that waits looks {age:?} old, for {truth:?}");
        assert!(world.clients[waiting].recalls as u32 >= 25 * span.as_millis() as u32 / 200);
    }
}

/// No clock then spans the stop, so nothing can show it, or its length.
#[test]
fn a_stop_of_the_receiver_counts_although_the_source_and_all_keepers_restart_meanwhile() {
    let log = [&KEEPERS[..], &["s"]].concat();
    for restarted in [&log[..], &log[..3], &log[3..]] {
        let mut world = World::new(&chain(), 1);
        let x = world.subscribe("x", Start::At(1));
        world.load(50, 100, secs(3));
        world.clients[x].excused_until = Duration::MAX;
        world.stop("x", ms(1500));
        world.publish(1, 100);
        world.run(ms(200));
        restarted.iter().for_each(|node| world.start(node));
        world.run(ms(1300));
        let limit = world.now + secs(2);
        while world.clients[x].recalls == 0 {
            assert!(world.now < limit, "batches that wait are not told of the stop");
            world.run(ms(10));
        }
        // A reader whose batches are recalled reads them again at once.
        let again = world.subscribe("x", Start::At(1));
        world.load(50, 100, secs(3));
        world.assert_complete(again);
        assert_eq!(world.clients[x].recalls, 1, "{restarted:?}");
        match world.age_at_hand_over(x, 1) {
            (Age::AtMost(age), truth) => assert!(age >= truth.mul_f64(0.9995)),
            (age, _) => assert_eq!((age, restarted), (Age::Unknown, &log[..])),
        }
    }
}

#[test]
fn restarts_of_keepers_in_turn_add_no_more_than_one_round_trip_to_a_late_receivers_ages() {
    let mut world = with_far(&KEEPERS, 40.0);
    world.run(secs(3));
    for keeper in KEEPERS.iter().cycle().take(9) {
        world.start(keeper);
        world.run(secs(4));
    }
    world.load(50, 100, secs(1));
    world.start("x");
    let x = world.subscribe("x", Start::At(1));
    world.load(50, 100, secs(3));
    world.run(secs(1));
    world.assert_complete(x);
    let excess = world.clients[x].batches.iter().map(|got| got.age.unwrap() - got.latency).max();
    assert!(excess < Some(ms(130)), "{excess:?}");
}

/// The keepers that run on answer more slowly after each stop, so only the most that they allow for shows it.
#[test]
fn short_stops_count_although_keepers_restart_in_turn_while_the_others_answer_slowly() {
    let mut world = with_far(&KEEPERS, 40.0);
    world.run(secs(3));
    world.publish(1, 100);
    for keeper in KEEPERS.iter().cycle().take(12) {
        world.stop("s", ms(50));
        world.liars.extend(KEEPERS.map(|keeper| (world.id(keeper), Liar::Delays(ms(60)))));
        world.liars.remove(&world.id(keeper));
        world.run(ms(300));
        world.restart(keeper);
        world.run(ms(2200));
    }
    world.start("x");
    let x = world.subscribe("x", Start::At(1));
    world.run(secs(4));
    world.assert_complete(x);
    assert!(world.clients[x].batches[0].age.is_some());
}

/// The silence is then too short to be told, by the receiver's own clock.
#[test]
fn what_was_missed_over_a_stop_and_a_cut_does_not_come_as_live() {
    for (seed, cut_for) in (2200..3300).step_by(100).enumerate() {
        let mut world = World::new(&chain(), seed as u64);
        let (x, node) = (world.subscribe("x", Start::At(1)), world.id("x"));
        let link = world.mesh.links[&world.mesh.neighbours(node)[0].link].name.clone();
        world.load(50, 100, secs(3));
        world.set_cut(&link, true);
        world.live.cut.insert(node);
        world.stop("x", ms(2700));
        world.load(50, 100, ms(2700 + cut_for));
        world.set_cut(&link, false);
        world.live.cut.remove(&node);
        world.load(50, 100, secs(4));
        world.assert_complete(x);
        let live = world.clients[x].batches.iter().filter(|got| got.live);
        let latest = live.map(|got| got.latency).max().unwrap();
        assert!(latest <= ms(4500), "{latest:?} behind, after a cut of {cut_for} ms");
        assert_eq!(world.clients[x].state(), StreamState::Live);
    }
}

#[test]
fn a_reader_is_behind_from_when_a_stop_is_found_until_it_has_caught_up() {
    let mut world = World::new(&chain(), 1);
    let x = world.subscribe("x", Start::At(1));
    world.load(50, 100, secs(3));
    let before = world.clients[x].states.len();
    world.clients[x].excused_until = Duration::MAX;
    world.stop("x", ms(2700));
    world.load(50, 100, secs(6));
    assert_eq!(world.clients[x].states[before..], [StreamState::Behind, StreamState::Live]);
}

/// Nothing arrives that could show the stop.
#[test]
fn a_receiver_that_resumes_cut_off_is_not_live_for_long() {
    let mut world = World::new(&chain(), 1);
    let (x, node) = (world.subscribe("x", Start::At(1)), world.id("x"));
    let link = world.mesh.links[&world.mesh.neighbours(node)[0].link].name.clone();
    world.load(50, 100, secs(3));
    world.set_cut(&link, true);
    world.live.cut.insert(node);
    world.stop("x", ms(2700));
    world.load(50, 100, ms(2700 + 2300));
    let early = world.clients[x].state();
    world.load(50, 100, ms(1300));
    assert_eq!(world.clients[x].state(), StreamState::Silent);
    assert!(early != StreamState::Live, "live for over 2 s after a stop");
}

/// How much too high a late receiver's age is, after 52 restarts of keepers whose links add up to `jitter` each way.
/// The source has a `stop` before each.
fn excess_after_restarts(
    seed: u64,
    jitter: Duration,
    stop: Duration,
    restart: fn(&mut World, &str),
) -> Duration {
    let mut world = World::new(&chain(), seed);
    world.run(secs(3));
    for (restarts, keeper) in KEEPERS.iter().cycle().take(52).enumerate() {
        world.stop("s", stop);
        world.run(stop);
        restart(&mut world, keeper);
        for _ in 0..200 {
            for node in KEEPERS.into_iter().chain(["s"]) {
                let delay = jitter.mul_f64(world.rng.random());
                world.liars.insert(world.id(node), Liar::Delays(delay));
            }
            world.run(ms(10));
        }
        if restarts == 35 {
            world.publish(1, 100);
        }
    }
    world.liars.clear();
    world.run(secs(3));
    world.start("x");
    let x = world.subscribe("x", Start::At(1));
    world.run(secs(3));
    let got = &world.clients[x].batches[0];
    got.age.map_or(Duration::MAX, |age| age.saturating_sub(got.latency))
}

#[test]
fn restarts_of_keepers_add_no_more_jitter_to_a_late_receivers_ages_than_one_answer_can_have() {
    for seed in 0..3 {
        for (jitter, most) in [(ms(20), ms(100)), (ms(300), ms(300))] {
            assert!(excess_after_restarts(seed, jitter, ms(0), World::restart) < most);
            // After boots, only quick polls vouch for an age.
            let excess = excess_after_restarts(seed, jitter, ms(0), World::start);
            assert!(excess < most || excess == Duration::MAX);
        }
        // No age is too low either.
        excess_after_restarts(seed, ms(20), ms(50), World::restart);
        excess_after_restarts(seed, ms(300), ms(50), World::restart);
    }
}
