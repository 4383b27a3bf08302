//! Batches that are kept beyond the retention time, while keepers have room.

use std::time::Duration;

use rand::RngExt;
use rankcast_topology::Keeping;
use rankcast_wire::{
    Seq,
    api::{Publish, Request},
    disk,
};

use crate::{
    chaos::run_seeds,
    checker::{Survivor, check_converged},
    keeping::contents,
    publisher::{Load, publish},
    world::{KEEPER, RETENTION, SOURCE, STANDBY, STREAM, World, ms},
};

const KEEPERS: [usize; 3] = [KEEPER, KEEPER + 1, KEEPER + 2];

/// A new deployment whose stream has this `keep_s` and `keep_mb`.
pub fn keeping(seed: u64, seconds: u32, megabytes: Option<u32>) -> World {
    let mut world = World::new(seed, 3);
    let keeping = Keeping { seconds: Some(seconds), megabytes, ..Keeping::default() };
    world.amend(|topology| _ = topology.extensions.keeping.insert(STREAM, keeping));
    world.run(ms(500));
    world
}

fn restart(world: &mut World, hosts: &[usize]) {
    hosts.iter().for_each(|&host| world.cut_power(host));
    hosts.iter().for_each(|&host| world.start(host));
}

fn oldest(world: &World) -> Seq {
    (0..world.hosts.len()).filter_map(|host| Some(world.extent(host)?.oldest)).max().unwrap_or(1)
}

/// How long ago the first batch from `seq` on was acknowledged.
fn age_of(world: &World, seq: Seq) -> Duration {
    world.checker.released.range(seq..).next().map_or(Duration::ZERO, |(_, &at)| world.now.since(at))
}

/// Checks that these keepers, started on their disks, together serve every batch that has not expired.
fn check_hold_all(world: &mut World, hosts: &[usize]) {
    let mut survivors = Vec::from_iter(hosts.iter().map(|&host| Survivor::of(world, host)));
    let mut seq = oldest(world);
    while seq < world.extent(hosts[0]).unwrap().next {
        let flights = survivors.iter_mut().map(|it| it.serve(seq)).find(|flights| !flights.is_empty());
        let flights = flights.unwrap_or_else(|| panic!("{hosts:?} lack {seq}"));
        assert!(flights[0].header().seqs().contains(&seq));
        flights.iter().for_each(|flight| world.checker.saw(flight));
        seq = flights.last().unwrap().header().seqs().end;
    }
}

#[test]
fn a_batch_is_due_after_the_retention_time_and_served_until_keep_s_has_passed() {
    let (world, load) = (&mut keeping(1, 30, None), &mut Load::new());
    load.run(29_000, world);
    assert_eq!(oldest(world), 1);
    load.run(11_000, world);
    let dues = [world.writer(SOURCE).unwrap().due(), world.keeper(KEEPER).unwrap().due()];
    for age in dues.map(|due| age_of(world, due.unwrap())) {
        assert!((RETENTION - ms(50)..RETENTION + ms(400)).contains(&age), "{age:?}");
    }
    let age = age_of(world, oldest(world));
    assert!((ms(29_950)..ms(30_400)).contains(&age), "{age:?}");
    load.finish(world);
    check_converged(world, SOURCE);
    world.run(ms(45_000));
    assert_eq!(oldest(world), world.extent(SOURCE).unwrap().next);
    assert!(KEEPERS.iter().all(|&host| world.hosts[host].disk.used() < 100_000));
}

#[test]
fn restarts_and_takeovers_neither_shorten_keep_s_nor_put_its_end_off() {
    let everyone = [SOURCE, KEEPER, KEEPER + 1, KEEPER + 2];
    let (world, load) = (&mut keeping(2, 24, None), &mut Load::new());
    for round in 0..24 {
        load.run(2500, world);
        let expired = world.checker.released.range(..oldest(world)).next_back();
        assert!(expired.is_none_or(|(_, &at)| world.now.since(at) >= ms(24_000)), "{expired:?}");
        assert!(age_of(world, oldest(world)) < ms(34_000), "{:?}", age_of(world, oldest(world)));
        match round % 4 {
            0 => restart(world, &everyone),
            1 => restart(world, &[KEEPER + round % 3]),
            _ => _ = world.ask([STANDBY, SOURCE][round % 2], |ticket| Request::Takeover { ticket }),
        }
    }
    load.finish(world);
    check_converged(world, SOURCE);
}

#[test]
fn a_log_stays_within_keep_mb_and_fills_most_of_it() {
    let (world, load, mut peak) = (&mut keeping(3, 600, Some(4)), &mut Load::new(), 0);
    for _ in 0..600 {
        load.run(100, world);
        peak = KEEPERS.iter().map(|&host| world.hosts[host].disk.used()).fold(peak, u64::max);
    }
    assert!((3_400_000..4_400_000).contains(&peak), "{peak}");
    assert!(oldest(world) > 1 && age_of(world, oldest(world)) > 3 * RETENTION);
    load.finish(world);
    // Keepers that started at their bound would let more go, and those below have nobody to tell.
    world.amend(|topology| topology.extensions.keeping.clear());
    world.run(ms(500));
    check_hold_all(world, &KEEPERS);
}

#[test]
fn disks_of_the_advised_size_never_fill_whoever_restarts() {
    for gap in [60_000, 1400] {
        let (world, load) = (&mut keeping(4, 600, None), &mut Load::new());
        let room = world.mesh.keeper_room(STREAM, 3);
        KEEPERS.into_iter().for_each(|host| world.hosts[host].disk.capacity = Some(room));
        for round in 0..90_000 / gap {
            load.run(gap, world);
            restart(world, &[KEEPER + round as usize % 3]);
        }
        load.run(30_000, world);
        assert!(!KEEPERS.iter().any(|&host| world.alarmed(host, "disk_failed")), "{:?}", world.alarms);
        assert!(oldest(world) > 1 && age_of(world, oldest(world)) > 2 * RETENTION);
    }
}

#[test]
fn disks_that_others_fill_give_up_the_archive_and_publishing_goes_on() {
    let (world, load) = (&mut keeping(5, 600, None), &mut Load::new());
    load.run(30_000, world);
    for host in KEEPERS {
        let disk = &mut world.hosts[host].disk;
        disk.capacity = Some(disk.used());
    }
    for _ in 0..100 {
        let before = load.acknowledged();
        load.run(300, world);
        assert!(load.acknowledged() > before);
    }
    load.finish(world);
    check_converged(world, SOURCE);
}

#[test]
fn one_keeper_that_is_short_of_room_or_new_costs_the_others_nothing() {
    let (world, load) = (&mut keeping(6, 600, None), &mut Load::new());
    world.hosts[KEEPER].disk.capacity = Some(3_000_000);
    load.run(40_000, world);
    world.wipe(KEEPER + 1);
    world.start(KEEPER + 1);
    load.run(1000, world);
    assert!(world.keeper(KEEPER + 1).unwrap().counts());
    let [new, old] = [KEEPER + 1, KEEPER + 2].map(|host| world.hosts[host].disk.used());
    assert!(new < old / 4, "it copied {new} of {old} B");
    world.kill(KEEPER + 2);
    load.run(5000, world);
    world.start(KEEPER + 2);
    load.run(15_000, world);
    assert_eq!(oldest(world), 1);
    check_hold_all(world, &[KEEPER + 2]);

    // Receivers are told of what is gone with the last that held it.
    world.kill(KEEPER + 2);
    load.run(10_500, world);
    assert!(oldest(world) > 1);
    check_hold_all(world, &[KEEPER, KEEPER + 1]);
}

#[test]
fn a_keeper_that_is_left_far_behind_does_not_hide_from_receivers_what_the_others_let_go() {
    let (world, load) = (&mut keeping(9, 600, Some(3)), &mut Load::new());
    load.run(1000, world);
    // The others hear it, and it hears nobody.
    world.cut.extend((0..world.hosts.len()).map(|from| (from, KEEPER)));
    load.run(45_000, world);
    load.finish(world);
    assert!(oldest(world) > 1);
}

#[test]
fn a_new_keeper_that_is_cut_off_from_its_peers_expires_nothing() {
    let (world, load) = (&mut keeping(10, 600, None), &mut Load::new());
    load.run(15_000, world);
    world.wipe(KEEPER);
    world.start(KEEPER);
    load.run(1000, world);
    world.cut.extend(KEEPERS.map(|peer| (peer, KEEPER)));
    load.run(15_000, world);
    assert_eq!(oldest(world), 1);
}

/// One of the faults that leave most disks as they were.
fn fault(world: &mut World, load: &mut Load) {
    let (keeper, span) = (KEEPERS[world.rng.random_range(0..3)], world.rng.random_range(0..9000));
    match world.rng.random_range(0..8) {
        0 => restart(world, &[SOURCE, KEEPER, KEEPER + 1, KEEPER + 2]),
        1 => world.cut_power(keeper),
        2 => world.wipe(keeper),
        3 => world.hosts[keeper].disk.failing_syncs = Some(span),
        4 => world.hosts[keeper].disk.capacity = Some(world.hosts[keeper].disk.used() + span),
        5 => {
            // One keeper stores flights that the next writer's replace.
            let others = KEEPERS.into_iter().filter(|&other| other != keeper);
            world.cut.extend(others.flat_map(|to| [(SOURCE, to), (STANDBY, to), (keeper, to)]));
            load.run(200, world);
            world.cut_power(keeper);
            restart(world, &[SOURCE, STANDBY]);
            world.cut.clear();
        }
        _ => _ = world.ask([SOURCE, STANDBY][span as usize % 2], |ticket| Request::Takeover { ticket }),
    }
    load.run(span, world);
    (world.hosts[keeper].disk.failing_syncs, world.hosts[keeper].disk.capacity) = (None, None);
    world.start(keeper);
    load.run(3000, world);
}

#[test]
fn after_random_faults_some_keeper_serves_each_unexpired_batch_and_none_serves_another() {
    run_seeds("0..4", |seed| {
        let megabytes = [None, Some(3)][seed as usize % 2];
        let (world, load) = (&mut keeping(seed, 600, megabytes), &mut Load::new());
        load.run(1000, world);
        (0..8).for_each(|_| fault(world, load));
        load.finish(world);
        world.amend(|topology| topology.extensions.keeping.clear());
        world.run(ms(500));
        check_hold_all(world, &KEEPERS);
        for host in KEEPERS {
            let mut survivor = Survivor::of(world, host);
            for seq in (1..world.extent(host).unwrap().next).step_by(40) {
                survivor.serve(seq).iter().for_each(|flight| world.checker.saw(flight));
            }
        }
    });
}

#[test]
fn a_keeper_counts_before_it_has_read_what_it_archived() {
    let bytes_read = |seconds| {
        let (world, load) = (&mut keeping(7, seconds, None), &mut Load::new());
        load.run(90_000, world);
        let survivor = Survivor::of(world, KEEPER);
        (survivor.loaded_after, survivor.reads)
    };
    let [(short, _), (long, all)] = [0, 600].map(bytes_read);
    assert!(long <= short + 4 && all > 5 * long, "{short} reads, against {long} of {all}");
}

#[test]
fn segments_of_tiny_batches_stay_of_one_size_while_none_is_removed() {
    let (world, id) = (&mut keeping(11, 600, None), "p".repeat(64));
    world.order(|stream| (stream.rate, stream.batch_bytes) = (3000, 1));
    world.run(ms(500));
    for request in 1..=30_000 {
        let publish = Publish { payload: "x".into(), ..publish(&id, request) };
        world.ask(SOURCE, |ticket| Request::Publish { ticket, publish });
        world.run(ms(1) / 3);
    }
    let list = disk::Request { token: 0, op: disk::Op::List { prefix: "log-".into() } };
    let Ok(disk::Outcome::Listed(files)) = world.hosts[KEEPER].disk.apply(list).result else { panic!() };
    let longest = files.iter().map(|&(_, len)| len).max().unwrap();
    assert!(longest < 200_000, "{longest} B");
}

/// Expiry is one mark, so to pass that batch it would have to give up the sound ones before it.
#[test]
#[should_panic(expected = "known bug: a subscriber waits")]
fn an_archived_batch_that_is_damaged_at_every_keeper_is_given_up_with_no_operator() {
    let (world, load) = (&mut keeping(1, 600, None), &mut Load::new());
    load.run(2000, world);
    load.finish(world);
    let seq = world.extent(SOURCE).unwrap().next;
    let publish = Publish { payload: vec![7; 4000].into(), ..publish("marked", 1) };
    world.ask(SOURCE, |ticket| Request::Publish { ticket, publish });
    world.run(2 * RETENTION);
    for host in KEEPERS {
        let disk = &mut world.hosts[host].disk;
        let batch = contents(disk).windows(4000).position(|bytes| bytes == [7; 4000]).unwrap();
        disk.damage(8 * batch as u64);
    }
    for _ in 0..20 {
        KEEPERS.into_iter().for_each(|host| world.read(host, seq..seq + 1));
        world.run(ms(1000));
    }
    assert!(KEEPERS.into_iter().all(|host| world.alarmed(host, "disk_damaged")));
    let unaided = world.extent(KEEPER).unwrap();
    assert_eq!(unaided.oldest, 1);
    world.amend(|topology| {
        topology.extensions.keeping.entry(STREAM).or_default().expire_before = Some(seq + 1)
    });
    world.run(ms(500));
    assert_eq!(oldest(world), seq + 1);
    assert!(unaided.voids.iter().any(|void| void.contains(&seq)), "known bug: a subscriber waits");
}
