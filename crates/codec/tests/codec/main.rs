//! The codec, through its public interface.

mod audit;
mod bad_input;
mod channel;
mod erasure;
mod guarantee;
mod known_answers;
mod memory;
mod stirring;
