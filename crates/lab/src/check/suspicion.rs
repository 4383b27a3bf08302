//! What monitors make of lies that leave no proof: they name nobody, and show the link in time.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_topology::Role;
use rankcast_wire::Event;

use super::{
    Judge, Rule,
    naming::{DEADLINE, Offences},
};
use crate::{
    records::{Micros, seconds},
    scenario::LieKind,
};

pub fn judge(judge: &mut Judge, offences: &BTreeMap<&str, Offences>) {
    // When each sender's accuser first named it, and when each monitor first showed their link.
    let (mut accused, mut shown) = (BTreeMap::new(), BTreeMap::new());
    for (node, at, event) in judge.operator_output() {
        match event {
            Event::Named { relay, proof: None } if judge.roles.get(node) == Some(&Role::Monitor) => {
                judge.fail(Rule::NamedUnproved, || format!("{node} named {relay} without a proof"));
            }
            Event::Named { relay, proof: None } => _ = accused.entry((relay.as_str(), node)).or_insert(at),
            Event::Suspected { link, ends } => {
                let mut began = ends.iter().filter_map(|end| offences.get(end.as_str())?.began);
                if began.all(|began| at + judge.slack < began) {
                    judge.fail(Rule::HonestSuspected, || {
                        format!("{link} was suspected, and neither end had lied")
                    });
                }
                shown.entry((node, ends[0].as_str(), ends[1].as_str())).or_insert(at);
            }
            _ => {}
        }
    }
    for ((sender, accuser), at) in accused {
        // A later victim of a liar that is named already gets the same time from its own word.
        let first = offences.get(sender).and_then(Offences::twentieth).filter(|&twentieth| at <= twentieth);
        let due = first.unwrap_or(at) + DEADLINE;
        for monitor in monitors_in_reach(judge, accuser, at, due) {
            if *shown.get(&(monitor, sender, accuser)).unwrap_or(&judge.records.end) > due {
                let at = seconds(at - judge.records.manifest.zero);
                judge.fail(Rule::LateSuspicion, || {
                    format!(
                        "{accuser} named {sender} at {at} s, and {monitor} did not suspect their link in time"
                    )
                });
            }
        }
    }
}

/// The monitors to which a node has a steady path, through relays that hold nothing back.
pub(super) fn monitors_in_reach<'a>(
    judge: &Judge<'a>,
    node: &'a str,
    from: Micros,
    to: Micros,
) -> Vec<&'a str> {
    let (scenario, timeline) = (judge.scenario(), judge.timeline);
    let runs = |node: &str| timeline.running[node].covers(from, to);
    let withholds = |relay: &str| {
        let mut lies = scenario.liars.iter().filter(|liar| liar.relay == relay);
        lies.any(|liar| matches!(liar.kind, LieKind::Delay | LieKind::Drop))
    };
    let working = scenario.links.iter().filter(|link| timeline.working[&link.name].covers(from, to));
    let (mut reached, mut open) = (BTreeSet::from([node]), Vec::from_iter(runs(node).then_some(node)));
    while let Some(near) = open.pop() {
        let links = working.clone().filter(|link| link.ends.iter().any(|end| end == near));
        for far in links.flat_map(|link| &link.ends).map(String::as_str).filter(|far| runs(far)) {
            if reached.insert(far) && judge.roles[far] == Role::Relay && !withholds(far) {
                open.push(far);
            }
        }
    }
    reached.into_iter().filter(|node| judge.roles[node] == Role::Monitor).collect()
}
