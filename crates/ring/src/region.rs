//! Memory that one process writes, and another reads.
//!
//! Its maker maps it, and then seals it. After that nobody can shrink it, punch a hole in it or map it for writing. So no
//! access raises `SIGBUS`, or waits for a lock that a writer of the file holds.

use std::{
    io,
    ops::Range,
    os::fd::OwnedFd,
    sync::Arc,
    sync::atomic::{
        AtomicU32,
        Ordering::{Acquire, Relaxed, Release},
        fence,
    },
};

use bytes::BytesMut;
use memmap2::{MmapOptions, MmapRaw};
use rustix::{
    fs::{self, MemfdFlags, SealFlags},
    process::{Resource, getrlimit},
};

use crate::broken;

/// A ring's bytes: a flight of the largest batches fits. Only pages that have been used take memory.
pub(crate) const CAPACITY: usize = 1 << 20;
/// Each word has a cache line of its own.
const WORD_SPACING: usize = 64;
const DATA_OFFSET: usize = 8 * WORD_SPACING;
const REGION_BYTES: usize = DATA_OFFSET + CAPACITY;
const SEALS: SealFlags = SealFlags::SHRINK.union(SealFlags::GROW).union(SealFlags::FUTURE_WRITE);
/// The file system of ordinary sealed memory. Huge pages can be sealed too, and may run out at an access.
const TMPFS_MAGIC: fs::FsWord = 0x0102_1994;

/// What a side tells its peer, ahead of its ring. Positions count bytes, and like the other counts they wrap.
#[derive(Clone, Copy)]
pub enum Word {
    /// The position after its last message.
    Written,
    /// How many times it has found its ring empty, and gone on at the beginning.
    Restarts,
    /// The position after the last message that it took from its peer's ring.
    Read,
    /// How many times it has waited for a message.
    WaitsForData,
    /// How many times it has waited for room.
    WaitsForRoom,
    /// 1 while a message that can wait need not wake it.
    IsPatient,
}

/// A mapping of [`REGION_BYTES`] of a file that cannot shrink.
struct Mapping(MmapRaw);

impl Mapping {
    fn word(&self, word: Word) -> &AtomicU32 {
        // SAFETY: the word is aligned and lies before `DATA_OFFSET`, in a mapping that lives as long as `self`. This
        // process reaches it only as an atomic. In a read-only mapping it makes only relaxed loads, which are allowed there.
        unsafe { &*self.0.as_ptr().add(word as usize * WORD_SPACING).cast() }
    }

    fn data(&self, range: &Range<usize>) -> *mut u8 {
        assert!(range.start <= range.end && range.end <= CAPACITY);
        self.0.as_mut_ptr().wrapping_add(DATA_OFFSET + range.start)
    }
}

/// The region that this side writes.
pub struct OwnRegion(OwnWords);

/// Its words alone, which both directions use.
#[derive(Clone)]
pub struct OwnWords(Arc<Mapping>);

impl OwnRegion {
    /// A new region, and the descriptor by which a peer maps it.
    pub fn new() -> io::Result<(Self, OwnedFd)> {
        // `ulimit -f` holds for this file too, and a process that goes beyond it is killed.
        if getrlimit(Resource::Fsize).current.is_some_and(|limit| limit < REGION_BYTES as u64) {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let file = fs::memfd_create("rankcast-ring", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        fs::ftruncate(&file, REGION_BYTES as u64)?;
        let mapping = Mapping(MmapOptions::new().len(REGION_BYTES).map_raw(&file)?);
        fs::fcntl_add_seals(&file, SEALS | SealFlags::SEAL)?;
        Ok((Self(OwnWords(Arc::new(mapping))), file))
    }

    /// Its words.
    pub fn words(&self) -> &OwnWords {
        &self.0
    }

    /// Part of its ring.
    pub fn data(&mut self, range: Range<usize>) -> &mut [u8] {
        // SAFETY: the range has been checked to lie in the mapping, past the words. The seals leave this mapping the only
        // way to write the file, and `self`, which is borrowed and has no clone, is this process's only way to its data.
        unsafe { std::slice::from_raw_parts_mut(self.0.0.data(&range), range.len()) }
    }
}

impl OwnWords {
    /// A peer that sees the value also sees all that was written before it.
    pub fn store(&self, word: Word, value: u32) {
        self.0.word(word).store(value, Release);
    }
}

/// The region that the peer writes, and may change at any time.
#[derive(Clone)]
pub struct PeerRegion(Arc<Mapping>);

impl PeerRegion {
    /// Maps a descriptor, if it is that of a sealed region.
    pub fn map(file: &OwnedFd) -> io::Result<Self> {
        // The size is read after the seals, so it holds for good.
        if !fs::fcntl_get_seals(file)?.contains(SEALS)
            || fs::fstatfs(file)?.f_type != TMPFS_MAGIC
            || fs::fstat(file)?.st_size != REGION_BYTES as i64
        {
            return Err(broken("gave memory that is not a sealed ring"));
        }
        Ok(Self(Arc::new(Mapping(MmapOptions::new().len(REGION_BYTES).map_raw_read_only(file)?))))
    }

    pub(crate) fn load(&self, word: Word) -> u32 {
        let value = self.0.word(word).load(Relaxed);
        fence(Acquire);
        value
    }

    /// Appends part of its ring to `copy`. Nothing is parsed in place, since it could change between a check and its use.
    pub(crate) fn copy(&self, range: Range<usize>, copy: &mut BytesMut) {
        let from = self.0.data(&range);
        copy.reserve(range.len());
        // SAFETY: the range has been checked to lie in the mapping, and `copy` is another allocation with room for it.
        // No reference to the source is made. A peer that breaks the rules and writes meanwhile changes only which bytes
        // are copied, and any bytes will do.
        unsafe {
            std::ptr::copy_nonoverlapping(from, copy.spare_capacity_mut().as_mut_ptr().cast(), range.len());
            copy.set_len(copy.len() + range.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::FallocateFlags;

    use super::*;

    #[test]
    fn a_peer_can_neither_write_nor_resize_nor_punch_a_region() {
        let (mut own, file) = OwnRegion::new().unwrap();
        own.data(0..4).copy_from_slice(b"open");
        assert!(rustix::io::pwrite(&file, b"shut", DATA_OFFSET as u64).is_err());
        assert!(MmapOptions::new().map_raw(&file).is_err());
        assert!([0, 1 << 30].into_iter().all(|size| fs::ftruncate(&file, size).is_err()));
        assert!(
            fs::fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, 4096).is_err()
        );
        let mut copy = BytesMut::new();
        PeerRegion::map(&file).unwrap().copy(0..4, &mut copy);
        assert_eq!(copy, "open");
    }

    #[test]
    fn memory_that_is_short_or_could_shrink_is_not_mapped() {
        let maps = |size: usize, seals| {
            let file = fs::memfd_create("other", MemfdFlags::ALLOW_SEALING).unwrap();
            fs::ftruncate(&file, size as u64).and_then(|()| fs::fcntl_add_seals(&file, seals)).unwrap();
            PeerRegion::map(&file).is_ok()
        };
        assert!(maps(REGION_BYTES, SEALS) && !maps(REGION_BYTES - 1, SEALS));
        assert!(SEALS.iter().all(|seal| !maps(REGION_BYTES, SEALS - seal)));
        assert!(PeerRegion::map(&io::pipe().unwrap().0.into()).is_err());
    }
}
