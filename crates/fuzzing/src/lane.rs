//! Plays a lane's tape to a fresh lane, with one thing that a neighbour sent changed.
//!
//! An input is two bytes that pick the thing, one that picks its layer, and the layer's new bytes.

use std::{collections::BTreeMap, sync::LazyLock, time::Duration};

use rankcast_order::message::{HeadMessage, RepairMessage};
use rankcast_protocol::{Findings, Input, MeshMessage, Output, Report, machine};
use rankcast_topology::{LinkId, NodeId, Sample, SecretKey, StreamId, Verified};
use rankcast_wire::{Action, MAX_MESSAGE_BYTES, Topic, api::Request, decode, encode};

use crate::{
    hostile::STREAM,
    layers::{Forger, LAYERS},
    parts,
    pieces::cargo,
    recording::{ADDRESSED, RECORDING, Recording, Tape},
};

/// How much more of the tape is played, for a change to take effect.
const INPUTS_AFTER: usize = 30;

/// Where on a tape a neighbour with this key sends something.
struct Place {
    recording: &'static Recording,
    tape: &'static Tape,
    at: usize,
    input: Input,
    key: SecretKey,
}

/// Places for each kind of thing that each lane hears from each role: the first, and the longest, since what follows
/// a message is often absent at first.
static PLACES: LazyLock<Vec<Place>> = LazyLock::new(|| {
    let is_on_the_way = |place: &Place| {
        let Tape { me, lane, .. } = place.tape;
        let is_other = matches!(place.input, Input::Message { topic, .. } if ![Topic::Head, Topic::Repair].contains(&topic));
        *lane == STREAM && ["s", "s-k1", "e", "w", "x"].contains(&&*me.mesh.node_name(me.node)) && !is_other
    };
    places(&RECORDING).chain(places(&ADDRESSED).filter(is_on_the_way)).collect()
});

fn places(recording: &'static Recording) -> impl Iterator<Item = Place> {
    let mut kinds = BTreeMap::<_, Vec<Place>>::new();
    for tape in &recording.tapes {
        for (at, (.., heard)) in tape.inputs.iter().enumerate() {
            let Some((link, _)) = kind(heard) else { continue };
            let far = tape.me.mesh.neighbour(tape.me.node, link).expect("it came by this link");
            let sender = tape.me.mesh.node_name(far.node);
            for input in [heard.clone()].into_iter().chain(rare(heard, far.node)).chain(rare_repairs(heard)) {
                let places = kinds
                    .entry((tape.me.node, tape.lane, far.role as u8, kind(&input).map(|(_, kind)| kind)))
                    .or_default();
                if places.last().is_none_or(|longest| len(&longest.input) < len(&input)) {
                    places.truncate(1);
                    places.push(Place { recording, tape, at, input, key: Sample::key(&sender) });
                }
            }
        }
    }
    kinds.into_values().flatten()
}

fn len(input: &Input) -> usize {
    if let Input::Message { bytes, .. } = input { bytes.len() } else { 0 }
}

/// The same for repair: what a parent seldom says, and what a node at topology format 6 says.
fn rare_repairs(input: &Input) -> Vec<Input> {
    let &Input::Message { link, topic: topic @ Topic::Repair, .. } = input else { return Vec::new() };
    let ask = rankcast_order::message::Ask { keys: vec![(1, 500), (2, 0)], reminder: false, coded: false };
    let words = [
        RepairMessage::Ask { ask, framed: true },
        RepairMessage::Lack(vec![1, 2]),
        RepairMessage::Lost(vec![1, 2]),
        RepairMessage::Refused(vec![1..3, 5..9]),
        RepairMessage::Ping(rankcast_order::message::Serial { track: 0, number: 1 }),
    ];
    words.iter().map(|word| Input::Message { link, topic, bytes: encode(word) }).collect()
}

/// A message that the recording has no occasion for, which `sender` might send in place of this one.
fn rare(input: &Input, sender: NodeId) -> Option<Input> {
    let &Input::Message { link, topic, ref bytes } = input else { return None };
    let mesh = &RECORDING.mesh;
    let bytes = match topic {
        Topic::Head if let Some(HeadMessage::Beat { head, .. }) = decode(bytes) => {
            encode(&HeadMessage::Ahead(head))
        }
        Topic::Head if let Some(HeadMessage::Fresh(head)) = decode(bytes) => {
            let nonces = head.peek().ok()?.nonces;
            encode(&HeadMessage::Branches(head, vec![nonces]))
        }
        Topic::Gossip if let Some(MeshMessage::Call(_)) = decode(bytes) => {
            let (delta, signature) = (mesh.signed().delta_from(mesh.signed()), mesh.signed().signature());
            encode(&MeshMessage::TopologyChange { base: mesh.hash(), delta, signature })
        }
        Topic::Gossip if let Some(MeshMessage::Hello { .. }) = decode(bytes) => {
            let findings =
                Findings { links: Default::default(), starved: vec![StreamId(0)], ..Findings::default() };
            let report = Report { deployment: mesh.deployment, node: sender, number: 1, findings };
            let report = Verified::sign(report, &Sample::key(&mesh.node_name(sender)));
            encode(&MeshMessage::Excuse(report.signed().clone()))
        }
        _ => return None,
    };
    Some(Input::Message { link, topic, bytes })
}

fn kind(input: &Input) -> Option<(LinkId, String)> {
    match input {
        Input::Frames { link, frames } => {
            Some((*link, format!("{:?} in {} frames", cargo(frames), frames.len())))
        }
        // The log's messages start with its protocol's number.
        Input::Message { link, topic, bytes } => Some((
            *link,
            format!("{topic:?} {:?}", bytes.get(usize::from(*topic == rankcast_wire::Topic::Log))),
        )),
        _ => None,
    }
}

fn forger<'a>(key: &'a SecretKey, recording: &'a Recording) -> Forger<'a> {
    Forger { key, mesh: &recording.mesh, plans: &recording.plans }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (place, Place { recording, input, key, .. }) in (0_u16..).zip(&*PLACES) {
        for (number, layer) in (0..).zip(LAYERS) {
            forger(key, recording).rewrite(input, layer, &mut |bytes| {
                let forms = [bytes.to_vec()].into_iter().chain(parts::spoiled(bytes));
                seeds.extend(forms.map(|form| [&place.to_le_bytes()[..], &[number], &form].concat()));
                bytes.to_vec()
            });
        }
    }
    seeds
}

pub fn run(data: &[u8]) {
    play(data);
}

/// Returns all that the lane put out, if the input could be sent.
fn play(data: &[u8]) -> Option<Output> {
    let &[low, high, layer, ref bytes @ ..] = data else { return None };
    let Place { recording, tape, at, input, key } =
        &PLACES[usize::from(u16::from_le_bytes([low, high])) % PLACES.len()];
    let (layer, (now, wall, _)) = (LAYERS[usize::from(layer) % LAYERS.len()], &tape.inputs[*at]);
    let forged = forger(key, recording).rewrite(input, layer, &mut |_| bytes.to_vec())?;

    // The recorded disk answered requests that the lane may no longer make.
    let after = tape.inputs[*at..].iter().filter(|(.., input)| !matches!(input, Input::Disk(_)));
    let inputs = tape.inputs[..*at].iter().cloned().chain([(*now, *wall, forged)]);
    let (mut lane, mut out) = (machine(&tape.me, tape.lane), Output::new(tape.lane));
    for (now, wall, input) in inputs.chain(after.take(INPUTS_AFTER).cloned()) {
        (out.io.now, out.io.wall) = (now, wall);
        lane.handle(input, &mut out);
    }
    for millis in [20, 200, 1000, 40_000] {
        out.io.now = out.io.now + Duration::from_millis(millis);
        lane.handle(Input::Tick, &mut out);
    }
    lane.handle(Input::Request(Request::Status { ticket: 0 }), &mut out);
    let too_long =
        |action: &Action| matches!(action, Action::Message { bytes, .. } if bytes.len() > MAX_MESSAGE_BYTES);
    assert!(!out.io.actions.iter().any(too_long));
    Some(out)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rankcast_order::message::Body;
    use rankcast_protocol::Note;

    use super::*;

    #[test]
    fn a_seed_takes_a_spoiled_part_as_far_as_its_trail() {
        let is_part = |seed: &Vec<u8>| {
            matches!(decode(&seed[3..]), Some(RepairMessage::Batches { batches, .. })
                if matches!(batches[..], [(_, Body::Vouched { .. }), ..]))
        };
        let mut notes =
            seeds().into_iter().filter(is_part).filter_map(|seed| play(&seed)).flat_map(|out| out.notes);
        assert!(notes.any(|(_, note)| matches!(note, Note::Distrust(..))));
    }

    #[test]
    fn the_seeds_hold_every_topic_and_every_layer() {
        let kinds: BTreeSet<_> = PLACES.iter().filter_map(|place| Some(kind(&place.input)?.1)).collect();
        let frames = ["Parcel in", "Repair in", "Entry in", "Answer in", "Rest in", "Extracts in"];
        let messages = ["Plan", "Head", "Feed", "Log", "Gossip", "Evidence", "Repair Some"];
        // A claim, a promise, a monitor's call, an excuse, a heartbeat that is passed up, and lost requests.
        let newer = [
            "Log Some(0)",
            "Log Some(1)",
            "Gossip Some(6)",
            "Gossip Some(7)",
            "Head Some(6)",
            "Repair Some(3)",
            // A question, and a denial.
            "Head Some(11)",
            "Head Some(12)",
        ];
        for topic in frames.into_iter().chain(messages).chain(newer) {
            assert!(kinds.iter().any(|kind| kind.contains(topic)), "no {topic} in {kinds:?}");
        }
        assert_eq!(seeds().iter().map(|seed| seed[2]).collect::<BTreeSet<_>>().len(), LAYERS.len());
    }
}
