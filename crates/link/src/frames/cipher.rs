//! The ciphers that seal datagrams. A handshake's wire version picks one for its session.

use aegis::{aegis128x2::Aegis128X2, aegis128x4::Aegis128X4};
use aws_lc_rs::{
    aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey},
    hkdf::Prk,
};
use zeroize::Zeroizing;

pub(super) const TAG_BYTES: usize = 16;

type Tag = [u8; TAG_BYTES];

/// A cipher, whose discriminant is the wire version that seals with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cipher {
    /// Every release has it.
    Aes128Gcm = 1,
    /// From 0.5.0. It takes half as long, or less (journal/link-cipher.md).
    Aegis128X2 = 2,
    /// From 0.5.0. It halves that again, given 512-bit AES instructions.
    Aegis128X4 = 3,
}

impl Cipher {
    /// What this processor offers its neighbours, fastest first. It leaves out what it lacks the instructions for.
    pub fn offered() -> &'static [Self] {
        let (has_aes, has_wide_aes) = cfg_select! {
            target_arch = "x86_64" => (
                is_x86_feature_detected!("aes") && is_x86_feature_detected!("avx"),
                is_x86_feature_detected!("vaes") && is_x86_feature_detected!("avx512f"),
            ),
            target_arch = "aarch64" => (std::arch::is_aarch64_feature_detected!("aes"), false),
            _ => (false, false),
        };
        match (has_aes, has_wide_aes) {
            (true, true) => &[Self::Aegis128X4, Self::Aegis128X2, Self::Aes128Gcm],
            (true, false) => &[Self::Aegis128X2, Self::Aes128Gcm],
            (false, _) => &[Self::Aes128Gcm],
        }
    }

    /// Expands a session's secret to one key.
    pub(super) fn key(self, secret: &Prk, info: &[&[u8]]) -> Aead {
        const FITS: &str = "every cipher here takes a key of 128 bits";
        let mut key = Zeroizing::new([0; _]);
        secret.expand(info, &AES_128_GCM).and_then(|material| material.fill(&mut *key)).expect(FITS);
        match self {
            Self::Aes128Gcm => Aead::Gcm(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &*key).expect(FITS))),
            Self::Aegis128X2 => Aead::X2(key),
            Self::Aegis128X4 => Aead::X4(key),
        }
    }
}

/// A cipher with its key. A datagram's number is its nonce.
pub(super) enum Aead {
    Gcm(LessSafeKey),
    X2(Zeroizing<[u8; 16]>),
    X4(Zeroizing<[u8; 16]>),
}

impl Aead {
    /// Encrypts a frame into `sealed`, which is as long.
    pub(super) fn seal(&self, number: u64, frame: &[u8], sealed: &mut [u8]) -> Tag {
        match self {
            Self::Gcm(key) => {
                sealed.copy_from_slice(frame);
                let nonce = Nonce::assume_unique_for_key(nonce(number));
                let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), sealed).ok();
                tag.and_then(|tag| tag.as_ref().try_into().ok()).expect("a frame is within GCM's limit")
            }
            Self::X2(key) => rankcast_seal::aegis_128x2(key, &nonce(number), frame, sealed),
            Self::X4(key) => rankcast_seal::aegis_128x4(key, &nonce(number), frame, sealed),
        }
    }

    /// Decrypts a frame where it lies, if it is authentic.
    pub(super) fn open(&self, number: u64, frame: &mut [u8], tag: &Tag) -> Option<()> {
        match self {
            Self::Gcm(key) => {
                let nonce = Nonce::assume_unique_for_key(nonce(number));
                key.open_in_place_separate_tag(nonce, Aad::empty(), tag, frame).ok().map(drop)
            }
            Self::X2(key) => Aegis128X2::new(key, &nonce(number)).decrypt_in_place(frame, tag, &[]).ok(),
            Self::X4(key) => Aegis128X4::new(key, &nonce(number)).decrypt_in_place(frame, tag, &[]).ok(),
        }
    }
}

fn nonce<const LEN: usize>(number: u64) -> [u8; LEN] {
    let mut nonce = [0; LEN];
    nonce[LEN - 8..].copy_from_slice(&number.to_be_bytes());
    nonce
}
