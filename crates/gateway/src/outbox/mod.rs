//! The requests of a master's gateway that have no number in the log yet, without I/O.
//!
//! A request *waits* here, is *offered* to the source through the gateway's present publisher, and ends once it has a number or is
//! given up. What is offered cannot be taken back, so the way past a publisher that has failed, or whose queue is too long, is to
//! *abandon* it: all that it had waits again, in the same order, for a new one. A request may thus be in the log twice. That is
//! harmless, as a second prepare only gets a second ticket, and a ticket is spent once.
//!
//! Other publishers may leave the gateway far less than the stream's rate. Once a request has gone stale in a queue that moves,
//! the stream counts as *crowded*. The gateway then offers only what the source has lately shown room for.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

/// What every source reads ahead.
pub const MOST_OFFERED: usize = 256;
/// How long a stream counts as crowded after the last sign of that.
const CROWDED: Duration = Duration::from_secs(10);
const LATE: &str = "it could not be sent in time";
const NO_ROOM: &str = "other publishers leave no room for it in time";

/// In the order of their urgency: a command that has begun is finished before another begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Commit,
    Finish,
    Prepare,
}

type Key = (Kind, u64);

/// One copy of a request, at one publisher.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Offer {
    key: Key,
    publisher: u64,
    sent: Duration,
}

/// Why a request or a copy has no number.
#[derive(Clone, Debug, PartialEq)]
pub struct Failure {
    pub why: String,
    /// It may be in the log all the same, now or later. That is tracked only for commits, as nothing else operates.
    pub is_in_doubt: bool,
}

struct Entry<R> {
    request: R,
    /// It is not offered from this time on.
    until: Duration,
    /// The copies whose outcome is still to come.
    copies: u32,
    is_in_doubt: bool,
    /// It has been the first to fail at a publisher, and so may be the cause.
    has_failed: bool,
    /// Why it is offered no more. It stays until its copies have their outcomes.
    given_up: Option<String>,
}

/// `R` stands for a request. Times are on [`rankcast_client::clock::now`].
pub struct Outbox<R> {
    valid_for: Duration,
    /// The stream's declared batches a second, or 0 if that is unknown.
    pub rate: u32,
    entries: BTreeMap<Key, Entry<R>>,
    pushed: u64,
    waiting: BTreeSet<Key>,
    /// How many publishers have been abandoned, and what the present one has, oldest first.
    publisher: u64,
    offered: VecDeque<Offer>,
    /// When its offers have lately got their numbers, and the least time that any has taken to.
    numbered: VecDeque<Duration>,
    quickest: Option<Duration>,
    crowded_until: Duration,
    /// The requests that have ended, each with its first number.
    pub ended: Vec<(R, Result<u64, Failure>)>,
}

impl<R> Outbox<R> {
    pub fn new(valid_for: Duration) -> Self {
        let (rate, entries, pushed, waiting, publisher, offered, numbered, quickest, crowded_until, ended) =
            Default::default();
        Self {
            valid_for,
            rate,
            entries,
            pushed,
            waiting,
            publisher,
            offered,
            numbered,
            quickest,
            crowded_until,
            ended,
        }
    }

    /// Counts the publishers. When it changes, offers go through a new one.
    pub fn publisher(&self) -> u64 {
        self.publisher
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn is_crowded(&self, now: Duration) -> bool {
        now < self.crowded_until
    }

    /// Takes a request that is of use `until` then. Those of one kind reach the log in this order.
    pub fn push(&mut self, kind: Kind, request: R, until: Duration) {
        self.pushed += 1;
        let entry =
            Entry { request, until, copies: 0, is_in_doubt: false, has_failed: false, given_up: None };
        self.entries.insert((kind, self.pushed), entry);
        self.waiting.insert((kind, self.pushed));
    }

    /// The next request to offer, if there is room. One that meets an `obstacle` is given up.
    pub fn offer(&mut self, now: Duration, obstacle: impl Fn(&R) -> Option<String>) -> Option<(Offer, &R)> {
        let window = if self.is_crowded(now) { self.numbered_lately(now).max(1) } else { MOST_OFFERED };
        while self.offered.len() < window.min(MOST_OFFERED) {
            let key = self.waiting.pop_first()?;
            let Entry { request, until, .. } = &self.entries[&key];
            // Its commit has to get through the same queue.
            let is_hopeless =
                key.0 == Kind::Prepare && self.is_crowded(now) && *until < now + self.valid_for * 3 / 4;
            if let Some(why) = obstacle(request).or_else(|| (*until <= now).then(|| LATE.into())) {
                self.give_up(key, why);
            } else if is_hopeless {
                self.give_up(key, NO_ROOM.into());
                self.renew_crowding(now);
            } else {
                let offer = *self.offered.push_back_mut(Offer { key, publisher: self.publisher, sent: now });
                let entry = self.entries.get_mut(&key).expect("what waits has an entry");
                entry.copies += 1;
                return Some((offer, &entry.request));
            }
        }
        None
    }

    /// Takes an offer's outcome. Each publisher gives those in order, and ends with its first failure.
    pub fn settle(&mut self, offer: Offer, outcome: Result<u64, Failure>, now: Duration) {
        let is_present = offer.publisher == self.publisher;
        if is_present && outcome.is_ok() {
            assert_eq!(self.offered.pop_front(), Some(offer));
            self.quickest = self.quickest.into_iter().chain([now.saturating_sub(offer.sent)]).min();
            self.numbered.drain(..usize::from(self.numbered.len() == MOST_OFFERED));
            self.numbered.push_back(now);
        } else if is_present {
            self.abandon();
        }
        let Some(entry) = self.entries.get_mut(&offer.key) else { return };
        entry.copies -= 1;
        match outcome {
            Ok(seq) => self.end(offer.key, Ok(seq)),
            Err(Failure { why, is_in_doubt }) => {
                entry.is_in_doubt |= is_in_doubt;
                let fails_again = is_present && std::mem::replace(&mut entry.has_failed, true);
                if let Some(why) = entry.given_up.take().or(fails_again.then_some(why)) {
                    self.give_up(offer.key, why);
                }
            }
        }
    }

    /// No publisher can be opened.
    pub fn give_up_waiting(&mut self, why: &str) {
        while let Some(key) = self.waiting.pop_first() {
            self.give_up(key, why.into());
        }
    }

    /// Gives up the requests whose time is up. Call it often.
    pub fn expire(&mut self, now: Duration) {
        let is_due = |(_, entry): &(&Key, &Entry<R>)| entry.until <= now && entry.given_up.is_none();
        let due = Vec::from_iter(self.entries.iter().filter(is_due).map(|(&key, _)| key));
        due.iter().for_each(|&key| self.give_up(key, LATE.into()));
        if !due.is_empty() && self.queued_for() > self.valid_for / 4 {
            if !self.is_crowded(now) {
                self.abandon();
            }
            self.crowded_until = now + CROWDED;
        }
    }

    /// How long the oldest offer has waited while those before it got their numbers. So a stall does not count, nor a long line.
    fn queued_for(&self) -> Duration {
        let waited = self
            .offered
            .front()
            .zip(self.numbered.back())
            .map(|(oldest, last)| last.saturating_sub(oldest.sent));
        waited.unwrap_or_default().saturating_sub(self.quickest.unwrap_or_default())
    }

    /// The time that an offer may take on a crowded stream.
    fn lately(&self) -> Duration {
        self.quickest.unwrap_or_default() + self.valid_for / 10
    }

    fn numbered_lately(&self, now: Duration) -> usize {
        self.numbered.len() - self.numbered.partition_point(|&then| then + self.lately() < now)
    }

    /// A command has found no room. That is no sign of others if the gateway has the whole rate.
    fn renew_crowding(&mut self, now: Duration) {
        let whole = (f64::from(self.rate) * self.lately().as_secs_f64()).min(MOST_OFFERED as f64);
        if self.rate == 0 || (self.numbered_lately(now) as f64) < whole {
            self.crowded_until = now + CROWDED;
        }
    }

    fn abandon(&mut self) {
        self.publisher += 1;
        let is_wanted = |key: &Key| self.entries.get(key).is_some_and(|entry| entry.given_up.is_none());
        self.waiting.extend(self.offered.drain(..).map(|offer| offer.key).filter(is_wanted));
    }

    fn give_up(&mut self, key: Key, why: String) {
        let entry = self.entries.get_mut(&key).expect("it has not ended");
        if key.0 == Kind::Commit && entry.copies > 0 {
            entry.given_up = Some(why);
            self.waiting.remove(&key);
        } else {
            let is_in_doubt = key.0 == Kind::Commit && entry.is_in_doubt;
            self.end(key, Err(Failure { why, is_in_doubt }));
        }
    }

    fn end(&mut self, key: Key, outcome: Result<u64, Failure>) {
        self.waiting.remove(&key);
        self.ended.extend(self.entries.remove(&key).map(|entry| (entry.request, outcome)));
    }
}

#[cfg(test)]
mod tests;
