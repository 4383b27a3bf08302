//! Where a subscription's events go.

use std::{
    fmt::Display,
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use rankcast_client::{Event, GapCause, Kind};
use serde_json::{Value, json};

use super::{
    disk::{Syncs, Work},
    files::Files,
    spout::Spout,
};

#[derive(clap::Args)]
pub struct OutputArgs {
    /// How to write batches to standard output
    #[arg(long, value_enum, default_value_t = Format::Text, ignore_case = true, conflicts_with = "out")]
    format: Format,
    /// Write each batch to FOLDER/STREAM-NUMBER.batch instead
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
    /// Keep each batch's signed header, for `rankcast verify`. Needs --out or --format json
    // On, a third party can check each batch later. Off by default, as the receiver has checked it, and a
    // header adds bytes to each. Turn it on for an archive. The gain was not measured, and has no journal
    // entry.
    #[arg(long)]
    pub headers: bool,
    /// Take a batch for stale past this age, whatever its publisher set, as in 10s
    // On, old batches are left out even if their publisher set no limit. Off by default, as no one limit
    // suits every use. Turn it on where acting late does harm. The gain was not measured. See
    // journal/ages.md.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    max_age: Option<Duration>,
    /// Write stale batches too. Otherwise only --format json does, which can mark them
    // On, the output is complete. Off by default, as a reader could not tell a stale command from a fresh
    // one. Turn it on for a record that nothing acts on. The gain was not measured. See journal/ages.md.
    #[arg(long)]
    stale: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// Each batch as whole lines of text. It stops at a batch that is not that. With --count 1, the bytes alone
    Text,
    /// The bytes alone, with nothing between batches
    Raw,
    /// Each batch, then a line feed
    Lines,
    /// Each batch after its length, in four big-endian bytes
    Framed,
    /// One object a line for every event, with bytes in base64
    Json,
}

pub struct Output<'a> {
    args: &'a OutputArgs,
    pub stdout: Spout,
    pub files: Option<Files>,
    syncs: Syncs,
}

impl<'a> Output<'a> {
    pub fn new(args: &'a OutputArgs) -> Result<Self> {
        let has_room = args.out.is_some() || args.format == Format::Json;
        ensure!(has_room || !args.headers, "--headers needs --out or --format json");
        let files = args.out.as_deref().map(Files::new).transpose()?;
        Ok(Self { args, stdout: Spout::new()?, files, syncs: Syncs::default() })
    }

    /// A batch's age held at `as_of`. If it is the `only` one, it cannot be confused with another.
    /// It returns how much output there is by the event's end: bytes, or with `--out` batches.
    pub fn write(&mut self, event: &mut Event, as_of: Duration, only: bool) -> Result<u64> {
        if let (Kind::Batch(batch), Some(max_age)) = (&mut event.kind, self.args.max_age) {
            batch.stale = !batch.is_fresh(max_age);
        }
        let stream = &event.stream;
        match &event.kind {
            _ if self.args.format == Format::Json => writeln!(self.stdout, "{}", to_json(event, as_of))?,
            Kind::Batch(batch) if batch.stale && !self.args.stale => {
                tell(stream, format_args!("batch {} is stale, and was left out", batch.seq))?;
            }
            Kind::Batch(batch) => match &mut self.files {
                Some(files) => files.add(stream, batch),
                None if self.args.format == Format::Text && !only => {
                    let ending = text_ending(&batch.payload).with_context(|| {
                        format!(
                            "batch {} of stream {stream} is not whole lines of text; give --format raw to join \
                             batches, or framed or json to keep them apart",
                            batch.seq
                        )
                    })?;
                    self.stdout.write_all(&batch.payload)?;
                    self.stdout.write_all(ending.as_bytes())?;
                }
                None => self.write_bytes(&batch.payload)?,
            },
            Kind::Begin(position) => tell(stream, format_args!("begins at {position}"))?,
            Kind::State(state) => tell(stream, format!("{state:?}").to_lowercase())?,
            Kind::Gap { seqs, cause, .. } => {
                let lost = |why| format!("numbers {} to {} will never come: {why}", seqs.start, seqs.end - 1);
                let words = match cause {
                    GapCause::Expired => lost("they expired"),
                    GapCause::LogRestarted => lost("an operator restarted the log"),
                    GapCause::Diverged => {
                        lost("an operator restarted the log, which also lacks earlier ones")
                    }
                    GapCause::Unvouched => {
                        format!("the position has no history, so nothing before {} is vouched for", seqs.end)
                    }
                };
                tell(stream, format_args!("{words}"))?;
            }
        }
        Ok(self.files.as_ref().map_or_else(|| self.stdout.end_event(), |files| files.given))
    }

    /// How much of that has been written and taken.
    pub fn taken(&self) -> io::Result<u64> {
        self.files.as_ref().map_or_else(|| self.stdout.taken(), |files| Ok(files.written()))
    }

    /// How much of it a reader has had or can still have, once it has halted.
    pub fn delivered(&self) -> io::Result<u64> {
        self.files.as_ref().map_or_else(|| self.stdout.delivered(), |files| Ok(files.written()))
    }

    fn write_bytes(&mut self, payload: &[u8]) -> io::Result<()> {
        if self.args.format == Format::Framed {
            self.stdout.write_all(&(payload.len() as u32).to_be_bytes())?;
        }
        self.stdout.write_all(payload)?;
        self.stdout.write_all(if self.args.format == Format::Lines { b"\n" } else { b"" })
    }

    /// The work that makes what was flushed outlast a power cut, unless it went to a pipe.
    pub fn sync(&self) -> Work {
        self.syncs.next(self.files.as_ref().map_or_else(|| self.stdout.sync(), Files::sync))
    }
}

/// Writes a notice to standard error. Nobody need be reading that.
fn tell(stream: &str, notice: impl Display) -> Result<()> {
    match writeln!(anstream::stderr(), "{stream}: {notice}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => written.context("cannot write to standard error"),
    }
}

/// What makes whole lines of a batch, unless it is binary, or looks cut out of a longer text.
fn text_ending(payload: &[u8]) -> Option<&'static str> {
    let text = str::from_utf8(payload).ok()?;
    if text.ends_with('\n') { Some("") } else { (!text.contains('\n')).then_some("\n") }
}

fn to_json(Event { stream, kind }: &Event, as_of: Duration) -> Value {
    let base64 = |bytes: &[u8]| (!bytes.is_empty()).then(|| BASE64_STANDARD.encode(bytes));
    match kind {
        Kind::Begin(position) => {
            json!({"event": "begin", "stream": stream, "position": position.to_string()})
        }
        Kind::Batch(batch) => json!({
            "event": "batch",
            "stream": stream,
            "seq": batch.seq,
            "publisher": batch.publisher,
            "request": batch.request,
            "age_us": batch.age.map(|age| age.as_micros() as u64),
            "as_of_us": as_of.as_micros() as u64,
            "stale": batch.stale,
            "payload": base64(&batch.payload),
            "header": base64(&batch.header),
        }),
        Kind::Gap { seqs, cause, notice } => json!({
            "event": "gap",
            "stream": stream,
            "first": seqs.start,
            "next": seqs.end,
            "cause": match cause {
                GapCause::Expired => "expired",
                GapCause::LogRestarted => "log_restarted",
                GapCause::Diverged => "diverged",
                GapCause::Unvouched => "unvouched",
            },
            "notice": base64(notice),
        }),
        Kind::State(state) => {
            json!({"event": "state", "stream": stream, "state": format!("{state:?}").to_lowercase()})
        }
    }
}
