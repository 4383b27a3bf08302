//! Simulates a scenario, and prints as JSON how much work each role's nodes did. `scripts/budgets.py` runs it.
//!
//! Each role's rounds run on a thread of their own, so that callgrind can tell the roles' instructions apart.

mod memory;

use std::{cell::RefCell, collections::BTreeMap};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rankcast_codec::Engine;
use rankcast_lab::{
    check::check,
    scenario::{Flags, NodeSpec, Recipe, Scenario},
    sim::simulate_metered,
};
use rankcast_sim::Meter;
use rankcast_topology::Role;
use rayon::{ThreadPool, ThreadPoolBuilder};
use serde_json::json;

const ROLES: [Role; 4] = [Role::Source, Role::Keeper, Role::Relay, Role::Receiver];
/// The load's first second is not counted. In it the nodes fill their pools, and any liar is named.
const WARM_UP_S: f64 = 1.0;
/// How long the last batch is given to cross the mesh.
const DRAIN_S: f64 = 0.05;

thread_local! {
    /// A count and its bytes for each name. It is a list, as a map's many instructions would count as the nodes'.
    static TOTALS: RefCell<Vec<(&'static str, usize, usize)>> = const { RefCell::new(Vec::new()) };
}

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    flags: Flags,
}

struct RoleMeter(ThreadPool);

impl Meter for RoleMeter {
    fn run(&self, round: &mut (dyn FnMut() + Send)) {
        self.0.install(|| {
            memory::take();
            metered(round);
            memory::take().into_iter().for_each(|(name, count)| self.count(name, count, 0));
        });
    }

    fn count(&self, name: &'static str, count: usize, bytes: usize) {
        TOTALS.with_borrow_mut(|totals| match totals.iter_mut().find(|total| total.0 == name) {
            Some(total) => *total = (name, total.1 + count, total.2 + bytes),
            None => totals.push((name, count, bytes)),
        });
    }
}

/// Callgrind counts only inside this function, which it finds by name.
#[inline(never)]
fn metered(round: &mut dyn FnMut()) {
    round();
    std::hint::black_box(());
}

/// Liars run other code, and the nodes of an idle stream have no batches to share their work among.
fn is_counted(scenario: &Scenario, node: &NodeSpec) -> bool {
    let mut idle = scenario.streams.iter().filter(|it| it.traffic.rates.iter().all(|&rate| rate == 0.0));
    !idle.any(|stream| stream.sources.contains(&node.name) || stream.keepers.contains(&node.name))
        && scenario.liars.iter().all(|liar| liar.relay != node.name)
}

fn main() -> Result<()> {
    let recipe = Recipe::new(Args::parse().flags)?;
    let scenario = recipe.scenario(recipe.seed())?;
    Engine::named("avx2").context("the counts are for processors with AVX2")?.force();
    let start = |role| Ok((role, RoleMeter(ThreadPoolBuilder::new().num_threads(1).build()?)));
    let meters = ROLES.into_iter().map(start).collect::<Result<Vec<_>>>()?.leak();
    let meter = |node: &NodeSpec| {
        let (_, meter) = meters.iter().find(|(role, _)| *role == node.role && is_counted(&scenario, node))?;
        Some(meter as &dyn Meter)
    };
    let summary = check(&simulate_metered(&scenario, WARM_UP_S..scenario.duration + DRAIN_S, meter)?);
    ensure!(summary.ok, "a promise broke:\n{summary}");

    let roles = meters.iter().map(|(role, meter)| {
        let totals = meter.0.install(|| TOTALS.take()).into_iter();
        let totals = BTreeMap::from_iter(totals.map(|(name, count, bytes)| (name, [count, bytes])));
        let nodes = scenario.with_role(*role).filter(|node| is_counted(&scenario, node)).count();
        json!({ "role": role, "nodes": nodes, "totals": totals })
    });
    println!("{}", json!(Vec::from_iter(roles)));
    Ok(())
}
