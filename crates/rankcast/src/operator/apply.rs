//! Putting a topology in force: show, confirm, sign, hand over, and watch it spread.

use std::{
    io::{self, IsTerminal},
    path::PathBuf,
    time::Duration,
};

use anstream::{eprint, println};
use anyhow::{Context, Result, anyhow, bail, ensure};
use rankcast_client::Client;
use rankcast_node::folder;
use rankcast_protocol::status::{NodeStatus, Status};
use rankcast_topology::Mesh;
use rankcast_wire::{decode, encode};

use tokio::time::{Instant, sleep};

use super::{Desk, MONITOR, review};
use crate::connect::TlsArgs;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct ApplyArgs {
    /// The node to go through, best a monitor: its folder, or tls://HOST:PORT [default: the folder
    /// "monitor" beside topology.toml]
    #[arg(long, value_name = "NODE")]
    via: Option<String>,
    /// The operator's key [default: operator.key beside topology.toml]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Do not ask first
    #[arg(long, short)]
    yes: bool,
    /// How long to wait for every node to report the new version
    #[arg(long, default_value = "10s", value_name = "TIME", value_parser = humantime::parse_duration)]
    wait: Duration,
    /// Fail unless every node reports it in that time
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    tls: TlsArgs,
}

/// An operator's files, and a node that is no further on than they are.
pub struct Session<'a> {
    pub desk: Desk,
    pub in_force: Mesh,
    node: Client,
    args: &'a ApplyArgs,
}

impl<'a> Session<'a> {
    pub async fn open(desk: Desk, args: &'a ApplyArgs) -> Result<Self> {
        desk.compile(desk.signed.as_ref())?;
        let mut node = match &args.via {
            Some(via) => args.tls.connect(via).await?,
            None => {
                let monitor = desk.folder.join(MONITOR).display().to_string();
                args.tls.connect(&monitor).await.context("name a running node with --via")?
            }
        };
        let in_force = decode(&node.topology().await?).context("the node sent a malformed topology")?;
        let in_force = Mesh::trust(in_force).context("the node's topology is damaged")?;
        let informed = desk.signed.as_ref().is_some_and(|signed| {
            signed.deployment == in_force.deployment
                && (signed.version > in_force.version || signed.hash() == in_force.hash())
        });
        ensure!(
            informed,
            "the node runs version {} of deployment {}, which {} does not follow from. Applying it would undo \
             someone's change. Take topology.toml and topology.signed from whoever signed that version",
            in_force.version,
            in_force.deployment,
            desk.folder.join(folder::TOPOLOGY).display()
        );
        Ok(Self { desk, in_force, node, args })
    }

    /// Shows what would change, and returns the signed version once the operator agrees.
    pub fn agree(&self) -> Result<Mesh> {
        // A version that was signed and never applied must not hide a step that is too large.
        self.desk.compile(Some(&self.in_force))?;
        let next = match self.desk.unchanged()? {
            Some(signed) => signed.clone(),
            None => self.desk.sign(self.args.key.as_deref())?,
        };
        if next.version == self.in_force.version {
            println!("Nothing changes.");
            return Ok(next);
        }
        next.descends_from(&self.in_force).map_err(|cause| {
            anyhow!(
                "nothing was applied: version {} does not follow from version {}, which is in force, as {cause}. \
                 Take topology.signed from any node, and apply again",
                next.version,
                self.in_force.version
            )
        })?;
        println!("From version {} to {}:", self.in_force.version, next.version);
        review(Some(&self.in_force), &next);
        if !self.args.yes {
            confirm()?;
        }
        Ok(next)
    }

    pub async fn put_in_force(mut self, next: &Mesh) -> Result<()> {
        if next.version > self.in_force.version {
            if next.format > self.in_force.format {
                self.check_releases(next).await?;
            }
            // Saved first, so that this version's number is never signed over other contents.
            self.desk.save(next)?;
            self.node.apply_topology(encode(next.signed())).await?;
        }
        let (via, version) = (self.node.describe().await?, next.version);
        println!("Version {version} is in force at {}, and spreads from there.", via.node);
        if via.role != "monitor" {
            ensure!(!self.args.all, "only a monitor knows which other nodes have it; name one with --via");
            return Ok(());
        }

        let deadline = Instant::now() + self.args.wait;
        let mut behind = self.nodes_behind(version).await?;
        while !behind.is_empty() && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
            behind = self.nodes_behind(version).await?;
        }
        let total = next.nodes.len();
        if behind.is_empty() {
            println!("All {total} nodes have version {version}.");
            return Ok(());
        }
        println!(
            "{} of {total} nodes have it. These get it when they are next in touch:",
            total - behind.len()
        );
        behind.iter().for_each(|node| println!("  {node}"));
        ensure!(!self.args.all, "not yet at {}; apply again to look again", behind.join(", "));
        Ok(())
    }

    /// A node that cannot read the next version would be left behind, with no live traffic.
    async fn check_releases(&mut self, next: &Mesh) -> Result<()> {
        let is_monitor = self.node.describe().await?.role == "monitor";
        ensure!(is_monitor, "only a monitor knows whether every node is upgraded; name one with --via");
        let stays = |node: &NodeStatus| next.node_named(&node.name).is_some();
        let old = self.nodes_that(|node| stays(node) && !node.knows(next.format)).await?;
        ensure!(
            old.is_empty(),
            "nothing was applied: these have not said that they know format {}. Upgrade, start or remove them: {}",
            u8::from(next.format),
            old.join(", ")
        );
        Ok(())
    }

    async fn nodes_behind(&mut self, version: u64) -> Result<Vec<String>> {
        self.nodes_that(|node| node.version < Some(version)).await
    }

    async fn nodes_that(&mut self, chosen: impl Fn(&NodeStatus) -> bool) -> Result<Vec<String>> {
        let status: Status =
            serde_json::from_str(&self.node.status().await?).context("cannot read the monitor's status")?;
        Ok(status.nodes.into_iter().filter(chosen).map(|node| node.name).collect())
    }
}

fn confirm() -> Result<()> {
    ensure!(io::stdin().is_terminal(), "nothing was applied: add --yes to apply without being asked");
    eprint!("Apply? [y/N] ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    match answer.trim().to_lowercase().as_str() {
        "y" | "yes" => Ok(()),
        _ => bail!("nothing was applied"),
    }
}
