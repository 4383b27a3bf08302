//! What monitors learn in spite of lost messages, restarts, and relays that hold words back.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
};

use rankcast_protocol::{Input, MeshMessage};
use rankcast_sim::Conditions;
use rankcast_topology::{LinkId, Role, Sample, draft::Capacity};
use rankcast_wire::{Action, Event, Identity, LinkFault, Time, Topic, decode, disk};

use crate::{
    rig::{Rig, two_paths},
    tamper::*,
};

fn one_relay() -> Sample {
    Sample::new().stream("s", &["a"]).receiver("x", &["a"]).attach("m", Role::Monitor, &["a"])
}

#[test]
fn a_monitor_that_missed_a_version_learns_of_a_new_relays_dead_link() {
    let mut sample = two_paths();
    // As large as the whole grid's topology, so that reports overtake it.
    sample.draft.nodes[0].site = Some("x".repeat(200_000));
    let mut rig = Rig::new(&sample);
    rig.world.kill(rig.id("m"));
    rig.mesh = sample.link("d", "new").receiver("y", &["new"]).after(&rig.mesh);
    rig.apply("b", &rig.mesh.clone());
    ["new", "y"].into_iter().for_each(|name| rig.start(name));
    rig.wait(5000);
    rig.world.kill(rig.id("y"));
    rig.wait(10_000);
    rig.world.start(rig.id("m"));
    rig.wait(120_000);
    assert_eq!(rig.status("m").version, 2);
    assert_eq!(bad_links(&mut rig), ["new--y"], "the dead link is not shown");
}

#[test]
fn a_link_report_that_was_shed_comes_again() {
    // The monitor loses the report that clears the link, as a full mailbox would.
    let to_shed = Arc::new(AtomicU32::new(0));
    let left = Arc::clone(&to_shed);
    let mut rig = rig_with(&one_relay(), &["m"], move |honest, _, _| {
        let left = Arc::clone(&left);
        tampered(honest, move |honest, input, out| {
            let is_report = matches!(&input, Input::Message { bytes, .. }
                if matches!(decode(bytes), Some(MeshMessage::Report(_))));
            if !(is_report && left.swap(0, Ordering::Relaxed) > 0) {
                honest.handle(input, out);
            }
        })
    });
    rig.world.kill(rig.id("x"));
    rig.wait(10_000);
    assert_eq!(bad_links(&mut rig), ["a--x"]);
    to_shed.store(1, Ordering::Relaxed);
    rig.world.start(rig.id("x"));
    rig.wait(120_000);
    assert_eq!(to_shed.load(Ordering::Relaxed), 0);
    assert_eq!(bad_links(&mut rig), [""; 0], "a sound link is shown as bad");
}

#[test]
fn a_sole_uplink_cannot_show_a_nodes_past_as_its_present() {
    let mut rig = rig_with(&one_relay(), &["a"], |honest, me, _| {
        let (me, mut held, mut words) = (me.clone(), VecDeque::new(), 0);
        let x = me.mesh.node_named("x").unwrap();
        // For each word of the source's, it passes on a third of one of the receiver's.
        tampered(honest, move |honest, input, out| {
            let speaker = match &input {
                Input::Message { bytes, .. } => match decode(bytes) {
                    Some(MeshMessage::Progress { progress, .. }) => Some(progress.peek().unwrap().node),
                    _ => None,
                },
                _ => None,
            };
            if speaker == Some(x) {
                return held.push_back(input);
            }
            honest.handle(input, out);
            if speaker == me.mesh.node_named("s") {
                words += 1;
                if let Some(old) = held.pop_front_if(|_| words % 3 == 0) {
                    honest.handle(old, out);
                }
            }
        })
    });
    rig.wait(60_000);
    rig.world.kill(rig.id("x"));
    rig.wait(30_000);
    assert!(unheard(&mut rig).contains(&"x".into()), "a dead node is shown as heard");
}

/// Starts a node with an empty disk, and its wall clock so many seconds ahead.
fn restart_with_clock(rig: &mut Rig, name: &str, clock: &AtomicU32, ahead: u32) {
    rig.world.kill(rig.id(name));
    *rig.world.disk(rig.id(name)) = Default::default();
    clock.store(ahead, Ordering::Relaxed);
    rig.world.start(rig.id(name));
}

#[test]
fn nobody_is_unheard_for_long_after_a_run_with_a_fast_clock() {
    for names in [&["x"], &["a"], &["m"]] {
        let clock = Arc::new(AtomicU32::new(0));
        let shared = Arc::clone(&clock);
        let mut rig = rig_with(&one_relay(), names, move |honest, _, _| {
            let ahead = u64::from(shared.load(Ordering::Relaxed)) * 1_000_000;
            tampered(honest, move |honest, input, out| {
                out.io.wall += ahead;
                honest.handle(input, out);
                out.io.wall -= ahead;
            })
        });
        for ahead in [86_400, 0] {
            restart_with_clock(&mut rig, names[0], &clock, ahead);
            for _ in 0..3 {
                rig.wait(10_000);
                assert_eq!(unheard(&mut rig), [""; 0], "{names:?}, {ahead} s ahead");
            }
        }
    }
}

fn is_progress_of_another(bytes: &bytes::Bytes, me: &Identity) -> bool {
    matches!(decode(bytes), Some(MeshMessage::Progress { progress, .. }) if progress.peek().unwrap().node != me.node)
}

fn a_trunk() -> Rig {
    let relays = Sample::new().stream("s", &["a"]).link("a", "b");
    Rig::new(&relays.receiver("x", &["b"]).attach("m", Role::Monitor, &["a"]))
}

/// A trunk that has faded, so that the feed leaves no room for calls. Words come the other way.
fn a_faded_trunk() -> Rig {
    let mut rig = a_trunk();
    rig.load(3000);
    rig.set("a", "b", Conditions { capacity: Some(128_000), ..Conditions::default() });
    rig
}

#[test]
fn nodes_behind_a_faded_trunk_are_heard_for_as_long_as_they_run() {
    let mut rig = a_faded_trunk();
    rig.load(30_000);
    assert_eq!(unheard(&mut rig), [""; 0]);
    rig.world.kill(rig.id("x"));
    rig.load(8100);
    assert_eq!(unheard(&mut rig), ["x"]);
}

#[test]
fn nodes_behind_a_faded_trunk_are_heard_by_a_monitor_that_starts_meanwhile() {
    let mut rig = a_faded_trunk();
    rig.world.kill(rig.id("m"));
    rig.load(5000);
    rig.world.start(rig.id("m"));
    rig.load(25_000);
    assert_eq!(unheard(&mut rig), [""; 0], "running nodes are unheard");
}

#[test]
fn copies_by_a_detour_do_not_crowd_out_the_words_on_a_narrow_link() {
    // The monitor's one link has room for each word once.
    let relays = Sample::new().stream("s", &["a"]).link("a", "b").link("b", "h");
    let relays = relays.link("a", "c").link("c", "d").link("d", "h").attach("m", Role::Monitor, &["h"]);
    let mut sample = (0..60).fold(relays, |sample, at| sample.receiver(&format!("x{at}"), &["a"]));
    let narrow = sample.draft.links.iter_mut().find(|link| link.name == "h--m").unwrap();
    narrow.capacity_mbit = Some(Capacity::Both(0.075));
    let mut rig = Rig::new(&sample);
    rig.set("h", "m", Conditions { capacity: Some(75_000), ..Conditions::default() });
    rig.wait(90_000);
    assert_eq!(unheard(&mut rig), [""; 0]);
}

fn raised(rig: &Rig, name: &str, alarm: &str) -> bool {
    let mut own = rig.events.iter().filter(|(node, _)| node == name);
    own.any(|(_, event)| matches!(event, Event::Alarm { kind, .. } if kind == alarm))
}

#[test]
fn a_receiver_is_called_unserved_when_it_is_cut_off_and_not_when_a_key_changes() {
    let mut sample = one_relay();
    let mut rig = Rig::new(&sample);
    for name in ["x", "a", "s"] {
        let key = Sample::key(&format!("next-{name}"));
        sample.draft.nodes.iter_mut().find(|node| node.name == name).unwrap().key = key.public().to_string();
        rig.world.prepare_key(rig.id(name), key);
        rig.change(&sample, "operator");
        rig.wait(8000);
        assert!(!raised(&rig, "s", "unserved"), "after a new key for {name}");
    }
    rig.world.kill(rig.id("x"));
    while !bad_links(&mut rig).contains(&"a--x".into()) {
        assert!(rig.world.now() < Time(60_000_000), "the cut was not noticed");
        rig.load(100);
    }
    rig.load(3500);
    assert!(raised(&rig, "s", "unserved"));
}

/// These relays drop the progress of others.
fn dropping_progress(sample: &Sample, liars: &'static [&str]) -> Rig {
    rig_with(sample, liars, |honest, me, _| {
        let me = me.clone();
        tampered(honest, move |honest, input, out| {
            honest.handle(input, out);
            let hidden = |action: &Action| matches!(action, Action::Message { bytes, .. } if is_progress_of_another(bytes, &me));
            out.io.actions.retain(|action| !hidden(action));
        })
    })
}

/// Who is unheard, a minute after they began.
fn hidden_by(sample: &Sample, liars: &'static [&str]) -> Vec<String> {
    let mut rig = dropping_progress(sample, liars);
    rig.wait(60_000);
    unheard(&mut rig)
}

#[test]
fn a_relay_that_drops_progress_hides_nobody_who_has_a_longer_path() {
    // From `a`, the monitor is two hops away by `h`, and three by `b` and `c`.
    let relays = Sample::new().stream("s", &["a"]).link("a", "h").link("a", "b").link("b", "c");
    let sample = relays.receiver("x", &["a"]).attach("m", Role::Monitor, &["c", "h"]);
    assert_eq!(hidden_by(&sample, &["h"]), [""; 0], "running nodes are unheard");
}

#[test]
fn two_relays_that_drop_progress_hide_nobody_who_has_a_third_path() {
    let relays =
        Sample::new().stream("s", &["a"]).link("a", "h1").link("a", "h2").link("a", "b").link("b", "c");
    let sample = relays.receiver("x", &["a"]).attach("m", Role::Monitor, &["c", "h1", "h2"]);
    assert_eq!(hidden_by(&sample, &["h1"]), [""; 0]);
    assert_eq!(hidden_by(&sample, &["h1", "h2"]), [""; 0], "running nodes are unheard");
}

#[test]
fn three_relays_that_drop_progress_hide_nobody_who_has_a_fourth_path() {
    let relays = Sample::new().stream("s", &["a"]).link("a", "b").link("b", "c");
    let relays = relays.link("a", "h1").link("a", "h2").link("a", "h3");
    let sample = relays.receiver("x", &["a"]).attach("m", Role::Monitor, &["c", "h1", "h2", "h3"]);
    assert_eq!(hidden_by(&sample, &["h1", "h2"]), [""; 0]);
    assert_eq!(hidden_by(&sample, &["h1", "h2", "h3"]), [""; 0], "running nodes are unheard");
}

#[test]
fn a_relay_on_the_shortest_way_hides_nobody_by_getting_to_the_detour_first() {
    // The detour from `a` reaches `c` in three hops, and `h` reaches it in two.
    let relays = Sample::new().stream("s", &["a"]).link("a", "h").link("h", "c");
    let relays = relays.link("a", "b1").link("b1", "b2").link("b2", "c");
    let sample = relays.receiver("x", &["a"]).attach("m", Role::Monitor, &["c", "h"]);
    assert_eq!(hidden_by(&sample, &["h"]), [""; 0]);
    let mut rig = rig_with(&sample, &["h"], |honest, me, _| {
        let me = me.clone();
        let to_c = me.mesh.neighbours(me.node).iter().find(|far| me.mesh.node_name(far.node) == "c");
        let to_c = to_c.unwrap().link;
        // It passes nobody's word on, but as a copy whose detour ends at `c`.
        tampered(honest, move |honest, input, out| match &input {
            Input::Message { topic: Topic::Gossip, bytes, .. } if is_progress_of_another(bytes, &me) => {
                let word: MeshMessage = decode(bytes).unwrap();
                out.io.send(to_c, Topic::Gossip, &(word, Vec::<LinkId>::new()));
            }
            _ => honest.handle(input, out),
        })
    });
    rig.wait(120_000);
    assert_eq!(unheard(&mut rig), [""; 0], "its copy shuts out the true one");
}

#[test]
fn relays_on_all_ways_but_one_hide_nobody_for_long_and_never_again() {
    const LIARS: [&str; 6] = ["h1", "h2", "h3", "h4", "h5", "h6"];
    // Every way shares `a`, `e` and `z`, and `y` has a second uplink.
    let relays = Sample::new().stream("s", &["a"]).link("a", "e").link("a2", "e");
    let relays = relays.link("e", "b").link("b", "c").link("c", "z");
    let relays = LIARS.iter().fold(relays, |relays, liar| relays.link("e", liar).link(liar, "z"));
    let sample = relays.receiver("x", &["a"]).receiver("y", &["a", "a2"]).attach("m", Role::Monitor, &["z"]);
    let mut rig = dropping_progress(&sample, &LIARS);
    // It is unheard after 8 s, and each way gets as long.
    rig.wait(80_000);
    for second in 0..60 {
        assert_eq!(unheard(&mut rig), [""; 0], "after {second} s more");
        rig.wait(1000);
    }
}

#[test]
fn an_alarm_reaches_a_monitor_that_was_away_until_its_node_had_restarted() {
    let mut rig = a_trunk();
    rig.load(1000);
    ["m", "s-k1"].into_iter().for_each(|name| rig.world.kill(rig.id(name)));
    *rig.world.disk(rig.id("s-k1")) = Default::default();
    rig.world.start(rig.id("s-k1"));
    rig.wait(20_000);
    assert!(raised(&rig, "s-k1", "disk_refilled"));
    rig.world.kill(rig.id("s-k1"));
    ["m", "s-k1"].into_iter().for_each(|name| rig.world.start(rig.id(name)));
    rig.wait(30_000);
    assert_eq!(unheard(&mut rig), [""; 0]);
    assert_eq!(alarms(&mut rig, "s-k1"), ["disk_refilled"], "the alarm is lost");
}

fn restart(rig: &mut Rig, name: &str) {
    rig.world.kill(rig.id(name));
    rig.world.start(rig.id(name));
}

#[test]
fn alarms_stay_on_show_for_as_long_as_a_receiver_is_cut_off() {
    let mut rig = Rig::new(&one_relay());
    for (blocked, time) in [(true, 700_000), (false, 10_000)] {
        for (from, to) in [("a", "x"), ("x", "a")] {
            rig.set(from, to, Conditions { blocked, ..Conditions::default() });
        }
        rig.wait(time);
    }
    assert_eq!([alarms(&mut rig, "s"), alarms(&mut rig, "x")], [["unserved"], ["not_connected"]]);
}

#[test]
fn log_diverged_stays_on_show_for_as_long_as_the_log_is_lost() {
    let mut rig = Rig::new(&one_relay());
    rig.load(3000);
    for keeper in rig.mesh.streams.values().next().unwrap().keepers.clone() {
        rig.world.kill(keeper);
        *rig.world.disk(keeper) = Default::default();
        rig.world.start(keeper);
    }
    rig.wait(30_000);
    assert!(alarms(&mut rig, "s").contains(&"log_diverged".into()));
    rig.wait(620_000);
    assert!(alarms(&mut rig, "s").contains(&"log_diverged".into()), "it is raised only once");
}

#[test]
fn disk_alarms_stay_on_show_until_a_damaged_file_is_gone_and_a_full_disk_has_room() {
    let mut rig = Rig::new(&one_relay());
    let on_disk = |rig: &mut Rig, op| rig.world.disk(rig.id("x")).apply(disk::Request { token: 0, op });
    on_disk(&mut rig, disk::Op::Replace { file: "missed".into(), bytes: vec![0xff].into() });
    rig.world.disk(rig.id("a")).capacity = Some(0);
    ["a", "x"].into_iter().for_each(|name| restart(&mut rig, name));
    rig.wait(700_000);
    assert_eq!([alarms(&mut rig, "a"), alarms(&mut rig, "x")], [["disk"], ["disk"]]);
    on_disk(&mut rig, disk::Op::Remove { file: "missed".into() });
    rig.world.disk(rig.id("a")).capacity = None;
    rig.wait(620_000);
    assert_eq!([alarms(&mut rig, "a"), alarms(&mut rig, "x")], [[""; 0]; 2]);
}

#[test]
fn an_alarm_that_is_raised_behind_a_cut_trunk_reaches_the_monitor_afterwards() {
    let mut rig = a_trunk();
    for blocked in [true, false] {
        for (from, to) in [("a", "b"), ("b", "a")] {
            rig.set(from, to, Conditions { blocked, ..Conditions::default() });
        }
        rig.wait(30_000);
    }
    assert!(raised(&rig, "x", "not_connected"));
    assert_eq!(alarms(&mut rig, "x"), ["not_connected"], "the alarm never arrives");
}

#[test]
fn an_alarm_outlasts_restarts_behind_a_cut_trunk_and_is_logged_once() {
    let mut rig = a_trunk();
    let cut = |rig: &mut Rig, blocked| {
        for (from, to) in [("a", "b"), ("b", "a")] {
            rig.set(from, to, Conditions { blocked, ..Conditions::default() });
        }
    };
    cut(&mut rig, true);
    rig.wait(30_000);
    // These runs are too short to raise it again.
    for _ in 0..2 {
        restart(&mut rig, "x");
        rig.wait(500);
    }
    cut(&mut rig, false);
    for _ in 0..3 {
        rig.wait(20_000);
        restart(&mut rig, "x");
    }
    let told = rig.events.iter().filter(|(_, event)| match event {
        Event::Reported { by, what } => by == "x" && format!("{what:?}").contains("not_connected"),
        _ => false,
    });
    assert_eq!(told.count(), 1);
}

#[test]
fn an_alarm_reaches_a_monitor_that_was_away_for_a_quarter_of_an_hour() {
    let mut rig = a_trunk();
    rig.load(1000);
    ["m", "s-k1"].into_iter().for_each(|name| rig.world.kill(rig.id(name)));
    *rig.world.disk(rig.id("s-k1")) = Default::default();
    rig.world.start(rig.id("s-k1"));
    rig.wait(900_000);
    rig.world.start(rig.id("m"));
    rig.wait(30_000);
    assert!(raised(&rig, "s-k1", "disk_refilled") && unheard(&mut rig).is_empty());
    let logged =
        |(node, event): &(String, Event)| node == "m" && format!("{event:?}").contains("disk_refilled");
    assert!(rig.events.iter().any(logged), "the alarm never arrives");
    rig.wait(600_000);
    assert_eq!(alarms(&mut rig, "s-k1"), [""; 0], "the alarm never ends");
}

#[test]
fn an_alarm_that_no_monitor_has_heard_outlasts_ten_minutes_and_its_nodes_restart() {
    let mut rig = Rig::new(&one_relay());
    rig.load(1000);
    ["m", "s-k1"].into_iter().for_each(|name| rig.world.kill(rig.id(name)));
    *rig.world.disk(rig.id("s-k1")) = Default::default();
    rig.world.start(rig.id("s-k1"));
    rig.wait(660_000);
    assert!(raised(&rig, "s-k1", "disk_refilled"));
    restart(&mut rig, "s-k1");
    rig.world.start(rig.id("m"));
    rig.wait(30_000);
    assert_eq!(unheard(&mut rig), [""; 0]);
    assert_eq!(alarms(&mut rig, "s-k1"), ["disk_refilled"]);
}

#[test]
fn a_keepers_alarm_outlasts_a_monitors_restart() {
    let mut rig = a_trunk();
    rig.load(1000);
    ["m", "s-k1"].into_iter().for_each(|name| rig.world.kill(rig.id(name)));
    *rig.world.disk(rig.id("s-k1")) = Default::default();
    rig.world.start(rig.id("s-k1"));
    rig.load(15_000);
    rig.world.start(rig.id("m"));
    rig.wait(30_000);
    assert!(raised(&rig, "s-k1", "disk_refilled"));
    assert_eq!(alarms(&mut rig, "s-k1"), ["disk_refilled"], "the alarm never arrives");
}

#[test]
fn a_link_that_loses_much_and_damages_a_little_is_reported_for_both() {
    let shown = |corruption| {
        let mut rig = Rig::new(&one_relay());
        rig.set("a", "x", Conditions { loss: 0.2, corruption, ..Conditions::default() });
        rig.load(10_000);
        Vec::from_iter(rig.status("m").bad_links.into_iter().map(|bad| bad.kind))
    };
    assert_eq!(shown(0.0), [LinkFault::Lossy]);
    let both = shown(0.01);
    assert!(both.contains(&LinkFault::Corrupting), "{both:?}");
    assert!(both.contains(&LinkFault::Lossy), "damage hides a link's loss");
}

#[test]
fn a_monitor_that_restarts_logs_no_alarm_again_and_still_shows_it() {
    let mut rig = Rig::new(&one_relay());
    rig.load(1000);
    rig.world.kill(rig.id("s-k1"));
    *rig.world.disk(rig.id("s-k1")) = Default::default();
    rig.world.start(rig.id("s-k1"));
    rig.load(15_000);
    let logged = |rig: &Rig| {
        let reported = |event: &Event| matches!(event, Event::Reported { what, .. } if matches!(**what, Event::Alarm { .. }));
        rig.events.iter().filter(|(node, event)| node == "m" && reported(event)).count()
    };
    let before = logged(&rig);
    restart(&mut rig, "m");
    rig.wait(30_000);
    assert!(before > 0 && logged(&rig) == before, "{before}, and then {}", logged(&rig));
    assert_eq!(alarms(&mut rig, "s-k1"), ["disk_refilled"]);
}
