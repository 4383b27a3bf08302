//! The operator's side of a deployment: the topology's files, and putting a change in force.

mod apply;
mod capacity;
mod changes;

use std::{
    fs,
    path::{Path, PathBuf},
};

use anstream::println;
use anyhow::{Context, Result, ensure};
use rankcast_node::folder;
use rankcast_topology::{
    DeploymentId, Draft, Mesh, PublicKey, Topology,
    text::{self, Text},
};

pub use self::apply::{ApplyArgs, Session};

/// The topology as operators write it.
pub const DRAFT: &str = "topology.toml";
/// The operator's key, unless `--key` names another.
pub const KEY: &str = "operator.key";
/// The node that changes go through, unless `--via` names another.
pub const MONITOR: &str = "monitor";
/// Every version that was signed here. Old ones vouch for old batches and proofs.
const HISTORY: &str = "history";

/// The file that holds a version, in a folder of all that were signed.
pub fn in_history(history: &Path, version: u64) -> PathBuf {
    history.join(format!("topology-{version}.signed"))
}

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
}

impl Desk {
    /// Takes the file, or the folder that holds it.
    pub fn open(path: &Path) -> Result<Self> {
        let file = if path.is_dir() { path.join(DRAFT) } else { path.into() };
        let text = text::read(&file)?;
        let folder = file.parent().unwrap_or(Path::new("")).to_owned();
        let signed = folder.join(folder::TOPOLOGY);
        let signed = signed.exists().then(|| folder::read_topology(&signed)).transpose()?;
        let mut desk = Self { folder, file, text, signed };
        if desk.signed.is_none() {
            desk.signed = desk.last_in_history()?;
        }
        Ok(desk)
    }

    /// Signing a first version again would hand out ids and eras that have been used.
    fn last_in_history(&self) -> Result<Option<Mesh>> {
        let history = self.folder.join(HISTORY);
        let version = |file: fs::DirEntry| -> Option<u64> {
            file.file_name().to_str()?.strip_prefix("topology-")?.strip_suffix(".signed")?.parse().ok()
        };
        let last = fs::read_dir(&history).into_iter().flatten().flatten().filter_map(version).max();
        let last = last.map(|version| folder::read_topology(&in_history(&history, version))).transpose()?;
        let deployment = self.draft()?.deployment.parse().ok();
        Ok(last.filter(|last| Some(last.deployment) == deployment))
    }

    pub fn draft(&self) -> Result<Draft> {
        Ok(text::parse(&self.text)?)
    }

    /// Checks the file as the version after `previous`. Nobody has signed the result.
    pub fn compile(&self, previous: Option<&Mesh>) -> Result<Topology> {
        let signer = previous.map_or(PublicKey([0; 32]), |previous| previous.signer);
        let compiled = self.draft()?.compile(previous.map(|mesh| &***mesh), signer);
        Ok(compiled.map_err(|mistake| mistake.locate(&self.text))?)
    }

    /// The last signed version, if the file still says the same.
    pub fn unchanged(&self) -> Result<Option<&Mesh>> {
        let next = self.compile(self.signed.as_ref())?;
        Ok(self.signed.as_ref().filter(|signed| next.says_the_same_as(signed)))
    }

    /// Signs the file as the next version.
    pub fn sign(&self, key: Option<&Path>) -> Result<Mesh> {
        let key = key.map_or_else(|| self.folder.join(KEY), Path::to_owned);
        ensure!(key.exists(), "there is no operator's key at {}; name one with --key", key.display());
        let signed = self.draft()?.sign(self.signed.as_ref().map(|mesh| &***mesh), &folder::read_key(&key)?);
        Ok(signed.map_err(|mistake| mistake.locate(&self.text))?)
    }

    /// Keeps a signed version beside the file, and in the history.
    pub fn save(&self, mesh: &Mesh) -> Result<()> {
        let history = self.folder.join(HISTORY);
        fs::create_dir_all(&history).with_context(|| format!("cannot make {}", history.display()))?;
        folder::write_topology(&in_history(&history, mesh.version), mesh)?;
        Ok(folder::write_topology(&self.folder.join(folder::TOPOLOGY), mesh)?)
    }
}
