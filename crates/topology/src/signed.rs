//! Signed values. Only a check turns a [`Signed`] into a [`Verified`], so unchecked data cannot
//! reach code that trusts it.

use std::{marker::PhantomData, ops::Deref, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Delta, Hash, PublicKey, SecretKey, Signature, take_decoded};

/// A kind of value that gets signed.
pub trait Signable: Serialize + DeserializeOwned {
    /// Names the kind and its format version, so that a signature never passes for another kind.
    const CONTEXT: &'static str;
}

/// Why a signed value was not accepted. Drop it, and count it against the link that brought it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    /// The bytes are not a value of this kind.
    #[error("it is malformed")]
    Malformed,
    /// The topology gives its signer no right to sign it.
    #[error("its signer is not entitled to sign it in this deployment")]
    Signer,
    /// The signature is not the signer's.
    #[error("its signature does not match")]
    Signature,
}

/// A value as it travels: its encoding and a signature that nobody here has checked yet.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Signed<T> {
    body: Bytes,
    signature: Signature,
    #[serde(skip)]
    kind: PhantomData<fn() -> T>,
}

impl<T> Clone for Signed<T> {
    fn clone(&self) -> Self {
        Self { body: self.body.clone(), signature: self.signature, kind: PhantomData }
    }
}

impl<T: Signable> Signed<T> {
    /// The value, unchecked.
    pub fn peek(&self) -> Result<T, Rejected> {
        match take_decoded(&self.body) {
            Some((value, [])) => Ok(value),
            _ => Err(Rejected::Malformed),
        }
    }

    /// The length of the encoded value.
    pub fn size(&self) -> usize {
        self.body.len()
    }

    /// The hash of the value and its signature.
    pub fn hash(&self) -> Hash {
        hash_with(&digest::<T>(&self.body), &self.signature)
    }

    /// Checks the signature under the key that `signer` picks for the value.
    pub fn verify(self, signer: impl FnOnce(&T) -> Option<PublicKey>) -> Result<Verified<T>, Rejected> {
        let claimed = self.read()?;
        let key = signer(&claimed).ok_or(Rejected::Signer)?;
        claimed.verify([key])
    }

    /// Decodes and hashes the value, once for all that follows.
    pub fn read(self) -> Result<Unverified<T>, Rejected> {
        let (value, digest) = (self.peek()?, digest::<T>(&self.body));
        Ok(Unverified { value, digest, hash: hash_with(&digest, &self.signature), signed: self })
    }

    /// The signature, unchecked.
    pub fn signature(&self) -> Signature {
        self.signature
    }

    /// The same bytes, in this value's memory if its encoding ends with them.
    pub fn share_end(&self, bytes: Bytes) -> Bytes {
        self.body.strip_suffix(&bytes[..]).map_or(bytes, |start| self.body.slice(start.len()..))
    }

    /// What makes this value of `base`.
    pub fn delta_from(&self, base: &Self) -> Delta {
        Delta::between(&base.body, &self.body)
    }

    /// The value that a delta makes of this one.
    pub fn changed_by(&self, delta: &Delta, signature: Signature) -> Option<Self> {
        Some(Self { body: delta.apply(&self.body)?.into(), signature, kind: PhantomData })
    }

    /// The list that `bytes` start with, and the bytes after it. Its items share their memory.
    pub fn take_list(bytes: &Bytes) -> Option<(Vec<Self>, Bytes)> {
        let (list, rest) = postcard::take_from_bytes::<Vec<(&[u8], Signature)>>(bytes).ok()?;
        let item = |(body, signature)| Self { body: bytes.slice_ref(body), signature, kind: PhantomData };
        Some((list.into_iter().map(item).collect(), bytes.slice_ref(rest)))
    }
}

/// A value that has been read, and whose signature may be false.
#[derive(Debug)]
pub struct Unverified<T> {
    value: T,
    signed: Signed<T>,
    digest: Hash,
    hash: Hash,
}

impl<T: Signable> Unverified<T> {
    /// A value that is said to have this signature.
    pub fn new(value: T, signature: Signature) -> Self {
        let body = encode(&value);
        let digest = digest::<T>(&body);
        Self {
            value,
            signed: Signed { body, signature, kind: PhantomData },
            digest,
            hash: hash_with(&digest, &signature),
        }
    }

    /// Signs a value, which is then like any that has been read.
    pub fn sign(value: T, key: &SecretKey) -> Self {
        let body = encode(&value);
        let digest = digest::<T>(&body);
        let signature = key.sign(&digest);
        let signed = Signed { body, signature, kind: PhantomData };
        Self { value, signed, digest, hash: hash_with(&digest, &signature) }
    }

    /// The form that travels.
    pub fn signed(&self) -> &Signed<T> {
        &self.signed
    }

    /// The same as [`Signed::hash`].
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// Checks the signature.
    pub fn is_signed_by(&self, key: PublicKey) -> bool {
        key.verifies(&self.digest, &self.signed.signature)
    }

    /// Accepts the value if one of these keys signed it.
    pub fn verify(self, keys: impl IntoIterator<Item = PublicKey>) -> Result<Verified<T>, Rejected> {
        let key = keys.into_iter().find(|&key| self.is_signed_by(key)).ok_or(Rejected::Signature)?;
        let Self { value, signed, hash, .. } = self;
        Ok(Verified(Arc::new(Checked { value, signed, hash, key })))
    }
}

impl<T> Deref for Unverified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

/// A value's postcard encoding. It is measured first, so that it takes one allocation and no more memory than it needs.
pub fn encode(value: &impl Serialize) -> Bytes {
    let len = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    let bytes = len.and_then(|len| postcard::to_io(value, Vec::with_capacity(len)));
    bytes.expect("no value here fails to encode").into()
}

fn digest<T: Signable>(body: &[u8]) -> Hash {
    blake3::Hasher::new_derive_key(T::CONTEXT).update(body).finalize().into()
}

fn hash_with(digest: &Hash, signature: &Signature) -> Hash {
    blake3::keyed_hash(&digest.0, signature.0.as_flattened()).into()
}

/// A value whose signature holds. Clones are cheap.
#[derive(Debug)]
pub struct Verified<T>(Arc<Checked<T>>);

#[derive(Debug)]
struct Checked<T> {
    value: T,
    signed: Signed<T>,
    hash: Hash,
    key: PublicKey,
}

impl<T: Signable> Verified<T> {
    /// What the signed value stands for by a `rule` that its signer knows too. The form that travels and the hash stay.
    pub fn derive(&self, rule: impl FnOnce(&mut T)) -> Option<Self> {
        let Checked { ref signed, hash, key, .. } = *self.0;
        let mut value = signed.peek().ok()?;
        rule(&mut value);
        Some(Self(Arc::new(Checked { value, signed: signed.clone(), hash, key })))
    }

    /// Signs a value.
    pub fn sign(value: T, key: &SecretKey) -> Self {
        let Unverified { value, signed, hash, .. } = Unverified::sign(value, key);
        Self(Arc::new(Checked { value, signed, hash, key: key.public() }))
    }
}

impl<T> Verified<T> {
    /// The form that travels.
    pub fn signed(&self) -> &Signed<T> {
        &self.0.signed
    }

    /// The key that signed it.
    pub fn signed_by(&self) -> PublicKey {
        self.0.key
    }

    /// The same as [`Signed::hash`].
    pub fn hash(&self) -> Hash {
        self.0.hash
    }
}

impl<T> Clone for Verified<T> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.value
    }
}
