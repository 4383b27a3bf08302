//! Sealed streams: what others overhear, and what becomes of a node that lacks a key.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use rankcast_protocol::{Input, Machine, Output};
use rankcast_topology::{Mesh, Role, Sample};
use rankcast_wire::{
    Counter, Event, Seq, Topic,
    api::{Answer, Delivery, GapCause, Reply, Request, Start},
};

use crate::{
    forks::{cut, holders},
    receipts::{STREAM, ask, wait_for},
    replies::{answer, collect},
    rig::Rig,
    tamper::{rig_with, tampered},
};

/// A cut between `a` and `b` parts the receivers from the source and the monitor.
fn line(sealed: bool, receivers: &[&str]) -> Sample {
    let sample = Sample::new().stream("s", &["a"]).link("a", "b").attach("m", Role::Monitor, &["a"]);
    let mut sample = receivers.iter().fold(sample, |sample, name| sample.receiver(name, &["b"]));
    sample.draft.streams[0].sealed = sealed;
    sample
}

/// A rig in which these nodes hear of no new version while the flag is set.
pub fn out_of_date(sample: &Sample, names: &'static [&str]) -> (Rig, Arc<AtomicBool>) {
    let flag = Arc::new(AtomicBool::new(false));
    let is_deaf = flag.clone();
    let rig = rig_with(sample, names, move |honest, _, _| {
        let is_deaf = is_deaf.clone();
        tampered(honest, move |lane: &mut dyn Machine, input: Input, out: &mut Output| {
            if !(is_deaf.load(Relaxed) && matches!(input, Input::Message { topic: Topic::Gossip, .. })) {
                lane.handle(input, out);
            }
        })
    });
    (rig, flag)
}

#[test]
fn relays_and_monitors_overhear_commands_and_replies_only_until_the_stream_is_sealed() {
    static HEARD: [AtomicBool; 2] = [const { AtomicBool::new(false) }; 2];
    let mut rig = rig_with(&line(false, &["x"]), &["a", "b", "m"], |honest, _, _| {
        tampered(honest, |lane: &mut dyn Machine, input: Input, out: &mut Output| {
            let heard = match &input {
                Input::Frames { frames, .. } => frames.concat(),
                Input::Message { bytes, .. } => bytes.to_vec(),
                _ => Vec::new(),
            };
            for bytes in heard.windows(24) {
                // The rig's commands count up in sevens, and its replies repeat the receiver's name.
                let found = [bytes.is_sorted_by(|a, b| a.wrapping_add(7) == *b), bytes == [b'x'; 24]];
                (0..2).filter(|&at| found[at]).for_each(|at| HEARD[at].store(true, Relaxed));
            }
            lane.handle(input, out);
        })
    });
    for (seq, is_open) in [(25, true), (50, false)] {
        // The live feed is mixed, but a repair shows what a relay would decode.
        cut(&mut rig, true);
        rig.load(240);
        cut(&mut rig, false);
        rig.load(260);
        answer(&mut rig, &["x"], seq, 100);
        collect(&mut rig, "s", &["x"], seq, 100);
        rig.drain();
        assert_eq!(HEARD.each_ref().map(|it| it.swap(false, Relaxed)), [is_open; 2]);
        rig.change(&line(true, &["x"]), "operator");
        rig.wait(500);
    }
}

#[test]
fn sealing_and_receivers_come_and_go_under_load_with_no_gap() {
    let mut rig = Rig::new(&line(false, &["x", "y"]));
    let removed = rig.id("y");
    for (sealed, receivers) in [(true, &["x", "y"][..]), (true, &["x"]), (false, &["x"]), (true, &["x", "z"])]
    {
        rig.load(500);
        rig.change(&line(sealed, receivers), "operator");
    }
    rig.start("z");
    rig.load(500);
    assert!(rig.delivered.remove(&removed).unwrap().len() <= 51);
    rig.drain();
}

/// `x` gets every batch, but has only the key from before a removal, as the receiver that was removed has.
fn with_an_old_key() -> (Rig, Arc<AtomicBool>) {
    let (mut rig, is_deaf) = out_of_date(&line(true, &["x", "y"]), &["x"]);
    rig.load(200);
    rig.drain();
    rig.delivered.remove(&rig.id("y"));
    is_deaf.store(true, Relaxed);
    rig.change(&line(true, &["x"]), "operator");
    rig.wait(100);
    rig.load(200);
    rig.wait(10_000);
    assert_eq!(
        (rig.world.counters(rig.id("x"))[Counter::Timed], rig.delivered[&rig.id("x")].len()),
        (20, 10)
    );
    (rig, is_deaf)
}

#[test]
fn a_receiver_with_an_old_key_waits_with_an_alarm_and_then_gets_everything() {
    let (mut rig, is_deaf) = with_an_old_key();
    let says_why = |event: &Event| matches!(event, Event::Alarm { detail, .. } if detail.contains("sealed"));
    assert!(rig.events.iter().any(|(node, event)| node == "x" && says_why(event)));
    is_deaf.store(false, Relaxed);
    rig.wait(15_000);
    rig.drain();
}

#[test]
fn a_receiver_that_never_gets_the_key_gets_a_notice() {
    let (mut rig, _) = with_an_old_key();
    let limit = rig.world.now() + 4 * rig.mesh.retention;
    let gap = std::iter::from_fn(|| rig.world.run_until(limit)).find_map(|happening| match happening {
        rankcast_sim::Happening::Reply(_, Reply { answer: Answer::Delivery(delivery), .. }) => match delivery
        {
            Delivery::Gap { seqs, cause, .. } => Some((seqs.start, cause)),
            Delivery::Batch { batch, .. } => panic!("{batch:?}"),
            _ => None,
        },
        _ => None,
    });
    assert_eq!(gap, Some((11, GapCause::Expired)));
}

#[test]
fn a_source_that_missed_the_sealing_sends_nothing_until_it_has_that_version() {
    let (mut rig, is_deaf) = out_of_date(&line(false, &["x"]), &["s"]);
    is_deaf.store(true, Relaxed);
    rig.change(&line(true, &["x"]), "operator");
    rig.wait(1000);
    rig.load(200);
    rig.wait(5000);
    assert_eq!(rig.world.counters(rig.id("s"))[Counter::Flights], 0);
    is_deaf.store(false, Relaxed);
    rig.wait(15_000);
    rig.offered.clear();
    rig.load(200);
    rig.drain();
}

#[test]
fn batches_cross_a_fork_under_a_key_that_only_one_side_made() {
    let mut rig = Rig::new(&line(false, &["x"]));
    cut(&mut rig, true);
    let higher = line(false, &["x"]).after(&line(false, &["x"]).after(&rig.mesh));
    assert!(matches!(rig.apply("b", &higher), Answer::Applied(3)));
    rig.change(&line(true, &["x"]), "operator");
    rig.load(200);
    cut(&mut rig, false);
    rig.load(200);
    rig.drain();
    assert_eq!(holders(&rig, &higher), ["b", "x"]);
}

fn with_new_key(mut sample: Sample, name: &str, rig: &mut Rig) -> Sample {
    let key = Sample::key(&format!("new {name}"));
    sample.draft.nodes.iter_mut().find(|node| node.name == name).unwrap().key = key.public().to_string();
    rig.world.prepare_key(rig.id(name), key);
    sample
}

/// Applies a version on each side of a cut, and heals it. Returns the far side's.
fn fork(rig: &mut Rig, near: &Sample, far: &Sample) -> Mesh {
    cut(rig, true);
    let far = far.after(&rig.mesh);
    assert!(matches!(rig.apply("b", &far), Answer::Applied(2)));
    rig.change(near, "operator");
    rig.wait(3000);
    cut(rig, false);
    far
}

fn subscribe(rig: &mut Rig, from: Seq, credit: u32) {
    let request = Request::Subscribe { ticket: 0, from: Start::At(from), credit, timely: false };
    rig.world.request(rig.id("x"), STREAM, request);
}

#[test]
fn a_receiver_reads_across_a_fork_in_which_only_one_side_gave_it_a_new_key() {
    for (is_far, restarts) in [(true, false), (true, true), (false, true), (false, false)] {
        let first = line(true, &["x"]);
        let mut rig = Rig::new(&first);
        let (near, x) = (with_new_key(first.clone(), "s", &mut rig), rig.id("x"));
        let mut sides = [near, first];
        sides[usize::from(is_far)] = with_new_key(sides[usize::from(is_far)].clone(), "x", &mut rig);
        let far = fork(&mut rig, &sides[0], &sides[1]);
        if restarts {
            rig.world.kill(x);
            rig.world.start(x);
            subscribe(&mut rig, 1, u32::MAX);
        }
        rig.load(400);
        rig.wait(10_000);
        assert_eq!(rig.delivered[&x].len(), 20, "{is_far} {restarts}");
        assert_eq!(holders(&rig, &far), ["b", "x"]);
    }
}

#[test]
fn a_receiver_confirms_a_batch_only_once_it_has_the_key_even_if_nobody_reads() {
    for has_stalled_subscriber in [false, true] {
        let (mut rig, is_deaf) = with_an_old_key();
        rig.world.request(rig.id("x"), STREAM, Request::Unsubscribe { ticket: 0 });
        if has_stalled_subscriber {
            subscribe(&mut rig, 11, 0);
        }
        assert_eq!([10, 11, 20].map(|seq| confirms(&mut rig, seq)), [true, false, false]);
        is_deaf.store(false, Relaxed);
        rig.wait(15_000);
        if has_stalled_subscriber {
            assert!(!confirms(&mut rig, 11), "its subscriber does not have the batch");
            rig.world.request(rig.id("x"), STREAM, Request::Credit { ticket: 0, credit: 10 });
        }
        assert!(confirms(&mut rig, 11) && confirms(&mut rig, 20));
    }
}

#[test]
fn a_batch_that_expired_before_its_key_came_is_never_confirmed() {
    let (mut rig, is_deaf) = with_an_old_key();
    rig.wait(4 * rig.mesh.retention.as_millis() as u64);
    is_deaf.store(false, Relaxed);
    rig.wait(15_000);
    assert!(!confirms(&mut rig, 20));
}

fn confirms(rig: &mut Rig, seq: Seq) -> bool {
    ask(rig, "s", wait_for(rig, seq, &["x"])).0.lacking.is_empty()
}

/// Whether the source reports that it writes under this version, which `topology apply` waits for.
fn is_in_effect(rig: &mut Rig, mesh: &Mesh) -> bool {
    let status = rig.status("s");
    let source = &status.nodes[0];
    source.holds(mesh) && source.log.as_ref().is_some_and(|log| log.committed_version >= Some(mesh.version))
}

#[test]
fn a_receiver_that_only_the_far_side_of_a_fork_has_added_is_admitted_by_the_merge_and_misses_nothing() {
    let mut rig = Rig::new(&line(true, &["x"]));
    let near = with_new_key(line(true, &["x"]), "s", &mut rig);
    let far = fork(&mut rig, &near, &line(true, &["x", "y"]));
    let own = std::mem::replace(&mut rig.mesh, far.clone());
    rig.start("y");
    rig.load(400);
    rig.wait(15_000);
    assert_eq!(rig.delivered[&rig.id("x")].len(), 20);
    assert!(!is_in_effect(&mut rig, &far));

    let both = near.receiver("y", &["b"]);
    let merged = both.draft.sign(Some(&far.base_of_merge(&own)), &Sample::key("operator")).unwrap();
    assert!(matches!(rig.apply("m", &merged), Answer::Applied(_)));
    rig.mesh = merged.clone();
    rig.wait(5000);
    assert!(is_in_effect(&mut rig, &merged));
    rig.load(400);
    rig.wait(15_000);
    assert_eq!(["x", "y"].map(|name| rig.delivered[&rig.id(name)].len()), [40; 2]);
}

#[test]
fn a_removed_reader_can_read_nothing_that_is_published_once_its_removal_is_in_effect() {
    for (out_of_reach, goes_on) in [(&["x", "s"][..], false), (&["x", "s", "s-k1", "s-k2", "s-k3"], true)] {
        // `x` keeps only the key that the removed `y` has too.
        let (mut rig, is_deaf) = out_of_date(&line(true, &["x", "y"]), out_of_reach);
        let read = |rig: &Rig| rig.delivered.get(&rig.id("x")).map_or(0, |batches| batches.len());
        is_deaf.store(true, Relaxed);
        rig.change(&line(true, &["x"]), "operator");
        let removal = rig.mesh.clone();
        rig.wait(1000);
        rig.load(200);
        rig.wait(5000);
        // A log that the removal has yet to reach goes on for its own region.
        assert_eq!(read(&rig), if goes_on { 10 } else { 0 });
        assert!(!is_in_effect(&mut rig, &removal));

        let before = read(&rig);
        assert!(matches!(rig.apply("s", &removal), Answer::Applied(_)));
        rig.wait(3000);
        assert!(is_in_effect(&mut rig, &removal));
        let committed = |rig: &mut Rig| rig.status("s").nodes[0].streams["s"].newest;
        let newest = committed(&mut rig);
        (1..=10).for_each(|request| rig.offer_as("later", request));
        rig.wait(5000);
        assert_eq!((committed(&mut rig) - newest, read(&rig)), (10, before));
    }
}
