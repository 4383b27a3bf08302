//! Whether a relay gets too little of a stream to pass on, and which links are the cause.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::LinkId;
use rankcast_wire::Time;

/// How long being starved still excuses a node once it is fed again, if two samples take less.
pub const EXCUSE: Duration = Duration::from_secs(3);
/// A second sample may take seconds, as news is lost with the feed. A plea waits for it this long, which is less than
/// a charge waits for the plea.
const SECOND_SAMPLE: Duration = Duration::from_secs(1);

/// The generations of one sample, at a node or on one of its links.
#[derive(Clone, Copy)]
pub struct Yield {
    pub expected: u64,
    pub got: u64,
    /// Those of `got` that were of use: not late on a link, and of the planned rank at a node.
    pub good: u64,
}

#[derive(Default)]
pub struct Starvation {
    /// Its last sign.
    pub at: Option<Time>,
    /// The links that last caused it, and when that sample began.
    causes: (Vec<LinkId>, Time),
    caused_at: Time,
    last: BTreeMap<LinkId, Yield>,
    /// When the last sample began and ended.
    last_span: [Time; 2],
}

impl Starvation {
    /// Takes a sample: what the node emitted, and what each link of the plan brought.
    pub fn judge(&mut self, node: Yield, links: BTreeMap<LinkId, Yield>, [began, now]: [Time; 2]) {
        // Dormant feeds may make up for the usual ones, which are at fault all the same.
        let is_unfed = !links.is_empty() && links.values().all(|link| starves(link.good, link.expected));
        if is_unfed
            || starves(node.good, node.expected)
            || links.values().any(|link| starves(link.good, link.got))
        {
            self.at = Some(now);
            let causes = self.causes(node, &links);
            if !causes.is_empty() {
                (self.causes, self.caused_at) = ((causes, began), now);
            }
        }
        // A child's samples end at other times, so its charge may stand for over one of them after this node's last.
        let is_past = |sign: Time| now.since(sign) >= EXCUSE && sign < began;
        self.at.take_if(|at| is_past(*at));
        if is_past(self.caused_at) {
            self.causes.0.clear();
        }
        (self.last, self.last_span) = (links, [began, now]);
    }

    /// The links to name as the cause, and from when they were.
    pub fn blames(&self, now: Time) -> (Vec<LinkId>, Time) {
        let [began, ended] = self.last_span;
        if !self.causes.0.is_empty() || now.since(ended) < SECOND_SAMPLE {
            return self.causes.clone();
        }
        let short = self.last.iter().filter(|(_, link)| 2 * link.good <= link.expected);
        (short.map(|(&id, _)| id).collect(), began)
    }

    /// The links that owed anything in the last sample.
    pub fn inputs(&self) -> impl Iterator<Item = LinkId> {
        self.last.keys().copied()
    }

    fn causes(&self, node: Yield, links: &BTreeMap<LinkId, Yield>) -> Vec<LinkId> {
        let short = Vec::from_iter(links.iter().filter(|(_, link)| starves(link.good, link.expected)));
        // What came may have been of no use at all, as when it rests on a forgery.
        if short.is_empty() && 2 * node.got < node.expected {
            return links.keys().copied().collect();
        }
        // One sample may expect what the last one brought, or what an earlier plan sent by another link.
        let lasts = |(id, link): &(&LinkId, &Yield)| {
            self.last.get(id).is_some_and(|last| 2 * (last.good + link.good) <= last.expected + link.expected)
        };
        // A child's charge stands until its feed is no longer short, and so must the cause.
        short
            .into_iter()
            .filter(|link| lasts(link) || self.causes.0.contains(link.0))
            .map(|(&id, _)| id)
            .collect()
    }
}

/// Children charge a node at under half, so one that is starved knows so sooner than they blame it.
fn starves(got: u64, expected: u64) -> bool {
    4 * got < 3 * expected
}
