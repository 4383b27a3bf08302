//! What is coded, stored and repaired as one.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use rankcast_topology::Verified;

use super::{
    Addressees, Batch, BatchInfo, Content, Excerpt, FlightHeader, GenerationInfo, Record, Seq,
    attestation::{Inclusion, Tree, leaf},
    batch::Member,
    batch_hash,
};
use crate::History;

/// Bytes that match their entry in a signed header: one batch, a bundle of small ones, or one batch out of a
/// bundle. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Generation {
    header: Verified<FlightHeader>,
    index: usize,
    first: Seq,
    payload: Bytes,
    form: Form,
}

#[derive(Clone, Debug)]
enum Form {
    Batch,
    /// Its tree is built when a path is first asked for.
    Bundle(Arc<OnceLock<Tree>>),
    Excerpt(Arc<Inclusion>),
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
        let form = match header.generations[index].content {
            Content::Batch(_) => Form::Batch,
            Content::Bundle { .. } => Form::Bundle(Arc::default()),
        };
        Self { header: header.clone(), index, first: header.seqs_of(index as u8).start, payload, form }
    }

    /// Accepts one batch out of one of the header's bundles. The result has just that batch's number.
    pub fn verify_excerpt(header: &Verified<FlightHeader>, excerpt: Excerpt) -> Option<Self> {
        let (inclusion, payload) = excerpt.check(header)?;
        let (index, place) = (inclusion.generation, Seq::from(inclusion.place));
        let (first, form) = (header.seqs_of(index).start + place, Form::Excerpt(Arc::new(inclusion)));
        Some(Self { header: header.clone(), index: index.into(), first, payload, form })
    }

    /// The batch with this number by itself, if it holds that and is a bundle.
    pub fn excerpt(&self, seq: Seq) -> Option<Excerpt> {
        let batch = self.batch(seq)?;
        Some(Excerpt {
            inclusion: batch.inclusion()?,
            seal: batch.info().seal,
            payload: batch.payload().clone(),
        })
    }

    /// Whether it is one batch out of a bundle. Its [entry](Self::info) is then the bundle's, and its
    /// [bytes](Self::payload) are the batch's.
    pub fn is_excerpt(&self) -> bool {
        matches!(self.form, Form::Excerpt(_))
    }

    /// Its batch's entry, or else how many records its bytes hold.
    pub(super) fn contents(&self) -> Result<&BatchInfo, u16> {
        match (&self.form, &self.info().content) {
            (Form::Excerpt(inclusion), _) => Ok(&inclusion.info),
            (_, Content::Batch(info)) => Ok(info),
            (_, &Content::Bundle { count, .. }) => Err(count),
        }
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
        self.first..self.first + self.contents().map_or_else(Seq::from, |_| 1)
    }

    /// The history of a subscriber that has taken any of its batches.
    pub fn history(&self) -> History {
        self.header.lineage.unwrap_or_default().after
    }

    /// The history of a subscriber that has taken the batch before them.
    pub fn follows(&self) -> History {
        if self.first == self.header.first {
            self.header.lineage.unwrap_or_default().before
        } else {
            self.history()
        }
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
        let Err(count) = self.contents() else {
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
        match self.contents() {
            Ok(info) => Vec::from_iter(Some((self.first, info.to.clone())).filter(is_addressed)),
            Err(count) => self
                .seqs()
                .zip(Record::all(&self.payload, count).map(|it| it.addressees()))
                .filter(is_addressed)
                .collect(),
        }
    }

    /// The most memory that its batches' attestations add to it.
    pub fn tree_bytes(&self) -> usize {
        match &self.form {
            Form::Batch => 0,
            Form::Bundle(_) => Tree::bytes(self.info().batches() as usize),
            Form::Excerpt(it) => {
                size_of::<Inclusion>() + size_of_val(&it.path[..]) + it.info.to.bytes().len()
            }
        }
    }

    /// The way from one of its batches to the root, if that is in a bundle.
    pub(super) fn inclusion(&self, place: u16, info: &BatchInfo) -> Option<Inclusion> {
        let leaves = self.clone().batches().map(|batch| leaf(batch.info(), batch_hash(batch.payload())));
        match &self.form {
            Form::Batch => None,
            Form::Bundle(tree) => {
                let path = tree.get_or_init(|| Tree::new(leaves.collect())).path(place);
                Some(Inclusion { generation: self.index as u8, place, info: info.clone(), path })
            }
            Form::Excerpt(inclusion) => Some(Inclusion::clone(inclusion)),
        }
    }
}
