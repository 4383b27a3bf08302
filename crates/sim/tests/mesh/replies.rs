//! Replies: each reaches the writer through loss, deaths and liars, and no receiver can crowd another's out.

use rankcast_lab::scenario::{Flags, Recipe};
use rankcast_protocol::{Input, Machine, Output};
use rankcast_receipts::message::{Letter, Message};
use rankcast_sim::Conditions;
use rankcast_topology::{Role, Sample, text::Text};
use rankcast_wire::{
    Counter, Seq, Topic,
    api::Request,
    encode,
    receipt::{MAX_REPLY_BYTES, Reply, Wait},
};

use crate::{
    receipts::{STREAM, ask, three_ways, wait_for, with_liars},
    rig::Rig,
    tamper::{rig_with, tampered},
};

fn reply_of(receiver: &str, seq: Seq, bytes: usize) -> Reply {
    Reply { seq, consumer: "c".into(), payload: receiver.bytes().cycle().take(bytes).collect() }
}

pub fn answer(rig: &mut Rig, who: &[&str], seq: Seq, bytes: usize) {
    for receiver in who {
        rig.world.request(
            rig.id(receiver),
            STREAM,
            Request::Reply { ticket: 1, reply: reply_of(receiver, seq, bytes) },
        );
    }
}

/// Collects as a client does, checks that each reply is its receiver's and comes once, and returns the milliseconds taken.
#[track_caller]
pub fn collect(rig: &mut Rig, source: &str, who: &[&str], seq: Seq, bytes: usize) -> u64 {
    let (mut wait, mut heard, mut total) = (Wait { replies: true, ..wait_for(rig, seq, who) }, 0, 0);
    while !wait.who.is_empty() {
        let (waited, millis) = ask(rig, source, wait.clone());
        assert!(!waited.replies.is_empty(), "{:?} never answered", waited.lacking);
        for (node, reply) in &waited.replies {
            assert_eq!(*reply, reply_of(&rig.mesh.node_name(*node), seq, bytes));
        }
        (wait.who, heard, total) = (waited.lacking.into(), heard + waited.replies.len(), total + millis);
    }
    assert_eq!(heard, who.len());
    total
}

#[test]
fn a_reply_survives_loss_the_death_of_its_relay_and_then_of_the_writer() {
    let mut rig = Rig::new(&three_ways().standby("t", &["b", "c"]));
    ["a", "b", "e"]
        .into_iter()
        .for_each(|relay| rig.set("x", relay, Conditions { loss: 0.2, ..Conditions::default() }));
    rig.load(40);
    answer(&mut rig, &["x"], 1, MAX_REPLY_BYTES);
    collect(&mut rig, "s", &["x"], 1, MAX_REPLY_BYTES);
    ["a", "b"].into_iter().for_each(|relay| rig.world.kill(rig.id(relay)));
    answer(&mut rig, &["x"], 2, MAX_REPLY_BYTES);
    assert!(collect(&mut rig, "s", &["x"], 2, MAX_REPLY_BYTES) < 1500);
    rig.world.kill(rig.id("s"));
    rig.world.request(rig.id("t"), STREAM, Request::Takeover { ticket: 0 });
    rig.wait(1000);
    assert!(collect(&mut rig, "t", &["x"], 2, MAX_REPLY_BYTES) < 500);
}

#[test]
fn relays_that_drop_letters_hide_no_reply() {
    let mut rig = with_liars(&["a", "b"], |_, letters| letters.clear());
    for seq in 1..=3 {
        rig.load(20);
        answer(&mut rig, &["x"], seq, MAX_REPLY_BYTES);
        assert!(collect(&mut rig, "s", &["x"], seq, MAX_REPLY_BYTES) < 1000);
    }
}

#[test]
fn a_receiver_that_floods_a_narrow_trunk_delays_no_other() {
    let mut sample = Sample::new().stream("s", &["a"]).link("a", "b");
    sample.draft.links.last_mut().unwrap().capacity_mbit =
        Some(rankcast_topology::draft::Capacity::Both(10.0));
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (50, 3000);
    let mut rig =
        rig_with(&sample.receiver("x", &["b"]).receiver("y", &["b"]), &["y"], |honest, me, lane| {
            let names = ["x", "y"].map(|name| me.mesh.node_named(name).unwrap());
            tampered(honest, move |honest: &mut dyn Machine, input: Input, out: &mut Output| {
                if let (&Input::Frames { link, .. }, STREAM) = (&input, lane) {
                    let mut junk = |from| Letter {
                        from,
                        body: encode(&vec![out.io.entropy.draw(); 200]),
                        forks: true,
                        tag: [0; 16],
                    };
                    let letters = Vec::from_iter(names.repeat(15).into_iter().map(&mut junk));
                    out.io.send(link, Topic::Receipt, &Message::Letters(letters));
                }
                honest.handle(input, out);
            })
        });
    for seq in 1..=100 {
        rig.load(20);
        answer(&mut rig, &["x"], seq, 100);
        assert!(collect(&mut rig, "s", &["x"], seq, 100) < 60);
    }
    assert!(rig.world.counters(rig.id("b"))[Counter::Throttled] > 2000);
}

/// `journal/replies.md` has what this prints.
#[test]
#[ignore = "it takes a minute"]
fn all_900_answer_one_batch_within_200_ms() {
    let text = include_str!("../../../../scenarios/bench/receipts-on-the-grid.toml").into();
    let grid = Recipe::from_text(Some(Text { file: "grid".into(), text }), Flags::default())
        .unwrap()
        .scenario(1)
        .unwrap();
    let mut sample = grid.nodes.iter().fold(Sample::new(), |sample, node| sample.node(&node.name, node.role));
    sample = grid.links.iter().fold(sample, |sample, link| sample.link(&link.ends[0], &link.ends[1]));
    let (source, keepers) = (&grid.streams[0].sources[0], grid.streams[0].keepers.clone());
    let names = sample.draft.links.iter_mut().flat_map(|link| &mut link.ends);
    names.filter(|name| *name == source).for_each(|name| *name = "s".into());
    let node = sample.draft.nodes.iter_mut().find(|node| node.name == *source).unwrap();
    (node.name, node.key) = ("s".into(), Sample::key("s").public().to_string());
    sample.draft.streams.push(rankcast_topology::draft::Stream::new("s", vec!["s".into()], keepers, 100));
    sample.draft.links.iter_mut().for_each(|link| link.delay_ms = 2.0);
    let mut rig = Rig::new(&sample);
    for (&id, link) in &rig.mesh.links {
        let conditions = Conditions { loss: 0.01, delay: link.delay, ..Conditions::default() };
        link.ends.iter().for_each(|end| rig.world.set_conditions(id, end.node, conditions));
    }
    let who =
        Vec::from_iter(grid.nodes.iter().filter(|it| it.role == Role::Receiver).map(|it| it.name.as_str()));
    let millis = Vec::from_iter((1..).zip([4096, 100, 1000].repeat(3)).map(|(seq, bytes)| {
        let due = rig.world.now();
        rig.load(20);
        // All answer in the same instant, once the last has the batch.
        while rig.delivered.values().any(|times| times.len() < seq as usize) {
            rig.wait(1);
        }
        answer(&mut rig, &who, seq, bytes);
        collect(&mut rig, "s", &who, seq, bytes);
        let millis = rig.world.now().since(due).as_millis();
        println!("{bytes} B from each: {millis} ms");
        rig.wait(300);
        millis
    }));
    assert!(millis.iter().all(|&millis| millis <= 200));
}

#[test]
fn a_reply_waits_for_no_other_word_that_its_batch_was_read() {
    let mut rig = Rig::new(&three_ways());
    rig.world.request(rig.id("x"), STREAM, Request::Read { ticket: 0, next: Some(1) });
    rig.load(200);
    answer(&mut rig, &["x"], 5, 10);
    collect(&mut rig, "s", &["x"], 5, 10);
}

#[test]
fn replies_that_nobody_waits_for_hold_up_neither_a_new_one_nor_an_old_one_that_is_awaited() {
    let mut rig = Rig::new(&three_ways());
    rig.load(24_000);
    (2..=1200).for_each(|seq| answer(&mut rig, &["x"], seq, MAX_REPLY_BYTES));
    // Batch 1 has no reply. The others take over 4 s to send.
    let wait =
        Wait { replies: true, timeout: std::time::Duration::from_secs(60), ..wait_for(&rig, 1, &["x"]) };
    rig.world.request(rig.id("s"), STREAM, Request::Wait { ticket: 1 << 40, wait });
    rig.wait(300);
    rig.load(20);
    answer(&mut rig, &["x"], 1201, MAX_REPLY_BYTES);
    assert!(collect(&mut rig, "s", &["x"], 1201, MAX_REPLY_BYTES) < 50);
    assert!(collect(&mut rig, "s", &["x"], 1100, MAX_REPLY_BYTES) < 300);
}
