//! Small meshes for tests. Keys follow from names, so they are no secret.

use std::net::{Ipv4Addr, SocketAddr};

use crate::{DeploymentId, Draft, Failover, Format, Mesh, Role, SecretKey, Topology, Verified, draft};

/// Builds a mesh from names.
///
/// ```
/// let mesh = rankcast_topology::Sample::new().stream("s", &["r"]).receiver("x", &["r"]).mesh();
/// assert!(mesh.node_named("s-k2").is_some());
/// ```
#[derive(Clone, Debug)]
pub struct Sample {
    /// What has been built so far. Change it freely.
    pub draft: Draft,
}

impl Default for Sample {
    fn default() -> Self {
        Self::new()
    }
}

impl Sample {
    /// No nodes yet.
    pub fn new() -> Self {
        let draft = Draft::new(DeploymentId([7; 16]), Self::key("operator").public());
        // Most tests choose which source writes.
        Self { draft: Draft { failover: Some(Failover::Manual), ..draft } }
    }

    /// The key of the node with this name, or of `operator`.
    pub fn key(name: &str) -> SecretKey {
        SecretKey::from_seed(blake3::hash(name.as_bytes()).as_bytes())
    }

    /// Adds a node, unless it is there.
    pub fn node(mut self, name: &str, role: Role) -> Self {
        if self.draft.nodes.iter().all(|node| node.name != name) {
            let address =
                SocketAddr::from((Ipv4Addr::from_bits(0x7f00_0101 + self.draft.nodes.len() as u32), 7000));
            self.draft.nodes.push(draft::Node::new(name, role, Self::key(name).public(), address));
        }
        self
    }

    /// Adds the link `a--b`. An end that is not there yet becomes a relay.
    pub fn link(self, a: &str, b: &str) -> Self {
        let mut this = self.node(a, Role::Relay).node(b, Role::Relay);
        this.draft.links.push(draft::Link::new(a, b));
        this
    }

    /// Adds a node with links from `neighbours`.
    pub fn attach(self, name: &str, role: Role, neighbours: &[&str]) -> Self {
        neighbours.iter().fold(self.node(name, role), |this, neighbour| this.link(neighbour, name))
    }

    /// Adds a receiver with links from `relays`.
    pub fn receiver(self, name: &str, relays: &[&str]) -> Self {
        self.attach(name, Role::Receiver, relays)
    }

    /// Adds a stream of 100 batches a second, with a source of the same name and the keepers
    /// `name-k1` to `name-k3`, all linked to each other and to `relays`.
    pub fn stream(mut self, name: &str, relays: &[&str]) -> Self {
        let keepers: Vec<_> = (1..=3).map(|number| format!("{name}-k{number}")).collect();
        self = relays.iter().fold(self.node(name, Role::Source), |this, relay| this.link(name, relay));
        let mut neighbours = [&[name], relays].concat();
        for keeper in &keepers {
            self = self.attach(keeper, Role::Keeper, &neighbours);
            neighbours.push(keeper);
        }
        let stream = draft::Stream::new(name, vec![name.into()], keepers, 100);
        // Batches that were kept for longer would hide slow repair from tests.
        self.draft.streams.push(draft::Stream { keep_s: Some(0), ..stream });
        self
    }

    /// Adds a standby to the last stream, linked to its keepers and to `relays`.
    pub fn standby(mut self, name: &str, relays: &[&str]) -> Self {
        let stream = self.draft.streams.last_mut().expect("add a stream first");
        stream.sources.push(name.into());
        let keepers = [&stream.keepers[..], &stream.spares].concat();
        let neighbours: Vec<_> = keepers.iter().map(String::as_str).chain(relays.iter().copied()).collect();
        self.attach(name, Role::Source, &neighbours)
    }

    /// Adds a spare keeper to the last stream, linked to its other nodes and to `relays`.
    pub fn spare(mut self, name: &str, relays: &[&str]) -> Self {
        let stream = self.draft.streams.last_mut().expect("add a stream first");
        let members = [&stream.sources[..], &stream.keepers, &stream.spares].concat();
        stream.spares.push(name.into());
        let neighbours: Vec<_> = members.iter().map(String::as_str).chain(relays.iter().copied()).collect();
        self.attach(name, Role::Keeper, &neighbours)
    }

    /// Signs it as version 1.
    pub fn mesh(&self) -> Mesh {
        self.sign(None)
    }

    /// Signs it as the version after `previous`.
    pub fn after(&self, previous: &Mesh) -> Mesh {
        self.sign(Some(previous))
    }

    /// The draft may ask for a format that is only read today, to stand for what an earlier release stored.
    fn sign(&self, previous: Option<&Topology>) -> Mesh {
        let (operator, stored) =
            (Self::key("operator"), self.draft.format.filter(|&it| it < Format::OLDEST_LIVE));
        let live =
            Draft { format: self.draft.format.map(|it| it.max(Format::OLDEST_LIVE)), ..self.draft.clone() };
        let mesh = live.sign(previous, &operator).expect("the sample is valid");
        match stored {
            Some(format) => {
                let extensions =
                    if format < Format::Five { Default::default() } else { mesh.extensions.clone() };
                Mesh::new(Verified::sign(
                    Topology { format, extensions, ..Topology::clone(&mesh) },
                    &operator,
                ))
            }
            None => mesh,
        }
    }
}
