//! Admits neighbours' requests, each link at its own rate, so that none can swamp the node.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rankcast_topology::LinkId;
use rankcast_wire::{Budget, Outbox, Time, earliest};

use super::{ASK_LIFE, Key, MAX_WINDOW, refuse};
use crate::{message::Ask, routes::Routes};

/// The requests that one link may have waiting: more than an honest neighbour sends, with its reminders.
const QUEUE: usize = 4 * MAX_WINDOW;
/// The requests that a quiet link may make at once.
const BURST: u64 = 64;
/// A link that is over its rate is served in steps of this long, which keeps flights together.
const STEP: Duration = Duration::from_millis(1);

/// A neighbour's request.
#[derive(Clone, Copy)]
pub(crate) struct Asked<K> {
    pub link: LinkId,
    pub key: K,
    /// When an answer ceases to be of use.
    pub until: Time,
    /// See [`Ask::reminder`].
    pub reminder: bool,
}

/// The requests that wait for their link's turn.
pub(crate) struct Desk<K> {
    lines: BTreeMap<LinkId, Line<K>>,
    due: Option<Time>,
}

struct Line<K> {
    queue: VecDeque<Asked<K>>,
    budget: Budget,
    /// The rate that `budget` was made for.
    quota: u64,
    form: Form,
}

/// How answers are to come.
#[derive(Clone, Copy, Default)]
pub(crate) struct Form {
    pub coded: bool,
    pub framed: bool,
}

impl<K: Key> Desk<K> {
    pub fn new() -> Self {
        Self { lines: BTreeMap::new(), due: None }
    }

    /// Queues a neighbour's requests, and refuses those that do not fit.
    pub fn take(&mut self, link: LinkId, ask: Ask<K>, routes: &Routes, out: &mut Outbox) {
        let Some(peer) = routes.peer(link) else { return };
        let quota = K::quota(peer.role, routes.rate());
        let budget = Budget::new(quota as f64, BURST);
        let line = self.lines.entry(link).or_insert(Line {
            queue: VecDeque::new(),
            budget,
            quota,
            form: Form::default(),
        });
        if line.quota != quota {
            (line.budget, line.quota) = (budget, quota);
        }
        line.form = Form { coded: ask.coded, framed: ask.framed };
        let (fit, over) = ask.keys.split_at(ask.keys.len().min(QUEUE - line.queue.len()));
        let life = |ms: u16| Duration::from_millis(ms.into()).min(ASK_LIFE);
        line.queue.extend(fit.iter().map(|&(key, ms)| Asked {
            link,
            key,
            until: out.now + life(ms),
            reminder: ask.reminder,
        }));
        self.due = earliest([self.due, Some(out.now + K::GATHER)]);
        refuse(over.iter().take(MAX_WINDOW).map(|&(key, _)| (link, key)), out);
    }

    /// The requests whose turn has come.
    pub fn admit(&mut self, now: Time) -> Vec<Asked<K>> {
        let mut admitted = Vec::new();
        if self.due.is_none_or(|due| now < due) {
            return admitted;
        }
        for Line { queue, budget, .. } in self.lines.values_mut() {
            while let Some(asked) =
                queue.pop_front_if(|asked| asked.reminder || now >= asked.until || budget.take(now, 1))
            {
                admitted.extend((now < asked.until).then_some(asked));
            }
        }
        let waiting = self.lines.values().filter(|line| !line.queue.is_empty());
        self.due = waiting.map(|line| line.budget.holds_at(1) + STEP).min();
        admitted
    }

    /// What the link's latest request asked for.
    pub fn form(&self, link: LinkId) -> Form {
        self.lines.get(&link).map(|line| line.form).unwrap_or_default()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.due
    }
}
