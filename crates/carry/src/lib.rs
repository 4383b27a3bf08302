//! The live path: a source's [`Sender`], a relay's [`Mixer`] and a receiver's [`Collector`].
//!
//! Each serves one stream and does no I/O: frames and the time go in, and frames come out through an
//! [`Outbox`](rankcast_wire::Outbox). Spare packets or top-ups cover loss, decoding
//! covers errors, and a [`Collector`] reports whatever is left, so that it can be repaired.

mod addressed;
mod collector;
mod feed;
mod flights;
mod format;
mod gaps;
mod gate;
mod generations;
mod mixer;
mod outlet;
mod progress;
mod route;
mod sender;
mod tally;
mod top_up;

pub use addressed::ExtractParcel;
pub use collector::{Collected, Collector};
pub use feed::{Decline, Word};
pub use format::{FRAME_HEAD_BYTES, Framing, Label, Packet, Parcel, Rejoiner};
pub use gaps::{Cited, Gaps};
pub use gate::MissingPlan;
pub use mixer::{Mixer, Noticed};
pub use sender::Sender;
pub use tally::{Tallies, Tally};
pub use top_up::Retained;
