//! The publishers, the recorders and the operator: ordinary clients of the public API.

use std::{
    io,
    os::fd::AsFd,
    sync::{Arc, OnceLock, mpsc::Sender},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use rankcast_client::{
    Client, Confirmer, Endpoint, Error, GapCause, Kind, Position, Publisher, Receipt, Start, State,
    Subscriber,
};
use tokio::{
    io::AsyncReadExt,
    net::unix::pipe,
    runtime::{Builder, Handle},
    sync::{mpsc, oneshot},
};

use super::{Note, clock::Clock};
use crate::{
    load::{Load, PUBLISHER},
    records::{Got, Micros, Published, Received, Stamped, digest, micros, seconds},
    scenario::SlowReader,
};

/// How long the operator waits before trying a node again.
const RETRY: Duration = Duration::from_millis(50);

/// A publisher that woke for each of 100,000 batches a second would take a core for that. A batch's latency counts from
/// when it was due, so this wait is in it.
const LEAST_BETWEEN_RINGS: Duration = Duration::from_micros(200);
/// In a loaded mesh the client sends four bundles a flight, so waking more often than this would hasten nothing.
const RINGS_A_FLIGHT: u32 = 8;

/// A timer that keeps time to microseconds, where tokio's own have milliseconds.
struct Alarm {
    timer: TimerFd,
    rings: pipe::Receiver,
    rang: Instant,
    /// The least time between rings.
    gap: Duration,
}

impl Alarm {
    fn new(gap: Duration) -> io::Result<Self> {
        let timer =
            TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC | TimerFlags::TFD_NONBLOCK)?;
        // It reads like a pipe: eight bytes each time it rings.
        let rings = pipe::Receiver::from_owned_fd_unchecked(timer.as_fd().try_clone_to_owned()?)?;
        Ok(Self { timer, rings, rang: Instant::now(), gap })
    }

    async fn sleep(&mut self, span: Duration) -> anyhow::Result<()> {
        if !span.is_zero() {
            let until = (Instant::now() + span).max(self.rang + self.gap);
            // In dilated time it may ring early.
            while let Some(left) = until.checked_duration_since(Instant::now()).filter(|left| !left.is_zero())
            {
                self.timer.set(Expiration::OneShot(left.into()), TimerSetTimeFlags::empty())?;
                self.rings.read_u64().await?;
            }
            self.rang = Instant::now();
        }
        Ok(())
    }
}

/// Runs a client on one thread of its own. In a shared pool, each batch would wake several.
fn alone(name: &str, client: impl Future<Output = ()> + Send + 'static) -> io::Result<()> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let run = move || {
        rankcast_dilation::set_charged(true);
        runtime.block_on(client);
    };
    thread::Builder::new().name(name.into()).spawn(run).map(drop)
}

/// Starts clients, which tell the conductor what they see.
#[derive(Clone)]
pub struct Clients {
    pub runtime: Handle,
    pub clock: Clock,
    pub notes: Sender<Note>,
    /// When the load begins, once that is known.
    pub zero: Arc<OnceLock<Micros>>,
}

impl Clients {
    fn note(&self, note: Note) {
        let _ = self.notes.send(note);
    }

    /// Records what the receiver at this place in the scenario delivers to one reader, from these positions.
    pub fn record(
        &self,
        receiver: usize,
        (reader, slow): (usize, Option<SlowReader>),
        node: Endpoint,
        positions: Vec<(usize, Position)>,
    ) -> io::Result<()> {
        let (this, clock, zero) = (self.clone(), self.clock, self.zero.clone());
        let mut subscriber =
            Subscriber::new([node], positions.iter().map(|(_, at)| Start::At(at.clone()))).passed(true);
        let note = move |stream, got| {
            this.note(Note::Received(
                receiver,
                Stamped { at: this.clock.now(), what: Received { stream, reader, got } },
            ));
        };
        alone("recorder", async move {
            let error = loop {
                match subscriber.next().await {
                    Ok(event) => {
                        let stream = positions.iter().find(|(_, at)| at.stream == event.stream);
                        stream.into_iter().for_each(|&(stream, _)| note(stream, got(&event.kind)));
                        if let (Kind::Batch(_), Some(slow), Some(zero)) = (&event.kind, slow, zero.get()) {
                            let ready = zero + micros(slow.ready_after(seconds(clock.now() - zero)));
                            // Even a sleep of no time lasts until the timer's next millisecond.
                            if ready > clock.now() {
                                tokio::time::sleep(clock.until(ready)).await;
                            }
                        }
                    }
                    Err(error) => break error,
                }
            };
            note(positions[0].0, Got::Broken { cause: error.to_string() });
        })
    }

    /// Connects a stream's publisher. It offers the load that it is then given.
    pub fn publish(
        &self,
        stream: usize,
        sources: Vec<Endpoint>,
        window: usize,
        valid_for: Option<Duration>,
        confirms: bool,
        flight_gap: Duration,
    ) -> io::Result<oneshot::Sender<Load>> {
        let (this, (give, load)) = (self.clone(), oneshot::channel());
        alone("publisher", async move {
            let confirmer = confirms.then(|| Confirmer::new("", sources.clone()));
            let builder = Publisher::builder(PUBLISHER, sources).window(window).give_up_after(Duration::MAX);
            let (receipts, awaited) = mpsc::unbounded_channel();
            let offer = async {
                let publisher = builder.open().await?;
                this.note(Note::Opened);
                let Ok(load) = load.await else { return Ok(()) };
                let alarm = Alarm::new(LEAST_BETWEEN_RINGS.max(flight_gap / RINGS_A_FLIGHT))?;
                this.offer(stream, publisher, (load, alarm), valid_for, receipts).await
            };
            let (offered, settled) = tokio::join!(offer, this.await_receipts(stream, awaited, confirmer));
            if let Err(error) = settled.and(offered) {
                this.note(Note::PublisherFailed(stream, error.to_string()));
            }
        })?;
        Ok(give)
    }

    async fn offer(
        &self,
        stream: usize,
        mut publisher: Publisher,
        (load, mut alarm): (Load, Alarm),
        valid_for: Option<Duration>,
        receipts: mpsc::UnboundedSender<Receipt>,
    ) -> anyhow::Result<()> {
        // An earlier run of the lab on this host may have got some of the way.
        let committed = publisher.last_request();
        for due in load {
            let (payload, offered) = due.make();
            alarm.sleep(self.clock.until(due.at)).await?;
            self.note(Note::Published(stream, offered));
            if due.request <= committed {
                self.acknowledged(stream, due.request, None);
            } else {
                let receipt = match due.to.is_empty() {
                    true => publisher.send(payload, valid_for).await,
                    false => publisher.send_to(due.to, payload, valid_for).await,
                };
                let _ = receipts.send(receipt?);
            }
        }
        Ok(())
    }

    async fn await_receipts(
        &self,
        stream: usize,
        mut receipts: mpsc::UnboundedReceiver<Receipt>,
        confirmer: Option<Confirmer>,
    ) -> anyhow::Result<()> {
        let mut waits = tokio::task::JoinSet::new();
        while let Some(receipt) = receipts.recv().await {
            let (request, seq) = (receipt.request, receipt.await?.seq);
            self.acknowledged(stream, request, seq);
            if let Some((confirmer, seq)) = confirmer.clone().zip(seq) {
                let this = self.clone();
                let tell = move |lacking| this.published(stream, Published::Confirmed { request, lacking });
                waits.spawn(super::confirming::follow(confirmer, seq, tell));
                while waits.try_join_next().is_some() {}
            }
        }
        // The last batches' waits would end with this thread.
        waits.join_all().await;
        Ok(())
    }

    fn acknowledged(&self, stream: usize, request: u64, seq: Option<u64>) {
        self.published(stream, Published::Acknowledged { request, seq });
    }

    fn published(&self, stream: usize, what: Published) {
        self.note(Note::Published(stream, Stamped { at: self.clock.now(), what }));
    }

    /// Has a source take its stream over, as soon as it can.
    pub fn take_over(&self, node: Endpoint) {
        self.runtime.spawn(async move {
            while async { Client::connect(&node).await?.takeover("").await }.await.is_err() {
                tokio::time::sleep(RETRY).await;
            }
        });
    }

    /// Offers a node a topology, as soon as it runs. It refuses one that is no longer the newest.
    pub fn apply_topology(&self, node: Endpoint, topology: Bytes) {
        self.runtime.spawn(async move {
            let apply = async || Client::connect(&node).await?.apply_topology(topology.clone()).await;
            while let Err(Error::Unavailable(_)) = apply().await {
                tokio::time::sleep(RETRY).await;
            }
        });
    }
}

fn got(kind: &Kind) -> Got {
    match kind {
        Kind::Begin(position) => Got::Begin { seq: position.next },
        Kind::Batch(batch) => Got::Batch {
            seq: batch.seq,
            request: batch.request,
            len: batch.payload.len() as u32,
            hash: digest(&batch.payload),
            age: batch.age.map(|age| age.as_micros() as Micros),
            stale: batch.stale,
        },
        Kind::Gap { seqs, cause: GapCause::Ambiguous, .. } => {
            Got::Ambiguous { first: seqs.start, next: seqs.end }
        }
        Kind::Gap { seqs, cause: GapCause::Expired, .. } => {
            Got::Expired { first: seqs.start, next: seqs.end }
        }
        Kind::Gap { seqs, cause: GapCause::LogRestarted | GapCause::Diverged, .. } => {
            Got::Voided { first: seqs.start, next: seqs.end }
        }
        Kind::Gap { cause: GapCause::Unvouched, .. } => Got::Unvouched,
        Kind::Passed(seqs) => Got::Passed { first: seqs.start, next: seqs.end },
        Kind::NewConsumer => unreachable!("the lab's subscribers are no consumers"),
        Kind::State(State::Live) => Got::Live,
        Kind::State(State::Behind) => Got::Behind,
        Kind::State(State::Silent) => Got::Silent,
    }
}
