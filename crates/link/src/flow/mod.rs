//! What a link sends next, and when. `journal/flow-control.md` numbers the rules.
//!
//! The far end times the [`Spacing`] of arrivals and counts its losses, and says both in its [`Reports`]. From those, the
//! sender's [estimator] finds the link's one rate (F1). The [`Scheduler`] shares that rate out by need (F2), and each lane's
//! [`LaneGauge`] shows how much more the link wants of it (F3).

mod bucket;
mod control;
mod estimator;
mod flaps;
mod gauge;
mod policer;
mod probe;
mod reports;
mod scheduler;
mod spacing;
mod totals;

pub(crate) use bucket::Bucket;
pub(crate) use control::Control;
pub use gauge::{LaneGauge, Ticket};
pub(crate) use reports::{Report, Reports};
pub(crate) use scheduler::Scheduler;
pub(crate) use spacing::{Arrivals, FASTEST_TIMED, Spacing};
pub(crate) use totals::Fates;
