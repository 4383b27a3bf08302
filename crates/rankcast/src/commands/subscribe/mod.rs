//! `rankcast subscribe`

mod output;
mod positions;
mod spout;

use std::{path::PathBuf, str::FromStr, time::Duration};

use anyhow::{Result, bail, ensure};
use rankcast_client::{Client, Endpoint, Kind, Position, Start, Subscriber};
use tokio::time::MissedTickBehavior;

use self::{
    output::{Output, OutputArgs},
    positions::PositionFile,
};
use crate::{block_on, connect::TlsArgs};

/// A crash repeats at most this much of the output.
const SAVE_INTERVAL: Duration = Duration::from_millis(200);
/// The last batches of a `--count` go into a pipe unpaced, as its reader may be waiting for the end.
const LAST_BATCHES: u64 = 64;

#[derive(clap::Args)]
pub struct Args {
    /// The receiver's folder, or tls://HOST:PORT
    receiver: String,
    /// Another receiver, to go on at when this one cannot be reached
    #[arg(long, value_name = "NODE")]
    fallback: Vec<String>,
    /// A stream to read [default: all that the receiver takes]
    #[arg(long = "stream", value_name = "STREAM")]
    streams: Vec<String>,
    /// Where to start if no position is saved: oldest, now or DEPLOYMENT/STREAM/NUMBER
    #[arg(long, value_name = "START", required_unless_present = "position")]
    from: Option<Origin>,
    /// Resume from the positions in this file, and keep them there
    #[arg(long, value_name = "FILE")]
    position: Option<PathBuf>,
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
    block_on(async {
        let streams = match &args.from {
            _ if !args.streams.is_empty() => args.streams.clone(),
            Some(Origin::At(position)) => vec![position.stream.clone()],
            _ => streams_taken(&receivers).await?,
        };
        let starts = streams.into_iter().map(|stream| start(stream, saved.as_ref(), args.from.as_ref()));
        let starts = starts.collect::<Result<Vec<_>>>()?;
        let subscriber = Subscriber::new(receivers, starts).headers(args.output.headers);
        follow(subscriber, Output::new(&args.output)?, saved, args.count.unwrap_or(u64::MAX)).await
    })
}

/// Writes events until a signal, or until `left` batches are out.
async fn follow(
    mut subscriber: Subscriber,
    mut output: Output<'_>,
    mut saved: Option<PositionFile>,
    mut left: u64,
) -> Result<()> {
    let mut stop = std::pin::pin!(rankcast_service::stop_signal()?);
    let mut saves = tokio::time::interval(SAVE_INTERVAL);
    saves.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut save_due, only) = (false, left == 1);
    // A failed write returns at once: the position must not pass what was not written.
    let end = loop {
        if left <= LAST_BATCHES {
            output.stdout.finish();
        }
        if let Some(file) = saved.as_mut().filter(|_| save_due && output.stdout.is_written()) {
            file.save(subscriber.positions(), || output.sync())?;
            save_due = false;
        }
        let busy = save_due || output.stdout.is_full();
        tokio::select! {
            biased;
            () = &mut stop => break Ok(()),
            _ = saves.tick(), if saved.is_some() => save_due = true,
            event = async { if busy { subscriber.next_notice().await } else { subscriber.next().await } } => {
                let Ok(mut event) = event else { break event.map(drop) };
                output.write(&mut event, subscriber.as_of(), only)?;
                // A crash before the first save would let `--from now` skip all until the restart.
                save_due |= saved.is_some() && matches!(event.kind, Kind::Begin(_));
                left -= u64::from(matches!(event.kind, Kind::Batch(_)));
                if left == 0 {
                    break Ok(());
                }
            }
            drained = output.stdout.drain(), if !output.stdout.is_written() => drained?,
        }
    };
    output.stdout.finish();
    output.stdout.drain().await?;
    saved.map(|mut file| file.save(subscriber.positions(), || output.sync())).transpose()?;
    Ok(end?)
}

/// Asks the first receiver that answers.
async fn streams_taken(receivers: &[Endpoint]) -> Result<Vec<String>> {
    let mut failures = Vec::new();
    for receiver in receivers {
        match async { Client::connect(receiver).await?.describe().await }.await {
            Ok(node) => {
                ensure!(node.role == "receiver", "{} is a {}; subscribe at a receiver", node.node, node.role);
                return Ok(node.streams);
            }
            Err(error) => failures.push(error.to_string()),
        }
    }
    bail!("{}", failures.join("\n"))
}

fn start(stream: String, saved: Option<&PositionFile>, from: Option<&Origin>) -> Result<Start> {
    Ok(match (saved.and_then(|file| file.get(&stream)), from) {
        (Some(position), _) => Start::At(position.clone()),
        (None, Some(Origin::At(position))) if position.stream == stream => Start::At(position.clone()),
        (None, Some(Origin::Oldest)) => Start::Oldest(stream),
        (None, Some(Origin::Now)) => Start::Now(stream),
        (None, _) => bail!("stream {stream} has no position yet: add --from oldest or --from now"),
    })
}
