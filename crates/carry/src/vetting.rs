//! Packets wait here until their parent's voucher has come and been admitted.

use std::mem;

use bytes::Bytes;
use rankcast_evidence::{Flaw, Proof, Terms, Trail, Voucher};
use rankcast_plan::Feed;

use crate::{format::Packet, gate::ParcelId};

/// One flight's vouchers.
#[derive(Debug)]
pub struct Vetting {
    trail: Trail,
    parcels: Vec<(ParcelId, State)>,
    held_bytes: usize,
}

#[derive(Debug)]
enum State {
    Waiting(Vec<Packet>),
    Judged(Result<Voucher, Flaw>),
}

/// Packets, with the verdict on their voucher. They have not been checked against it yet.
pub type Vetted = (Result<Voucher, Flaw>, Vec<Packet>);

impl Vetting {
    pub fn new(terms: Terms) -> Self {
        Self { trail: Trail::new(terms), parcels: Vec::new(), held_bytes: 0 }
    }

    /// Takes more of a parcel. Once its voucher has been judged, returns these packets and all that waited.
    pub fn vet(
        &mut self,
        parcel: ParcelId,
        feed: &Feed,
        voucher: Option<Bytes>,
        mut packets: Vec<Packet>,
    ) -> Option<Vetted> {
        let at = self.parcels.iter().position(|(held, _)| *held == parcel).unwrap_or_else(|| {
            self.parcels.push((parcel, State::Waiting(Vec::new())));
            self.parcels.len() - 1
        });
        let state = &mut self.parcels[at].1;
        let waiting: &mut Vec<_> = match state {
            State::Judged(verdict) => return Some((verdict.clone(), packets)),
            State::Waiting(waiting) => waiting,
        };
        let bytes = |packets: &[Packet]| packets.iter().map(|packet| packet.bytes.len()).sum::<usize>();
        let Some(voucher) = voucher else {
            self.held_bytes += bytes(&packets);
            waiting.append(&mut packets);
            return None;
        };
        self.held_bytes -= bytes(waiting);
        packets.splice(..0, mem::take(waiting));
        let verdict = self.trail.admit(feed, &voucher);
        if verdict.is_ok() {
            self.held_bytes += voucher.len();
        }
        *state = State::Judged(verdict.clone());
        Some((verdict, packets))
    }

    /// A proof that judging a voucher came upon.
    pub fn take_proof(&mut self) -> Option<Proof> {
        self.trail.take_proof()
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }
}

/// Each generation's packets, in the form that an intake takes.
pub fn by_generation(mut packets: Vec<Packet>) -> Vec<(u8, Vec<(u8, Bytes)>)> {
    packets.sort_by_key(|packet| packet.generation);
    let counts: Vec<_> = packets
        .chunk_by(|a, b| a.generation == b.generation)
        .map(|run| (run[0].generation, run.len()))
        .collect();
    let mut packets = packets.into_iter().map(|Packet { index, bytes, .. }| (index, bytes));
    counts
        .into_iter()
        .map(|(generation, count)| (generation, packets.by_ref().take(count).collect()))
        .collect()
}
