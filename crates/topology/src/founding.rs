//! Who may begin an era of a stream's log. From then on only the log's own charters say who keeps and writes it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{NodeId, StreamId, Topology};

/// The first charter of an era. A source opens on it only with a promise from every seat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Founding {
    /// The source that is to write, if the operators named one.
    pub writer: Option<NodeId>,
    /// Two to five keepers, each with the run that must answer. A run's id never returns, so an order that names
    /// them all cannot be carried out twice. Without one, any run will do.
    pub seats: BTreeMap<NodeId, Option<u64>>,
}

/// How many of so many keepers are a majority.
pub fn majority_of(keepers: usize) -> usize {
    keepers / 2 + 1
}

impl Topology {
    /// The order that began a stream's present era, if `log restart` signed one. Only format 5 has room for it.
    pub fn order(&self, stream: StreamId) -> Option<&Founding> {
        self.extensions.orders.get(&stream)
    }

    /// How a stream's present era may begin: by its order, or else with every listed keeper. Where the runs are not
    /// named, it cannot begin once a quorum's worth of keepers are new, as those that they replace may have begun it.
    pub fn founding(&self, stream: StreamId) -> Option<Founding> {
        let listed = self.streams.get(&stream)?.keepers.iter().map(|&keeper| (keeper, None));
        let founding =
            self.order(stream).cloned().unwrap_or(Founding { writer: None, seats: listed.collect() });
        let new = founding
            .seats
            .iter()
            .filter(|&(&keeper, run)| run.is_none() && self.is_new_keeper(stream, keeper));
        (new.count() < majority_of(founding.seats.len())).then_some(founding)
    }
}
