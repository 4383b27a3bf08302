//! What a liar is to do, and its account of what it did.

use serde::{Deserialize, Serialize};

/// One relay's misbehaviour over one span of time. A relay may have several.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Liar {
    /// The relay's name.
    pub relay: String,
    /// How it lies.
    pub kind: LieKind,
    /// When it starts, in seconds after the load does.
    pub from: f64,
    /// When it stops, if ever.
    pub until: Option<f64>,
    /// The dimensions of the error space that it draws for each generation.
    pub rank: Rank,
    /// In how many generations it lies.
    pub amount: Amount,
    /// The least time between two lies, in seconds.
    pub every: f64,
    /// The neighbours that it lies to. Empty means all.
    pub victims: Vec<String>,
    /// Relays that lie in the same generations, and whose packets it hides from auditors.
    pub colluders: Vec<String>,
    /// A relay that it accuses falsely.
    pub accuse: Option<String>,
    /// Whether it alters only the spare packets of each slice.
    pub spares_only: bool,
    /// How long [`LieKind::Delay`] holds traffic, in seconds. It lets all go when it stops.
    pub delay: f64,
    /// What [`LieKind::FalseWord`] says.
    #[serde(default)]
    pub says: FalseWord,
}

impl Liar {
    /// A relay that adds a signed error of this rank to every generation, for all neighbours and for good.
    pub fn errors(relay: String, rank: u8) -> Self {
        Self {
            relay,
            kind: LieKind::Error,
            from: 0.0,
            until: None,
            rank: Rank::Of(rank),
            amount: Amount::Share(1.0),
            every: 0.0,
            victims: Vec::new(),
            colluders: Vec::new(),
            accuse: None,
            spares_only: false,
            delay: 0.0,
            says: FalseWord::default(),
        }
    }
}

/// A way to lie.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LieKind {
    /// Adds a random error, and signs it.
    #[default]
    Error,
    /// Flips one bit, and signs it.
    FlipBit,
    /// Alters only coefficients, and signs them.
    Coefficients,
    /// Sends a valid codeword of other bytes.
    Forge,
    /// Sends an old batch under a new number.
    Replay,
    /// Signs statements that are not admissible.
    Malformed,
    /// Sends false bytes in repairs.
    Repair,
    /// Signs true roots, and sends other bytes.
    FalseBytes,
    /// Sends altered packets with no statement. They reach no decoder, so it only withholds.
    NoStatement,
    /// Sends altered packets, with random bytes for their statement.
    GarbageStatement,
    /// Signs for altered packets, and sends half of the voucher.
    TruncatedStatement,
    /// Sends altered packets with the statement of its previous emission.
    OtherStatement,
    /// Signs for altered packets, and leaves the source's statement out of the trail.
    IncompleteTrail,
    /// Signs a statement that leaves out the generations that it altered.
    OtherGenerations,
    /// Holds everything back, and alters nothing.
    Delay,
    /// Drops data while it answers liveness checks.
    Drop,
    /// Leaves single live flights, heartbeats and denials out, and passes the rest on. It answers every repair.
    Omit,
    /// Says what is not so about a feed or a repair. If that is the end of a feed, it also drops its share of the live flights, and no repair.
    FalseWord,
}

/// A word of flow control that a liar says with no cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FalseWord {
    /// To children: it has no time for their feeds.
    #[default]
    NoTime,
    /// Their links have no room.
    NoRoom,
    /// A backlog needs their links.
    Backlog,
    /// They have declined their feeds.
    Declined,
    /// Its own feeds have ended.
    Unfed,
    /// To parents: it cannot take their feeds.
    Unable,
    /// To parents: it lacks the whole stream, which is about to expire.
    Expiring,
    /// To children, in place of every answer: it cannot get any batch.
    Refused,
    /// To children, in place of every answer: a ping for them to acknowledge.
    Ping,
}

impl FalseWord {
    /// Whether the liar sends no repair while it says this.
    pub fn replaces_answers(self) -> bool {
        matches!(self, Self::Refused | Self::Ping)
    }
}

impl LieKind {
    /// The lies that only the next node sees, because no valid statement vouches for their packets.
    pub const UNVOUCHED: [Self; 7] = [
        Self::FalseBytes,
        Self::NoStatement,
        Self::GarbageStatement,
        Self::TruncatedStatement,
        Self::OtherStatement,
        Self::IncompleteTrail,
        Self::OtherGenerations,
    ];
}

/// The rank of a liar's errors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Rank {
    /// Every packet gets an error of its own.
    Unlimited,
    /// One error space of this many dimensions serves all links, emissions and repairs.
    #[serde(untagged)]
    Of(u8),
}

/// In how many generations a liar lies.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Amount {
    /// This share of those that it forwards.
    Share(f64),
    /// Exactly this many, over all streams and restarts.
    Count(u64),
}

/// One generation in which a liar lied. A generation may be recorded again, as for a second
/// emission or a repair.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lie {
    /// The stream's name.
    pub stream: String,
    /// The batch's number.
    pub seq: u64,
    /// The neighbours that were sent altered packets.
    pub to: Vec<String>,
    /// The links that they went over.
    pub links: Vec<String>,
    /// Whether the lie cites packets that an accomplice altered and hides.
    pub covered: bool,
    /// Links by which the plan takes it to a node that decodes, through relays that have no other feed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub onward: Vec<String>,
}

/// One [`Liar`]'s clock and record. It is shared by the relay's lanes, and outlives a restart.
pub trait LiarLog: Send + Sync {
    /// Seconds since the load began. It is negative before then.
    fn now(&self) -> f64;

    /// Asks leave to lie in one more generation. It is refused outside the liar's span, sooner than
    /// [`Liar::every`] after the last lie, and past an [`Amount::Count`].
    fn claim(&self) -> bool;

    /// Notes a lie as it is sent.
    fn record(&self, lie: Lie);
}
