//! One stream's lane, in each role.

mod arrivals;
mod badge_sets;
mod bulletin;
mod changeover;
mod claims;
mod culprits;
mod furthest;
mod joined;
mod keeper;
pub mod plans;
mod receiver;
mod relay;
mod source;
pub mod timing;
mod way_back;

pub use badge_sets::WithBadgeSets;
pub use joined::Joining;
pub use keeper::Keeper;
pub use receiver::Receiver;
pub use relay::Relay;
pub use source::Source;
pub use way_back::WithWayBack;
