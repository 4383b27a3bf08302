//! Lanes' disk operations, in order. Another thread finishes reads, so that no sync waits for one.

mod bulk;
mod files;
mod remover;
mod sectors;
mod spares;
pub(crate) mod topology;

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc::{self, Receiver, Sender},
    },
    thread::{self, JoinHandle},
};

pub(crate) use files::Files;
use rankcast_wire::{
    Lane,
    disk::{Done, Op, Request},
};

use crate::{
    Disk, Reading,
    folder::CLOCKS,
    mailbox::{DriverMail, Mail},
    memos,
    shared::Shared,
};

/// The most that waits to be written. Lanes keep far below it.
const QUEUED_BYTES: usize = 512 << 20;
const FULL: &str = "too much is waiting to be written: the disk is too slow";

pub(crate) enum Job {
    /// What a lane asked for in one step. It is answered together, which saves waking the lane for
    /// an append and again for its sync. If there was no room, only the tokens are kept, to fail in turn.
    Ops {
        lane: Lane,
        start: u64,
        requests: Result<Vec<Request>, Vec<u64>>,
    },
    Memos,
    Stop,
}

pub(crate) struct DiskQueue {
    sender: Sender<Job>,
    bytes: AtomicUsize,
}

impl DiskQueue {
    pub(crate) fn new() -> (Self, Receiver<Job>) {
        let (sender, receiver) = mpsc::channel();
        (Self { sender, bytes: AtomicUsize::new(0) }, receiver)
    }

    pub(crate) fn request(&self, lane: Lane, start: u64, requests: Vec<Request>) {
        let spend = |queued| (queued < QUEUED_BYTES).then(|| queued + weight(&requests));
        let requests = match self.bytes.try_update(Relaxed, Relaxed, spend) {
            Ok(_) => Ok(requests),
            Err(_) => Err(requests.iter().map(|request| request.token).collect()),
        };
        self.send(Job::Ops { lane, start, requests });
    }

    pub(crate) fn send(&self, job: Job) {
        // The thread is gone only once the node has stopped, and then nobody awaits an answer.
        let _ = self.sender.send(job);
    }
}

fn weight(requests: &[Request]) -> usize {
    let bytes = |request: &Request| match &request.op {
        Op::Append { parts, .. } => parts.iter().map(|part| part.len()).sum(),
        Op::Replace { bytes, .. } => bytes.len(),
        _ => 0,
    };
    requests.iter().map(|request| 256 + bytes(request)).sum()
}

/// A read, and whom it is for: the lane, its start and the token.
type Read = (Lane, u64, u64, Reading);

/// The disk and its queue, for whichever thread does the jobs.
pub(crate) struct Executor {
    shared: Arc<Shared>,
    jobs: Receiver<Job>,
    next: Option<Job>,
    disk: Box<dyn Disk>,
    /// Few nodes read, so the thread starts with the first read.
    reader: Option<(Sender<Read>, JoinHandle<()>)>,
    saves_memos: bool,
}

impl Executor {
    pub(crate) fn new(shared: Arc<Shared>, jobs: Receiver<Job>, disk: Box<dyn Disk>) -> Self {
        Self { shared, jobs, next: None, disk, reader: None, saves_memos: true }
    }

    /// Does jobs as they come, until [`Job::Stop`].
    pub(crate) fn run(mut self) {
        while let Ok(job @ (Job::Ops { .. } | Job::Memos)) = self.jobs.recv() {
            self.next = Some(job);
            self.do_job();
        }
    }

    pub(crate) fn has_job(&mut self) -> bool {
        self.next = self.next.take().or_else(|| self.jobs.try_recv().ok());
        self.next.is_some()
    }

    /// Does the job that [`Self::has_job`] has found.
    pub(crate) fn do_job(&mut self) {
        let Self { shared, disk, reader, .. } = self;
        match self.next.take() {
            Some(Job::Ops { lane, start, requests: Ok(requests) }) => {
                shared.disk.bytes.fetch_sub(weight(&requests), Relaxed);
                let apply = |Request { token, op }| match op {
                    Op::Read { file, offset, len } if let Some(reader) = started(reader, shared) => {
                        drop(reader.send((lane, start, token, disk.begin_read(file, offset, len))));
                        None
                    }
                    op => Some(Done { token, result: disk.apply(op) }),
                };
                answer(shared, lane, start, requests.into_iter().filter_map(apply).collect());
            }
            Some(Job::Ops { lane, start, requests: Err(tokens) }) => {
                let failed = tokens.into_iter().map(|token| Done { token, result: Err(FULL.into()) });
                answer(shared, lane, start, failed.collect());
            }
            Some(Job::Memos) => {
                let saved = memos::save(shared);
                if let (true, Err(error)) = (std::mem::replace(&mut self.saves_memos, saved.is_ok()), saved) {
                    shared.events.log("disk", format!("cannot save {CLOCKS}: {error}"));
                }
            }
            Some(Job::Stop) | None => {}
        }
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        // A thread that panicked has said so already.
        _ = self.reader.take().map(|(_reads, thread)| thread).map(JoinHandle::join);
    }
}

/// The reading thread's queue, unless no thread can be had.
fn started<'a>(
    reader: &'a mut Option<(Sender<Read>, JoinHandle<()>)>,
    shared: &Arc<Shared>,
) -> Option<&'a Sender<Read>> {
    if reader.is_none() {
        let ((queue, reads), shared) = (mpsc::channel(), shared.clone());
        let finish = move |(lane, start, token, read): Read| {
            answer(&shared, lane, start, vec![Done { token, result: read() }]);
        };
        let thread = thread::Builder::new().name("reader".into());
        *reader = thread.spawn(move || reads.into_iter().for_each(finish)).ok().map(|thread| (queue, thread));
    }
    reader.as_ref().map(|(queue, _)| queue)
}

fn answer(shared: &Shared, lane: Lane, start: u64, done: Vec<Done>) {
    if !done.is_empty() {
        shared.mailbox(lane).post(Mail::Driver(DriverMail::Disk(lane, start, done)));
    }
}
