//! Fresh commands that follow a pause of the log's machines must not count as stale.

use std::time::Duration;

use rankcast_wire::{Time, api::Start};

use crate::{
    chain,
    world::{World, ms, secs},
};

const LOG: [&str; 4] = ["s", "s-k1", "s-k2", "s-k3"];

/// When the last stale command was made, of those that are made in the 2 s after a pause and are valid for 0.1 s. Their publisher
/// has run on, and `stamps` them by its last reading. Or else it leaves that to the source.
fn stale_after(paused: &[&str], span: Duration, stamps: bool) -> Option<Duration> {
    let mut world = World::new(&chain(), 1);
    world.log.valid_for_ms = Some(100);
    let x = world.subscribe("x", Start::At(1));
    world.load(50, 100, secs(3));
    let (read, reading) = (world.now, world.reading().unwrap());
    paused.iter().for_each(|node| world.stop(node, span));
    world.halted = true;
    world.run(span);
    world.halted = false;
    for _ in 0..100 {
        let stamp = stamps.then(|| reading + (world.now - read).mul_f64(0.999));
        world.publish_stamped(1, 100, world.now, stamp.unwrap_or(Time::NEVER));
        world.run(ms(20));
    }
    world.run(secs(2));
    world.assert_complete(x);
    assert_eq!(world.clients[x].batches.len(), 250);
    world.clients[x]
        .batches
        .iter()
        .rposition(|got| got.stale)
        .map(|at| ms(20) * (at as u32).saturating_sub(150))
}

/// The pauses that leave a command stale which was made `from` so long after them.
fn stale_from(from: Duration, paused: &[&str], stamps: bool) -> Vec<(Duration, Duration)> {
    let spans = (300..12_000).step_by(370).map(ms);
    spans
        .filter_map(|span| Some((span, stale_after(paused, span, stamps).filter(|&made| made >= from)?)))
        .collect()
}

fn assert_none_is_stale(paused: &[&str], stamps: bool) {
    assert_eq!(stale_from(Duration::ZERO, paused, stamps), []);
}

#[test]
fn no_fresh_command_is_stale_after_a_pause_of_the_source() {
    assert_none_is_stale(&LOG[..1], true);
}

#[test]
fn no_fresh_command_is_stale_after_a_pause_of_the_source_and_a_keeper() {
    assert_none_is_stale(&LOG[..2], true);
}

#[test]
fn no_fresh_command_is_stale_after_a_pause_of_most_or_all_keepers() {
    assert_none_is_stale(&LOG[1..], true);
    assert_none_is_stale(&LOG[2..], false);
}

/// The source sees the same if the command has lain in its socket since the pause began. So it cannot be shown to be fresh. It is
/// delivered all the same, and the doubt ends with the next tie.
#[test]
fn commands_that_only_a_paused_clock_has_dated_are_stale_for_a_second_at_most() {
    assert_eq!(stale_from(ms(1100), &LOG[..1], false), []);
}

/// No clock of the log has seen the pause, so the writer cuts a fresh stamp and one from the pause's start down alike.
#[test]
fn commands_are_stale_for_a_second_at_most_after_a_pause_of_the_whole_log() {
    assert_eq!(stale_from(ms(1100), &LOG, true), []);
}

/// No clock has run through the boots, which may have taken any time.
#[test]
fn only_commands_from_before_all_the_logs_machines_booted_have_no_age() {
    let mut world = World::new(&chain(), 1);
    world.log.valid_for_ms = Some(60_000);
    world.load(50, 100, secs(1));
    LOG.iter().for_each(|node| world.kill(node));
    LOG.iter().chain(&["x"]).for_each(|node| world.start(node));
    let x = world.subscribe("x", Start::At(1));
    world.run(secs(1));
    world.load(50, 100, secs(1));
    world.run(secs(8));
    world.assert_complete(x);
    let (earlier, later) = world.clients[x].batches.split_at(50);
    assert!(earlier.iter().all(|got| got.stale && got.age.is_none()));
    assert!(later.len() == 50 && later.iter().all(|got| !got.stale));
}

#[test]
fn commands_are_fresh_soon_after_a_halt_in_which_their_receiver_started() {
    assert_fresh_after_a_start_in_a_halt(ms(150));
}

#[test]
fn the_first_commands_are_fresh_after_a_halt_in_which_their_receiver_started() {
    assert_fresh_after_a_start_in_a_halt(ms(10));
}

fn assert_fresh_after_a_start_in_a_halt(from: Duration) {
    for span in (300..1500).step_by(150).map(ms) {
        let mut world = World::new(&chain(), 1);
        world.log.valid_for_ms = Some(100);
        world.run(secs(3));
        LOG[1..].iter().for_each(|keeper| world.set_cut(&format!("s--{keeper}"), true));
        world.start("x");
        let x = world.subscribe("x", Start::At(1));
        world.run(span);
        LOG[1..].iter().for_each(|keeper| world.set_cut(&format!("s--{keeper}"), false));
        world.run(from);
        world.load(50, 100, secs(2));
        world.assert_complete(x);
        assert!(world.clients[x].batches.iter().all(|got| !got.stale), "after {span:?}");
    }
}
