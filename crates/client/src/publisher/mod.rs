//! A publisher that pipelines, retries and fails over, and never sends a batch twice.

mod call;
mod countdown;
mod driver;
mod lookout;
mod uplink;

use std::{
    hash::{BuildHasher, RandomState},
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio_stream::{Stream, StreamExt};

use self::driver::Driver;
use crate::{
    Client, Confirmer, Endpoint, Error, Unconfirmed, Wait,
    client::check_not_forgotten,
    clock,
    endpoint::Rotation,
    proto,
    transport::{OFFERS_BYTES, TEMPORARY_PUBLISHER, offer_weight},
};

/// The largest batch.
pub const MAX_BATCH_BYTES: usize = 49_152;
/// The most that the names of a batch's addressees may take. With the rest of a bundle they fit the 1 MiB that a source
/// reads at once.
const MAX_NAMES_BYTES: usize = 750_000;

/// What these names take in an offer, at most.
fn names_bytes(names: &[String]) -> usize {
    names.iter().map(|name| name.len() + 4).sum()
}

/// The settings of a [`Publisher`].
#[derive(Debug)]
pub struct PublisherBuilder {
    sources: Rotation,
    publisher: proto::Publisher,
    window: Option<usize>,
    give_up_after: Duration,
    /// The id was made up for this publisher, so it has sent nothing.
    is_new: bool,
}

impl PublisherBuilder {
    /// Makes opening fail unless the source serves this stream. By default a publisher keeps to the stream of the
    /// first source that answers.
    #[must_use]
    pub fn stream(mut self, stream: impl Into<String>) -> Self {
        self.publisher.stream = stream.into();
        self
    }

    /// Sets how many batches may await their acknowledgement. The default is as many as the source reads
    /// ahead: 50 ms of the stream's declared rate, from 256 to 4,096, and up to 24 MiB.
    #[must_use]
    pub fn window(self, batches: usize) -> Self {
        Self { window: Some(batches.clamp(1, Semaphore::MAX_PERMITS)), ..self }
    }

    /// Sets how long opening, or a batch, may wait while no source serves. The default is 30 s, and
    /// `Duration::MAX` never gives up. Nor does a publisher that has nothing to send.
    #[must_use]
    pub fn give_up_after(self, give_up_after: Duration) -> Self {
        Self { give_up_after, ..self }
    }

    /// Finds the stream's writer, and learns from it where this publisher's numbering stands.
    pub async fn open(self) -> Result<Publisher, Error> {
        let sources = self.sources.all().to_vec();
        let (queue, offers) = mpsc::unbounded_channel();
        let ended = Arc::new(OnceLock::new());
        let mut driver = Driver::new(self.sources, self.publisher, self.give_up_after, offers);
        let call = driver.open().await?;
        let (last_request, source) = (call.opened.request, driver.sources.current()?.clone());
        let forgotten_below = if self.is_new { 0 } else { call.opened.forgotten_below };
        let may_be_lost = call.opened.may_be_lost && !self.is_new;
        let (name, instance, addresses) = (driver.publisher.clone(), driver.instance, call.opened.addresses);
        let window = Window {
            room: Arc::new(Semaphore::new(self.window.unwrap_or(OFFERS_BYTES))),
            sources: self.window.is_none().then_some(call.window),
        };
        let confirmer = Confirmer::new(&name.stream, sources);
        driver.confirmer = Some(confirmer.clone());
        tokio::spawn(driver.run(call, Arc::clone(&ended)));
        Ok(Publisher {
            confirmer,
            addresses,
            queue,
            window,
            last_request,
            forgotten_below,
            may_be_lost,
            resend: false,
            ended,
            source,
            name,
            instance,
        })
    }
}

/// Sends batches in order, each at most once, through whichever listed source is the writer.
///
/// If one batch fails, so do all after it: the stream never holds a later batch without the
/// earlier ones. Open a new publisher to go on. Dropping a publisher lets its batches finish.
#[derive(Debug)]
pub struct Publisher {
    confirmer: Confirmer,
    /// Whether its sources know addresses.
    addresses: bool,
    queue: mpsc::UnboundedSender<Pending>,
    window: Window,
    last_request: u64,
    /// When it opened, `last_request` may have left out batches with lower numbers in the stream.
    forgotten_below: u64,
    may_be_lost: bool,
    resend: bool,
    /// Why the driver stopped.
    ended: Arc<OnceLock<String>>,
    /// Where it opened, and as whom.
    source: Endpoint,
    name: proto::Publisher,
    instance: u64,
}

/// Bounds the batches that await their outcome.
#[derive(Debug)]
struct Window {
    room: Arc<Semaphore>,
    /// The source's window, if the application has set none. `room` then counts weights, and otherwise batches.
    sources: Option<usize>,
}

impl Window {
    async fn reserve(&self, payload_bytes: usize) -> OwnedSemaphorePermit {
        let weight = self.sources.map_or(1, |window| offer_weight(payload_bytes, window));
        Arc::clone(&self.room).acquire_many_owned(weight as u32).await.expect("the window is never closed")
    }
}

/// A batch that awaits its outcome.
#[derive(Debug)]
struct Pending {
    offer: proto::Offer,
    /// When the application handed it over.
    made: Duration,
    outcome: oneshot::Sender<Result<Committed, Error>>,
    /// How many times it was offered with no word that it was not sent.
    in_doubt: u32,
    slot: OwnedSemaphorePermit,
}

impl Pending {
    /// Whoever learns the outcome finds room in the window.
    fn settle(self, outcome: Result<Committed, Error>) {
        drop(self.slot);
        let _ = self.outcome.send(outcome);
    }
}

impl Publisher {
    /// Starts on a publisher with a lasting `id`, and a stream's source and standbys.
    pub fn builder(id: impl Into<String>, sources: impl IntoIterator<Item = Endpoint>) -> PublisherBuilder {
        PublisherBuilder {
            sources: Rotation::new(sources),
            publisher: proto::Publisher { stream: String::new(), id: id.into() },
            window: None,
            give_up_after: Duration::from_secs(30),
            is_new: false,
        }
    }

    /// Like [`builder`](Self::builder), with an id of its own that no later run can resume.
    pub fn temporary(sources: impl IntoIterator<Item = Endpoint>) -> PublisherBuilder {
        let id = format!("{TEMPORARY_PUBLISHER}{:016x}", random());
        PublisherBuilder { is_new: true, ..Self::builder(id, sources) }
    }

    /// Whether, when it opened, a restart of the log may have given up batches that this id had committed after
    /// [`last_request`](Self::last_request). Receivers may have had those.
    pub fn may_be_lost(&self) -> bool {
        self.may_be_lost
    }

    /// Lets [`skip_sent`](Self::skip_sent) pass though batches [may be lost](Self::may_be_lost).
    // Off by default, as the job then sends those a second time. Turn it on where that does no harm. See journal/giving-up.md.
    pub fn set_resend(&mut self, resend: bool) {
        self.resend = resend;
    }

    /// Takes from the start of `batches` those that this id has committed, so that a restarted program
    /// can send the rest. It fails unless they are exactly those, or if more [may be lost](Self::may_be_lost).
    /// Call it before any `send`.
    pub fn skip_sent<S: Stream<Item = Bytes>>(
        &self,
        batches: S,
    ) -> impl Future<Output = Result<(), Error>> + use<S> {
        self.check_sent(batches, Vec::new())
    }

    /// Like [`skip_sent`](Self::skip_sent), and also fails unless the last of them had these addressees, or with none was for everyone.
    pub fn skip_sent_to<S: Stream<Item = Bytes>>(
        &self,
        to: Vec<String>,
        batches: S,
    ) -> impl Future<Output = Result<(), Error>> + use<S> {
        self.check_sent(batches, if to.is_empty() { vec!["all".into()] } else { to })
    }

    fn check_sent<S: Stream<Item = Bytes>>(
        &self,
        batches: S,
        last_to: Vec<String>,
    ) -> impl Future<Output = Result<(), Error>> + use<S> {
        let remembered = check_not_forgotten(self.id(), self.forgotten_below);
        let (source, name) = (self.source.clone(), self.name.clone());
        let (instance, count, resend) = (self.instance, self.last_request, self.resend);
        let is_new = count == 0 && !self.may_be_lost;
        async move {
            remembered?;
            if is_new {
                return Ok(());
            }
            Client::connect(&source)
                .await?
                .check_sent(name, instance, batches.take(count as usize), last_to, resend)
                .await
        }
    }

    /// Its id.
    pub fn id(&self) -> &str {
        &self.name.id
    }

    /// Waits for batches by their numbers, at the same sources.
    pub fn confirmer(&self) -> &Confirmer {
        &self.confirmer
    }

    /// The number of the latest request. Just after opening, it is the highest that this id ever committed.
    pub fn last_request(&self) -> u64 {
        self.last_request
    }

    /// Queues a batch, waiting while the window is full. An error means that it was not sent.
    /// Its age runs from now, and past `valid_for` subscribers see it as stale. This is cancel safe.
    pub fn send(
        &mut self,
        payload: Bytes,
        valid_for: Option<Duration>,
    ) -> impl Future<Output = Result<Receipt, Error>> {
        self.send_made(payload, valid_for, clock::now())
    }

    /// Like [`send`](Self::send), for a batch that has waited since it was `made`, on [`clock::now`].
    pub fn send_made(
        &mut self,
        payload: Bytes,
        valid_for: Option<Duration>,
        made: Duration,
    ) -> impl Future<Output = Result<Receipt, Error>> {
        self.send_made_to(None, payload, valid_for, made)
    }

    /// Like [`send`](Self::send), for these receivers and groups alone. Subscribers at others pass the batch over.
    pub fn send_to(
        &mut self,
        to: impl IntoIterator<Item = impl Into<String>>,
        payload: Bytes,
        valid_for: Option<Duration>,
    ) -> impl Future<Output = Result<Receipt, Error>> {
        self.send_made_to(Some(to.into_iter().map(Into::into).collect()), payload, valid_for, clock::now())
    }

    /// Both [`send_made`](Self::send_made) and, unless `to` is `None`, [`send_to`](Self::send_to).
    pub async fn send_made_to(
        &mut self,
        to: Option<Vec<String>>,
        payload: Bytes,
        valid_for: Option<Duration>,
        made: Duration,
    ) -> Result<Receipt, Error> {
        if !(1..=MAX_BATCH_BYTES).contains(&payload.len()) {
            let size = payload.len();
            return Err(Error::NotSent(format!(
                "it has {size} bytes, and a batch holds 1 to {MAX_BATCH_BYTES}"
            )));
        }
        let to = match to {
            Some(to) if to.is_empty() => return Err(Error::NotSent("it is addressed to nobody".into())),
            Some(to) if names_bytes(&to) > MAX_NAMES_BYTES => {
                return Err(Error::NotSent(format!(
                    "its addressees' names take more than {MAX_NAMES_BYTES} bytes; name groups instead"
                )));
            }
            Some(_) if !self.addresses => {
                return Err(Error::NotSent("the source knows no addresses; upgrade it".into()));
            }
            to => to.unwrap_or_default(),
        };
        let slot = self.window.reserve(payload.len()).await;
        let request = self.last_request + 1;
        let valid_for_ms = valid_for.map(|span| u32::try_from(span.as_millis()).unwrap_or(u32::MAX));
        let (outcome, receipt) = oneshot::channel();
        let offer = proto::Offer { request, payload, valid_for_ms, made_us: None, to };
        if self.queue.send(Pending { offer, made, outcome, in_doubt: 0, slot }).is_err() {
            return Err(Error::NotSent(self.ended.get().map_or(RUNTIME_STOPPED, String::as_str).into()));
        }
        self.last_request = request;
        Ok(Receipt { request, outcome: receipt, confirmer: self.confirmer.clone() })
    }
}

pub(crate) fn random() -> u64 {
    RandomState::new().hash_one(std::process::id())
}

const RUNTIME_STOPPED: &str = "the publisher's runtime stopped";

/// A batch that is in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Committed {
    /// Its number in the stream. After a long retry, the source may have forgotten it.
    pub seq: Option<u64>,
}

impl Committed {
    /// Its number, which a wait needs.
    pub fn number(self) -> Result<u64, Error> {
        self.seq.ok_or_else(|| {
            Error::Refused(
                "the batch is committed, but its number is forgotten, so nobody can be asked about it".into(),
            )
        })
    }
}

/// Resolves when a batch is committed, or to [`Error::NotSent`] or [`Error::Unknown`].
#[derive(Debug)]
pub struct Receipt {
    /// The publisher's number for the batch.
    pub request: u64,
    outcome: oneshot::Receiver<Result<Committed, Error>>,
    confirmer: Confirmer,
}

impl Receipt {
    /// Waits until the batch is committed, and then until the receivers have it. Returns its number.
    pub async fn wait(self, wait: Wait) -> Result<u64, Unconfirmed> {
        let confirmer = self.confirmer.clone();
        let seq = self.await?.number()?;
        confirmer.wait(seq, &wait).await.map(|()| seq)
    }

    /// Waits until the batch is committed, and then for one reply from each of the receivers.
    pub async fn replies(self, wait: Wait) -> Result<Vec<crate::Reply>, Unconfirmed> {
        let confirmer = self.confirmer.clone();
        confirmer.replies(self.await?.number()?, &wait).await
    }
}

impl Future for Receipt {
    type Output = Result<Committed, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let outcome = Pin::new(&mut self.outcome).poll(context);
        outcome.map(|outcome| outcome.unwrap_or_else(|_| Err(Error::Unknown(RUNTIME_STOPPED.into()))))
    }
}
