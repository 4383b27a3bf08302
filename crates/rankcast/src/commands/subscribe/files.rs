//! The folder of `--out`, with a file for each batch.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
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
    /// Ends its drafts' names. Another subscriber may be writing the same batches there.
    run: u32,
    /// Open from the start, or it would not be told of a failure that another program's sync heard of first.
    /// Only a sync needs that, so a folder that cannot be read will do without a position.
    opened: Arc<io::Result<File>>,
    waiting: Vec<(String, Batch)>,
    /// How many batches it has been given, and has written.
    pub given: u64,
    written: Arc<AtomicU64>,
    /// No further batch is to appear.
    halted: Arc<AtomicBool>,
    pace: Arc<Mutex<Pace>>,
}

/// How many batches may go together, by what the last ones took.
struct Pace {
    together: usize,
    /// What a lone batch's sync took, or a quicker one since. A smaller group would not save that, and others may share it.
    lone: Duration,
}

impl Pace {
    /// Takes what a group of `count` took, and its `first` sync.
    fn note(&mut self, count: usize, took: Duration, first: Duration) {
        self.lone = if count == 1 { first } else { first.min(self.lone) };
        let fit = if count == 1 {
            ROUND.div_duration_f64(took).max(2.0)
        } else {
            // If all waited for the first, nothing shows what more would take.
            let others = (count as f64 - 1.0) * ROUND.div_duration_f64(took.saturating_sub(self.lone));
            (1.0 + others).min(2.0 * count as f64)
        };
        self.together = (fit as usize).clamp(1, TOGETHER);
    }
}

impl Files {
    pub fn new(folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        Ok(Self {
            folder: folder.into(),
            opened: File::open(folder).into(),
            run: getrandom::u32()?,
            waiting: Vec::new(),
            given: 0,
            written: Arc::default(),
            halted: Arc::default(),
            pace: Arc::new(Pace { together: 1, lone: Duration::ZERO }.into()),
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
        self.waiting.len() >= self.pace.lock().expect("never poisoned").together
    }

    /// Lets the batch that is being synced appear, and no more. A slow disk could take longer for them all than a stop may.
    pub fn halt(&self) {
        self.halted.store(true, SeqCst);
    }

    /// The work that writes those that wait. After it has failed, no more may be done.
    pub fn write(&mut self) -> Work {
        let (folder, run, batches) = (self.folder.clone(), self.run, std::mem::take(&mut self.waiting));
        let (written, halted, pace) = (self.written.clone(), self.halted.clone(), self.pace.clone());
        Box::new(move || {
            // All go to the disk together, before any is waited for. Those before a failure still appear.
            let (began, mut drafts, mut first) = (Instant::now(), Vec::new(), None);
            let drafted = batches.iter().try_for_each(|(stream, batch)| {
                draft_files(&folder, run, stream, batch).map(|files| drafts.push(files))
            });
            let syncing = Instant::now();
            for files in drafts.into_iter().take_while(|_| !halted.load(SeqCst)) {
                files.into_iter().try_for_each(Draft::commit)?;
                written.fetch_add(1, SeqCst);
                first.get_or_insert_with(|| syncing.elapsed());
            }
            if let Some(first) = first {
                pace.lock().expect("never poisoned").note(batches.len(), began.elapsed(), first);
            }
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
fn draft_files(folder: &Path, run: u32, stream: &str, batch: &Batch) -> Result<Vec<Draft>> {
    [("header", &batch.header), ("batch", &batch.payload)]
        .into_iter()
        .filter(|(_, bytes)| !bytes.is_empty())
        .map(|(extension, bytes)| {
            Draft::new(folder, run, &format!("{stream}-{:020}.{extension}", batch.seq), bytes)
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
    fn new(folder: &Path, run: u32, name: &str, bytes: &[u8]) -> Result<Self> {
        let (hidden, path) = (folder.join(format!(".{name}.{run:08x}")), folder.join(name));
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The sizes of ten groups, on a disk that takes so many milliseconds for a group, and for each file. The first sync
    /// `waits_for_all` the files, or only for its own.
    fn groups(flush: u64, each: u64, waits_for_all: bool) -> [usize; 10] {
        let mut pace = Pace { together: 1, lone: Duration::ZERO };
        [(); 10].map(|()| {
            let [lone, took] = [1, pace.together as u64].map(|it| Duration::from_millis(flush + it * each));
            pace.note(pace.together, took, if waits_for_all { took } else { lone });
            pace.together
        })
    }

    #[test]
    fn a_slow_flush_is_shared_by_a_full_group() {
        for (flush, waits_for_all) in [(140, false), (140, true), (1000, false), (1000, true)] {
            assert_eq!(groups(flush, 1, waits_for_all)[9], TOGETHER, "{flush}");
        }
    }

    #[test]
    fn one_slow_flush_lengthens_no_later_group() {
        let ms = Duration::from_millis;
        let mut pace = Pace { together: 1, lone: Duration::ZERO };
        pace.note(1, ms(3000), ms(3000));
        for _ in 0..10 {
            let took = ms(30) * pace.together as u32;
            assert!(took < 2 * ROUND, "{took:?}");
            pace.note(pace.together, took, took);
        }
    }

    #[test]
    fn slow_files_go_a_round_at_a_time() {
        for waits_for_all in [false, true] {
            assert_eq!(groups(0, 30, waits_for_all)[9], 9);
            assert!(groups(0, 333, waits_for_all).iter().all(|&together| together <= 2));
        }
    }
}
