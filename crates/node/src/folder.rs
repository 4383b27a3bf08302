//! A node's folder: its settings, key, topology, event log and data.

use std::{
    fs::{self, File, OpenOptions, TryLockError},
    io::{self, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use rankcast_topology::{Format, Mesh, NodeId, SecretKey, Signed, Topology, text};
use rankcast_wire::{decode, encode};
use rustix::fs::{CWD, OFlags, RenameFlags, renameat_with};
use zeroize::Zeroizing;

use crate::{Config, Error};

/// The node's [`Config`].
pub const CONFIG: &str = "node.toml";
/// The node's key: a seed of 64 hex digits, readable by its owner alone.
pub const KEY: &str = "node.key";
/// The key that the node moves to once a topology lists it.
pub const NEXT_KEY: &str = "node.key.next";
/// The key before the last rotation, by which a neighbour that was away still knows the node.
pub const PREVIOUS_KEY: &str = "node.key.previous";
/// The newest topology that the node holds.
pub const TOPOLOGY: &str = "topology.signed";
/// The node's links, and those of earlier topologies by which a neighbour may still come.
pub const KNOWN_LINKS: &str = "links.known";
/// The event log. Older parts end in `.1`, `.2` and `.3`.
pub const EVENTS: &str = "events.jsonl";
/// The namings and topology changes that were in parts of [`EVENTS`] which are gone.
pub const KEPT_EVENTS: &str = "events-kept.jsonl";
/// A monitor's record of receivers' signed progress.
pub const PROGRESS: &str = "progress.jsonl";
/// Each receiver's last word of each day, from parts of [`PROGRESS`] which are gone.
pub const KEPT_PROGRESS: &str = "progress-kept.jsonl";
/// A receiver's named consumers, and their positions.
pub const CONSUMERS: &str = "consumers";
/// What a source or a keeper knows of its streams' clocks. It is of use until the machine next boots.
pub const CLOCKS: &str = "clocks";
/// The client service's socket.
pub const API_SOCKET: &str = "api.sock";
/// The folder that lanes work on.
pub const DATA: &str = "data";
/// In [`DATA`]: expired segments that the next ones will be written over.
pub const SPARES: [&str; 3] = [".spare-1", ".spare-2", ".spare-3"];

/// A folder whose settings, key and topology agree.
#[derive(Clone, Debug)]
pub struct Folder {
    /// Where it is.
    pub path: PathBuf,
    /// Its `node.toml`.
    pub config: Config,
    /// Its node.
    pub node: NodeId,
    /// The key that the topology lists for the node.
    pub key: SecretKey,
    /// Its topology.
    pub mesh: Mesh,
}

impl Folder {
    /// Writes a whole folder. It never replaces a key.
    pub fn create(
        path: impl AsRef<Path>,
        config: &Config,
        key: &SecretKey,
        mesh: &Mesh,
    ) -> Result<Self, Error> {
        let path = path.as_ref();
        let node = node_in(mesh, config)?;
        fs::create_dir_all(path).map_err(Error::file(path))?;
        write_key(&path.join(KEY), key)?;
        write_config(path, config)?;
        write_topology(&path.join(TOPOLOGY), mesh)?;
        Ok(Self { path: path.into(), config: config.clone(), node, key: key.clone(), mesh: mesh.clone() })
    }

    /// Reads and checks a folder. It changes nothing, so the node may be running.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        let config = read_config(path)?;
        let mesh = read_topology(&path.join(TOPOLOGY))?;
        let node = node_in(&mesh, &config)?;
        let key = listed_key(path, &mesh, node)?;
        Ok(Self { path: path.into(), config, node, key, mesh })
    }

    /// Checks that this release can run the folder's topology.
    pub(crate) fn check_format(&self) -> Result<(), Error> {
        if self.mesh.format < Format::OLDEST_LIVE {
            return Err(Error::OldFormat { version: self.mesh.version, format: self.mesh.format.into() });
        }
        Ok(())
    }

    /// Claims the folder for as long as the returned file is open.
    pub(crate) fn lock(&self) -> Result<File, Error> {
        let folder = File::open(&self.path).map_err(Error::file(&self.path))?;
        match folder.try_lock() {
            Ok(()) => Ok(folder),
            Err(TryLockError::WouldBlock) => Err(Error::InUse(self.path.clone())),
            Err(TryLockError::Error(cause)) => Err(Error::file(&self.path)(cause)),
        }
    }
}

fn node_in(mesh: &Mesh, config: &Config) -> Result<NodeId, Error> {
    let unknown = || Error::UnknownName { name: config.name.clone(), version: mesh.version };
    mesh.node_named(&config.name).ok_or_else(unknown)
}

/// The folder's next, previous or current key, whichever `mesh` lists for `node`.
pub(crate) fn listed_key(folder: &Path, mesh: &Mesh, node: NodeId) -> Result<SecretKey, Error> {
    let listed = |key: &SecretKey| mesh.key(node) == Some(key.public());
    let mut others =
        [NEXT_KEY, PREVIOUS_KEY].into_iter().filter_map(|name| read_key(&folder.join(name)).ok());
    if let Some(other) = others.find(listed) {
        return Ok(other);
    }
    let key = read_key(&folder.join(KEY))?;
    if !listed(&key) {
        let name = mesh.node_name(node);
        return Err(Error::KeyNotInTopology { name, version: mesh.version, key: key.public() });
    }
    Ok(key)
}

/// Makes the next or the previous key the current one, if it is `key`. A crash between the steps is harmless, as
/// [`listed_key`] tries those first.
pub(crate) fn promote(folder: &Path, key: &SecretKey) -> Result<(), Error> {
    let [current, next, previous] = [KEY, NEXT_KEY, PREVIOUS_KEY].map(|name| folder.join(name));
    let holds = |file: &&PathBuf| read_key(file).is_ok_and(|found| found.public() == key.public());
    let Some(listed) = [&next, &current, &previous].into_iter().find(holds).filter(|&file| *file != current)
    else {
        return Ok(());
    };
    let promote = || {
        if !fs::exists(&current)? {
            fs::rename(listed, &current)?;
        } else if *listed == previous {
            renameat_with(CWD, &previous, CWD, &current, RenameFlags::EXCHANGE)?;
        } else {
            fs::rename(&current, &previous)?;
            fs::rename(&next, &current)?;
        }
        sync_parent(&current)
    };
    promote().map_err(Error::file(listed))
}

/// The keys in a folder. A neighbour with a newer or an older topology may expect any of them. So a topology may make
/// any of them the node's too, or its links would work while all that it signed was refused.
pub(crate) struct Keys([Option<SecretKey>; 3]);

impl Keys {
    pub(crate) fn read(folder: &Path) -> Self {
        // In this order, a promotion of the next key between the reads hides none.
        Self([NEXT_KEY, KEY, PREVIOUS_KEY].map(|name| read_key(&folder.join(name)).ok()))
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &SecretKey> {
        self.0.iter().flatten()
    }
}

/// The keys that a neighbour may expect of this node.
pub(crate) fn other_keys(folder: &Path) -> Vec<SecretKey> {
    Keys::read(folder).iter().cloned().collect()
}

/// A new key from the system's randomness.
pub fn new_key() -> Result<SecretKey, Error> {
    Ok(SecretKey::from_seed(&*random()?))
}

pub(crate) fn random() -> io::Result<Zeroizing<[u8; 32]>> {
    let mut bytes = Zeroizing::new([0; 32]);
    getrandom::fill(&mut *bytes).map_err(|cause| io::Error::other(cause.to_string()))?;
    Ok(bytes)
}

/// Reads a key file.
pub fn read_key(file: &Path) -> Result<SecretKey, Error> {
    let text = Zeroizing::new(read(file, || Error::MissingKey(file.into()))?);
    let mut seed = Zeroizing::new([0; 32]);
    hex::decode_to_slice(without_mark(&text).trim_ascii(), &mut *seed)
        .map_err(|_| Error::invalid(file, "a key is 64 hex digits. Restore the file, or make a new key"))?;
    Ok(SecretKey::from_seed(&seed))
}

/// Durably writes a key file that only its owner can read. It fails if the file exists.
pub fn write_key(file: &Path, key: &SecretKey) -> Result<(), Error> {
    let text = Zeroizing::new(hex::encode(key.seed()));
    let write = || {
        let mut out = OpenOptions::new().write(true).create_new(true).mode(0o600).open(file)?;
        let written = writeln!(out, "{}", *text).and_then(|()| out.sync_all());
        // Part of a key would be in the way of the next try.
        written.inspect_err(|_| _ = fs::remove_file(file))?;
        sync_parent(file)
    };
    write().map_err(Error::file(file))
}

/// Reads a folder's `node.toml`.
pub fn read_config(folder: &Path) -> Result<Config, Error> {
    let file = folder.join(CONFIG);
    if !fs::exists(&file).map_err(Error::file(&file))? {
        return Err(Error::NotAFolder(folder.into()));
    }
    Ok(text::parse(&text::read(&file)?)?)
}

/// Writes a folder's `node.toml`.
pub fn write_config(folder: &Path, config: &Config) -> Result<(), Error> {
    let file = folder.join(CONFIG);
    let text = toml::to_string(config).map_err(|cause| Error::invalid(&file, cause))?;
    replace(&file, text.as_bytes()).map_err(Error::file(&file))
}

/// Reads a signed topology, and checks it under the key that it names as its signer. Whoever put
/// the file there vouches for that key.
pub fn read_topology(file: &Path) -> Result<Mesh, Error> {
    let bytes = read(file, || Error::MissingTopology(file.into()))?;
    let invalid = |cause: &dyn ToString| {
        Error::invalid(file, format!("{}. Copy it again from an operator or another node", cause.to_string()))
    };
    let signed: Signed<Topology> = decode(&bytes).ok_or_else(|| invalid(&"it is not a signed topology"))?;
    Mesh::trust(signed).map_err(|cause| invalid(&cause))
}

/// Atomically and durably writes a signed topology.
pub fn write_topology(file: &Path, mesh: &Mesh) -> Result<(), Error> {
    replace(file, &encode(mesh.signed())).map_err(Error::file(file))
}

fn read(file: &Path, missing: impl FnOnce() -> Error) -> Result<Vec<u8>, Error> {
    fs::read(file).map_err(|cause| match cause.kind() {
        ErrorKind::NotFound => missing(),
        _ => Error::file(file)(cause),
    })
}

/// Some editors start a file with a byte-order mark.
fn without_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
}

/// Atomically and durably sets a file's contents, by way of a hidden file beside it.
pub fn replace(file: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = file.with_file_name(format!(".{}.new", file.file_name().unwrap_or_default().display()));
    // Root may be writing in a node's folder, whose owner could point a link at any file.
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let mut out = File::from(rustix::fs::open(&draft, flags, 0o666.into())?);
    out.write_all(bytes)?;
    out.sync_all()?;
    fs::rename(&draft, file)?;
    sync_parent(file)
}

/// Makes a file's name durable.
pub(crate) fn sync_parent(file: &Path) -> io::Result<()> {
    let parent = file.parent().filter(|parent| !parent.as_os_str().is_empty());
    File::open(parent.unwrap_or(Path::new(".")))?.sync_all()
}
