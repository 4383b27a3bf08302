//! A log of JSON lines in numbered parts, of which only so many stay. What must last longer is
//! taken from each part as it goes, into a second such log.

use std::{
    collections::BTreeMap,
    fs::{self, File, OpenOptions},
    io::{self, BufRead, BufReader, ErrorKind, Write},
    path::{Path, PathBuf},
};

use rankcast_topology::Role;
use serde::Deserialize;

use crate::{
    Error,
    folder::{self, EVENTS, KEPT_EVENTS, KEPT_PROGRESS, PROGRESS},
};

const PART_BYTES: u64 = 64 << 20;
const RECENT_PARTS: u32 = 4;
const KEPT_EVENT_PARTS: u32 = 2;
/// Three to five years of 900 receivers.
const KEPT_PROGRESS_PARTS: u32 = 60;
const DAY_US: u64 = 86_400_000_000;

/// The most that a node's logs take on disk.
pub(crate) fn most_bytes(role: Role) -> u64 {
    let progress = if role == Role::Monitor { RECENT_PARTS + KEPT_PROGRESS_PARTS } else { 0 };
    PART_BYTES * u64::from(RECENT_PARTS + KEPT_EVENT_PARTS + progress)
}

pub(super) struct Series {
    path: PathBuf,
    parts: u32,
    part_bytes: u64,
    /// The newest part and its length, once it has been opened.
    newest: Option<(File, u64)>,
    kept: Option<Box<Series>>,
}

impl Series {
    pub(super) fn events(folder: &Path) -> Self {
        let kept = Self::new(folder.join(KEPT_EVENTS), KEPT_EVENT_PARTS, None);
        Self::new(folder.join(EVENTS), RECENT_PARTS, Some(kept))
    }

    pub(super) fn progress(folder: &Path) -> Self {
        let kept = Self::new(folder.join(KEPT_PROGRESS), KEPT_PROGRESS_PARTS, None);
        Self::new(folder.join(PROGRESS), RECENT_PARTS, Some(kept))
    }

    fn new(path: PathBuf, parts: u32, kept: Option<Self>) -> Self {
        Self { path, parts, part_bytes: PART_BYTES, newest: None, kept: kept.map(Box::new) }
    }

    pub(super) fn append(&mut self, lines: &[u8], durable: bool) -> Result<(), Error> {
        if self.newest()?.1 >= self.part_bytes {
            self.rotate()?;
        }
        let (file, len) = self.newest()?;
        // A full disk may take part of a line, which would spoil the next.
        let written = file.write_all(lines).inspect_err(|_| drop(file.set_len(*len))).and_then(|()| {
            *len += lines.len() as u64;
            if durable { file.sync_data() } else { Ok(()) }
        });
        written.map_err(Error::file(&self.path))
    }

    pub(super) fn newest(&mut self) -> Result<&mut (File, u64), Error> {
        let newest = self.newest.take().map_or_else(|| open(&self.path), Ok);
        Ok(self.newest.insert(newest.map_err(Error::file(&self.path))?))
    }

    fn part(&self, age: u32) -> PathBuf {
        if age == 0 { self.path.clone() } else { self.path.with_added_extension(age.to_string()) }
    }

    /// A crash between its steps may keep a line twice, and never loses one.
    fn rotate(&mut self) -> Result<(), Error> {
        let oldest = self.part(self.parts - 1);
        if let Some(kept) = self.kept.as_mut().filter(|_| oldest.exists()) {
            kept.append(&worth_keeping(&oldest).map_err(Error::file(&oldest))?, true)?;
            folder::sync_parent(&oldest).map_err(Error::file(&oldest))?;
        }
        for age in (0..self.parts - 1).rev() {
            match fs::rename(self.part(age), self.part(age + 1)) {
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    return Err(Error::file(&self.path)(error));
                }
                _ => {}
            }
        }
        self.newest = None;
        Ok(())
    }
}

/// Every naming and topology change, and each receiver's last progress of each day.
fn worth_keeping(part: &Path) -> io::Result<Vec<u8>> {
    #[derive(Deserialize)]
    struct Fields {
        at_us: u64,
        event: String,
        by: Option<String>,
    }

    let (mut kept, mut latest) = (BTreeMap::new(), BTreeMap::new());
    for (number, line) in BufReader::new(File::open(part)?).split(b'\n').enumerate() {
        let line = line?;
        let Ok(Fields { at_us, event, by }) = serde_json::from_slice(&line) else { continue };
        match event.as_str() {
            "named" | "suspected" | "topology" => {}
            "progress" => {
                drop(latest.insert((by, at_us / DAY_US), number).map(|earlier| kept.remove(&earlier)))
            }
            _ => continue,
        }
        kept.insert(number, line);
    }
    Ok(kept.into_values().flat_map(|line| line.into_iter().chain([b'\n'])).collect())
}

/// Opens a part, and drops the lines that a power cut left unfinished or filled with zeros.
fn open(path: &Path) -> io::Result<(File, u64)> {
    let is_whole = |line: &[u8]| line.ends_with(b"\n") && !line.contains(&0);
    let append = || OpenOptions::new().read(true).append(true).create(true).open(path);
    let (mut part, mut line) = (BufReader::new(append()?), Vec::new());
    while part.read_until(b'\n', &mut line)? > 0 && is_whole(&line) {
        line.clear();
    }
    if !line.is_empty() {
        let bytes = fs::read(path)?;
        let whole: Vec<_> =
            bytes.split_inclusive(|&byte| byte == b'\n').filter(|line| is_whole(line)).collect();
        folder::replace(path, &whole.concat())?;
    }
    let file = append()?;
    let len = file.metadata()?.len();
    Ok((file, len))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(at_us: u64, event: &str, by: &str) -> String {
        format!("{{\"at_us\":{at_us},\"event\":\"{event}\",\"by\":\"{by}\"}}\n")
    }

    #[test]
    fn a_torn_line_spoils_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(EVENTS);
        fs::write(&path, "{}\n\0\0\0lost\"}\n{}\n{\"torn\0\0").unwrap();
        Series::events(folder.path()).append(b"[]\n", false).unwrap();
        assert_eq!(fs::read_to_string(path).unwrap(), "{}\n{}\n[]\n");
    }

    #[test]
    fn a_flood_pushes_out_no_naming_and_fills_no_disk() {
        let folder = tempfile::tempdir().unwrap();
        let mut series = Series { part_bytes: 1000, ..Series::events(folder.path()) };
        let lasting = line(1, "named", "") + &line(2, "topology", "");
        series.append(lasting.as_bytes(), true).unwrap();
        (3..1000).for_each(|at| series.append(line(at, "reported", "x").as_bytes(), false).unwrap());
        assert_eq!(fs::read_to_string(folder.path().join(KEPT_EVENTS)).unwrap(), lasting);
        let sizes = fs::read_dir(folder.path()).unwrap().map(|file| file.unwrap().metadata().unwrap().len());
        assert!(sizes.sum::<u64>() < 4400);
    }

    #[test]
    fn old_progress_is_thinned_to_each_receivers_last_word_of_a_day() {
        let folder = tempfile::tempdir().unwrap();
        let mut series = Series { part_bytes: 1, ..Series::progress(folder.path()) };
        let words = [(1, "a"), (2, "b"), (3, "a"), (DAY_US, "a"), (DAY_US + 1, "a")];
        let words = words.map(|(at, by)| line(at, "progress", by));
        series.append(words.concat().as_bytes(), false).unwrap();
        (0..RECENT_PARTS).for_each(|_| series.append(b"{}\n", false).unwrap());
        let kept = fs::read_to_string(folder.path().join(KEPT_PROGRESS)).unwrap();
        assert_eq!(kept, [1, 2, 4].map(|index| words[index].as_str()).concat());
    }
}
