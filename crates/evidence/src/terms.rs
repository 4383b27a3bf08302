//! What a statement is judged under.

use std::sync::Arc;

use rankcast_codec::Shape;
use rankcast_plan::{BoundPlan, Stage, StageId};
use rankcast_topology::{Format, PublicKey, Verified};
use rankcast_wire::FlightHeader;

/// A flight's header, the plan that it names, and the topology that the plan names. A statement is judged
/// under these alone, so a new plan or a rotated key never turns it into an offence. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Terms(Arc<Parts>);

#[derive(Debug)]
struct Parts {
    header: Verified<FlightHeader>,
    plan: BoundPlan,
    shapes: Vec<Shape>,
}

impl Terms {
    /// Joins a header to its plan. There are no terms if it names another plan, or its code fits no packet.
    pub fn new(header: Verified<FlightHeader>, plan: BoundPlan) -> Option<Self> {
        if header.plan != plan.plan.hash() || plan.plan.topology != plan.mesh.hash() {
            return None;
        }
        let plan = plan.for_code(header.code);
        let (k, t) = (header.code.k.into(), header.code.t.into());
        let shapes = header.generations.iter().map(|batch| Shape::for_len(k, t, batch.len as usize).ok());
        Some(Self(Arc::new(Parts { shapes: shapes.collect::<Option<_>>()?, header, plan })))
    }

    /// The flight's header.
    pub fn header(&self) -> &Verified<FlightHeader> {
        &self.0.header
    }

    /// The plan, scaled to the flight's code, and its topology.
    pub fn plan(&self) -> &BoundPlan {
        &self.0.plan
    }

    /// The format that its statements are in.
    pub fn format(&self) -> Format {
        self.0.plan.mesh.format
    }

    /// The shape of one of the flight's generations.
    pub fn shape(&self, generation: u8) -> Option<Shape> {
        self.0.shapes.get(usize::from(generation)).copied()
    }

    /// One of the plan's stages.
    pub fn stage(&self, stage: StageId) -> Option<&Stage> {
        self.0.plan.plan.stage(stage)
    }

    /// Whether a stage must decode, and mix the true batch as the source does.
    pub fn decodes(&self, stage: StageId) -> bool {
        self.format() >= Format::Four && self.stage(stage).is_some_and(|stage| stage.need == Stage::DECODE)
    }

    /// Whether a stage must pass on its inputs as they came. One that should decode does so where it fails to.
    pub fn copies(&self, stage: StageId) -> bool {
        let is_copier = self.0.plan.plan.traits(stage).is_some_and(|traits| traits.copies);
        self.format() >= Format::Five && (self.decodes(stage) || is_copier)
    }

    /// Whether a stage that mixes so many packets must [`stir`](rankcast_codec::stir) them.
    pub(crate) fn stirs(&self, stage: StageId, packets: usize) -> bool {
        let width = self.stage(stage).map_or(0, |stage| stage.width.into());
        self.format() >= Format::Five
            && packets >= self.header().code.n()
            && (packets + 1..2 * packets).contains(&width)
            && self.0.plan.plan.traits(stage).is_some_and(|traits| traits.stirs)
    }

    /// The most packets that a stage may use in a generation. One that has failed to decode passes on too few for
    /// anyone else to, or it could say that it had failed, and keep its parent's errors as cover for a lie. Those few carry the
    /// trail, and tell receivers to ask for a repair.
    pub(crate) fn most_inputs(&self, stage: StageId) -> usize {
        if self.decodes(stage) { usize::from(self.header().code.k).saturating_sub(1) } else { usize::MAX }
    }

    /// The key that signs a stage's statements.
    pub fn key(&self, stage: StageId) -> Option<PublicKey> {
        self.0.plan.mesh.key(self.stage(stage)?.node)
    }
}
