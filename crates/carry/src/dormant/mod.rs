//! Dormant feeds, which take a flight round a relay that is dead, slow or withholding, with no new plan.
//!
//! The parent of such a feed keeps each parcel for a moment, and sends only a *notice* that it has the flight. A child
//! that still lacks the flight [`Feed::GRACE`](rankcast_plan::Feed::GRACE) later *calls* for it. Mixed packets are
//! interchangeable, so nothing has to be agreed, and the child's usual feed stays as it is.
//!
//! A relay that calls also warns its usual parent, which may be cut off too. That one calls back at once and warns its
//! own, so a flight runs against the tree as fast as along it.

mod calls;
mod offers;

pub(crate) use calls::Calls;
pub(crate) use offers::Offers;

#[cfg(test)]
mod tests;
