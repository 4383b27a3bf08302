//! A subscriber's name, and the acknowledgements that it sends to every listed receiver.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use tokio::{
    sync::watch,
    task::{AbortHandle, JoinSet},
    time::{Instant, sleep, timeout, timeout_at},
};

use super::{
    ledger::Ledger,
    repeats::Answers,
    run::{REPEAT, RETRY, Run},
};
use crate::{
    Endpoint, Error, Event, Kind, Position,
    error::NO_NOW,
    proto::{self, start},
};

/// Acknowledgements within this time go together, so that a quick reader makes few calls.
const GATHER: Duration = Duration::from_millis(1);
/// How long a flush waits for the other receivers, once one has answered.
const TO_FOLLOW: Duration = Duration::from_secs(1);
/// How long a flush waits for a disk: less than a service manager's patience with a stop.
const TO_ANSWER: Duration = Duration::from_secs(4);
/// How long a reply waits for its receiver: as long as a publisher does by default.
const TO_REPLY: Duration = Duration::from_secs(10);
/// A batch can be answered until its stream has changed receivers so many times.
const ORIGINS: usize = 16;
/// A program may read so many runs of others' batches ahead of its acknowledgements, which then still pass each.
const PASSED_RUNS: usize = 4096;

/// The consumer that an RTU's gateway is. It has no use for batches from before it started, so it alone may begin at `now`.
pub const GATEWAY_CONSUMER: &str = "iec104";
/// The largest reply.
pub const MAX_REPLY_BYTES: usize = 4096;

/// Refuses a start at `now` that no position has taken the place of. A consumer whose position was lost looks like a new
/// one, and would skip all that came meanwhile. Clients and receivers both check this.
pub fn check_consumers_starts(name: &str, starts: &[proto::Start]) -> Result<(), Error> {
    let now = starts.iter().find_map(|start| match &start.kind {
        Some(start::Kind::Now(stream)) if !name.eq_ignore_ascii_case(GATEWAY_CONSUMER) => Some(stream),
        _ => None,
    });
    now.map_or(Ok(()), |stream| {
        Err(Error::Refused(format!(
            "{NO_NOW}, or it would skip batches whenever its position was lost. Consumer {name} has no position in stream \
             {stream}, so start it at `oldest`. To begin at the newest batch, first run \
             `rankcast subscribe RECEIVER --consumer {name} --from now --count 0` once, as the same user"
        )))
    })
}

/// Acknowledges for a [`Subscriber`](crate::Subscriber), from any task or thread. Clones share their state.
#[derive(Clone)]
pub struct Consumer {
    pub(super) run: Arc<Run>,
    streams: watch::Sender<Vec<Stream>>,
    /// The tasks that send acknowledgements. They end when the last clone does, or at a flush once the subscriber is gone.
    tasks: Arc<OnceLock<Vec<AbortHandle>>>,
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
        let run = Run::new(name, receivers).into();
        Self { run, streams: watch::Sender::default(), tasks: Arc::default() }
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

    /// The random number by which receivers know this run, as [`proto::Holder::instance`].
    pub fn instance(&self) -> u64 {
        self.run.holder().instance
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
        let request = proto::SendReplyRequest { holder: None, stream: stream.into(), seq, payload };
        let (due, mut cause) =
            (Instant::now() + TO_REPLY, "the receiver has not taken the reply in time".to_owned());
        while Instant::now() < due {
            let send = async {
                let (mut client, holder) = (self.run.client(receiver).await?.0, self.run.holder());
                let rank = holder.started_us;
                let request = proto::SendReplyRequest { holder: Some(holder), ..request.clone() };
                client.send_reply(request).await.map_err(|status| self.run.failed(rank, status))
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
    /// Call it before you exit. If it fails, as it does after 4 s, the next start may repeat batches. Once the subscriber
    /// is gone, nothing is sent after a flush but by another.
    pub async fn flush(&self) -> Result<(), Error> {
        if self.run.has_ended() {
            self.tasks.get().into_iter().flatten().for_each(AbortHandle::abort);
        }
        let positions = acknowledged(&self.streams.borrow());
        if positions.is_empty() {
            return Ok(());
        }
        let late = || Err(Error::Unavailable("no receiver has saved the position in time".into()));
        let mut calls = JoinSet::new();
        for receiver in self.run.receivers() {
            let (run, positions) = (self.run.clone(), positions.clone());
            calls.spawn(async move {
                // On a long line, connecting alone takes longer than a disk may.
                run.client(receiver).await?;
                timeout(TO_ANSWER, run.tell(receiver, positions, true)).await.unwrap_or_else(|_| late())
            });
        }
        let mut saved = late();
        while saved.is_err()
            && let Some(Ok(answer)) = calls.join_next().await
        {
            saved = answer;
        }
        _ = timeout(TO_FOLLOW, async { while calls.join_next().await.is_some() {} }).await;
        self.check_held().and(saved)
    }

    /// Whether the application has had all before this position.
    pub(super) fn has_returned(&self, position: &Position) -> bool {
        self.streams.borrow().iter().any(|stream| stream.has_returned(position))
    }

    /// Fails once the name has a newer holder.
    pub(super) fn check_held(&self) -> Result<(), Error> {
        self.run.check_held()
    }

    /// Notes that the subscriber is gone, and has the receivers told how far its application read.
    pub(super) fn end(&self) {
        self.streams.send_modify(|streams| {
            self.run.end(
                streams.iter().filter_map(|it| Some((it.position.stream.clone(), it.returned?))).collect(),
            );
        });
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
        let spawn = |receiver| tokio::spawn(keep_told(self.run.clone(), receiver, self.streams.subscribe()));
        self.tasks.get_or_init(|| self.run.receivers().map(|it| spawn(it).abort_handle()).collect());
    }

    /// Makes the first request of a subscription at a receiver into this consumer's. If a stream is to begin, it
    /// returns what the receivers said.
    pub(super) async fn introduce(
        &self,
        receiver: usize,
        first: &mut proto::SubscribeRequest,
    ) -> Result<Answers, Error> {
        let begun: Vec<_> = self.streams.borrow().iter().map(|stream| stream.position.clone()).collect();
        let mut answers = Vec::new();
        let given = first.starts.clone();
        for kind in first.starts.iter_mut().filter_map(|start| start.kind.as_mut()) {
            let (start::Kind::At(Position { stream, .. })
            | start::Kind::Oldest(stream)
            | start::Kind::Now(stream)) = kind;
            let stream = stream.clone();
            if let Some(position) = begun.iter().find(|position| position.stream == stream) {
                first.acknowledged.push(position.clone());
                continue;
            }
            // The receiver that is called may have been away, or have lost its disk.
            if answers.is_empty() {
                let starts = if first.wait_for_missing { Vec::new() } else { given.clone() };
                answers = self.run.claim_all(receiver, starts).await?;
            }
            // Its position would otherwise be passed over, should it answer after all.
            answers[receiver].as_ref().map_err(Error::clone)?;
            let is_same = |position: &&Position| position.stream.to_lowercase() == stream.to_lowercase();
            let kept = answers.iter().flatten().flat_map(|it| &it.acknowledged).filter(is_same);
            let beginnings = answers.iter().flatten().flat_map(|it| &it.begun).filter(is_same);
            if let Some(furthest) = kept.max_by_key(|position| position.next) {
                let position = Position { stream, ..furthest.clone() };
                first.acknowledged.push(position.clone());
                *kind = start::Kind::At(position);
            } else if matches!(kind, start::Kind::Now(_))
                && let Some(earliest) = beginnings.min_by_key(|position| position.next)
            {
                *kind = start::Kind::At(Position { stream, ..earliest.clone() });
            }
        }
        check_consumers_starts(&self.run.holder().name, &first.starts)?;
        if first.starts != given {
            // The name's last holder may have reached that position meanwhile.
            first.waited_ms = 0;
        }
        self.run.claim(receiver, Vec::new()).await?;
        first.holder = Some(self.run.holder());
        Ok(Answers(answers))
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

/// Sends one receiver each acknowledgement, or the latest of those that came while it was busy. Once the subscriber is gone it
/// neither retries nor repeats, as an operator may by then have deleted the consumer.
async fn keep_told(run: Arc<Run>, receiver: usize, mut streams: watch::Receiver<Vec<Stream>>) {
    while run.check_held().is_ok() {
        let positions = acknowledged(&streams.borrow_and_update());
        let is_told = run.tell(receiver, positions, false).await.is_ok();
        let [pause, patience] = if is_told { [GATHER, REPEAT] } else { [RETRY, Duration::ZERO] };
        sleep(pause).await;
        let woken = match timeout(patience, streams.changed()).await {
            Ok(changed) if is_told || changed.is_err() => changed,
            _ if run.has_ended() => streams.changed().await,
            _ => Ok(()),
        };
        if woken.is_err() {
            break;
        }
    }
}

fn acknowledged(streams: &[Stream]) -> Vec<Position> {
    streams.iter().filter(|stream| stream.returned.is_some()).map(|stream| stream.position.clone()).collect()
}
