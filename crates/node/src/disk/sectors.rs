//! Reading around bad sectors. One of them fails a whole read, and a keeper takes that for an outage that may pass.
//! So where the disk is shown to work, its bytes are given as zeros, which a keeper knows for damage.

use std::{fs::File, io, num::NonZero, ops::Range, os::unix::fs::FileExt};

use rankcast_wire::disk::BLOCK_BYTES;
use rustix::{
    fs::{Advice, fadvise},
    io::Errno,
};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// More in one read are taken for an outage. A disk may take seconds over each.
const MOST_BAD_BLOCKS: usize = 16;
/// How often a block must fail again.
const RETRIES: usize = 2;

/// A file, or a test's stand-in.
pub(super) trait Medium {
    fn read(&self, bytes: &mut [u8], offset: u64) -> io::Result<()>;

    /// Whether the device itself, and not the cache, gives the block that begins here.
    fn answers(&self, offset: u64) -> bool;
}

impl Medium for File {
    fn read(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(bytes, offset)
    }

    fn answers(&self, offset: u64) -> bool {
        // The cache keeps a page that lies in a larger unit than the range, so all of the file goes.
        fadvise(self, 0, None::<NonZero<u64>>, Advice::DontNeed).is_ok()
            && self.read(&mut [0], offset).is_ok()
    }
}

pub(super) fn is_refusal(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// Fills `bytes` a block at a time. It fails unless the same few blocks fail each time, while another is read.
pub(super) fn read_around(file: &impl Medium, bytes: &mut [u8], offset: u64) -> Option<()> {
    let end = offset + bytes.len() as u64;
    let within = |block: u64| (block * BLOCK).max(offset)..((block + 1) * BLOCK).min(end);
    let mut is_bad = |block: u64| {
        let Range { start, end } = within(block);
        let part = &mut bytes[(start - offset) as usize..(end - offset) as usize];
        let Err(error) = file.read(part, start) else { return Some(false) };
        part.fill(0);
        is_refusal(&error).then_some(true)
    };
    let mut bad = Vec::new();
    for block in offset / BLOCK..end.div_ceil(BLOCK) {
        bad.extend(is_bad(block)?.then_some(block));
        (bad.len() <= MOST_BAD_BLOCKS).then_some(())?;
    }
    let (&first, &last) = bad.first().zip(bad.last())?;
    let near = (1..=MOST_BAD_BLOCKS as u64).flat_map(|by| [first.checked_sub(by), Some(last + by)]);
    let witness = near.flatten().find(|block| file.answers(block * BLOCK))?;
    for _ in 0..RETRIES {
        bad.iter().try_for_each(|&block| is_bad(block)?.then_some(()))?;
        file.answers(witness * BLOCK).then_some(())?;
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const BLOCKS: u64 = 40;

    /// A file of ones, whose reads fail by their block and by how many came before.
    struct Faulty<F>(F, Cell<u32>);

    impl<F: Fn(u64, u32) -> bool> Medium for Faulty<F> {
        fn read(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
            bytes.fill(1);
            let fails = self.0(offset / BLOCK, self.1.replace(self.1.get() + 1));
            if fails { Err(Errno::IO.into()) } else { Ok(()) }
        }

        fn answers(&self, offset: u64) -> bool {
            offset / BLOCK < BLOCKS && self.read(&mut [0], offset).is_ok()
        }
    }

    /// How many zeros a read gives.
    fn zeros(range: Range<u64>, fails: impl Fn(u64, u32) -> bool) -> Option<usize> {
        let mut bytes = vec![2; (range.end - range.start) as usize];
        read_around(&Faulty(fails, Cell::new(0)), &mut bytes, range.start)?;
        assert!(!bytes.contains(&2));
        Some(bytes.iter().filter(|&&byte| byte == 0).count())
    }

    #[test]
    fn a_bad_sector_costs_its_own_bytes() {
        assert_eq!(zeros(5..BLOCKS * BLOCK - 5, |block, _| block == 7), Some(BLOCK_BYTES));
        assert_eq!(zeros(0..8, |block, _| block < 3), Some(8));
    }

    #[test]
    fn no_outage_passes_for_damage_whenever_it_begins_or_ends() {
        for (range, moment) in (0..50).flat_map(|it| [(0..8, it), (0..BLOCKS * BLOCK, it)]) {
            assert_eq!(zeros(range.clone(), |_, before| before >= moment), None);
            assert_eq!(zeros(range, |_, before| before < moment), None);
        }
        assert_eq!(zeros(0..BLOCKS * BLOCK, |block, _| block % 2 == 0), None);
    }
}
