//! Copying batches past the retention time from peers, newest first: those that a new keeper never had, that one missed
//! while it was away, or that are damaged. No seat waits for it, and it leaves links and disk idle most of the time.

use std::ops::Range;

use bytes::Bytes;
use rankcast_topology::NodeId;
use rankcast_wire::{Outbox, Seq, Time, disk::is_full};

use super::replica::Replica;
use crate::{
    entry::{Entry, frames},
    group::{BEAT, Group, SILENCE},
    store::Span,
};

/// The sizes of an answer. Gossip waits behind it, so it grows only while it takes under a beat and two round trips.
const LEAST_BYTES: u64 = 16 << 10;
const MOST_BYTES: u64 = 1 << 20;
/// It rests for so many times as long as the last copy took.
const REST: u32 = 3;

#[derive(Default)]
enum Step {
    #[default]
    Resting,
    Asking(Range<Seq>),
    Saving(Span),
}

#[derive(Default)]
pub struct Refill {
    step: Step,
    /// When the rest ends, or an answer is given up.
    until: Time,
    /// Whom it asked last, when, and for how many bytes.
    peer: Option<NodeId>,
    asked: Time,
    bytes: u64,
}

impl Replica {
    /// For each peer in reach that holds batches which this keeper has room for and lacks, the last run of those.
    fn supplies(&self, group: &Group, now: Time) -> Vec<(NodeId, Range<Seq>)> {
        if self.stock.own.is_none() || !self.is_wanted(group, now) {
            return Vec::new();
        }
        let wants = self.store.wants(self.retention.floor);
        let heard = self
            .peers
            .iter()
            .filter(|&(&node, peer)| now.since(peer.heard) < SILENCE && self.stock.supplies(node));
        heard
            .filter_map(|(&peer, _)| Some((peer, self.stock.held_by(peer, 0).intersection(&wants).last()?)))
            .collect()
    }

    /// If it lacks due batches that it has room for and that subscribers wait for: the peers in reach that hold them all.
    /// While it cannot tell, no peer is known to.
    pub fn copying(&self, group: &Group, now: Time) -> Option<Vec<NodeId>> {
        if self.store.is_reindexing() && group.keeps_due_batches() && self.is_wanted(group, now) {
            return Some(Vec::new());
        }
        let mut lacks = self.lacks();
        // What it has let go and has room for again, it still wants from the keeper that is away.
        let away =
            self.stock.away().into_iter().map(|run| run.start.max(self.retention.highest_floor)..run.end);
        away.filter(|run| !run.is_empty()).for_each(|run| lacks.remove(run));
        let lacks = Some(lacks)
            .filter(|it| !it.is_empty() && self.stock.own.is_some() && self.is_wanted(group, now))?;
        let holds_all = |peer: &NodeId| &self.stock.held_by(*peer, 0) & &lacks == lacks;
        Some(self.heard_peers(now).filter(holds_all).collect())
    }

    /// Asks the next peer in turn, if that is due.
    pub fn refill(&mut self, group: &Group, out: &mut Outbox) {
        let now = out.now;
        if now < self.refill.until || matches!(self.refill.step, Step::Saving(_)) {
            return;
        }
        if matches!(self.refill.step, Step::Asking(_)) {
            self.refill.bytes = 0;
        }
        (self.refill.step, self.refill.until) = (Step::Resting, now + BEAT);
        let has_log = self.counts() || (self.is_sound() && !self.lags(now));
        let turn =
            self.supplies(group, now).into_iter().min_by_key(|&(peer, _)| Some(peer) <= self.refill.peer);
        if let Some((peer, seqs)) = turn.filter(|_| has_log) {
            let bytes = self.refill.bytes.clamp(LEAST_BYTES, MOST_BYTES);
            group.send(peer, &self.gossip_for(peer, Some((seqs.clone(), bytes)), group, out.now), out);
            let until = now + 2 * SILENCE + 4 * group.round_trip(peer);
            self.refill = Refill { step: Step::Asking(seqs), until, peer: Some(peer), asked: now, bytes };
        }
    }

    /// Takes a peer's answer.
    pub fn take_kept(&mut self, from: NodeId, bytes: Bytes, group: &Group, out: &mut Outbox) {
        let Refill { step: Step::Asking(wanted), asked, .. } = &self.refill else { return };
        let is_quick = out.now.since(*asked) < BEAT + 2 * group.round_trip(from);
        match span_of(&bytes).filter(|span| span.seqs.start < wanted.end && wanted.start < span.seqs.end) {
            Some(span) => {
                self.store.save_copy(&span, bytes, out);
                self.refill.step = Step::Saving(span);
                self.refill.bytes = if is_quick { 2 * self.refill.bytes } else { self.refill.bytes / 2 };
            }
            None => (self.refill.step, self.refill.until) = (Step::Resting, out.now + BEAT),
        }
    }

    /// Takes the disk's answer.
    pub fn copy_saved(&mut self, error: Option<String>, out: &mut Outbox) {
        let Step::Saving(span) = std::mem::take(&mut self.refill.step) else { return };
        self.refill.until = out.now + REST * out.now.since(self.refill.asked).min(2 * SILENCE);
        match error {
            None => self.store.add_copy(span),
            // The disk has less room than it shows.
            Some(cause) if is_full(&cause) => self.store.shed = self.store.shed.max(Some(span.seqs.end)),
            Some(_) => self.refill.until = self.refill.until + SILENCE,
        }
    }
}

/// The span of these bytes, if they are consecutive flights of one epoch.
fn span_of(bytes: &Bytes) -> Option<Span> {
    let mut flights = frames(bytes.clone()).map(|frame| {
        let (entry, _) = Entry::open(&frame)?;
        Some((entry.at.epoch, entry.seqs()?))
    });
    let (epoch, mut seqs) = flights.next()??;
    for flight in flights {
        seqs.end = flight.filter(|(of, next)| (*of, next.start) == (epoch, seqs.end))?.1.end;
    }
    (!seqs.is_empty()).then(|| Span::copy(epoch, seqs, bytes.len() as u32))
}
