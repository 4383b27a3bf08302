//! What a stream's sources and keepers say to each other.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use rankcast_topology::{NodeId, Signed};
use rankcast_wire::{Epoch, FlightHeader, History, Seq, Time};
use serde::{Deserialize, Serialize};

use crate::{
    epoch::{Fence, Position},
    ledger::{Ledger, Receipt},
    roster::Roster,
    sighting::Sighting,
};

/// One run of a keeper. A later run has a higher one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    pub count: u64,
    /// Tells apart two runs that an old disk gave the same count.
    pub nonce: u64,
}

/// Where a keeper stands. It tells others only of states that it has synced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// The era in its topology.
    pub era: u16,
    /// For each keeper in its topology, itself included, the highest incarnation that it knows.
    pub incarnations: BTreeMap<NodeId, Incarnation>,
    pub fence: Fence,
    /// Its disk has held a merged log, and is not known to have lost any of it.
    pub whole: bool,
    /// This incarnation has merged.
    pub counts: bool,
    pub tip: Position,
    pub commit: Position,
    /// The source has expired everything below this number.
    pub oldest: Seq,
    /// The histories up to `tip` and `commit`. Each travels in a [`Trailer`] to those who need it.
    #[serde(skip)]
    pub tip_history: History,
    #[serde(skip)]
    pub commit_history: History,
    /// The latest keepers among which any is known to have merged, or that an order gave the log to. It comes last in
    /// gossip and on disk, where releases before 0.4.0 neither look nor write.
    #[serde(skip)]
    pub holders: Roster,
    /// A tag of the key and an address of the keeper that stored it, or 0. It follows the holders on disk, and is not sent.
    #[serde(skip)]
    pub owner: u32,
}

/// What ends a claim, a mark, a report or gossip, where releases before 0.4.0 neither look nor write.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Trailer {
    /// The history up to a report's tip, or up to what a mark or gossip says is committed.
    pub history: History,
    pub sightings: Vec<(NodeId, Sighting)>,
    /// In a report or gossip, that the keeper's disk hangs or fails every read.
    pub cannot_serve: bool,
    /// In gossip to a keeper that has joined three, the first incarnation of it that the sender has known since.
    pub first_known: Option<Incarnation>,
    /// In gossip, the sender's peers among three that have not come to count among five through it.
    pub unmoved: Vec<NodeId>,
    /// In a report, that the keeper asks for an [`Account`].
    pub doubts: bool,
    /// In a report, that the promise for its fence waits for a lease, and so has not gone before it.
    pub withholds: bool,
    /// In gossip, that a keeper has lost a disk which it had in this era. It may have carried out the order for that.
    pub saw_loss: bool,
    /// In gossip, the number below which the keeper holds no batch.
    pub floor: Seq,
}

/// What a source knows of the epochs that a keeper may have forgotten.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Account {
    /// The keeper's incarnation.
    pub to: Incarnation,
    /// The last epoch that this run of the source has claimed.
    pub claimed: Epoch,
    /// The latest that it knows any run of any source to have claimed.
    pub known: Epoch,
    /// For how long it has run with no sign of having gone back in time.
    pub remembered: Duration,
    /// Present if it is the writer, and has been confirmed within that time.
    pub writing: Option<Writing>,
}

/// Where a writer stands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Writing {
    pub tip: Position,
    pub history: History,
    /// The index up to which it has told keepers that the log is committed.
    pub marked: u64,
    /// How long ago a majority last confirmed it.
    pub unconfirmed: Duration,
    /// When it first heard of the keeper's incarnation, by the clock of its marks.
    pub met: Time,
}

/// Orders a keeper's reports.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Serial {
    /// Drawn when the keeper starts.
    pub run: u64,
    /// Counts that run's reports, which may pass each other.
    pub count: u64,
}

/// The most headers that a source signs anew at once, which takes it about 5 ms.
pub const MAX_ENDORSED: usize = 64;

/// The most stamps in [`Ages`].
pub const MAX_STAMPS: usize = 32;

/// How long ago, at least, the unexpired batches were acknowledged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ages {
    /// The log's clock: the time for which it has had a writer.
    pub clock: Time,
    /// By each time on that clock, everything below its number had been acknowledged.
    pub stamps: Vec<(Time, Seq)>,
}

/// What a writer leaves with the keepers, so that a restart neither starts the retention time afresh nor
/// earns a new burst. A mark holds it, and a promise hands it on. Any one, however old, is safe to go on from.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bequest {
    pub epoch: Epoch,
    pub ages: Ages,
    /// How much of the stream's burst was spent, in microseconds of its time.
    pub owed: u64,
    /// The batches below this number are in `owed`.
    pub charged: Seq,
}

impl Bequest {
    /// A later one has a higher rank.
    pub fn rank(&self) -> (Epoch, Time) {
        (self.epoch, self.ages.clock)
    }
}

/// A message. Some are followed by framed entries.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// Source to keeper: asks for an epoch. `run` tells two copies of one source apart.
    Claim { epoch: Epoch, run: u64 },
    /// Keeper to source: grants it. A [`Bequest`], of epoch 0 if there is none, the ledger's annex and `fed` may follow.
    Promise(Promise),
    /// Source to keeper: one entry follows.
    Append,
    /// Source to keeper: a commit mark, which is also its heartbeat.
    Mark(Mark, Bequest),
    /// Keeper to source, after each sync and at each beat.
    Report(Report),
    /// Keeper to keeper, at each beat. A [`Bequest`] may follow, and only then a [`Trailer`] and the holders.
    /// The default state says only that the sender runs, and has been unable to write since it started.
    Gossip(State),
    /// Keeper to keeper: asks for about this many bytes of what follows the part of the log that they share.
    /// If the answer's parts may come as frames, `label` is the epoch to label them with. Their indices count from 1.
    Fetch { shape: Shape, bytes: u64, label: Option<Epoch> },
    /// Answers a fetch: entries follow, maybe none, from a log with this tip.
    Entries { tip: Position, fence: Fence, commit: Position },
    /// Answers a fetch from `asked` when they share nothing that is still held. The ledger's annex may follow.
    Base { asked: Position, tip: Position, fence: Fence, oldest: Seq, base: Ledger },
    /// Like [`Message::Entries`], but more of the answer follows.
    Part { tip: Position, fence: Fence, commit: Position },
    /// Source to keeper, only when asked, which releases before 0.4.0 never do.
    Account(Account),
    /// Keeper to source: asks it to sign these committed flights' headers anew.
    Endorse { ticket: u64, headers: Vec<Signed<FlightHeader>> },
    /// Source to keeper: the first so many of them, under its own key.
    Endorsed { ticket: u64, headers: Vec<Signed<FlightHeader>> },
}

/// A keeper's promise to refuse lower epochs, with the log that the claimant may continue.
#[derive(Debug, Serialize, Deserialize)]
pub struct Promise {
    pub run: u64,
    pub state: State,
    pub ledger: Ledger,
    /// The latest batches, newest first.
    pub receipts: Vec<(Seq, Receipt)>,
    /// A writer has sent it a flight since it started, so its disk has not been put back since that was made.
    #[serde(skip)]
    pub fed: bool,
}

/// What a writer knows to be committed and expired.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Mark {
    pub epoch: Epoch,
    /// When it was sent, by the writer's clock.
    pub beat: Time,
    /// The last entry that must have reached this keeper before this mark, so lacking it means a loss.
    pub sent: Position,
    pub commit: Option<Position>,
    pub oldest: Seq,
    /// The retention time has passed for all below this number.
    pub due: Seq,
}

/// What a keeper tells sources.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub state: State,
    pub echo: Option<Echo>,
    /// Whoever holds its fence has been silent for a while.
    pub quiet: bool,
    pub serial: Serial,
    /// See [`Trailer::withholds`].
    #[serde(skip)]
    pub withholds: bool,
}

/// Answers the latest mark that passed a keeper's fence.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Echo {
    pub epoch: Epoch,
    pub beat: Time,
    /// The keeper's tip, if it lacked what had been sent.
    pub short: Option<Position>,
}

/// The shape of a keeper's log.
#[derive(Debug, Serialize, Deserialize)]
pub struct Shape {
    /// The last entry of each epoch, newest first.
    pub ends: Vec<Position>,
    /// The index of its last expired entry.
    pub base: u64,
}

impl Message {
    /// Whether it is a fetch or answers one. From topology format 4, a source passes those on between keepers.
    pub fn is_copying(&self) -> bool {
        matches!(self, Self::Fetch { .. } | Self::Part { .. } | Self::Entries { .. } | Self::Base { .. })
    }

    /// The message's bytes, which frames may be added to.
    pub fn to_vec(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("messages always encode")
    }

    /// A message and the bytes after it.
    pub fn parse(bytes: &Bytes) -> Option<(Self, Bytes)> {
        let (message, rest) = rankcast_topology::take_decoded(bytes)?;
        Some((message, bytes.slice_ref(rest)))
    }
}
