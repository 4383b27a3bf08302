//! Standbys that take over by themselves.

use rankcast_topology::Failover;
use rankcast_wire::{
    Event,
    api::{Answer, Outcome, Publish, Request},
};

use crate::{
    keeping::{busy, finish, flows},
    publisher::{Load, publish},
    regrouping::keepers,
    restoring::{offer, split, take_over},
    world::{KEEPER, SOURCE, STANDBY, World, ms},
};

pub fn automatic(size: usize) -> (World, Load) {
    let (mut world, mut load) = busy(size);
    world.amend(|topology| topology.extensions.failover = Failover::Auto);
    load.run(1500, &mut world);
    (world, load)
}

pub fn epoch(world: &World, host: usize) -> Option<u64> {
    world.writer(host)?.epoch()
}

#[test]
fn a_standby_writes_within_200_ms_of_a_death_a_freeze_or_a_cut_and_nobody_fails_back() {
    let faults: [fn(&mut World); 4] = [
        |world| world.kill(SOURCE),
        |world| [SOURCE, KEEPER].into_iter().for_each(|host| world.kill(host)),
        |world| world.hosts[SOURCE].paused_until = world.now + ms(1000),
        |world| split(world, &[SOURCE]),
    ];
    for (fault, size) in faults.into_iter().flat_map(|fault| [(fault, 3), (fault, 5)]) {
        let (world, load) = &mut automatic(size);
        fault(world);
        load.run(200, world);
        let won = epoch(world, STANDBY).expect("the standby writes");
        world.cut.clear();
        [SOURCE, KEEPER].into_iter().for_each(|host| world.start(host));
        assert!(flows(world, load));
        load.finish(world);
        assert_eq!([SOURCE, STANDBY].map(|host| epoch(world, host)), [None, Some(won)]);
        let [stream, source, from] = ["s", "t", "s"].map(String::from);
        let told = Vec::from_iter(world.takeovers.iter().map(|(_, event)| event.clone()));
        assert_eq!(told, [Event::Takeover { stream, source, from, epoch: won, automatic: true }]);
    }
}

#[test]
fn a_writer_whose_marks_stand_in_for_its_keep_alives_is_replaced_as_soon_and_not_before() {
    for busy_ms in [1000, 1130, 1270, 1410] {
        let (world, _) = &mut automatic(3);
        for request in 1..=busy_ms / 10 {
            world.ask(SOURCE, |ticket| Request::Publish { ticket, publish: publish("busy", request) });
            world.run(ms(10));
        }
        assert!(world.takeovers.is_empty());
        world.kill(SOURCE);
        world.run(ms(200));
        assert!(epoch(world, STANDBY).is_some(), "after {busy_ms} ms");
    }
}

#[test]
fn faults_of_the_keepers_or_the_standby_depose_no_writer() {
    let ([a, b, c], (world, load)) = (keepers(), &mut automatic(3));
    for hosts in [&[a][..], &[a, b], &[a, b, c], &[STANDBY], &[a, STANDBY]] {
        for millis in [200, 900, 2000] {
            hosts.iter().for_each(|&host| world.hosts[host].paused_until = world.now + ms(millis));
            load.run(millis + 1500, world);
        }
        hosts.iter().for_each(|&host| world.cut_power(host));
        load.run(1500, world);
        hosts.iter().for_each(|&host| world.start(host));
        assert!(flows(world, load));
        assert_eq!(world.takeovers, [], "{hosts:?}");
    }
    finish(world, load);
}

#[test]
fn a_claim_that_is_held_up_until_the_writer_is_back_deposes_nobody() {
    let (world, load) = &mut automatic(3);
    let before = epoch(world, SOURCE);
    for keeper in world.keepers() {
        world.clear.insert((STANDBY, keeper), world.now + ms(600));
    }
    world.hosts[SOURCE].paused_until = world.now + ms(300);
    assert!(flows(world, load));
    assert_eq!(epoch(world, SOURCE), before);
}

#[test]
fn a_standby_whose_first_promises_are_lost_wins_its_next_claim() {
    for millis in 100..160 {
        let (world, _) = &mut automatic(3);
        world.kill(SOURCE);
        world.run(ms(millis));
        world.cut = world.keepers().into_iter().map(|keeper| (keeper, STANDBY)).collect();
        world.run(ms(20));
        world.cut.clear();
        world.run(ms(1000));
        assert!(epoch(world, STANDBY).is_some_and(|epoch| epoch <= 3), "after {millis} ms");
    }
}

#[test]
fn no_pattern_of_cuts_halts_a_source_that_has_a_quorum_or_makes_two_duel() {
    let pairs =
        Vec::from_iter(keepers::<3>().into_iter().flat_map(|keeper| [(SOURCE, keeper), (STANDBY, keeper)]));
    let ways =
        Vec::from_iter(pairs.iter().flat_map(|&(source, keeper)| [(source, keeper), (keeper, source)]));
    // Each keeper has four bits, and the keepers are alike.
    for pattern in (0..1u64 << ways.len()).filter(|it| [it & 15, it >> 4 & 15, it >> 8].is_sorted()) {
        let world = &mut World::new(pattern, 3);
        world.amend(|topology| topology.extensions.failover = Failover::Auto);
        world.run(ms(1500));
        world.cut = (0..ways.len()).filter(|bit| pattern >> bit & 1 == 1).map(|bit| ways[bit]).collect();
        let works = |&&(source, keeper): &&_| {
            !world.cut.contains(&(source, keeper)) && !world.cut.contains(&(keeper, source))
        };
        let has_quorum =
            |source: &usize| pairs.iter().filter(works).filter(|pair| pair.0 == *source).count() >= 2;
        let able = [SOURCE, STANDBY].into_iter().find(has_quorum);
        world.run(ms(2500));
        let epochs = [SOURCE, STANDBY].map(|host| epoch(world, host));
        world.run(ms(4000));
        assert_eq!([SOURCE, STANDBY].map(|host| epoch(world, host)), epochs, "{:?}", world.cut);
        assert_eq!(world.takeovers.len(), usize::from(able == Some(STANDBY)), "{:?}", world.cut);
        assert!(able.is_none_or(|source| offer(world, source, "p", 1).is_some()), "{:?}", world.cut);
    }
}

#[test]
fn a_writer_without_a_relay_gives_way_only_to_a_standby_that_has_one() {
    let (world, load) = &mut automatic(3);
    [SOURCE, STANDBY].into_iter().for_each(|host| world.set_relay(host, false));
    assert!(flows(world, load) && world.takeovers.is_empty());
    world.set_relay(STANDBY, true);
    assert!(flows(world, load) && epoch(world, STANDBY).is_some());
    assert_eq!(world.takeovers.len(), 1);
}

#[test]
fn sources_that_stall_in_turn_soon_leave_each_other_alone() {
    let (world, load) = &mut automatic(3);
    for _ in 0..12 {
        let writer = if epoch(world, SOURCE).is_some() { SOURCE } else { STANDBY };
        world.hosts[writer].paused_until = world.now + ms(250);
        load.run(2000, world);
    }
    assert_eq!(world.takeovers.len(), 3);
}

#[test]
fn an_operators_takeover_stands_and_the_former_writer_is_then_a_standby() {
    let (world, load) = &mut automatic(3);
    take_over(world);
    assert!(flows(world, load));
    assert!(matches!(world.takeovers[..], [(_, Event::Takeover { automatic: false, .. })]));
    world.kill(STANDBY);
    load.run(200, world);
    assert!(epoch(world, SOURCE).is_some());
}

#[test]
fn after_a_power_cut_the_writer_has_some_seconds_to_come_back() {
    for (late, writer) in [(4000, SOURCE), (6000, STANDBY)] {
        let (world, load) = &mut automatic(3);
        let others = [world.keepers(), vec![STANDBY]].concat();
        others.iter().chain(&[SOURCE]).for_each(|&host| world.cut_power(host));
        others.iter().for_each(|&host| world.start(host));
        world.run(ms(late));
        world.start(SOURCE);
        assert!(flows(world, load) && epoch(world, writer).is_some());
    }
}

#[test]
fn a_standby_does_not_go_on_with_a_log_that_the_writer_knows_to_be_lost() {
    let (world, load) = &mut automatic(3);
    let old = Vec::from_iter(world.hosts.iter().map(|host| host.disk.clone()));
    load.run(500, world);
    for host in [world.keepers(), vec![STANDBY]].concat() {
        world.kill(host);
        world.hosts[host].disk = old[host].clone();
        world.start(host);
    }
    load.run(10_000, world);
    assert!(!flows(world, load) && world.alarmed(SOURCE, "log_diverged"));
    assert_eq!(epoch(world, STANDBY), None);
}

#[test]
fn a_new_writer_knows_the_number_of_each_of_the_last_16384_batches() {
    let world = &mut World::new(1, 3);
    world.order(|stream| (stream.rate, stream.batch_bytes) = (50_000, 20));
    world.run(ms(1000));
    let tiny = |request| Publish { payload: "x".into(), ..publish("p", request) };
    for request in 1..=16_384 {
        world.ask(SOURCE, |ticket| Request::Publish { ticket, publish: tiny(request) });
        world.run(ms(1) / 40);
    }
    world.run(ms(200));
    take_over(world);
    for request in [1, 5000, 16_383] {
        let answer = world.call(STANDBY, |ticket| Request::Publish { ticket, publish: tiny(request) });
        assert!(
            matches!(answer, Answer::Outcome(Outcome::Committed(seq)) if seq == Some(request)),
            "{answer:?}"
        );
    }
}

#[test]
fn a_writer_that_restarts_on_slow_disks_opens_its_first_epoch_and_is_not_deposed() {
    for (seed, is_automatic) in (0..6).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (world, load) = &mut if is_automatic { automatic(3) } else { busy(3) };
        // A group takes an append and a sync, which come to a second on average.
        world.keepers().into_iter().for_each(|host| world.hosts[host].disk_delay = 1_000_000);
        load.run(5000 + 300 * seed, world);
        world.kill(SOURCE);
        world.start(SOURCE);
        let before = world.checker.released.len();
        load.run(13_000, world);
        assert_eq!([SOURCE, STANDBY].map(|it| epoch(world, it)), [Some(2), None]);
        assert!(world.checker.released.len() > before);
    }
}

#[test]
fn a_narrow_link_that_a_quorum_can_do_without_slows_no_failover() {
    for source in [SOURCE, STANDBY] {
        let (world, load) = &mut automatic(3);
        let ends = [source, KEEPER].map(|host| world.hosts[host].node);
        world.amend(|topology| {
            let link =
                topology.links.values_mut().find(|link| link.ends.iter().all(|end| ends.contains(&end.node)));
            link.unwrap().ends.iter_mut().for_each(|end| end.capacity = Some(64_000));
        });
        load.run(3000, world);
        world.kill(SOURCE);
        load.run(200, world);
        assert!(epoch(world, STANDBY).is_some());
    }
}

#[test]
fn a_dead_writer_is_replaced_within_a_second_however_often_the_stream_has_moved() {
    let (world, load) = &mut automatic(3);
    for source in [STANDBY, SOURCE].repeat(5) {
        world.call(source, |ticket| Request::Takeover { ticket });
        load.run(2000, world);
    }
    world.kill(SOURCE);
    load.run(700, world);
    assert!(epoch(world, STANDBY).is_some());
}

#[test]
#[should_panic(expected = "known bug: a writer that only stalled is deposed")]
fn a_writer_that_has_no_processor_for_a_quarter_of_a_second_stays_the_writer() {
    let (world, load) = &mut automatic(3);
    world.hosts[SOURCE].paused_until = world.now + ms(250);
    load.run(1000, world);
    assert!(world.takeovers.is_empty(), "known bug: a writer that only stalled is deposed");
}

#[test]
fn a_standby_on_narrow_links_takes_over_within_a_second_however_many_batches_the_log_holds() {
    let (world, _) = &mut automatic(3);
    let standby = world.hosts[STANDBY].node;
    world.amend(|topology| {
        topology.streams.values_mut().for_each(|stream| stream.rate = 50_000);
        let links =
            topology.links.values_mut().filter(|link| link.ends.iter().any(|end| end.node == standby));
        links.flat_map(|link| &mut link.ends).for_each(|end| end.capacity = Some(2_000_000));
    });
    world.run(ms(1000));
    for request in 1..=17_000 {
        let publish = Publish {
            payload: "x".into(),
            valid_for_ms: Some(2000 + request % 3),
            ..publish("p", request.into())
        };
        world.ask(SOURCE, |ticket| Request::Publish { ticket, publish });
        world.run(ms(1) / 40);
    }
    world.run(ms(200));
    world.kill(SOURCE);
    world.byte_us = 4;
    world.run(ms(800));
    assert!(epoch(world, STANDBY).is_some());
}

#[test]
fn the_last_standby_replaces_a_writer_that_is_deleted() {
    let (world, load) = &mut automatic(3);
    world.amend(|topology| topology.streams.values_mut().for_each(|stream| _ = stream.sources.remove(0)));
    world.kill(SOURCE);
    load.run(1000, world);
    assert!(epoch(world, STANDBY).is_some() && flows(world, load));
}

#[test]
fn a_new_writer_on_narrow_links_learns_the_last_16384_numbers_and_calls_none_unchecked_meanwhile() {
    let world = &mut World::new(1, 3);
    world.order(|stream| (stream.rate, stream.batch_bytes) = (50_000, 20));
    world.run(ms(1000));
    let tiny = |request| Publish { payload: "x".into(), ..publish("p", request) };
    for request in 1..=16_385 {
        world.ask(SOURCE, |ticket| Request::Publish { ticket, publish: tiny(request) });
        world.run(ms(1) / 40);
    }
    world.amend(|topology| {
        topology
            .links
            .values_mut()
            .flat_map(|link| &mut link.ends)
            .for_each(|end| end.capacity = Some(2_000_000));
    });
    world.run(ms(300));
    world.byte_us = 4;
    take_over(world);
    let mut repeat = |request| {
        let answer = |_| {
            world.run(ms(100));
            world.call(STANDBY, |ticket| Request::Publish { ticket, publish: tiny(request) })
        };
        (0..30).map(answer).find(|answer| !matches!(answer, Answer::Outcome(Outcome::Unknown { .. })))
    };
    for request in [2, 5000, 16_383] {
        let answer = repeat(request);
        assert!(
            matches!(answer, Some(Answer::Outcome(Outcome::Committed(seq))) if seq == Some(request)),
            "{answer:?}"
        );
    }
    assert!(matches!(repeat(1), Some(Answer::Outcome(Outcome::Unchecked))));
}
