//! The rate of a path whose limit shows only as loss: a policer, a line that is too fast to time, or one that others share.
//!
//! Loss may as well be the path's own, and to send less then only adds delay. Two things tell a full path apart. It delivers
//! *steadily*, as its limit sets the pace, whereas runs of loss make delivery uneven. And it stops losing when it is sent less than
//! it delivers. So only loss with steady delivery leads to a cut, and each cut is a trial, which is undone if the loss goes on.
//!
//! ```text
//!       steady loss          it ends
//! Free ────────────▶ Trial ──────────▶ Growing ── uneven loss, or no use for the rate ──▶ Free
//!   ▲── it goes on ────┘  ◀── steady loss ──┘
//! ```

use std::time::Duration;

use rankcast_wire::Time;

use super::{
    estimator::{LEAST_RATE, MEMORY, News, SETTLED},
    totals::{Fates, Sent},
};

/// Loss is heavy above this share plus twice the path's own. It is also the first step up from a cut.
const EXCESS: f64 = 0.03;
/// No spares cover the loss of this share of what the declared loss leaves. Reordering alone can pass for a half.
const HOPELESS: f64 = 0.7;
/// A trial sends this share of what was delivered, so that a queue drains.
const TRIAL: f64 = 0.75;
/// Loss is judged over so many datagrams, or over this long.
const JUDGED: (f64, Duration) = (50.0, Duration::from_secs(2));
/// Fewer losses may be chance. So loss is heavy only with so many, and a trial lasts until it would have seen them.
const LOSSES: f64 = 16.0;
/// Before format 7 nobody reports steadiness. Runs of loss even out over so many datagrams.
const MANY: f64 = 400.0;

#[derive(Clone, Copy, Debug)]
enum State {
    Free,
    /// The link sends less than was delivered while it lost the `accused` share.
    Trial {
        rate: f64,
        accused: f64,
    },
    /// The rate grows by a `step` that doubles while no loss answers it. It was last used up at `used`.
    Growing {
        rate: f64,
        step: f64,
        used: Time,
    },
}

/// The time over which loss is judged. It begins when fates are of the present rate.
#[derive(Clone, Copy, Default)]
struct Epoch {
    began: Time,
    before: Sent,
    fates: Fates,
    is_pulsed: bool,
}

pub(super) struct Policer {
    state: State,
    /// How many trials in a row have ended the loss. The first may have met the end of a spell of loss by chance.
    convictions: u32,
    declared_loss: f64,
    /// The loss that sending less does not end.
    own_loss: f64,
    epoch: Epoch,
}

impl Policer {
    pub fn new(declared_loss: f64) -> Self {
        Self {
            state: State::Free,
            convictions: 0,
            declared_loss,
            own_loss: declared_loss,
            epoch: Epoch::default(),
        }
    }

    /// The bytes a second that the link may send, which may be infinite.
    pub fn rate(&self) -> f64 {
        match self.state {
            State::Free => f64::INFINITY,
            State::Trial { rate, .. } | State::Growing { rate, .. } => rate,
        }
    }

    /// The same, if that is known to be the path's limit.
    pub fn limit(&self) -> Option<f64> {
        (self.convictions > 1).then(|| self.rate())
    }

    /// Forgets the loss so far, which something else has explained.
    pub fn restart(&mut self, now: Time, round_trip: Duration) {
        (self.state, self.convictions) = (State::Free, 0);
        self.epoch = Epoch { began: now + round_trip + SETTLED, ..Epoch::default() };
    }

    /// Takes the link's counts and what has just become known. The link sends at `most` so much for other reasons.
    pub fn update(&mut self, now: Time, sent: Sent, news: News, most: f64, is_timed: bool) {
        self.own_loss = self.own_loss.min(news.loss / TRIAL).max(self.declared_loss);
        let Epoch { began, before, fates, is_pulsed } = &mut self.epoch;
        // A pulse tells of all the time since the last, so the first is partly about an earlier rate.
        let pulsed = news
            .pulsed
            .filter(|pulsed| now > *began && pulsed.total() > 0.0 && std::mem::replace(is_pulsed, true));
        *fates = fates.plus(1.0, news.packets).plus(1.0, pulsed.unwrap_or_default());
        let is_free = matches!(self.state, State::Free);
        if now <= *began || is_free && fates.lost == 0.0 {
            (*began, *before, *fates) = (now.max(*began), sent, Fates::default());
            return;
        }
        let (span, fates, share) = (now.since(*began), *fates, fates.share());
        // A line with a short queue may drop the probes that time it.
        let bearable = heavy(self.own_loss) + if is_timed { 0.1 } else { 0.0 };
        let least = match self.state {
            State::Free if news.arrivals.is_none() => MANY,
            State::Trial { accused, .. } => JUDGED.0.max(LOSSES / accused),
            _ => JUDGED.0,
        };
        let is_enough = fates.total() >= least && (share <= bearable || fates.lost >= LOSSES);
        if span < (news.round_trip / 2).max(SETTLED / 2) || !is_enough && span < JUDGED.1 {
            return;
        }
        let (sending, former) = (sent.rates(*before, span), self.rate());
        let delivered = match news.arrivals {
            Some(far) => far.is_steady.then_some(far.delivered.into()),
            None => (is_enough || !is_free).then_some(sending.all * (1.0 - share)),
        };
        let is_heavy = share > bearable && (is_enough || !is_free);
        // A feed's spares follow its loss, so it yields last.
        let can_yield = sending.feed < TRIAL * sending.all
            || share > HOPELESS + (1.0 - HOPELESS) * self.declared_loss
            || !is_free;
        let cut = delivered.filter(|&delivered| is_heavy && can_yield && delivered < sending.all);
        let cut =
            cut.map(|delivered| (TRIAL * delivered / (1.0 - self.declared_loss.min(share))).max(LEAST_RATE));
        self.state = match (self.state, cut) {
            (State::Trial { accused, .. }, _)
                if share > accused * 2.0 / 3.0 && (share < HOPELESS || cut.is_none()) =>
            {
                self.own_loss = share.clamp(self.declared_loss.min(0.5), 0.5);
                State::Free
            }
            (_, Some(rate)) => State::Trial { rate, accused: share },
            _ if is_heavy => State::Free,
            (State::Trial { rate, accused }, _) => {
                // No spell of loss is so heavy.
                self.convictions += if accused > 0.9 { 2 } else { 1 };
                if self.convictions > 1 {
                    State::Growing { rate: rate * (1.0 + 4.0 * EXCESS), step: EXCESS, used: now }
                } else {
                    State::Growing { rate: 2.0 * rate, step: 1.0, used: now }
                }
            }
            (State::Growing { rate, step, .. }, _) if sending.all > TRIAL * rate => {
                State::Growing { rate: rate * (1.0 + step), step: (2.0 * step).min(1.0), used: now }
            }
            (State::Growing { used, .. }, _) if now < used + MEMORY => self.state,
            _ => State::Free,
        };
        if self.rate() >= most {
            (self.state, self.convictions) = (State::Free, 0);
        }
        self.epoch = if self.rate() == former {
            Epoch { began: now, before: sent, fates: Fates::default(), ..self.epoch }
        } else {
            Epoch { began: now + news.round_trip + SETTLED, ..Epoch::default() }
        };
    }
}

/// The share above which loss is not the path's `own`.
pub(super) fn heavy(own: f64) -> f64 {
    (EXCESS + 2.0 * own).min((1.0 + own) / 2.0)
}
