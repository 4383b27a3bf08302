//! One link that a node fetches on: what has been asked of it, and how it has answered.

use std::{collections::VecDeque, ops::Range, time::Duration};

use rangemap::{RangeMap, RangeSet};
use rankcast_topology::LinkId;
use rankcast_wire::{MAX_FLIGHT_GENERATIONS, Seq, Time, earliest};

use super::statement::Statement;
use crate::{
    fetch::{ASK_LIFE, Owner, RENEWAL, Suspension, pause_after},
    message::MAX_HOLES,
    repair::want::{Meter, count, overlap},
    routes::{Route, Routes},
};

/// Room for a busy node, a disk read or a packet sent again, before another link is tried.
const LEEWAY: Duration = Duration::from_millis(30);
/// A link is a bottleneck if holes wait this long beyond its round trip. Its window holds half as much again.
const BACKLOG: Duration = Duration::from_millis(250);
/// The generations that any link may be asked for.
const LEAST_WINDOW: u64 = 4;
/// A link that gives so many answers while another gives none is the quicker, whatever waits for it.
const RUN: usize = 8;
/// A parent that cuts what it was asked into more runs than this is not followed in that.
const MAX_ASKS: usize = 8 * MAX_HOLES;

/// What has become of some numbers on one link.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Ask {
    /// When they were first asked for. A parent cannot make that later, or it could put the node off for ever.
    pub since: Time,
    /// Whose share of the window they take.
    pub payer: Owner,
    pub is_current: bool,
    pub refusals: u32,
    pub stand: Stand,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stand {
    /// An answer is expected.
    Open,
    /// An answer is still welcome, but another link is asked too.
    Doubted,
    /// It has sent its part, and sends the whole if it is asked again.
    Parted,
    /// It may be asked again from this time.
    Refused(Time),
}

impl Ask {
    pub fn is_standing(&self) -> bool {
        matches!(self.stand, Stand::Open | Stand::Doubted)
    }

    pub fn is_refused(&self, now: Time) -> bool {
        matches!(self.stand, Stand::Refused(until) if now < until)
    }
}

pub(super) struct Uplink {
    pub route: Route,
    /// Whether it is up, and leads to the log.
    pub is_way: bool,
    pub asks: RangeMap<Seq, Ask>,
    pub statement: Statement,
    pub suspension: Suspension,
    /// The batches that it has lately brought, and when its last [`RUN`] answers came.
    delivered: Meter,
    answers: VecDeque<Time>,
    /// For backlogs and for current readers: when the ask that it has last answered was made, and for which number.
    answered_up_to: [(Time, Seq); 2],
    /// How long its latest answer took, or more if it has lost a race since, and when that was.
    latency: (Duration, Time),
    /// When it was first and last asked since it answered or had a rest.
    unanswered: Option<(Time, Time)>,
    pub probed: Time,
    /// Until when it counts as answering what another link lets go of, and as holding parts.
    pub stands_in_until: Time,
    pub parts_until: Time,
}

impl Uplink {
    pub fn new(route: Route) -> Self {
        Self {
            route,
            is_way: true,
            asks: RangeMap::new(),
            statement: Statement::default(),
            suspension: Suspension::default(),
            delivered: Meter::default(),
            answers: VecDeque::new(),
            answered_up_to: Default::default(),
            latency: Default::default(),
            unanswered: None,
            probed: Time(0),
            stands_in_until: Time(0),
            parts_until: Time(0),
        }
    }

    /// Forgets what it has been asked, but not how it has behaved.
    pub fn reset(&mut self) {
        self.asks.clear();
        self.unanswered = None;
        self.statement.reset();
    }

    /// Counts as asked for what it has been told of `seqs` beyond its window, as far as that is `wanted`.
    pub fn adopt(&mut self, seqs: Range<Seq>, wanted: &RangeSet<Seq>, now: Time) {
        let wanted = Vec::from_iter(wanted.overlapping(&seqs).map(|run| overlap(run, &seqs)));
        for seqs in Vec::from_iter(
            wanted.iter().flat_map(|run| self.asks.gaps(run)).take(MAX_ASKS.saturating_sub(self.asks.len())),
        ) {
            self.asks.insert(
                seqs,
                Ask { since: now, payer: Owner::Node, is_current: false, refusals: 0, stand: Stand::Doubted },
            );
        }
    }

    pub fn link(&self) -> LinkId {
        self.route.link
    }

    /// The asks for some of `seqs`, cut to those.
    pub fn within(&self, seqs: Range<Seq>) -> impl Iterator<Item = (Range<Seq>, Ask)> {
        self.asks.overlapping(seqs.clone()).map(move |(asked, &ask)| (overlap(asked, &seqs), ask))
    }

    pub fn open(&self) -> impl Iterator<Item = (Range<Seq>, Ask)> {
        self.within(0..Seq::MAX).filter(|(_, ask)| ask.stand == Stand::Open)
    }

    /// Gives what stands of `seqs` another stand.
    pub fn change(&mut self, seqs: Range<Seq>, stand: impl Fn(Ask) -> Stand) {
        for (seqs, ask) in Vec::from_iter(self.within(seqs).filter(|(_, ask)| ask.is_standing())) {
            if self.asks.len() < MAX_ASKS {
                let stand = stand(ask);
                let refusals = ask.refusals + u32::from(matches!(stand, Stand::Refused(_)));
                self.asks.insert(seqs, Ask { stand, refusals, ..ask });
            }
        }
    }

    pub fn refuse(&mut self, seqs: Range<Seq>, now: Time) {
        self.change(seqs, |ask| Stand::Refused(now + pause_after(ask.refusals)));
    }

    /// How many batches it answers for at once. That only shares the work between links: a parent that is the only way
    /// is told of all holes.
    pub fn window(&self, is_best: bool, routes: &Routes, now: Time) -> u64 {
        let round_trip = self.round_trip(routes);
        let stream = if is_best { routes.batches_in(round_trip + 2 * self.route.least) } else { 0 };
        (LEAST_WINDOW * routes.grain + stream.max(self.delivered.read(self.span(routes), now))).min(
            if routes.mesh.format < rankcast_topology::Format::Seven {
                routes.most_standing()
            } else {
                routes.most_wanted()
            },
        )
    }

    fn span(&self, routes: &Routes) -> Duration {
        self.round_trip(routes) + 2 * self.route.least + BACKLOG * 3 / 2
    }

    fn round_trip(&self, routes: &Routes) -> Duration {
        routes.measured.max(2 * self.route.least)
    }

    /// It is asked for something.
    pub fn asked(&mut self, now: Time) {
        let since = self.unanswered.filter(|&(_, last)| now < last + RENEWAL || self.oldest().is_some());
        self.unanswered = Some((since.map_or(now, |(first, _)| first), now));
    }

    /// Whether it has answered nothing through two renewals of its cursor, even if others have taken its first holes over.
    pub fn is_silent(&self, now: Time) -> bool {
        let since = earliest([self.oldest(), self.unanswered.map(|(first, _)| first)]);
        self.oldest().and(since).is_some_and(|since| now >= since + 2 * RENEWAL + self.route.round_trip())
            && !self.has_answered(ASK_LIFE, now)
    }

    /// It has brought these batches, or a part of them.
    pub fn brought(&mut self, seqs: &Range<Seq>, routes: &Routes, now: Time) {
        self.delivered.add(count(seqs), self.span(routes), now);
    }

    /// It was the first to answer, and may have been asked for that number.
    pub fn answer(&mut self, asked: Option<(Seq, Ask)>, now: Time) {
        if let Some((seq, Ask { since, is_current, refusals, .. })) = asked {
            // It has a way again. What it refused meanwhile is the oldest, and would have only the window while later holes pour in.
            if refusals > 0 {
                let stands = |(_, ask): &(_, Ask)| !matches!(ask.stand, Stand::Refused(_));
                self.asks = std::mem::take(&mut self.asks).into_iter().filter(stands).collect();
            }
            let free = self.answers.back().map_or(since, |&answered| answered.max(since));
            if now > free {
                // An outage further up ends with answers in a rush, and says nothing of how long the next will take.
                self.latency = (now.since(since).min(now.since(free) * MAX_FLIGHT_GENERATIONS as u32), now);
            }
            self.answered_up_to[usize::from(is_current)] = (since, seq);
        }
        self.unanswered = None;
        self.answers.push_back(now);
        self.answers.drain(..self.answers.len().saturating_sub(RUN));
    }

    /// Another link has answered what this one has had `took` to answer.
    pub fn lose_race(&mut self, took: Duration, now: Time) {
        if took > self.latency(now) {
            self.latency = (took, now);
        }
    }

    /// It is remembered for a few windows' time, so that a link which was slow gets another chance.
    fn latency(&self, now: Time) -> Duration {
        if now < self.latency.1 + 3 * ASK_LIFE { self.latency.0 } else { Duration::ZERO }
    }

    /// When its oldest open ask was made.
    pub fn oldest(&self) -> Option<Time> {
        self.open().map(|(_, ask)| ask.since).min()
    }

    pub fn wait(&self, now: Time) -> Duration {
        self.oldest().map_or(Duration::ZERO, |since| now.since(since))
    }

    /// How long an ask can be expected to take.
    pub fn expected(&self, now: Time) -> Duration {
        self.wait(now).max(self.latency(now))
    }

    /// How much of `time` no busy link explains.
    pub fn queued(&self, time: Duration) -> Duration {
        time.saturating_sub(self.route.round_trip() + BACKLOG)
    }

    /// Nodes nearer to the log have less patience, so the one beside a fault acts first.
    pub fn patience(&self) -> Duration {
        LEEWAY + 3 * self.route.distance
    }

    /// When to look for another way for its oldest ask.
    pub fn probe_at(&self) -> Option<Time> {
        Some(self.oldest()?.max(self.probed) + self.patience())
    }

    /// Whether it has answered an ask that a parent serves after this one.
    pub fn has_passed(&self, (seq, ask): (Seq, Ask)) -> bool {
        let (since, answered) = self.answered_up_to[usize::from(ask.is_current)];
        ask.since < since && seq < answered
    }

    /// Whether an ask is late, and not just in a queue that moves.
    pub fn is_stuck(&self, asked: (Seq, Ask), now: Time) -> bool {
        self.has_passed(asked) || !self.has_answered(self.patience(), now)
    }

    /// Since when it has done nothing that brings an ask nearer.
    pub fn stuck_since(&self, asked @ (_, ask): (Seq, Ask)) -> Time {
        self.answers.back().filter(|_| !self.has_passed(asked)).map_or(ask.since, |&at| at.max(ask.since))
    }

    pub fn has_run_since(&self, time: Time) -> bool {
        self.answers.len() == RUN && self.answers[0] > time
    }

    pub fn has_answered(&self, within: Duration, now: Time) -> bool {
        self.answers.back().is_some_and(|&at| now < at + within)
    }

    /// Whether an expired batch is no longer worth waiting for. An honest parent soon sends it or refuses.
    pub fn is_hopeless(&self, asked @ (_, ask): (Seq, Ask), now: Time) -> bool {
        let is_stuck =
            self.suspension.holds(now) || self.has_passed(asked) || !self.has_answered(2 * ASK_LIFE, now);
        is_stuck && now >= ask.since + 2 * (ASK_LIFE + self.route.round_trip())
    }

    /// The most that a race which it may only have been cut off from counts against it.
    pub const MOST_BEATEN: Duration = BACKLOG.saturating_mul(2);
}

#[cfg(test)]
mod tests {
    use rankcast_topology::NodeId;

    use super::*;

    #[test]
    fn a_links_refusals_are_forgotten_once_it_answers_one_of_them_and_not_for_other_answers() {
        let (least, distance) = Default::default();
        let mut uplink = Uplink::new(Route {
            link: LinkId(0),
            node: NodeId(0),
            near: true,
            distance,
            least,
            narrow: false,
        });
        let ask =
            Ask { since: Time(0), payer: Owner::Node, is_current: false, refusals: 0, stand: Stand::Open };
        uplink.asks.insert(0..100, ask);
        uplink.refuse(0..90, Time(0));
        uplink.answer(Some((100, ask)), Time(1));
        assert_eq!(uplink.asks.gaps(&(0..100)).next(), None);
        uplink.answer(Some((0, Ask { refusals: 1, ..ask })), Time(2));
        assert_eq!(uplink.asks.gaps(&(0..100)).next(), Some(0..90));
    }
}
