//! The `Subscribe` and `Consume` calls. One is polled only while its ring or its HTTP/2 window has room, so the feed's
//! credit follows the client's reading. A client that gives a window of its own is always sent states.

use std::{
    collections::{HashSet, VecDeque},
    task::{Context, Poll},
    time::Duration,
};

use futures_util::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{BoxStream, Fuse},
};
use prost::Message;
use rankcast_client::{
    clock::PeerClock,
    proto::{self, event, gap},
    transport::{EVENT_BYTES, RECALLED},
};
use rankcast_embed::{Delivery, Event, Feed, FeedOptions, GapCause, Start, StreamState};
use rankcast_node::{Handle, now};
use rankcast_order::Head;
use rankcast_ring::Patience;
use rankcast_topology::Signed;
use rankcast_wire::{api::NO_ROOM, decode};
use tonic::{Code, Status};

use crate::{
    access::Identity,
    attended,
    bundle::BUNDLE_BYTES,
    calls::Requests,
    consumers::Consuming,
    quotas::Quota,
    readings,
    ties::{ClientTies, TiedCalls},
};

const MAX_WINDOW_BYTES: usize = 16 << 20;
/// A disk that hangs holds a consumer up no longer than a state may be late.
const TO_SAVE: Duration = Duration::from_millis(250);
/// A client that has been told to subscribe again has done so by then, unless it is far away.
const TO_RETURN: Duration = Duration::from_secs(2);

/// A call of `Consume` has an `owner`, and one through a ring has `patience`.
pub async fn open(
    node: &Handle,
    tied: &TiedCalls,
    owner: Option<&Identity>,
    quota: Quota,
    mut requests: Requests<proto::SubscribeRequest>,
    patience: Option<Patience>,
) -> Result<BoxStream<'static, Result<proto::SubscribeReply, Status>>, Status> {
    let mut first = requests.try_next().await?.unwrap_or_default();
    let clock = PeerClock::new(first.clock_us, now().into());
    if owner.is_none() && first.holder.is_some() {
        return Err(Status::invalid_argument("Subscribe keeps no positions: call Consume"));
    }
    if first.window_bytes > 0 && !first.ended {
        return Err(Status::invalid_argument(
            "`window_bytes` needs `ended` too, or batches could expire unnoticed in the window. Set it, and at a reply that \
             has `ended`, drop what is unread and subscribe again. Upgrade any client library of release 0.5.0",
        ));
    }
    let consuming = owner.map(|owner| Consuming::open(node, owner, &mut first)).transpose()?;
    let starts: Vec<_> = first.starts.into_iter().map(read_start).collect::<Result<_, _>>()?;
    let options = FeedOptions {
        wait_for_missing: first.wait_for_missing,
        timely: first.timely,
        omit_unvouched: !first.all_gaps,
        waited: Duration::from_millis(first.waited_ms.into()),
    };
    let feed = Feed::open(node, starts.iter().map(|(name, start)| (name.as_str(), *start)), options)
        .map_err(|error| Consuming::advise(consuming.as_ref(), status(error)))?;
    let window = (first.window_bytes > 0).then(|| Window::new(first.window_bytes));
    let owed = window.is_some();
    let leases = vec![None; if first.leases { starts.len() } else { 0 }];
    let ties = first.call_id.filter(|_| owed).map(|id| tied.open(id, feed.ties(), (first.clock_us, now())));
    let call = Call {
        feed,
        receiver: consuming.as_ref().map(|_| readings::receiver_id(node)),
        consuming,
        requests: requests.fuse(),
        // What a consumer has read decides what its successor is warned of.
        patience: patience.filter(|_| owner.is_none()),
        clock,
        window,
        leases,
        ties,
        headers: first.headers,
        all_gaps: first.all_gaps,
        passed: first.passed,
        end: None,
        is_cut_short: false,
        owed,
        heard_us: first.clock_us,
        _quota: quota,
    };
    if owner.is_some() {
        // Unless the disk shows that a run has begun, a crash of both would repeat its batches with no warning.
        _ = tokio::time::timeout(TO_SAVE, node.consumers().sync()).await;
    }
    let replies = attended::replies(call, Call::poll_reply, |call, context| {
        if let Err(end) = call.take_requests(context) {
            call.end = Some(end);
        }
    });
    Ok(replies.boxed())
}

struct Call {
    feed: Feed,
    consuming: Option<Consuming>,
    /// The receiver's id, until a consumer has been told it.
    receiver: Option<String>,
    requests: Fuse<Requests<proto::SubscribeRequest>>,
    /// Set while no publisher waits for receipts, so that reports of reading wake nobody.
    patience: Option<Patience>,
    clock: PeerClock,
    window: Option<Window>,
    /// The end of each stream's lease as it was last sent, if the client takes leases.
    leases: Vec<Option<u64>>,
    ties: Option<ClientTies>,
    headers: bool,
    all_gaps: bool,
    passed: bool,
    /// What ends the call, once the events before it have been sent.
    end: Option<Status>,
    /// Whether its feed has ended while the client had unread batches. The call then stays open, so that receipts still
    /// wait for a reader that is busy.
    is_cut_short: bool,
    /// Whether a request waits for a reply.
    owed: bool,
    /// The clock in the last request.
    heard_us: u64,
    _quota: Quota,
}

impl Call {
    fn take_requests(&mut self, context: &mut Context<'_>) -> Result<(), Status> {
        self.patience.iter().for_each(|it| it.set(!self.is_cut_short && !self.feed.is_awaited()));
        while let Poll::Ready(Some(request)) = self.requests.poll_next_unpin(context) {
            let request = request?;
            // Such a one may have lain in the ring, and its clock would make ages too high.
            if !request.only_read {
                self.clock.hear(request.clock_us, now().into());
                self.ties.iter_mut().for_each(|ties| ties.hear(request.clock_us, now()));
                (self.heard_us, self.owed) = (request.clock_us, self.owed || self.window.is_some());
            }
            for stream in &self.own_streams(&request.leave) {
                self.feed.leave(stream);
                self.consuming.iter_mut().for_each(|consuming| consuming.leave(stream));
            }
            if let Some(window) = &mut self.window {
                self.feed.confirm(window.advance(request.read));
                self.consuming.iter().for_each(|consuming| consuming.note_alive(&self.feed, true));
            }
        }
        Ok(())
    }

    /// The events that are ready. It never waits for more.
    fn poll_reply(&mut self, context: &mut Context<'_>) -> Poll<Result<proto::SubscribeReply, Status>> {
        self.consuming.iter_mut().try_for_each(|consuming| consuming.check_held(context))?;
        self.end.clone().map_or(Ok(()), Err)?;
        self.take_requests(context)?;
        if self.is_cut_short {
            return Poll::Pending;
        }
        // A client with no window need send nothing more, so only the call's going on can show that it is there.
        if let (Some(consuming), None) = (&self.consuming, &self.window) {
            consuming.note_alive(&self.feed, false);
        }
        // Read before the feed works out ages and states, so that they still hold at this reading.
        let as_of_us = self.clock.at_least(now().into());
        let (mut events, mut bytes) = (Vec::new(), 0);
        while bytes < BUNDLE_BYTES {
            let polled = self.poll_event(context);
            if let (Some(consuming), Poll::Ready(Ok(event))) = (&mut self.consuming, &polled) {
                consuming.note_sending(event, self.feed.history());
            }
            let event = match polled {
                Poll::Ready(Ok(event)) if !self.all_gaps && may_hide_a_fork(&event.delivery) => {
                    self.end = Some(Status::failed_precondition(format!(
                        "stream {}: its log was restarted, and lacks batches that this subscriber took. Their numbers may have \
                         been used again for others. Subscribe from `now` or `oldest`",
                        event.stream
                    )));
                    context.waker().wake_by_ref();
                    break;
                }
                Poll::Ready(Ok(Event {
                    stream,
                    delivery: Delivery::Gap { seqs, cause: GapCause::Passed, .. },
                })) if self.passed => {
                    let passed =
                        proto::Passed { first: seqs.start, next: seqs.end, history: self.feed.history() };
                    proto::Event { stream: stream.to_string(), kind: Some(event::Kind::Passed(passed)) }
                }
                Poll::Ready(Ok(event)) => {
                    to_proto(event, &self.feed, as_of_us, self.headers, self.ties.is_some())
                }
                Poll::Ready(Err(_)) if self.feed.is_recalled() => {
                    return Poll::Ready(self.end_with(Status::unavailable(RECALLED)));
                }
                Poll::Ready(Err(error)) if events.is_empty() => {
                    return Poll::Ready(
                        self.end_with(Consuming::advise(self.consuming.as_ref(), status(error))),
                    );
                }
                // A feed that has ended says so again at the next poll.
                _ => break,
            };
            bytes += event.encoded_len();
            events.push(event);
        }
        self.consuming.iter_mut().try_for_each(|consuming| consuming.note_sent(&mut events))?;
        // Read after the states, so that none goes out ahead of its lease.
        let leases = self.changed_leases();
        let missing: Vec<_> = self.feed.take_missing().iter().map(ToString::to_string).collect();
        let is_due =
            std::mem::take(&mut self.owed) || !(events.is_empty() && leases.is_empty() && missing.is_empty());
        // A client with nothing unread has no use for a tie.
        let has_unread = self.window.as_ref().is_some_and(|window| window.used > 0);
        let ties = self.ties.as_mut().filter(|_| has_unread).map_or(Vec::new(), |it| it.changed(now()));
        if !is_due && ties.is_empty() {
            return Poll::Pending;
        }
        Poll::Ready(Ok(proto::SubscribeReply {
            events,
            as_of_us: self.window.as_ref().map(|_| as_of_us),
            heard_us: self.window.as_ref().map(|_| self.heard_us),
            leases,
            missing,
            receiver: self.receiver.take().unwrap_or_default(),
            ties,
            ended: String::new(),
        }))
    }

    /// The last reply, once the feed has ended.
    fn end_with(&mut self, end: Status) -> Result<proto::SubscribeReply, Status> {
        self.is_cut_short =
            end.code() == Code::Unavailable && self.window.as_ref().is_some_and(|it| it.used > 0);
        if self.is_cut_short {
            return Ok(proto::SubscribeReply { ended: end.message().into(), ..Default::default() });
        }
        Err(end)
    }

    /// The call's streams that are among these names.
    fn own_streams(&self, names: &[String]) -> Vec<String> {
        let names: HashSet<_> = names.iter().map(String::as_str).collect();
        self.feed
            .leases()
            .map(|(stream, _)| stream)
            .filter(|stream| names.contains(stream))
            .map(Into::into)
            .collect()
    }

    /// Each names a moment on the client's clock, so no delay on its way can lengthen it.
    fn changed_leases(&mut self) -> Vec<proto::Lease> {
        let changed = self.leases.iter_mut().zip(self.feed.leases()).filter_map(|(sent, (stream, until))| {
            let until_us = self.clock.at_least(until.into());
            (sent.replace(until_us) != Some(until_us))
                .then(|| proto::Lease { stream: stream.into(), until_us })
        });
        changed.collect()
    }

    fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Result<Event, rankcast_embed::Error>> {
        // What the client holds back of one stream must not keep the others out.
        let windows = 1 + usize::from(self.ties.as_ref().is_some_and(ClientTies::may_block_others));
        match &mut self.window {
            None => self.feed.poll_recv(context),
            Some(window) if window.used >= windows * window.size => self.feed.poll_notice(context),
            Some(window) => self.feed.poll_lend(context).map_ok(|event| {
                window.charge(&event.delivery);
                event
            }),
        }
    }
}

/// A receiver with no subscriber confirms all that it has, so it must not seem to have none while the client returns.
impl Drop for Call {
    fn drop(&mut self) {
        if let (true, Ok(runtime)) = (self.is_cut_short, tokio::runtime::Handle::try_current()) {
            let place = self.feed.hold_place();
            runtime.spawn(tokio::time::sleep(TO_RETURN).map(|()| drop(place)));
        }
    }
}

/// The batches and gaps that have been sent, and that the client's application has not taken.
struct Window {
    size: usize,
    used: usize,
    costs: VecDeque<usize>,
    read: u64,
}

impl Window {
    fn new(size: u32) -> Self {
        Self { size: MAX_WINDOW_BYTES.min(size as usize), used: 0, costs: VecDeque::new(), read: 0 }
    }

    fn charge(&mut self, delivery: &Delivery) {
        let cost = match delivery {
            Delivery::Batch { batch, .. } => EVENT_BYTES + batch.payload().len(),
            Delivery::Gap { .. } => EVENT_BYTES,
            Delivery::Begin(_) | Delivery::State(_) => return,
        };
        self.used += cost;
        self.costs.push_back(cost);
    }

    /// Takes the client's count, and returns how many more that is.
    fn advance(&mut self, read: u64) -> usize {
        let more = read.saturating_sub(self.read).min(self.costs.len() as u64);
        self.used -= self.costs.drain(..more as usize).sum::<usize>();
        self.read += more;
        more as usize
    }
}

/// Whether it is a diverged gap in a log that still has batches from before its restart. Those may not be the subscriber's.
fn may_hide_a_fork(delivery: &Delivery) -> bool {
    let Delivery::Gap { cause: GapCause::Diverged, seqs, notice } = delivery else { return false };
    let head = decode::<Signed<Head>>(notice).and_then(|signed| signed.peek().ok());
    !head.is_some_and(|head| {
        head.extent.voids.iter().any(|void| void.start == 1 && void.contains(&seqs.start))
    })
}

pub fn read_start(start: proto::Start) -> Result<(String, Start), Status> {
    use proto::start::Kind;
    match start.kind {
        Some(Kind::At(position)) => {
            let history = position.history();
            let proto::Position { deployment, stream, next, .. } = position;
            let deployment = deployment.parse().map_err(|cause| {
                Status::invalid_argument(format!("the position in stream {stream:?} is damaged: {cause}"))
            })?;
            Ok((stream, Start::After { deployment, next, history }))
        }
        Some(Kind::Oldest(stream)) => Ok((stream, Start::Oldest)),
        Some(Kind::Now(stream)) => Ok((stream, Start::Now)),
        None => Err(Status::invalid_argument("there is no default start: give a position, oldest or now")),
    }
}

pub fn status(error: rankcast_embed::Error) -> Status {
    match error {
        // Calls that their clients have given up in an outage hold their places until the connections are closed.
        rankcast_embed::Error::Refused(reason) if reason.starts_with(NO_ROOM) => Status::unavailable(reason),
        rankcast_embed::Error::Refused(reason) => Status::failed_precondition(reason),
        other => Status::unavailable(other.to_string()),
    }
}

/// Converts the event that `feed` has just returned.
fn to_proto(event: Event, feed: &Feed, as_of_us: u64, headers: bool, stamps: bool) -> proto::Event {
    let (stream, history) = (event.stream.to_string(), feed.history());
    let kind = match event.delivery {
        Delivery::Begin(next) => event::Kind::Begin(proto::Position {
            deployment: feed.deployment().to_string(),
            stream: stream.clone(),
            next,
            last: (history != 0).then(|| proto::LastBatch { seq: next - 1, history }),
        }),
        Delivery::Batch { batch, age, stale } => event::Kind::Batch(proto::Batch {
            seq: batch.seq(),
            payload: batch.payload().clone(),
            publisher: batch.info().publisher.clone(),
            request: batch.info().request,
            valid_for_ms: batch.info().valid_for_ms,
            age: age.map(|age| proto::Age { at_most_us: age.as_micros() as u64, as_of_us }),
            stamp: age.filter(|_| stamps).map(|_| proto::Stamp {
                epoch: batch.header().epoch,
                time_us: feed.stamp(&stream, batch.header()).0,
            }),
            stale,
            history,
            header: if headers { batch.attestation() } else { Default::default() },
        }),
        Delivery::Gap { seqs, cause, notice } => {
            let (diverged, passed) = (cause == GapCause::Diverged, cause == GapCause::Passed);
            let ambiguous = cause == GapCause::Ambiguous;
            // Clients know only these two causes, and tell the others apart by the flags.
            let cause = match cause {
                GapCause::Expired | GapCause::Unvouched | GapCause::Passed | GapCause::Ambiguous => {
                    gap::Cause::Expired
                }
                GapCause::LogRestarted | GapCause::Diverged => gap::Cause::LogRestarted,
            };
            event::Kind::Gap(proto::Gap {
                first: seqs.start,
                next: seqs.end,
                cause: cause.into(),
                notice,
                history,
                diverged,
                passed,
                ambiguous,
            })
        }
        Delivery::State(state) => event::Kind::State(match state {
            StreamState::Live => proto::State::Live.into(),
            StreamState::Behind => proto::State::Behind.into(),
            StreamState::Silent => proto::State::Silent.into(),
        }),
    };
    proto::Event { stream, kind: Some(kind) }
}
