//! Sealed batches. A source encrypts a batch as it numbers it, and a receiver decrypts it as it delivers it. All between
//! them works on the ciphertext, which is as long.

use std::collections::BTreeSet;

use rankcast_topology::{Hash, KeyId, StreamKey, StreamKeys, Tag};
use serde::{Deserialize, Serialize};

use super::{Batch, Generation, Hashed, Record, Seq, batch_hash};
use crate::{
    api::{Fingerprint, fingerprint},
    encode,
};

/// What travels beside a sealed batch, under the source's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub(super) key: KeyId,
    /// What the log knows the request by. The ciphertext would not do, since a retry gives another.
    pub fingerprint: Fingerprint,
    pub(super) tag: Tag,
}

/// The fingerprint of a request whose plaintext has this hash. Under a key, equal commands get unrelated ones.
pub fn request_fingerprint(
    key: Option<&StreamKey>,
    publisher: &str,
    request: u64,
    hash: &Hash,
) -> Fingerprint {
    key.map_or_else(|| fingerprint(hash), |key| key.fingerprint(&encode(&(hash, request, publisher))))
}

impl Hashed {
    /// The fingerprint that it gets if it is numbered now.
    pub fn fingerprint(&self, keys: &StreamKeys) -> Fingerprint {
        self.fingerprint_under(keys.fingerprints.first().filter(|_| keys.is_sealed))
    }

    /// Whether it would have got this fingerprint at any time.
    pub fn has_fingerprint(&self, logged: Fingerprint, keys: &StreamKeys) -> bool {
        keys.fingerprints.iter().map(Some).chain([None]).any(|key| self.fingerprint_under(key) == logged)
    }

    fn fingerprint_under(&self, key: Option<&StreamKey>) -> Fingerprint {
        request_fingerprint(key, &self.info.publisher, self.info.request, &self.hash)
    }

    /// The form in which it travels, with this number and [fingerprint](Self::fingerprint).
    ///
    /// # Panics
    /// If the stream is sealed, and there is no key.
    pub fn sealed(mut self, keys: &StreamKeys, seq: Seq, fingerprint: Fingerprint) -> Self {
        if keys.is_sealed {
            let (id, key) = keys.payloads[0];
            let (ciphertext, tag) = key.for_batch(seq, fingerprint).encrypt(&self.payload);
            self.info.seal = Some(Seal { key: id, fingerprint, tag });
            (self.hash, self.payload) = (batch_hash(&ciphertext), ciphertext);
        }
        self
    }
}

impl Generation {
    /// The keys that its batches need beyond these.
    pub fn lacking_keys(&self, keys: &StreamKeys) -> BTreeSet<KeyId> {
        let lacking = |seal: Option<Seal>| Some(seal?.key).filter(|&key| !keys.has(key));
        match self.contents() {
            Ok(info) => lacking(info.seal).into_iter().collect(),
            Err(count) => Record::all(self.payload(), count).filter_map(|it| lacking(it.seal)).collect(),
        }
    }
}

impl Batch {
    /// The batch as it was published, unless it is sealed under none of these keys.
    pub fn opened(self, keys: &StreamKeys) -> Option<Self> {
        let Some(seal) = self.info().seal else { return Some(self) };
        let (key, plaintext) =
            keys.payloads.iter().filter(|(id, _)| *id == seal.key).find_map(|(_, key)| {
                let key = key.for_batch(self.seq(), seal.fingerprint);
                Some((key, key.decrypt(self.payload(), &seal.tag)?))
            })?;
        Some(self.with_plaintext(key, plaintext))
    }
}
