//! The folder of `--out`, with a file for each batch.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use rankcast_client::Batch;
use rustix::fs::{Advice, fadvise};

use super::disk::Work;

/// Batches that are ready go to the disk's thread together, since handing them over takes longer than writing one.
const TOGETHER: usize = 64;
/// They go on ageing until their turn, so a slow disk is given only so much of its work at a time.
const ROUND: Duration = Duration::from_millis(250);

pub struct Files {
    folder: PathBuf,
    /// Open from the start, or it would not be told of a failure that another program's sync heard of first.
    /// Only a sync needs that, so a folder that cannot be read will do without a position.
    opened: Arc<io::Result<File>>,
    waiting: Vec<(String, Batch)>,
    /// How many batches it has been given, and has written.
    pub given: u64,
    written: Arc<AtomicU64>,
    /// No further batch is to appear.
    halted: Arc<AtomicBool>,
    /// How many may go together, by what the last took.
    together: Arc<AtomicUsize>,
}

impl Files {
    pub fn new(folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let opened = File::open(folder).into();
        Ok(Self {
            folder: folder.into(),
            opened,
            waiting: Vec::new(),
            given: 0,
            written: Arc::default(),
            halted: Arc::default(),
            together: Arc::new(1.into()),
        })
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
        self.waiting.len() >= self.together.load(SeqCst)
    }

    /// Lets the batch that is being synced appear, and no more. A slow disk could take longer for them all than a stop may.
    pub fn halt(&self) {
        self.halted.store(true, SeqCst);
    }

    /// The work that writes those that wait. After it has failed, no more may be done.
    pub fn write(&mut self) -> Work {
        let (folder, batches) = (self.folder.clone(), std::mem::take(&mut self.waiting));
        let (written, halted, together) = (self.written.clone(), self.halted.clone(), self.together.clone());
        Box::new(move || {
            // All go to the disk together, before any is waited for. Those before a failure still appear.
            let (began, mut drafts) = (Instant::now(), Vec::new());
            let drafted = batches.iter().try_for_each(|(stream, batch)| {
                draft_files(&folder, stream, batch).map(|files| drafts.push(files))
            });
            for files in drafts.into_iter().take_while(|_| !halted.load(SeqCst)) {
                files.into_iter().try_for_each(Draft::commit)?;
                written.fetch_add(1, SeqCst);
            }
            let fit = batches.len() as f64 * ROUND.div_duration_f64(began.elapsed());
            together.store((fit as usize).clamp(1, TOGETHER), SeqCst);
            drafted
        })
    }

    /// The work that makes what was written outlast a power cut.
    pub fn sync(&self) -> Work {
        let folder = self.opened.clone();
        Box::new(move || Ok(rustix::fs::syncfs((*folder).as_ref().map_err(|error| anyhow!("{error}"))?)?))
    }
}

/// A batch appears after its header.
fn draft_files(folder: &Path, stream: &str, batch: &Batch) -> Result<Vec<Draft>> {
    [("header", &batch.header), ("batch", &batch.payload)]
        .into_iter()
        .filter(|(_, bytes)| !bytes.is_empty())
        .map(|(extension, bytes)| {
            Draft::new(folder, &format!("{stream}-{:020}.{extension}", batch.seq), bytes)
        })
        .collect()
}

/// A file under a hidden name, which appears whole or not at all.
struct Draft {
    file: File,
    hidden: PathBuf,
    path: PathBuf,
    is_named: bool,
}

impl Draft {
    fn new(folder: &Path, name: &str, bytes: &[u8]) -> Result<Self> {
        let (hidden, path) = (folder.join(format!(".{name}")), folder.join(name));
        let file = File::create(&hidden)
            .and_then(|mut file| file.write_all(bytes).map(|()| file))
            .with_context(|| format!("cannot write {}", path.display()))?;
        // This starts the write to the disk. A refusal only costs speed.
        _ = fadvise(&file, 0, None, Advice::DontNeed);
        Ok(Self { file, hidden, path, is_named: false })
    }

    /// Without the sync, a power cut could keep the name and lose the bytes.
    fn commit(mut self) -> Result<()> {
        self.file
            .sync_data()
            .and_then(|()| fs::rename(&self.hidden, &self.path))
            .with_context(|| format!("cannot write {}", self.path.display()))?;
        self.is_named = true;
        Ok(())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !self.is_named {
            _ = fs::remove_file(&self.hidden);
        }
    }
}
