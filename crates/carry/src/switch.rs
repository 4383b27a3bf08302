//! Leaving a link's live feed out, so that catching up has the link.
//!
//! A receiver that is behind says so to its uplinks, and so does a relay whose children all have. A parent then leaves
//! the feed out, and keeps the stream if it can. But while the child's requests wait on something further up,
//! that would free nothing and add to them. So the feed stays on, and the receiver stores it.
//! Only a child that is overloaded, or whose store is full, goes without it in any case, as it would have to drop it and then fetch it.
//! A relay whose children are all away says that too. It is still fed, but does not keep its parent's feed on against one that is behind.
//! What a child says lapses unless it is renewed, so a lost message or a restart never leaves a feed off.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use rankcast_plan::Feed;
use rankcast_topology::LinkId;
use rankcast_wire::{Counter, Outbox, Time, Topic};

use crate::route::Route;

/// A request outlasts two lost renewals.
const RENEW: Duration = Duration::from_millis(500);
const LAPSE: Duration = RENEW.saturating_mul(3);

/// Whole messages.
const OVERLOADED: &[u8] = &[0];
const BEHIND: &[u8] = &[0, 1];
const CURRENT: &[u8] = &[2];
const AWAY: &[u8] = &[2, 1];

/// Why a child can do without its feed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reason {
    #[default]
    Behind,
    /// It cannot take the feed at all.
    Overloaded,
    /// It is a relay, and all of its own children are away. Or it is an idle receiver that has only just started.
    Away,
}

impl Reason {
    fn word(self) -> &'static [u8] {
        match self {
            Self::Behind => BEHIND,
            Self::Overloaded => OVERLOADED,
            Self::Away => AWAY,
        }
    }
}

/// The child's side: the links on which it has said that it can do without the feed.
#[derive(Debug, Default)]
pub struct Switch {
    pub off: BTreeSet<LinkId>,
    pub reason: Reason,
    renew_at: Time,
    /// When each link that has been off was last turned on.
    resumed: BTreeMap<LinkId, Time>,
}

impl Switch {
    pub fn is_on(&self) -> bool {
        self.off.is_empty()
    }

    /// Whether a link is on, and had been for so `long` by `then`.
    pub fn had_been_on(&self, link: LinkId, long: Duration, then: Time) -> bool {
        !self.off.contains(&link) && self.resumed.get(&link).is_none_or(|&at| at + long <= then)
    }

    /// Whether it has said that it would rather go without the feed.
    pub fn declines(&self) -> bool {
        !self.is_on() && self.reason != Reason::Away
    }

    /// Tells parents of any change, and of all when a renewal is due.
    pub fn set(&mut self, off: BTreeSet<LinkId>, reason: Reason, out: &mut Outbox) {
        let now = out.now;
        let mut say = |link: &LinkId, word| out.send_bytes(*link, Topic::Feed, Bytes::from_static(word));
        self.off.difference(&off).for_each(|link| say(link, CURRENT));
        self.resumed.extend(self.off.difference(&off).map(|&link| (link, now)));
        if std::mem::replace(&mut self.reason, reason) != reason || now >= self.renew_at {
            self.off.clear();
            self.renew_at = now + RENEW;
        }
        off.difference(&self.off).for_each(|link| say(link, reason.word()));
        self.off = off;
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.is_on()).then_some(self.renew_at)
    }
}

/// The parent's side.
#[derive(Debug, Default)]
pub struct Muted {
    /// The children that are behind, until when that holds, and whether they are overloaded.
    behind: BTreeMap<LinkId, (Time, bool)>,
    /// The relays whose children are all away, and until when that holds.
    away: BTreeMap<LinkId, Time>,
    /// Those whose requests wait on something further up.
    pub starved: Vec<LinkId>,
}

impl Muted {
    pub fn message(&mut self, link: LinkId, bytes: &[u8], out: &mut Outbox) {
        if ![OVERLOADED, BEHIND, CURRENT, AWAY].contains(&bytes) {
            return out.count(Counter::Malformed, 1);
        }
        let now = out.now;
        self.behind.insert(
            link,
            (if [BEHIND, OVERLOADED].contains(&bytes) { now + LAPSE } else { now }, bytes == OVERLOADED),
        );
        self.away.insert(link, if bytes == AWAY { now + LAPSE } else { now });
    }

    pub fn forget(&mut self, link: LinkId) {
        self.behind.remove(&link);
        self.away.remove(&link);
    }

    pub fn is_away(&self, link: LinkId, now: Time) -> bool {
        self.away.get(&link).is_some_and(|&until| now < until)
    }

    pub fn is_behind(&self, link: LinkId, now: Time) -> bool {
        self.behind.get(&link).is_some_and(|&(until, _)| now < until)
    }

    /// Whether to leave a link's feed out.
    pub fn has(&self, link: LinkId, now: Time) -> bool {
        self.is_behind(link, now) && (self.behind[&link].1 || !self.starved.contains(&link))
    }

    /// Those of `children` whose feed is not left out.
    pub fn fed<'a>(&self, children: impl Iterator<Item = &'a Feed>, now: Time) -> Vec<&'a Feed> {
        children.filter(|child| child.link.is_none_or(|link| !self.has(link, now))).collect()
    }

    /// The children that go without the feed whatever waits further up.
    pub fn refusing(&self, now: Time) -> impl Iterator<Item = LinkId> {
        self.behind(now).filter(|link| self.behind[link].1)
    }

    pub fn behind(&self, now: Time) -> impl Iterator<Item = LinkId> {
        self.behind.keys().copied().filter(move |&link| self.is_behind(link, now))
    }
}

/// A relay's links that feed only children behind `unwanted` links.
pub fn idle_links<'a>(
    routes: impl Iterator<Item = &'a Route>,
    unwanted: impl Fn(LinkId) -> bool,
) -> BTreeSet<LinkId> {
    let (mut idle, mut busy) = (Vec::<&Feed>::new(), Vec::new());
    for route in routes {
        // Children first, since a stage may feed a later one of the same relay.
        for stage in route.stages.iter().rev() {
            let feeds = Feed::usual(&route.feeds[stage.feeds.clone()]);
            let is_idle = |child: &Feed| child.link.map_or_else(|| !busy.contains(&child), &unwanted);
            if stage.children.iter().all(is_idle) { idle.extend(feeds) } else { busy.extend(feeds) }
        }
    }
    let links = |feeds: Vec<&Feed>| BTreeSet::from_iter(feeds.into_iter().filter_map(|feed| feed.link));
    &links(idle) - &links(busy)
}
