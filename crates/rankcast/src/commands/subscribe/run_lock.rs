//! The lock beside a position file. Its first byte says how the last run ended, unless it begins an output file's
//! [`Note`](super::append::Note), which stands only while a run lasts.

use std::{fs::File, io, os::unix::fs::FileExt};

pub const ENDED: u8 = b'-';
/// The output may have had batches beyond the saved position.
pub const WRITING: u8 = b'+';
/// A [watcher](super::watcher) holds the lock until the output has been read.
pub const WATCHING: u8 = b'=';
/// The watcher has saved the position, and is about to exit.
pub const WATCHED: u8 = b'~';

/// Fails if another run holds the lock, and waits for a watcher. Returns whether the last run may have written more than
/// it saved.
pub fn take(lock: &File) -> io::Result<bool> {
    if let Err(cause) = lock.try_lock() {
        match state(lock) {
            WATCHING => tracing::warn!("this run begins once the last one's output has all been read"),
            WATCHED => {}
            _ => return Err(cause.into()),
        }
        lock.lock()?;
    }
    let has_ended = matches!(state(lock), ENDED | WATCHED);
    set(lock, if has_ended { ENDED } else { WRITING });
    Ok(!has_ended)
}

pub fn begin_writing(lock: &File) {
    if state(lock) == ENDED {
        set(lock, WRITING);
        _ = lock.sync_data();
    }
}

/// A failure costs only that warning.
pub fn set(lock: &File, new: u8) {
    if matches!(state(lock), old @ (ENDED | WRITING | WATCHING | WATCHED) if old != new) {
        _ = lock.write_all_at(&[new], 0);
    }
}

fn state(lock: &File) -> u8 {
    let mut first = [ENDED];
    _ = lock.read_at(&mut first, 0);
    first[0]
}
