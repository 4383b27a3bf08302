//! A conviction lasts as long as its key, whatever becomes of the relay's name or of the operators.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use rankcast_evidence::ProofFile;
use rankcast_lab::scenario::{Liar, LieKind};
use rankcast_protocol::{Input, MeshMessage, Note, machine};
use rankcast_sim::Conditions;
use rankcast_topology::{Format, Role, Sample};
use rankcast_wire::{Counter, Event, Identity, Lane, Topic, encode};

use crate::{rig::Rig, tamper::*};

/// The shortest way is through a relay with this name and key, if any. There is another through `b` and `c`.
fn sample(relay: Option<(&str, &str)>) -> Sample {
    let mut sample = Sample::new().stream("s", &["a"]).link("a", "b").link("b", "c").link("c", "e");
    sample = sample.receiver("x", &["e"]).attach("m", Role::Monitor, &["a", "e"]);
    let Some((name, key)) = relay else { return sample };
    sample = sample.link("a", name).link(name, "e");
    let node = sample.draft.nodes.last_mut().unwrap();
    (node.key, node.address) = (Sample::key(key).public().to_string(), Some(address(name)));
    sample
}

fn address(name: &str) -> std::net::SocketAddr {
    ([127, 0, 9, name.len() as u8], 7000).into()
}

/// A mesh in which whoever holds the key `liar` lies.
fn with_liar(sample: &Sample) -> Rig {
    let factory = |me: &Identity, lane| {
        lying_under(&["liar"], Liar::errors(me.mesh.node_name(me.node), 2), me, lane)
            .unwrap_or_else(|| machine(me, lane))
    };
    Rig::with(sample, Box::new(factory))
}

/// Whether the monitor names a liar within 5 s of the 20th batch that it got, at the end of so many links of 150 ms.
fn is_named_in_time(hops: usize, batch_bytes: usize) -> bool {
    let relays = Vec::from_iter((0..hops).map(|hop| format!("r{hop}")).chain(["liar".into()]));
    let mut sample = Sample::new().stream("s", &["r0"]).attach("m", Role::Monitor, &["r0"]);
    for pair in relays.windows(2) {
        sample = sample.link(&pair[0], &pair[1]);
        sample.draft.links.last_mut().unwrap().delay_ms = 150.0;
    }
    let mut rig = with_liar(&sample.receiver("x", &["liar"]));
    rig.batch_bytes = batch_bytes;
    for pair in relays.windows(2) {
        let ends = [&pair[0], &pair[1]].map(|name| rig.id(name));
        let link = rig.mesh.neighbours(ends[0]).iter().find(|far| far.node == ends[1]).unwrap().link;
        let far = Conditions { delay: Duration::from_millis(150), ..Conditions::default() };
        ends.into_iter().for_each(|end| rig.world.set_conditions(link, end, far));
    }
    rig.wait(10_000);
    rig.load(150 * hops as u64 + 400 + 5000);
    let in_time = named(&mut rig) == ["liar"];
    rig.load(10_000);
    assert_eq!(named(&mut rig), ["liar"]);
    in_time
}

#[test]
fn a_liar_at_the_end_of_many_long_links_is_named_in_time() {
    assert!(is_named_in_time(4, 3000));
    assert!(is_named_in_time(12, 3000), "its proof comes late");
}

#[test]
fn a_liar_is_named_in_time_at_any_monitor_that_a_message_could_reach_by_then() {
    assert!(is_named_in_time(8, 48_000));
    assert!(is_named_in_time(16, 48_000), "its proof comes late");
}

/// One in which it has been named.
fn exposed(sample: &Sample) -> Rig {
    let mut rig = with_liar(sample);
    rig.load(1000);
    assert_eq!(named(&mut rig), ["liar"]);
    rig
}

fn spoiled(rig: &mut Rig, millis: u64) -> u64 {
    let before = rig.world.counters(rig.id("x"))[Counter::Corrected];
    rig.load(millis);
    rig.world.counters(rig.id("x"))[Counter::Corrected] - before
}

fn wipe(rig: &mut Rig, names: &[&str]) {
    for name in names {
        rig.world.kill(rig.id(name));
        *rig.world.disk(rig.id(name)) = Default::default();
        rig.world.start(rig.id(name));
    }
    rig.wait(15_000);
}

#[test]
fn a_convicted_key_is_named_again_wherever_it_comes_back() {
    for (between, name) in [(None, "liar"), (None, "renamed"), (Some(("liar", "mended")), "liar")] {
        let mut rig = exposed(&sample(Some(("liar", "liar"))));
        rig.world.kill(rig.id("liar"));
        rig.change(&sample(between), "operator");
        rig.wait(2000);
        assert_eq!(named(&mut rig), [""; 0]);
        wipe(&mut rig, &["m", "s"]);
        rig.events.clear();
        rig.change(&sample(Some((name, "liar"))), "operator");
        rig.world.install(rig.id(name), Sample::key("liar"), rig.mesh.clone());
        rig.world.start(rig.id(name));
        rig.wait(2000);
        assert_eq!((named(&mut rig), spoiled(&mut rig, 2000)), (vec![name.into()], 0));
        assert!(rig.events.iter().any(|(node, event)| node == "m" && matches!(event, Event::Named { .. })));
    }
}

/// Hands over to a second operator, who then signs a version that revokes these keys.
fn hand_over(rig: &mut Rig, sample: &mut Sample, revoked: &[&str]) {
    sample.draft.operators = vec![Sample::key("second").public().to_string()];
    rig.change(sample, "operator");
    rig.wait(2000);
    sample.draft.revoked = revoked.iter().map(|key| Sample::key(key).public().to_string()).collect();
    rig.change(sample, "second");
    rig.wait(2000);
}

fn after_a_handover(format: Format, revoked: &[&str]) -> Rig {
    let mut sample = sample(Some(("liar", "liar")));
    sample.draft.format = Some(format);
    let mut rig = exposed(&sample);
    hand_over(&mut rig, &mut sample, revoked);
    wipe(&mut rig, &["m", "s"]);
    rig
}

#[test]
fn a_proof_reaches_new_nodes_after_its_operator_has_gone() {
    for (format, revoked) in [(Format::Six, &[][..]), (Format::Seven, &[]), (Format::Seven, &["operator"])] {
        let mut rig = after_a_handover(format, revoked);
        assert_eq!((named(&mut rig), spoiled(&mut rig, 2000)), (vec!["liar".into()], 0), "{format:?}");
    }
}

#[test]
fn a_revoked_operators_key_frames_nobody() {
    // The thief signs a topology in which its own key has the relay's name and id, and lies under it.
    let stolen = Arc::new(Mutex::new(None));
    let found = Arc::clone(&stolen);
    let mut forged = rig_with(&sample(Some(("liar", "liar"))), &["liar", "x"], move |honest, me, lane| {
        if me.mesh.node_name(me.node) == "liar" {
            return lying(honest, me, lane, LieKind::Error);
        }
        let found = Arc::clone(&found);
        tampered(honest, move |honest, input, out| {
            if let Input::Note(Note::Proof(proof)) = &input {
                let (proof, bound) = (**proof).clone();
                let (plan, topology) = (bound.plan.signed().clone(), bound.mesh.signed().clone());
                *found.lock().unwrap() = Some(ProofFile { proof, plan, topology });
            }
            honest.handle(input, out);
        })
    });
    forged.load(1000);
    let ProofFile { proof, plan, topology } = stolen.lock().unwrap().take().unwrap();
    let bytes = encode(&MeshMessage::Proof { proof: encode(&proof), plan, topology: Some(topology) });

    let mut sample = sample(Some(("liar", "honest")));
    let mut rig = rig_with(&sample, &["m"], move |honest, _, lane| {
        let bytes = bytes.clone();
        tampered(honest, move |honest, input, out| {
            if let (Lane::Mesh, &Input::Link { link, up: true }) = (lane, &input) {
                honest.handle(Input::Message { link, topic: Topic::Gossip, bytes: bytes.clone() }, out);
            }
            honest.handle(input, out);
        })
    });
    hand_over(&mut rig, &mut sample, &["operator"]);
    wipe(&mut rig, &["m"]);
    assert_eq!((rig.status("m").version, named(&mut rig)), (3, Vec::new()));
    assert!(!rig.events.iter().any(|(_, event)| matches!(event, Event::Named { .. })));
}

#[test]
fn every_node_saves_a_proof() {
    let sample =
        Sample::new().stream("s", &["a", "liar"]).attach("m", Role::Monitor, &["a"]).link("a", "liar");
    let rig = exposed(&sample.receiver("x", &["liar"]).receiver("other", &["a"]));
    for node in ["s", "s-k1", "s-k2", "s-k3", "a", "x", "other", "m"] {
        let mut own = rig.events.iter().filter(|(by, _)| by == node);
        assert!(own.any(|(_, event)| matches!(event, Event::Named { proof: Some(_), .. })), "{node}");
    }
}

#[test]
fn a_proof_that_a_full_disk_refused_is_saved_once_there_is_room() {
    let mut rig = with_liar(&sample(Some(("liar", "liar"))));
    rig.world.disk(rig.id("m")).capacity = Some(0);
    rig.load(1000);
    assert_eq!(named(&mut rig), ["liar"]);
    rig.world.disk(rig.id("m")).capacity = None;
    rig.wait(12_000);
    ["a", "e", "m"].into_iter().for_each(|name| rig.world.kill(rig.id(name)));
    rig.world.start(rig.id("m"));
    rig.wait(1000);
    assert_eq!(named(&mut rig), ["liar"]);
}

#[test]
fn the_labs_liar_outlasts_changes_of_t_with_flights_on_their_way() {
    let mut sample =
        Sample::new().stream("s", &["liar"]).receiver("x", &["liar"]).attach("m", Role::Monitor, &["liar"]);
    sample.draft.quarantine = false;
    let mut rig = with_liar(&sample);
    rig.set("s", "liar", Conditions { delay: Duration::from_millis(100), ..Conditions::default() });
    for t in [2, 6, 3] {
        rig.load(2000);
        sample.draft.t = t;
        rig.change(&sample, "operator");
    }
    rig.load(2000);
    assert_eq!(named(&mut rig), ["liar"]);
}
