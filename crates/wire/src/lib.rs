//! What rankcast's state machines take in and give out: time, flights, messages, disk
//! operations, client requests, operator events and counters.

pub mod api;
mod beat;
mod budget;
pub mod charter;
mod clock;
mod counter;
pub mod disk;
mod entropy;
mod event;
mod flight;
pub mod flow;
mod identity;
mod job;
mod lineage;
mod message;
pub mod moves;
mod outbox;
pub mod receipt;
mod runs;
mod slips;
pub mod taken;
mod time;

pub use beat::{BEAT, Phase, QUICK_BEAT};
pub use budget::Budget;
pub use clock::{Age, DRIFT, StreamClock, Tie, Ties};
pub use counter::{Counter, Counters};
pub use entropy::Entropy;
pub use event::{Event, LinkFault, REMIND, State, StreamStatus};
pub use flight::{
    AddressProof, Addressees, Attestation, Batch, BatchInfo, Content, Epoch, Excerpt, Extent, Flight,
    FlightHeader, Generation, GenerationInfo, Hashed, MAX_ADDRESS_BYTES, MAX_BUNDLE_BATCHES,
    MAX_FLIGHT_GENERATIONS, MAX_PUBLISHER_BYTES, OwnCounter, OwnCounts, Packed, Packer, Record, RequestTerms,
    Seal, Seat, Seq, SetHash, TEMPORARY_PUBLISHER, batch_hash, era_of, era_start, first_of_era, loaded_gap,
    request_fingerprint,
};
pub use identity::Identity;
pub use job::{Help, Job};
pub use lineage::{Branch, History, Lineage, branch, conflict, hashed_history, only_branch, saved_history};
pub use message::{
    Carriage, Lane, LinkHealth, MAX_MESSAGE_BYTES, REPAIR_FRAME, Topic, decode, encode, is_repair,
};
pub use outbox::{Action, Outbox};
pub use rankcast_topology::{MAX_BATCH_BYTES, SEAL_BYTES};
pub use runs::{MAX_RUNS, some_runs};
pub use slips::Slips;
pub use time::{Time, earliest};
