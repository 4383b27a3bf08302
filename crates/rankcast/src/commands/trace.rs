//! `rankcast trace`

use std::io::{self, Write};

use anyhow::{Context, Result};
use rankcast_client::proto::{BatchRecord, HistoryReach};
use serde_json::{Value, json};

use crate::{block_on, blocking::Blocking, connect::NodeArgs};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    monitor: NodeArgs,
    /// The batch, as in north/4711
    #[arg(value_name = "STREAM/NUMBER", value_parser = parse_batch, help_heading = None)]
    batch: (String, u64),
    /// One object
    #[arg(long, help_heading = None)]
    json: bool,
}

fn parse_batch(text: &str) -> Result<(String, u64), &'static str> {
    let parsed = text.split_once('/').and_then(|(stream, seq)| Some((stream.into(), seq.parse().ok()?)));
    parsed.ok_or("write STREAM/NUMBER, as in north/4711")
}

pub fn run(Args { monitor, batch: (stream, seq), json }: Args) -> Result<()> {
    let (record, reach) = block_on(async { Ok(monitor.connect().await?.trace(&stream, seq).await?) })?;
    let record = record
        .with_context(|| format!("the monitor has no record of {stream}/{seq}. {}", describe(&reach)))?;
    let mut out = io::BufWriter::new(Blocking(io::stdout()));
    if json {
        let mut object = to_json(&record);
        object["history_since"] = reach.oldest_us.map(time).into();
        writeln!(out, "{object}")?;
        return Ok(out.flush()?);
    }
    let BatchRecord { stream, publisher, request, bytes, hash, source, committed_us, receivers, .. } =
        &record;
    let had = receivers.iter().filter(|it| it.received_us.is_some()).count();
    writeln!(out, "batch {seq} of stream {stream}, {bytes} bytes")?;
    writeln!(out, "  publisher  {publisher:?}, request {request}")?;
    writeln!(out, "  hash       {hash:x}")?;
    writeln!(out, "  committed  {} at {source}", time(*committed_us))?;
    writeln!(out, "received by {had} of {}, each by its own clock:", receivers.len())?;
    let width = receivers.iter().map(|it| it.name.chars().count()).max().unwrap_or(0);
    for receiver in receivers {
        let when = receiver.received_us.map_or("not received, as far as the monitor has heard".into(), time);
        writeln!(
            out,
            "  {:width$}  {when}{}{}{}",
            receiver.name,
            if receiver.maybe_earlier { ", and perhaps before it restarted" } else { "" },
            if receiver.maybe_left { ", and it may have left before the batch was sent" } else { "" },
            if receiver.addressed { "" } else { " (passes it)" }
        )?;
    }
    writeln!(out, "{}", describe(&reach))?;
    Ok(out.flush()?)
}

pub fn describe(reach: &HistoryReach) -> String {
    let extent =
        reach.oldest_us.map_or("is empty".into(), |oldest| format!("reaches back to {}", time(oldest)));
    format!("The history {extent}{}.", if reach.damaged { ", and some of it is damaged" } else { "" })
}

pub fn to_json(record: &BatchRecord) -> Value {
    let receivers = record.receivers.iter().map(|it| {
        json!({
            "receiver": it.name,
            "addressed": it.addressed,
            "maybe_left": it.maybe_left,
            "received": it.received_us.map(time),
            "maybe_earlier": it.maybe_earlier,
        })
    });
    json!({
        "stream": record.stream,
        "seq": record.seq,
        "publisher": record.publisher,
        "request": record.request,
        "bytes": record.bytes,
        "hash": format!("{:x}", record.hash),
        "source": record.source,
        "committed": time(record.committed_us),
        "receivers": Vec::from_iter(receivers),
    })
}

/// Unix microseconds in UTC. A clock that is beyond the year 9999 shows as its end.
pub fn time(micros: u64) -> String {
    let timestamp =
        i64::try_from(micros).ok().and_then(|micros| jiff::Timestamp::from_microsecond(micros).ok());
    format!("{:.3}", timestamp.unwrap_or(jiff::Timestamp::MAX))
}
