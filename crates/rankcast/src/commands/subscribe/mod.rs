//! `rankcast subscribe`

mod additions;
mod append;
mod beginnings;
mod exec;
mod folder;
mod format;
mod origin;
mod position_file;
mod pump;
mod repeats;
mod run_lock;
mod sink;
mod stdout;

use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use rankcast_client::{Client, Endpoint, Subscriber};

use self::{
    additions::Additions,
    exec::Exec,
    folder::Folder,
    format::Format,
    origin::{End, Origin},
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
    /// Where to start if no position is saved: oldest, now, or DEPLOYMENT/STREAM/NUMBER with a line for each stream. With
    /// --consumer or --position the default is oldest, and now needs --count 0
    #[arg(long, value_name = "START", required_unless_present_any = ["position", "consumer"])]
    from: Option<Origin>,
    /// Resume after the last batch that was acknowledged under this name, which the receivers keep. Needs --exec or
    /// --out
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
    /// Stop after this many batches. With 0, only save where each stream begins
    #[arg(long, value_name = "N")]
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
    fn keeps_positions(&self) -> bool {
        self.consumer.is_some() || self.position.is_some()
    }

    /// Where a stream starts that has no position.
    fn origin(&self) -> Origin {
        let from = self.from.clone().unwrap_or_default();
        Origin { others: from.others.or(self.keeps_positions().then_some(End::Oldest)), ..from }
    }
}

pub fn run(args: Args) -> Result<()> {
    let has_headers = args.out.is_some() || args.format == Format::Json;
    ensure!(has_headers || !args.headers, "--headers needs --out or --format json");
    ensure!(
        !args.keeps_positions() || args.origin().others != Some(End::Now) || args.count == Some(0),
        "--from now is refused with --consumer or --position, as a start that finds its position lost would skip batches. \
         Leave --from out. To begin at the newest batch, first run this command once with --from now --count 0"
    );
    let receivers = args.tls.endpoints(&args.receiver, &args.fallback)?;
    let file = args.position.as_deref().map(PositionFile::open).transpose()?;
    let mut repeats = file.as_ref().and_then(Repeats::open);
    let sink = (args.count != Some(0)).then(|| open_sink(&args, file.as_ref())).transpose()?;
    // Standard error may go to the output, where an earlier line would have ended half a batch before its repair.
    if file.as_ref().is_some_and(|file| file.may_repeat) {
        repeats.iter_mut().for_each(Repeats::warn);
    }
    if let Some(file) = file.as_ref().filter(|file| file.positions.is_empty() && args.from.is_none()) {
        tracing::warn!(
            "{} holds no position, so every stream starts at its oldest batch",
            file.path.display()
        );
    }
    let stop = stop::signal(|| "stopped while the output was busy: the next start may repeat some".into())?;
    let shared = Arc::new(Shared { stopped: rankcast_service::stop_flag()?, ..Shared::default() });
    block_on(async {
        let (mut stop, origin, mut additions) = (std::pin::pin!(stop), args.origin(), None);
        let [streams, others] = match &args.from {
            _ if !args.streams.is_empty() => [args.streams.clone(), Vec::new()],
            Some(Origin { positions, others: None }) => {
                [positions.values().map(|it| it.stream.clone()).collect(), Vec::new()]
            }
            _ => {
                let taken = tokio::select! {
                    taken = streams_taken(&receivers, file.as_ref(), &args) => taken?,
                    () = &mut stop => return Ok(()),
                };
                additions = Some(Additions::watch(&receivers[0], taken.iter().flatten()));
                taken
            }
        };
        let [starts, others] = [streams, others].map(|streams| -> Result<Vec<_>> {
            streams.into_iter().map(|stream| origin.start(stream, file.as_ref())).collect()
        });
        let Some(sink) = sink else {
            return tokio::select! {
                saved = beginnings::save(receivers, starts?, args.consumer.as_deref(), file) => saved,
                () = stop => bail!("stopped before every stream's beginning was saved"),
            };
        };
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

/// Asks the first receiver that answers. A fallback may take fewer, so the streams that were read before come second.
/// It may take more too, which a position file alone does not ask for.
async fn streams_taken(
    receivers: &[Endpoint],
    file: Option<&PositionFile>,
    args: &Args,
) -> Result<[Vec<String>; 2]> {
    let mut failures = Vec::new();
    for receiver in receivers {
        let ask = async {
            let mut client = Client::connect(receiver).await?;
            let mut read = match &args.consumer {
                _ if failures.is_empty() => Vec::new(),
                Some(name) => client.consumer(name).await?.unwrap_or_default().acknowledged,
                None => file.iter().flat_map(|file| file.positions.values().cloned()).collect(),
            };
            read.extend(args.origin().positions.into_values());
            let read = BTreeMap::from_iter(read.into_iter().map(|it| (key(&it.stream), it.stream)));
            anyhow::Ok((client.describe().await?, Vec::from_iter(read.into_values())))
        };
        let Ok((mut node, mut read)) = ask.await.map_err(|error| failures.push(error.to_string())) else {
            continue;
        };
        ensure!(node.role == "receiver", "{} is a {}; subscribe at a receiver", node.node, node.role);
        let is_among = |all: &[String], stream: &String| all.iter().any(|it| key(it) == key(stream));
        let has_file_alone = args.from.is_none() && file.is_some();
        if has_file_alone && node.streams.iter().any(|stream| is_among(&read, stream)) {
            node.streams.retain(|stream| is_among(&read, stream));
        }
        read.retain(|stream| !is_among(&node.streams, stream));
        return Ok([node.streams, read]);
    }
    bail!("{}", failures.join("\n"))
}
