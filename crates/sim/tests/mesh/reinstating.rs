//! A relay that was named, and has a new key, answers for nothing that the old key did.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
};

use rankcast_lab::scenario::{Amount, Liar, LieKind};
use rankcast_protocol::{Input, Machine, MeshMessage, Note, Output, machine};
use rankcast_topology::{Role, Sample};
use rankcast_wire::{Action, Event, Identity, Lane, LinkFault, Time, Topic, decode};

use crate::{rig::Rig, tamper::lying_under};

/// The relay `liar` is the only uplink of `x` and `y`, which reach the monitor through it.
fn sample(liars_key: &str) -> Sample {
    let relays = Sample::new().stream("s", &["liar"]).link("liar", "a");
    let mut sample =
        relays.receiver("x", &["liar"]).receiver("y", &["liar"]).attach("m", Role::Monitor, &["a"]);
    let liar = sample.draft.nodes.iter_mut().find(|node| node.name == "liar").unwrap();
    liar.key = Sample::key(liars_key).public().to_string();
    sample
}

/// A lane, with a say in what it is given. The filter returns the inputs to hand over instead.
struct Filtered<F>(Box<dyn Machine>, F);

impl<F: FnMut(Input, &mut Output) -> Vec<Input> + Send> Machine for Filtered<F> {
    fn handle(&mut self, input: Input, out: &mut Output) {
        (self.1)(input, out).into_iter().for_each(|input| self.0.handle(input, out));
    }

    fn deadline(&self) -> Option<Time> {
        self.0.deadline()
    }
}

/// A mesh in which whoever holds one of `keys` lies.
fn lying(
    keys: &'static [&str],
    kind: LieKind,
    wrap: impl Fn(&Identity, Lane, Box<dyn Machine>) -> Box<dyn Machine> + Send + Sync + 'static,
) -> Rig {
    let factory = move |me: &Identity, lane| {
        let script = Liar { kind, amount: Amount::Share(1.0), ..Liar::errors("liar".into(), 2) };
        lying_under(keys, script, me, lane).unwrap_or_else(|| wrap(me, lane, machine(me, lane)))
    };
    Rig::with(&sample("liar"), Box::new(factory))
}

fn false_bytes(keys: &'static [&str]) -> Rig {
    lying(keys, LieKind::FalseBytes, |_, _, lane| lane)
}

/// The relays that the monitor names, and the senders on the links that it suspects.
fn blamed(rig: &mut Rig) -> Vec<String> {
    let status = rig.status("m");
    let senders = status.suspected.into_iter().map(|it| it.ends[0].clone());
    Vec::from_iter(BTreeSet::from_iter(status.named.into_iter().map(|named| named.relay).chain(senders)))
}

fn expose(rig: &mut Rig) {
    rig.load(1000);
    assert_eq!(blamed(rig), ["liar"]);
}

/// Gives the liar a new key, by way of the relay `a`.
fn rotate(rig: &mut Rig) {
    rig.world.prepare_key(rig.id("liar"), Sample::key("next"));
    rig.mesh = sample("next").draft.sign(Some(&rig.mesh), &Sample::key("operator")).unwrap();
    rig.apply("a", &rig.mesh.clone());
    rig.events.clear();
}

fn restart(rig: &mut Rig, name: &str) {
    rig.world.kill(rig.id(name));
    rig.world.start(rig.id(name));
}

#[track_caller]
fn assert_reinstated(rig: &mut Rig) {
    rig.load(3000);
    let blames = |event: &&(String, Event)| {
        matches!(
            event.1,
            Event::Named { .. }
                | Event::Suspected { .. }
                | Event::BadLink { kind: LinkFault::FalsePackets, .. }
        )
    };
    assert_eq!(rig.events.iter().find(blames), None);
    let status = rig.status("m");
    assert_eq!((status.version, status.named, status.suspected), (2, Vec::new(), Vec::new()));
    assert!(status.nodes.iter().all(|node| node.unheard || node.version == Some(2)));
    assert!(status.bad_links.iter().all(|bad| bad.kind != LinkFault::FalsePackets));
}

#[test]
fn no_nodes_restart_brings_the_naming_back() {
    for kind in [LieKind::FalseBytes, LieKind::Error] {
        let mut rig = lying(&["liar"], kind, |_, _, lane| lane);
        expose(&mut rig);
        rotate(&mut rig);
        for node in ["m", "x", "a", "liar", "m"] {
            rig.load(2000);
            restart(&mut rig, node);
        }
        assert_reinstated(&mut rig);
    }
}

#[test]
fn nor_do_witnesses_that_died_before_the_rotation() {
    let mut rig = false_bytes(&["liar"]);
    expose(&mut rig);
    ["x", "y"].into_iter().for_each(|witness| rig.world.kill(rig.id(witness)));
    rotate(&mut rig);
    rig.load(2000);
    restart(&mut rig, "m");
    assert_reinstated(&mut rig);
}

#[test]
fn nor_a_monitor_that_missed_the_rotation() {
    let mut rig = false_bytes(&["liar"]);
    expose(&mut rig);
    ["x", "y", "m"].into_iter().for_each(|node| rig.world.kill(rig.id(node)));
    rotate(&mut rig);
    rig.load(2000);
    rig.world.start(rig.id("m"));
    assert_reinstated(&mut rig);
}

#[test]
fn nor_audits_that_were_waiting() {
    let mut rig = lying(&["liar"], LieKind::FalseBytes, |_, lane, machine| {
        let mut last = None;
        let audit_late = move |input: Input, _: &mut Output| match &input {
            Input::Note(Note::Audit(_)) if lane == Lane::Audit => {
                last.get_or_insert_with(|| input.clone());
                vec![input]
            }
            Input::Link { up: true, .. } | Input::Topology(_) => {
                [input].into_iter().chain(last.clone()).collect()
            }
            _ => vec![input],
        };
        Box::new(Filtered(machine, audit_late))
    });
    expose(&mut rig);
    rotate(&mut rig);
    assert_reinstated(&mut rig);
}

/// Has the relay `a` play all that it ever heard of reports and proofs to each link that comes up.
fn replaying(kind: LieKind) -> Rig {
    let heard = Arc::new(Mutex::new(Vec::new()));
    lying(&["liar"], kind, move |me, lane, machine| {
        if (lane, &*me.mesh.node_name(me.node)) != (Lane::Mesh, "a") {
            return machine;
        }
        let heard = Arc::clone(&heard);
        let replay = move |input: Input, out: &mut Output| {
            let mut heard = heard.lock().unwrap();
            match &input {
                Input::Message { bytes, .. } => {
                    if let Some(MeshMessage::Report(_) | MeshMessage::Proof { .. }) = decode(bytes) {
                        heard.push(bytes.clone());
                    }
                }
                &Input::Link { link, up: true } => {
                    let send = |bytes| Action::message(link, lane, Topic::Gossip, bytes);
                    out.io.actions.extend(heard.iter().cloned().map(send));
                }
                _ => {}
            }
            vec![input]
        };
        Box::new(Filtered(machine, replay))
    })
}

#[test]
fn nor_reports_and_proofs_that_a_relay_replays() {
    for kind in [LieKind::FalseBytes, LieKind::Error] {
        let mut rig = replaying(kind);
        expose(&mut rig);
        ["x", "y"].into_iter().for_each(|witness| rig.world.kill(rig.id(witness)));
        rotate(&mut rig);
        rig.load(2000);
        restart(&mut rig, "m");
        assert_reinstated(&mut rig);
    }
}

#[test]
fn errors_no_longer_enter_on_its_links() {
    let mut rig = lying(&["liar"], LieKind::Error, |_, _, lane| lane);
    expose(&mut rig);
    rig.wait(10_000);
    assert_eq!(rig.status("m").entry_links, ["liar--x", "liar--y"]);
    rotate(&mut rig);
    // Until it has heard of its new key, it would lie again.
    rig.wait(1000);
    assert_reinstated(&mut rig);
    assert_eq!(rig.status("m").entry_links, [""; 0]);
}

#[test]
fn a_new_key_that_lies_is_blamed_again() {
    let mut rig = false_bytes(&["liar", "next"]);
    expose(&mut rig);
    rotate(&mut rig);
    rig.load(2000);
    expose(&mut rig);
    assert!(rig.events.iter().any(|(node, event)| node == "m" && matches!(event, Event::Suspected { .. })));
}

#[test]
fn another_change_of_topology_reinstates_nobody() {
    let mut rig = false_bytes(&["liar"]);
    expose(&mut rig);
    rig.events.clear();
    rig.change(&sample("liar"), "operator");
    rig.wait(2000);
    assert!(!rig.events.iter().any(|(_, event)| matches!(event, Event::BadLink { .. })));
    restart(&mut rig, "m");
    rig.wait(2000);
    assert_eq!(blamed(&mut rig), ["liar"]);
}
