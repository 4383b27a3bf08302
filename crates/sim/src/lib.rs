//! A deterministic world for rankcast's state machines: clocks, processors, disks and wires, all from one seed.
//!
//! Nodes run the real lanes over the real link layer. In place of the runtime's threads, each has one loop with
//! the runtime's own backlog, and its work takes the time that a table of costs gives it.

mod agenda;
mod process;
mod processor;
mod wire;
mod world;

pub use wire::{Conditions, Group, Wire};
pub use world::{Factory, Happening, WALL_START, World};
