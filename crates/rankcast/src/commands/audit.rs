//! `rankcast audit`

use std::{
    borrow::Cow,
    io::{self, BufWriter, Write},
};

use anstream::eprintln;
use anyhow::{Result, ensure};
use jiff::{Timestamp, civil::DateTime, tz::Offset};
use rankcast_client::proto::BatchRecord;

use super::trace::{describe, time, to_json};
use crate::{block_on, blocking::Blocking, connect::NodeArgs};

const COLUMNS: [&str; 12] = [
    "stream",
    "seq",
    "publisher",
    "request",
    "bytes",
    "hash",
    "source",
    "committed",
    "receiver",
    "addressed",
    "received",
    "maybe_earlier",
];

#[derive(clap::Args)]
pub struct Args {
    /// From this time on: 2027-01-08, 2027-01-08T14:30:00+01:00, Unix seconds, now, or how long ago, as in 2h. With
    /// no offset it is UTC [default: the start of the history]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: Option<u64>,
    /// Up to, but not including, this time [default: the end]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    to: Option<u64>,
    /// Only this stream's batches
    #[arg(long, value_name = "NAME")]
    stream: Option<String>,
    /// How to write them
    #[arg(long, value_enum, default_value_t = Format::Csv, ignore_case = true)]
    format: Format,
    /// The same as --format json
    #[arg(long, conflicts_with = "format")]
    json: bool,
    #[command(flatten)]
    monitor: NodeArgs,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// A row for each batch and receiver
    Csv,
    /// One object a line for each batch
    Json,
}

/// In Unix microseconds.
fn parse_time(text: &str) -> Result<u64, &'static str> {
    let text = text.trim();
    if text.contains('[') && text.parse::<Timestamp>().is_err() {
        return Err("a zone's name is not read: write its offset, as in 2027-01-08T14:30:00+01:00");
    }
    let ago = || {
        Timestamp::now()
            .checked_sub(humantime::parse_duration(text.trim_end_matches("ago").trim()).ok()?)
            .ok()
    };
    let time = (text.eq_ignore_ascii_case("now").then(Timestamp::now))
        .or_else(|| text.parse().ok())
        .or_else(|| Offset::UTC.to_timestamp(text.parse::<DateTime>().ok()?).ok())
        .or_else(|| Timestamp::from_second(text.parse().ok()?).ok())
        .or_else(ago);
    time.map(|time| time.as_microsecond().max(0) as u64)
        .ok_or("write a time such as 2027-01-08T14:30:00Z, or 2h for two hours ago")
}

pub fn run(args: Args) -> Result<()> {
    let span = args.from.unwrap_or(0)..args.to.unwrap_or(u64::MAX);
    ensure!(!span.is_empty(), "--to must be later than --from");
    let reach = block_on(async {
        let mut audit = args.monitor.connect().await?.audit(args.stream, span).await?;
        let mut out = BufWriter::new(Blocking(io::stdout()));
        // A refusal comes in place of the first record, and must leave no heading.
        let mut next = audit.next().await?;
        if args.json || args.format == Format::Json {
            while let Some(record) = next {
                writeln!(out, "{}", to_json(&record))?;
                next = audit.next().await?;
            }
            out.flush()?;
        } else {
            let mut table = csv::Writer::from_writer(out);
            table.write_record(COLUMNS)?;
            while let Some(record) = next {
                write_rows(&record, &mut table).map_err(with_its_kind)?;
                next = audit.next().await?;
            }
            table.flush()?;
        }
        Ok(audit.reach().clone())
    })?;
    eprintln!("{}", describe(&reach));
    for it in &reach.lacking {
        eprintln!(
            "It has no record of {}/{} to {}, which may be from this time.",
            it.stream,
            it.first,
            it.next - 1
        );
    }
    for it in &reach.open_ends {
        eprintln!(
            "It has no record of {}/{} or the numbers after it, and cannot tell whether they were used: it does not hear that log, or the log was restarted or deleted there.",
            it.stream, it.first
        );
    }
    ensure!(!reach.damaged, "the export may be incomplete");
    Ok(())
}

/// The library's own conversion hides that the reader has gone.
fn with_its_kind(error: csv::Error) -> io::Error {
    match error.kind() {
        csv::ErrorKind::Io(cause) => io::Error::new(cause.kind(), error),
        _ => error.into(),
    }
}

fn write_rows(record: &BatchRecord, table: &mut csv::Writer<impl Write>) -> csv::Result<()> {
    let BatchRecord { stream, seq, publisher, request, bytes, hash, source, committed_us, receivers } =
        record;
    let [seq, request, bytes] = [*seq, *request, (*bytes).into()].map(|number| number.to_string());
    let batch: [&str; 8] = [
        &as_text(stream),
        &seq,
        &as_text(publisher),
        &request,
        &bytes,
        &format!("{hash:x}"),
        &as_text(source),
        &time(*committed_us),
    ];
    if receivers.is_empty() {
        table.write_record(batch.iter().chain(&[""; 4]))?;
    }
    receivers.iter().try_for_each(|it| {
        let received = it.received_us.map(time).unwrap_or_default();
        table.write_record(batch.iter().chain(&[
            &*as_text(&it.name),
            match (it.addressed, it.maybe_left) {
                (true, true) => "maybe",
                (true, false) => "yes",
                (false, _) => "no",
            },
            &received,
            if it.maybe_earlier { "yes" } else { "no" },
        ]))
    })
}

/// Puts `'` before a name that a spreadsheet would take for a formula, a number, a date or a truth value. So it does after
/// each character at which one may start a cell, whatever the quotes say.
fn as_text(name: &str) -> Cow<'_, str> {
    const WORDS: &str =
        "true false january february march april may june july august september october november december";
    let letters = name.split(|it: char| !it.is_alphabetic()).next().unwrap_or_default().to_lowercase();
    let is_value =
        letters.is_empty() || letters.len() >= 3 && WORDS.split(' ').any(|word| word.starts_with(&letters));
    // A terminal would act on these.
    let is_unprintable = |it: char| it.is_control() && !it.is_ascii_whitespace();
    let splits = |it: char| it == ';' || it.is_control();
    if !is_value && !name.contains(splits) {
        return name.into();
    }
    name.split_inclusive(splits)
        .flat_map(|part| ["'", part])
        .collect::<String>()
        .replace(is_unprintable, "\u{fffd}")
        .into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_in_each_form() {
        for text in [
            "2027-01-08",
            "2027-01-08 00:00",
            "2027-01-08T01:00:00+01:00",
            "2027-01-08t00:00:00.000z",
            "1799366400",
        ] {
            assert_eq!(parse_time(text), Ok(1_799_366_400_000_000), "{text}");
        }
        assert!(parse_time("2h ago").unwrap() + 7_200_000_000 <= parse_time("now").unwrap());
        assert!(
            ["", "yesterday", "2027-02-30", "99999999999999", "2027-01-08T01:00[Europe/Berlin]"]
                .map(parse_time)
                .iter()
                .all(Result::is_err)
        );
    }

    #[test]
    fn a_name_stays_text_in_a_spreadsheet() {
        for name in ["=1+1", "+A1", "-2", "@SUM(A1)", " =1", "007", "1e5", "mar-1", "TRUE"] {
            assert_eq!(as_text(name), format!("'{name}"));
        }
        assert!(!as_text("a\x1b[2J").contains('\x1b'));
        assert_eq!(
            ["a;=1", "uw-17", "Öst", "marburg-2"].map(as_text),
            ["'a;'=1", "uw-17", "Öst", "marburg-2"]
        );
    }
}
