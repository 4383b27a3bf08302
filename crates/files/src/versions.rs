//! The sendings that have had a file's name, in an extended attribute of the file.
//!
//! After a crash a sending may come again, behind its successor if that is from another stream.

use std::path::Path;

use rustix::fs::{XattrFlags, getxattr, setxattr};

type Id = [u8; 16];

const ATTRIBUTE: &str = "user.rankcast.sendings";
/// With an ACL, they still fit the block that ext4 has for attributes.
const MOST: usize = 64;

/// Whether the file in place has replaced this sending's.
pub fn is_replaced(path: &Path, id: &Id) -> bool {
    read(path).iter().skip(1).any(|it| it == id)
}

/// Notes on a draft that it follows the file in place. Without such attributes, any repeat replaces it.
pub fn note(draft: &Path, id: Id, path: &Path) {
    let earlier = read(path).into_iter().filter(|it| *it != id);
    let ids = Vec::from_iter([id].into_iter().chain(earlier).take(MOST));
    _ = setxattr(draft, ATTRIBUTE, ids.as_flattened(), XattrFlags::empty());
}

/// The latest first.
fn read(path: &Path) -> Vec<Id> {
    let mut bytes = [0; MOST * size_of::<Id>()];
    let len = getxattr(path, ATTRIBUTE, &mut bytes).unwrap_or(0);
    bytes[..len].as_chunks().0.to_vec()
}
