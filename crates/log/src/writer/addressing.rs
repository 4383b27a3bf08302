//! From the names that a publisher gives to the addressees that are signed.

use std::collections::HashMap;

use rankcast_topology::{Directory, Mesh, StreamId};
use rankcast_wire::Addressees;

/// More lists of names than a stream's publishers use again and again, in a few megabytes.
const MOST_REMEMBERED: usize = 1024;

/// Looks names up in one version of the topology.
pub struct Addressing {
    mesh: Mesh,
    stream: StreamId,
    /// It is made when it is first needed.
    directory: Option<Directory>,
    /// What short lists of names have stood for, so that a batch costs no more for a large group.
    resolved: HashMap<Vec<String>, Addressees>,
    /// Whether the keepers know that this version's groups have been changed.
    pub has_stale_groups: bool,
}

impl Addressing {
    pub fn new(mesh: &Mesh, stream: StreamId) -> Self {
        Self {
            mesh: mesh.clone(),
            stream,
            directory: None,
            resolved: HashMap::new(),
            has_stale_groups: false,
        }
    }

    /// Whether these names have to wait for a later version.
    pub fn must_wait(&self, names: &[String]) -> bool {
        self.has_stale_groups
            && names.iter().any(|name| self.mesh.extensions.groups.contains_key(&name.trim().to_lowercase()))
    }

    pub fn resolve(&mut self, names: &[String]) -> Result<Addressees, String> {
        if names.iter().all(|name| Directory::is_all(name)) {
            return Ok(Addressees::EVERYONE);
        } else if let Some(known) = self.resolved.get(names) {
            return Ok(known.clone());
        }
        let directory = self.directory.get_or_insert_with(|| Directory::new(&self.mesh, self.stream));
        let to = Addressees::named(names, &directory.resolve(names)?, &self.mesh).ok_or(
            "its addressees are too many and too scattered to list; address them in several batches",
        )?;
        if self.resolved.len() == MOST_REMEMBERED {
            self.resolved.clear();
        }
        if names.iter().map(String::len).sum::<usize>() <= rankcast_wire::MAX_ADDRESS_BYTES {
            self.resolved.insert(names.to_vec(), to.clone());
        }
        Ok(to)
    }
}
