//! `rankcast status`

use std::cmp::Reverse;

use anstream::println;
use anyhow::Result;
use rankcast_protocol::status::{NodeStatus, State, Status, Suspected};
use rankcast_protocol::why::{percent, rate, time};
use rankcast_topology::Role;

use crate::{block_on, connect::NodeArgs};

/// How many lines of each list are shown without `--all`.
const SHORT_LIST: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// Print everything, as one JSON object
    // On, a program can read the output. Off by default, as text suits people. Turn it on in scripts.
    #[arg(long)]
    json: bool,
    /// List every bad link and receiver, not only the first 20
    // On, nothing is left out. Off by default, as a large mesh would fill the screen. Turn it on when the
    // list is cut short.
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    monitor: NodeArgs,
}

pub fn run(args: Args) -> Result<()> {
    let json = block_on(async { Ok(args.monitor.connect().await?.status().await?) })?;
    if args.json {
        println!("{json}");
        return Ok(());
    }
    let status: Status = serde_json::from_str(&json)?;
    let limit = if args.all { usize::MAX } else { SHORT_LIST };
    println!("As {} sees it, under topology version {}", status.node, status.version);
    if !status.writers.is_empty() {
        list("Writers", writers(&status), usize::MAX);
    }
    list("Named relays", named(&status), usize::MAX);
    list("Suspected links", suspected(&status), usize::MAX);
    list("Errors enter on", status.entry_links.clone(), limit);
    list("Relays that refused errors above t", refusing(&status), limit);
    list("Bad links", bad_links(&status), limit);
    list("Nodes in trouble", troubled(&status), limit);
    let cramped = cramped(&status);
    if !cramped.is_empty() {
        list("Unequal keepers' disks", cramped, limit);
    }
    list("Alarms in the last 10 minutes", alarms(&status), limit);
    list("Receivers, worst first", receivers(&status), limit);
    Ok(())
}

fn list(title: &str, lines: Vec<String>, limit: usize) {
    println!("\n{title}{}", if lines.is_empty() { ": none" } else { "" });
    lines.iter().take(limit).for_each(|line| println!("  {line}"));
    if lines.len() > limit {
        println!("  and {} more (see --all)", lines.len() - limit);
    }
}

fn writers(status: &Status) -> Vec<String> {
    let line = |(stream, writer): (_, &Option<String>)| {
        format!("{stream}: {}", writer.as_deref().unwrap_or("no writer"))
    };
    status.writers.iter().map(line).collect()
}

fn named(status: &Status) -> Vec<String> {
    let named = status.named.iter().map(|named| match &named.proof {
        Some(proof) => format!("{}: {} (proof: {proof})", named.relay, named.offence),
        None => format!("{}: {} (no proof: upgrade this monitor)", named.relay, named.offence),
    });
    named
        .chain(
            status
                .unverifiable
                .iter()
                .map(|relay| format!("({relay} is not named, but could not be cleared)")),
        )
        .collect()
}

fn suspected(status: &Status) -> Vec<String> {
    let line = |Suspected { link, ends: [sender, accuser] }: &Suspected| {
        format!("{link}: {accuser} says that {sender} sent false bytes, and one of the two lies")
    };
    status.suspected.iter().map(line).collect()
}

/// Receivers behind such a relay only find the batch short, so their own counts do not show it.
fn refusing(status: &Status) -> Vec<String> {
    let line = |node: &NodeStatus| Some(format!("{}: refused {}", node.name, node.counters.get("refused")?));
    status.nodes.iter().filter(|node| node.role == Role::Relay).filter_map(line).collect()
}

fn bad_links(status: &Status) -> Vec<String> {
    let lines = status.bad_links.iter().map(|bad| {
        let loss = bad.loss.map(|loss| format!(", losing up to {:.1}%", 100.0 * loss)).unwrap_or_default();
        let delay = bad.delay_ms.map(|ms| format!(", taking {}", time(ms))).unwrap_or_default();
        let narrow = bad.capacity_mbit.map(|mbit| format!(", carrying {}", rate(mbit))).unwrap_or_default();
        format!("{}, from {} to {}: {}{delay}{narrow}{loss}", bad.link, bad.ends[0], bad.ends[1], bad.kind)
    });
    lines.collect()
}

fn troubled(status: &Status) -> Vec<String> {
    let trouble = |node: &NodeStatus| match node.heard_ms_ago {
        None => Some("never heard".into()),
        Some(ago) if node.unheard => Some(format!("not heard for {} s", ago / 1000)),
        _ if node.gap => node.loss(),
        _ if node.version != Some(status.version) => Some(format!("on topology version {}", node.version?)),
        _ if node.stalled.is_some() => Some(format!(
            "short of processor time: its work waits {} of the time",
            percent(node.stalled?.into())
        )),
        _ if node.log.as_ref().is_some_and(|log| log.unreadable.is_some()) => {
            Some(format!("cannot read {}", node.log.as_ref()?.unreadable.as_ref()?))
        }
        _ => match (node.role, worst(node)) {
            (Role::Keeper, State::Behind) => Some("catching up".into()),
            (Role::Keeper | Role::Source, State::Silent) => {
                Some("its stream's thread does not answer".into())
            }
            _ => None,
        },
    };
    status.nodes.iter().filter_map(|node| Some(format!("{}: {}", node.name, trouble(node)?))).collect()
}

fn cramped(status: &Status) -> Vec<String> {
    let line = |node: &NodeStatus| {
        let roomier = Some(&node.log.as_ref()?.roomier).filter(|peers| !peers.is_empty())?.join(" and ");
        Some(format!(
            "{} has far less room than {roomier}. Batches past retention_s that only the larger disks hold are out of \
             reach while those are away. Give it a larger disk, or lower keep_mb",
            node.name
        ))
    };
    status.nodes.iter().filter_map(line).collect()
}

fn alarms(status: &Status) -> Vec<String> {
    let alarmed = status.nodes.iter().filter(|node| !node.alarms.is_empty());
    alarmed.map(|node| format!("{}: {}", node.name, node.alarms.join(", "))).collect()
}

fn worst(node: &NodeStatus) -> State {
    node.streams.values().map(|standing| standing.state).max().unwrap_or(State::Silent)
}

fn receivers(status: &Status) -> Vec<String> {
    let lag = |node: &NodeStatus| {
        node.streams.values().fold(0u64, |lag, standing| lag.saturating_add(standing.lag))
    };
    let mut receivers: Vec<_> = status.nodes.iter().filter(|node| node.role == Role::Receiver).collect();
    receivers.sort_by_key(|node| Reverse((node.unheard, node.gap, worst(node), lag(node))));
    let width = receivers.iter().map(|node| node.name.chars().count()).max().unwrap_or(0);
    let line = |node: &NodeStatus| {
        let count = |name: &str| node.counters.get(name).copied().unwrap_or(0);
        let share = |part, whole| 100.0 * count(part) as f64 / count(whole).max(1) as f64;
        let state = match worst(node) {
            _ if node.unheard => "unheard".into(),
            State::Live if node.gap => "gap".into(),
            state => format!("{state:?}").to_lowercase(),
        };
        format!(
            "{:width$}  {state:7}  lag {:<6}  corrected {:5.1}%  repaired {:5.1}%  refused {}  missed {}",
            node.name,
            lag(node),
            share("corrected", "receptions"),
            share("repaired", "timed"),
            count("refused"),
            node.missed,
        )
    };
    receivers.into_iter().map(line).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_relay_that_refused_errors_is_listed() {
        let node = |name, role, counters| json!({ "name": name, "role": role, "unheard": false, "counters": counters, "rates": {}, "streams": {} });
        let nodes = [
            node("decoder", "relay", json!({ "refused": 7 })),
            node("other", "relay", json!({})),
            node("x", "receiver", json!({ "refused": 1 })),
        ];
        let status = json!({
            "node": "m", "version": 1, "named": [], "unverifiable": [], "bad_links": [], "entry_links": [], "nodes": nodes,
        });
        assert_eq!(refusing(&serde_json::from_value(status).unwrap()), ["decoder: refused 7"]);
    }
}
