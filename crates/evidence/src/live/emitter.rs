//! Mixing and signing, as one act.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use rankcast_plan::StageId;
use rankcast_topology::{Hash, SecretKey, Tail, encode};
use smallvec::SmallVec;

use super::entry::{Entries, Entry, claims};
use crate::{
    Claim, Copied, Input, Intake, Mix, Mixed, Statement, Terms, Voucher, admissible,
    leaves::Tree,
    step::{Packets, Step},
};

/// Makes one stage's emission: mix each generation, then sign.
///
/// Each mixing call writes packet i of the stage's width at `out[i * stride]`, and leaves the bytes between
/// packets alone. It panics if they do not fit.
#[derive(Debug)]
pub struct Emitter<'a> {
    terms: &'a Terms,
    stage: StageId,
    key: &'a SecretKey,
    parents: Entries,
    made: Vec<(Mixed, Tree)>,
    /// At a stage that copies: each input's opening, with its generation.
    openings: Vec<(u8, Bytes)>,
}

impl<'a> Emitter<'a> {
    /// An emitter, if the plan's topology gives the stage this key.
    pub fn new(terms: &'a Terms, stage: StageId, key: &'a SecretKey) -> Option<Self> {
        let made = Vec::with_capacity(terms.header().generations.len());
        let emitter = Self { terms, stage, key, parents: Entries::new(), made, openings: Vec::new() };
        (terms.key(stage) == Some(key.public())).then_some(emitter)
    }

    /// For stage 0, or one that decodes: mixes the encoder's n packets, which lie one after another in `coded`.
    pub fn mix_source(&mut self, generation: u8, coded: &[u8], out: &mut [u8], stride: usize) {
        let packets: Packets = coded.chunks_exact(coded.len() / self.terms.header().code.n()).collect();
        let tree = Step::new(self.terms, self.stage, generation, [].into_iter()).mix(&packets, out, stride);
        self.made.push((Mixed { generation, inputs: SmallVec::new(), root: tree.root }, tree));
    }

    /// For a relay: makes a [`Mix`] and adds it.
    pub fn mix(&mut self, generation: u8, intakes: &[&Intake], out: &mut [u8], stride: usize) -> bool {
        Mix::new(self.terms, (self.stage, generation), intakes, out, stride).is_some_and(|mix| self.add(mix))
    }

    /// Takes a mix, and says so, unless it is for another flight or stage, or a trail of its has since proved forged.
    pub fn add(&mut self, Mix { stage, generation, inputs, tree }: Mix) -> bool {
        if stage != self.stage || !inputs.iter().all(|(_, voucher, _)| voucher.stands_under(self.terms)) {
            return false;
        }
        let cite = |(input, Voucher(voucher), at): (Input, Voucher, usize)| {
            if self.terms.copies(stage) {
                self.openings.push((generation, voucher.openings[at].bytes().clone()));
            }
            Input { parent: self.cite(&voucher.tip), ..input }
        };
        let inputs = inputs.into_iter().map(cite).collect();
        self.made.push((Mixed { generation, inputs, root: tree.root }, tree));
        true
    }

    fn cite(&mut self, parent: &Arc<Entry>) -> u16 {
        let known = self.parents.iter().position(|cited| cited.hash() == parent.hash());
        known.unwrap_or_else(|| {
            self.parents.push(Arc::clone(parent));
            self.parents.len() - 1
        }) as u16
    }

    /// Signs for what was mixed. It signs nothing that is not admissible, so there is no emission if no
    /// generation was mixed, or one was mixed twice.
    pub fn sign(mut self) -> Option<Emission> {
        self.made.sort_by_key(|(mixed, _)| mixed.generation);
        let (generations, trees) = self.made.into_iter().unzip();
        let parents = self.parents.iter().map(|parent| parent.hash()).collect();
        self.openings.sort_by_key(|(generation, _)| *generation);
        let copied =
            Tail(Copied { openings: self.openings.into_iter().flat_map(|(_, bytes)| bytes).collect() });
        let statement =
            Statement { header: self.terms.header().hash(), stage: self.stage, parents, generations, copied };
        admissible(&statement, &claims(&self.parents), self.terms).ok()?;

        let tip = Entry::new(Claim::sign(statement.clone(), self.key), self.parents);
        let trail = tip.trail();
        let stages = trail.iter().map(|entry| entry.statement().stage).collect();
        let trail = encode(&trail.iter().map(|entry| entry.signed()).collect::<SmallVec<[_; 16]>>());
        Some(Emission { statement, hash: tip.hash(), trail, stages, trees })
    }
}

/// The evidence for one emission. It is kept for long, so it holds its ancestors only as bytes.
#[derive(Clone, Debug)]
pub struct Emission {
    statement: Statement,
    hash: Hash,
    trail: Bytes,
    stages: SmallVec<[StageId; 16]>,
    trees: Vec<Tree>,
}

impl Emission {
    /// Its statement.
    pub fn statement(&self) -> &Statement {
        &self.statement
    }

    /// The hash by which children cite its statement.
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// Its trail, as it starts each of its vouchers.
    pub fn trail(&self) -> &Bytes {
        &self.trail
    }

    /// The stages that its packets have been through.
    pub fn stages(&self) -> &[StageId] {
        &self.stages
    }

    /// About how much memory it keeps alive. The parsed statement is counted as the whole trail again.
    pub(crate) fn size(&self) -> usize {
        2 * self.trail.len() + self.trees.iter().map(Tree::size).sum::<usize>()
    }

    /// The opening of a slice, for the statement's generation at `at`.
    pub(crate) fn opening(&self, at: usize, slice: &Range<u8>) -> Bytes {
        let mut bytes = Vec::new();
        self.trees[at].open(slice, &mut bytes);
        bytes.into()
    }

    /// What a child needs to check one slice, for [`crate::Trail::admit`]: the trail, parents first, and
    /// then the slice's leaves for each generation.
    pub fn voucher(&self, slice: &Range<u8>) -> Bytes {
        let mut bytes = Vec::with_capacity(self.size());
        bytes.extend_from_slice(&self.trail);
        self.trees.iter().for_each(|tree| tree.open(slice, &mut bytes));
        bytes.into()
    }
}
