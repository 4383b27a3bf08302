//! A position is refused, vouched for by its history, or begins with a notice. None skips batches in silence.

use rankcast_wire::{
    Event,
    api::{GapCause, Start},
    era_start,
};

use crate::{
    chain,
    world::{Input, World, ms, secs},
};

/// Gives bare positions around the head while `x` is cut off. Older batches then pass them all, and `meanwhile` follows.
fn give_positions_in_a_cut(meanwhile: fn(&mut World)) {
    let mut sample = chain();
    sample.draft.links.iter_mut().find(|link| link.name == "b--x").unwrap().delay_ms = 150.0;
    let mut world = World::new(&sample, 1);
    world.run(secs(5));
    let (made, stamp) = (world.now, world.reading().unwrap());
    world.set_cut("b--x", true);
    world.live.cut.insert(world.id("x"));
    world.load(10, 100, secs(4));
    let next = world.log.extent.next;
    let starts =
        Vec::from_iter((next - 29..next + 31).map(|seq| (seq, world.subscribe("x", Start::At(seq)))));
    for _ in 0..40 {
        world.publish_stamped(1, 100, made, stamp);
        world.run(ms(200));
    }
    meanwhile(&mut world);
    world.set_cut("b--x", false);
    world.run(ms(1500));
    assert!(starts.iter().all(|&(seq, client)| world.clients[client].begin == Some(seq)), "none waits");
    world.run(secs(10));
    for (_, client) in starts {
        assert!(world.clients[client].unvouched);
        world.assert_complete(client);
    }
}

#[test]
fn a_bare_position_that_the_log_passes_unseen_begins_with_a_notice() {
    give_positions_in_a_cut(|_| ());
}

#[test]
fn a_bare_position_has_its_notice_though_the_writer_has_restarted_or_died() {
    give_positions_in_a_cut(|world| {
        world.start("s");
        world.run(secs(3));
    });
    give_positions_in_a_cut(|world| world.kill("s"));
}

#[test]
fn a_bare_position_beyond_a_halted_log_is_refused_or_has_its_notice() {
    for restarted in [&[][..], &["s"], &["s", "s-k1", "s-k2", "s-k3"], &["s", "x"]] {
        let mut world = World::new(&chain(), 1);
        world.load(100, 100, secs(1));
        world.run(secs(1));
        world.halted = true;
        restarted.iter().for_each(|name| world.start(name));
        world.run(secs(5));
        let clients =
            [0, 1, 10].map(|beyond| world.subscribe("x", Start::At(world.log.extent.next + beyond)));
        world.run(secs(6));
        world.halted = false;
        world.input(world.id("s"), Input::Tick);
        (0..6).for_each(|_| world.publish(5, 100));
        world.run(secs(5));
        world.assert_complete(clients[0]);
        for client in clients.map(|client| &world.clients[client]) {
            assert_ne!(
                client.unvouched,
                client.failed.as_ref().is_some_and(|it| it.contains("beyond the head"))
            );
        }
    }
}

#[test]
fn only_a_position_with_no_hash_has_the_notice() {
    let mut world = World::new(&chain(), 1);
    world.load(100, 100, secs(1));
    let time_alone = 7_200_000_000 << 30 | 3 << 22;
    let after = |history| Start::After { next: 9, history };
    let starts =
        [Start::At(1), Start::Oldest, Start::Now, after(7), Start::At(9), after(0), after(time_alone)];
    let clients = starts.map(|from| world.subscribe("x", from));
    world.load(100, 100, secs(1));
    world.run(secs(1));
    assert_eq!(
        clients.map(|client| world.clients[client].unvouched),
        [false, false, false, false, true, true, true]
    );
    clients.into_iter().for_each(|client| world.assert_complete(client));
}

#[test]
fn a_subscriber_passes_many_restarts_of_the_log_and_its_receiver_logs_each_once() {
    let mut world = World::new(&chain(), 1);
    world.kill("x");
    for era in 1..=100 {
        world.publish(1, 100);
        world.log.restart(era);
        world.run(ms(100));
    }
    world.start("x");
    let clients = [(); 2].map(|()| world.subscribe("x", Start::At(1)));
    world.run(secs(5));
    for client in clients.map(|client| &world.clients[client]) {
        assert_eq!((client.batches.len(), client.next), (100, era_start(100)));
        assert!(client.gaps.iter().all(|(_, cause)| *cause == GapCause::LogRestarted));
    }
    for receiver in ["x", "y"].map(|name| world.id(name)) {
        let logged = world.events.iter().filter_map(|(node, event)| match event {
            Event::Voided { first, last, .. } if *node == receiver => Some(*first..last + 1),
            _ => None,
        });
        assert_eq!(Vec::from_iter(logged), world.log.extent.voids);
    }
}

#[test]
fn a_bare_position_that_only_later_batches_reach_is_refused() {
    for (writer_dies, loss) in [(true, 0.0), (true, 1.0), (false, 0.0)] {
        let mut world = World::new(&chain(), 1);
        world.load(100, 100, secs(1));
        world.run(secs(1));
        world.live.loss = loss;
        if writer_dies {
            world.kill("s");
        } else {
            world.set_cut("b--x", true);
            world.live.cut.insert(world.id("x"));
            world.load(100, 100, secs(1));
        }
        world.run(secs(5));
        let clients =
            [0, 1, 10].map(|beyond| world.subscribe("x", Start::At(world.log.extent.next + beyond)));
        world.run(secs(6));
        if writer_dies {
            world.start("s");
        }
        (0..6).for_each(|_| world.publish(5, 100));
        world.run(secs(5));
        world.set_cut("b--x", false);
        world.run(secs(5));
        world.assert_complete(clients[0]);
        for wrong in clients[1..].iter().map(|&client| &world.clients[client]) {
            assert_eq!(wrong.begin, None, "{writer_dies} {loss}");
            assert!(wrong.failed.as_ref().unwrap().contains("beyond the head"));
        }
    }
}
