//! The flags by which commands reach running nodes.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use rankcast_client::{Client, Endpoint, Tls};

/// One node to talk to.
#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's folder, or tls://HOST:PORT
    node: String,
    #[command(flatten)]
    tls: TlsArgs,
}

impl NodeArgs {
    pub async fn connect(&self) -> Result<Client> {
        self.tls.connect(&self.node).await
    }
}

/// The credentials for nodes given as `tls://HOST:PORT`.
#[derive(clap::Args)]
#[command(next_help_heading = "Mutual TLS, for tls://HOST:PORT")]
pub struct TlsArgs {
    /// The authority that vouches for nodes (PEM)
    #[arg(long, env = "RANKCAST_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// This client's certificate (PEM)
    #[arg(long, env = "RANKCAST_CERT", value_name = "FILE")]
    cert: Option<PathBuf>,
    /// This client's private key (PEM)
    #[arg(long, env = "RANKCAST_CERT_KEY", value_name = "FILE")]
    cert_key: Option<PathBuf>,
}

impl TlsArgs {
    pub fn endpoints(&self, first: &str, others: &[String]) -> Result<Vec<Endpoint>> {
        std::iter::once(first)
            .chain(others.iter().map(String::as_str))
            .map(|node| self.endpoint(node))
            .collect()
    }

    fn endpoint(&self, node: &str) -> Result<Endpoint> {
        let Some(address) = node.strip_prefix("tls://") else {
            if !Path::new(node).exists() {
                bail!("{node} does not exist: give a node's folder, or tls://HOST:PORT");
            }
            return Ok(Endpoint::local(node));
        };
        let (Some(ca), Some(cert), Some(key)) = (&self.ca, &self.cert, &self.cert_key) else {
            bail!("{node} needs mutual TLS: give --ca, --cert and --cert-key");
        };
        Ok(Endpoint::Remote(address.into(), Tls::from_files(ca, cert, key)?))
    }

    pub async fn connect(&self, node: &str) -> Result<Client> {
        Ok(Client::connect(&self.endpoint(node)?).await?)
    }
}
