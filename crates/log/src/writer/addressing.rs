//! From the names that a publisher gives to the addressees that are signed.

use rankcast_topology::{Directory, Mesh, StreamId};
use rankcast_wire::Addressees;

/// Looks names up in one version of the topology.
pub struct Addressing {
    mesh: Mesh,
    stream: StreamId,
    /// It is made when it is first needed.
    directory: Option<Directory>,
    /// Whether the keepers know that this version's groups have been changed.
    pub has_stale_groups: bool,
}

impl Addressing {
    pub fn new(mesh: &Mesh, stream: StreamId) -> Self {
        Self { mesh: mesh.clone(), stream, directory: None, has_stale_groups: false }
    }

    /// Whether these names have to wait for a later version.
    pub fn must_wait(&self, names: &[String]) -> bool {
        self.has_stale_groups
            && names.iter().any(|name| self.mesh.extensions.groups.contains_key(&name.trim().to_lowercase()))
    }

    pub fn resolve(&mut self, names: &[String]) -> Result<Addressees, String> {
        if names.iter().all(|name| Directory::is_all(name)) {
            return Ok(Addressees::EVERYONE);
        }
        let directory = self.directory.get_or_insert_with(|| Directory::new(&self.mesh, self.stream));
        Addressees::named(names, &directory.resolve(names)?, &self.mesh).ok_or_else(|| {
            "its addressees are too many and too scattered to list; address them in several batches".into()
        })
    }
}
