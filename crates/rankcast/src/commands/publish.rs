//! `rankcast publish`

use std::{
    fmt,
    io::{self, BufReader, BufWriter, Stdout, Write},
    os::fd::AsFd,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use anstream::eprintln;
use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use clap::value_parser;
use futures_util::{
    FutureExt, StreamExt,
    stream::{self, FusedStream, FuturesOrdered},
};
use rankcast_client::{Endpoint, Error, MAX_BATCH_BYTES, Publisher, Receipt, Unconfirmed, clock};
use rustix::fs::{Mode, OFlags};
use tokio::sync::{Notify, mpsc};

use super::confirming::{Confirming, Earlier, Shortfall, WaitArgs};
use crate::{
    block_on,
    blocking::Blocking,
    connect::TlsArgs,
    framing::{Batches, Framing},
    input::Input,
    stop,
};

const READ_BYTES: usize = 64 << 10;
/// A usual pipe holds so few batches of this size that its ends take turns, so it is widened.
/// Small batches would only grow old in a wide one.
const LARGE_BYTES: usize = 8 << 10;
const PIPE_BYTES: usize = 1 << 20;
/// How many batches may await their outcomes, and how many more their confirmations.
const UNREPORTED: usize = 1024;
const INTERRUPTED: &str = "it was interrupted";

#[derive(clap::Args)]
pub struct Args {
    /// The source's folder, or tls://HOST:PORT
    source: String,
    /// What to send, in order [default: standard input]
    files: Vec<PathBuf>,
    /// Another of the stream's sources, to use when it is the writer
    // On, a job rides out a takeover. Off by default, as only you know where the standby is. Turn it on
    // wherever the stream has one.
    #[arg(long, value_name = "NODE")]
    standby: Vec<String>,
    /// Send on no stream but this [default: that of the first source that answers]
    #[arg(long, value_name = "NAME")]
    stream: Option<String>,
    /// How to cut each input into batches
    #[arg(long, value_enum, default_value_t = Framing::Whole, ignore_case = true)]
    format: Framing,
    /// The size of a batch, for --format chunks
    #[arg(long, default_value_t = 48_000, value_name = "BYTES", value_parser = value_parser!(u32).range(1..=MAX_BATCH_BYTES as i64))]
    size: u32,
    /// The age past which subscribers see a batch as stale, as in 500ms or 2s
    // Off by default, as only the publisher knows that age. Set it on commands that do harm when late. See
    // journal/ages.md.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    valid_for: Option<Duration>,
    /// Count what already lies in a pipe or socket as written just now, and not as old as it could be
    // On, a command from a long-running parent's socket or an old named pipe is not stale. Off by default, as one that
    // has waited there would pass for fresh. Turn it on where the caller writes the input as it starts this command.
    // See journal/bugs/clients-nodejs-command-is-stale.md.
    #[arg(long)]
    fresh_input: bool,
    /// The publisher's lasting id. One program at a time may use it [default: a new one for this run]
    // On, an interrupted job can be resumed. Off by default, as runs that share an id end each other. Turn it
    // on for a job that may need `--resume`. See journal/resuming.md.
    #[arg(long)]
    id: Option<String>,
    /// Finish an interrupted run. The input must start with all that this id has committed, which is skipped
    // On, a job that is run again sends nothing twice. Off by default, as the input is usually new, and would
    // be refused. Turn it on to finish a job that was interrupted. See journal/resuming.md.
    #[arg(long, requires = "id")]
    resume: bool,
    /// Resume though a restart of the log may have given up this id's last batches, which are then sent again
    // Off by default, as receivers may have had those. Turn it on where a repeat does no harm, or the id is new. See
    // journal/giving-up.md.
    #[arg(long, requires = "resume")]
    resend: bool,
    #[command(flatten)]
    wait: WaitArgs,
    /// Give up after this long without a source that serves, or without a batch's confirmation
    #[arg(long, default_value = "10s", value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Do not print each batch's number
    // On, a long job prints less. Off by default, as the numbers show what was committed. Turn it on when
    // nothing reads them.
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

/// How far the job has come.
#[derive(Default)]
struct Account {
    offered: AtomicU64,
    committed: AtomicU64,
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let committed = self.committed.load(SeqCst);
        match self.offered.load(SeqCst) - committed {
            0 => write!(f, "{committed} batches were committed, and none after them was sent"),
            more => write!(
                f,
                "{committed} batches were committed, and up to {more} after them may have been sent"
            ),
        }
    }
}

pub fn run(args: Args) -> Result<()> {
    let sources = args.tls.endpoints(&args.source, &args.standby)?;
    let mut input = read_ahead(&args)?;
    let account = Arc::new(Account::default());
    let so_far = Arc::clone(&account);
    let stop = stop::signal(move || format!("{so_far}: {INTERRUPTED}"))?;
    let stopped = rankcast_service::stop_flag()?;
    stop::also_at_hangup_or_quit(&stopped)?;
    block_on(async {
        let mut stop = std::pin::pin!(stop);
        let (publisher, confirming, earlier) = tokio::select! {
            opened = open(sources, &mut input, &args) => opened?,
            () = &mut stop => bail!("{account}: {INTERRUPTED}"),
        };
        let id = publisher.id().to_owned();
        let ((receipts, sent), must_end) = (mpsc::channel(UNREPORTED), Notify::new());
        // Whatever ends the sending, the batches that are on their way are still waited for.
        let sending = async {
            Ok(tokio::select! {
                biased;
                () = stop => Err(anyhow!(INTERRUPTED)),
                () = must_end.notified() => Ok(()),
                end = send(publisher, input, receipts, &args, &account, &stopped) => end,
            })
        };
        let mut out =
            Printer { out: BufWriter::new(Blocking(io::stdout())), printed: Ok(()), failed: &must_end };
        let reporting = report(
            &earlier,
            sent,
            confirming.as_ref(),
            &id,
            args.quiet || args.wait.replies,
            &mut out,
            &account,
        );
        let (sent, shortfall) = tokio::try_join!(sending, reporting)?;
        shortfall
            .into_result()
            .and(sent)
            .and(earlier.check_known())
            .and(out.printed.context("cannot write to standard output"))
            .map_err(|cause| anyhow!("{account}: {cause:#}"))
    })
}

async fn open(
    sources: Vec<Endpoint>,
    input: &mut mpsc::Receiver<Result<Batch>>,
    args: &Args,
) -> Result<(Publisher, Option<Confirming>, Earlier)> {
    let publisher = match &args.id {
        Some(id) => Publisher::builder(id, sources.clone()),
        None => Publisher::temporary(sources.clone()),
    };
    let publisher = publisher.stream(args.stream.clone().unwrap_or_default());
    let mut publisher = publisher.give_up_after(args.timeout).open().await?;
    if args.resume {
        publisher.set_resend(args.resend);
        skip_sent(args, &publisher, input).await?;
    }
    let confirming =
        Confirming::open(&args.wait, args.timeout, &publisher).await.context("nothing was sent")?;
    let mut earlier = Earlier::default();
    if args.resume && confirming.is_some() {
        let found =
            Earlier::find(&sources, args.stream.as_deref().unwrap_or_default(), &publisher, args.timeout);
        earlier = found.await.context("cannot find the earlier run's batches, and nothing was sent")?;
    }
    Ok((publisher, confirming, earlier))
}

/// Reads the inputs on a thread of their own. A bad file stops the command before anything is sent,
/// where that can be known without reading far.
fn read_ahead(args: &Args) -> Result<mpsc::Receiver<Result<Batch>>> {
    let (format, size, valid_for) = (args.format, args.size as usize, args.valid_for);
    let (began, is_fresh) = (clock::now(), args.fresh_input);
    let open = move |file: &Path, watched: Option<Input>| -> Result<_> {
        let name = name(file);
        let input = watched.map_or_else(|| watch(file, began, is_fresh), Ok)?;
        let mut batches = Batches::new(BufReader::with_capacity(READ_BYTES, input), format, size);
        let (mut narrow, mut unwarned) = (file == Path::new("-"), valid_for);
        Ok(std::iter::from_fn(move || {
            let batch = batches.next()?.with_context(|| format!("cannot send {name}"));
            if narrow && batch.as_ref().is_ok_and(|batch| batch.len() >= LARGE_BYTES) {
                narrow = false;
                // It may be no pipe, or the kernel may refuse, which only costs speed.
                _ = rustix::pipe::fcntl_setpipe_size(io::stdin(), PIPE_BYTES);
            }
            let made = batches.input().get_ref().written(batches.input().buffer().len());
            if unwarned.take_if(|valid_for| made + *valid_for < began).is_some() {
                eprintln!(
                    "warning: what lay in {name} at the start may be older than --valid-for, so it is sent as stale. \
                     If it was written just now, add --fresh-input"
                );
            }
            Some(batch.map(|payload| Batch { payload, made }))
        }))
    };
    let files = if args.files.is_empty() { vec!["-".into()] } else { args.files.clone() };
    // A pipe can be read only once, and what is written to it ages while the inputs before it are sent.
    let mut inputs: Vec<(PathBuf, Option<Input>)> = Vec::new();
    for file in files {
        let mut watched = None;
        if file != Path::new("-") && (file.is_file() || file.is_dir() || !file.exists()) {
            open(&file, None)?.next().transpose()?;
        } else if inputs.iter().all(|(earlier, _)| *earlier != file) {
            watched = Some(watch(&file, began, is_fresh)?);
        }
        inputs.push((file, watched));
    }
    let (batches, input) = mpsc::channel(64);
    thread::spawn(move || {
        let read = |(file, watched): (PathBuf, _)| {
            open(&file, watched)?.try_for_each(|batch| Ok(batches.blocking_send(Ok(batch?))?))
        };
        if let Err(error) = inputs.into_iter().try_for_each(read) {
            let _ = batches.blocking_send(Err(error));
        }
    });
    Ok(input)
}

fn name(file: &Path) -> String {
    if file == Path::new("-") { "standard input".into() } else { file.display().to_string() }
}

/// Opens an input, without waiting for a named pipe's writer.
fn watch(file: &Path, began: Duration, is_fresh: bool) -> Result<Input> {
    let open = || -> io::Result<_> {
        if file == Path::new("-") {
            return io::stdin().as_fd().try_clone_to_owned();
        }
        let opened =
            rustix::fs::open(file, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
        rustix::fs::fcntl_setfl(&opened, OFlags::empty())?;
        Ok(opened)
    };
    open()
        .and_then(|opened| {
            if is_fresh { Input::fresh(opened.into(), began) } else { Input::new(opened.into(), began) }
        })
        .with_context(|| format!("cannot read {}", name(file)))
}

/// This is cancel safe: each batch that it has offered has its receipt passed on.
async fn send(
    mut publisher: Publisher,
    mut input: mpsc::Receiver<Result<Batch>>,
    receipts: mpsc::Sender<Receipt>,
    args: &Args,
    account: &Account,
    stopped: &AtomicBool,
) -> Result<()> {
    while let Some(Batch { payload, made }) = input.recv().await.transpose()? {
        let place = receipts.reserve().await?;
        // The same signal may have ended a pipe's writer within this batch.
        ensure!(!stopped.load(SeqCst), INTERRUPTED);
        let to = Some(args.wait.to.clone()).filter(|to| !to.is_empty());
        place.send(publisher.send_made_to(to, payload, args.valid_for, made).await?);
        account.offered.fetch_add(1, SeqCst);
    }
    Ok(())
}

async fn skip_sent(
    args: &Args,
    publisher: &Publisher,
    input: &mut mpsc::Receiver<Result<Batch>>,
) -> Result<()> {
    let mut read = Ok(());
    let payloads = stream::poll_fn(|context| {
        input.poll_recv(context).map(|batch| Some(batch?.map_err(|error| read = Err(error)).ok()?.payload))
    });
    let checked = publisher.skip_sent_to(args.wait.to.clone(), payloads).await;
    read.and(checked.map_err(Into::into)).context("cannot resume, and nothing was sent")?;
    if publisher.last_request() > 0 {
        eprintln!("The first {} batches were committed before.", publisher.last_request());
    }
    Ok(())
}

enum News {
    /// The next batch's number, unless the last has been sent.
    Committed(Option<Result<Option<u64>>>),
    Waited(Result<u64, Unconfirmed>),
    Reply(String),
}

/// Prints each batch's number as it is committed, and again as it is confirmed. One that is not ends the sending.
async fn report(
    earlier: &Earlier,
    mut sent: mpsc::Receiver<Receipt>,
    confirming: Option<&Confirming>,
    id: &str,
    quiet: bool,
    out: &mut Printer<'_>,
    account: &Account,
) -> Result<Shortfall> {
    let receipts = stream::poll_fn(|context| sent.poll_recv(context));
    let mut commits = std::pin::pin!(receipts.then(|receipt| committed(receipt, id, account)).fuse());
    let (lines, mut replies) = mpsc::unbounded_channel();
    let (mut waits, mut shortfall) = (FuturesOrdered::new(), Shortfall::default());
    let mut earlier = earlier.seqs.iter();
    while !(commits.is_terminated() && waits.is_empty() && replies.is_empty()) {
        for &seq in earlier.by_ref().take(UNREPORTED - waits.len()) {
            waits.extend(confirming.map(|confirming| confirming.wait(Some(seq), &lines)));
        }
        let takes_more = waits.len() < UNREPORTED && !commits.is_terminated();
        let next = async {
            tokio::select! {
                biased;
                Some(line) = replies.recv() => News::Reply(line),
                Some(waited) = waits.next() => News::Waited(waited),
                seq = commits.next(), if takes_more => News::Committed(seq),
            }
        };
        match out.flush_if_idle(next).await {
            News::Reply(line) => out.attempt(|out| writeln!(out, "{line}")),
            News::Committed(None) => {}
            News::Committed(Some(seq)) => {
                let seq = seq?;
                waits.extend(confirming.map(|confirming| confirming.wait(seq, &lines)));
                match seq {
                    _ if quiet => {}
                    Some(seq) => out.attempt(|out| writeln!(out, "committed {seq}")),
                    None => out.attempt(|out| writeln!(out, "committed")),
                }
            }
            News::Waited(Ok(_)) if quiet => {}
            News::Waited(Ok(seq)) => out.attempt(|out| writeln!(out, "confirmed {seq}")),
            News::Waited(Err(failure)) => {
                shortfall.add(failure);
                out.failed.notify_one();
            }
        }
    }
    out.attempt(Write::flush);
    Ok(shortfall)
}

/// A batch's number, once it is committed.
async fn committed(receipt: Receipt, id: &str, account: &Account) -> Result<Option<u64>> {
    let request = receipt.request;
    let committed = receipt.await.map_err(|error| {
        let rest = match error {
            Error::Unknown(_) => "; some after it may have been sent too",
            _ => "; none after it was sent",
        };
        let committed = account.committed.load(SeqCst);
        anyhow!("{committed} batches were committed, then request {request} of {id:?} failed{rest}: {error}")
    })?;
    account.committed.fetch_add(1, SeqCst);
    Ok(committed.seq)
}

/// Standard output. A failure ends the sending, but not the counting.
struct Printer<'a> {
    out: BufWriter<Blocking<Stdout>>,
    printed: io::Result<()>,
    failed: &'a Notify,
}

impl Printer<'_> {
    fn attempt(&mut self, write: impl FnOnce(&mut BufWriter<Blocking<Stdout>>) -> io::Result<()>) {
        if self.printed.is_ok() {
            self.printed = write(&mut self.out).inspect_err(|_| self.failed.notify_one());
        }
    }

    async fn flush_if_idle<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        if let Some(done) = work.as_mut().now_or_never() {
            return done;
        }
        self.attempt(Write::flush);
        work.await
    }
}
