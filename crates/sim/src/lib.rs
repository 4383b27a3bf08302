//! A deterministic world for rankcast's state machines: clocks, processors, disks and wires, all from one seed.
//!
//! Nodes run the shipped driver, lanes and link layer. Their work takes the time that a table of costs gives it.

mod agenda;
mod card;
mod meter;
mod process;
mod processor;
mod shards;
mod stalls;
mod wire;
mod world;

pub use card::Card;
pub use meter::Meter;
pub use rankcast_driver::{Placement, Team};
pub use wire::{Conditions, Group, Wire};
pub use world::{Factory, Happening, WALL_START, World};
