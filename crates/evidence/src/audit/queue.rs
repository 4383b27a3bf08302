//! Which job is audited next, and when.
//!
//! Jobs that look alike form a class, and classes take turns. So a known liar's thousands of errors a second
//! wait in one line, and an error of another rank or stream goes straight past them.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rankcast_topology::StreamId;
use rankcast_wire::{Budget, Time};

use super::{Arrival, Finding, Job};

/// The work earned each second: 1% of a core.
const WORK_PER_SECOND: f64 = 10_000.0;
/// The work earned for each unit of [`Job::weight`], so that a busier receiver audits more.
const WORK_PER_JOB: u64 = 8;
/// The most work that can be saved up.
const SAVED: u64 = 100_000;
/// The part of the savings that only errors not yet explained may use.
const RESERVE: u64 = 60_000;
/// The most jobs that wait: in one class, and in all.
const WAITING: (usize, usize) = (8, 48);
/// What they may hold in all: several times what as many of the usual jobs do.
const WAITING_BYTES: usize = 16 << 20;
/// How many audits in a row must find nothing new before a class is explained.
const PATIENCE: u8 = 2;
/// A class that was quiet this long is unexplained again.
const QUIET: Duration = Duration::from_secs(1);

pub(super) type Kind = (StreamId, Finding);

#[derive(Debug, Default)]
struct Class {
    jobs: VecDeque<Job>,
    patience: u8,
    last_job: Option<Time>,
    last_turn: u64,
}

impl Class {
    /// The savings that its audits must leave alone.
    fn floor(&self) -> u64 {
        if self.patience > 0 { 0 } else { RESERVE }
    }
}

#[derive(Debug)]
pub(super) struct Queue {
    pub budget: Budget,
    classes: BTreeMap<Kind, Class>,
    turn: u64,
    most_bytes: usize,
}

impl Queue {
    /// Its jobs hold no more than the `allowance`.
    pub fn new(allowance: usize) -> Self {
        Self {
            budget: Budget::new(WORK_PER_SECOND, SAVED),
            classes: BTreeMap::new(),
            turn: 0,
            most_bytes: WAITING_BYTES.min(allowance),
        }
    }

    /// Adds a job. Returns how many others had to go.
    pub fn push(&mut self, job: Job, now: Time) -> u64 {
        self.budget.credit(WORK_PER_JOB * Job::weight(&job.batch));
        let class = self.classes.entry((job.terms.header().stream, job.finding)).or_default();
        let fresh = class.last_job.replace(now).is_none_or(|last| now.since(last) >= QUIET);
        if fresh && job.finding != Finding::Clean {
            class.patience = PATIENCE;
        }
        class.jobs.push_back(job);
        let waiting: usize = self.classes.values().map(|class| class.jobs.len()).sum();
        let longest = self.classes.values_mut().max_by_key(|class| class.jobs.len());
        let full = longest.filter(|class| class.jobs.len() > WAITING.0 || waiting > WAITING.1);
        let mut skipped = full.and_then(|class| class.jobs.pop_front()).is_some().into();
        while self.drop_largest() {
            skipped += 1;
        }
        skipped
    }

    /// Drops a job if they hold too much, so that one uplink's large ones displace no others.
    fn drop_largest(&mut self) -> bool {
        let sizes = self.classes.iter().flat_map(|(&kind, class)| {
            class.jobs.iter().enumerate().map(move |(at, job)| (Arrival::bytes(&job.arrivals), kind, at))
        });
        let full = sizes.clone().map(|(bytes, ..)| bytes).sum::<usize>() > self.most_bytes;
        let largest = sizes.max().filter(|_| full);
        largest.and_then(|(_, kind, at)| self.classes.get_mut(&kind)?.jobs.remove(at)).is_some()
    }

    /// The next job that the budget allows, and whether its class is unexplained. It is its class's newest,
    /// for which relays still hold their packets.
    pub fn pop(&mut self, now: Time) -> Option<(Job, bool)> {
        let due = |class: &&mut Class| !class.jobs.is_empty() && self.budget.holds_at(class.floor()) <= now;
        let ready = self.classes.values_mut().filter(due);
        let class = ready.min_by_key(|class| (class.floor(), class.last_turn))?;
        self.turn += 1;
        class.last_turn = self.turn;
        Some((class.jobs.pop_back()?, class.patience > 0))
    }

    /// Notes whether an audit found anything that known liars do not explain.
    pub fn audited(&mut self, kind: Kind, news: bool) {
        if let Some(class) = self.classes.get_mut(&kind) {
            class.patience = if news { PATIENCE } else { class.patience.saturating_sub(1) };
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let waiting = self.classes.values().filter(|class| !class.jobs.is_empty());
        waiting.map(|class| self.budget.holds_at(class.floor())).min()
    }
}
