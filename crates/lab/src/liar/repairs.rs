//! Lies in repairs.

use bytes::Bytes;
use rankcast_codec::Shape;
use rankcast_evidence::Extract;
use rankcast_order::{
    frames::{Cut, Joined, join},
    message::{Body, RepairMessage},
};
use rankcast_topology::LinkId;
use rankcast_wire::{Action, FlightHeader, Topic, decode, encode};

use super::{
    Relay, Script,
    choice::Choices,
    errors::{Error, shape},
};
use crate::scenario::{Lie, LieKind};

/// Alters the repairs of generations that the relay has lied in, and of those that it picks for that alone.
pub fn rewrite(relay: &Relay, choices: &mut Choices, actions: &mut [Action]) {
    for action in actions {
        match action {
            Action::Message { link, topic: Topic::Repair, bytes, .. } if is_lied_to(relay, *link) => {
                *bytes = falsify(relay, choices, *link, bytes).unwrap_or(bytes.clone());
            }
            Action::Frames { link, frames, .. } if is_lied_to(relay, *link) => {
                if let Some(Joined { serial, bytes }) = join(frames)
                    && let Some(false_bytes) = falsify(relay, choices, *link, &bytes)
                    && let Some(link) = relay.me.mesh.links.get(link)
                {
                    *frames = Cut::new(link).frames(serial, &[false_bytes]);
                }
            }
            _ => {}
        }
    }
}

fn is_lied_to(relay: &Relay, link: LinkId) -> bool {
    relay.scripts.iter().any(|script| script.is_running() && script.lies_to(relay.neighbour(link)))
}

/// The false form of a repair, if it has one.
fn falsify(relay: &Relay, choices: &mut Choices, link: LinkId, bytes: &[u8]) -> Option<Bytes> {
    let (neighbour, mesh) = (relay.neighbour(link), &relay.me.mesh);
    let told = |script: &Script| script.is_running() && script.lies_to(neighbour);
    let RepairMessage::Batches { header: signed, mut batches, serial } = decode(bytes)? else { return None };
    let header = signed.peek().ok()?;
    let mut altered = false;
    for (generation, body) in &mut batches {
        let seq = body.seqs(&header, *generation).start;
        let able = |script: &Script| script.liar.kind == LieKind::Repair && told(script);
        let script = choices.choose(relay, header.stream, seq, able).map(|script| &relay.scripts[script]);
        let Some(Script { liar, log }) = script.filter(|script| told(script)) else { continue };
        alter(body, (&header, *generation), |shape| {
            Error::new(relay.seed, liar, (header.stream, seq), shape, link.0)
        })?;
        altered = true;
        if liar.kind == LieKind::Repair {
            let (to, links) = (vec![neighbour.to_owned()], vec![mesh.link_name(link)]);
            log.record(Lie {
                stream: mesh.stream_name(header.stream),
                seq,
                to,
                links,
                covered: false,
                onward: Vec::new(),
            });
        }
    }
    altered.then(|| encode(&RepairMessage::Batches { header: signed, batches, serial }))
}

fn alter(
    body: &mut Body,
    (header, generation): (&FlightHeader, u8),
    error: impl Fn(Shape) -> Error,
) -> Option<()> {
    let shape = shape(header, generation)?;
    match body {
        Body::Retired1(never) | Body::Retired2(never) => match *never {},
        Body::Vouched { packets, .. } => {
            let (mut altered, mut error) = (packets.to_vec(), error(shape));
            altered.chunks_exact_mut(shape.packet_len()).for_each(|packet| error.add_to(packet));
            *packets = altered.into();
        }
        Body::Plain(batch) | Body::Short(batch) => alter_payloads(batch, shape, error(shape)),
        Body::Extract(extract) => alter_extract(extract, header, error),
    }
    Some(())
}

/// An error that would miss the bytes that are sent, as one in the coefficients does, flips a bit instead.
pub fn alter_extract(extract: &mut Extract, header: &FlightHeader, error: impl Fn(Shape) -> Error) {
    let honest = extract.bytes.clone();
    if let Some(shape) = extract.shape(header).or_else(|| shape(header, extract.generation)) {
        alter_payloads(&mut extract.bytes, shape, error(shape));
    }
    if extract.bytes == honest {
        extract.bytes = Bytes::from_iter((0..).zip(honest).map(|(at, byte)| byte ^ u8::from(at == 0)));
    }
}

/// A plain batch is the payloads of the first k packets. A short one is payloads too, and no more than n.
fn alter_payloads(batch: &mut Bytes, shape: Shape, mut error: Error) {
    let mut altered = batch.to_vec();
    for (index, payload) in altered.chunks_mut(shape.payload_len()).enumerate() {
        let mut packet = vec![0; shape.packet_len()];
        packet[index] = 1;
        packet[shape.n..][..payload.len()].copy_from_slice(payload);
        error.add_to(&mut packet);
        payload.copy_from_slice(&packet[shape.n..][..payload.len()]);
    }
    *batch = altered.into();
}
