//! A piece of a file, from any publisher.

use std::fs;

use rankcast_files::{Inbox, Outgoing, Piece};

const CONTENTS: &[u8] = b"pickup = 1.2\n";

pub fn seeds() -> Vec<Vec<u8>> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("relay.set");
    fs::write(&path, CONTENTS).unwrap();
    Outgoing::open(&path).unwrap().map(|piece| piece.unwrap().into()).collect()
}

/// Only the bytes that have the hash may appear, and only in the folder.
pub fn run(data: &[u8]) {
    let Some(piece) = Piece::parse(&data.to_vec().into()) else { return };
    let outer = tempfile::tempdir().unwrap();
    let folder = outer.path().join("inbox");
    let verdict = Inbox::open(&folder).unwrap().take(&piece).unwrap();
    let appeared = fs::read(folder.join(&piece.transfer().name)).ok();
    assert_eq!(appeared.as_deref(), (verdict == Some(Ok(()))).then_some(CONTENTS));
    assert_eq!(fs::read_dir(&outer).unwrap().count(), 1);
}
