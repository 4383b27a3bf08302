//! What each statement of a trail would have made, had nobody lied, and what those below a liar probably did make.
//!
//! A relay usually mixes just n packets, so all that is made below it lies in their span. A receiver with n packets of
//! that span can therefore compute every other, lies and all. A signed root then shows whether it is right.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rankcast_codec::{Errors, Shape, Truth, mix};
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

/// The n packets that a replay starts from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    /// The source's.
    True,
    /// Those that would explain what came. See [`Truth::apparent`].
    Apparent,
}

/// The packets of one input of a statement, as far as the auditor can tell.
#[derive(Debug)]
pub(super) enum Inputs {
    /// The parent's root vouches for them.
    Known(Cited),
    /// The parent made others than the auditor can compute. These are the true ones.
    Unknown(Cited),
}

impl Inputs {
    pub fn known(self) -> Option<Cited> {
        match self {
            Self::Known(cited) => Some(cited),
            Self::Unknown(_) => None,
        }
    }
}

/// The replay of one generation. Packets are made and hashed only for the statements that are asked about.
pub(super) struct Replay {
    pub terms: Terms,
    pub generation: u8,
    pub shape: Shape,
    batch: Bytes,
    pub truth: Truth,
    pub steps: BTreeMap<Place, Replayed>,
    /// The packets of tainted uplinks, each with its statement and its index there.
    pub received: Vec<(Place, u8, Bytes)>,
    apparent: Option<Vec<u8>>,
    made: BTreeMap<(Place, Origin), (Vec<u8>, Tree)>,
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
            received: Vec::new(),
            apparent: None,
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

    /// The coefficients that a statement's packet `index` should have.
    fn true_row(&self, at: Place, index: u8) -> Option<&[u8]> {
        self.steps[&at].rows.chunks(self.shape.n).nth(index.into())
    }

    /// Whether a packet has them.
    pub fn has_true_row(&self, at: Place, index: u8, packet: &[u8]) -> bool {
        self.true_row(at, index).is_some_and(|row| packet.starts_with(row))
    }

    /// Makes a statement's packets, and says whether it has their root.
    fn fits(&mut self, at: Place, origin: Origin) -> bool {
        if origin == Origin::Apparent && self.apparent.is_none() {
            let received = self.received.iter();
            let received =
                received.filter_map(|(at, index, it)| Some((self.true_row(*at, *index)?, &it[..])));
            self.apparent = Some(self.truth.apparent(received));
            self.work += work::packets(self.shape, 2 * self.shape.n);
        }
        let Replayed { rows, step, mixed, .. } = &self.steps[&at];
        let (_, tree) = self.made.entry((at, origin)).or_insert_with(|| {
            self.work += work::packets(self.shape, step.width);
            let packets = match self.apparent.as_ref().filter(|_| origin == Origin::Apparent) {
                Some(apparent) => Vec::from_iter(apparent.chunks(self.shape.packet_len())),
                None => Vec::from_iter(self.truth.packets()),
            };
            Step { coefficients: rows.clone().into(), ..*step }.replay(&packets)
        });
        tree.root == mixed.root
    }

    /// Whether a statement's root is not that of the true packets.
    pub fn differs(&mut self, at: Place) -> bool {
        !self.fits(at, Origin::True)
    }

    /// The errors in what came.
    pub fn errors(&mut self) -> Errors {
        let len = self.shape.packet_len();
        self.work += work::packets(self.shape, self.received.len());
        Errors::between(self.received.iter().filter_map(|(at, index, packet)| {
            let truth = self.made.get(&(*at, Origin::True))?.0.chunks(len).nth(usize::from(*index))?;
            (packet.len() == len).then_some((truth, &packet[..]))
        }))
    }

    /// The places of a statement's parents, one for each input.
    pub fn parents(&self, at: Place) -> Vec<Place> {
        let Replayed { entry, mixed, .. } = &self.steps[&at];
        mixed.inputs.iter().map(|input| place(entry.parent(input))).collect()
    }

    /// A would-be proof against a statement, and the packets of each of its inputs.
    pub fn charge(&mut self, at: Place) -> (Proof, Vec<Inputs>) {
        let (entry, inputs) = (Arc::clone(&self.steps[&at].entry), self.steps[&at].mixed.inputs.clone());
        let mut cited: Vec<_> = inputs.iter().map(|input| self.cite(&entry, input)).collect();
        if cited.is_empty() {
            cited.push(Inputs::Known(Cited { opening: Bytes::new(), packets: self.batch.clone() }));
        }
        (Proof::new(&self.terms, &entry, &claims(&entry.parents)), cited)
    }

    fn cite(&mut self, entry: &Entry, input: &Input) -> Inputs {
        let parent = place(entry.parent(input));
        let origin = [Origin::True, Origin::Apparent].into_iter().find(|&origin| self.fits(parent, origin));
        let inputs = if origin.is_some() { Inputs::Known } else { Inputs::Unknown };
        let (made, tree) = &self.made[&(parent, origin.unwrap_or(Origin::True))];
        let len = self.shape.packet_len();
        let packets: Vec<_> = self.indices(entry, input).map(|index| &made[index * len..][..len]).collect();
        let mut opening = Vec::new();
        tree.open(&self.feed(entry, input).packets, &mut opening);
        inputs(Cited { opening: Bytes::from(opening), packets: packets.concat().into() })
    }
}
