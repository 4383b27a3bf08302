//! Admits neighbours' requests, each link at its own rate, so that none can swamp the node.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use rankcast_topology::LinkId;
use rankcast_wire::{Budget, Counter, Outbox, Time, earliest};

use super::{ASK_LIFE, Key, MAX_KEYS, refuse};
use crate::{message::Ask, routes::Routes};

/// The requests that a quiet link may make at once: a few flights.
const BURST: u64 = 64;
/// How many times longer a node that lags gathers requests. A dozen such waits leave a tie three quarters of its spare second.
const MOST_GATHERS: u32 = 20;
/// A link that is over its rate is served in steps of this long, which keeps flights together.
const STEP: Duration = Duration::from_millis(1);

/// A neighbour's request.
#[derive(Clone, Copy)]
pub(crate) struct Asked<K> {
    pub link: LinkId,
    pub key: K,
    /// When an answer ceases to be of use.
    pub until: Time,
}

/// The requests that wait for their link's turn.
pub(crate) struct Quotas<K> {
    lines: BTreeMap<LinkId, Line<K>>,
    due: Option<Time>,
}

struct Line<K> {
    waiting: BTreeMap<K, Time>,
    /// The order in which they came, which is how the neighbour shares its window. By key, whoever asks for low ones would starve the rest.
    arrivals: VecDeque<K>,
    requests: Budget,
    renewals: Budget,
    /// The rate that `requests` was made for.
    quota: u64,
    form: Form,
}

impl<K: Key> Line<K> {
    fn first(&self) -> Option<(K, Time)> {
        let key = *self.arrivals.front()?;
        Some((key, self.waiting[&key]))
    }
}

/// How answers are to come.
#[derive(Clone, Copy, Default)]
pub(crate) struct Form {
    pub coded: bool,
    pub framed: bool,
}

impl<K: Key> Quotas<K> {
    pub fn new() -> Self {
        Self { lines: BTreeMap::new(), due: None }
    }

    /// Queues new requests, and refuses those that do not fit. Returns the renewals of those that it has admitted.
    pub fn take(
        &mut self,
        link: LinkId,
        ask: Ask<K>,
        framed: bool,
        routes: &Routes,
        out: &mut Outbox,
    ) -> Vec<Asked<K>> {
        let Some(peer) = routes.peer(link) else { return Vec::new() };
        let (quota, limit) = (K::quota(peer.role, routes), K::limit(routes));
        let requests = Budget::new(quota as f64, BURST);
        // All that may stand can be renewed twice a second, and all that is asked for can be cancelled.
        let renewals = Budget::new((2 * limit as u64 + quota) as f64, 2 * limit as u64);
        let new = Line {
            waiting: BTreeMap::new(),
            arrivals: VecDeque::new(),
            requests,
            renewals,
            quota,
            form: Form::default(),
        };
        let line = self.lines.entry(link).or_insert(new);
        if line.quota != quota {
            (line.requests, line.renewals, line.quota) = (requests, renewals, quota);
        }
        line.form = Form { coded: ask.coded, framed };
        if ask.keys.len() > MAX_KEYS || ask.reminder && !line.renewals.take(out.now, ask.keys.len() as u64) {
            out.count(Counter::Throttled, 1);
            return Vec::new();
        }
        // On a full machine requests that left together come apart, and each that goes on alone costs every hop a wake-up.
        let gather = out.lag.clamp(K::GATHER, MOST_GATHERS * K::GATHER);
        let (mut renewed, mut refused) = (Vec::new(), Vec::new());
        for (key, life) in ask.keys {
            let until = out.now + Duration::from_millis(life.into()).min(ASK_LIFE);
            if let Some(waiting) = line.waiting.get_mut(&key) {
                *waiting = until;
            } else if ask.reminder {
                renewed.push(Asked { link, key, until });
            } else if line.waiting.len() < limit {
                line.waiting.insert(key, until);
                line.arrivals.push_back(key);
                self.due = earliest([self.due, Some(out.now + gather)]);
            } else {
                refused.push((link, key));
            }
        }
        refuse(refused, out);
        renewed
    }

    /// The requests whose turn has come, each link's in the order that they came.
    pub fn admit(&mut self, now: Time) -> Vec<Asked<K>> {
        self.admit_within(usize::MAX, |_| 0, now)
    }

    /// The same, while fewer than `window` are `standing` in all. A link that has less than an equal share of that
    /// does not wait for the others.
    pub fn admit_within(
        &mut self,
        window: usize,
        standing: impl Fn(LinkId) -> usize,
        now: Time,
    ) -> Vec<Asked<K>> {
        let mut admitted = Vec::new();
        if self.due.is_none_or(|due| now < due) {
            return admitted;
        }
        let busy = self.lines.iter().filter(|&(&link, line)| !line.waiting.is_empty() || standing(link) > 0);
        let share = window.div_ceil(busy.count().max(1));
        let mut free = window.saturating_sub(self.lines.keys().map(|&link| standing(link)).sum());
        for (&link, line) in &mut self.lines {
            let mut own = share.saturating_sub(standing(link));
            while let Some((key, until)) = line.first()
                && (until <= now || own.max(free) > 0 && line.requests.take(now, 1))
            {
                line.waiting.remove(&key);
                line.arrivals.pop_front();
                if now < until {
                    admitted.push(Asked { link, key, until });
                    (own, free) = (own.saturating_sub(1), free.saturating_sub(1));
                }
            }
        }
        let waiting = self.lines.values().filter(|line| !line.waiting.is_empty());
        self.due = waiting.map(|line| line.requests.holds_at(1).max(now) + STEP).min();
        admitted
    }

    /// One answer is on its way for all of `keys`, so those that still wait need none. The link pays for the `unasked`
    /// ones too, or it could draw a whole bundle for the price of one batch.
    pub fn answered(&mut self, link: LinkId, keys: Range<K>, unasked: u64, now: Time) {
        if let Some(line) = self.lines.get_mut(&link).filter(|_| unasked > 0) {
            line.waiting.range_mut(keys).for_each(|(_, until)| *until = now);
            line.requests.charge(now, unasked);
        }
    }

    /// A link came up or went down, which ends its requests.
    pub fn link(&mut self, link: LinkId) {
        if let Some(line) = self.lines.get_mut(&link) {
            line.waiting.clear();
            line.arrivals.clear();
        }
    }

    /// What the link's latest request asked for.
    pub fn form(&self, link: LinkId) -> Form {
        self.lines.get(&link).map(|line| line.form).unwrap_or_default()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.due
    }
}
