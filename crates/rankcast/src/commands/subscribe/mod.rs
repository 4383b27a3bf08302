//! `rankcast subscribe`

mod disk;
mod files;
mod output;
mod positions;
mod socket;
mod spout;
mod terminal;

use std::{path::PathBuf, str::FromStr, time::Duration};

use anyhow::{Result, bail, ensure};
use rankcast_client::{Client, Endpoint, Kind, Position, Start, Subscriber};
use tokio::time::MissedTickBehavior;

use self::{
    disk::Disk,
    files::Files,
    output::{Output, OutputArgs},
    positions::PositionFile,
    terminal::KeepOutput,
};
use crate::{block_on, connect::TlsArgs, stop};

/// A crash repeats at most this much of the output.
const SAVE_INTERVAL: Duration = Duration::from_millis(200);
/// The last batches of a `--count` go into a pipe unpaced, as its reader may be waiting for the end.
const LAST_BATCHES: u64 = 64;

#[derive(clap::Args)]
pub struct Args {
    /// The receiver's folder, or tls://HOST:PORT
    receiver: String,
    /// Another receiver, to go on at when this one cannot be reached
    // On, reading goes on when a receiver is lost. Off by default, as only you know where another is. Turn it
    // on wherever there is one. The gain was not measured. See journal/bugs/05-second-receiver-unused.md.
    #[arg(long, value_name = "NODE")]
    fallback: Vec<String>,
    /// A stream to read [default: all that the receiver takes]
    #[arg(long = "stream", value_name = "STREAM")]
    streams: Vec<String>,
    /// Where to start if no position is saved: oldest, now or DEPLOYMENT/STREAM/NUMBER
    #[arg(long, value_name = "START", required_unless_present = "position")]
    from: Option<Origin>,
    /// Resume from the positions in this file, and keep them there
    // On, a run goes on where the last one stopped. Off by default, as it needs a file of its own, so without
    // it `--from` must be given. Turn it on wherever a restart must not repeat or skip a batch. The gain was
    // not measured. See journal/bugs/03-subscribe-repeats-and-drops.md.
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
    #[command(flatten)]
    output: OutputArgs,
    #[command(flatten)]
    tls: TlsArgs,
}

#[derive(Clone)]
enum Origin {
    Oldest,
    Now,
    At(Position),
}

impl FromStr for Origin {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.to_lowercase().as_str() {
            "oldest" => Ok(Self::Oldest),
            "now" => Ok(Self::Now),
            _ => text.parse().map(Self::At).map_err(|_| "write oldest, now or DEPLOYMENT/STREAM/NUMBER"),
        }
    }
}

pub fn run(args: Args) -> Result<()> {
    let receivers = args.tls.endpoints(&args.receiver, &args.fallback)?;
    let saved = args.position.as_deref().map(PositionFile::open).transpose()?;
    let stop =
        stop::signal(|| "stopped while a write was stuck, so the next start may repeat some batches".into())?;
    block_on(async {
        let mut stop = std::pin::pin!(stop);
        let (streams, others) = match &args.from {
            _ if !args.streams.is_empty() => (args.streams.clone(), Vec::new()),
            Some(Origin::At(position)) => (vec![position.stream.clone()], Vec::new()),
            _ => tokio::select! {
                streams = streams_taken(&receivers, saved.as_ref(), args.from.is_some()) => streams?,
                () = &mut stop => return Ok(()),
            },
        };
        let [starts, others] = [streams, others].map(|streams| -> Result<Vec<_>> {
            streams.into_iter().map(|stream| start(stream, saved.as_ref(), args.from.as_ref())).collect()
        });
        let subscriber = Subscriber::new(receivers, starts?)
            .also(others?)
            .headers(args.output.headers)
            .timely(args.timely);
        follow(subscriber, Output::new(&args.output)?, saved, args.count.unwrap_or(u64::MAX), stop).await
    })
}

/// Writes events until `stop`, a failure, or `count` batches are out. However it ends, it saves the position after the
/// last event that was written whole.
async fn follow(
    mut subscriber: Subscriber,
    mut output: Output<'_>,
    mut saved: Option<PositionFile>,
    count: u64,
    stop: impl Future<Output = ()>,
) -> Result<()> {
    let _terminal = (saved.is_some() && output.files.is_none()).then(KeepOutput::new);
    let mut disk = Disk::default();
    let writing = async {
        let end = pump(&mut subscriber, &mut output, saved.as_mut(), &mut disk, count).await;
        // What was accepted before a bad batch or a refusal is still written.
        if end.is_ok() {
            output.stdout.finish();
            output.stdout.drain().await?;
            disk.finish().await?;
            disk.start(output.files.as_mut().map(Files::write));
            disk.finish().await?;
        }
        end?
    };
    let end = tokio::select! {
        biased;
        () = stop => None,
        end = writing => Some(end),
    };
    output.files.iter().for_each(Files::halt);
    let halted = output.stdout.halt().await;
    let finished = disk.finish().await;
    if let Some(file) = &mut saved {
        if end.is_none() {
            output.stdout.await_reader().await?;
        }
        // An error may have been that of a save.
        if finished.is_err() || matches!(end, Some(Err(_))) {
            file.doubt();
        }
        file.save(output.delivered()?, output.sync()).map_or(Ok(()), |save| save())?;
    }
    end.unwrap_or(Ok(halted?)).and(finished)
}

/// Gives events to the output. The outer error is that of a write or a save, after which nothing more may be written.
async fn pump(
    subscriber: &mut Subscriber,
    output: &mut Output<'_>,
    mut saved: Option<&mut PositionFile>,
    disk: &mut Disk,
    mut left: u64,
) -> Result<Result<()>> {
    let mut saves = tokio::time::interval(SAVE_INTERVAL);
    saves.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut save_due, only, is_saved) = (false, left == 1, saved.is_some());
    while left > 0 {
        if left <= LAST_BATCHES {
            output.stdout.finish();
        }
        if let Some(file) = saved.as_mut().filter(|_| !disk.is_busy() && std::mem::take(&mut save_due)) {
            disk.start(file.save(output.taken()?, output.sync()));
        }
        let busy =
            output.stdout.is_full() || output.files.as_ref().is_some_and(Files::is_full) || disk.is_busy();
        let files_wait = output.files.as_ref().is_some_and(Files::is_waiting) && !disk.is_busy();
        tokio::select! {
            biased;
            finished = disk.finish(), if disk.is_busy() => finished?,
            _ = saves.tick(), if is_saved && !disk.is_busy() => save_due = true,
            event = async { if busy { subscriber.next_notice().await } else { subscriber.next().await } } => {
                let written = event.map_err(Into::into).and_then(|mut event| {
                    Ok((output.write(&mut event, subscriber.as_of(), only)?, event))
                });
                let Ok((bytes, event)) = written else { return Ok(written.map(drop)) };
                left -= u64::from(matches!(event.kind, Kind::Batch(_)));
                let Some(file) = &mut saved else { continue };
                let after = subscriber.positions().find(|position| position.stream == event.stream);
                match (event.kind, after) {
                    // A crash before the first save would let `--from now` skip all until the restart.
                    (Kind::Begin(_), Some(position)) => {
                        file.set(position.clone());
                        save_due = true;
                    }
                    (Kind::Batch(_) | Kind::Gap { .. }, Some(position)) => file.set_after(bytes, position.clone()),
                    _ => {}
                }
            }
            drained = output.stdout.drain(), if !output.stdout.is_written() => drained?,
            () = async {}, if files_wait => disk.start(output.files.as_mut().map(Files::write)),
        }
    }
    Ok(Ok(()))
}

/// Asks the first receiver that answers. A fallback may take fewer, so the streams that were read before come beside its.
/// It may take more too, which are read only if it `can_begin` them.
async fn streams_taken(
    receivers: &[Endpoint],
    saved: Option<&PositionFile>,
    can_begin: bool,
) -> Result<(Vec<String>, Vec<String>)> {
    let mut failures = Vec::new();
    for receiver in receivers {
        match async { Client::connect(receiver).await?.describe().await }.await {
            Ok(node) => {
                ensure!(node.role == "receiver", "{} is a {}; subscribe at a receiver", node.node, node.role);
                let saved = saved.filter(|_| !failures.is_empty());
                let others = saved.map(|file| file.streams_other_than(&node.streams)).unwrap_or_default();
                let mut streams = node.streams;
                if let Some(file) =
                    saved.filter(|file| !can_begin && streams.iter().any(|it| file.get(it).is_some()))
                {
                    streams.retain(|stream| file.get(stream).is_some());
                }
                return Ok((streams, others));
            }
            Err(error) => failures.push(error.to_string()),
        }
    }
    bail!("{}", failures.join("\n"))
}

fn start(stream: String, saved: Option<&PositionFile>, from: Option<&Origin>) -> Result<Start> {
    Ok(match (saved.and_then(|file| file.get(&stream)), from) {
        (Some(position), _) => Start::At(Position { stream, ..position.clone() }),
        (None, Some(Origin::At(position))) if position.stream.to_lowercase() == stream.to_lowercase() => {
            Start::At(Position { stream, ..position.clone() })
        }
        (None, Some(Origin::Oldest)) => Start::Oldest(stream),
        (None, Some(Origin::Now)) => Start::Now(stream),
        (None, _) => bail!("stream {stream} has no position yet: add --from oldest or --from now"),
    })
}
