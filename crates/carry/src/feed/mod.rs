//! Whether a feed runs. Each end of its link holds it in one named state: see [`outbound`] and [`inbound`].
//!
//! A child *declines* a feed that it cannot use, and a parent *ends* one that it cannot send, and says why ([`word`]).
//!
//! A *dormant* feed takes a flight round a relay that is dead, slow or withholding, with no new plan. Its parent keeps each
//! parcel for a moment, and sends only a *notice* of it ([`offers`]). A child that still lacks the flight a
//! [grace](rankcast_plan::Feed::grace) later *calls* for it ([`calls`]). Only the first hop of such a detour waits, since
//! the flight's trail then shows who else must lack it ([`Need`]).

mod calls;
mod inbound;
mod need;
mod offers;
mod outbound;
mod stages;
mod word;

pub(crate) use inbound::Inbound;
pub(crate) use need::{Dormant, Need};
pub(crate) use outbound::Outbound;
pub(crate) use stages::{idle_links, supplied_children};
pub use word::{Decline, Word};

#[cfg(test)]
mod tests;
