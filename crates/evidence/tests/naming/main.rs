//! Flights through small meshes, with every relay's conduct under the test's control.

mod audits;
mod copying;
mod decoding;
mod desk;
mod flight;
mod grid;
mod proofs;
mod properties;
mod requests;
mod trails;
