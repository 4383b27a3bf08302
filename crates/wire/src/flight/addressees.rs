//! The receivers that a batch is for.
//!
//! ```text
//! addressees = ids ‖ meaning ‖ set hash?
//! ```
//!
//! Ids are short, but another topology may have given them to other receivers. So the [`Meaning`] says whom
//! they stand for, or from topology format 7 the hash of a larger set does. Stored batches of release 0.5.0 have neither.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use rankcast_topology::{Badge, Format, NodeId, Topology};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use super::SetHash;

/// It holds any set among 16,000 consecutive ids, and any 200 ids at all.
const MAX_ID_BYTES: usize = 2048;
/// From format 7, so many addressees have their badges listed. That takes a third of what a keeper allows for beside a batch.
const MAX_BADGES: usize = 32;
/// So much of a name's hash tells it from those that a fork may have given its id.
const TAG_BYTES: usize = 4;
/// The most that one batch's addressees may take.
pub const MAX_ADDRESS_BYTES: usize = MAX_ID_BYTES + (MAX_BADGES + 3) * size_of::<Badge>();

/// A set of receivers, or by default everyone. Equal sets have equal bytes, and clones are cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Addressees(Option<Arc<[u8]>>);

/// A set takes whichever form is shorter.
#[derive(Serialize, Deserialize)]
enum Form<'a> {
    /// Varints in pairs: how many ids to pass over, and how many follow.
    Runs(&'a [u8]),
    /// The lowest id, and a bit for each from there on.
    Bitmap(u32, &'a [u8]),
}

/// Whom a set's ids stood for at its source.
#[derive(Default, Serialize, Deserialize)]
struct Meaning<'a> {
    /// A digest of the names that the publisher gave.
    names: [u8; 4],
    /// The badges of those with the highest ids, in order and end to end. They are the latest to have been added, and so
    /// the ones that topologies can disagree about.
    badges: &'a [u8],
    /// At format 6, the sum of the badges that did not fit. Format 5 listed none, and had the sum of the hashes of all names.
    others: u64,
    /// In batches of format 5, in place of the badges: the start of each of those hashes.
    tags: &'a [u8],
}

impl Addressees {
    /// Every receiver.
    pub const EVERYONE: Self = Self(None);

    /// The `receivers` that `names` stand for in a topology, unless they take more than [`MAX_ADDRESS_BYTES`].
    pub fn named(names: &[String], receivers: &[NodeId], topology: &Topology) -> Option<Self> {
        let bare = Self::only(receivers.iter().copied())?;
        let ids = bare.ids();
        let badges = ids.iter().map(|&id| topology.badge(id)).collect::<Option<Vec<_>>>()?;
        let hash = (topology.format >= Format::Seven && ids.len() > MAX_BADGES).then(|| SetHash::of(&badges));
        // The rest of a meaning takes the room of three.
        let room = (MAX_ADDRESS_BYTES - bare.bytes().len()) / size_of::<Badge>() - 3;
        let unlisted = if hash.is_some() { ids.len() } else { ids.len().saturating_sub(room) };
        let meaning = Meaning {
            names: names_digest(names),
            badges: &Vec::from_iter(badges[unlisted..].iter().flat_map(|badge| badge.0)),
            others: if hash.is_some() { 0 } else { sum(&ids[..unlisted], true, topology)? },
            tags: &[],
        };
        let hash = hash.map(|hash| crate::encode(&hash)).unwrap_or_default();
        Self::from_bytes(&[bare.bytes(), &crate::encode(&meaning), &hash].concat())
    }

    /// The hash that stands for them, if they are too many to list.
    pub fn set_hash(&self) -> Option<SetHash> {
        let (_, rest) = postcard::take_from_bytes::<(Form, Meaning)>(self.0.as_ref()?).ok()?;
        postcard::from_bytes(rest).ok()
    }

    /// The badges that its [hash](Self::set_hash) stands for, if a topology knows whom the source gave those ids.
    pub fn badges(&self, topology: &Topology) -> Option<Vec<Badge>> {
        let (hash, ids) = (self.set_hash()?, self.ids());
        topology.readings_of(&ids).find(|badges| SetHash::of(badges) == hash)
    }

    /// All their badges, if they are few and it lists them.
    pub fn listed_badges(&self) -> Option<Vec<Badge>> {
        self.complete_list(MAX_BADGES)
    }

    /// All their badges, if it lists them or a topology can work them out.
    pub fn all_badges(&self, topology: &Topology) -> Option<Vec<Badge>> {
        self.complete_list(usize::MAX).or_else(|| self.badges(topology))
    }

    fn complete_list(&self, most: usize) -> Option<Vec<Badge>> {
        let badges = self.parts()?.1.badges.as_chunks().0;
        let is_complete = (1..=most).contains(&badges.len()) && self.ids().len() == badges.len();
        is_complete.then(|| badges.iter().copied().map(Badge).collect())
    }

    /// Just these ids, as release 0.5.0 wrote them, unless they are too many.
    pub fn only(receivers: impl IntoIterator<Item = NodeId>) -> Option<Self> {
        let ids = Vec::from_iter(BTreeSet::from_iter(receivers.into_iter().map(|node| node.0)));
        let (mut runs, mut end) = (Vec::new(), 0);
        for run in ids.chunk_by(|id, next| id + 1 == *next) {
            runs.extend(crate::encode(&(u64::from(run[0]) - end, run.len())));
            end = u64::from(run[0]) + run.len() as u64;
        }
        let lowest = ids.first().copied().unwrap_or(0);
        let bitmap_len = (end - u64::from(lowest)).div_ceil(8) as usize;
        let of = |form: Form| {
            Self::from_bytes(&crate::encode(&form)).filter(|it| it.bytes().len() <= MAX_ID_BYTES)
        };
        if runs.len() <= bitmap_len + 1 {
            return of(Form::Runs(&runs));
        }
        let mut bitmap = vec![0; bitmap_len];
        ids.iter().map(|id| id - lowest).for_each(|bit| bitmap[bit as usize / 8] |= 1 << (bit % 8));
        of(Form::Bitmap(lowest, &bitmap))
    }

    /// Whether it is [`Self::EVERYONE`].
    pub fn is_everyone(&self) -> bool {
        self.0.is_none()
    }

    /// Whether one of a topology's receivers is among them, if that can be told. It always can where every addressee's
    /// badge is listed, or the topology is the source's or was made from that.
    pub fn include(&self, receiver: NodeId, topology: &Topology) -> Option<bool> {
        let Some((form, meaning)) = self.parts() else { return Some(true) };
        let badges = meaning.badges.as_chunks().0;
        if self.set_hash().is_some() {
            let set = self.badges(topology)?;
            return Some(topology.badge_once_of(receiver).is_some_and(|badge| set.contains(&badge)));
        } else if topology.badge(receiver).is_some_and(|badge| badges.contains(&badge.0)) {
            return Some(true);
        }
        let ids = self.ids();
        let (others, listed) = ids.split_at(ids.len().saturating_sub(badges.len()));
        if topology.format < Format::Six && listed.contains(&receiver) {
            // `verify` may be given a stored topology, which does not say what the receiver's first key was.
            return None;
        }
        let is_unlisted = |id| listed.first().is_none_or(|&first| id < first) && form.contains(id);
        let agrees = meaning.agrees(others, topology);
        let mut doubts = topology.doubtful_ids().filter(|&(_, id)| is_unlisted(id)).peekable();
        let is_sure = match agrees {
            Some(true) if badges.is_empty() => true,
            Some(true) => {
                let own = topology.badge(receiver);
                return Some(others.iter().any(|&id| topology.badge_once_of(id) == own));
            }
            _ if meaning.tags_otherwise(receiver, &ids, topology) => false,
            // The source gives some of these ids to other receivers, and nothing here shows which.
            Some(false) if doubts.peek().is_none() => false,
            _ => doubts.all(|(doubter, _)| doubter != receiver),
        };
        is_sure.then(|| is_unlisted(receiver))
    }

    /// The ids that a topology has for them, if that can be told. One that it has removed keeps the id that it had.
    pub fn receivers(&self, topology: &Topology) -> Option<BTreeSet<NodeId>> {
        let (ids, meaning) = (self.ids(), self.parts()?.1);
        let badges = match self.set_hash() {
            Some(_) => Vec::from_iter(self.badges(topology)?.into_iter().map(|badge| badge.0)),
            None => meaning.badges.as_chunks().0.to_vec(),
        };
        let (others, listed) = ids.split_at(ids.len().saturating_sub(badges.len()));
        let is_undoubted = || {
            topology.doubtful_ids().all(|(_, id)| others.binary_search(&id).is_err())
                && !topology.nodes.keys().any(|&id| meaning.tags_otherwise(id, &ids, topology))
        };
        let is_sure = meaning.agrees(others, topology).unwrap_or_else(is_undoubted);
        let bearers = std::cell::LazyCell::new(|| topology.bearers());
        let find = |(id, badge)| match topology.badge(id) {
            Some(own) if own == Badge(badge) => Some(id),
            _ => bearers
                .get(&Badge(badge))
                .copied()
                .or((topology.has_given_out(id) && topology.key(id).is_none()).then_some(id)),
        };
        let find_other = |id| topology.badge_once_of(id).map_or(Some(id), |badge| find((id, badge.0)));
        let found =
            listed.iter().copied().zip(badges).map(find).chain(others.iter().copied().map(find_other));
        is_sure.then(|| found.collect())?
    }

    /// A digest of the names that they were given by, if it was signed.
    pub(super) fn names(&self) -> Option<[u8; 4]> {
        Some(self.parts()?.1.names).filter(|&names| names != [0; 4])
    }

    /// Their ids at the source, in order.
    fn ids(&self) -> Vec<NodeId> {
        /// Twice the nodes of the largest topology. A few false bytes could list billions.
        const MOST: usize = 60_000;
        match self.parts() {
            None => Vec::new(),
            Some((Form::Runs(bytes), _)) => {
                runs(bytes).flatten().take(MOST).map(|id| NodeId(id as u32)).collect()
            }
            Some((Form::Bitmap(lowest, bits), _)) => (0..8 * bits.len() as u32)
                .filter(|&bit| is_set(bits, bit))
                .map(|bit| NodeId(lowest.saturating_add(bit)))
                .collect(),
        }
    }

    /// Everyone has no parts. Bytes that are in neither form name nobody.
    fn parts(&self) -> Option<(Form<'_>, Meaning<'_>)> {
        let (form, rest) = postcard::take_from_bytes(self.0.as_ref()?).unwrap_or((Form::Runs(&[]), &[]));
        Some((form, postcard::from_bytes(rest).unwrap_or_default()))
    }

    /// As they are signed. Everyone takes no byte.
    pub fn bytes(&self) -> &[u8] {
        self.0.as_deref().unwrap_or_default()
    }

    /// Reads [`bytes`](Self::bytes) that a client has kept, if they name anybody.
    pub fn shown(bytes: &[u8]) -> Option<Self> {
        Self::from_bytes(bytes).filter(|to| !to.ids().is_empty())
    }

    pub(super) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        (bytes.len() <= MAX_ADDRESS_BYTES).then(|| Self((!bytes.is_empty()).then(|| bytes.into())))
    }
}

impl Form<'_> {
    fn contains(&self, id: NodeId) -> bool {
        match *self {
            Form::Runs(bytes) => runs(bytes).any(|run| run.contains(&id.0.into())),
            Form::Bitmap(lowest, bits) => id.0.checked_sub(lowest).is_some_and(|bit| is_set(bits, bit)),
        }
    }
}

impl Meaning<'_> {
    /// Whether its tags give a node's id another name, or its name another of the `ids`.
    fn tags_otherwise(&self, node: NodeId, ids: &[NodeId], topology: &Topology) -> bool {
        let own = std::cell::LazyCell::new(|| name_hash::<TAG_BYTES>(node, topology));
        ids.iter().rev().zip(self.tags.as_chunks().0).any(|(&id, &tag)| (id == node) != (Some(tag) == *own))
    }

    /// Whether the ids whose badges are not listed stand for the same receivers in a topology, if anything shows that.
    fn agrees(&self, others: &[NodeId], topology: &Topology) -> Option<bool> {
        let has_badges = !self.badges.is_empty();
        let has_sum = has_badges || self.others != 0;
        Some(has_sum.then(|| sum(others, has_badges, topology))?? == self.others)
    }
}

/// The sum of some receivers' badges, or else of the hashes of their names, if the topology knows them all.
fn sum(ids: &[NodeId], of_badges: bool, topology: &Topology) -> Option<u64> {
    let term = |id| match of_badges {
        true => topology.badge_once_of(id).map(|badge| badge.0),
        false => name_hash(id, topology),
    };
    ids.iter().try_fold(0, |sum: u64, &id| Some(sum.wrapping_add(u64::from_le_bytes(term(id)?))))
}

fn name_hash<const BYTES: usize>(id: NodeId, topology: &Topology) -> Option<[u8; BYTES]> {
    blake3::hash(topology.nodes.get(&id)?.name.to_lowercase().as_bytes()).as_bytes().first_chunk().copied()
}

/// The same for the same names, in any order and letter case.
pub(super) fn names_digest(names: &[String]) -> [u8; 4] {
    let names = BTreeSet::from_iter(names.iter().map(|name| name.trim().to_lowercase()));
    let hash = blake3::hash(&crate::encode(&names));
    std::array::from_fn(|at| hash.as_bytes()[at])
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
        assert!(
            near.chain(0..1000)
                .map(NodeId)
                .all(|id| set.parts().unwrap().0.contains(id) == ids.contains(&id))
        );
        Some(set.bytes().len())
    }

    #[test]
    fn a_set_holds_just_its_ids_in_few_bytes() {
        let mesh = rankcast_topology::Sample::new().stream("s", &["r"]).mesh();
        assert_eq!(Addressees::EVERYONE.include(NodeId(7), &mesh), Some(true));
        assert_eq!([size(0..0), size(17..18), size(300..450)], [Some(2), Some(4), Some(6)]);
        assert_eq!(size((200..1100).step_by(2)), Some(117));
        assert!(size((5..16_005).step_by(2)).is_some());
        assert!(size((0..200).map(|nth| u32::MAX - nth * 20_000_000)).is_some());
        assert_eq!(size((0..20_000).step_by(2)), None);
    }
}
