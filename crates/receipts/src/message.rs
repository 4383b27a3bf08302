//! What travels under [`rankcast_wire::Topic::Receipt`].

use std::ops::Range;

use bytes::Bytes;
use constant_time_eq::constant_time_eq_16;
use rankcast_topology::{
    DeploymentId, MessageKey, NodeId, PublicKey, Signable, Signed, StreamId, Tag, or_default_at_end,
};
use rankcast_wire::{
    Epoch, Identity, Seq, decode, encode,
    receipt::{Receipt, Reply},
};
use serde::{Deserialize, Serialize};

/// Twice what a forwarder gathers before it sends.
pub(crate) const MAX_MESSAGE_BYTES: usize = 128 << 10;

/// One message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Flooded from the writer.
    Query(Signed<Query>),
    /// On their way to the writer.
    Letters(Vec<Letter>),
    /// Flooded from a receiver.
    Appeal(Signed<Appeal>),
}

impl Message {
    pub(crate) fn parse(bytes: &[u8]) -> Option<Self> {
        Some(bytes).filter(|bytes| bytes.len() <= MAX_MESSAGE_BYTES).and_then(decode)
    }
}

/// Asks every receiver of a stream for its receipts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    /// The deployment.
    pub deployment: DeploymentId,
    /// The stream.
    pub stream: StreamId,
    /// The source that asks.
    pub writer: NodeId,
    /// Its epoch, then milliseconds that only rise. The highest query replaces all others.
    pub number: (Epoch, u64),
    /// The writer can check the history of a run that reaches this number.
    pub anchor: Seq,
    /// The consumers whose acknowledgements it wants too.
    pub consumers: Vec<String>,
    /// It wants the replies to the batches from this number on.
    pub replies_from: Option<Seq>,
    /// What is overdue.
    pub reminders: Vec<Reminder>,
    /// Replies must be sealed, whatever a receiver's own topology says.
    #[serde(skip_serializing_if = "std::ops::Not::not", deserialize_with = "or_default_at_end")]
    pub sealed: bool,
}

impl Signable for Query {
    const CONTEXT: &'static str = "rankcast receipt query 1";
}

/// What a publisher waits for from a receiver.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Need {
    /// The consumer whose receipt counts, if not the receiver's own.
    pub taken_by: Option<String>,
    /// Whether it needs a reply too.
    pub reply: bool,
}

/// Says that some receivers have not been heard to have some batches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reminder {
    /// What they owe.
    pub need: Need,
    /// They owe it for the first and the last of these, and if it is a reply or a consumer's, for all between.
    pub seqs: Range<Seq>,
    /// Their ids.
    pub who: Vec<Range<u32>>,
}

/// What a receiver tells the writer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// Its own receipt, and its consumers' under their names and their [`left_out`] names. A name may come often.
    pub receipts: Vec<(Option<String>, Receipt)>,
    /// Each counts only with a receipt for its batch.
    pub replies: Vec<Reply>,
    /// On a sealed stream, what travels in place of those.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "or_default_at_end")]
    pub sealed: Option<SealedReplies>,
}

/// The name for the batches that a consumer has left out. No consumer can have it, so a writer of release 0.5.0 passes
/// those receipts over.
pub fn left_out(consumer: &str) -> String {
    format!("{LEFT_OUT}{consumer}")
}

/// The name for those that it has left out, though an earlier run may have acted on them. They count only for replies.
pub fn in_doubt(consumer: &str) -> String {
    left_out(&left_out(consumer))
}

pub(crate) const LEFT_OUT: char = '!';

/// Replies that only their receiver and the writer can read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedReplies {
    /// The batch that the first answers, from which their key is derived.
    first: Seq,
    ciphertext: Bytes,
    tag: Tag,
}

/// [`Contents`] under a tag.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub struct Letter {
    /// The receiver.
    pub from: NodeId,
    /// A count, so that a repeat is not taken for a copy, and the contents.
    pub body: Bytes,
    /// Whether each node passes it on by both of its ways back. A large one first tries the quicker alone.
    pub forks: bool,
    /// The start of a keyed BLAKE3 hash of the writer's epoch and the body.
    pub tag: [u8; 16],
}

/// [`Contents`] under a signature, which costs a hundred times as much to check, but anyone can.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appeal {
    /// The deployment.
    pub deployment: DeploymentId,
    /// The stream.
    pub stream: StreamId,
    /// The receiver.
    pub from: NodeId,
    /// The number of the query that it answers. A receiver gets one appeal for each.
    pub query: (Epoch, u64),
    /// What it says.
    pub contents: Contents,
}

impl Signable for Appeal {
    const CONTEXT: &'static str = "rankcast receipt appeal 1";
}

/// What two nodes tag a stream's letters with.
#[derive(Clone)]
pub struct LetterKey {
    /// The other side's public key.
    pub(crate) far: PublicKey,
    secret: [u8; 32],
}

impl LetterKey {
    /// The key that `me` shares with the holder of `far`. It takes about 50 µs.
    pub fn new(me: &Identity, stream: StreamId, far: PublicKey) -> Option<Self> {
        let mut hasher = blake3::Hasher::new_derive_key("rankcast receipt letter 1");
        hasher.update(&me.key.agree(far)?).update(&me.mesh.deployment.0).update(&[stream.0]);
        Some(Self { far, secret: hasher.finalize().into() })
    }

    /// Puts a tag on a body.
    pub fn seal(&self, from: NodeId, epoch: Epoch, body: Bytes) -> Letter {
        Letter { from, forks: true, tag: self.tag(epoch, &body), body }
    }

    pub(crate) fn write(&self, from: NodeId, epoch: Epoch, count: u8, contents: &Contents) -> Letter {
        self.seal(from, epoch, encode(&(count, contents)))
    }

    pub(crate) fn read(&self, letter: &Letter, epoch: Epoch) -> Option<Contents> {
        self.is_true(letter, epoch)
            .then(|| decode::<(u8, Contents)>(&letter.body))?
            .map(|(_, contents)| contents)
    }

    /// Encrypts the replies, if there are any.
    pub(crate) fn encrypt(&self, replies: &[Reply]) -> Option<SealedReplies> {
        let first = replies.first()?.seq;
        let (ciphertext, tag) = self.for_replies(first).encrypt(&encode(&replies));
        Some(SealedReplies { first, ciphertext, tag })
    }

    pub(crate) fn decrypt(&self, sealed: &SealedReplies) -> Option<Vec<Reply>> {
        decode(&self.for_replies(sealed.first).decrypt(&sealed.ciphertext, &sealed.tag)?)
    }

    fn for_replies(&self, first: Seq) -> MessageKey {
        MessageKey(blake3::derive_key("rankcast sealed replies 1", &encode(&(self.secret, first))))
    }

    /// Whether a letter has the tag that [`Self::seal`] gives.
    pub fn is_true(&self, letter: &Letter, epoch: Epoch) -> bool {
        constant_time_eq_16(&self.tag(epoch, &letter.body), &letter.tag)
    }

    fn tag(&self, epoch: Epoch, body: &[u8]) -> [u8; 16] {
        let hash =
            blake3::Hasher::new_keyed(&self.secret).update(&epoch.to_le_bytes()).update(body).finalize();
        std::array::from_fn(|at| hash.as_bytes()[at])
    }
}
