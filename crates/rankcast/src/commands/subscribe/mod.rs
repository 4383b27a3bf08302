//! `rankcast subscribe`

mod additions;
mod append;
mod exec;
mod folder;
mod format;
mod position_file;
mod pump;
mod repeats;
mod run_lock;
mod sink;
mod stdout;

use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use rankcast_client::{Client, Endpoint, Position, Start, Subscriber, proto::Description};

use self::{
    additions::Additions,
    exec::Exec,
    folder::Folder,
    format::Format,
    position_file::{PositionFile, key},
    pump::Pump,
    repeats::Repeats,
    sink::{Shared, Sink},
    stdout::Stdout,
};
use crate::{block_on, connect::TlsArgs, stop};

#[derive(clap::Args)]
pub struct Args {
    /// The receiver's folder, or tls://HOST:PORT
    receiver: String,
    /// Another receiver, to go on at when this one cannot be reached
    // On, reading goes on when a receiver is lost. Off by default, as only you know where another is. Turn it
    // on wherever there is one. See journal/bugs/05-second-receiver-unused.md.
    #[arg(long, value_name = "NODE")]
    fallback: Vec<String>,
    /// A stream to read [default: all that the receiver takes]
    #[arg(long = "stream", value_name = "STREAM")]
    streams: Vec<String>,
    /// Where to start if no position is saved: oldest, now, or DEPLOYMENT/STREAM/NUMBER with a line for each stream
    #[arg(long, value_name = "START", value_parser = origin, required_unless_present_any = ["position", "consumer"])]
    from: Option<Origin>,
    /// Resume after the last batch that was acknowledged under this name, which the receivers keep. Needs --exec or
    /// --out. A new name starts at --from, or else at the oldest batch
    // Off by default, as only you can name it. Turn it on wherever batches are acted on. See journal/consumers.md.
    #[arg(long, value_name = "NAME", conflicts_with = "position")]
    consumer: Option<String>,
    /// Resume from the positions in this file, and keep them there. Needs --exec, --out or a file as standard output
    // On, a run goes on where the last one stopped. Off by default, as it needs a file of its own, so without
    // it `--from` must be given. Turn it on wherever a restart must not repeat or skip a batch. See
    // journal/bugs/03-subscribe-repeats-and-drops.md.
    #[arg(long, value_name = "FILE")]
    position: Option<PathBuf>,
    /// Skip batches that have outlived retention_s, though the log still keeps them
    // On, it is current sooner after a long outage. Off by default, as it gives up batches. Turn it on where only recent
    // commands matter. See journal/complete-or-timely.md.
    #[arg(long)]
    timely: bool,
    /// Stop after this many batches
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
    /// How to write batches to standard output
    #[arg(long, value_enum, default_value_t = Format::Text, ignore_case = true, conflicts_with_all = ["out", "exec"])]
    format: Format,
    /// Write each batch to FOLDER/STREAM-NUMBER.batch instead
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
    /// Run this shell command for each batch instead, with the batch as its input. Exit status 0 acknowledges the
    /// batch, and any other ends the run
    #[arg(long, value_name = "CMD", conflicts_with = "out")]
    exec: Option<String>,
    /// Send what the command prints, up to 4,096 bytes, to the batch's publisher
    // Off by default, as the output would leave the substation. Turn it on for `publish --replies`. See journal/replies.md.
    #[arg(long, requires_all = ["exec", "consumer"])]
    reply: bool,
    /// Keep each batch's signed header, for `rankcast verify`. Needs --out or --format json
    // On, a third party can check each batch later. Off by default, as the receiver has checked it, and a
    // header adds bytes to each. Turn it on for an archive.
    #[arg(long)]
    headers: bool,
    /// Take a batch for stale past this age, whatever its publisher set, as in 10s
    // On, old batches are left out even if their publisher set no limit. Off by default, as no one limit
    // suits every use. Turn it on where acting late does harm. See journal/ages.md.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    max_age: Option<Duration>,
    /// Write stale batches too. Otherwise only --format json does, which can mark them
    // On, the output is complete. Off by default, as a reader could not tell a stale command from a fresh
    // one. Turn it on for a record that nothing acts on. See journal/ages.md.
    #[arg(long)]
    stale: bool,
    #[command(flatten)]
    tls: TlsArgs,
}

impl Args {
    /// Where a stream starts that has no position.
    fn origin(&self) -> Option<&Origin> {
        self.from.as_ref().or(self.consumer.as_ref().map(|_| &Origin::Oldest))
    }
}

#[derive(Clone)]
enum Origin {
    Oldest,
    Now,
    /// By [`key`].
    At(BTreeMap<String, Position>),
}

fn origin(text: &str) -> Result<Origin, &'static str> {
    match text.to_lowercase().as_str() {
        "oldest" => Ok(Origin::Oldest),
        "now" => Ok(Origin::Now),
        _ => position_file::parse(text, "--from")
            .ok()
            .filter(|it| !it.is_empty())
            .map(Origin::At)
            .ok_or("write oldest, now or DEPLOYMENT/STREAM/NUMBER, with one line for each stream"),
    }
}

pub fn run(args: Args) -> Result<()> {
    let has_headers = args.out.is_some() || args.format == Format::Json;
    ensure!(has_headers || !args.headers, "--headers needs --out or --format json");
    let receivers = args.tls.endpoints(&args.receiver, &args.fallback)?;
    let file = args.position.as_deref().map(PositionFile::open).transpose()?;
    let mut repeats = file.as_ref().and_then(Repeats::open);
    let sink = open_sink(&args, file.as_ref())?;
    // Standard error may go to the output, where an earlier line would have ended half a batch before its repair.
    if file.as_ref().is_some_and(|file| file.may_repeat) {
        repeats.iter_mut().for_each(Repeats::warn);
    }
    let stop = stop::signal(|| "stopped while the output was busy: the next start may repeat some".into())?;
    let shared = Arc::new(Shared { stopped: rankcast_service::stop_flag()?, ..Shared::default() });
    block_on(async {
        let mut stop = std::pin::pin!(stop);
        let (from, mut additions) = (args.origin(), None);
        let (streams, others) = match from {
            _ if !args.streams.is_empty() => (args.streams.clone(), Vec::new()),
            Some(Origin::At(positions)) => {
                (positions.values().map(|it| it.stream.clone()).collect(), Vec::new())
            }
            _ => {
                let (node, others) = tokio::select! {
                    taken = streams_taken(&receivers, file.as_ref(), &args) => taken?,
                    () = &mut stop => return Ok(()),
                };
                additions = Some(Additions::watch(&receivers, &node, &others));
                (node.streams, others)
            }
        };
        let [starts, others] = [streams, others].map(|streams| -> Result<Vec<_>> {
            streams.into_iter().map(|stream| start(stream, file.as_ref(), from)).collect()
        });
        let subscriber = Subscriber::new(receivers, starts?).also(others?).headers(args.headers).passed(true);
        let subscriber = args.consumer.iter().fold(subscriber.timely(args.timely), Subscriber::named);
        Pump::new(&args, subscriber, sink, file, repeats, shared).run(additions, stop).await
    })
}

fn open_sink(args: &Args, file: Option<&PositionFile>) -> Result<Arc<dyn Sink>> {
    // A batch that is the only one cannot be confused with another.
    let format = if args.format == Format::Text && args.count == Some(1) { Format::Raw } else { args.format };
    Ok(match (&args.exec, &args.out, &args.consumer) {
        (Some(script), ..) if script.trim().is_empty() => bail!("--exec is empty: give it a command"),
        (Some(script), ..) => Arc::new(Exec { script: script.clone() }),
        (_, Some(folder), consumer) => Arc::new(Folder::new(folder, file.is_some() || consumer.is_some())?),
        (.., Some(_)) => bail!("--consumer needs --exec CMD or --out FOLDER, to acknowledge batches"),
        _ => Arc::new(Stdout::new(format, file.map(|file| file.lock.try_clone()).transpose()?)?),
    })
}

/// Asks the first receiver that answers. A fallback may take fewer, so the streams that were read before come beside its.
/// It may take more too, which are read only if there is a start for them.
async fn streams_taken(
    receivers: &[Endpoint],
    file: Option<&PositionFile>,
    args: &Args,
) -> Result<(Description, Vec<String>)> {
    let mut failures = Vec::new();
    for receiver in receivers {
        let ask = async {
            let mut client = Client::connect(receiver).await?;
            let read = match &args.consumer {
                _ if failures.is_empty() => Vec::new(),
                Some(name) => client.consumer(name).await?.unwrap_or_default().acknowledged,
                None => file.iter().flat_map(|file| file.positions.values().cloned()).collect(),
            };
            anyhow::Ok((client.describe().await?, Vec::from_iter(read.into_iter().map(|it| it.stream))))
        };
        let Ok((mut node, mut read)) = ask.await.map_err(|error| failures.push(error.to_string())) else {
            continue;
        };
        ensure!(node.role == "receiver", "{} is a {}; subscribe at a receiver", node.node, node.role);
        let is_among = |all: &[String], stream: &String| all.iter().any(|it| key(it) == key(stream));
        if args.origin().is_none() && node.streams.iter().any(|stream| is_among(&read, stream)) {
            node.streams.retain(|stream| is_among(&read, stream));
        }
        read.retain(|stream| !is_among(&node.streams, stream));
        return Ok((node, read));
    }
    bail!("{}", failures.join("\n"))
}

fn start(stream: String, saved: Option<&PositionFile>, from: Option<&Origin>) -> Result<Start> {
    let given = if let Some(Origin::At(positions)) = from { Some(positions) } else { None };
    let position =
        saved.map(|file| &file.positions).into_iter().chain(given).find_map(|it| it.get(&key(&stream)));
    Ok(match (position, from) {
        (Some(position), _) => Start::At(Position { stream, ..position.clone() }),
        (None, Some(Origin::Oldest)) => Start::Oldest(stream),
        (None, Some(Origin::Now)) => Start::Now(stream),
        _ => bail!("stream {stream} has no position yet: add --from oldest or --from now"),
    })
}
