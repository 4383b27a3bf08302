//! The folder of `--out`, with a file for each batch.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use anyhow::{Context, Result, anyhow};
use rankcast_client::Batch;

use super::disk::Work;

/// Batches that are ready go to the disk's thread together, since handing them over takes longer than writing one.
const TOGETHER: usize = 64;

pub struct Files {
    folder: PathBuf,
    /// Open from the start, or it would not be told of a failure that another program's sync heard of first.
    /// Only a sync needs that, so a folder that cannot be read will do without a position.
    opened: Arc<io::Result<File>>,
    waiting: Vec<(String, Batch)>,
    /// How many batches it has been given, and has written.
    pub given: u64,
    written: Arc<AtomicU64>,
}

impl Files {
    pub fn new(folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let opened = File::open(folder).into();
        Ok(Self { folder: folder.into(), opened, waiting: Vec::new(), given: 0, written: Arc::default() })
    }

    pub fn add(&mut self, stream: &str, batch: &Batch) {
        self.waiting.push((stream.into(), batch.clone()));
        self.given += 1;
    }

    pub fn written(&self) -> u64 {
        self.written.load(SeqCst)
    }

    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.waiting.len() >= TOGETHER
    }

    /// The work that writes those that wait. After it has failed, no more may be done.
    pub fn write(&mut self) -> Work {
        let (folder, batches, written) =
            (self.folder.clone(), std::mem::take(&mut self.waiting), self.written.clone());
        Box::new(move || {
            for (stream, batch) in batches {
                write_files(&folder, &stream, &batch)?;
                written.fetch_add(1, SeqCst);
            }
            Ok(())
        })
    }

    /// The work that makes what was written outlast a power cut.
    pub fn sync(&self) -> Work {
        let folder = self.opened.clone();
        Box::new(move || Ok(rustix::fs::syncfs((*folder).as_ref().map_err(|error| anyhow!("{error}"))?)?))
    }
}

/// A file appears whole or not at all, and a batch after its header.
fn write_files(folder: &Path, stream: &str, batch: &Batch) -> Result<()> {
    for (extension, bytes) in [("header", &batch.header), ("batch", &batch.payload)] {
        if !bytes.is_empty() {
            let name = format!("{stream}-{:020}.{extension}", batch.seq);
            let (draft, file) = (folder.join(format!(".{name}")), folder.join(name));
            fs::write(&draft, bytes)
                .and_then(|()| fs::rename(&draft, &file))
                .with_context(|| format!("cannot write {}", file.display()))?;
        }
    }
    Ok(())
}
