//! Which consumers have had a position in which streams. That is kept apart from the positions and seldom written, so
//! a receiver that has lost those can tell a consumer that it has forgotten from a new one.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{BufReader, Read},
    path::Path,
};

use crate::folder;

const FILE: &str = ".consumers.names";

/// Each is a consumer and a stream, in lower case.
pub(super) type Names = BTreeSet<(String, String)>;

pub(super) fn load(node: &Path) -> Names {
    let read = |file: File| serde_json::from_reader(BufReader::new(file.take(super::file::MAX_BYTES))).ok();
    File::open(node.join(FILE)).ok().and_then(read).unwrap_or_default()
}

/// Returns what the disk then holds. A file that cannot be kept current goes, or a deleted name would pass for lost.
pub(super) fn save(node: &Path, names: Names) -> Names {
    let saved = folder::replace(&node.join(FILE), &serde_json::to_vec(&names).expect("it is a list"));
    saved.map(|()| names).inspect_err(|_| _ = fs::remove_file(node.join(FILE))).unwrap_or_default()
}
