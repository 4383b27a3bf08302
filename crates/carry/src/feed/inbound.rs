//! The child's end of its feeds.
//!
//! A second copy is work, so only one feed runs for long. A dormant one that brings a flight first becomes a detour. A usual
//! one that then brings flights late is muted. Once it is on time again it is woken, and the detour is dismissed.
//!
//! A parent's word changes only the state of its own link, and excuses it from nothing: tallies go on expecting the feed (F12).

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use rankcast_plan::Feed;
use rankcast_topology::LinkId;
use rankcast_wire::{
    BEAT, Outbox, Seq, Time, earliest,
    flow::{FeedEnd, Load},
};

use super::{Decline, Word, calls::Calls, outbound::LEASE, word::LAPSE};
use crate::{format::Signal, route::Patience};

/// The flights that are remembered one by one. Any older one counts as had.
const MOST_HAD: usize = 1024;
/// A relay that is relieved of its children is soon on time, and late again if they all return. Each return costs
/// second copies, so a detour that keeps up is held for this long. See journal/handover.md.
const HOLD: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    /// A usual feed runs, and a dormant one sends notices.
    #[default]
    Planned,
    /// A dormant feed has been `told` to run.
    Detour { told: Time },
    /// A usual feed has been `told` to send only notices. Those have `reached` this far.
    Muted { told: Time, reached: Seq },
    /// Its parent `said` so then.
    Ended { why: FeedEnd, said: Time },
}

#[derive(Debug, Default)]
struct Parent {
    state: State,
    /// What it has been told, and when that is next renewed.
    declined: Option<(Decline, Time)>,
    /// When this node last took the feed again.
    resumed: Option<Time>,
    /// Until when its last notice or flight shows that it has the stream.
    offers_until: Time,
    calls: Calls,
}

#[derive(Debug, Default)]
pub struct Inbound {
    parents: BTreeMap<LinkId, Parent>,
    /// No flight that ends at or before this number is needed.
    floor: Seq,
    had: BTreeSet<Seq>,
    /// A flight that a detour has brought, and when the usual feeds should have too.
    timed: Option<(Seq, Time)>,
    /// The last flight that the usual feeds have missed, and how far they have come.
    missed: Seq,
    reached: Seq,
    /// No detour is given up before this time.
    held_until: Time,
    /// Whether the usual feeds have offered all of a flight, until the caller takes that.
    pub has_offered: bool,
}

impl Inbound {
    /// Tells a parent of any change, and again when a renewal is due.
    pub fn decline(&mut self, link: LinkId, why: Option<Decline>, out: &mut Outbox) {
        let (parent, now) = (self.parents.entry(link).or_default(), out.now);
        if parent.declined.map(|(told, _)| told) != why || parent.declined.is_some_and(|(_, due)| due <= now)
        {
            (parent.declined, parent.resumed) = (why.map(|why| (why, now + BEAT)), Some(now));
            Word::Declined(why).say(link, out);
        }
    }

    /// Whether it has declined any feed. It then calls for none.
    pub fn declines(&self) -> bool {
        self.parents.values().any(|parent| parent.declined.is_some())
    }

    /// Whether it takes a link's feed, and had done for so `long` by `then`.
    pub fn had_taken(&self, link: LinkId, long: Duration, then: Time) -> bool {
        self.parents
            .get(&link)
            .is_none_or(|it| it.declined.is_none() && it.resumed.is_none_or(|at| at + long <= then))
    }

    /// Takes a parent's word.
    pub fn hear(&mut self, link: LinkId, ended: Option<FeedEnd>, now: Time) {
        let parent = self.parents.entry(link).or_default();
        if let Some(why) = ended {
            parent.state = State::Ended { why, said: now };
            parent.calls.wanted.clear();
        } else if parent.is_ended() {
            parent.state = State::Planned;
        }
    }

    /// Why the feed of a link has ended, if its parent has said that it has.
    pub fn ended(&self, link: LinkId) -> Option<FeedEnd> {
        if let State::Ended { why, .. } = self.parents.get(&link)?.state { Some(why) } else { None }
    }

    /// A link has brought a flight or a notice. That ends an old word too, as the one to resume may have been lost.
    pub fn heard(&mut self, link: LinkId, now: Time) {
        let parent = self.parents.entry(link).or_default();
        parent.offers_until = now + LEASE;
        if matches!(parent.state, State::Ended { said, .. } if now >= said + LAPSE)
            && parent.declined.is_none()
        {
            parent.state = State::Planned;
        }
    }

    /// A link has gone down. What was said in one session does not hold in the next.
    pub fn forget(&mut self, link: LinkId) {
        self.parents.entry(link).and_modify(|it| *it = Parent { resumed: it.resumed, ..Parent::default() });
    }

    /// Whether flights can be expected of a feed over a link. If parents do not speak, one that is declined has ended.
    pub fn supplies(&self, (link, feed): (LinkId, &Feed), parents_speak: bool, now: Time) -> bool {
        let Some(parent) = self.parents.get(&link) else { return !feed.is_dormant() };
        let runs = if feed.is_dormant() {
            now < parent.offers_until
        } else {
            parents_speak || parent.declined.is_none()
        };
        runs && !parent.is_ended()
    }

    /// Takes the notice of a dormant feed.
    pub fn notice(&mut self, link: LinkId, mut flights: Vec<(Seq, u8)>, patience: Patience, out: &Outbox) {
        flights.retain(|&(end, _)| !self.has(end));
        let parent = self.parents.entry(link).or_default();
        // While this node is late itself, so is every way to it.
        if out.load < Load::Late || patience.first.is_zero() || parent.state != State::Planned {
            parent.calls.notice(flights, patience, out.now);
        }
    }

    /// Takes the notice of a usual feed. If that is muted, returns the numbers that it would have brought in vain.
    pub fn muted_notice(
        &mut self,
        link: LinkId,
        flights: Vec<(Seq, u8)>,
        grace: Duration,
        out: &mut Outbox,
    ) -> Option<Range<Seq>> {
        let last = flights.iter().map(|&(end, _)| end).max()?;
        // Such a notice leaves at once, whatever age it gives.
        let flights = flights.into_iter().map(|(end, _)| (end, 0)).collect();
        self.notice(link, flights, Patience { first: grace, again: grace }, out);
        // A relay cannot make up for parcels with notices that nobody has asked for.
        let State::Muted { reached, .. } = self.state(link, out.now) else { return None };
        let end = self.had.range(..=last).next_back().copied().unwrap_or(last.min(self.floor));
        self.race(link, 0..last.min(end + MOST_HAD as u64), end, true, out);
        (reached < end).then_some(reached..end)
    }

    /// A dormant feed has begun to bring the flight that ends there, of which the usual ones may have offered all.
    pub fn fed_by_dormant(&mut self, link: LinkId, end: Seq, is_covered: bool, out: &mut Outbox) {
        let (has, declines, now) = (self.has(end), self.declines(), out.now);
        let is_detour = matches!(self.state(link, now), State::Detour { .. });
        // A second copy of what no usual feed has offered has lost to another detour.
        let has_lost = has && (!is_detour || !is_covered && self.detours(now).count() > 1);
        let parent = self.parents.entry(link).or_default();
        let was_called = parent.calls.has_called(end);
        if has_lost || declines {
            parent.tell(link, State::Planned, out);
        } else if !has && !is_covered && (was_called || is_detour) {
            parent.tell(link, State::Detour { told: now }, out);
            let due = now + parent.calls.patience.first.max(Feed::GRACE);
            self.missed = self.missed.max(if was_called { end } else { 0 });
            self.time_out(now);
            self.timed.get_or_insert((end, due));
        }
    }

    /// The same for a usual feed, and a flight of these batches.
    pub fn fed_as_usual(&mut self, link: LinkId, seqs: Range<Seq>, is_covered: bool, out: &mut Outbox) {
        self.has_offered |= is_covered;
        let spared = if self.has(seqs.end) { seqs.end } else { 0 };
        self.race(link, seqs, spared, is_covered, out);
    }

    /// Decides whether a usual feed is to run, which has only now come to these batches. Up to `spared` it came in vain.
    fn race(&mut self, link: LinkId, seqs: Range<Seq>, spared: Seq, is_covered: bool, out: &mut Outbox) {
        let now = out.now;
        self.time_out(now);
        self.timed.take_if(|&mut (end, _)| is_covered && end <= seqs.end);
        // A feed that leaves flights out is not relied on for a while, or each of them would cost a wait.
        if seqs.start > self.reached {
            self.held_until = self.held_until.max(now + 10 * Feed::GRACE);
        }
        self.reached = self.reached.max(seqs.end);
        let (is_late, is_held) = (self.missed >= seqs.end && self.has(seqs.end), now < self.held_until);
        let (has_detour, state) = (self.detours(now).next().is_some(), self.state(link, now));
        let parent = self.parents.entry(link).or_default();
        match state {
            State::Muted { reached, .. } if has_detour && (is_late || is_held) => {
                parent.tell(link, State::Muted { told: now, reached: reached.max(spared) }, out);
            }
            State::Muted { .. } => parent.tell(link, State::Planned, out),
            State::Planned if has_detour && is_late => {
                parent.tell(link, State::Muted { told: now, reached: seqs.end }, out);
                self.held_until = now + HOLD;
            }
            State::Planned if is_covered && !is_held => {
                let detours =
                    self.parents.iter_mut().filter(|(_, it)| matches!(it.state(now), State::Detour { .. }));
                detours.for_each(|(&link, detour)| detour.tell(link, State::Planned, out));
            }
            State::Planned | State::Detour { .. } | State::Ended { .. } => {}
        }
    }

    fn time_out(&mut self, now: Time) {
        self.missed =
            self.missed.max(self.timed.take_if(|&mut (_, due)| due <= now).map_or(0, |(end, _)| end));
    }

    fn state(&self, link: LinkId, now: Time) -> State {
        self.parents.get(&link).map_or(State::Planned, |parent| parent.state(now))
    }

    fn detours(&self, now: Time) -> impl Iterator<Item = &Parent> {
        self.parents.values().filter(move |parent| matches!(parent.state(now), State::Detour { .. }))
    }

    /// Notes that this node has all that it needs of the flight that ends there.
    pub fn have(&mut self, end: Seq) {
        self.parents.values_mut().for_each(|parent| _ = parent.calls.wanted.remove(&end));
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
            self.parents.values_mut().for_each(|parent| parent.calls.wanted.retain(|&end, _| end > next));
        }
    }

    /// Makes the calls and renewals that are due. A call ends a muting at both ends.
    pub fn tick(&mut self, out: &mut Outbox) {
        for (&link, parent) in &mut self.parents {
            parent.state = parent.state(out.now);
            if parent.calls.tick(link, out) && matches!(parent.state, State::Muted { .. }) {
                (parent.state, self.held_until) = (State::Planned, out.now);
            }
            if let Some((why, due)) = parent.declined.as_mut().filter(|(_, due)| *due <= out.now) {
                *due = out.now + BEAT;
                Word::Declined(Some(*why)).say(link, out);
            }
        }
    }

    /// Panics if an invariant is broken.
    pub fn check(&self) {
        assert!(self.had.len() <= MOST_HAD && self.had.first().is_none_or(|&end| end > self.floor));
        let mut wanted = self.parents.values().flat_map(|parent| parent.calls.wanted.keys());
        assert!(wanted.all(|end| !self.had.contains(end)), "it would call for a flight that it has");
    }

    pub fn deadline(&self) -> Option<Time> {
        let due = |parent: &Parent| [parent.calls.deadline(), parent.declined.map(|(_, due)| due)];
        earliest(self.parents.values().flat_map(due))
    }
}

impl Parent {
    /// Its state, unless the far end has forgotten that by now.
    fn state(&self, now: Time) -> State {
        match self.state {
            State::Detour { told } | State::Muted { told, .. } if now >= told + LEASE => State::Planned,
            state => state,
        }
    }

    fn is_ended(&self) -> bool {
        matches!(self.state, State::Ended { .. })
    }

    /// Moves both ends to a state. A signal is repeated five times in a [`LEASE`], so that it outlasts a few losses.
    fn tell(&mut self, link: LinkId, next: State, out: &mut Outbox) {
        let is_fresh = |told: Time| out.now.since(told) < LEASE / 5;
        let (next, signal) = match (self.state(out.now), next) {
            (State::Ended { .. }, _) => return,
            (State::Detour { told }, State::Detour { .. }) if is_fresh(told) => return,
            (State::Muted { told, .. }, State::Muted { reached, .. }) if is_fresh(told) => {
                (State::Muted { told, reached }, None)
            }
            (_, State::Muted { .. }) => (next, Some(Signal::Mute)),
            (_, State::Detour { .. }) | (State::Muted { .. }, _) => (next, Some(Signal::Wake)),
            _ => (next, Some(Signal::DISMISSAL)),
        };
        self.state = next;
        signal.inspect(|signal| out.frames(link, signal.frames()));
    }
}
