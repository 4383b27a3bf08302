//! Getting fresh heads from neighbours, and the rules of asking that [repair](crate::repair) shares with that.

mod fetcher;
mod quota;

use std::{collections::BTreeMap, time::Duration};

pub(crate) use fetcher::Fetcher;
pub(crate) use quota::{Asked, Quotas};
use rankcast_topology::LinkId;
use rankcast_wire::{Budget, Carriage, Outbox, Time, Topic, encode};

use crate::{Nonce, message::HeadMessage};

/// The longest that a request stands unless it is renewed: three renewals, so that one may be lost and one late.
pub(crate) const ASK_LIFE: Duration = RENEWAL.saturating_mul(3);
/// A node's own requests are renewed this often. Those of neighbours are renewed as they are, at half the gain.
pub(crate) const RENEWAL: Duration = Duration::from_secs(1);
/// How often all requests are looked at, and so how long one waits after its first refusal.
pub(crate) const SWEEP: Duration = Duration::from_millis(100);
/// What each hop takes off a request's life, so that one which goes round a ring dies out. It allows 80 hops.
const HOP_TOLL: Duration = Duration::from_millis(25);
/// The most keys in one message, which then fits a few packets.
pub(crate) const MAX_KEYS: usize = 256;
/// Each suspension is twice as long as the last, up to this.
const MAX_SUSPENSION: Duration = Duration::from_secs(32);

/// Who waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owner {
    /// This node, for its own needs.
    Node,
    /// A local subscription, by the lowest number that was free, so that a client gains no probes by subscribing again.
    Subscription(usize),
    /// The neighbour on a link.
    Link(LinkId),
}

impl Owner {
    pub fn link(self) -> Option<LinkId> {
        if let Self::Link(link) = self { Some(link) } else { None }
    }
}

/// How long a request stands that is sent now, for somebody who waits `until` then.
pub(crate) fn life_until(until: Time, now: Time) -> Duration {
    until.since(now).saturating_sub(HOP_TOLL).min(ASK_LIFE)
}

/// How long a link is left alone after one more refusal. It doubles, up to a small part of any batch's life.
pub(crate) fn pause_after(refusals: u32) -> Duration {
    SWEEP * (1 << refusals.min(3)) - SWEEP / 2
}

/// One owner's probes: two a second, as more would keep a slow mesh slow, and one that wins moves all requests. When a
/// relay dies, several ways may lead through it, so there are enough at once to try them all.
pub(crate) fn probe_budget() -> Budget {
    Budget::new(2.0, 16)
}

/// A link that has failed where another did not is asked last for a while.
#[derive(Default)]
pub(crate) struct Suspension {
    length: Duration,
    until: Time,
}

impl Suspension {
    pub fn holds(&self, now: Time) -> bool {
        now < self.until
    }

    /// Whether the link has been suspended, and not yet forgiven.
    pub fn has_failed(&self, now: Time) -> bool {
        !self.length.is_zero() && now.since(self.until) <= 2 * MAX_SUSPENSION
    }

    /// Suspends it, for so long if that is its `first` failure.
    pub fn begin(&mut self, first: Duration, now: Time) {
        if !self.holds(now) {
            self.length = if self.has_failed(now) { (2 * self.length).min(MAX_SUSPENSION) } else { first };
            self.until = now + self.length;
        }
    }

    /// It has answered where another link did not.
    pub fn pardon(&mut self, now: Time) {
        self.until = self.until.min(now);
    }
}

/// Tells neighbours that their nonces cannot be answered.
pub(crate) fn refuse(requests: impl IntoIterator<Item = (LinkId, Nonce)>, out: &mut Outbox) {
    for (link, keys) in by_link(requests) {
        for keys in keys.chunks(MAX_KEYS) {
            out.send_by(Carriage::Soft, link, Topic::Head, encode(&HeadMessage::Lack(keys.to_vec())));
        }
    }
}

/// Groups items by their link, in order.
pub(crate) fn by_link<T>(items: impl IntoIterator<Item = (LinkId, T)>) -> BTreeMap<LinkId, Vec<T>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    items.into_iter().for_each(|(link, item)| groups.entry(link).or_default().push(item));
    groups
}
