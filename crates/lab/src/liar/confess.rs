//! A liar with no accomplice hides nothing: it gives auditors the packets that it signed for.

use std::{collections::VecDeque, time::Duration};

use rankcast_evidence::{
    Cited,
    craft::Lie,
    fetch::{Found, Message, Want},
};
use rankcast_protocol::Input;
use rankcast_topology::{Hash, Role};
use rankcast_wire::{Action, Lane, Outbox, Time, Topic, decode, encode};

use super::Relay;

/// So many of the latest lies are always given up. At the full rate they span less than a long link's round trip.
const KEPT: usize = 64;
/// Earlier ones are given up for this long, but only if the real relay would answer for what they replaced.
const KEPT_FOR: Duration = Duration::from_secs(1);

/// Recent lies, each with the hash of the honest statement that it replaced.
#[derive(Default)]
pub struct Confessions {
    lies: VecDeque<(Lie, Hash, Time)>,
    /// What takes the place of the real relay's answer to the input in hand.
    pending: Option<Found>,
}

impl Confessions {
    pub fn keep(&mut self, lie: Lie, honest: Hash, now: Time) {
        self.lies.push_front((lie, honest, now));
        self.lies.truncate(self.lies.partition_point(|&(.., told)| now.since(told) < KEPT_FOR).max(KEPT));
    }

    /// Answers a request for altered packets. Returns any other input, for the real relay.
    pub fn intercept(&mut self, input: Input, relay: &Relay, out: &mut Outbox) -> Option<Input> {
        let Input::Message { link, topic: Topic::Evidence, ref bytes } = input else { return Some(input) };
        let Some(Message::Ask(route, mut want)) = decode(bytes) else { return Some(input) };
        let Want::Packets { statement, generation, slice, used, .. } = &want;
        let Some(at) = self.lies.iter().position(|(lie, ..)| lie.statement.hash() == *statement) else {
            return Some(input);
        };
        let (lie, honest, _) = &self.lies[at];
        let cited = lie.cite(*generation, slice, used);
        self.pending = cited.map(|Cited { opening, packets }| {
            let count = used.iter().map(|bits| bits.count_ones() as usize).sum::<usize>();
            want.answer(opening, &Vec::from_iter(packets.chunks((packets.len() / count.max(1)).max(1))))
        });
        let Some(found) = self.pending.take_if(|_| at < KEPT) else {
            let Want::Packets { statement, .. } = &mut want;
            *statement = *honest;
            return Some(Input::Message {
                link,
                topic: Topic::Evidence,
                bytes: encode(&Message::Ask(route, want)),
            });
        };
        let to_receiver = relay.me.mesh.neighbour(relay.me.node, link)?.role == Role::Receiver;
        Message::Answer(route, found).send(link, if to_receiver { Lane::Audit } else { out.lane }, out);
        None
    }

    /// Puts the altered packets into the real relay's answer, if it gave one.
    pub fn amend(&mut self, actions: &mut [Action]) {
        let Some(found) = self.pending.take() else { return };
        for action in actions {
            if let Action::Message { topic: Topic::Evidence, bytes, .. } = action
                && let Some(Message::Answer(route, _)) = decode(bytes)
            {
                *bytes = encode(&Message::Answer(route, found.clone()));
            }
        }
    }
}
