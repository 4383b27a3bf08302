//! The checker. It reads only a run's records, and shares no logic with the protocol.

mod addressees;
mod delivery;
mod dilation;
mod flow;
mod freshness;
mod keeping;
mod lag;
mod ledger;
mod moment;
mod naming;
mod receipts;
mod recovery;
mod room;
mod spans;
mod summary;
mod suspicion;
mod table;
#[cfg(test)]
mod tests;
mod timeline;
mod traffic;

use std::collections::BTreeMap;

use addressees::Membership;
use delivery::{Subscription, Tally};
use ledger::Ledger;
use rankcast_topology::Role;
use rankcast_wire::Event;
use serde::Serialize;
pub use summary::{BadLink, HostOutage, Latency, Named, Summary};
use timeline::Timeline;

use crate::{
    records::{Effect, Micros, Records, SECOND},
    scenario::{LinkSpec, Scenario},
};

/// How many breaches of each rule the summary spells out.
const EXAMPLES: usize = 3;

/// Something that must not happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// A delivery differs from what was sent under its number, or was for other receivers.
    Wrong,
    /// A delivery repeats, reorders or skips.
    OutOfOrder,
    /// A receiver never got an acknowledged batch that there was room to bring it, or had no notice of a loss.
    Missing,
    /// After the last fault, a lag lasted although there was room to work it off.
    Lagging,
    /// One request got two numbers.
    SentTwice,
    /// A notice covered batches that had neither expired nor been given up by an operator.
    UnjustifiedGap,
    /// A batch was older than its stated age.
    FalseAge,
    /// An old batch was not stale, or a subscription was live while it was cut off or far behind.
    FalseFreshness,
    /// A source said that a receiver had a batch before it had.
    FalseReceipt,
    /// A batch that every receiver had was never confirmed.
    Unconfirmed,
    /// A liar was named late, or never.
    LateNaming,
    /// A relay was named before it had lied.
    HonestNamed,
    /// A monitor named a relay without a proof.
    NamedUnproved,
    /// A link was suspected before either of its ends had lied.
    HonestSuspected,
    /// A node named a relay without a proof, and a monitor within its reach showed their link late, or never.
    LateSuspicion,
    /// A source with its keepers stopped acknowledging.
    Stalled,
    /// A node ended by itself.
    Crashed,
    /// A figure is outside the bounds that the scenario expects.
    Unexpected,
}

/// The breaches of one rule.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Breaches {
    /// How many there were.
    pub count: u64,
    /// The first few.
    pub examples: Vec<String>,
}

/// Judges a run.
pub fn check(records: &Records) -> Summary {
    let (scenario, timeline) = (&records.manifest.scenario, Timeline::new(records));
    let mut judge = Judge::new(records, &timeline);
    let ledgers: Vec<_> = (0..scenario.streams.len()).map(|index| Ledger::new(&mut judge, index)).collect();
    let mut tallies = BTreeMap::<&str, Tally>::new();
    let mut subscriptions = Vec::new();
    for (stream, ledger) in ledgers.iter().enumerate() {
        for node in scenario.nodes.iter().filter(|node| node.takes(&scenario.streams[stream])) {
            for (reader, pace) in node.readers() {
                let receiver = node.name.as_str();
                let lines = records.received.get(receiver).into_iter().flatten();
                let lines = lines.filter(|line| (line.what.stream, line.what.reader) == (stream, reader));
                let (lines, accounted) = (lines.collect(), Default::default());
                let membership = Membership::new(&judge, receiver);
                let mut subscription =
                    Subscription { receiver, membership, stream, reader, pace, lines, ledger, accounted };
                // Figures and states are the prompt reader's.
                if pace.is_none() {
                    subscription.judge(&mut judge, tallies.entry(receiver).or_default());
                    freshness::judge(&mut judge, &subscription);
                } else {
                    subscription.judge(&mut judge, &mut Tally::default());
                }
                subscriptions.push(subscription);
            }
        }
    }
    recovery::judge(&mut judge, &subscriptions);
    ledgers.iter().enumerate().for_each(|(stream, ledger)| receipts::judge(&mut judge, stream, ledger));
    for fault in &records.faults {
        if let Effect::Crash { node, detail } = &fault.what {
            judge.fail(Rule::Crashed, || format!("{node}: {detail}"));
        }
    }
    let verdicts = naming::judge(&mut judge);
    Summary::new(judge, &ledgers, tallies, verdicts)
}

/// The records, and the rules found broken so far.
struct Judge<'a> {
    records: &'a Records,
    timeline: &'a Timeline,
    roles: BTreeMap<&'a str, Role>,
    links: BTreeMap<&'a str, &'a LinkSpec>,
    /// How far a record's time may be from the moment that it describes.
    slack: Micros,
    /// See [`keeping::lives`].
    lives: Vec<Micros>,
    broken: BTreeMap<Rule, Breaches>,
}

impl<'a> Judge<'a> {
    fn new(records: &'a Records, timeline: &'a Timeline) -> Self {
        let scenario = &records.manifest.scenario;
        Self {
            records,
            timeline,
            lives: keeping::lives(records),
            roles: scenario.nodes.iter().map(|node| (node.name.as_str(), node.role)).collect(),
            links: scenario.links.iter().map(|link| (link.name.as_str(), link)).collect(),
            slack: if records.manifest.simulated { SECOND / 1000 } else { SECOND },
            broken: BTreeMap::new(),
        }
    }

    fn scenario(&self) -> &'a Scenario {
        &self.records.manifest.scenario
    }

    fn fail(&mut self, rule: Rule, detail: impl FnOnce() -> String) {
        let breaches = self.broken.entry(rule).or_default();
        breaches.count += 1;
        if breaches.examples.len() < EXAMPLES {
            breaches.examples.push(detail());
        }
    }

    /// What nodes told operators: who, when and what. A liar's own output is worth nothing.
    fn operator_output(&self) -> impl Iterator<Item = (&'a str, Micros, &'a Event)> + use<'a> {
        let liars = &self.scenario().liars;
        let honest =
            self.records.events.iter().filter(|(node, _)| liars.iter().all(|liar| liar.relay != **node));
        honest.flat_map(|(node, lines)| lines.iter().map(|line| (node.as_str(), line.at, &line.what)))
    }
}
