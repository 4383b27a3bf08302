//! Many seeds of one recipe, on all cores.

use std::{cell::Cell, collections::BTreeMap, fmt, ops::Range, panic};

use anyhow::{Context, Result};
use rayon::iter::{ParallelBridge, ParallelIterator};
use serde::Serialize;

use super::simulate;
use crate::{
    check::{Breaches, Rule, check},
    scenario::Recipe,
};

thread_local! {
    static SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// What `lab sim --seeds --json` prints.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Campaign {
    /// Every promise held on every seed.
    pub ok: bool,
    /// How many seeds ran.
    pub seeds: u64,
    /// Batches, over all seeds and receivers.
    pub delivered: u64,
    /// Relays that lied, over all seeds.
    pub liars: usize,
    /// Relays that were named, over all seeds.
    pub named: usize,
    /// The seeds that failed, in order.
    pub failed: Vec<Failure>,
}

/// A seed on which a promise broke.
#[derive(Clone, Debug, Serialize)]
pub struct Failure {
    pub seed: u64,
    pub broken: BTreeMap<Rule, Breaches>,
}

impl fmt::Display for Campaign {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seeds, delivered, liars, named, failed, .. } = self;
        writeln!(f, "{seeds} seeds: {delivered} batches delivered, {liars} liars, {named} named")?;
        match failed.first() {
            None => write!(f, "Every promise held."),
            Some(first) => {
                let mut by_rule = BTreeMap::<_, usize>::new();
                failed
                    .iter()
                    .flat_map(|seed| seed.broken.keys())
                    .for_each(|rule| *by_rule.entry(rule).or_default() += 1);
                write!(
                    f,
                    "{} failed: {by_rule:?}. Replay one, as with --seed {} --out DIR.",
                    failed.len(),
                    first.seed
                )
            }
        }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "seed {}:", self.seed)?;
        self.broken.iter().try_for_each(|(rule, breaches)| {
            write!(f, " {rule:?} x{} ({})", breaches.count, breaches.examples[0])
        })
    }
}

/// Runs every seed, and tells `each` of it as it ends.
pub fn campaign(
    recipe: &Recipe,
    seeds: Range<u64>,
    each: impl Fn(Option<&Failure>) + Sync,
) -> Result<Campaign> {
    // A release build ends at its first panic, so the message must say how to replay it.
    let usual = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        SEED.get().into_iter().for_each(|seed| eprint!("seed {seed}:"));
        usual(info);
    }));
    let run = |seed| {
        let one = run_seed(recipe, seed).with_context(|| format!("seed {seed}"))?;
        each(one.failed.first());
        anyhow::Ok(one)
    };
    let mut total = seeds.par_bridge().map(run).try_reduce(Campaign::default, |a, b| {
        let (seeds, delivered) = (a.seeds + b.seeds, a.delivered + b.delivered);
        let (liars, named) = (a.liars + b.liars, a.named + b.named);
        Ok(Campaign { ok: false, seeds, delivered, liars, named, failed: [a.failed, b.failed].concat() })
    })?;
    total.failed.sort_by_key(|failure| failure.seed);
    Ok(Campaign { ok: total.failed.is_empty(), ..total })
}

fn run_seed(recipe: &Recipe, seed: u64) -> Result<Campaign> {
    SEED.set(Some(seed));
    let scenario = recipe.scenario(seed)?;
    let mut one = Campaign { seeds: 1, ..Campaign::default() };
    let broken = match panic::catch_unwind(|| simulate(&scenario)) {
        Ok(records) => {
            let summary = check(&records?);
            (one.delivered, one.liars, one.named) =
                (summary.delivered, summary.liars.len(), summary.named.len());
            summary.broken
        }
        Err(_) => [(Rule::Crashed, Breaches { count: 1, examples: vec!["a node panicked".into()] })].into(),
    };
    one.failed.extend((!broken.is_empty()).then_some(Failure { seed, broken }));
    Ok(one)
}
