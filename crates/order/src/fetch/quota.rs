//! Admits neighbours' nonces, each link at its own rate, so that none can swamp the node.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rankcast_topology::{LinkId, Role};
use rankcast_wire::{Budget, Counter, Outbox, Time, earliest};

use super::{ASK_LIFE, MAX_KEYS, refuse};
use crate::{Nonce, message::Ask, routes::Routes};

/// The requests that a quiet link may make at once.
const BURST: u64 = 64;
/// How many times longer a node that lags gathers requests. A dozen such waits leave a tie three quarters of its spare second.
const MOST_GATHERS: u32 = 20;
/// How long a request waits for others to share its message. Neighbours time their nonces to come together, and each hop's
/// wait adds to every age.
const GATHER: Duration = Duration::from_millis(1);

/// The nonces a second that a neighbour may ask for. A relay's window grows with the mesh. It must pass in about 50 ms, since
/// honest nonces wait that long for each flood.
fn quota(neighbour: Role, routes: &Routes) -> u64 {
    if neighbour == Role::Receiver { 50 } else { 5000.max(20 * routes.mesh.nodes.len() as u64) }
}

/// The most that it may have standing: every receiver's quota for a request's life.
pub(super) fn limit(routes: &Routes) -> usize {
    MAX_KEYS + 4 * routes.mesh.nodes.len()
}

/// A neighbour's request.
#[derive(Clone, Copy)]
pub(crate) struct Asked {
    pub link: LinkId,
    pub key: Nonce,
    /// When an answer ceases to be of use.
    pub until: Time,
}

/// The requests that wait for their link's turn.
#[derive(Default)]
pub(crate) struct Quotas {
    lines: BTreeMap<LinkId, Line>,
    due: Option<Time>,
}

struct Line {
    waiting: BTreeMap<Nonce, Time>,
    /// The order in which they came. By key, whoever asks for low ones would starve the rest.
    arrivals: VecDeque<Nonce>,
    requests: Budget,
    renewals: Budget,
    /// The rate that `requests` was made for.
    quota: u64,
}

impl Line {
    fn first(&self) -> Option<(Nonce, Time)> {
        let key = *self.arrivals.front()?;
        Some((key, self.waiting[&key]))
    }
}

impl Quotas {
    /// Queues new requests, and refuses those that do not fit. Returns the renewals of those that it has admitted.
    pub fn take(&mut self, link: LinkId, ask: Ask<Nonce>, routes: &Routes, out: &mut Outbox) -> Vec<Asked> {
        let Some(peer) = routes.peer(link) else { return Vec::new() };
        let (quota, limit) = (quota(peer.role, routes), limit(routes));
        let requests = Budget::new(quota as f64, BURST);
        // All that may stand can be renewed twice a second, and all that is asked for can be cancelled.
        let renewals = Budget::new((2 * limit as u64 + quota) as f64, 2 * limit as u64);
        let new = Line { waiting: BTreeMap::new(), arrivals: VecDeque::new(), requests, renewals, quota };
        let line = self.lines.entry(link).or_insert(new);
        if line.quota != quota {
            (line.requests, line.renewals, line.quota) = (requests, renewals, quota);
        }
        if ask.keys.len() > MAX_KEYS || ask.reminder && !line.renewals.take(out.now, ask.keys.len() as u64) {
            out.count(Counter::Throttled, 1);
            return Vec::new();
        }
        // On a full machine requests that left together come apart, and each that goes on alone costs every hop a wake-up.
        let gather = out.lag.clamp(GATHER, MOST_GATHERS * GATHER);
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

    /// The requests whose turn has come, each link's in the order that they came, while fewer than `window` are `standing`
    /// in all. A link that has less than an equal share of that does not wait for the others.
    pub fn admit_within(
        &mut self,
        window: usize,
        standing: impl Fn(LinkId) -> usize,
        now: Time,
    ) -> Vec<Asked> {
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
        self.due = waiting.map(|line| line.requests.holds_at(1).max(now) + GATHER).min();
        admitted
    }

    /// A link came up or went down, which ends its requests.
    pub fn link(&mut self, link: LinkId) {
        if let Some(line) = self.lines.get_mut(&link) {
            line.waiting.clear();
            line.arrivals.clear();
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.due
    }
}
