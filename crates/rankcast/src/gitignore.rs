//! Keeps private keys out of version control, where the files beside them belong.

use std::{
    fs::File,
    io::{Read, Write},
    path::Path,
};

use anyhow::{Context, Result};
use rustix::fs::{OFlags, open};

/// Makes git ignore a key file, and its next and previous keys, which are named after it.
pub fn add_key(key: &Path) -> Result<()> {
    let name = key.file_name().with_context(|| format!("{} is no file's name", key.display()))?;
    let escape = |letter| ["\\*?[ ".contains(letter).then_some('\\'), Some(letter)];
    let name: String = name.to_string_lossy().chars().flat_map(escape).flatten().collect();
    let file = key.with_file_name(".gitignore");
    let append = || {
        // Whoever owns the folder could point a link at any file. Git does not follow one either.
        let flags = OFlags::RDWR | OFlags::APPEND | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let (mut out, mut text) = (File::from(open(&file, flags, 0o666.into())?), Vec::new());
        out.read_to_end(&mut text)?;
        let text = String::from_utf8_lossy(&text);
        let lines = ["", ".next", ".previous"].map(|ending| format!("/{name}{ending}"));
        let lacking = lines.iter().filter(|&line| !text.lines().any(|listed| listed == line));
        let start = if text.is_empty() || text.ends_with('\n') { "" } else { "\n" };
        out.write_all(lacking.fold(start.to_owned(), |more, line| more + line + "\n").as_bytes())
    };
    append().with_context(|| format!("cannot write {}, which must be a plain file", file.display()))
}
