//! Pairs of link ends in virtual time.

mod callers;
mod congestion;
mod disorder;
mod fades;
mod frames;
mod known;
mod liveness;
mod messages;
mod pacing;
mod pair;
mod rate;
mod security;
mod soft;
