//! False evidence, for tests and for the lab's liars.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use rankcast_topology::{Format, Hash, SecretKey, Signed, Verified};

use crate::{
    Cited, Statement,
    leaves::{Opening, Tree},
    statement::offsets,
};

/// The ways to sign what is not admissible.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Malformation {
    /// An input names a feed that the stage does not have.
    UnknownFeed,
    /// An input uses packets beyond its slice.
    BeyondSlice,
    /// A generation claims no inputs at all.
    NoInputs,
    /// A parent is listed twice.
    Padding,
    /// A parent is replaced by a statement about another flight.
    OtherFlight,
    /// A parent is replaced by a forgery with other roots, so that it seems to be the liar.
    ForgedParent,
}

impl Malformation {
    /// Every one.
    pub const ALL: [Self; 6] = [
        Self::UnknownFeed,
        Self::BeyondSlice,
        Self::NoInputs,
        Self::Padding,
        Self::OtherFlight,
        Self::ForgedParent,
    ];
}

/// An honest emission's evidence, being turned into a lie.
#[derive(Clone, Debug)]
pub struct Rewrite {
    /// The trail without its last statement.
    pub ancestors: Vec<Signed<Statement>>,
    /// The statement to sign.
    pub statement: Statement,
    /// The generations that have new packets.
    made: BTreeMap<u8, (Vec<Bytes>, Tree)>,
    /// Those of the honest statement.
    covered: Vec<u8>,
}

impl Rewrite {
    /// Starts from any of an emission's vouchers. Returns the hash of the honest statement too.
    pub fn new(voucher: &[u8]) -> Option<(Self, Hash)> {
        let mut ancestors: Vec<Signed<Statement>> = rankcast_wire::decode(voucher)?;
        let honest = ancestors.pop()?;
        let statement = honest.peek().ok()?;
        let covered = statement.generations.iter().map(|mixed| mixed.generation).collect();
        Some((Self { ancestors, statement, made: BTreeMap::new(), covered }, honest.hash()))
    }

    /// Leaves the source's statement out of the trail.
    pub fn omit_source(&mut self) {
        self.ancestors.retain(|signed| signed.peek().is_ok_and(|statement| statement.stage > 0));
    }

    /// Leaves a generation out of the statement.
    pub fn omit_generation(&mut self, generation: u8) {
        self.statement.generations.retain(|mixed| mixed.generation != generation);
    }

    /// Vouches for other packets in one generation. There must be as many as the stage's width.
    pub fn vouch_for(&mut self, format: Format, generation: u8, packets: Vec<Bytes>) {
        let tree = Tree::over(format, packets.iter().map(|packet| &packet[..]));
        let covering = self.statement.generations.iter_mut().filter(|mixed| mixed.generation == generation);
        covering.for_each(|mixed| mixed.root = tree.root);
        self.made.insert(generation, (packets, tree));
    }

    /// Breaks a rule, in a relay's statement. `key` signs any forgery.
    pub fn malform(&mut self, how: Malformation, key: &SecretKey) {
        let Statement { generations, parents, .. } = &mut self.statement;
        let inputs = &mut generations[0].inputs;
        match how {
            // It has decoded, so it has no input or parent to falsify.
            _ if inputs.is_empty() => parents.push(Hash::default()),
            Malformation::UnknownFeed => inputs[0].feed = u16::MAX,
            Malformation::BeyondSlice => inputs[0].used.push(1),
            Malformation::NoInputs => inputs.clear(),
            Malformation::Padding => parents.push(parents[0]),
            Malformation::OtherFlight => self.forge_parent(key, |parent| parent.header.0[0] ^= 1),
            Malformation::ForgedParent => {
                self.forge_parent(key, |parent| {
                    parent.generations.iter_mut().for_each(|mixed| mixed.root.0[0] ^= 1)
                });
            }
        }
    }

    fn forge_parent(&mut self, key: &SecretKey, change: impl FnOnce(&mut Statement)) {
        let cited = self.statement.parents[0];
        let Some(at) = self.ancestors.iter().position(|signed| signed.hash() == cited) else { return };
        let Ok(mut parent) = self.ancestors[at].peek() else { return };
        change(&mut parent);
        let forged = Verified::sign(parent, key);
        self.statement.parents[0] = forged.hash();
        // A trail holds nothing but ancestors, so the true parent stays only if another cites it.
        if !self
            .ancestors
            .iter()
            .any(|signed| signed.peek().is_ok_and(|other| other.parents.contains(&cited)))
        {
            self.ancestors.remove(at);
        }
        self.ancestors.push(forged.signed().clone());
    }

    /// Signs it.
    pub fn sign(self, key: &SecretKey) -> Lie {
        let statement = Verified::sign(self.statement, key);
        let trail: Vec<_> = self.ancestors.iter().chain([statement.signed()]).collect();
        Lie { trail: rankcast_wire::encode(&trail), statement, made: self.made, covered: self.covered }
    }
}

/// A signed [`Rewrite`].
#[derive(Clone, Debug)]
pub struct Lie {
    /// Its statement.
    pub statement: Verified<Statement>,
    trail: Bytes,
    made: BTreeMap<u8, (Vec<Bytes>, Tree)>,
    covered: Vec<u8>,
}

impl Lie {
    /// The voucher to send in place of the `honest` one for a slice of a stage `width` packets wide.
    pub fn voucher(&self, honest: &[u8], width: u8, slice: &Range<u8>) -> Bytes {
        let (len, mut bytes) = (Opening::len(width, slice), self.trail.to_vec());
        let openings = self.covered.iter().zip(honest[honest.len() - len * self.covered.len()..].chunks(len));
        for (generation, opening) in openings.filter(|(at, _)| self.statement.mixed(**at).is_some()) {
            match self.made.get(generation) {
                Some((_, tree)) => tree.open(slice, &mut bytes),
                None => bytes.extend_from_slice(opening),
            }
        }
        bytes.into()
    }

    /// What a liar that hides nothing answers when asked for packets of a generation that it altered.
    pub fn cite(&self, generation: u8, slice: &Range<u8>, used: &[u8]) -> Option<Cited> {
        let (packets, tree) = self.made.get(&generation)?;
        let used = offsets(used).map(|offset| Some(&packets.get(usize::from(slice.start) + offset)?[..]));
        let mut opening = Vec::new();
        tree.open(slice, &mut opening);
        Some(Cited { opening: opening.into(), packets: used.collect::<Option<Vec<_>>>()?.concat().into() })
    }
}
