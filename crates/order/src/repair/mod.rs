//! [`rankcast_wire::Topic::Repair`]: fetching verified batches, and serving them from memory.

mod depot;
mod gather;
mod held;
mod parcel;
mod part;
mod queue;
mod referrals;
mod rush;
mod short;
mod supply;

pub(crate) use depot::Depot;
pub use held::Corrected;
pub(crate) use held::Packets;
pub(crate) use parcel::Dispatch;
pub use part::SpoiledPart;
use rankcast_wire::{Counter, Outbox, decode};
pub(crate) use referrals::Referrer;
pub(crate) use rush::Rush;
pub(crate) use supply::{Arrival, Supply};

use crate::message::RepairMessage;

/// Above the largest batch under the widest code.
const MAX_MESSAGE_BYTES: usize = 3 << 20;

/// The repair message in `bytes`. Anything else is counted as malformed.
pub(crate) fn parse(bytes: &[u8], out: &mut Outbox) -> Option<RepairMessage> {
    let message = Some(bytes).filter(|bytes| bytes.len() <= MAX_MESSAGE_BYTES).and_then(decode);
    out.count(Counter::Malformed, message.is_none().into());
    message
}
