//! `rankcast events`

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, ErrorKind, Write},
    os::unix::fs::MetadataExt,
    path::PathBuf,
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use rankcast_node::folder::{self, EVENTS, KEPT_EVENTS, KEPT_PROGRESS, PROGRESS};
use rankcast_wire::Event;
use serde::Deserialize;

use crate::blocking::Blocking;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Args {
    /// The node's folder. A monitor's log covers the whole mesh
    folder: PathBuf,
    /// Keep printing events as they happen
    // On, new events show as they come. Off by default, so that the command ends. Turn it on to watch a
    // change or a fault.
    #[arg(long, short)]
    follow: bool,
    /// Print only these events
    #[arg(long, value_name = "EVENT,...", value_delimiter = ',', value_parser = Event::NAMES)]
    only: Vec<String>,
    /// Leave these events out
    #[arg(long, value_name = "EVENT,...", value_delimiter = ',', value_parser = Event::NAMES, conflicts_with = "only")]
    without: Vec<String>,
    /// Start this long ago, as in 2h or 30days
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    since: Option<Duration>,
}

impl Args {
    fn wants(&self, event: &str) -> bool {
        let lists = |list: &[String]| list.iter().any(|listed| listed == event);
        (self.only.is_empty() || lists(&self.only)) && !lists(&self.without)
    }
}

pub fn run(args: Args) -> Result<()> {
    folder::read_config(&args.folder)?;
    let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
    let start = args.since.map_or(Duration::ZERO, |since| now.saturating_sub(since)).as_micros() as u64;
    let wanted = |fields: &Fields| fields.at_us >= start && args.wants(&fields.event);
    let readers = |[events, progress]: [&str; 2]| -> Vec<_> {
        let logs = [Some(events), args.wants("progress").then_some(progress)];
        logs.into_iter().flatten().map(|log| Reader::new(args.folder.join(log))).collect()
    };
    // Lines move from the recent logs to the kept ones. So those are opened last, and not followed.
    let mut logs = readers([EVENTS, PROGRESS]);
    let recent = logs.len();
    logs.extend(readers([KEPT_EVENTS, KEPT_PROGRESS]));
    let mut out = BufWriter::new(Blocking(io::stdout().lock()));
    loop {
        merge(&mut logs, wanted, &mut out)?;
        out.flush()?;
        if !args.follow {
            return Ok(());
        }
        logs.truncate(recent);
        thread::sleep(POLL_INTERVAL);
    }
}

/// Writes the logs' new lines, oldest first.
fn merge(logs: &mut [Reader], wanted: impl Fn(&Fields) -> bool, out: &mut impl Write) -> Result<()> {
    for log in &mut *logs {
        log.open_newer_parts().with_context(|| log.path.display().to_string())?;
    }
    let mut heads = logs.iter_mut().map(Reader::next).collect::<Result<Vec<_>>>()?;
    let oldest = |heads: &[Option<(Fields, _)>]| {
        let times = heads.iter().enumerate().filter_map(|(log, head)| Some((head.as_ref()?.0.at_us, log)));
        times.min().map(|(_, log)| log)
    };
    while let Some(log) = oldest(&heads) {
        let head = std::mem::replace(&mut heads[log], logs[log].next()?);
        head.filter(|(fields, _)| wanted(fields)).map_or(Ok(()), |(_, line)| out.write_all(&line))?;
    }
    Ok(())
}

/// What a line is chosen and ordered by.
#[derive(Default, Deserialize)]
struct Fields {
    at_us: u64,
    event: String,
}

/// Reads a log whose parts are renamed as it grows.
struct Reader {
    path: PathBuf,
    /// The parts yet to be read, oldest first, and their inodes, which open files keep to themselves.
    /// The newest stays, as it may grow.
    parts: VecDeque<(BufReader<File>, u64)>,
    /// The start of a line that is still being written.
    line: Vec<u8>,
}

impl Reader {
    fn new(path: PathBuf) -> Self {
        Self { path, parts: VecDeque::new(), line: Vec::new() }
    }

    /// The next whole line. A damaged one has no fields, and is still shown.
    fn next(&mut self) -> Result<Option<(Fields, Vec<u8>)>> {
        while let Some((part, _)) = self.parts.front_mut() {
            part.read_until(b'\n', &mut self.line).with_context(|| self.path.display().to_string())?;
            if self.line.ends_with(b"\n") {
                let line = std::mem::take(&mut self.line);
                return Ok(Some((serde_json::from_slice(&line).unwrap_or_default(), line)));
            }
            if self.parts.len() == 1 {
                break;
            }
            self.parts.pop_front();
            self.line.clear();
        }
        Ok(None)
    }

    /// It looks from the newest back, so a part that is renamed meanwhile is seen twice, and never missed.
    fn open_newer_parts(&mut self) -> io::Result<()> {
        let older =
            (1..).map(|age| self.path.with_added_extension(age.to_string())).take_while(|part| part.exists());
        let mut newer: Vec<(_, u64)> = Vec::new();
        for path in std::iter::once(self.path.clone()).chain(older) {
            let file = match File::open(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                opened => opened?,
            };
            let inode = file.metadata()?.ino();
            if self.parts.back().is_some_and(|&(_, current)| current == inode) {
                break;
            }
            if newer.iter().all(|&(_, seen)| seen != inode) {
                newer.push((BufReader::new(file), inode));
            }
        }
        self.parts.extend(newer.into_iter().rev());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn each_whole_line_is_printed_once_across_rotations() {
        let folder = tempfile::tempdir().unwrap();
        let part = |name: &str| folder.path().join(name);
        let append = |name, text: &str| {
            File::options()
                .create(true)
                .append(true)
                .open(part(name))
                .unwrap()
                .write_all(text.as_bytes())
                .unwrap();
        };
        let mut logs = [Reader::new(part("log"))];
        let mut read = || {
            let mut out = Vec::new();
            merge(&mut logs, |_| true, &mut out).unwrap();
            String::from_utf8(out).unwrap()
        };
        assert_eq!(read(), "");
        append("log.1", "a\n");
        append("log", "b\nc");
        assert_eq!(read(), "a\nb\n");

        append("log", "c\n");
        fs::rename(part("log.1"), part("log.3")).unwrap();
        fs::rename(part("log"), part("log.2")).unwrap();
        append("log.1", "d\n");
        append("log", "e\n");
        assert_eq!(read(), "cc\nd\ne\n");
        assert_eq!(read(), "");
    }
}
