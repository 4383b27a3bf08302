//! Plays a writer's or a keeper's tape to a fresh lane, with one message about signing anew changed.
//!
//! An input is a byte that picks the message, and one that says whether the rest replaces all of it or only its first
//! header. That is then signed again with the key that it had, as a thief could.

use std::{sync::LazyLock, time::Duration};

use rankcast_protocol::{Input, Output, machine};
use rankcast_topology::{Role, Sample, Signed, Verified};
use rankcast_wire::{Action, FlightHeader, Topic, decode, encode};

use crate::{
    aged::{AGED, KEYS, REVOKED},
    recording::Tape,
};

/// The form of both messages: the log's protocol, the kind, a ticket and the headers.
type Message = (u8, u8, u64, Vec<Signed<FlightHeader>>);

/// Where on which tape each comes.
static PLACES: LazyLock<Vec<(&Tape, usize, Message)>> = LazyLock::new(|| {
    let places = |tape: &'static Tape| {
        tape.inputs.iter().enumerate().filter_map(move |(at, (.., input))| match input {
            Input::Message { topic: Topic::Log, bytes, .. } => Some((tape, at, parse(bytes)?)),
            _ => None,
        })
    };
    AGED.tapes.iter().flat_map(places).collect()
});

fn parse(bytes: &[u8]) -> Option<Message> {
    decode::<Message>(bytes).filter(|message| {
        encode(message) == bytes && message.3.first().is_some_and(|header| header.peek().is_ok())
    })
}

fn is_writer(tape: &Tape) -> bool {
    tape.me.mesh.nodes[&tape.me.node].role == Role::Source
}

pub fn seeds() -> Vec<Vec<u8>> {
    let forms = |(place, (.., message)): (u8, &(_, _, Message))| {
        let header = message.3[0].peek().expect("it has parsed");
        let forged = FlightHeader { first: REVOKED + 1, ..header.clone() };
        let forms = [(0, encode(message)), (1, encode(&header)), (1, encode(&forged))];
        forms.map(|(layer, bytes)| [&[place, layer], &bytes[..]].concat())
    };
    (0..).zip(&*PLACES).flat_map(forms).collect()
}

pub fn run(data: &[u8]) {
    for header in play(data).unwrap_or_default() {
        assert!(header.seqs().end <= REVOKED + 1, "{header:?}");
    }
}

/// The headers that a writer signs in answer.
fn play(data: &[u8]) -> Option<Vec<FlightHeader>> {
    let &[place, layer, ref bytes @ ..] = data else { return None };
    let &(tape, at, ref message) = &PLACES[usize::from(place) % PLACES.len()];
    let bytes = if layer & 1 == 0 {
        bytes.to_vec().into()
    } else {
        let (mut message, key) = (message.clone(), Sample::key(KEYS[usize::from(!is_writer(tape))]));
        message.3[0] = Verified::<FlightHeader>::sign(decode(bytes)?, &key).signed().clone();
        encode(&message)
    };

    let (mut lane, mut out) = (machine(&tape.me, tape.lane), Output::new(tape.lane));
    for (now, wall, input) in &tape.inputs[..at] {
        (out.io.now, out.io.wall) = (*now, *wall);
        lane.handle(input.clone(), &mut out);
    }
    out.io.actions.clear();
    let (.., Input::Message { link, topic, .. }) = tape.inputs[at] else { unreachable!("it is a message") };
    lane.handle(Input::Message { link, topic, bytes }, &mut out);
    out.io.now = out.io.now + Duration::from_secs(1);
    lane.handle(Input::Tick, &mut out);
    let sent = out.io.actions.iter().filter(|_| is_writer(tape)).filter_map(|action| match action {
        Action::Message { topic: Topic::Log, bytes, .. } => parse(bytes),
        _ => None,
    });
    Some(sent.flat_map(|message| message.3).filter_map(|header| header.peek().ok()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_seeds_hold_both_messages_and_only_a_request_for_a_new_number_goes_unanswered() {
        let (requests, answers): (Vec<_>, Vec<_>) =
            seeds().into_iter().partition(|seed| is_writer(PLACES[usize::from(seed[0])].0));
        assert!(!requests.is_empty() && !answers.is_empty());
        let answered = Vec::from_iter(requests.iter().map(|seed| !play(seed).unwrap().is_empty()));
        assert_eq!(answered, [true, true, false].repeat(requests.len() / 3));
    }
}
