//! Bindings to libaegis's encryption from one buffer into another.
//!
//! The `aegis` crate builds that library, but wraps its one-call entry only to work in place or to allocate. Every link seals a
//! flight from the same memory, and a copy for each would cost half as much again as the cipher. See journal/a-relays-hop.md.

use std::{
    ffi::{c_int, c_uchar},
    ptr,
};

use aegis::{aegis128x2::Aegis128X2, aegis128x4::Aegis128X4};

/// A key, a nonce or a tag.
pub type Block = [u8; 16];

macro_rules! seal {
    ($(#[$doc:meta])* $name:ident, $wrapper:ident, $entry:ident) => {
        $(#[$doc])*
        ///
        /// # Panics
        /// If the two buffers differ in length.
        pub fn $name(key: &Block, nonce: &Block, plain: &[u8], sealed: &mut [u8]) -> Block {
            unsafe extern "C" {
                fn $entry(
                    c: *mut c_uchar,
                    mac: *mut c_uchar,
                    maclen: usize,
                    m: *const c_uchar,
                    mlen: usize,
                    ad: *const c_uchar,
                    adlen: usize,
                    npub: *const c_uchar,
                    k: *const c_uchar,
                ) -> c_int;
            }
            assert_eq!(plain.len(), sealed.len());
            // The first of these has the library pick its code for this processor.
            $wrapper::<16>::new(&[0; 16], nonce);
            let mut tag = Block::default();
            // SAFETY: the declaration is that of the library's header. Both buffers have `plain.len()` bytes, and the tag, the
            // nonce and the key have the 16 that it takes. It reads no associated data, as their length is 0.
            let status = unsafe {
                $entry(
                    sealed.as_mut_ptr(),
                    tag.as_mut_ptr(),
                    tag.len(),
                    plain.as_ptr(),
                    plain.len(),
                    ptr::null(),
                    0,
                    nonce.as_ptr(),
                    key.as_ptr(),
                )
            };
            assert_eq!(status, 0, "libaegis refuses only other lengths of tag");
            tag
        }
    };
}

seal!(
    /// Encrypts `plain` into `sealed` with AEGIS-128X2, and returns the tag.
    aegis_128x2, Aegis128X2, aegis128x2_encrypt_detached
);
seal!(
    /// Encrypts `plain` into `sealed` with AEGIS-128X4, and returns the tag.
    aegis_128x4, Aegis128X4, aegis128x4_encrypt_detached
);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_length_is_sealed_as_the_librarys_own_wrapper_seals_it() {
        let (key, nonce, bytes) = ([1; 16], [2; 16], Vec::from_iter((0..=u8::MAX).cycle().take(1500)));
        for plain in (0..=bytes.len()).map(|len| &bytes[..len]) {
            let mut sealed = vec![0; plain.len()];
            let tag = aegis_128x2(&key, &nonce, plain, &mut sealed);
            assert_eq!(Aegis128X2::<16>::new(&key, &nonce).encrypt(plain, &[]), (sealed.clone(), tag));
            let tag = aegis_128x4(&key, &nonce, plain, &mut sealed);
            assert_eq!(Aegis128X4::<16>::new(&key, &nonce).encrypt(plain, &[]), (sealed, tag));
        }
    }
}
