//! Lies to receivers that take only what is addressed to them.

use rankcast_carry::{ExtractParcel, Framing};
use rankcast_evidence::SignedExtracts;
use rankcast_plan::Loss;
use rankcast_topology::LinkId;
use rankcast_wire::Action;

use super::{Relay, Script, choice::Choices, errors::Error, parcels::alters_packets, repairs::alter_extract};
use crate::scenario::{Lie, LieKind};

/// Spoils some of the extracts that a relay pushes. Every kind of lie is the same in one, but for whether the liar signs it.
pub fn rewrite(relay: &Relay, choices: &mut Choices, actions: &mut [Action]) {
    if !relay.scripts.iter().any(|script| alters_packets(script) && script.is_running()) {
        return;
    }
    for action in actions {
        if let Action::Frames { link, frames, .. } = action
            && let Some(parcel) = ExtractParcel::parse(frames).filter(|_| relay.up.contains(link))
            && let Some(parcel) = falsify(relay, choices, *link, parcel)
            && let Some(line) = relay.me.mesh.links.get(link)
        {
            *frames = parcel.frames(Framing::with_parity(line, Loss::declared(&relay.me.mesh, *link)));
        }
    }
}

fn falsify(
    relay: &Relay,
    choices: &mut Choices,
    link: LinkId,
    mut parcel: ExtractParcel,
) -> Option<ExtractParcel> {
    let (signed, mesh, neighbour) = (&mut parcel.signed, &relay.me.mesh, relay.neighbour(link));
    let (header, stage) = (signed.header.peek().ok()?, signed.stage);
    let able = |script: &Script| alters_packets(script) && script.is_running() && script.lies_to(neighbour);
    let mut kinds = Vec::new();
    for extract in &mut signed.extracts {
        let seq = extract.seqs(&header).start;
        let script = choices.choose(relay, header.stream, seq, able).map(|script| &relay.scripts[script]);
        let Some(Script { liar, log }) = script.filter(|script| able(script)) else { continue };
        alter_extract(extract, &header, |shape| {
            Error::new(relay.seed, liar, (header.stream, seq), shape, link.0)
        });
        let (to, links) = (vec![neighbour.to_owned()], vec![mesh.link_name(link)]);
        log.record(Lie {
            stream: mesh.stream_name(header.stream),
            seq,
            to,
            onward: links.clone(),
            links,
            covered: false,
        });
        kinds.push(liar.kind);
    }
    if !kinds.iter().any(|kind| LieKind::UNVOUCHED.contains(kind)) {
        *signed =
            SignedExtracts::sign(&signed.header, stage, std::mem::take(&mut signed.extracts), &relay.me.key);
    }
    (!kinds.is_empty()).then_some(parcel)
}
