//! A receiver's subscriptions: how each begins, what is fetched for it, and what is held for it.

use std::ops::Range;

use rankcast_wire::{
    Batch, Counter, Event, Extent, MAX_BATCH_BYTES, Outbox, Seq, Time,
    api::{Answer, GapCause, Reply, Start, Ticket},
};

use super::{
    clock::Clock,
    cursor::Cursor,
    horizon::Horizon,
    store::{Seen, Store},
};
use crate::{
    fetch::{Fetcher, Owner},
    repair::weight,
    routes::Routes,
};

/// What all of a receiver's streams may hold together, and what one may.
const MEMORY: usize = 96 << 20;
const STREAM_MEMORY: usize = 48 << 20;
const MAX_SUBSCRIPTIONS: usize = 256;

/// A subscription whose start is not known yet.
struct Pending {
    ticket: Ticket,
    from: Start,
    credit: u32,
    /// The first nonce that was drawn after it was made.
    nonce: u64,
}

/// Every subscription to one stream.
#[derive(Default)]
pub(super) struct Subscriptions {
    pending: Vec<Pending>,
    cursors: Vec<Cursor>,
    store: Store,
    seen: Seen,
    /// What any subscription has had an expiry notice for. It may have been held once, and not fitted.
    expired: Seen,
    budget: usize,
}

impl Subscriptions {
    /// Takes this stream's share of the receiver's memory.
    pub fn share_memory(&mut self, routes: &Routes) {
        self.budget = (MEMORY / routes.streams()).min(STREAM_MEMORY);
    }

    /// How many batches of this length fit in memory.
    pub fn room(&self, len: usize) -> u64 {
        (self.budget / weight(len)) as u64
    }

    pub fn subscribe(&mut self, ticket: Ticket, from: Start, credit: u32, nonce: u64, out: &mut Outbox) {
        if from == Start::At(0) {
            fail(ticket, "batches are numbered from 1: subscribe from 1, `oldest` or `now`".into(), out);
        } else if self.pending.len() + self.cursors.len() >= MAX_SUBSCRIPTIONS {
            fail(
                ticket,
                format!("this stream already has {MAX_SUBSCRIPTIONS} subscriptions: end one first"),
                out,
            );
        } else {
            self.pending.push(Pending { ticket, from, credit, nonce });
        }
    }

    pub fn credit(&mut self, ticket: Ticket, more: u32) {
        let pending = self.pending.iter_mut().map(|pending| (pending.ticket, &mut pending.credit));
        let begun = self.cursors.iter_mut().map(|cursor| (cursor.ticket, &mut cursor.credit));
        if let Some((_, credit)) = begun.chain(pending).find(|&(other, _)| other == ticket) {
            *credit = credit.saturating_add(more);
        }
    }

    pub fn unsubscribe(&mut self, ticket: Ticket, fetcher: &mut Fetcher<Seq>) {
        self.pending.retain(|pending| pending.ticket != ticket);
        self.cursors.retain(|cursor| cursor.ticket != ticket);
        fetcher.release(Owner::Subscription(ticket), ..);
    }

    /// The number that a nonce needs at least, to start every subscription that waits.
    pub fn awaited_nonce(&self) -> Option<u64> {
        self.pending.last().map(|pending| pending.nonce)
    }

    /// Starts or ends the subscriptions that were made before this nonce, whose head showed `extent`.
    pub fn fresh(&mut self, nonce: u64, extent: &Extent, horizon: &Horizon, out: &mut Outbox) {
        for Pending { ticket, from, credit, .. } in
            self.pending.extract_if(.., |pending| pending.nonce <= nonce)
        {
            let position = match from {
                Start::Now => extent.next,
                Start::Oldest => horizon.oldest(),
                Start::At(seq) if seq <= horizon.next => seq,
                Start::At(seq) => {
                    let reason = format!(
                        "position {seq} is beyond the head, as the next batch will be number {}: \
                         check that the position is from this stream and this deployment",
                        horizon.next
                    );
                    fail(ticket, reason, out);
                    continue;
                }
            };
            self.cursors.push(Cursor::begin(ticket, position, credit, out));
        }
    }

    /// Holds a batch, and returns whether this receiver has it for the first time.
    pub fn insert(&mut self, batch: Batch) -> bool {
        let seq = batch.seq();
        self.store.insert(batch);
        self.seen.insert(seq..seq + 1) > 0
    }

    pub fn has_seen(&self, seq: Seq) -> bool {
        self.seen.first_unseen(seq) > seq
    }

    /// The first number that the foremost subscription needs and this receiver has never had.
    pub fn settled(&self) -> Option<Seq> {
        self.front().map(|front| self.seen.first_unseen(front.position))
    }

    /// The foremost subscription.
    pub fn front(&self) -> Option<&Cursor> {
        self.cursors.iter().max_by_key(|cursor| (cursor.position, cursor.credit))
    }

    /// Delivers what can be delivered, and lets go of what is not needed or does not fit. Returns whether
    /// that included a batch that the foremost subscription has yet to get.
    pub fn advance(
        &mut self,
        horizon: &Horizon,
        clock: &Clock,
        fetcher: &mut Fetcher<Seq>,
        routes: &Routes,
        out: &mut Outbox,
    ) -> bool {
        // Anything signed shows that the log has reached a position, however old it is.
        self.pending.retain(|pending| match pending.from {
            Start::At(seq) if seq <= horizon.next => {
                self.cursors.push(Cursor::begin(pending.ticket, seq, pending.credit, out));
                false
            }
            _ => true,
        });
        for cursor in &mut self.cursors {
            for (seqs, cause) in cursor.advance(&self.store, horizon, clock, out) {
                fetcher.release(Owner::Subscription(cursor.ticket), seqs.clone());
                if cause == GapCause::Expired {
                    self.seen.insert(seqs.clone());
                    note_expired(seqs, &mut self.expired, routes, out);
                }
            }
        }
        if self.pending.is_empty() {
            self.store
                .drop_below(self.cursors.iter().map(|cursor| cursor.position).min().unwrap_or(Seq::MAX));
        }
        let mut spilled = false;
        while self.store.weight() > self.budget
            && let Some(seq) = self.store.evict(&self.positions())
        {
            for cursor in self.cursors.iter_mut().filter(|cursor| cursor.position <= seq) {
                cursor.fetched_to = cursor.fetched_to.min(seq);
            }
            spilled |= self.front().is_some_and(|front| front.position <= seq);
        }
        spilled
    }

    /// Wants what is missing among the `ripe` numbers, as far ahead of each subscription as its share of memory
    /// goes. What lies below them is given up.
    pub fn fetch(&mut self, ripe: Range<Seq>, horizon: &Horizon, fetcher: &mut Fetcher<Seq>) {
        let Range { start: gone, end: ripe } = ripe;
        for cursor in self.cursors.iter_mut().filter(|cursor| cursor.position < gone) {
            fetcher.release(Owner::Subscription(cursor.ticket), ..gone);
            cursor.fetched_to = cursor.fetched_to.max(gone);
        }
        if self.cursors.iter().all(|cursor| cursor.fetched_to.max(cursor.position) >= ripe) {
            return;
        }
        let reach = (self.room(MAX_BATCH_BYTES) / self.positions().len() as u64).max(1);
        let front = self.front().map(|front| front.position);
        for cursor in &mut self.cursors {
            // The foremost one cannot wait to show its pace, as the live feed runs on ahead of it.
            let reach = if Some(cursor.position) == front { reach } else { reach.min(cursor.appetite()) };
            let end = ripe.min(cursor.position + reach);
            for seq in cursor.fetched_to.max(cursor.position)..end {
                if self.store.get(seq).is_none() && !horizon.is_void(seq) {
                    fetcher.want(seq, Owner::Subscription(cursor.ticket), Time::NEVER);
                }
            }
            cursor.fetched_to = cursor.fetched_to.max(end);
        }
    }

    /// The distinct positions, in order.
    fn positions(&self) -> Vec<Seq> {
        let mut positions: Vec<_> = self.cursors.iter().map(|cursor| cursor.position).collect();
        positions.sort_unstable();
        positions.dedup();
        positions
    }

    pub fn cursors(&self) -> &[Cursor] {
        &self.cursors
    }

    /// The fewest batches that any subscription still needs from the mesh.
    pub fn missing(&self, horizon: &Horizon) -> u64 {
        let front = self.front().filter(|_| self.pending.is_empty());
        front.map_or(0, |front| horizon.lag(front.position).saturating_sub(self.store.len()))
    }
}

fn note_expired(seqs: Range<Seq>, noted: &mut Seen, routes: &Routes, out: &mut Outbox) {
    let new = noted.insert(seqs.clone());
    if new > 0 {
        out.count(Counter::Expired, new);
        let stream = routes.mesh.stream_name(routes.stream);
        out.event(Event::Expired { stream, first: seqs.start, last: seqs.end - 1 });
    }
}

fn fail(ticket: Ticket, reason: String, out: &mut Outbox) {
    out.reply(Reply { ticket, answer: Answer::Failed(reason) });
}
