//! A stream's quorum log: one [`Writer`] at the source, and its [`Keeper`]s.
//!
//! The log is a chain of entries, each a flight or a charter. A charter says which source writes and which runs of
//! which keepers vote, so the topology only states a wish. The numbered rules that keep one number from having two
//! contents, and an acknowledged batch from being lost, are in `docs/log.md`. The code and the model cite them.

mod address_index;
mod bloom;
mod entry;
mod epoch;
mod group;
mod keeper;
mod ledger;
mod message;
mod obstacle;
mod pieces;
mod receipts;
mod sighting;
mod store;
mod writer;

pub use keeper::{Keeper, Served};
pub use writer::Writer;
