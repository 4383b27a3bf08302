//! From a `[[fault]]` table to the faults that do it and undo it.

use rankcast_topology::Role;

use super::{
    Action, Amount, Conditions, DiskState, Fault, Scenario, Trigger,
    file::{ConditionKeys, FaultKind, FaultTable, MAX_SECONDS, NumberOrWord, cpu_share, within},
    placement::Placer,
};

pub fn add(table: &FaultTable, scenario: &mut Scenario, placer: &Placer) -> Result<(), String> {
    refuse_stray_keys(table)?;
    let time = |key, value: Option<f64>| value.map(|value| within(key, value, 0.0, MAX_SECONDS)).transpose();
    let (at, trigger) = (time("at", table.at)?, trigger(table, scenario, placer)?);
    if at.is_none() && trigger.is_none() {
        return Err("say when: give `at`, `on_ack` or `on_last_lie`".into());
    }
    let (at, after) = (at.unwrap_or(0.0), time("after", table.after)?.unwrap_or(0.0));
    let (lasts, stagger) = (time("for", table.lasts)?, time("stagger", table.stagger)?);
    let nodes = select_nodes(table.nodes.as_deref().unwrap_or_default(), scenario, placer)?;
    if nodes.is_empty() && !matches!(table.kind, FaultKind::RestartLog | FaultKind::Degrade) {
        return Err("give the `nodes` that it happens to".into());
    }
    let one_by_one = stagger.is_some()
        || matches!(table.kind, FaultKind::Takeover | FaultKind::RotateKey | FaultKind::ApplyTopology);
    let groups = if one_by_one { nodes.into_iter().map(|node| vec![node]).collect() } else { vec![nodes] };
    for (turn, nodes) in groups.into_iter().enumerate() {
        let after = after + turn as f64 * stagger.unwrap_or(0.0);
        let fault = |after, action| Fault { at, trigger: trigger.clone(), after, action };
        let (action, undo) = actions(table, nodes, scenario, placer)?;
        scenario.faults.push(fault(after, action));
        scenario.faults.extend(lasts.zip(undo).map(|(lasts, undo)| fault(after + lasts, undo)));
    }
    Ok(())
}

/// A key that the fault's kind would ignore is a mistake.
fn refuse_stray_keys(table: &FaultTable) -> Result<(), String> {
    use FaultKind::{ClockStep, Degrade, Kill, Partition, Pause, Regroup, Restart, RestartLog, Starve, Stop};
    let kind = table.kind;
    let degrades = table.keys() != ConditionKeys::default();
    let keys = [
        (
            "`for`",
            table.lasts.is_some(),
            matches!(
                kind,
                Kill | Stop | Restart | Pause | Partition | Degrade | Starve | ClockStep | Regroup
            ),
        ),
        ("`disk`", table.disk.is_some(), kind == Restart || (kind == Kill && table.lasts.is_some())),
        ("`others` and `one_way`", table.others.is_some() || table.one_way.is_some(), kind == Partition),
        ("`links` and link conditions", table.links.is_some() || degrades, kind == Degrade),
        ("`seconds`", table.seconds.is_some(), kind == ClockStep),
        ("`cpu_share`", table.cpu_share.is_some(), kind == Starve),
        ("`group`", table.group.is_some(), kind == Regroup),
        ("`stream`", table.stream.is_some(), kind == RestartLog),
        ("`nodes` and `stagger`", table.nodes.is_some() || table.stagger.is_some(), kind != RestartLog),
    ];
    match keys.into_iter().find(|&(_, given, fits)| given && !fits) {
        Some((keys, ..)) => Err(format!("this fault has no use for {keys}")),
        None => Ok(()),
    }
}

fn trigger(table: &FaultTable, scenario: &Scenario, placer: &Placer) -> Result<Option<Trigger>, String> {
    match (&table.on_ack, &table.on_last_lie) {
        (None, None) => Ok(None),
        (Some(stream), None) => Ok(Some(Trigger::Ack(scenario.find_stream(stream)?))),
        (None, Some(relay)) => {
            let relays = select_nodes(std::slice::from_ref(relay), scenario, placer)?;
            let mut liars = scenario.liars.iter().filter(|liar| relays.contains(&liar.relay));
            match liars.find(|liar| liar.until.is_some() || matches!(liar.amount, Amount::Count(_))) {
                Some(liar) => Ok(Some(Trigger::LastLie(liar.relay.clone()))),
                None => {
                    Err(format!("{relay} has no last lie: it must be a liar with a `count` or an `until`"))
                }
            }
        }
        _ => Err("give `on_ack` or `on_last_lie`, not both".into()),
    }
}

/// What a fault does to these nodes, and what undoes it.
fn actions(
    table: &FaultTable,
    nodes: Vec<String>,
    scenario: &Scenario,
    placer: &Placer,
) -> Result<(Action, Option<Action>), String> {
    let heal = Some(Action::Heal { fault: scenario.faults.len() });
    let again = nodes.clone();
    Ok(match table.kind {
        FaultKind::Restart if table.lasts.is_none() => (Action::Restart { nodes, disk: disk(table)? }, None),
        FaultKind::Kill | FaultKind::Restart => {
            (Action::Kill { nodes }, Some(Action::Restart { nodes: again, disk: disk(table)? }))
        }
        FaultKind::Stop => {
            (Action::Stop { nodes }, Some(Action::Restart { nodes: again, disk: DiskState::Intact }))
        }
        FaultKind::Pause => (Action::Pause { nodes }, Some(Action::Resume { nodes: again })),
        FaultKind::Partition => {
            let others = select_nodes(table.others.as_deref().unwrap_or_default(), scenario, placer)?;
            (Action::Partition { nodes, others, one_way: table.one_way.unwrap_or(false) }, heal)
        }
        FaultKind::Degrade => (Action::Degrade { links: degraded(table, &nodes, scenario)? }, heal),
        FaultKind::Starve => {
            let cpu_share = cpu_share(table.cpu_share.ok_or("give the `cpu_share` that they are left")?)?;
            (Action::Starve { nodes, cpu_share }, heal)
        }
        FaultKind::ClockStep => {
            let seconds = within("seconds", table.seconds.ok_or("give the step in `seconds`")?, -1e9, 1e9)?;
            (
                Action::ClockStep { nodes, seconds },
                Some(Action::ClockStep { nodes: again, seconds: -seconds }),
            )
        }
        FaultKind::Takeover => {
            (Action::Takeover { node: scenario.find_node(&nodes[0], Some(Role::Source))? }, None)
        }
        FaultKind::RestartLog => {
            let stream = table.stream.as_ref().ok_or("give the `stream` whose log restarts")?;
            (Action::RestartLog { stream: scenario.find_stream(stream)? }, None)
        }
        FaultKind::ApplyTopology => (Action::ApplyTopology { node: nodes[0].clone() }, None),
        FaultKind::Regroup => {
            let group = table.group.clone().ok_or("give the `group` that they join or leave")?;
            if !scenario.nodes.iter().any(|node| node.groups.contains(&group)) {
                return Err(format!("no group is named {group:?}"));
            }
            nodes.iter().try_for_each(|node| scenario.find_node(node, Some(Role::Receiver)).map(drop))?;
            let change = Action::Regroup { group, nodes };
            (change.clone(), Some(change))
        }
        FaultKind::RotateKey => (Action::RotateKey { node: nodes[0].clone() }, None),
    })
}

fn disk(table: &FaultTable) -> Result<DiskState, String> {
    match &table.disk {
        None => Ok(DiskState::Intact),
        Some(NumberOrWord::Word(word)) if word.eq_ignore_ascii_case("intact") => Ok(DiskState::Intact),
        Some(NumberOrWord::Word(word)) if word.eq_ignore_ascii_case("empty") => Ok(DiskState::Empty),
        Some(NumberOrWord::Word(word)) => {
            Err(format!("disk is {word:?}: give \"intact\", \"empty\" or a time"))
        }
        Some(NumberOrWord::Number(time)) => {
            let restart = [table.at, table.after, table.lasts].into_iter().flatten().sum();
            within("disk, an earlier time,", *time, 0.0, restart).map(DiskState::AsOf)
        }
    }
}

/// The links that the table names and those of `nodes`, under the table's conditions.
fn degraded(
    table: &FaultTable,
    nodes: &[String],
    scenario: &Scenario,
) -> Result<Vec<(String, Conditions)>, String> {
    let patterns = table.links.as_deref().unwrap_or_default();
    if let Some(unknown) = patterns.iter().find(|p| !scenario.links.iter().any(|link| matches(p, &link.name)))
    {
        return Err(format!("no link is named {unknown:?}"));
    }
    if patterns.is_empty() && nodes.is_empty() {
        return Err("give the `links` that it changes, or the `nodes` whose links it changes".into());
    }
    let links = scenario.links.iter().filter(|link| {
        patterns.iter().any(|pattern| matches(pattern, &link.name))
            || link.ends.iter().any(|end| nodes.contains(end))
    });
    links.map(|link| Ok((link.name.clone(), table.keys().over(link.conditions)?))).collect()
}

/// Whether a name is the pattern, in which one `*` stands for anything.
pub(super) fn matches(pattern: &str, name: &str) -> bool {
    let (pattern, name) = (pattern.trim().to_lowercase(), name.to_lowercase());
    match pattern.split_once('*') {
        Some((head, tail)) => name.strip_prefix(head).is_some_and(|rest| rest.ends_with(tail)),
        None => pattern == name,
    }
}

fn select_nodes(patterns: &[String], scenario: &Scenario, placer: &Placer) -> Result<Vec<String>, String> {
    let mut selected = Vec::new();
    for pattern in patterns {
        let found: Vec<_> = match pattern.trim().to_lowercase().as_str() {
            "@liars" => scenario.liars.iter().map(|liar| liar.relay.clone()).collect(),
            name if let Some(residents) = name.strip_prefix("@host:") => {
                let hosts =
                    &scenario.hosts.as_ref().ok_or("`@host:` needs --hosts, or a `count` in `[hosts]`")?.of;
                let residents = select_nodes(&[residents.into()], scenario, placer)?;
                let is_hit = |host: &usize| residents.iter().any(|resident| hosts[resident] == *host);
                hosts.iter().filter(|(_, host)| is_hit(host)).map(|(node, _)| node.clone()).collect()
            }
            "@busiest" => placer.busiest().into_iter().collect(),
            _ => scenario
                .nodes
                .iter()
                .map(|node| node.name.clone())
                .filter(|name| matches(pattern, name))
                .collect(),
        };
        if found.is_empty() {
            return Err(format!("no node is named {pattern:?}"));
        }
        for node in found {
            if !selected.contains(&node) {
                selected.push(node);
            }
        }
    }
    Ok(selected)
}
