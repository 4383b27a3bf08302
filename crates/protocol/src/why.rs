//! Why a receiver is late, as `rankcast why` and the console show it.

use rankcast_wire::LinkFault;
use serde::{Deserialize, Serialize};

use crate::status::{ConsumerLag, State};

/// A monitor's answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Why {
    /// The monitor.
    pub monitor: String,
    /// The receiver that it was asked about.
    pub receiver: String,
    /// Whether more figures are on their way.
    pub pending: bool,
    /// The receiver's streams.
    pub streams: Vec<Stream>,
    /// The faults that concern it. Those that explain its lateness come first.
    pub causes: Vec<Cause>,
    /// Whether it is late and why, in one sentence.
    pub verdict: String,
}

/// One stream at the receiver.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stream {
    /// Its name.
    pub name: String,
    /// Its state, unless the receiver is unheard.
    pub state: Option<State>,
    /// Whether over a twentieth of its latest batches were late.
    pub late: bool,
    /// Their mean delay, if any came within a minute.
    pub delay_ms: Option<f64>,
    /// The delay that its plan foresees for this receiver.
    pub planned_ms: Option<f64>,
    /// A batch that takes longer is late.
    pub late_after_ms: Option<f64>,
    /// Its present route, from the source on.
    pub hops: Vec<Hop>,
    /// Its consumers.
    pub consumers: Vec<ConsumerLag>,
}

/// One direction of a link on a route. A measured figure is missing while the end that knows it has not answered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hop {
    /// The link.
    pub link: String,
    /// Its sender.
    pub from: String,
    /// Its other end.
    pub to: String,
    /// Whether it carries only the flights that the usual feed fails to bring.
    pub dormant: bool,
    /// Half of its round trip.
    pub delay_ms: Option<f64>,
    /// The topology's figure.
    pub declared_delay_ms: f64,
    /// The share of datagrams that it has lately lost.
    pub loss: Option<f64>,
    /// The topology's figure.
    pub declared_loss: f64,
    /// What it is sent, of all streams.
    pub use_mbit: Option<f64>,
    /// What it has been measured to carry, if it is narrow.
    pub capacity_mbit: Option<f64>,
    /// The topology's figure, if it has one.
    pub declared_capacity_mbit: Option<f64>,
    /// What is wrong with it, in either direction.
    pub faults: Vec<LinkFault>,
}

/// Something that is wrong.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cause {
    /// What is wrong, and with what kind of thing.
    #[serde(flatten)]
    pub fault: Fault,
    /// The link, node or consumer. It is empty for a subscriber that has no name.
    pub name: String,
    /// Whether it explains why the receiver is late now.
    pub explains: bool,
    /// The same in words, with its figures.
    pub text: String,
}

/// What is wrong, and with what kind of thing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "of", content = "kind")]
pub enum Fault {
    /// A link, by the word of one of its ends. It accuses neither.
    Link(LinkFault),
    /// A node.
    Node(NodeFault),
    /// One of the receiver's applications.
    Consumer(ConsumerFault),
}

/// What is wrong with a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeFault {
    /// It says that it is short of processor time.
    Stalled,
    /// The monitor does not hear it.
    Unheard,
}

/// What is wrong with a consumer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConsumerFault {
    /// It hangs, or cannot keep up.
    Slow,
    /// It does not read at this receiver, and batches wait for it.
    Absent,
}

/// A time in words, to two or three digits.
pub fn time(ms: f64) -> String {
    match ms {
        ..9.95 => format!("{ms:.1} ms"),
        ..1e3 => format!("{ms:.0} ms"),
        ..1e5 => format!("{:.1} s", ms / 1e3),
        _ => format!("{:.0} s", ms / 1e3),
    }
}

/// A rate in words, to two or three digits.
pub fn rate(mbit: f64) -> String {
    match mbit {
        ..1.0 => format!("{:.0} kbit/s", mbit * 1e3),
        ..10.0 => format!("{mbit:.1} Mbit/s"),
        _ => format!("{mbit:.0} Mbit/s"),
    }
}

/// A share in words, to two digits.
pub fn percent(share: f64) -> String {
    let digits = [0.1, 0.01].iter().filter(|&&bound| share > 0.0 && share < bound).count();
    format!("{:.digits$}%", 100.0 * share)
}
