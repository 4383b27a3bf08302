//! What a power cut leaves of writes that were not synced.

use super::BLOCK_BYTES;

/// The most that a disk writes whole or not at all.
const SECTOR_BYTES: usize = 512;

/// Tears a file's unsynced end, which starts at `offset`. The file keeps any part of its new length, and any
/// of the blocks or sectors within that. The rest reads as zeros or, in new blocks, as the `stale` bytes that the
/// disk held from `offset` on. A `random` that gives 0 loses it all.
pub fn tear(unsynced: &mut Vec<u8>, offset: u64, stale: &[u8], mut random: impl FnMut() -> u64) {
    let kept = (random() % (unsynced.len() as u64 + 1)) as usize;
    let (whole_length, holes) =
        [(false, false), (true, true), (false, true), (false, false)][random() as usize % 4];
    if !whole_length {
        unsynced.truncate(kept);
    }
    if !holes {
        return;
    }
    let (unit, odds) =
        ([BLOCK_BYTES, SECTOR_BYTES][random() as usize % 2], [1, 2, 4, 64][random() as usize % 4]);
    let new_blocks = (offset.next_multiple_of(BLOCK_BYTES as u64) - offset) as usize;
    let stale = if random().is_multiple_of(2) { stale } else { &[] };
    let mut start = 0;
    while start < unsynced.len() {
        let end = (start + unit - (offset as usize + start) % unit).min(unsynced.len());
        if random().is_multiple_of(odds) {
            match stale.get(start..end).filter(|_| start >= new_blocks) {
                Some(stale) => unsynced[start..end].copy_from_slice(stale),
                None => unsynced[start..end].fill(0),
            }
        }
        start = end;
    }
}

/// Random numbers that follow from a seed.
pub(super) fn draws(seed: u64) -> impl FnMut() -> u64 {
    let mut stream = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
    move || {
        let mut bytes = [0; 8];
        stream.fill(&mut bytes);
        u64::from_le_bytes(bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_block_may_be_kept_zeroed_or_stale_whatever_became_of_the_others() {
        let (mut random, mut seen) = (draws(1), BTreeSet::new());
        for _ in 0..5000 {
            let mut bytes = vec![1; 3 * BLOCK_BYTES];
            tear(&mut bytes, BLOCK_BYTES as u64, &[2; 3 * BLOCK_BYTES], &mut random);
            seen.insert(bytes.chunks(BLOCK_BYTES).map(|block| block[0]).collect::<Vec<_>>());
        }
        // Every subset is lost in both ways, and the file may end early.
        assert_eq!(seen.iter().filter(|blocks| blocks.len() == 3).count(), 15);
        assert!(seen.contains(&vec![0, 1]) && seen.contains(&vec![1]));
    }
}
