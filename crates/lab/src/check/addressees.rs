//! Whom each batch was for, while operators change the groups.

use std::collections::BTreeSet;

use super::{Judge, delivery::ORDER, ledger::Offer};
use crate::records::{Effect, Micros};

/// One receiver's place in the groups, over a run.
pub struct Membership<'a> {
    receiver: &'a str,
    at_first: BTreeSet<&'a str>,
    /// When it joined or left a group.
    changes: Vec<(Micros, &'a str)>,
}

impl<'a> Membership<'a> {
    pub fn new(judge: &Judge<'a>, receiver: &'a str) -> Self {
        let nodes = judge.scenario().nodes.iter().filter(|node| node.name == receiver);
        let changes = judge.records.faults.iter().filter_map(|fault| match &fault.what {
            Effect::Regroup { group, nodes } if nodes.iter().any(|node| node == receiver) => {
                Some((fault.at, group.as_str()))
            }
            _ => None,
        });
        let at_first = nodes.flat_map(|node| &node.groups).map(String::as_str).collect();
        Self { receiver, at_first, changes: changes.collect() }
    }

    /// Whether a batch was for this receiver. That is open only if its group changed while the source had the batch in
    /// hand, and the source did not say.
    pub fn includes(&self, offer: &Offer) -> Option<bool> {
        if offer.to.is_empty() || offer.to.iter().any(|name| name == self.receiver) {
            return Some(true);
        }
        let mut is_open = false;
        for group in &offer.to {
            let changes = || self.changes.iter().filter(|it| it.1 == group).map(|it| it.0);
            if changes().any(|at| offer.due < at + ORDER && offer.acknowledged.is_none_or(|ack| at <= ack)) {
                is_open = true;
            } else if self.at_first.contains(group.as_str())
                == changes().filter(|&at| at < offer.due).count().is_multiple_of(2)
            {
                return Some(true);
            }
        }
        let said = || Some(offer.receivers.as_ref()?.iter().any(|name| name == self.receiver));
        if is_open { said() } else { Some(false) }
    }
}
