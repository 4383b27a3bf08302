//! What is coded, stored and repaired as one.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use rankcast_topology::{Hash, Verified};

use super::{
    Addressees, Batch, Content, FlightHeader, GenerationInfo, Record, Seq,
    attestation::{Tree, leaf},
    batch::Member,
    batch_hash,
};
use crate::History;

/// Bytes that match their entry in a signed header: one batch, or a bundle of small ones. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Generation {
    header: Verified<FlightHeader>,
    index: usize,
    first: Seq,
    payload: Bytes,
    /// For a bundle. It is built when a subscriber first asks for an attestation.
    tree: Option<Arc<OnceLock<Tree>>>,
}

impl Generation {
    /// Accepts `payload` if it is the header's generation at `index`.
    pub fn verify(header: &Verified<FlightHeader>, index: usize, payload: Bytes) -> Option<Self> {
        let info = header.generations.get(index)?;
        let is_well_formed = || match info.content {
            Content::Batch(_) => true,
            Content::Bundle { count, .. } => Record::all(&payload, count).count() == usize::from(count),
        };
        (info.len as usize == payload.len() && info.hash == batch_hash(&payload) && is_well_formed())
            .then(|| Self::verified(header, index, payload))
    }

    pub(super) fn verified(header: &Verified<FlightHeader>, index: usize, payload: Bytes) -> Self {
        let tree = matches!(header.generations[index].content, Content::Bundle { .. }).then(Arc::default);
        Self { header: header.clone(), index, first: header.seqs_of(index as u8).start, payload, tree }
    }

    /// The header that vouches for it.
    pub fn header(&self) -> &Verified<FlightHeader> {
        &self.header
    }

    /// Its place in the flight.
    pub fn index(&self) -> usize {
        self.index
    }

    /// Its first batch's number, by which it is known.
    pub fn seq(&self) -> Seq {
        self.first
    }

    /// Its batches' numbers.
    pub fn seqs(&self) -> Range<Seq> {
        self.first..self.first + self.info().batches()
    }

    /// The history of a subscriber that has taken any of its batches.
    pub fn history(&self) -> History {
        self.header.lineage.unwrap_or_default().after
    }

    /// The history of a subscriber that has taken the batch before them.
    pub fn follows(&self) -> History {
        if self.index == 0 { self.header.lineage.unwrap_or_default().before } else { self.history() }
    }

    /// Its entry in the header.
    pub fn info(&self) -> &GenerationInfo {
        &self.header.generations[self.index]
    }

    /// Its bytes.
    pub fn payload(&self) -> &Bytes {
        &self.payload
    }

    /// The batch with this number, if it holds that.
    pub fn batch(&self, seq: Seq) -> Option<Batch> {
        let place = self.seqs().contains(&seq).then(|| (seq - self.first) as u16)?;
        let Content::Bundle { count, .. } = self.info().content else {
            return Some(Batch::new(self.clone(), None));
        };
        let record = Record::read(&self.payload, count, place)?;
        let member = Member {
            place,
            info: record.info()?,
            payload: self.payload.slice_ref(record.payload),
            key: None,
        };
        Some(Batch::new(self.clone(), Some(member)))
    }

    /// Its batches, in order.
    pub fn batches(self) -> impl Iterator<Item = Batch> {
        self.seqs().map_while(move |seq| self.batch(seq))
    }

    /// The numbers and addressees of those of its batches that are not for everyone.
    pub fn addressed(&self) -> Vec<(Seq, Addressees)> {
        let is_addressed = |(_, to): &(Seq, Addressees)| !to.is_everyone();
        match &self.info().content {
            Content::Batch(info) => Vec::from_iter(Some((self.first, info.to.clone())).filter(is_addressed)),
            &Content::Bundle { count, .. } => self
                .seqs()
                .zip(Record::all(&self.payload, count).map(|it| it.addressees()))
                .filter(is_addressed)
                .collect(),
        }
    }

    /// The most memory that its batches' attestations add to it.
    pub fn tree_bytes(&self) -> usize {
        self.tree.as_ref().map_or(0, |_| Tree::bytes(self.info().batches() as usize))
    }

    /// The siblings on the way from a bundled batch to the root.
    pub(super) fn path(&self, place: u16) -> Vec<Hash> {
        let leaves = self.clone().batches().map(|batch| leaf(batch.info(), batch_hash(batch.payload())));
        self.tree
            .as_ref()
            .map_or(Vec::new(), |tree| tree.get_or_init(|| Tree::new(leaves.collect())).path(place))
    }
}
