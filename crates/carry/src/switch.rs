//! A receiver that is far behind turns its live feed off, to leave its links to repair.
//! A relay does the same for each stage whose children have all done so, which frees the links into a
//! whole region.
//!
//! The request lapses unless it is renewed, so a lost message or a restart never leaves a feed off.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_plan::{BoundPlan, Feed, StageId};
use rankcast_topology::{Hash, LinkId, Mesh, NodeId};
use rankcast_wire::{Counter, Outbox, Time, Topic};
use serde::{Deserialize, Serialize};

use crate::route::Route;

const RENEW: Duration = Duration::from_millis(500);
const LAPSE: Duration = Duration::from_millis(1500);

/// Above any honest request.
const MAX_REQUEST_BYTES: usize = 1024;

type IdleFeeds = (Hash, Vec<(StageId, u8)>);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Request {
    /// From a receiver: every feed on this link.
    Off,
    /// From a relay: these feeds of this plan, each as its parent and its first packet. A new plan starts
    /// with all of its feeds on, since it may give the relay children that are live.
    Idle(IdleFeeds),
    On,
    /// The same for several turns of a rota.
    IdleTurns(Vec<IdleFeeds>),
}

/// The receiver's side.
#[derive(Debug, Default)]
pub struct Switch {
    /// While the feed is off: when to say so again.
    renew_at: Option<Time>,
}

impl Switch {
    pub fn is_on(&self) -> bool {
        self.renew_at.is_none()
    }

    pub fn set(&mut self, on: bool, mesh: &Mesh, node: NodeId, out: &mut Outbox) {
        self.renew_at = (!on).then_some(out.now + RENEW);
        for uplink in mesh.neighbours(node) {
            out.send(uplink.link, Topic::Feed, if on { &Request::On } else { &Request::Off });
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.renew_at
    }
}

/// The uplink's side: what each link has turned off, and until when.
#[derive(Debug, Default)]
pub struct Muted(BTreeMap<LinkId, (Request, Time)>);

impl Muted {
    pub fn message(&mut self, link: LinkId, bytes: &[u8], out: &mut Outbox) {
        match rankcast_wire::decode(&bytes[..bytes.len().min(MAX_REQUEST_BYTES)]) {
            Some(Request::On) => self.forget(link),
            Some(request) => drop(self.0.insert(link, (request, out.now + LAPSE))),
            None => out.count(Counter::Malformed, 1),
        }
    }

    pub fn forget(&mut self, link: LinkId) {
        self.0.remove(&link);
    }

    /// Whether to leave out one of the plan's feeds.
    pub fn has(&self, feed: &Feed, plan: &BoundPlan, now: Time) -> bool {
        let names = |(hash, feeds): &IdleFeeds| {
            *hash == plan.plan.hash() && feeds.contains(&(feed.parent, feed.packets.start))
        };
        match feed.link.and_then(|link| self.0.get(&link)).filter(|(_, until)| now < *until) {
            Some((Request::Idle(idle), _)) => names(idle),
            Some((Request::IdleTurns(turns), _)) => turns.iter().any(names),
            request => request.is_some(),
        }
    }

    fn any(&self, now: Time) -> bool {
        self.0.values().any(|(_, until)| now < *until)
    }
}

/// A relay's side: the feeds that it has turned off for want of children.
#[derive(Debug, Default)]
pub struct Idle {
    asked: BTreeMap<LinkId, Request>,
    renew_at: Option<Time>,
}

impl Idle {
    pub fn is_on(&self) -> bool {
        self.asked.is_empty()
    }

    /// Tells parents of any change, and of all when a renewal is due. Children behind links that are
    /// `down` need nothing either.
    pub fn review<'a>(
        &mut self,
        routes: impl Iterator<Item = &'a Route>,
        muted: &Muted,
        down: &BTreeSet<LinkId>,
        out: &mut Outbox,
    ) {
        let mut idle = BTreeMap::<_, Vec<_>>::new();
        for route in routes.filter(|_| muted.any(out.now)) {
            for (link, feeds) in idle_feeds(route, muted, down, out.now) {
                idle.entry(link).or_default().push(feeds);
            }
        }
        let request = |turns: Vec<_>| {
            <[_; 1]>::try_from(turns).map_or_else(Request::IdleTurns, |[only]| Request::Idle(only))
        };
        let asked: BTreeMap<_, _> = idle.into_iter().map(|(link, turns)| (link, request(turns))).collect();
        let renew = self.renew_at.is_none_or(|at| at <= out.now);
        for link in self.asked.keys().filter(|link| !asked.contains_key(link)) {
            out.send(*link, Topic::Feed, &Request::On);
        }
        for (link, request) in
            asked.iter().filter(|&(link, request)| renew || self.asked.get(link) != Some(request))
        {
            out.send(*link, Topic::Feed, request);
        }
        self.asked = asked;
        if renew {
            self.renew_at = muted.any(out.now).then_some(out.now + RENEW);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.renew_at
    }
}

fn idle_feeds(
    route: &Route,
    muted: &Muted,
    down: &BTreeSet<LinkId>,
    now: Time,
) -> BTreeMap<LinkId, IdleFeeds> {
    let mut idle: Vec<&Feed> = Vec::new();
    // Children first, since a stage may feed a later one of the same relay.
    for stage in route.stages.iter().rev() {
        let unwanted = |child: &Feed| match child.link {
            Some(link) => down.contains(&link) || muted.has(child, &route.plan, now),
            None => idle.contains(&child),
        };
        if stage.children.iter().all(unwanted) {
            idle.extend(&route.feeds[stage.feeds.clone()]);
        }
    }
    let request = |link| {
        let feeds = idle.iter().filter(|feed| feed.link == Some(link));
        (link, (route.plan.plan.hash(), feeds.map(|feed| (feed.parent, feed.packets.start)).collect()))
    };
    idle.iter().filter_map(|feed| feed.link).map(request).collect()
}
