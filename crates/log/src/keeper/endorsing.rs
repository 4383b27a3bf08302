//! Repairs of flights whose key the topology no longer vouches for. Each waits for the writer to sign its header anew.
//! The log keeps the old signature, and new ones are [saved beside it](super::gathering).

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use rankcast_topology::{NodeId, Signed};
use rankcast_wire::{
    Flight, FlightHeader, Outbox, Seq, Time,
    disk::{Op, Outcome},
};

use super::{Served, gathering, reads::Reader, replica::Replica};
use crate::{
    entry::{assemble, open_frame},
    group::Group,
    message::{MAX_ENDORSED, Message},
    store::MAX_READ,
};

/// How long the writer may take beyond two round trips. Other repairs may wait behind these meanwhile.
const PATIENCE: Duration = Duration::from_millis(300);

/// A header as it was stored, and its batches' bytes.
pub type StoredFlight = (Signed<FlightHeader>, Bytes);

/// The repairs that wait for the writer, each by its ticket and with its deadline, and those that no longer do.
#[derive(Default)]
pub struct Endorsing {
    waiting: BTreeMap<u64, (Time, Vec<StoredFlight>)>,
    ended: Vec<(Served, Vec<NodeId>)>,
}

impl Endorsing {
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.ended.is_empty()
    }

    pub fn next_ended(&mut self) -> Option<(Served, Vec<NodeId>)> {
        self.ended.pop()
    }

    /// The answer to the keeper's own read, if that has ended.
    pub fn take_gathered(&mut self) -> Option<Vec<Flight>> {
        self.ended
            .extract_if(.., |(served, _)| served.ticket == gathering::TICKET)
            .next()
            .map(|(served, _)| served.flights)
    }

    /// Takes the writer's answer.
    pub fn take(
        &mut self,
        ticket: u64,
        headers: Vec<Signed<FlightHeader>>,
        group: &mut Group,
        out: &mut Outbox,
    ) {
        let Some((_, stored)) = self.waiting.remove(&ticket) else { return };
        let (flights, signers) = endorsed(&stored, headers, group);
        if flights.is_empty() {
            alarm(ticket, "its source has not signed it anew. Is a `topology_fork` unmerged?", group, out);
        }
        self.ended.push((Served { ticket, flights }, signers));
    }

    /// Gives up on answers that are overdue. It is called at each beat.
    pub fn beat(&mut self, group: &mut Group, out: &mut Outbox) {
        let now = out.now;
        for (ticket, _) in self.waiting.extract_if(.., |_, (until, _)| *until <= now) {
            alarm(ticket, NO_WRITER, group, out);
            self.ended.push((Served { ticket, flights: Vec::new() }, Vec::new()));
        }
    }
}

const NO_WRITER: &str = "waits for a source to write the stream and sign it anew";

/// No repair waits for a keeper's own reads, so those raise none.
fn alarm(ticket: u64, why: &str, group: &mut Group, out: &mut Outbox) {
    if ticket != gathering::TICKET {
        let detail = format!("a stored flight is under a revoked or unknown key, and {why}");
        group.alarm("flight_unverifiable", detail, out);
    }
}

fn first_of(header: &Signed<FlightHeader>) -> Option<Seq> {
    Some(header.peek().ok()?.first)
}

/// The stored flights under new headers, up to the first that does not fit, and the sources that first signed them.
fn endorsed(
    stored: &[StoredFlight],
    headers: impl IntoIterator<Item = Signed<FlightHeader>>,
    group: &Group,
) -> (Vec<Flight>, Vec<NodeId>) {
    let signers = stored.iter().map_while(|(old, _)| Some(old.peek().ok()?.signer)).collect();
    let endorsed = |(new, (old, payloads)): (_, &StoredFlight)| {
        let header = FlightHeader::verify(new, &group.mesh, group.id).ok()?;
        let is_same = *header == FlightHeader { signer: header.signer, ..old.peek().ok()? };
        assemble(is_same.then_some(header)?, payloads.clone())
    };
    (headers.into_iter().zip(stored).map_while(endorsed).collect(), signers)
}

impl Replica {
    /// Answers a repair with the flights that the topology vouches for, up to the first that it does not. If that is
    /// the very first, the answer waits for the writer, or else for a file of the headers that one has signed.
    pub fn vouch(
        &mut self,
        ticket: u64,
        mut stored: Vec<StoredFlight>,
        group: &mut Group,
        out: &mut Outbox,
    ) -> Option<Served> {
        let verify = |header: &Signed<_>| FlightHeader::verify(header.clone(), &group.mesh, group.id).ok();
        let flights: Vec<Flight> = stored
            .iter()
            .map_while(|(header, payloads)| assemble(verify(header)?, payloads.clone()))
            .collect();
        if !flights.is_empty() || stored.first().is_none_or(|(header, _)| verify(header).is_some()) {
            return Some(Served { ticket, flights });
        }
        stored.truncate(MAX_ENDORSED);
        // A writer's key is the one that receivers are surest to know.
        let first = stored
            .first()
            .and_then(|(header, _)| first_of(header))
            .filter(|_| !self.fencing.has_writer(out.now));
        let Some(file) = first.and_then(|seq| self.store.endorsements.file(seq, self.store.label)) else {
            return self.ask_writer(ticket, stored, group, out);
        };
        let read = Op::Read { file, offset: 0, len: MAX_READ as usize };
        let is_started = self.reads.start(Reader::Headers { ticket, stored }, (read, Vec::new()), out);
        (!is_started).then_some(Served { ticket, flights })
    }

    /// Goes on with such a repair, once the file has been read.
    pub fn take_headers(
        &mut self,
        (ticket, stored): (u64, Vec<StoredFlight>),
        read: Result<Outcome, String>,
        group: &mut Group,
        out: &mut Outbox,
    ) -> Option<Served> {
        let saved = if let Ok(Outcome::Read(bytes)) = read { open_frame::<Vec<_>>(&bytes) } else { None };
        let first = stored.first().and_then(|(header, _)| first_of(header));
        let headers =
            saved.into_iter().flat_map(|(headers, _)| headers).skip_while(|it| first_of(it) != first);
        let (flights, signers) = endorsed(&stored, headers, group);
        if flights.is_empty() {
            first.into_iter().for_each(|seq| self.store.endorsements.forget(seq));
            return self.ask_writer(ticket, stored, group, out);
        }
        self.reads.endorsing.ended.push((Served { ticket, flights }, signers));
        None
    }

    fn ask_writer(
        &mut self,
        ticket: u64,
        stored: Vec<StoredFlight>,
        group: &mut Group,
        out: &mut Outbox,
    ) -> Option<Served> {
        let Some(writer) = self.fencing.fence.source.filter(|&source| group.link_to(source).is_some()) else {
            alarm(ticket, NO_WRITER, group, out);
            return Some(Served { ticket, flights: Vec::new() });
        };
        let headers = stored.iter().map(|(header, _)| header.clone()).collect();
        group.send(writer, &Message::Endorse { ticket, headers }, out);
        let until = out.now + PATIENCE + 2 * group.round_trip(writer);
        self.reads.endorsing.waiting.insert(ticket, (until, stored));
        None
    }
}
