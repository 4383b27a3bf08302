//! Repairs of flights whose key the topology no longer vouches for. Each waits for the writer to sign its header anew.
//! The disk keeps the old signature.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use rankcast_topology::{NodeId, Signed};
use rankcast_wire::{Flight, FlightHeader, Outbox, Time};

use super::{Served, replica::Replica};
use crate::{
    entry::assemble,
    group::Group,
    message::{MAX_ENDORSED, Message},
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

    /// Takes the writer's answer.
    pub fn take(
        &mut self,
        ticket: u64,
        headers: Vec<Signed<FlightHeader>>,
        group: &mut Group,
        out: &mut Outbox,
    ) {
        let Some((_, stored)) = self.waiting.remove(&ticket) else { return };
        let signers = stored.iter().map_while(|(old, _)| Some(old.peek().ok()?.signer)).collect();
        let endorsed = |(new, (old, payloads)): (_, StoredFlight)| {
            let header = FlightHeader::verify(new, &group.mesh, group.id).ok()?;
            let is_same = *header == FlightHeader { signer: header.signer, ..old.peek().ok()? };
            assemble(is_same.then_some(header)?, payloads)
        };
        let flights: Vec<_> = headers.into_iter().zip(stored).map_while(endorsed).collect();
        if flights.is_empty() {
            alarm("its source has not signed it anew. Is a `topology_fork` unmerged?", group, out);
        }
        self.ended.push((Served { ticket, flights }, signers));
    }

    /// Gives up on answers that are overdue. It is called at each beat.
    pub fn beat(&mut self, group: &mut Group, out: &mut Outbox) {
        let now = out.now;
        for (ticket, _) in self.waiting.extract_if(.., |_, (until, _)| *until <= now) {
            alarm(NO_WRITER, group, out);
            self.ended.push((Served { ticket, flights: Vec::new() }, Vec::new()));
        }
    }
}

const NO_WRITER: &str = "waits for a source to write the stream and sign it anew";

fn alarm(why: &str, group: &mut Group, out: &mut Outbox) {
    group.alarm(
        "flight_unverifiable",
        format!("a stored flight is under a revoked or unknown key, and {why}"),
        out,
    );
}

impl Replica {
    /// Answers a repair with the flights that the topology vouches for, up to the first that it does not. If that is
    /// the very first, the answer waits for the writer.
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
        let Some(writer) = self.fencing.fence.source.filter(|&source| group.link_to(source).is_some()) else {
            alarm(NO_WRITER, group, out);
            return Some(Served { ticket, flights });
        };
        stored.truncate(MAX_ENDORSED);
        let headers = stored.iter().map(|(header, _)| header.clone()).collect();
        group.send(writer, &Message::Endorse { ticket, headers }, out);
        let until = out.now + PATIENCE + 2 * group.round_trip(writer);
        self.reads.endorsing.waiting.insert(ticket, (until, stored));
        None
    }
}
