//! Keys that travel in the open, and that only their holders can use.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::cipher::{KeyId, Purpose, StreamKey, Wrapped};
use crate::{PublicKey, SecretKey};

/// So much of a holder's public key stands before its copy, which spares it trying the others'.
const HINT_BYTES: usize = 2;
const COPY_BYTES: usize = HINT_BYTES + size_of::<Wrapped>();

/// A present key, wrapped for each holder by X25519 as in ECDH-ES (RFC 7518), and all former ones, wrapped under that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Keyring {
    id: KeyId,
    /// Its secret half is derived from the present key, so a new holder changes nobody else's copy.
    sender: PublicKey,
    /// Sorted, and end to end.
    copies: Bytes,
    /// The latest first.
    former: Vec<(KeyId, Wrapped)>,
}

impl Keyring {
    pub fn new(present: StreamKey, former: &[StreamKey], holders: &BTreeSet<PublicKey>) -> Self {
        let secret = SecretKey::from_seed(&present.derive(Purpose::Sender, &[]));
        let (sender, under) = (secret.public(), present.derive(Purpose::FormerKeys, &[]));
        let copy = |&holder: &PublicKey| {
            let wrapped = present.wrap(&wrapping_key(secret.agree(holder)?, sender, holder));
            Some([&holder.0[..HINT_BYTES], &wrapped].concat())
        };
        Self {
            id: present.id(),
            sender,
            copies: BTreeSet::from_iter(holders.iter().filter_map(copy)).into_iter().flatten().collect(),
            former: former.iter().map(|key| (key.id(), key.wrap(&under))).collect(),
        }
    }

    /// Its keys, the latest first, if it has a copy for `holder`.
    pub fn open(&self, holder: &SecretKey) -> Option<Vec<StreamKey>> {
        let public = holder.public();
        let under = wrapping_key(holder.agree(self.sender)?, self.sender, public);
        let unwrap =
            |copy: &[u8; _]| StreamKey::from_wrapped(copy.strip_prefix(&public.0[..HINT_BYTES])?, &under);
        let present = self.copies().iter().find_map(unwrap)?;
        let under = present.derive(Purpose::FormerKeys, &[]);
        let former = self.former.iter().map(|(_, wrapped)| StreamKey::from_wrapped(wrapped, &under));
        [Some(present)].into_iter().chain(former).collect()
    }

    /// The names of its keys, the latest first.
    pub fn ids(&self) -> impl Iterator<Item = KeyId> {
        [self.id].into_iter().chain(self.former.iter().map(|&(id, _)| id))
    }

    /// Whether it has every key of an `earlier` one, and no holder of that has left with its present key.
    pub fn follows(&self, earlier: &Self) -> bool {
        let (ids, stays) =
            (BTreeSet::from_iter(self.ids()), |copy| self.copies().binary_search(copy).is_ok());
        earlier.ids().all(|id| ids.contains(&id))
            && (earlier.ids().all(|id| id != self.id) || earlier.copies().iter().all(stays))
    }

    pub fn holders(&self) -> usize {
        self.copies().len()
    }

    fn copies(&self) -> &[[u8; COPY_BYTES]] {
        self.copies.as_chunks().0
    }
}

fn wrapping_key(shared: [u8; 32], sender: PublicKey, holder: PublicKey) -> [u8; 32] {
    blake3::derive_key("rankcast keyring copy 1", [shared, sender.0, holder.0].as_flattened())
}
