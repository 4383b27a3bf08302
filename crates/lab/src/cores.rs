//! Sets cores aside for a node that is being measured.

use std::io;

use rustix::thread::{CpuSet, sched_getaffinity};

/// The cores that this thread may use, the last first.
pub fn from_last() -> io::Result<impl Iterator<Item = usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).rev().filter(move |&core| allowed.is_set(core)))
}

/// These cores alone.
pub fn only(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}

/// The other cores that this thread may use.
pub fn all_but(cores: &[usize]) -> io::Result<CpuSet> {
    let mut others = sched_getaffinity(None)?;
    cores.iter().for_each(|&core| others.unset(core));
    Ok(others)
}
