//! A plan's stages and sinks, packed so that one can be read without the others. Format 5 signs plans in this form.
//!
//! A table holds the node of each stage, in order, and then pages of records. Records name a parent by its node, so a
//! stage more or less leaves all other records' bytes as they were, and a delta between two tables is small.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bytes::Bytes;
use postcard::take_from_bytes;
use rankcast_topology::{NodeId, take_decoded};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Feed, Plan, Sink, Stage, StageId};

/// The nodes on a page. A search passes over pages and then over records, which are about as many on the grid.
const PAGE_NODES: u32 = 32;
/// A node's sink is its first record, and its stages follow.
const SINK: u32 = 0;
/// Stands for the node of a parent that the plan lacks.
const NOBODY: NodeId = NodeId(u32::MAX);

/// See the module.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Table(pub(crate) Bytes);

/// The packets that a child takes of a stage, and its flow.
pub(crate) type Slice = (Range<u8>, u8);

/// What the rest of a plan says of one stage.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Traits {
    /// Whether it is one of [`crate::Extensions::copiers`].
    pub copies: bool,
    /// Whether it is one of [`crate::Extensions::stirrers`].
    pub stirs: bool,
    /// The least number of receivers that its packets reach: each counts for its first feed alone.
    pub receivers: u64,
    /// Its children's slices, each kind once.
    pub(crate) slices: Vec<Slice>,
}

impl Traits {
    /// One for each stage.
    pub(crate) fn of(plan: &Plan) -> Vec<Self> {
        let marked = |id| Self {
            copies: plan.extensions.copiers.binary_search(&id).is_ok(),
            stirs: plan.extensions.stirrers.binary_search(&id).is_ok(),
            ..Self::default()
        };
        let mut all = Vec::from_iter((0..=StageId::MAX).take(plan.stages.len()).map(marked));
        let first = |feeds: &[Feed]| Feed::usual(feeds).next().map_or(0, |feed| usize::from(feed.parent));
        for sink in &plan.sinks {
            all.get_mut(first(&sink.feeds)).into_iter().for_each(|parent| parent.receivers += 1);
        }
        for at in (0..all.len()).rev() {
            let (earlier, own) = all.split_at_mut(at);
            let parent = earlier.get_mut(first(&plan.stages[at].feeds));
            parent.into_iter().for_each(|parent| parent.receivers += own[0].receivers);
        }
        for feed in plan.feeds() {
            let slice = (feed.packets.clone(), feed.flow);
            if let Some(Self { slices, .. }) = all.get_mut(usize::from(feed.parent))
                && let Err(at) = slices.binary_search_by_key(&order(&slice), order)
            {
                slices.insert(at, slice);
            }
        }
        all
    }
}

fn order((packets, flow): &Slice) -> [u8; 3] {
    [packets.start, packets.end, *flow]
}

impl Table {
    pub(crate) fn of(plan: &Plan) -> Self {
        let mut counts = BTreeMap::new();
        let name =
            |stage: &Stage| (stage.node, *counts.entry(stage.node).and_modify(|nth| *nth += 1).or_insert(0));
        let names: Vec<(NodeId, u32)> = plan.stages.iter().map(name).collect();
        let rename = |feeds: &mut [Feed]| {
            Vec::from_iter(feeds.iter_mut().map(|feed| {
                let (node, nth) = names.get(usize::from(feed.parent)).copied().unwrap_or((NOBODY, 0));
                feed.parent = nth as StageId;
                node
            }))
        };
        let mut records = Vec::new();
        for mut sink in plan.sinks.iter().cloned() {
            records.push(((sink.node, SINK), appended(Vec::new(), &(rename(&mut sink.feeds), &sink))));
        }
        for ((mut stage, traits), &(node, nth)) in
            plan.stages.iter().cloned().zip(Traits::of(plan)).zip(&names)
        {
            let record = (rename(&mut stage.feeds), (&stage, traits));
            records.push(((node, SINK + 1 + nth), appended(Vec::new(), &record)));
        }
        records.sort_by_key(|&(name, _)| name);

        let nodes = Vec::from_iter(names.iter().flat_map(|(node, _)| node.0.to_le_bytes()));
        let mut table = appended(Vec::new(), &(plan.sinks.len() as u64, nodes));
        for page in records.chunk_by(|a, b| keys(a.0).0 == keys(b.0).0) {
            let bytes =
                page.iter().fold(Vec::new(), |page, (name, record)| with_entry(page, keys(*name).1, record));
            table = with_entry(table, keys(page[0].0).0, &bytes);
        }
        Self(table.into())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The number of sinks, the stages' nodes, and the pages.
    fn parts(&self) -> (u64, &[[u8; 4]], &[u8]) {
        let ((sinks, nodes), pages) = take_from_bytes::<(u64, &[u8])>(&self.0).unwrap_or_default();
        (sinks, nodes.as_chunks().0, pages)
    }

    pub(crate) fn sinks(&self) -> u64 {
        self.parts().0
    }

    /// The node of each stage.
    pub(crate) fn nodes(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.parts().1.iter().map(|&node| NodeId(u32::from_le_bytes(node)))
    }

    pub(crate) fn stages_of(&self, node: NodeId) -> impl Iterator<Item = StageId> {
        let places = self.nodes().enumerate().filter(move |&(_, other)| other == node);
        places.map_while(|(place, _)| place.try_into().ok())
    }

    pub(crate) fn stage(&self, id: StageId) -> Option<(Stage, Traits)> {
        let node = self.nodes().nth(id.into())?;
        let nth = self.stages_of(node).position(|other| other == id)? as u32;
        let (parents, (mut stage, traits)): (_, (Stage, _)) = self.record((node, SINK + 1 + nth))?;
        self.place(&mut stage.feeds, parents);
        Some((stage, traits))
    }

    pub(crate) fn sink(&self, node: NodeId) -> Option<Sink> {
        let (parents, mut sink): (_, Sink) = self.record((node, SINK))?;
        self.place(&mut sink.feeds, parents);
        Some(sink)
    }

    /// The nodes that have records.
    pub(crate) fn listed(&self) -> BTreeSet<NodeId> {
        let nodes = |(page, records): (u32, _)| {
            entries(records)
                .filter_map(move |(key, _)| Some(NodeId(page.checked_mul(PAGE_NODES)? + key % PAGE_NODES)))
        };
        entries(self.parts().2).flat_map(nodes).collect()
    }

    /// A record, after the nodes of its feeds' parents.
    fn record<T: DeserializeOwned>(&self, name: (NodeId, u32)) -> Option<(Vec<NodeId>, T)> {
        let find = |bytes, wanted| entries(bytes).find(|&(key, _)| key == wanted).map(|(_, found)| found);
        let (page, key) = keys(name);
        Some(take_decoded(find(find(self.parts().2, page)?, key)?)?.0)
    }

    /// Turns the names of parents back into places.
    fn place(&self, feeds: &mut [Feed], parents: Vec<NodeId>) {
        for (feed, node) in feeds.iter_mut().zip(parents) {
            feed.parent = self.stages_of(node).nth(feed.parent.into()).unwrap_or(StageId::MAX);
        }
    }
}

/// The key of a record's page, and its own key there.
fn keys((node, record): (NodeId, u32)) -> (u32, u32) {
    (node.0 / PAGE_NODES, record * PAGE_NODES + node.0 % PAGE_NODES)
}

fn appended(bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("plans always encode")
}

fn with_entry(list: Vec<u8>, key: u32, bytes: &[u8]) -> Vec<u8> {
    let mut list = appended(list, &(key, bytes.len()));
    list.extend(bytes);
    list
}

/// Reads what [`with_entry`] wrote.
fn entries(mut list: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    std::iter::from_fn(move || {
        let entry;
        (entry, list) = take_from_bytes(list).ok()?;
        Some(entry)
    })
}

impl Plan {
    /// The same plan, with its stages and sinks in a [`Table`] alone.
    pub fn packed(&self) -> Self {
        let mut extensions = self.extensions.clone();
        (extensions.copiers, extensions.stirrers, extensions.table) = (Vec::new(), Vec::new(), self.table());
        Self { stages: Vec::new(), sinks: Vec::new(), extensions, ..*self }
    }

    /// Undoes [`Plan::packed`], which takes time for each node of the mesh. Nodes read an [`crate::IndexedPlan`] instead.
    pub fn unpacked(mut self) -> Self {
        let table = std::mem::take(&mut self.extensions.table);
        for (id, (stage, traits)) in (0..=StageId::MAX).map_while(|id| Some((id, table.stage(id)?))) {
            self.stages.push(stage);
            self.extensions.copiers.extend(traits.copies.then_some(id));
            self.extensions.stirrers.extend(traits.stirs.then_some(id));
        }
        self.sinks.extend(table.listed().into_iter().filter_map(|node| table.sink(node)));
        self
    }

    pub(crate) fn table(&self) -> Table {
        if self.extensions.table.is_empty() { Table::of(self) } else { self.extensions.table.clone() }
    }
}
