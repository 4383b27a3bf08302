//! The receivers that a batch is for.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use rankcast_topology::NodeId;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// The most that one batch's addressees may take. It holds any set among 16,000 consecutive ids, and any 200 ids at all.
pub const MAX_ADDRESS_BYTES: usize = 2048;

/// A set of receivers, or by default everyone. Equal sets have equal bytes, and clones are cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Addressees(Option<Arc<[u8]>>);

/// A set takes whichever form is shorter.
#[derive(Serialize, Deserialize)]
enum Form<'a> {
    /// Varints in pairs: how many ids to pass over, and how many follow.
    Runs(&'a [u8]),
    /// The lowest id, and a bit for each from there on.
    Bitmap(u32, &'a [u8]),
}

impl Addressees {
    /// Every receiver.
    pub const EVERYONE: Self = Self(None);

    /// Just these receivers, unless they take more than [`MAX_ADDRESS_BYTES`].
    pub fn only(receivers: impl IntoIterator<Item = NodeId>) -> Option<Self> {
        let ids = Vec::from_iter(BTreeSet::from_iter(receivers.into_iter().map(|node| node.0)));
        let (mut runs, mut end) = (Vec::new(), 0);
        for run in ids.chunk_by(|id, next| id + 1 == *next) {
            runs.extend(crate::encode(&(u64::from(run[0]) - end, run.len())));
            end = u64::from(run[0]) + run.len() as u64;
        }
        let lowest = ids.first().copied().unwrap_or(0);
        let bitmap_len = (end - u64::from(lowest)).div_ceil(8) as usize;
        if runs.len() <= bitmap_len + 1 {
            return Self::from_bytes(&crate::encode(&Form::Runs(&runs)));
        }
        let mut bitmap = vec![0; bitmap_len];
        ids.iter().map(|id| id - lowest).for_each(|bit| bitmap[bit as usize / 8] |= 1 << (bit % 8));
        Self::from_bytes(&crate::encode(&Form::Bitmap(lowest, &bitmap)))
    }

    /// Whether it is [`Self::EVERYONE`].
    pub fn is_everyone(&self) -> bool {
        self.0.is_none()
    }

    /// Whether a receiver is among them.
    pub fn contains(&self, receiver: NodeId) -> bool {
        match self.form() {
            None => true,
            Some(Form::Runs(bytes)) => runs(bytes).any(|run| run.contains(&receiver.0.into())),
            Some(Form::Bitmap(lowest, bits)) => {
                receiver.0.checked_sub(lowest).is_some_and(|bit| is_set(bits, bit))
            }
        }
    }

    /// Their ids in order, unless it is everyone.
    pub fn receivers(&self) -> Option<Vec<NodeId>> {
        Some(match self.form()? {
            Form::Runs(bytes) => runs(bytes).flatten().map(|id| NodeId(id as u32)).collect(),
            Form::Bitmap(lowest, bits) => (0..8 * bits.len() as u32)
                .filter(|&bit| is_set(bits, bit))
                .map(|bit| NodeId(lowest + bit))
                .collect(),
        })
    }

    /// Bytes that are in neither form name nobody.
    fn form(&self) -> Option<Form<'_>> {
        Some(postcard::from_bytes(self.0.as_ref()?).unwrap_or(Form::Runs(&[])))
    }

    /// Everyone takes no byte.
    pub(super) fn bytes(&self) -> &[u8] {
        self.0.as_deref().unwrap_or_default()
    }

    pub(super) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        (bytes.len() <= MAX_ADDRESS_BYTES).then(|| Self((!bytes.is_empty()).then(|| bytes.into())))
    }
}

fn runs(mut bytes: &[u8]) -> impl Iterator<Item = Range<u64>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let (passed, len);
        ((passed, len), bytes) = postcard::take_from_bytes::<(u32, u32)>(bytes).ok()?;
        end += u64::from(passed) + u64::from(len);
        Some(end - u64::from(len)..end)
    })
}

fn is_set(bits: &[u8], bit: u32) -> bool {
    bits.get(bit as usize / 8).is_some_and(|byte| byte >> (bit % 8) & 1 == 1)
}

impl Serialize for Addressees {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self.bytes())
    }
}

impl<'de> Deserialize<'de> for Addressees {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Self::from_bytes(&bytes::Bytes::deserialize(from)?)
            .ok_or_else(|| D::Error::custom("too many addressees"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn size(ids: impl Iterator<Item = u32>) -> Option<usize> {
        let ids = BTreeSet::from_iter(ids.map(NodeId));
        let set = Addressees::only(ids.iter().rev().copied())?;
        let near = ids.iter().flat_map(|id| [id.0.wrapping_sub(1), id.0, id.0.wrapping_add(1)]);
        assert!(near.chain(0..1000).map(NodeId).all(|id| set.contains(id) == ids.contains(&id)));
        Some(set.bytes().len())
    }

    #[test]
    fn a_set_holds_just_its_ids_in_few_bytes() {
        assert!(Addressees::EVERYONE.contains(NodeId(7)));
        assert_eq!([size(0..0), size(17..18), size(300..450)], [Some(2), Some(4), Some(6)]);
        assert_eq!(size((200..1100).step_by(2)), Some(117));
        assert!(size((5..16_005).step_by(2)).is_some());
        assert!(size((0..200).map(|nth| u32::MAX - nth * 20_000_000)).is_some());
        assert_eq!(size((0..20_000).step_by(2)), None);
    }
}
