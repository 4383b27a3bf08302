//! How long the log owes each stream's batches to a complete subscriber, which all of the lab's are.

use rankcast_topology::StreamId;

use crate::{
    deployment::Deployment,
    records::{Effect, Micros, Records, micros},
    scenario::Scenario,
};

/// For each stream, the time from a batch's acknowledgement to its expiry, at the least. Past the retention time keepers
/// do not copy batches to each other, so more is owed only if one of them has been left alone.
pub fn lives(records: &Records) -> Vec<Micros> {
    let scenario = &records.manifest.scenario;
    let kept =
        (scenario.keep > scenario.retention).then(|| Deployment::on_loopback(scenario, 1).ok()).flatten();
    let life = |index: usize| {
        let is_spared =
            |keeper: &String| records.faults.iter().all(|fault| !hits(&fault.what, keeper, scenario));
        let kept = kept.as_ref().filter(|_| scenario.streams[index].keepers.iter().any(is_spared));
        let kept = kept.map(|deployment| deployment.mesh().kept_for(StreamId(index as u8), u64::MAX));
        micros(kept.map_or(scenario.retention.into(), |kept| kept.as_secs_f64()))
    };
    (0..scenario.streams.len()).map(life).collect()
}

fn hits(effect: &Effect, keeper: &str, scenario: &Scenario) -> bool {
    match effect {
        Effect::Kill { node } | Effect::Pause { node } | Effect::Crash { node, .. } => node == keeper,
        Effect::Wire { link, .. } => {
            scenario.links.iter().any(|it| it.name == *link && it.ends.iter().any(|end| end == keeper))
        }
        _ => false,
    }
}
