//! Segment files. Each starts with a checkpoint, which lists where the entries of the segment
//! before are, so that a keeper starts by reading checkpoints and its last segment alone.

use bytes::Bytes;
use rankcast_topology::{DeploymentId, StreamId};
use rankcast_wire::{History, RequestTerms, decode};
use serde::{Deserialize, Serialize};

use super::{charters::Charters, index::Slot};
use crate::{
    address_index::{AddressIndex, FlightAddresses},
    entry::{FRAME_HEAD, Record, frame, open_frame},
    ledger::{Annex, Ledger},
};

/// The version of everything in a segment after its label.
const FORMAT: u32 = 2;
/// The format of releases up to 0.4.0. It has no charters, and is only read.
const FIRST_FORMAT: u32 = 1;

/// Says whose a segment is. Its own layout never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    format: u32,
    deployment: DeploymentId,
    stream: StreamId,
}

/// The log as it was when a segment began.
#[derive(Debug, Default)]
pub struct Checkpoint {
    pub base: Ledger,
    /// The segment whose checkpoint lists the entries up to `listed`.
    pub previous: u64,
    pub listed: u64,
    /// The entries after `listed`.
    pub slots: Vec<Slot>,
    /// Those of the whole log.
    pub charters: Charters,
}

impl Label {
    /// How every segment's name starts.
    pub const PREFIX: &str = "log-";
    /// A segment's label ends within this many bytes.
    pub const MAX_END: usize = 32;

    pub fn new(deployment: DeploymentId, stream: StreamId) -> Self {
        Self { format: FORMAT, deployment, stream }
    }

    /// How the names of the stream's segments start.
    pub fn prefix(&self) -> String {
        format!("{}{}-", Self::PREFIX, self.stream.0)
    }

    /// How the name of the stream's [tally](super::Tally) starts.
    pub fn tally_prefix(&self) -> String {
        format!("aged-{}-", self.stream.0)
    }

    /// How the names of the files of the stream's [patches](super::patches) start.
    pub fn patch_prefix(&self) -> String {
        format!("kept-{}-", self.stream.0)
    }

    /// The empty file that says that a new disk has yet to be reported as refilled.
    pub fn refill_note(&self) -> String {
        format!("{}refilling", self.patch_prefix())
    }

    /// A segment's file name.
    pub fn file(&self, segment: u64) -> String {
        format!("{}{segment:012}", self.prefix())
    }

    /// The segment that a file is.
    pub fn segment(&self, file: &str) -> Option<u64> {
        let segment = file.strip_prefix(&self.prefix())?.parse().ok()?;
        (segment < u64::MAX / 2 && self.file(segment) == file).then_some(segment)
    }

    /// Whether a segment that starts with these bytes has this label.
    pub fn starts(&self, bytes: &[u8]) -> bool {
        bytes.get(FRAME_HEAD..).and_then(decode).is_some_and(|label| self.reads(label))
    }

    fn reads(&self, label: Self) -> bool {
        label == *self || label == Self { format: FIRST_FORMAT, ..*self }
    }

    /// A segment's first frame.
    pub fn write(&self, checkpoint: &Checkpoint) -> Bytes {
        let Checkpoint { base, previous, listed, slots, charters } = checkpoint;
        let histories: Vec<_> = slots.iter().map(|slot| slot.step.history).collect();
        let (annex, last_terms) = base.annex().with_terms(());
        let terms: Vec<_> = slots.iter().map(|slot| &slot.step.receipts.terms).collect();
        let addresses =
            (&base.addresses, Vec::from_iter(slots.iter().map(|slot| &slot.step.receipts.addresses)));
        frame(&(
            self,
            charters,
            (base, previous, listed, slots),
            annex,
            histories,
            (last_terms, terms),
            addresses,
        ))
    }

    /// The checkpoint in a first frame, unless it is torn or damaged. A sound one that this keeper
    /// cannot use is an error, so that it is never overwritten.
    pub fn read(&self, frame: &Bytes) -> Result<Option<Checkpoint>, String> {
        let Some((label, rest)) = open_frame::<Self>(frame) else { return Ok(None) };
        let is_known = matches!(label.format, FIRST_FORMAT | FORMAT);
        let is_foreign = !is_known && label.deployment != self.deployment;
        if is_foreign && open_frame::<Record>(frame).is_some() {
            // It is no label. The file has lost its start, as when it is emptied under a running keeper.
            Ok(None)
        } else if !is_known {
            Err(format!("it has format {}, and this build reads format {FORMAT}; upgrade", label.format))
        } else if !self.reads(label) {
            Err(format!("it is from another deployment or stream ({}); move it away", label.deployment))
        } else {
            Ok(Checkpoint::decode(label.format, &rest))
        }
    }
}

/// What follows a checkpoint's slots. Releases before 0.4.0 stored only the first of these, or neither.
#[derive(Deserialize)]
struct Ending {
    #[serde(deserialize_with = "rankcast_topology::or_default_at_end")]
    annex: Annex<()>,
    #[serde(deserialize_with = "rankcast_topology::or_default_at_end")]
    histories: Vec<History>,
    /// The annex's terms, and each slot's. Releases before 0.6.0 stored none.
    #[serde(deserialize_with = "rankcast_topology::or_default_at_end")]
    terms: (Vec<RequestTerms>, Vec<Box<[RequestTerms]>>),
    /// The base's addresses, and each slot's. Releases up to 0.6.0 stored none.
    #[serde(deserialize_with = "rankcast_topology::or_default_at_end")]
    addresses: (AddressIndex, Vec<FlightAddresses>),
}

impl Checkpoint {
    fn decode(format: u32, bytes: &[u8]) -> Option<Self> {
        let (charters, rest) = match format {
            FIRST_FORMAT => (Charters::default(), bytes),
            _ => postcard::take_from_bytes(bytes).ok()?,
        };
        let ((base, previous, listed, slots), rest) = postcard::take_from_bytes(rest).ok()?;
        let mut checkpoint = Self { base, previous, listed, slots, charters };
        let Ending { annex, histories, terms: (last_terms, terms), addresses } = decode(rest)?;
        checkpoint.base.addresses = addresses.0;
        checkpoint.slots.iter_mut().zip(addresses.1).for_each(|(slot, to)| slot.step.receipts.addresses = to);
        checkpoint.base.attach(Some(annex.with_terms(last_terms).0));
        checkpoint.slots.iter_mut().zip(terms).for_each(|(slot, terms)| slot.step.receipts.terms = terms);
        checkpoint.slots.iter_mut().zip(histories).for_each(|(slot, history)| slot.step.history = history);
        Some(checkpoint)
    }
}
