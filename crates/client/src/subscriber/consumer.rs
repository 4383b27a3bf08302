//! A subscriber's name, and the acknowledgements that it sends to every listed receiver.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Once, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use tokio::{
    sync::{OnceCell, watch},
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};
use tonic::{Code, Status};

use super::ledger::Ledger;
use crate::{
    Client, Endpoint, Error, Event, Kind, Position,
    proto::{self, start},
};

/// Acknowledgements within this time go together, so that a quick reader makes few calls.
const GATHER: Duration = Duration::from_millis(1);
/// How soon a receiver that failed is tried again, and how often an idle one is told again, in case it has lost its disk.
const RETRY: Duration = Duration::from_millis(250);
const REPEAT: Duration = Duration::from_secs(5);
/// How long a start or a flush waits for the other receivers, once one has answered.
const TO_FOLLOW: Duration = Duration::from_secs(1);
/// How long it waits for any: less than a service manager's patience with a stop.
const TO_ANSWER: Duration = Duration::from_secs(4);
/// How long a reply waits for its receiver: as long as a publisher does by default.
const TO_REPLY: Duration = Duration::from_secs(10);
/// A batch can be answered until its stream has changed receivers so many times.
const ORIGINS: usize = 16;
/// A program may read so many runs of others' batches ahead of its acknowledgements, which then still pass each.
const PASSED_RUNS: usize = 4096;

/// The largest reply.
pub const MAX_REPLY_BYTES: usize = 4096;

/// Acknowledges for a [`Subscriber`](crate::Subscriber), from any task or thread. Clones share their state.
#[derive(Clone)]
pub struct Consumer {
    run: Arc<Run>,
    streams: watch::Sender<Vec<Stream>>,
}

/// What the tasks that send acknowledgements share. They end when the last [`Consumer`] does.
struct Run {
    name: String,
    started_us: u64,
    receivers: Vec<(Endpoint, OnceCell<Client>)>,
    tasks: Once,
    /// Whether a receiver has given it the name.
    has_held: AtomicBool,
    replaced: OnceLock<String>,
    ledger: Ledger,
}

struct Stream {
    /// Its beginning, until something is acknowledged.
    position: Position,
    /// The first number that the application has not had, once it has had the beginning.
    returned: Option<u64>,
    /// From which number on batches have come from which receiver.
    origins: Vec<(u64, usize)>,
    /// The runs of batches beyond `position` that were for others: each one's first number, and the position after it.
    passed: VecDeque<(u64, Position)>,
}

impl Consumer {
    pub(super) fn new(name: String, receivers: &[Endpoint]) -> Self {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let run = Run {
            name,
            started_us: (since_1970.as_micros() as u64).max(1),
            receivers: receivers.iter().map(|receiver| (receiver.clone(), OnceCell::new())).collect(),
            tasks: Once::new(),
            has_held: false.into(),
            replaced: OnceLock::new(),
            ledger: Ledger::default(),
        };
        Self { run: run.into(), streams: watch::Sender::default() }
    }

    /// Acknowledges all that came before a position which [`positions`](crate::Subscriber::positions) gave. It waits for
    /// nothing. A position below an earlier one has no effect.
    pub fn ack(&self, position: &Position) -> Result<(), Error> {
        self.check_held()?;
        if !self.has_returned(position) {
            return Err(Error::Refused(format!("the subscriber has not reached {position}")));
        }
        self.streams.send_if_modified(|streams| {
            let stream = streams.iter_mut().find(|it| it.position.stream == position.stream);
            stream.is_some_and(|stream| stream.acknowledge(position))
        });
        Ok(())
    }

    /// See [`Batch::set_taken`](crate::Batch::set_taken).
    pub fn set_taken(&self, stream: &str, seq: u64, is_taken: bool) {
        self.ledger().mark(stream).set_taken(seq, is_taken);
    }

    pub(super) fn ledger(&self) -> &Ledger {
        &self.run.ledger
    }

    /// Batches that are for others need no acknowledgement of their own. The receivers hear of it at the next repeat.
    pub(super) fn pass(&self, first: u64, after: &Position) {
        self.streams.send_if_modified(|streams| {
            for stream in streams.iter_mut().filter(|it| it.position.stream == after.stream) {
                let joined = stream.passed.pop_back_if(|(_, earlier)| earlier.next == first);
                stream.passed.drain(..usize::from(stream.passed.len() == PASSED_RUNS));
                stream.passed.push_back((joined.map_or(first, |(first, _)| first), after.clone()));
                stream.acknowledge(&stream.position.clone());
            }
            false
        });
    }

    /// Answers a batch, for its publisher. Call it before you acknowledge the batch. It returns once the receiver that
    /// delivered the batch holds the reply, and fails after 10 s. A receiver's first reply to a batch stands.
    pub async fn reply(&self, stream: &str, seq: u64, payload: Bytes) -> Result<(), Error> {
        if payload.len() > MAX_REPLY_BYTES {
            return Err(Error::Refused(format!("a reply holds {MAX_REPLY_BYTES} bytes at most")));
        }
        let origin = self
            .streams
            .borrow()
            .iter()
            .find(|it| it.position.stream == stream)
            .and_then(|it| it.origin(seq));
        let receiver = origin.ok_or_else(|| {
            Error::Refused(format!("the subscriber has not returned batch {seq} of stream {stream}"))
        })?;
        let request =
            proto::SendReplyRequest { holder: Some(self.run.holder()), stream: stream.into(), seq, payload };
        let (due, mut cause) =
            (Instant::now() + TO_REPLY, "the receiver has not taken the reply in time".to_owned());
        while Instant::now() < due {
            let send = async {
                self.run
                    .client(receiver)
                    .await?
                    .0
                    .send_reply(request.clone())
                    .await
                    .map_err(|it| self.run.failed(it))
            };
            match timeout_at(due, send).await {
                Ok(Err(Error::Unavailable(latest))) => cause = latest,
                Ok(sent) => return sent.map(drop),
                Err(_) => break,
            }
            sleep(RETRY).await;
        }
        Err(Error::Unavailable(cause))
    }

    /// Waits until all that has been acknowledged is on a receiver's disk, and gives the other receivers a second more.
    /// Call it before you exit. If it fails, as it does after 4 s, the next start may repeat batches.
    pub async fn flush(&self) -> Result<(), Error> {
        let positions = acknowledged(&self.streams.borrow());
        if positions.is_empty() {
            return Ok(());
        }
        let answers = self.run.tell_all(positions, true).await;
        self.check_held()?;
        let none = Err(Error::Unavailable("no receiver has saved the position in time".into()));
        answers.into_iter().map(|answer| answer.map(drop)).reduce(Result::or).unwrap_or(none)
    }

    /// Whether the application has had all before this position.
    pub(super) fn has_returned(&self, position: &Position) -> bool {
        self.streams.borrow().iter().any(|stream| stream.has_returned(position))
    }

    /// Fails once the name has a newer holder.
    pub(super) fn check_held(&self) -> Result<(), Error> {
        self.run.replaced.get().map_or(Ok(()), |reason| Err(Error::Refused(reason.clone())))
    }

    /// Notes where a stream has begun.
    pub(super) fn begin(&self, position: Position) {
        self.streams.send_modify(|streams| {
            streams.push(Stream { position, returned: None, origins: Vec::new(), passed: VecDeque::new() })
        });
    }

    /// Notes that the application has had an event. A beginning then counts as acknowledged.
    pub(super) fn returned(&self, Event { stream, kind }: &Event, receiver: usize) {
        let next = match kind {
            Kind::Begin(position) => position.next,
            Kind::Batch(batch) => batch.seq + 1,
            Kind::Gap { seqs, .. } | Kind::Passed(seqs) => seqs.end,
            _ => return,
        };
        self.streams.send_if_modified(|streams| {
            let stream = streams.iter_mut().find(|it| it.position.stream == *stream);
            stream.is_some_and(|stream| {
                if matches!(kind, Kind::Batch(_))
                    && stream.origins.last().is_none_or(|last| last.1 != receiver)
                {
                    stream.origins.drain(..usize::from(stream.origins.len() == ORIGINS));
                    stream.origins.push((next - 1, receiver));
                }
                stream.returned.replace(next).is_none()
            })
        });
        self.run.tasks.call_once(|| {
            for receiver in 0..self.run.receivers.len() {
                tokio::spawn(self.run.clone().keep_told(receiver, self.streams.subscribe()));
            }
        });
    }

    /// Makes a subscription's first request into this consumer's.
    pub(super) async fn introduce(&self, first: &mut proto::SubscribeRequest) {
        let begun: Vec<_> = self.streams.borrow().iter().map(|stream| stream.position.clone()).collect();
        let mut answers = None;
        for kind in first.starts.iter_mut().filter_map(|start| start.kind.as_mut()) {
            let (start::Kind::At(Position { stream, .. })
            | start::Kind::Oldest(stream)
            | start::Kind::Now(stream)) = kind;
            let stream = stream.clone();
            if let Some(position) = begun.iter().find(|position| position.stream == stream) {
                first.acknowledged.push(position.clone());
            } else if self.run.receivers.len() > 1 {
                // The receiver that is called may have been away, or have lost its disk.
                let answers = match &answers {
                    Some(answers) => answers,
                    None => answers.insert(self.run.tell_all(Vec::new(), false).await),
                };
                let kept = answers.iter().flatten().flat_map(|consumer| &consumer.acknowledged);
                let same = kept.filter(|position| position.stream.to_lowercase() == stream.to_lowercase());
                let heard = answers.iter().filter(|answer| !matches!(answer, Err(Error::Unavailable(_))));
                if let Some(furthest) = same.max_by_key(|position| position.next) {
                    let position = Position { stream, ..furthest.clone() };
                    first.acknowledged.push(position.clone());
                    *kind = start::Kind::At(position);
                } else if matches!(kind, start::Kind::Now(_)) && heard.count() < self.run.receivers.len() {
                    // One that has not answered may hold a position, which `now` would pass.
                    *kind = start::Kind::Oldest(stream);
                }
            }
        }
        first.holder = Some(self.run.holder());
    }

    /// Takes note of how a call ended.
    pub(super) fn failed(&self, status: Status) -> Error {
        self.run.failed(status)
    }

    /// Takes note of how a call began.
    pub(super) fn opened<T>(&self, call: Result<T, Status>) -> Result<T, Error> {
        let call = call.map_err(|status| self.run.failed(status))?;
        self.run.has_held.store(true, SeqCst);
        Ok(call)
    }
}

impl Stream {
    /// Returns whether the position has moved.
    fn acknowledge(&mut self, position: &Position) -> bool {
        let reached = self.passed.partition_point(|(first, _)| *first <= position.next);
        let passed = self.passed.drain(..reached).next_back().filter(|(_, after)| position.next < after.next);
        let (kept, position) = (&mut self.position, passed.as_ref().map_or(position, |(_, after)| after));
        let moves = kept.next <= position.next && kept != position;
        if moves {
            (kept.next, kept.last) = (position.next, position.last);
        }
        moves
    }

    fn origin(&self, seq: u64) -> Option<usize> {
        let origin = self.origins.iter().rfind(|(first, _)| *first <= seq && Some(seq) < self.returned);
        origin.map(|&(_, receiver)| receiver)
    }

    fn has_returned(&self, position: &Position) -> bool {
        (&self.position.deployment, &self.position.stream) == (&position.deployment, &position.stream)
            && self.returned >= Some(position.next)
    }
}

impl Run {
    fn holder(&self) -> proto::Holder {
        proto::Holder {
            name: self.name.clone(),
            started_us: self.started_us,
            returning: self.has_held.load(SeqCst),
        }
    }

    fn failed(&self, status: Status) -> Error {
        match status.code() {
            Code::Aborted => Error::Refused(self.replaced.get_or_init(|| status.message().into()).clone()),
            Code::Unimplemented => Error::Refused("this receiver keeps no consumers; upgrade it".into()),
            _ => status.into(),
        }
    }

    /// It connects again by itself.
    async fn client(&self, receiver: usize) -> Result<Client, Error> {
        let (endpoint, client) = &self.receivers[receiver];
        client.get_or_try_init(|| Client::connect(endpoint)).await.cloned()
    }

    async fn tell(
        &self,
        receiver: usize,
        positions: Vec<Position>,
        sync: bool,
    ) -> Result<proto::Consumer, Error> {
        let mut client = self.client(receiver).await?.0;
        let readings = self.ledger.readings(receiver, &positions);
        let request = proto::AcknowledgeRequest {
            holder: Some(self.holder()),
            positions: positions.clone(),
            sync,
            readings,
        };
        let consumer = client.acknowledge(request).await.map_err(|status| self.failed(status))?;
        self.ledger.told(receiver, &positions);
        Ok(consumer.into_inner())
    }

    /// The answers that come in time.
    async fn tell_all(
        self: &Arc<Self>,
        positions: Vec<Position>,
        sync: bool,
    ) -> Vec<Result<proto::Consumer, Error>> {
        let (mut calls, mut answers, mut due) = (JoinSet::new(), Vec::new(), Instant::now() + TO_ANSWER);
        for receiver in 0..self.receivers.len() {
            let (run, positions) = (self.clone(), positions.clone());
            calls.spawn(async move { run.tell(receiver, positions, sync).await });
        }
        while let Ok(Some(Ok(answer))) = timeout_at(due, calls.join_next()).await {
            if answer.is_ok() {
                due = due.min(Instant::now() + TO_FOLLOW);
            }
            answers.push(answer);
        }
        answers
    }

    /// Sends one receiver each acknowledgement, or the latest of those that came while it was busy.
    async fn keep_told(self: Arc<Self>, receiver: usize, mut streams: watch::Receiver<Vec<Stream>>) {
        while self.replaced.get().is_none() {
            let positions = acknowledged(&streams.borrow_and_update());
            let is_told = self.tell(receiver, positions, false).await.is_ok();
            let [pause, patience] = if is_told { [GATHER, REPEAT] } else { [RETRY, Duration::ZERO] };
            sleep(pause).await;
            if let Ok(Err(_)) = timeout(patience, streams.changed()).await {
                break;
            }
        }
    }
}

fn acknowledged(streams: &[Stream]) -> Vec<Position> {
    streams.iter().filter(|stream| stream.returned.is_some()).map(|stream| stream.position.clone()).collect()
}
