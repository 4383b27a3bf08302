//! What a run is to do, and the files and flags that say so.
//!
//! A file and flags make a [`Recipe`]. With a seed, that becomes a [`Scenario`], in which nothing
//! is left to choose.

mod addresses;
mod chaos;
mod draw;
mod faults;
mod file;
mod flags;
mod hosts;
mod lies;
mod mesh;
mod model;
mod placement;
mod recipe;
#[cfg(test)]
mod tests;

pub use addresses::Audience;
pub use draw::Kind as CampaignKind;
pub use flags::Flags;
pub use hosts::Hosts;
pub use lies::{Amount, FalseWord, Liar, LiarLog, Lie, LieKind, Rank};
pub use model::*;
pub use recipe::Recipe;
