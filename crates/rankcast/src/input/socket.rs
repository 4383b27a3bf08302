//! How long a socket has been there. It has no times of its own, so processes must tell.

use std::{
    fs::{self, File},
    io,
    os::{fd::AsFd, unix::fs::MetadataExt},
    time::Duration,
};

use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use rankcast_client::clock;

/// A socket is no older than the process at its other end, or than the child for which that made it.
pub fn age(socket: &File) -> Option<Duration> {
    let (peer, inode) = identify(socket)?;
    // As Node.js does, it gave the child a socket each way, and kept the child's end of this one for no successor.
    let outputs = [identify(io::stdout()), identify(io::stderr())];
    let is_for_one_child = outputs.iter().flatten().any(|output| output.0 == peer && output.1 != inode)
        && holds(peer, inode).is_ok_and(|holds| !holds);
    let mut line = std::iter::successors(process(std::process::id().cast_signed()), |it| process(it.parent));
    Some(line.find(|it| is_for_one_child && it.parent == peer).or_else(|| process(peer))?.age)
}

/// A socket's peer, and its own inode.
fn identify(socket: impl AsFd) -> Option<(i32, u64)> {
    Some((getsockopt(&socket, PeerCredentials).ok()?.pid(), rustix::fs::fstat(&socket).ok()?.st_ino))
}

fn holds(pid: i32, inode: u64) -> io::Result<bool> {
    let mut open = fs::read_dir(format!("/proc/{pid}/fd"))?.flatten();
    Ok(open.any(|file| fs::metadata(file.path()).is_ok_and(|file| file.ino() == inode)))
}

struct Process {
    parent: i32,
    age: Duration,
}

fn process(pid: i32) -> Option<Process> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The parent is the 4th field, and the start the 22nd, in ticks since the boot. The second may hold anything.
    let fields = Vec::from_iter(stat.rsplit_once(") ")?.1.split(' '));
    let ticks: u64 = fields.get(19)?.parse().ok()?;
    let started = Duration::from_millis(1000 * ticks / rustix::param::clock_ticks_per_second());
    Some(Process { parent: fields[1].parse().ok()?, age: clock::boot_time().checked_sub(started)? })
}
