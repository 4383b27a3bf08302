//! The state that segments of format 1 hold, as releases up to 0.4.0 wrote it. Their logs have no charter.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_topology::NodeId;
use rankcast_wire::{
    Seq,
    charter::{Charter, Run, Seats},
    decode,
};
use serde::{Deserialize, Serialize};

use super::seal::Seal;
use crate::{
    epoch::{Fence, Position},
    message::State,
};

/// What ends a synced group.
#[derive(Debug, Serialize, Deserialize)]
pub struct FirstState {
    era: u16,
    /// One for each keeper in its topology.
    incarnations: BTreeMap<NodeId, (u64, u64)>,
    fence: Fence,
    /// The disk has held the whole log, and is not known to have lost any of it.
    whole: bool,
    counts: bool,
    tip: Position,
    commit: Position,
    oldest: Seq,
}

/// The keepers that last held the log: a topology's version, its era, the keepers, and those dropped since.
type Holders = (u64, u16, BTreeSet<NodeId>, BTreeSet<NodeId>);

impl FirstState {
    /// The state, and the charter that stands in for the first: the holders have seats, and no run has.
    /// `rest` follows it in its frame, and holds the holders and the owner's tag only since 0.4.0.
    pub fn upgrade(&self, rest: &[u8]) -> (State, Option<Charter>) {
        let stored = decode::<(Option<Seal>, Holders)>(rest).map(|(_, holders)| holders);
        let version = stored.as_ref().map_or(0, |&(version, ..)| version);
        let holders = stored.map(|(_, _, keepers, _)| keepers).filter(|keepers| !keepers.is_empty());
        let holders = holders.or_else(|| self.whole.then(|| self.incarnations.keys().copied().collect()));
        let owner = decode::<(Option<Seal>, Holders, u32)>(rest).map_or(0, |(.., owner)| owner);
        // Disks had no ids, so all of one release share one. A backup from before tags then shows among disks that have them.
        let run = Run { disk: u64::from(owner == 0), id: 0 };
        let charter = holders.zip(self.fence.source).map(|(holders, writer)| Charter {
            writer,
            seats: Seats::by_majority(holders.into_iter().map(|holder| (holder, run)).collect()),
            leaving: None,
            version,
        });
        let Self { fence, whole: sound, tip, commit, oldest, .. } = *self;
        let state = State { run, owner, sound, fence, tip, commit, oldest, ..State::default() };
        (state, charter.filter(|_| tip.index > 0))
    }
}
