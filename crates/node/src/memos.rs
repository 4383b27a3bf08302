//! What lanes know of their streams' clocks, kept for as long as this machine's own clock runs on.
//!
//! That outlasts a restart of the process, and ends with the boot. So the file is never synced, and one that is lost,
//! damaged or from another boot is passed over.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read, Write},
    sync::Mutex,
};

use bytes::Bytes;
use rankcast_topology::{Hash, StreamId};
use rankcast_wire::{decode, encode};
use rustix::fs::OFlags;

use crate::{
    disk::Job,
    folder::{CLOCKS, Folder},
    shared::{Shared, lock},
};

/// Far more than the memos of all streams take.
const MAX_BYTES: u64 = 1 << 20;

pub(crate) struct Memos {
    /// Stands for this node, and the clock that its process reads. With none, nothing is kept on disk.
    clock: Option<[u8; 32]>,
    /// By stream, and whether they wait to be written.
    latest: Mutex<(BTreeMap<StreamId, Bytes>, bool)>,
}

impl Memos {
    pub(crate) fn load(folder: &Folder) -> Self {
        let clock = crate::clock::identity().map(|(boot, shift)| {
            blake3::hash(&encode(&(boot, shift, folder.mesh.deployment, folder.node))).into()
        });
        let mut bytes = Vec::new();
        let read =
            open(&folder.path, OFlags::RDONLY).and_then(|file| file.take(MAX_BYTES).read_to_end(&mut bytes));
        let memos = read.ok().and(clock).and_then(|clock| parse(&bytes, &clock));
        Self { clock, latest: Mutex::new((memos.unwrap_or_default(), false)) }
    }

    pub(crate) fn get(&self, stream: StreamId) -> Option<Bytes> {
        lock(&self.latest).0.get(&stream).cloned()
    }
}

/// Takes a lane's memo, and has the disk thread [`save`] it.
pub(crate) fn put(shared: &Shared, stream: StreamId, memo: Bytes) {
    let (memos, waits) = &mut *lock(&shared.memos.latest);
    memos.insert(stream, memo);
    if !std::mem::replace(waits, true) {
        shared.disk.send(Job::Memos);
    }
}

/// Writes over the file in place, since a rename would have the file system flush it between the log's own writes.
pub(crate) fn save(shared: &Shared) -> io::Result<()> {
    let Some(clock) = &shared.memos.clock else { return Ok(()) };
    let mesh = lock(&shared.view).mesh.clone();
    let bytes = {
        let (memos, waits) = &mut *lock(&shared.memos.latest);
        *waits = false;
        memos.retain(|&stream, _| mesh.carries(shared.node, stream));
        seal(memos, clock)
    };
    open(&shared.folder, OFlags::WRONLY | OFlags::CREATE)?.write_all(&bytes)
}

fn open(folder: &std::path::Path, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    Ok(rustix::fs::open(folder.join(CLOCKS), flags, 0o666.into())?.into())
}

fn seal(memos: &BTreeMap<StreamId, Bytes>, clock: &[u8; 32]) -> Bytes {
    let body = encode(memos);
    encode(&(Hash::from(blake3::keyed_hash(clock, &body)), body))
}

/// The end of a longer, earlier version may follow.
fn parse(bytes: &[u8], clock: &[u8; 32]) -> Option<BTreeMap<StreamId, Bytes>> {
    let (hash, body): (Hash, Bytes) = decode(bytes)?;
    (hash == blake3::keyed_hash(clock, &body).into()).then(|| decode(&body))?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memos_are_read_only_whole_and_on_the_clock_that_they_were_written_on() {
        let memos = BTreeMap::from([(StreamId(3), Bytes::from_static(b"memo"))]);
        let bytes = seal(&memos, &[1; 32]);
        assert_eq!(parse(&[&bytes[..], b"the end of a longer one"].concat(), &[1; 32]), Some(memos));
        assert_eq!(parse(&bytes, &[2; 32]), None);
        for at in 0..bytes.len() {
            let mut damaged = bytes.to_vec();
            damaged[at] ^= 1;
            assert_eq!((parse(&damaged, &[1; 32]), parse(&bytes[..at], &[1; 32])), (None, None));
        }
    }
}
