//! Turning a link's live feed off, to leave the link to catching up.
//!
//! A receiver that is behind does so, and then a relay whose children all have, which frees the links into a whole
//! region. The first node above them that still gets the stream keeps it for them.
//! The request lapses unless it is renewed, so a lost message or a restart never leaves a feed off.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_plan::{BoundPlan, Feed, Stage};
use rankcast_topology::LinkId;
use rankcast_wire::{Outbox, Time, Topic};

use crate::route::Route;

/// A request outlasts two lost renewals.
const RENEW: Duration = Duration::from_millis(500);
const LAPSE: Duration = RENEW.saturating_mul(3);

/// The whole of a message. Any but the first turns the feed on.
const OFF: u8 = 0;
const ON: u8 = 2;

/// The child's side: the links that it has turned off.
#[derive(Debug, Default)]
pub struct Switch {
    off: BTreeSet<LinkId>,
    renew_at: Time,
}

impl Switch {
    pub fn is_on(&self) -> bool {
        self.off.is_empty()
    }

    /// Tells parents of any change, and of all when a renewal is due.
    pub fn set(&mut self, off: BTreeSet<LinkId>, out: &mut Outbox) {
        self.off.difference(&off).for_each(|&link| out.send(link, Topic::Feed, &ON));
        if out.now >= self.renew_at {
            self.off.clear();
            self.renew_at = out.now + RENEW;
        }
        off.difference(&self.off).for_each(|&link| out.send(link, Topic::Feed, &OFF));
        self.off = off;
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.is_on()).then_some(self.renew_at)
    }
}

/// The parent's side: the links that are turned off, and until when.
#[derive(Debug, Default)]
pub struct Muted(BTreeMap<LinkId, Time>);

impl Muted {
    pub fn message(&mut self, link: LinkId, bytes: &[u8], now: Time) {
        self.0.insert(link, if bytes == [OFF] { now + LAPSE } else { now });
    }

    pub fn forget(&mut self, link: LinkId) {
        self.0.remove(&link);
    }

    pub fn has(&self, link: LinkId, now: Time) -> bool {
        self.0.get(&link).is_some_and(|&until| now < until)
    }

    pub fn links(&self, now: Time) -> impl Iterator<Item = LinkId> {
        self.0.keys().copied().filter(move |&link| self.has(link, now))
    }
}

/// For each of a plan's stages, whether a child can fetch at the stream's rate what the stage leaves out.
///
/// One that holds whole batches keeps them. Any other must fetch them over its own links, which takes room
/// beside the live feed, unless that child is its only one.
pub fn replaying_stages(BoundPlan { plan, mesh }: &BoundPlan) -> Vec<bool> {
    let mut children = vec![0; plan.stages.len()];
    let feeds = plan
        .stages
        .iter()
        .flat_map(|stage| &stage.feeds)
        .chain(plan.sinks.iter().flat_map(|sink| &sink.feeds));
    feeds.for_each(|feed| {
        children.get_mut(usize::from(feed.parent)).into_iter().for_each(|count| *count += 1)
    });
    let bits: u64 =
        mesh.streams.values().map(|stream| 8 * u64::from(stream.rate) * u64::from(stream.batch_bytes)).sum();
    let has_room = |stage: &Stage, feed: &Feed| {
        let capacity = feed.link.and_then(|link| mesh.links.get(&link)?.seen_from(stage.node)?.1.capacity);
        let packets = feed.packets.len() as u64 + u64::from(feed.flow);
        capacity.is_none_or(|capacity| capacity >= bits * packets / u64::from(mesh.code.k))
    };
    let mut replaying = Vec::new();
    for (stage, children) in plan.stages.iter().zip(children) {
        let fetches = |feed: &Feed| {
            replaying.get(usize::from(feed.parent)) == Some(&true) && (children == 1 || has_room(stage, feed))
        };
        replaying.push(usize::from(stage.need) >= mesh.code.n() || stage.feeds.iter().all(fetches));
    }
    replaying
}

/// A relay's links on which nothing comes that a child wants. Children behind `unwanted` links want nothing.
pub fn idle_links<'a>(
    routes: impl Iterator<Item = &'a Route>,
    unwanted: impl Fn(LinkId) -> bool,
) -> BTreeSet<LinkId> {
    let (mut idle, mut busy) = (Vec::<&Feed>::new(), Vec::new());
    for route in routes {
        // Children first, since a stage may feed a later one of the same relay.
        for stage in route.stages.iter().rev() {
            let feeds = &route.feeds[stage.feeds.clone()];
            let is_idle = |child: &Feed| child.link.map_or_else(|| !busy.contains(&child), &unwanted);
            if stage.replayable && stage.children.iter().all(is_idle) {
                idle.extend(feeds)
            } else {
                busy.extend(feeds)
            }
        }
    }
    let links = |feeds: Vec<&Feed>| BTreeSet::from_iter(feeds.into_iter().filter_map(|feed| feed.link));
    &links(idle) - &links(busy)
}
