//! Relays that withhold or delay the feed, the excuses that they make, and the honest relays that they starve.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use rankcast_lab::{
    liar,
    scenario::{Amount, Liar, LieKind},
};
use rankcast_protocol::{Finding, Findings, Input, MeshMessage, Note, Output, Report};
use rankcast_sim::Conditions;
use rankcast_topology::{Role, Sample, StreamId, Verified};
use rankcast_wire::{Action, Counter, Event, Identity, LinkFault, Topic};

use crate::{
    rig::{Always, Rig, two_paths},
    tamper::*,
};

const STREAM: StreamId = StreamId(0);

/// The links that the monitor has ever logged as withholding, and those that it called overloaded.
fn charged(rig: &Rig) -> Vec<String> {
    let links = rig.events.iter().filter_map(|(node, event)| match event {
        Event::BadLink { ends, kind: LinkFault::Withholding, .. } if node == "m" => Some(ends.join(">")),
        Event::BadLink { ends, kind: LinkFault::Overloaded, .. } if node == "m" => {
            Some(ends.join(">") + " as overloaded")
        }
        _ => None,
    });
    BTreeSet::from_iter(links).into_iter().collect()
}

fn assert_planned_around(rig: &mut Rig) {
    rig.load(25_000);
    let counters = rig.world.counters(rig.id("x"));
    let (repaired, all) = (counters[Counter::Repaired], counters[Counter::Timed]);
    assert!(all > 1000, "{all} were delivered");
    assert!(repaired < all / 4, "the withholder stays in the plan, and {repaired} of {all} were repaired");
}

fn gossips(out: &Output) -> bool {
    out.io.actions.iter().any(|action| matches!(action, Action::Message { topic: Topic::Gossip, .. }))
}

/// Signs that this node is starved, with this finding about its link from a neighbour.
fn send_excuse(me: &Identity, number: u64, cause: Option<&(&str, Finding)>, out: &mut Output) {
    let neighbours = me.mesh.neighbours(me.node);
    let link = |name| neighbours.iter().find(|far| me.mesh.node_name(far.node) == name).unwrap().link;
    let links = cause.iter().map(|(name, finding)| (link(*name), finding.clone())).collect();
    let findings = Findings { links, starved: vec![STREAM], ..Findings::default() };
    let report = Report { deployment: me.mesh.deployment, node: me.node, number, findings };
    let excuse = MeshMessage::Report(Verified::sign(report, &me.key).signed().clone());
    neighbours.iter().for_each(|far| out.io.send(far.link, Topic::Gossip, &excuse));
}

/// `a` sends no frames, and gives this cause.
fn with_excuse(sample: &Sample, cause: Option<(&'static str, Finding)>) -> Rig {
    rig_with(sample, &["a"], move |honest, me, _| {
        let (me, cause) = (me.clone(), cause.clone());
        tampered(honest, move |honest, input, out| {
            honest.handle(input, out);
            if gossips(out) {
                send_excuse(&me, u64::MAX, cause.as_ref(), out);
            }
            out.io.actions.retain(|action| !matches!(action, Action::Frames { .. }));
        })
    })
}

#[test]
fn a_relay_that_sends_nothing_and_says_it_is_starved_is_planned_around() {
    let mut rig = with_excuse(&two_paths(), None);
    assert_planned_around(&mut rig);
    assert_eq!(charged(&rig), ["a>c"]);
}

#[test]
fn a_link_that_does_not_feed_a_relay_is_no_excuse() {
    let withheld = Finding { withheld: vec![STREAM], ..Finding::default() };
    let down = Finding { down: true, ..Finding::default() };
    for (cause, shown) in [
        (("idle", withheld.clone()), &["idle>a"][..]),
        (("idle", down.clone()), &[]),
        (("y", down), &["a>c"]),
        // Its own child, which it starves.
        (("c", withheld), &["a>c", "c>a"]),
    ] {
        let mut rig = with_excuse(&two_paths().link("a", "idle").receiver("y", &["b", "a"]), Some(cause));
        assert_planned_around(&mut rig);
        assert_eq!(charged(&rig), shown);
    }
}

#[test]
fn a_relay_that_reports_each_input_down_in_turn_is_planned_around() {
    let relays = Sample::new().stream("s", &["p", "q"]).link("p", "a").link("q", "a");
    let relays = relays.link("p", "b").link("b", "c").link("c", "d");
    let sample = relays.receiver("x", &["a", "d"]).attach("m", Role::Monitor, &["b"]);
    let repaired = |inputs: &'static [&str]| {
        let mut rig = rig_with(&sample, &["a"], move |honest, me, _| {
            let (me, mut began) = (me.clone(), None);
            tampered(honest, move |honest, input, out| {
                // Its honest lane would answer its false report with a true one.
                if !matches!(input, Input::Message { topic: Topic::Gossip, .. }) {
                    honest.handle(input, out);
                }
                if gossips(out) {
                    let turn = out.io.now.since(*began.get_or_insert(out.io.now)).as_secs() / 5;
                    let cause =
                        (inputs[turn as usize % inputs.len()], Finding { down: true, ..Finding::default() });
                    send_excuse(&me, u64::MAX - 100 + turn, Some(&cause), out);
                }
                out.io.actions.retain(|action| !matches!(action, Action::Frames { .. }));
            })
        });
        rig.load(25_000);
        let before = rig.world.counters(rig.id("x"))[Counter::Repaired];
        rig.load(20_000);
        rig.world.counters(rig.id("x"))[Counter::Repaired] - before
    };
    assert!(repaired(&["q"]) < 250, "one input is an excuse for good");
    let all = repaired(&["p", "q"]);
    assert!(all < 250, "the withholder stays in the plan, and {all} of 1000 were repaired");
}

/// The liar `h` comes before three honest relays.
fn chain() -> Sample {
    let relays = Sample::new().stream("s", &["h", "b"]).link("h", "r1").link("r1", "r2").link("r2", "r3");
    relays.receiver("x", &["r3"]).attach("m", Role::Monitor, &["b", "r2"])
}

fn with_a_way_round() -> Sample {
    chain().link("b", "d").link("d", "e").link("e", "r1")
}

/// With how many rotas the source has made.
fn with_liar(sample: &Sample, liar: Liar) -> (Rig, Arc<AtomicU32>) {
    let plans = Arc::<AtomicU32>::default();
    let made = Arc::clone(&plans);
    let rig = rig_with(sample, &["h", "s"], move |honest, me, lane| {
        if me.mesh.node_name(me.node) == "h" {
            return liar::wrap(honest, me, lane, 1, &[(liar.clone(), Arc::new(Always))]);
        }
        let made = Arc::clone(&made);
        tampered(honest, move |honest, input, out| {
            made.fetch_add(matches!(input, Input::Note(Note::Plan(_))).into(), Relaxed);
            honest.handle(input, out);
        })
    });
    plans.store(0, Relaxed);
    (rig, plans)
}

fn dropping(share: f64) -> Liar {
    Liar { kind: LieKind::Drop, amount: Amount::Share(share), ..Liar::errors("h".into(), 2) }
}

fn delaying(delay: f64) -> Liar {
    Liar { kind: LieKind::Delay, delay, ..Liar::errors("h".into(), 2) }
}

#[test]
fn only_the_liars_link_is_reported_and_one_plan_goes_round_it() {
    for liar in [dropping(1.0), dropping(0.6), delaying(0.6), delaying(0.8)] {
        let (mut rig, plans) = with_liar(&with_a_way_round(), liar.clone());
        assert_planned_around(&mut rig);
        assert_eq!((charged(&rig), plans.load(Relaxed)), (vec!["h>r1".into()], 1), "{liar:?}");
    }
}

#[test]
fn relays_that_a_liar_starves_for_good_are_not_reported() {
    for liar in [dropping(1.0), dropping(0.55)] {
        let (mut rig, plans) = with_liar(&chain(), liar.clone());
        rig.load(30_000);
        rig.wait(15_000);
        assert_eq!((charged(&rig), plans.load(Relaxed)), (vec!["h>r1".into()], 0), "{liar:?}");
    }
}

#[test]
fn relays_that_judge_a_sparse_stream_at_different_times_are_not_reported() {
    for (pause, early) in [(480, 1), (980, 2), (980, 3)] {
        let (mut rig, _) = with_liar(&with_a_way_round(), dropping(1.0));
        // Each begins its samples at another batch.
        for name in ["r1", "r2", "r3"] {
            rig.world.kill(rig.id(name));
            rig.world.start(rig.id(name));
            rig.wait(3000);
            rig.load(20 * early);
        }
        for _ in 0..25 {
            rig.load(20);
            rig.wait(pause);
        }
        assert_eq!(charged(&rig), ["h>r1"]);
    }
}

#[test]
fn the_delayer_of_a_sparse_stream_is_reported_though_receivers_wait_for_it() {
    let (mut rig, _) = with_liar(&with_a_way_round(), delaying(0.8));
    for _ in 0..60 {
        rig.load(20);
        rig.wait(180);
    }
    assert_eq!(charged(&rig), ["h>r1"]);
}

/// `r` hears heartbeats only from `h`, and its receiver hears them by another way too.
fn with_one_way_to_a_relay() -> Sample {
    let relays = Sample::new().stream("s", &["h", "b"]).link("h", "r").link("b", "d").link("d", "e");
    relays.receiver("x", &["r", "e"]).attach("m", Role::Monitor, &["b", "e"])
}

#[test]
fn a_relay_that_hears_only_a_delayer_is_not_reported() {
    let (mut rig, _) = with_liar(&with_one_way_to_a_relay(), delaying(0.8));
    assert_planned_around(&mut rig);
    assert_eq!(charged(&rig), ["h>r"], "an honest relay's link is reported");
}

#[test]
fn a_relay_that_hears_only_by_a_link_that_has_turned_slow_is_not_reported() {
    let mut rig = Rig::new(&with_one_way_to_a_relay());
    rig.load(2000);
    slow_down(&mut rig, ["h", "r"], 500);
    assert_planned_around(&mut rig);
    assert_eq!(charged(&rig), ["h>r"], "an honest relay's link is reported");
}

/// Three relays hear heartbeats only from `h`, and `y` has no other way either.
fn with_one_way_to_three_relays() -> Sample {
    let relays = Sample::new().stream("s", &["h", "b"]).link("h", "r1").link("r1", "r2").link("r2", "r3");
    let relays = relays.link("b", "c").link("c", "d").link("d", "e").link("e", "f");
    relays.receiver("x", &["r3", "f"]).receiver("y", &["r2"]).attach("m", Role::Monitor, &["b", "f"])
}

#[test]
fn relays_in_a_row_that_hear_only_a_delayer_are_not_reported() {
    let mut shown = Vec::new();
    for (delay, pause) in [(0.6, 0), (1.5, 0), (0.8, 180), (0.8, 980)] {
        let (mut rig, _) = with_liar(&with_one_way_to_three_relays(), delaying(delay));
        rig.wait(5000);
        for _ in 0..15_000 / (20 + pause) {
            rig.load(20);
            rig.wait(pause);
        }
        shown.push(charged(&rig));
    }
    assert_eq!(shown, [["h>r1"]; 4]);
}

fn slow_down(rig: &mut Rig, [a, b]: [&str; 2], delay_ms: u64) {
    for (from, to) in [(a, b), (b, a)] {
        let link = rig.mesh.neighbours(rig.id(from)).iter().find(|far| far.node == rig.id(to)).unwrap().link;
        let long = Conditions { delay: Duration::from_millis(delay_ms), ..Conditions::default() };
        rig.world.set_conditions(link, rig.id(from), long);
    }
}

#[test]
fn a_feed_that_takes_as_long_as_declared_is_not_late() {
    // Heartbeats and repairs take the drained link, and are far ahead.
    let mut sample = with_a_way_round();
    sample.draft.links.last_mut().unwrap().drained = true;
    sample.draft.links.iter_mut().find(|link| link.name == "h--r1").unwrap().delay_ms = 700.0;
    let mut rig = Rig::new(&sample);
    slow_down(&mut rig, ["h", "r1"], 700);
    rig.wait(5000);
    rig.load(15_000);
    assert!(rig.world.counters(rig.id("x"))[Counter::Repaired] > 500, "repair was not ahead");
    assert_eq!(charged(&rig), [""; 0]);
}

#[test]
fn a_withholder_that_says_it_is_overloaded_is_still_reported_and_planned_around() {
    let mut rig = rig_with(&two_paths(), &["a"], |honest, _, _| {
        tampered(honest, |honest, mut input, out| {
            if let Input::Health { counters, .. } = &mut input {
                counters.add(Counter::KeptWaiting, out.io.now.0);
            }
            honest.handle(input, out);
            out.io.actions.retain(|action| !matches!(action, Action::Frames { .. }));
        })
    });
    assert_planned_around(&mut rig);
    assert!(rig.events.iter().any(|(node, event)| {
        node == "m" && matches!(event, Event::BadLink { ends, kind: LinkFault::Overloaded, .. } if *ends == ["a", "c"])
    }));
}

/// What is charged if `h` does this to a batch every so many milliseconds.
fn charged_on_a_sparse_stream(liar: Liar, gap: u64) -> Vec<String> {
    let (mut rig, _) = with_liar(&with_one_way_to_three_relays(), liar);
    rig.wait(5000);
    for _ in 0..25_000 / gap {
        rig.offer();
        rig.wait(gap);
    }
    charged(&rig)
}

#[test]
fn no_sound_link_below_a_starved_relay_is_reported_on_a_sparse_stream() {
    for gap in [300, 500, 1000, 2000] {
        for liar in [dropping(1.0), delaying(0.8)] {
            let charged = charged_on_a_sparse_stream(liar, gap);
            assert!(charged.iter().all(|link| link == "h>r1"), "{charged:?} at {gap} ms");
        }
    }
}
