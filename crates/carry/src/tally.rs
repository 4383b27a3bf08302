//! What came, beside what the plan promised.

use std::{collections::BTreeMap, ops::Range};

use rankcast_evidence::Terms;
use rankcast_plan::{Feed, Turn};
use rankcast_topology::{LinkId, PublicKey};
use rankcast_wire::{Counter, Outbox, Seq};

use crate::{Cited, Gaps, route::Route};

/// The batches that the least turn is to have in a sample: several flights, however they fall.
const TURN_SAMPLE: u64 = 48;

/// One stream's running totals at one node. Compare how they grow over a second or so: batches in
/// transit are expected before they come, and those that the source sends again come twice.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tallies {
    /// For each link that a plan has fed this node through.
    pub links: BTreeMap<LinkId, Tally>,
    /// Batches committed, times the node's stages in the newest plan. A receiver counts as one.
    pub expected: u64,
    /// Those for which the stage reached its planned rank, or the receiver reached rank n.
    pub enough: u64,
    /// On a relay: those that the stage emitted, at any rank.
    pub emitted: u64,
    /// Batches committed while the newest plans left this node out.
    pub unplanned: u64,
    /// Those, and those committed while it had told all its feeds that it could do without them.
    pub unowed: u64,
    /// While flights take turns among plans, `expected` holds only on average. It must grow by this much
    /// between comparisons.
    pub sample: u64,
    /// On a relay, if any receiver is `addressed_only`: what each usual input has owed, and did not bring in time.
    pub missed: BTreeMap<LinkId, Gaps>,
    /// There too: what came, and was too little to pass on.
    pub spoiled: Gaps,
}

/// One inbound link's running totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Batches committed, times the link's feeds in the newest plan.
    pub expected: u64,
    /// Batches whose generation came with at least half of its planned packets.
    pub came: u64,
    /// On a relay: those of them that came long after a heartbeat had spoken of them. A receiver counts none such as come.
    pub late: u64,
    /// On an `addressed_only` receiver: the last own batches that it did not bring, or zeros.
    pub cited: Cited,
    /// Whether its parent's last word is that it lacks time or room for the feed.
    pub is_short: bool,
    /// Packets that passed the seal, and then failed their root or had a false voucher.
    pub false_packets: u64,
    /// The key that sealed the latest of those.
    pub false_key: Option<PublicKey>,
}

impl Tallies {
    /// Expects each turn's share of some batches, of the links that `owe` them.
    pub(crate) fn expect(&mut self, routes: &[&Route], batches: Range<Seq>, owe: impl Fn(LinkId) -> bool) {
        let (mut weight, mut least) = (0, Turn::WHOLE);
        for route in routes {
            let (turn, stages) = (route.plan.plan.turn, route.stages.len().max(1) as u64);
            let share =
                |seq: Seq| (u128::from(seq) * u128::from(turn.parts) / u128::from(Turn::WHOLE)) as u64;
            let news = share(batches.end) - share(batches.start);
            self.expected += news * stages;
            for link in Feed::usual(&route.feeds).filter_map(|feed| feed.link).filter(|&link| owe(link)) {
                self.links.entry(link).or_default().expected += news;
            }
            (weight, least) = (weight + stages * u64::from(turn.parts), least.min(turn.parts));
        }
        self.sample = if least < Turn::WHOLE { TURN_SAMPLE * weight / u64::from(least.max(1)) } else { 0 };
    }

    pub(crate) fn add_false(&mut self, terms: &Terms, feed: &Feed, packets: usize, out: &mut Outbox) {
        if let Some(link) = feed.link.filter(|_| packets > 0) {
            self.add_false_on(link, terms.key(feed.parent), packets, out);
        }
    }

    /// Counts false packets that came over a link, sealed under this key.
    pub(crate) fn add_false_on(
        &mut self,
        link: LinkId,
        key: Option<PublicKey>,
        packets: usize,
        out: &mut Outbox,
    ) {
        let tally = self.links.entry(link).or_default();
        (tally.false_packets, tally.false_key) = (tally.false_packets + packets as u64, key);
        out.count(Counter::FalsePackets, packets as u64);
    }
}
