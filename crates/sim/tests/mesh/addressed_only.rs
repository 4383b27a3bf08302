//! The second promise, at a receiver that is sent only its own batches.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::Duration,
};

use rankcast_order::message::HeadMessage;
use rankcast_protocol::{
    Input, Machine, Output,
    status::{State, Status},
};
use rankcast_sim::Happening;
use rankcast_topology::{Format, Sample};
use rankcast_wire::{
    Action, Counter, Lane, Topic,
    api::{Answer, Delivery, Request, Start, StreamState},
    decode,
    receipt::Wait,
};

use crate::{
    addresses::{Grid, STREAM, keeping_little, with_east},
    tamper::{rig_with, tampered},
};

/// `x` takes only its own, from its one uplink `r`.
fn sample() -> Sample {
    let mut sample = keeping_little(Format::Seven);
    sample.draft.nodes.iter_mut().find(|node| node.name == "x").unwrap().addressed_only = true;
    sample
}

/// A grid in which `x` has a subscriber, and `r` leaves out what `omits` picks of all that it sends there.
fn omitting(omits: impl Fn(&Action) -> bool + Clone + Send + Sync + 'static) -> Grid {
    let rig = rig_with(&sample(), &["r"], move |honest, me, lane| {
        let (omits, line) = (omits.clone(), me.mesh.neighbours(me.mesh.node_named("x").unwrap())[0].link);
        tampered(honest, move |machine: &mut dyn Machine, input: Input, out: &mut Output| {
            machine.handle(input, out);
            out.io.actions.retain(|action| {
                let is_for_x = matches!(action, Action::Frames { link, .. } | Action::Message { link, .. } if *link == line);
                !(lane == STREAM && is_for_x && omits(action))
            });
        })
    });
    let mut grid = Grid { world: rig.world, mesh: rig.mesh };
    grid.world.request(grid.id("y"), STREAM, Request::Unsubscribe { ticket: 0 });
    grid
}

/// Sends a command each 100 ms, and waits for 3 s more. Returns the numbers that `x` delivers, and the longest that any took.
fn send(grid: &mut Grid, addressees: &[&str]) -> (Vec<u64>, Duration) {
    let (start, pause) = (grid.world.now(), Duration::from_millis(100));
    let (mut delivered, mut longest) = (Vec::new(), Duration::ZERO);
    for step in 0..addressees.len() + 30 {
        if let Some(to) = addressees.get(step) {
            grid.offer_bytes("s", step as u64 + 1, &[to], None, 20);
        }
        while let Some(happening) = grid.world.run_until(start + pause * (step as u32 + 1)) {
            if let Happening::Reply(_, reply) = happening
                && let Answer::Delivery(Delivery::Batch { batch, .. }) = reply.answer
            {
                delivered.push(batch.seq());
                longest = longest.max(grid.world.now().since(start + pause * (batch.seq() as u32 - 1)));
            }
        }
    }
    (delivered, longest)
}

fn is_heartbeat(action: &Action) -> bool {
    matches!(action, Action::Message { topic: Topic::Head, bytes, .. } if matches!(decode(bytes), Some(HeadMessage::Beat { .. })))
}

const MIXED: [&str; 9] = ["y", "x", "y", "y", "all", "x", "y", "x", "y"];
const OWN: [u64; 4] = [2, 5, 6, 8];

#[test]
fn with_nothing_left_out_it_asks_nobody() {
    let mut grid = omitting(|_| false);
    let (delivered, longest) = send(&mut grid, &MIXED);
    assert!(delivered == OWN && longest < Duration::from_millis(20), "{delivered:?} in {longest:?}");
    let counters = grid.world.counters(grid.id("x"));
    assert_eq!([Counter::DenialsAsked, Counter::Repaired, Counter::Timed].map(|it| counters[it]), [0, 0, 4]);
}

#[test]
fn any_one_command_that_is_left_out_comes_in_its_turn_even_if_the_next_heartbeat_is_left_out_too() {
    for (heartbeats, within_ms) in [(0, 250), (1, 1250)] {
        for omitted in 0..OWN.len() as i64 {
            let (before, after) = (Arc::new(AtomicI64::new(omitted)), Arc::new(AtomicI64::new(heartbeats)));
            let mut grid = omitting(move |action| match action {
                Action::Frames { .. } => before.fetch_sub(1, Relaxed) == 0,
                _ => before.load(Relaxed) < 0 && is_heartbeat(action) && after.fetch_sub(1, Relaxed) > 0,
            });
            let (delivered, longest) = send(&mut grid, &MIXED);
            assert!(
                delivered == OWN && longest.as_millis() < within_ms,
                "{omitted}: {delivered:?} in {longest:?}"
            );
            assert_eq!(grid.world.counters(grid.id("x"))[Counter::Repaired], 1);
        }
    }
}

#[test]
fn a_command_that_never_comes_holds_up_the_rest_and_the_subscriber_is_told() {
    let before = Arc::new(AtomicI64::new(1));
    let mut grid = omitting(move |action| match action {
        Action::Frames { .. } => before.fetch_sub(1, Relaxed) == 0,
        other => matches!(other, Action::Message { topic: Topic::Repair, .. }),
    });
    assert_eq!(send(&mut grid, &MIXED).0, [2]);
    let told = grid.subscribe(grid.id("x"), Start::At(3));
    let state = |it: &Answer| if let Answer::Delivery(Delivery::State(it)) = it { Some(*it) } else { None };
    assert_eq!(told.iter().rev().find_map(state), Some(StreamState::Behind));
}

#[test]
fn once_it_returns_it_fetches_its_own_alone_and_has_gaps_for_those_that_expired() {
    for (away_s, own) in [(5, "Batch"), (60, "Expired")] {
        let add = |it: Sample, nth| with_east(it.receiver(&format!("w{nth}"), &["r"]), &format!("w{nth}"));
        let mut grid = Grid::new(with_east((0..40).fold(sample(), add), "x").mesh());
        grid.mesh.bearers().into_values().for_each(|id| grid.world.kill(id));
        // They share a generation. The writer then changes, and so does the large group.
        (1..)
            .zip(["y", "east", "w7"])
            .for_each(|(request, to)| grid.offer_bytes("s", request, &[to], None, 20));
        grid.wait(1);
        grid.apply((0..40).fold(sample(), add).after(&grid.mesh));
        grid.world.request(grid.id("t"), STREAM, Request::Takeover { ticket: 0 });
        grid.wait(2);
        (4..)
            .zip(["east", "x", "y"])
            .for_each(|(request, to)| assert!(grid.is_committed("t", request, &[to], None)));
        grid.wait(away_s);
        grid.world.start(grid.id("x"));
        assert_eq!(grid.read(grid.id("x")), ["Passed", own, "Passed", "Passed", own, "Passed"]);
        assert_eq!(grid.world.counters(grid.id("x"))[Counter::Repaired], if own == "Batch" { 2 } else { 0 });
    }
}

#[test]
fn a_position_from_a_log_that_was_put_back_passes_over_nothing() {
    for (is_put_back, age_s) in [(false, 0), (true, 0), (false, 60), (true, 60)] {
        let mut grid = Grid::new(sample().mesh());
        let (x, all) = (grid.id("x"), Vec::from_iter(grid.mesh.nodes.keys().copied()));
        let restart = |grid: &mut Grid, disks: &[rankcast_wire::disk::MemoryDisk]| {
            all.iter().for_each(|&node| grid.world.kill(node));
            all.iter().zip(disks).for_each(|(&node, disk)| *grid.world.disk(node) = disk.clone());
            let disks = Vec::from_iter(all.iter().map(|&node| grid.world.disk(node).clone()));
            all.iter().for_each(|&node| grid.world.start(node));
            grid.wait(6);
            disks
        };
        assert!(grid.is_committed("s", 1, &["y"], None));
        let snapshot = restart(&mut grid, &[]);
        assert!(grid.is_committed("s", 2, &["y"], None));
        let told = grid.subscribe(x, Start::At(1));
        let history =
            told.iter().rev().find_map(|it| if let Answer::History(it) = it { Some(*it) } else { None });
        restart(&mut grid, if is_put_back { &snapshot } else { &[] });
        assert!(grid.is_committed("s", 2, &[if is_put_back { "x" } else { "y" }], None));
        (3..).zip(["y", "x"]).for_each(|(request, to)| assert!(grid.is_committed("s", request, &[to], None)));
        grid.wait(age_s);
        let told = grid.subscribe(x, Start::After { next: 3, history: history.unwrap() });
        let has_failed =
            told.iter().any(|it| matches!(it, Answer::Failed(why) if why.contains("gone back in time")));
        let moved = told
            .iter()
            .filter(|it| matches!(it, Answer::Delivery(Delivery::Batch { .. } | Delivery::Gap { .. })));
        assert_eq!((has_failed, moved.count()), (is_put_back, if is_put_back { 0 } else { 2 }));
    }
}

#[test]
fn with_no_subscriber_it_confirms_its_own_batches_and_fetches_no_others() {
    let mut grid = Grid::new(sample().mesh());
    let x = grid.id("x");
    for (request, to) in (1..).zip(MIXED) {
        match request {
            4 => grid.world.kill(x),
            8 => grid.world.start(x),
            _ => {}
        }
        assert!(grid.is_committed("s", request, &[to], None));
    }
    for seq in OWN.into_iter().rev() {
        let wait = Wait {
            seq,
            who: [x].into(),
            is_for_all: false,
            beside_all: [].into(),
            sent_to: None,
            taken_by: None,
            replies: false,
            timeout: Duration::from_millis(2500),
        };
        grid.world.request(grid.id("s"), STREAM, Request::Wait { ticket: seq, wait });
        let told = grid.wait(3);
        assert!(matches!(&told[..], [Answer::Waited(Ok(it))] if it.lacking.is_empty()), "{seq}: {told:?}");
    }
    // The simulator keeps no record of what its first run had, so the first comes twice.
    assert_eq!(grid.world.counters(x)[Counter::Timed], OWN.len() as u64 + 1);
}

#[test]
fn with_no_subscriber_it_does_not_lag_by_others_batches_that_went_by_during_a_cut() {
    let mut grid = Grid::new(sample().mesh());
    let (x, relay) = (grid.id("x"), grid.id("r"));
    assert!(grid.is_committed("s", 1, &["x"], None));
    grid.world.kill(relay);
    (2..8).for_each(|request| assert!(grid.is_committed("s", request, &["y"], None)));
    grid.wait(5);
    grid.world.start(relay);
    grid.wait(8);
    grid.world.request(x, Lane::Mesh, Request::Status { ticket: 0 });
    let [Answer::Status(json)] = &grid.wait(1)[..] else { panic!("no status") };
    let status = serde_json::from_str::<Status>(json).unwrap().nodes[0].streams["s"];
    assert_eq!((status.state, status.newest, status.lag), (State::Live, 7, 0));
}

#[test]
fn a_subscription_goes_on_while_its_receiver_becomes_addressed_only_and_ceases_to_be() {
    let mut grid = Grid::new(keeping_little(Format::Seven).mesh());
    grid.subscribe(grid.id("x"), Start::At(1));
    let (mut request, mut delivered) = (0, Vec::new());
    for next in [sample(), sample().receiver("z", &["r"]), keeping_little(Format::Seven)] {
        grid.apply(next.after(&grid.mesh));
        for to in MIXED {
            request += 1;
            grid.offer_bytes("s", request, &[to], None, 20);
        }
        let batch = |it| {
            if let Answer::Delivery(Delivery::Batch { batch, .. }) = it { Some(batch.seq()) } else { None }
        };
        delivered.extend(grid.wait(2).into_iter().filter_map(batch));
    }
    assert_eq!(delivered, [0, 9, 18].map(|before| OWN.map(|seq| before + seq)).concat());
}
