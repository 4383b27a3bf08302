//! Keepers that lose their seats and get them back, spares, and takeovers that cross.

use rankcast_wire::api::{Answer, Request as Ask};

use crate::{
    checker::Survivor,
    keeping::{busy, counts, finish, flows},
    publisher::Load,
    regrouping::keepers,
    restoring::{offer, split, take_over},
    world::{SOURCE, STANDBY, STREAM, World, ms},
};

/// Gives an order, and checks that the stream goes on with every batch that was acknowledged.
fn restart_without_loss(world: &mut World, load: &mut Load) {
    let acknowledged = *world.checker.released.last_key_value().unwrap().0;
    world.order(|stream| stream.era += 1);
    assert!(flows(world, load));
    assert!(world.extent(SOURCE).unwrap().voids.iter().all(|void| void.start > acknowledged));
}

#[test]
fn with_a_minority_dead_for_some_seconds_the_others_may_restart_freeze_or_all_lose_power() {
    for size in [3, 5] {
        let (world, load) = &mut busy(size);
        let all = world.keepers();
        let (dead, running) = all.split_at(size / 2);
        dead.iter().for_each(|&host| world.kill(host));
        load.run(3500, world);
        assert_eq!(world.seated(SOURCE), running);
        world.freeze(running[0], ms(7000));
        assert!(flows(world, load));
        for hosts in [&running[..1], running, &[running, &[SOURCE]].concat()] {
            hosts.iter().for_each(|&host| world.cut_power(host));
            hosts.iter().for_each(|&host| world.start(host));
            assert!(flows(world, load), "{hosts:?} of {size} restart");
        }
        dead.iter().for_each(|&host| world.start(host));
        load.run(1000, world);
        assert_eq!(world.seated(SOURCE), all);
        finish(world, load);
    }
}

#[test]
fn one_of_two_seated_keepers_may_come_back_with_an_old_or_empty_disk() {
    for is_empty in [false, true] {
        let ([a, b], (world, load)) = (keepers(), &mut busy(3));
        let old = world.hosts[b].disk.clone();
        world.kill(a);
        load.run(3500, world);
        load.finish(world);
        let last = offer(world, SOURCE, "p", 1).unwrap();
        [SOURCE, b].into_iter().for_each(|host| world.wipe(host));
        if !is_empty {
            world.hosts[b].disk = old;
        }
        [SOURCE, b].into_iter().for_each(|host| world.start(host));
        world.run(ms(1000));
        assert_eq!(offer(world, SOURCE, "q", 1), Some(last + 1));
        assert!(Survivor::of(world, b).serves(last));
    }
}

#[test]
fn five_keepers_go_on_if_one_has_long_been_dead_and_two_restart_together() {
    let ([a, b, c], (world, load)) = (keepers(), &mut busy(5));
    world.kill(a);
    load.run(3500, world);
    [b, c].into_iter().for_each(|host| world.cut_power(host));
    [b, c].into_iter().for_each(|host| world.start(host));
    assert!(flows(world, load));
}

#[test]
fn an_order_ends_without_loss_the_halt_of_a_power_cut_that_some_seated_keepers_do_not_come_back_from() {
    for (size, back) in [(3, 2), (5, 4), (5, 3)] {
        let (world, load) = &mut busy(size);
        world.keepers().into_iter().for_each(|host| world.cut_power(host));
        world.keepers().into_iter().take(back).for_each(|host| world.start(host));
        assert!(!flows(world, load));
        restart_without_loss(world, load);
    }
}

#[test]
fn a_keeper_that_has_lost_its_seat_stands_in_for_one_that_dies_only_by_an_order() {
    let ([a, _, c], (world, load)) = (keepers(), &mut busy(3));
    split(world, &[c]);
    load.run(3500, world);
    world.kill(a);
    world.cut.clear();
    assert!(!flows(world, load) && world.alarmed(c, "keeper_merging"));
    restart_without_loss(world, load);
}

#[test]
fn a_pause_of_the_writer_or_a_short_one_of_a_keeper_costs_no_seat() {
    let ([a, b, c], (world, load)) = (keepers(), &mut busy(3));
    for (host, millis) in [(SOURCE, 8000), (c, 2500)] {
        world.hosts[host].paused_until = world.now + ms(millis);
        for _ in 0..millis + 500 {
            world.run(ms(1));
            assert_eq!(world.seated(STANDBY), [a, b, c]);
        }
    }
    assert!(flows(world, load));
}

#[test]
fn a_spare_holds_nothing_until_it_replaces_a_dead_keeper_and_gives_the_seat_back() {
    let ([a, b, c, spare], (world, load)) = (keepers(), &mut busy(3));
    let node = world.hosts[spare].node;
    world.amend(|topology| _ = topology.extensions.spares.insert(STREAM, vec![node]));
    world.hosts[spare].mesh = world.mesh.clone();
    world.start(spare);
    load.run(6000, world);
    assert_eq!(world.extent(spare).map(|extent| extent.next - extent.oldest), Some(0));
    assert!(world.alarms.is_empty(), "{:?}", world.alarms);
    world.kill(a);
    load.run(4000, world);
    assert!(world.seated(SOURCE) == [b, c, spare] && counts(world, spare));
    world.kill(b);
    assert!(flows(world, load));
    [a, b].into_iter().for_each(|host| world.start(host));
    load.run(1000, world);
    assert_eq!(world.seated(SOURCE), [a, b, c]);
    finish(world, load);
}

#[test]
fn all_keepers_are_replaced_in_one_step_while_the_old_ones_stay_as_spares() {
    let ([a, b, c, d, e, f], (world, load)) = (keepers(), &mut crate::regrouping::with_three_spares());
    world.relist(&[d, e, f]);
    for host in [d, e, f] {
        world.hosts[host].mesh = world.mesh.clone();
        world.start(host);
    }
    load.run(1000, world);
    assert_eq!(world.seated(SOURCE), [d, e, f]);
    [a, b, c].into_iter().for_each(|host| world.kill(host));
    assert!(flows(world, load));
    finish(world, load);
}

#[test]
fn a_source_whose_topology_is_old_does_not_take_a_new_keeper_for_a_deleted_one() {
    let ([a, b, c, d], (world, load)) = (keepers(), &mut busy(3));
    world.kill(STANDBY);
    crate::regrouping::regroup_on(world, &[SOURCE, a, b, c, d], &[a, b, d]);
    load.finish(world);
    let old = world.hosts[b].disk.clone();
    split(world, &[SOURCE, b, d]);
    assert!(offer(world, SOURCE, "p", 1).is_some());
    [SOURCE, b, d].into_iter().for_each(|host| world.kill(host));
    world.run(ms(10));
    world.hosts[b].disk = old;
    world.cut.clear();
    // No newer version reaches the standby.
    world.mesh = world.hosts[STANDBY].mesh.clone();
    [STANDBY, b].into_iter().for_each(|host| world.start(host));
    take_over(world);
    assert_eq!(offer(world, STANDBY, "q", 1), None);
}

#[test]
fn a_keeper_keeps_its_seat_if_another_dies_just_before_that_would_lapse() {
    let ([a, b], (world, load)) = (keepers(), &mut busy(3));
    split(world, &[a]);
    load.run(2600, world);
    world.kill(b);
    load.run(1500, world);
    world.cut.clear();
    assert!(flows(world, load));
}

#[test]
fn an_order_is_void_once_a_keeper_that_it_names_has_restarted() {
    let ([a], (world, load)) = (keepers(), &mut busy(3));
    world.sign(|topology| topology.streams.get_mut(&STREAM).unwrap().era += 1);
    world.kill(a);
    world.start(a);
    world.amend(|_| {});
    assert!(!flows(world, load));
    assert!(world.alarms.iter().any(|(host, _, detail)| *host == SOURCE && detail.contains("void")));
    restart_without_loss(world, load);
}

#[test]
fn a_takeover_that_is_held_up_undoes_no_later_one_though_it_still_waits() {
    let (world, load) = &mut busy(3);
    split(world, &[STANDBY]);
    load.run(1500, world);
    let held_up = world.ask(STANDBY, |ticket| Ask::Takeover { ticket });
    load.run(2000, world);
    assert!(matches!(world.call(SOURCE, |ticket| Ask::Takeover { ticket }), Answer::TookOver(_)));
    world.cut.clear();
    load.run(2000, world);
    assert!(
        matches!(&world.answers[&held_up], Answer::Failed(why) if why.contains("nothing was taken over"))
    );
    assert!(offer(world, SOURCE, "p", 1).is_some());
    take_over(world);
    assert!(offer(world, STANDBY, "p", 2).is_some());
}

#[test]
fn takeovers_that_follow_each_other_at_once_all_succeed() {
    let (world, _) = &mut busy(3);
    for source in [STANDBY, SOURCE, SOURCE, STANDBY, STANDBY, SOURCE] {
        let asked = world.now;
        assert!(matches!(world.call(source, |ticket| Ask::Takeover { ticket }), Answer::TookOver(_)));
        assert!(world.now.since(asked) < ms(50) && world.extent(source).is_some());
    }
}

#[test]
fn a_keeper_and_a_source_say_that_a_member_runs_a_release_from_before_charters() {
    use rankcast_wire::{Action, Event, Lane, Outbox};

    use crate::world::Process;
    let ([a, b], (world, _)) = (keepers(), &mut busy(3));
    for host in [SOURCE, a] {
        let old = world.hosts[b].node;
        let link =
            world.mesh.neighbours(world.hosts[host].node).iter().find(|far| far.node == old).unwrap().link;
        // How 0.4.0 says that it runs: gossip with an empty state.
        let (bytes, out) = ([&[5][..], &[0; 11]].concat().into(), &mut Outbox::new(Lane::Stream(STREAM)));
        out.now = world.now;
        match world.hosts[host].process.as_mut().unwrap() {
            Process::Writer(writer) => drop(writer.message(link, bytes, out)),
            Process::Keeper(keeper) => keeper.message(link, bytes, out),
        }
        let says = |action: &Action| matches!(action, Action::Event(Event::Alarm { detail, .. }) if detail.contains("s-k2 runs a release before 0.6.0"));
        assert!(out.actions.iter().any(says));
    }
}

#[test]
fn a_change_of_seats_that_no_keeper_heard_of_does_not_halt_a_quorum_of_the_old_seats() {
    let [a, b, c, d] = keepers();
    let begin = || {
        let (mut world, load) = busy(3);
        world.relist(&[a, b, d]);
        world.hosts[d].mesh = world.mesh.clone();
        world.start(d);
        (world, load)
    };
    let has_heard = |world: &World| {
        let charter = |host| world.keeper(host)?.ballot()?.0?.charter;
        [a, b, c].into_iter().filter_map(charter).any(|it| it.names(world.hosts[d].node))
    };
    // One run finds when a keeper first holds the joint charter. The others cut the writer off just before that.
    let (step, mut steps, (mut world, _)) = (ms(1) / 10, 0u32, begin());
    while !has_heard(&world) {
        world.run(step);
        steps += 1;
    }
    for moment in steps.saturating_sub(40)..steps {
        let (world, load) = &mut begin();
        (0..moment).for_each(|_| world.run(step));
        split(world, &[SOURCE, STANDBY]);
        world.run(ms(1500));
        if !has_heard(world) {
            split(world, &[SOURCE, STANDBY, b, c]);
            assert!(flows(world, load), "cut {} steps before", steps - moment);
        }
    }
}

#[test]
fn a_keeper_that_lags_loses_its_seat_so_that_another_may_restart() {
    for size in [3, 5] {
        let ([a, b, c, spare], (world, load)) = (keepers(), &mut busy(size));
        world.relist(&[a, b, c]);
        load.run(1000, world);
        // It answers every mark, and its disk takes 4 s for each group.
        let lag = |world: &mut World, load: &mut Load, millis| {
            world.hosts[a].disk_free = world.now + ms(4100);
            load.run(millis, world);
        };
        lag(world, load, 3900);
        assert_eq!(world.seated(SOURCE), [b, c, spare][..if size == 3 { 2 } else { 3 }]);
        load.run(4000, world);
        assert_eq!(world.seated(SOURCE), [a, b, c]);

        lag(world, load, 3400);
        world.cut_power(b);
        world.start(b);
        let began = world.now;
        load.run(400, world);
        assert!(offer(world, SOURCE, "p", 1).is_some() && world.now.since(began) < ms(600));
    }
}

#[test]
fn a_keeper_that_is_cut_off_from_the_log_does_not_go_on_counting() {
    let ([a], (world, load)) = (keepers(), &mut busy(3));
    split(world, &[a]);
    load.run(9000, world);
    assert!(!counts(world, a) && world.alarmed(a, "keeper_merging"));
    world.cut.clear();
    finish(world, load);
}

#[test]
fn a_slow_spare_makes_way_for_the_next() {
    let ([a, b, c, slow, next], (world, load)) = (keepers(), &mut busy(5));
    world.relist(&[a, b, c]);
    load.run(1000, world);
    world.kill(a);
    load.run(4000, world);
    assert_eq!(world.seated(SOURCE), [b, c, slow]);
    world.hosts[slow].disk_free = world.now + ms(4800);
    load.run(4500, world);
    assert_eq!(world.seated(SOURCE), [b, c, next]);
}
