//! Disks and memory that go back in time.

use rankcast_wire::api::{Answer, Outcome, Request as Ask};

use crate::{
    checker::check_converged,
    keeping::{busy, counts, finish, flows},
    publisher::{Load, publish},
    world::{KEEPER, SOURCE, STANDBY, STREAM, TWIN, World, ms},
};

/// Replaces all cuts by one between `side` and the rest.
pub fn split(world: &mut World, side: &[usize]) {
    let hosts = world.hosts.len();
    let pairs = (0..hosts).flat_map(|a| (0..hosts).map(move |b| (a, b)));
    world.cut = pairs.filter(|(a, b)| side.contains(a) != side.contains(b)).collect();
}

/// Offers a publisher's request, and returns its number if it is committed.
pub fn offer(world: &mut World, source: usize, publisher: &str, request: u64) -> Option<u64> {
    match world.call(source, |ticket| Ask::Publish { ticket, publish: publish(publisher, request) }) {
        Answer::Outcome(Outcome::Committed(seq)) => seq,
        _ => None,
    }
}

pub fn take_over(world: &mut World) {
    world.call(STANDBY, |ticket| Ask::Takeover { ticket });
}

/// Five keepers, of which only the first three have the last batch. They and the source lose power. The first
/// comes back with an empty disk, and the second with an old one. Returns that batch's number.
fn lose_two_of_three_copies(world: &mut World) -> u64 {
    let [a, b, c, d, e] = [0, 1, 2, 3, 4].map(|keeper| KEEPER + keeper);
    let old = world.hosts[b].disk.clone();
    split(world, &[d, e, STANDBY]);
    let seq = offer(world, SOURCE, "p", 1).unwrap();
    [SOURCE, a, b, c].into_iter().for_each(|host| world.cut_power(host));
    world.run(ms(10));
    world.wipe(a);
    world.hosts[b].disk = old;
    world.cut.clear();
    [a, b].into_iter().for_each(|host| world.start(host));
    seq
}

#[test]
fn five_keepers_lose_nothing_when_one_disk_is_empty_and_one_is_old() {
    let (world, load) = &mut busy(5);
    load.finish(world);
    let seq = lose_two_of_three_copies(world);
    world.run(ms(2000));
    take_over(world);
    assert_eq!(offer(world, STANDBY, "q", 1), None);
    world.start(KEEPER + 2);
    world.run(ms(1000));
    take_over(world);
    assert_eq!(offer(world, STANDBY, "q", 1), Some(seq + 1));
}

#[test]
fn an_emptied_keeper_does_not_count_on_what_a_peer_held_before_that_had_caught_up() {
    let (world, load) = &mut busy(5);
    load.finish(world);
    lose_two_of_three_copies(world);
    let [a, b, c] = [0, 1, 2].map(|keeper| KEEPER + keeper);
    world.run(ms(500));
    // Only `b` reaches the keeper that has the batch. `a` hears of that, and cannot ask for entries.
    world
        .cut
        .extend(world.keepers().into_iter().filter(|&far| far != b).flat_map(|far| [(c, far), (far, c)]));
    world.cut.extend(world.keepers().into_iter().map(|far| (a, far)));
    world.start(c);
    world.run(ms(2000));
    assert!(!counts(world, a));
    world.cut.clear();
    world.start(SOURCE);
    assert!(flows(world, load));
    finish(world, load);
}

#[test]
fn five_keepers_that_all_lose_power_go_on_once_all_are_back_or_by_order() {
    for ordered in [false, true] {
        let (world, load) = &mut busy(5);
        world.keepers().into_iter().for_each(|host| world.cut_power(host));
        (KEEPER..KEEPER + 4).for_each(|host| world.start(host));
        assert!(!flows(world, load) && world.alarmed(KEEPER, "keeper_merging"));
        if ordered {
            world.order(|stream| stream.era += 1);
        } else {
            world.start(KEEPER + 4);
        }
        assert!(flows(world, load));
    }
}

/// An idle deployment, and a copy of it as it is now.
pub fn with_snapshot(keepers: usize) -> (World, Load, World) {
    let [(mut snapshot, mut earlier), (mut world, mut load)] = [busy(keepers), busy(keepers)];
    earlier.finish(&mut snapshot);
    load.finish(&mut world);
    (world, load, snapshot)
}

#[test]
fn a_source_restored_to_a_recent_snapshot_uses_no_number_twice() {
    for (lost, offered, away_ms) in [(1, 1, 2500), (1, 3, 2500), (3, 3, 2500), (3, 1, 2500), (1, 3, 100)] {
        let (mut world, mut load, snapshot) = with_snapshot(3);
        let world = &mut world;
        let last = (1..=lost).map(|request| offer(world, SOURCE, "p", request).unwrap()).last().unwrap();
        split(world, &[SOURCE]);
        world.run(ms(10));
        world.restore(SOURCE, snapshot, true);
        // A client is back before the links are.
        for request in 1..=offered {
            world.ask(SOURCE, |ticket| Ask::Publish { ticket, publish: publish("q", request) });
            world.run(ms(40));
        }
        world.run(ms(away_ms));
        world.cut.clear();
        world.ask(SOURCE, |ticket| Ask::Publish { ticket, publish: publish("r", 1) });
        world.run(ms(3000));
        assert!(offer(world, SOURCE, "q", 1) > Some(last));
        finish(world, &mut load);
    }
}

#[test]
fn what_a_restored_source_gave_a_keeper_that_lagged_replaces_nothing() {
    for (lost, offered, restarts) in [(1, 1, false), (1, 5, false), (5, 1, false), (1, 5, true), (5, 2, true)]
    {
        let (mut world, mut load, snapshot) = with_snapshot(3);
        let (world, lagging) = (&mut world, KEEPER + 2);
        split(world, &[lagging]);
        let first = world.extent(SOURCE).unwrap().next;
        (1..=lost).for_each(|request| assert!(offer(world, SOURCE, "p", request).is_some()));
        world.run(ms(10));
        split(world, &[SOURCE, lagging]);
        world.run(ms(10));
        world.restore(SOURCE, snapshot, true);
        for request in 1..=offered {
            world.ask(SOURCE, |ticket| Ask::Publish { ticket, publish: publish("q", request) });
            world.run(ms(40));
        }
        for host in world.keepers().into_iter().filter(|_| restarts) {
            world.kill(host);
            world.start(host);
        }
        world.cut.clear();
        for _ in 0..300 {
            world.read(lagging, first..first + 10);
            world.run(ms(10));
        }
        assert!(flows(world, &mut load));
        assert_eq!(world.checker.batches[&first].publisher, "p");
        finish(world, &mut load);
    }
}

#[test]
fn what_a_restored_source_gave_one_keeper_halts_no_claim_that_needs_them_all() {
    let (mut world, mut load, snapshot) = with_snapshot(3);
    let (world, [a, b, c]) = (&mut world, [0, 1, 2].map(|keeper| KEEPER + keeper));
    // Two keepers store a batch, and never hear that it is committed.
    split(world, &[c]);
    world.cut.extend([(a, SOURCE), (b, SOURCE)]);
    world.ask(SOURCE, |ticket| Ask::Publish { ticket, publish: publish("p", 1) });
    world.run(ms(20));
    split(world, &[SOURCE, c]);
    world.restore(SOURCE, snapshot, true);
    for request in 1..=3 {
        world.ask(SOURCE, |ticket| Ask::Publish { ticket, publish: publish("q", request) });
        world.run(ms(40));
    }
    [SOURCE, a].into_iter().for_each(|host| world.kill(host));
    [SOURCE, a].into_iter().for_each(|host| world.start(host));
    world.cut.clear();
    assert!(flows(world, &mut load));
    finish(world, &mut load);
}

/// Puts back a keeper's memory and its disk.
pub fn restore_keeper(world: &mut World, host: usize, snapshot: World, clock_goes_back: bool) {
    world.hosts[host].disk = snapshot.hosts[host].disk.clone();
    world.restore(host, snapshot, clock_goes_back);
}

#[test]
fn a_keeper_restored_with_its_memory_does_not_vote_before_it_has_caught_up() {
    // With a clock that is set right, somebody must have heard from the keeper after its snapshot.
    for (heard_ms, clock_goes_back, standby_is_new) in [(0, true, false), (0, true, true), (500, false, true)]
    {
        let (mut world, _, snapshot) = with_snapshot(3);
        let (world, [a, b, c]) = (&mut world, [0, 1, 2].map(|keeper| KEEPER + keeper));
        world.run(ms(heard_ms));
        split(world, &[c, STANDBY]);
        let seq = offer(world, SOURCE, "p", 1).unwrap();
        [SOURCE, a].into_iter().for_each(|host| world.cut_power(host));
        world.run(ms(10));
        restore_keeper(world, b, snapshot, clock_goes_back);
        world.cut.clear();
        if standby_is_new {
            // All that it knows of `b` is then what `c` tells it.
            world.cut.extend([(b, c), (c, b)]);
            world.kill(STANDBY);
            world.start(STANDBY);
        }
        world.run(ms(2000));
        take_over(world);
        assert_eq!(offer(world, STANDBY, "q", 1), None);
        world.cut.clear();
        world.start(a);
        world.run(ms(1000));
        take_over(world);
        assert_eq!(offer(world, STANDBY, "q", 1), Some(seq + 1));
        world.run(ms(500));
        check_converged(world, STANDBY);
    }
}

#[test]
fn a_restored_keeper_does_not_vote_for_a_new_source_whose_first_word_from_the_third_is_a_frame() {
    for joined_ms in (0..100).step_by(10) {
        let (mut world, _, mut snapshot) = with_snapshot(3);
        let [a, b, c] = [0, 1, 2].map(|keeper| KEEPER + keeper);
        // The third keeper last hears frames. It will copy a batch from the second, and report that in a frame.
        for world in [&mut world, &mut snapshot] {
            world.run(ms(30));
            assert!(offer(world, SOURCE, "o", 1).is_some());
            split(world, &[c, STANDBY]);
            assert!(offer(world, SOURCE, "p", 1).is_some());
        }
        let world = &mut world;
        let seq = offer(world, SOURCE, "p", 2).unwrap();
        [a, b].into_iter().for_each(|host| world.kill(host));
        world.wipe(SOURCE);
        world.run(ms(1000 + joined_ms));
        restore_keeper(world, b, snapshot, true);
        world.start(SOURCE);
        world.run(ms(3500));
        world.cut.clear();
        world.run(ms(500));
        assert_eq!(offer(world, SOURCE, "q", 1), None);
        world.start(a);
        world.run(ms(2000));
        assert_eq!(offer(world, SOURCE, "q", 1), Some(seq + 1));
    }
}

#[test]
fn a_restored_keeper_does_not_vote_for_a_writer_that_it_had_helped_to_replace() {
    let (mut world, _, snapshot) = with_snapshot(3);
    let (world, [a, b, c]) = (&mut world, [0, 1, 2].map(|keeper| KEEPER + keeper));
    split(world, &[SOURCE, c]);
    take_over(world);
    assert!(offer(world, STANDBY, "q", 1).is_some());
    world.kill(b);
    world.run(ms(10));
    split(world, &[STANDBY, a]);
    restore_keeper(world, b, snapshot, true);
    assert_eq!(offer(world, SOURCE, "p", 1), None);
}

#[test]
fn with_one_keeper_dead_another_may_still_be_paused_or_cut_off() {
    let (world, load) = &mut busy(3);
    world.kill(KEEPER);
    world.hosts[KEEPER + 1].paused_until = world.now + ms(3000);
    assert!(flows(world, load));
    split(world, &[KEEPER + 1]);
    load.run(3000, world);
    world.kill(SOURCE);
    world.start(SOURCE);
    world.cut.clear();
    assert!(flows(world, load));
}

#[test]
fn a_clock_that_stood_still_costs_a_stream_nothing_while_all_keepers_run() {
    let (world, load) = &mut busy(3);
    for host in [KEEPER, KEEPER + 1, SOURCE] {
        world.freeze(host, ms(1500));
        assert!(flows(world, load));
    }
    finish(world, load);
}

#[test]
fn a_source_notices_the_loss_of_every_keepers_disk_however_soon_after_a_restart_of_the_log() {
    for after_ms in [0, 200, 400, 600] {
        let (world, load) = &mut busy(3);
        world.order(|stream| stream.era += 1);
        while world.checker.released.keys().all(|&seq| rankcast_wire::era_of(seq) == 0) {
            load.run(20, world);
        }
        load.run(after_ms, world);
        world.cut_power(SOURCE);
        world.keepers().into_iter().for_each(|host| world.wipe(host));
        world.run(ms(100));
        world.keepers().into_iter().chain([SOURCE]).for_each(|host| world.start(host));
        assert!(!flows(world, load) && world.alarmed(SOURCE, "cannot_commit"));
    }
}

#[test]
fn a_restored_keeper_is_not_counted_for_an_entry_that_reaches_it_before_any_mark() {
    for frame_loss in [0.0, 1.0] {
        let (mut world, _, snapshot) = with_snapshot(3);
        let (world, [a, b, c]) = (&mut world, [0, 1, 2].map(|keeper| KEEPER + keeper));
        split(world, &[SOURCE, c]);
        take_over(world);
        let seq = offer(world, STANDBY, "q", 1).unwrap();
        world.kill(b);
        world.run(ms(300));
        restore_keeper(world, b, snapshot, true);
        // Only the old writer reaches `b`, just as it sends an entry.
        split(world, &[STANDBY, a]);
        world.cut.extend([(b, c), (c, b)]);
        world.frame_loss = frame_loss;
        world.ask(SOURCE, |ticket| Ask::Publish { ticket, publish: publish("p", 1) });
        for _ in 0..100 {
            world.read(c, seq..seq + 1);
            world.run(ms(10));
        }
        assert_eq!(world.extent(c).unwrap().next, seq);
    }
}

/// Restarts the log while the third keeper is away, and commits a batch. The first keeper then dies, the second
/// gets its log from before the order, maybe `with_topology`, and the third comes back. Returns that batch's number.
fn undo_a_restart_of_the_log(world: &mut World, with_topology: bool) -> u64 {
    let [a, b, c] = [0, 1, 2].map(|keeper| KEEPER + keeper);
    let (old, mesh) = (world.hosts[b].disk.clone(), world.mesh.clone());
    world.kill(c);
    world.order(|stream| stream.era += 1);
    world.run(ms(2000));
    let seq = offer(world, SOURCE, "p", 1).unwrap();
    world.run(ms(100));
    [SOURCE, STANDBY, a, b].into_iter().for_each(|host| world.kill(host));
    world.run(ms(10));
    world.hosts[b].disk = old;
    if with_topology {
        world.hosts[b].mesh = mesh;
    }
    [b, c].into_iter().for_each(|host| world.start(host));
    seq
}

#[test]
fn a_source_keeps_an_order_from_restarting_the_log_twice() {
    let (mut world, _, _) = with_snapshot(3);
    let world = &mut world;
    let seq = undo_a_restart_of_the_log(world, true);
    world.start(SOURCE);
    world.run(ms(4000));
    assert_eq!(offer(world, SOURCE, "q", 1), None);
    world.start(KEEPER);
    world.run(ms(2000));
    world.kill(SOURCE);
    world.start(SOURCE);
    world.run(ms(2000));
    assert_eq!(offer(world, SOURCE, "q", 1), Some(seq + 1));
}

/// The same, after which the source starts with no disk.
fn undo_it_with_no_witness(with_topology: bool) -> World {
    let (mut world, _, _) = with_snapshot(3);
    undo_a_restart_of_the_log(&mut world, with_topology);
    world.wipe(SOURCE);
    world.start(SOURCE);
    world.run(ms(4000));
    world
}

#[test]
fn an_order_restarts_the_log_once_though_no_witness_is_left() {
    let world = &mut undo_it_with_no_witness(false);
    assert!(world.extent(SOURCE).is_none(), "it goes on");
    world.order(|stream| stream.era += 1);
    world.run(ms(2000));
    assert_eq!(offer(world, SOURCE, "q", 1), Some(rankcast_wire::era_start(2)));
}

#[test]
fn an_order_restarts_the_log_once_though_a_keepers_topology_was_put_back_too() {
    assert!(undo_it_with_no_witness(true).extent(SOURCE).is_none());
}

#[test]
fn with_a_minority_dead_a_keeper_whose_clock_stood_still_counts_again_on_the_word_of_the_sources() {
    for (keepers, frozen_ms) in [(3, 20), (3, 700), (5, 700)] {
        let (world, load) = &mut busy(keepers);
        (1..=keepers / 2).for_each(|dead| world.kill(KEEPER + dead));
        for _ in 0..2 {
            world.freeze(KEEPER, ms(frozen_ms));
            assert!(flows(world, load), "{keepers} keepers, {frozen_ms} ms");
        }
    }
}

#[test]
fn a_restored_keeper_stays_out_if_a_source_can_have_forgotten_a_takeover() {
    for standby in ["remembers", "restarts empty", "is restored"] {
        let (mut world, _, snapshot) = with_snapshot(3);
        let (world, b) = (&mut world, KEEPER + 1);
        lose_the_keepers_that_knew_of_a_takeover(world, snapshot);
        if standby == "restarts empty" {
            world.wipe(STANDBY);
            world.start(STANDBY);
        } else if standby == "is restored" {
            world.restore(STANDBY, with_snapshot(3).2, true);
        }
        world.cut.clear();
        world.run(ms(5000));
        assert!(!counts(world, b), "the standby {standby}");
    }
}

#[test]
fn a_restored_keeper_stays_out_if_the_writer_was_restored_too_or_has_batches_that_it_cannot_get() {
    for together in [false, true] {
        let (mut world, _, snapshot) = with_snapshot(3);
        let (world, [a, b, c]) = (&mut world, [0, 1, 2].map(|keeper| KEEPER + keeper));
        split(world, &[c, STANDBY]);
        assert!(offer(world, SOURCE, "p", 1).is_some());
        world.run(ms(1000));
        [a, b].into_iter().for_each(|host| world.kill(host));
        world.run(ms(10));
        restore_keeper(world, b, snapshot, true);
        if together {
            world.restore(SOURCE, with_snapshot(3).2, true);
        }
        world.run(ms(300));
        world.cut.clear();
        world.run(ms(5000));
        assert!(!counts(world, b), "together: {together}");
    }
}

/// A second copy of the source commits a batch with two keepers, out of all others' hearing. It and the first keeper
/// die, and the second is put back. Returns that copy's epoch, and the number after its batch.
fn lose_all_that_knew_of_a_twin(world: &mut World, snapshot: World) -> (u64, u64) {
    let [a, b, c] = [0, 1, 2].map(|keeper| KEEPER + keeper);
    split(world, &[SOURCE, STANDBY, c]);
    world.start(TWIN);
    world.run(ms(1000));
    let seq = offer(world, TWIN, "p", 1).unwrap();
    let epoch = world.writer(TWIN).unwrap().epoch().unwrap();
    [TWIN, a, b].into_iter().for_each(|host| world.kill(host));
    world.run(ms(10));
    restore_keeper(world, b, snapshot, true);
    world.cut.clear();
    (epoch, seq + 1)
}

#[test]
fn a_restored_keeper_stays_out_if_a_relay_has_shown_that_another_copy_took_over() {
    for shown in [SOURCE, STANDBY] {
        let (mut world, _, snapshot) = with_snapshot(3);
        let (epoch, next) = lose_all_that_knew_of_a_twin(&mut world, snapshot);
        world.witness(shown, epoch, next);
        world.run(ms(5000));
        assert!(!counts(&world, KEEPER + 1));
    }
}

#[test]
fn a_restored_keeper_stays_out_if_it_was_heard_after_its_snapshot() {
    let (mut world, _, snapshot) = with_snapshot(3);
    world.run(ms(500));
    lose_all_that_knew_of_a_twin(&mut world, snapshot);
    world.run(ms(5000));
    assert!(!counts(&world, KEEPER + 1));
}

#[test]
fn a_restored_keeper_stays_out_though_only_a_dead_copy_of_the_source_knew_better() {
    let (mut world, _, snapshot) = with_snapshot(3);
    lose_all_that_knew_of_a_twin(&mut world, snapshot);
    world.run(ms(5000));
    assert!(!counts(&world, KEEPER + 1), "it counts");
}

/// The standby takes over and commits a batch with two keepers, out of all others' hearing. The first keeper dies, and
/// the second is put back.
fn lose_the_keepers_that_knew_of_a_takeover(world: &mut World, snapshot: World) {
    let [a, b, c] = [0, 1, 2].map(|keeper| KEEPER + keeper);
    split(world, &[SOURCE, c]);
    take_over(world);
    assert!(offer(world, STANDBY, "q", 1).is_some());
    [a, b].into_iter().for_each(|host| world.kill(host));
    world.run(ms(500));
    restore_keeper(world, b, snapshot, true);
}

#[test]
fn the_word_of_a_standby_is_still_needed_once_it_has_been_taken_out_of_the_topology() {
    for writer_knows in [true, false] {
        let (mut world, _, snapshot) = with_snapshot(3);
        let world = &mut world;
        lose_the_keepers_that_knew_of_a_takeover(world, snapshot);
        world.kill(STANDBY);
        world.cut.clear();
        world.order(|stream| stream.sources.truncate(1));
        if !writer_knows {
            // It then ignores the order, as one that is older than its own.
            world.hosts[SOURCE].mesh = world.mesh.clone();
        }
        world.run(ms(5000));
        assert_eq!(offer(world, SOURCE, "p", 1), None, "the writer knows: {writer_knows}");
    }
}

#[test]
fn a_restored_keeper_stays_out_though_the_standby_was_put_back_to_before_every_keepers_restart() {
    let [(mut world, _, old), (snapshot, ..)] = [(); 2].map(|()| {
        let (mut world, load, old) = with_snapshot(3);
        for keeper in world.keepers() {
            world.kill(keeper);
            world.start(keeper);
            world.run(ms(1000));
        }
        (world, load, old)
    });
    let world = &mut world;
    lose_the_keepers_that_knew_of_a_takeover(world, snapshot);
    world.hosts[STANDBY].disk = old.hosts[STANDBY].disk.clone();
    world.restore(STANDBY, old, true);
    // It hears the others before the keeper that went back, so no clock leaps ahead.
    split(world, &[STANDBY]);
    world.run(ms(300));
    world.cut = [(KEEPER + 1, STANDBY)].into();
    world.run(ms(300));
    world.cut.clear();
    world.run(ms(5000));
    assert_eq!(offer(world, SOURCE, "p", 1), None);
}

#[test]
fn a_standby_that_left_before_a_freeze_is_not_waited_for() {
    let (world, load) = &mut busy(3);
    [STANDBY, KEEPER + 1].into_iter().for_each(|host| world.kill(host));
    world.order(|stream| stream.sources.truncate(1));
    load.run(1000, world);
    world.freeze(KEEPER, ms(700));
    assert!(flows(world, load));
}

#[test]
fn a_restored_keeper_stays_out_though_the_standby_was_restored_with_its_clock_set_right() {
    let (mut world, _, snapshot) = with_snapshot(3);
    lose_the_keepers_that_knew_of_a_takeover(&mut world, snapshot);
    split(&mut world, &[STANDBY]);
    world.run(ms(1000));
    let old = with_snapshot(3).2;
    world.hosts[STANDBY].disk = old.hosts[STANDBY].disk.clone();
    world.restore(STANDBY, old, false);
    world.cut = [(KEEPER + 1, STANDBY)].into();
    world.run(ms(300));
    world.cut.clear();
    world.run(ms(5000));
    assert!(!counts(&world, KEEPER + 1));
}

#[test]
fn an_order_restarts_a_backup_that_knows_of_more_takeovers_than_the_source() {
    let (world, load) = &mut busy(3);
    load.finish(world);
    take_over(world);
    world.call(SOURCE, |ticket| Ask::Takeover { ticket });
    let backups = Vec::from_iter(world.keepers().into_iter().map(|host| world.hosts[host].disk.clone()));
    let all = [&[SOURCE, STANDBY], &world.keepers()[..]].concat();
    all.iter().for_each(|&host| world.wipe(host));
    world.run(ms(10));
    world.sign(|topology| topology.streams.values_mut().for_each(|stream| stream.era += 1));
    for &host in &all {
        world.hosts[host].mesh = world.mesh.clone();
        world.start(host);
    }
    world.run(ms(4000));
    assert!(offer(world, SOURCE, "p", 1).is_some());
    for (host, backup) in world.keepers().into_iter().zip(backups) {
        world.kill(host);
        world.hosts[host].disk = backup;
    }
    world.order(|stream| stream.era += 1);
    world.run(ms(500));
    world.keepers().into_iter().for_each(|host| world.start(host));
    world.run(ms(4000));
    assert_eq!(offer(world, SOURCE, "q", 1), Some(rankcast_wire::era_start(2)));
}

#[test]
fn a_takeover_outlasts_an_order_on_backups_from_before_it() {
    let (world, load) = &mut busy(3);
    load.finish(world);
    let backups = Vec::from_iter(world.keepers().into_iter().map(|host| world.hosts[host].disk.clone()));
    take_over(world);
    let (seq, epoch) = (offer(world, STANDBY, "q", 1).unwrap(), world.writer(STANDBY).unwrap().epoch());
    world.witness(SOURCE, epoch.unwrap(), seq + 1);
    world.run(ms(1500));
    for (host, backup) in world.keepers().into_iter().zip(backups) {
        world.kill(host);
        world.hosts[host].disk = backup;
    }
    [SOURCE, STANDBY].into_iter().for_each(|host| world.cut_power(host));
    world.run(ms(10));
    [SOURCE, STANDBY].into_iter().chain(world.keepers()).for_each(|host| world.start(host));
    world.run(ms(4000));
    // The order names the source that operators want.
    world.sign(|topology| topology.streams.get_mut(&STREAM).unwrap().era += 1);
    let standby = world.hosts[STANDBY].node;
    world.amend(|topology| topology.extensions.orders.get_mut(&STREAM).unwrap().writer = Some(standby));
    world.run(ms(2000));
    assert!(world.extent(SOURCE).is_none());
    assert_eq!(offer(world, STANDBY, "r", 1), Some(rankcast_wire::era_start(1)));
}

#[test]
fn a_keeper_that_is_restored_from_an_old_snapshot_is_seated_again_at_once() {
    let (mut world, mut load, snapshot) = with_snapshot(3);
    let world = &mut world;
    load.run(20_000, world);
    world.kill(KEEPER);
    world.run(ms(20));
    restore_keeper(world, KEEPER, snapshot, true);
    load.run(2000, world);
    assert!(counts(world, KEEPER));
}

#[test]
fn a_keeper_gives_up_what_only_a_restored_source_sent_it_for_a_later_epochs_log() {
    let (mut world, mut load, snapshot) = with_snapshot(3);
    let world = &mut world;
    let offer_to = |world: &mut World, keeper, publisher, requests| {
        split(world, &[SOURCE, keeper]);
        for request in 1..=requests {
            world.ask(SOURCE, |ticket| Ask::Publish { ticket, publish: publish(publisher, request) });
            world.run(ms(20));
        }
        world.kill(SOURCE);
        world.run(ms(20));
    };
    world.kill(KEEPER + 2);
    offer_to(world, KEEPER, "p", 3);
    world.restore(SOURCE, snapshot, true);
    offer_to(world, KEEPER + 1, "q", 1);
    world.cut.clear();
    // The third has restarted, so every keeper is needed. It takes the longer history.
    world.start(KEEPER + 2);
    world.cut.extend([(KEEPER + 1, KEEPER + 2)]);
    world.run(ms(500));
    world.cut.clear();
    world.start(SOURCE);
    assert!(flows(world, &mut load));
}
