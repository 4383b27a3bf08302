//! Putting a topology in force: show, confirm, sign, hand over, and watch it spread.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, IsTerminal},
    path::PathBuf,
    time::Duration,
};

use anstream::{eprint, println};
use anyhow::{Context, Result, anyhow, bail, ensure};
use rankcast_client::Client;
use rankcast_node::folder;
use rankcast_protocol::status::{NodeStatus, Status};
use rankcast_topology::{Mesh, Role, StreamId, Wiring};
use rankcast_wire::{decode, encode};

use tokio::time::{Instant, sleep};

use super::{
    Desk, KEY, changes,
    giving_up::{self, GiveUp},
    in_effect::{Change, NotInEffect},
    review,
    seats::{check_order_can_open, check_quorum_stays},
};
use crate::connect::TlsArgs;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Every node that runs has spoken within this time.
pub(super) const RECENT: Duration = Duration::from_millis(2300);
/// Far longer than a busy node takes to pass a version between its threads.
const HANDOUT_POLLS: usize = 25;

#[derive(clap::Args)]
pub struct ApplyArgs {
    /// The node to go through, best a monitor: its folder, or tls://HOST:PORT [default: a monitor's
    /// folder beside topology.toml]
    #[arg(long, value_name = "NODE")]
    via: Option<String>,
    /// The operator's key [default: operator.key beside topology.toml]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Do not ask first. This gives up no batch
    // On, it needs no terminal. Off by default, so that somebody reads the changes before they are signed.
    // Turn it on in scripts.
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    pub give_up: GiveUp,
    /// How long to wait for every node to report the new version
    #[arg(long, default_value = "10s", value_name = "TIME", value_parser = humantime::parse_duration)]
    pub wait: Duration,
    /// Fail unless every node reports it in that time
    // On, success means that every node has the version. Off by default, as a node that is away takes it when
    // it returns. Turn it on before a step that needs it everywhere, such as revoking a key. See
    // journal/bugs/68-apply-reports-a-forked-version.md.
    #[arg(long)]
    pub all: bool,
    #[command(flatten)]
    tls: TlsArgs,
}

/// An operator's files, and a node that is no further on than they are.
pub struct Session<'a> {
    pub desk: Desk,
    pub in_force: Mesh,
    /// The version that was in force when the session began.
    began_with: Mesh,
    /// The stream whose new order this command has made, and so has checked.
    pub ordered: Option<StreamId>,
    node: Client,
    args: &'a ApplyArgs,
}

impl<'a> Session<'a> {
    pub async fn open(desk: Desk, args: &'a ApplyArgs) -> Result<Self> {
        let mut node = match &args.via {
            Some(via) => args.tls.connect(via).await?,
            None => {
                let monitor = desk.monitor().display().to_string();
                args.tls.connect(&monitor).await.context("name a running node with --via")?
            }
        };
        let in_force = followed(&desk, &mut node).await?;
        Ok(Self { desk, began_with: in_force.clone(), in_force, ordered: None, node, args })
    }

    /// The file as a signed version, which is not saved.
    pub fn next(&self) -> Result<Mesh> {
        // A version that was signed and never applied must not hide a step that is too large.
        self.desk.compile(Some(&self.in_force))?;
        let key = self.args.key.as_deref();
        // Without a key, what is signed cannot be signed again to pass numbers that were given up here.
        let has_key = key.is_some() || self.desk.folder.join(KEY).exists();
        match if has_key { self.desk.unchanged()? } else { self.desk.signed_as_written()? } {
            Some(signed) => Ok(signed.clone()),
            None => self.desk.sign(key, None),
        }
    }

    /// Shows what would change, and returns the signed version once the operator agrees.
    pub async fn agree(&mut self) -> Result<Mesh> {
        let next = self.next()?;
        if next.version == self.in_force.version {
            println!("Nothing changes.");
            return Ok(next);
        }
        next.descends_from(&self.in_force).map_err(|cause| {
            anyhow!(
                "nothing was applied: version {} does not follow from version {}, which is in force, as {cause}. \
                 Take topology.signed from that node, and apply again",
                next.version,
                self.in_force.version
            )
        })?;
        self.desk.check_slips(&self.in_force, &next)?;
        self.check_reach(&next).await?;
        self.check_keepers(&next).await?;
        let risks = self.check_new_eras(&next).await?;
        println!("From version {} to {}:", self.in_force.version, next.version);
        review(Some(&self.in_force), &next);
        changes::renewed(&self.in_force, &next)
            .iter()
            .for_each(|thing| println!("  ! {thing} is added anew"));
        self.args.give_up.check(giving_up::dropped(&self.in_force, &next).chain(risks), "applied")?;
        self.args.give_up.check_revoked(&self.in_force, &next, "applied")?;
        if !self.args.yes {
            confirm()?;
        }
        // A question may have stood for long.
        followed(&self.desk, &mut self.node).await?;
        Ok(next)
    }

    pub async fn put_in_force(&mut self, next: &Mesh) -> Result<()> {
        self.hand_over(next).await?;
        self.watch_spread(next, self.args.wait).await
    }

    /// Saves a version, and gives it to the node.
    pub async fn hand_over(&mut self, next: &Mesh) -> Result<()> {
        self.hand_over_and(next, |_| Ok(())).await
    }

    /// The same, with something more to do once it is saved.
    pub async fn hand_over_and(
        &mut self,
        next: &Mesh,
        saved: impl FnOnce(&Desk) -> Result<()>,
    ) -> Result<()> {
        if next.version > self.in_force.version {
            if next.format > self.in_force.format {
                self.check_releases(next).await?;
            }
            // Saved first, so that this version's number is never signed over other contents.
            self.desk.save(next)?;
            saved(&self.desk)?;
            self.node.apply_topology(encode(next.signed())).await?;
            // The node answers a moment before it hands the version out, and the next command must not see the last.
            for _ in 0..HANDOUT_POLLS {
                if self.node.topology().await? != encode(self.in_force.signed()) {
                    break;
                }
                sleep(POLL_INTERVAL).await;
            }
            self.in_force = next.clone();
        }
        Ok(())
    }

    /// Says which nodes have a version, once all do or after `wait`. A change of a stream's readers must be in effect by
    /// then, or it fails with [`NotInEffect`].
    pub async fn watch_spread(&mut self, next: &Mesh, wait: Duration) -> Result<()> {
        let (via, deadline) = (self.node.describe().await?, Instant::now() + wait);
        println!("Version {} is in force at {}, and spreads from there.", next.version, via.node);
        if via.role != "monitor" {
            ensure!(!self.args.all, "only a monitor knows which other nodes have it; name one with --via");
        } else {
            self.list_spread(next, deadline).await?;
        }
        let before = self.began_with.clone();
        let change = Change::new(&before, next, |version| self.desk.history.get(version).ok().flatten());
        let not_yet = |cause| NotInEffect { version: next.version, cause }.into();
        // Only a monitor hears every log, and whoever does not wait has not seen how far the version has come.
        if via.role != "monitor" || wait.is_zero() {
            return change.check_is_none().map_err(not_yet);
        }
        let deadline = deadline.max(Instant::now() + RECENT);
        loop {
            match change.check(&self.nodes().await?) {
                Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                verdict => return verdict.map_err(not_yet),
            }
        }
    }

    async fn list_spread(&mut self, next: &Mesh, deadline: Instant) -> Result<()> {
        let version = next.version;
        let [mut behind, mut unstarted] = self.nodes_without(next).await?;
        while !behind.is_empty() && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
            [behind, unstarted] = self.nodes_without(next).await?;
        }
        if !unstarted.is_empty() {
            println!("Not started yet: {}.", unstarted.join(", "));
        }
        let (total, other) =
            (next.nodes.len() - unstarted.len(), if unstarted.is_empty() { "" } else { " other" });
        if behind.is_empty() {
            println!("All {total}{other} nodes have version {version}.");
            return Ok(());
        }
        println!(
            "{} of {total}{other} nodes have it. Those with an earlier one get it when they are next in touch:",
            total - behind.len()
        );
        behind.iter().for_each(|node| println!("  {node}"));
        ensure!(!self.args.all, "not yet at {}; apply again to look again", behind.join(", "));
        Ok(())
    }

    /// A version reaches a node only by a link that the node knows already.
    async fn check_reach(&mut self, next: &Mesh) -> Result<()> {
        let (via, wiring) = (self.node.describe().await?.node, Wiring::new(next));
        let entry = self.in_force.node_named(&via).context("the node is not in its own topology")?;
        let mut stranded = BTreeSet::from_iter(wiring.strands(&self.in_force, entry));

        let mut behind = BTreeMap::<_, Vec<_>>::new();
        for node in self.nodes().await?.into_iter().filter(|node| node.version < Some(self.in_force.version))
        {
            let Some((version, id)) = node.version.zip(self.in_force.node_named(&node.name)) else {
                continue;
            };
            behind.entry(version).or_default().extend(next.nodes.contains_key(&id).then_some(id));
        }
        let now = Wiring::new(&self.in_force);
        for (version, nodes) in behind {
            let Some(theirs) = self.desk.history.get(version)? else { continue };
            let cut_off = |&node: &_| now.lets_back(&theirs, node) && !wiring.lets_back(&theirs, node);
            stranded.extend(nodes.into_iter().filter(cut_off));
        }
        ensure!(
            stranded.is_empty(),
            "nothing was applied: version {} could never reach {}, as it removes the nodes on the way there, or gives \
             their addresses to others. First apply a version that only adds the new links or moves to free \
             addresses, and wait until these have it. To shut a node out at once, give it a new key",
            next.version,
            Vec::from_iter(stranded.into_iter().map(|node| next.node_name(node))).join(", ")
        );
        Ok(())
    }

    /// A stream whose log goes on must keep a quorum. What a merge has to give up is not held against it.
    async fn check_keepers(&mut self, next: &Mesh) -> Result<()> {
        let in_force = self.in_force.clone();
        let goes_on =
            |id: &&_| next.streams.get(id).is_some_and(|stream| stream.era == in_force.streams[id].era);
        let kept = self.desk.left_by_merges(&in_force, next.version)?;
        let streams = || in_force.streams.keys().filter(goes_on);
        self.check_status(Instant::now() + RECENT, |status| {
            in_force.streams.keys().try_for_each(|&id| check_order_can_open(status, &in_force, next, id))?;
            streams().try_for_each(|&id| check_quorum_stays(status, &kept, next, id))
        })
        .await
    }

    /// Fails only if `check` still does at the deadline.
    async fn check_status(&mut self, deadline: Instant, check: impl Fn(&Status) -> Result<()>) -> Result<()> {
        loop {
            match check(&self.status().await?) {
                Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                verdict => return verdict,
            }
        }
    }

    /// A node that cannot read the next version would be left behind, with no live traffic.
    async fn check_releases(&mut self, next: &Mesh) -> Result<()> {
        let is_monitor = self.node.describe().await?.role == "monitor";
        ensure!(is_monitor, "only a monitor knows whether every node is upgraded; name one with --via");
        let stays = |node: &NodeStatus| next.node_named(&node.name).is_some();
        let old = self.nodes().await?.into_iter().filter(|node| stays(node) && !node.knows(next.format));
        let old = Vec::from_iter(old.map(|node| node.name));
        ensure!(
            old.is_empty(),
            "nothing was applied: these have not said that they know format {}. Upgrade, start or remove them: {}",
            u8::from(next.format),
            old.join(", ")
        );
        Ok(())
    }

    /// The nodes that lack a version: those to wait for, and the receivers that have yet to start.
    async fn nodes_without(&mut self, mesh: &Mesh) -> Result<[Vec<String>; 2]> {
        let describe = |node: NodeStatus| match node.version {
            Some(version) if version >= mesh.version => {
                format!("{} (has another version {version})", node.name)
            }
            _ => node.name,
        };
        let lacking = self.nodes().await?.into_iter().filter(|node| !node.holds(mesh));
        let (unstarted, behind): (Vec<_>, _) = lacking.partition(|node| {
            let is_new = node.role == Role::Receiver && self.began_with.node_named(&node.name).is_none();
            !self.args.all && node.version.is_none() && (is_new || node.unstarted)
        });
        Ok([behind, unstarted].map(|nodes| nodes.into_iter().map(describe).collect()))
    }

    pub async fn nodes(&mut self) -> Result<Vec<NodeStatus>> {
        Ok(self.status().await?.nodes)
    }

    pub(super) async fn status(&mut self) -> Result<Status> {
        serde_json::from_str(&self.node.status().await?).context("cannot read the node's status")
    }
}

/// The node's topology, which the operator's files must follow from.
async fn followed(desk: &Desk, node: &mut Client) -> Result<Mesh> {
    let in_force = decode(&node.topology().await?).context("the node sent a malformed topology")?;
    let in_force = Mesh::trust(in_force).context("the node's topology is damaged")?;
    let informed = desk.follows(&in_force)?;
    ensure!(
        informed,
        "{} does not follow from version {} of deployment {}, which the node runs. Applying it would undo \
         someone's change. Take topology.toml and topology.signed from whoever signed that version",
        desk.folder.join(folder::TOPOLOGY).display(),
        in_force.version,
        in_force.deployment
    );
    Ok(in_force)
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
