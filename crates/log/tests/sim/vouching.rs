//! What the sources' word can make up for when a keeper's clock is behind, and what it cannot.

use std::time::Duration;

use rankcast_wire::api::{Answer, Request as Ask};

use crate::{
    keeping::{busy, counts, finish, flows},
    publisher::publish,
    restoring::{offer, restore_keeper, split, take_over, with_snapshot},
    world::{KEEPER, SOURCE, STANDBY, World, ms},
};

const A: usize = KEEPER;
const B: usize = KEEPER + 1;
const C: usize = KEEPER + 2;

/// An idle deployment, which is the same at each call, so many milliseconds on.
fn idle(millis: u64) -> World {
    let (mut world, mut load) = busy(3);
    load.finish(&mut world);
    world.run(ms(millis));
    world
}

/// The standby takes over, and commits a batch with the first two keepers. Returns its number.
fn take_over_unheard(world: &mut World) -> u64 {
    split(world, &[SOURCE, C]);
    take_over(world);
    offer(world, STANDBY, "q", 1).unwrap()
}

#[test]
fn a_restored_keeper_stays_out_though_it_knows_nothing_of_the_standby_that_took_over() {
    let sources = idle(0).mesh.streams.values().next().unwrap().sources.clone();
    let [snapshot, mut world] = [(); 2].map(|()| {
        let mut world = idle(0);
        world.order(|stream| stream.sources.truncate(1));
        world.run(ms(500));
        // A keeper that starts knows only the sources in its topology.
        world.kill(B);
        world.start(B);
        world.run(ms(2000));
        world
    });
    let world = &mut world;
    split(world, &[SOURCE, C]);
    world.order(|stream| stream.sources = sources);
    world.run(ms(200));
    take_over_unheard(world);
    [STANDBY, A, B].into_iter().for_each(|host| world.kill(host));
    world.run(ms(10));
    restore_keeper(world, B, snapshot, true);
    world.cut.clear();
    world.run(ms(3000));
    assert_eq!(offer(world, SOURCE, "p", 1), None);
}

/// The writer and the third keeper stand still from `frozen_ms` after the second keeper's snapshot. The standby takes
/// over, commits, and starts again with no disk. The first keeper dies, and the second is put back.
fn freeze_through_a_takeover(frozen_ms: u64, standby_hears: bool, keeper_leads_ms: u64) -> World {
    let mut world = idle(frozen_ms);
    [SOURCE, C].into_iter().for_each(|host| world.kill(host));
    take_over_unheard(&mut world);
    world.kill(B);
    world.wipe(STANDBY);
    if standby_hears {
        world.start(STANDBY);
    }
    world.run(ms(300));
    world.kill(A);
    world.run(ms(10));
    world.start(STANDBY);
    world.run(ms(3000));
    world.cut.clear();
    world.restore(C, idle(frozen_ms), true);
    world.run(ms(keeper_leads_ms));
    world.restore(SOURCE, idle(frozen_ms), true);
    restore_keeper(&mut world, B, idle(0), true);
    world.run(ms(3000));
    world
}

#[test]
fn a_restored_keeper_stays_out_though_the_others_froze_through_a_takeover_that_the_standby_has_forgotten() {
    for (standby_hears, keeper_leads_ms) in [(true, 0), (false, 0), (false, 180)] {
        let world = &mut freeze_through_a_takeover(30, standby_hears, keeper_leads_ms);
        assert!(!counts(world, B), "hears: {standby_hears}, leads by {keeper_leads_ms} ms");
    }
}

#[test]
#[should_panic(expected = "known bug: it counts")]
fn a_restored_keeper_stays_out_though_the_others_froze_at_the_very_moment_of_its_snapshot() {
    assert!(!counts(&freeze_through_a_takeover(0, false, 0), B), "known bug: it counts");
}

#[test]
#[should_panic(expected = "known bug: it counts")]
fn a_restored_keeper_stays_out_though_its_clock_is_set_right_and_nobody_who_heard_it_since_is_left() {
    let (mut world, _, snapshot) = with_snapshot(3);
    take_over_unheard(&mut world);
    [STANDBY, A, B].into_iter().for_each(|host| world.kill(host));
    world.run(ms(10));
    restore_keeper(&mut world, B, snapshot, false);
    world.cut.clear();
    world.run(ms(3000));
    assert!(!counts(&world, B), "known bug: it counts");
}

#[test]
fn a_restored_keeper_is_not_counted_for_an_entry_that_was_on_its_way_through_a_takeover() {
    let (mut world, _, snapshot) = with_snapshot(3);
    let world = &mut world;
    let arrival = world.now + ms(3000);
    // The entry leaves just after the snapshot. The marks that follow it are lost.
    split(world, &[SOURCE, C]);
    world.cut.remove(&(SOURCE, B));
    world.clear.insert((SOURCE, B), arrival);
    world.ask(SOURCE, |ticket| Ask::Publish { ticket, publish: publish("p", 1) });
    world.run(ms(5));
    let seq = take_over_unheard(world);
    world.kill(B);
    world.run(arrival.since(world.now) - ms(10));
    restore_keeper(world, B, snapshot, true);
    split(world, &[STANDBY, A]);
    world.cut.extend([(B, C), (C, B), (SOURCE, B)]);
    for _ in 0..100 {
        world.read(C, seq..seq + 1);
        world.run(ms(10));
    }
    assert_eq!(world.extent(C).unwrap().next, seq);
}

#[test]
fn once_it_is_vouched_for_it_knows_what_was_committed_though_no_other_keeper_does() {
    let (mut world, _, snapshot) = with_snapshot(3);
    let world = &mut world;
    // The third keeper gets the entry, and no word that it is committed.
    [A, B].into_iter().for_each(|host| world.hosts[host].disk_free = world.now + ms(10));
    world.cut.extend([(A, C), (B, C), (C, SOURCE)]);
    let seq = world.extent(SOURCE).unwrap().next;
    world.ask(SOURCE, |ticket| Ask::Publish { ticket, publish: publish("p", 1) });
    world.run(ms(8));
    world.cut.insert((SOURCE, C));
    world.run(ms(20));
    assert_eq!(world.extent(SOURCE).unwrap().next, seq + 1);
    [A, B].into_iter().for_each(|host| world.kill(host));
    world.run(ms(10));
    split(world, &[B]);
    world.cut.insert((SOURCE, C));
    restore_keeper(world, B, snapshot, true);
    // The writer lets go of the entry, so the keeper copies it, after the mark that finds its clock behind.
    world.run(ms(600));
    world.cut.remove(&(SOURCE, B));
    while counts(world, B) {
        world.run(ms(1));
    }
    world.cut = [(SOURCE, C)].into();
    for _ in 0..2000 {
        world.run(Duration::from_micros(100));
        if counts(world, B) {
            break;
        }
    }
    assert!(counts(world, B));
    assert_eq!(world.extent(B).unwrap().next, seq + 1);
}

#[test]
fn a_keeper_that_froze_for_long_just_as_another_died_waits_for_that_or_an_order_and_loses_nothing() {
    for (keepers, frozen_ms, ordered) in [(3, 7000, false), (3, 1500, true), (5, 1500, false)] {
        let (world, load) = &mut busy(keepers);
        (1..=keepers / 2).for_each(|dead| world.kill(KEEPER + dead));
        world.freeze(KEEPER, ms(frozen_ms));
        assert!(!flows(world, load) && world.alarmed(KEEPER, "keeper_merging"));
        let acknowledged = *world.checker.released.last_key_value().unwrap().0;
        if ordered {
            world.order(|stream| stream.era += 1);
        } else {
            world.keepers().into_iter().for_each(|host| world.start(host));
        }
        assert!(flows(world, load));
        assert!(world.extent(SOURCE).unwrap().voids.iter().all(|void| void.start > acknowledged));
        world.keepers().into_iter().for_each(|host| world.start(host));
        load.run(1000, world);
        finish(world, load);
    }
}

#[test]
#[should_panic(expected = "known bug: it halts")]
fn a_keeper_that_froze_for_long_just_as_another_died_counts_again() {
    for (keepers, frozen_ms) in [(3, 7000), (5, 1500)] {
        let (world, load) = &mut busy(keepers);
        (1..=keepers / 2).for_each(|dead| world.kill(KEEPER + dead));
        for _ in 0..2 {
            world.freeze(KEEPER, ms(frozen_ms));
            assert!(flows(world, load), "known bug: it halts, with {keepers} keepers and {frozen_ms} ms");
        }
    }
}

#[test]
fn a_takeover_is_quick_though_keepers_have_just_died() {
    for (keepers, dead, most_ms) in [(3, 0, 30), (5, 1, 30), (3, 1, 30), (5, 2, 30)] {
        let (world, _) = &mut busy(keepers);
        (0..dead).for_each(|dead| world.kill(KEEPER + dead));
        let asked = world.now;
        take_over(world);
        let took = world.now.since(asked);
        assert!(world.extent(STANDBY).is_some() && took < ms(most_ms), "{dead} of {keepers} dead: {took:?}");
    }
}

/// Whether the source is still the writer, after a takeover that failed on this side of a cut, and then one of its own.
fn outlasts_a_failed_takeover(side: &[usize]) -> bool {
    let world = &mut idle(0);
    split(world, side);
    assert!(matches!(world.call(STANDBY, |ticket| Ask::Takeover { ticket }), Answer::Failed(_)));
    assert!(matches!(world.call(SOURCE, |ticket| Ask::Takeover { ticket }), Answer::TookOver(_)));
    world.cut.clear();
    world.run(ms(5000));
    let [source, standby] = [SOURCE, STANDBY].map(|host| offer(world, host, "q", 1).is_some());
    assert!(source != standby);
    source
}

#[test]
fn a_takeover_that_failed_unheard_does_not_override_a_later_one() {
    assert!(outlasts_a_failed_takeover(&[STANDBY]));
}

#[test]
fn a_takeover_that_a_single_keeper_heard_does_not_override_a_later_one() {
    assert!(outlasts_a_failed_takeover(&[STANDBY, C]));
}

#[test]
fn the_writer_goes_on_after_a_takeover_that_failed_for_want_of_the_keepers_answers() {
    let world = &mut idle(0);
    world.cut.extend([A, B, C].map(|keeper| (keeper, STANDBY)));
    assert!(matches!(world.call(STANDBY, |ticket| Ask::Takeover { ticket }), Answer::Failed(_)));
    world.run(ms(1500));
    assert!(offer(world, SOURCE, "q", 1).is_some());
    world.cut.clear();
    world.run(ms(2000));
    assert!(offer(world, SOURCE, "q", 2).is_some() && world.extent(STANDBY).is_none());
}

#[test]
fn a_failed_takeover_leaves_a_writer_though_its_standby_reaches_all_but_the_keeper_that_heard_it() {
    let world = &mut idle(0);
    split(world, &[STANDBY, C]);
    world.ask(STANDBY, |ticket| Ask::Takeover { ticket });
    world.run(ms(300));
    split(world, &[STANDBY]);
    world.run(ms(11_000));
    world.cut = [(STANDBY, C), (C, STANDBY)].into();
    world.run(ms(5000));
    assert!([SOURCE, STANDBY].iter().any(|&host| offer(world, host, "q", 1).is_some()));
}

#[test]
fn a_takeover_over_narrow_links_asks_for_each_promise_once() {
    for (dead, byte_us) in [(0, 8), (0, 30), (1, 8), (1, 30)] {
        let (world, load) = &mut busy(3);
        // Long names make a promise of about 80 kB.
        for publisher in 0..700 {
            offer(world, SOURCE, &format!("{publisher:060}"), 1);
        }
        load.finish(world);
        (0..dead).for_each(|dead| world.kill(KEEPER + dead));
        world.byte_us = byte_us;
        let asked = world.now;
        take_over(world);
        let (took, most) = (world.now.since(asked), ms(150 * byte_us));
        assert!(world.extent(STANDBY).is_some() && took < most, "{dead} dead, {byte_us} µs a byte: {took:?}");
    }
}

#[test]
fn a_thief_with_a_revoked_key_stops_no_stream_that_runs_and_none_after_an_order() {
    let (world, load) = &mut busy(3);
    let forge = |world: &mut World| {
        world.hearsay(SOURCE, 99, 1 << 40);
        world.hearsay(SOURCE, 99, u64::MAX);
        world.hearsay(SOURCE, u64::MAX, 1 << 40);
    };
    let restart = |world: &mut World, hosts: &[usize]| {
        hosts.iter().for_each(|&host| world.cut_power(host));
        hosts.iter().for_each(|&host| world.start(host));
        forge(world);
    };
    forge(world);
    assert!(flows(world, load));
    restart(world, &[SOURCE]);
    assert!(flows(world, load));
    restart(world, &[SOURCE, A, B, C]);
    assert!(!flows(world, load) && world.alarmed(SOURCE, "log_diverged"));
    world.order(|stream| stream.era += 1);
    assert!(flows(world, load));
    restart(world, &[SOURCE, A, B, C]);
    assert!(flows(world, load));
}
