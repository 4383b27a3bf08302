//! Records on disk. Each host writes one folder, and reading merges any number of them.

use std::{
    collections::BTreeMap,
    fs::{self, File, OpenOptions},
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{Advice, fadvise};
use serde::{Serialize, de::DeserializeOwned};

use super::{Dilated, Effect, HostRecord, Manifest, Micros, Outage, Records, SECOND, Stamped};

const MANIFEST: &str = "run.json";
/// How deep to look for hosts' folders.
const DEPTH: usize = 4;

/// One host's records.
#[derive(Clone, Debug)]
pub struct Folder(pub PathBuf);

/// About a quarter of a megabyte.
const TRICKLE_LINES: usize = 2000;

/// A file of JSON lines, which is only ever added to.
pub struct Journal {
    file: BufWriter<File>,
    /// The lines added since the disk was last set to work.
    lines: usize,
}

impl Journal {
    /// Opens or creates the file. A last line that a kill cut short is dropped.
    pub fn open(path: &Path) -> Result<Self> {
        let open = || {
            let file = OpenOptions::new().append(true).create(true).open(path)?;
            file.set_len(whole_lines(&fs::read(path)?).len() as u64)?;
            io::Result::Ok(Self { file: BufWriter::new(file), lines: 0 })
        };
        open().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Adds a line. It may wait in memory until [`Self::flush`].
    pub fn add(&mut self, line: &impl Serialize) -> io::Result<()> {
        self.lines += 1;
        serde_json::to_writer(&mut self.file, line)?;
        self.file.write_all(b"\n")
    }

    /// Hands every line to the system.
    pub fn flush(&mut self) -> io::Result<()> {
        self.file.flush()?;
        // Left to itself, the system writes half a minute of records at once, and keepers on that disk wait.
        if self.lines >= TRICKLE_LINES {
            self.lines = 0;
            fadvise(self.file.get_ref(), 0, None, Advice::DontNeed)?;
        }
        Ok(())
    }
}

fn whole_lines(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1)]
}

/// The whole lines of a journal, or none if it does not exist.
pub fn read_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let lines = whole_lines(&bytes).split(|&byte| byte == b'\n').zip(1..);
    let parse = |(line, number): (&[u8], usize)| {
        serde_json::from_slice(line).with_context(|| format!("{}:{number}", path.display()))
    };
    lines.filter(|(line, _)| !line.trim_ascii().is_empty()).map(parse).collect()
}

fn read_shifted<T: DeserializeOwned>(path: &Path, offset: Micros) -> Result<Vec<Stamped<T>>> {
    Ok(read_lines(path)?.into_iter().map(|Stamped { at, what }| Stamped { at: at + offset, what }).collect())
}

fn write_lines<T: Serialize>(path: &Path, lines: &[T]) -> Result<()> {
    let mut journal = Journal::open(path)?;
    lines.iter().try_for_each(|line| journal.add(line))?;
    Ok(journal.flush()?)
}

impl Folder {
    /// Makes the folder. It replaces an earlier run's records, and nothing else.
    pub fn create(path: &Path) -> Result<Self> {
        let folder = Self(path.to_owned());
        let ours = [
            folder.manifest(),
            folder.faults(),
            folder.clock(),
            path.join("nodes"),
            folder.host(),
            folder.dilation(),
            folder.handed(),
            folder.outages(),
        ];
        if ours[..3].iter().any(|file| file.exists()) {
            for file in ours.iter().filter(|file| file.exists()) {
                if file.is_dir() { fs::remove_dir_all(file) } else { fs::remove_file(file) }?;
            }
        }
        ensure!(!ours[3].exists(), "{} is not the lab's; give --out another folder", ours[3].display());
        fs::create_dir_all(path.join("nodes"))
            .with_context(|| format!("cannot create {}", path.display()))?;
        Journal::open(&folder.faults())?;
        Ok(Self(path.canonicalize()?))
    }

    /// The [`Manifest`].
    pub fn manifest(&self) -> PathBuf {
        self.0.join(MANIFEST)
    }

    /// The fault log.
    pub fn faults(&self) -> PathBuf {
        self.0.join("faults.jsonl")
    }

    /// Times at which the lab was running here. The last is the end of the run.
    pub fn clock(&self) -> PathBuf {
        self.0.join("clock.jsonl")
    }

    /// The host's [`HostRecord`]s. The last stands.
    pub fn host(&self) -> PathBuf {
        self.0.join("host.jsonl")
    }

    /// The host's [`Dilated`] records. The last stands.
    pub fn dilation(&self) -> PathBuf {
        self.0.join("dilation.jsonl")
    }

    /// The [`Outage`]s that the first host saw.
    fn outages(&self) -> PathBuf {
        self.0.join("outages.jsonl")
    }

    /// When the host's recorders were [`Handed`](super::Handed) the traced batches.
    pub fn handed(&self) -> PathBuf {
        self.0.join("handed.jsonl")
    }

    /// A node's [`Mark`](super::Mark)s.
    pub fn trace(&self, node: &str) -> PathBuf {
        self.node(node).join("trace.jsonl")
    }

    /// The folder of one node's records.
    pub fn node(&self, node: &str) -> PathBuf {
        self.0.join("nodes").join(node)
    }

    /// The log of the publisher of the stream that is published beside this source.
    pub fn published(&self, source: &str, stream: &str) -> PathBuf {
        self.node(source).join(format!("published-{stream}.jsonl"))
    }

    /// The log of a receiver's recorder.
    pub fn received(&self, node: &str) -> PathBuf {
        self.node(node).join("received.jsonl")
    }

    /// A node's output for operators.
    pub fn events(&self, node: &str) -> PathBuf {
        self.node(node).join("events.jsonl")
    }

    /// What the lab saw around a node.
    pub fn seen(&self, node: &str) -> PathBuf {
        self.node(node).join("seen.jsonl")
    }

    /// What a node used, with a line for each time that it ran.
    pub fn usage(&self, node: &str) -> PathBuf {
        self.node(node).join("usage.jsonl")
    }

    /// Saves the manifest.
    pub fn write_manifest(&self, manifest: &Manifest) -> Result<()> {
        write_lines(&self.manifest(), &[manifest])
    }

    /// Saves the outages that this host saw.
    pub fn write_outages(&self, outages: &[Outage]) -> Result<()> {
        write_lines(&self.outages(), outages)
    }

    /// The manifest, once the load has begun.
    pub fn read_manifest(&self) -> Result<Option<Manifest>> {
        Ok(read_lines(&self.manifest())?.pop())
    }

    /// Adds this host's records to a run's, and returns its nodes.
    fn read_into(&self, records: &mut Records) -> Result<Vec<String>> {
        let scenario = &records.manifest.scenario;
        let nodes = scenario.nodes.iter().map(|node| node.name.clone());
        let nodes: Vec<_> = nodes.filter(|node| self.node(node).is_dir()).collect();
        records.faults.extend(read_lines(&self.faults())?);
        records.outages.extend(read_lines::<Outage>(&self.outages())?);
        for stream in scenario.streams.iter().filter(|stream| nodes.contains(stream.publishing_source())) {
            let lines = read_lines(&self.published(stream.publishing_source(), &stream.name))?;
            records.published.insert(stream.name.clone(), lines);
        }
        let host = read_lines::<HostRecord>(&self.host())?.pop();
        let offset = host.as_ref().map_or(0, |host| host.clock_offset);
        records.hosts.extend(host);
        records.dilations.extend(read_lines::<Dilated>(&self.dilation())?.pop());
        for node in &nodes {
            ensure!(!records.usage.contains_key(node), "two folders hold {node}'s records; remove one");
            records.usage.insert(node.clone(), read_lines(&self.usage(node))?);
            records.received.insert(node.clone(), read_lines(&self.received(node))?);
            records.events.insert(node.clone(), read_shifted(&self.events(node), offset)?);
            records.seen.insert(node.clone(), read_shifted(&self.seen(node), offset)?);
        }
        Ok(nodes)
    }
}

fn find_folders(path: &Path, depth: usize, found: &mut Vec<Folder>) -> io::Result<()> {
    if path.join(MANIFEST).is_file() {
        found.push(Folder(path.to_owned()));
    } else if depth > 0 {
        for entry in fs::read_dir(path)? {
            let path = entry?.path();
            if path.is_dir() {
                find_folders(&path, depth - 1, found)?;
            }
        }
    }
    Ok(())
}

impl Records {
    /// Reads and merges every host's folder at or under `path`.
    pub fn read(path: &Path) -> Result<Self> {
        let mut folders = Vec::new();
        find_folders(path, DEPTH, &mut folders).with_context(|| format!("cannot read {}", path.display()))?;
        let manifest = folders.first().map(Folder::read_manifest).transpose()?.flatten();
        let mut records =
            Self::new(manifest.with_context(|| format!("{} holds no run's records", path.display()))?);
        let mut hosts = Vec::new();
        for folder in &folders {
            let ours = &mut records.manifest;
            match folder.read_manifest()? {
                Some(its) if its.zero == ours.zero && its.scenario == ours.scenario => {
                    ours.memory_backed |= its.memory_backed;
                }
                _ => bail!("{} and {} are of different runs", folders[0].0.display(), folder.0.display()),
            }
            let last = read_lines::<Micros>(&folder.clock())?.pop().unwrap_or(ours.zero);
            hosts.push((last, folder.read_into(&mut records)?));
        }
        records.end = hosts.iter().map(|host| host.0).max().unwrap_or(records.end);
        for (last, nodes) in hosts.into_iter().filter(|host| host.0 < records.end - SECOND) {
            records
                .faults
                .extend(nodes.into_iter().map(|node| Stamped { at: last, what: Effect::Kill { node } }));
        }
        let nodes = records.manifest.scenario.nodes.iter().map(|node| node.name.clone());
        for absent in Vec::from_iter(nodes.filter(|node| !records.usage.contains_key(node))) {
            records
                .write_off(&absent)
                .with_context(|| format!("{} lacks the records of {absent}", path.display()))?;
        }
        records.faults.sort_by_key(|fault| fault.at);
        records.cut_off_silent_hosts();
        records.hosts.sort_by_key(|host| host.used.host);
        Ok(records)
    }

    /// Saves a whole run as one host's folder.
    pub fn write(&self, path: &Path) -> Result<()> {
        fn each<T: Serialize>(logs: &BTreeMap<String, Vec<T>>, file: impl Fn(&str) -> PathBuf) -> Result<()> {
            logs.iter().try_for_each(|(node, lines)| write_lines(&file(node), lines))
        }
        let (folder, scenario) = (Folder::create(path)?, &self.manifest.scenario);
        folder.write_manifest(&self.manifest)?;
        write_lines(&folder.faults(), &self.faults)?;
        write_lines(&folder.clock(), &[self.end])?;
        scenario.nodes.iter().try_for_each(|node| fs::create_dir(folder.node(&node.name)))?;
        for stream in &scenario.streams {
            let lines = self.published.get(&stream.name).map_or(&[][..], Vec::as_slice);
            write_lines(&folder.published(stream.publishing_source(), &stream.name), lines)?;
        }
        each(&self.received, |node| folder.received(node))?;
        each(&self.events, |node| folder.events(node))?;
        each(&self.seen, |node| folder.seen(node))?;
        each(&self.usage, |node| folder.usage(node))
    }
}
