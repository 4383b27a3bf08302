//! Signed values. Only a check turns a [`Signed`] into a [`Verified`], so unchecked data cannot
//! reach code that trusts it.

use std::{marker::PhantomData, ops::Deref, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Hash, PublicKey, SecretKey, Signature, take_decoded};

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
        let value = self.peek()?;
        let key = signer(&value).ok_or(Rejected::Signer)?;
        let digest = digest::<T>(&self.body);
        if !key.verifies(&digest, &self.signature) {
            return Err(Rejected::Signature);
        }
        let hash = hash_with(&digest, &self.signature);
        Ok(Verified(Arc::new(Checked { value, signed: self, hash, key })))
    }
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
    /// Signs a value.
    pub fn sign(value: T, key: &SecretKey) -> Self {
        let body = Bytes::from(postcard::to_stdvec(&value).expect("signable values always encode"));
        let digest = digest::<T>(&body);
        let signature = key.sign(&digest);
        let signed = Signed { body, signature, kind: PhantomData };
        Self(Arc::new(Checked { value, signed, hash: hash_with(&digest, &signature), key: key.public() }))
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
