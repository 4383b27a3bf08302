//! Puts a flight's batches into generations.

use bytes::Bytes;
use rankcast_topology::{Hash, MAX_BUNDLED_BYTES};

use super::{
    Addressees, BatchInfo, Content, GenerationInfo, MAX_FLIGHT_GENERATIONS, Record, batch_hash,
    bundle::Bundle,
};
use crate::api::Publish;

/// A batch with its hash, so that a source hashes it only once.
#[derive(Clone, Debug)]
pub struct Hashed {
    pub(super) info: BatchInfo,
    pub(super) hash: Hash,
    pub(super) payload: Bytes,
}

impl Hashed {
    /// Hashes a batch of 1 to [`MAX_BATCH_BYTES`](crate::MAX_BATCH_BYTES). It is for everyone until it is [addressed](Self::addressed).
    pub fn new(Publish { publisher, request, valid_for_ms, payload, .. }: Publish) -> Self {
        Self {
            info: BatchInfo { publisher, request, valid_for_ms, to: Addressees::EVERYONE, seal: None },
            hash: batch_hash(&payload),
            payload,
        }
    }

    /// The same batch, for these receivers.
    #[must_use]
    pub fn addressed(mut self, to: Addressees) -> Self {
        self.info.to = to;
        self
    }

    /// What its publisher said of it.
    pub fn info(&self) -> &BatchInfo {
        &self.info
    }

    /// See [`batch_hash`].
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// Its length.
    pub fn bytes(&self) -> u32 {
        self.payload.len() as u32
    }

    pub(super) fn alone(self) -> (GenerationInfo, Bytes) {
        (
            GenerationInfo { len: self.bytes(), hash: self.hash, content: Content::Batch(self.info) },
            self.payload,
        )
    }
}

/// A flight's generations, not yet signed.
#[derive(Debug, Default)]
pub struct Packed(pub(super) (Vec<GenerationInfo>, Vec<Bytes>));

impl Packed {
    /// Their entries.
    pub fn generations(&self) -> &[GenerationInfo] {
        &self.0.0
    }

    /// The addressees of those of their batches that are not for everyone.
    pub fn addressed(&self) -> impl Iterator<Item = Addressees> {
        let of = |(info, bytes): (&GenerationInfo, &Bytes)| match &info.content {
            Content::Batch(info) => vec![info.to.clone()],
            &Content::Bundle { count, .. } => Record::all(bytes, count).map(|it| it.addressees()).collect(),
        };
        self.0.0.iter().zip(&self.0.1).flat_map(of).filter(|to| !to.is_everyone())
    }
}

/// The last generation, while more batches may join it.
#[derive(Debug)]
enum Open {
    One(Hashed),
    Many(Bundle),
}

/// Takes a flight's batches in order. Consecutive small ones share a generation.
#[derive(Debug, Default)]
pub struct Packer {
    closed: Packed,
    open: Option<Open>,
}

impl Packer {
    /// The generations so far.
    pub fn generations(&self) -> usize {
        self.closed.generations().len() + usize::from(self.open.is_some())
    }

    /// Whether no batch at all would fit.
    pub fn is_full(&self) -> bool {
        self.closed.generations().len() == MAX_FLIGHT_GENERATIONS
    }

    /// Whether the flight can take this batch.
    pub fn has_room(&self, batch: &Hashed) -> bool {
        self.generations() < MAX_FLIGHT_GENERATIONS || self.joins(batch)
    }

    fn shares(batch: &Hashed) -> bool {
        batch.payload.len() <= MAX_BUNDLED_BYTES
    }

    fn joins(&self, batch: &Hashed) -> bool {
        Self::shares(batch)
            && match &self.open {
                None => false,
                Some(Open::One(_)) => true,
                Some(Open::Many(bundle)) => bundle.has_room(batch),
            }
    }

    /// Adds a batch.
    ///
    /// # Panics
    /// Unless it [has room](Self::has_room).
    pub fn push(&mut self, batch: Hashed) {
        assert!(self.has_room(&batch));
        if !self.joins(&batch) {
            self.close();
        }
        match &mut self.open {
            Some(Open::Many(bundle)) => bundle.push(batch),
            Some(Open::One(first)) => {
                let mut bundle = Bundle::default();
                [first.clone(), batch].into_iter().for_each(|batch| bundle.push(batch));
                self.open = Some(Open::Many(bundle));
            }
            None => match Self::shares(&batch) {
                true => self.open = Some(Open::One(batch)),
                false => self.closed.0.extend([batch.alone()]),
            },
        }
    }

    fn close(&mut self) {
        self.closed.0.extend(self.open.take().map(|open| match open {
            Open::One(batch) => batch.alone(),
            Open::Many(bundle) => bundle.close(),
        }));
    }

    /// The generations.
    pub fn finish(mut self) -> Packed {
        self.close();
        self.closed
    }
}
