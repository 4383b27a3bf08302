//! Orders whose only survivor has started on a last segment that is damaged.

use std::ops::Range;

use rankcast_wire::{
    Seq,
    api::{Answer, Publish, Request},
    disk::{self, Op, Outcome},
};

use crate::{
    archiving::keeping,
    checker::{Survivor, check_converged_but_for},
    keeping::flows,
    publisher::{Load, publish},
    regrouping::keepers,
    world::{KEEPER, SOURCE, STANDBY, World, ms},
};

const BATCHES: Seq = 40;

fn on_disk(world: &mut World, host: usize, op: Op) -> Outcome {
    world.hosts[host].disk.apply(disk::Request { token: 0, op }).result.unwrap()
}

/// Zeroes the bytes that `damage` picks from a keeper's last segment. Returns that as it was, and as it is.
fn damage_last_segment(
    world: &mut World,
    host: usize,
    damage: impl FnOnce(&[u8]) -> Range<usize>,
) -> (Vec<u8>, Vec<u8>) {
    let Outcome::Listed(mut files) = on_disk(world, host, Op::List { prefix: "log-".into() }) else {
        panic!()
    };
    let (file, len) = files.pop().unwrap();
    let read = Op::Read { file: file.clone(), offset: 0, len: len as usize };
    let Outcome::Read(stored) = on_disk(world, host, read) else { panic!() };
    let mut bytes = stored.to_vec();
    bytes[damage(&stored)].fill(0);
    on_disk(world, host, Op::Replace { file, bytes: bytes.clone().into() });
    (stored.to_vec(), bytes)
}

/// Commits batches, some to an earlier segment, and zeroes the bytes that `damage` picks from the survivor's last.
/// An order must then lose just the batches whose frames have changed.
fn check_order_after(damage: impl FnOnce(&[u8]) -> Range<usize>, restarts: usize, hinder: fn(&mut World)) {
    check_order_in(&mut keeping(1, 600, None), damage, restarts, hinder);
}

fn check_order_in(
    world: &mut World,
    damage: impl FnOnce(&[u8]) -> Range<usize>,
    restarts: usize,
    hinder: fn(&mut World),
) {
    let [a, b, c] = keepers();
    for request in 1..=BATCHES {
        if request == 11 {
            world.kill(a);
            world.start(a);
            world.run(ms(500));
        }
        let publish = Publish { payload: format!("batch {request:04}").into(), ..publish("p", request) };
        world.call(SOURCE, |ticket| Request::Publish { ticket, publish });
    }
    world.run(ms(1500));
    let history = world.writer(SOURCE).unwrap().history();
    [SOURCE, b, c].into_iter().for_each(|host| world.wipe(host));
    world.cut_power(a);
    world.run(ms(100));

    let (stored, bytes) = damage_last_segment(world, a, damage);
    let is_hit = |&seq: &Seq| bytes[frame_of(&stored, seq)] != stored[frame_of(&stored, seq)];
    let hit = Vec::from_iter((11..=BATCHES).filter(is_hit));

    hinder(world);
    for _ in 0..restarts {
        world.cut_power(a);
        [SOURCE, a, b, c].into_iter().for_each(|host| world.start(host));
        world.run(ms(6000));
    }
    world.order(|stream| stream.era += 1);
    world.run(ms(2000) + 2 * world.hosts[a].topology_delay);
    assert_eq!(world.extent(SOURCE).unwrap().voids[0].start, BATCHES + 1, "sound batches are given up");
    assert_eq!(world.writer(SOURCE).unwrap().history(), history);
    world.cut.clear();
    let load = &mut Load::new();
    assert!(flows(world, load));
    if !world.keeper(a).unwrap().counts() {
        load.run(2000, world);
        assert!((1..=BATCHES).all(|seq| Survivor::of(world, b).serves(seq) != hit.contains(&seq)));
        (world.hosts[a].disk.failing_syncs, world.hosts[a].disk.capacity) = (None, None);
        load.run(3000, world);
    }
    load.finish(world);
    let lost = world.writer(SOURCE).unwrap().lost();
    check_converged_but_for(world, SOURCE, &lost);
    assert_eq!((world.extent(SOURCE).unwrap().oldest, Vec::from_iter(lost.into_iter().flatten())), (1, hit));
}

fn frame_of(segment: &[u8], seq: Seq) -> Range<usize> {
    let text = format!("batch {seq:04}");
    let place = segment.windows(text.len()).position(|it| it == text.as_bytes()).unwrap();
    frames_of(segment).find(|frame| frame.contains(&place)).unwrap()
}

fn frames_of(segment: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let frame_at = |at: usize| Some(at..at + 8 + u32::from_le_bytes(*segment[at..].first_chunk()?) as usize);
    std::iter::successors(frame_at(0), move |last| frame_at(last.end))
}

#[test]
fn an_order_loses_only_the_damaged_batch_of_a_survivors_last_segment_however_often_that_restarts() {
    [1, 3]
        .into_iter()
        .for_each(|restarts| check_order_after(|segment| frame_of(segment, 20), restarts, |_| {}));
}

#[test]
fn an_order_loses_only_the_batches_in_a_bad_sector_wherever_in_the_last_segment_that_lies() {
    (0..20).for_each(|sector| check_order_after(|_| 512 * sector..512 * (sector + 1), 1, |_| {}));
}

#[test]
fn an_order_loses_only_the_damaged_batch_of_a_survivor_that_cannot_write() {
    let faults: [fn(&mut World); 2] = [
        |world| world.hosts[KEEPER].disk.failing_syncs = Some(0),
        |world| world.hosts[KEEPER].disk.capacity = Some(0),
    ];
    faults.into_iter().for_each(|fault| check_order_after(|segment| frame_of(segment, 20), 1, fault));
}

#[test]
fn an_order_loses_only_the_damaged_batch_though_nothing_is_kept_past_the_retention_time() {
    let retain_for_keep_s = |world: &mut World| world.amend(|topology| topology.retention = ms(600_000));
    check_order_after(|segment| frame_of(segment, 20), 1, retain_for_keep_s);
}

#[test]
#[should_panic(expected = "known bug: nothing shows what the job has sent")]
fn a_job_can_be_resumed_after_an_order_has_lost_one_of_its_batches_to_damage() {
    let world = &mut keeping(1, 600, None);
    check_order_in(world, |segment| frame_of(segment, 20), 1, |_| {});
    let answer = world.call(SOURCE, |ticket| Request::LastRequest { ticket, publisher: "p".into() });
    let Answer::LastRequest(known) = answer else { panic!("{answer:?}") };
    assert!(known.digest.is_some(), "known bug: nothing shows what the job has sent");
}

#[test]
fn a_damaged_keeper_that_cannot_write_makes_the_log_forget_no_request_while_a_sound_one_is_late() {
    let ([a, b, c], world) = (keepers(), &mut keeping(1, 600, None));
    world.kill(b);
    for (number, publisher) in [(1, "job"), (2, "p"), (3, "q"), (4, "r")] {
        let publish = Publish { payload: format!("batch {number:04}").into(), ..publish(publisher, 1) };
        world.call(SOURCE, |ticket| Request::Publish { ticket, publish });
    }
    world.run(ms(500));
    [SOURCE, a, c].into_iter().for_each(|host| world.cut_power(host));
    damage_last_segment(world, a, |segment| frame_of(segment, 1));
    world.hosts[a].disk.failing_syncs = Some(0);
    [SOURCE, a, b].into_iter().for_each(|host| world.start(host));
    world.run(ms(5000));
    world.start(c);
    world.run(ms(3000));
    world.hosts[a].disk.failing_syncs = None;
    world.run(ms(5000));

    [SOURCE, c].into_iter().for_each(|host| world.kill(host));
    world.start(SOURCE);
    world.run(ms(3000));
    let answer = world.call(SOURCE, |ticket| Request::LastRequest { ticket, publisher: "job".into() });
    assert!(matches!(&answer, Answer::LastRequest(known) if known.last == 1), "{answer:?}");
}

#[test]
fn an_era_waits_for_the_salvage_of_a_survivor_that_only_its_peers_hear() {
    let world = &mut keeping(1, 600, None);
    check_order_in(
        world,
        |segment| frame_of(segment, 20),
        1,
        |world| {
            (world.hosts[KEEPER].disk.failing_syncs, world.hosts[KEEPER].topology_delay) = (Some(0), ms(700));
            world.cut.extend([(KEEPER, SOURCE), (KEEPER, STANDBY)]);
        },
    );
}

#[test]
fn an_era_waits_for_the_salvage_of_a_survivor_that_cannot_write_and_gets_the_order_late() {
    check_order_after(
        |segment| frame_of(segment, 20),
        1,
        |world| {
            (world.hosts[KEEPER].disk.failing_syncs, world.hosts[KEEPER].topology_delay) = (Some(0), ms(700))
        },
    );
}

/// The log's history depends on its latest charter, so one survivor's salvage gets another than the other keepers have.
#[test]
fn an_era_opens_though_one_survivor_has_lost_its_latest_charter() {
    for (seed, is_first, is_other_damaged) in
        [(1, true, true), (2, false, true), (3, true, false), (4, false, false)]
    {
        let ([a, b, c], world) = (keepers(), &mut keeping(seed, 600, None));
        let (a, b) = if is_first { (a, b) } else { (b, a) };
        for request in 1..=6 {
            if request == 3 {
                world.kill(c);
                world.start(c);
                world.run(ms(2000));
            }
            let publish = Publish { payload: format!("batch {request:04}").into(), ..publish("p", request) };
            world.call(SOURCE, |ticket| Request::Publish { ticket, publish });
        }
        world.run(ms(500));
        let history = world.writer(SOURCE).unwrap().history();
        [SOURCE, a, b, c].into_iter().for_each(|host| world.cut_power(host));
        damage_last_segment(world, a, |segment| {
            let entries = frames_of(segment).take_while(|frame| *frame != frame_of(segment, 3));
            entries.filter(|frame| segment[frame.start + 8] == 0).last().unwrap()
        });
        if is_other_damaged {
            damage_last_segment(world, b, |segment| frame_of(segment, 3));
        }
        [SOURCE, a, b].into_iter().for_each(|host| world.start(host));
        if !is_other_damaged {
            world.cut.extend([(a, b), (b, a)]);
        }
        world.run(ms(2000));
        world.order(|stream| stream.era += 1);
        world.run(ms(1000));
        world.cut.clear();
        world.run(ms(4000));
        assert_eq!(world.extent(SOURCE).expect("the era opens").voids[0].start, 7);
        assert_eq!(world.writer(SOURCE).unwrap().history(), history);
        world.start(c);
        let load = &mut Load::new();
        load.run(5000, world);
        load.finish(world);
        check_converged_but_for(world, SOURCE, &[]);
    }
}

#[test]
fn a_second_salvage_keeps_what_the_first_has_saved() {
    let ([a, b, c], world) = (keepers(), &mut keeping(1, 600, None));
    let commit = |world: &mut World, requests: Range<u64>| {
        for request in requests {
            let publisher = format!("p{request}");
            let publish = Publish { payload: format!("batch {request:04}").into(), ..publish(&publisher, 1) };
            world.call(SOURCE, |ticket| Request::Publish { ticket, publish });
        }
        world.run(ms(500));
    };
    let order_beside = |world: &mut World, survivor: usize, damaged: Seq| {
        [SOURCE, STANDBY, a, b, c].into_iter().filter(|&it| it != survivor).for_each(|host| world.wipe(host));
        world.cut_power(survivor);
        damage_last_segment(world, survivor, |segment| frame_of(segment, damaged));
        [SOURCE, a, b, c].into_iter().for_each(|host| world.start(host));
        world.run(ms(2000));
        world.order(|stream| stream.era += 1);
        world.run(ms(3000));
    };
    commit(world, 1..11);
    order_beside(world, a, 3);
    commit(world, 11..14);
    assert_eq!(world.extent(SOURCE).unwrap().voids[0].start, 11);
    order_beside(world, b, 1);
    assert_eq!(world.extent(SOURCE).unwrap().voids[0].start, 11, "sound batches are given up");
}
