//! Keeps the accounts of owners and of links in step with the wants.

use std::{collections::BTreeSet, ops::RangeBounds};

use rankcast_topology::LinkId;
use rankcast_wire::{Budget, Time};

use super::{Account, Fetcher};
use crate::fetch::{
    Key,
    upstream::Upstream,
    want::{Owner, Stand, Waiter, Want},
};

/// Each owner's probes a second. More would keep a slow mesh slow, and one that wins moves all requests.
const PROBES: f64 = 2.0;
/// When a relay dies, several ways may lead through it, and a few probes must be able to try them all.
const PROBE_BURST: u64 = 16;

impl<K: Key> Fetcher<K> {
    pub(super) fn upstream(&mut self, link: LinkId) -> &mut Upstream<K> {
        self.upstreams.entry(link).or_default()
    }

    pub(super) fn account(&mut self, owner: Owner) -> &mut Account<K> {
        let new = || Account {
            wanted: 0,
            turn: 0,
            in_turn_until: Time(0),
            ready: BTreeSet::new(),
            probes: Budget::new(PROBES, PROBE_BURST),
        };
        self.accounts.entry(owner).or_insert_with(new)
    }

    /// The keys in a range that anyone waits for.
    pub fn keys(&self, range: impl RangeBounds<K>) -> Vec<K> {
        self.wants.range(range).map(|(&key, _)| key).collect()
    }

    pub(super) fn change(&mut self, key: K, change: impl FnOnce(&mut Want)) {
        if let Some(mut want) = self.take(key) {
            change(&mut want);
            self.put(key, want);
        }
    }

    /// Removes a want from every index. It is changed only between this and [`Self::put`].
    pub(super) fn take(&mut self, key: K) -> Option<Want> {
        let want = self.wants.remove(&key)?;
        for tried in want.in_flight() {
            let upstream = self.upstream(tried.link);
            upstream.open.remove(&(tried.sent, key));
            upstream.release(tried.payer);
        }
        for &Waiter { owner, turn, .. } in &want.owners {
            let account = self.account(owner);
            account.wanted -= 1;
            account.ready.remove(&(turn, key));
        }
        Some(want)
    }

    /// Cancels a want's requests, whoever waits for it.
    pub(super) fn cancel(&mut self, key: K) {
        if let Some(want) = self.take(key) {
            self.send_cancels(key, &want);
            self.put(key, Want { tries: Vec::new(), ..want });
        }
    }

    fn send_cancels(&mut self, key: K, want: &Want) {
        for tried in want.in_flight() {
            self.unsent.entry((tried.link, true)).or_default().push((key, 0));
            self.upstream(tried.link).cancel(tried.payer);
        }
    }

    /// Files a want, or cancels its requests if nobody waits for it.
    pub(super) fn put(&mut self, key: K, want: Want) {
        if want.owners.is_empty() {
            return self.send_cancels(key, &want);
        }
        for tried in want.in_flight() {
            let upstream = self.upstream(tried.link);
            upstream.open.extend((tried.stand == Stand::Open).then_some((tried.sent, key)));
            *upstream.in_flight.entry(tried.payer).or_default() += 1;
        }
        for &Waiter { owner, turn, .. } in &want.owners {
            let account = self.account(owner);
            account.wanted += 1;
            account.ready.extend(want.is_ready().then_some((turn, key)));
        }
        self.wants.insert(key, want);
    }
}
