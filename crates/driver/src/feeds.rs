//! The room that a worker needs for its streams' live feeds, so that frames which merely wait are not lost.

use std::collections::BTreeMap;

use rankcast_topology::{Role, StreamId};
use rankcast_wire::{Identity, Lane};

use crate::{Host, Placement};

/// The least credit: about the largest flight, which leaves whole in any case.
const LEAST_CREDIT: usize = 1 << 20;
/// Grants cost wake-ups. So a stream gets none unless it fills its room this often in a second.
const FILLS: usize = 10;

pub(crate) struct Feeds {
    /// Each one's declared bytes a second.
    loads: BTreeMap<StreamId, usize>,
}

impl Feeds {
    pub fn new(Identity { mesh, node, .. }: &Identity, placement: &Placement, worker: usize) -> Self {
        let is_fed = mesh.nodes.get(node).is_some_and(|it| matches!(it.role, Role::Relay | Role::Receiver));
        let runs = |id| is_fed && mesh.carries(*node, id) && placement.worker(Lane::Stream(id)) == worker;
        let streams = mesh.streams.iter().filter(|&(&id, _)| runs(id));
        let loads = streams.map(|(&id, stream)| (id, stream.rate as usize * stream.batch_bytes as usize));
        Self { loads: loads.collect() }
    }

    /// What piles up before an overloaded node has gone without its feeds: about half a second of coded packets.
    pub fn backlog_bytes(&self) -> usize {
        self.loads.values().sum()
    }

    /// The bytes of a stream that a neighbour may have on their way, if that is worth a limit.
    pub fn credit<O>(&self, stream: StreamId, host: &dyn Host<O>) -> Option<usize> {
        let &load = self.loads.get(&stream)?;
        Some(host.socket_room(self.loads.len()).max(LEAST_CREDIT)).filter(|room| load >= FILLS * room)
    }
}
