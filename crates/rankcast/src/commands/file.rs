//! `rankcast file`

use std::{
    io::{self, IsTerminal, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rankcast_client::{Event, Kind, Publisher, Start, Subscriber, Unconfirmed, Wait, clock};
use rankcast_files::{CONSUMER, Inbox, Outgoing, Piece};
use rankcast_gateway::rtu::is_replaced;
use tokio::{task::spawn_blocking, time::interval};
use tracing::warn;

use crate::{block_on, connect::TlsArgs, connector};

/// The reply to a file's last piece, unless that says what went wrong.
const IN_PLACE: &str = "the file is in place";
/// A crash repeats at most this much.
const SYNC_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum Args {
    /// Send files of up to 1 GiB
    Send(Send),
    /// Put each file that is sent in a folder, whole and checked by its hash, and print its path
    Receive(Receive),
}

#[derive(clap::Args)]
pub struct Send {
    /// The source's folder, or tls://HOST:PORT
    source: String,
    /// What to send, in order
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Another of the stream's sources, to use when it is the writer
    #[arg(long, value_name = "NODE")]
    standby: Vec<String>,
    /// Address them to these receivers and groups, with commas between
    #[arg(long, value_name = "WHO", value_delimiter = ',')]
    to: Option<Vec<String>>,
    /// Succeed only once each file is in place at these: all, or receivers and groups with commas between
    // On, the exit status says whether the files have arrived. Off by default, as one receiver that is away would fail every
    // run. Turn it on before a command that needs the file. See journal/files.md.
    #[arg(long, value_name = "WHO", value_delimiter = ',')]
    wait: Option<Vec<String>>,
    /// Give up after this long without a source that serves, or from a file's last batch to its confirmation
    #[arg(long, default_value = "60s", value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    tls: TlsArgs,
}

#[derive(clap::Args)]
pub struct Receive {
    /// The receiver's folder, or tls://HOST:PORT
    receiver: String,
    /// Where files appear. Each replaces any of its name
    folder: PathBuf,
    #[command(flatten)]
    tls: TlsArgs,
}

pub fn run(args: Args) -> Result<()> {
    match args {
        Args::Send(args) => block_on(send(args)),
        Args::Receive(args) => block_on(receive(args)),
    }
}

async fn send(args: Send) -> Result<()> {
    let cannot_send = |path: &Path| format!("cannot send {}", path.display());
    let files = args.files.iter().map(|path| Outgoing::open(path).with_context(|| cannot_send(path)));
    let files = files.collect::<Result<Vec<_>>>()?;
    let sources = args.tls.endpoints(&args.source, &args.standby)?;
    let mut publisher = Publisher::temporary(sources).give_up_after(args.timeout).open().await?;
    let wait = args.wait.map(|who| Wait::of(who).timeout(args.timeout));
    if let Some(wait) = &wait {
        publisher.confirmer().check(wait).await.context("nothing was sent")?;
    }
    for (path, pieces) in args.files.iter().zip(files) {
        let committed = async {
            let mut last = None;
            for piece in pieces {
                last = Some(publisher.send_made_to(args.to.clone(), piece?, None, clock::now()).await?);
            }
            // A batch is committed only after all before it.
            anyhow::Ok(last.expect("an empty file has a piece too").await?)
        };
        let last = committed.await.with_context(|| cannot_send(path))?;
        writeln!(io::stdout(), "committed {}", path.display())?;
        if let Some(wait) = &wait {
            let mut failures = Vec::new();
            let replied = publisher.confirmer().each_reply(last.number()?, wait, |reply| {
                let why = (reply.payload != IN_PLACE).then(|| reply.payload.escape_ascii());
                failures.extend(why.map(|why| format!("{}: {why}", reply.receiver)));
            });
            match replied.await {
                Err(Unconfirmed::Unanswered { receivers, .. }) => {
                    failures.push(format!("no word from {}", receivers.join(", ")))
                }
                replied => replied?,
            }
            ensure!(failures.is_empty(), "{} is not confirmed: {}", path.display(), failures.join("; "));
            writeln!(io::stdout(), "confirmed {}", path.display())?;
        }
    }
    Ok(())
}

async fn receive(Receive { receiver, folder, tls }: Receive) -> Result<()> {
    let cannot_write = || format!("cannot write in {}", folder.display());
    let receivers = tls.endpoints(&receiver, &[])?;
    let mut streams = connector::watch_receiver(&receivers[0]).await?;
    let mut inbox = Inbox::open(&folder).with_context(cannot_write)?;
    let subscribe = |streams: &[String]| {
        Subscriber::new(receivers.clone(), streams.iter().cloned().map(Start::Oldest)).named(CONSUMER)
    };
    let mut subscriber = subscribe(&streams.borrow());
    let (mut stop, mut syncs) = (std::pin::pin!(connector::stop_signal()?), interval(SYNC_EVERY));
    let (mut is_stopped, has_terminal) = (false, io::stdout().is_terminal());
    while !is_stopped {
        let mut has_new_stream = false;
        let event = tokio::select! {
            () = &mut stop => { is_stopped = true; None }
            _ = syncs.tick() => None,
            Ok(()) = streams.changed() => { has_new_stream = true; None }
            event = subscriber.next() => match event {
                Err(_) if is_replaced(&mut streams).await => { has_new_stream = true; None }
                event => Some(event?),
            },
        };
        // Unless a file's end is on the receiver's disk, a crash could put that file back over a later one.
        let mut must_flush = has_new_stream;
        match event {
            None => {}
            Some(Event { stream, kind: Kind::Batch(batch) }) => {
                let piece = Piece::parse(&batch.payload);
                batch.set_taken(piece.is_some());
                let Some(piece) = piece else { continue };
                let (path, taken) = (
                    folder.join(&piece.transfer().name),
                    spawn_blocking(move || (inbox.take(&piece), inbox)).await?,
                );
                inbox = taken.1;
                let Some(verdict) = taken.0.with_context(cannot_write)? else { continue };
                batch.set_taken(verdict.is_ok());
                match &verdict {
                    // A terminal that has closed ends it no more than its SIGHUP does.
                    Ok(()) => writeln!(io::stdout(), "{}", path.display())
                        .or_else(|error| if has_terminal { Ok(()) } else { Err(error) })?,
                    Err(why) => warn!("{} is left as it was: {why}", path.display()),
                }
                let reply =
                    subscriber.reply(&stream, batch.seq, verdict.err().unwrap_or(IN_PLACE.into()).into());
                _ = reply
                    .await
                    .inspect_err(|why| warn!("its sender is not told of {}: {why}", path.display()));
                must_flush = true;
            }
            Some(Event { stream, kind: Kind::Gap { seqs, .. } }) if !seqs.is_empty() => {
                warn!(
                    "{stream}: batches {} to {} will never come, nor any file among them",
                    seqs.start,
                    seqs.end - 1
                );
            }
            Some(_) => continue,
        }
        inbox = spawn_blocking(move || inbox.sync().map(|()| inbox)).await?.with_context(cannot_write)?;
        syncs.reset();
        subscriber.ack()?;
        if must_flush {
            _ = subscriber.flush().await.inspect_err(|why| warn!("the next start may repeat files: {why}"));
        }
        if has_new_stream {
            // This fails if the flush found the name taken, which a new subscriber would take back.
            subscriber.ack()?;
            subscriber = subscribe(&streams.borrow());
        }
    }
    _ = subscriber.close().await.inspect_err(|why| warn!("the next start may repeat files: {why}"));
    Ok(())
}
