//! The systems under test: how each one's servers are set up, and how its clients connect.

pub mod aeron;
mod nats;
mod rankcast;
mod zenoh;

use std::{
    fs::{self, File},
    path::Path,
    process::Command,
    time::Duration,
};

use anyhow::Result;
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use self::{aeron::Spread, nats::Delivery, zenoh::Transport};
use crate::{
    client::{self, Messages},
    net::{Host, Network},
    process::Process,
};

/// A system, and the way that it is set up.
#[derive(Clone, Copy, Debug, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum System {
    /// A source, three keepers, two relays, and a receiver beside each subscriber
    Rankcast,
    /// Two routers, over TCP
    Zenoh,
    /// The same, with the low-latency transport
    ZenohLowLatency,
    /// Two routers, over QUIC
    ZenohQuic,
    /// Three replicas and two leaf nodes, with an ordered consumer for each subscriber
    Nats,
    /// The same, with the consumers on a mirror at the second leaf node
    NatsMirror,
    /// The stream republishes what it has stored, and subscribers have no consumer
    NatsRepublish,
    /// A media driver on each host, and one Aeron stream
    Aeron,
    /// The same, with each message cut over 34 streams
    AeronStriped,
}

enum Family {
    Rankcast,
    Zenoh(Transport),
    Nats(Delivery),
    Aeron(Spread),
}

impl System {
    fn family(self) -> Family {
        match self {
            Self::Rankcast => Family::Rankcast,
            Self::Zenoh => Family::Zenoh(Transport::Tcp),
            Self::ZenohLowLatency => Family::Zenoh(Transport::LowLatency),
            Self::ZenohQuic => Family::Zenoh(Transport::Quic),
            Self::Nats => Family::Nats(Delivery::Consumers),
            Self::NatsMirror => Family::Nats(Delivery::Mirror),
            Self::NatsRepublish => Family::Nats(Delivery::Republish),
            Self::Aeron => Family::Aeron(Spread::Whole),
            Self::AeronStriped => Family::Aeron(Spread::Striped),
        }
    }

    /// How many of its threads spin.
    pub fn spinning(self) -> usize {
        if matches!(self.family(), Family::Aeron(_)) { aeron::SPINNING } else { 0 }
    }

    /// Starts the servers.
    pub fn start(self, site: &Site) -> Result<Vec<Process>> {
        match self.family() {
            Family::Rankcast => rankcast::start(site),
            Family::Zenoh(transport) => zenoh::start(site, transport),
            Family::Nats(delivery) => nats::start(site, delivery),
            Family::Aeron(spread) => aeron::start(site, spread),
        }
    }

    /// Connects a publisher, and offers it the load.
    pub async fn publish(self, folder: &Path) -> Result<()> {
        match self.family() {
            Family::Rankcast => client::publish(rankcast::publisher(folder).await?).await,
            Family::Zenoh(transport) => client::publish(zenoh::publisher(folder, transport).await?).await,
            Family::Nats(delivery) => client::publish(nats::publisher(delivery).await?).await,
            Family::Aeron(spread) => client::publish(aeron::publisher(folder, spread)?).await,
        }
    }

    /// Connects one of the subscribers.
    pub async fn subscribe(self, folder: &Path, index: usize) -> Result<Messages> {
        match self.family() {
            Family::Rankcast => rankcast::subscribe(folder, index).await,
            Family::Zenoh(transport) => zenoh::subscribe(folder, transport).await,
            Family::Nats(delivery) => nats::subscribe(delivery).await,
            Family::Aeron(spread) => aeron::subscribe(folder, index, spread).await,
        }
    }
}

/// Where a run's servers go, and what an operator would know when setting them up.
pub struct Site<'a> {
    pub net: &'a Network,
    /// Its `memory` is a folder in memory.
    pub folder: &'a Path,
    /// A core for each thread that spins.
    pub reserved: &'a [usize],
    pub rate: u32,
    pub loss: f64,
}

impl Site<'_> {
    fn start(&self, host: Host, name: &str, command: &mut Command) -> Result<Process> {
        command.stdout(File::create(self.folder.join(format!("{name}.out")))?);
        Process::start(self.net, host, name, self.folder, command)
    }

    /// Starts `program -c FILE`, with `config` in the file.
    fn start_with(
        &self,
        host: Host,
        name: &str,
        program: &str,
        config: &serde_json::Value,
    ) -> Result<Process> {
        let file = self.folder.join(format!("{name}.json"));
        fs::write(&file, serde_json::to_string_pretty(config)?)?;
        self.start(host, name, Command::new(program).arg("-c").arg(file))
    }
}

/// Repeats `attempt` while servers start and elect their leaders.
async fn patiently<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    for _ in 0..40 {
        if let Ok(Ok(value)) = tokio::time::timeout(Duration::from_secs(2), attempt()).await {
            return Ok(value);
        }
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    attempt().await
}
