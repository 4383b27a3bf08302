//! A keeper whose clock has stood still may have been put back to a snapshot, and merges again. A dead peer would then
//! halt the stream. But only sources act on what a keeper promises or stores, so together they can stand in for that peer.
//!
//! Not every source can be asked, since any node may run a second copy. So each mark gives its writer a lease: until that
//! ends, the keeper promises nothing that its peers do not know of. A gap within the lease can then hide no other writer.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_topology::NodeId;
use rankcast_wire::Time;

use crate::{
    group::SILENCE,
    message::{Account, Echo, Writing},
    sighting::SLEEP,
};

/// The longest gap that sources vouch for. A live migration's fits, and a takeover that waits as long fails no request.
const LONGEST_GAP: Duration = SILENCE;
/// The writer measures the gap, and its own clock may have stood still for [`SLEEP`] unseen.
pub const LEASE: Duration = LONGEST_GAP.saturating_add(SLEEP);

/// What the sources have told a keeper since it came to doubt its memory.
pub struct Doubt {
    /// The last mark that it remembers from before.
    pub since: Echo,
    /// Each source's account, and when it came.
    accounts: BTreeMap<NodeId, (Account, Time)>,
}

impl Doubt {
    pub fn new(since: Echo) -> Self {
        Self { since, accounts: BTreeMap::new() }
    }

    /// The first account of each epoch stands, so that a growing log need not be chased.
    pub fn hear(&mut self, source: NodeId, account: Account, now: Time) {
        let standing = |account: &Account| (account.claimed, account.known, account.writing.is_some());
        if self.accounts.get(&source).is_none_or(|(old, _)| standing(old) != standing(&account)) {
            self.accounts.insert(source, (account, now));
        }
    }

    /// The writer's account, if that covers all that the keeper can have been counted for. It does if the gap lay within
    /// that writer's lease. In case the writer's clock stood still too, no source may know of a later epoch, and every
    /// other must remember back to when the writer was last confirmed.
    pub fn cover(&self, sources: &BTreeSet<NodeId>, began: Time) -> Option<Writing> {
        let writers =
            self.accounts.iter().filter_map(|(&source, (account, _))| Some((source, account.writing?)));
        let (writer, writing) = writers.max_by_key(|(_, writing)| writing.tip)?;
        let leased = writing.tip.epoch == self.since.epoch && writing.met < self.since.beat + LONGEST_GAP;
        // Each account was given after the doubt began, and before it came.
        let agrees = |(account, came): &(Account, Time)| {
            account.claimed < writing.tip.epoch
                && *came + writing.unconfirmed + SLEEP < began + account.remembered
        };
        let mut others = sources.iter().filter(|&&source| source != writer);
        let latest = self.accounts.values().all(|(account, _)| account.known <= writing.tip.epoch);
        (leased && latest && others.all(|other| self.accounts.get(other).is_some_and(agrees)))
            .then_some(writing)
    }
}
