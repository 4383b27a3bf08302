//! A stream's source and keepers without their log: they sign heads, and serve repairs from memory.

use std::collections::BTreeMap;

use rankcast_order::{Keeper, Read, Source, Writing, frames::join};
use rankcast_protocol::Input;
use rankcast_topology::{LinkId, Role};
use rankcast_wire::{Action, Extent, Flight, Lane, Outbox, Time, Topic, charter::Vote};

use super::{Cast, author::EPOCH, prepare::Tape};

pub struct Origin {
    source: Source,
    keepers: BTreeMap<LinkId, Keeper>,
    vote: Vote,
    /// The link to the relay.
    link: LinkId,
    extent: Extent,
    committed: Vec<Flight>,
    out: Outbox,
}

impl Origin {
    pub fn new(cast: &Cast, tape: &Tape) -> Self {
        let (mesh, stream) = (cast.deployment.mesh(), tape.stream);
        let identity = |node| cast.identity(&mesh.node_name(node), "feed");
        let vote = Vote::stand_in(&mesh.streams[&stream]);
        let me = identity(mesh.streams[&stream].sources[0]);
        let (mut source, mut keepers) = (Source::new(&me, stream), BTreeMap::new());
        let (extent, mut out) =
            (Extent { oldest: 1, next: 1, voids: Vec::new() }, Outbox::new(Lane::Stream(stream)));
        source.link(tape.link, true, &mut out);
        for far in mesh.neighbours(me.node).iter().filter(|far| far.role == Role::Keeper) {
            source.link(far.link, true, &mut out);
            let keeper = keepers.entry(far.link).or_insert(Keeper::new(&identity(far.node), stream));
            keeper.set_extent(&extent, 0, Some(vote.clone()), &mut out);
            keeper.link(far.link, true, &mut out);
        }
        Self { source, keepers, vote, link: tape.link, extent, committed: Vec::new(), out }
    }

    /// Moves the source's clock.
    pub fn set_time(&mut self, now: Time) {
        self.out.now = now;
    }

    pub fn commit(&mut self, flight: &Flight) {
        self.extent.next = flight.header().seqs().end;
        self.committed.push(flight.clone());
        self.source.committed(flight, &mut self.out);
    }

    /// Takes a message from the relay.
    pub fn message(&mut self, topic: Topic, bytes: &[u8]) {
        if matches!(topic, Topic::Head | Topic::Repair) {
            self.source.message(self.link, topic, bytes, &mut self.out);
        }
    }

    /// Does what is due, and returns what the relay gets.
    pub fn advance(&mut self) -> Vec<Input> {
        let writing = Writing {
            due: 0,
            epoch: EPOCH,
            extent: self.extent.clone(),
            history: 0,
            marked: (self.extent.next, 0),
            confirmed: self.out.now,
        };
        self.source.set_writing(Some(writing), &mut self.out);
        let mut for_relay = Vec::new();
        while !self.out.actions.is_empty() {
            for (link, input) in sent(&mut self.out) {
                let Some(keeper) = self.keepers.get_mut(&link) else {
                    for_relay.push(input);
                    continue;
                };
                let Input::Message { topic, bytes, .. } = input else { continue };
                let mut answers = Outbox { now: self.out.now, ..Outbox::new(self.out.lane) };
                keeper.set_extent(&self.extent, 0, Some(self.vote.clone()), &mut answers);
                keeper.message(link, topic, &bytes, &mut answers);
                while let Some(Read { ticket, seqs }) = keeper.next_read() {
                    let before = |seq| self.committed.partition_point(|flight| flight.header().first < seq);
                    let flights = before(seqs.start + 1).saturating_sub(1)..before(seqs.end);
                    keeper.read_done(ticket, &self.committed[flights], &mut answers);
                }
                for (_, answer) in sent(&mut answers) {
                    let message = match answer {
                        Input::Message { topic, bytes, .. } => Some((topic, bytes)),
                        Input::Frames { frames, .. } => {
                            join(&frames).map(|joined| (Topic::Repair, joined.bytes))
                        }
                        _ => None,
                    };
                    if let Some((topic, bytes)) = message {
                        self.source.message(link, topic, &bytes, &mut self.out);
                    }
                }
            }
        }
        for_relay
    }

    /// On the source's clock.
    pub fn deadline(&self) -> Option<Time> {
        self.source.deadline()
    }
}

/// What was sent, as its link's other end gets it. Repairs may be messages or frames.
fn sent(out: &mut Outbox) -> Vec<(LinkId, Input)> {
    let input = |action| match action {
        Action::Message { link, topic, bytes, .. } => Some((link, Input::Message { link, topic, bytes })),
        Action::Frames { link, frames, .. } => Some((link, Input::Frames { link, frames })),
        _ => None,
    };
    out.actions.drain(..).filter_map(input).collect()
}
