//! A monitor's history. An input is a byte that says what the rest is: a segment, a label and a block that get their
//! checksums, or the body of a letter, which is put under the true tag of the first that each lane of a recorded run got.

use std::{io::Cursor, time::Duration};

use bytes::Bytes;
use rankcast_history::{
    Wanted,
    message::{Ask, Envelope, Sealed, Tell},
    search,
    segment::{self, Block, Label, PREFIX},
};
use rankcast_protocol::{Input, Output, machine};
use rankcast_receipts::message::LetterKey;
use rankcast_topology::{Role, StreamId};
use rankcast_wire::{Lane, Topic, decode, encode};

use crate::recording::{RECORDING, Tape};

/// For one node of each role but relays, its tape, and where on that its first envelope comes.
fn places() -> impl Iterator<Item = (&'static Tape, usize, Envelope)> {
    let first = |tape: &'static Tape| {
        tape.inputs.iter().enumerate().find_map(|(at, (.., input))| match input {
            Input::Message { topic: Topic::History, bytes, .. } => Some((tape, at, decode(bytes)?)),
            _ => None,
        })
    };
    let of = move |role| {
        RECORDING.tapes.iter().filter(|it| it.me.mesh.nodes[&it.me.node].role == role).find_map(first)
    };
    [Role::Source, Role::Keeper, Role::Receiver, Role::Monitor].into_iter().filter_map(of)
}

fn recorded_segment() -> &'static Bytes {
    &RECORDING.files.iter().find(|(_, name, _)| name.starts_with(PREFIX)).expect("the run has a monitor").2
}

pub fn seeds() -> Vec<Vec<u8>> {
    let steps = decode(&[2, 2, 1, 9, 2, 3, 8]).expect("these are two");
    let marks = (
        Label::Marks(StreamId(0), 1..5),
        Block::Marks(vec![(RECORDING.mesh.node_named("x").expect("it is there"), steps)], [1].into()),
    );
    let letters =
        (2..).zip(places()).map(|(form, (tape, _, envelope))| match decode(&envelope.letter.body) {
            // A lane that is played again has no entropy, so its first question has the id 0.
            Some(Tell(_, answer)) if tape.lane == Lane::Mesh => (form, encode(&Tell(0, answer))),
            _ => (form, envelope.letter.body),
        });
    let seeds = [(0, recorded_segment().clone()), (1, encode(&marks))].into_iter().chain(letters);
    seeds.map(|(form, bytes)| [&[form], &bytes[..]].concat()).collect()
}

pub fn run(data: &[u8]) {
    match data {
        [] => {}
        [0, segment @ ..] => read(segment),
        [1, both @ ..] => {
            let block = decode(both).map(|(label, block)| segment::write(&label, &block)).unwrap_or_default();
            read(&[&recorded_segment()[..], &block].concat());
        }
        [form, body @ ..] => {
            places().nth(usize::from(form - 2)).into_iter().for_each(|place| play(place, body))
        }
    }
}

fn read(segment: &[u8]) {
    let all = Wanted::ALL;
    search((1, |_| Ok(Cursor::new(segment))), &RECORDING.mesh, &all, |_| Ok(())).expect("memory can be read");
}

fn play((tape, at, envelope): (&Tape, usize, Envelope), body: &[u8]) {
    let (from, kind) = (envelope.letter.from, if tape.lane == Lane::Mesh { Tell::KIND } else { Ask::KIND });
    let key = tape.me.mesh.key(from).and_then(|far| LetterKey::new(&tape.me, envelope.stream, far));
    let letter = key.expect("a node sent it").seal(from, kind, Bytes::copy_from_slice(body));
    let (mut lane, mut out) = (machine(&tape.me, tape.lane), Output::new(tape.lane));
    for (now, wall, input) in &tape.inputs[..at] {
        (out.io.now, out.io.wall) = (*now, *wall);
        lane.handle(input.clone(), &mut out);
    }
    let (.., Input::Message { link, topic, .. }) = tape.inputs[at] else { unreachable!("it is a message") };
    lane.handle(Input::Message { link, topic, bytes: encode(&Envelope { letter, ..envelope }) }, &mut out);
    out.io.now = out.io.now + Duration::from_secs(3);
    lane.handle(Input::Tick, &mut out);
}
