//! Receipts for runs that ended before this writer's own commits. It checks each against the log's batch at that end.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rankcast_topology::NodeId;
use rankcast_wire::{History, Seq, Time};

/// How many batches are fetched at a time, and so the most that a receiver which lies can make the writer fetch.
const AT_A_TIME: usize = 32;
/// How many of one receiver's claims wait: as many as a letter has under one name. A reminder brings the rest again.
const OF_A_RECEIVER: usize = 64;
/// A batch that has not come by then makes way for others.
const PATIENCE: Duration = Duration::from_secs(1);
/// Four ends for each receiver of the whole grid.
const REMEMBERED: usize = 4096;

/// A receiver's word for some batches, which holds if the log has this history at its run's end.
#[derive(PartialEq, Eq)]
pub(super) struct Claim {
    pub from: NodeId,
    pub name: Option<String>,
    pub seqs: Range<Seq>,
    pub history: History,
}

#[derive(Default)]
pub(super) struct Claims {
    /// By the last number of their runs.
    waiting: BTreeMap<Seq, Vec<Claim>>,
    counts: BTreeMap<NodeId, usize>,
    /// Those numbers in the order of their turns, each with until when it is waited for, once it has been asked for.
    turns: Vec<(Seq, Option<Time>)>,
    histories: BTreeMap<Seq, History>,
}

impl Claims {
    /// The log's history up to a batch that has been looked at.
    pub fn history(&self, last: Seq) -> Option<History> {
        self.histories.get(&last).copied()
    }

    pub fn add(&mut self, last: Seq, claim: Claim) {
        let count = self.counts.entry(claim.from).or_default();
        if *count < OF_A_RECEIVER && self.waiting.get(&last).is_none_or(|it| !it.contains(&claim)) {
            *count += 1;
            let claims = self.waiting.entry(last).or_default();
            self.turns.extend(claims.is_empty().then_some((last, None)));
            claims.push(claim);
        }
    }

    /// The claims that have proved true. `look_up` gives a batch's history, or else begins to fetch it.
    pub fn check(&mut self, mut look_up: impl FnMut(Seq) -> Option<History>, now: Time) -> Vec<Claim> {
        let (mut proved, mut fetching) = (Vec::new(), 0);
        while let Some((last, until)) = self.turns.get_mut(fetching).filter(|_| fetching < AT_A_TIME) {
            let (last, history) = (*last, look_up(*last));
            if history.is_none() && now < *until.get_or_insert(now + PATIENCE) {
                fetching += 1;
                continue;
            }
            self.turns.remove(fetching);
            if self.histories.len() == REMEMBERED {
                self.histories.pop_first();
            }
            self.histories.extend(history.map(|history| (last, history)));
            for claim in self.waiting.remove(&last).unwrap_or_default() {
                self.counts.entry(claim.from).and_modify(|count| *count -= 1);
                proved.extend((history == Some(claim.history)).then_some(claim));
            }
        }
        proved
    }
}
