//! Errors in repairs that come as parts.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rankcast_codec::{Shape, Truth, craft::RandomError};
use rankcast_order::{
    frames::join,
    message::{Body, RepairMessage},
};
use rankcast_protocol::{Input, Machine, PlanMessage};
use rankcast_sim::Conditions;
use rankcast_topology::{Role, Sample};
use rankcast_wire::{Action, Counter, Event, Identity, Lane, Seq, Topic, decode, encode};

use crate::{rig::Rig, tamper::*};

/// Makes a relay's part, from its name and the batch's n packets.
type Part = fn(&str, Shape, Vec<Vec<u8>>) -> Vec<Vec<u8>>;

fn spoil(shape: Shape, rank: usize, mut packets: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    let mut rng = ChaCha8Rng::seed_from_u64(rank as u64);
    let error = RandomError::new(shape, rank, &mut rng);
    packets.iter_mut().for_each(|packet| error.add_to(packet, &mut rng));
    packets
}

/// The repair in `bytes`, with a part for each batch that is `first` sent now.
fn in_parts(bytes: &[u8], name: &str, part: Part, mut first: impl FnMut(Seq) -> bool) -> Option<Bytes> {
    let RepairMessage::Batches { header, mut batches, serial } = decode(bytes)? else { return None };
    let flight = header.peek().ok()?;
    for (index, body) in batches.iter_mut().filter(|(index, _)| first(flight.seqs_of(*index).start)) {
        let len = flight.generations[usize::from(*index)].len as usize;
        let shape = Shape::for_len(flight.code.k.into(), flight.code.t.into(), len).ok()?;
        let packets = match body {
            Body::Plain(batch) | Body::Short(batch) => {
                Truth::new(shape, &batch[..len]).packets().map(|packet| packet.to_vec()).collect()
            }
            Body::Retired1(never) | Body::Retired2(never) => match *never {},
            Body::Extract(_) => return None,
            Body::Vouched { packets: all, .. } => {
                all.chunks(shape.packet_len()).map(<[u8]>::to_vec).collect()
            }
        };
        *body = Body::Vouched { packets: part(name, shape, packets).concat().into(), trail: Bytes::new() };
    }
    Some(encode(&RepairMessage::Batches { header, batches, serial }))
}

/// Two receivers catch up through `uplinks`, whose first answer for each batch is a part.
fn catch_up(uplinks: &'static [&str], part: Part) -> Rig {
    let sample = mesh(uplinks);
    let mut rig = rig_with(&sample, uplinks, move |honest, me, lane| parting(honest, me, lane, part, false));
    for blocked in [true, false] {
        block(&mut rig, uplinks, blocked);
        rig.load(4000);
    }
    rig.drain();
    rig
}

fn mesh(uplinks: &[&str]) -> Sample {
    let relays = uplinks.iter().fold(Sample::new().stream("s", &["a"]), |relays, up| relays.link("a", up));
    relays.attach("m", Role::Monitor, &["a"]).receiver("x", uplinks).receiver("y", uplinks)
}

fn block(rig: &mut Rig, uplinks: &[&str], blocked: bool) {
    for (from, to) in uplinks.iter().flat_map(|from| [(from, "x"), (from, "y")]) {
        rig.set(from, to, Conditions { blocked, ..Conditions::default() });
    }
}

/// A lane that answers with a part the first time that it is asked for a batch, or `always`.
fn parting(
    honest: Box<dyn Machine>,
    me: &Identity,
    lane: Lane,
    part: Part,
    always: bool,
) -> Box<dyn Machine> {
    let (name, mut sent) = (me.mesh.node_name(me.node), BTreeSet::new());
    tampered(honest, move |honest, input, out| {
        let before = out.io.actions.len();
        honest.handle(input, out);
        for action in &mut out.io.actions[before..] {
            let (link, bytes) = match action {
                Action::Message { link, topic: Topic::Repair, bytes, .. } => (*link, Some(bytes.clone())),
                Action::Frames { link, frames, .. } => (*link, join(frames).map(|joined| joined.bytes)),
                _ => continue,
            };
            let first = |seq| sent.insert((link, seq)) || always;
            if let Some(bytes) = bytes.and_then(|bytes| in_parts(&bytes, &name, part, first)) {
                *action = Action::message(link, lane, Topic::Repair, bytes);
            }
        }
    })
}

/// The relay `liar` has the first half of the packets, and spoils them. The other has the second.
fn halves(name: &str, shape: Shape, mut packets: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    let second_half = packets.split_off(shape.n / 2);
    if name == "liar" { spoil(shape, 2, packets) } else { second_half }
}

fn count(rig: &Rig, counter: Counter) -> u64 {
    rig.world.counters(rig.id("x"))[counter]
}

fn anyone_names(rig: &Rig) -> bool {
    rig.events.iter().any(|(_, event)| matches!(event, Event::Named { .. }))
}

/// Its parts have no trail, and so leave no proof.
fn assert_only_the_liar_is_accused(rig: &mut Rig) {
    let namings = rig.events.iter().filter_map(|(node, event)| match event {
        Event::Named { relay, .. } => Some(format!("{node} names {relay}")),
        _ => None,
    });
    assert_eq!(Vec::from_iter(BTreeSet::from_iter(namings)), ["x names liar", "y names liar"]);
    assert_eq!(suspected(rig), ["liar>x", "liar>y"]);
}

#[test]
fn errors_in_a_part_that_decodes_alone_name_its_sender() {
    let mut rig = catch_up(&["liar"], |_, shape, packets| spoil(shape, shape.t(), packets));
    assert_only_the_liar_is_accused(&mut rig);
}

#[test]
fn errors_above_t_in_a_part_are_refused_and_accuse_nobody() {
    let rig = catch_up(&["relay"], |_, shape, packets| spoil(shape, 2 * shape.t() + 1, packets));
    assert!(count(&rig, Counter::Refused) > 100 && !anyone_names(&rig));
    assert!(rig.events.iter().any(|(node, event)| node == "x" && matches!(event, Event::Refused { .. })));
}

#[test]
fn errors_in_a_part_that_is_too_short_to_decode_name_their_maker() {
    let mut rig = catch_up(&["liar", "honest"], halves);
    assert!(count(&rig, Counter::Corrected) >= 20);
    assert_only_the_liar_is_accused(&mut rig);
}

#[test]
fn a_part_that_waits_while_its_sender_is_reinstated_is_not_held_against_the_new_key() {
    let (uplinks, rotated) = (&["liar", "honest"], Arc::new(AtomicBool::new(false)));
    let shared = Arc::clone(&rotated);
    let mut rig = rig_with(&mesh(uplinks), uplinks, move |honest, me, lane| {
        let rotated = Arc::clone(&shared);
        let [mut is_liar, is_honest] =
            ["liar", "honest"].map(|key| me.key.public() == Sample::key(key).public());
        // The liar answers only under its old key, and the other relay only afterwards.
        tampered(parting(honest, me, lane, halves, is_liar), move |lane, input, out| {
            is_liar &= !matches!(input, Input::Key(_));
            let answers = is_liar || is_honest && rotated.load(Relaxed);
            if answers || !matches!(input, Input::Message { topic: Topic::Repair, .. }) {
                lane.handle(input, out);
            }
        })
    });
    for (blocked, millis) in [(true, 300), (false, 3000)] {
        block(&mut rig, uplinks, blocked);
        rig.load(millis);
    }
    let mut next = mesh(uplinks);
    let liar = next.draft.nodes.iter_mut().find(|node| node.name == "liar").unwrap();
    liar.key = Sample::key("next").public().to_string();
    rig.world.prepare_key(rig.id("liar"), Sample::key("next"));
    rig.change(&next, "operator");
    rig.wait(500);
    rotated.store(true, Relaxed);
    rig.wait(5000);
    rig.drain();
    assert!(count(&rig, Counter::Corrected) > 0, "no part waited");
    assert!(!anyone_names(&rig));
}

/// A link's requests for plans and the plans that it brings share one quota, so a new plan would be dropped.
#[test]
fn spoiled_parts_under_a_forgotten_plan_bring_few_requests_for_it() {
    let (uplinks, requests) = (&["liar", "honest"], Arc::new(AtomicU64::new(0)));
    let counted = Arc::clone(&requests);
    let mut rig = rig_with(&mesh(uplinks), uplinks, move |honest, me, lane| {
        let counted = Arc::clone(&counted);
        tampered(parting(honest, me, lane, halves, false), move |lane, input, out| {
            if let Input::Message { topic: Topic::Plan, bytes, .. } = &input {
                counted.fetch_add(matches!(decode(bytes), Some(PlanMessage::Want(_))).into(), Relaxed);
            }
            lane.handle(input, out);
        })
    });
    block(&mut rig, uplinks, true);
    rig.change(&mesh(uplinks), "operator");
    rig.wait(1000);
    rig.load(6000);
    for _ in 0..5 {
        rig.change(&mesh(uplinks), "operator");
        rig.wait(1000);
    }
    block(&mut rig, uplinks, false);
    rig.wait(2000);
    rig.drain();
    let (spoiled, requests) = (count(&rig, Counter::Corrected), requests.load(Relaxed));
    assert!(spoiled >= 20 && (1..spoiled).contains(&requests), "{requests} requests for {spoiled} parts");
}
