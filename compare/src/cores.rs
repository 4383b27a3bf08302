//! Cores that are set aside for threads that spin.

use anyhow::{Result, ensure};
use nix::{
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    unistd::Pid,
};

const THIS_THREAD: Pid = Pid::from_raw(0);
/// What the five links and the six programs of a run need beside them.
const OTHERS: usize = 11;

/// While it lasts, this thread and all that it starts keep off those cores. Left alone, a link's thread would wake on its
/// sender's core, and take it.
pub struct Reserved {
    pub cores: Vec<usize>,
    before: CpuSet,
}

impl Reserved {
    pub fn new(count: usize) -> Result<Self> {
        let before = sched_getaffinity(THIS_THREAD)?;
        let mut cores = Vec::from_iter((0..CpuSet::count()).filter(|&core| before.is_set(core) == Ok(true)));
        ensure!(count == 0 || cores.len() >= count + OTHERS, "this system needs {} cores", count + OTHERS);
        let (cores, mut rest) = (cores.split_off(cores.len() - count), before);
        cores.iter().try_for_each(|&core| rest.unset(core))?;
        sched_setaffinity(THIS_THREAD, &rest)?;
        Ok(Self { cores, before })
    }
}

impl Drop for Reserved {
    fn drop(&mut self) {
        sched_setaffinity(THIS_THREAD, &self.before).expect("it had those cores");
    }
}
