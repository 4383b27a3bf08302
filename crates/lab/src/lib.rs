//! The lab: runs a mesh under load, faults and liars, and judges the run from outside.
//!
//! A [`scenario`] says what to do. [`run`] does it with real processes, and [`sim`] in the
//! simulator. Both leave [`records`], which are all that [`check`] reads.

pub mod check;
mod cores;
mod deployment;
mod director;
pub mod feed;
mod hooks;
pub mod liar;
mod load;
mod progress;
pub mod records;
pub mod run;
pub mod scenario;
pub mod search;
mod seeded;
pub mod sim;

pub use rankcast_dilation::real_time;
