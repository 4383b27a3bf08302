//! The threads that serve connections. Each connection stays on one, and a thread starts only when the others have work.

use std::{
    io,
    sync::{Arc, Mutex},
    thread::{self, JoinHandle, available_parallelism},
};

use rankcast_node::Handle;
use rankcast_topology::Role;
use tokio::{runtime, sync::oneshot};

use crate::connection::lock;

/// A thread can feed a few subscribers at any stream's rate. Most nodes have no more, and so pay for no second thread.
const CONNECTIONS_A_THREAD: usize = 3;
/// A lane wakes each of them for each flight. Together they copy about as fast as memory allows.
const MOST_THREADS: usize = 4;

pub struct Threads {
    most: usize,
    /// The caller's own comes first.
    running: Mutex<Vec<Thread>>,
}

struct Thread {
    runtime: runtime::Handle,
    /// Each of its connections holds a clone.
    load: Arc<()>,
    /// The thread runs until the sender is dropped.
    spawned: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Threads {
    /// Only a receiver gets more than the caller's thread. At a source, an answer about a publisher stays true because no
    /// offer is between being read and being passed to the lane while another call runs.
    pub fn new(node: &Handle) -> Self {
        let is_receiver = node.mesh().nodes.get(&node.node()).is_some_and(|node| node.role == Role::Receiver);
        let cores = available_parallelism().map_or(1, usize::from);
        let own = Thread { runtime: runtime::Handle::current(), load: Arc::default(), spawned: None };
        Self { most: if is_receiver { cores.min(MOST_THREADS) } else { 1 }, running: Mutex::new(vec![own]) }
    }

    /// Serves a connection on the thread that has the fewest.
    pub fn serve(&self, connection: impl Future + Send + 'static) {
        let (mut running, load) =
            (lock(&self.running), |thread: &Thread| Arc::strong_count(&thread.load) - 1);
        if running.len() < self.most && running.iter().all(|thread| load(thread) >= CONNECTIONS_A_THREAD) {
            // Those that run can do the work of one that cannot start.
            running.extend(Thread::spawn());
        }
        let thread = running.iter().min_by_key(|thread| load(thread)).expect("the caller's is there");
        let counted = Arc::clone(&thread.load);
        thread.runtime.spawn(async move {
            connection.await;
            drop(counted);
        });
    }
}

impl Thread {
    fn spawn() -> io::Result<Self> {
        let ((stop, stopped), (give, handle)) = (oneshot::channel(), std::sync::mpsc::channel());
        let thread = thread::Builder::new().name("clients".into()).spawn(move || {
            if let Ok(runtime) = runtime::Builder::new_current_thread().enable_all().build() {
                let _ = give.send(runtime.handle().clone());
                let _ = runtime.block_on(stopped);
            }
        })?;
        let runtime = handle.recv().map_err(io::Error::other)?;
        Ok(Self { runtime, load: Arc::default(), spawned: Some((stop, thread)) })
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.spawned.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}
