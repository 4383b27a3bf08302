//! Faults that come from outside the lab. The first host hears from each other many times a second, so it sees when one is
//! gone or cut off, and the checker need not be told.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::{Effect, Micros, Records, Stamped};
use crate::scenario::{Conditions, LinkSpec};

/// A time in which the first host heard nothing from another.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outage {
    pub host: usize,
    pub from: Micros,
    /// With none, it was never heard again.
    pub until: Option<Micros>,
}

impl Records {
    /// Adds the outages to the fault log, as cuts of the links that leave their hosts.
    pub(super) fn cut_off_silent_hosts(&mut self) {
        let scenario = &self.manifest.scenario;
        let Some(hosts) = &scenario.hosts else { return };
        let mut added = Vec::new();
        for link in &scenario.links {
            let ends = link.ends.each_ref().map(|end| hosts.of[end]);
            let hits = |outage: &&Outage| ends[0] != ends[1] && ends.contains(&outage.host);
            let outages = Vec::from_iter(self.outages.iter().filter(hits));
            for from in link.ends.iter().filter(|_| !outages.is_empty()) {
                added.extend(rewire(link, from, &outages, &self.faults));
            }
        }
        self.faults.extend(added);
        self.faults.sort_by_key(|fault| fault.at);
    }

    /// A node with no records must be on a host that was lost for good. It counts as killed then, and nothing is owed to
    /// its subscribers, since nobody can tell what they got.
    pub(super) fn write_off(&mut self, node: &str) -> Result<()> {
        let scenario = &mut self.manifest.scenario;
        let host = scenario.hosts.as_ref().map(|hosts| hosts.of[node]);
        let lost = self.outages.iter().find(|outage| Some(outage.host) == host && outage.until.is_none());
        let Some(lost) = lost else { bail!("add its host's folder") };
        let publishes = scenario.streams.iter().any(|stream| stream.publishing_source() == node);
        let lies = scenario.liars.iter().any(|liar| liar.relay == node);
        ensure!(!publishes && !lies, "no run can be judged without a publisher's or a liar's");
        scenario.nodes.iter_mut().filter(|it| it.name == node).for_each(|it| it.takes = Some(Vec::new()));
        self.faults.push(Stamped { at: lost.from, what: Effect::Kill { node: node.into() } });
        self.usage.insert(node.into(), Vec::new());
        Ok(())
    }
}

/// What one direction of a link met at each edge of an outage, and at each change that the lab made to it.
fn rewire(
    link: &LinkSpec,
    from: &str,
    outages: &[&Outage],
    faults: &[Stamped<Effect>],
) -> Vec<Stamped<Effect>> {
    let imposed = BTreeMap::from_iter(faults.iter().filter_map(|fault| match &fault.what {
        Effect::Wire { link: name, from: end, conditions } if *name == link.name && end == from => {
            Some((fault.at, *conditions))
        }
        _ => None,
    }));
    let wire = |at: Micros| {
        let own = imposed.range(..=at).next_back().map_or(link.conditions, |(_, conditions)| *conditions);
        let is_cut = outages.iter().any(|it| (it.from..it.until.unwrap_or(Micros::MAX)).contains(&at));
        let conditions = if is_cut { Conditions { loss: 1.0, ..own } } else { own };
        Stamped { at, what: Effect::Wire { link: link.name.clone(), from: from.into(), conditions } }
    };
    let edges = outages.iter().flat_map(|outage| [Some(outage.from), outage.until]).flatten();
    edges.chain(imposed.keys().copied()).map(wire).collect()
}
