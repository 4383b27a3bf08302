//! Why some keepers are no quorum, in words for operators.

use std::collections::BTreeMap;

use rankcast_topology::NodeId;
use rankcast_wire::charter::{Run, Seats, Vote};

use crate::{epoch::era, group::Group};

const ABSENT: &str = "is not answering, or cannot write";

impl Group {
    /// Whether so many seats have new disks that they could have committed by themselves. Only an order ends that (rule 4).
    pub fn has_lost_disks(&self, heard: &BTreeMap<NodeId, Vote>) -> bool {
        let is_lost = |(keeper, seat): &(&NodeId, &Run)| {
            heard.get(keeper).is_some_and(|vote| vote.run.disk != seat.disk)
        };
        let mut lists = self.majority(heard.values()).charter.into_iter().flat_map(|charter| charter.lists());
        lists.any(|seats| seats.runs.iter().filter(is_lost).count() >= seats.need)
    }

    /// What stands in the way, if the keepers that are `heard` are no quorum.
    pub fn obstacle(&self, heard: &BTreeMap<NodeId, Vote>) -> Option<String> {
        let roll = self.roll(heard);
        if roll.decide(heard).is_some() {
            return None;
        }
        let named = |(keeper, why): (NodeId, &str)| format!("{} {why}", self.mesh.node_name(keeper));
        let has_begun = heard.values().any(|vote| vote.tip.1 > 0 && era(vote.tip.0) >= self.stream.era);
        if heard.is_empty() {
            return Some("there is no quorum, as no keeper is answering".into());
        } else if !has_begun && !roll.founders.is_empty() {
            let trouble = |(&keeper, run): (&NodeId, &Option<u64>)| match heard.get(&keeper) {
                None => Some((keeper, ABSENT)),
                Some(vote) if run.is_some_and(|id| id != vote.run.id) => {
                    Some((keeper, "has restarted since the order, which is now void"))
                }
                Some(_) => None,
            };
            let troubles = Vec::from_iter(roll.founders.iter().filter_map(trouble).map(named));
            return Some(format!(
                "there is no quorum, as the log begins only with all of its first keepers: {}. If that cannot be mended, \
                 run `rankcast log restart`",
                troubles.join(", and ")
            ));
        }
        let Some(charter) = roll.charter.as_ref().filter(|_| has_begun) else {
            let why = match has_begun {
                true => "no keeper that last held the log is left",
                false => "most keepers were replaced or given new keys before their era began",
            };
            return Some(format!("there is no quorum, as {why}. Run `rankcast log restart`"));
        };
        let is_short = |seats: &&Seats| {
            let seated = heard.iter().filter(|&(&keeper, vote)| seats.holds(keeper, vote.run));
            seated.count() < seats.need
        };
        let seats = charter.lists().find(is_short).unwrap_or(&charter.seats);
        let trouble = |(&keeper, seat): (&NodeId, &Run)| match heard.get(&keeper) {
            None if !self.members.contains(&keeper) => Some((keeper, "has been taken out of the topology")),
            None => Some((keeper, ABSENT)),
            Some(vote) if vote.run.disk != seat.disk => {
                Some((keeper, "has a disk that is empty, damaged, copied or from another key or address"))
            }
            Some(vote) if vote.run != *seat => {
                Some((keeper, "has restarted or stood still, and may have forgotten something"))
            }
            Some(_) => None,
        };
        let troubles = Vec::from_iter(seats.runs.iter().filter_map(trouble).map(named));
        Some(format!(
            "there is no quorum of {} among the {} keepers that have seats: {}. If that cannot be mended, run \
             `rankcast log restart`",
            seats.need,
            seats.runs.len(),
            troubles.join(", and ")
        ))
    }
}
