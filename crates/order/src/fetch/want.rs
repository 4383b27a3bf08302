//! One thing that a node wants: who waits for it, and where it has been asked for.

use std::time::Duration;

use rankcast_topology::LinkId;
use rankcast_wire::{Time, api::Ticket, earliest};

use super::ASK_LIFE;

/// A request with less life than this is not sent.
pub(super) const LEAST_LIFE: Duration = Duration::from_millis(100);
/// What each hop takes off a request's life.
const HOP_TOLL: Duration = Duration::from_millis(25);
/// A reminder is sent when it would add this much to a request's life.
const RENEWAL: Duration = Duration::from_secs(1);
/// Reminders go at multiples of this, so that many share a message and a wake-up.
const REMINDER_STEP_US: u64 = 500_000;

/// Who waits. Owners take turns at the links' windows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owner {
    /// This node, for its own needs.
    Node,
    /// A local subscription.
    Subscription(Ticket),
    /// The neighbour on a link.
    Link(LinkId),
}

#[derive(Default)]
pub(super) struct Want {
    /// Each with the time at which it stops waiting.
    pub owners: Vec<(Owner, Time)>,
    /// The requests that stand, oldest first. There is at most one for each link.
    pub tries: Vec<Try>,
    /// How often it has been refused.
    pub refusals: u32,
    /// Its entry among the timers.
    pub due: Time,
}

/// A request on one link.
#[derive(Clone, Copy)]
pub(super) struct Try {
    pub link: LinkId,
    /// Whether the link led toward the log.
    pub near: bool,
    pub sent: Time,
    /// From then on the link may be asked again.
    pub until: Time,
    pub stand: Stand,
    /// Present if the answer may come as frames.
    pub probe: Option<Probe>,
}

/// Nothing sends frames again. So a late request is followed by reminders, and a neighbour that no longer
/// has the request says that the answer was lost.
#[derive(Clone, Copy)]
pub(super) struct Probe {
    pub due: Time,
    pub sent: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stand {
    /// An answer is expected by this time. The request takes room in the link's window.
    Waiting(Time),
    /// It may have gone round a ring. Other links are asked too, but until this time none that waits here.
    Doubted(Time),
    /// An answer is still welcome, but other links are asked too. It takes room only from its own owners.
    Overdue,
    Refused,
}

impl Try {
    pub fn is_waiting(&self) -> bool {
        matches!(self.stand, Stand::Waiting(_))
    }
}

impl Want {
    /// Each link that is late with it, paired with each owner.
    pub fn debts(&self) -> impl Iterator<Item = (LinkId, Owner)> {
        let late =
            self.tries.iter().filter(|tried| matches!(tried.stand, Stand::Overdue | Stand::Doubted(_)));
        late.flat_map(|tried| self.owners.iter().map(|&(owner, _)| (tried.link, owner)))
    }

    pub fn is_waiting(&self) -> bool {
        self.tries.iter().any(Try::is_waiting)
    }

    pub fn stand(&self, link: LinkId) -> Option<Stand> {
        self.tries.iter().find(|tried| tried.link == link).map(|tried| tried.stand)
    }

    /// A neighbour has asked for it. That may be this node's own detour, come back round a ring.
    pub fn doubt_detours(&mut self) {
        for tried in self.tries.iter_mut().filter(|tried| !tried.near) {
            if let Stand::Waiting(expected) = tried.stand {
                tried.stand = Stand::Doubted(expected);
            }
        }
    }

    pub fn is_doubted(&self) -> bool {
        self.tries.iter().any(|tried| matches!(tried.stand, Stand::Doubted(_)))
    }

    /// Whether a request that stands for it was sent before `time`.
    pub fn is_older_than(&self, time: Time) -> bool {
        self.tries.first().is_some_and(|tried| tried.sent < time)
    }

    /// The neighbours that wait for it.
    pub fn askers(&self) -> impl Iterator<Item = LinkId> {
        self.owners.iter().filter_map(|&(owner, _)| match owner {
            Owner::Link(link) => Some(link),
            _ => None,
        })
    }

    /// How long a request that is sent now would stand.
    pub fn life(&self, now: Time) -> Duration {
        let until = self.owners.iter().map(|&(_, until)| until).max().unwrap_or_default();
        until.since(now).saturating_sub(HOP_TOLL).min(ASK_LIFE)
    }

    /// When to remind a link of its request: to probe it, or to renew it if the owners wait long enough.
    pub fn reminder(&self, tried: &Try) -> Option<Time> {
        let due = (tried.until + RENEWAL).0.saturating_sub(ASK_LIFE.as_micros() as u64);
        let renewal = (self.life(tried.until) >= RENEWAL).then_some(Time(due - due % REMINDER_STEP_US));
        let probe = tried.probe.map(|probe| probe.due).filter(|&due| self.life(due) >= LEAST_LIFE);
        earliest([renewal, probe]).filter(|_| tried.stand != Stand::Refused)
    }

    /// When an owner or a request next lapses, an answer falls overdue, or a reminder is due.
    pub fn next_change(&self) -> Time {
        let tries = self.tries.iter().map(|tried| match tried.stand {
            Stand::Waiting(expected) | Stand::Doubted(expected) => expected.min(tried.until),
            _ => tried.until,
        });
        let reminders = self.tries.iter().filter_map(|tried| self.reminder(tried));
        tries.chain(reminders).chain(self.owners.iter().map(|&(_, until)| until)).min().unwrap_or_default()
    }
}
