//! The position file: one line for each stream.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use rankcast_client::Position;
use rankcast_node::folder;
use rankcast_topology::text;

use super::run_lock;

pub struct PositionFile {
    pub path: PathBuf,
    /// By [`key`].
    pub positions: BTreeMap<String, Position>,
    unsaved: bool,
    /// Whether the last run may have written more than it saved.
    pub may_repeat: bool,
    /// Two subscribers would overwrite each other's progress. It holds the output's [`Note`](super::append::Note).
    pub lock: File,
}

impl PositionFile {
    /// A file that does not exist yet holds no positions.
    pub fn open(path: &Path) -> Result<Self> {
        // A save replaces the file, and must not replace a link to it.
        let linked = |target| path.canonicalize().unwrap_or_else(|_| path.with_file_name(target));
        let path = &fs::read_link(path).map_or_else(|_| path.into(), linked);
        let name = path.display();
        let lock = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(path.with_added_extension("lock"))
            .with_context(|| format!("cannot write beside {name}"))?;
        let may_repeat = run_lock::take(&lock)
            .with_context(|| format!("another subscriber uses {name}; give each its own file"))?;

        let exists = path.try_exists().with_context(|| format!("cannot read {name}"))?;
        let text = if exists { text::read(path)?.text } else { String::new() };
        let remedy = "restore it, or delete it and give --from";
        ensure!(!exists || !text.trim().is_empty(), "{name} is empty, so its positions are lost: {remedy}");
        let positions = parse(&text, &name.to_string())?;
        Ok(Self { path: path.into(), positions, unsaved: false, may_repeat, lock })
    }

    pub fn set(&mut self, position: Position) {
        self.unsaved |= self.positions.insert(key(&position.stream), position.clone()) != Some(position);
    }

    /// If any stream has moved: the work that saves the positions.
    pub fn save(&mut self) -> Option<impl FnOnce() -> Result<()> + use<>> {
        let text: String = self.positions.values().map(|position| format!("{position}\n")).collect();
        let path = self.path.clone();
        let work = move || {
            match folder::replace(&path, text.as_bytes()) {
                Err(full) if matches!(full.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                    overwrite(&path, &text).or(Err(full))
                }
                replaced => replaced,
            }
            .with_context(|| format!("cannot write {}", path.display()))
        };
        std::mem::take(&mut self.unsaved).then_some(work)
    }
}

/// The positions in the text of this `name`, by [`key`].
pub fn parse(text: &str, name: &str) -> Result<BTreeMap<String, Position>> {
    let mut spellings = BTreeMap::new();
    for (number, line) in (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty()) {
        let position: Position = line.parse().with_context(|| format!("{name}:{number}"))?;
        if let Some(earlier) = spellings.insert(position.stream.clone(), position) {
            bail!("{name}:{number}: stream {} has two positions; keep one", earlier.stream);
        }
    }
    // Earlier releases kept a line for each spelling. All before the furthest has been written.
    let mut saved: Vec<_> = spellings.into_values().collect();
    saved.sort_by_key(|position| position.next);
    Ok(saved.into_iter().map(|position| (key(&position.stream), position)).collect())
}

/// Saves in the room that the file has already. Blank lines cover the rest of it, so that one write does it all.
fn overwrite(path: &Path, text: &str) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    let rest = (file.metadata()?.len() as usize).saturating_sub(text.len());
    file.write_all((text.to_owned() + &"\n".repeat(rest)).as_bytes())?;
    file.sync_data()
}

/// Nodes take a stream's name in any letter case.
pub fn key(stream: &str) -> String {
    stream.to_lowercase()
}
