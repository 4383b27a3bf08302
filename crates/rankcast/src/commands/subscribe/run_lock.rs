//! The lock beside a position file. Its first byte says how the last run ended, unless it begins an output file's
//! [`Note`](super::append::Note), which stands only while a run lasts.

use std::{fs::File, io, os::unix::fs::FileExt};

pub const ENDED: u8 = b'-';
/// The output may have had batches beyond the saved position.
pub const WRITING: u8 = b'+';

/// Fails if another run holds the lock. Returns whether the last run may have written more than it saved.
pub fn take(lock: &File) -> io::Result<bool> {
    lock.try_lock()?;
    Ok(state(lock) != ENDED)
}

pub fn begin_writing(lock: &File) {
    if state(lock) == ENDED {
        set(lock, WRITING);
        _ = lock.sync_data();
    }
}

/// It leaves a note alone. A failure costs only the warning of repeats.
pub fn set(lock: &File, new: u8) {
    let old = state(lock);
    if old != new && !matches!(old, b' ' | b'0'..=b'9') {
        _ = lock.write_all_at(&[new], 0);
    }
}

fn state(lock: &File) -> u8 {
    let mut first = [ENDED];
    _ = lock.read_at(&mut first, 0);
    first[0]
}
