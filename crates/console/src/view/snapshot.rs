//! One status, joined with the topology.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Deref,
    sync::Arc,
};

use rankcast_protocol::status::{NodeStatus, State, Status};
use rankcast_topology::{Mesh, NodeId, Role};
use serde::Serialize;

use super::{outages::Outages, regions::Regions};

pub struct Snapshot {
    pub(super) mesh: Mesh,
    pub(super) status: Status,
    pub(super) regions: Arc<Regions>,
    pub(super) outages: Outages,
    ids: HashMap<String, NodeId>,
    /// Places in `status.nodes`. Just as the topology changes, a node may be in only one of the two.
    places: BTreeMap<NodeId, usize>,
}

/// How a node stands, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Health {
    Live,
    Standby,
    Gap,
    Behind,
    Silent,
    /// Not unheard yet, but its word is overdue and every way from it is reported down.
    CutOff,
    Unheard,
}

impl From<State> for Health {
    fn from(state: State) -> Self {
        match state {
            State::Live => Self::Live,
            State::Standby => Self::Standby,
            State::Behind => Self::Behind,
            State::Silent => Self::Silent,
        }
    }
}

/// A node's status, and whether it is still to be believed.
#[derive(Clone, Copy)]
pub(super) struct Node<'a> {
    pub id: NodeId,
    pub status: &'a NodeStatus,
    pub is_out: bool,
}

impl Deref for Node<'_> {
    type Target = NodeStatus;

    fn deref(&self) -> &NodeStatus {
        self.status
    }
}

impl<'a> Node<'a> {
    pub fn name(self) -> &'a str {
        &self.status.name
    }

    fn absence(self) -> Option<Health> {
        self.is_out.then_some(if self.unheard { Health::Unheard } else { Health::CutOff })
    }

    pub fn health(self) -> Health {
        let best = if self.gap { Health::Gap } else { Health::Live };
        self.absence()
            .unwrap_or_else(|| self.streams.values().map(|it| it.state.into()).fold(best, Health::max))
    }

    pub fn health_in(self, stream: &str) -> Health {
        self.absence()
            .unwrap_or_else(|| self.streams.get(stream).map_or(Health::Silent, |it| it.state.into()))
    }

    /// A dead node's last rates are not today's.
    pub fn rate(self, counter: &str) -> f32 {
        self.rates.get(counter).copied().filter(|_| !self.is_out).unwrap_or(0.0)
    }

    pub fn total(self, counter: &str) -> u64 {
        self.counters.get(counter).copied().unwrap_or(0)
    }

    pub fn delay_ms(self) -> Option<f32> {
        let timed = self.rate("timed");
        (timed > 0.0).then(|| self.rate("delay_microseconds") / timed / 1000.0)
    }
}

impl Snapshot {
    /// Takes the regions over from the `last` snapshot, if the topology is the same.
    pub fn new(mesh: Mesh, status: Status, last: Option<&Self>) -> Self {
        let regions = match last.filter(|last| last.mesh.version == mesh.version) {
            Some(last) => last.regions.clone(),
            None => Arc::new(Regions::new(&mesh)),
        };
        let ids: HashMap<_, _> = mesh.nodes.iter().map(|(&id, node)| (node.name.clone(), id)).collect();
        let places = status.nodes.iter().enumerate();
        let places = places.filter_map(|(place, node)| Some((*ids.get(&node.name)?, place))).collect();
        let this = Self { mesh, status, regions, outages: Outages::default(), ids, places };
        Self { outages: Outages::find(&this), ..this }
    }

    /// The file of the proof that convicts a relay.
    pub fn proof_against(&self, relay: &str) -> Option<&str> {
        self.status.named.iter().find(|named| named.relay == relay)?.proof.as_deref()
    }

    pub(super) fn node(&self, id: NodeId) -> Option<Node<'_>> {
        self.places.get_key_value(&id).map(|entry| self.at(entry))
    }

    pub(super) fn named(&self, name: &str) -> Option<Node<'_>> {
        self.node(*self.ids.get(name)?)
    }

    pub(super) fn nodes(&self) -> impl Iterator<Item = Node<'_>> {
        self.places.iter().map(|entry| self.at(entry))
    }

    pub(super) fn with_role(&self, role: Role) -> impl Iterator<Item = Node<'_>> {
        self.nodes().filter(move |node| node.role == role)
    }

    fn at(&self, (&id, &place): (&NodeId, &usize)) -> Node<'_> {
        Node { id, status: &self.status.nodes[place], is_out: self.outages.of(id).is_some() }
    }
}
