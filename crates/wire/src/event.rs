//! What a node tells operators. Events use names, so they stay readable without the topology.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

use crate::Seq;

/// An alarm is raised again this often while its cause lasts.
pub const REMIND: std::time::Duration = std::time::Duration::from_secs(300);

/// One line of a node's event log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// A relay lied. `proof` is the proof's file in the node's folder. Without one, this node
    /// itself got bytes that the relay had sealed and not signed. A monitor always has a proof.
    Named { relay: String, proof: Option<String> },
    /// A relay downstream of a liar can be neither cleared nor convicted. It may well be honest.
    Unverifiable { relay: String },
    /// An error's structure points to these links.
    EntryLinks { stream: String, links: Vec<String> },
    /// A link is faulty in the direction of `ends`. This accuses neither end.
    BadLink { link: String, ends: [String; 2], kind: LinkFault },
    /// A reception had errors above the code's bound.
    Refused { stream: String, seq: Seq },
    /// The batches from `first` to `last` expired before this receiver had them.
    Expired { stream: String, first: Seq, last: Seq },
    /// A restart of the log gave up the numbers from `first` to `last`. Any batches that had them are lost.
    Voided { stream: String, first: Seq, last: Seq },
    /// The node moved to a new topology.
    Topology { version: u64 },
    /// On a monitor: the node `by` signed that this happened to it.
    Reported { by: String, what: Box<Event> },
    /// Something needs an operator. `kind` is a fixed word, and `detail` says what to do.
    Alarm { kind: String, detail: String },
    /// On a monitor: how the receiver `by` stood with its streams. `signed` is its own word in base64,
    /// under the key that the topology's `version` lists for it.
    Progress { by: String, streams: BTreeMap<String, StreamStatus>, version: u64, signed: String },
    /// The second of `ends` says that the first sealed false bytes. One of them lies, and nothing shows which.
    Suspected { link: String, ends: [String; 2] },
    /// `source` has become the writer in place of `from`: by itself if `automatic`, and else at an operator's word.
    Takeover { stream: String, source: String, from: String, epoch: crate::Epoch, automatic: bool },
}

impl Event {
    /// Every value of a line's `event` field.
    pub const NAMES: [&str; 13] = [
        "named",
        "unverifiable",
        "entry_links",
        "bad_link",
        "refused",
        "expired",
        "voided",
        "topology",
        "reported",
        "alarm",
        "progress",
        "suspected",
        "takeover",
    ];
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Named { relay, proof: Some(proof) } => {
                write!(f, "relay {relay} lied; the proof is {proof}")
            }
            Self::Named { relay, proof: None } => {
                write!(f, "relay {relay} sent bytes that it had not signed")
            }
            Self::Unverifiable { relay } => write!(f, "relay {relay} can be neither cleared nor convicted"),
            Self::EntryLinks { stream, links } => write!(f, "errors enter {stream} on {}", links.join(", ")),
            Self::BadLink { link, ends: [from, to], kind } => {
                write!(f, "link {link}, from {from} to {to}: {kind}")
            }
            Self::Refused { stream, seq } => write!(f, "a reception of batch {seq} of {stream} was refused"),
            Self::Expired { stream, first, last } => {
                write!(f, "batches {first} to {last} of {stream} expired")
            }
            Self::Voided { stream, first, last } => {
                write!(f, "a restart of the log of {stream} gave up numbers {first} to {last}")
            }
            Self::Topology { version } => write!(f, "topology version {version} is in force"),
            Self::Reported { by, what } => write!(f, "{by} reports: {what}"),
            Self::Alarm { kind, detail } => write!(f, "{kind}: {detail}"),
            Self::Takeover { stream, source, from, epoch, automatic } => {
                let why = if *automatic { ", which had failed" } else { "" };
                write!(f, "{source} writes {stream} from epoch {epoch}, in place of {from}{why}")
            }
            Self::Progress { by, .. } => write!(f, "{by} signed its progress"),
            Self::Suspected { link, ends: [from, to] } => {
                write!(f, "link {link} is suspected: {to} says that {from} sent false bytes")
            }
        }
    }
}

/// How a node stands with one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamStatus {
    /// Its state.
    pub state: State,
    /// The newest number that it knows to be committed.
    pub newest: Seq,
    /// How many batches its slowest subscriber or consumer has yet to get through, or else the receiver lacks.
    pub lag: u64,
}

/// A node's state in a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// A receiver that is current, a source that writes, or a keeper that counts.
    Live,
    /// A source that is not the writer.
    Standby,
    /// A receiver or a keeper that is catching up.
    Behind,
    /// A receiver that hears nothing recent from the source.
    Silent,
}

/// What is wrong with a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkFault {
    /// Nothing arrives.
    Down,
    /// It carries under half of what is declared.
    Narrow,
    /// Its round trip is far longer than declared.
    Slow,
    /// It loses far more than declared.
    Lossy,
    /// Datagrams fail their seal.
    Corrupting,
    /// The planned traffic does not come in time, and one of its ends says that it is short of processor time.
    Overloaded,
    /// It answers, but the planned traffic does not come.
    Withholding,
    /// Packets pass the seal, and fail their statement or have none.
    FalsePackets,
}

impl fmt::Display for LinkFault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Down => "down",
            Self::Narrow => "narrow",
            Self::Slow => "slow",
            Self::Lossy => "lossy",
            Self::Corrupting => "corrupting",
            Self::Overloaded => "overloaded",
            Self::Withholding => "withholding",
            Self::FalsePackets => "false packets",
        })
    }
}
