//! The end of an output file of lines. A crash can cut a write short, and the next run would join a whole batch to that.

use std::{
    fs::{File, Metadata},
    io::{self, Read, Seek, SeekFrom},
    os::{
        fd::{AsFd, AsRawFd},
        unix::fs::{FileExt, MetadataExt},
    },
};

/// More than is written at once.
const LONGEST_TAIL: u64 = 2 << 20;

/// Cuts off the half line that a crash has left in standard output, if `note` shows that the last run was writing lines
/// there. Its batch comes again, as no position is saved past it.
pub fn mend(mut note: &File) -> io::Result<()> {
    let (mut out, mut noted) = (stdout()?, String::new());
    let metadata = out.metadata()?;
    note.read_to_string(&mut noted)?;
    let began = noted.strip_prefix(&identity(&metadata)).and_then(|len| len.parse::<u64>().ok());
    if let Some(began) = began.filter(|&began| began < metadata.len()) {
        let from = began.max(metadata.len().saturating_sub(LONGEST_TAIL));
        let mut tail = vec![0; (metadata.len() - from) as usize];
        // Standard output is open only for writing.
        File::open(format!("/proc/self/fd/{}", out.as_raw_fd()))?.read_exact_at(&mut tail, from)?;
        let whole = tail.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
        if whole < tail.len() && (whole > 0 || from == began) {
            out.set_len(from + whole as u64)?;
            out.seek(SeekFrom::End(0))?;
        }
    }
    Ok(())
}

/// Notes that from here on, standard output gets only whole lines, if it is a file.
pub fn begin(note: &File) -> io::Result<()> {
    let metadata = stdout()?.metadata()?;
    if metadata.is_file() {
        note.write_all_at(format!("{}{}", identity(&metadata), metadata.len()).as_bytes(), 0)?;
        note.sync_data()?;
    }
    Ok(())
}

/// Notes that whatever comes next is not this run's.
pub fn end(note: &File) -> io::Result<()> {
    note.set_len(0)
}

fn stdout() -> io::Result<File> {
    Ok(io::stdout().as_fd().try_clone_to_owned()?.into())
}

/// A device's number may change with a restart, and an inode's is used again.
fn identity(file: &Metadata) -> String {
    format!("{} {:?} ", file.ino(), file.created().ok())
}
