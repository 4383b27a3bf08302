//! What a stream's sources and keepers say to each other.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use rankcast_topology::{NodeId, Signed, Tagged, Tail};
use rankcast_wire::{
    Epoch, FlightHeader, History, Seq, Time,
    charter::{Charter, Run, Vote},
};
use serde::{Deserialize, Serialize};

use crate::{
    epoch::{Fence, Position},
    ledger::{Annex, Ledger, Receipt},
    receipts::Packed,
    sighting::Sighting,
};

/// Every message starts with this. Those of releases up to 0.4.0 start with less, and they can read none of these.
/// So keepers with charters never vote together with keepers without.
const PROTOCOL: u8 = 64;

/// Where a keeper stands. It tells others only of states that it has synced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub run: Run,
    /// A tag of the key and an address of the keeper that stored it, or 0 if an early release did.
    pub owner: u32,
    /// It is of the keeper's present run, whose disk takes writes. Only then is it a vote.
    pub sound: bool,
    pub fence: Fence,
    pub tip: Position,
    pub commit: Position,
    /// The source has expired everything below this number.
    pub oldest: Seq,
    /// The histories up to `tip` and `commit`.
    pub tip_history: History,
    pub commit_history: History,
}

/// What a source knows of the epochs that a keeper may have forgotten.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Account {
    /// The doubt that it answers, and the source's run.
    pub doubt: u64,
    pub run: u64,
    /// The last epoch that this run has claimed.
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
    /// How long ago a quorum last confirmed it.
    pub unconfirmed: Duration,
    /// When it first heard of the doubt, by the clock of its marks.
    pub met: Time,
}

/// Orders a keeper's reports.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Serial {
    /// The id of the keeper's run.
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

/// A message. Some are followed by framed entries. Those that go with each flight or beat must suit narrow links,
/// so they are positional, and grow by a [`rankcast_topology::Tail`]. Claims and promises are tagged.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// Source to keeper: asks for an epoch.
    Claim(Tagged<Claim>),
    /// Keeper to source: grants it.
    Promise(Box<Promise>),
    /// Source to keeper: one entry follows.
    Append,
    /// Source to keeper: a commit mark, which is also its heartbeat.
    Mark(Mark, Bequest),
    /// Keeper to source, after each sync or mark, and with news at each beat.
    Report(Report, Option<News>, Tail<MoreNews>),
    /// Keeper to keeper, at each beat.
    Gossip(Gossip),
    /// Keeper to keeper: asks for about this many bytes of what follows the part of the log that they share.
    /// If the answer's parts may come as frames, `label` is the epoch to label them with. Their indices count from 1.
    Fetch { shape: Shape, bytes: u64, label: Option<Epoch> },
    /// Answers a fetch: entries follow, maybe none, from a log with this tip.
    Entries { tip: Position, fence: Fence, commit: Position },
    /// Answers a fetch from `asked` when they share nothing that is still held. The ledger's annex follows, and from
    /// topology format 7 its addresses.
    Base {
        asked: Position,
        tip: Position,
        fence: Fence,
        oldest: Seq,
        charter: Option<Arc<Charter>>,
        base: Ledger,
    },
    /// Like [`Message::Entries`], but more of the answer follows.
    Part { tip: Position, fence: Fence, commit: Position },
    /// Source to keeper: why it no longer believes that run.
    Sighted(Vec<Sighting>),
    /// Keeper to source: asks it to sign these committed flights' headers anew.
    Endorse { ticket: u64, headers: Vec<Signed<FlightHeader>> },
    /// Source to keeper: the first so many of them, under its own key.
    Endorsed { ticket: u64, headers: Vec<Signed<FlightHeader>> },
    /// Source to keeper, twice a second: which run it is. Unless it writes, it adds the latest epoch that it knows to have
    /// opened, and the number below which all were used.
    Greeting(u64, Tail<Option<(Epoch, Seq)>>),
    /// Source to a keeper that doubts its memory.
    Account(Account),
    /// Source to keeper, as a frame: it runs and holds this epoch. Unless it is fit, it asks to be replaced.
    KeepAlive { epoch: Epoch, is_fit: bool, stands_in_for: Tail<Option<NodeId>> },
    /// Answers [`Holdings::wants`]: consecutive flights of one epoch follow, maybe none.
    Kept,
    /// Source to keeper: asks for the latest receipts below this number, which its promise has left out.
    AskReceipts { before: Seq },
    /// Answers that with as many as suit the link. There are none once the rest are past the retention time.
    Receipts { before: Seq, packed: Packed },
}

/// A source's request for an epoch.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Claim {
    pub epoch: Epoch,
    /// Tells two copies of one source apart.
    pub claimant: u64,
    /// The latest opening that it may take from another source (rule 10).
    pub replaces: Epoch,
    /// Nothing but the keepers' invitations has prompted it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub automatic: bool,
    /// Every release from 0.6.0 on sets it, and keepers refuse a claim without it. An earlier source may have missed the
    /// version that raised the format, and would write batches that today's nodes judge wrongly.
    pub unpacks: bool,
    pub sightings: Vec<Sighting>,
}

/// A keeper's promise to refuse lower epochs, with the log that the claimant may continue.
#[derive(Debug, Serialize, Deserialize)]
pub struct Promise {
    pub terms: Tagged<Terms>,
    /// Always empty. It keeps its place for release 0.6.0.
    pub receipts: Vec<(Seq, Receipt)>,
    pub ledger: Ledger,
    pub annex: Annex,
    /// The latest batches, newest first.
    #[serde(deserialize_with = "rankcast_topology::or_default_at_end")]
    pub packed: Packed,
}

/// The small part of a promise.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Terms {
    /// The claim that it answers.
    pub epoch: Epoch,
    pub claimant: u64,
    pub vote: Vote,
    pub oldest: Seq,
    /// Its topology's.
    pub version: u64,
    /// Neither it nor its peers have reached a relay for as long as the log keeps a batch.
    pub is_isolated: bool,
    /// The link had no time for all the receipts. See [`Message::AskReceipts`].
    pub has_more_receipts: bool,
    /// The claimant may not hear the peer that has this.
    pub committed_at_peers: Position,
    pub bequest: Option<Bequest>,
}

/// What a keeper tells every member at each beat.
#[derive(Debug, Serialize, Deserialize)]
pub struct News {
    /// Its log may be ahead of its disk here.
    pub vote: Vote,
    pub sightings: Vec<Sighting>,
    /// It has a link to a relay that works. In a report, a peer that it hears will do.
    pub has_relay: bool,
    /// The id of its doubt of its own memory, and of those that it has heard from its peers.
    pub doubt: Option<u64>,
    pub doubts: Vec<u64>,
    /// In a report: its writer has failed, and it hears the source that this goes to.
    pub invites: bool,
    /// Its topology's [`sealed_since`](rankcast_topology::Topology::sealed_since).
    pub sealed_since: u64,
}

/// What follows a report's news, where release 0.5.0 does not look.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct MoreNews {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stand_in: Option<StandIn>,
    /// Its topology's [`grouped_since`](rankcast_topology::Topology::grouped_since), unless that is 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub grouped_since: Option<u64>,
    /// See [`Holdings::lost`].
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lost: Vec<Range<Seq>>,
    /// The part of [`Holdings::away`] for which subscribers are not to wait.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub away: Vec<Range<Seq>>,
    /// See [`Holdings::served_from`], where that is past what has expired.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub served_from: Option<Seq>,
    /// The furthest that a source's greeting says the log has reached, if this keeper's has not.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub witnessed: Option<(Epoch, Seq)>,
    /// How long its last or its present sync has taken, if that is over a beat.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slow_sync: Option<Duration>,
    /// See [`rankcast_wire::charter::LogStatus::copying`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub copying: Option<Vec<NodeId>>,
    /// The last committed entry that it has found beyond damage. It goes on from there once it has an order, whose era
    /// must wait for that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub salvageable: Option<Position>,
    /// From topology format 7: it knows of batches that were not for everyone.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub addressed: bool,
}

/// Word that an epoch's writer owes its place to failovers alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StandIn {
    pub epoch: Epoch,
    /// The source that operators last chose.
    pub home: NodeId,
}

/// What a keeper tells its peers.
#[derive(Debug, Serialize, Deserialize)]
pub struct Gossip {
    /// Release 0.5.0 gives none while it has been unable to write since it started.
    pub state: Option<State>,
    pub news: News,
    /// Its disk hangs or fails every read.
    pub cannot_serve: bool,
    /// It has no room for any batch below this number, or they have expired.
    pub floor: Seq,
    pub bequest: Option<Bequest>,
    /// Release 0.5.0 neither gives nor reads this. Nor is it given where no batch is kept past the retention time.
    #[serde(deserialize_with = "rankcast_topology::or_default_at_end")]
    pub holdings: Option<Box<Holdings>>,
    /// See [`MoreNews::salvageable`]. The era's writer may not hear this keeper, or be of release 0.5.0.
    #[serde(deserialize_with = "rankcast_topology::or_default_at_end")]
    pub salvageable: Option<Position>,
}

/// Which batches a keeper holds from its floor on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    /// It holds none from this number on, and none of these.
    pub next: Seq,
    pub lacks: Vec<Range<Seq>>,
    /// The bytes that its log may take.
    pub room: u64,
    /// Below this number, neither it nor a peer that it does not miss holds a batch or has room for one.
    pub served_from: Seq,
    /// The peers that it has long not heard.
    pub misses: Vec<NodeId>,
    /// What it lacks, and one of those will have room for if it comes back.
    pub awaits: Vec<Range<Seq>>,
    /// What one of those may hold and have room for. It does not expire for lack of a copy.
    pub away: Vec<Range<Seq>>,
    /// What no keeper has a copy of any more, though earlier batches are kept. A long list is told a part at a time.
    pub lost: Vec<Range<Seq>>,
    /// It asks this peer for about so many bytes of the last of these batches.
    pub wants: Option<(Range<Seq>, u64)>,
}

/// What a writer knows to be committed and expired.
#[derive(Debug, Serialize, Deserialize)]
pub struct Mark {
    pub epoch: Epoch,
    /// When it was sent, by the writer's clock.
    pub beat: Time,
    /// The last entry that must have reached this keeper before this mark, so lacking it means a loss.
    pub sent: Position,
    pub commit: Option<Position>,
    /// The history up to that.
    pub history: History,
    /// Of the keeper that it goes to.
    pub sightings: Vec<Sighting>,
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
    /// The promise for its fence waits for a lease, and so has not gone before this.
    pub withholds: bool,
    /// Its disk hangs or fails every read.
    pub cannot_serve: bool,
    /// How long it has lately taken to write and sync a group.
    pub sync_time: Duration,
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
    /// Whether it is a fetch or answers one. A source passes those on between keepers.
    pub fn is_copying(&self) -> bool {
        matches!(self, Self::Fetch { .. } | Self::Part { .. } | Self::Entries { .. } | Self::Base { .. })
    }

    /// The message's bytes, which frames may be added to.
    pub fn to_vec(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![PROTOCOL]).expect("messages always encode")
    }

    /// Whether these bytes are from a release before charters.
    pub fn is_outdated(bytes: &[u8]) -> bool {
        bytes.first().is_some_and(|&first| first < PROTOCOL)
    }

    /// A message and the bytes after it.
    pub fn parse(bytes: &Bytes) -> Option<(Self, Bytes)> {
        let (message, rest) = rankcast_topology::take_decoded(bytes.strip_prefix(&[PROTOCOL])?)?;
        Some((message, bytes.slice_ref(rest)))
    }
}
