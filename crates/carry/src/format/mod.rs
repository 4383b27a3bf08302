//! How an emission crosses one link.
//!
//! The slice of an emission that goes down one link is a *parcel*. Its *manifest* is a [`Label`]
//! and then the voucher. Unless the feed has top-ups, the manifest is erasure-coded, and so are
//! small packets, where one lost frame would take more than the plan's spares. A narrow flight's
//! packets are *inline*: they end the manifest, so that one parity serves for all.
//!
//! A relay may send a large flight's first generations ahead of the manifest, with a *preview*.

mod frame;
pub(crate) mod manifest;
mod notice;
mod pack;
mod parcel;
mod preview;
mod request;
mod serial;
mod unpack;

pub use frame::FRAME_HEAD_BYTES;
pub(crate) use frame::{Frame, Head, Kind};
pub(crate) use manifest::{Evidence, Part, Shards};
pub(crate) use notice::Signal;
pub use pack::Framing;
pub(crate) use pack::{Draft, Packed, Sheet, pack};
pub use parcel::{Label, Packet, Parcel, Rejoiner};
pub(crate) use preview::{Preview, ahead};
pub(crate) use request::FrameSet;
pub(crate) use serial::{Newest, Serials};
pub(crate) use unpack::Unpacker;

/// What keeping a frame costs beyond its bytes, so that a flood of tiny ones fills a quota too.
const KEEPING_BYTES: usize = 128;
