//! Stops that only wall clocks show, as they are set right afterwards.

use rankcast_wire::{
    Age,
    api::{Start, StreamState},
};

use crate::{
    chain,
    world::{World, ms, secs},
};

const MACHINES: [&str; 5] = ["s", "s-k1", "s-k2", "s-k3", "x"];

fn pause(world: &mut World, machines: &[&str]) {
    machines.iter().for_each(|node| world.stop(node, secs(5)));
    machines.iter().for_each(|node| world.step_wall(node, secs(5)));
    world.run(secs(7));
}

/// Its client checks that no age is too low.
fn assert_only_later_commands_are_fresh(world: &mut World) {
    let x = world.subscribe("x", Start::At(1));
    world.run(secs(2));
    world.publish(1, 100);
    world.run(ms(100));
    world.assert_complete(x);
    let (last, earlier) = world.clients[x].batches.split_last().unwrap();
    assert!(!last.stale && earlier.iter().all(|got| got.stale));
}

#[test]
fn a_pause_of_the_whole_log_makes_nothing_young_at_a_receiver_that_starts_later() {
    for dead in 0..3 {
        let mut world = World::new(&chain(), 1);
        world.kill("x");
        world.load(50, 100, secs(1));
        let (paused, dead) = MACHINES[..4].split_at(4 - dead);
        dead.iter().for_each(|keeper| world.kill(keeper));
        pause(&mut world, paused);
        dead.iter().chain(&["x"]).for_each(|node| world.start(node));
        assert_only_later_commands_are_fresh(&mut world);
    }
}

#[test]
fn a_pause_of_the_whole_log_together_with_the_receiver_makes_nothing_young() {
    let mut world = World::new(&chain(), 1);
    let slow = world.subscribe("x", Start::At(1));
    world.load(50, 100, secs(1));
    pause(&mut world, &MACHINES);
    assert_eq!((world.age_at_hand_over(slow, 1).0, world.clients[slow].recalls), (Age::Unknown, 1));
    assert_only_later_commands_are_fresh(&mut world);
}

#[test]
fn a_pause_makes_nothing_young_once_wall_clocks_have_been_set_right_in_turn() {
    // The receiver restarts or a keeper boots after so many are right, or never.
    for (restarts, boots) in (0..=5).flat_map(|at| [(at, 9), (9, at), (5, at)]).chain([(9, 9)]) {
        let mut world = World::new(&chain(), 1);
        world.load(50, 100, secs(1));
        MACHINES.iter().for_each(|node| world.stop(node, secs(5)));
        world.run(secs(7));
        for right in 0..=MACHINES.len() {
            for (node, _) in [("x", restarts), ("s-k1", boots)].into_iter().filter(|&(_, at)| at == right) {
                world.kill(node);
                world.start(node);
                world.run(secs(2));
            }
            MACHINES.iter().rev().nth(right).into_iter().for_each(|node| world.step_wall(node, secs(5)));
            world.run(secs(3));
        }
        assert_only_later_commands_are_fresh(&mut world);
    }
}

#[test]
fn two_wall_clocks_that_step_together_cost_no_age() {
    for pair in MACHINES.windows(2) {
        let mut world = World::new(&chain(), 1);
        let early = world.subscribe("x", Start::At(1));
        world.kill(if pair.contains(&"s-k3") { "s-k1" } else { "s-k3" });
        world.load(50, 100, secs(2));
        pair.iter().for_each(|node| world.step_wall(node, secs(3600)));
        world.load(50, 100, secs(2));
        assert_ages_are_tight(&mut world, early);
    }
}

/// A command from before that may have waited through a pause, as in the test of clocks that are set right in turn.
#[test]
fn wall_clocks_that_step_in_turn_cost_no_age_from_half_a_second_after_the_first() {
    let mut world = World::new(&chain(), 1);
    let early = world.subscribe("x", Start::At(1));
    for node in MACHINES {
        world.step_wall(node, secs(3600));
        world.run(ms(if node == MACHINES[0] { 600 } else { 0 }));
        world.load(50, 100, secs(2));
    }
    assert_ages_are_tight(&mut world, early);
}

/// For the client that has run all along, and at a receiver that starts now.
fn assert_ages_are_tight(world: &mut World, early: usize) {
    world.start("y");
    let late = world.subscribe("y", Start::At(1));
    world.run(secs(2));
    for client in [early, late] {
        world.assert_complete(client);
        assert!(
            world.clients[client]
                .batches
                .iter()
                .all(|got| got.age.is_some_and(|age| age < got.latency + ms(100)))
        );
    }
}

/// This world's wall clocks stand still, so serials rise by one, as after a step back.
#[test]
fn a_metered_receiver_is_live_again_after_a_cut_while_the_writers_wall_clock_is_behind() {
    let mut sample = chain();
    sample.draft.links.iter_mut().for_each(|link| link.metered = link.name == "b--x");
    let mut world = World::new(&sample, 1);
    let x = world.subscribe("x", Start::At(1));
    world.run(secs(60));
    for (is_cut, state) in [(true, StreamState::Silent), (false, StreamState::Live)] {
        world.set_cut("a--b", is_cut);
        world.run(secs(40));
        assert_eq!(world.clients[x].state(), state);
    }
}

/// A command that lay in the source's socket through a pause of every machine gives each the same inputs. So the first
/// commands have no age, and none gets a false one.
#[test]
fn commands_are_fresh_from_0_6_s_after_all_wall_clocks_have_stepped() {
    let mut world = World::new(&chain(), 1);
    let x = world.subscribe("x", Start::At(1));
    world.run(secs(2));
    MACHINES.iter().for_each(|node| world.step_wall(node, secs(1)));
    world.load(50, 100, secs(2));
    world.run(ms(100));
    world.assert_complete(x);
    let (first, later) = world.clients[x].batches.split_at(30);
    assert!(first[0].stale && first.iter().all(|got| got.stale == got.age.is_none()));
    assert_eq!((later.len(), later.iter().rposition(|got| got.stale)), (70, None));
}

#[test]
fn an_old_step_does_not_interrupt_readers_each_time_a_keeper_misses_a_poll() {
    let mut world = World::new(&chain(), 1);
    let x = world.subscribe("x", Start::At(1));
    for node in ["s-k1", "s", "s-k2", "s-k3", "x"] {
        world.run(secs(2));
        world.step_wall(node, secs(1));
    }
    let recalls = Vec::from_iter((0..3).map(|_| {
        for is_cut in [false, true] {
            world.set_cut("s--s-k1", is_cut);
            world.load(50, 100, secs(3));
        }
        world.clients[x].recalls
    }));
    assert_eq!(recalls[0], recalls[2]);
}
