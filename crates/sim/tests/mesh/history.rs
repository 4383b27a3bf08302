//! The monitor's history: whole and true, whoever has been away or lies.

use std::io::Cursor;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_history::{Found, Record, Wanted, search, segment::PREFIX};
use rankcast_protocol::{Input, Machine, Output, machine};
use rankcast_sim::{WALL_START, World};
use rankcast_topology::{Format, Role, Sample};
use rankcast_wire::{
    Counter, Topic,
    disk::{Op, Outcome, Request},
};

use crate::{
    rig::{Rig, two_paths},
    tamper::{rig_with, tampered},
};

/// The monitor's segments, oldest first.
fn segments(rig: &mut Rig) -> Vec<Bytes> {
    let disk = rig.world.disk(rig.mesh.node_named("m").unwrap());
    let mut run = |op| disk.apply(Request { token: 0, op }).result.unwrap();
    let Outcome::Listed(names) = run(Op::List { prefix: PREFIX.into() }) else { panic!("no list") };
    let read = |(file, len): (String, u64)| match run(Op::Read { file, offset: 0, len: len as usize }) {
        Outcome::Read(bytes) => bytes,
        other => panic!("{other:?}"),
    };
    names.into_iter().map(read).collect()
}

fn export(rig: &mut Rig) -> (Vec<Record>, Found) {
    let (segments, mut records) = (segments(rig), Vec::new());
    let (open, all) = (|at: usize| Ok(Cursor::new(&segments[at])), Wanted::ALL);
    let found = search((segments.len(), open), &rig.mesh, &all, |record| {
        records.push(record);
        Ok(())
    });
    records.sort_by_key(|record| record.seq);
    (records, found.unwrap())
}

#[track_caller]
fn records(rig: &mut Rig) -> Vec<Record> {
    let (records, found) = export(rig);
    assert_eq!(found.lacking, []);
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

#[test]
fn kills_and_pauses_leave_no_lasting_hole() {
    for seed in 0..std::env::var("SEEDS").map_or(4, |it| it.parse().unwrap()) {
        let mut rig = Rig::in_world(&two_paths(), World::new(seed, Box::new(machine)));
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        rig.world.kill(rig.id("x"));
        let mut ids = 0..;
        let mut load = |rig: &mut Rig, millis: u64| {
            for id in ids.by_ref().take(millis as usize / 50) {
                rig.offer_as(&format!("p{id}"), 1);
                rig.wait(50);
            }
        };
        for _ in 0..8 {
            let names = ["m", "m", "s", "s", "s-k1", "s-k2", "s-k3", "a", "b", "e"];
            let mut draw = || (rig.id(names[dice.random_range(0..names.len())]), dice.random_bool(0.6));
            let victims = std::collections::BTreeMap::from([draw(), draw(), draw()]);
            for is_back in [false, true] {
                for (&node, &is_killed) in &victims {
                    match (is_killed, is_back) {
                        (true, false) => rig.world.kill(node),
                        (true, true) => rig.world.start(node),
                        (false, false) => rig.world.pause(node),
                        (false, true) => rig.world.resume(node),
                    }
                    load(&mut rig, dice.random_range(0..3000));
                }
            }
        }
        rig.wait(20_000);
        let newest = rig.status("s").nodes[0].streams["s"].newest;
        assert!(newest > 100, "seed {seed}");
        assert_eq!(records(&mut rig).len() as u64, newest, "seed {seed}");
    }
}

#[test]
fn keepers_supply_a_distant_monitor_faster_than_a_heavy_stream_expires() {
    let mut sample = Sample::new().stream("s", &["r"]).attach("m", Role::Monitor, &["r"]);
    sample.draft.links.last_mut().unwrap().delay_ms = 40.0;
    sample.draft.streams[0].rate = 1000;
    let mut rig = Rig::new(&sample);
    rig.batch_bytes = 48_000;
    rig.world.kill(rig.id("m"));
    for _ in 0..3000 {
        rig.offer();
        rig.wait(1);
    }
    rig.wait(500);
    assert_eq!(rig.world.counters(rig.id("s"))[Counter::Acknowledged], 3000);
    rig.world.kill(rig.id("s"));
    rig.world.start(rig.id("s"));
    rig.world.start(rig.id("m"));
    (0..100).find(|_| (rig.wait(100), !segments(&mut rig).is_empty()).1).unwrap();
    rig.wait(2500);
    assert_eq!(records(&mut rig).len(), 3000);
}

#[test]
fn a_removed_receiver_has_a_row_for_each_batch_that_it_missed_and_a_renamed_one_has_one_row() {
    for is_monitor_away in [false, true] {
        let mut rig = Rig::new(&two_paths().receiver("y", &["c"]).receiver("old", &["c"]));
        rig.world.kill(rig.id("y"));
        if is_monitor_away {
            rig.world.kill(rig.id("m"));
        }
        rig.offer();
        rig.wait(3000);
        let mut next = two_paths().receiver("new", &["c"]);
        next.draft.nodes.last_mut().unwrap().key = Sample::key("old").public().to_string();
        rig.mesh = next.after(&rig.mesh);
        rig.apply("b", &rig.mesh.clone());
        if is_monitor_away {
            rig.world.start(rig.id("m"));
        }
        rig.wait(3000);
        rig.offer();
        rig.wait(3000);
        let rows = |record: Record| {
            Vec::from_iter(record.receivers.iter().map(|it| format!("{} {}", it.receiver, it.wall.is_some())))
                .join(", ")
        };
        let first = if is_monitor_away { "x true, new false, y false" } else { "x true, old true, y false" };
        assert_eq!(Vec::from_iter(records(&mut rig).into_iter().map(rows)), [first, "x true, new false"]);
    }
}

/// Whether a receiver that was removed while the monitor was away has a row for a later batch, once these have restarted.
fn has_row_after_its_removal(format: Format, restarted: &[&str]) -> bool {
    let mut sample = two_paths();
    sample.draft.format = Some(format);
    let mut rig = Rig::new(&sample.clone().receiver("y", &["c"]));
    rig.world.kill(rig.id("y"));
    rig.world.kill(rig.id("m"));
    rig.mesh = sample.after(&rig.mesh);
    rig.apply("b", &rig.mesh.clone());
    rig.wait(3000);
    rig.offer();
    for name in restarted {
        rig.wait(5000);
        rig.world.kill(rig.id(name));
        rig.world.start(rig.id(name));
    }
    rig.world.start(rig.id("m"));
    rig.wait(10_000);
    records(&mut rig)[0].receivers.iter().any(|it| it.receiver == "y")
}

#[test]
fn a_receiver_that_was_removed_while_the_monitor_was_away_has_no_row_for_later_batches() {
    assert!(!has_row_after_its_removal(Format::Seven, &["s"]));
    assert!(!has_row_after_its_removal(Format::Six, &["s"]));
    assert!(!has_row_after_its_removal(Format::Six, &["s-k1", "s-k2", "s-k3", "s"]));
}

#[test]
fn a_removed_receivers_row_says_maybe_only_for_a_version_that_the_monitor_never_held() {
    // It leaves in the first of two versions or in the second, which look the same to the monitor.
    for leaves_in in 0..2 {
        let with_y = two_paths().receiver("y", &["c"]);
        let mut rig = Rig::new(&with_y);
        rig.world.kill(rig.id("y"));
        rig.wait(3000);
        rig.world.kill(rig.id("m"));
        rig.offer();
        for version in 0..2 {
            rig.wait(1000);
            rig.mesh =
                if version < leaves_in { with_y.after(&rig.mesh) } else { two_paths().after(&rig.mesh) };
            rig.apply("b", &rig.mesh.clone());
            rig.wait(3000);
            rig.offer();
        }
        rig.wait(1000);
        rig.world.start(rig.id("m"));
        rig.wait(10_000);
        let maybe_left =
            |it: &Record, name| it.receivers.iter().find(|it| it.receiver == name).map(|it| it.maybe_left);
        let rows =
            Vec::from_iter(records(&mut rig).iter().map(|it| [maybe_left(it, "x"), maybe_left(it, "y")]));
        assert_eq!(rows, [[Some(false); 2], [Some(false), Some(true)], [Some(false), None]]);
    }
}

#[test]
fn a_receiver_that_gave_up_a_stream_while_the_monitor_was_away_has_no_row_though_the_log_has_restarted() {
    let sample = |takes: &str| {
        let mut sample = two_paths().stream("t", &["c"]).receiver("y", &["c"]);
        sample
            .draft
            .nodes
            .iter_mut()
            .filter(|it| it.name == "y")
            .for_each(|it| it.takes = Some(vec![takes.into()]));
        sample
    };
    let mut rig = Rig::new(&sample("s"));
    rig.wait(3000);
    rig.world.kill(rig.id("m"));
    rig.mesh = sample("t").after(&rig.mesh);
    rig.apply("b", &rig.mesh.clone());
    rig.wait(3000);
    rig.offer();
    for name in ["s-k1", "s-k2", "s-k3", "s"] {
        rig.wait(5000);
        rig.world.kill(rig.id(name));
        rig.world.start(rig.id(name));
    }
    rig.world.start(rig.id("m"));
    rig.wait(10_000);
    assert!(records(&mut rig)[0].receivers.iter().all(|it| it.receiver != "y"));
}

#[test]
fn a_full_disk_gets_one_empty_file_and_the_history_is_whole_once_it_has_room() {
    let mut rig = Rig::new(&two_paths());
    let before = segments(&mut rig).len();
    rig.world.disk(rig.mesh.node_named("m").unwrap()).capacity = Some(0);
    rig.load(200);
    rig.wait(45_000);
    assert_eq!(segments(&mut rig).len(), before + 1);
    rig.world.disk(rig.mesh.node_named("m").unwrap()).capacity = None;
    rig.wait(15_000);
    is_whole(&mut rig, 10);
}

#[test]
fn the_unrecorded_last_batches_before_a_restart_of_the_log_are_listed() {
    let mut sample = two_paths();
    sample.draft.streams[0].keep_s = Some(0);
    let mut rig = Rig::new(&sample);
    rig.load(100);
    rig.drain();
    rig.world.kill(rig.id("m"));
    rig.load(200);
    rig.drain();
    sample.draft.streams[0].era = 1;
    rig.mesh = sample.after(&rig.mesh);
    rig.apply("b", &rig.mesh.clone());
    rig.wait(70_000);
    rig.world.kill(rig.id("s"));
    rig.world.start(rig.id("s"));
    rig.world.start(rig.id("m"));
    rig.wait(5000);
    let (records, found) = export(&mut rig);
    assert_eq!((records.len(), found.lacking), (5, vec![("s".into(), 6..16)]));
}

#[test]
fn a_reused_name_or_a_deleted_stream_hides_nobody_who_missed_a_batch() {
    let with = |streams: &[&str], receivers: &[&str]| {
        let sample = streams.iter().fold(Sample::new(), |it, name| it.stream(name, &["r"]));
        receivers.iter().fold(sample.attach("m", Role::Monitor, &["r"]), |it, name| it.receiver(name, &["r"]))
    };
    let mut rig = Rig::new(&with(&["s", "t"], &["x", "y"]));
    ["x", "y"].iter().for_each(|name| rig.world.kill(rig.id(name)));
    rig.offer();
    rig.wait(3000);
    let mut rows_after = |sample| {
        rig.change(&sample, "operator");
        rig.wait(1000);
        let (records, found) = export(&mut rig);
        assert!(found.open_ends.contains(&("s".into(), 2)));
        Vec::from_iter(records[0].receivers.iter().map(|it| it.receiver.clone()))
    };
    assert_eq!(rows_after(with(&["s", "t"], &["x"])), ["x", "y"]);
    assert_eq!(rows_after(with(&["s", "t"], &["x", "y"])), ["x", "y", "y"]);
    assert_eq!(rows_after(with(&["t"], &["x", "y"])), ["x", "y"]);
}
