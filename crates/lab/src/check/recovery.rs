//! The third promise, as `docs/promises.md` states it: a batch may be lost, or late once faults have ended,
//! only where the links and processors had no room for it.

use super::{
    Judge, Rule,
    delivery::{Batch, Notice, Subscription},
    flow::Feed,
    moment::changes,
    room::{REACTION, Room},
    traffic::{Traffic, Volume},
};
use crate::records::{Effect, Micros, SECOND, micros, seconds};

/// A receiver that is connected at any time this soon after an acknowledgement is promised the batch. Keeping it past the
/// retention time adds as much.
const PROMISED: Micros = 30 * SECOND;

/// One acknowledged batch of any of a subscriber's streams.
struct Item {
    stream: usize,
    batch: Batch,
    /// Whether the live feed could bring it, and the receiver then keep it.
    fed: bool,
}

impl Item {
    /// The room that it took.
    fn bytes(&self, feed: Feed) -> f64 {
        let fetched = self.batch.delivered.is_some() && !(self.fed && feed == Feed::On);
        if fetched { Volume::of(self.batch.len).fetched() } else { 0.0 }
    }
}

pub fn judge(judge: &mut Judge, subscriptions: &[Subscription]) {
    let (zero, retention) = (judge.records.manifest.zero, micros(judge.scenario().retention.into()));
    let faults_end = changes(judge.records).fold(zero, Micros::max);
    let mut all: Vec<_> = subscriptions.iter().collect();
    all.sort_by_key(|each| (each.receiver, each.reader));
    let mut traffic = None;
    for own in all.chunk_by(|a, b| (a.receiver, a.reader) == (b.receiver, b.reader)) {
        let calm = own[0].pace.map_or(faults_end, |pace| faults_end.max(zero + micros(pace.until)));
        let timely =
            |batch: Batch| batch.delivered.is_some_and(|at| at <= calm.max(batch.acknowledged) + REACTION);
        if own.iter().all(|each| each.batches().all(timely)) {
            continue;
        }
        let traffic = traffic.get_or_insert_with(|| Traffic::new(zero, subscriptions));
        let rooms: Vec<_> = own.iter().map(|each| Room::new(judge, each, own, traffic)).collect();
        let life = own.iter().map(|each| judge.lives[each.stream]).min().unwrap_or(retention);
        let backlog = Backlog::new(judge, own, &rooms, life, PROMISED + life - retention);
        for (subscription, room) in own.iter().zip(&rooms) {
            backlog.judge_losses(judge, subscription, room);
            // The records of real processes do not say how much processor time each had.
            if judge.records.manifest.simulated {
                backlog.judge_lag(judge, subscription, room, calm);
            }
        }
    }
}

/// All that was acknowledged for one subscriber, in order of time. Its streams share its links.
struct Backlog {
    items: Vec<Item>,
    /// The least that any of those streams keeps a batch, and how soon the receiver must be connected to be owed it.
    life: Micros,
    promised: Micros,
}

impl Backlog {
    fn new(judge: &Judge, own: &[&Subscription], rooms: &[Room], life: Micros, promised: Micros) -> Self {
        let kill = Effect::Kill { node: own[0].receiver.into() };
        let kills: Vec<_> = judge.records.faults.iter().filter(|fault| fault.what == kill).collect();
        let mut items = Vec::new();
        for (subscription, room) in own.iter().zip(rooms) {
            for batch in subscription.batches() {
                let held = batch.acknowledged..batch.delivered.unwrap_or(batch.acknowledged + life);
                let fed = room.fed(&batch) && !kills.iter().any(|kill| held.contains(&kill.at));
                items.push(Item { stream: subscription.stream, batch, fed });
            }
        }
        items.sort_by_key(|item| item.batch.acknowledged);
        Self { items, life, promised }
    }

    /// For each batch, the least room that was left unused in any period that holds its life.
    fn unused(&self, room: &Room, feed: Feed) -> Vec<f64> {
        let times = || self.items.iter().map(|item| item.batch.acknowledged);
        let first = times().next().unwrap_or_default();
        let by_start = room.totals(first, feed, times().map(|at| room.ready(at).unwrap_or(Micros::MAX)));
        let by_end = room.totals(first, feed, times().map(|at| at + self.life));
        // Room less use, from the first batch on. A period's is that at its end less that at its start.
        let (mut used, mut at_start, mut at_end) = (0.0, Vec::new(), Vec::new());
        for (item, (start, end)) in self.items.iter().zip(by_start.iter().zip(&by_end)) {
            at_start.push((start - used).max(at_start.last().copied().unwrap_or(f64::MIN)));
            used += item.bytes(feed);
            at_end.push(end - used);
        }
        for index in (1..at_end.len()).rev() {
            at_end[index - 1] = at_end[index - 1].min(at_end[index]);
        }
        at_end.iter().zip(at_start).map(|(end, start)| end - start).collect()
    }

    fn judge_losses(&self, judge: &mut Judge, subscription: &Subscription, room: &Room) {
        let (who, end) = (subscription.label(judge), judge.records.end);
        let connected = &judge.timeline.connected[subscription.stream][subscription.receiver];
        let [on, off] = [Feed::On, Feed::Off].map(|feed| self.unused(room, feed));
        // A batch that awaits its notice holds up all that follow.
        let mut held_up = false;
        for (index, Item { stream, batch, fed }) in self.items.iter().enumerate() {
            if *stream != subscription.stream
                || batch.delivered.is_some()
                || batch.notice == Notice::Abandoned
            {
                continue;
            }
            let (acknowledged, expiry) = (batch.acknowledged, batch.acknowledged + self.life);
            let promised = connected.within(acknowledged, acknowledged + self.promised + 1) > 0;
            let asked_in_time = room.ready(batch.asked).is_some_and(|ready| ready < expiry);
            let fits = *fed || on[index].max(off[index]) >= Volume::of(batch.len).fetched();
            let could_be_told = connected.covers(end, end) || room.ready(expiry).is_some_and(|at| at < end);
            let request = batch.request;
            if promised && asked_in_time && fits && !held_up {
                judge.fail(Rule::Missing, || {
                    format!("{who}: never got request {request}, and there was room for it")
                });
            } else if batch.notice == Notice::None && could_be_told {
                judge.fail(Rule::Missing, || format!("{who}: never got request {request}, nor a notice"));
            } else {
                held_up |= batch.notice == Notice::None;
            }
        }
    }

    /// For each batch, when the lag that it is part of must be gone. That is after half as long again as
    /// the room needs, and nobody need gain more than a second in each second.
    fn deadlines(&self, room: &Room, feed: Feed, calm: Micros, rate: f64) -> Vec<Micros> {
        let most = if feed == Feed::On { rate } else { 2.0 * rate };
        let (mut deadlines, mut lag) = (Vec::new(), 0);
        let (mut began, mut ends) = (calm, calm);
        let deadline = |began, ends: Micros| ends.saturating_add((ends - began) / 2);
        for item in &self.items {
            let since = item.batch.acknowledged.max(calm);
            let ready = room.ready(since).unwrap_or(Micros::MAX);
            if ready > ends {
                deadlines.resize(lag, deadline(began, ends));
                (began, ends) = (since, ready);
            }
            // Whatever was undelivered when faults ended may still have to be fetched.
            let bytes = item.bytes(if item.batch.acknowledged < calm { Feed::Off } else { feed });
            if item.batch.delivered.is_some_and(|at| at > calm) && bytes > 0.0 {
                ends = room.carried(ends, bytes, feed, most).unwrap_or(Micros::MAX);
            }
            lag += 1;
        }
        deadlines.resize(lag, deadline(began, ends));
        deadlines
    }

    fn judge_lag(&self, judge: &mut Judge, subscription: &Subscription, room: &Room, calm: Micros) {
        let (who, zero) = (subscription.label(judge), judge.records.manifest.zero);
        let bytes: f64 = self.items.iter().map(|item| Volume::of(item.batch.len).fetched()).sum();
        let rate = bytes / judge.scenario().duration;
        let [on, off] = [Feed::On, Feed::Off].map(|feed| self.deadlines(room, feed, calm, rate));
        // Delivery is in order, so a batch is never due before an earlier one, or that one's notice.
        let (mut due, mut worst) = (calm, (0, 0, 0, 0));
        for (index, item) in
            self.items.iter().enumerate().filter(|(_, item)| item.stream == subscription.stream)
        {
            let Batch { request, acknowledged, delivered, .. } = item.batch;
            let Some(at) = delivered else {
                due = due.max(room.ready(calm.max(acknowledged + self.life)).unwrap_or(Micros::MAX));
                continue;
            };
            due = due.max(on[index].min(off[index]));
            worst = worst.max((at.saturating_sub(due), request, at, due));
        }
        if let (1.., request, at, due) = worst {
            let [at, due] = [at, due].map(|time| seconds(time - zero));
            judge.fail(Rule::Lagging, || {
                format!("{who}: got request {request} at {at:.1} s, and had room to catch up by {due:.1} s")
            });
        }
    }
}
