//! A node's signed account of one emission.

use std::{fmt, marker::PhantomData};

use rankcast_plan::StageId;
use rankcast_topology::{Hash, Signable, Tail};
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{SeqAccess, Visitor},
};
use smallvec::{Array, SmallVec};

use crate::Copied;

/// What one stage used and made, for some generations of one flight. The plan gives the stage's node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The hash of the flight's header.
    pub header: Hash,
    /// The stage that mixed.
    pub stage: StageId,
    /// The hashes of the parents' statements, signatures included.
    #[serde(deserialize_with = "short_list")]
    pub parents: SmallVec<[Hash; 1]>,
    /// The generations that it covers, in rising order.
    pub generations: Vec<Mixed>,
    /// From format 5, at a stage that copies.
    pub copied: Tail<Copied>,
}

impl Signable for Statement {
    // The header binds the topology, whose format says how leaves are hashed. Any other change to the mixing
    // step or to the rules of admissibility needs a new format too, so that no statement is ever judged by
    // rules that it was not made under.
    const CONTEXT: &'static str = "rankcast statement 1";
}

/// One generation of a [`Statement`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mixed {
    /// Its place in the flight.
    pub generation: u8,
    /// What went in, in rising order of feed. With none, the true batch did: at the source, or at a stage
    /// that decodes.
    #[serde(deserialize_with = "short_list")]
    pub inputs: SmallVec<[Input; 1]>,
    /// The Merkle root over the packets that came out.
    pub root: Hash,
}

/// The packets that came from one feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Input {
    /// An index into the stage's feeds.
    pub feed: u16,
    /// An index into [`Statement::parents`].
    pub parent: u16,
    /// A bit for each packet of the feed's slice, lowest first, set if it was used.
    #[serde(deserialize_with = "short_list")]
    pub used: SmallVec<[u8; 16]>,
}

impl Statement {
    /// Its entry for a generation.
    pub fn mixed(&self, generation: u8) -> Option<&Mixed> {
        self.generations.iter().find(|mixed| mixed.generation == generation)
    }
}

impl Input {
    /// The places of the used packets in the feed's slice, in rising order.
    pub fn offsets(&self) -> impl Iterator<Item = usize> {
        offsets(&self.used)
    }

    /// How many packets it used.
    pub fn count(&self) -> usize {
        self.used.iter().map(|bits| bits.count_ones() as usize).sum()
    }
}

/// A relay reads every statement of every trail, and their lists are seldom long enough to need an allocation.
/// `SmallVec`'s own reader would reserve whatever length the bytes claim.
fn short_list<'de, D: Deserializer<'de>, A: Array<Item: Deserialize<'de>>>(
    from: D,
) -> Result<SmallVec<A>, D::Error> {
    struct Items<A>(PhantomData<A>);

    impl<'de, A: Array<Item: Deserialize<'de>>> Visitor<'de> for Items<A> {
        type Value = SmallVec<A>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("a list")
        }

        fn visit_seq<S: SeqAccess<'de>>(self, mut items: S) -> Result<Self::Value, S::Error> {
            let mut list = SmallVec::new();
            while let Some(item) = items.next_element()? {
                list.push(item);
            }
            Ok(list)
        }
    }

    from.deserialize_seq(Items(PhantomData))
}

pub(crate) fn offsets(used: &[u8]) -> impl Iterator<Item = usize> {
    (0..used.len() * 8).filter(|offset| used[offset / 8] >> (offset % 8) & 1 == 1)
}
