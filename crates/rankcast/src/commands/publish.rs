//! `rankcast publish`

use std::{
    fs::File,
    io::{self, BufReader, BufWriter, Write},
    os::fd::AsFd,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anstream::eprintln;
use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use clap::value_parser;
use futures_util::{FutureExt, stream};
use rankcast_client::{Error, MAX_BATCH_BYTES, Publisher, Receipt, clock};
use tokio::sync::mpsc;

use crate::{
    block_on,
    connect::TlsArgs,
    framing::{Batches, Framing},
    input::Input,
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
    /// The publisher's lasting id. One program at a time may use it [default: a new one for this run]
    #[arg(long)]
    id: Option<String>,
    /// Finish an interrupted run. The input must start with all that this id has committed, which is skipped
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

struct Batch {
    payload: Bytes,
    /// When it was given to this command.
    made: Duration,
}

pub fn run(args: Args) -> Result<()> {
    let sources = args.tls.endpoints(&args.source, &args.standby)?;
    let input = read_ahead(&args)?;
    block_on(async {
        let publisher = match &args.id {
            Some(id) => Publisher::builder(id, sources),
            None => Publisher::temporary(sources),
        };
        let publisher = publisher.give_up_after(args.timeout).open().await?;
        let id = publisher.id().to_owned();
        let (receipts, sent) = mpsc::channel(1024);
        // Batches before a bad one have been sent, so they are still waited for.
        let sending = async { Ok(send(publisher, input, receipts, &args).await) };
        tokio::try_join!(sending, report(sent, &id, args.quiet))?.0
    })
}

/// Reads the inputs on a thread of their own. A bad file stops the command before anything is sent,
/// where that can be known without reading far.
fn read_ahead(args: &Args) -> Result<mpsc::Receiver<Result<Batch>>> {
    let (format, size) = (args.format, args.size as usize);
    let began = clock::now();
    let open = move |file: &Path| -> Result<_> {
        let (name, input) = match file.to_str() {
            Some("-") => ("standard input".into(), io::stdin().as_fd().try_clone_to_owned().map(File::from)),
            _ => (file.display().to_string(), File::open(file)),
        };
        // Opening a named pipe waits for its writer.
        let began = if file == Path::new("-") || file.is_file() { began } else { clock::now() };
        let input = input.and_then(|input| Input::new(input, began));
        let input = input.with_context(|| format!("cannot read {name}"))?;
        let mut batches = Batches::new(BufReader::with_capacity(READ_BYTES, input), format, size);
        let mut narrow = file == Path::new("-");
        Ok(std::iter::from_fn(move || {
            let batch = batches.next()?.with_context(|| format!("cannot send {name}"));
            if narrow && batch.as_ref().is_ok_and(|batch| batch.len() >= LARGE_BYTES) {
                narrow = false;
                // It may be no pipe, or the kernel may refuse, which only costs speed.
                _ = rustix::pipe::fcntl_setpipe_size(io::stdin(), PIPE_BYTES);
            }
            let made = batches.input().get_ref().written(batches.input().buffer().len());
            Some(batch.map(|payload| Batch { payload, made }))
        }))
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
    mut input: mpsc::Receiver<Result<Batch>>,
    receipts: mpsc::Sender<Receipt>,
    args: &Args,
) -> Result<()> {
    if args.resume {
        skip_sent(&publisher, &mut input).await?;
    }
    while let Some(Batch { payload, made }) = input.recv().await.transpose()? {
        receipts.send(publisher.send_made(payload, args.valid_for, made).await?).await?;
    }
    Ok(())
}

async fn skip_sent(publisher: &Publisher, input: &mut mpsc::Receiver<Result<Batch>>) -> Result<()> {
    let mut read = Ok(());
    let payloads = stream::poll_fn(|context| {
        input.poll_recv(context).map(|batch| Some(batch?.map_err(|error| read = Err(error)).ok()?.payload))
    });
    let checked = publisher.skip_sent(payloads).await;
    read.and(checked.map_err(Into::into)).context("cannot resume, and nothing was sent")?;
    if publisher.last_request() > 0 {
        eprintln!("The first {} batches were committed before.", publisher.last_request());
    }
    Ok(())
}

/// Prints each batch's number as it is committed.
async fn report(mut sent: mpsc::Receiver<Receipt>, id: &str, quiet: bool) -> Result<()> {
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
                    "{committed} batches were committed, then request {request} of {id:?} failed{rest}: {error}"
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
