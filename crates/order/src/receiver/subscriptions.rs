//! A receiver's subscriptions: how each begins, what is fetched for it, and what is held for it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use rankcast_wire::{
    Counter, Event, Generation, History, Outbox, Seq, Time,
    api::{Answer, GapCause, NO_ROOM, Reply, Start, Ticket},
    saved_history,
};

use super::{
    cancelled::Cancelled,
    clock::Clock,
    doubt::Doubt,
    horizon::Horizon,
    losses::{Losses, Owed},
    opener::Opener,
    others::Others,
    seen::Seen,
    shares,
    subscription::Subscription,
};
use crate::{
    Head,
    fetch::{ASK_LIFE, Owner},
    repair::Fetcher,
    routes::Routes,
    store::Store,
};

const MAX_SUBSCRIPTIONS: usize = 256;

/// A subscription whose start is not known yet, or is not known to have been reached.
struct Pending {
    ticket: Ticket,
    owner: Owner,
    from: Start,
    credit: u32,
    timely: bool,
    /// The first nonce that was drawn after it was made.
    nonce: u64,
    /// The expiry mark as the receiver knew it then.
    oldest: Seq,
    /// Whether a fresh head has come, and settled nothing. The ties that are sought each second bring more.
    awaits_writer: bool,
    /// When the first heartbeat came since. Before that it may have been cut off, and no fresh head was due.
    first_beat: Option<Time>,
    doubt: Doubt,
}

impl Pending {
    /// The position that it gave, with its history or 0.
    fn position(&self) -> Option<(Seq, History)> {
        match self.from {
            Start::At(next) | Start::AtSince(next, _) => Some((next, 0)),
            Start::After { next, history } => Some((next, saved_history(history))),
            Start::Now | Start::Oldest => None,
        }
    }

    fn subscription(&self, position: (Seq, History)) -> Subscription {
        let mut it = Subscription::new(self.ticket, self.owner, position, self.credit);
        it.prefetch.replays = self.from == Start::Oldest || (position.1 == 0 && position.0 > 1);
        it.timely = self.timely;
        it.position.owed = Owed { from: self.oldest, resumed: position.1 != 0 };
        it
    }

    /// Begins at a number that the receiver chose, on the word of `head`.
    fn begin(&self, seq: Seq, head: &Head, out: &mut Outbox) -> Subscription {
        let history = head.history.filter(|_| seq == head.extent.next).unwrap_or_default();
        let mut it = self.subscription((seq, history));
        it.begin(out);
        it
    }
}

/// Every subscription to one stream.
#[derive(Default)]
pub(super) struct Subscriptions {
    pending: Vec<Pending>,
    pub(super) begun: Vec<Subscription>,
    pub(super) store: Store,
    pub opener: Opener,
    pub others: Others,
    seen: Seen,
    losses: Losses,
    cancelled: Cancelled,
    /// Whether the store has overflowed, and the foremost subscription still lags by more than it holds.
    overflows: bool,
}

impl Subscriptions {
    pub fn subscribe(
        &mut self,
        ticket: Ticket,
        (from, credit, timely): (Start, u32, bool),
        nonce: u64,
        horizon: &Horizon,
        out: &mut Outbox,
    ) {
        let taken = BTreeSet::from_iter(
            self.pending.iter().map(|pending| pending.owner).chain(self.begun.iter().map(|it| it.owner)),
        );
        let free = (0..MAX_SUBSCRIPTIONS).map(Owner::Subscription).find(|owner| !taken.contains(owner));
        if matches!(from, Start::At(0) | Start::AtSince(0, _) | Start::After { next: 0, .. }) {
            fail(ticket, "batches are numbered from 1: subscribe from 1, `oldest` or `now`".into(), out);
        } else if let Some(owner) = free {
            let (oldest, awaits_writer, first_beat) = (horizon.oldest(), false, None);
            self.pending.push(Pending {
                ticket,
                owner,
                from,
                credit,
                timely,
                nonce,
                oldest,
                awaits_writer,
                first_beat,
                doubt: Doubt::new(out.now, from),
            });
        } else {
            fail(ticket, format!("{NO_ROOM}, as it has {MAX_SUBSCRIPTIONS}: end one first"), out);
        }
    }

    pub fn credit(&mut self, ticket: Ticket, more: u32) {
        let pending = self.pending.iter_mut().map(|pending| (pending.ticket, &mut pending.credit));
        let begun = self.begun.iter_mut().map(|it| (it.ticket, &mut it.credit));
        if let Some((_, credit)) = begun.chain(pending).find(|&(other, _)| other == ticket) {
            *credit = credit.saturating_add(more);
        }
    }

    pub fn unsubscribe(&mut self, ticket: Ticket) {
        self.pending.retain(|pending| pending.ticket != ticket);
        self.begun.retain(|it| it.ticket != ticket);
    }

    /// The number that a nonce needs at least, to start every subscription that waits.
    pub fn awaited_nonce(&self) -> Option<u64> {
        self.pending.iter().rfind(|it| !it.awaits_writer).map(|pending| pending.nonce)
    }

    /// Starts or ends the subscriptions that were made before this nonce, which `head` answers.
    pub fn fresh(&mut self, nonce: u64, head: &Head, horizon: &Horizon, out: &mut Outbox) {
        for pending in Vec::from_iter(self.pending.extract_if(.., |pending| pending.nonce <= nonce)) {
            match pending.from {
                Start::Now => self.begun.push(pending.begin(head.extent.next, head, out)),
                Start::Oldest => {
                    self.begun.push(pending.begin(horizon.first_served(pending.timely), head, out))
                }
                // `start_positions` starts it.
                Start::At(seq) | Start::AtSince(seq, _) | Start::After { next: seq, .. }
                    if seq <= horizon.next =>
                {
                    self.pending.push_mut(Pending { awaits_writer: true, ..pending }).doubt.answered = true
                }
                // A keeper that is cut off may know of more commits than the majority, and have served those batches.
                _ if head.clock.is_none() => self.pending.push(Pending { awaits_writer: true, ..pending }),
                Start::At(seq) | Start::AtSince(seq, _) | Start::After { next: seq, .. } => {
                    let reason = format!(
                        "position {seq} is beyond the head, as the next batch will be number {}: \
                         check that the position is from this stream and this deployment",
                        horizon.next
                    );
                    fail(pending.ticket, reason, out);
                }
            }
        }
    }

    /// Starts or ends those whose positions the log has reached. Anything signed shows that, however old it is.
    pub fn start_positions(
        &mut self,
        horizon: &Horizon,
        clock: &Clock,
        fetcher: &mut Fetcher,
        out: &mut Outbox,
    ) {
        self.pending.retain_mut(|pending| {
            let Some((seq, history)) = pending.position().filter(|&(seq, _)| seq <= horizon.next) else {
                return true;
            };
            // The log's history will refuse a wrong one that came with its own.
            let was_ahead = if history == 0 {
                pending.doubt.was_ahead(seq, horizon, clock, fetcher, out.now)
            } else {
                Some(false)
            };
            match was_ahead {
                None => return true,
                Some(false) => self.begun.push_mut(pending.subscription((seq, history))).resume(out),
                Some(true) => {
                    let reason = format!(
                        "position {seq} was beyond the head when it was given, and would skip batches: \
                         check that the position is from this stream and this deployment"
                    );
                    fail(pending.ticket, reason, out);
                }
            }
            false
        });
    }

    /// Starts those at `oldest` that no fresh head has come for. Batches expire also while too few keepers count for one,
    /// and a mark that is out of date costs only a notice.
    pub fn heartbeat(&mut self, head: &Head, horizon: &Horizon, out: &mut Outbox) {
        let is_due = |pending: &mut Pending| {
            matches!(pending.from, Start::Oldest)
                && *pending.first_beat.get_or_insert(out.now) + ASK_LIFE <= out.now
                && horizon.first(pending.timely) <= head.extent.next
        };
        for pending in Vec::from_iter(self.pending.extract_if(.., is_due)) {
            self.begun.push(pending.begin(horizon.first_served(pending.timely), head, out));
        }
    }

    /// The log has gone back to `next`, and its writer goes on from there.
    pub fn went_back(&mut self, next: Seq) {
        self.begun.iter_mut().for_each(|it| it.position.forked |= it.position.next > next);
    }

    /// The voids have changed.
    pub fn voids_changed(&mut self, horizon: &Horizon, routes: &Routes, out: &mut Outbox) {
        self.losses.voided(horizon.unexpired_voids().iter(), routes, out);
    }

    /// The log has this history up to `next`. An idle stream has no next batch to show a subscription that.
    pub fn compare(&mut self, next: Seq, history: History) {
        let there = self.begun.iter_mut().filter(|it| it.position.next == next);
        there.for_each(|it| it.position.compare(history));
    }

    /// Ends the subscriptions that would skip batches, as their numbers have been used twice.
    pub fn end_forked(&mut self, routes: &Routes, out: &mut Outbox) {
        for Subscription { ticket, position, .. } in self.begun.extract_if(.., |it| it.position.forked) {
            let (stream, position) = (routes.mesh.stream_name(routes.stream), position.next);
            let reason = format!(
                "stream {stream}: its log has gone back in time, and numbers below {position} may have been used again for other \
                 batches. Have operators run `rankcast log restart` unless they have, and subscribe from `now` or `oldest`"
            );
            out.event(Event::Alarm { kind: "log_diverged".into(), detail: reason.clone() });
            fail(ticket, reason, out);
        }
    }

    /// Holds a generation, and returns whether this receiver has it for the first time.
    pub fn insert(&mut self, batch: Generation, now: Time) -> bool {
        let seqs = batch.seqs();
        let follows = |(next, history)| history == 0 && seqs.contains(&(next - 1));
        let doubted = self.pending.iter_mut().filter(|pending| pending.position().is_some_and(follows));
        doubted.for_each(|pending| pending.doubt.previous(&batch));
        // An excerpt would displace the rest of its bundle.
        if !(batch.is_excerpt()
            && self.store.get(seqs.start).is_some_and(|it| it.history() == batch.history()))
        {
            self.store.insert(batch, now);
        }
        self.seen.insert(seqs) > 0
    }

    /// Drops the batches that a thief may have signed. Those that the log holds are fetched again, signed anew.
    pub fn drop_revoked(&mut self, routes: &Routes) {
        self.store.drop_if(|batch| routes.mesh.is_revoked(batch.header().signed_by()));
    }

    pub fn held_bytes(&self) -> usize {
        self.store.weight()
    }

    pub fn has_seen(&self, seq: Seq) -> bool {
        self.seen.first_unseen(seq) > seq
    }

    /// The first number that the foremost subscription needs and this receiver has never had.
    pub fn settled(&self) -> Option<Seq> {
        self.front().map(|front| self.seen.first_unseen(front.position.next))
    }

    /// The subscriptions whose starts are not known yet.
    pub fn unbegun(&self) -> impl Iterator<Item = Ticket> {
        self.pending.iter().map(|pending| pending.ticket)
    }

    /// The foremost subscription.
    pub fn front(&self) -> Option<&Subscription> {
        self.begun.iter().max_by_key(|it| (it.position.next, it.credit))
    }

    /// Delivers what can be delivered, and lets go of what is not needed or does not fit.
    pub fn advance(
        &mut self,
        horizon: &Horizon,
        clock: &Clock,
        fetcher: &Fetcher,
        routes: &Routes,
        out: &mut Outbox,
    ) {
        self.opener.begin_round();
        self.cancelled.update(&routes.mesh, routes.stream, horizon);
        for it in &mut self.begun {
            it.cancel(&self.cancelled, out);
            if it.timely {
                it.raise_floor(horizon.first(true), routes, out);
            }
            for (seqs, cause) in it.advance(
                (routes.node, &routes.mesh, &mut self.opener, &mut self.others),
                &self.store,
                fetcher,
                horizon,
                clock,
                out,
            ) {
                if cause == GapCause::Ambiguous {
                    self.losses.expired(seqs, it.position.owed, &mut self.seen, routes, out);
                } else if cause == GapCause::Expired {
                    self.losses.expired(
                        if horizon.is_void(seqs.start) {
                            seqs
                        } else {
                            seqs.start..seqs.end.min(horizon.oldest())
                        },
                        it.position.owed,
                        &mut self.seen,
                        routes,
                        out,
                    );
                } else if !seqs.is_empty() {
                    self.losses.passed_void(&seqs, it.position.owed, out);
                    self.losses.voided(
                        horizon.voids().iter().filter(|void| void.contains(&seqs.start)),
                        routes,
                        out,
                    );
                }
            }
        }
        if self.pending.is_empty() {
            let unread = self.begun.iter().map(|it| it.position.next).min().unwrap_or(Seq::MAX);
            self.store.drop_below(unread, Duration::ZERO, out.now);
        }
        // What has come is delivered even after its expiry, unless a reader has left it for as long again. A
        // reader that had no tie may have waited for one instead.
        let left = 2 * routes.mesh.retention;
        if clock.tied_for(out.now) >= left {
            // A reader that waits for an earlier batch has left nothing. One that waits for a key may never get it.
            let waits = |it: &&Subscription| it.credit > 0 && !self.opener.lacks_key;
            let waiting = self.begun.iter().filter(waits).map(|it| it.position.next);
            self.store.drop_below(waiting.fold(horizon.oldest(), Seq::min), left, out.now);
        }
        while self.store.weight() > routes.store_bytes()
            && let Some(seqs) = self.store.evict(&Vec::from_iter(self.shares(routes)))
        {
            self.begun
                .iter_mut()
                .filter(|it| it.position.next < seqs.end)
                .for_each(|it| it.prefetch.evicted(seqs.start.saturating_sub(it.position.next)));
            out.count(Counter::Evicted, 1);
            self.overflows |= self.front().is_some_and(|front| front.position.next < seqs.end);
        }
        self.overflows = self.overflows
            && self.front().is_some_and(|front| {
                horizon.lag(front.position.next) > self.store.room(routes.store_bytes(), routes.batch_bytes())
            });
    }

    /// Whether batches from the live feed would only be evicted.
    pub fn overflows(&self) -> bool {
        self.overflows
    }

    /// Each distinct position's share of the store, in batches.
    pub(super) fn shares(&self, routes: &Routes) -> BTreeMap<Seq, u64> {
        let (time, mut needs) = (routes.two_round_trips(), BTreeMap::new());
        for it in &self.begun {
            let need = needs.entry(it.position.next).or_default();
            *need = it.prefetch.need(time, routes.batches_in(time)).max(*need);
        }
        shares::divide(self.store.room(routes.store_bytes(), routes.batch_bytes()), needs)
    }

    pub fn begun(&self) -> &[Subscription] {
        &self.begun
    }

    pub fn begun_mut(&mut self) -> &mut [Subscription] {
        &mut self.begun
    }

    /// The runs below `end` that the foremost subscription still needs from the mesh. An `addressed_only` receiver's count
    /// as none: its feed brings a batch for no more than repair would, so it never gains by declining that.
    pub fn missing(&self, end: Seq, horizon: &Horizon) -> impl Iterator<Item = Range<Seq>> {
        let gaps = self.store.gaps(
            self.front().filter(|_| self.others.accounts.is_none()).map_or(end, |front| front.position.next)
                ..end,
        );
        // Void numbers are not needed, so each run is shortened by as many as it has.
        gaps.map(|gap| gap.end - (horizon.lag(gap.start) - horizon.lag(gap.end))..gap.end)
    }
}

fn fail(ticket: Ticket, reason: String, out: &mut Outbox) {
    out.reply(Reply { ticket, answer: Answer::Failed(reason) });
}
