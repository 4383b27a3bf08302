//! Keepers that are changed on one side of a split.

use rand::{RngExt, seq::IndexedRandom};
use rankcast_topology::{Sample, Stream};
use rankcast_wire::api::Request as Ask;

use crate::{
    chaos::run_seeds,
    checker::Survivor,
    keeping::{busy, counts, flows},
    publisher::{Load, publish},
    restoring::{offer, split, take_over},
    world::{KEEPER, SOURCE, STANDBY, STREAM, World, ms},
};

/// Gives these hosts the newest topology. A keeper's lane runs only while that lists it.
pub fn hand_over(world: &mut World, hosts: &[usize]) {
    for &host in hosts {
        let runs = host < KEEPER || world.keepers().contains(&host);
        if !runs {
            world.kill(host);
        } else if world.hosts[host].process.is_some() {
            world.spread_mesh(host);
        } else {
            world.hosts[host].mesh = world.mesh.clone();
            world.start(host);
        }
    }
    world.run(ms(200));
}

/// Signs a version that reaches only one side.
pub fn order_on(world: &mut World, side: &[usize], change: impl FnOnce(&mut Stream)) {
    world.sign_on(side, |topology| change(topology.streams.get_mut(&STREAM).unwrap()));
    hand_over(world, side);
}

/// The same, for one that lists these keepers.
pub fn regroup_on(world: &mut World, side: &[usize], keepers: &[usize]) {
    let keepers = keepers.iter().map(|&host| world.hosts[host].node).collect();
    order_on(world, side, |stream| stream.keepers = keepers);
    world.run(ms(1500));
}

pub fn keepers<const N: usize>() -> [usize; N] {
    std::array::from_fn(|keeper| KEEPER + keeper)
}

fn everyone(world: &World) -> Vec<usize> {
    [SOURCE, STANDBY].into_iter().chain(KEEPER..world.hosts.len()).collect()
}

#[test]
fn two_of_five_are_no_majority_for_going_to_three_and_then_replacing_or_refilling_the_third() {
    let [_, _, c, d, e, f] = keepers();
    for (third, restart) in [(f, false), (f, true), (c, false)] {
        let (world, load) = &mut busy(5);
        load.finish(world);
        let side = [STANDBY, d, e, f];
        split(world, &side);
        let seq = offer(world, SOURCE, "p", 1).unwrap();
        regroup_on(world, &side, &[c, d, e]);
        for host in [d, e].into_iter().filter(|_| restart) {
            world.cut_power(host);
            world.start(host);
        }
        let side = [STANDBY, d, e, third];
        world.wipe(third);
        split(world, &side);
        regroup_on(world, &side, &[third, d, e]);
        take_over(world);
        assert_eq!(offer(world, STANDBY, "q", 1), None);

        world.cut.clear();
        regroup_on(world, &everyone(world), &keepers::<5>());
        take_over(world);
        assert_eq!(offer(world, STANDBY, "q", 1), Some(seq + 1));
    }
}

/// A stream with three keepers, and three spares that have empty disks.
pub fn with_three_spares() -> (World, Load) {
    let (mut world, mut load) = busy(5);
    load.finish(&mut world);
    let all = everyone(&world);
    regroup_on(&mut world, &all, &keepers::<3>());
    (KEEPER + 3..KEEPER + 5).for_each(|host| world.wipe(host));
    (world, load)
}

#[test]
fn a_keeper_that_missed_an_order_does_not_carry_it_out_again_with_new_peers() {
    let [a, b, c, d, e] = keepers();
    let (world, load) = &mut with_three_spares();
    let side = [STANDBY, c, d, e];
    split(world, &side);
    order_on(world, &[SOURCE, a, b], |stream| stream.era += 1);
    assert!(offer(world, SOURCE, "p", 1).is_some());
    regroup_on(world, &side, &[d, b, c]);
    regroup_on(world, &side, &[d, e, c]);
    take_over(world);
    assert_eq!(offer(world, STANDBY, "q", 1), None);
    world.kill(SOURCE);
    order_on(world, &side, |stream| stream.era += 1);
    take_over(world);
    assert!(flows(world, load));
}

#[test]
fn keepers_that_all_missed_an_order_do_not_carry_it_out_when_they_are_listed_again() {
    let [a, b, c, d, e] = keepers();
    let (world, _) = &mut busy(5);
    let side = [STANDBY, d, e];
    split(world, &side);
    regroup_on(world, &side, &[c, d, e]);
    order_on(world, &side, |stream| stream.era += 1);
    world.run(ms(1500));
    take_over(world);
    assert!(offer(world, STANDBY, "q", 1).is_some());
    regroup_on(world, &[SOURCE, a, b, c], &[a, b, c, d, e]);
    world.run(ms(5000));
    assert_eq!(offer(world, SOURCE, "p", 1), None);
    regroup_on(world, &[SOURCE, a, b, c], &[a, b, c]);
    assert_eq!(offer(world, SOURCE, "p", 1), None);
}

#[test]
fn an_order_may_replace_all_keepers_but_one() {
    let (world, load) = &mut with_three_spares();
    let three = Vec::from_iter((KEEPER + 2..KEEPER + 5).map(|host| world.hosts[host].node));
    order_on(world, &everyone(world), |stream| (stream.keepers, stream.era) = (three, 1));
    assert!(flows(world, load));
}

/// A step that a version may take: to three or five keepers, or to another in place of one.
fn next_keepers(world: &mut World, side: &[usize]) -> Vec<usize> {
    let mut keepers = world.keepers();
    let mut spares = Vec::from_iter((KEEPER..world.hosts.len()).filter(|host| !keepers.contains(host)));
    let (leave, join) = match (world.rng.random_bool(0.5), keepers.len()) {
        (true, _) => (1, 1),
        (false, 3) => (0, 2),
        (false, _) => (2, 0),
    };
    // Operators mostly drop those that they cannot reach, and add those that they can.
    let mut take = |from: &mut Vec<usize>, near: bool| {
        let weight = |host: &usize| if side.contains(host) == near { 8 } else { 1 };
        let host = *from.choose_weighted(&mut world.rng, weight).unwrap();
        from.retain(|&other| other != host);
        host
    };
    (0..leave).for_each(|_| _ = take(&mut keepers, false));
    keepers.extend((0..join).map(|_| take(&mut spares, true)));
    keepers
}

/// Both sources try to take over and to publish, while keepers are changed and orders given. No disk in use is lost.
fn run_with_changes_on_one_side(seed: u64) {
    let (world, all) =
        (&mut World::new(seed, 5), Vec::from_iter([SOURCE, STANDBY].into_iter().chain(keepers::<6>())));
    world.run(ms(500));
    let mut sides = [all.clone(), Vec::new()];
    for step in 0..14 {
        if world.rng.random_bool(0.3) {
            let is_near = |&host: &usize| host == STANDBY || (host != SOURCE && world.rng.random_bool(0.5));
            sides = all.iter().copied().partition::<Vec<_>, _>(is_near).into();
            split(world, &sides[0]);
        }
        let side = sides[usize::from(world.rng.random_bool(0.15))].clone();
        match world.rng.random_range(0..10) {
            0 => order_on(world, &side, |stream| stream.era += 1),
            1 => hand_over(world, &side),
            _ => {
                let new = next_keepers(world, &side);
                // Keepers that are all new cannot tell that the stream is not.
                if new.iter().any(|&host| world.extent(host).is_some_and(|extent| extent.next > 1)) {
                    regroup_on(world, &side, &new);
                }
            }
        }
        for source in [SOURCE, STANDBY] {
            world.ask(source, |ticket| Ask::Takeover { ticket });
            world.run(ms(700));
            world.ask(source, |ticket| Ask::Publish {
                ticket,
                publish: publish(&format!("p{step}-{source}"), 1),
            });
            world.run(ms(700));
        }
    }
}

#[test]
fn no_changes_of_keepers_or_orders_on_one_side_give_a_number_two_contents() {
    run_seeds("0..64", run_with_changes_on_one_side);
}

#[test]
fn a_dropped_keeper_does_not_stand_in_for_one_that_may_have_replaced_it() {
    let [a, b, c, d, e, f] = keepers();
    let (world, load) = &mut busy(5);
    load.finish(world);
    // The new keeper catches up just after it has lost touch with the first two, so they never hear of that.
    split(world, &[f, STANDBY]);
    regroup_on(world, &everyone(world), &[a, b, c, d, f]);
    split(world, &[a, b, f]);
    world.run(ms(500));
    split(world, &[STANDBY, a, b, e]);
    world.run(ms(500));
    // This side halts too, unless the new keeper had its seat in time.
    offer(world, SOURCE, "p", 1);
    regroup_on(world, &[STANDBY, a, b, e], &[a, b, c, d, e]);
    regroup_on(world, &[STANDBY, a, b, e], &[a, b, e]);
    take_over(world);
    assert_eq!(offer(world, STANDBY, "q", 1), None);
}

/// Goes to five while the third keeper is dead.
fn five_of_which_the_third_never_joined() -> (World, Load) {
    let [a, b, c, d, e] = keepers();
    let (mut world, load) = with_three_spares();
    world.kill(c);
    regroup_on(&mut world, &[SOURCE, STANDBY, a, b, d, e], &[a, b, c, d, e]);
    (world, load)
}

#[test]
fn only_one_side_goes_on_if_each_signs_its_own_way_from_five_keepers_to_three() {
    let [a, b, c, d, e] = keepers();
    for (hears_of_five, restarts) in [(true, false), (true, true), (false, false)] {
        let (world, _) = &mut five_of_which_the_third_never_joined();
        let (five, far) = (world.mesh.clone(), [STANDBY, c, d, e]);
        split(world, &far);
        if hears_of_five {
            hand_over(world, &far);
        }
        if restarts {
            world.kill(c);
        }
        regroup_on(world, &far, &[c, d, e]);
        take_over(world);
        let there = offer(world, STANDBY, "q", 1);
        world.mesh = five;
        regroup_on(world, &[SOURCE, a, b], &[a, b, c]);
        assert!(there.is_some() != offer(world, SOURCE, "p", 1).is_some());
    }
}

#[test]
fn a_keeper_that_never_joined_the_five_makes_three_with_either_of_its_old_peers() {
    let [a, b, c, d, _] = keepers();
    for three in [[a, b, c], [a, c, d]] {
        let (world, load) = &mut five_of_which_the_third_never_joined();
        world.kill(a);
        regroup_on(world, &everyone(world), &three);
        assert!(flows(world, load));
    }
}

#[test]
fn an_order_ends_the_halt_of_keepers_that_are_too_few_of_the_holders_and_keeps_what_they_have() {
    let [_, _, c, d, e, f] = keepers();
    let (world, load) = &mut busy(5);
    load.finish(world);
    let last = offer(world, SOURCE, "p", 1).unwrap();
    // So that nothing expires.
    world.kill(SOURCE);
    split(world, &[c]);
    regroup_on(world, &[c, d, e], &[c, d, e]);
    regroup_on(world, &[c, d, e, f], &[f, d, e]);
    world.run(ms(6000));
    assert!(!counts(world, f) && world.alarmed(f, "keeper_merging"));
    order_on(world, &everyone(world), |stream| stream.era += 1);
    world.run(ms(1500));
    assert!([d, e, f].into_iter().all(|host| Survivor::of(world, host).serves(last)));
    assert!(flows(world, load));
}

#[test]
fn keepers_that_are_rebuilt_under_new_keys_need_an_order_of_their_own() {
    let [a, b, c] = keepers();
    for restarts in [false, true] {
        let (world, load) = &mut busy(3);
        load.finish(world);
        world.kill(SOURCE);
        order_on(world, &[STANDBY, a, b], |stream| stream.era += 1);
        hand_over(world, &[c]);
        world.run(ms(2000));
        split(world, &[STANDBY, c]);
        hand_over(world, &[SOURCE]);
        world.run(ms(2000));
        assert!(offer(world, SOURCE, "p", 1).is_some());
        [SOURCE, a, b].into_iter().for_each(|host| world.kill(host));
        world.cut.clear();
        for host in [a, b] {
            world.wipe(host);
            world.hosts[host].name += "-rebuilt";
            let (node, key) = (world.hosts[host].node, Sample::key(&world.hosts[host].name).public());
            world.sign(|topology| topology.nodes.get_mut(&node).unwrap().key = key);
            if restarts {
                world.kill(c);
            }
            hand_over(world, &[STANDBY, c, host]);
        }
        world.run(ms(2000));
        take_over(world);
        assert_eq!(offer(world, STANDBY, "q", 1), None);
        assert!(!counts(world, a) && !counts(world, b));
    }
}

/// Signs a version in which a host has a new key.
pub fn rekey(world: &mut World, host: usize) {
    world.hosts[host].name += "-new";
    let (node, key) = (world.hosts[host].node, Sample::key(&world.hosts[host].name).public());
    world.sign(|topology| topology.nodes.get_mut(&node).unwrap().key = key);
}

/// The same for a new address.
pub fn readdress(world: &mut World, host: usize) {
    let node = world.hosts[host].node;
    world.sign(|topology| {
        let ends = topology.links.values_mut().flat_map(|link| &mut link.ends).filter(|end| end.node == node);
        ends.for_each(|end| end.address.set_port(end.address.port() + 1000));
    });
}

#[test]
fn keepers_that_are_rebuilt_from_backups_with_new_keys_or_addresses_need_an_order() {
    for (size, renew) in [(3, rekey as fn(&mut World, usize)), (5, rekey), (3, readdress)] {
        let (world, load) = &mut busy(size);
        load.finish(world);
        let lost = Vec::from_iter(KEEPER..=KEEPER + size / 2);
        let backups = Vec::from_iter(lost.iter().map(|&host| world.hosts[host].disk.clone()));
        split(world, &[&lost[..], &[SOURCE]].concat());
        assert!(offer(world, SOURCE, "p", 1).is_some());
        world.kill(SOURCE);
        for (&host, backup) in lost.iter().zip(backups) {
            world.kill(host);
            world.hosts[host].disk = backup;
            renew(world, host);
        }
        world.run(ms(10));
        world.cut.clear();
        let side = [&world.keepers()[..], &[STANDBY]].concat();
        hand_over(world, &side);
        take_over(world);
        assert!(world.extent(STANDBY).is_none(), "{size} keepers");
        order_on(world, &side, |stream| stream.era += 1);
        take_over(world);
        assert_eq!(
            offer(world, STANDBY, "q", 1),
            Some(rankcast_wire::era_start(1) + world.mesh.era_offsets(STREAM, 1).sum::<u64>())
        );
    }
}

#[test]
fn keepers_that_take_new_keys_or_addresses_as_they_run_or_start_outlast_a_power_cut() {
    for (starting, renew) in
        [false, true].into_iter().flat_map(|starting| [rekey, readdress].map(|renew| (starting, renew)))
    {
        let (world, load) = &mut busy(3);
        for host in world.keepers().into_iter().filter(|_| starting) {
            world.cut_power(host);
            world.hosts[host].disk_free = world.now + ms(300);
            world.start(host);
        }
        world.keepers().into_iter().for_each(|host| renew(world, host));
        hand_over(world, &[SOURCE, STANDBY, KEEPER, KEEPER + 1, KEEPER + 2]);
        assert!(flows(world, load));
        world.keepers().into_iter().for_each(|host| world.cut_power(host));
        world.keepers().into_iter().for_each(|host| world.start(host));
        assert!(flows(world, load));
    }
}

#[test]
fn keepers_that_were_stopped_through_a_rotation_and_still_hold_their_former_keys_go_on() {
    let (world, load) = &mut busy(3);
    for host in world.keepers() {
        world.cut_power(host);
        world.hosts[host].held_keys = vec![Sample::key(&world.hosts[host].name)];
        rekey(world, host);
    }
    hand_over(world, &[SOURCE, STANDBY, KEEPER, KEEPER + 1, KEEPER + 2]);
    assert!(flows(world, load));
}

#[test]
#[should_panic(expected = "known bug: it takes an order")]
fn keepers_that_were_stopped_through_a_move_go_on() {
    let (world, load) = &mut busy(3);
    for host in [KEEPER, KEEPER + 1] {
        world.cut_power(host);
        readdress(world, host);
    }
    let all = [SOURCE, STANDBY, KEEPER, KEEPER + 1, KEEPER + 2];
    hand_over(world, &all);
    let goes_on = flows(world, load);
    let acknowledged = *world.checker.released.last_key_value().unwrap().0;
    order_on(world, &all, |stream| stream.era += 1);
    assert!(flows(world, load));
    assert!(world.extent(SOURCE).unwrap().voids.iter().all(|void| void.start > acknowledged));
    assert!(goes_on, "known bug: it takes an order");
}

#[test]
fn a_version_that_lists_keys_which_they_never_held_takes_no_disk_from_them() {
    let (world, load) = &mut busy(3);
    let nodes = world.mesh.nodes.clone();
    let mistyped = [KEEPER, KEEPER + 1].map(|host| world.hosts[host].node);
    world.amend(|topology| {
        let [a, b] = mistyped.map(|node| nodes[&node].key);
        mistyped.iter().zip([b, a]).for_each(|(node, key)| topology.nodes.get_mut(node).unwrap().key = key);
    });
    world.run(ms(500));
    [KEEPER, KEEPER + 1].into_iter().for_each(|host| world.kill(host));
    world.sign(|topology| topology.nodes = nodes);
    hand_over(world, &[SOURCE, STANDBY, KEEPER, KEEPER + 1, KEEPER + 2]);
    assert!(flows(world, load));
}

#[test]
fn going_to_five_with_one_dead_halts_nothing_though_a_joiner_has_the_disk_of_a_former_keeper() {
    let [a, b, c, d, e, f] = keepers();
    let (world, load) = &mut with_three_spares();
    world.hosts[f].disk = world.hosts[c].disk.clone();
    regroup_on(world, &everyone(world), &[a, b, c, d, e]);
    regroup_on(world, &everyone(world), &[a, b, d]);
    world.wipe(e);
    world.kill(a);
    regroup_on(world, &[SOURCE, STANDBY, e, f], &[a, b, d, e, f]);
    hand_over(world, &[b, d]);
    assert!(flows(world, load));
}

/// Gives an order and signs another version, in either order. Only the second reaches these hosts.
fn skip_to_order(world: &mut World, hosts: &[usize], order_first: bool) {
    world.sign_on(hosts, |topology| topology.streams.get_mut(&STREAM).unwrap().era += u16::from(order_first));
    order_on(world, hosts, |stream| stream.era += u16::from(!order_first));
}

#[test]
fn all_keepers_together_carry_out_an_order_that_came_across_a_skipped_version() {
    let [a, b, c] = keepers();
    for order_first in [true, false] {
        let (world, load) = &mut busy(3);
        for host in [b, c] {
            world.kill(host);
            world.wipe(host);
        }
        [b, c].into_iter().for_each(|host| world.start(host));
        assert!(!flows(world, load));
        skip_to_order(world, &[SOURCE, STANDBY, a, b, c], order_first);
        assert!(flows(world, load));
    }
}

#[test]
fn a_bare_majority_does_not_carry_out_an_order_that_was_given_to_others() {
    let [a, b, c, d, e] = keepers();
    let (world, _) = &mut busy(5);
    let five = world.mesh.streams[&STREAM].keepers.clone();
    split(world, &[STANDBY, d, e]);
    order_on(world, &[STANDBY, d, e], |stream| (stream.keepers, stream.era) = (five[2..].into(), 1));
    world.run(ms(1500));
    take_over(world);
    assert!(offer(world, STANDBY, "q", 1).is_some());
    regroup_on(world, &[SOURCE, a, b, c], &[a, b, c, d, e]);
    world.run(ms(5000));
    assert_eq!(offer(world, SOURCE, "p", 1), None);
}

#[test]
fn a_keeper_whose_folder_was_put_back_does_not_carry_an_order_out_again() {
    let [a, b, c] = keepers();
    let (world, load) = &mut busy(3);
    load.finish(world);
    world.kill(c);
    let (disk, mesh) = (world.hosts[b].disk.clone(), world.mesh.clone());
    order_on(world, &[SOURCE, a, b], |stream| stream.era += 1);
    world.run(ms(2000));
    assert!(offer(world, SOURCE, "p", 1).is_some());
    [SOURCE, a, b].into_iter().for_each(|host| world.kill(host));
    world.run(ms(10));
    (world.hosts[b].disk, world.hosts[b].mesh) = (disk, mesh);
    world.sign(|_| {});
    [b, c].into_iter().for_each(|host| world.start(host));
    hand_over(world, &[STANDBY]);
    world.run(ms(2000));
    take_over(world);
    assert!(world.extent(STANDBY).is_none());
}

#[test]
fn a_bare_majority_carries_out_an_order_that_came_across_a_skipped_version() {
    let [a, b, c] = keepers();
    let (world, load) = &mut busy(3);
    [b, c].into_iter().for_each(|host| world.kill(host));
    world.start(b);
    world.run(ms(1000));
    skip_to_order(world, &[SOURCE, STANDBY, a, b], true);
    assert!(flows(world, load));
}

/// Replaces the three keepers one by one, by spares that reach none of them. Returns whether a source then writes.
fn goes_on_with_all_keepers_new(source_keeps_its_disk: bool) -> bool {
    let [a, b, c, d, e, f] = keepers();
    let (world, _) = &mut with_three_spares();
    assert!(offer(world, SOURCE, "p", 1).is_some());
    world.run(ms(1500));
    [SOURCE, STANDBY, a, b, c].into_iter().for_each(|host| world.kill(host));
    for three in [[d, b, c], [d, e, c], [d, e, f]] {
        regroup_on(world, &[d, e, f], &three);
    }
    if !source_keeps_its_disk {
        world.wipe(SOURCE);
    }
    hand_over(world, &[SOURCE]);
    world.run(ms(4000));
    world.extent(SOURCE).is_some()
}

#[test]
fn keepers_that_are_all_new_begin_no_second_log_though_no_witness_is_left() {
    assert!(!goes_on_with_all_keepers_new(true));
    assert!(!goes_on_with_all_keepers_new(false), "it begins again at 1");
}

#[test]
fn keepers_that_are_rebuilt_under_their_old_keys_need_an_order_of_their_own_too() {
    let [a, b, c] = keepers();
    let (world, load) = &mut busy(3);
    load.finish(world);
    world.kill(SOURCE);
    order_on(world, &[STANDBY, a, b], |stream| stream.era += 1);
    hand_over(world, &[c]);
    world.run(ms(2000));
    split(world, &[STANDBY, c]);
    hand_over(world, &[SOURCE]);
    world.run(ms(2000));
    assert_eq!(offer(world, SOURCE, "p", 1), Some(rankcast_wire::era_start(1)));
    [SOURCE, a, b].into_iter().for_each(|host| world.kill(host));
    world.cut.clear();
    [a, b].into_iter().for_each(|host| world.wipe(host));
    hand_over(world, &[a, b]);
    world.run(ms(2000));
    take_over(world);
    assert!(world.extent(STANDBY).is_none(), "the order is carried out twice");
}
