//! Running counts of what a link has sent, and of what became of it.

use std::time::Duration;

use rankcast_wire::{LinkHealth, Time};

/// Bytes, with their IP headers.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sent {
    pub all: f64,
    /// Those that left right behind others, so that their spacing at the far end is the line's doing.
    pub in_trains: f64,
    /// What feeds offered, whether or not it was sent.
    pub feed: f64,
    /// Those that went beyond the rate, on loan.
    pub borrowed: f64,
}

impl Sent {
    /// The bytes a second since `before`, which was so long ago.
    pub fn rates(self, before: Self, span: Duration) -> Self {
        let rate = |now: f64, then: f64| (now - then) / span.as_secs_f64();
        Self {
            all: rate(self.all, before.all),
            in_trains: rate(self.in_trains, before.in_trains),
            feed: rate(self.feed, before.feed),
            borrowed: rate(self.borrowed, before.borrowed),
        }
    }
}

/// What became of some datagrams.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Fates {
    pub arrived: f64,
    pub lost: f64,
    /// The runs that the losses came in. Only these are independent, so they show how much the share can be trusted.
    pub runs: f64,
}

impl Fates {
    /// The low bits of a reader's totals, as far as it has judged the gaps.
    pub fn counts(health: LinkHealth) -> [u32; 3] {
        [health.received.wrapping_sub(health.unsettled), health.lost, health.loss_runs]
            .map(|count| count as u32)
    }

    /// What has been counted since `before`, which moves on. Counts that were overtaken on their way add nothing.
    pub fn since(before: &mut [u32; 3], counts: [u32; 3]) -> Self {
        let [arrived, lost, runs] =
            [0, 1, 2].map(|at| f64::from(counts[at].wrapping_sub(before[at]).cast_signed()));
        if arrived < 0.0 || lost < 0.0 || runs < 0.0 {
            return Self::default();
        }
        *before = counts;
        Self { arrived, lost, runs }
    }

    /// These at a `weight`, and `more`.
    pub fn plus(self, weight: f64, more: Self) -> Self {
        let sum = |own: f64, more: f64| weight * own + more;
        Self {
            arrived: sum(self.arrived, more.arrived),
            lost: sum(self.lost, more.lost),
            runs: sum(self.runs, more.runs),
        }
    }

    pub fn total(self) -> f64 {
        self.arrived + self.lost
    }

    pub fn share(self) -> f64 {
        self.lost / self.total().max(1.0)
    }
}

/// The fates of the last few seconds, in one direction.
#[derive(Default)]
pub(crate) struct RecentLoss(Fates, Time);

impl RecentLoss {
    const HALF_LIFE: Duration = Duration::from_secs(2);
    /// The past counts as so many datagrams at most, or a flood would outweigh all that followed it.
    const MOST: f64 = 2_000.0;
    /// The declared loss counts as so many datagrams, so that a few prove nothing.
    const PRIOR: f64 = 20.0;

    pub fn add(&mut self, now: Time, fates: Fates) {
        let weight = 0.5_f64.powf(now.since(self.1).div_duration_f64(Self::HALF_LIFE));
        *self = Self(self.0.plus(weight.min(Self::MOST / self.0.total().max(1.0)), fates), now);
    }

    pub fn share(&self, declared: f64) -> f64 {
        (self.0.lost + Self::PRIOR * declared) / (self.0.total() + Self::PRIOR)
    }

    /// The mean length of a run of losses.
    pub fn run(&self) -> f64 {
        (self.0.lost + 1.0) / (self.0.runs + 1.0)
    }
}
