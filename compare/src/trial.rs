//! One run: a new network, one system on it, and one rate.

use std::{os::unix::fs::symlink, path::Path, time::Duration};

use anyhow::{Context, Result};
use clap::Args;
use nix::time::ClockId;
use serde::{Deserialize, Serialize};

use crate::{
    client::{Client, Orders},
    cores::Reserved,
    load::{Load, Score, now, sleep_until},
    net::{Network, SUBSCRIBERS, Shape, Traffic},
    process::Process,
    systems::{Site, System},
};

/// Between the last client's connecting and the first message, for subscriptions and plans to spread.
const SETTLE: Duration = Duration::from_secs(2);

/// What all runs of a series share.
#[derive(Clone, Copy, Args, Serialize, Deserialize)]
pub struct Setting {
    /// The timed part of a run, after 5 s of warm-up. Keep it above 10 s, BBR's longest cycle
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    pub seconds: u32,
    #[command(flatten)]
    #[serde(flatten)]
    pub shape: Shape,
}

#[derive(Serialize, Deserialize)]
pub struct Trial {
    pub system: System,
    pub rate: u32,
    #[serde(flatten)]
    pub setting: Setting,
}

/// Cores in use during the timed part.
#[derive(Serialize, Deserialize)]
pub struct Cores {
    pub servers: f64,
    /// The client libraries, and making and checking the messages.
    pub clients: f64,
    /// It includes the kernel's receive path, which runs on the emulator's threads.
    pub emulator: f64,
}

#[derive(Serialize, Deserialize)]
pub struct Outcome {
    #[serde(flatten)]
    pub trial: Trial,
    pub subscribers: Vec<Score>,
    pub cores: Cores,
    pub traffic: Traffic,
    /// Sends that the emulator was too slow to take. Above zero, the run measures the emulator.
    pub overruns: u64,
}

impl Trial {
    pub fn run(self, scratch: &Path) -> Result<Outcome> {
        let folder = tempfile::Builder::new().prefix("compare-").tempdir_in(scratch)?;
        self.run_in(folder.path()).with_context(|| format!("the logs are in {}", folder.keep().display()))
    }

    fn run_in(self, folder: &Path) -> Result<Outcome> {
        let Self { system, rate, setting: Setting { seconds, shape } } = self;
        let memory = tempfile::Builder::new().prefix("compare-").tempdir_in("/dev/shm")?;
        symlink(memory.path(), folder.join("memory"))?;
        let reserved = Reserved::new(system.spinning())?;
        let net = Network::new(shape)?;
        let mut servers =
            system.start(&Site { net: &net, folder, reserved: &reserved.cores, rate, loss: shape.loss })?;
        let roles = [None].into_iter().chain((0..SUBSCRIBERS.len()).map(Some));
        let clients = roles
            .map(|subscriber| Client::start(&net, &Orders { system, folder: folder.into(), subscriber }));
        let mut clients = clients.collect::<Result<Vec<_>>>()?;

        let load = Load { start: now() + SETTLE, rate, seconds, seed: fastrand::u64(..) };
        clients.iter_mut().try_for_each(|client| client.begin(&load))?;
        sleep_until(load.due(load.first_timed()));
        net.take_traffic();
        let before = cpu_times(&mut servers, &mut clients)?;
        sleep_until(load.due(load.count()));
        let traffic = net.take_traffic();
        let after = cpu_times(&mut servers, &mut clients)?;

        let subscribers = clients[1..].iter_mut().map(Client::score).collect::<Result<_>>()?;
        let cores = |part: usize| ((after[part] - before[part]) / seconds).as_millis() as f64 / 1e3;
        let cores = Cores { servers: cores(0), clients: cores(1), emulator: cores(2) };
        Ok(Outcome { trial: self, subscribers, cores, traffic, overruns: net.overruns()? })
    }
}

/// CPU time so far of the servers, the clients and the emulator.
fn cpu_times(servers: &mut [Process], clients: &mut [Client]) -> Result<[Duration; 3]> {
    Ok([
        servers.iter_mut().map(Process::cpu).sum::<Result<_>>()?,
        clients.iter_mut().map(|client| client.process.cpu()).sum::<Result<_>>()?,
        ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?.into(),
    ])
}
