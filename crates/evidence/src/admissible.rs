//! The one rule for what a statement may say. Relays, auditors and proof checkers all apply it.

use std::sync::OnceLock;

use rankcast_plan::Stage;
use rankcast_topology::{Format, Hash, PublicKey, SecretKey, Signed, Unverified};
use smallvec::{SmallVec, smallvec};

use crate::{Mixed, Statement, Terms, copy};

/// The rule that a statement breaks. An honest relay signs no such statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Inadmissible {
    /// It, or a parent, is not a statement about this flight by a stage of the plan.
    #[error("it rests on a statement that is not about this flight")]
    Flight,
    /// Its generations are none, out of order or not in the flight.
    #[error("its generations are not the flight's")]
    Generations,
    /// It uses a feed or a packet that the plan does not give it, or none at all.
    #[error("its inputs are not in the plan")]
    Inputs,
    /// It lists a parent twice, or in vain, or for a feed or generation that is not that parent's.
    #[error("its parents do not match its inputs")]
    Parents,
    /// A parent's signature is false.
    #[error("it cites a statement with a false signature")]
    Signature,
    /// Its stage must copy, and its root is not over its parents' own leaves. Or it has openings in vain.
    #[error("its packets are not copies of its inputs")]
    Copies,
}

/// A statement about one flight that claims to come from one of the plan's stages.
#[derive(Debug)]
pub struct Claim {
    statement: Unverified<Statement>,
    key: PublicKey,
    genuine: OnceLock<bool>,
}

impl Claim {
    /// Reads a statement, without checking its signature.
    pub fn read(signed: Signed<Statement>, terms: &Terms) -> Result<Self, Inadmissible> {
        let statement = signed.read().map_err(|_| Inadmissible::Flight)?;
        // An earlier format ends with the generations, and padding could make a statement too large for a proof.
        let fits_format = || {
            terms.format() >= Format::Five
                && rankcast_wire::encode(&*statement).len() == statement.signed().size()
        };
        require(statement.copied.openings.is_empty() || fits_format(), Inadmissible::Flight)?;
        let key = terms.key(statement.stage).filter(|_| statement.header == terms.header().hash());
        let key = key.ok_or(Inadmissible::Flight)?;
        Ok(Self { statement, key, genuine: OnceLock::new() })
    }

    /// Signs a statement of this node's.
    pub(crate) fn sign(statement: Statement, key: &SecretKey) -> Self {
        Self { statement: Unverified::sign(statement, key), key: key.public(), genuine: true.into() }
    }

    /// What it says.
    pub fn statement(&self) -> &Statement {
        &self.statement
    }

    /// The form that travels.
    pub fn signed(&self) -> &Signed<Statement> {
        self.statement.signed()
    }

    /// The hash by which children cite it.
    pub fn hash(&self) -> Hash {
        self.statement.hash()
    }

    /// The key of its stage's node.
    pub fn key(&self) -> PublicKey {
        self.key
    }

    /// Whether that key signed it. The signature is checked once.
    pub fn is_genuine(&self) -> bool {
        *self.genuine.get_or_init(|| self.statement.is_signed_by(self.key))
    }
}

/// Judges a statement, given the parents that it lists, in its order.
pub fn admissible(statement: &Statement, parents: &[&Claim], terms: &Terms) -> Result<(), Inadmissible> {
    fits(statement, parents, terms)?;
    require(parents.iter().all(|parent| parent.is_genuine()), Inadmissible::Signature)
}

/// All of [`admissible`] but the signatures, which a relay cannot afford for a whole trail.
pub(crate) fn fits(statement: &Statement, parents: &[&Claim], terms: &Terms) -> Result<(), Inadmissible> {
    let stage = well_formed(statement, terms)?;
    let listed = parents.iter().map(|parent| parent.hash()).eq(statement.parents.iter().copied());
    let edges = |mixed: &Mixed| {
        mixed.inputs.iter().all(|input| {
            let parent = &parents[usize::from(input.parent)].statement;
            parent.stage == stage.feeds[usize::from(input.feed)].parent
                && parent.header == statement.header
                && parent.mixed(mixed.generation).is_some()
        })
    };
    require(listed && statement.generations.iter().all(edges), Inadmissible::Parents)?;
    require(copy::is_faithful(statement, parents, terms), Inadmissible::Copies)
}

/// The part of [`admissible`] that needs no parents. After it, every index in the statement is in range.
pub(crate) fn well_formed<'a>(statement: &Statement, terms: &'a Terms) -> Result<&'a Stage, Inadmissible> {
    let stage = terms.stage(statement.stage).filter(|_| statement.header == terms.header().hash());
    let stage = stage.ok_or(Inadmissible::Flight)?;

    let generations = &statement.generations;
    let in_flight = generations.last().is_some_and(|last| terms.shape(last.generation).is_some());
    let rising = generations.is_sorted_by(|a, b| a.generation < b.generation);
    require(in_flight && rising, Inadmissible::Generations)?;

    let planned = |mixed: &Mixed| planned_inputs(mixed, statement, stage, terms);
    require(generations.iter().all(planned), Inadmissible::Inputs)?;

    require(cites_each_parent(statement), Inadmissible::Parents)?;
    Ok(stage)
}

/// Whether its parents differ from each other, and are exactly those that its inputs name.
fn cites_each_parent(statement: &Statement) -> bool {
    let mut cited: SmallVec<[bool; 16]> = smallvec![false; statement.parents.len()];
    for input in statement.generations.iter().flat_map(|mixed| &mixed.inputs) {
        let Some(cited) = cited.get_mut(usize::from(input.parent)) else { return false };
        *cited = true;
    }
    let mut parents = statement.parents.clone();
    parents.sort_unstable();
    !cited.contains(&false) && parents.is_sorted_by(|a, b| a < b)
}

fn planned_inputs(mixed: &Mixed, statement: &Statement, stage: &Stage, terms: &Terms) -> bool {
    let in_slice = |input: &crate::Input| {
        stage.feeds.get(usize::from(input.feed)).is_some_and(|feed| {
            let slice = feed.packets.len();
            (feed.parent < statement.stage || feed.is_dormant())
                && terms.stage(feed.parent).is_some_and(|parent| feed.packets.end <= parent.width)
                && input.used.len() == slice.div_ceil(8)
                && input.used.iter().any(|&bits| bits != 0)
                && input.used.last().is_some_and(|&last| slice % 8 == 0 || last >> (slice % 8) == 0)
        })
    };
    (mixed.inputs.is_empty() == (statement.stage == 0) || terms.decodes(statement.stage))
        && mixed.inputs.is_sorted_by(|a, b| a.feed < b.feed)
        && mixed.inputs.iter().all(in_slice)
        && mixed.inputs.iter().map(crate::Input::count).sum::<usize>() <= terms.most_inputs(statement.stage)
}

fn require(holds: bool, otherwise: Inadmissible) -> Result<(), Inadmissible> {
    if holds { Ok(()) } else { Err(otherwise) }
}
