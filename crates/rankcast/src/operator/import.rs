//! An inventory's tables, and the folders of the nodes that a deployment gains.

use std::{
    fs,
    net::{IpAddr, Ipv4Addr, TcpListener},
    path::{Path, PathBuf},
};

use anstream::println;
use anyhow::{Context, Result, ensure};
use rankcast_inventory::{Inventory, rewrite};
use rankcast_node::{Config, ConsoleConfig, folder};
use rankcast_topology::{Draft, Mesh, PublicKey, Role, SecretKey, text};

use super::{DRAFT, Desk, HISTORY, KEY};
use crate::gitignore;

/// The two tables' files.
pub struct Tables {
    pub nodes: PathBuf,
    pub links: PathBuf,
}

/// The keys that have been made for new nodes, each with its node's name, until their folders are written.
#[derive(Default)]
pub struct NewKeys(Vec<(String, SecretKey)>);

impl Tables {
    /// `before` as the tables have it, checked as the version after `signed`. It writes nothing.
    pub fn import(
        &self,
        root: &Path,
        before: &Draft,
        signed: Option<&Mesh>,
        rate: Option<u32>,
    ) -> Result<(Draft, NewKeys)> {
        let inventory = Inventory::parse(&text::read(&self.nodes)?, &text::read(&self.links)?)?;
        for table in [&inventory.nodes, &inventory.links].into_iter().filter(|it| !it.unread.is_empty()) {
            println!("These columns of {} are not read: {:?}", table.file, table.unread);
        }
        let mut keys = NewKeys::default();
        let new_key = |name: &str| keys.find_or_make(root, name).map_err(|error| format!("{error:#}"));
        let imported = inventory.import(before, rate, new_key)?;
        match imported.draft.compile(signed.map(|mesh| &***mesh), PublicKey([0; 32])) {
            Ok(_) => Ok((imported.draft, keys)),
            Err(mistake) => Err(match imported.locate(&mistake) {
                Some(in_a_row) => in_a_row.into(),
                None => anyhow::Error::new(mistake).context(DRAFT),
            }),
        }
    }
}

impl Desk {
    /// Brings the file up to date with the tables, and gives each new node a folder.
    pub fn import(&mut self, tables: &Tables, rate: Option<u32>) -> Result<()> {
        let before = self.draft()?;
        let (after, keys) = tables.import(&self.folder, &before, self.signed.as_ref(), rate)?;
        let cannot_write = || format!("cannot write {}", self.file.display());
        let text = rewrite(&self.text.text, &before, &after).with_context(cannot_write)?;
        // Keys first, so that the file never lists one that is not on the disk.
        keys.write(&self.folder, &after)?;
        if text != self.text.text {
            folder::replace(&self.file, text.as_bytes()).with_context(cannot_write)?;
            self.text.text = text;
        }
        Ok(())
    }
}

impl NewKeys {
    pub fn make(&mut self, name: &str) -> Result<PublicKey> {
        Ok(self.0.push_mut((name.into(), folder::new_key()?)).1.public())
    }

    /// A key is never overwritten, so a node whose folder is there already gets the one in it.
    fn find_or_make(&mut self, root: &Path, name: &str) -> Result<PublicKey> {
        let taken = [DRAFT, KEY, HISTORY, folder::TOPOLOGY].contains(&name) || root.join(name).is_file();
        ensure!(!taken, "the deployment's folder needs the name {name} for something else; rename the node");
        let file = root.join(name).join(folder::KEY);
        if file.exists() { Ok(folder::read_key(&file)?.public()) } else { self.make(name) }
    }

    /// Writes the nodes' folders, which get their topology when that is signed.
    pub fn write(self, root: &Path, draft: &Draft) -> Result<()> {
        let monitors = Vec::from_iter(draft.nodes.iter().filter(|node| node.role == Role::Monitor));
        super::write_each(&self.0, |(name, key)| {
            let path = root.join(name);
            fs::create_dir_all(&path).with_context(|| format!("cannot make {}", path.display()))?;
            let monitor = monitors.iter().find(|node| node.name == *name);
            let console =
                monitor.map(|node| console(node.address.map(|address| address.ip()))).transpose()?;
            folder::write_config(&path, &Config { console, ..Config::new(name) })?;
            gitignore::add_key(&path.join(folder::KEY))?;
            Ok(folder::write_key(&path.join(folder::KEY), key)?)
        })
    }
}

/// The console has no login, so it stays on loopback.
fn console(address: Option<IpAddr>) -> Result<ConsoleConfig> {
    let loopback = address.filter(IpAddr::is_loopback).unwrap_or(Ipv4Addr::LOCALHOST.into());
    Ok(ConsoleConfig { listen: TcpListener::bind((loopback, 0))?.local_addr()?, remote: None })
}
