//! Sums up runs: one row for each system, setting and rate.

use std::{collections::BTreeMap, fs, path::PathBuf};

use anyhow::{Context, Result};

use crate::{load::MESSAGE_BYTES, net::LINKS, trial::Outcome};

const BOUND_MS: f64 = 50.0;

pub fn print(files: &[PathBuf]) -> Result<()> {
    let mut rows = BTreeMap::<_, Vec<Outcome>>::new();
    for file in files {
        let text = fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
        for outcome in serde_json::Deserializer::from_str(&text).into_iter::<Outcome>() {
            let outcome =
                outcome.with_context(|| format!("{} is not the output of `run`", file.display()))?;
            let (trial, shape) = (&outcome.trial, outcome.trial.setting.shape);
            let tcp = format!("{:?}{}", shape.congestion, if shape.stock_tcp { ", stock" } else { "" });
            let system = format!("{:?}", trial.system);
            rows.entry((shape.loss.to_string(), system, tcp, trial.rate)).or_default().push(outcome);
        }
    }
    println!(
        "| loss | system | TCP | rate | held | p99.9 of each run, ms | p50, ms | cores | wire ÷ payload |"
    );
    println!("|{}", " --- |".repeat(9));
    for ((loss, system, tcp, rate), runs) in rows {
        let held = runs.iter().filter(|run| run.holds()).count();
        let tails: Vec<_> = runs.iter().map(|run| format!("{:.0}", run.worst(|ms| ms.p999))).collect();
        let mean = |of: fn(&Outcome) -> f64| runs.iter().map(of).sum::<f64>() / runs.len() as f64;
        println!(
            "| {loss} | {system} | {tcp} | {rate} | {held} of {} | {} | {:.1} | {:.2} | {:.2} |",
            runs.len(),
            tails.join(", "),
            mean(|run| run.worst(|ms| ms.p50)),
            mean(|run| run.cores.servers + run.cores.clients),
            mean(Outcome::wire_ratio),
        );
    }
    Ok(())
}

impl Outcome {
    /// The worst subscriber's figure. A message that never came is infinitely late.
    fn worst(&self, rank: fn(crate::load::Latency) -> Option<f64>) -> f64 {
        self.subscribers.iter().map(|score| rank(score.ms).unwrap_or(f64::INFINITY)).fold(0.0, f64::max)
    }

    pub fn holds(&self) -> bool {
        self.worst(|ms| ms.p999) <= BOUND_MS
            && self.subscribers.iter().all(|score| score.missing + score.wrong == 0)
    }

    /// Bytes on the links, over one copy of each message on each link.
    fn wire_ratio(&self) -> f64 {
        let messages = f64::from(self.trial.rate) * f64::from(self.trial.setting.seconds);
        self.traffic.bytes as f64 / (messages * (MESSAGE_BYTES * LINKS.len()) as f64)
    }
}
