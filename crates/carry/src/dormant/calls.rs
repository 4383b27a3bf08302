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
    race::{Race, Timed},
};
use crate::{format::Signal, route::Patience};

/// The flights that one link may have waiting: those of a few notices.
const MOST_WANTED: usize = 4 * Signal::MOST_FLIGHTS;
/// The flights that are remembered one by one. Any older one counts as had.
const MOST_HAD: usize = 1024;
/// How often a flight is called for. After that it is left to repair.
pub const ROUNDS: u8 = 2;
/// A detour's parents are told of it this often, so that it outlasts a few losses.
const RENEWAL: Duration = LONGEST_STATE.checked_div(5).unwrap();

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
    /// The end of the last flight that it has brought or spoken of, and that this node has.
    reached: Seq,
}

#[derive(Debug, Default)]
struct Parent {
    /// For each flight: when to call, and how often that has been done.
    wanted: BTreeMap<Seq, (Time, u8)>,
    patience: Patience,
    /// Whether its last notice was of a muted feed. A call to that brings no second copy, so the breaker lets it pass.
    is_muted: bool,
}

impl Calls {
    pub fn notice(&mut self, link: LinkId, mut flights: Vec<(Seq, u8)>, patience: Patience, now: Time) {
        flights.retain(|&(end, _)| !self.has(end));
        let parent = self.parents.entry(link).or_default();
        (parent.patience, parent.is_muted) = (patience, false);
        for (end, age) in flights {
            if parent.wanted.len() < MOST_WANTED {
                let due = now + patience.first.saturating_sub(Duration::from_millis(age.into()));
                parent.wanted.entry(end).or_insert((due, 0));
            }
        }
    }

    /// A dormant feed has begun to bring the flight that ends there, of which the usual ones may have offered all.
    pub fn fed(&mut self, link: LinkId, end: Seq, is_covered: bool, out: &mut Outbox) {
        let (has, now) = (self.has(end), out.now);
        let parent = self.parents.entry(link).or_default();
        // A second copy of what no usual feed has offered has lost to another dormant one.
        let has_lost = has && (!is_covered || self.race.usual_suffice(now));
        if (has_lost || now < self.breaker.open_until()) && self.race.detour(now) != Some(link) {
            out.frames(link, Signal::DISMISSAL.frames());
        } else if !has && !is_covered {
            match parent.wanted.get(&end) {
                Some((_, 1..)) => self.race.miss(end, link),
                _ => self.race.time(Timed { end, link, due: now + parent.patience.first.max(Feed::GRACE) }),
            }
        }
    }

    /// The same for a usual feed, and a flight of these batches.
    pub fn fed_as_usual(&mut self, link: LinkId, seqs: Range<Seq>, is_covered: bool, out: &mut Outbox) {
        let end = seqs.end;
        self.race.reach(seqs, out.now);
        if is_covered
            && let Some(loser) = self.race.covered(end)
            && self.race.usual_suffice(out.now)
        {
            out.frames(loser, Signal::DISMISSAL.frames());
        }
        if self.has(end) {
            self.muted.entry(link).and_modify(|muted| muted.reached = muted.reached.max(end));
        }
        self.review(link, end, out);
    }

    /// Takes a muted feed's notice. A flight that this node still lacks after the `grace` is called for, which ends the
    /// muting. Returns the numbers that the feed would have brought in vain.
    pub fn muted_notice(
        &mut self,
        link: LinkId,
        flights: Vec<(Seq, u8)>,
        grace: Duration,
        out: &mut Outbox,
    ) -> Option<Range<Seq>> {
        let from = self.muted.get(&link)?.reached;
        let last = flights.iter().map(|&(end, _)| end).max()?;
        // Such a notice leaves at once, whatever age it gives.
        let flights = flights.into_iter().map(|(end, _)| (end, 0)).collect();
        self.notice(link, flights, Patience { first: grace, again: grace }, out.now);
        self.parents.entry(link).or_default().is_muted = true;
        // A relay cannot make up for parcels with notices that nobody has asked for.
        if out.now.since(self.muted[&link].told) >= 2 * LONGEST_STATE {
            return None;
        }
        let end = self.had.range(..=last).next_back().copied().unwrap_or(last.min(self.floor));
        self.race.reach(0..last.min(end + MOST_HAD as u64), out.now);
        self.review(link, last, out);
        self.muted.get_mut(&link)?.reached = from.max(end);
        (from < end).then_some(from..end)
    }

    /// Decides whether a usual feed that has only now come as far as `end` is to run.
    fn review(&mut self, link: LinkId, end: Seq, out: &mut Outbox) {
        let now = out.now;
        let told = self.muted.get(&link).map_or(Duration::MAX, |muted| now.since(muted.told));
        let detour = self.race.detour(now).filter(|_| told < LONGEST_STATE);
        let winner = self.race.winner(end).filter(|&winner| winner != link && self.has(end));
        match (detour, winner) {
            (Some(_), None) if !self.race.is_held(now) => self.hand_back(out),
            (Some(detour), _) if told >= RENEWAL => {
                self.hand_over([link, winner.unwrap_or(detour)], end, out)
            }
            (None, Some(winner)) if now >= self.breaker.open_until() => {
                self.hand_over([link, winner], end, out)
            }
            _ => {}
        }
    }

    fn hand_over(&mut self, [usual, dormant]: [LinkId; 2], reached: Seq, out: &mut Outbox) {
        self.race.hand_over(dormant, out.now);
        self.muted.entry(usual).or_insert(Muted { told: out.now, reached }).told = out.now;
        out.frames(usual, Signal::Mute.frames());
        out.frames(dormant, Signal::Wake.frames());
    }

    fn hand_back(&mut self, out: &mut Outbox) {
        self.race.hand_back();
        for (&link, muted) in &self.muted {
            if out.now.since(muted.told) < LONGEST_STATE {
                out.frames(link, Signal::Wake.frames());
            }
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
        let (open_until, mut calls_muted) = (self.breaker.open_until(), false);
        if out.now >= open_until
            && let Some(Timed { end, link, .. }) = self.race.take_missed(out.now)
        {
            out.frames(link, Signal::Call(vec![(end, 0)]).frames());
        }
        for (&link, parent) in &mut self.parents {
            if out.now < parent.barred_until(open_until) {
                continue;
            }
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
                calls_muted |= parent.is_muted;
                out.frames(link, Signal::Call(some.to_vec()).frames());
            }
        }
        if calls_muted && self.race.detour(out.now).is_some() {
            self.hand_back(out);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let open_until = self.breaker.open_until();
        let next_call = |parent: &Parent| {
            parent.wanted.values().map(|&(due, _)| due.max(parent.barred_until(open_until))).min()
        };
        self.parents
            .values()
            .filter_map(next_call)
            .chain(self.race.deadline().map(|due| due.max(open_until)))
            .min()
    }
}

impl Parent {
    fn barred_until(&self, open_until: Time) -> Time {
        if self.is_muted { Time(0) } else { open_until }
    }
}
