//! False accusations.

use std::time::Duration;

use rankcast_carry::Parcel;
use rankcast_evidence::{Cited, Proof, Statement, craft::Rewrite};
use rankcast_protocol::{MeshMessage, Note, Output};
use rankcast_topology::{Signed, Verified};
use rankcast_wire::{Action, Event, Lane, Topic, encode};

use super::Relay;

/// The least time between two accusations.
pub const GAP: Duration = Duration::from_millis(100);

/// Floods a false proof against a relay, tells the monitors that it lies, and reports its links as false.
pub fn accuse(relay: &Relay, accused: &str, parcel: &Parcel, rewrite: &Rewrite, out: &mut Output) {
    let neighbours = relay.me.mesh.neighbours(relay.me.node);
    if let Some(message) = false_proof(relay, accused, parcel, rewrite) {
        let bytes = encode(&message);
        let send = |link| Action::message(link, Lane::Mesh, Topic::Gossip, bytes.clone());
        out.io.actions.extend(neighbours.iter().map(|neighbour| send(neighbour.link)));
    }
    out.notes.push((Lane::Mesh, Note::Told(Event::Named { relay: accused.to_owned(), proof: None })));
    let links =
        neighbours.iter().map(|neighbour| neighbour.link).filter(|&link| relay.neighbour(link) == accused);
    out.notes.extend(links.filter_map(|link| Some((Lane::Mesh, Note::distrust(&relay.me, link)?))));
}

/// The accused's own statement if the trail has it, or else a forged one, with packets that it did not use.
fn false_proof(relay: &Relay, accused: &str, parcel: &Parcel, rewrite: &Rewrite) -> Option<MeshMessage> {
    let header = parcel.label.header.clone();
    let named = header.peek().ok()?.plan;
    let (_, signed_plan, plan) = relay.plans.iter().find(|(hash, ..)| *hash == named)?;
    let node = relay.me.mesh.node_named(accused)?;
    let stage = plan.stages.iter().position(|stage| stage.node == node)? as u16;

    let genuine =
        rewrite.ancestors.iter().find(|signed| signed.peek().is_ok_and(|theirs| theirs.stage == stage));
    let forge =
        || Verified::sign(Statement { stage, ..rewrite.statement.clone() }, &relay.me.key).signed().clone();
    let statement = genuine.cloned().unwrap_or_else(forge);
    let said = statement.peek().ok()?;
    let parent = |hash| rewrite.ancestors.iter().find(|signed| Signed::hash(signed) == hash).cloned();
    let parents = said.parents.iter().copied().filter_map(parent).collect();

    let mixed = said.generations.first()?;
    let cited = |input: &rankcast_evidence::Input| {
        let packets = parcel.packets.iter().cycle().take(input.offsets().count());
        Cited {
            opening: parcel.voucher.clone(),
            packets: packets.flat_map(|packet| packet.bytes.clone()).collect(),
        }
    };
    let replay = Some((mixed.generation, mixed.inputs.iter().map(cited).collect()));
    let proof = encode(&Proof { header, statement, parents, replay });
    Some(MeshMessage::Proof { proof, plan: signed_plan.clone(), topology: None })
}
