//! Whom a scenario's batches are for: its groups, its audiences, and the receivers that take only their own.

use rankcast_topology::{Role, draft::Mistake};
use rankcast_wire::MAX_BATCH_BYTES;
use serde::{Deserialize, Serialize};

use super::{
    Scenario,
    faults::matches,
    file::{File, within},
    recipe::blame,
};

/// The addressees of a share of a stream's batches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Audience {
    /// Receivers and groups. With none, the batches are for everyone.
    #[serde(default)]
    pub to: Vec<String>,
    /// Whether each batch is for just one of those, drawn at random.
    #[serde(default)]
    pub one: bool,
    /// How often this audience is drawn, relative to the others.
    pub weight: f64,
    /// The size of its batches, if not the stream's.
    #[serde(default)]
    pub size: Option<u32>,
}

impl Audience {
    pub(super) fn check(&self) -> Result<(), String> {
        within("an audience's weight", self.weight, 1e-9, 1e9)?;
        within("an audience's size", self.size.unwrap_or(1), 1, MAX_BATCH_BYTES as u32)?;
        if self.one && self.to.is_empty() { Err("`one` needs names in `to`".into()) } else { Ok(()) }
    }
}

/// Puts receivers' names in place of the file's patterns.
pub(super) fn resolve(file: &File, scenario: &mut Scenario) -> Result<(), Mistake> {
    for (group, patterns) in &file.groups {
        let members = receivers(patterns, scenario).map_err(blame("groups", None))?;
        members.into_iter().for_each(|member| scenario.nodes[member].groups.push(group.clone()));
    }
    for receiver in receivers(&file.addressed_only, scenario).map_err(blame("addressed_only", None))? {
        scenario.nodes[receiver].addressed_only = true;
    }
    let mut streams = std::mem::take(&mut scenario.streams);
    for audience in streams.iter_mut().flat_map(|stream| &mut stream.traffic.audiences) {
        let (groups, patterns): (Vec<_>, Vec<_>) =
            audience.to.drain(..).partition(|name| file.groups.contains_key(name));
        let named = receivers(&patterns, scenario).map_err(blame("traffic", None))?;
        audience.to = named.into_iter().map(|at| scenario.nodes[at].name.clone()).chain(groups).collect();
    }
    scenario.streams = streams;
    Ok(())
}

/// The places of the receivers that match any of some patterns. Each must match one.
fn receivers(patterns: &[String], scenario: &Scenario) -> Result<Vec<usize>, String> {
    let all = || scenario.nodes.iter().enumerate().filter(|(_, node)| node.role == Role::Receiver);
    if let Some(stray) = patterns.iter().find(|it| !all().any(|(_, node)| matches(it, &node.name))) {
        return Err(format!("no receiver or group is named {stray:?}"));
    }
    let is_named = |name| patterns.iter().any(|pattern| matches(pattern, name));
    Ok(all().filter(|(_, node)| is_named(&node.name)).map(|(place, _)| place).collect())
}

impl Scenario {
    /// The batches a second and their mean size, in the stream that brings a receiver the most. It counts every group,
    /// as the receiver may join any.
    pub fn own_load(&self, receiver: &str) -> (f64, f64) {
        let is_group = |name: &String| self.nodes.iter().any(|node| node.groups.contains(name));
        let load = |traffic: &super::Traffic| {
            let peak = traffic.rates.iter().copied().fold(0.0, f64::max);
            let total: f64 = traffic.audiences.iter().map(|it| it.weight).sum();
            let (mut rate, mut bytes) = (0.0, 0.0);
            for it in &traffic.audiences {
                let groups = it.to.iter().rev().take_while(|name| is_group(name)).count();
                let names = (groups + usize::from(it.to.iter().any(|name| name == receiver))) as f64;
                let share = match it.to.len() {
                    0 => 1.0,
                    all if it.one => names / all as f64,
                    _ => names.min(1.0),
                };
                let own = peak * share * it.weight / total;
                (rate, bytes) = (rate + own, bytes + own * it.size.map_or(traffic.band_size(), f64::from));
            }
            if total == 0.0 { (peak, peak * traffic.band_size()) } else { (rate, bytes) }
        };
        let most = self.streams.iter().map(|it| load(&it.traffic)).max_by(|a, b| a.1.total_cmp(&b.1));
        most.filter(|&(rate, _)| rate > 0.0).map_or((0.0, 1.0), |(rate, bytes)| (rate, bytes / rate))
    }
}
