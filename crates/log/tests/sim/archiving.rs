//! Batches that are kept beyond the retention time, while keepers have room.

use std::time::Duration;

use rand::RngExt;
use rankcast_topology::{Keeping, Sample};
use rankcast_wire::{
    Seq,
    api::{Publish, Request},
    disk,
};

use crate::{
    chaos::run_seeds,
    checker::{Survivor, check_converged, check_converged_but_for},
    keeping::contents,
    publisher::{Load, publish},
    restoring::split,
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

/// The batches that have not expired, and for which subscribers get a notice all the same.
fn given_up(world: &World) -> Vec<std::ops::Range<Seq>> {
    let keeper = world.keeper(KEEPER).unwrap();
    [keeper.away(), keeper.lost()].concat()
}

/// Checks that these keepers, started on their disks, together serve every batch from the first that subscribers wait for.
fn check_hold_all(world: &mut World, hosts: &[usize]) {
    check_hold_from(world, hosts, oldest(world));
}

/// With the third keeper dead, the other two serve all but a run of due batches, whose first they do not hold.
fn check_hold_all_but_away(world: &mut World) {
    let (hosts, oldest, keeper) = ([KEEPER, KEEPER + 1], oldest(world), world.keeper(KEEPER).unwrap());
    let first = keeper.away().iter().find(|run| run.contains(&oldest)).map_or(oldest, |run| run.end);
    if first > oldest {
        assert!(first <= keeper.due().unwrap());
        assert!(hosts.iter().all(|&host| Survivor::of(world, host).serve(oldest).is_empty()));
    }
    check_hold_from(world, &hosts, first);
}

fn check_hold_from(world: &mut World, hosts: &[usize], mut seq: Seq) {
    let mut survivors = Vec::from_iter(hosts.iter().map(|&host| Survivor::of(world, host)));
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
    // Each keeps as many due batches as it has room for, and all the others.
    KEEPERS.into_iter().for_each(|host| world.hosts[host].disk.capacity = None);
    check_hold_all(world, &KEEPERS);
    world.run(ms(60_000));
    check_converged(world, SOURCE);
    world.amend(|topology| topology.extensions.keeping.entry(STREAM).or_default().seconds = Some(0));
    world.run(ms(500));
    check_converged(world, SOURCE);
}

#[test]
fn one_keeper_that_is_short_of_room_or_new_costs_the_others_nothing() {
    let (world, load) = (&mut keeping(6, 600, None), &mut Load::new());
    world.hosts[KEEPER].disk.capacity = Some(3_000_000);
    load.run(40_000, world);
    world.wipe(KEEPER + 1);
    world.start(KEEPER + 1);
    assert!((0..50).any(|_| {
        load.run(20, world);
        world.keeper(KEEPER + 1).unwrap().counts()
    }));
    let [new, old] = [KEEPER + 1, KEEPER + 2].map(|host| world.hosts[host].disk.used());
    assert!(new < old / 4, "it copied {new} of {old} B before it had its seat");
    world.kill(KEEPER + 2);
    load.run(5000, world);
    world.start(KEEPER + 2);
    load.run(15_000, world);
    assert_eq!(oldest(world), 1);
    check_hold_all(world, &[KEEPER + 2]);

    check_hold_all(world, &[KEEPER + 1]);

    // Receivers are told of what is gone with the last that held it.
    world.hosts[KEEPER + 1].disk.capacity = Some(3_000_000);
    load.run(5000, world);
    assert_eq!(oldest(world), 1);
    world.kill(KEEPER + 2);
    load.run(10_500, world);
    assert_eq!(given_up(world)[0].start, 1);
    check_hold_all_but_away(world);
    world.wipe(KEEPER + 2);
    world.start(KEEPER + 2);
    load.run(2000, world);
    assert!(oldest(world) > 1);
    check_hold_all(world, &KEEPERS);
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

/// Publishes a batch among others, lets it become due, and returns its number.
fn archive_a_marked_batch(world: &mut World, load: &mut Load) -> Seq {
    load.run(2000, world);
    load.finish(world);
    let seq = world.extent(SOURCE).unwrap().next;
    let publish = Publish { payload: vec![7; 4000].into(), ..publish("marked", 1) };
    world.ask(SOURCE, |ticket| Request::Publish { ticket, publish });
    world.run(ms(20));
    load.run(2 * RETENTION.as_millis() as u64, world);
    seq
}

/// Damages every copy of the marked batch at these keepers, and then asks one for it now and then.
fn damage_marked(world: &mut World, hosts: &[usize], seq: Seq) {
    for &host in hosts {
        let disk = &mut world.hosts[host].disk;
        let batch = contents(disk).windows(4000).position(|bytes| bytes == [7; 4000]).unwrap();
        disk.damage(8 * batch as u64);
    }
    for _ in 0..3 {
        world.read(hosts[0], seq..seq + 1);
        world.run(ms(1000));
    }
}

#[test]
fn an_archived_batch_that_is_damaged_at_every_keeper_is_given_up_with_no_operator() {
    let (world, load) = (&mut keeping(1, 600, None), &mut Load::new());
    let seq = archive_a_marked_batch(world, load);
    damage_marked(world, &KEEPERS, seq);
    assert!(KEEPERS.into_iter().all(|host| world.alarmed(host, "disk_damaged")));
    let lost = Vec::from_iter(Some(seq..seq + 1));
    assert_eq!([world.writer(SOURCE).unwrap().lost(), world.keeper(KEEPER).unwrap().lost()], [&lost[..]; 2]);
    assert_eq!(oldest(world), 1);
    assert!([seq - 1, seq + 1].into_iter().all(|seq| Survivor::of(world, KEEPER).serves(seq)));
    world.amend(|topology| topology.extensions.keeping.entry(STREAM).or_default().expire_before = Some(seq));
    world.run(ms(500));
    assert_eq!(oldest(world), seq + 1);
}

#[test]
fn an_archived_batch_outlasts_damage_at_each_keeper_in_turn() {
    let (world, load) = (&mut keeping(1, 600, None), &mut Load::new());
    let seq = archive_a_marked_batch(world, load);
    [KEEPERS; 2].concat().into_iter().for_each(|host| damage_marked(world, &[host], seq));
    check_keep_all(world, load);
}

/// Checks that nothing has expired, and that each keeper comes to serve every batch.
fn check_keep_all(world: &mut World, load: &mut Load) {
    load.run(15_000, world);
    load.finish(world);
    assert_eq!((oldest(world), world.writer(SOURCE).unwrap().lost()), (1, Vec::new()));
    check_converged(world, SOURCE);
}

fn with_an_archive() -> (World, Load) {
    let (mut world, mut load) = (keeping(12, 600, None), Load::new());
    load.run(15_000, &mut world);
    (world, load)
}

#[test]
fn due_batches_outlast_a_long_reboot_a_new_disk_or_a_full_disk_at_each_keeper_in_turn() {
    let faults: [fn(&mut World, usize); 3] =
        [World::cut_power, World::wipe, |world, host| world.hosts[host].disk.capacity = Some(0)];
    for fault in faults {
        let (world, load) = &mut with_an_archive();
        for host in KEEPERS {
            fault(world, host);
            load.run(12_000, world);
            world.hosts[host].disk.capacity = None;
            world.start(host);
            load.run(8000, world);
        }
        check_keep_all(world, load);
    }
}

#[test]
fn due_batches_outlast_syncs_that_fail_at_every_keeper_at_once() {
    let (world, load) = &mut with_an_archive();
    KEEPERS.into_iter().for_each(|host| world.hosts[host].disk.failing_syncs = Some(1));
    load.run(15_000, world);
    KEEPERS.into_iter().for_each(|host| world.hosts[host].disk.failing_syncs = None);
    check_keep_all(world, load);
}

/// The last keeper alone has room for the oldest batches.
fn with_one_holder() -> (World, Load) {
    let (mut world, mut load) = with_an_archive();
    [KEEPER, KEEPER + 1].into_iter().for_each(|host| world.hosts[host].disk.capacity = Some(3_000_000));
    load.run(25_000, &mut world);
    assert!(!Survivor::of(&mut world, KEEPER).serves(1));
    (world, load)
}

#[test]
fn what_one_keeper_alone_holds_outlasts_its_dead_links_and_reboots_beyond_the_retention_time() {
    let faults: [fn(&mut World); 3] = [
        |world| world.cut.extend([(KEEPER, KEEPER + 2), (KEEPER + 2, KEEPER)]),
        |world| {
            world
                .cut
                .extend([KEEPER, KEEPER + 1].into_iter().flat_map(|it| [(it, KEEPER + 2), (KEEPER + 2, it)]))
        },
        |world| world.cut_power(KEEPER + 2),
    ];
    for (fault, millis) in faults.into_iter().zip([12_000, 12_000, 9000]) {
        let (world, load) = &mut with_one_holder();
        for _ in 0..2 {
            fault(world);
            load.run(millis, world);
            world.cut.clear();
            world.start(KEEPER + 2);
            load.run(3000, world);
        }
        assert_eq!(oldest(world), 1);
        assert!(Survivor::of(world, KEEPER + 2).serves(1));
    }
}

#[test]
fn a_keeper_and_a_spare_that_are_cut_off_together_expire_nothing() {
    let (spare, (world, load)) = (KEEPER + 3, &mut with_one_holder());
    let node = world.hosts[spare].node;
    world.amend(|topology| _ = topology.extensions.spares.insert(STREAM, vec![node]));
    (world.hosts[spare].mesh, world.hosts[spare].disk.capacity) = (world.mesh.clone(), Some(3_000_000));
    world.start(spare);
    world.kill(KEEPER);
    load.run(5000, world);
    assert!(world.seated(SOURCE).contains(&spare));
    world.start(KEEPER);
    load.run(1000, world);
    split(world, &[KEEPER, spare]);
    load.run(12_000, world);
    assert_eq!(oldest(world), 1);
}

#[test]
fn a_dead_keeper_does_not_hold_back_the_notice_for_what_it_would_have_had_no_room_for() {
    let (world, load) = (&mut keeping(9, 600, Some(3)), &mut Load::new());
    load.run(8000, world);
    world.kill(KEEPER);
    load.run(40_000, world);
    assert!(oldest(world) > 1);
}

#[test]
fn a_nearly_empty_disk_keeps_due_batches_though_it_is_small_beside_the_declared_rate() {
    let (world, load) = (&mut keeping(9, 600, None), &mut Load::new());
    world.order(|stream| (stream.rate, stream.batch_bytes) = (600, 48_000));
    KEEPERS.into_iter().for_each(|host| world.hosts[host].disk.capacity = Some(200_000_000));
    check_keep_all(world, load);
}

#[test]
fn an_order_gives_up_only_the_batch_that_is_damaged_at_the_one_survivor() {
    let (world, load) = (&mut keeping(1, 600, None), &mut Load::new());
    load.run(1000, world);
    world.run(ms(100));
    let seq = world.extent(SOURCE).unwrap().next;
    let publish = Publish { payload: vec![7; 4000].into(), ..publish("marked", 1) };
    world.call(SOURCE, |ticket| Request::Publish { ticket, publish });
    load.run(1000, world);
    world.run(ms(100));
    let next = world.extent(SOURCE).unwrap().next;
    [KEEPER + 1, KEEPER + 2].into_iter().for_each(|host| world.wipe(host));
    damage_marked(world, &[KEEPER], seq);
    KEEPERS.into_iter().for_each(|host| world.start(host));
    world.run(ms(500));
    world.order(|stream| stream.era += 1);
    load.run(5000, world);
    assert_eq!(world.extent(SOURCE).unwrap().voids[0].start, next);
    load.finish(world);
    check_converged_but_for(world, SOURCE, &Vec::from_iter(Some(seq..seq + 1)));
}

/// The keeper that alone has room for the oldest batches has been off for 12 s.
fn without_the_one_holder() -> World {
    let (mut world, mut load) = with_one_holder();
    world.cut_power(KEEPER + 2);
    load.run(12_000, &mut world);
    world
}

#[test]
fn a_dead_keeper_with_a_larger_disk_holds_no_subscriber_back_while_the_others_let_batches_go() {
    let world = &mut without_the_one_holder();
    KEEPERS.into_iter().for_each(|host| world.hosts[host].disk.capacity = None);
    check_hold_all_but_away(world);
}

#[test]
fn what_one_keeper_alone_has_room_for_outlasts_its_long_absence() {
    let world = &mut without_the_one_holder();
    assert_eq!(oldest(world), 1);
    world.start(KEEPER + 2);
    world.run(ms(1000));
    assert_eq!((oldest(world), given_up(world)), (1, Vec::new()));
    assert!(Survivor::of(world, KEEPER + 2).serves(1));
}

#[test]
fn a_new_disk_is_reported_as_refilled_only_once_it_has_the_due_batches() {
    let (world, load) = &mut with_an_archive();
    world.wipe(KEEPER);
    world.start(KEEPER);
    assert!((0..500).any(|_| {
        load.run(20, world);
        world.alarmed(KEEPER, "disk_refilled")
    }));
    assert!(Survivor::of(world, KEEPER).serves(1));
}

#[test]
fn any_number_of_batches_that_are_damaged_at_every_keeper_are_given_up() {
    let (world, damaged) = (&mut keeping(1, 600, None), 130);
    for request in 1..=2 * damaged {
        let publish = Publish { payload: format!("batch {request:04}").into(), ..publish("p", request) };
        world.call(SOURCE, |ticket| Request::Publish { ticket, publish });
    }
    Load::new().run(2 * RETENTION.as_millis() as u64, world);
    for host in KEEPERS {
        let stored = contents(&mut world.hosts[host].disk);
        for seq in (1..=damaged).map(|nth| 2 * nth) {
            let text = format!("batch {seq:04}");
            let at = stored.windows(text.len()).position(|bytes| bytes == text.as_bytes()).unwrap();
            world.hosts[host].disk.damage(8 * at as u64);
        }
    }
    for seq in (1..=2 * damaged).chain(1..=2 * damaged) {
        KEEPERS.into_iter().for_each(|host| world.read(host, seq..seq + 1));
        world.run(ms(5));
    }
    world.run(ms(1000));
    let lost = world.writer(SOURCE).unwrap().lost().len() as u64;
    assert_eq!(lost, damaged);
}

/// A new disk has its seat, and has yet to copy most due batches.
fn with_a_keeper_that_copies() -> (World, Load) {
    let (mut world, mut load) = with_an_archive();
    world.wipe(KEEPER);
    world.start(KEEPER);
    while !world.keeper(KEEPER).unwrap().counts() {
        load.run(20, &mut world);
    }
    (world, load)
}

#[test]
fn a_keeper_that_loses_its_peers_while_it_copies_still_shows_as_copying_and_not_as_refilled() {
    let (world, load) = &mut with_a_keeper_that_copies();
    world.cut.extend(KEEPERS.map(|peer| (peer, KEEPER)));
    load.run(15_000, world);
    assert!(!world.alarmed(KEEPER, "disk_refilled"));
    let copying = world.writer(SOURCE).unwrap().status(world.now).copying;
    assert_eq!(copying, [(world.hosts[KEEPER].node, Vec::new())].into());
    world.cut.clear();
    check_keep_all(world, load);
    assert!(world.alarmed(KEEPER, "disk_refilled"));
}

#[test]
fn keepers_that_restart_before_they_have_copied_wait_for_the_holder_that_they_have_not_heard_since() {
    let (world, load) = &mut with_one_holder();
    world.cut_power(KEEPER + 2);
    KEEPERS.into_iter().for_each(|host| world.hosts[host].disk.capacity = None);
    load.run(5000, world);
    restart(world, &[KEEPER, KEEPER + 1]);
    load.run(15_000, world);
    world.start(KEEPER + 2);
    check_keep_all(world, load);
}

#[test]
fn a_keeper_that_has_missed_a_rise_of_keep_s_expires_nothing_at_the_others() {
    let (world, load) = (&mut keeping(1, 0, None), &mut Load::new());
    world.sign(|topology| topology.extensions.keeping.entry(STREAM).or_default().seconds = Some(600));
    [SOURCE, STANDBY, KEEPER + 1, KEEPER + 2].into_iter().for_each(|host| world.spread_mesh(host));
    load.run(12_000, world);
    world.spread_mesh(KEEPER);
    check_keep_all(world, load);
}

#[test]
fn subscribers_are_told_what_no_keeper_in_reach_has_room_for_though_nothing_can_be_given_up() {
    let [a, b, c] = KEEPERS;
    for (dead, cut) in [(&[][..], &[(c, a), (c, b)][..]), (&[c], &[(a, b)]), (&[SOURCE, c], &[])] {
        let (world, load) = (&mut keeping(9, 600, Some(3)), &mut Load::new());
        if cut.is_empty() {
            [a, b].into_iter().for_each(|host| world.hosts[host].disk.capacity = Some(3_000_000));
        }
        load.run(40_000, world);
        dead.iter().for_each(|&host| world.kill(host));
        world.cut.extend(cut.iter().flat_map(|&(one, other)| [(one, other), (other, one)]));
        load.run(15_000, world);
        let away = world.writer(SOURCE).map_or_else(|| given_up(world), |writer| writer.away(world.now));
        assert_eq!(away.first().map(|run| run.start), Some(oldest(world)), "{dead:?}, {cut:?}");
        let running = Vec::from_iter(KEEPERS.into_iter().filter(|host| !dead.contains(host)));
        // Keepers that started at their bound would let more go.
        world.sign(|topology| topology.extensions.keeping.clear());
        running.iter().for_each(|&host| {
            (world.hosts[host].disk.capacity, world.hosts[host].mesh) = (None, world.mesh.clone())
        });
        assert!(running.into_iter().any(|host| Survivor::of(world, host).serves(away[0].end)));
    }
}

#[test]
fn subscribers_get_no_notice_for_what_a_keeper_holds_that_only_the_writer_hears() {
    let (world, load) = &mut with_one_holder();
    world.cut.extend([KEEPER, KEEPER + 1].into_iter().flat_map(|it| [(it, KEEPER + 2), (KEEPER + 2, it)]));
    load.run(12_000, world);
    assert_eq!(world.writer(SOURCE).unwrap().away(world.now), []);
}

#[test]
fn a_spare_that_is_heard_after_an_order_is_still_waited_for() {
    let (holder, (world, load)) = (KEEPER + 2, &mut with_one_holder());
    world.relist(&[KEEPER, KEEPER + 1, KEEPER + 3]);
    (world.hosts[KEEPER + 3].mesh, world.hosts[KEEPER + 3].disk.capacity) =
        (world.mesh.clone(), Some(3_000_000));
    world.start(KEEPER + 3);
    load.run(4000, world);
    world.order(|stream| stream.era += 1);
    load.run(2000, world);
    split(world, &[holder]);
    load.run(12_000, world);
    assert_eq!(oldest(world), 1);
}

#[test]
fn a_new_disk_is_reported_as_refilled_though_its_keeper_restarts_while_it_copies() {
    let (world, load) = &mut with_a_keeper_that_copies();
    load.run(20, world);
    assert!(!world.alarmed(KEEPER, "disk_refilled"));
    restart(world, &[KEEPER]);
    check_keep_all(world, load);
    assert!(world.alarmed(KEEPER, "disk_refilled"));
}

#[test]
fn a_source_that_returns_without_a_rise_of_keep_s_expires_nothing_before_it_has_that_version() {
    let (world, load) = (&mut keeping(1, 0, None), &mut Load::new());
    world.sign(|topology| topology.extensions.keeping.entry(STREAM).or_default().seconds = Some(600));
    KEEPERS.into_iter().chain([SOURCE]).for_each(|host| world.spread_mesh(host));
    load.run(12_000, world);
    world.call(STANDBY, |ticket| Request::Takeover { ticket });
    world.run(ms(500));
    world.spread_mesh(STANDBY);
    world.run(ms(15_000));
    assert_eq!(oldest(world), 1);
}

#[test]
fn no_subscriber_waits_for_the_one_holder_after_the_others_have_restarted() {
    for restarted in [&[KEEPER][..], &[KEEPER, KEEPER + 1]] {
        let world = &mut without_the_one_holder();
        world.run(ms(10_000));
        restart(world, restarted);
        world.run(ms(11_000));
        KEEPERS.into_iter().for_each(|host| world.hosts[host].disk.capacity = None);
        check_hold_all_but_away(world);
    }
}

#[test]
fn a_larger_new_disk_does_not_wait_for_a_dead_spare_to_bring_what_its_peers_let_go() {
    let (world, load) = (&mut keeping(9, 600, None), &mut Load::new());
    let spare = world.hosts[KEEPER + 3].node;
    world.amend(|topology| _ = topology.extensions.spares.insert(STREAM, vec![spare]));
    KEEPERS.into_iter().for_each(|host| world.hosts[host].disk.capacity = Some(3_000_000));
    load.run(30_000, world);
    world.wipe(KEEPER);
    world.hosts[KEEPER].disk_delay = 100_000;
    world.start(KEEPER);
    load.run(40_000, world);
    assert!(world.alarmed(KEEPER, "disk_refilled"));
}

/// Whether subscribers wait for what all keepers let go beside a dead spare, once they have room and these have restarted.
fn waits_for_a_dead_spare(restarted: &[usize]) -> bool {
    let (world, load) = (&mut keeping(9, 600, None), &mut Load::new());
    let spare = world.hosts[KEEPER + 3].node;
    world.amend(|topology| _ = topology.extensions.spares.insert(STREAM, vec![spare]));
    KEEPERS.into_iter().for_each(|host| world.hosts[host].disk.capacity = Some(3_000_000));
    load.run(30_000, world);
    assert!(given_up(world).iter().any(|run| run.contains(&1)));
    KEEPERS.into_iter().for_each(|host| world.hosts[host].disk.capacity = None);
    restart(world, restarted);
    load.run(15_000, world);
    !given_up(world).iter().any(|run| run.contains(&1))
}

#[test]
fn no_subscriber_waits_for_a_dead_spare_once_disks_that_were_full_have_room_again() {
    assert!(!waits_for_a_dead_spare(&[]) && !waits_for_a_dead_spare(&[KEEPER]));
}

#[test]
fn keepers_that_have_room_again_show_as_copying_while_the_one_holder_is_away() {
    let world = &mut without_the_one_holder();
    KEEPERS.into_iter().for_each(|host| world.hosts[host].disk.capacity = None);
    world.run(ms(10_000));
    let copying = world.writer(SOURCE).unwrap().status(world.now).copying;
    assert_eq!(copying.get(&world.hosts[KEEPER].node), Some(&Vec::new()));
}

#[test]
#[should_panic(expected = "known bug: subscribers wait")]
fn no_subscriber_waits_for_a_dead_spare_after_all_keepers_have_restarted_on_larger_disks() {
    assert!(!waits_for_a_dead_spare(&KEEPERS), "known bug: subscribers wait");
}

#[test]
fn lowering_keep_s_with_no_writer_expires_what_the_keepers_let_go() {
    let (world, _) = &mut with_an_archive();
    [SOURCE, STANDBY].into_iter().for_each(|host| world.kill(host));
    world.amend(|topology| topology.extensions.keeping.entry(STREAM).or_default().seconds = Some(0));
    world.run(ms(10_000));
    check_hold_all(world, &KEEPERS);
}

fn check_holder_returns_with_all(world: &mut World) {
    world.start(KEEPER + 2);
    world.run(ms(1000));
    assert_eq!((oldest(world), given_up(world)), (1, Vec::new()));
    assert!(Survivor::of(world, KEEPER + 2).serves(1));
}

#[test]
fn what_an_absent_keeper_alone_holds_outlasts_a_restart_of_both_others() {
    for capacity in [Some(3_000_000), None] {
        let world = &mut without_the_one_holder();
        world.run(ms(10_000));
        assert_eq!(oldest(world), 1);
        world.hosts[KEEPER].disk.capacity = capacity;
        restart(world, &[KEEPER, KEEPER + 1]);
        world.run(ms(11_000));
        assert_eq!(oldest(world), 1, "the absent holder's batches expired");
        check_holder_returns_with_all(world);
    }
}

#[test]
fn what_an_absent_keeper_alone_holds_is_kept_though_its_disk_is_only_half_as_large_again() {
    let (world, load) = (&mut keeping(12, 600, None), &mut Load::new());
    for (host, capacity) in KEEPERS.into_iter().zip([4_000_000, 4_000_000, 6_000_000]) {
        world.hosts[host].disk.capacity = Some(capacity);
    }
    load.run(10_000, world);
    while [KEEPER, KEEPER + 1].into_iter().any(|host| Survivor::of(world, host).serves(1)) {
        load.run(1000, world);
    }
    world.cut_power(KEEPER + 2);
    world.run(ms(12_000));
    check_holder_returns_with_all(world);
}

#[test]
fn what_an_absent_keeper_alone_holds_is_kept_though_the_others_equal_disks_are_nearly_refilled() {
    let (world, load) = (&mut keeping(12, 600, None), &mut Load::new());
    KEEPERS.into_iter().for_each(|host| world.hosts[host].disk.capacity = Some(12_000_000));
    for request in 1..=190 {
        let publish = Publish { payload: vec![7; 40_000].into(), ..publish("large", request) };
        world.call(SOURCE, |ticket| Request::Publish { ticket, publish });
        world.run(ms(200));
    }
    world.run(2 * RETENTION);
    for host in [KEEPER, KEEPER + 1] {
        world.wipe(host);
        world.hosts[host].disk.capacity = Some(12_000_000);
        world.start(host);
        assert!((0..1000).any(|_| {
            load.run(20, world);
            world.keeper(host).is_some_and(|keeper| keeper.counts())
        }));
    }
    assert!((0..8000).any(|_| {
        world.run(ms(5));
        world.hosts[KEEPER].disk.used() > 6_800_000
    }));
    world.cut_power(KEEPER + 2);
    world.run(ms(15_000));
    assert!([KEEPER, KEEPER + 1].into_iter().all(|host| !Survivor::of(world, host).serves(1)));
    check_holder_returns_with_all(world);
    world.run(ms(15_000));
    assert!(KEEPERS.into_iter().all(|host| Survivor::of(world, host).serves(1)));
}

#[test]
fn what_an_absent_keeper_alone_holds_outlasts_its_return_behind_the_others() {
    for restarts in [false, true] {
        let (world, load) = (&mut keeping(12, 600, None), &mut Load::new());
        for (host, capacity) in KEEPERS.into_iter().zip([6_000_000, 6_000_000, 11_000_000]) {
            world.hosts[host].disk.capacity = Some(capacity);
        }
        load.run(10_000, world);
        world.hosts[KEEPER + 2].disk_delay = 50_000;
        if restarts {
            world.cut_power(KEEPER + 2);
        }
        split(world, &[KEEPER + 2]);
        load.run(11_000, world);
        while given_up(world).is_empty() {
            load.run(1000, world);
        }
        world.cut.clear();
        world.start(KEEPER + 2);
        world.run(ms(5000));
        assert_eq!((oldest(world), given_up(world)), (1, Vec::new()));
    }
}

/// Flips a bit of the checkpoint in the segment that `pick` chooses from a stopped keeper's, given their count.
fn damage_checkpoint(world: &mut World, host: usize, byte: usize, pick: impl FnOnce(usize) -> usize) {
    let mut apply = |op| world.hosts[host].disk.apply(disk::Request { token: 0, op }).result.unwrap();
    let disk::Outcome::Listed(files) = apply(disk::Op::List { prefix: "log-".into() }) else { panic!() };
    let (file, len) = files[pick(files.len())].clone();
    let read = disk::Op::Read { file: file.clone(), offset: 0, len: len as usize };
    let disk::Outcome::Read(stored) = apply(read) else { panic!() };
    let mut bytes = stored.to_vec();
    bytes[byte] ^= 1;
    apply(disk::Op::Replace { file, bytes: bytes.into() });
}

#[test]
fn damaged_checkpoints_among_due_batches_cost_none() {
    let (world, load) = &mut with_an_archive();
    KEEPERS.into_iter().for_each(|host| world.cut_power(host));
    for (host, byte) in KEEPERS.into_iter().zip([0, 3, 60]) {
        damage_checkpoint(world, host, byte, |_| host);
        world.start(host);
    }
    check_keep_all(world, load);
}

/// Damages a byte of the checkpoints that lie so far from the end of the only log that is left, and gives an order.
fn check_order_after_damage_to_checkpoints(backs: &[usize], byte: usize, failure: &str) {
    let (world, load) = &mut with_an_archive();
    world.run(ms(100));
    let next = world.extent(SOURCE).unwrap().next;
    [KEEPER + 1, KEEPER + 2].into_iter().for_each(|host| world.wipe(host));
    world.cut_power(KEEPER);
    backs.iter().for_each(|back| damage_checkpoint(world, KEEPER, byte, |count| count - back));
    KEEPERS.into_iter().for_each(|host| world.start(host));
    world.run(ms(500));
    world.order(|stream| stream.era += 1);
    load.run(5000, world);
    assert_eq!(world.extent(SOURCE).unwrap().voids[0].start, next, "{failure}");
    check_keep_all(world, load);
}

#[test]
fn an_order_loses_no_batch_to_a_damaged_checkpoint_at_the_one_survivor() {
    for (back, byte) in [(2, 60), (3, 3), (5, 0)] {
        check_order_after_damage_to_checkpoints(&[back], byte, "sound batches are given up");
    }
}

#[test]
fn an_order_loses_no_batch_to_two_damaged_checkpoints_in_a_row_at_the_one_survivor() {
    check_order_after_damage_to_checkpoints(&[2, 3], 60, "sound batches are given up");
}

/// What befalls a segment.
#[derive(Clone, Copy, Debug)]
enum Mishap {
    Removed,
    /// Its checkpoint and its first entries.
    BadStart,
    BadMiddle,
}

/// What the survivor's disk is like from then on.
#[derive(Clone, Copy, PartialEq)]
enum Disk {
    Sound,
    ReadOnly,
    Full,
}

/// Harms the segments that lie so far from the end of the only log that is left, and gives an order. That must lose no
/// batch whose bytes are still there.
fn check_order_after(mishaps: &[(usize, Mishap)], disk: Disk, failure: &str) {
    let (world, load) = (&mut keeping(12, 600, None), &mut Load::new());
    if disk == Disk::Full {
        // It would let due batches go.
        world.amend(|topology| topology.retention = ms(300_000));
    }
    let payload = |request: u64| format!("batch {request:04} {:2000}", "").into_bytes();
    for request in 1..=300 {
        let publish = Publish { payload: payload(request).into(), ..publish("p", request) };
        world.call(SOURCE, |ticket| Request::Publish { ticket, publish });
        world.run(ms(40));
    }
    world.run(ms(100));
    [KEEPER + 1, KEEPER + 2].into_iter().for_each(|host| world.wipe(host));
    world.cut_power(KEEPER);
    let mut apply = |op| world.hosts[KEEPER].disk.apply(disk::Request { token: 0, op }).result.unwrap();
    let disk::Outcome::Listed(files) = apply(disk::Op::List { prefix: "log-".into() }) else { panic!() };
    let mut harmed = Vec::new();
    for &(back, mishap) in mishaps {
        let (file, len) = files[files.len() - back].clone();
        let read = disk::Op::Read { file: file.clone(), offset: 0, len: len as usize };
        let disk::Outcome::Read(stored) = apply(read) else { panic!() };
        let hit = match mishap {
            Mishap::Removed => 0..stored.len(),
            Mishap::BadStart => 0..8192,
            Mishap::BadMiddle => stored.len() / 2..stored.len() / 2 + 4096,
        };
        // A batch's frame begins with its header.
        let near = &stored[hit.start.saturating_sub(2100)..stored.len().min(hit.end + 500)];
        let numbers = near.windows(10).filter_map(|text| str::from_utf8(text.strip_prefix(b"batch ")?).ok());
        harmed.extend(numbers.map(|number| number.parse::<Seq>().unwrap()));
        let mut bytes = stored.to_vec();
        bytes[hit].fill(0);
        apply(match mishap {
            Mishap::Removed => disk::Op::Remove { file },
            _ => disk::Op::Replace { file, bytes: bytes.into() },
        });
    }
    match disk {
        Disk::Sound => {}
        Disk::ReadOnly => world.hosts[KEEPER].disk.failing_syncs = Some(0),
        Disk::Full => world.hosts[KEEPER].disk.capacity = Some(0),
    }
    if disk == Disk::Full {
        // It fails many writes before its peers can copy.
        world.cut.extend(KEEPERS.map(|peer| (peer, KEEPER)));
    }
    KEEPERS.into_iter().for_each(|host| world.start(host));
    world.run(ms(500));
    world.order(|stream| stream.era += 1);
    if disk == Disk::Full {
        world.run(ms(20_000));
        world.cut.clear();
        world.run(ms(10_000));
    }
    world.run(ms(10_000));
    let end = world.extent(SOURCE).expect("the era opens").voids[0].start;
    assert!((end..=300).all(|seq| harmed.contains(&seq)), "{failure}: from {end} on");
    load.run(15_000, world);
    let mut peer = Survivor::of(world, KEEPER + 1);
    let lacking = Vec::from_iter((1..=300).filter(|&seq| !harmed.contains(&seq) && !peer.serves(seq)));
    assert!(lacking.is_empty(), "{failure}: {lacking:?} after {mishaps:?}");
    (world.hosts[KEEPER].disk.failing_syncs, world.hosts[KEEPER].disk.capacity) = (None, None);
    load.run(5000, world);
    load.finish(world);
    let lost = world.writer(SOURCE).unwrap().lost();
    assert!(lost.iter().cloned().flatten().all(|seq| harmed.contains(&seq)), "{lost:?}");
    check_converged_but_for(world, SOURCE, &lost);
}

#[test]
fn an_order_loses_only_the_batches_of_a_segment_that_its_one_survivor_lacks() {
    for (back, disk) in [(2, Disk::Sound), (4, Disk::ReadOnly), (9, Disk::Sound), (9, Disk::ReadOnly)] {
        check_order_after(&[(back, Mishap::Removed)], disk, "sound batches are given up");
    }
}

#[test]
fn an_order_opens_its_era_on_a_read_only_survivor_with_a_bad_sector_at_a_segments_start() {
    check_order_after(&[(3, Mishap::BadStart)], Disk::ReadOnly, "sound batches are given up");
}

#[test]
fn an_order_loses_no_sound_batch_to_damage_in_a_segment_and_in_the_checkpoint_that_lists_it() {
    use Mishap::*;
    for (mishaps, disk) in [
        (&[(2, BadStart), (3, BadMiddle)][..], Disk::Sound),
        (&[(3, BadStart), (4, BadStart)], Disk::ReadOnly),
        (&[(3, Removed), (4, Removed)], Disk::Sound),
    ] {
        check_order_after(mishaps, disk, "sound batches are given up");
    }
}

#[test]
fn an_order_loses_no_sound_batch_to_such_damage_among_due_batches() {
    check_order_after(
        &[(9, Mishap::BadStart), (10, Mishap::BadMiddle)],
        Disk::Sound,
        "sound batches are given up",
    );
}

#[test]
fn an_order_loses_no_sound_batch_however_many_segments_are_harmed() {
    let mishaps = (2..=10).map(|back| (back, Mishap::BadStart));
    check_order_after(&Vec::from_iter(mishaps), Disk::Sound, "sound batches are given up");
}

#[test]
fn a_full_survivor_makes_no_way_with_batches_that_damage_has_sent_to_its_archive_early() {
    for mishaps in [&[(2, Mishap::BadStart)][..], &[(3, Mishap::Removed), (5, Mishap::Removed)]] {
        check_order_after(mishaps, Disk::Full, "sound batches are given up");
    }
}

#[test]
fn a_keeper_that_restarts_while_it_copies_shows_as_copying_until_it_knows_what_it_holds() {
    let (world, load) = &mut with_an_archive();
    load.run(15_000, world);
    world.cut_power(KEEPER);
    load.run(15_000, world);
    world.start(KEEPER);
    while !world.keeper(KEEPER).unwrap().counts() {
        load.run(20, world);
    }
    restart(world, &[KEEPER]);
    while world.extent(KEEPER).is_none() {
        world.run(ms(1));
    }
    world.hosts[KEEPER].reads_free = world.now + ms(900);
    load.run(800, world);
    assert!(world.keeper(KEEPER).unwrap().counts());
    assert!(world.writer(SOURCE).unwrap().status(world.now).copying.contains_key(&world.hosts[KEEPER].node));
    check_keep_all(world, load);
}

#[test]
fn damage_to_every_copy_raises_an_alarm_though_a_spare_has_never_been_heard() {
    let (world, load) = (&mut keeping(12, 600, None), &mut Load::new());
    let spare = world.hosts[KEEPER + 3].node;
    world.amend(|topology| _ = topology.extensions.spares.insert(STREAM, vec![spare]));
    for request in 1..=3 {
        let publish = Publish { payload: format!("batch {request}").into(), ..publish("p", request) };
        world.call(SOURCE, |ticket| Request::Publish { ticket, publish });
    }
    load.run(15_000, world);
    for host in KEEPERS {
        let mut apply = |op| world.hosts[host].disk.apply(disk::Request { token: 0, op }).result.unwrap();
        let disk::Outcome::Listed(files) = apply(disk::Op::List { prefix: "log-".into() }) else { panic!() };
        let (file, len) = files[0].clone();
        let read = disk::Op::Read { file: file.clone(), offset: 0, len: len as usize };
        let disk::Outcome::Read(stored) = apply(read) else { panic!() };
        let mut bytes = stored.to_vec();
        bytes[stored.windows(7).position(|text| text == b"batch 2").unwrap()] ^= 1;
        apply(disk::Op::Replace { file, bytes: bytes.into() });
    }
    for _ in 0..10 {
        KEEPERS.into_iter().for_each(|host| world.read(host, 2..3));
        load.run(500, world);
    }
    assert_eq!(given_up(world), Vec::from_iter(Some(2..3)));
    assert!(world.alarmed(KEEPER, "log_cut"));
}

/// Gives the source a new key, and revokes its old one.
fn revoke(world: &mut World, new_name: &str) {
    let source = world.hosts[SOURCE].node;
    world.kill(SOURCE);
    world.amend(|topology| {
        let key = &mut topology.nodes.get_mut(&source).unwrap().key;
        topology.additions.past.revoked.insert(std::mem::replace(key, Sample::key(new_name).public()));
    });
    (world.hosts[SOURCE].name, world.hosts[SOURCE].mesh) = (new_name.into(), world.mesh.clone());
    world.start(SOURCE);
}

#[test]
fn batches_under_a_key_that_was_revoked_while_a_source_ran_are_served_without_one() {
    let (world, load) = (&mut keeping(1, 600, None), &mut Load::new());
    load.run(1000, world);
    assert!(Survivor::of(world, KEEPER).serves(1));
    revoke(world, "new");
    load.run(5000, world);
    load.finish(world);
    assert!(Survivor::of(world, KEEPER).serves(1), "they wait for a source");
}

#[test]
fn so_are_due_batches_after_a_second_revocation_and_on_a_new_disk_and_their_headers_expire_with_them() {
    let (world, load) = (&mut keeping(1, 60, None), &mut Load::new());
    for name in ["second", "third"] {
        load.run(10_000, world);
        revoke(world, name);
    }
    world.wipe(KEEPER);
    world.start(KEEPER);
    load.run(25_000, world);
    load.finish(world);
    assert!(oldest(world) == 1 && !KEEPERS.iter().any(|&host| world.alarmed(host, "flight_unverifiable")));
    check_converged(world, SOURCE);
    world.run(ms(70_000));
    assert!(KEEPERS.iter().all(|&host| world.hosts[host].disk.used() < 100_000));
}
