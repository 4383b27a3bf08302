//! A neighbour that asks, renews and cancels for minutes, and takes no notice of any answer.

use std::{ops::Range, time::Duration};

use rankcast_order::message::{Ask, Class, Cursor, Hole, MAX_HOLES, RepairMessage};
use rankcast_wire::{Seq, Topic, api::Start, encode};

use crate::{
    ring,
    world::{World, ms, secs},
};

/// Each step asks for this many more batches, which stays within a receiver's quota.
const STEP_KEYS: u64 = 30;
const STEPS_A_SECOND: u64 = 10;
/// A repair takes a round trip of 8 ms here, and may have to try a second way.
const PROMPT: Duration = Duration::from_millis(100);
/// A number that the log will not reach.
const FAR: Seq = 1 << 40;

fn send(world: &mut World, greedy: &str, seqs: impl Iterator<Item = Seq>, life: u16, reminder: bool) {
    let (from, keys) = (world.id(greedy), Vec::from_iter(seqs.map(|seq| (seq, life))));
    for far in world.mesh.neighbours(from).to_vec() {
        for keys in keys.chunks(256) {
            let ask = Ask { keys: keys.to_vec(), reminder, coded: false };
            world.send(from, far.link, Topic::Repair, encode(&RepairMessage::Ask { ask, framed: false }));
        }
    }
}

fn state(world: &mut World, greedy: &str, runs: impl IntoIterator<Item = Range<Seq>>) {
    let holes =
        runs.into_iter().map(|seqs| Hole { seqs, class: Class::Current, life_ms: u16::MAX }).collect();
    let (from, cursor) = (world.id(greedy), RepairMessage::Cursor(Cursor { holes, ..Cursor::default() }));
    for far in world.mesh.neighbours(from).to_vec() {
        world.send(from, far.link, Topic::Repair, encode(&cursor));
    }
}

/// One step of a greedy node.
type Greed = fn(&mut World, &str, u64);

/// Lists batches that exist, a run of others that grows without end, and as many new single ones as a cursor holds.
fn by_cursor(world: &mut World, greedy: &str, step: u64) {
    let (new, head) = (FAR + (step + 1) * STEP_KEYS, world.log.extent.next);
    let single = (1..MAX_HOLES as Seq - 1).map(|at| new + 2 * at..new + 2 * at + 1);
    state(world, greedy, [head.saturating_sub(5)..head, FAR..new].into_iter().chain(single));
}

/// Asks for batches that exist and for ever more that never will, cancels a few, and renews all the rest each second.
fn by_key(world: &mut World, greedy: &str, step: u64) {
    let (new, head) = (FAR + step * STEP_KEYS, world.log.extent.next);
    send(world, greedy, new..new + STEP_KEYS, u16::MAX, false);
    send(world, greedy, head.saturating_sub(5)..head, u16::MAX, false);
    send(world, greedy, new - 5..new, 0, true);
    if step.is_multiple_of(STEPS_A_SECOND) {
        send(world, greedy, FAR..new, u16::MAX, true);
    }
}

/// A ring on which `x` repairs a fifth of its batches. The ways to `y` are long, so requests from there pile up.
fn lossy_ring() -> (World, usize) {
    let mut sample = ring();
    let long = |name: &str| ["r3--r4", "r5--r6"].contains(&name);
    sample.draft.links.iter_mut().filter(|link| long(&link.name)).for_each(|link| link.delay_ms = 200.0);
    let mut world = World::new(&sample, 1);
    (world.live.loss, world.live.hints) = (0.2, true);
    let x = world.subscribe("x", Start::At(1));
    (world, x)
}

/// What a minute costs the whole mesh.
#[derive(Debug)]
struct Cost {
    /// How much its memory grows, with the test's own records.
    memory: i64,
    /// What all but the greedy node send about repairs.
    sent: usize,
}

fn minute(world: &mut World, greedy: Option<&str>, step: Greed, minute: u64) -> Cost {
    let sent = |world: &World| -> usize {
        let honest = |node| greedy.is_none_or(|greedy| node != world.id(greedy));
        let sent = world.sent.iter().filter(|&(&(node, topic), _)| honest(node) && topic == Topic::Repair);
        sent.map(|(_, &(_, bytes))| bytes).sum()
    };
    let (before, steps) = (sent(world), 60 * STEPS_A_SECOND);
    let used = allocation_counter::measure(|| {
        for at in minute * steps..(minute + 1) * steps {
            greedy.into_iter().for_each(|greedy| step(world, greedy, at));
            world.load(50, 100, ms(1000 / STEPS_A_SECOND));
        }
    });
    Cost { memory: used.bytes_current, sent: sent(world) - before }
}

#[test]
fn a_few_standing_requests_for_what_nobody_has_hold_up_no_other_repair() {
    let by_key: fn(&mut World) = |world| send(world, "y", FAR..FAR + STEP_KEYS, u16::MAX, false);
    for ask in [by_key, |world| state(world, "y", Some(FAR..FAR + STEP_KEYS))] {
        let (mut world, x) = lossy_ring();
        for _ in 0..10 {
            ask(&mut world);
            world.load(50, 100, secs(1));
        }
        world.assert_complete(x);
        assert!(world.clients[x].slowest(0) <= PROMPT);
    }
}

#[test]
fn a_neighbour_that_asks_without_end_costs_bounded_memory_and_work_and_slows_nobody() {
    costs_are_bounded(by_key);
}

#[test]
fn a_neighbour_whose_cursor_grows_without_end_costs_bounded_memory_and_work_and_slows_nobody() {
    costs_are_bounded(by_cursor);
}

fn costs_are_bounded(step: Greed) {
    // In the first minute, stores and tables fill.
    let run = |greedy| {
        let (mut world, x) = lossy_ring();
        let [_, second, third] = [0, 1, 2].map(|at| minute(&mut world, greedy, step, at));
        (world, x, second, third)
    };
    let (.., calm) = run(None);
    for greedy in ["y", "r3"] {
        let (world, x, second, third) = run(Some(greedy));
        println!("{greedy} {calm:?} {second:?} {third:?}");
        // Queues and tables differ from one moment to the next. A minute's requests would take megabytes.
        assert!(third.memory <= calm.memory + 200_000, "{greedy}: {third:?}, and without it {calm:?}");
        assert!(third.sent <= second.sent * 11 / 10, "{greedy}: {second:?}, then {third:?}");
        world.assert_complete(x);
        assert!(world.clients[x].slowest(0) <= PROMPT, "{greedy}: {:?}", world.clients[x].slowest(0));
    }
}
