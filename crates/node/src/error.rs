//! Why a node cannot start.

use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use rankcast_topology::{PublicKey, text::FileError};

/// Why a folder cannot be made or opened, or its node cannot start. Each message says what to do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The folder has no `node.toml`.
    #[error("{0} is not a node's folder: it has no node.toml. `rankcast keygen node` makes one")]
    NotAFolder(PathBuf),
    /// The folder has no `node.key`.
    #[error("the node's key {0} is missing. Restore it, or make a new key and put it in the topology")]
    MissingKey(PathBuf),
    /// The folder has no `topology.signed`.
    #[error("the topology {0} is missing. Copy topology.signed there from an operator or another node")]
    MissingTopology(PathBuf),
    /// `node.toml` has a mistake.
    #[error(transparent)]
    Config(#[from] FileError),
    /// A file does not hold what its name says.
    #[error("{path} is not valid: {cause}")]
    Invalid { path: PathBuf, cause: String },
    /// The topology has no node of the configured name.
    #[error("topology version {version} has no node named {name:?}. Correct `name` in node.toml, or add it")]
    UnknownName { name: String, version: u64 },
    /// The topology lists another key for this node.
    #[error(
        "the key of {name:?} is not in topology version {version}. \
         Restore the listed key, or sign a version that lists {key} and copy it here"
    )]
    KeyNotInTopology { name: String, version: u64, key: PublicKey },
    /// The topology has a format that only earlier releases run.
    #[error(
        "topology version {version} has format {format}, and this release runs formats 6 and 7. \
         To keep the mesh running, put release 0.6.0 on every node, merge any fork, apply `format = 6` with `--all`, and \
         wait for `keep_s`. Or let subscribers finish, stop every node, set `format = 7` in topology.toml, \
         run `rankcast topology sign`, and copy topology.signed to each"
    )]
    OldFormat { version: u64, format: u8 },
    /// Another process runs this folder.
    #[error("{0} is already in use by a running node. Stop that one first")]
    InUse(PathBuf),
    /// Another process holds one of the node's ports.
    #[error(
        "{address} ({purpose}) is already in use. Stop the program that holds it, or choose another port"
    )]
    PortInUse { address: SocketAddr, purpose: String },
    /// An address cannot be used for another reason.
    #[error("cannot listen on {address} ({purpose}): {cause}. Check that this machine has that address")]
    Listen { address: SocketAddr, purpose: String, cause: io::Error },
    /// A file operation failed.
    #[error("{path}: {cause}")]
    File { path: PathBuf, cause: io::Error },
    /// The system refused a thread, a descriptor or randomness.
    #[error("the system refused a resource: {0}. Check the limits on processes and open files")]
    System(#[from] io::Error),
}

impl Error {
    pub(crate) fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File { path: path.into(), cause }
    }

    pub(crate) fn listen(address: SocketAddr, purpose: String) -> impl FnOnce(io::Error) -> Self {
        move |cause| match cause.kind() {
            io::ErrorKind::AddrInUse => Self::PortInUse { address, purpose },
            _ => Self::Listen { address, purpose, cause },
        }
    }

    /// Whether a disk is read-only or full. A node runs on with one, and so it starts with one too.
    pub(crate) fn is_unwritable(&self) -> bool {
        matches!(self, Self::File { cause, .. } if is_unwritable(cause))
    }

    /// Whether the machine lacks an address, as it does until the interface is up.
    pub(crate) fn is_missing_address(&self) -> bool {
        matches!(self, Self::Listen { cause, .. } if cause.kind() == io::ErrorKind::AddrNotAvailable)
    }

    pub(crate) fn invalid(path: &Path, cause: impl ToString) -> Self {
        Self::Invalid { path: path.into(), cause: cause.to_string() }
    }
}

/// Whether an error comes of a disk that is read-only or full, and not of a mistake in setting up.
pub fn is_unwritable(error: &io::Error) -> bool {
    use io::ErrorKind::{QuotaExceeded, ReadOnlyFilesystem, StorageFull};
    matches!(error.kind(), ReadOnlyFilesystem | StorageFull | QuotaExceeded)
}
