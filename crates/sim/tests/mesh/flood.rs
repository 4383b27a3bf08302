//! A proof has to spread while the liar and its friends fill every link with gossip.

use std::{sync::Arc, time::Duration};

use rankcast_lab::scenario::Liar;
use rankcast_protocol::{Finding, Machine, MeshMessage, Output, Progress, machine};
use rankcast_topology::{Hash, Role, Sample, Verified};
use rankcast_wire::{Counter, Event, Identity, Lane, Topic, encode};

use crate::{
    hostile::{Meddler, progress, report, tell_all, tell_monitor},
    rig::{Always, Rig},
};

/// Every kind of gossip, as fast as it can. The node's own honest words are dropped, so it passes no proof on.
fn flood(me: &Identity, beat: Option<u64>, out: &mut Output) {
    out.io.actions.clear();
    let Some(beat) = beat.filter(|beat| beat % 4 == 0) else { return };
    let mesh = &me.mesh;
    let relays = mesh.nodes.iter().filter(|(_, node)| node.role == Role::Relay);
    let named: Vec<_> = relays.map(|(&id, node)| (id, node.key)).collect();
    for &(relay, _) in &named {
        tell_all(me, &MeshMessage::WantProof { relay, topology: Hash::default() }, out);
    }
    // It claims to hold proofs against everyone, and to need the topology.
    tell_all(me, &MeshMessage::Hello { version: 0, topology: mesh.hash(), named }, out);
    let account = Verified::sign(progress(me, beat), &me.key);
    let plan = rankcast_wire::decode(&encode(account.signed())).unwrap();
    tell_all(me, &MeshMessage::Proof { proof: vec![7; 2000].into(), plan, topology: None }, out);
    tell_monitor(me, Progress { events: vec![(beat, " ".repeat(2000))], ..progress(me, beat) }, out);
    let finding = Finding { corrupting: beat % 8 == 0, ..Finding::default() };
    report(me, beat, vec![(mesh.neighbours(me.node)[0].link, finding)], out);
    mesh.neighbours(me.node)
        .iter()
        .for_each(|far| out.io.send_bytes(far.link, Topic::Gossip, vec![0xff; 900].into()));
}

#[test]
fn a_proof_reaches_the_source_and_the_monitor_through_a_flood_of_gossip() {
    // Only `x` meets the liar `h`. Its proof must take the long way, on which the hostile `h2` floods every relay.
    let relays = Sample::new().stream("s", &["h", "a"]).link("a", "b").link("b", "c").link("h", "b");
    let sample = relays.receiver("x", &["h", "c"]).receiver("h2", &["a", "b", "c"]);
    let sample = sample.attach("m", Role::Monitor, &["a", "h"]);
    let factory = |me: &Identity, lane| -> Box<dyn Machine> {
        let (honest, name) = (machine(me, lane), me.mesh.node_name(me.node));
        match lane {
            Lane::Mesh if name.starts_with('h') => Meddler::wrap(honest, me, flood),
            _ if name == "h" => rankcast_lab::liar::wrap(
                honest,
                me,
                lane,
                1,
                &[(Liar::errors("h".into(), 4), Arc::new(Always))],
            ),
            _ => honest,
        }
    };
    let mut rig = Rig::with(&sample, Box::new(factory));
    rig.load(500);
    let namings = rig.events.iter().filter_map(|(node, event)| match event {
        Event::Named { relay, proof: Some(_) } => Some(format!("{node} names {relay}")),
        _ => None,
    });
    let mut namings: Vec<_> = namings.collect();
    namings.sort();
    assert_eq!(
        namings,
        ["a", "b", "c", "m", "s", "s-k1", "s-k2", "s-k3", "x"].map(|node| format!("{node} names h"))
    );
    for node in ["a", "b", "c", "m", "s"] {
        assert!(rig.world.counters(rig.id(node))[Counter::Throttled] > 100, "{node} was not flooded");
    }
    assert!(rig.traffic("c", "x") > crate::LOADED, "the source has not planned around the liar");
    assert!(rig.drain() < Duration::from_millis(500));
}
