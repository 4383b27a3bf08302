//! Which worker does what.

use std::collections::BTreeMap;

use rankcast_topology::LinkId;
use rankcast_wire::Lane;

/// Which worker runs each lane. It is fixed for the life of the process, because a lane's replay windows live there.
pub struct Placement {
    /// How many there are.
    pub workers: usize,
    /// The one that audits, if one does nothing else.
    pub audit: Option<usize>,
    /// The mesh lane's.
    pub mesh: usize,
    /// Each stream's, by its id.
    pub streams: [u8; 256],
    /// The links on which other workers seal and send, of which each lane uses one. On the rest, each lane's own does.
    pub senders: BTreeMap<LinkId, Vec<usize>>,
}

impl Placement {
    /// One worker does everything.
    pub fn single() -> Self {
        Self { workers: 1, audit: None, mesh: 0, streams: [0; _], senders: BTreeMap::new() }
    }

    /// The worker that runs a lane.
    pub fn worker(&self, lane: Lane) -> usize {
        match lane {
            Lane::Mesh => self.mesh,
            Lane::Audit => self.audit.unwrap_or(0),
            Lane::Stream(stream) => self.streams[usize::from(stream.0)].into(),
        }
    }
}
