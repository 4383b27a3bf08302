//! Whether the disk has the room and the speed for the declared rate.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::PathBuf,
    time::{Duration, Instant},
};

use rankcast_topology::{MAX_PUBLISHERS, Role};

use super::{Finding, Verdict, finding};
use crate::{Folder, events, folder::DATA, sizing::load};

/// A keeper that has been away must take the live rate and catch up as well.
const SPEED_MARGIN: f64 = 2.0;
/// The trial syncs this much of the stream at a time, as a keeper under load does.
const SYNC_EVERY: Duration = Duration::from_millis(10);
const TRIAL: Duration = Duration::from_millis(500);

/// The bytes a second that the node writes, if it is a keeper.
fn log_rate(folder: &Folder) -> Option<f64> {
    (folder.mesh.nodes[&folder.node].role == Role::Keeper).then(|| load(&folder.mesh, folder.node) as f64)
}

/// Where a log goes, which may be a disk of its own.
fn log_folder(folder: &Folder) -> PathBuf {
    Some(folder.path.join(DATA)).filter(|data| data.is_dir()).unwrap_or(folder.path.clone())
}

pub(super) fn room(folder: &Folder) -> Finding {
    let free = match rustix::fs::statvfs(log_folder(folder)) {
        Ok(disk) => (disk.f_bavail * disk.f_frsize) as f64,
        Err(error) => return finding(Verdict::Fault, "disk room", error),
    };
    let files = [folder.path.clone(), folder.path.join(DATA)].into_iter().flat_map(fs::read_dir).flatten();
    let held: u64 = files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum();
    let kept = folder
        .mesh
        .streams
        .iter()
        .filter(|&(&stream, _)| folder.mesh.keeper_key(stream, folder.node).is_some());
    // Half as many again leave room for temporary ids, and for the filter of those displaced.
    let publishers = MAX_PUBLISHERS as u64 * 3 / 2;
    let log: u64 = kept.clone().map(|(&stream, _)| folder.mesh.keeper_room(stream, publishers)).sum();
    let events = events::most_bytes(folder.mesh.nodes[&folder.node].role);
    let needed = (log + events).saturating_sub(held) as f64;
    let detail = format!("{:.1} GB free, and up to {:.1} GB more is needed", free / 1e9, needed / 1e9);
    if free < needed {
        let advice = "Free some, or move the folder to a larger disk";
        return finding(Verdict::Fault, "disk room", format!("{detail}. {advice}"));
    }
    let Some((&id, _)) = kept.into_iter().next() else { return finding(Verdict::Good, "disk room", detail) };
    let [here, asked] = [free as u64 + held, u64::MAX].map(|room| folder.mesh.kept_for(id, room).as_secs());
    let detail = format!("{detail}. At the declared rate it keeps batches for {here} s");
    let is_given = folder.mesh.extensions.keeping.get(&id).is_some_and(|it| it.megabytes.is_some());
    if is_given && here < asked {
        let advice = format!("`keep_mb` asks for {asked} s: free some room, or lower that");
        return finding(Verdict::Warning, "disk room", format!("{detail}, and {advice}"));
    }
    finding(Verdict::Good, "disk room", detail)
}

pub(super) fn speed(folder: &Folder) -> Option<Finding> {
    let needed = log_rate(folder)?;
    let chunk = (needed * SYNC_EVERY.as_secs_f64()).clamp(4096.0, 64e6) as usize;
    let each = match time_syncs(folder, chunk) {
        Ok(each) => each.as_secs_f64(),
        Err(error) => return Some(finding(Verdict::Fault, "disk speed", format!("cannot write: {error}"))),
    };
    let rate = chunk as f64 / each;
    let (verdict, advice) = match rate / needed {
        ..1.0 => (Verdict::Fault, ". Use a faster disk, or lower the stream's rate"),
        ..SPEED_MARGIN => (Verdict::Warning, ". Catching up will be slow: use a disk twice that fast"),
        _ => (Verdict::Good, ""),
    };
    let (rate, each, needed) = (rate / 1e6, each * 1e3, needed / 1e6);
    let detail =
        format!("{rate:.1} MB/s at {each:.1} ms a sync, and the stream needs {needed:.1} MB/s{advice}");
    Some(finding(verdict, "disk speed", detail))
}

/// The mean time to append `chunk` bytes and sync them.
fn time_syncs(folder: &Folder, chunk: usize) -> io::Result<Duration> {
    let path = log_folder(folder).join(".doctor");
    let mut file = File::create(&path)?;
    fs::remove_file(&path)?;
    // A file system that compresses would flatter zeros.
    let mut bytes = vec![0; chunk];
    getrandom::fill(&mut bytes).map_err(|cause| io::Error::other(cause.to_string()))?;
    let (start, mut syncs) = (Instant::now(), 0);
    while syncs < 100 && start.elapsed() < TRIAL {
        file.write_all(&bytes)?;
        file.sync_data()?;
        syncs += 1;
    }
    Ok(start.elapsed() / syncs.max(1))
}
