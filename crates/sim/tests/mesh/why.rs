//! A monitor names what makes a receiver late within 10 s, and nothing that is sound.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use rankcast_protocol::{
    Input, Machine, MeshMessage, Output,
    why::{ConsumerFault, Fault, Hop, NodeFault, Why},
};
use rankcast_sim::Conditions;
use rankcast_topology::{Format, Role, Sample, draft::Capacity};
use rankcast_wire::{
    Counter, LinkFault, Topic,
    api::{Answer, Request, Waiting},
    decode,
};

use crate::{
    receipts::STREAM,
    rig::Rig,
    tamper::{rig_with, tampered},
};

/// A ring of trunks, with `x` on two lines of 2 Mbit/s at its far side, and `y` near the source.
fn grid() -> Sample {
    let trunks =
        Sample::new().stream("s", &["a", "b"]).link("a", "c").link("b", "e").link("e", "d").link("c", "d");
    let mut sample =
        trunks.receiver("x", &["c", "d"]).receiver("y", &["a", "b"]).attach("m", Role::Monitor, &["a", "b"]);
    sample.draft.format = Some(Format::Seven);
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (20, 200);
    for link in &mut sample.draft.links {
        link.loss = 0.001;
        link.capacity_mbit = link.ends.contains(&"x".into()).then_some(Capacity::Both(2.0));
    }
    sample
}

/// Offers so many commands a second, for so many seconds.
fn run(rig: &mut Rig, rate: u64, seconds: u64) {
    rig.batch_bytes = 200;
    for _ in 0..rate * seconds {
        rig.offer();
        rig.wait(1000 / rate);
    }
}

fn running(mut rig: Rig) -> Rig {
    run(&mut rig, 10, 8);
    rig
}

/// Asks as the service does.
fn why(rig: &mut Rig, receiver: &str) -> Why {
    for tries in 1.. {
        let Answer::Status(json) = rig.ask("m", Request::Why { ticket: 0, receiver: receiver.into() }) else {
            break;
        };
        let why: Why = serde_json::from_str(&json).unwrap();
        if !why.pending || tries == 40 {
            println!("{}", why.verdict);
            return why;
        }
        rig.wait(100);
    }
    panic!("no answer")
}

fn named(why: &Why) -> Vec<(&str, Fault)> {
    let mut named = Vec::from_iter(why.causes.iter().map(|cause| (&cause.name[..], cause.fault)));
    named.sort_by_key(|&(name, _)| name);
    named
}

fn impair(rig: &mut Rig, links: &[[&str; 2]], conditions: Conditions) {
    for &[a, b] in links {
        rig.set(a, b, conditions);
        rig.set(b, a, conditions);
    }
}

fn delayed(ms: u64) -> Conditions {
    Conditions { delay: Duration::from_millis(ms), ..Conditions::default() }
}

/// Checks that the monitor has no other bad link, and nothing to say of the receiver that the fault does not touch.
#[track_caller]
fn assert_rest_is_sound(rig: &mut Rig, links: &[&str]) {
    let status = rig.status("m");
    assert!(status.bad_links.iter().all(|bad| links.contains(&&bad.link[..])), "{:?}", status.bad_links);
    assert_eq!(why(rig, "y").verdict, "y is on time.");
}

const LINES: [[&str; 2]; 2] = [["c", "x"], ["d", "x"]];

#[test]
fn a_sound_route_is_shown_hop_by_hop() {
    let mut rig = running(Rig::new(&grid()));
    let why = why(&mut rig, "X");
    let hops = &why.streams[0].hops;
    assert_eq!((why.pending, &why.verdict[..]), (false, "x is on time."));
    assert_eq!(
        Vec::from_iter(hops.iter().map(|hop| (&hop.from[..], &hop.to[..], hop.dormant))),
        [("s", "a", false), ("a", "c", false), ("c", "x", false), ("d", "x", true)]
    );
    assert!(
        hops.iter().all(|hop| hop.loss == Some(0.0) && (0.9..4.0).contains(&hop.delay_ms.unwrap())),
        "{hops:?}"
    );
    assert!(hops[2].use_mbit.unwrap() > 3.0 * hops[3].use_mbit.unwrap(), "{hops:?}");
    assert!(matches!(rig.ask("m", Request::Why { ticket: 0, receiver: "a".into() }), Answer::Failed(_)));
    assert!(matches!(rig.ask("x", Request::Why { ticket: 0, receiver: "x".into() }), Answer::Failed(_)));
}

#[test]
fn slow_lines_are_named_until_they_are_mended() {
    let mut rig = running(Rig::new(&grid()));
    impair(&mut rig, &LINES, delayed(400));
    run(&mut rig, 10, 7);
    let found = why(&mut rig, "x");
    assert_eq!(named(&found), ["c--x", "d--x"].map(|link| (link, Fault::Link(LinkFault::Slow))));
    assert!(found.verdict.starts_with("x is late because link c--x"), "{}", found.verdict);
    assert!(found.causes.iter().all(|cause| cause.text.contains("it takes 40")), "{}", found.verdict);
    assert_rest_is_sound(&mut rig, &["c--x", "d--x"]);
    impair(&mut rig, &LINES, delayed(1));
    run(&mut rig, 10, 15);
    assert_eq!(why(&mut rig, "x").verdict, "x is on time.");
}

#[test]
fn narrow_lines_are_named_with_their_rate_whether_they_are_full_or_nearly_idle() {
    for rate in [1, 4, 20] {
        let mut rig = running(Rig::new(&grid()));
        let queue = Some(Duration::from_millis(200));
        impair(&mut rig, &LINES, Conditions { capacity: Some(96_000), queue, ..Conditions::default() });
        run(&mut rig, rate, 9);
        let found = why(&mut rig, "x");
        assert_eq!(
            named(&found),
            ["c--x", "d--x"].map(|link| (link, Fault::Link(LinkFault::Narrow))),
            "{rate}"
        );
        let rates = Vec::from_iter(rig.status("m").bad_links.iter().filter_map(|bad| bad.capacity_mbit));
        assert!(rates.iter().all(|mbit| (0.08..0.11).contains(mbit)), "{rates:?}");
        assert_rest_is_sound(&mut rig, &["c--x", "d--x"]);
    }
}

#[test]
fn a_slow_trunk_is_named_while_the_feed_goes_round_it() {
    for seconds in [7, 40] {
        let mut rig = running(Rig::new(&grid()));
        impair(&mut rig, &[["a", "c"]], delayed(150));
        run(&mut rig, 10, seconds);
        let found = why(&mut rig, "x");
        assert_eq!(named(&found), [("a--c", Fault::Link(LinkFault::Slow))]);
        let goes_round = |hop: &Hop| hop.from == "d" && hop.use_mbit > Some(0.1);
        assert!(found.streams[0].hops.iter().any(goes_round), "{found:?}");
        assert_rest_is_sound(&mut rig, &["a--c"]);
    }
}

#[test]
fn a_trunk_that_the_plan_avoids_is_named_only_for_those_that_it_would_serve() {
    let mut rig = running(Rig::new(&grid()));
    impair(&mut rig, &[["a", "c"]], Conditions { blocked: true, ..Conditions::default() });
    run(&mut rig, 10, 7);
    assert_eq!(why(&mut rig, "x").verdict, "x is on time, although link a--c is down.");
    assert_rest_is_sound(&mut rig, &["a--c"]);
}

#[test]
fn a_lossy_line_is_named_whether_or_not_it_carries_the_feed() {
    for (line, name) in LINES.into_iter().zip(["c--x", "d--x"]) {
        let mut rig = running(Rig::new(&grid()));
        impair(&mut rig, &[line], Conditions { loss: 0.15, ..Conditions::default() });
        run(&mut rig, 10, 9);
        assert_eq!(named(&why(&mut rig, "x")), [(name, Fault::Link(LinkFault::Lossy))]);
        assert_rest_is_sound(&mut rig, &[name]);
    }
}

#[test]
fn a_node_that_is_short_of_processor_time_is_named_and_its_links_are_not() {
    for node in ["x", "c"] {
        let mut rig = running(Rig::new(&grid()));
        rig.world.set_stall(rig.id(node), Duration::from_millis(300));
        rig.world.kill(rig.id(node));
        rig.start(node);
        run(&mut rig, 10, 8);
        assert_eq!(named(&why(&mut rig, "x")), [(node, Fault::Node(NodeFault::Stalled))]);
        assert!(rig.status("m").bad_links.iter().all(|bad| bad.kind != LinkFault::Slow));
    }
}

#[test]
fn one_pause_is_no_shortage() {
    let mut rig = running(Rig::new(&grid()));
    rig.world.pause(rig.id("x"));
    run(&mut rig, 10, 3);
    rig.world.resume(rig.id("x"));
    for _ in 0..8 {
        run(&mut rig, 10, 1);
        assert!(rig.status("m").nodes.iter().all(|node| node.stalled.is_none()));
    }
}

#[test]
fn a_consumer_that_hangs_or_crawls_is_named_with_the_age_of_its_oldest_batch() {
    for step in [0, 1] {
        let mut rig = running(Rig::new(&grid()));
        let first = rig.offered.len() as u64 + 1;
        for second in 0..9 {
            let from = Some(Waiting::Unacknowledged(first + step * second));
            rig.world.request(rig.id("x"), STREAM, Request::Waiting { consumer: "breakers".into(), from });
            run(&mut rig, 10, 1);
        }
        let found = why(&mut rig, "x");
        assert_eq!(named(&found), [("breakers", Fault::Consumer(ConsumerFault::Slow))]);
        assert!((6500..10_000).contains(&found.streams[0].consumers[0].age_ms), "{found:?}");
        assert!(found.verdict.starts_with("x is late because consumer breakers"), "{}", found.verdict);
        assert_rest_is_sound(&mut rig, &[]);
    }
}

#[test]
fn a_cellular_substation_is_neither_late_nor_faulty() {
    let mut sample = grid();
    for link in sample.draft.links.iter_mut().filter(|link| link.ends.contains(&"x".into())) {
        (link.delay_ms, link.loss) = (60.0, 0.02);
    }
    let mut rig = Rig::new(&sample);
    impair(&mut rig, &LINES, Conditions { jitter: Duration::from_millis(25), loss: 0.02, ..delayed(50) });
    run(&mut rig, 10, 5);
    let before = rig.world.counters(rig.id("x"))[Counter::Late];
    for _ in 0..60 {
        run(&mut rig, 10, 2);
        let bad_links = rig.status("m").bad_links;
        assert!(bad_links.iter().all(|bad| bad.kind > LinkFault::Slow), "{bad_links:?}");
    }
    assert!(rig.world.counters(rig.id("x"))[Counter::Late] - before < 12);
    assert!(why(&mut rig, "x").streams[0].delay_ms.unwrap() > 50.0);
}

#[test]
fn lateness_with_no_cause_is_admitted() {
    let mut rig = running(rig_with(&grid(), &["x"], |honest, _, _| {
        tampered(honest, |lane: &mut dyn Machine, input: Input, out: &mut Output| {
            out.io.wall += 300_000;
            lane.handle(input, out);
            out.io.wall -= 300_000;
        })
    }));
    assert_eq!(why(&mut rig, "x").verdict, "x is late, and the monitor cannot tell why.");
}

#[test]
fn a_substation_that_is_cut_off_has_its_lines_named() {
    let mut rig = running(Rig::new(&grid()));
    impair(&mut rig, &LINES, Conditions { blocked: true, ..Conditions::default() });
    run(&mut rig, 10, 10);
    let verdict = why(&mut rig, "x").verdict;
    assert!(verdict.ends_with("stopped or cut off: link c--x is down and link d--x is down."), "{verdict}");
}

#[test]
fn a_sound_mesh_sends_no_readings_but_from_a_route_that_is_asked_about_and_only_for_a_while() {
    let tellers = Arc::new(Mutex::new(BTreeSet::new()));
    let heard = tellers.clone();
    let mut rig = running(rig_with(&grid(), &["m"], move |honest, me, _| {
        let (heard, mesh) = (heard.clone(), me.mesh.clone());
        tampered(honest, move |lane: &mut dyn Machine, input: Input, out: &mut Output| {
            if let Input::Message { topic: Topic::Gossip, bytes, .. } = &input
                && let Some(MeshMessage::Progress { progress, .. }) = decode(bytes)
                && let word = progress.peek().unwrap()
                && !word.more.readings.is_empty()
            {
                heard.lock().unwrap().insert(mesh.node_name(word.node));
            }
            lane.handle(input, out);
        })
    }));
    let told = || Vec::from_iter(std::mem::take(&mut *tellers.lock().unwrap())).join(" ");
    assert_eq!(told(), "");
    why(&mut rig, "x");
    run(&mut rig, 10, 7);
    assert_eq!(told(), "a c d s x");
    run(&mut rig, 10, 10);
    assert_eq!(told(), "");
}
