//! A source that takes its stream back for a publisher that knows no other.

use rankcast_wire::api::{Answer, Request};

use crate::{
    failover::{automatic, epoch},
    restoring::take_over,
    world::{KEEPER, SOURCE, STANDBY, World, ms},
};

/// The standby has taken over by itself, and the source runs again.
fn failed_over() -> World {
    let (mut world, mut load) = automatic(3);
    world.kill(SOURCE);
    load.finish(&mut world);
    world.start(SOURCE);
    world.run(ms(3000));
    assert!(epoch(&world, STANDBY).is_some());
    world
}

/// At each of these sources, a publisher that knows no other keeps trying. Returns whether the first one ends up served.
fn wait_at(world: &mut World, sources: &[usize], millis: u64) -> bool {
    let mut is_served = false;
    for _ in 0..millis / 160 {
        let open = |&source: &usize| {
            world.ask(source, |ticket| Request::LastRequest { ticket, publisher: format!("at {source}") })
        };
        let tickets = Vec::from_iter(sources.iter().map(open));
        world.run(ms(160));
        is_served = matches!(world.answers.get(&tickets[0]), Some(Answer::LastRequest(_)));
    }
    is_served
}

#[test]
fn a_source_takes_its_stream_back_for_a_publisher_that_waits_there_whoever_has_restarted() {
    let all = [SOURCE, STANDBY, KEEPER, KEEPER + 1, KEEPER + 2];
    for restarted in [&[], &all[2..], &all[1..], &all[..]] {
        let world = &mut failed_over();
        restarted.iter().for_each(|&host| world.cut_power(host));
        restarted.iter().for_each(|&host| world.start(host));
        world.run(ms(8000));
        assert!(epoch(world, STANDBY).is_some());
        assert!(wait_at(world, &[SOURCE], 1200), "{restarted:?}");
    }
}

#[test]
fn publishers_that_wait_at_both_sources_cause_one_takeover() {
    let world = &mut failed_over();
    assert!(wait_at(world, &[SOURCE, STANDBY], 60_000));
    assert_eq!(world.takeovers.len(), 2);
}

#[test]
fn an_operators_takeover_stands_against_a_waiting_publisher_though_its_source_was_down_then() {
    let world = &mut failed_over();
    world.kill(SOURCE);
    take_over(world);
    world.start(SOURCE);
    assert!(!wait_at(world, &[SOURCE], 20_000));

    // The operator's choice is now the one that takes the stream back.
    world.kill(STANDBY);
    assert!(wait_at(world, &[SOURCE], 1000));
    world.start(STANDBY);
    assert!(wait_at(world, &[STANDBY, SOURCE], 20_000));
}

#[test]
fn a_source_that_has_no_relay_or_that_most_keepers_do_not_hear_leaves_the_writer_alone() {
    let faults: [fn(&mut World); 2] = [
        |world| world.set_relay(SOURCE, false),
        |world| world.cut.extend([(SOURCE, KEEPER), (SOURCE, KEEPER + 1)]),
    ];
    for fault in faults {
        let world = &mut failed_over();
        let before = epoch(world, STANDBY);
        fault(world);
        world.run(ms(1500));
        assert!(!wait_at(world, &[SOURCE], 10_000));
        assert_eq!(epoch(world, STANDBY), before);
    }
}

#[test]
fn a_source_that_stalls_whenever_it_writes_takes_its_stream_back_ever_more_seldom() {
    let world = &mut failed_over();
    for _ in 0..120 {
        if wait_at(world, &[SOURCE], 500) {
            world.hosts[SOURCE].paused_until = world.now + ms(4000);
        }
    }
    assert!(world.takeovers.len() <= 13, "{:?}", world.takeovers);
}

#[test]
fn a_power_cut_after_which_the_stand_in_starts_last_does_not_move_the_home() {
    let (all, world) = ([SOURCE, KEEPER, KEEPER + 1, KEEPER + 2, STANDBY], &mut automatic(3).0);
    world.kill(SOURCE);
    world.run(ms(2000));
    all.into_iter().for_each(|host| world.cut_power(host));
    world.run(ms(100));
    all[..4].iter().for_each(|&host| world.start(host));
    world.run(ms(8000));
    world.start(STANDBY);
    world.run(ms(3000));
    world.kill(SOURCE);
    world.run(ms(2000));
    assert!(epoch(world, STANDBY).is_some());
    world.start(SOURCE);
    assert!(wait_at(world, &[SOURCE], 3000));
}
