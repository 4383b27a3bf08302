//! Orders that keepers miss or meet twice, and the ways in which most keepers' disks can mislead. See "Known bugs" in
//! `docs/testing.md` for the expected failures.

use rankcast_wire::{
    Seq,
    disk::{MemoryDisk, Op, Outcome, Request},
    era_start,
};

use crate::{
    checker::Checker,
    keeping::{busy, flows},
    regrouping::{hand_over, keepers, order_on, readdress, rekey},
    restoring::{offer, split, take_over},
    world::{KEEPER, SOURCE, STANDBY, World, ms},
};

const ALL: [usize; 5] = [SOURCE, STANDBY, KEEPER, KEEPER + 1, KEEPER + 2];

/// The number that a new batch gets at this source. The checker would fail first if it is a used one, so it forgets them.
fn next_number(world: &mut World, source: usize) -> Option<Seq> {
    world.checker = Checker::default();
    offer(world, source, "q", 1)
}

/// The source and two keepers commit a batch beyond a split. On this side those two are restored from earlier backups.
fn reuses_a_number_on_restored_keepers(new_keys: bool, back_up: fn(&MemoryDisk) -> MemoryDisk) -> bool {
    let [a, b] = keepers();
    let (world, load) = &mut busy(3);
    load.finish(world);
    let backups = [a, b].map(|host| (host, back_up(&world.hosts[host].disk)));
    split(world, &[SOURCE, a, b]);
    let seq = offer(world, SOURCE, "p", 1).unwrap();
    world.kill(SOURCE);
    for (host, backup) in backups {
        world.kill(host);
        world.hosts[host].disk = backup;
        if new_keys {
            rekey(world, host);
        }
    }
    world.run(ms(10));
    world.cut.clear();
    hand_over(world, &ALL[1..]);
    take_over(world);
    next_number(world, STANDBY) == Some(seq)
}

#[test]
fn keepers_that_are_restored_across_a_split_from_copies_of_their_files_use_no_number_twice() {
    assert!(!reuses_a_number_on_restored_keepers(false, MemoryDisk::copy_files));
}

/// A stream that has long been idle has begun a segment, and has nothing more to write to it.
#[test]
fn a_site_that_is_restored_from_copies_of_its_files_halts_until_an_order_however_long_it_was_idle() {
    for idle in [0, 1000, 20_000] {
        let (world, load) = &mut busy(3);
        load.finish(world);
        world.run(ms(idle));
        let backups = ALL.map(|host| world.hosts[host].disk.copy_files());
        offer(world, SOURCE, "p", 1).unwrap();
        for (host, backup) in ALL.into_iter().zip(backups) {
            world.kill(host);
            world.hosts[host].disk = backup;
        }
        world.run(ms(10));
        ALL.into_iter().for_each(|host| world.start(host));
        world.run(ms(8000));
        assert!(
            next_number(world, SOURCE).is_none() && world.alarmed(SOURCE, "log_diverged"),
            "idle for {idle} ms"
        );
        order_on(world, &ALL, |stream| stream.era += 1);
        world.run(ms(2000));
        assert_eq!(offer(world, SOURCE, "r", 1), Some(era_start(1)));
    }
}

/// Such a segment has only its first group, which cannot say which file it went to.
#[test]
fn a_copy_is_noticed_though_it_was_made_just_as_a_segment_began() {
    let (world, load) = &mut busy(3);
    let last_segment = |world: &mut World| {
        let list = Request { token: 0, op: Op::List { prefix: "log-".into() } };
        let Ok(Outcome::Listed(mut files)) = world.hosts[KEEPER].disk.apply(list).result else { panic!() };
        files.pop().unwrap().0
    };
    load.finish(world);
    world.kill(KEEPER);
    let last = last_segment(world);
    world.start(KEEPER);
    let step = std::time::Duration::from_micros(10);
    assert!((0..100_000).any(|_| (world.run(step), last_segment(world)).1 != last));
    let backup = world.hosts[KEEPER].disk.copy_files();
    world.kill(KEEPER);
    world.hosts[KEEPER].disk = backup;
    world.start(KEEPER);
    world.run(ms(5000));
    assert!(world.alarmed(KEEPER, "disk_refilled"));
}

#[test]
fn keepers_may_be_moved_to_other_disks_one_at_a_time() {
    let (world, load) = &mut busy(3);
    for host in keepers::<3>() {
        world.kill(host);
        world.hosts[host].disk = world.hosts[host].disk.copy_files();
        world.start(host);
        load.run(2000, world);
        assert!(flows(world, load) && world.alarmed(host, "disk_refilled"));
    }
}

/// Here the backups are snapshots of whole disks.
#[test]
#[should_panic(expected = "known bug: a number is used twice")]
fn keepers_that_are_restored_across_a_split_under_their_old_keys_and_addresses_use_no_number_twice() {
    assert!(!reuses_a_number_on_restored_keepers(true, MemoryDisk::clone));
    assert!(
        !reuses_a_number_on_restored_keepers(false, MemoryDisk::clone),
        "known bug: a number is used twice"
    );
}

/// Two keepers carry an order out beyond a split, and then lose their disks. The third saw the order come.
fn begins_the_era_again(third_hears_them_first: bool) -> bool {
    let [a, b, c] = keepers();
    let (world, load) = &mut busy(3);
    load.finish(world);
    world.kill(SOURCE);
    if !third_hears_them_first {
        split(world, &[STANDBY, c]);
    }
    order_on(world, &[STANDBY, a, b], |stream| stream.era += 1);
    hand_over(world, &[c]);
    world.run(ms(2000));
    split(world, &[STANDBY, c]);
    hand_over(world, &[SOURCE]);
    world.run(ms(2000));
    assert_eq!(offer(world, SOURCE, "p", 1), Some(era_start(1)));
    world.kill(SOURCE);
    [a, b].into_iter().for_each(|host| world.wipe(host));
    world.run(ms(10));
    world.cut.clear();
    hand_over(world, &[a, b]);
    world.run(ms(2000));
    take_over(world);
    next_number(world, STANDBY) == Some(era_start(1))
}

#[test]
fn keepers_that_lose_their_disks_unheard_after_an_order_do_not_carry_it_out_again() {
    assert!(!begins_the_era_again(true));
    assert!(!begins_the_era_again(false));
}

/// A side with no keepers gives these orders. The version that merges the two sides then reaches a sound stream.
fn flows_after_a_merge(orders: usize) -> bool {
    let (world, load) = &mut busy(3);
    (0..orders).for_each(|_| order_on(world, &[], |stream| stream.era += 1));
    order_on(world, &ALL, |_| {});
    flows(world, load)
}

#[test]
fn a_merge_that_brings_several_orders_halts_nothing() {
    assert!(flows_after_a_merge(1));
    assert!(flows_after_a_merge(2));
}

/// Whether a sound stream goes on in a new era after `order`.
fn flows_after(order: impl FnOnce(&mut World)) -> bool {
    let (world, load) = &mut busy(3);
    order(world);
    flows(world, load) && world.extent(SOURCE).unwrap().next > era_start(1)
}

/// Each order is a version, so those for other streams at the same moment are skipped.
#[test]
fn an_order_that_comes_across_skipped_versions_is_carried_out() {
    let flows_across = |skipped| {
        flows_after(|world| {
            (0..skipped).for_each(|_| world.sign(|_| {}));
            order_on(world, &ALL, |stream| stream.era += 1);
        })
    };
    assert!(flows_across(1));
    assert!(flows_across(2));
}

#[test]
fn an_era_that_all_keepers_hold_already_when_they_start_is_begun() {
    let flows_if = |start_first| {
        flows_after(|world| {
            keepers::<3>().into_iter().for_each(|host| world.kill(host));
            world.run(ms(100));
            keepers::<3>().into_iter().filter(|_| start_first).for_each(|host| world.start(host));
            order_on(world, &ALL, |stream| stream.era += 1);
        })
    };
    assert!(flows_if(true));
    assert!(flows_if(false));
}

/// Two running keepers get new addresses, and lose power just after they have saved that version.
fn flows_after_a_move_and_a_power_cut(logs_sync_first: bool) -> bool {
    let (world, load) = &mut busy(3);
    let moved = keepers::<2>();
    for host in moved {
        readdress(world, host);
        if !logs_sync_first {
            world.hosts[host].disk_free = world.now + ms(500);
        }
    }
    hand_over(world, &ALL);
    world.run(ms(200));
    for host in moved {
        assert_eq!(world.hosts[host].mesh.version, world.mesh.version);
        world.cut_power(host);
        world.start(host);
    }
    flows(world, load)
}

#[test]
fn a_power_cut_just_as_most_keepers_get_new_addresses_halts_nothing() {
    assert!(flows_after_a_move_and_a_power_cut(true));
    assert!(flows_after_a_move_and_a_power_cut(false));
}

#[test]
fn a_note_of_a_move_is_gone_once_the_log_has_the_new_address() {
    let (world, load) = &mut busy(3);
    readdress(world, KEEPER);
    world.hosts[KEEPER].disk_free = world.now + ms(500);
    hand_over(world, &ALL);
    assert_eq!(notes(world, KEEPER), 1);
    assert!(flows(world, load));
    assert_eq!(notes(world, KEEPER), 0);
}

fn notes(world: &mut World, host: usize) -> usize {
    let list = Request { token: 0, op: Op::List { prefix: "moved-".into() } };
    let Ok(Outcome::Listed(files)) = world.hosts[host].disk.apply(list).result else { panic!("no list") };
    files.len()
}

#[test]
fn a_note_of_a_move_vouches_for_no_copy_at_a_third_address() {
    let (world, load) = &mut busy(3);
    let moved = keepers::<2>();
    for host in moved {
        readdress(world, host);
        world.hosts[host].disk_free = world.now + ms(500);
    }
    hand_over(world, &ALL);
    for host in moved {
        world.cut_power(host);
        assert_eq!(notes(world, host), 1);
        readdress(world, host);
    }
    hand_over(world, &ALL);
    assert!(!flows(world, load));
}
