//! Errors in repairs that come as parts.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rankcast_codec::{Shape, Truth, craft::RandomError};
use rankcast_order::{
    frames::join,
    message::{Body, RepairMessage},
};
use rankcast_sim::Conditions;
use rankcast_topology::{Format, Role, Sample};
use rankcast_wire::{Action, Counter, Event, Seq, Topic, decode, encode};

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
    let RepairMessage::Batches { header, mut batches } = decode(bytes)? else { return None };
    let flight = header.peek().ok()?;
    for (index, body) in batches.iter_mut().filter(|(index, _)| first(flight.first + Seq::from(*index))) {
        let len = flight.batches[usize::from(*index)].len as usize;
        let shape = Shape::for_len(flight.code.k.into(), flight.code.t.into(), len).ok()?;
        let packets = match body {
            Body::Plain(batch) | Body::Short(batch) => {
                Truth::new(shape, &batch[..len]).packets().map(|packet| packet.to_vec()).collect()
            }
            Body::Coded(all) | Body::Part(all) | Body::Vouched { packets: all, .. } => {
                all.chunks(shape.packet_len()).map(<[u8]>::to_vec).collect()
            }
        };
        *body = Body::Part(part(name, shape, packets).concat().into());
    }
    Some(encode(&RepairMessage::Batches { header, batches }))
}

/// Two receivers catch up through `uplinks`, whose first answer for each batch is a part.
fn catch_up(uplinks: &'static [&str], part: Part) -> Rig {
    catch_up_in(Format::NEWEST, uplinks, part)
}

fn catch_up_in(format: Format, uplinks: &'static [&str], part: Part) -> Rig {
    let relays = uplinks.iter().fold(Sample::new().stream("s", &["a"]), |relays, up| relays.link("a", up));
    let mut sample = relays.attach("m", Role::Monitor, &["a"]).receiver("x", uplinks).receiver("y", uplinks);
    sample.draft.format = Some(format);
    let mut rig = rig_with(&sample, uplinks, move |honest, me, lane| {
        let (name, mut sent) = (me.mesh.node_name(me.node), BTreeSet::new());
        tampered(honest, move |honest, input, out| {
            let before = out.io.actions.len();
            honest.handle(input, out);
            for action in &mut out.io.actions[before..] {
                let (link, bytes) = match action {
                    Action::Message { link, topic: Topic::Repair, bytes, .. } => (*link, Some(bytes.clone())),
                    Action::Frames { link, frames } => (*link, join(frames).map(|joined| joined.bytes)),
                    _ => continue,
                };
                let parts =
                    bytes.and_then(|bytes| in_parts(&bytes, &name, part, |seq| sent.insert((link, seq))));
                if let Some(bytes) = parts {
                    *action = Action::Message { link, lane, topic: Topic::Repair, bytes };
                }
            }
        })
    });
    for blocked in [true, false] {
        for (from, to) in uplinks.iter().flat_map(|from| [(from, "x"), (from, "y")]) {
            rig.set(from, to, Conditions { blocked, ..Conditions::default() });
        }
        rig.load(4000);
    }
    rig.drain();
    rig
}

fn count(rig: &Rig, counter: Counter) -> u64 {
    rig.world.counters(rig.id("x"))[counter]
}

fn anyone_names(rig: &Rig) -> bool {
    rig.events.iter().any(|(_, event)| matches!(event, Event::Named { .. }))
}

#[test]
fn errors_in_a_part_that_decodes_alone_name_its_sender() {
    let mut rig = catch_up(&["liar"], |_, shape, packets| spoil(shape, shape.t(), packets));
    assert_eq!(named(&mut rig), ["liar"]);
}

#[test]
fn errors_above_t_in_a_part_are_refused_and_accuse_nobody() {
    let rig = catch_up(&["relay"], |_, shape, packets| spoil(shape, 2 * shape.t() + 1, packets));
    assert!(count(&rig, Counter::Refused) > 100 && !anyone_names(&rig));
    assert!(rig.events.iter().any(|(node, event)| node == "x" && matches!(event, Event::Refused { .. })));
}

/// An honest relay below a liar holds such packets, and cannot decode them. Before format 4 it sends no trail with them.
#[test]
fn a_part_of_which_only_the_first_packets_decode_accuses_nobody() {
    let rig = catch_up_in(Format::Three, &["relay"], |_, shape, packets| {
        [spoil(shape, 1, packets.clone()), spoil(shape, shape.n, packets)].concat()
    });
    assert!(count(&rig, Counter::Corrected) > 100 && !anyone_names(&rig));
}

#[test]
fn errors_in_a_part_that_is_too_short_to_decode_name_their_maker() {
    let mut rig = catch_up(&["liar", "honest"], |name, shape, mut packets| {
        let second_half = packets.split_off(shape.n / 2);
        if name == "liar" { spoil(shape, 2, packets) } else { second_half }
    });
    assert!(count(&rig, Counter::Corrected) >= 20 && !named(&mut rig).contains(&"honest".into()));
    assert_eq!(named(&mut rig), ["liar"]);
}
