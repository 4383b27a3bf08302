//! Ed25519 keys and BLAKE3 hashes.

use std::{
    cell::RefCell,
    fmt,
    sync::{Arc, LazyLock},
};

use aws_lc_rs::signature::Ed25519KeyPair;
use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_dalek::{SigningKey, Verifier, VerifyingKey};
use serde::{Deserialize, Serialize};

const RECENT_KEYS: usize = 32;

/// A BLAKE3 hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename = "rankcast::Hash")]
pub struct Hash(pub [u8; 32]);

impl From<blake3::Hash> for Hash {
    fn from(hash: blake3::Hash) -> Self {
        Self(hash.into())
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..4]))
    }
}

/// An Ed25519 signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

/// A node's or an operator's public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

impl PublicKey {
    /// The one verification rule. It is strict, so every node judges a signature alike.
    ///
    /// It is the library's `verify_strict`, which finds R's point only to refuse one of small order. The check compares R with
    /// a canonical encoding anyway, so those eight points can be told by their bytes, and that saves a seventh of the time.
    pub fn verifies(&self, digest: &Hash, signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_components(signature.0[0], signature.0[1]);
        static SMALL_ORDER: LazyLock<[[u8; 32]; 8]> =
            LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));
        !SMALL_ORDER.contains(signature.r_bytes())
            && self.point().is_some_and(|key| key.verify(&digest.0, &signature).is_ok())
    }

    /// Finding a key's point is a seventh of a check, so each thread remembers a few. One of small order has none.
    fn point(&self) -> Option<VerifyingKey> {
        thread_local!(static RECENT: RefCell<Vec<VerifyingKey>> = const { RefCell::new(Vec::new()) });
        RECENT.with_borrow_mut(|recent| {
            recent.iter().find(|key| *key.as_bytes() == self.0).copied().or_else(|| {
                let key = VerifyingKey::from_bytes(&self.0).ok().filter(|key| !key.is_weak())?;
                recent.truncate(RECENT_KEYS - 1);
                Some(*recent.insert_mut(0, key))
            })
        })
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl std::str::FromStr for PublicKey {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bytes = hex::FromHex::from_hex(text.trim())
            .map_err(|_| format!("{text:?} is not a key of 64 hex digits"))?;
        // Anyone can sign for a point of small order, and TLS would accept that on a link.
        match VerifyingKey::from_bytes(&bytes) {
            Ok(key) if !key.is_weak() => Ok(Self(bytes)),
            _ => Err(format!("{text:?} is not a usable key; copy it again from `rankcast keygen`")),
        }
    }
}

/// A signing key. It is wiped from memory when its last clone is dropped.
#[derive(Clone)]
pub struct SecretKey(Arc<Secret>);

struct Secret {
    key: SigningKey,
    /// The same key in a library that signs in half the time, but has no strict verification.
    pair: Ed25519KeyPair,
}

impl SecretKey {
    /// The key that a 32-byte seed stands for.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(seed).expect("every seed is an Ed25519 key");
        Self(Arc::new(Secret { key: SigningKey::from_bytes(seed), pair }))
    }

    /// The seed, for saving the key or handing it to TLS.
    pub fn seed(&self) -> &[u8; 32] {
        self.0.key.as_bytes()
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.key.verifying_key().to_bytes())
    }

    /// The secret that it shares with the holder of another key, by X25519. Derive keys from it, and use it for nothing else.
    pub fn agree(&self, other: PublicKey) -> Option<[u8; 32]> {
        let other = VerifyingKey::from_bytes(&other.0).ok().filter(|key| !key.is_weak())?;
        Some(other.to_montgomery().mul_clamped(self.0.key.to_scalar_bytes()).to_bytes())
    }

    /// Signs a digest.
    pub fn sign(&self, digest: &Hash) -> Signature {
        let signature = self.0.pair.sign(&digest.0);
        Signature(signature.as_ref().as_chunks().0.try_into().expect("an Ed25519 signature is 64 bytes"))
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("SecretKey").field("public", &self.public()).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_holds_under_its_own_key_alone_however_many_were_seen() {
        let keys: Vec<_> = (0..2 * RECENT_KEYS as u8).map(|seed| SecretKey::from_seed(&[seed; 32])).collect();
        let digest = Hash([9; 32]);
        let signature = keys[1].sign(&digest);
        for (at, key) in keys.iter().enumerate().chain(keys.iter().enumerate().rev()) {
            assert_eq!(key.public().verifies(&digest, &signature), at == 1);
        }
    }

    #[test]
    fn what_only_a_lax_check_accepts_is_refused() {
        use curve25519_dalek::Scalar;

        let (key, digest, neutral) =
            (SecretKey::from_seed(&[1; 32]), Hash([9; 32]), EIGHT_TORSION[0].compress().0);
        let challenge = [neutral, key.public().0, digest.0];
        let challenge = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA512, challenge.as_flattened());
        let challenge = Scalar::from_bytes_mod_order_wide(challenge.as_ref().try_into().unwrap());
        let base = curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED.0;
        // First R is of small order, and then the key is.
        for (key, r, s) in [
            (key.public(), neutral, challenge * key.0.key.to_scalar()),
            (PublicKey(neutral), base, Scalar::ONE),
        ] {
            let (library, signature) = (
                VerifyingKey::from_bytes(&key.0).unwrap(),
                ed25519_dalek::Signature::from_components(r, s.to_bytes()),
            );
            assert!(library.verify(&digest.0, &signature).is_ok());
            assert!(library.verify_strict(&digest.0, &signature).is_err());
            assert!(!key.verifies(&digest, &Signature([r, s.to_bytes()])));
        }
    }

    #[test]
    fn a_key_that_nobody_or_anybody_can_sign_for_is_refused() {
        let parse = |first: &str| format!("{first:0<64}").parse::<PublicKey>();
        assert!(["00", "01", "02"].map(parse).iter().all(Result::is_err));
        let key = SecretKey::from_seed(&[1; 32]).public();
        assert_eq!(key.to_string().parse(), Ok(key));
    }
}
