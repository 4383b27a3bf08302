//! The receiver's process: an application that embeds it, hashes each batch and notes when it came.

use std::{
    collections::BTreeMap,
    env,
    io::{self, BufReader, BufWriter, Write},
    ops::Range,
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::mpsc::channel,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rankcast_embed::Delivery;
use rankcast_node::{Hooks, now};
use rankcast_wire::{Counter, Seq, Time};
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

use crate::{
    records::digest,
    run::{Embedding, cpu_us, proc_kb},
};

/// How long after the load a receiver may take to catch up.
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Serialize, Deserialize)]
struct Setup {
    folder: PathBuf,
    embedding: Embedding,
    batches: usize,
    load: Range<Time>,
}

/// One batch as the application got it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Delivered {
    /// Its stream's place in the scenario.
    pub stream: usize,
    pub seq: Seq,
    pub hash: u64,
    pub at: Time,
}

/// All that the process has to say.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Taken {
    pub deliveries: Vec<Delivered>,
    pub cpu_us: u64,
    pub max_rss_kb: u64,
    pub counters: BTreeMap<String, u64>,
}

/// The running process. Dropping it kills it.
pub struct Taker(Child);

impl Taker {
    pub fn start(folder: PathBuf, embedding: Embedding, batches: usize, load: Range<Time>) -> Result<Self> {
        let mut command = Command::new(env::current_exe()?);
        let mut child = command.args(["lab", "take"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let (input, taker) = (child.stdin.take().context("it has a pipe")?, Self(child));
        serde_json::to_writer(input, &Setup { folder, embedding, batches, load })?;
        Ok(taker)
    }

    pub fn finish(mut self) -> Result<Taken> {
        let taken = serde_json::from_reader(BufReader::new(self.0.stdout.take().context("it has a pipe")?));
        ensure!(self.0.wait()?.success(), "the receiver failed");
        Ok(taken?)
    }
}

impl Drop for Taker {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Runs the receiver of a `lab feed`.
pub fn take() -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let Setup { folder, embedding, batches, load } =
        serde_json::from_reader(io::stdin()).context("only `lab feed` starts this command")?;
    let (node, mut feed) = embedding.start(&folder, Hooks::default())?;
    let (handle, (finished, wait)) = (node.handle(), channel::<()>());
    // Stopping the node ends the feed.
    let limit = thread::spawn(move || {
        _ = wait.recv_timeout((load.end + PATIENCE).since(now()));
        node.stop();
    });
    thread::sleep(load.start.since(now()));

    let (idle, mut deliveries) = (cpu_us(), Vec::with_capacity(batches));
    while deliveries.len() < batches
        && let Ok(event) = feed.recv()
    {
        if let (Delivery::Batch { batch, .. }, Some(stream)) = (&event.delivery, embedding.place(&event)) {
            deliveries.push(Delivered { stream, seq: batch.seq(), hash: digest(batch.payload()), at: now() });
        }
    }
    let (cpu_us, max_rss_kb) = (cpu_us() - idle, proc_kb("/proc/self/status", "VmHWM:")?);
    drop(finished);
    _ = limit.join();
    let totals = handle.counters();
    let counted = Counter::ALL.iter().filter(|&&counter| totals[counter] > 0);
    let counters = counted.map(|&counter| (counter.name().into(), totals[counter])).collect();
    let mut output = BufWriter::new(io::stdout());
    serde_json::to_writer(&mut output, &Taken { deliveries, cpu_us, max_rss_kb, counters })?;
    Ok(output.flush()?)
}
