//! Keeps the table on the disk, from a thread that runs only while there are changes.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::Path,
    sync::{Arc, Condvar, Mutex, OnceLock},
    thread,
    time::Duration,
};

use rankcast_topology::Role;
use rankcast_wire::{Seq, Time};
use tokio::sync::watch;

use super::{answers::Answers, file, host::Host, shelf::Shelf, table::Table};
use crate::{
    folder,
    shared::{Shared, lock},
};

/// The pause after a save, unless somebody waits for the next. It spares flash, and bounds what is repeated when the
/// receiver and a client crash together.
const REST: Duration = Duration::from_millis(200);
/// How long a node that stops waits for the last save. Its clients bring what that would have held.
const TO_CLOSE: Duration = Duration::from_secs(2);
/// A file that holds room for a save on a full disk: enough for a few hundred positions.
const RESERVE: &str = ".consumers.reserve";
const RESERVE_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Store {
    state: Mutex<State>,
    /// Rung when a save is wanted at once, and when the thread ends.
    bell: Condvar,
    saves: watch::Sender<Saves>,
    /// From the node's start on.
    pub(super) answers: OnceLock<Answers>,
    pub(super) started: OnceLock<Time>,
    host: OnceLock<Host>,
    shelf: Mutex<Shelf>,
}

#[derive(Default)]
struct State {
    table: Table,
    has_thread: bool,
    /// Whether somebody waits for the next save.
    is_urgent: bool,
}

#[derive(Clone, Default)]
struct Saves {
    /// The version of the table that the disk holds.
    version: u64,
    /// Why the last save failed, if it did.
    failure: Option<String>,
}

impl Store {
    pub(super) fn read<T>(&self, read: impl FnOnce(&Table) -> T) -> T {
        read(&lock(&self.state).table)
    }

    pub(super) fn note_end_at_start(&self, stream: String, end: Seq) {
        lock(&self.state).table.note_end_at_start(stream, end);
    }

    pub(super) async fn sync(&self) -> Result<(), String> {
        let (mut saves, version) = (self.saves.subscribe(), self.read(Table::version));
        // The first look does not take a failure from before this call for its answer.
        let mut last = Saves { failure: None, ..saves.borrow_and_update().clone() };
        while last.version < version {
            last.failure.map_or(Ok(()), Err)?;
            lock(&self.state).is_urgent = true;
            self.bell.notify_all();
            saves.changed().await.expect("the sender is ours");
            last = saves.borrow_and_update().clone();
        }
        Ok(())
    }

    /// Waits a little for the last save of a node that has stopped.
    pub(crate) fn close(&self) {
        let mut state = lock(&self.state);
        state.is_urgent = true;
        self.bell.notify_all();
        drop(self.bell.wait_timeout_while(state, TO_CLOSE, |state| state.has_thread));
    }
}

/// Reads the file. One that cannot be used is set aside, and the node goes on without it.
pub(crate) fn load(shared: &Shared) {
    shared.consumers.started.get_or_init(crate::now);
    let mesh = lock(&shared.view).mesh.clone();
    if mesh.nodes[&shared.node].role == Role::Receiver {
        reserve(&shared.folder);
    }
    let path = shared.folder.join(folder::CONSUMERS);
    let contents = file::load(&path).and_then(|bytes| {
        let mut contents = file::read(&bytes).ok_or_else(|| io::Error::other("it is damaged"))?;
        *lock(&shared.consumers.shelf) = Shelf::load(&shared.folder, &mut contents)?;
        Ok(contents)
    });
    let earlier = contents.as_ref().ok().and_then(|contents| contents.host);
    let me = *shared.consumers.host.get_or_init(|| Host::new(&mesh, shared.node, earlier));
    let streams = mesh.streams.keys().copied().filter(|&it| mesh.receiver_key(it, shared.node).is_some());
    let answers = || Answers::load(&shared.folder, (mesh.deployment, me.first_id()), streams);
    shared.consumers.answers.get_or_init(answers);
    match contents {
        Ok(file::Contents { mut consumers, host, .. }) => {
            if !me.is_same_as(host) {
                consumers.iter_mut().for_each(|consumer| consumer.taken.clear());
            }
            lock(&shared.consumers.state).table = Table::restore(consumers);
        }
        Err(cause) if cause.kind() == ErrorKind::NotFound => {}
        Err(cause) => {
            _ = fs::rename(&path, path.with_extension("damaged"));
            let effect = "Each consumer that does not bring its position is told that it is new";
            let detail = format!("cannot read {}: {cause}. {effect}", path.display());
            shared.alarm("consumers_lost", "", detail, |_| false);
        }
    }
}

/// Works on the table, and has it saved if that changed it.
pub(super) fn change<T>(shared: &Arc<Shared>, work: impl FnOnce(&mut Table) -> T) -> T {
    let mut state = lock(&shared.consumers.state);
    let result = work(&mut state.table);
    let is_unsaved = state.table.version() > shared.consumers.saves.borrow().version;
    if is_unsaved && !state.has_thread && !shared.is_stopped() {
        let own = shared.clone();
        let spawned = thread::Builder::new().name("consumers".into()).spawn(move || run(&own));
        state.has_thread = spawned.map_err(|cause| report(shared, Err(cause))).is_ok();
    }
    result
}

fn run(shared: &Shared) {
    let store = &shared.consumers;
    let mut state = lock(&store.state);
    while state.table.version() > store.saves.borrow().version {
        let (version, mut consumers, is_last) =
            (state.table.version(), state.table.list(), shared.is_stopped());
        state.is_urgent = false;
        drop(state);
        consumers.retain(|consumer| !consumer.positions.is_empty());
        let positions = Vec::from_iter(consumers.iter().map(|it| (it.name.clone(), it.positions.clone())));
        let synced = store.answers.get().map_or(Ok(()), Answers::sync);
        let shelf = lock(&store.shelf).take_from(&shared.folder, &mut consumers);
        let contents = file::Contents { consumers, host: store.host.get().copied(), shelf };
        let saved = save(&shared.folder, file::encode(&contents).as_bytes());
        saved.iter().for_each(|()| lock(&store.shelf).settle(&shared.folder));
        for (name, positions) in positions.iter().filter(|_| saved.is_ok()) {
            let streams = lock(&store.state).table.note_saved(name, positions);
            streams.iter().for_each(|stream| super::tell_lane(shared, name, stream));
        }
        report(shared, saved.and(synced).map(|()| version));
        state = lock(&store.state);
        if is_last {
            break;
        }
        let rested = store.bell.wait_timeout_while(state, REST, |state| !state.is_urgent);
        state = rested.unwrap_or_else(std::sync::PoisonError::into_inner).0;
    }
    state.has_thread = false;
    store.bell.notify_all();
}

fn save(node: &Path, bytes: &[u8]) -> io::Result<()> {
    let replace = || folder::replace(&node.join(folder::CONSUMERS), bytes);
    let saved = replace().or_else(|cause| match cause.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded if fs::remove_file(node.join(RESERVE)).is_ok() => {
            replace()
        }
        _ => Err(cause),
    });
    reserve(node);
    saved
}

/// Takes as much of the reserve as the disk has room for.
fn reserve(node: &Path) {
    let path = node.join(RESERVE);
    if !fs::metadata(&path).is_ok_and(|file| file.len() == RESERVE_BYTES as u64) {
        _ = fs::remove_file(&path);
        _ = File::create_new(path).and_then(|mut file| file.write_all(&vec![0; RESERVE_BYTES]));
    }
}

/// Tells those who wait how a save went, and operators when saves begin to fail.
fn report(shared: &Shared, saved: io::Result<u64>) {
    let saves = &shared.consumers.saves;
    let before = saves.borrow().clone();
    saves.send_replace(match saved {
        Ok(version) => Saves { version, failure: None },
        Err(cause) => {
            let failure = format!("the receiver cannot save its consumers' positions: {cause}");
            if before.failure.is_none() {
                shared.alarm(
                    "consumers_unsaved",
                    "positions",
                    format!("{failure}. After a restart they may repeat batches"),
                    |shared| shared.consumers.saves.borrow().failure.is_some(),
                );
            }
            Saves { failure: Some(failure), ..before }
        }
    });
}
