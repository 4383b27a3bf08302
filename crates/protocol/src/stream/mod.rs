//! One stream's lane, in each role.

mod bulletin;
mod changeover;
mod claims;
mod culprits;
mod joined;
mod keeper;
pub mod plans;
mod receipts;
mod receiver;
mod relay;
mod source;

pub use joined::Joining;
pub use keeper::Keeper;
pub use receipts::WithReceipts;
pub use receiver::Receiver;
pub use relay::Relay;
pub use source::Source;
