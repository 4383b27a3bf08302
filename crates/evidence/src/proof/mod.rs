//! A few statements and packets that convict one relay.

mod file;

use bytes::Bytes;
pub use file::{BadFile, MAX_PROOF_FILE_BYTES, ProofFile};
use rankcast_codec::Truth;
use rankcast_plan::BoundPlan;
pub use rankcast_topology::MAX_PROOF_BYTES;
use rankcast_topology::{Hash, NodeId, PublicKey, Signed, StreamId};
use rankcast_wire::{FlightHeader, Generation, Seq};
use serde::{Deserialize, Serialize};

use crate::{
    Claim, Inadmissible, Input, Statement, Terms, admissible, admissible::well_formed, extract,
    leaves::Opening, plain, step::Step,
};

/// A relay's signed statement, and enough of what it cites to show that it is a lie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// The flight's header.
    pub header: Signed<FlightHeader>,
    /// The lie.
    pub statement: Signed<Statement>,
    /// The statements that it lists, unless it is inadmissible whatever they say.
    pub parents: Vec<Signed<Statement>>,
    /// For an admissible statement: the generation with a false root, and each of its inputs. For one
    /// with no inputs, the true batch stands in the place of a single input's packets. So does a false [`crate::Extract`].
    pub replay: Option<(u8, Vec<Cited>)>,
}

/// The packets of one [`Input`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cited {
    /// The hashes that tie the feed's slice to the parent's root.
    pub opening: Bytes,
    /// The used packets, one after another.
    pub packets: Bytes,
}

/// What a proof shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Conviction {
    /// The relay.
    pub node: NodeId,
    /// The key that signed the lie. The conviction ends when the relay gets another.
    pub key: PublicKey,
    /// The stream that it lied in.
    pub stream: StreamId,
    /// The batch that it lied about, or else the flight's first.
    pub seq: Seq,
    /// What it did.
    pub offence: Offence,
}

/// What no honest relay does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Offence {
    /// It signed a statement that is not admissible.
    #[error("it signed an inadmissible statement: {0}")]
    Inadmissible(Inadmissible),
    /// It signed for other packets than its inputs give.
    #[error("it signed for packets that are not the mix of its inputs")]
    FalseRoot,
    /// It signed a copy of a batch that is not the source's.
    #[error("it signed a copy of a batch that the source did not send")]
    FalseCopy,
}

/// Why a proof convicts nobody. Drop it, and count it against the link that brought it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unproven {
    /// The bytes are not a proof, or are over [`MAX_PROOF_BYTES`].
    #[error("it is malformed or too large")]
    Malformed,
    /// The header is not the source's, or names another plan.
    #[error("its flight header is not signed for this plan")]
    Header,
    /// The statement is not one that a relay signed about this flight.
    #[error("no relay signed its statement about this flight")]
    Statement,
    /// The parents or packets are not the ones that the statement cites.
    #[error("its inputs are not the ones that the statement cites")]
    Inputs,
    /// The statement is true.
    #[error("the statement is true")]
    Honest,
}

impl Proof {
    /// Reads what [`rankcast_wire::encode`] made of a proof.
    pub fn decode(bytes: &[u8]) -> Result<Self, Unproven> {
        (bytes.len() <= MAX_PROOF_BYTES)
            .then(|| rankcast_wire::decode(bytes))
            .flatten()
            .ok_or(Unproven::Malformed)
    }

    /// The hash of the plan that it must be verified under.
    pub fn plan(&self) -> Option<Hash> {
        Some(self.header.peek().ok()?.plan)
    }

    /// The relay and key that it would convict. This checks nothing, so use it only to skip a proof against
    /// a relay that is already named.
    pub fn accused(&self, plan: &BoundPlan) -> Option<(NodeId, PublicKey)> {
        let node = plan.plan.stage(self.statement.peek().ok()?.stage)?.node;
        Some((node, plan.mesh.key(node)?))
    }

    /// Checks it. That takes a signature check for the header, the statement and each parent, and one mix.
    pub fn verify(&self, plan: &BoundPlan) -> Result<Conviction, Unproven> {
        let header = FlightHeader::verify(self.header.clone(), &plan.mesh, plan.plan.stream).ok();
        self.judge(&header.and_then(|header| Terms::new(header, plan.clone())).ok_or(Unproven::Header)?)
    }

    pub(crate) fn judge(&self, terms: &Terms) -> Result<Conviction, Unproven> {
        let claim = Claim::read(self.statement.clone(), terms).map_err(|_| Unproven::Statement)?;
        let stage = claim.statement().stage;
        let node = terms.stage(stage).filter(|_| stage > 0).ok_or(Unproven::Statement)?.node;
        let (generation, offence) = if claim.is_genuine() {
            self.offence(claim.statement(), terms)?
        } else {
            let spoiled = plain::judge(&self.statement, terms).or_else(|| extract::judge(self, terms));
            (spoiled.ok_or(Unproven::Statement)?.ok_or(Unproven::Honest)?, Offence::FalseCopy)
        };
        let (stream, seq) = (terms.header().stream, terms.header().seqs_of(generation).start);
        Ok(Conviction { node, key: claim.key(), stream, seq, offence })
    }

    fn offence(&self, statement: &Statement, terms: &Terms) -> Result<(u8, Offence), Unproven> {
        let inadmissible = |rule| Ok((0, Offence::Inadmissible(rule)));
        if let Err(rule) = well_formed(statement, terms) {
            return inadmissible(rule);
        }
        if !self.parents.iter().map(Signed::hash).eq(statement.parents.iter().copied()) {
            return Err(Unproven::Inputs);
        }
        let parents = self.parents.iter().map(|parent| Claim::read(parent.clone(), terms));
        let parents: Vec<_> = match parents.collect() {
            Ok(parents) => parents,
            Err(rule) => return inadmissible(rule),
        };
        let parents: Vec<_> = parents.iter().collect();
        if let Err(rule) = admissible(statement, &parents, terms) {
            return inadmissible(rule);
        }
        let (generation, cited) = self.replay.as_ref().ok_or(Unproven::Honest)?;
        match is_true(statement, &parents, *generation, cited, terms) {
            None => Err(Unproven::Inputs),
            Some(true) => Err(Unproven::Honest),
            Some(false) => Ok((*generation, Offence::FalseRoot)),
        }
    }

    pub(crate) fn new(terms: &Terms, claim: &Claim, parents: &[&Claim]) -> Self {
        Self {
            header: terms.header().signed().clone(),
            statement: claim.signed().clone(),
            parents: parents.iter().map(|parent| parent.signed().clone()).collect(),
            replay: None,
        }
    }

    /// Adds the packets of one generation, if all its inputs' are there.
    pub(crate) fn with_replay(self, generation: u8, cited: Vec<Option<Cited>>) -> Self {
        Self { replay: cited.into_iter().collect::<Option<_>>().map(|cited| (generation, cited)), ..self }
    }

    /// A proof, if the statement is genuine and not admissible.
    pub(crate) fn of_statement(terms: &Terms, claim: &Claim, parents: &[&Claim]) -> Option<Self> {
        Self::new(terms, claim, parents).if_sound(terms)
    }

    /// The same for the last statement of a trail that does not hold together.
    pub(crate) fn of_last(terms: &Terms, trail: &[Signed<Statement>]) -> Option<Self> {
        let claim = Claim::read(trail.last()?.clone(), terms).ok()?;
        let mut proof = Self::new(terms, &claim, &[]);
        if well_formed(claim.statement(), terms).is_ok() {
            let hashes: Vec<_> = trail.iter().map(Signed::hash).collect();
            let find = |hash| Some(trail[hashes.iter().position(|held| held == hash)?].clone());
            proof.parents = claim.statement().parents.iter().map(find).collect::<Option<_>>()?;
        }
        proof.if_sound(terms)
    }

    /// Nothing leaves this crate as a proof unless it would pass at every other node.
    pub(crate) fn if_sound(self, terms: &Terms) -> Option<Self> {
        (self.judge(terms).is_ok() && rankcast_wire::encode(&self).len() <= MAX_PROOF_BYTES).then_some(self)
    }
}

/// Whether an admissible statement's root is the mix of its inputs. There is no answer unless the parents'
/// roots vouch for exactly the packets that it used.
fn is_true(
    statement: &Statement,
    parents: &[&Claim],
    generation: u8,
    cited: &[Cited],
    terms: &Terms,
) -> Option<bool> {
    let mixed = statement.mixed(generation)?;
    if let ([], [Cited { packets: payload, .. }]) = (&mixed.inputs[..], cited) {
        let batch = Generation::verify(terms.header(), generation.into(), payload.clone())?;
        let truth = Truth::new(terms.shape(generation)?, batch.payload());
        let step = Step::new(terms, statement.stage, generation, [].into_iter());
        return Some(step.replay(&Vec::from_iter(truth.packets())).1.root == mixed.root);
    }
    if cited.is_empty() || cited.len() != mixed.inputs.len() {
        return None;
    }
    let (mut roots, mut packets) = (Vec::new(), Vec::new());
    for (input, cited) in mixed.inputs.iter().zip(cited) {
        let root = parents[usize::from(input.parent)].statement().mixed(generation)?.root;
        packets.extend(cited.vouched(statement, input, generation, &root, terms)?);
        roots.push(root);
    }
    let step = Step::new(terms, statement.stage, generation, mixed.inputs.iter().zip(roots));
    let (_, tree) = step.replay(&packets.iter().map(|(_, packet)| &packet[..]).collect::<Vec<_>>());
    Some(tree.root == mixed.root)
}

impl Cited {
    /// The packets that `input` used, if `root` vouches for them all.
    pub(crate) fn vouched(
        &self,
        statement: &Statement,
        input: &Input,
        generation: u8,
        root: &Hash,
        terms: &Terms,
    ) -> Option<Vec<(u8, Bytes)>> {
        let feed = terms.stage(statement.stage)?.feeds.get(usize::from(input.feed))?;
        let len = terms.shape(generation)?.packet_len();
        if self.packets.len() != input.offsets().count() * len {
            return None;
        }
        let opening = Opening::verify(
            terms.format(),
            self.opening.clone(),
            terms.stage(feed.parent)?.width,
            &feed.packets,
            root,
        )?;
        let packet =
            |(at, offset)| (feed.packets.start + offset as u8, self.packets.slice(at * len..(at + 1) * len));
        let packets: Vec<_> = input.offsets().enumerate().map(packet).collect();
        opening.vouches(&packets).into_iter().all(|vouched| vouched).then_some(packets)
    }
}
