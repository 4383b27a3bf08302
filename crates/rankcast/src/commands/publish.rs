//! `rankcast publish`

use std::{
    fs::File,
    io::{self, BufReader, BufWriter, Read, Write},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use clap::value_parser;
use futures_util::FutureExt;
use rankcast_client::{Error, MAX_BATCH_BYTES, Publisher, Receipt};
use tokio::sync::mpsc;

use crate::{
    block_on,
    connect::TlsArgs,
    framing::{Batches, Framing},
};

const READ_BYTES: usize = 64 << 10;
/// A usual pipe holds so few batches of this size that its ends take turns, so it is widened.
/// Small batches would only grow old in a wide one.
const LARGE_BYTES: usize = 8 << 10;
const PIPE_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// The source's folder, or tls://HOST:PORT
    source: String,
    /// What to send, in order [default: standard input]
    files: Vec<PathBuf>,
    /// Another of the stream's sources, to use when it is the writer
    #[arg(long, value_name = "NODE")]
    standby: Vec<String>,
    /// How to cut each input into batches
    #[arg(long, value_enum, default_value_t = Framing::Whole, ignore_case = true)]
    format: Framing,
    /// The size of a batch, for --format chunks
    #[arg(long, default_value_t = 48_000, value_name = "BYTES", value_parser = value_parser!(u32).range(1..=MAX_BATCH_BYTES as i64))]
    size: u32,
    /// The age past which subscribers see a batch as stale, as in 500ms or 2s
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    valid_for: Option<Duration>,
    /// The publisher's lasting id. One program at a time may use it [default: cli]
    #[arg(long)]
    id: Option<String>,
    /// Skip as many batches as this id has ever committed, to finish an interrupted run
    #[arg(long, requires = "id")]
    resume: bool,
    /// Give up after this long without a source that serves
    #[arg(long, default_value = "10s", value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Do not print each batch's number
    #[arg(long, short)]
    quiet: bool,
    #[command(flatten)]
    tls: TlsArgs,
}

pub fn run(args: Args) -> Result<()> {
    let sources = args.tls.endpoints(&args.source, &args.standby)?;
    let input = read_ahead(&args)?;
    block_on(async {
        let id = args.id.as_deref().unwrap_or("cli");
        let publisher = Publisher::builder(id, sources).give_up_after(args.timeout).open().await?;
        let (receipts, sent) = mpsc::channel(1024);
        // Batches before a bad one have been sent, so they are still waited for.
        let sending = async { Ok(send(publisher, input, receipts, &args).await) };
        tokio::try_join!(sending, report(sent, args.quiet))?.0
    })
}

/// Reads the inputs on a thread of their own. A bad file stops the command before anything is sent,
/// where that can be known without reading far.
fn read_ahead(args: &Args) -> Result<mpsc::Receiver<Result<Bytes>>> {
    let (format, size) = (args.format, args.size as usize);
    let open = move |file: &Path| -> Result<_> {
        let (name, input): (_, Box<dyn Read + Send>) = match file.to_str() {
            Some("-") => ("standard input".into(), Box::new(io::stdin())),
            _ => {
                let name = file.display().to_string();
                let input = File::open(file).with_context(|| format!("cannot read {name}"))?;
                (name, Box::new(input))
            }
        };
        let mut narrow = file == Path::new("-");
        let batches =
            Batches::new(BufReader::with_capacity(READ_BYTES, input), format, size).inspect(move |batch| {
                if narrow && batch.as_ref().is_ok_and(|batch| batch.len() >= LARGE_BYTES) {
                    narrow = false;
                    // It may be no pipe, or the kernel may refuse, which only costs speed.
                    _ = rustix::pipe::fcntl_setpipe_size(io::stdin(), PIPE_BYTES);
                }
            });
        Ok(batches.map(move |batch| batch.with_context(|| format!("cannot send {name}"))))
    };
    let files = if args.files.is_empty() { vec!["-".into()] } else { args.files.clone() };
    // A pipe can be read only once.
    for file in
        files.iter().filter(|&file| file != "-" && (file.is_file() || file.is_dir() || !file.exists()))
    {
        open(file)?.next().transpose()?;
    }
    let (batches, input) = mpsc::channel(64);
    thread::spawn(move || {
        let read = |file: &PathBuf| open(file)?.try_for_each(|batch| Ok(batches.blocking_send(Ok(batch?))?));
        if let Err(error) = files.iter().try_for_each(read) {
            let _ = batches.blocking_send(Err(error));
        }
    });
    Ok(input)
}

async fn send(
    mut publisher: Publisher,
    mut input: mpsc::Receiver<Result<Bytes>>,
    receipts: mpsc::Sender<Receipt>,
    args: &Args,
) -> Result<()> {
    let mut done_before = if args.resume { publisher.last_request() } else { 0 };
    while let Some(batch) = input.recv().await.transpose()? {
        match done_before {
            0 => receipts.send(publisher.send(batch, args.valid_for).await?).await?,
            _ => done_before -= 1,
        }
    }
    Ok(())
}

/// Prints each batch's number as it is committed.
async fn report(mut sent: mpsc::Receiver<Receipt>, quiet: bool) -> Result<()> {
    let mut out = BufWriter::new(io::stdout());
    let mut committed = 0_u64;
    while let Some(receipt) = flush_if_idle(sent.recv(), &mut out).await? {
        let request = receipt.request;
        let seq = match flush_if_idle(receipt, &mut out).await? {
            Ok(receipt) => receipt.seq,
            Err(error) => {
                let rest = match error {
                    Error::Unknown(_) => "; some after it may have been sent too",
                    _ => "; none after it was sent",
                };
                return Err(anyhow!(
                    "{committed} batches were committed, then request {request} failed{rest}: {error}"
                ));
            }
        };
        committed += 1;
        match seq {
            _ if quiet => {}
            Some(seq) => writeln!(out, "committed {seq}")?,
            None => writeln!(out, "committed")?,
        }
    }
    Ok(out.flush()?)
}

async fn flush_if_idle<T>(work: impl Future<Output = T>, out: &mut impl Write) -> io::Result<T> {
    let mut work = std::pin::pin!(work);
    if let Some(done) = work.as_mut().now_or_never() {
        return Ok(done);
    }
    out.flush()?;
    Ok(work.await)
}
