//! Asks for each nonce once, however many wait for it, and cancels what nobody waits for.
//!
//! A request that comes round a ring joins the entry that is already there, so it cannot multiply. When a link is late, only
//! its oldest request is tried elsewhere, as a probe. The link is blamed in hindsight, if the probe wins.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use rankcast_topology::{LinkId, Role};
use rankcast_wire::{Budget, Carriage, Outbox, Time, Topic, earliest, encode};

use super::{
    Asked, MAX_KEYS, Owner, RENEWAL, SWEEP, Suspension, life_until, pause_after, probe_budget, quota::limit,
};
use crate::{
    Nonce,
    message::{Ask, HeadMessage},
    routes::{Route, Routes},
};

/// How much longer than its way explains an answer may take. A signer polls its keepers first, and a needless detour sends a
/// nonce across the mesh. But three relays in turn may each wait for one withholder, within the second that a tie has left.
const LEEWAY: Duration = Duration::from_millis(280);
/// A link's first suspension is longer than a tie's life, so that a quick tie is current whenever it gets another try.
const SUSPENSION: Duration = Duration::from_secs(4);
/// The round trip is the least of so many answers' times, so that a lost packet or a stall does not count.
const TIMED: usize = 4;

#[derive(Clone, Default)]
struct Want {
    /// Who waits, and until when.
    owners: BTreeMap<Owner, Time>,
    /// Oldest first. There is at most one for each link.
    tries: Vec<Try>,
    /// How often it has been refused, and by which link first. That one is to blame if another answers.
    refusals: u32,
    refuser: Option<LinkId>,
}

/// A request on one link.
#[derive(Clone, Copy)]
struct Try {
    link: LinkId,
    /// Whether the link led toward the log.
    near: bool,
    sent: Time,
    /// When it lapses. After a refusal, when the link may be asked again.
    until: Time,
    stand: Stand,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stand {
    /// An answer is expected.
    Open,
    /// An answer is still welcome, but another link is asked too.
    Doubted,
    Refused,
}

impl Want {
    fn in_flight(&self) -> impl Iterator<Item = &Try> {
        self.tries.iter().filter(|tried| tried.stand != Stand::Refused)
    }

    fn on(&mut self, link: LinkId) -> Option<&mut Try> {
        self.tries.iter_mut().find(|tried| tried.link == link && tried.stand != Stand::Refused)
    }

    fn life(&self, now: Time) -> Duration {
        life_until(self.owners.values().copied().max().unwrap_or_default(), now)
    }
}

#[derive(Default)]
struct Upstream {
    /// The requests whose answers are expected, oldest first.
    open: BTreeSet<(Time, Nonce)>,
    /// When it last answered, and when the latest request that it has answered was sent.
    answered: Option<(Time, Time)>,
    probed: Time,
    suspension: Suspension,
}

impl Upstream {
    fn wait(&self, now: Time) -> Duration {
        self.open.first().map_or(Duration::ZERO, |&(sent, _)| now.since(sent))
    }

    fn probe_at(&self, route: &Route) -> Option<Time> {
        let since = self.open.first()?.0.max(self.probed);
        // A nonce may meet a withholder at several nodes in turn, and has time for no more than three full waits.
        let spared = if self.suspension.has_failed(since) { LEEWAY * 9 / 10 } else { Duration::ZERO };
        Some(since + (patience(route) - spared))
    }
}

/// Nodes nearer to the log have less patience, so the one beside a fault acts first.
fn patience(route: &Route) -> Duration {
    LEEWAY + 3 * route.distance
}

/// The nonces that a node wants answered.
#[derive(Default)]
pub(crate) struct Fetcher {
    wants: BTreeMap<Nonce, Want>,
    /// How many each owner waits for.
    wanted: BTreeMap<Owner, usize>,
    probes: BTreeMap<Owner, Budget>,
    /// Those that need a link asked. One that has no link to ask leaves until the next sweep.
    ready: BTreeSet<Nonce>,
    upstreams: BTreeMap<LinkId, Upstream>,
    /// What the next pump sends, by link and by whether it is a reminder: nonces with their lives.
    unsent: BTreeMap<(LinkId, bool), Vec<(Nonce, u16)>>,
    /// How long the latest answers took, or were awaited in vain.
    took: VecDeque<Duration>,
    sweep_at: Time,
    probe_at: Option<Time>,
}

impl Fetcher {
    pub fn wants(&self, key: &Nonce) -> bool {
        self.wants.contains_key(key)
    }

    /// How many nonces `owner` waits for.
    pub fn wanted(&self, owner: Owner) -> usize {
        self.wanted.get(&owner).copied().unwrap_or(0)
    }

    /// The real round trip to whoever answers, if it has been timed.
    pub fn round_trip(&self) -> Option<Duration> {
        self.took.iter().min().copied()
    }

    fn time(&mut self, took: Duration) {
        self.took.truncate(TIMED - 1);
        self.took.push_front(took);
    }

    /// Changes a want, and keeps the indexes in step. If nobody waits for it then, its requests are cancelled.
    fn change(&mut self, key: Nonce, change: impl FnOnce(&mut Want)) {
        let mut want = self.wants.remove(&key).unwrap_or_default();
        want.owners.keys().for_each(|owner| *self.wanted.entry(*owner).or_default() -= 1);
        want.tries.iter().for_each(|tried| _ = self.upstream(tried.link).open.remove(&(tried.sent, key)));
        self.ready.remove(&key);
        change(&mut want);
        if want.owners.is_empty() {
            return want.in_flight().for_each(|tried| self.send(tried.link, true, key, Duration::ZERO));
        }
        want.owners.keys().for_each(|owner| *self.wanted.entry(*owner).or_default() += 1);
        let mut open = want.tries.iter().filter(|tried| tried.stand == Stand::Open).peekable();
        self.ready.extend(open.peek().is_none().then_some(key));
        open.for_each(|tried| _ = self.upstream(tried.link).open.insert((tried.sent, key)));
        self.wants.insert(key, want);
    }

    fn upstream(&mut self, link: LinkId) -> &mut Upstream {
        self.upstreams.entry(link).or_default()
    }

    fn send(&mut self, link: LinkId, reminder: bool, key: Nonce, life: Duration) {
        self.unsent.entry((link, reminder)).or_default().push((key, life.as_millis() as u16));
    }

    /// `owner` waits for `key` until the given time.
    pub fn want(&mut self, key: Nonce, owner: Owner, until: Time) {
        self.change(key, |want| _ = want.owners.insert(owner, until));
    }

    /// Takes on a neighbour's request, unless it has too many.
    pub fn adopt(&mut self, Asked { link, key, until }: Asked, routes: &Routes) -> bool {
        let fits = self.wanted(Owner::Link(link)) < limit(routes);
        // This node's own request may have come back, from the link that it went on or round a ring.
        let passes_on = routes.peer(link).is_some_and(|peer| peer.role != Role::Receiver);
        let circles =
            |tried: &&mut Try| tried.stand == Stand::Open && (tried.link == link || passes_on && !tried.near);
        if fits {
            self.change(key, |want| {
                want.owners.insert(Owner::Link(link), until);
                want.tries.iter_mut().filter(circles).for_each(|tried| tried.stand = Stand::Doubted);
            });
        }
        fits
    }

    /// Takes a neighbour's reminder, which renews or cancels its request. Returns false if it waits in vain.
    pub fn renew(&mut self, Asked { link, key, until }: Asked, now: Time) -> bool {
        let stands = self.wants.get(&key).is_some_and(|want| want.owners.contains_key(&Owner::Link(link)));
        if stands {
            self.want(key, Owner::Link(link), until);
            self.review(key, RENEWAL / 2, now);
        }
        stands || until <= now
    }

    /// Nobody waits for `key` any longer. Returns the neighbours that did.
    fn forget(&mut self, key: Nonce) -> Vec<LinkId> {
        let mut owners = BTreeMap::new();
        self.change(key, |want| owners = std::mem::take(&mut want.owners));
        owners.into_keys().filter_map(Owner::link).collect()
    }

    /// `link` brought a true answer. Returns the neighbours that wait for it.
    pub fn answered(&mut self, key: Nonce, link: LinkId, routes: &[Route], now: Time) -> Vec<LinkId> {
        let Want { tries, refuser, .. } = self.wants.get(&key).cloned().unwrap_or_default();
        self.change(key, |want| want.tries.retain(|tried| tried.link != link));
        let askers = self.forget(key);
        let Some(place) = tries.iter().position(|tried| tried.link == link) else { return askers };
        let (sent, earlier) = (tries[place].sent, &tries[..place]);
        self.time(now.since(sent));
        let failed = earlier.iter().filter(|tried| tried.stand != Stand::Doubted).map(|tried| tried.link);
        for failed in failed.chain(refuser).filter(|&failed| failed != link) {
            self.upstream(failed).suspension.begin(SUSPENSION, now);
            self.upstream(link).suspension.pardon(now);
        }
        // A link that works through its queue may keep it, unless the winner has nothing else to do. What it has passed
        // over is asked for again, if that has waited twice as long as the winner took.
        for route in routes
            .iter()
            .filter(|way| earlier.iter().any(|it| (it.link, it.stand) == (way.link, Stand::Open)))
        {
            let (is_idle, late) = (self.upstream(link).open.is_empty(), &self.upstreams[&route.link]);
            let passed = late.answered.filter(|&(at, _)| !is_idle && now < at + patience(route));
            let overdue = |&&(since, _): &&(Time, Nonce)| {
                now.since(since) >= patience(route).max(2 * now.since(sent))
                    && passed.is_none_or(|(_, up_to)| since < up_to)
            };
            for (_, key) in Vec::from_iter(late.open.iter().take_while(overdue).copied()) {
                self.change(key, |want| {
                    want.on(route.link).into_iter().for_each(|it| it.stand = Stand::Doubted)
                });
            }
        }
        let answered = &mut self.upstream(link).answered;
        *answered = Some((now, answered.map_or(sent, |(_, up_to)| up_to.max(sent))));
        askers
    }

    /// `link` cannot get an answer for `key`.
    pub fn refused(&mut self, key: Nonce, link: LinkId, now: Time) {
        self.change(key, |want| {
            let until = now + pause_after(want.refusals);
            if let Some(tried) = want.on(link) {
                (tried.stand, tried.until) = (Stand::Refused, until);
                want.refusals += 1;
                want.refuser.get_or_insert(link);
            }
        });
    }

    /// A link came up or went down, so whatever was asked on it is lost.
    pub fn link(&mut self, link: LinkId) {
        self.withdraw(link);
        self.change_all(|want| _ = want.owners.remove(&Owner::Link(link)));
    }

    /// Expects nothing more of a link, so that others are asked.
    fn withdraw(&mut self, link: LinkId) {
        self.change_all(|want| want.tries.retain(|tried| tried.link != link));
        self.unsent.retain(|&(on, _), _| on != link);
    }

    fn change_all(&mut self, change: impl Fn(&mut Want)) {
        Vec::from_iter(self.wants.keys().copied()).into_iter().for_each(|key| self.change(key, &change));
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([Some(self.sweep_at), self.probe_at]).filter(|_| !self.wants.is_empty())
    }

    /// Handles timeouts, and sends requests. Returns the neighbours' requests that cannot be met.
    pub fn pump(&mut self, routes: &Routes, out: &mut Outbox) -> Vec<(LinkId, Nonce)> {
        if self.wants.is_empty() && self.unsent.is_empty() {
            return Vec::new();
        }
        let (now, ways) = (out.now, routes.ways(out));
        if now >= self.sweep_at {
            self.sweep_at = now.next_beat(SWEEP, out.phase());
            // Only routes are probed, and a new topology can make a dead end of a link that stays up.
            let asked = self.wants.values().flat_map(Want::in_flight).map(|tried| tried.link);
            let dead_ends =
                BTreeSet::from_iter(asked.filter(|&link| ways.iter().all(|way| way.link != link)));
            dead_ends.into_iter().for_each(|link| self.withdraw(link));
            Vec::from_iter(self.wants.keys().copied())
                .into_iter()
                .for_each(|key| self.review(key, RENEWAL, now));
        }
        let mut lacks = Vec::new();
        while let Some(key) = self.ready.pop_first() {
            let (want, best) = (&self.wants[&key], self.candidates(key, &ways, now).first().copied());
            // A search for what nobody has would flood the mesh, so until a refusal is shown wrong it is a probe.
            let is_probe = want
                .tries
                .iter()
                .any(|it| it.stand == Stand::Refused && it.near && !self.is_suspended(it.link, now));
            // This node's own nonces wait for a link to come up, or to think again. A neighbour may have another way.
            if best.is_none()
                && want.in_flight().next().is_none()
                && want.owners.keys().any(|it| it.link().is_some())
            {
                lacks.extend(self.forget(key).into_iter().map(|link| (link, key)));
            }
            best.into_iter().for_each(|route| self.ask(key, route, is_probe, now));
        }
        ways.iter().for_each(|route| self.probe(route, &ways, now));
        self.probe_at = earliest(ways.iter().map(|route| self.upstreams.get(&route.link)?.probe_at(route)));
        // Reminders go first, as a nonce may have been cancelled and then wanted again.
        for ((link, reminder), keys) in std::mem::take(&mut self.unsent).into_iter().rev() {
            for keys in keys.chunks(MAX_KEYS) {
                let ask = HeadMessage::Ask(Ask { keys: keys.to_vec(), reminder, coded: false });
                out.send_by(Carriage::Soft, link, Topic::Head, encode(&ask));
            }
        }
        lacks
    }

    /// Drops what has lapsed, and renews the requests that would `gain` so much life.
    fn review(&mut self, key: Nonce, gain: Duration, now: Time) {
        let (mut lapsed, mut renewed) = (None, Vec::new());
        self.change(key, |want| {
            want.owners.retain(|_, until| now < *until);
            lapsed =
                want.in_flight().next().filter(|_| want.owners.is_empty()).map(|tried| now.since(tried.sent));
            want.tries.retain(|tried| tried.stand != Stand::Refused || now < tried.until);
            let life = want.life(now);
            for tried in
                want.tries.iter_mut().filter(|it| it.stand != Stand::Refused && now + life >= it.until + gain)
            {
                tried.until = now + life;
                renewed.push((tried.link, life));
            }
        });
        renewed.into_iter().for_each(|(link, life)| self.send(link, true, key, life));
        // On a way that takes longer than a request's life, this is all that shows of the round trip.
        lapsed.filter(|&waited| Some(waited) > self.round_trip()).into_iter().for_each(|it| self.time(it));
    }

    /// Tries a late link's oldest request on the best other link that has waited under half as long.
    fn probe(&mut self, late: &Route, routes: &[Route], now: Time) {
        if self.upstream(late.link).probe_at(late).is_none_or(|due| now < due) {
            return;
        }
        self.upstream(late.link).probed = now;
        let wait = self.upstreams[&late.link].wait(now);
        let is_quicker =
            |way: &Route| self.upstreams.get(&way.link).is_none_or(|other| 2 * other.wait(now) < wait);
        // The oldest may be one that nobody can answer, so each second of waiting admits one more.
        let mut oldest = self.upstreams[&late.link].open.iter().take(1 + wait.as_secs() as usize);
        let found = oldest.find_map(|&(_, key)| {
            Some((key, self.candidates(key, routes, now).into_iter().find(is_quicker)?))
        });
        found.into_iter().for_each(|(key, route)| self.ask(key, route, true, now));
    }

    /// The links that can be asked for a nonce, the best first. None has been, and somebody else waits.
    fn candidates(&self, key: Nonce, routes: &[Route], now: Time) -> Vec<Route> {
        let want = &self.wants[&key];
        let may_ask = |way: &&Route| {
            want.tries.iter().all(|tried| tried.link != way.link)
                && want.owners.keys().any(|it| it.link() != Some(way.link))
        };
        let mut candidates =
            Vec::from_iter(routes.iter().filter(|_| want.life(now) >= SWEEP).filter(may_ask).copied());
        let waits_here = |link| want.owners.contains_key(&Owner::Link(link));
        candidates.sort_by_key(|way| {
            (self.is_suspended(way.link, now), waits_here(way.link), !way.near, way.distance)
        });
        candidates
    }

    /// Asks a link, unless that is a probe which none of the owners can afford.
    fn ask(&mut self, key: Nonce, Route { link, near, .. }: Route, is_probe: bool, now: Time) {
        let (life, mut owners) = (self.wants[&key].life(now), self.wants[&key].owners.keys());
        if !is_probe
            || owners.any(|&owner| self.probes.entry(owner).or_insert_with(probe_budget).take(now, 1))
        {
            let tried = Try { link, near, sent: now, until: now + life, stand: Stand::Open };
            self.change(key, |want| want.tries.push(tried));
            self.send(link, false, key, life);
        }
    }

    fn is_suspended(&self, link: LinkId, now: Time) -> bool {
        self.upstreams.get(&link).is_some_and(|upstream| upstream.suspension.holds(now))
    }
}
