//! Real nodes on loopback, whose lanes the tests drive by hand.

mod change;
mod doctor;
mod keeping;
mod metrics;
mod puppet;
mod running;
mod starting;
