//! Only a process that started this one can be waiting for its exit. Any other reader is merely slow.

use std::{
    fs::{self, DirEntry},
    os::unix::fs::MetadataExt,
};

/// Whether the parent, or one of its own ancestors, has the far end of the pipe that is standard output.
pub fn one_reads() -> bool {
    let mut ancestors = std::iter::successors(parent("self"), |pid| parent(pid));
    let Ok(pipe) = fs::read_link("/proc/self/fd/1") else { return false };
    // A descriptor's link has the permissions with which it was opened.
    let reads = |fd: DirEntry| {
        fs::read_link(fd.path()).is_ok_and(|it| it == pipe)
            && fd.metadata().is_ok_and(|it| it.mode() & 0o400 != 0)
    };
    ancestors.any(|pid| fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten().any(reads))
}

fn parent(pid: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status
        .lines()
        .find_map(|line| Some(line.strip_prefix("PPid:")?.trim().to_owned()))
        .filter(|pid| pid != "0")
}
