//! Receipts: nobody can forge one, or hide one while another way exists.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use rankcast_protocol::{Input, Machine, Output};
use rankcast_receipts::message::{Contents, Letter, LetterKey, Message};
use rankcast_topology::{Role, Sample, StreamId};
use rankcast_wire::{
    Action, Counter, Identity, Lane, Seq, Topic,
    api::{Answer, Delivery, Reply, Request},
    decode, encode,
    receipt::{Receipt, Run, Wait, Waited},
    taken::{Reading, Taken},
};

use crate::{
    rig::{Rig, two_paths},
    tamper::{rig_with, tampered},
};

pub const STREAM: Lane = Lane::Stream(StreamId(0));

pub fn wait_for(rig: &Rig, seq: Seq, who: &[&str]) -> Wait {
    Wait {
        seq,
        who: who.iter().map(|name| rig.id(name)).collect(),
        is_for_all: false,
        beside_all: [].into(),
        sent_to: None,
        taken_by: None,
        replies: false,
        timeout: Duration::from_secs(3),
    }
}

/// A source's answer, and the milliseconds that it took.
pub fn ask(rig: &mut Rig, source: &str, wait: Wait) -> (Waited, u64) {
    rig.answer = None;
    rig.world.request(rig.id(source), STREAM, Request::Wait { ticket: u64::MAX, wait });
    for millis in 1.. {
        rig.wait(1);
        match rig.answer.take() {
            Some(Answer::Waited(waited)) => return (waited.unwrap(), millis),
            Some(other) => panic!("{other:?}"),
            None => {}
        }
    }
    unreachable!()
}

#[track_caller]
fn confirms_within(rig: &mut Rig, source: &str, seq: Seq, most_ms: u64) {
    let (waited, millis) = ask(rig, source, wait_for(rig, seq, &["x"]));
    assert!(waited.lacking.is_empty() && millis <= most_ms, "{waited:?} after {millis} ms");
}

/// The receiver `x` has three ways, of which the two through `a` and `b` are the quickest.
pub fn three_ways() -> Sample {
    let relays = Sample::new().stream("s", &["a", "b", "c"]).link("c", "d").link("d", "e").link("a", "c");
    relays.receiver("x", &["a", "b", "e"]).receiver("y", &["a"]).attach("m", Role::Monitor, &["c"])
}

/// A rig in which these relays do something to each letter that they send, and pass on no appeal.
pub fn with_liars(liars: &'static [&str], spoil: fn(&Identity, &mut Vec<Letter>)) -> Rig {
    rig_with(&three_ways(), liars, move |honest, me, _| {
        let me = me.clone();
        tampered(honest, move |lane: &mut dyn Machine, input: Input, out: &mut Output| {
            lane.handle(input, out);
            out.io.actions.retain_mut(|action| {
                let Action::Message { topic: Topic::Receipt, bytes, .. } = action else { return true };
                match decode(bytes).unwrap() {
                    Message::Letters(mut letters) => {
                        spoil(&me, &mut letters);
                        *bytes = encode(&Message::Letters(letters));
                        true
                    }
                    other => matches!(other, Message::Query(_)),
                }
            });
        })
    })
}

#[test]
fn nothing_is_sent_until_somebody_waits_or_once_nobody_does() {
    let mut rig = Rig::new(&two_paths());
    let letters = |rig: &Rig| rig.world.counters(rig.id("s"))[Counter::Letters];
    rig.load(1000);
    assert_eq!(letters(&rig), 0);
    confirms_within(&mut rig, "s", 50, 20);
    rig.load(6000);
    let before = letters(&rig);
    rig.load(1000);
    assert!(before > 0 && letters(&rig) == before);
}

#[test]
fn relays_that_drop_garble_or_drown_letters_hide_no_receipt() {
    let spoilers: [fn(&Identity, &mut Vec<Letter>); 3] = [
        |_, letters| letters.clear(),
        |_, letters| letters.iter_mut().for_each(|letter| letter.body = letter.body.slice(1..)),
        |_, letters| {
            *letters =
                (0..2000_u32).map(|junk| Letter { body: encode(&junk), ..letters[0].clone() }).collect()
        },
    ];
    for spoil in spoilers {
        for (liars, most_ms) in [(&["a"][..], 500), (&["a", "b"], 1000)] {
            let mut rig = with_liars(liars, spoil);
            for round in 1..=3 {
                rig.load(200);
                confirms_within(&mut rig, "s", 10 * round, most_ms);
            }
        }
    }
}

fn claim_everything(history: u64) -> Bytes {
    let receipt = Receipt { runs: vec![Run { seqs: 1..21, history }], next: 21 };
    encode(&(0_u8, Contents { receipts: vec![(None, receipt)], ..Contents::default() }))
}

#[test]
fn a_relay_cannot_confirm_for_a_receiver_with_its_own_key_or_anothers_letter() {
    let mut rig = with_liars(&["a"], |me, letters| {
        let [x, source] = ["x", "s"].map(|name| me.mesh.node_named(name).unwrap());
        let key = LetterKey::new(me, StreamId(0), me.mesh.key(source).unwrap()).unwrap();
        for true_one in letters.clone() {
            letters.extend((0..8).map(|epoch| key.seal(x, epoch, true_one.body.clone())));
            letters.push(Letter { from: x, ..true_one });
        }
    });
    rig.world.pause(rig.id("x"));
    rig.load(400);
    let wait = wait_for(&rig, 20, &["x", "y"]);
    assert_eq!(ask(&mut rig, "s", wait).0.lacking, [rig.id("x")]);
    assert!(rig.world.counters(rig.id("s"))[Counter::Malformed] > 0);
    rig.world.resume(rig.id("x"));
    confirms_within(&mut rig, "s", 20, 3000);
}

#[test]
fn a_receipt_for_other_batches_of_the_same_numbers_counts_for_nothing() {
    let mut rig = rig_with(&two_paths(), &["x"], |honest, me, _| {
        let me = me.clone();
        tampered(honest, move |lane: &mut dyn Machine, input: Input, out: &mut Output| match input {
            Input::Message { link, topic: Topic::Receipt, bytes } => {
                let Some(Message::Query(query)) = decode(&bytes) else { return };
                let query = query.peek().unwrap();
                let key = LetterKey::new(&me, query.stream, me.mesh.key(query.writer).unwrap()).unwrap();
                let letter = key.seal(me.node, query.number.0, claim_everything(12_345));
                out.io.send(link, Topic::Receipt, &Message::Letters(vec![letter]));
            }
            other => lane.handle(other, out),
        })
    });
    rig.load(400);
    let wait = wait_for(&rig, 20, &["x"]);
    assert_eq!(ask(&mut rig, "s", wait).0.lacking, [rig.id("x")]);
    let counters = rig.world.counters(rig.id("s"));
    assert!(counters[Counter::Letters] > 0 && counters[Counter::Malformed] == 0);
}

#[test]
fn a_new_writer_confirms_an_old_batch_at_a_receiver_that_restarted_and_has_no_subscriber() {
    let mut rig = Rig::new(&two_paths().standby("t", &["a", "b"]));
    rig.load(400);
    [rig.id("s"), rig.id("x")].into_iter().for_each(|node| rig.world.kill(node));
    rig.world.start(rig.id("x"));
    rig.world.request(rig.id("t"), STREAM, Request::Takeover { ticket: 0 });
    rig.wait(2000);
    confirms_within(&mut rig, "t", 7, 500);
}

#[test]
fn receipts_go_on_when_a_source_and_a_receiver_change_their_keys() {
    let (mut sample, mut rig) = (two_paths(), Rig::new(&two_paths()));
    rig.load(200);
    confirms_within(&mut rig, "s", 10, 20);
    for name in ["x", "s"] {
        let key = Sample::key(&format!("next {name}"));
        sample.draft.nodes.iter_mut().find(|node| node.name == name).unwrap().key = key.public().to_string();
        rig.world.prepare_key(rig.id(name), key);
        rig.change(&sample, "operator");
        rig.wait(2000);
        rig.load(200);
        confirms_within(&mut rig, "s", if name == "x" { 20 } else { 30 }, 500);
    }
}

#[test]
fn a_receiver_with_no_subscriber_confirms_nothing_beyond_a_batch_that_it_lacks() {
    let is_deaf = Arc::new(AtomicBool::new(true));
    let deaf = is_deaf.clone();
    let mut rig = rig_with(&two_paths(), &["x"], move |honest, _, _| {
        let is_deaf = deaf.clone();
        tampered(honest, move |lane: &mut dyn Machine, input: Input, out: &mut Output| {
            if !(matches!(input, Input::Message { topic: Topic::Repair, .. }) && is_deaf.load(SeqCst)) {
                lane.handle(input, out);
            }
        })
    });
    rig.world.kill(rig.id("x"));
    rig.load(400);
    rig.wait(5000);
    rig.world.start(rig.id("x"));
    rig.wait(5000);
    rig.load(400);
    let wait = wait_for(&rig, 40, &["x"]);
    assert_eq!(ask(&mut rig, "s", wait).0.lacking, [rig.id("x")]);
    is_deaf.store(false, SeqCst);
    confirms_within(&mut rig, "s", 40, 3000);
}

#[test]
fn an_expired_batch_is_confirmed_by_a_restarted_receiver_to_a_new_writer() {
    let mut sample = two_paths().standby("t", &["a", "b"]);
    sample.draft.streams[0].keep_s = Some(0);
    let disk = Arc::new(std::sync::Mutex::new(None));
    let mut rig = rig_with(&sample, &["x"], move |honest, _, lane| {
        let (disk, mut found) = (disk.clone(), disk.lock().unwrap().clone().filter(|_| lane == STREAM));
        tampered(honest, move |lane: &mut dyn Machine, input: Input, out: &mut Output| {
            if let Some(record) = found.take() {
                lane.handle(Input::Request(Request::Received(record)), out);
            }
            lane.handle(input, out);
            if let Some(record) = out.received.take() {
                *disk.lock().unwrap() = Some(record);
            }
        })
    });
    rig.load(400);
    rig.wait(70_000);
    [rig.id("s"), rig.id("x")].into_iter().for_each(|node| rig.world.kill(node));
    rig.world.start(rig.id("x"));
    rig.world.request(rig.id("t"), STREAM, Request::Takeover { ticket: 0 });
    rig.wait(2000);
    let wait = Wait { sent_to: Some(Default::default()), ..wait_for(&rig, 7, &["x"]) };
    assert_eq!(ask(&mut rig, "t", wait).0.lacking, []);
}

#[test]
fn a_batch_that_the_only_subscriber_got_a_gap_for_is_not_confirmed() {
    let mut rig = rig_with(&two_paths(), &["x"], |honest, _, _| {
        tampered(honest, |lane: &mut dyn Machine, mut input: Input, out: &mut Output| {
            if let Input::Request(Request::Subscribe { credit, timely, .. }) = &mut input {
                (*credit, *timely) = (0, true);
            }
            lane.handle(input, out);
            // The rig takes any gap for a failure.
            out.io.actions.retain(|action| !matches!(action, Action::Reply(_)));
        })
    });
    rig.load(400);
    rig.wait(70_000);
    rig.world.request(rig.id("x"), STREAM, Request::Credit { ticket: 0, credit: 100 });
    rig.load(400);
    confirms_within(&mut rig, "s", 40, 3000);
    let wait = wait_for(&rig, 20, &["x"]);
    assert_eq!(ask(&mut rig, "s", wait).0.lacking, [rig.id("x")]);
}

/// Whether a new writer confirms a batch that a consumer took before it stopped, once so long has passed.
fn is_taken_after_a_takeover(millis: u64) -> bool {
    let mut sample = two_paths().standby("t", &["a", "b"]);
    sample.draft.streams[0].keep_s = Some(0);
    let mut rig = rig_with(&sample, &["x"], |honest, _, _| {
        tampered(honest, |lane: &mut dyn Machine, input: Input, out: &mut Output| {
            lane.handle(input, out);
            let history = out.io.actions.iter().find_map(|action| match action {
                Action::Reply(Reply { answer: Answer::Delivery(Delivery::Batch { batch, .. }), .. }) => {
                    (batch.seq() == 10).then(|| batch.history())
                }
                _ => None,
            });
            if let Some(history) = history {
                let mut taken = Taken::default();
                taken.add(Reading {
                    id: 1,
                    run: Run { seqs: 1..11, history },
                    next: 11,
                    left_out: Vec::new(),
                    repeats_below: 0,
                });
                lane.handle(Input::Request(Request::Taken { consumer: "c".into(), taken: Some(taken) }), out);
            }
        })
    });
    rig.load(400);
    rig.wait(millis);
    rig.world.kill(rig.id("s"));
    rig.world.request(rig.id("t"), STREAM, Request::Takeover { ticket: 0 });
    rig.wait(2000);
    let wait =
        Wait { taken_by: Some("c".into()), sent_to: Some(Default::default()), ..wait_for(&rig, 7, &["x"]) };
    ask(&mut rig, "t", wait).0.lacking.is_empty()
}

#[test]
fn a_new_writer_checks_a_stopped_consumers_receipt_against_the_log() {
    assert!(is_taken_after_a_takeover(1000));
}

#[test]
fn a_new_writer_confirms_an_expired_batch_that_a_stopped_consumer_took() {
    assert!(is_taken_after_a_takeover(70_000));
}

#[test]
fn a_new_writer_that_is_not_told_whom_an_expired_batch_was_for_says_so_and_answers_for_one_that_is_kept() {
    let mut rig = Rig::new(&two_paths().standby("t", &["a"]));
    rig.load(400);
    rig.wait(70_000);
    rig.load(400);
    rig.world.kill(rig.id("s"));
    rig.world.kill(rig.id("t"));
    rig.world.start(rig.id("t"));
    rig.wait(2000);
    rig.world.request(rig.id("t"), STREAM, Request::Takeover { ticket: 0 });
    rig.wait(2000);
    let wait = wait_for(&rig, 7, &["x"]);
    rig.world.request(rig.id("t"), STREAM, Request::Wait { ticket: u64::MAX, wait });
    rig.wait(4000);
    assert!(matches!(&rig.answer, Some(Answer::Failed(why)) if why.contains("cannot tell whom it is for")));
    let told = Wait { sent_to: Some(Default::default()), ..wait_for(&rig, 7, &["x"]) };
    assert_eq!(ask(&mut rig, "t", told).0.lacking, []);
    confirms_within(&mut rig, "t", 21, 1000);
}

#[test]
fn a_new_writer_leaves_expired_batches_unconfirmed_if_no_chain_of_hashes_leads_from_them_to_the_log() {
    let mut sample = two_paths().standby("t", &["a", "b"]);
    sample.draft.streams[0].keep_s = Some(0);
    let disk = Arc::new(std::sync::Mutex::new(None));
    let mut rig = rig_with(&sample, &["x"], move |honest, _, lane| {
        let (disk, mut found) = (disk.clone(), disk.lock().unwrap().clone().filter(|_| lane == STREAM));
        tampered(honest, move |lane: &mut dyn Machine, input: Input, out: &mut Output| {
            if let Some(record) = found.take() {
                lane.handle(Input::Request(Request::Received(record)), out);
            }
            lane.handle(input, out);
            if let Some(record) = out.received.take() {
                *disk.lock().unwrap() = Some(record);
            }
            // The rig takes any gap for a failure.
            out.io.actions.retain(|action| !matches!(action, Action::Reply(_)));
        })
    });
    rig.load(400);
    rig.wait(2000);
    rig.world.kill(rig.id("x"));
    rig.load(400);
    rig.wait(70_000);
    rig.world.start(rig.id("x"));
    rig.wait(2000);
    confirms_within(&mut rig, "s", 7, 3000);
    rig.load(400);
    rig.world.kill(rig.id("s"));
    rig.world.request(rig.id("t"), STREAM, Request::Takeover { ticket: 0 });
    rig.wait(2000);
    confirms_within(&mut rig, "t", 45, 3000);
    // It had the first and missed the second. Neither is called left out.
    for seq in [7, 27] {
        let wait = Wait { sent_to: Some(Default::default()), ..wait_for(&rig, seq, &["x"]) };
        let waited = ask(&mut rig, "t", wait).0;
        assert_eq!((waited.lacking, waited.left_out), (vec![rig.id("x")], vec![]));
    }
}
