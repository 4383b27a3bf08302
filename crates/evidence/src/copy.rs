//! Copying, for a stage that gets a convicted liar's packets and cannot decode them.
//!
//! A mix of spoiled packets can be checked only with those packets, which two colluders keep to themselves. A copy
//! has its original's leaf. So the statement carries the parents' leaves, and anyone can hold its root against them.

use bytes::Bytes;
use rankcast_plan::{Stage, copy_order};
use serde::{Deserialize, Deserializer, Serialize, de::Error};

use crate::{
    Claim, Input, Mixed, Statement, Terms,
    leaves::{Opening, Tree},
};

/// What a statement says of the packets that it copied. Where it copied none, this takes no byte.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copied {
    /// For each input of each generation in turn, the hashes that tie its feed's slice to its parent's root.
    #[serde(deserialize_with = "not_empty")]
    pub openings: Bytes,
}

/// Below format 5, bytes after the generations make a statement void, so they must not pass for none.
fn not_empty<'de, D: Deserializer<'de>>(from: D) -> Result<Bytes, D::Error> {
    let openings = Some(Bytes::deserialize(from)?).filter(|openings| !openings.is_empty());
    openings.ok_or_else(|| D::Error::custom("a statement that copies nothing has no openings"))
}

/// For each of a stage's packets, the place of its original among those that `inputs` used.
pub(crate) fn originals(stage: &Stage, inputs: &[&Input]) -> Vec<usize> {
    let flow = |input: &Input| stage.feeds.get(usize::from(input.feed)).map_or(0, |feed| feed.flow);
    copy_order(stage.width, inputs.iter().map(|input| (flow(input), input.count())))
}

/// Whether a statement has exactly the openings that its stage owes, and each root is over copies of what it used.
/// Its indices must be in range, and its parents must match its inputs.
pub(crate) fn is_faithful(statement: &Statement, parents: &[&Claim], terms: &Terms) -> bool {
    let mut openings = statement.copied.openings.clone();
    let Some(stage) = terms.stage(statement.stage).filter(|_| terms.copies(statement.stage)) else {
        return openings.is_empty();
    };
    let mut root = |mixed: &Mixed| {
        let mut leaves = Vec::new();
        for input in &mixed.inputs {
            let feed = &stage.feeds[usize::from(input.feed)];
            let width = terms.stage(feed.parent)?.width;
            let root = parents[usize::from(input.parent)].statement().mixed(mixed.generation)?.root;
            let bytes = openings.split_to(Opening::len(width, &feed.packets).min(openings.len()));
            let opening = Opening::verify(terms.format(), bytes, width, &feed.packets, &root)?;
            for offset in input.offsets() {
                leaves.push(*opening.leaf(usize::from(feed.packets.start) + offset)?);
            }
        }
        let copies = originals(stage, &Vec::from_iter(&mixed.inputs)).into_iter().flat_map(|at| leaves[at]);
        Some(Tree::of_leaves(terms.format(), copies.collect()).root)
    };
    let mut copies = statement.generations.iter().filter(|mixed| !mixed.inputs.is_empty());
    copies.all(|mixed| root(mixed) == Some(mixed.root)) && openings.is_empty()
}
