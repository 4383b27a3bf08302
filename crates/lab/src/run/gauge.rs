//! How busy this host's processors and network have been, with all that runs on it.

use std::{collections::BTreeMap, fs, time::Instant};

use anyhow::Result;

use crate::records::HostUse;

/// The kernel's totals at one moment.
pub struct Gauge {
    at: Instant,
    cores: usize,
    ticks: u64,
    idle_ticks: u64,
    /// Bytes received and sent by each interface but loopback.
    interfaces: BTreeMap<String, [u64; 2]>,
}

fn numbers(line: &str) -> Vec<u64> {
    line.split_whitespace().flat_map(str::parse).collect()
}

impl Gauge {
    pub fn read() -> Result<Self> {
        let stat = fs::read_to_string("/proc/stat")?;
        let mut processors = stat.lines().filter(|line| line.starts_with("cpu"));
        let ticks = numbers(processors.next().unwrap_or_default());
        let devices = fs::read_to_string("/proc/self/net/dev")?;
        let devices =
            devices.lines().filter_map(|line| line.split_once(':')).filter(|(name, _)| name.trim() != "lo");
        Ok(Self {
            at: Instant::now(),
            cores: processors.count(),
            ticks: ticks[..8].iter().sum(),
            idle_ticks: ticks[3] + ticks[4],
            interfaces: devices
                .map(|(name, counts)| (name.into(), [0, 8].map(|at| numbers(counts)[at])))
                .collect(),
        })
    }

    /// The mean since this reading.
    pub fn used(&self, host: usize) -> Result<HostUse> {
        let now = Self::read()?;
        // The busiest interface stands for the host, since a tunnel's or a bond's bytes pass several.
        let mbit = |way: usize| {
            let moved = self
                .interfaces
                .iter()
                .filter_map(|(name, then)| now.interfaces.get(name)?[way].checked_sub(then[way]));
            moved.max().unwrap_or(0) as f64 * 8e-6 / self.at.elapsed().as_secs_f64()
        };
        let ticks = (now.ticks - self.ticks).max(1);
        Ok(HostUse {
            host,
            cores: now.cores,
            cpu_share: 1.0 - now.idle_ticks.saturating_sub(self.idle_ticks) as f64 / ticks as f64,
            received_mbit: mbit(0),
            sent_mbit: mbit(1),
        })
    }
}
