//! A keeper whose clock has stood still may have been put back to a snapshot. A new run would halt the stream while a
//! dead peer has a seat. But only sources act on what a keeper promises or stores, so they can vouch for its old run.
//!
//! Not every source can be asked, since any node may run a second copy. So each mark gives its writer a lease: until that
//! ends, the keeper promises a stranger nothing that its peers do not know of (rule 13).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rankcast_topology::NodeId;
use rankcast_wire::{
    Outbox, Time,
    charter::{Charter, Roll},
};

use super::replica::Replica;
use crate::{
    group::{Group, SILENCE},
    message::{Account, Echo, Writing},
    sighting::SLEEP,
};

/// The longest gap that sources vouch for. A live migration's fits.
const LONGEST_GAP: Duration = SILENCE;
/// The writer measures the gap, and its own clock may have stood still for [`SLEEP`] unseen.
pub const LEASE: Duration = LONGEST_GAP.saturating_add(SLEEP);
/// After this long the keeper takes a new run, which an order can name.
const PATIENCE: Duration = Duration::from_secs(2);

/// The run of each source, and since when it has been the only one heard.
#[derive(Default)]
pub struct Acquaintances(BTreeMap<NodeId, (u64, Time)>);

impl Acquaintances {
    pub fn greet(&mut self, source: NodeId, run: u64, now: Time) {
        if self.0.get(&source).is_none_or(|&(known, _)| known != run) {
            self.0.insert(source, (run, now));
        }
    }

    /// Whether a run has been known for longer than a lease. No snapshot within a lease can have forgotten it.
    pub fn is_familiar(&self, source: NodeId, run: u64, now: Time) -> bool {
        self.0.get(&source).is_some_and(|&(known, since)| known == run && now.since(since) > LEASE)
    }

    pub fn keep_only(&mut self, sources: &[NodeId]) {
        self.0.retain(|source, _| sources.contains(source));
    }
}

/// What a keeper has gathered since it came to doubt its memory. Meanwhile it has no vote (rule 14).
pub struct Doubt {
    /// Whoever repeats this speaks after the doubt began.
    pub id: u64,
    pub began: Time,
    /// The last mark that it remembers from before, and its charter then.
    since: Echo,
    charter: Arc<Charter>,
    /// Each source's account, and when it came.
    accounts: BTreeMap<NodeId, (Account, Time)>,
}

impl Doubt {
    /// The first account of each epoch stands, so that a growing log need not be chased.
    pub fn hear(&mut self, source: NodeId, account: Account, now: Time) {
        let standing = |it: &Account| (it.run, it.claimed, it.known, it.writing.is_some());
        let is_new = self.accounts.get(&source).is_none_or(|(old, _)| standing(old) != standing(&account));
        if account.doubt == self.id && is_new {
            self.accounts.insert(source, (account, now));
        }
    }

    /// The writer's account, if that covers all that the keeper can have been counted for. It does if the gap lay within
    /// that writer's lease (rule 15a), and no source that the lease exempts has claimed a later epoch (15b). In case the
    /// writer's clock stood still too, every other source must remember back to when the writer was last confirmed.
    fn cover(&self, listed: &[NodeId], known: &Acquaintances) -> Option<Writing> {
        let writers = self.accounts.iter().filter_map(|(&source, (it, _))| Some((source, it.writing?)));
        let (writer, writing) = writers.max_by_key(|(_, writing)| writing.tip)?;
        let leased = writing.tip.epoch == self.since.epoch && writing.met < self.since.beat + LONGEST_GAP;
        let agrees = |&source: &NodeId| {
            self.accounts.get(&source).is_some_and(|(account, came)| {
                // Each account was given after the doubt began, and before it came.
                let remembers = *came + writing.unconfirmed + SLEEP < self.began + account.remembered;
                known.is_familiar(source, account.run, self.began)
                    && account.known <= writing.tip.epoch
                    && (source == writer || (account.claimed < writing.tip.epoch && remembers))
            })
        };
        (leased && listed.iter().chain(known.0.keys()).all(agrees)).then_some(writing)
    }
}

impl Replica {
    /// Its clock is behind. It doubts, if it has a seat to keep and may only have been frozen, and else takes a new run.
    pub fn distrust_memory(&mut self, group: &mut Group, out: &mut Outbox) {
        let (me, run) = (group.me, self.tenure.run);
        let charter = self.store.index().charter(u64::MAX).filter(|charter| charter.seats.holds(me, run));
        let remembered = match self.tenure.doubt.take() {
            Some(doubt) => Some((doubt.since, doubt.charter)),
            None => self.fencing.echo.zip(charter.cloned()),
        };
        match remembered.filter(|_| group.sightings.catch_up(me, run.id, out.now)) {
            Some((since, charter)) => {
                let id = super::tenure::draw(&mut self.rng, out);
                self.tenure.doubt =
                    Some(Doubt { id, began: out.now, since, charter, accounts: BTreeMap::new() });
                group.sightings.look(me, run.id, out.now);
                self.announce(group, out);
            }
            None => self.tenure.renew(&mut self.rng, out),
        }
    }

    /// Ends a doubt, once it is vouched for or need not be.
    pub fn weigh_doubt(&mut self, group: &Group, out: &mut Outbox) {
        let Some(doubt) = &self.tenure.doubt else { return };
        let answered = |keeper| self.peers.get(&keeper).filter(|peer| peer.doubts.contains(&doubt.id));
        let index = self.store.index();
        let vouched = doubt.cover(&group.stream.sources, &self.fencing.acquaintances).filter(|writing| {
            // Rule 15c: with them it is a quorum, so one of them would know of a stranger's epoch.
            let said = |keeper| match keeper == group.me {
                true => Some(self.tenure.run),
                false => Some(answered(keeper)?.state)
                    .filter(|it| it.sound && it.fence.epoch == writing.tip.epoch)
                    .map(|it| it.run),
            };
            // Rule 15d.
            let holds = index.holds_in(writing.tip, writing.history)
                && self.store.synced().is_some_and(|state| state.tip >= writing.tip);
            holds
                && self.fencing.fence.epoch == writing.tip.epoch
                && index.charter(u64::MAX) == Some(&doubt.charter)
                && Roll::default().is_quorum(&doubt.charter, said)
        });
        // With every seat there, a new run costs no halt.
        let needs_none = doubt
            .charter
            .lists()
            .flat_map(|seats| seats.runs.keys())
            .all(|&seat| seat == group.me || answered(seat).is_some());
        if let Some(writing) = vouched {
            (self.commit, self.tenure.doubt) = (self.commit.max(writing.marked), None);
            self.announce(group, out);
        } else if needs_none || out.now.since(doubt.began) >= PATIENCE {
            self.tenure.renew(&mut self.rng, out);
        }
    }
}
