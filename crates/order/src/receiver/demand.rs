//! What a receiver's subscriptions lack, as the readers of its cursors.

use std::{collections::BTreeSet, ops::Range};

use rankcast_wire::{Seq, Time};

use super::{horizon::Horizon, subscription::Subscription, subscriptions::Subscriptions};
use crate::{
    heads::HEARTBEAT,
    message::{Class, MAX_HOLES},
    repair::{Fetcher, Known, Reader, Want, overlap, own_life},
    routes::{CATCH_UP, Routes},
    store::Store,
};

/// Beside anyone else, replays get one of so many parts. New ones may keep coming, so no fair share of theirs would ever end.
const REPLAY_PARTS: f64 = 8.0;
/// A backlog that is at risk gets so many times its share, as the others' batches can wait.
const AT_RISK_WEIGHT: f64 = 8.0;

pub(super) struct Demand<'a> {
    pub known: &'a Known,
    /// The feed brings nothing more below this number, or nothing at all.
    pub lost: Seq,
    pub is_unfed: bool,
    pub horizon: &'a Horizon,
    pub fetcher: &'a Fetcher,
    pub routes: &'a Routes,
}

impl Demand<'_> {
    /// Wants what is missing, as far ahead of each subscription as its share of the store goes. One whose client keeps up
    /// gets enough to outrun the stream, however small that share is.
    pub fn readers(&self, subscriptions: &mut Subscriptions, now: Time) -> Vec<Reader> {
        let (routes, Some(front)) =
            (self.routes, subscriptions.front().map(|it| (it.owner, it.position.next)))
        else {
            return Vec::new();
        };
        let first = subscriptions.begun.iter().map(|it| it.position.next).min().unwrap_or(self.lost);
        if !self.is_unfed && subscriptions.store.gaps(first..self.lost).next().is_none() {
            subscriptions.begun.iter_mut().for_each(|it| it.prefetch.to = self.lost.max(it.position.next));
            return Vec::new();
        }
        let (shares, outruns) = (subscriptions.shares(routes), routes.batches_in(routes.two_round_trips()));
        let mut readers = Vec::new();
        for it in &mut subscriptions.begun {
            let position = it.position.next;
            let reach = shares[&position].max(it.prefetch.passes().min(outruns)).max(1);
            // The foremost one cannot wait to show its pace, as the stream runs on ahead of it.
            let reach = if position == front.1 { reach } else { reach.min(it.prefetch.appetite() + outruns) };
            let reach = routes.busy_reach().map_or(reach, |most| reach.min(most));
            let wants = self.wants(it, position == front.1, reach, &subscriptions.store, now);
            readers.extend(
                (!wants.is_empty()).then_some((&*it, Reader { owner: it.owner, weight: 1.0, wants })),
            );
        }
        weigh(&mut readers);
        readers.into_iter().map(|(_, reader)| reader).collect()
    }

    fn wants(
        &self,
        it: &mut Subscription,
        is_front: bool,
        reach: u64,
        store: &Store,
        now: Time,
    ) -> Vec<Want> {
        let (horizon, routes, position) = (self.horizon, self.routes, it.position.next);
        let (start, due) = (position.max(it.floor.seq), horizon.first(true));
        let lately_expired = if it.timely { due..due } else { self.known.gone..self.known.held.start };
        // What is on its way is worth waiting for even after its expiry. Once anything else is too late, it goes on from what is not.
        let mut asked = self.fetcher.asked(start..lately_expired.end);
        if !it.timely {
            asked.extend(self.fetcher.told(start..lately_expired.end));
        }
        if store
            .gaps(start.max(it.prefetch.from)..lately_expired.start)
            .any(|gap| asked.gaps(&gap).next().is_some())
        {
            it.prefetch.from = lately_expired.end;
        }
        // What it has yet to read counts even once expired, or a slow reader would fetch at the pace of expiry.
        let held = store.first_from(start).unwrap_or(Seq::MAX);
        let end = position.max(held.min(lately_expired.end)).saturating_add(reach);
        let (from, lost) = (start.max(it.prefetch.from), end.min(self.lost));
        it.prefetch.to = lost.max(from);
        let is_current = is_front && horizon.lag(position) <= routes.near_the_head();
        let waits = it.credit > 0 && store.get(position).is_none();
        let class = if is_current {
            Class::Current
        } else {
            it.prefetch.backlog(position, (it.timely, is_front), waits, horizon, routes, now)
        };
        let awaited = asked.iter().map(|run| overlap(run, &(start..from))).map(|run| (run, class));
        // It states its cursor again long before the head has gone so far.
        let beyond = routes.batches_in(HEARTBEAT + routes.two_round_trips()) + 4 * routes.flight();
        let ahead = (from.max(lost)..end.min(horizon.next + beyond), Class::Ahead);
        // One that has holes to wait for keeps its links busy with those, and needs them first.
        let keeps_up = horizon.lag(position) - horizon.lag(lost.max(position))
            <= routes.batches_in(routes.two_round_trips() + HEARTBEAT / 2) + routes.flight();
        let runs = awaited
            .chain([(from..lost, class)])
            .chain((is_current && self.is_unfed && keeps_up).then_some(ahead));
        let missing = |(run, class): (Range<Seq>, Class)| {
            store.gaps(run).flat_map(|gap| horizon.used(gap)).map(move |seqs| Want {
                seqs,
                class,
                until: own_life(now),
            })
        };
        runs.flat_map(missing).take(MAX_HOLES / 2).collect()
    }
}

/// The foremost backlog gets as much as all others together. Then the hindmost does, once so many positions fetch that equal
/// shares of the quota would let none gain on the stream. It catches up with the others one by one, and takes them along.
fn weigh(readers: &mut [(&Subscription, Reader)]) {
    readers.sort_by_key(|(it, _)| it.position.next);
    let front = readers.last().map(|(it, _)| it.owner);
    for (replays, parts) in [(false, REPLAY_PARTS - 1.0), (true, 1.0)] {
        let is_backlog = |reader: &Reader| reader.wants[0].class >= Class::Backlog;
        let mut group = Vec::from_iter(
            readers.iter_mut().filter(|(it, reader)| it.prefetch.replays == replays && is_backlog(reader)),
        );
        let (count, positions) =
            (group.len() as f64, BTreeSet::from_iter(group.iter().map(|(it, _)| it.position.next)));
        let mut sum = 0.0;
        for (place, (it, reader)) in group.iter_mut().enumerate() {
            reader.weight = match place {
                0 if positions.len() as u64 >= CATCH_UP => count - 1.0,
                _ if Some(it.owner) == front => f64::max(sum, 1.0),
                _ => 1.0,
            };
            sum += reader.weight;
        }
        for (_, reader) in group.iter_mut().filter(|(it, _)| it.prefetch.is_at_risk && !replays) {
            sum += (AT_RISK_WEIGHT - 1.0) * reader.weight;
            reader.weight *= AT_RISK_WEIGHT;
        }
        group.into_iter().for_each(|(_, reader)| reader.weight *= parts / sum);
    }
}
