//! How far behind subscribers still were when the load ended.

use std::collections::BTreeMap;

use super::{Judge, ledger::Ledger};
use crate::records::{Got, Micros, micros};

/// The longest that any reader, slow ones too, then lagged: from when the oldest batch that it had not yet been
/// given or told of was due, to the load's end.
pub fn at_end(judge: &Judge, ledgers: &[Ledger]) -> Micros {
    let (scenario, mut worst) = (judge.scenario(), 0);
    let end = judge.records.manifest.zero + micros(scenario.duration);
    for node in &scenario.nodes {
        let mut positions = BTreeMap::new();
        for line in judge.records.received.get(&node.name).into_iter().flatten().filter(|line| line.at <= end)
        {
            let next = match line.what.got {
                Got::Batch { seq, .. } => seq.saturating_add(1),
                Got::Expired { next, .. } | Got::Voided { next, .. } => next,
                _ => continue,
            };
            positions.insert((line.what.stream, line.what.reader), next);
        }
        for (stream, ledger) in
            ledgers.iter().enumerate().filter(|&(at, _)| node.takes(&scenario.streams[at]))
        {
            for (reader, _) in node.readers() {
                let next = positions.get(&(stream, reader)).copied().unwrap_or(0);
                let owed = ledger.numbers.range(next..).next();
                worst = worst.max(owed.map_or(0, |(_, request)| end - ledger.offers[request].due));
            }
        }
    }
    worst
}
