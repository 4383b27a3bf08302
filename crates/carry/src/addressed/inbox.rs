//! The receiver's end. The first true extract of a batch counts, and every other is checked too, or a liar on the slower line
//! would go unnamed.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use rankcast_codec::{Decoder, Encoder};
use rankcast_evidence::SignedExtracts;
use rankcast_topology::{LinkId, Signed, Verified};
use rankcast_wire::{
    Budget, Counter, FlightHeader, Generation, Identity, MAX_BATCH_BYTES, Outbox, Seq, decode,
};

use super::{ExtractParcel, owed::Owed};
use crate::{
    Collected,
    format::{Frame, Shards},
    gate::Gate,
};

/// A parent sends one parcel after another, so only a path that reorders leaves several open.
const MOST_OPEN: usize = 16;
/// What is held of one link's parcels: two of the largest.
const MOST_HELD_BYTES: usize = 4 * rankcast_wire::MAX_FLIGHT_GENERATIONS * MAX_BATCH_BYTES;
/// The slower line brings the same headers a little later.
const HEADERS_KEPT: usize = 16;
/// The signatures that a link may have checked in vain: each second, and at once.
const IN_VAIN: (f64, u64) = (200.0, 200);
/// Proofs a second, and at once. One names a liar.
const PROOFS: (f64, u64) = (2.0, 4);

#[derive(Debug)]
struct Uplink {
    /// The oldest first. One that has been read stays with no shards, so that its parity starts nothing.
    open: VecDeque<(u32, Option<Shards>)>,
    in_vain: Budget,
}

impl Default for Uplink {
    fn default() -> Self {
        Self { open: VecDeque::new(), in_vain: Budget::new(IN_VAIN.0, IN_VAIN.1) }
    }
}

impl Uplink {
    /// Takes a frame, and returns the bytes of the parcel that it completes.
    fn add(&mut self, frame: Frame, out: &mut Outbox) -> Option<Vec<u8>> {
        while self.open.len() > MOST_OPEN || self.held_bytes() > MOST_HELD_BYTES {
            self.open.pop_front();
        }
        let serial = frame.head.serial;
        let at = self.open.iter().rposition(|&(open, _)| open == serial).unwrap_or_else(|| {
            self.open.push_back((serial, Some(Shards::default())));
            self.open.len() - 1
        });
        let shards = &mut self.open[at].1;
        out.count(Counter::Malformed, shards.as_mut()?.insert(frame).is_none().into());
        shards.take_if(|shards| shards.is_whole())?.into_manifest()
    }

    fn held_bytes(&self) -> usize {
        self.open.iter().flat_map(|(_, shards)| shards).map(Shards::held_bytes).sum()
    }
}

/// One stream's extracts, on their way into a receiver.
#[derive(Debug)]
pub struct Inbox {
    uplinks: BTreeMap<LinkId, Uplink>,
    /// The latest first.
    headers: VecDeque<Verified<FlightHeader>>,
    pub owed: Owed,
    encoder: Encoder,
    decoder: Decoder,
    proofs: Budget,
}

impl Inbox {
    pub fn new(identity: &Identity) -> Self {
        Self {
            uplinks: BTreeMap::new(),
            headers: VecDeque::new(),
            owed: Owed::default(),
            encoder: Encoder::new(),
            decoder: Decoder::new(identity.seed("extract decoder")),
            proofs: Budget::new(PROOFS.0, PROOFS.1),
        }
    }

    /// Takes the frames of extracts out of a link's. The receiver needs no batch below `next`.
    pub fn frames(
        &mut self,
        (link, frames): (LinkId, &mut Vec<Bytes>),
        (gate, next): (&mut Gate, Seq),
        out: &mut Outbox,
    ) -> Collected {
        let mut collected = Collected::default();
        for frame in
            frames.extract_if(.., |frame| ExtractParcel::head(frame).is_some()).filter_map(Frame::parse)
        {
            let Some(bytes) = self.uplinks.entry(link).or_default().add(frame, out) else { continue };
            let parcel = decode::<SignedExtracts>(&bytes);
            match parcel.and_then(|it| Some((self.header(link, &it.header, (gate, next), out)?, it))) {
                Some((header, parcel)) => {
                    self.read(link, (&header, &parcel), (gate, next), &mut collected, out)
                }
                None => out.count(Counter::ParcelsDropped, 1),
            }
        }
        collected
    }

    /// A header that fails proves nothing, as the sender may hold another version of the topology.
    fn header(
        &mut self,
        link: LinkId,
        signed: &Signed<FlightHeader>,
        (gate, next): (&Gate, Seq),
        out: &Outbox,
    ) -> Option<Verified<FlightHeader>> {
        if let Some(header) = self.headers.iter().find(|header| header.signed() == signed) {
            return Some(header.clone());
        }
        let in_vain = Some(&mut self.uplinks.get_mut(&link)?.in_vain).filter(|it| it.has(out.now, 1))?;
        let header = FlightHeader::verify(signed.clone(), &gate.mesh, gate.stream).ok();
        in_vain.charge(out.now, header.as_ref().is_none_or(|header| header.seqs().end <= next).into());
        self.headers.truncate(HEADERS_KEPT - 1);
        self.headers.push_front(header.clone()?);
        header
    }

    fn read(
        &mut self,
        link: LinkId,
        (header, parcel): (&Verified<FlightHeader>, &SignedExtracts),
        (gate, next): (&mut Gate, Seq),
        collected: &mut Collected,
        out: &mut Outbox,
    ) {
        let (mut spoiled, mut from) = (Vec::new(), 0);
        for extract in &parcel.extracts {
            let seqs = extract.seqs(header);
            let is_in_order = std::mem::replace(&mut from, seqs.end) <= seqs.start && !seqs.is_empty();
            let mut batches = extract.verify(header, &mut self.encoder);
            if batches.is_none() {
                spoiled.push(extract);
                batches = extract.correct(header, &mut self.decoder);
                out.count(Counter::Corrected, batches.is_some().into());
            }
            out.count(Counter::Receptions, extract.is_coded().into());
            if let Some(batches) =
                batches.filter(|it| self.owed.add(it, Some(link), gate, out.now) && seqs.end > next)
            {
                [Counter::Handled, Counter::SignedCopies]
                    .into_iter()
                    .for_each(|it| out.count(it, seqs.end - seqs.start));
                collected.batches.push(batches);
            }
            // No honest parent sends more than the flight holds, and each extract costs a hash or a decoding.
            if !is_in_order {
                break;
            }
        }
        let Some(first) = spoiled.first() else { return };
        out.count(Counter::FalseCopies, spoiled.len() as u64);
        match gate.terms(header).and_then(|terms| parcel.proof(first, &terms)) {
            Some(proof) => collected.proofs.extend(self.proofs.take(out.now, 1).then_some(proof)),
            None => gate.tallies.add_false_on(link, gate.mesh.far_key(gate.node, link), spoiled.len(), out),
        }
    }

    /// Takes a batch that came by repair, and had not come before.
    pub fn repaired(&mut self, batches: &Generation, gate: &mut Gate, out: &Outbox) {
        self.owed.add(batches, None, gate, out.now);
    }

    /// A link came up or went down. Its neighbour may have restarted, with new serials.
    pub fn link(&mut self, link: LinkId) {
        self.uplinks.remove(&link);
        self.owed.link(link);
    }

    /// Forgets the headers that it has checked, as a new topology may have revoked their key.
    pub fn forget_headers(&mut self) {
        self.headers.clear();
    }

    pub fn held_bytes(&self) -> usize {
        self.uplinks.values().map(Uplink::held_bytes).sum()
    }
}
