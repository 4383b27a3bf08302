//! How well subscribers kept up with the load.

use std::collections::BTreeMap;

use super::{Judge, addressees::Membership, ledger::Ledger};
use crate::records::{Micros, SECOND, micros};

/// The longest that any reader, slow ones too, then lagged: from when the oldest batch that it had not yet been
/// given or told of was due, to the load's end.
pub fn at_end(judge: &Judge, ledgers: &[Ledger]) -> Micros {
    let (scenario, mut worst) = (judge.scenario(), 0);
    let end = judge.records.manifest.zero + micros(scenario.duration);
    for node in &scenario.nodes {
        let (mut positions, membership) = (BTreeMap::new(), Membership::new(judge, &node.name));
        for line in judge.records.received.get(&node.name).into_iter().flatten().filter(|line| line.at <= end)
        {
            positions.extend(line.what.got.next().map(|next| ((line.what.stream, line.what.reader), next)));
        }
        for (stream, ledger) in
            ledgers.iter().enumerate().filter(|&(at, _)| node.takes(&scenario.streams[at]))
        {
            for (reader, _) in node.readers() {
                let next = positions.get(&(stream, reader)).copied().unwrap_or(0);
                let mut offers = ledger.numbers.range(next..).map(|(_, request)| &ledger.offers[request]);
                let owed = offers.find(|offer| membership.includes(offer) == Some(true));
                worst = worst.max(owed.map_or(0, |offer| end - offer.due));
            }
        }
    }
    worst
}

/// For each whole second of the load, the batches that came in it to the prompt reader that got the fewest.
pub fn delivered_by_second(judge: &Judge) -> BTreeMap<usize, u64> {
    let (scenario, zero) = (judge.scenario(), judge.records.manifest.zero);
    let mut fewest = BTreeMap::new();
    for node in scenario.nodes.iter().filter(|node| scenario.streams.iter().any(|stream| node.takes(stream)))
    {
        let mut counts = vec![0; scenario.duration as usize];
        for line in judge.records.received.get(&node.name).into_iter().flatten() {
            if line.what.reader == 0
                && let Some(count) = counts.get_mut(((line.at - zero).max(0) / SECOND) as usize)
            {
                *count += line.what.got.batches();
            }
        }
        for (second, count) in counts.into_iter().enumerate() {
            fewest.entry(second).and_modify(|least| *least = count.min(*least)).or_insert(count);
        }
    }
    fewest
}
