//! What a monitor says of a node stays true when the node misses batches, hangs or goes back in time.

use std::{collections::BTreeSet, sync::Arc};

use rankcast_lab::{liar, scenario::Liar};
use rankcast_protocol::{
    Input, Machine, Output, machine,
    status::{NodeStatus, State},
};
use rankcast_sim::{Conditions, WALL_START};
use rankcast_topology::{Role, Sample};
use rankcast_wire::{
    Identity, Lane, Time,
    disk::{Op, Request},
    encode,
};

use crate::rig::{Always, Rig, two_paths};

fn status_of_x(rig: &mut Rig) -> NodeStatus {
    rig.status("m").nodes.into_iter().find(|node| node.name == "x").unwrap()
}

#[test]
fn missed_batches_show_for_an_hour_whatever_restarts() {
    let mut rig =
        Rig::new(&Sample::new().stream("s", &["a"]).receiver("x", &["a"]).attach("m", Role::Monitor, &["a"]));
    let gap =
        |rig: &mut Rig| Some(status_of_x(rig)).map(|x| (x.streams["s"].state, x.missed, x.gap)).unwrap();
    rig.wait(2000);
    assert_eq!(gap(&mut rig), (State::Live, 0, false));
    rig.world.kill(rig.id("x"));
    rig.load(1000);
    rig.wait(50_000);
    rig.start("x");
    rig.wait(10_000);
    assert_eq!(gap(&mut rig), (State::Live, 50, true));
    for (minutes, shown) in [(1, true), (60, false)] {
        ["x", "m"].iter().for_each(|name| rig.world.kill(rig.id(name)));
        rig.world.start(rig.id("m"));
        rig.wait(minutes * 60_000);
        rig.world.start(rig.id("x"));
        rig.wait(10_000);
        assert_eq!(gap(&mut rig), (State::Live, 50, shown));
    }
}

#[test]
fn a_receiver_shows_a_gap_once_its_subscriber_has_passed_what_a_restart_of_the_log_gave_up() {
    let mut sample =
        Sample::new().stream("s", &["a"]).receiver("x", &["a"]).attach("m", Role::Monitor, &["a"]);
    let mut rig = Rig::new(&sample);
    rig.world.kill(rig.id("x"));
    rig.load(1200);
    for name in ["s-k1", "s-k2", "s-k3", "a"] {
        rig.world.kill(rig.id(name));
        *rig.world.disk(rig.id(name)) = Default::default();
        rig.world.start(rig.id(name));
    }
    sample.draft.streams[0].era = 1;
    rig.change(&sample, "operator");
    rig.wait(10_000);
    rig.start("x");
    rig.wait(10_000);
    assert_eq!(rig.delivered[&rig.id("x")], []);
    assert!(status_of_x(&mut rig).loss().is_some_and(|loss| loss.contains("a restart of the log")));
}

#[test]
fn an_alarm_that_is_raised_while_cut_off_reaches_the_monitor_afterwards() {
    let mut rig = Rig::new(&two_paths());
    for blocked in [true, false] {
        for (from, to) in [("x", "c"), ("c", "x"), ("x", "e"), ("e", "x")] {
            rig.set(from, to, Conditions { blocked, ..Conditions::default() });
        }
        rig.wait(30_000);
    }
    assert_eq!(status_of_x(&mut rig).alarms, ["not_connected"]);
    rig.wait(600_000);
    assert_eq!(status_of_x(&mut rig).alarms, [""; 0]);
}

/// Two copies of a lane. The second is a snapshot: it stops at `taken`, and runs instead from `restored`.
struct Restored {
    copies: [Box<dyn Machine>; 2],
    taken: u64,
    restored: u64,
    began: Option<Time>,
    seconds: u64,
}

impl Machine for Restored {
    fn handle(&mut self, input: Input, out: &mut Output) {
        self.seconds = out.io.now.since(*self.began.get_or_insert(out.io.now)).as_secs();
        if self.seconds < self.taken {
            let mut unseen = Output::new(out.io.lane);
            (unseen.io.now, unseen.io.wall) = (out.io.now, out.io.wall);
            self.copies[1].handle(input.clone(), &mut unseen);
        }
        self.copies[usize::from(self.seconds >= self.restored)].handle(input, out);
    }

    fn deadline(&self) -> Option<Time> {
        self.copies[usize::from(self.seconds >= self.restored)].deadline()
    }
}

#[test]
fn a_node_that_is_restored_from_a_memory_snapshot_is_heard() {
    let factory = |me: &Identity, lane| -> Box<dyn Machine> {
        if me.mesh.node_name(me.node) != "x" || lane != Lane::Mesh {
            return machine(me, lane);
        }
        let copies = [(); 2].map(|()| machine(me, lane));
        Box::new(Restored { copies, taken: 3, restored: 60, began: None, seconds: 0 })
    };
    let mut rig = Rig::with(&two_paths(), Box::new(factory));
    rig.wait(75_000);
    assert!(!status_of_x(&mut rig).unheard);
}

/// A lane whose thread hangs once it is given frames.
struct Hanging(Option<Box<dyn Machine>>);

impl Machine for Hanging {
    fn handle(&mut self, input: Input, out: &mut Output) {
        self.0.take_if(|_| matches!(input, Input::Frames { .. }));
        self.0.iter_mut().for_each(|lane| lane.handle(input.clone(), out));
    }

    fn deadline(&self) -> Option<Time> {
        self.0.as_ref()?.deadline()
    }
}

#[test]
fn a_stream_whose_thread_hangs_is_not_live() {
    let factory = |me: &Identity, lane| -> Box<dyn Machine> {
        let hangs = me.mesh.node_name(me.node) == "x" && matches!(lane, Lane::Stream(_));
        if hangs { Box::new(Hanging(Some(machine(me, lane)))) } else { machine(me, lane) }
    };
    let mut rig = Rig::with(&two_paths(), Box::new(factory));
    rig.wait(20_000);
    let idle = rig.status("m").nodes.into_iter().flat_map(|node| node.streams.into_values());
    assert_eq!(idle.map(|standing| standing.state).collect::<Vec<_>>(), [State::Live; 5]);
    rig.load(12_000);
    let x = status_of_x(&mut rig);
    assert_eq!((x.unheard, x.streams["s"].state), (false, State::Silent));
}

/// A lane that keeps its proofs to itself.
struct Unproven(Box<dyn Machine>);

impl Machine for Unproven {
    fn handle(&mut self, input: Input, out: &mut Output) {
        self.0.handle(input, out);
        out.notes.retain(|(_, note)| !matches!(note, rankcast_protocol::Note::Proof(_)));
    }

    fn deadline(&self) -> Option<Time> {
        self.0.deadline()
    }
}

#[test]
fn a_named_relay_explains_only_its_own_errors() {
    let relays = Sample::new().stream("s", &["a", "b"]).link("a", "b");
    let sample = relays.receiver("x", &["a"]).receiver("y", &["b"]).attach("m", Role::Monitor, &["a", "b"]);
    let factory = |me: &Identity, lane| -> Box<dyn Machine> {
        match me.mesh.node_name(me.node).as_str() {
            name @ ("a" | "b") => liar::wrap(
                machine(me, lane),
                me,
                lane,
                1,
                &[(Liar::errors(name.into(), 2), Arc::new(Always))],
            ),
            "y" => Box::new(Unproven(machine(me, lane))),
            _ => machine(me, lane),
        }
    };
    let mut rig = Rig::with(&sample, Box::new(factory));
    rig.load(3000);
    // Long after the naming, and after what was sighted before it has lapsed.
    rig.wait(130_000);
    rig.load(3000);
    let status = rig.status("m");
    assert!(status.nodes.iter().any(|node| node.name == "y" && node.counters["corrected"] > 20));
    assert_eq!(status.named.into_iter().map(|named| named.relay).collect::<Vec<_>>(), ["a"]);
    assert_eq!(status.explained, ["x"]);
}

#[test]
fn a_node_that_once_started_with_a_fast_clock_is_heard_with_an_empty_disk() {
    let mut rig = Rig::new(&two_paths());
    let x = rig.id("x");
    rig.world.kill(x);
    // What a start with the clock a day ahead leaves behind.
    let op = Op::Replace { file: "run-number".into(), bytes: encode(&(WALL_START + 86_400_000_000)) };
    rig.world.disk(x).apply(Request { token: 0, op }).result.unwrap();
    rig.world.start(x);
    rig.wait(10_000);
    assert!(!status_of_x(&mut rig).unheard);
    rig.world.kill(x);
    *rig.world.disk(x) = Default::default();
    rig.world.start(x);
    // Relays forget a number after a minute.
    rig.wait(120_000);
    assert!(!status_of_x(&mut rig).unheard, "it stays unheard");
}

#[test]
fn a_relays_link_reports_count_after_it_restarted_with_its_neighbour() {
    let relays = Sample::new().stream("s", &["a"]).link("a", "b").attach("m", Role::Monitor, &["a"]);
    let mut rig = Rig::new(&relays.receiver("x", &["b"]).receiver("y", &["b"]));
    let bad_links = |rig: &mut Rig| -> BTreeSet<String> {
        rig.status("m").bad_links.into_iter().map(|bad| bad.link).collect()
    };
    for _ in 0..2 {
        rig.world.kill(rig.id("x"));
        rig.wait(4000);
        rig.world.start(rig.id("x"));
        rig.wait(3000);
    }
    rig.world.kill(rig.id("x"));
    rig.wait(5000);
    assert_eq!(bad_links(&mut rig), ["b--x".into()].into());
    ["a", "b"].into_iter().for_each(|name| rig.world.kill(rig.id(name)));
    ["a", "b", "x"].into_iter().for_each(|name| rig.world.start(rig.id(name)));
    rig.wait(5000);
    rig.world.kill(rig.id("y"));
    rig.wait(120_000);
    assert_eq!(bad_links(&mut rig), ["b--y".into()].into(), "the monitor's links are out of date");
}
