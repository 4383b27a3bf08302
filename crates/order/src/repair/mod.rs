//! [`rankcast_wire::Topic::Repair`]: fetching verified batches, and serving them from memory.
//!
//! A [`child`] states one cursor on each uplink, and its [`parent`] serves that as the link has room. The rules F3 to F9 are in
//! `journal/flow-control.md`.

mod child;
mod depot;
mod gather;
mod held;
mod keyed;
mod parcel;
mod parent;
mod part;
mod referrals;
mod supply;
mod want;

use std::ops::Range;

pub(crate) use child::{Fetcher, Reader, own_life};
pub(crate) use depot::Depot;
pub use held::Corrected;
pub(crate) use held::{Held, Packets};
pub(crate) use parent::Server;
pub use part::SpoiledPart;
use rankcast_wire::{Counter, Outbox, Seq, decode};
pub(crate) use referrals::Referrer;
pub(crate) use supply::Supply;
pub(crate) use want::{Debounce, Want, count, overlap};

use crate::message::RepairMessage;

/// Above the largest batch under the widest code.
const MAX_MESSAGE_BYTES: usize = 3 << 20;

/// Which numbers the log holds, as far as a node knows.
#[derive(Clone)]
pub(crate) struct Known {
    /// Nobody has those below this one, so they are not asked for.
    pub gone: Seq,
    /// These are worth a search.
    pub held: Range<Seq>,
}

/// The repair message in `bytes`. Anything else is counted as malformed.
pub(crate) fn parse(bytes: &[u8], out: &mut Outbox) -> Option<RepairMessage> {
    let message = Some(bytes).filter(|bytes| bytes.len() <= MAX_MESSAGE_BYTES).and_then(decode);
    out.count(Counter::Malformed, message.is_none().into());
    message
}
