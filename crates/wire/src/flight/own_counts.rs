//! How many batches of its own each `addressed_only` receiver has among some numbers. A receiver that knows of that many
//! has missed none there. See journal/addressed-only.md.
//!
//! ```text
//! runs = (seats passed over + 1 ‖ seats ‖ zigzag(count − the last run's count) + 1) × any
//! ```
//!
//! Each number is an Elias gamma code. So a receiver takes about 7 bits, and a group that is listed together hardly more.

use bytes::Bytes;
use rankcast_topology::{Badge, NodeId, StreamId, Topology};
use serde::{Deserialize, Serialize};

use super::Seq;
use crate::{History, encode};

/// Room for 9,000 receivers that are all busy. Counts that would take more are left out, and keepers' denials stand in.
const MAX_RUNS_BYTES: usize = 8 << 10;

/// Stands for the badges of a stream's `addressed_only` receivers, in the order of their ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RosterHash([u8; 8]);

/// An `addressed_only` receiver's place among those of one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seat {
    pub(super) roster: RosterHash,
    pub(super) place: u32,
}

impl Seat {
    /// Those of all the stream's `addressed_only` receivers, in the order of their ids.
    pub fn all(topology: &Topology, stream: StreamId) -> impl Iterator<Item = (NodeId, Badge, Self)> + use<> {
        let takers = topology.extensions.addressed_only.keys().filter(|&&id| topology.carries(id, stream));
        let (ids, badges): (Vec<_>, Vec<_>) =
            takers.filter_map(|&id| Some((id, topology.badge(id)?))).unzip();
        let hash = blake3::derive_key("rankcast roster of addressed_only receivers 1", &encode(&badges));
        let roster = RosterHash(std::array::from_fn(|at| hash[at]));
        (0..).zip(ids).zip(badges).map(move |((place, id), badge)| (id, badge, Self { roster, place }))
    }

    /// One receiver's. It takes as long as [`Self::all`].
    pub fn of(topology: &Topology, stream: StreamId, node: NodeId) -> Option<Self> {
        topology.addressed_only(node)?;
        Self::all(topology, stream).find(|&(id, ..)| id == node).map(|(.., seat)| seat)
    }
}

/// A writer's counts, from [`Self::from`] to the end of the flight or the extent with which it signs them. All those
/// numbers were given in one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Fields", into = "Fields")]
pub struct OwnCounts {
    /// The first of the numbers.
    pub from: Seq,
    /// The log's history up to that number.
    pub follows: History,
    roster: RosterHash,
    /// The batches that were for everyone. The runs leave them out.
    everyone: u32,
    /// Whether a seat that is in no run has had no other batch. Otherwise nothing is said of it.
    is_complete: bool,
    runs: Bytes,
}

/// A tuple, which spares each the names of its fields.
type Fields = (Seq, History, RosterHash, u32, bool, Bytes);

impl From<Fields> for OwnCounts {
    fn from((from, follows, roster, everyone, is_complete, runs): Fields) -> Self {
        Self { from, follows, roster, everyone, is_complete, runs }
    }
}

impl From<OwnCounts> for Fields {
    fn from(it: OwnCounts) -> Self {
        (it.from, it.follows, it.roster, it.everyone, it.is_complete, it.runs)
    }
}

impl OwnCounts {
    /// Takes rising places, each with its batches that were not for everyone.
    pub(super) fn new(
        (from, follows): (Seq, History),
        roster: RosterHash,
        (everyone, is_complete): (u32, bool),
        counts: impl Iterator<Item = (u32, u32)>,
    ) -> Option<Self> {
        let (mut bits, mut counts) = (BitWriter::default(), counts.peekable());
        let (mut end, mut last) = (0, 0);
        while let Some((first, count)) = counts.next() {
            let mut seats = 1;
            while counts.next_if_eq(&(first + seats, count)).is_some() {
                seats += 1;
            }
            let step = i64::from(count) - i64::from(last);
            let zigzag = (step << 1 ^ step >> 63).cast_unsigned();
            [u64::from(first - end) + 1, seats.into(), zigzag + 1].into_iter().for_each(|it| bits.gamma(it));
            (end, last) = (first + seats, count);
        }
        let runs = Bytes::from(bits.bytes);
        (runs.len() <= MAX_RUNS_BYTES).then_some(Self { from, follows, roster, everyone, is_complete, runs })
    }

    /// Whether it speaks to every seat of its roster.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// The bytes that it takes for single receivers.
    pub fn size(&self) -> usize {
        self.runs.len()
    }

    /// Whether it speaks to nobody.
    pub fn is_empty(&self) -> bool {
        !self.is_complete && self.runs.is_empty()
    }

    /// Whether its writer had the same `addressed_only` receivers as the topology that gave this seat.
    pub fn knows(&self, seat: Seat) -> bool {
        self.roster == seat.roster
    }

    /// The number of a receiver's own batches, if it speaks to that receiver.
    pub fn of(&self, seat: Seat) -> Option<u64> {
        let addressed = self.listed(seat.place.into()).or(self.is_complete.then_some(0));
        addressed.filter(|_| self.knows(seat))?.checked_add(self.everyone.into())
    }

    fn listed(&self, place: u64) -> Option<u64> {
        let (mut bits, mut end, mut count) = (BitReader { bytes: &self.runs, at: 0 }, 0_u64, 0_u64);
        loop {
            let (first, seats, zigzag) =
                (end.checked_add(bits.gamma()? - 1)?, bits.gamma()?, bits.gamma()? - 1);
            count = count.checked_add_signed((zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed())?;
            end = first.checked_add(seats)?;
            if place < end {
                return (first <= place).then_some(count);
            }
        }
    }
}

#[derive(Default)]
struct BitWriter {
    bytes: Vec<u8>,
    len: usize,
}

impl BitWriter {
    /// Writes a number above 0: a zero for each of its bits but one, and then those bits from the highest.
    fn gamma(&mut self, number: u64) {
        let width = number.ilog2() as usize + 1;
        self.len += 2 * width - 1;
        self.bytes.resize(self.len.div_ceil(8), 0);
        for bit in (0..width).filter(|bit| number >> bit & 1 == 1) {
            let at = self.len - 1 - bit;
            self.bytes[at / 8] |= 1 << (at % 8);
        }
    }
}

struct BitReader<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl BitReader<'_> {
    fn bit(&mut self) -> Option<u64> {
        let bit = self.bytes.get(self.at / 8)? >> (self.at % 8) & 1;
        self.at += 1;
        Some(bit.into())
    }

    /// The zeros that fill the last byte are no number.
    fn gamma(&mut self) -> Option<u64> {
        let zeros = std::iter::from_fn(|| self.bit()).take(u64::BITS as usize).position(|bit| bit == 1)?;
        (0..zeros).try_fold(1, |number, _| Some(number << 1 | self.bit()?))
    }
}
