//! A signed copy: whole generations that a relay has decoded, in place of coded packets.
//!
//! The source's header vouches for the bytes. The relay signs their hashes too, so that a false copy convicts it.

use bytes::Bytes;
use rankcast_plan::StageId;
use rankcast_topology::{SecretKey, Signable, Signed, Unverified};
use rankcast_wire::{Generation, batch_hash, decode, encode};
use serde::{Deserialize, Serialize};

use crate::{Mixed, Proof, Statement, Terms};

/// A statement whose roots are the hashes of generations. No signature on one passes for a signature on a mix.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
struct PlainStatement(Statement);

impl Signable for PlainStatement {
    const CONTEXT: &'static str = "rankcast plain copy 1";
}

/// Some generations of one flight, as a relay sends them.
#[derive(Clone, Debug)]
pub struct PlainCopy {
    statement: Signed<PlainStatement>,
    /// Each with its place in the flight.
    pub generations: Vec<(u8, Bytes)>,
}

/// What a receiver makes of a copy.
#[derive(Debug, Default)]
pub struct Checked {
    /// The generations that match the header.
    pub batches: Vec<Generation>,
    /// How many do not.
    pub spoiled: usize,
    /// If the relay has signed for one of those.
    pub proof: Option<Proof>,
}

impl PlainCopy {
    /// Signs generations of the flight whose header has this hash.
    pub fn sign(
        (header, stage): (rankcast_topology::Hash, StageId),
        generations: Vec<(u8, Bytes)>,
        key: &SecretKey,
    ) -> Self {
        let mixed = |(generation, bytes): &(u8, Bytes)| Mixed {
            generation: *generation,
            inputs: Default::default(),
            root: batch_hash(bytes),
        };
        let (parents, copied) = Default::default();
        let statement = Statement {
            header,
            stage,
            parents,
            generations: generations.iter().map(mixed).collect(),
            copied,
        };
        Self { statement: Unverified::sign(PlainStatement(statement), key).signed().clone(), generations }
    }

    /// The statement, and then the generations end to end.
    pub fn to_bytes(&self) -> Bytes {
        let mut bytes = encode(&self.statement).to_vec();
        self.generations.iter().for_each(|(_, payload)| bytes.extend_from_slice(payload));
        bytes.into()
    }

    /// Reads a copy that should hold generations of these places and lengths.
    pub fn parse(bytes: &Bytes, lens: impl Iterator<Item = (u8, usize)>) -> Option<Self> {
        let (statement, mut rest) = rankcast_topology::take_decoded(bytes)?;
        let generations =
            lens.map(|(generation, len)| Some((generation, bytes.slice_ref(rest.split_off(..len)?))));
        Some(Self { statement, generations: generations.collect::<Option<_>>()? })
    }

    /// Checks the generations against the header. The relay's signature is checked only if one fails.
    pub fn check(self, terms: &Terms) -> Checked {
        let count = self.generations.len();
        let verify =
            |(generation, bytes): (u8, Bytes)| Generation::verify(terms.header(), generation.into(), bytes);
        let batches = Vec::from_iter(self.generations.into_iter().filter_map(verify));
        let spoiled = count - batches.len();
        let proof = || {
            let (header, statement) = (terms.header().signed().clone(), decode(&encode(&self.statement))?);
            Proof { header, statement, parents: Vec::new(), replay: None }.if_sound(terms)
        };
        Checked { proof: (spoiled > 0).then(proof).flatten(), batches, spoiled }
    }
}

/// If a stage's relay has signed this as a copy of the flight: the first generation whose hash is false, if any.
pub(crate) fn judge(signed: &Signed<Statement>, terms: &Terms) -> Option<Option<u8>> {
    let signed: Signed<PlainStatement> = decode(&encode(signed))?;
    let statement = signed.verify(|it| terms.key(it.0.stage)).ok()?;
    let is_false = |mixed: &&Mixed| {
        terms
            .header()
            .generations
            .get(usize::from(mixed.generation))
            .is_none_or(|info| info.hash != mixed.root)
    };
    (statement.0.header == terms.header().hash())
        .then(|| statement.0.generations.iter().find(is_false).map(|mixed| mixed.generation))
}
