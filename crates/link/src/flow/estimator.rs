//! The one rate of a link's outward direction (F1): the declared capacity, or less on either of two kinds of evidence.
//!
//! A slow line shows in the [spacing](super::Spacing) of what arrives, at once and whatever else it loses. A policer, a fast
//! line or one that others share shows only as loss, which may as well be the path's own. A full path stops losing when it is
//! sent no more than it delivers, and a lossy one does not. So heavy loss is put on trial:
//!
//! ```text
//!        heavy loss          it ends
//! Clear ───────────▶ Trial ──────────▶ Policed
//!   ▲◀─────────────── ╵  ◀──────────────  │
//!   │   it goes on          heavy loss    │
//!   └─────────────────────────────────────┘
//!                the rate has been unused
//! ```

use std::{collections::VecDeque, time::Duration};

use rankcast_wire::Time;

use super::{
    Arrivals,
    spacing::{GAPS, OUTLIER},
    totals::{Fates, Sent},
};
use crate::Terms;

/// No report takes a rate below the least capacity that a topology may declare, in bytes a second.
pub(super) const LEAST_RATE: f64 = 1_250.0;
/// The share of a measured line that is used, so that a queue drains.
const USE: f64 = 0.98;
/// Rates that differ by less than this factor count as the same.
const ALIKE: f64 = 1.1;
/// A probe shows twice the rate at most. One that shows this much more may have found no limit at all.
const WIDER: f64 = 1.6;
/// Rates are means over this long, and the counts behind them are taken a fortieth of it apart.
const SPAN: Duration = Duration::from_secs(1);
/// The far end counts a frame as lost within 200 ms of its gap, and a queue may have held that back.
pub(super) const SETTLED: Duration = Duration::from_millis(250);
/// Loss is judged over so many datagrams at least, and is heavy only if it came in so many runs.
const JUDGED: Fates = Fates { arrived: 100.0, lost: 0.0, runs: 12.0 };
/// Loss is heavy above this share plus twice the path's own. It is also the first step up from a policed rate.
const EXCESS: f64 = 0.03;
/// No spares cover the loss of this share of what the declared loss leaves. Reordering alone can pass for a half.
const HOPELESS: f64 = 0.7;
/// No chance explains the loss of this share.
const CERTAIN: f64 = 0.9;
/// A trial sends this share of what was delivered, so that a queue drains.
const TRIAL: f64 = 0.75;
/// Evidence lapses after this long.
const MEMORY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
enum State {
    Clear,
    /// The link sends less than arrived while these were its datagrams' fates. Unless it `is_first`, that has ended loss
    /// before. It may have been policed at a `former` rate.
    Trial {
        rate: f64,
        accused: Fates,
        former: Option<f64>,
        is_first: bool,
    },
    /// The loss ended in a trial, which may have been chance. So the link sends twice as much, and then freely, to see
    /// `until` then if it returns.
    Suspect {
        rate: f64,
        until: Time,
    },
    /// The rate grows by a `step` that doubles while no loss answers it. It was last used up at `used`.
    Policed {
        rate: f64,
        step: f64,
        used: Time,
    },
}

/// What a link has just learnt, and what it knows besides.
#[derive(Clone, Copy)]
pub(crate) struct News {
    /// The fates of QUIC's packets, and those of sealed datagrams if a pulse has come.
    pub packets: Fates,
    pub pulsed: Option<Fates>,
    pub arrivals: Option<Arrivals>,
    /// The share that has been lost of late.
    pub loss: f64,
    pub round_trip: Duration,
    /// The queue that the last round trip showed.
    pub queue: Duration,
}

/// The time over which loss is judged. It begins when fates are of the present rate.
#[derive(Clone, Copy, Default)]
struct Epoch {
    began: Time,
    before: Sent,
    fates: Fates,
    is_pulsed: bool,
}

impl Epoch {
    /// The one that follows a change of rate.
    fn after(now: Time, round_trip: Duration) -> Self {
        Self { began: now + round_trip + SETTLED, ..Self::default() }
    }
}

pub(crate) struct Estimator {
    pub declared_rate: f64,
    declared_loss: f64,
    /// The log waits for disks, which looks like a queue. Its window deals with a real one.
    carries_log: bool,
    /// The line's rate by spacing, if it is what limits the link.
    line: Option<f64>,
    /// When the link last sent trains, which would have shown a wider line.
    timed: Time,
    /// When it last seemed to widen, and from what.
    widened: Option<(Time, f64)>,
    state: State,
    /// The loss that sending less does not end.
    own_loss: f64,
    /// The counts of the last [`SPAN`] and round trip, the oldest first, each with the rate that was kept to.
    history: VecDeque<(Time, Sent, f64)>,
    epoch: Epoch,
    /// When the rate was last lowered.
    pub lowered: Time,
}

impl Estimator {
    pub fn new(now: Time, sent: Sent, terms: &Terms) -> Self {
        let (declared_rate, declared_loss, carries_log) = (terms.rate(), terms.loss(), terms.carries_log);
        let (history, epoch) = ([(now, sent, declared_rate)].into(), Epoch::default());
        let (line, widened, state) = (None, None, State::Clear);
        Self {
            declared_rate,
            declared_loss,
            carries_log,
            line,
            timed: now,
            widened,
            state,
            own_loss: declared_loss,
            history,
            epoch,
            lowered: now,
        }
    }

    /// The bytes a second that the link is known to carry, if that is less than declared.
    pub fn limit(&self) -> Option<f64> {
        let policed = match self.state {
            State::Clear | State::Suspect { .. } => None,
            State::Trial { former, .. } => former,
            State::Policed { rate, .. } => Some(rate),
        };
        self.line.into_iter().chain(policed).reduce(f64::min)
    }

    /// The line's rate by spacing, if that limits the link.
    pub fn line(&self) -> Option<f64> {
        self.line
    }

    /// The same, or else the declared rate, which may be infinite.
    pub fn known(&self) -> f64 {
        self.limit().unwrap_or(self.declared_rate)
    }

    /// The bytes a second that it sends at most. A trial has shown nothing yet, so only the scheduler follows it.
    pub fn rate(&self) -> f64 {
        if let State::Trial { rate, .. } | State::Suspect { rate, .. } = self.state {
            rate.min(self.known())
        } else {
            self.known()
        }
    }

    /// The bytes a second in the [`SPAN`] that ended so long `ago`.
    pub fn mean(&self, ago: Duration) -> Sent {
        let now = self.history[self.history.len() - 1].0;
        let [(began, before, _), (ended, sent, _)] =
            [ago + SPAN, ago].map(|ago| self.history[self.index(now, ago)]);
        sent.rates(before, ended.since(began).max(SPAN))
    }

    /// Takes the link's counts, and what has just become known.
    pub fn update(&mut self, now: Time, sent: Sent, news: News) {
        let before = self.rate();
        self.take(now, sent, news);
        self.lowered = if self.rate() * ALIKE < before { now } else { self.lowered };
        debug_assert!(self.rate() >= LEAST_RATE.min(self.declared_rate) && self.rate() <= self.declared_rate);
    }

    fn take(&mut self, now: Time, sent: Sent, news: News) {
        if self.history.back().is_none_or(|&(at, ..)| now >= at + SPAN / 40) {
            self.timed = if self.history.back().is_some_and(|(_, last, _)| last.in_trains < sent.in_trains) {
                now
            } else {
                self.timed
            };
            self.line.take_if(|_| now >= self.timed + MEMORY);
            self.history.push_back((now, sent, self.rate()));
        }
        while self.history.get(1).is_some_and(|&(at, ..)| now >= at + SPAN + news.round_trip) {
            self.history.pop_front();
        }
        if let Some(far) = news.pulsed.and(news.arrivals).filter(|far| far.line > 0) {
            self.hear_line(now, far.line, news);
        }
        // Reports of what was delivered before a trial are still on their way as it begins.
        if let (State::Trial { rate, .. }, Some(far)) =
            (&mut self.state, news.arrivals.filter(|_| now <= self.epoch.began))
        {
            *rate = rate.max(TRIAL * f64::from(far.delivered));
        }
        self.own_loss = self.own_loss.min(OUTLIER * news.loss).max(self.declared_loss);
        let Epoch { began, before, fates, is_pulsed } = &mut self.epoch;
        // A pulse tells of all the time since the last, so the first is partly about an earlier rate.
        let pulsed = news
            .pulsed
            .filter(|pulsed| now > *began && pulsed.total() > 0.0 && std::mem::replace(is_pulsed, true));
        *fates = fates.plus(1.0, news.packets).plus(1.0, pulsed.unwrap_or_default());
        if now <= *began
            || matches!(self.state, State::Clear) && self.own_loss <= self.declared_loss && fates.lost == 0.0
        {
            (*began, *before, *fates) = (now.max(*began), sent, Fates::default());
            return;
        }
        let (span, before, fates, share) = (now.since(*began), *before, *fates, fates.share());
        // A line with a short queue may drop the probes that time it.
        let is_heavy = share > heavy(self.own_loss) + self.line.map_or(0.0, |_| ALIKE - 1.0);
        // Long runs make the share stray further.
        let runs = JUDGED.runs
            * if share > CERTAIN { 1.0 } else { (fates.lost / fates.runs.max(1.0) / 8.0).clamp(1.0, 4.0) };
        let is_enough = if is_heavy {
            fates.runs >= runs && fates.total() >= JUDGED.total()
        } else {
            fates.arrived >= JUDGED.arrived / 2.0
        } && fates.total() >= self.needed();
        if span < (news.round_trip / 2).max(SETTLED / 2) || !is_enough && span < 2 * SPAN {
            return;
        }
        let (sending, former) = (sent.rates(before, span), self.rate());
        // A report may be about a quieter time. What is being sent is ahead of its fates, by up to twice.
        let passed = sending.all * (1.0 - share);
        let is_hopeless = share > HOPELESS + (1.0 - HOPELESS) * self.declared_loss;
        let delivered = news.arrivals.map_or(passed, |far| {
            f64::from(far.delivered).max(passed / if is_hopeless { 16.0 } else { 2.0 })
        });
        // A line that has been timed and has no queue is not full. And a feed's spares follow its loss, so it yields last.
        let is_timed = news.arrivals.is_some_and(|far| f64::from(far.line) < 2.0 * former)
            && matches!(self.state, State::Clear)
            && news.queue.is_zero();
        let mean = self.mean(Duration::ZERO);
        let can_yield = mean.feed < TRIAL * mean.all && sending.all > 8.0 * LEAST_RATE && !is_timed;
        let is_accused = is_heavy
            && fates.runs >= runs
            && (can_yield || is_hopeless || !matches!(self.state, State::Clear));
        let trial = is_accused.then(|| {
            (TRIAL * (delivered / (1.0 - self.declared_loss.min(share))).min(former)).max(LEAST_RATE)
        });
        let is_used = sending.all > TRIAL * former;
        let carried = if delivered * ALIKE > sending.all * (1.0 - self.own_loss) {
            f64::INFINITY
        } else {
            delivered * ALIKE / (1.0 - self.own_loss)
        };
        self.state = self.judge(now, fates, trial, is_used, carried);
        self.epoch = if self.rate() == former {
            Epoch { began: now, before: sent, fates: Fates::default(), ..self.epoch }
        } else {
            Epoch::after(now, news.round_trip)
        };
    }

    /// The state after an epoch with these `fates`, which may call for a `trial` at some rate. The path has `carried` so much,
    /// which is infinite if that was all that it was sent.
    fn judge(&mut self, now: Time, fates: Fates, trial: Option<f64>, is_used: bool, carried: f64) -> State {
        let share = fates.share();
        let policed = |rate, step| {
            if rate < self.line.unwrap_or(self.declared_rate) {
                State::Policed { rate, step, used: now }
            } else {
                State::Clear
            }
        };
        match (self.state, trial) {
            // A path that still delivers most of what it did is full, however much it loses.
            (State::Trial { rate, accused, former, .. }, next)
                if share > accused.share() * 2.0 / 3.0
                    && next.is_none_or(|next| next < TRIAL * rate || accused.share() < HOPELESS)
                    || fates.total() < self.needed() =>
            {
                self.own_loss = share.max(accused.share().min(heavy(share))).min(0.5).max(self.declared_loss);
                former.map_or(State::Clear, |rate| policed(rate, EXCESS))
            }
            (State::Clear, Some(rate)) => State::Trial { rate, accused: fates, former: None, is_first: true },
            (State::Suspect { .. }, Some(rate)) => {
                State::Trial { rate, accused: fates, former: None, is_first: false }
            }
            (State::Trial { former, is_first, .. }, Some(rate)) => {
                State::Trial { rate, accused: fates, former, is_first }
            }
            (State::Policed { rate: former, .. }, Some(rate)) => {
                State::Trial { rate, accused: fates, former: Some(former), is_first: false }
            }
            (State::Trial { rate, is_first: true, accused, .. }, None) if accused.share() < CERTAIN => {
                State::Suspect { rate: 2.0 * rate, until: now + MEMORY }
            }
            (State::Trial { rate, .. }, None) => policed(rate * ALIKE, EXCESS),
            (State::Policed { rate, step, .. }, None) if is_used && carried.is_infinite() => {
                policed(rate * (1.0 + step), (2.0 * step).min(1.0))
            }
            (State::Policed { rate, .. }, None) if is_used => {
                policed(rate.min(carried).max(LEAST_RATE), EXCESS)
            }
            (State::Policed { used, .. }, None) if now >= used + MEMORY => State::Clear,
            (State::Suspect { until, .. }, None) if now < until => {
                State::Suspect { rate: f64::INFINITY, until }
            }
            (State::Suspect { .. }, None) => State::Clear,
            (state, None) => state,
        }
    }

    /// The datagrams that a trial needs, for it to be no chance if none is lost.
    fn needed(&self) -> f64 {
        if let State::Trial { accused, .. } = self.state {
            JUDGED.runs / 2.0 * accused.arrived / accused.runs
        } else {
            0.0
        }
    }

    /// The place of the latest counts that are at least so long `ago`, or else of the oldest.
    fn index(&self, now: Time, ago: Duration) -> usize {
        self.history.partition_point(|&(at, ..)| at + ago <= now).saturating_sub(1)
    }

    /// Forgets the loss so far, which has proved to be reordering.
    pub fn dismiss(&mut self, now: Time, round_trip: Duration) {
        (self.state, self.epoch) = (State::Clear, Epoch::after(now, round_trip));
    }

    /// Takes the rate that the far end has found by spacing.
    fn hear_line(&mut self, now: Time, reported: u32, News { loss, round_trip, arrivals, queue, .. }: News) {
        let line =
            if reported == u32::MAX { f64::INFINITY } else { (USE * f64::from(reported)).max(LEAST_RATE) };
        let sending = self.mean(round_trip);
        // Datagrams that left apart arrive apart, and a limit that costs nothing is not worth its timers.
        // Those of a burst may have left the far end's memory too. A line that was really overfilled has lost or queued some.
        let is_overfilled =
            sending.all * ALIKE > line && (self.line.is_some() || queue > SETTLED / 4 && !self.carries_log);
        let is_proved =
            sending.in_trains > sending.all / 2.0 && (is_overfilled || loss > heavy(self.declared_loss));
        // The pace that the link itself kept, while it sent what was timed, says nothing of the line.
        let timed = round_trip + Duration::from_secs_f64((GAPS * 1500) as f64 / line).min(SPAN) + SETTLED / 2;
        let then = self.history.range(self.index(now, timed)..=self.index(now, round_trip));
        let kept = then.fold(self.known(), |least, &(.., rate)| least.min(rate));
        let is_narrower = match (self.line, self.state) {
            (Some(_), _) => is_proved && line < kept * USE * USE,
            (None, State::Policed { .. }) if self.widened.is_some() => is_proved && line < kept * USE * USE,
            (None, State::Trial { rate, former: None, .. }) if line > rate / USE => {
                line * ALIKE < self.known() && line < sending.all
            }
            (None, _) => is_proved && line * ALIKE < kept,
        };
        // No bucket is so deep that a line would go on delivering several times as much.
        let delivered = arrivals.map_or(0.0, |far| f64::from(far.delivered));
        self.widened.take_if(|(at, rate)| {
            delivered > 2.0 * WIDER * *rate || now >= *at + MEMORY && matches!(self.state, State::Clear)
        });
        match self.line {
            Some(known) if line > known * ALIKE => {
                self.widened = self.widened.or((line > known * OUTLIER).then_some((now, known)));
                (self.line, self.state) =
                    (Some(line).filter(|&line| line < (WIDER * known).min(self.declared_rate)), State::Clear);
            }
            // A shaper's token bucket lets a few datagrams through at once, whenever it has been sent less than it may.
            _ if is_narrower
                && self.widened.is_some_and(|(_, rate)| line < rate * WIDER && rate < line * WIDER) =>
            {
                (self.line, self.widened) = (None, Some((now, line)));
                self.state = State::Policed { rate: line, step: EXCESS, used: now };
            }
            _ if is_narrower => (self.line, self.state) = (Some(line), State::Clear),
            _ => return,
        }
        self.epoch = Epoch::after(now, round_trip);
    }
}

/// The share above which loss is not the path's `own`.
fn heavy(own: f64) -> f64 {
    (EXCESS + 2.0 * own).min((1.0 + own) / 2.0)
}
