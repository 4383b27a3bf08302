//! Turns a scenario's faults into effects on single nodes and links, as their times come. Real and
//! simulated runs follow the same director.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    records::{Effect, Micros, micros},
    scenario::{Action, Conditions, DiskState, LinkSpec, Scenario, Trigger},
};

#[derive(Clone, Debug)]
enum Cue {
    Fault(usize),
    Snapshot { node: String, as_of: f64 },
    LiarStops(String),
}

pub struct Director<'a> {
    scenario: &'a Scenario,
    zero: Micros,
    /// Cues at one time keep the order in which they were added.
    cues: BTreeMap<Micros, Vec<Cue>>,
    /// Faults that wait for their triggers.
    waiting: Vec<usize>,
    /// Partitions, changes of conditions and starvations that are in force.
    in_force: BTreeSet<usize>,
    wires: Vec<[Conditions; 2]>,
    cpu_shares: Vec<Option<f64>>,
    dead: BTreeSet<String>,
    paused: BTreeSet<String>,
}

impl<'a> Director<'a> {
    pub fn new(scenario: &'a Scenario, zero: Micros) -> Self {
        let mut director = Self {
            scenario,
            zero,
            cues: BTreeMap::new(),
            waiting: Vec::new(),
            in_force: BTreeSet::new(),
            wires: scenario.links.iter().map(|link| [link.conditions; 2]).collect(),
            cpu_shares: scenario.nodes.iter().map(|node| node.cpu_share).collect(),
            dead: BTreeSet::new(),
            paused: BTreeSet::new(),
        };
        for (index, fault) in scenario.faults.iter().enumerate() {
            if let Action::Restart { nodes, disk: DiskState::AsOf(as_of) } = &fault.action {
                for node in nodes {
                    director.cue(zero + micros(*as_of), Cue::Snapshot { node: node.clone(), as_of: *as_of });
                }
            }
            match fault.trigger {
                Some(_) => director.waiting.push(index),
                None => director.cue(zero + micros(fault.at + fault.after), Cue::Fault(index)),
            }
        }
        for liar in &scenario.liars {
            if let Some(until) = liar.until {
                director.cue(zero + micros(until), Cue::LiarStops(liar.relay.clone()));
            }
        }
        director
    }

    fn cue(&mut self, at: Micros, cue: Cue) {
        self.cues.entry(at).or_default().push(cue);
    }

    /// When something is next due.
    pub fn deadline(&self) -> Option<Micros> {
        self.cues.keys().next().copied()
    }

    /// Sets off the faults that have been waiting for this.
    pub fn trigger(&mut self, trigger: &Trigger, now: Micros) {
        let (faults, zero) = (&self.scenario.faults, self.zero);
        let armed = |index: &mut usize| {
            faults[*index].trigger.as_ref() == Some(trigger) && zero + micros(faults[*index].at) <= now
        };
        for index in self.waiting.extract_if(.., armed).collect::<Vec<_>>() {
            self.cue(now + micros(faults[index].after), Cue::Fault(index));
        }
    }

    /// What to do now, in order.
    pub fn due(&mut self, now: Micros) -> Vec<Effect> {
        let mut effects = Vec::new();
        while let Some(entry) = self.cues.first_entry().filter(|entry| *entry.key() <= now) {
            for cue in entry.remove() {
                match cue {
                    Cue::Fault(index) => self.act(index, &mut effects),
                    Cue::Snapshot { node, as_of } => effects.push(Effect::Snapshot { node, as_of }),
                    Cue::LiarStops(relay) => self.trigger(&Trigger::LastLie(relay), now),
                }
            }
        }
        effects
    }

    fn act(&mut self, index: usize, effects: &mut Vec<Effect>) {
        match self.scenario.faults[index].action.clone() {
            Action::Kill { nodes } => self.kill(&nodes, effects),
            Action::Stop { nodes } => {
                let running =
                    nodes.iter().filter(|&node| !self.dead.contains(node) && !self.paused.contains(node));
                effects.extend(running.map(|node| Effect::Terminate { node: node.clone() }));
                self.kill(&nodes, effects);
            }
            Action::Restart { nodes, disk } => {
                self.kill(&nodes, effects);
                self.dead.retain(|node| !nodes.contains(node));
                effects.extend(nodes.into_iter().map(|node| Effect::Start { node, disk }));
            }
            Action::Pause { nodes } => {
                let awake = |node: &String| !self.dead.contains(node) && self.paused.insert(node.clone());
                effects.extend(nodes.into_iter().filter(awake).map(|node| Effect::Pause { node }));
            }
            Action::Resume { nodes } => {
                let paused = nodes.into_iter().filter(|node| self.paused.remove(node));
                effects.extend(paused.map(|node| Effect::Resume { node }));
            }
            Action::Partition { .. } | Action::Degrade { .. } | Action::Starve { .. } => {
                self.in_force.insert(index);
                self.rewire(effects);
                self.share_processors(effects);
            }
            Action::Heal { fault } => {
                self.in_force.remove(&fault);
                self.rewire(effects);
                self.share_processors(effects);
            }
            Action::ClockStep { nodes, seconds } => {
                effects.extend(nodes.into_iter().map(|node| Effect::ClockStep { node, seconds }));
            }
            Action::Takeover { node } => effects.push(Effect::Takeover { node }),
            Action::RestartLog { stream } => effects.push(Effect::RestartLog { stream }),
            Action::ApplyTopology { node } => effects.push(Effect::ApplyTopology { node }),
            Action::Regroup { group, nodes } => effects.push(Effect::Regroup { group, nodes }),
            Action::RotateKey { node } => effects.push(Effect::RotateKey { node }),
        }
    }

    fn kill(&mut self, nodes: &[String], effects: &mut Vec<Effect>) {
        for node in nodes {
            self.paused.remove(node);
            if self.dead.insert(node.clone()) {
                effects.push(Effect::Kill { node: node.clone() });
            }
        }
    }

    fn rewire(&mut self, effects: &mut Vec<Effect>) {
        for (index, link) in self.scenario.links.iter().enumerate() {
            for side in 0..2 {
                let conditions = self.conditions(link, side);
                if std::mem::replace(&mut self.wires[index][side], conditions) != conditions {
                    effects.push(Effect::Wire {
                        link: link.name.clone(),
                        from: link.ends[side].clone(),
                        conditions,
                    });
                }
            }
        }
    }

    /// Gives each node the least of its own share and those of the starvations in force.
    fn share_processors(&mut self, effects: &mut Vec<Effect>) {
        for (node, given) in self.scenario.nodes.iter().zip(&mut self.cpu_shares) {
            let starved =
                self.in_force.iter().filter_map(|&index| match &self.scenario.faults[index].action {
                    Action::Starve { nodes, cpu_share } if nodes.contains(&node.name) => Some(*cpu_share),
                    _ => None,
                });
            let cpu_share = starved.chain(node.cpu_share).reduce(f64::min);
            if std::mem::replace(given, cpu_share) != cpu_share {
                effects.push(Effect::Processor { node: node.name.clone(), cpu_share });
            }
        }
    }

    /// What one end's datagrams meet, under the faults in force.
    fn conditions(&self, link: &LinkSpec, side: usize) -> Conditions {
        let (from, to) = (&link.ends[side], &link.ends[1 - side]);
        let (mut conditions, mut cut) = (link.conditions, false);
        for &index in &self.in_force {
            match &self.scenario.faults[index].action {
                Action::Degrade { links } => {
                    conditions =
                        links.iter().find(|(name, _)| *name == link.name).map_or(conditions, |entry| entry.1);
                }
                Action::Partition { nodes, others, one_way } => {
                    let outside =
                        |node| if others.is_empty() { !nodes.contains(node) } else { others.contains(node) };
                    cut |= (nodes.contains(from) && outside(to))
                        || (!one_way && nodes.contains(to) && outside(from));
                }
                _ => {}
            }
        }
        if cut { Conditions { loss: 1.0, ..conditions } } else { conditions }
    }
}
