//! The relay's process: `rankcast node`, with nothing of the lab in it.

use std::{
    env, fs,
    num::NonZeroUsize,
    path::Path,
    process::{self, Child, Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use rustix::thread::sched_setaffinity;

use crate::{cores, run::proc_kb};

/// Dropping it kills it.
pub struct Process(Child);

impl Process {
    /// Starts it on the last `cores`, and leaves this thread, and those that it starts, the others.
    pub fn start(folder: &Path, cores: NonZeroUsize) -> Result<Self> {
        let own: Vec<_> = cores::from_last()?.take(cores.get()).collect();
        let others = cores::all_but(&own)?;
        ensure!(others.count() > 0, "no core is left for the other nodes: lower --cores");
        sched_setaffinity(None, &cores::only(&own))?;
        let mut command = Command::new(env::current_exe()?);
        let child = command
            .args(["node", "--parent", &process::id().to_string()])
            .arg(folder)
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn();
        let process = Self(child.context("cannot start the relay")?);
        sched_setaffinity(None, &others)?;
        Ok(process)
    }

    /// The user and system time of all its threads.
    pub fn cpu_us(&self) -> Result<u64> {
        let mut nanos = 0;
        for task in fs::read_dir(format!("/proc/{}/task", self.0.id()))? {
            let times = fs::read_to_string(task?.path().join("schedstat"))?;
            nanos += times.split(' ').next().unwrap_or_default().parse::<u64>()?;
        }
        Ok(nanos / 1000)
    }

    /// The peak of its resident memory.
    pub fn max_rss_kb(&self) -> Result<u64> {
        proc_kb(&format!("/proc/{}/status", self.0.id()), "VmHWM:").context("the relay has ended")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
