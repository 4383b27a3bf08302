//! rankcast, set up as `docs/deploying.md` says, with every default left alone.

use std::{fmt::Write, fs, path::Path, process::Command};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use rankcast_client::{Endpoint, Kind, Publisher, Start, Subscriber};

use super::Site;
use crate::{
    client::{Messages, Publish},
    net::{CAPACITY_MBIT, CENTER, DELAY, Host, LINKS, RELAYS, SUBSCRIBERS},
    process::{Process, output},
};

const STREAM: &str = "load";

/// Each node's role and number, which make its name, and its host.
const NODES: [(&str, usize, Host); 9] = [
    ("source", 1, CENTER),
    ("keeper", 1, CENTER),
    ("keeper", 2, CENTER),
    ("keeper", 3, CENTER),
    ("relay", 1, RELAYS[0]),
    ("relay", 2, RELAYS[1]),
    ("receiver", 1, SUBSCRIBERS[0]),
    ("receiver", 2, SUBSCRIBERS[1]),
    ("receiver", 3, SUBSCRIBERS[2]),
];

pub fn start(site: &Site) -> Result<Vec<Process>> {
    fs::write(site.folder.join("topology.toml"), settings(site)? + &nodes(site)? + &links(site)?)?;
    output(rankcast(site).args(["topology", "sign"]))?;
    let start = |(role, number, host)| {
        let name = format!("{role}-{number}");
        fs::copy(site.folder.join("topology.signed"), site.folder.join(&name).join("topology.signed"))?;
        site.start(host, &name, rankcast(site).args(["node", &name]))
    };
    NODES.into_iter().map(start).collect()
}

fn rankcast(site: &Site) -> Command {
    let mut command = Command::new("rankcast");
    command.current_dir(site.folder);
    command
}

/// The key or id that `rankcast keygen` prints.
fn keygen(site: &Site, arguments: &[&str]) -> Result<String> {
    let printed = output(rankcast(site).arg("keygen").args(arguments))?;
    let key = printed.split(|c: char| !c.is_ascii_hexdigit()).find(|word| word.len() >= 32);
    Ok(key.with_context(|| format!("no key in {printed:?}"))?.into())
}

fn settings(site: &Site) -> Result<String> {
    let (deployment, operator) =
        (keygen(site, &["deployment"])?, keygen(site, &["operator", "operator.key"])?);
    // The source admits only the declared rate, so a publisher needs some slack to make up for a pause.
    let rate = site.rate + site.rate.div_ceil(4);
    Ok(format!(
        "deployment = '{deployment}'\noperators = ['{operator}']\n\n[[stream]]\nname = '{STREAM}'\nrate = {rate}\nkeep_s = 0\n\
         sources = ['source-1']\nkeepers = ['keeper-1', 'keeper-2', 'keeper-3']\n"
    ))
}

fn nodes(site: &Site) -> Result<String> {
    let mut text = String::new();
    for (port, (role, number, host)) in (7000..).zip(NODES) {
        let (name, address) = (format!("{role}-{number}"), host.address());
        let key = keygen(site, &["node", &name])?;
        writeln!(
            text,
            "\n[[node]]\nname = '{name}'\nrole = '{role}'\nkey = '{key}'\naddress = '{address}:{port}'"
        )?;
    }
    Ok(text)
}

/// A link between any two nodes that share a host or whose hosts are neighbours.
fn links(site: &Site) -> Result<String> {
    let mut text = String::new();
    for (index, (role, number, host)) in NODES.into_iter().enumerate() {
        for &(far_role, far_number, far_host) in &NODES[index + 1..] {
            let (delay_ms, loss) = if host == far_host {
                (0.05, 0.0)
            } else if LINKS.contains(&(host, far_host)) {
                (DELAY.as_secs_f64() * 1e3, site.loss)
            } else {
                continue;
            };
            let (near, far) = (format!("{role}-{number}"), format!("{far_role}-{far_number}"));
            writeln!(text, "\n[[link]]\nname = '{near}--{far}'\nends = ['{near}', '{far}']")?;
            writeln!(text, "delay_ms = {delay_ms:?}\nloss = {loss:?}\ncapacity_mbit = {CAPACITY_MBIT}")?;
        }
    }
    Ok(text)
}

pub async fn publisher(folder: &Path) -> Result<Publisher> {
    Ok(Publisher::builder("compare", [Endpoint::local(folder.join("source-1"))]).open().await?)
}

impl Publish for Publisher {
    async fn publish(&mut self, message: Bytes) -> Result<()> {
        // Only committed batches are delivered, so the subscribers see all that the receipt would tell.
        let _receipt = self.send(message, None).await?;
        Ok(())
    }
}

pub async fn subscribe(folder: &Path, index: usize) -> Result<Messages> {
    let receiver = Endpoint::local(folder.join(format!("receiver-{}", index + 1)));
    let mut subscriber = Subscriber::new([receiver], [Start::Oldest(STREAM.into())]);
    while !matches!(subscriber.next().await?.kind, Kind::Begin(_)) {}
    let batches = stream::try_unfold(subscriber, |mut subscriber| async {
        loop {
            if let Kind::Batch(batch) = subscriber.next().await?.kind {
                return Ok(Some((batch.payload, subscriber)));
            }
        }
    });
    Ok(batches.boxed())
}
