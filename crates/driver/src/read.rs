//! What one read of a socket brings.

use std::ops::{Deref, DerefMut};

use rankcast_link::{Kind, runs};

/// Datagrams end to end. The last may be shorter than the others.
pub struct Read {
    /// The datagrams.
    pub bytes: Buffer,
    /// The memory that they hold on to.
    pub held: usize,
}

/// Memory that frames can be opened in.
pub enum Buffer {
    /// A copy.
    Owned(Vec<u8>),
    /// The host's own, which it gets back when this is dropped.
    Lent(Box<dyn DerefMut<Target = [u8]> + Send>),
}

impl Read {
    /// A copy, which holds on to nothing more.
    pub fn copy(bytes: &[u8]) -> Self {
        Self { bytes: Buffer::Owned(bytes.to_vec()), held: bytes.len() }
    }

    /// Its runs of one kind. If there are several, each is copied, as it would hold on to the whole.
    pub(crate) fn into_runs(self, segment: usize) -> impl Iterator<Item = (Kind, Self)> {
        let (mut whole, mut parts) = (None, Vec::new());
        for (kind, bytes) in runs(&self.bytes, segment) {
            if bytes.len() == self.bytes.len() {
                whole = Some(kind);
            } else {
                parts.push((kind, Self::copy(bytes)));
            }
        }
        whole.map(|kind| (kind, self)).into_iter().chain(parts)
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Owned(bytes) => bytes,
            Self::Lent(bytes) => bytes,
        }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Owned(bytes) => bytes,
            Self::Lent(bytes) => bytes,
        }
    }
}
