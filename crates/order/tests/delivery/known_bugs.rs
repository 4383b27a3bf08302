//! Wrong positions that are still taken, and batches that are still lost. See "Known bugs" in `docs/testing.md`.

use rankcast_topology::{Format, draft::Capacity};
use rankcast_wire::api::Start;

use crate::{
    chain,
    world::{Input, World, secs},
};

/// Halts the writer for 5 s, while batches wait. It then commits them. `during` comes after they were made.
fn halt<T>(world: &mut World, during: impl FnOnce(&mut World) -> T) -> T {
    world.halted = true;
    world.run(secs(1));
    let made = world.now;
    world.run(secs(1));
    let result = during(world);
    world.run(secs(3));
    world.halted = false;
    world.input(world.id("s"), Input::Tick);
    world.publish_dated(15, 100, made, made);
    world.run(secs(2));
    result
}

/// Gives a position 10 beyond the head in the first of these halts, at a receiver that is cut off through them all.
fn is_refused(format: Format, halts: usize) -> bool {
    let mut sample = chain();
    sample.draft.format = Some(format);
    let world = &mut World::new(&sample, 1);
    world.load(100, 100, secs(1));
    world.run(secs(1));
    world.set_cut("b--x", true);
    world.live.cut.insert(world.id("x"));
    let client = halt(world, |world| world.subscribe("x", Start::At(world.log.extent.next + 10)));
    (1..halts).for_each(|_| halt(world, |_| {}));
    world.set_cut("b--x", false);
    world.run(secs(5));
    let client = &world.clients[client];
    let is_refused = client.failed.as_ref().is_some_and(|why| why.contains("beyond the head"));
    assert_ne!(client.begin.is_some(), is_refused);
    is_refused
}

#[test]
fn a_position_that_waiting_batches_pass_is_refused_though_another_halt_follows() {
    assert!(is_refused(Format::NEWEST, 1));
    assert!(is_refused(Format::NEWEST, 2));
}

#[test]
#[should_panic(expected = "known bug: a position beyond the head is taken")]
fn so_it_is_below_format_three() {
    assert!(is_refused(Format::Three, 1));
    assert!(is_refused(Format::Two, 1), "known bug: a position beyond the head is taken");
}

/// How many small batches expire, of those that come 4 s or more after a job of full ones.
fn lost_after_a_job(mbit: f64, delay_ms: f64) -> u64 {
    let mut sample = chain();
    let link = sample.draft.links.iter_mut().find(|link| link.name == "b--x").unwrap();
    (link.capacity_mbit, link.delay_ms) = (Some(Capacity::Both(mbit)), delay_ms);
    let mut world = World::new(&sample, 1);
    world.live.cut.extend([world.id("x"), world.id("y")]);
    let client = world.subscribe("x", Start::At(1));
    world.load(90, 100, secs(10));
    world.load(100, 48_000, secs(3));
    world.load(90, 100, secs(4));
    let after = world.log.extent.next;
    world.load(90, 100, secs(120));
    let client = &world.clients[client];
    assert!(client.next > after);
    client.gaps.iter().map(|(seqs, _)| seqs.end.saturating_sub(seqs.start.max(after))).sum()
}

#[test]
#[should_panic(expected = "known bug: later batches expire")]
fn a_job_of_full_batches_costs_no_later_ones_on_a_very_narrow_and_long_link() {
    assert_eq!(lost_after_a_job(2.0, 100.0), 0);
    assert_eq!(lost_after_a_job(1.0, 300.0), 0, "known bug: later batches expire");
}
