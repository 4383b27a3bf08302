//! What the whole mesh makes of a log whose keepers change, or lose a batch.

use std::{ops::Range, time::Duration};

use rankcast_sim::Happening;
use rankcast_topology::{Sample, StreamId};
use rankcast_wire::{
    Event, Lane, Seq,
    api::{self, Answer, Delivery, GapCause, Start},
    disk::{Op, Outcome, Request},
    receipt::Wait,
};

use crate::{
    receipts::{ask, wait_for},
    rig::{Rig, payload, two_paths},
};

#[test]
fn a_new_writer_needs_only_its_seats_while_the_list_of_keepers_grows() {
    let mut sample = two_paths().spare("k4", &["a"]).spare("k5", &["a"]);
    let rig = &mut Rig::new(&sample);
    ["k4", "k5"].into_iter().for_each(|name| rig.world.kill(rig.id(name)));
    let stream = &mut sample.draft.streams[0];
    stream.keepers.append(&mut stream.spares);
    rig.change(&sample, "operator");
    rig.load(1000);
    rig.drain();
    ["s", "s-k1"].into_iter().for_each(|name| rig.world.kill(rig.id(name)));
    rig.world.start(rig.id("s"));
    rig.wait(3000);
    rig.offer();
    rig.drain();
}

/// Flips a bit of a batch on a keeper's disk.
fn damage(rig: &mut Rig, keeper: &str, batch: &[u8]) {
    let disk = rig.world.disk(rig.id(keeper));
    let mut run = |op| disk.apply(Request { token: 0, op }).result.unwrap();
    let Outcome::Listed(files) = run(Op::List { prefix: String::new() }) else { unreachable!() };
    let read = |(file, len)| match run(Op::Read { file, offset: 0, len: len as usize }) {
        Outcome::Read(bytes) => bytes,
        _ => unreachable!(),
    };
    let stored = Vec::from_iter(files.into_iter().flat_map(read));
    disk.damage(8 * stored.windows(batch.len()).position(|bytes| bytes == batch).unwrap() as u64);
}

/// What a subscriber has got, and the misses that its receiver has logged.
#[derive(Default)]
struct Read {
    batches: Vec<Seq>,
    gaps: Vec<(Range<Seq>, GapCause)>,
    misses: Vec<(Seq, Seq)>,
}

fn read(rig: &mut Rig, from: Start, seconds: u64) -> Read {
    let lane = Lane::Stream(StreamId(0));
    rig.world.request(
        rig.id("x"),
        lane,
        api::Request::Subscribe { ticket: 0, from, credit: 9999, timely: false },
    );
    let (mut read, limit) = (Read::default(), rig.world.now() + Duration::from_secs(seconds));
    while let Some(happening) = rig.world.run_until(limit) {
        match happening {
            Happening::Event(_, Event::Expired { first, last, .. }) => read.misses.push((first, last)),
            Happening::Event(..) => {}
            Happening::Reply(_, reply) => match reply.answer {
                Answer::Delivery(Delivery::Batch { batch, .. }) => read.batches.push(batch.seq()),
                Answer::Delivery(Delivery::Gap { seqs, cause, .. }) => read.gaps.push((seqs, cause)),
                _ => {}
            },
        }
    }
    rig.world.request(rig.id("x"), lane, api::Request::Unsubscribe { ticket: 0 });
    read
}

/// A log whose batches are all past the retention time, and that alone holds them.
fn with_due_batches(prepare: impl FnOnce(&mut Rig)) -> Rig {
    let mut sample = Sample::new().stream("s", &["r"]).receiver("x", &["r"]);
    sample.draft.streams[0].keep_s = None;
    let mut rig = Rig::new(&sample);
    prepare(&mut rig);
    rig.wait(50_000);
    for name in ["s", "r", "x"] {
        rig.world.kill(rig.id(name));
        rig.world.start(rig.id(name));
    }
    rig
}

fn damage_everywhere(rig: &mut Rig, seq: usize) {
    ["s-k1", "s-k2", "s-k3"]
        .into_iter()
        .for_each(|keeper| damage(rig, keeper, &payload(seq, rig.batch_bytes)));
}

#[test]
fn a_subscriber_gets_a_notice_for_the_one_due_batch_that_is_damaged_at_every_keeper() {
    let rig = &mut with_due_batches(|rig| rig.load(200));
    damage_everywhere(rig, 5);
    let Read { batches, gaps, misses } = read(rig, Start::At(1), 15);
    assert_eq!(batches, [1, 2, 3, 4, 6, 7, 8, 9, 10]);
    assert_eq!((gaps, misses), (vec![(5..6, GapCause::Expired)], vec![(5, 5)]));
}

#[test]
fn a_receiver_with_no_subscriber_confirms_past_a_batch_that_no_keeper_has() {
    let rig = &mut with_due_batches(|rig| rig.load(200));
    damage_everywhere(rig, 5);
    rig.wait(3000);
    let wait = Wait { timeout: Duration::from_secs(20), ..wait_for(rig, 10, &["x"]) };
    assert_eq!(ask(rig, "s", wait).0.lacking, []);
    let lost = Wait { sent_to: Some(Default::default()), ..wait_for(rig, 5, &["x"]) };
    assert_eq!(ask(rig, "s", lost).0.lacking, [rig.id("x")]);
}

#[test]
fn a_subscriber_passes_the_damage_in_a_salvaged_log_before_anything_is_due() {
    let mut sample = Sample::new().stream("s", &["r"]).receiver("x", &["r"]);
    sample.draft.streams[0].keep_s = None;
    let rig = &mut Rig::new(&sample);
    rig.batch_bytes = 100;
    rig.load(200);
    rig.wait(2000);
    let names = ["s", "s-k1", "s-k2", "s-k3", "r", "x"];
    names.into_iter().for_each(|name| rig.world.kill(rig.id(name)));
    damage_everywhere(rig, 5);
    names.into_iter().for_each(|name| rig.world.start(rig.id(name)));
    sample.draft.streams[0].era = 1;
    let topology = rankcast_wire::encode(sample.after(&rig.mesh).signed());
    rig.world.request(rig.id("r"), Lane::Mesh, api::Request::Apply { ticket: 1, topology });
    assert_eq!(read(rig, Start::At(1), 10).batches, [1, 2, 3, 4, 6, 7, 8, 9, 10]);
}

#[test]
fn a_subscriber_passes_more_runs_of_damaged_batches_than_one_head_can_list() {
    let rig = &mut with_due_batches(|rig| rig.load(12_000));
    (2..600).step_by(2).for_each(|seq| damage_everywhere(rig, seq));
    assert_eq!(read(rig, Start::At(1), 60).batches, Vec::from_iter((1..600).step_by(2).chain([600])));
}

#[test]
fn due_batches_that_one_keeper_alone_has_room_for_hold_nobody_up_while_it_is_away_and_come_once_it_is_back() {
    let rig = &mut with_due_batches(|rig| {
        rig.load(12_000);
        for keeper in ["s-k1", "s-k2"] {
            let disk = rig.world.disk(rig.id(keeper));
            disk.capacity = Some(disk.used() + disk.used() / 8);
        }
    });
    rig.wait(15_000);
    rig.world.kill(rig.id("s-k3"));
    rig.wait(15_000);
    let Read { batches, gaps, .. } = read(rig, Start::Oldest, 5);
    let first = batches[0];
    assert!(first > 1 && batches == Vec::from_iter(first..=600) && gaps.is_empty(), "{first}, {gaps:?}");
    assert_eq!(read(rig, Start::At(1), 5).gaps, [(1..first, GapCause::Expired)]);
    rig.world.start(rig.id("s-k3"));
    rig.wait(3000);
    assert_eq!(read(rig, Start::At(1), 5).batches, Vec::from_iter(1..=600));
}
