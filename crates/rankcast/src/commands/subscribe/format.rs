//! How records look on standard output.

use std::io::Write;

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use rankcast_client::{Event, GapCause, Kind};
use serde_json::{Value, json};

use super::sink::Record;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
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

impl Format {
    pub fn encode(self, record: &Record, out: &mut Vec<u8>) -> Result<()> {
        let (Event { stream, kind: Kind::Batch(batch) }, false) = (&record.event, self == Self::Json) else {
            return Ok(writeln!(out, "{}", to_json(record))?);
        };
        let ending = match self {
            Self::Text => text_ending(&batch.payload).with_context(|| {
                format!(
                    "batch {} of stream {stream} is not whole lines of text; give --format raw to join \
                     batches, or framed or json to keep them apart",
                    batch.seq
                )
            })?,
            Self::Lines => "\n",
            _ => "",
        };
        out.extend((batch.payload.len() as u32).to_be_bytes().iter().filter(|_| self == Self::Framed));
        out.extend_from_slice(&batch.payload);
        out.extend_from_slice(ending.as_bytes());
        Ok(())
    }
}

/// What makes whole lines of a batch, unless it is binary, or looks cut out of a longer text.
fn text_ending(payload: &[u8]) -> Option<&'static str> {
    let text = str::from_utf8(payload).ok()?;
    if text.ends_with('\n') { Some("") } else { (!text.contains('\n')).then_some("\n") }
}

/// What standard error says of an event that is not written.
pub fn notice(kind: &Kind) -> String {
    match kind {
        Kind::Batch(batch) => format!("batch {} is stale, and was left out", batch.seq),
        Kind::Passed(seqs) => format!("numbers {} to {} are for other receivers", seqs.start, seqs.end - 1),
        Kind::Begin(position) => format!("begins at {position}"),
        Kind::NewConsumer => {
            "the consumer is new here. If it has run before, its position was lost, and this start \
                              may repeat or leave out batches"
                .into()
        }
        Kind::State(state) => format!("{state:?}").to_lowercase(),
        Kind::Gap { seqs, cause, .. } => {
            let why = match cause {
                GapCause::Expired => "they expired",
                GapCause::LogRestarted => "an operator restarted the log",
                GapCause::Diverged => "an operator restarted the log, which also lacks earlier ones",
                GapCause::Ambiguous => "topologies disagree about whether they are for this receiver",
                GapCause::Unvouched => {
                    return format!(
                        "the position has no history hash, so nothing before {} is vouched for",
                        seqs.end
                    );
                }
            };
            format!("numbers {} to {} will never come: {why}", seqs.start, seqs.end - 1)
        }
    }
}

fn to_json(Record { event: Event { stream, kind }, as_of, after, .. }: &Record) -> Value {
    let base64 = |bytes: &[u8]| (!bytes.is_empty()).then(|| BASE64_STANDARD.encode(bytes));
    let mut object = match kind {
        Kind::Begin(position) => json!({"event": "begin", "position": position.to_string()}),
        Kind::Passed(seqs) => json!({"event": "passed", "first": seqs.start, "next": seqs.end}),
        Kind::NewConsumer => json!({"event": "new_consumer"}),
        Kind::Batch(batch) => json!({
            "event": "batch",
            "seq": batch.seq,
            "publisher": batch.publisher,
            "request": batch.request,
            "age_us": batch.age.map(|age| age.as_micros() as u64),
            "as_of_us": as_of.as_micros() as u64,
            "stale": batch.stale,
            "payload": base64(&batch.payload),
            "header": base64(&batch.header),
        }),
        Kind::Gap { seqs, cause, notice } => {
            let cause = match cause {
                GapCause::Expired => "expired",
                GapCause::LogRestarted => "log_restarted",
                GapCause::Diverged => "diverged",
                GapCause::Ambiguous => "ambiguous",
                GapCause::Unvouched => "unvouched",
            };
            json!({"event": "gap", "first": seqs.start, "next": seqs.end, "cause": cause, "notice": base64(notice)})
        }
        Kind::State(state) => json!({"event": "state", "state": format!("{state:?}").to_lowercase()}),
    };
    object["stream"] = json!(stream);
    after.iter().for_each(|after| object["position"] = json!(after.to_string()));
    object
}
