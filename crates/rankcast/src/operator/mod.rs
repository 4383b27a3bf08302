//! The operator's side of a deployment: the topology's files, and putting a change in force.

mod apply;
mod capacity;
mod changes;
mod eras;
pub mod giving_up;
mod history;
mod import;
mod in_effect;
mod order;
mod seats;
mod slips;
mod survivors;

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    thread,
};

use anstream::println;
use anyhow::{Context, Result, anyhow, ensure};
use rankcast_node::folder;
use rankcast_topology::{
    DeploymentId, Draft, Format, Mesh, PublicKey, Role, Topology,
    text::{self, Text},
};

use self::history::History;
pub use self::{
    apply::{ApplyArgs, Session},
    history::in_history,
    import::{NewKeys, Tables},
    in_effect::NotInEffect,
};

/// The topology as operators write it.
pub const DRAFT: &str = "topology.toml";
/// The operator's key, unless `--key` names another.
pub const KEY: &str = "operator.key";
/// The node that changes go through, unless `--via` names another.
pub const MONITOR: &str = "monitor";
const HISTORY: &str = "history";
/// Copies of the topology grow with the square of the nodes, to 10 GB for 9,000. So more new folders than this share one.
const MOST_COPIES: usize = 1_000;
/// Syncs that wait together share a commit of the file system's journal.
const WRITERS: usize = 32;

/// A random id.
pub fn new_deployment() -> Result<DeploymentId> {
    let mut id = [0; 16];
    getrandom::fill(&mut id)?;
    Ok(DeploymentId(id))
}

/// Prints how `new` differs from `old`, and whom it leaves short.
pub fn review(old: Option<&Mesh>, new: &Topology) {
    let old = old.map(|mesh| &***mesh);
    let changes = old.into_iter().flat_map(|old| changes::describe(old, new));
    changes.chain(capacity::shortfalls(old, new)).for_each(|line| println!("  {line}"));
}

/// A `topology.toml`, and the last version that was signed from it.
pub struct Desk {
    pub folder: PathBuf,
    pub file: PathBuf,
    pub text: Text,
    pub signed: Option<Mesh>,
    history: History,
}

impl Desk {
    /// Takes the file, or the folder that holds it.
    pub fn open(path: &Path) -> Result<Self> {
        let file = if path.is_dir() { path.join(DRAFT) } else { path.into() };
        let text = text::read(&file)?;
        let folder = file.parent().unwrap_or(Path::new("")).to_owned();
        let signed = folder.join(folder::TOPOLOGY);
        let signed = history::read_if_present(&signed)?;
        let history = History(folder.join(HISTORY));
        let mut desk = Self { folder, file, text, signed, history };
        if desk.signed.is_none() {
            desk.signed = desk.last_in_history()?;
        }
        Ok(desk)
    }

    /// Signing a first version again would hand out ids and eras that have been used.
    fn last_in_history(&self) -> Result<Option<Mesh>> {
        let deployment = self.draft()?.deployment.parse().ok();
        Ok(self.history.newest_first().next().transpose()?.filter(|last| Some(last.deployment) == deployment))
    }

    /// Whether the last signed version is `in_force`, or was made from it as far as anything here can tell.
    pub fn follows(&self, in_force: &Mesh) -> Result<bool> {
        let Some(signed) = self.signed.as_ref().filter(|it| it.deployment == in_force.deployment) else {
            return Ok(false);
        };
        if signed.version <= in_force.version {
            return Ok(signed.hash() == in_force.hash());
        }
        match signed.was_made_from(in_force) {
            Some(known) => Ok(known),
            None => Ok(self.history.agrees_with(in_force)? != Some(false)),
        }
    }

    /// The first monitor's folder beside the file.
    fn monitor(&self) -> PathBuf {
        let nodes = self.signed.iter().flat_map(|signed| signed.nodes.values());
        let mut folders =
            nodes.filter(|node| node.role == Role::Monitor).map(|node| self.folder.join(&node.name));
        let usual = self.folder.join(MONITOR);
        if usual.exists() { usual } else { folders.find(|folder| folder.exists()).unwrap_or(usual) }
    }

    pub fn draft(&self) -> Result<Draft> {
        Ok(text::parse(&self.text)?)
    }

    /// Checks the file as the version after `previous`. Nobody has signed the result.
    pub fn compile(&self, previous: Option<&Mesh>) -> Result<Topology> {
        self.compile_draft(&self.draft()?, previous)
    }

    fn compile_draft(&self, draft: &Draft, previous: Option<&Mesh>) -> Result<Topology> {
        let signer = previous.map_or(PublicKey([0; 32]), |previous| previous.signer);
        let compiled = draft.compile(previous.map(|mesh| &***mesh), signer);
        Ok(compiled.map_err(|mistake| mistake.locate(&self.text))?)
    }

    /// The last signed version, if the file still says the same.
    fn signed_as_written(&self) -> Result<Option<&Mesh>> {
        let next = self.compile(self.signed.as_ref())?;
        Ok(self
            .signed
            .as_ref()
            .filter(|signed| next.says_the_same_as(signed) && !signed.seals_for_former_operator()))
    }

    /// The last signed version, if the file still says the same, and no later number has been given up here.
    pub fn unchanged(&self) -> Result<Option<&Mesh>> {
        let Some(signed) = self.signed_as_written()? else { return Ok(None) };
        // Signing again puts a version that was moved out of the history back, and passes the numbers given up.
        let last = self.last_in_history().ok().flatten().map_or(0, |last| last.version);
        Ok((last <= signed.version || self.history.agrees_with(signed)? == Some(true)).then_some(signed))
    }

    /// The last signed version, if the command that signed it was interrupted before it had added it to the history.
    pub fn unsaved(&self) -> Option<&Mesh> {
        let last = self.last_in_history().ok().flatten();
        self.signed.as_ref().filter(|signed| last.is_some_and(|last| last.version < signed.version))
    }

    /// Signs the file as the next version, and one that can follow the `other` side of a fork too.
    pub fn sign(&self, key: Option<&Path>, other: Option<&Mesh>) -> Result<Mesh> {
        let key = key.map_or_else(|| self.folder.join(KEY), Path::to_owned);
        ensure!(key.exists(), "there is no operator's key at {}; name one with --key", key.display());
        let mut previous = self.signed.as_ref().map(|signed| self.base(signed)).transpose()?;
        if let Some(other) = other {
            let own = previous.filter(|own| own.deployment == other.deployment);
            let own =
                own.ok_or_else(|| anyhow!("no version of deployment {} is signed here", other.deployment))?;
            ensure!(
                own.format.min(other.format) >= Format::OLDEST_LIVE,
                "one side of the fork has a format below 6, whose batches do not say enough about their addressees. Merge \
                 it with release 0.6.0, and then raise the format"
            );
            previous = Some(own.base_of_merge(other));
        }
        let signed = self.draft()?.sign(previous.as_ref(), &folder::read_key(&key)?);
        let signed = signed.map_err(|mistake| mistake.locate(&self.text))?;
        if let Some(other) = other {
            self.compile(Some(other))?;
            other
                .vouch(signed.signed().clone())
                .context("sign with a key that is an operator's on both sides")?;
        } else if let Some(before) = &self.signed {
            self.check_eras(before, &signed)?;
        }
        Ok(signed)
    }

    /// What the next version builds on, so that its number is one that has not been signed here.
    fn base(&self, signed: &Mesh) -> Result<Topology> {
        let last = self.last_in_history()?.map_or(0, |last| last.version);
        ensure!(
            last <= signed.version || self.history.agrees_with(signed)? != Some(true),
            "{} has gone back to version {}, and version {last} has been signed since. Copy {} over it, and see \
             what `rankcast topology check` says would change",
            self.folder.join(folder::TOPOLOGY).display(),
            signed.version,
            in_history(&self.history.0, last).display()
        );
        let mut base = signed.skipping_to(last);
        for version in signed.version + 1..=last {
            self.history.get(version)?.inspect(|abandoned| base.abandon_fingerprints_of(abandoned));
        }
        Ok(base)
    }

    /// The folders of `next`'s new nodes that were given a version which it passes over.
    fn folders_with_abandoned(&self, next: &Mesh) -> Vec<PathBuf> {
        let Some(base) = self.signed.as_ref().filter(|base| base.version + 1 < next.version) else {
            return Vec::new();
        };
        let new = next.nodes.values().filter(|node| base.node_named(&node.name).is_none());
        let is_abandoned = |held: Mesh| {
            held.version > base.version && matches!(self.history.agrees_with(&held), Ok(Some(true)))
        };
        let folders = new.map(|node| self.folder.join(&node.name));
        folders
            .filter(|node| folder::read_topology(&node.join(folder::TOPOLOGY)).is_ok_and(is_abandoned))
            .collect()
    }

    /// Keeps the `other` side of a merge, which shows `apply` what the merge gives up on purpose.
    pub fn note_merge(&self, merged: &Mesh, other: &Mesh) -> Result<()> {
        Ok(folder::write_topology(&self.history.other_side_file(merged.version), other)?)
    }

    /// Keeps a signed version beside the file, and in the history with the one that it was made from. A node's folder
    /// beside the file gets it too, if that has no topology yet, or one that has been abandoned.
    pub fn save(&self, mesh: &Mesh) -> Result<()> {
        self.signed.iter().try_for_each(|version| self.history.keep(version))?;
        let nodes = mesh.nodes.values().map(|node| self.folder.join(&node.name));
        let new =
            nodes.filter(|node| node.join(folder::KEY).exists() && !node.join(folder::TOPOLOGY).exists());
        let new = Vec::from_iter(new.chain(self.folders_with_abandoned(mesh)));
        let write = |to: &PathBuf| Ok(folder::write_topology(&to.join(folder::TOPOLOGY), mesh)?);
        // In the other order, an interruption would leave what a restored old copy of this file does.
        write(&self.folder)?;
        self.history.keep(mesh)?;
        let (own, sharing) = new.split_at(if new.len() > MOST_COPIES { 1 } else { new.len() });
        write_each(own, write)?;
        // A node replaces the file by renaming another over it, which leaves the other folders as they are.
        write_each(sharing, |to| {
            let link = fs::hard_link(own[0].join(folder::TOPOLOGY), to.join(folder::TOPOLOGY));
            link.and_then(|()| File::open(to)?.sync_all())
                .with_context(|| format!("cannot write in {}", to.display()))
        })
    }
}

fn write_each<T: Sync>(all: &[T], write: impl Fn(&T) -> Result<()> + Sync) -> Result<()> {
    thread::scope(|scope| {
        let shares = all.chunks(all.len().div_ceil(WRITERS).max(1));
        let writers = Vec::from_iter(shares.map(|share| scope.spawn(|| share.iter().try_for_each(&write))));
        writers.into_iter().try_for_each(|writer| writer.join().expect("it does not panic"))
    })
}
