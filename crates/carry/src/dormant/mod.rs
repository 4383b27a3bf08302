//! Dormant feeds, which take a flight round a relay that is dead, slow or withholding, with no new plan.
//!
//! The parent of such a feed keeps each parcel for a moment, and sends only a *notice* that it has the flight. A child
//! that still lacks the flight a [grace](rankcast_plan::Feed::grace) later *calls* for it. Mixed packets are
//! interchangeable, so nothing has to be agreed, and the child's usual feed stays as it is.
//!
//! Only the first hop of a detour waits. After it, the flight's own trail shows who else must lack it ([`Need`]).
//!
//! A second copy is work, and a shortage of processor time must not bring more work. So only one feed runs for long: a child
//! *dismisses* a dormant one that it can do without, or *mutes* a usual one that is late ([`race`]). And it calls no dormant
//! feed while flights are late by every way ([`breaker`]).

mod breaker;
mod calls;
mod child;
mod offers;
mod race;

pub(crate) use calls::Calls;
pub(crate) use child::{Dormant, Need};
pub(crate) use offers::Offers;

#[cfg(test)]
mod tests;
