//! Entries, and the checksummed frames that hold them. A writer frames an entry once, and keepers
//! store and pass on those same bytes.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use rankcast_topology::{Signed, Verified, or_default_at_end};
use rankcast_wire::{Epoch, Flight, FlightHeader, History, Lineage, Seq, charter::Charter, decode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    address_index::AddressIndex,
    epoch::Position,
    ledger::{Annex, Ledger, Receipts, Step},
    message::State,
    store::FirstState,
};

/// A frame starts with its body's length and CRC-32, both little-endian.
pub const FRAME_HEAD: usize = 8;

/// The start of a frame that holds `value`, and then `payloads`.
pub fn frame_start(value: &impl Serialize, payloads: &[Bytes]) -> Bytes {
    let mut start = postcard::to_extend(value, vec![0; FRAME_HEAD]).expect("records always encode");
    let (head, value) = start.split_at_mut(FRAME_HEAD);
    let (mut len, mut checksum) = (0, crc32fast::Hasher::new());
    for part in [&*value].into_iter().chain(payloads.iter().map(|payload| &payload[..])) {
        len += part.len() as u32;
        checksum.update(part);
    }
    head[..4].copy_from_slice(&len.to_le_bytes());
    head[4..].copy_from_slice(&checksum.finalize().to_le_bytes());
    start.into()
}

/// A frame that holds `value` alone.
pub fn frame(value: &impl Serialize) -> Bytes {
    frame_start(value, &[])
}

/// The length of the frame that `bytes` start with, going by its head.
pub fn frame_len(bytes: &[u8]) -> Option<usize> {
    (u32::from_le_bytes(*bytes.first_chunk()?) as usize).checked_add(FRAME_HEAD)
}

/// Cuts `bytes` into frames, unchecked, up to the first that is incomplete.
pub fn frames(mut bytes: Bytes) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || {
        let len = frame_len(&bytes).filter(|&len| len <= bytes.len())?;
        Some(bytes.split_to(len))
    })
}

/// A frame's value and what follows it, if the checksum holds.
pub fn open_frame<T: DeserializeOwned>(frame: &Bytes) -> Option<(T, Bytes)> {
    let (head, body) = frame.split_at_checked(FRAME_HEAD)?;
    if frame_len(head) != Some(frame.len()) || head[4..] != crc32fast::hash(body).to_le_bytes() {
        return None;
    }
    let (value, rest) = rankcast_topology::take_decoded(body)?;
    Some((value, frame.slice_ref(rest)))
}

/// What a segment file holds after its checkpoint.
#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    /// An entry. A flight's batches follow it in the frame.
    Entry(Entry),
    /// [`Self::Reset`] in a segment of format 1. The ledger's annex may follow.
    FirstReset(Ledger),
    /// [`Self::State`] in a segment of format 1.
    FirstState(FirstState),
    /// The log starts afresh after a peer's expired entries, under the charter that those left.
    Reset(
        Option<Arc<Charter>>,
        Ledger,
        Annex,
        #[serde(deserialize_with = "or_default_at_end")] Box<AddressIndex>,
    ),
    /// Ends a group of records that were synced together. Without it they do not count.
    State(State),
}

/// One link of the log's chain.
#[derive(Debug, Serialize, Deserialize)]
pub struct Entry {
    pub at: Position,
    /// The epoch of the entry before.
    pub after: Epoch,
    pub body: Body,
    /// It ends the frame, after any batches, where releases before 0.4.0 neither look nor write.
    #[serde(skip)]
    pub lineage: Lineage,
    /// The rest of the frame that it was read from.
    #[serde(skip)]
    pub payloads: Bytes,
}

/// What an entry says.
#[derive(Debug, Serialize, Deserialize)]
pub enum Body {
    /// An opening without a charter, as releases up to 0.4.0 wrote.
    Open(Seq),
    /// The next batches.
    Flight(Signed<FlightHeader>),
    /// An epoch begins or the seats change, and the next batch has this number.
    Charter(Seq, Arc<Charter>),
}

impl Entry {
    /// The entry in a frame and its batches' bytes, if the frame is sound.
    pub fn open(frame: &Bytes) -> Option<(Self, Bytes)> {
        match open_frame(frame)? {
            (Record::Entry(mut entry), payloads) if entry.at.index > 0 => {
                entry.attach(&payloads);
                Some((entry, payloads))
            }
            _ => None,
        }
    }

    /// Takes its lineage and its batches from the rest of its frame.
    pub fn attach(&mut self, rest: &Bytes) {
        let batches = match &self.body {
            Body::Open(_) | Body::Charter(..) => Vec::new(),
            Body::Flight(signed) => signed.peek().map(|header| header.generations).unwrap_or_default(),
        };
        let end = batches.iter().fold(0, |end: usize, batch| end.saturating_add(batch.len as usize));
        self.lineage = rest.get(end..).and_then(decode).unwrap_or_default();
        self.payloads = rest.clone();
    }

    /// The entry before.
    pub fn previous(&self) -> Position {
        Position { epoch: self.after, index: self.at.index.saturating_sub(1) }
    }

    /// Its batches' numbers, if it is a flight.
    pub fn seqs(&self) -> Option<Range<Seq>> {
        let Body::Flight(signed) = &self.body else { return None };
        Some(signed.peek().ok()?.seqs())
    }

    /// Its charter, if it is one.
    pub fn charter(&self) -> Option<&Arc<Charter>> {
        match &self.body {
            Body::Charter(_, charter) => Some(charter),
            _ => None,
        }
    }

    /// What it does to a ledger.
    pub fn step(&self) -> Option<Step> {
        let (next, receipts) = match &self.body {
            Body::Open(next) | Body::Charter(next, _) => (*next, Receipts::default()),
            Body::Flight(signed) => {
                let header = signed.peek().ok()?;
                (header.seqs().end, Receipts::of(&header, &self.payloads)?)
            }
        };
        Some(Step { epoch: self.at.epoch, next, receipts, history: self.lineage.after })
    }
}

/// What an entry's history differs by from that of the flights up to it, under this charter. A writer whose memory is put
/// back may give one place to two charters, and the histories must tell those apart (rule 11). Seats without runs give 0,
/// as logs from before charters need.
pub fn salt(charter: &Charter) -> History {
    let ids = charter
        .lists()
        .flat_map(|seats| seats.runs.values().map(|run| run.id.rotate_left(seats.need as u32)));
    // The ids are random, so any mixing will do.
    ids.fold(0, |salt, id| (salt ^ id).wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(32))
}

/// Checks a stored flight's batches against its header.
pub fn assemble(header: Verified<FlightHeader>, mut payloads: Bytes) -> Option<Flight> {
    let lens = header.generations.iter().map(|batch| batch.len as usize);
    let payloads = lens.map(|len| payloads.split_to(len.min(payloads.len()))).collect();
    Flight::verify(header, payloads)
}
