//! The `[console]` section of `node.toml`.

use std::{net::SocketAddr, path::PathBuf};

use serde::{Deserialize, Serialize};

/// Where the web console listens.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConsoleConfig {
    /// A loopback address, unless `remote` is set.
    pub listen: SocketAddr,
    /// TLS and a login.
    // On, other machines can reach the console. Off by default, as it needs a certificate and a password.
    // Turn it on when operators do not work at the monitor.
    pub remote: Option<RemoteConsole>,
}

/// What a console needs to leave loopback. Paths start from the node's folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RemoteConsole {
    /// The certificate chain, as PEM.
    pub certificate: PathBuf,
    /// Its private key, as PEM.
    pub key: PathBuf,
    /// The login's name.
    pub user: String,
    /// A file that holds the login's password.
    pub password_file: PathBuf,
}
