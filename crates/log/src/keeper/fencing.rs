//! Which source a keeper obeys, and what it promises.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::{NodeId, Tagged};
use rankcast_wire::{Epoch, Outbox, Seq, Time};

use super::{
    detector::Detector,
    doubt::{Acquaintances, LEASE},
    replica::Replica,
};
use crate::{
    epoch::{Fence, era},
    group::{Group, SILENCE},
    message::{Claim, Echo, Mark, Message, Promise, StandIn, Terms},
    receipts::{Packed, REMEMBERED},
    store::Index,
};

/// How many of the latest batches a new writer is told the numbers of, at least.
const LEAST_RECEIPTS: usize = 4096;

/// It is told of more only as far as its link carries them in this time, since a failover waits for the promise.
const PROMISE_TIME: Duration = Duration::from_millis(300);
const PACKED_BYTES: u64 = 16;

/// How many receipts the link to a source carries in that time.
fn fitting_receipts(source: NodeId, group: &Group) -> usize {
    let crossing = group.slowest_crossing(REMEMBERED as u64 * PACKED_BYTES, &[source]);
    ((REMEMBERED as f64 * PROMISE_TIME.div_duration_f64(crossing)) as usize).clamp(1, REMEMBERED)
}

/// A claim that this process has granted.
#[derive(Clone, Copy)]
struct Grant {
    fence: Fence,
    claimant: u64,
    /// The promise goes once the fence is synced.
    is_promised: bool,
}

/// A keeper's fence, and its dealings with whoever holds that.
pub struct Fencing {
    pub fence: Fence,
    grant: Option<Grant>,
    pub acquaintances: Acquaintances,
    pub detector: Detector,
    /// What each source's last [greeting](Message::Greeting) said of the log.
    pub witnessed: BTreeMap<NodeId, Option<(Epoch, Seq)>>,
    /// The latest that a writer has told it.
    pub stand_in: Option<StandIn>,
    /// Its answer to the last mark.
    pub echo: Option<Echo>,
    /// When that came.
    marked: Option<Time>,
    /// When the fence's holder was last heard.
    heard: Time,
}

impl Fencing {
    pub fn new(fence: Fence, now: Time) -> Self {
        Self {
            fence,
            grant: None,
            acquaintances: Acquaintances::default(),
            detector: Detector::new(now),
            witnessed: BTreeMap::new(),
            stand_in: None,
            echo: None,
            marked: None,
            heard: now,
        }
    }

    /// Whether a writer passes the fence. Only an epoch's winner writes in it, so it raises the fence.
    /// An era that operators have ended passes no more, which keeps it from going on beside the next.
    pub fn obey(&mut self, source: NodeId, epoch: Epoch, group: &Group, now: Time) -> bool {
        let passes = epoch >= self.fence.epoch && era(epoch) >= group.stream.era;
        if passes {
            if epoch > self.fence.epoch {
                self.detector.restart(now);
            }
            self.detector.hear(now);
            (self.fence, self.heard) = (Fence { epoch, source: Some(source) }, now);
        }
        passes
    }

    /// Answers a mark that has passed.
    pub fn echo(&mut self, &Mark { epoch, beat, sent, .. }: &Mark, index: &Index, now: Time) {
        // The latest beat stands, so that a writer whose clock has gone back hears of it.
        if self.echo.is_none_or(|last| (last.epoch, last.beat) <= (epoch, beat)) {
            self.echo = Some(Echo { epoch, beat, short: (!index.holds(sent)).then(|| index.tip()) });
        }
        self.marked = Some(now);
    }

    /// Whether it owes a promise for an epoch that has not opened without it.
    pub fn withholds(&self) -> bool {
        self.grant.is_some_and(|grant| !grant.is_promised && grant.fence == self.fence)
            && self.echo.is_none_or(|echo| echo.epoch < self.fence.epoch)
    }

    /// Whether a writer has lately sent it a mark.
    pub fn has_writer(&self, now: Time) -> bool {
        self.marked.is_some_and(|at| now.since(at) < SILENCE)
    }

    /// When the failure detector is due.
    pub fn deadline(&self, group: &Group) -> Option<Time> {
        self.detector.deadline(self.fence.source, group)
    }

    /// Whether the fence's holder has been silent for a while.
    pub fn is_quiet(&self, now: Time) -> bool {
        now.since(self.heard) >= SILENCE
    }
}

impl Replica {
    /// Grants each epoch once (rule 5). A fence that came from elsewhere grants nothing.
    ///
    /// A promise is large, and the claim is repeated until it has come, so a repeat gets no other. If the promise is
    /// lost, the source claims a later epoch.
    pub fn claim(&mut self, source: NodeId, claim: &Claim, group: &Group, now: Time) {
        let &Claim { epoch, claimant, replaces, automatic, .. } = claim;
        let (index, fence) = (self.store.index(), Fence { epoch, source: Some(source) });
        // Rule 10: a takeover that was held up on its way undoes no later one.
        let is_late = index.tip().epoch > replaces
            && index.charter(u64::MAX).is_some_and(|charter| charter.writer != source);
        let is_new = epoch > self.fencing.fence.epoch && era(epoch) >= group.stream.era;
        let is_holder = |grant: Grant| (grant.fence, grant.claimant) == (self.fencing.fence, claimant);
        let is_wanted = !automatic
            || self.fencing.grant.is_some_and(is_holder)
            || self.fencing.detector.admits(source, group, now);
        if is_new && !is_late && is_wanted && self.is_sound() {
            self.fencing.detector.restart(now);
            (self.fencing.fence, self.fencing.grant) =
                (fence, Some(Grant { fence, claimant, is_promised: false }));
        }
        let is_granted =
            self.fencing.grant.is_some_and(|grant| (grant.fence, grant.claimant) == (fence, claimant));
        if is_granted && self.fencing.fence == fence {
            self.fencing.heard = now;
            self.fencing.detector.hear(now);
        }
    }

    /// Takes a source's word that it runs, and holds the epoch of `fence`.
    pub fn keep_alive(&mut self, fence: Fence, is_fit: bool, stands_in_for: Option<NodeId>, now: Time) {
        if fence == self.fencing.fence {
            let told = stands_in_for.map(|home| StandIn { epoch: fence.epoch, home });
            self.fencing.stand_in = self.fencing.stand_in.max(told);
            self.fencing.detector.keep_alive(is_fit, now);
        }
    }

    /// The failure detector is due. Standbys are told at once if it gives the holder up.
    pub fn miss_holder(&mut self, group: &Group, out: &mut Outbox) {
        self.fencing.detector.expire(self.fencing.fence.source, group, out.now);
        if self.fencing.detector.is_vacant() {
            self.announce(group, out);
        }
    }

    /// Whether any quorum that this keeper is in holds a peer with this fence (rule 13).
    fn is_shared(&self, fence: Fence) -> bool {
        let holds = |seat: &&NodeId| self.peers.get(seat).is_some_and(|peer| peer.state.fence >= fence);
        let mut lists = self.store.index().charter(u64::MAX).into_iter().flat_map(|charter| charter.lists());
        lists.all(|seats| seats.runs.keys().filter(holds).count() + seats.need > seats.runs.len())
    }

    /// Answers [`Message::AskReceipts`], if it has come that far.
    pub fn tell_receipts(&self, source: NodeId, before: Seq, group: &Group, out: &mut Outbox) {
        let index = self.store.index();
        if before <= index.at(self.commit).1 {
            let receipts = index.receipts(index.before(before) + 1).skip_while(|&(seq, _)| seq >= before);
            let packed = Packed::new(receipts.take(fitting_receipts(source, group)));
            group.send(source, &Message::Receipts { before, packed }, out);
        }
    }

    /// Sends the promise that is due, if its fence is synced and no lease stands in the way.
    pub fn promise(&mut self, group: &Group, out: &mut Outbox) {
        let Some(grant) = self.fencing.grant.filter(|grant| !grant.is_promised) else { return };
        let is_synced =
            self.is_sound() && self.store.synced().is_some_and(|state| state.fence == grant.fence);
        let Some(source) = grant.fence.source.filter(|_| is_synced) else { return };
        if self.awaits_salvage(group, out.now) {
            return;
        }
        let is_leased = self.fencing.marked.is_some_and(|at| out.now < at + LEASE);
        if is_leased
            && !self.fencing.acquaintances.is_familiar(source, grant.claimant, out.now)
            && !self.is_shared(grant.fence)
        {
            return;
        }
        // Rule 9: an order may have set aside the disks that overruled this one's last entries, so a new era keeps only
        // what is known to be committed.
        let (index, epoch) = (self.store.index(), grant.fence.epoch);
        let upto = if era(index.tip().epoch) < era(epoch) { self.commit } else { index.tip().index };
        let packed = fitting_receipts(source, group).max(LEAST_RECEIPTS);
        let ledger = index.ledger(upto);
        let terms = Terms {
            epoch,
            claimant: grant.claimant,
            vote: self.vote_upto(upto),
            oldest: self.oldest,
            has_more_receipts: packed < REMEMBERED && index.receipts(upto).nth(packed).is_some(),
            version: group.mesh.version,
            is_isolated: self.is_isolated(group, out.now),
            committed_at_peers: self.committed_at_peers(out.now),
            bequest: self.store.bequest().cloned(),
        };
        let promise = Promise {
            terms: Tagged(terms),
            packed: Packed::new(index.receipts(upto).take(packed)),
            receipts: Vec::new(),
            annex: ledger.annex(),
            ledger,
        };
        group.send(source, &Message::Promise(promise.into()), out);
        self.fencing.grant = Some(Grant { is_promised: true, ..grant });
    }
}
