//! Asks for each wanted thing once, however many wait for it, on one link after another.
//!
//! A request that comes round a ring joins the entry that is already there, so it cannot multiply.
//! Requests stay open while further links are tried, so the search reaches any node that has the answer.
//! A link is blamed only in hindsight, when another has answered what it did not.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    ops::{Bound, RangeBounds},
    time::Duration,
};

use rankcast_topology::LinkId;
use rankcast_wire::{Budget, Outbox, Time};

use super::{
    ASK_LIFE, Asked, Key, MAX_WINDOW, by_link,
    record::Record,
    refuse,
    want::{LEAST_LIFE, Owner, Probe, Stand, Try, Want},
};
use crate::{
    message::Ask,
    routes::{Route, Routes},
};

/// A link that refused is asked again after this long, doubled for each earlier refusal.
const REFUSAL_PAUSE: Duration = Duration::from_millis(50);
const MAX_DOUBLINGS: u32 = 4;
/// How often a want with no link to ask looks for one, at first. Wants look together, to share a wake-up.
const PARKED: Duration = Duration::from_millis(100);
/// A link that keeps answering later requests gets this many times its patience.
const BUSY_PATIENCE: u32 = 4;
/// The requests a second, and at once, that go to a further link while an earlier one is only late. Without a
/// limit they would keep a slow mesh slow. One that wins suspends the late link for all.
const DETOURS: u64 = 2;
/// When a relay dies, several ways may lead through it, and a few batches must be able to try them all.
const DETOUR_BURST: u64 = 16;
/// In a stream of fewer batches a second, that many detours would carry much of it twice. There each counts as several.
const SPARSE_RATE: u64 = 8;
const SPARSE_DETOUR: u64 = 4;

/// What a node wants of its neighbours.
pub(crate) struct Fetcher<K> {
    wants: BTreeMap<K, Want>,
    /// For each owner, its wants that need a link asked.
    ready: BTreeMap<Owner, BTreeSet<K>>,
    /// The owner that was served last.
    turn: Owner,
    timers: BTreeSet<(Time, K)>,
    records: BTreeMap<LinkId, Record>,
    /// How many of each owner's wants each link is late with.
    debts: BTreeMap<(LinkId, Owner), usize>,
    detours: Budget,
}

enum Choice {
    Ask(Route),
    /// The best link's window is full.
    Queue,
    /// There is no link to ask for now.
    Park,
    /// Every link that might have had it has refused.
    Hopeless,
}

impl<K: Key> Fetcher<K> {
    pub fn new() -> Self {
        Self {
            wants: BTreeMap::new(),
            ready: BTreeMap::new(),
            turn: Owner::Node,
            timers: BTreeSet::new(),
            records: BTreeMap::new(),
            debts: BTreeMap::new(),
            detours: Budget::new(DETOURS as f64, if K::SHARED { DETOUR_BURST } else { DETOURS }),
        }
    }

    pub fn wants(&self, key: &K) -> bool {
        self.wants.contains_key(key)
    }

    pub fn is_idle(&self) -> bool {
        self.wants.is_empty()
    }

    /// `owner` waits for `key` until the given time.
    pub fn want(&mut self, key: K, owner: Owner, until: Time) {
        let mut want = self.take(key).unwrap_or_default();
        want.owners.retain(|&(other, _)| other != owner);
        want.owners.push((owner, until));
        self.put(key, want);
    }

    /// Takes on a neighbour's request. Returns false for a reminder of one that is not here.
    pub fn adopt(&mut self, Asked { link, key, until, reminder }: Asked<K>) -> bool {
        if !reminder {
            self.change(key, Want::doubt_detours);
        } else if !self.wants.get(&key).is_some_and(|want| want.askers().any(|asker| asker == link)) {
            return false;
        }
        self.want(key, Owner::Link(link), until);
        true
    }

    /// Nobody waits for `key` any longer.
    pub fn forget(&mut self, key: K) {
        self.take(key);
    }

    /// `owner` no longer waits for these keys.
    pub fn release(&mut self, owner: Owner, keys: impl RangeBounds<K>) {
        for key in self.wants.range(keys).map(|(&key, _)| key).collect::<Vec<_>>() {
            self.change(key, |want| want.owners.retain(|&(other, _)| other != owner));
        }
    }

    /// `link` brought a true answer. Returns the neighbours that wait for it.
    pub fn answered(&mut self, key: K, link: LinkId, routes: &[Route], now: Time) -> Vec<LinkId> {
        let Some(want) = self.take(key) else { return Vec::new() };
        if let Some(place) = want.tries.iter().position(|tried| tried.link == link) {
            for outrun in &want.tries[..place] {
                self.record(outrun.link).strike(now);
            }
            let record = self.record(link);
            if place > 0 {
                record.pardon(now);
            }
            if let Some(route) = routes.iter().find(|route| route.link == link) {
                record.sample::<K>(want.tries[place].sent, *route, now);
            }
        }
        want.askers().collect()
    }

    /// `link` says that the frames which answered `key` were lost.
    pub fn lost(&mut self, key: K, link: LinkId, routes: &[Route], now: Time) {
        let probed = |tried: &&Try| {
            tried.link == link && tried.stand != Stand::Refused && tried.probe.is_some_and(|probe| probe.sent)
        };
        let lost =
            self.wants.get(&key).and_then(|want| want.tries.iter().find(probed)).map(|tried| tried.sent);
        let Some((sent, route)) = lost.zip(routes.iter().find(|route| route.link == link)) else {
            return self.refused(key, link, now);
        };
        self.record(link).lost::<K>(sent, *route, now);
        // Where another link has been asked meanwhile, that one has its chance first.
        if self.wants[&key].tries.iter().any(|tried| tried.link != link && tried.stand != Stand::Refused) {
            self.refused(key, link, now);
        } else {
            self.change(key, |want| want.tries.retain(|tried| tried.link != link));
        }
    }

    /// `link` cannot get `key`.
    pub fn refused(&mut self, key: K, link: LinkId, now: Time) {
        self.record(link).lacks_until = now + K::LACKS_ALL;
        self.change(key, |want| {
            let open = |tried: &&mut Try| tried.link == link && tried.stand != Stand::Refused;
            if let Some(tried) = want.tries.iter_mut().find(open) {
                tried.stand = Stand::Refused;
                tried.until = now + REFUSAL_PAUSE * (1 << want.refusals.min(MAX_DOUBLINGS));
                want.refusals += 1;
            }
        });
    }

    /// `link`'s answer failed its check. From now on it is asked last, and for coded answers.
    pub fn lied(&mut self, key: K, link: LinkId, was_coded: bool, now: Time) {
        self.record(link).lied(now);
        self.refused(key, link, now);
        if !was_coded {
            // One more try at once. The count keeps a liar that never codes from setting the pace.
            self.change(key, |want| {
                let first = want.refusals == 1;
                want.tries.retain(|tried| !(first && tried.link == link));
            });
        }
    }

    /// A link came up or went down, so whatever was asked on it is lost.
    pub fn link(&mut self, link: LinkId) {
        for key in self.wants.keys().copied().collect::<Vec<_>>() {
            self.change(key, |want| {
                want.tries.retain(|tried| tried.link != link);
                want.owners.retain(|&(owner, _)| owner != Owner::Link(link));
            });
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.timers.first().map(|&(due, _)| due)
    }

    /// Handles timeouts, and sends the requests that the windows allow.
    pub fn pump(&mut self, routes: &Routes, out: &mut Outbox) {
        let now = out.now;
        if self.ready.is_empty() && self.deadline().is_none_or(|due| now < due) {
            return;
        }
        let toll = if K::SHARED && routes.rate() < SPARSE_RATE { SPARSE_DETOUR } else { 1 };
        let routes = routes.routes();
        let mut reminders = Vec::new();
        while let Some(&(_, key)) = self.timers.first().filter(|&&(due, _)| due <= now) {
            self.review(key, &routes, &mut reminders, now);
        }
        let (mut asks, mut lacks, mut queued) = (Vec::new(), Vec::new(), BTreeSet::new());
        let (mut owner, mut opened) = (self.turn, BTreeSet::new());
        while let Some((next, key)) = self.next_ready(owner, &queued) {
            owner = next;
            if self.wait_again(key, &routes, now) {
                continue;
            }
            match self.choose(&self.wants[&key], owner, &routes, &opened, now) {
                Choice::Ask(_) if !self.afford(key, toll, now) => self.park(key, now),
                Choice::Ask(route) => {
                    self.turn = owner;
                    opened.insert(route.link);
                    asks.push((route.link, (key, self.ask(key, route, &routes, now))));
                }
                Choice::Queue => drop(queued.insert(owner)),
                Choice::Park => self.park(key, now),
                Choice::Hopeless => {
                    lacks.extend(self.wants[&key].askers().map(|link| (link, key)));
                    self.forget(key);
                }
            }
        }
        for (requests, reminder) in [(reminders, true), (asks, false)] {
            for (link, keys) in by_link(requests) {
                let record = *self.record(link);
                let framed = routes.iter().any(|route| route.link == link && record.framed::<K>(*route, now));
                let coded = record.coded(now);
                keys.chunks(MAX_WINDOW)
                    .for_each(|keys| K::ask(link, Ask { keys: keys.to_vec(), reminder, coded, framed }, out));
            }
        }
        refuse(lacks, out);
    }

    /// The lowest key of the next owner after `last` that is not `queued`.
    fn next_ready(&self, last: Owner, queued: &BTreeSet<Owner>) -> Option<(Owner, K)> {
        let after = self.ready.range((Bound::Excluded(last), Bound::Unbounded));
        let (&owner, keys) =
            after.chain(self.ready.range(..=last)).find(|(owner, _)| !queued.contains(owner))?;
        Some((owner, *keys.first()?))
    }

    /// `opened` are the links on which something is being asked at this moment.
    fn choose(
        &self,
        want: &Want,
        owner: Owner,
        routes: &[Route],
        opened: &BTreeSet<LinkId>,
        now: Time,
    ) -> Choice {
        let record = |route: &Route| self.records.get(&route.link).copied().unwrap_or_default();
        let asker = |route: &Route| want.askers().any(|link| link == route.link);
        let lacks =
            |route: &Route| want.stand(route.link) == Some(Stand::Refused) || now < record(route).lacks_until;
        let debt = |route: &Route| self.debts.get(&(route.link, owner)).copied().unwrap_or_default();
        // Filling each slot as it came free would cut flights into single batches, each with the whole header.
        let has_room = |route: &Route| {
            let (waiting, window) =
                (record(route).waiting + debt(route), record(route).window::<K>(*route, now));
            if opened.contains(&route.link) { waiting < window } else { 4 * waiting <= 3 * window }
        };
        let spent = want.life(now) < LEAST_LIFE;
        if want.askers().next().is_some() && routes.iter().all(|route| asker(route) || lacks(route)) {
            return Choice::Hopeless;
        }
        let untried =
            routes.iter().filter(|route| !spent && want.stand(route.link).is_none() && !lacks(route));
        // A neighbour that waits for this node comes last, unless it has since shown that it has another way.
        let dependent = |route: &Route| asker(route) && !want.is_older_than(record(route).answered_up_to);
        let untried = untried.filter(|route| !(dependent(route) && want.is_doubted()));
        let order = |route: &&Route| {
            let filling = opened.contains(&route.link) && has_room(route);
            // A window that is full of late requests may never open.
            let clogged = debt(route) > 0 && record(route).waiting == 0 && !has_room(route);
            (dependent(route), clogged, record(route).preference::<K>(**route, filling, now))
        };
        match untried.min_by_key(order) {
            Some(route) if has_room(route) => Choice::Ask(*route),
            Some(_) => Choice::Queue,
            None => Choice::Park,
        }
    }

    /// Whether one more link may be asked.
    fn afford(&mut self, key: K, toll: u64, now: Time) -> bool {
        let suspended = |link| self.records.get(&link).is_some_and(|record| record.is_suspended(now));
        let given_up = |tried: &Try| match tried.stand {
            Stand::Refused => true,
            Stand::Doubted(_) => K::SHARED,
            _ => K::SHARED && suspended(tried.link),
        };
        self.wants[&key].tries.iter().all(given_up) || self.detours.take(now, toll)
    }

    /// Notes a request, and returns its life in milliseconds.
    fn ask(&mut self, key: K, route: Route, routes: &[Route], now: Time) -> u16 {
        let life = self.wants[&key].life(now);
        let due = now + self.patience(route.link, routes, now);
        // Two that wait for each other would both time out, so asking an asker holds no sound link back.
        let want = &self.wants[&key];
        let asker = |route: &Route| want.askers().any(|link| link == route.link);
        let sound = |other: &Route| {
            let suspended = self.records.get(&other.link).is_some_and(|record| record.is_suspended(now));
            !asker(other) && want.stand(other.link).is_none() && !suspended
        };
        let doubted = K::SHARED && asker(&route) && routes.iter().any(sound);
        let stand = if doubted { Stand::Doubted(due) } else { Stand::Waiting(due) };
        let probe = self.record(route.link).framed::<K>(route, now).then_some(Probe { due, sent: false });
        self.change(key, |want| {
            want.tries.push(Try {
                link: route.link,
                near: route.near,
                sent: now,
                until: now + life,
                stand,
                probe,
            })
        });
        life.as_millis() as u16
    }

    fn park(&mut self, key: K, now: Time) {
        if let Some(want) = self.take(key) {
            // The longer that a request has stood, the less a moment's delay adds.
            let standing = want.tries.iter().filter(|tried| tried.stand != Stand::Refused);
            let stood = standing.map(|tried| now.since(tried.sent)).min().unwrap_or_default();
            let look = (now + stood.min(ASK_LIFE) / 2).0 + 1;
            let due = want.next_change().min(Time(look.next_multiple_of(PARKED.as_micros() as u64)));
            self.file(key, want, due);
        }
    }

    /// Drops what has lapsed, renews what is still wanted, and marks what is overdue.
    fn review(&mut self, key: K, routes: &[Route], reminders: &mut Vec<(LinkId, (K, u16))>, now: Time) {
        let Some(mut want) = self.take(key) else { return };
        want.owners.retain(|&(_, until)| now < until);
        let life = want.life(now);
        for at in 0..want.tries.len() {
            if want.reminder(&want.tries[at]).is_none_or(|due| now < due) {
                continue;
            }
            let tried = &mut want.tries[at];
            let due = now + self.patience(tried.link, routes, now).max(now.since(tried.sent));
            tried.probe = tried.probe.map(|_| Probe { due, sent: true });
            if life >= LEAST_LIFE {
                tried.until = now + life;
                reminders.push((tried.link, (key, life.as_millis() as u16)));
            }
        }
        want.tries.retain(|tried| now < tried.until);
        for tried in &mut want.tries {
            if matches!(tried.stand, Stand::Doubted(expected) if expected <= now) {
                tried.stand = Stand::Overdue;
            } else if matches!(tried.stand, Stand::Waiting(expected) if expected <= now) {
                tried.stand = self.stand(tried, routes, now);
            }
        }
        self.put(key, want);
    }

    /// How long `link` may stay quiet. One that has been slow earns more time, but not much more than the
    /// quickest link that has answered lately, or a liar could teach a node to wait for it.
    fn patience(&self, link: LinkId, routes: &[Route], now: Time) -> Duration {
        let patience = |route: &Route| {
            let record = self.records.get(&route.link).copied().unwrap_or_default();
            let patience = record.patience::<K>(*route, now);
            if route.link == link {
                Some(patience)
            } else {
                record.measured(now).map(|_| BUSY_PATIENCE * patience)
            }
        };
        routes.iter().filter_map(patience).min().unwrap_or_default()
    }

    /// Whether a request is overdue, by what is known of its link now.
    fn stand(&self, tried: &Try, routes: &[Route], now: Time) -> Stand {
        let record = self.records.get(&tried.link).copied().unwrap_or_default();
        let patience = self.patience(tried.link, routes, now);
        let allowed = if record.is_suspended(now) { patience } else { BUSY_PATIENCE * patience };
        let passed_over = (tried.sent < record.answered_up_to).then(|| tried.sent + allowed);
        let expected = (record.answered + patience).min(passed_over.unwrap_or(Time::NEVER));
        if now < expected { Stand::Waiting(expected) } else { Stand::Overdue }
    }

    /// Waits again for a link that was late and has since turned out to be only slow. Returns whether it does.
    fn wait_again(&mut self, key: K, routes: &[Route], now: Time) -> bool {
        let late =
            self.wants[&key].tries.iter().enumerate().filter(|(_, tried)| tried.stand == Stand::Overdue);
        let mut stands = late.map(|(at, tried)| (at, self.stand(tried, routes, now)));
        let Some((at, stand)) = stands.find(|&(_, stand)| stand != Stand::Overdue) else { return false };
        self.change(key, |want| want.tries[at].stand = stand);
        true
    }

    /// How a link has answered.
    pub fn record(&mut self, link: LinkId) -> &mut Record {
        self.records.entry(link).or_default()
    }

    fn change(&mut self, key: K, change: impl FnOnce(&mut Want)) {
        if let Some(mut want) = self.take(key) {
            change(&mut want);
            self.put(key, want);
        }
    }

    /// Removes a want from every index. It is changed only between this and [`Self::put`].
    fn take(&mut self, key: K) -> Option<Want> {
        let want = self.wants.remove(&key)?;
        self.timers.remove(&(want.due, key));
        for tried in want.tries.iter().filter(|tried| tried.is_waiting()) {
            self.record(tried.link).waiting -= 1;
        }
        for debt in want.debts() {
            if let Entry::Occupied(mut count) = self.debts.entry(debt) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
        for (owner, _) in &want.owners {
            if self.ready.get_mut(owner).is_some_and(|keys| keys.remove(&key) && keys.is_empty()) {
                self.ready.remove(owner);
            }
        }
        Some(want)
    }

    fn put(&mut self, key: K, want: Want) {
        if want.owners.is_empty() {
            return;
        }
        if !want.is_waiting() {
            for &(owner, _) in &want.owners {
                self.ready.entry(owner).or_default().insert(key);
            }
        }
        let due = want.next_change();
        self.file(key, want, due);
    }

    fn file(&mut self, key: K, want: Want, due: Time) {
        for tried in want.tries.iter().filter(|tried| tried.is_waiting()) {
            self.record(tried.link).waiting += 1;
        }
        want.debts().for_each(|debt| *self.debts.entry(debt).or_default() += 1);
        if due != Time::NEVER {
            self.timers.insert((due, key));
        }
        self.wants.insert(key, Want { due, ..want });
    }
}
