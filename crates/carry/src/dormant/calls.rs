//! The child's side: the flights that dormant parents have and this node lacks, and when to call for them.
//!
//! Nothing vouches for a notice. So each link has its own list, and a false one only brings calls to that link.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use rankcast_plan::Feed;
use rankcast_topology::LinkId;
use rankcast_wire::{Counter, Outbox, Seq, Time};

use super::{
    breaker::Breaker,
    offers::LONGEST_STATE,
    race::{Race, Timed, USELESS},
};
use crate::{format::Signal, route::Patience};

/// The flights that one link may have waiting: those of a few notices.
const MOST_WANTED: usize = 4 * Signal::MOST_FLIGHTS;
/// The flights that are remembered one by one. Any older one counts as had.
const MOST_HAD: usize = 1024;
/// How often a flight is called for. After that it is left to repair.
pub const ROUNDS: u8 = 2;

#[derive(Debug, Default)]
pub struct Calls {
    /// No flight that ends at or before this number is needed.
    floor: Seq,
    had: BTreeSet<Seq>,
    parents: BTreeMap<LinkId, Parent>,
    pub breaker: Breaker,
    race: Race,
    muted: BTreeMap<LinkId, Muted>,
}

/// A usual feed that has been told to send only notices.
#[derive(Debug)]
struct Muted {
    told: Time,
    /// The end of the last flight that it has brought or spoken of.
    reached: Seq,
}

#[derive(Debug, Default)]
struct Parent {
    /// For each flight: when to call, and how often that has been done.
    wanted: BTreeMap<Seq, (Time, u8)>,
    patience: Patience,
    /// When it was last called.
    called: Time,
}

impl Calls {
    pub fn notice(&mut self, link: LinkId, mut flights: Vec<(Seq, u8)>, patience: Patience, now: Time) {
        flights.retain(|&(end, _)| !self.has(end));
        let parent = self.parents.entry(link).or_default();
        parent.patience = patience;
        for (end, age) in flights {
            if parent.wanted.len() < MOST_WANTED {
                let due = now + patience.first.saturating_sub(Duration::from_millis(age.into()));
                parent.wanted.entry(end).or_insert((due, 0));
            }
        }
    }

    /// A dormant feed has begun to bring the flight that ends there, of which the usual ones may have offered all. It is
    /// dismissed if this node has for a while done without it.
    pub fn fed(&mut self, link: LinkId, end: Seq, is_covered: bool, out: &mut Outbox) {
        let (has, now) = (self.has(end), out.now);
        let parent = self.parents.entry(link).or_default();
        if has && now.since(parent.called) >= USELESS || now < self.breaker.open_until() {
            out.frames(link, Signal::DISMISSAL.frames());
        } else if !has && !is_covered {
            match parent.wanted.get(&end) {
                Some((_, 1..)) => self.race.miss(end, now),
                _ => self.race.time(Timed { end, link, due: now + parent.patience.first.max(Feed::GRACE) }),
            }
        }
    }

    /// The same for a usual feed.
    pub fn fed_as_usual(&mut self, link: LinkId, end: Seq, is_covered: bool, out: &mut Outbox) {
        if is_covered {
            self.race.covered(end);
        }
        self.reached(link, end, out);
    }

    /// Takes a muted feed's notice. A flight that this node lacks is called for at once, which ends the muting. Returns the
    /// numbers that the feed would have brought in vain.
    pub fn muted_notice(
        &mut self,
        link: LinkId,
        flights: Vec<(Seq, u8)>,
        out: &mut Outbox,
    ) -> Option<Range<Seq>> {
        let from = self.muted.get(&link)?.reached;
        let spared = flights.iter().map(|&(end, _)| end).filter(|&end| end > from && self.has(end)).max();
        self.notice(link, flights, Patience { first: Duration::ZERO, again: Feed::GRACE }, out.now);
        let end = spared?;
        self.reached(link, end, out);
        // A relay cannot make up for parcels with notices that nobody has asked for.
        (out.now.since(self.muted[&link].told) < 2 * LONGEST_STATE).then_some(from..end)
    }

    /// Mutes a usual feed that has only now come as far as `end`, if it has long been behind.
    fn reached(&mut self, link: LinkId, end: Seq, out: &mut Outbox) {
        let is_useless =
            self.race.lags(end, out.now) && self.has(end) && out.now >= self.breaker.open_until();
        self.muted.entry(link).and_modify(|muted| muted.reached = muted.reached.max(end));
        if is_useless && self.muted.get(&link).is_none_or(|muted| out.now.since(muted.told) >= USELESS) {
            self.muted.entry(link).or_insert(Muted { told: out.now, reached: end }).told = out.now;
            out.frames(link, Signal::Mute.frames());
        }
    }

    /// Notes that this node has all that it needs of the flight that ends there.
    pub fn have(&mut self, end: Seq) {
        self.parents.values_mut().for_each(|parent| _ = parent.wanted.remove(&end));
        if end > self.floor && self.had.insert(end) && self.had.len() > MOST_HAD {
            self.floor = self.had.pop_first().unwrap_or(self.floor);
        }
    }

    pub fn has(&self, end: Seq) -> bool {
        end <= self.floor || self.had.contains(&end)
    }

    /// Notes that no batch below `next` is needed.
    pub fn advance(&mut self, next: Seq) {
        if next > self.floor {
            self.floor = next;
            while self.had.first().is_some_and(|&end| end <= next) {
                self.had.pop_first();
            }
            self.parents.values_mut().for_each(|parent| parent.wanted.retain(|&end, _| end > next));
        }
    }

    /// Makes the calls that are due.
    pub fn tick(&mut self, out: &mut Outbox) {
        if out.now < self.breaker.open_until() {
            return;
        }
        if let Some(Timed { end, link, .. }) = self.race.take_missed(out.now) {
            self.parents.entry(link).or_default().called = out.now;
            out.frames(link, Signal::Call(vec![(end, 0)]).frames());
        }
        for (&link, parent) in &mut self.parents {
            let mut call = Vec::new();
            parent.wanted.retain(|&end, (due, round)| {
                if *due <= out.now {
                    call.extend((*round < ROUNDS).then_some((end, *round)));
                    (*due, *round) = (out.now + parent.patience.again, *round + 1);
                }
                *round <= ROUNDS
            });
            let first = call.iter().filter(|(_, round)| *round == 0);
            out.count(Counter::DormantCalls, first.count() as u64);
            for some in call.chunks(Signal::MOST_FLIGHTS) {
                parent.called = out.now;
                out.frames(link, Signal::Call(some.to_vec()).frames());
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let wanted = self.parents.values().flat_map(|parent| parent.wanted.values());
        wanted
            .map(|&(due, _)| due)
            .chain(self.race.deadline())
            .min()
            .map(|due| due.max(self.breaker.open_until()))
    }
}
