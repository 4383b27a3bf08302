//! Feeds hostile bytes to everything that reads from a link, a disk or a publisher. A panic is a fault.
//!
//! Signatures hide most of the code from a blind fuzzer. So a [`Target`] starts from what real lanes said
//! in the simulator, and signs again whatever the sender of the bytes holds a key for.

mod aged;
mod archive;
mod bundle;
mod consumers;
mod endorsing;
mod files;
mod history;
mod hostile;
mod iec104;
mod inbox;
mod lane;
mod layers;
mod link;
mod mutate;
mod offers;
mod parts;
mod pieces;
mod plan;
mod progress;
mod pulse;
mod receipts;
mod recording;
mod ring;
mod tables;

pub use hostile::{
    run as hostile_mesh, run_addressed as hostile_addressed, run_on_a_line as hostile_line,
    run_unavoidable as hostile_cut, run_with_copiers as hostile_copiers, run_with_turns as hostile_rota,
};
pub use mutate::mutate;

/// One fuzzer's work.
#[derive(Clone, Copy)]
pub struct Target {
    /// Its name in `fuzz/`.
    pub name: &'static str,
    /// Tries one input.
    pub run: fn(&[u8]),
    /// Inputs made from real traffic and files.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

/// Frames and messages, to lanes of every role.
pub const LANE: Target = Target { name: "lane", run: lane::run, seeds: lane::seeds };
/// Datagrams, to both ends of a link.
pub const LINK: Target = Target { name: "link", run: link::run, seeds: link::seeds };
/// A node's data folder, as it starts.
pub const DISK: Target = Target { name: "disk", run: files::disk, seeds: files::disk_seeds };
/// Proof files.
pub const PROOF: Target = Target { name: "proof", run: files::proof, seeds: files::proof_seeds };
/// Topology files, as text and signed.
pub const TOPOLOGY: Target = Target { name: "topology", run: files::topology, seeds: files::topology_seeds };
/// Lines of a monitor's record of progress.
pub const PROGRESS: Target = Target { name: "progress", run: progress::run, seeds: progress::seeds };
/// Generations that several batches share, and attestations of those.
pub const BUNDLE: Target = Target { name: "bundle", run: bundle::run, seeds: bundle::seeds };
/// Pulses, from a neighbour that holds the link's key.
pub const PULSE: Target = Target { name: "pulse", run: pulse::run, seeds: pulse::seeds };
/// Bundles of offers, to a running source.
pub const OFFERS: Target = Target { name: "offers", run: offers::run, seeds: offers::seeds };
/// A receiver's file of consumers.
pub const CONSUMERS: Target = Target { name: "consumers", run: consumers::run, seeds: consumers::seeds };
/// The segments of a keeper's archive.
pub const ARCHIVE: Target = Target { name: "archive", run: archive::run, seeds: archive::seeds };
/// What a keeper and a writer say to have flights signed anew.
pub const ENDORSING: Target = Target { name: "endorsing", run: endorsing::run, seeds: endorsing::seeds };
/// Queries, letters and appeals, to each part in receipts.
pub const RECEIPTS: Target = Target { name: "receipts", run: receipts::run, seeds: receipts::seeds };
/// A local client's shared memory.
pub const RING: Target = Target { name: "ring", run: ring::run, seeds: ring::seeds };
/// A monitor's history: its files, and the questions and answers that make it.
pub const HISTORY: Target = Target { name: "history", run: history::run, seeds: history::seeds };
/// An inventory's tables.
pub const TABLES: Target = Target { name: "tables", run: tables::run, seeds: tables::seeds };
/// A plan under its source's key.
pub const PLAN: Target = Target { name: "plan", run: plan::run, seeds: plan::seeds };
/// What a master or an RTU sends to a gateway.
pub const IEC104: Target = Target { name: "iec104", run: iec104::run, seeds: iec104::seeds };
/// A piece of a file.
pub const INBOX: Target = Target { name: "inbox", run: inbox::run, seeds: inbox::seeds };
/// Every target.
pub const TARGETS: [Target; 19] = [
    BUNDLE, LANE, RING, LINK, DISK, PROOF, TOPOLOGY, PROGRESS, PULSE, OFFERS, CONSUMERS, ARCHIVE, ENDORSING,
    HISTORY, RECEIPTS, INBOX, IEC104, TABLES, PLAN,
];
