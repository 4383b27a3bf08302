//! `node.toml`: what concerns one machine alone. Everything shared is in the topology.

use std::{collections::BTreeMap, net::SocketAddr, num::NonZeroU8};

use serde::{Deserialize, Serialize};

use crate::{ApiConfig, ConsoleConfig};

/// A node's own settings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The node's name in the topology.
    pub name: String,
    /// How many threads carry traffic. The default follows the role and the declared rates.
    pub threads: Option<NonZeroU8>,
    /// Where to serve `/metrics` and `/health`, if anywhere.
    // On, a node can be watched without a monitor. Off by default, as the port has no login or TLS. Turn it
    // on where Prometheus scrapes, on a network that you trust. See journal/alerts.md.
    pub metrics: Option<SocketAddr>,
    /// Behind a one-to-one NAT: for an address in the topology, the one on this machine that it leads to.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub nat: BTreeMap<SocketAddr, SocketAddr>,
    /// The client service.
    #[serde(default)]
    pub api: ApiConfig,
    /// The web console, which is of most use on a monitor.
    // On, a browser shows the mesh. Off by default, as it opens a port that most nodes do not need. Turn it
    // on at monitors. See journal/operations.md.
    pub console: Option<ConsoleConfig>,
}

impl Config {
    /// The defaults for a node of this name.
    pub fn new(name: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            threads: None,
            metrics: None,
            nat: BTreeMap::new(),
            api: ApiConfig::default(),
            console: None,
        }
    }
}
