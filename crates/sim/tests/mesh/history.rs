//! The monitor's history: whole and true, whoever has been away or lies.

use std::io::Cursor;

use bytes::Bytes;
use rankcast_history::{Record, Wanted, search, segment::PREFIX};
use rankcast_protocol::{Input, Machine, Output};
use rankcast_sim::WALL_START;
use rankcast_topology::{Role, Sample};
use rankcast_wire::{
    Topic,
    disk::{Op, Outcome, Request},
};

use crate::{
    rig::{Rig, two_paths},
    tamper::{rig_with, tampered},
};

fn records(rig: &mut Rig) -> Vec<Record> {
    let disk = rig.world.disk(rig.mesh.node_named("m").unwrap());
    let mut run = |op| disk.apply(Request { token: 0, op }).result.unwrap();
    let Outcome::Listed(names) = run(Op::List { prefix: PREFIX.into() }) else { panic!("no list") };
    let read = |(file, len): (String, u64)| match run(Op::Read { file, offset: 0, len: len as usize }) {
        Outcome::Read(bytes) => bytes,
        other => panic!("{other:?}"),
    };
    let (segments, mut records): (Vec<Bytes>, _) = (names.into_iter().map(read).collect(), Vec::new());
    let (open, all) = (|at: usize| Ok(Cursor::new(&segments[at])), Wanted::ALL);
    let found = search((segments.len(), open), &rig.mesh, &all, |record| {
        records.push(record);
        Ok(())
    });
    assert_eq!(found.unwrap().lacking, []);
    records.sort_by_key(|record| record.seq);
    records
}

/// Every batch that was delivered has its record, with a time no more than 0.1 s after its delivery.
#[track_caller]
fn is_whole(rig: &mut Rig, batches: usize) {
    let records = records(rig);
    assert_eq!(records.len(), batches);
    for (at, record) in records.iter().enumerate() {
        assert_eq!(
            (record.seq, record.request, &*record.publisher, record.bytes),
            (at as u64 + 1, record.seq, "p", 3000)
        );
        assert_eq!(record.receivers.len(), rig.delivered.len());
        for had in &record.receivers {
            let delivered = WALL_START + rig.delivered[&rig.id(&had.receiver)][at].0;
            assert!(
                had.wall.is_some_and(|wall| (record.committed..delivered + 110_000).contains(&wall)),
                "{record:?}"
            );
        }
    }
}

#[test]
fn a_monitor_that_crashes_leaves_no_hole_even_if_the_source_has_forgotten_or_is_dead() {
    let mut rig = Rig::new(&two_paths());
    rig.load(3000);
    rig.world.kill(rig.id("m"));
    rig.load(2000);
    rig.world.kill(rig.id("s"));
    rig.world.start(rig.id("s"));
    rig.wait(1000);
    rig.load(1000);
    rig.world.start(rig.id("m"));
    rig.wait(6000);
    is_whole(&mut rig, 300);

    rig.world.pause(rig.id("m"));
    rig.load(1000);
    rig.world.kill(rig.id("s"));
    rig.world.resume(rig.id("m"));
    rig.wait(6000);
    is_whole(&mut rig, 350);
}

#[test]
fn a_receiver_that_was_away_has_no_time_until_it_has_the_batch() {
    let mut rig = Rig::new(&two_paths());
    rig.world.pause(rig.id("x"));
    rig.load(1000);
    rig.wait(3000);
    assert_eq!(records(&mut rig).iter().filter(|record| record.receivers[0].wall.is_none()).count(), 50);
    rig.world.resume(rig.id("x"));
    rig.wait(8000);
    is_whole(&mut rig, 50);
}

#[test]
fn relays_that_drop_the_monitors_questions_hide_nobody() {
    let relays = Sample::new().stream("s", &["a", "b", "c"]).link("c", "d").link("d", "e");
    let sample = relays.receiver("x", &["a", "b", "e"]).attach("m", Role::Monitor, &["a", "b", "d"]);
    let mut rig = rig_with(&sample, &["a", "b"], |honest, _, _| {
        tampered(honest, |lane: &mut dyn Machine, input: Input, out: &mut Output| {
            if !matches!(input, Input::Message { topic: Topic::History, .. }) {
                lane.handle(input, out);
            }
        })
    });
    rig.load(1000);
    rig.wait(8000);
    is_whole(&mut rig, 50);
}

#[test]
fn a_receivers_time_for_another_batch_of_the_same_number_is_not_recorded() {
    let sample = Sample::new().stream("s", &["r"]).link("r", "q").receiver("x", &["q"]);
    let mut rig = rig_with(&sample.attach("m", Role::Monitor, &["r"]), &["q"], |honest, me, _| {
        // The receiver's word of the lost batch would stop the log.
        let down = me.mesh.neighbours(me.node).iter().find(|far| far.role == Role::Receiver).unwrap().link;
        tampered(honest, move |lane: &mut dyn Machine, input: Input, out: &mut Output| {
            if !matches!(input, Input::Message { topic: Topic::Head, link, .. } if link == down) {
                lane.handle(input, out);
            }
        })
    });
    rig.world.kill(rig.id("m"));
    let disks = ["s", "s-k1", "s-k2", "s-k3", "r", "q"].map(|name| rig.id(name));
    let disks = disks.map(|node| (node, rig.world.disk(node).clone()));
    rig.offer();
    rig.drain();
    rig.world.request(
        rig.id("x"),
        crate::receipts::STREAM,
        rankcast_wire::api::Request::Unsubscribe { ticket: 0 },
    );
    for (node, disk) in disks.clone() {
        rig.world.kill(node);
        *rig.world.disk(node) = disk;
    }
    disks.iter().for_each(|(node, _)| rig.world.start(*node));
    rig.wait(4000);
    (rig.offered, rig.batch_bytes) = (Vec::new(), 100);
    rig.offer();
    rig.world.start(rig.id("m"));
    rig.wait(10_000);
    let [record] = &records(&mut rig)[..] else { panic!("one batch is in the log") };
    assert!(
        record.bytes == 100 && record.receivers[0].wall.is_none_or(|wall| wall >= record.committed),
        "{record:?}"
    );
}
