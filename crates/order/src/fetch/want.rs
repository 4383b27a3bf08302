//! One thing that a node wants: who waits for it, and where it has been asked for.

use std::time::Duration;

use bytes::Bytes;
use rankcast_topology::LinkId;
use rankcast_wire::Time;

use super::ASK_LIFE;

/// What each hop takes off a request's life, so that one which goes round a ring dies out. It allows 80 hops.
const HOP_TOLL: Duration = Duration::from_millis(25);

/// Who waits. Owners share each link's window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owner {
    /// This node, for its own needs.
    Node,
    /// A local subscription, by the lowest number that was free. So it takes over the answers that are still queued
    /// for one that has left, and a client gains nothing by subscribing again.
    Subscription(usize),
    /// The neighbour on a link.
    Link(LinkId),
}

impl Owner {
    pub(super) fn link(self) -> Option<LinkId> {
        if let Self::Link(link) = self { Some(link) } else { None }
    }
}

#[derive(Clone, Default)]
pub(super) struct Want {
    pub owners: Vec<Waiter>,
    /// Oldest first. There is at most one for each link.
    pub tries: Vec<Try>,
    /// How often it has been refused, and by which link first. That one is to blame if another has it.
    pub refusals: u32,
    pub refuser: Option<LinkId>,
    /// What links have answered that was not enough alone.
    pub parts: Vec<(LinkId, Bytes)>,
    /// When this node learned that the log no longer has it.
    pub gone_at: Option<Time>,
}

/// One owner's wait for it.
#[derive(Clone, Copy)]
pub(super) struct Waiter {
    pub owner: Owner,
    /// When it stops waiting.
    pub until: Time,
    /// The owner's turn when it began to wait, which its cancels advance. Its line is sorted by that, and then by key. The
    /// lowest keys expire first, but by key alone a reader of old batches that keeps starting again would starve the rest.
    pub turn: u64,
}

/// A request on one link.
#[derive(Clone, Copy)]
pub(super) struct Try {
    pub link: LinkId,
    /// Whether the link led toward the log.
    pub near: bool,
    /// Whose share of the window it takes.
    pub payer: Owner,
    /// When it was first sent, and when last.
    pub sent: Time,
    pub resent: Time,
    /// Until then, word that it was lost is taken to answer a reminder from before it was last sent.
    pub echoes_until: Time,
    /// When it lapses. After a refusal, when the link may be asked again.
    pub until: Time,
    pub coded: bool,
    pub stand: Stand,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stand {
    /// An answer is expected.
    Open,
    /// An answer is still welcome, but another link is asked too.
    Doubted,
    Refused,
}

impl Want {
    pub fn waiter(&self, owner: Owner) -> Option<&Waiter> {
        self.owners.iter().find(|waiter| waiter.owner == owner)
    }

    /// Whether a link must be asked.
    pub fn is_ready(&self) -> bool {
        self.tries.iter().all(|tried| tried.stand != Stand::Open)
    }

    /// Whether an owner or a refusal has lapsed, or a request would `gain` so much life by a renewal.
    pub fn is_due(&self, gain: Duration, now: Time) -> bool {
        let renewed = now + self.life(now);
        self.owners.iter().any(|waiter| waiter.until <= now)
            || self.tries.iter().any(|tried| match tried.stand {
                Stand::Refused => tried.until <= now,
                _ => tried.until + gain <= renewed,
            })
    }

    /// The requests that may yet be answered.
    pub fn in_flight(&self) -> impl Iterator<Item = &Try> {
        self.tries.iter().filter(|tried| tried.stand != Stand::Refused)
    }

    pub fn on(&mut self, link: LinkId) -> Option<&mut Try> {
        self.tries.iter_mut().find(|tried| tried.link == link && tried.stand != Stand::Refused)
    }

    pub fn has_part_from(&self, link: LinkId) -> bool {
        self.parts.iter().any(|&(from, _)| from == link)
    }

    /// The neighbours that wait for it.
    pub fn askers(&self) -> impl Iterator<Item = LinkId> {
        self.owners.iter().filter_map(|waiter| waiter.owner.link())
    }

    /// Whether `link` can be asked: it has not been, and somebody else waits.
    pub fn may_ask(&self, link: LinkId) -> bool {
        self.tries.iter().all(|tried| tried.link != link)
            && self.owners.iter().any(|waiter| waiter.owner != Owner::Link(link))
    }

    /// How long a request that is sent now would stand.
    pub fn life(&self, now: Time) -> Duration {
        let until = self.owners.iter().map(|waiter| waiter.until).max().unwrap_or_default();
        until.since(now).saturating_sub(HOP_TOLL).min(ASK_LIFE)
    }
}
