//! Which worker does what.

use std::collections::BTreeMap;

use rankcast_wire::Lane;

use crate::Team;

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
    /// For each worker that has others to seal and send for it, those others.
    pub teams: BTreeMap<usize, Team>,
}

impl Placement {
    /// One worker does everything.
    pub fn single() -> Self {
        Self { workers: 1, audit: None, mesh: 0, streams: [0; _], teams: BTreeMap::new() }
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
