//! What local clients ask of a lane, and what it answers.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use rankcast_topology::{Hash, StreamKey};
use serde::{Deserialize, Serialize};

use crate::{Addressees, Batch, Epoch, Seq, Time};

/// Ties replies to their request or subscription. The runtime picks it.
pub type Ticket = u64;

/// How the refusal of one subscription too many starts. It is the only one that is worth another try.
pub const NO_ROOM: &str = "this stream has no room for another subscription";

/// A client's request.
#[derive(Clone, Debug)]
pub enum Request {
    /// To a source: sends a batch. The reply waits while the source pushes back.
    Publish { ticket: Ticket, publish: Publish },
    /// To a source: asks what became of a request, without sending it.
    Outcome { ticket: Ticket, publisher: String, request: u64 },
    /// To a source: asks for the highest request number committed for a publisher.
    LastRequest { ticket: Ticket, publisher: String },
    /// To a source: makes it the stream's writer.
    Takeover { ticket: Ticket },
    /// To a source: answers once some receivers have a batch.
    Wait { ticket: Ticket, wait: crate::receipt::Wait },
    /// To a source: asks whom a committed batch is for.
    Addressees { ticket: Ticket, seq: Seq },
    /// To a receiver: says what a consumer has acknowledged, or that it has been deleted.
    Taken { consumer: String, taken: Option<crate::taken::Taken> },
    /// To a receiver: says from where on batches wait for a consumer, if any can.
    Waiting { consumer: String, from: Option<Waiting> },
    /// To a source: asks in which term it writes, if any. The reply waits until that is not the `known` one.
    Term { ticket: Ticket, known: Option<Term> },
    /// To a receiver: holds a consumer's reply for the writer.
    Reply { ticket: Ticket, reply: crate::receipt::Reply },
    /// To a receiver as it starts: its last record of the batches that it has had.
    Received(Bytes),
    /// To a receiver as it starts: its latest records of when batches came, end to end.
    Times(Bytes),
    /// To a receiver: starts a subscription that may be handed `credit` batches. A `timely` one skips those that have
    /// outlived the retention time, and any other gets all that the log still keeps.
    Subscribe { ticket: Ticket, from: Start, credit: u32, timely: bool },
    /// To a receiver: allows a subscription more batches.
    Credit { ticket: Ticket, credit: u32 },
    /// To a receiver: gives the first number that a subscription's application has not had, or says that it has gone.
    /// If this comes before `Subscribe`, receipts go by it, and not by what the subscription has been handed.
    Read { ticket: Ticket, next: Option<Seq> },
    /// To a receiver: ends a subscription.
    Unsubscribe { ticket: Ticket },
    /// To the mesh lane: asks what the node knows of the mesh.
    Status { ticket: Ticket },
    /// To a monitor's mesh lane: asks why a receiver is late. It answers with what it has, and asks the mesh for the rest.
    Why { ticket: Ticket, receiver: String },
    /// To the mesh lane: offers an encoded, signed topology.
    Apply { ticket: Ticket, topology: Bytes },
}

/// The first number that a consumer has yet to get through, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiting {
    /// It reads here, has been sent this batch, and has not acknowledged it.
    Unacknowledged(Seq),
    /// It has stopped reading, and will resume here.
    Absent(Seq),
    /// It acknowledges, but does not read here. It reads at another receiver, or hangs.
    Elsewhere(Seq),
}

/// A batch to send.
#[derive(Clone, Debug)]
pub struct Publish {
    /// The publisher's lasting id.
    pub publisher: String,
    /// The publisher's own number: 1, 2, 3 and so on. A retry repeats it.
    pub request: u64,
    /// The publisher will offer no earlier request. That lets it go on where the log has forgotten
    /// its last ones, as after a restart of the log.
    pub resumes: bool,
    /// The [`Numbering`] which the publisher goes by has this request, so it gets no new number, even if the log has
    /// forgotten the publisher since.
    pub repeats: bool,
    /// That of the [`Numbering`] which the publisher goes by. In any other the batch is not sent: another writer may
    /// have said so since, or given its number to another batch.
    pub epoch: Option<Epoch>,
    /// The age in milliseconds past which the batch is stale.
    pub valid_for_ms: Option<u32>,
    /// When the application handed the batch over, or earlier, on the stream clock. Its age runs from
    /// then, or else from when the lane takes this.
    pub made: Option<Time>,
    /// The receivers and groups that it is for, unless it is for everyone. They are looked up as it gets its number.
    pub to: Vec<String>,
    /// The batch.
    pub payload: Bytes,
}

/// The memory that the names in [`Publish::to`] take.
pub fn names_weight(names: &[String]) -> usize {
    size_of_val(names) + names.iter().map(String::len).sum::<usize>()
}

/// Where a publisher's numbering stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Numbering {
    /// Its highest committed request, or 0.
    pub last: u64,
    /// Of all its requests, if the log knows them all.
    pub digest: Option<Digest>,
    /// Those of request `last`.
    pub last_terms: crate::RequestTerms,
    /// The latest keys under which a sealed stream has made [fingerprints](crate::request_fingerprint).
    pub digest_keys: [Option<StreamKey>; 2],
    /// No batch that is offered from now on gets a lower number in the stream.
    pub next: Seq,
    /// `last` may leave out requests that got a lower number in the stream than this.
    pub forgotten_below: Seq,
    /// A restart of the log may have given up requests after `last` that were committed.
    pub may_be_lost: bool,
    /// The term of the writer that says so.
    pub term: Term,
}

/// One epoch in which a source is the writer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Term {
    /// That epoch.
    pub epoch: Epoch,
    /// The last in which this run took the log over from another writer, or 0.
    pub succeeded: Epoch,
}

/// The start of a batch's hash: enough to notice a publisher's mistake.
pub type Fingerprint = [u8; 8];

/// The fingerprint of the batch with this hash.
pub fn fingerprint(hash: &Hash) -> Fingerprint {
    std::array::from_fn(|at| hash.0[at])
}

/// Stands for a publisher's batches and their order. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest([u8; 8]);

impl Digest {
    /// With one more batch.
    #[must_use]
    pub fn then(self, batch: Fingerprint) -> Self {
        Self(fingerprint(&blake3::hash([self.0, batch].as_flattened()).into()))
    }
}

/// Where a subscription starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// At this number. Unless that is 1, the first gap is [`GapCause::Unvouched`].
    At(Seq),
    /// Like `At`, for a subscriber that has been trying to start there for this long.
    AtSince(Seq, std::time::Duration),
    /// At this number, for a subscriber that has been there. It fails if the stream has since been given another
    /// history.
    After {
        /// The first number that it has not seen.
        next: Seq,
        /// The last batch's [history](crate::Batch::history), or the last [`Answer::History`].
        history: crate::History,
    },
    /// At the oldest batch that has not expired.
    Oldest,
    /// At the next batch to be committed.
    Now,
}

/// A lane's answer.
#[derive(Debug)]
pub struct Reply {
    pub ticket: Ticket,
    pub answer: Answer,
}

/// The body of a [`Reply`].
#[derive(Debug)]
pub enum Answer {
    /// Answers [`Request::Publish`] and [`Request::Outcome`].
    Outcome(Outcome),
    /// The batch of this number is committed, for these receivers. It answers [`Request::Addressees`], and the
    /// [`Request::Publish`] that numbered a batch which is not for everyone.
    Addressed(Seq, Addressees),
    /// Answers [`Request::LastRequest`].
    LastRequest(Numbering),
    /// Answers [`Request::LastRequest`] for an id that the log can no longer vouch for, with what to do.
    Forgotten(String),
    /// Answers [`Request::Takeover`].
    TookOver(Term),
    /// Answers [`Request::Wait`], or says why no source can.
    Waited(Result<crate::receipt::Waited, String>),
    /// The term in which the source writes, if it does.
    Term(Option<Term>),
    /// Answers [`Request::Reply`]: whether it is newly held, and why it is not the receiver's answer, if another's is.
    Replied { is_new: bool, refusal: Option<String> },
    /// A subscription's next event.
    Delivery(Delivery),
    /// The history of a subscription's position after the beginning or gap that comes next, if it has one.
    History(crate::History),
    /// A subscription's lease: its source counts as heard until this time. Past that it is silent,
    /// whether or not the lane runs to say so. It comes before any state that rests on it.
    Lease(Time),
    /// A subscription's ties, whenever they change. Whoever holds batches back works their ages out again by these.
    Ties(crate::Ties),
    /// To a subscription: a clock has stood still, or may have. Ages that were given before are no longer of use.
    ClockLost,
    /// To a subscription: operators have expired all batches below this number, so whoever holds any back must not hand
    /// them on. It comes again with the `notice` for their gap, once the log has signed one. Each replaces the last.
    Cancelled { before: Seq, notice: Option<Bytes> },
    /// To a timely subscription: the batches below this number have outlived the retention time, so whoever holds any back
    /// must not hand them on.
    Outlived(Seq),
    /// To a subscription that sends [`Request::Read`]: whether a publisher now waits for receipts. At first none does.
    Awaited(bool),
    /// Answers [`Request::Status`] and [`Request::Why`], as JSON.
    Status(String),
    /// Answers [`Request::Apply`] with the version now in force.
    Applied(u64),
    /// The request, or the subscription, has ended for this reason.
    Failed(String),
}

/// What became of a publish.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It is in the log. An old request's number in the stream may be forgotten.
    Committed(Option<Seq>),
    /// It was not sent, and will not be unless it is offered again. In answer to a publish, this
    /// speaks for that offer alone: an earlier one that ended as unknown is still unknown.
    NotSent { reason: String, retry: bool },
    /// It may yet be committed. Retrying it is safe.
    Unknown { reason: String },
    /// A request of this number is in the log, from too long ago to tell whether it had these bytes.
    Unchecked,
}

/// One event of a subscription.
#[derive(Clone, Debug)]
pub enum Delivery {
    /// Always first: the number that the subscription starts at.
    Begin(Seq),
    /// The next batch, with an upper bound on its age if one is known.
    Batch { batch: Batch, age: Option<Duration>, stale: bool },
    /// These numbers will never come. `notice` is the encoded, signed head that says so. Both are empty in a gap that is
    /// [`GapCause::Unvouched`].
    Gap { seqs: Range<Seq>, cause: GapCause, notice: Bytes },
    /// The stream's state changed.
    State(StreamState),
}

/// Why numbers are skipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GapCause {
    /// The source expired them.
    Expired,
    /// An operator restarted the log. Batches that had these numbers may be lost.
    LogRestarted,
    /// An operator restarted the log, which then ended before this position. Batches that the subscriber took are not in
    /// it, and others may have their numbers.
    Diverged,
    /// No number is skipped, but the position came with no history. So nothing shows that what the subscriber took before
    /// it is what the log holds.
    Unvouched,
    /// They are addressed to other receivers. Nothing is lost, and there is no notice.
    Passed,
    /// They name their addressees by ids that topologies disagree about, so they may or may not be for this receiver. There
    /// is no notice.
    Ambiguous,
}

/// How current a subscription is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamState {
    /// The source is heard, and the subscription is current.
    Live,
    /// The subscription is catching up, or the source has been quiet for about 2 s.
    Behind,
    /// Nothing provably recent has come from the source.
    Silent,
}
