//! The keys of a sealed stream, and the library calls that use them.

use std::fmt;

use aws_lc_rs::{
    aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey},
    key_wrap::{AES_256, AesKek, KeyWrap},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// What shows that a ciphertext was made under a key.
pub type Tag = [u8; 16];
/// Names a key, and says nothing of it. Two keys may share one.
pub type KeyId = [u8; 4];
/// A key under AES key wrap (RFC 3394).
pub(super) type Wrapped = [u8; 24];

/// A secret that some of a stream's nodes share. It is used only to derive others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct StreamKey([u8; 16]);

/// What is derived. Each has a BLAKE3 key of its own.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Id,
    Sender,
    FormerKeys,
    Batch,
    Fingerprint,
}

impl StreamKey {
    pub(super) fn new(secret: [u8; 32]) -> Self {
        Self(start(secret))
    }

    pub(super) fn derive(&self, purpose: Purpose, input: &[u8]) -> [u8; 32] {
        let mut key = [purpose as u8; 32];
        key[..16].copy_from_slice(&self.0);
        blake3::keyed_hash(&key, input).into()
    }

    /// Its name.
    pub fn id(&self) -> KeyId {
        start(self.derive(Purpose::Id, &[]))
    }

    /// The key of one batch. Showing it gives away no other batch.
    pub fn for_batch(&self, seq: u64, fingerprint: [u8; 8]) -> MessageKey {
        MessageKey(self.derive(Purpose::Batch, [seq.to_le_bytes(), fingerprint].as_flattened()))
    }

    /// A fingerprint against which only this key's holders can test a guess.
    pub fn fingerprint(&self, input: &[u8]) -> [u8; 8] {
        start(self.derive(Purpose::Fingerprint, input))
    }

    pub(super) fn wrap(&self, under: &[u8; 32]) -> Wrapped {
        let mut wrapped = [0; _];
        wrapper(under).wrap(&self.0, &mut wrapped).expect("a wrapped key is 8 bytes longer");
        wrapped
    }

    pub(super) fn from_wrapped(wrapped: &[u8], under: &[u8; 32]) -> Option<Self> {
        let mut key = [0; _];
        wrapper(under).unwrap(wrapped, &mut key).ok()?;
        Some(Self(key))
    }
}

fn wrapper(key: &[u8; 32]) -> AesKek {
    AesKek::new(&AES_256, key).expect("the key has 256 bits")
}

fn start<const LEN: usize>(bytes: [u8; 32]) -> [u8; LEN] {
    std::array::from_fn(|at| bytes[at])
}

/// An AES-GCM-SIV key (RFC 8452) that is derived for one message, so the nonce is fixed. Used again, as after a snapshot
/// is restored, it shows only whether two messages are the same.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct MessageKey(pub [u8; 32]);

impl MessageKey {
    /// The ciphertext, which is as long as the plaintext, and its tag.
    pub fn encrypt(&self, plaintext: &[u8]) -> (Bytes, Tag) {
        let ((key, nonce), mut bytes) = (self.expand(), plaintext.to_vec());
        let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut bytes).ok();
        let tag = tag.and_then(|tag| tag.as_ref().try_into().ok());
        (bytes.into(), tag.expect("a message is within the cipher's limit"))
    }

    /// The plaintext, if this is its key.
    pub fn decrypt(&self, ciphertext: &[u8], tag: &Tag) -> Option<Bytes> {
        let ((key, nonce), mut bytes) = (self.expand(), [ciphertext, tag].concat());
        key.open_in_place(nonce, Aad::empty(), &mut bytes).ok()?;
        bytes.truncate(ciphertext.len());
        Some(bytes.into())
    }

    fn expand(&self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM_SIV, &self.0).expect("the key has 256 bits");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; _]))
    }
}

impl fmt::Debug for StreamKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("StreamKey")
    }
}

impl fmt::Debug for MessageKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("MessageKey")
    }
}
