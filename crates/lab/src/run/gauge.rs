//! How busy this host's processors and network have been, with all that runs on it.

use std::{fs, time::Instant};

use anyhow::Result;

use crate::records::HostUse;

/// The kernel's totals at one moment.
pub struct Gauge {
    at: Instant,
    cores: usize,
    ticks: u64,
    idle_ticks: u64,
    /// Over every interface but loopback.
    received: u64,
    sent: u64,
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
        let column = |column: usize| devices.clone().map(|(_, counts)| numbers(counts)[column]).sum();
        Ok(Self {
            at: Instant::now(),
            cores: processors.count(),
            ticks: ticks[..8].iter().sum(),
            idle_ticks: ticks[3] + ticks[4],
            received: column(0),
            sent: column(8),
        })
    }

    /// The mean since this reading.
    pub fn used(&self, host: usize) -> Result<HostUse> {
        let now = Self::read()?;
        let mbit = |now: u64, then| now.saturating_sub(then) as f64 * 8e-6 / self.at.elapsed().as_secs_f64();
        let ticks = (now.ticks - self.ticks).max(1);
        Ok(HostUse {
            host,
            cores: now.cores,
            cpu_share: 1.0 - now.idle_ticks.saturating_sub(self.idle_ticks) as f64 / ticks as f64,
            received_mbit: mbit(now.received, self.received),
            sent_mbit: mbit(now.sent, self.sent),
        })
    }
}
