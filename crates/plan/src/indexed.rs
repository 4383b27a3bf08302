//! A plan as nodes hold it: the signed bytes, of which they decode only the stages that they meet.
//!
//! A node keeps all the bytes, since a flight that goes round failures may cite any stage, and must still be judged.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
    sync::{Arc, OnceLock},
    time::Duration,
};

use rankcast_topology::{Code, Hash, Mesh, NodeId, PublicKey, Signed, Verified};

use crate::{
    Feed, Heading, NARROW_K, Plan, Sink, Stage, StageId, Table, TopUps, Traits, narrow::Scale, narrowness,
};

/// Decoded stages are kept in groups of this many places, so that places which a node never meets take no room.
const GROUP: usize = 16;

type Group = [OnceLock<Option<Box<(Stage, Traits)>>>; GROUP];

/// A plan whose signature holds. Clones are cheap.
#[derive(Clone, Debug)]
pub struct IndexedPlan(Arc<Reading>);

/// A plan as flights of one code follow it.
#[derive(Debug)]
struct Reading {
    checked: Checked,
    scale: Option<Scale>,
    decoded: Vec<OnceLock<Box<Group>>>,
    /// Each is made when the first such flight comes.
    narrow: [OnceLock<IndexedPlan>; NARROW_K.len()],
}

#[derive(Clone, Debug)]
struct Checked {
    signed: Signed<Plan>,
    hash: Hash,
    key: PublicKey,
    heading: Heading,
    last_resorts: Vec<NodeId>,
    table: Table,
}

impl From<Verified<Plan>> for IndexedPlan {
    fn from(plan: Verified<Plan>) -> Self {
        let (signed, heading) = (plan.signed().clone(), plan.heading());
        let table = Table(signed.share_end(plan.table().0));
        let last_resorts = plan.extensions.last_resorts.clone();
        Self::new(
            Checked { signed, hash: plan.hash(), key: plan.signed_by(), heading, last_resorts, table },
            None,
        )
    }
}

impl Deref for IndexedPlan {
    type Target = Heading;

    fn deref(&self) -> &Heading {
        &self.0.checked.heading
    }
}

impl IndexedPlan {
    fn new(checked: Checked, scale: Option<Scale>) -> Self {
        let decoded = vec![OnceLock::new(); checked.table.nodes().len().div_ceil(GROUP)];
        Self(Arc::new(Reading { checked, scale, decoded, narrow: Default::default() }))
    }

    /// The form that travels.
    pub fn signed(&self) -> &Signed<Plan> {
        &self.0.checked.signed
    }

    /// The same as [`Signed::hash`].
    pub fn hash(&self) -> Hash {
        self.0.checked.hash
    }

    /// The key that signed it.
    pub fn signed_by(&self) -> PublicKey {
        self.0.checked.key
    }

    /// Whether a feed is a dormant one from one of the [last resorts](crate::Extensions::last_resorts).
    pub fn is_last_resort(&self, feed: &Feed) -> bool {
        let is_listed = |node| self.0.checked.last_resorts.contains(&node);
        feed.is_dormant() && self.stage(feed.parent).is_some_and(|parent| is_listed(parent.node))
    }

    /// Whether anything else holds this copy.
    pub fn has_clones(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// Whether it has been scaled for [narrow flights](crate::cheapest_code).
    pub fn is_narrowed(&self) -> bool {
        self.0.scale.is_some()
    }

    /// All that was signed, for tools. See [`Plan::unpacked`].
    pub fn whole(&self) -> Plan {
        self.signed().peek().expect("it has been read before").unpacked()
    }

    /// The node of each stage, in order.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.0.checked.table.nodes()
    }

    /// A node's stages, in order.
    pub fn stages_of(&self, node: NodeId) -> impl Iterator<Item = (StageId, &Stage)> {
        self.0.checked.table.stages_of(node).filter_map(|id| Some((id, self.stage(id)?)))
    }

    /// One stage.
    pub fn stage(&self, id: StageId) -> Option<&Stage> {
        self.decoded(id).map(|(stage, _)| stage)
    }

    /// What the rest of the plan says of one stage.
    pub fn traits(&self, id: StageId) -> Option<&Traits> {
        self.decoded(id).map(|(_, traits)| traits)
    }

    /// How many receivers it feeds.
    pub fn sinks(&self) -> u64 {
        self.0.checked.table.sinks()
    }

    /// A receiver's inputs.
    pub fn sink(&self, node: NodeId) -> Option<Sink> {
        let mut sink = self.0.checked.table.sink(node)?;
        self.scale(&mut sink.feeds);
        Some(sink)
    }

    /// When the parents of `feeds` emit, and all their usual ancestors, if each stage `takes` so long with each of its feeds.
    pub fn emitted(
        &self,
        feeds: &[Feed],
        takes: impl Fn(&Stage, Option<&Feed>) -> Duration,
    ) -> BTreeMap<StageId, Duration> {
        let (mut open, mut above) = (BTreeSet::from_iter(feeds.iter().map(|feed| feed.parent)), Vec::new());
        while let Some(id) = open.pop_last() {
            let Some(stage) = self.stage(id) else { continue };
            open.extend(Feed::usual(&stage.feeds).map(|feed| feed.parent).filter(|&parent| parent < id));
            above.push((id, stage));
        }
        let mut emitted = BTreeMap::<_, Duration>::new();
        for (id, stage) in above.into_iter().rev() {
            let by = |feed: &Feed| Some(*emitted.get(&feed.parent)? + takes(stage, Some(feed)));
            let at = Feed::usual(&stage.feeds).filter_map(by).max().unwrap_or_else(|| takes(stage, None));
            emitted.insert(id, at);
        }
        emitted
    }

    fn decoded(&self, id: StageId) -> Option<&(Stage, Traits)> {
        let group = self.0.decoded.get(usize::from(id) / GROUP)?.get_or_init(Box::default);
        let decode = || {
            let (mut stage, traits) = self.0.checked.table.stage(id)?;
            self.scale(&mut stage.feeds);
            self.0.scale.inspect(|scale| scale.stage(&mut stage, &traits.slices));
            Some(Box::new((stage, traits)))
        };
        group[usize::from(id) % GROUP].get_or_init(decode).as_deref()
    }

    fn scale(&self, feeds: &mut [Feed]) {
        let Some(scale) = self.0.scale else { return };
        for feed in feeds {
            let parent = self.0.checked.table.stage(feed.parent).map(|(_, traits)| traits);
            scale.feed(feed, &parent.unwrap_or_default().slices);
        }
    }
}

/// A plan with the topology that it names. A statement is judged only under both.
#[derive(Clone, Debug)]
pub struct BoundPlan {
    /// The plan.
    pub plan: IndexedPlan,
    /// Its topology.
    pub mesh: Mesh,
}

impl BoundPlan {
    /// The timing of a feed's top-ups, if it has them.
    pub fn top_ups(&self, feed: &Feed) -> Option<TopUps> {
        let parent = feed.has_top_ups().then(|| self.plan.stage(feed.parent))??;
        TopUps::new(&self.mesh, feed.link?, parent.node, feed.loss)
    }

    /// The same signed plan, as flights of this code follow it.
    pub fn for_code(&self, code: Code) -> Self {
        let (reading, scale) = (&self.plan.0, Scale::new(&self.mesh, code));
        let read = || IndexedPlan::new(reading.checked.clone(), scale);
        let plan = match narrowness(&self.mesh, code) {
            _ if reading.scale == scale => self.plan.clone(),
            Some(at) => reading.narrow[at].get_or_init(read).clone(),
            None => read(),
        };
        Self { plan, mesh: self.mesh.clone() }
    }

    /// The feeds that a stage fills: those of stages, each with its stage and in their order, and then those of receivers.
    pub fn children(&self, id: StageId) -> Vec<(Feed, Option<StageId>)> {
        let Some(Stage { node, .. }) = self.plan.stage(id) else { return Vec::new() };
        let near = BTreeSet::from_iter(self.mesh.neighbours(*node).iter().map(|far| far.node).chain([*node]));
        let stages = BTreeMap::from_iter(near.iter().flat_map(|&node| self.plan.stages_of(node)));
        let of_stages = stages.into_iter().map(|(child, stage)| (stage.feeds.clone(), Some(child)));
        let inputs =
            of_stages.chain(near.iter().filter_map(|&node| Some((self.plan.sink(node)?.feeds, None))));
        let feeds = inputs.flat_map(|(feeds, child)| feeds.into_iter().map(move |feed| (feed, child)));
        feeds.filter(|(feed, _)| feed.parent == id).collect()
    }
}
