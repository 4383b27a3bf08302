//! What the whole mesh makes of a log whose keepers change, or lose a batch.

use std::time::Duration;

use rankcast_sim::Happening;
use rankcast_topology::{Sample, StreamId};
use rankcast_wire::{
    Event, Lane,
    api::{self, Answer, Delivery, GapCause, Start},
    disk::{Op, Outcome, Request},
};

use crate::rig::{Rig, payload, two_paths};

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

#[test]
fn a_subscriber_gets_a_notice_for_the_one_due_batch_that_is_damaged_at_every_keeper() {
    let mut sample = Sample::new().stream("s", &["r"]).receiver("x", &["r"]);
    sample.draft.streams[0].keep_s = None;
    let rig = &mut Rig::new(&sample);
    rig.load(200);
    rig.wait(50_000);
    ["s-k1", "s-k2", "s-k3"].into_iter().for_each(|keeper| damage(rig, keeper, &payload(5, rig.batch_bytes)));
    for name in ["s", "r", "x"] {
        rig.world.kill(rig.id(name));
        rig.world.start(rig.id(name));
    }
    let subscribe = api::Request::Subscribe { ticket: 0, from: Start::At(1), credit: 99, timely: false };
    rig.world.request(rig.id("x"), Lane::Stream(StreamId(0)), subscribe);
    let (mut got, mut gaps, mut misses) = (Vec::new(), Vec::new(), Vec::new());
    let limit = rig.world.now() + Duration::from_secs(15);
    while let Some(happening) = rig.world.run_until(limit) {
        match happening {
            Happening::Event(_, Event::Expired { first, last, .. }) => misses.push((first, last)),
            Happening::Event(..) => {}
            Happening::Reply(_, reply) => match reply.answer {
                Answer::Delivery(Delivery::Batch { batch, .. }) => got.push(batch.seq()),
                Answer::Delivery(Delivery::Gap { seqs, cause, .. }) => gaps.push((seqs, cause)),
                _ => {}
            },
        }
    }
    assert_eq!(got, [1, 2, 3, 4, 6, 7, 8, 9, 10]);
    assert_eq!((gaps, misses), (vec![(5..6, GapCause::Expired)], vec![(5, 5)]));
}
