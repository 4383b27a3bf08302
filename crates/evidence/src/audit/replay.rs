//! What each statement of a trail would have made, had nobody lied.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rankcast_codec::{Shape, Truth, mix};
use rankcast_plan::{Feed, StageId};
use rankcast_topology::Hash;

use super::work;
use crate::{
    Cited, Input, Mixed, Proof, Terms,
    leaves::Tree,
    live::entry::{Entry, claims},
    step::Step,
};

/// Sorts parents before their children.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    depth: usize,
    pub stage: StageId,
    hash: Hash,
}

pub(super) fn place(entry: &Entry) -> Place {
    Place { depth: entry.depth, stage: entry.statement().stage, hash: entry.hash() }
}

/// One statement's step for the audited generation.
pub(super) struct Replayed {
    pub entry: Arc<Entry>,
    pub mixed: Mixed,
    pub step: Step,
    /// Each true packet's n coefficients. They are cheap, and the packets follow from them.
    rows: Vec<u8>,
}

/// The replay of one generation. Packets are made and hashed only for the statements that are asked about.
pub(super) struct Replay {
    pub terms: Terms,
    pub generation: u8,
    pub shape: Shape,
    batch: Bytes,
    pub truth: Truth,
    pub steps: BTreeMap<Place, Replayed>,
    made: BTreeMap<Place, (Vec<u8>, Tree)>,
    /// The work done so far.
    pub work: usize,
}

impl Replay {
    pub fn new(terms: Terms, generation: u8, batch: Bytes) -> Option<Self> {
        let shape = terms.shape(generation)?;
        let (truth, work) = (Truth::new(shape, &batch), work::packets(shape, shape.r()));
        Some(Self {
            terms,
            generation,
            shape,
            batch,
            truth,
            steps: BTreeMap::new(),
            made: BTreeMap::new(),
            work,
        })
    }

    /// Adds a statement that covers the generation, and those that it rests on for that generation.
    pub fn add(&mut self, tip: &Arc<Entry>) {
        let (mut lineage, mut next) = (BTreeMap::new(), vec![tip]);
        while let Some(entry) = next.pop() {
            let Some(mixed) = entry.statement().mixed(self.generation) else { continue };
            if !self.steps.contains_key(&place(entry))
                && lineage.insert(place(entry), (entry, mixed)).is_none()
            {
                next.extend(mixed.inputs.iter().map(|input| entry.parent(input)));
            }
        }
        for (at, (entry, mixed)) in lineage {
            let replayed = self.step(entry, mixed);
            self.steps.insert(at, replayed);
            self.work += work::STATEMENT;
        }
    }

    fn step(&self, entry: &Arc<Entry>, mixed: &Mixed) -> Replayed {
        let parent = |input| &self.steps[&place(entry.parent(input))];
        let roots = mixed.inputs.iter().map(|input| (input, parent(input).mixed.root));
        let step = Step::new(&self.terms, entry.statement().stage, self.generation, roots);
        let n = self.shape.n;
        let used = |input| self.indices(entry, input).map(move |index| &parent(input).rows[index * n..][..n]);
        let inputs: Vec<_> = mixed.inputs.iter().flat_map(used).collect();
        let step = step.written_out(if inputs.is_empty() { n } else { inputs.len() });
        let mut rows = if inputs.is_empty() { step.coefficients.to_vec() } else { vec![0; step.width * n] };
        mix(&step.coefficients, &inputs, &mut rows, n);
        Replayed { entry: Arc::clone(entry), mixed: mixed.clone(), step, rows }
    }

    pub fn feed(&self, entry: &Entry, input: &Input) -> &Feed {
        let stage = self.terms.stage(entry.statement().stage).expect("an entry fits the plan");
        &stage.feeds[usize::from(input.feed)]
    }

    /// The indices, in the parent's emission, of the packets that an input used.
    pub fn indices(&self, entry: &Entry, input: &Input) -> impl Iterator<Item = usize> {
        let start = usize::from(self.feed(entry, input).packets.start);
        input.offsets().map(move |offset| start + offset)
    }

    /// Whether a packet has the coefficients that the statement's packet `index` should have.
    pub fn has_true_row(&self, at: Place, index: u8, packet: &[u8]) -> bool {
        let n = self.shape.n;
        self.steps[&at].rows.chunks(n).nth(index.into()).is_some_and(|row| packet.starts_with(row))
    }

    fn make(&mut self, at: Place) -> &(Vec<u8>, Tree) {
        self.made.entry(at).or_insert_with(|| {
            let Replayed { rows, step, .. } = &self.steps[&at];
            self.work += work::packets(self.shape, step.width);
            Step { coefficients: rows.clone().into(), ..*step }
                .replay(&self.truth.packets().collect::<Vec<_>>())
        })
    }

    /// Whether a statement's root is not that of the true packets.
    pub fn differs(&mut self, at: Place) -> bool {
        let root = self.steps[&at].mixed.root;
        root != self.make(at).1.root
    }

    /// The places of a statement's parents, one for each input.
    pub fn parents(&self, at: Place) -> Vec<Place> {
        let Replayed { entry, mixed, .. } = &self.steps[&at];
        mixed.inputs.iter().map(|input| place(entry.parent(input))).collect()
    }

    /// A would-be proof against a statement, and for each input its packets, if the parent's root is true.
    pub fn charge(&mut self, at: Place) -> (Proof, Vec<Option<Cited>>) {
        let (entry, inputs) = (Arc::clone(&self.steps[&at].entry), self.steps[&at].mixed.inputs.clone());
        let mut cited: Vec<_> = inputs.iter().map(|input| self.cite(&entry, input)).collect();
        if cited.is_empty() {
            cited.push(Some(Cited { opening: Bytes::new(), packets: self.batch.clone() }));
        }
        (Proof::new(&self.terms, &entry, &claims(&entry.parents)), cited)
    }

    fn cite(&mut self, entry: &Entry, input: &Input) -> Option<Cited> {
        let parent = place(entry.parent(input));
        if self.differs(parent) {
            return None;
        }
        let ((made, tree), len) = (&self.made[&parent], self.shape.packet_len());
        let packets: Vec<_> = self.indices(entry, input).map(|index| &made[index * len..][..len]).collect();
        let mut opening = Vec::new();
        tree.open(&self.feed(entry, input).packets, &mut opening);
        Some(Cited { opening: Bytes::from(opening), packets: packets.concat().into() })
    }
}
