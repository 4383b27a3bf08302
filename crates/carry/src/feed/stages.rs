//! How the end of a feed passes through a relay's stages, upward and downward.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_plan::Feed;
use rankcast_topology::LinkId;

use crate::route::Route;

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
            if stage.children.iter().all(is_idle) && stage.addressed.links().all(&unwanted) {
                idle.extend(feeds)
            } else {
                busy.extend(feeds)
            }
        }
    }
    let links = |feeds: Vec<&Feed>| BTreeSet::from_iter(feeds.into_iter().filter_map(|feed| feed.link));
    &links(idle) - &links(busy)
}

/// The links of a node's usual, dormant and addressed children, each with whether a feed that `supplies` flights leads to it.
pub fn supplied_children<'a>(
    routes: impl Iterator<Item = &'a Route>,
    supplies: impl Fn(LinkId, &Feed) -> bool,
) -> BTreeMap<LinkId, bool> {
    let mut children = BTreeMap::new();
    for route in routes {
        let mut supplied = Vec::new();
        for stage in &route.stages {
            let runs =
                |feed: &Feed| feed.link.map_or(supplied.contains(&feed.parent), |link| supplies(link, feed));
            let is_supplied = stage.feeds.is_empty() || route.feeds[stage.feeds.clone()].iter().any(runs);
            supplied.extend(is_supplied.then_some(stage.id));
            let feeds = stage.children.iter().chain(stage.dormant.iter().map(|child| &child.feed));
            feeds
                .filter_map(|feed| feed.link)
                .chain(stage.addressed.links())
                .for_each(|link| *children.entry(link).or_default() |= is_supplied);
        }
    }
    children
}
