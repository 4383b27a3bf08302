//! The folder of `--out`, with a file for each batch.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use rankcast_client::{Event, Kind};
use rustix::fs::{Advice, Mode, OFlags, fadvise, openat};

use super::sink::{Record, Shared, Sink};

/// Batches that are ready go to the disk together, and share its flushes.
const MAX_GROUP: usize = 64;
/// One thread syncs so many of them. The kernel merges only flushes that are waited for at once.
const SHARE: usize = 4;
/// They go on ageing until their turn, so a group may take only so much longer than one batch does.
const ROUND: Duration = Duration::from_millis(250);

pub struct Folder {
    path: PathBuf,
    /// Whether a position rests on the files' names. Without one, a folder that cannot be read will do.
    syncs_names: bool,
    /// Ends its drafts' names. Another subscriber may be writing the same batches there.
    run: u32,
    group: AtomicUsize,
    /// What a lone batch's sync took in microseconds, or a quicker one since. A smaller group would not save that.
    lone_us: AtomicU64,
}

impl Folder {
    pub fn new(path: &Path, syncs_names: bool) -> Result<Self> {
        let absolute = std::path::absolute(path)?;
        let new = absolute.ancestors().take_while(|folder| !folder.exists()).count();
        let mut parents = absolute.ancestors().skip(1).take(if syncs_names { new } else { 0 });
        fs::create_dir_all(path)
            .and_then(|()| parents.try_for_each(|parent| File::open(parent)?.sync_all()))
            .with_context(|| format!("cannot make {}", path.display()))?;
        let (run, group, lone_us) = (getrandom::u32()?, 1.into(), 0.into());
        Ok(Self { path: path.into(), syncs_names, run, group, lone_us })
    }

    /// Sizes the next group by what one of `count` took, and its `first` sync.
    fn pace(&self, count: usize, took: Duration, first: Duration) {
        let first = first.as_micros() as u64;
        let lone = if count == 1 { first } else { first.min(self.lone_us.load(SeqCst)) };
        // If all waited for the first, nothing shows what more would take.
        let others =
            (count as f64 - 1.0) * ROUND.div_duration_f64(took.saturating_sub(Duration::from_micros(lone)));
        let fit = if count == 1 {
            ROUND.div_duration_f64(took).max(2.0)
        } else {
            (1.0 + others).min(2.0 * count as f64)
        };
        self.lone_us.store(lone, SeqCst);
        self.group.store((fit as usize).clamp(1, MAX_GROUP), SeqCst);
    }

    /// A batch appears after its header.
    fn draft(&self, folder: &File, Event { stream, kind }: &Event) -> Result<Vec<Draft>> {
        let Kind::Batch(batch) = kind else { return Ok(Vec::new()) };
        let draft = |(extension, bytes): (&str, &bytes::Bytes)| {
            let name = format!("{stream}-{:020}.{extension}", batch.seq);
            let hidden = format!(".{name}.{:08x}", self.run);
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC | OFlags::CLOEXEC;
            let file = File::from(openat(folder, &hidden, flags, 0o666.into())?);
            let [hidden, path] = [hidden, name].map(|name| self.path.join(name));
            let mut draft = Draft { file, hidden, path, synced: OnceLock::new() };
            draft.file.write_all(bytes)?;
            // This starts the write to the disk. A refusal only costs speed.
            _ = fadvise(&draft.file, 0, None, Advice::DontNeed);
            Ok(draft)
        };
        let files = [("header", &batch.header), ("batch", &batch.payload)];
        files.into_iter().filter(|(_, bytes)| !bytes.is_empty()).map(draft).collect()
    }

    /// Drafts are made in the folder as it was opened, and renamed by its path. So if the path has come to lead
    /// elsewhere that fails, and otherwise the folder that is synced is the one that has the names.
    fn write_group(&self, records: &[Record], shared: &Shared) -> Result<()> {
        let access = if self.syncs_names { OFlags::RDONLY } else { OFlags::PATH };
        let folder = File::from(rustix::fs::open(&self.path, access | OFlags::CLOEXEC, Mode::empty())?);
        // All go to the disk before any is waited for. Those before a failure still appear.
        let (began, mut drafts, mut first, mut named) = (Instant::now(), Vec::new(), None, 0);
        let drafted =
            records.iter().try_for_each(|it| self.draft(&folder, &it.event).map(|it| drafts.push(it)));
        let syncing = Instant::now();
        let renamed = thread::scope(|scope| {
            // They only run ahead of the loop below, which does without any that cannot start.
            for share in drafts.chunks(SHARE).skip(1) {
                let ahead = share.iter().flatten().take_while(|_| !shared.is_stopped());
                _ = thread::Builder::new().spawn_scoped(scope, || ahead.for_each(|draft| _ = draft.sync()));
            }
            drafts.iter().take_while(|_| !shared.is_stopped()).try_for_each(|files| {
                files.iter().try_for_each(Draft::commit)?;
                first.get_or_insert_with(|| syncing.elapsed());
                named += 1;
                anyhow::Ok(())
            })
        });
        first.into_iter().for_each(|first| self.pace(records.len(), began.elapsed(), first));
        self.syncs_names.then(|| folder.sync_all()).transpose()?;
        shared.acknowledged.fetch_add(named, SeqCst);
        renamed.and(drafted)
    }
}

impl Sink for Folder {
    fn is_full(&self, records: usize, _: usize) -> bool {
        records >= self.group.load(SeqCst)
    }

    fn write(&self, records: &[Record], shared: &Shared) -> Result<()> {
        self.write_group(records, shared).with_context(|| format!("cannot write in {}", self.path.display()))
    }
}

/// A file under a hidden name, which appears whole or not at all.
struct Draft {
    file: File,
    hidden: PathBuf,
    path: PathBuf,
    synced: OnceLock<io::Result<()>>,
}

impl Draft {
    fn sync(&self) -> &io::Result<()> {
        self.synced.get_or_init(|| self.file.sync_data())
    }

    /// Without the sync, a power cut could keep the name and lose the bytes.
    fn commit(&self) -> Result<()> {
        self.sync().as_ref().map_err(|error| anyhow!("{error}"))?;
        Ok(fs::rename(&self.hidden, &self.path)?)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.hidden);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sizes of ten groups after a lone batch that took `lone_ms`, on a disk that takes so many milliseconds for a
    /// group, and for each file. The first sync `waits_for_all` the files, or only for its own.
    fn groups(lone_ms: u64, flush: u64, each: u64, waits_for_all: bool) -> [usize; 10] {
        let (folder, ms) = (Folder::new(Path::new("."), false).unwrap(), Duration::from_millis);
        folder.pace(1, ms(lone_ms), ms(lone_ms));
        [(); 10].map(|()| {
            let count = folder.group.load(SeqCst);
            let [lone, took] = [1, count as u64].map(|it| ms(flush + it * each));
            folder.pace(count, took, if waits_for_all { took } else { lone });
            count
        })
    }

    #[test]
    fn a_slow_flush_is_shared_and_slow_files_go_a_round_at_a_time() {
        for waits_for_all in [false, true] {
            assert_eq!(
                [140, 1000].map(|flush| groups(flush + 1, flush, 1, waits_for_all)[9]),
                [MAX_GROUP; 2]
            );
            assert_eq!(groups(30, 0, 30, waits_for_all)[9], 9);
            assert!(groups(333, 0, 333, waits_for_all).iter().all(|&group| group <= 2));
            assert!(groups(3000, 0, 30, waits_for_all).iter().all(|&group| 30 * group < 500));
        }
    }
}
