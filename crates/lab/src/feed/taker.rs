//! The receiver's process: an application that embeds it, hashes each batch and notes when it came.

use std::{
    collections::BTreeMap,
    env,
    io::{self, BufReader, BufWriter, Read, Write},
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
    /// Returns once its node runs.
    pub fn start(folder: PathBuf, embedding: Embedding, batches: usize) -> Result<Self> {
        let mut command = Command::new(env::current_exe()?);
        let mut taker =
            Self(command.args(["lab", "take"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
        taker.tell(&Setup { folder, embedding, batches })?;
        let output = taker.0.stdout.as_mut().context("it has a pipe")?;
        output.read_exact(&mut [0]).context("the receiver did not start")?;
        Ok(taker)
    }

    /// Says when the load will run.
    pub fn expect(&mut self, load: Range<Time>) -> Result<()> {
        self.tell(&load)
    }

    fn tell(&mut self, value: &impl Serialize) -> Result<()> {
        Ok(serde_json::to_writer(self.0.stdin.as_mut().context("it has a pipe")?, value)?)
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
    let mut input = serde_json::Deserializer::from_reader(io::stdin());
    let Setup { folder, embedding, batches } =
        Setup::deserialize(&mut input).context("only `lab feed` starts this command")?;
    let (node, mut feed) = embedding.start(&folder, Hooks::default())?;
    writeln!(io::stdout())?;
    let load = Range::<Time>::deserialize(&mut input)?;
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
