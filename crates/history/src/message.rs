//! What travels under [`rankcast_wire::Topic::History`].

use std::{collections::BTreeSet, ops::Range, time::Duration};

use bytes::Bytes;
use rankcast_receipts::message::{Letter, LetterKey};
use rankcast_topology::{Hash, LinkId, MAX_HOPS, NodeId, StreamId};
use rankcast_wire::{Addressees, Extent, Seq, decode, encode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// The most room that a question may give its answer: a tenth of a second of 100,000 small batches.
pub(crate) const MOST_ROOM: usize = 512 << 10;
/// The least, which the narrowest link carries in a second or two, and a receiver never goes beyond.
pub(crate) const LEAST_ROOM: usize = 4 << 10;

/// How long a question waits for something to tell. An idle stream then costs a round trip in this time.
pub(crate) const HOLD: Duration = Duration::from_secs(2);

/// A question or an answer on its way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    /// The stream that it is about, whose lanes carry it.
    pub stream: StreamId,
    /// Every link from its sender on. The answer takes them backwards.
    pub route: Vec<LinkId>,
    /// Which of them it is on.
    pub hop: u8,
    /// An [`Ask`] or a [`Tell`], under the key that the monitor shares with the other end.
    pub letter: Letter,
}

impl Envelope {
    /// Reads one that has come over `link`.
    pub(crate) fn parse(link: LinkId, bytes: &[u8]) -> Option<Self> {
        let envelope: Self = Some(bytes).filter(|bytes| bytes.len() <= 2 * MOST_ROOM).and_then(decode)?;
        let is_on_its_route = envelope.route.get(usize::from(envelope.hop)) == Some(&link);
        (is_on_its_route && envelope.route.len() <= 2 * MAX_HOPS).then_some(envelope)
    }
}

/// What a letter can hold.
pub trait Sealed: Serialize + DeserializeOwned {
    /// Under the tag, so that neither kind passes for the other.
    const KIND: u64;

    /// Puts it in a letter.
    fn seal(&self, from: NodeId, key: &LetterKey) -> Letter {
        key.seal(from, Self::KIND, encode(self))
    }

    /// Takes it out of a true one.
    fn open(letter: &Letter, key: &LetterKey) -> Option<Self> {
        key.is_true(letter, Self::KIND).then(|| decode(&letter.body))?
    }
}

/// From a monitor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ask {
    /// Random, for the answer to repeat.
    pub id: u64,
    /// About how many bytes the answer may take.
    pub room: u32,
    /// Whether it may wait long for something to tell. Only a source that has answered the last one is asked so.
    pub is_patient: bool,
    /// What it wants.
    pub question: Question,
}

impl Ask {
    /// How long it waits for something to tell. Even an impatient one waits for a keeper's disk.
    pub(crate) fn hold(&self) -> Duration {
        if self.is_patient { HOLD } else { HOLD / 8 }
    }
}

impl Sealed for Ask {
    const KIND: u64 = 0;
}

/// See [`Ask`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// To a source or a keeper: what were the first of these batches?
    Commits(Range<Seq>),
    /// To a receiver: what has come since its last answer?
    Marks {
        /// That answer's.
        cursor: Cursor,
        /// The monitor has yet to hear of the batches from this number on, so their marks can wait.
        below: Seq,
    },
}

/// To a monitor: the id of its question, and the answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tell(pub u64, pub Answer);

impl Sealed for Tell {
    const KIND: u64 = 1;
}

/// See [`Tell`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// All that is left to know of these numbers. It covers none if the node knows nothing of them.
    Commits {
        /// The numbers.
        covers: Range<Seq>,
        /// Each an encoded [`Commit`].
        commits: Vec<Bytes>,
        /// The numbers at which the log was restarted. Release 0.5.0 sends none.
        #[serde(deserialize_with = "rankcast_topology::or_default_at_end")]
        restarts: Vec<Seq>,
    },
    /// A receiver's next marks.
    Marks {
        /// Oldest first.
        marks: Vec<Mark>,
        /// Where they end.
        cursor: Cursor,
        /// No further mark will be of a batch below the question's number.
        is_final: bool,
        /// The [`check_digits`] of each mark's last batch, where they are known. Release 0.5.0 sends none.
        #[serde(deserialize_with = "rankcast_topology::or_default_at_end")]
        digits: Vec<Option<Digits>>,
        /// The places of the marks that [are in doubt](Mark::maybe_earlier). Release 0.5.0 sends none.
        #[serde(deserialize_with = "rankcast_topology::or_default_at_end")]
        doubtful: BTreeSet<usize>,
    },
}

/// The start of a batch's hash. It tells two batches of one number apart, which a log that went back in time can have.
pub type Digits = [u8; 2];

/// The digits of the batch with this hash.
pub fn check_digits(hash: &Hash) -> Digits {
    [hash.0[0], hash.0[1]]
}

/// A place among a receiver's marks: its run's random id, and a count.
pub type Cursor = (u32, u64);

/// Batches that a receiver had verified by one moment, and not long before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Their numbers.
    pub seqs: Range<Seq>,
    /// The receiver's wall clock, in Unix milliseconds.
    pub wall_ms: u64,
    /// The log had them when the receiver started, so an earlier run may have had them too, and lost its note of that.
    #[serde(skip)]
    pub maybe_earlier: bool,
}

/// The places of those among `marks` that are in doubt.
pub(crate) fn doubtful<'a>(marks: impl IntoIterator<Item = &'a Mark>) -> BTreeSet<usize> {
    marks.into_iter().enumerate().filter_map(|(at, mark)| mark.maybe_earlier.then_some(at)).collect()
}

/// The numbers at which a log was restarted.
pub(crate) fn restarts(log: &Extent) -> Vec<Seq> {
    log.voids.iter().map(|void| void.start).collect()
}

/// Consecutive batches of one flight.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The first one's number.
    pub first: Seq,
    /// The source that signed them.
    pub source: NodeId,
    /// Its wall clock in Unix microseconds when it committed them, or in a keeper's answer, when it signed them.
    pub wall: u64,
    /// In order.
    pub batches: Vec<Entry>,
    /// The topology version that the source signed them under. Earlier releases may not know it.
    #[serde(deserialize_with = "rankcast_topology::or_default_at_end")]
    pub version: Option<u64>,
}

/// One batch, without its bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Who published it, unless that is the same as for the one before.
    pub publisher: Option<String>,
    /// The publisher's own number for it.
    pub request: u64,
    /// Its length.
    pub bytes: u32,
    /// See [`rankcast_wire::batch_hash`].
    pub hash: Hash,
    /// Whom it was for.
    pub to: Addressees,
}
