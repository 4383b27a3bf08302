//! What a receiver may yet have to tell a writer or a monitor: its consumers' replies, and which batches it had when.
//!
//! A thread of its own writes them at once, so they outlast the process, and no disk holds up a lane. Replies are synced
//! before any position that passes their batches is. What is damaged, or another node's, is passed over.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, OnceLock, mpsc},
    thread,
    time::Duration,
};

use bytes::Bytes;
use rankcast_topology::{DeploymentId, Hash, NodeId, StreamId, take_decoded};
use rankcast_wire::{
    api::Request,
    decode, encode,
    receipt::{HELD_REPLY_BYTES, Reply},
};
use rustix::fs::OFlags;
use tokio::{sync::oneshot, time::timeout};

use crate::{folder::CONSUMERS, shared::lock};

/// A stream's files. A journal is added to until it is full, and then takes the place of its old one.
const REPLIES: Journal =
    Journal { kinds: ["old-replies", "replies"], bytes: HELD_REPLY_BYTES as u64, is_synced: true };
/// About 20,000 moments.
const TIMES: Journal = Journal { kinds: ["old-times", "times"], bytes: 1 << 20, is_synced: false };
const RECEIVED: &str = "received";
/// A record's hash and length take no more.
const SEAL_BYTES: usize = 40;
/// A write that takes longer has met a disk that hangs, which must not stop a consumer.
const TO_WRITE: Duration = Duration::from_millis(200);
/// A power cut loses so much of the record of what was received. Syncing each would wear out flash.
const TO_SYNC: Duration = Duration::from_secs(1);
/// One write for each subscription that a stream allows. Behind a disk that hangs, later ones are given up.
const MAX_JOBS: usize = 256;

pub(super) struct Answers {
    files: Arc<Files>,
    /// What an earlier run left, until the lanes start.
    found: Mutex<BTreeMap<StreamId, Vec<Request>>>,
    jobs: OnceLock<mpsc::SyncSender<(StreamId, Job)>>,
}

enum Job {
    Reply(Reply, oneshot::Sender<io::Result<()>>),
    Received(Bytes),
    Times,
}

struct Files {
    folder: PathBuf,
    owner: (DeploymentId, NodeId),
    /// The streams whose replies may not have reached the disk.
    unsynced: Mutex<BTreeSet<StreamId>>,
    /// Records of times gather here, so that each stream has one job at most for them.
    unwritten: Mutex<BTreeMap<StreamId, Vec<u8>>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Journal {
    /// The old file, and the one that grows.
    kinds: [&'static str; 2],
    bytes: u64,
    is_synced: bool,
}

/// The journals that have been written to, each with where it ends. One that needs no sync stays open, as opening a file
/// costs as much as a write.
type Ends = BTreeMap<(StreamId, Journal), (u64, Option<File>)>;

impl Answers {
    pub fn load(
        folder: &Path,
        owner: (DeploymentId, NodeId),
        streams: impl Iterator<Item = StreamId>,
    ) -> Self {
        let files = Arc::new(Files {
            folder: folder.into(),
            owner,
            unsynced: Mutex::default(),
            unwritten: Mutex::default(),
        });
        let load = |stream| {
            let received = files.read(stream, RECEIVED).0.into_iter().take(1).map(Request::Received);
            let records = |journal: Journal| journal.kinds.map(|kind| files.read(stream, kind).0).concat();
            let times = Request::Times(records(TIMES).concat().into());
            // No caller has this ticket.
            let reply = |record: Bytes| Some(Request::Reply { ticket: u64::MAX, reply: decode(&record)? });
            (stream, received.chain([times]).chain(records(REPLIES).into_iter().filter_map(reply)).collect())
        };
        Self { found: Mutex::new(streams.map(load).collect()), files, jobs: OnceLock::new() }
    }

    /// What a stream's lane is told as it starts.
    pub fn briefing(&self, stream: StreamId) -> Vec<Request> {
        lock(&self.found).remove(&stream).unwrap_or_default()
    }

    pub async fn keep_reply(&self, stream: StreamId, reply: Reply) -> io::Result<()> {
        let (done, written) = oneshot::channel();
        self.post(stream, Job::Reply(reply, done));
        timeout(TO_WRITE, written)
            .await
            .map_or(Ok(()), |it| it.unwrap_or(Err(io::ErrorKind::TimedOut.into())))
    }

    pub fn keep_received(&self, stream: StreamId, record: Bytes) {
        self.post(stream, Job::Received(record));
    }

    pub fn keep_times(&self, stream: StreamId, record: &[u8]) {
        let mut unwritten = lock(&self.files.unwritten);
        let waiting = unwritten.entry(stream).or_default();
        if (waiting.len() as u64) < TIMES.bytes && (!waiting.is_empty() || self.post(stream, Job::Times)) {
            waiting.extend(record);
        }
    }

    /// Makes the replies that have been written outlast a power cut.
    pub fn sync(&self) -> io::Result<()> {
        let streams = std::mem::take(&mut *lock(&self.files.unsynced));
        streams.into_iter().try_for_each(|stream| self.files.create(stream, REPLIES.kinds[1])?.sync_data())
    }

    fn post(&self, stream: StreamId, job: Job) -> bool {
        let jobs = self.jobs.get_or_init(|| {
            let ((jobs, posted), files) = (mpsc::sync_channel(MAX_JOBS), self.files.clone());
            // Without the thread, each job fails as it is posted.
            _ = thread::Builder::new().name("answers".into()).spawn(move || files.run(posted));
            jobs
        });
        jobs.try_send((stream, job)).is_ok()
    }
}

impl Files {
    fn run(&self, jobs: mpsc::Receiver<(StreamId, Job)>) {
        let (written, unsynced) = mpsc::sync_channel(4 * MAX_JOBS);
        thread::scope(|scope| {
            // No reply waits for these syncs.
            _ = thread::Builder::new()
                .name("received".into())
                .spawn_scoped(scope, || self.sync_received(unsynced));
            self.write(jobs, written);
        });
    }

    /// Once its batches have expired, only that record shows that the receiver had them.
    fn sync_received(&self, unsynced: mpsc::Receiver<StreamId>) {
        while let Ok(first) = unsynced.recv() {
            thread::sleep(TO_SYNC);
            for stream in BTreeSet::from_iter(unsynced.try_iter().chain([first])) {
                _ = self.open(stream, RECEIVED, OFlags::RDONLY).and_then(|file| file.sync_data());
            }
        }
    }

    fn write(&self, jobs: mpsc::Receiver<(StreamId, Job)>, written: mpsc::SyncSender<StreamId>) {
        let mut ends = BTreeMap::new();
        for (stream, job) in jobs {
            match job {
                Job::Reply(reply, done) => {
                    // Padded to its weight, so that a full journal has as many as a lane holds.
                    let mut record = encode(&reply).to_vec();
                    record.resize(record.len().max(reply.weight() - SEAL_BYTES), 0);
                    _ = done.send(self.append((stream, REPLIES), &mut ends, record));
                }
                Job::Times => {
                    let records = lock(&self.unwritten).remove(&stream).unwrap_or_default();
                    _ = self.append((stream, TIMES), &mut ends, records);
                }
                // Without it, a receiver only fetches again what it is asked about.
                Job::Received(record) => {
                    _ = self
                        .create(stream, RECEIVED)
                        .and_then(|file| file.write_all_at(&self.seal(stream, record), 0));
                    _ = written.try_send(stream);
                }
            }
        }
    }

    /// It writes over whatever a crash or a full disk has left of a record.
    fn append(
        &self,
        (stream, journal): (StreamId, Journal),
        ends: &mut Ends,
        record: Vec<u8>,
    ) -> io::Result<()> {
        let [old, kind] = journal.kinds;
        let (end, open) = ends.entry((stream, journal)).or_insert_with(|| (self.read(stream, kind).1, None));
        if *end >= journal.bytes {
            if journal.is_synced {
                self.create(stream, kind)?.sync_data()?;
            }
            fs::rename(self.path(stream, kind), self.path(stream, old))?;
            (*end, *open) = (0, None);
        }
        let record = self.seal(stream, record.into());
        let file = open.take().map_or_else(|| self.create(stream, kind), Ok)?;
        file.write_all_at(&record, *end)?;
        *open = (!journal.is_synced).then_some(file);
        *end += record.len() as u64;
        lock(&self.unsynced).extend(journal.is_synced.then_some(stream));
        Ok(())
    }

    /// A file's records up to the first that is not whole, and where they end.
    fn read(&self, stream: StreamId, kind: &str) -> (Vec<Bytes>, u64) {
        let (mut bytes, mut records, most) = (Vec::new(), Vec::new(), 2 * HELD_REPLY_BYTES as u64);
        _ = self.open(stream, kind, OFlags::RDONLY).and_then(|file| file.take(most).read_to_end(&mut bytes));
        let mut rest = &bytes[..];
        while let Some(((hash, record), after)) = take_decoded::<(Hash, Bytes)>(rest)
            && hash == self.hash(stream, &record)
        {
            records.push(record);
            rest = after;
        }
        (records, (bytes.len() - rest.len()) as u64)
    }

    fn seal(&self, stream: StreamId, record: Bytes) -> Bytes {
        encode(&(self.hash(stream, &record), record))
    }

    fn hash(&self, stream: StreamId, record: &[u8]) -> Hash {
        blake3::Hasher::new().update(&encode(&(self.owner, stream))).update(record).finalize().into()
    }

    fn create(&self, stream: StreamId, kind: &str) -> io::Result<File> {
        self.open(stream, kind, OFlags::WRONLY | OFlags::CREATE)
    }

    /// Only the node's user may read replies, which may be a sealed stream's.
    fn open(&self, stream: StreamId, kind: &str, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        Ok(rustix::fs::open(self.path(stream, kind), flags, 0o600.into())?.into())
    }

    fn path(&self, stream: StreamId, kind: &str) -> PathBuf {
        self.folder.join(format!("{CONSUMERS}.{kind}-{}", stream.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STREAM: StreamId = StreamId(3);

    fn load(folder: &Path, node: u32) -> Answers {
        Answers::load(folder, (DeploymentId([1; 16]), NodeId(node)), [STREAM].into_iter())
    }

    async fn keep(folder: &Path, seqs: std::ops::Range<u64>) {
        let answers = load(folder, 1);
        for seq in seqs {
            let (reply, (done, written)) =
                (Reply { seq, consumer: "c".into(), payload: vec![7; 4096].into() }, oneshot::channel());
            answers.post(STREAM, Job::Reply(reply, done));
            written.await.unwrap().unwrap();
        }
    }

    fn found(folder: &Path, node: u32) -> Vec<u64> {
        let seq = |request| if let Request::Reply { reply, .. } = request { Some(reply.seq) } else { None };
        load(folder, node).briefing(STREAM).into_iter().filter_map(seq).collect()
    }

    #[tokio::test]
    async fn a_torn_reply_costs_no_other_and_another_nodes_files_count_for_nothing() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = scratch.path();
        keep(folder, 1..4).await;
        load(folder, 1).files.create(STREAM, REPLIES.kinds[1]).unwrap().set_len(10_000).unwrap();
        keep(folder, 4..6).await;
        assert_eq!((found(folder, 1), found(folder, 2)), (vec![1, 2, 4, 5], vec![]));
    }

    #[tokio::test]
    async fn the_files_have_all_that_a_lane_holds_and_at_most_twice_that() {
        let folder = tempfile::tempdir().unwrap();
        keep(folder.path(), 1..4500).await;
        let found = found(folder.path(), 1);
        assert!((2000..4000).contains(&found.len()));
        assert_eq!(found, Vec::from_iter(found[0]..4500));
    }
}
