//! The `[api]` section of `node.toml`.

use std::{net::SocketAddr, path::PathBuf};

use serde::{Deserialize, Serialize};

/// Where the client service listens, and who may use it. A list replaces the default, `["self"]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// Who may publish.
    pub publish: Vec<Principal>,
    /// Who may subscribe.
    pub subscribe: Vec<Principal>,
    /// Who may order a takeover, read the status and apply a topology.
    pub operate: Vec<Principal>,
    /// The TCP listener, if there is one.
    // On, clients on other machines can connect. Off by default, as it opens a port and needs certificates.
    // Turn it on for such clients, and for those that fail over to another machine. See
    // journal/operations.md.
    pub tls: Option<TlsConfig>,
}

impl Default for ApiConfig {
    fn default() -> Self {
        let own = || vec![Principal::Own];
        Self { publish: own(), subscribe: own(), operate: own(), tls: None }
    }
}

/// A TCP listener with mutual TLS. The files are PEM, and their paths start from the node's folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// Where to listen.
    pub listen: SocketAddr,
    /// The node's certificate chain.
    pub certificate: PathBuf,
    /// That certificate's private key.
    pub key: PathBuf,
    /// The authorities that vouch for clients.
    pub client_ca: PathBuf,
}

/// Someone who can hold a grant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Principal {
    /// `self`: the user that runs the node.
    Own,
    /// `user:NAME` or `user:UID`, on the Unix socket.
    User(String),
    /// `cert:NAME`: a client certificate with this DNS name.
    Certificate(String),
}

impl TryFrom<String> for Principal {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let (kind, name) = text.split_once(':').unwrap_or((&text, ""));
        match (kind.trim().to_lowercase().as_str(), name.trim()) {
            ("self", "") => Ok(Self::Own),
            ("user", name) if !name.is_empty() => Ok(Self::User(name.into())),
            ("cert", name) if !name.is_empty() => Ok(Self::Certificate(name.to_lowercase())),
            _ => Err(format!("cannot grant to {text:?}: write \"self\", \"user:NAME\" or \"cert:DNS-NAME\"")),
        }
    }
}

impl From<Principal> for String {
    fn from(principal: Principal) -> Self {
        match principal {
            Principal::Own => "self".into(),
            Principal::User(name) => format!("user:{name}"),
            Principal::Certificate(name) => format!("cert:{name}"),
        }
    }
}
