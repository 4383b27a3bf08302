//! The children that a relay has lost: their links are down, or the plan has gone round them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_topology::LinkId;
use rankcast_wire::Time;

#[derive(Debug, Default)]
pub struct Absent {
    children: BTreeSet<LinkId>,
    /// Until when each may come back and ask for what it missed.
    until: BTreeMap<LinkId, Time>,
}

impl Absent {
    /// Takes the links that the relay now feeds.
    pub fn update(&mut self, children: BTreeSet<LinkId>, retention: Duration, now: Time) {
        self.until.retain(|link, until| now < *until && !children.contains(link));
        self.until.extend(self.children.difference(&children).map(|&link| (link, now + retention)));
        self.children = children;
    }

    /// A receiver's link went down. It may come back and ask here, even if the plan fed it by another uplink.
    pub fn lost(&mut self, link: LinkId, retention: Duration, now: Time) {
        self.until.insert(link, now + retention);
    }

    pub fn links(&self, now: Time) -> impl Iterator<Item = LinkId> {
        self.until.iter().filter(move |&(_, &until)| now < until).map(|(&link, _)| link)
    }
}
