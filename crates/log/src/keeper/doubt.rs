//! A keeper whose clock has stood still may have been put back to a snapshot, and merges again. A dead peer would then
//! halt the stream. But only sources act on what a keeper promises or stores, so together they can stand in for that peer.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_topology::NodeId;
use rankcast_wire::Time;

use crate::message::{Account, Writing};

/// What the sources have told a keeper since it came to doubt its memory.
#[derive(Default)]
pub struct Doubt {
    /// Each source's account, and when it came.
    accounts: BTreeMap<NodeId, (Account, Time)>,
}

impl Doubt {
    /// The first account of each epoch stands, so that a growing log need not be chased.
    pub fn hear(&mut self, source: NodeId, account: Account, now: Time) {
        let standing = |account: &Account| (account.claimed, account.known, account.writing.is_some());
        if self.accounts.get(&source).is_none_or(|(old, _)| standing(old) != standing(&account)) {
            self.accounts.insert(source, (account, now));
        }
    }

    /// The writer's account, if that covers all that the keeper can have been counted for. It does if no source knows of
    /// a later epoch, and every other source remembers back to when that writer was last confirmed.
    pub fn cover(&self, sources: &BTreeSet<NodeId>, began: Time) -> Option<Writing> {
        let writers =
            self.accounts.iter().filter_map(|(&source, (account, _))| Some((source, account.writing?)));
        let (writer, writing) = writers.max_by_key(|(_, writing)| writing.tip)?;
        // Each account was given after the doubt began, and before it came.
        let agrees = |(account, came): &(Account, Time)| {
            account.claimed < writing.tip.epoch && *came + writing.unconfirmed < began + account.remembered
        };
        let mut others = sources.iter().filter(|&&source| source != writer);
        let latest = self.accounts.values().all(|(account, _)| account.known <= writing.tip.epoch);
        (latest && others.all(|other| self.accounts.get(other).is_some_and(agrees))).then_some(writing)
    }
}
