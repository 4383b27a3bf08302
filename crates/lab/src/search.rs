//! Finds the highest load that a scenario carries within a bound.

use std::{
    env, fmt,
    process::{Command, Stdio},
};

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::Value;

use crate::scenario::Recipe;

/// The search ends once the best load that held is within this factor of the least that did not.
const CLOSE: f64 = 1.1;
/// It gives up this far above or below the scenario's own load.
const REACH: f64 = 1024.0;

/// What `--json` prints.
#[derive(Debug, Serialize)]
pub struct Found {
    /// The batches a second, over all streams at their peaks, of the best run that held.
    pub rate: Option<f64>,
    pub trials: Vec<Trial>,
}

/// One run of the search. It has no summary if it could not take place, as when the keepers lack room.
#[derive(Debug, Serialize)]
pub struct Trial {
    pub rate: f64,
    pub held: bool,
    pub summary: Value,
}

/// Runs this process's own command again and again, with `--scale`. Each run then starts with no threads or memory of the last.
pub fn find_rate(recipe: &Recipe, bound_ms: f64, tried: impl Fn(&Trial)) -> Result<Found> {
    let streams = recipe.scenario(recipe.seed())?.streams;
    let base: f64 = streams.iter().map(|it| it.traffic.rates.iter().copied().fold(0.0, f64::max)).sum();
    ensure!(base > 0.0, "--find-rate needs a rate above 0 to start from");
    let mut trials = Vec::new();
    let scale = highest_scale(|scale| {
        let mut run = Command::new(env::current_exe()?);
        run.args(env::args_os().skip(1).filter(|word| word != "--json")).arg(format!("--scale={scale}"));
        let output = run.arg("--json").stderr(Stdio::inherit()).output()?;
        let summary: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        ensure!(!(summary.is_null() && trials.is_empty()), "the first run did not take place");
        ensure!(
            ["wrong", "out_of_order"].iter().all(|rule| summary[rule].as_u64() < Some(1)),
            "a delivery was wrong: {summary}"
        );
        let is_prompt = summary["latency_ms"]["p999"].as_f64().is_some_and(|ms| ms > 0.0 && ms <= bound_ms);
        let is_whole = summary["offered"] == summary["acknowledged"] && summary["expired"] == 0;
        let held = summary["ok"] == true && is_prompt && is_whole;
        tried(trials.push_mut(Trial { rate: base * scale, held, summary }));
        Ok(held)
    })?;
    Ok(Found { rate: scale.map(|scale| base * scale), trials })
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.1} batches a second {}", self.rate, if self.held { "held" } else { "did not hold" })?;
        self.summary["latency_ms"]["p999"]
            .as_f64()
            .map_or(Ok(()), |ms| write!(f, ": the p99.9 was {ms:.1} ms"))
    }
}

impl fmt::Display for Found {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.rate {
            Some(rate) => write!(f, "The highest rate that held was {rate:.1} batches a second."),
            None => write!(f, "No rate held."),
        }
    }
}

/// The highest factor on the scenario's rates at which `holds` was seen to be true. It doubles or halves from 1, and then bisects.
fn highest_scale<E>(mut holds: impl FnMut(f64) -> Result<bool, E>) -> Result<Option<f64>, E> {
    let (mut held, mut failed) = (None::<f64>, None::<f64>);
    loop {
        let scale = match (held, failed) {
            (None, None) => 1.0,
            (Some(held), None) if held < REACH => held * 2.0,
            (None, Some(failed)) if failed * REACH > 1.0 => failed / 2.0,
            (Some(held), Some(failed)) if failed > held * CLOSE => held.midpoint(failed),
            _ => return Ok(held),
        };
        *(if holds(scale)? { &mut held } else { &mut failed }) = Some(scale);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_ends_just_under_any_limit_and_finds_nothing_where_nothing_holds() {
        let under = |limit: f64| highest_scale(|scale| Ok::<_, ()>(scale <= limit)).unwrap();
        for limit in [0.01, 0.7, 1.0, 5.3, 900.0] {
            assert!(under(limit).is_some_and(|found| (limit / CLOSE..=limit).contains(&found)), "{limit}");
        }
        assert_eq!((under(0.0), under(f64::MAX)), (None, Some(REACH)));
    }
}
