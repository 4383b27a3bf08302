//! Every version that was signed or built on here. Old ones vouch for old batches and proofs, so none is overwritten.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rankcast_node::folder;
use rankcast_topology::Mesh;

/// The file that holds a version, in a folder of all that were signed.
pub fn in_history(history: &Path, version: u64) -> PathBuf {
    history.join(format!("topology-{version}.signed"))
}

/// A file that cannot be looked up does not pass for one that is absent.
pub fn read_if_present(file: &Path) -> Result<Option<Mesh>> {
    Ok((file.try_exists().ok() != Some(false)).then(|| folder::read_topology(file)).transpose()?)
}

pub struct History(pub PathBuf);

impl History {
    pub fn get(&self, version: u64) -> Result<Option<Mesh>> {
        read_if_present(&in_history(&self.0, version))
    }

    /// What was merged into a version, if `sign --merge` made it.
    pub fn other_side(&self, version: u64) -> Result<Option<Mesh>> {
        read_if_present(&self.other_side_file(version))
    }

    pub fn other_side_file(&self, version: u64) -> PathBuf {
        in_history(&self.0, version).with_extension("other-side.signed")
    }

    pub fn newest_first(&self) -> impl Iterator<Item = Result<Mesh>> {
        let version = |file: fs::DirEntry| -> Option<u64> {
            file.file_name().to_str()?.strip_prefix("topology-")?.strip_suffix(".signed")?.parse().ok()
        };
        let versions =
            BTreeSet::from_iter(fs::read_dir(&self.0).into_iter().flatten().flatten().filter_map(version));
        versions.into_iter().rev().filter_map(|version| self.get(version).transpose())
    }

    /// Whether the version of that number is this one, if there is any.
    pub fn agrees_with(&self, mesh: &Mesh) -> Result<Option<bool>> {
        Ok(self.get(mesh.version)?.map(|kept| kept.hash() == mesh.hash()))
    }

    /// Adds a version. Another of the same number stays, with the start of its hash added to its name.
    pub fn keep(&self, mesh: &Mesh) -> Result<()> {
        fs::create_dir_all(&self.0).with_context(|| format!("cannot make {}", self.0.display()))?;
        let file = in_history(&self.0, mesh.version);
        match self.get(mesh.version)? {
            Some(kept) if kept.hash() == mesh.hash() => return Ok(()),
            Some(other) => {
                let aside = file.with_extension(format!("{:.8}.signed", other.hash().to_string()));
                folder::write_topology(&aside, &other)?;
            }
            None => {}
        }
        Ok(folder::write_topology(&file, mesh)?)
    }
}
