//! Subscribing, acknowledging and replying.

use std::ffi::{CString, c_char, c_void};

use bytes::Bytes;
use rankcast_client::{Kind, Position, Start, State, Subscriber};
use tokio::{runtime::Runtime, time::timeout};

use crate::{
    arguments::{RankcastNode, copy, endpoints, given, text},
    millis, runtime,
    status::{Failure, RankcastStatus, attempt, c_string, free_after, refused},
};

/// Reads one stream in order, with no repeat and no silent skip.
pub struct RankcastSubscriber {
    subscriber: Subscriber,
    stream: String,
    /// What the last event points to: its bytes, publisher and position.
    lent: (Bytes, CString, CString),
    runtime: Runtime,
}

/// What happened in a stream.
#[repr(C)]
pub enum RankcastKind {
    /// It begins at `seq`.
    Begin,
    /// No receiver knows this consumer, so the beginning that follows is no resumption.
    NewConsumer,
    Batch,
    /// The numbers from `seq` to before `end` will never come. If there are none, the position had no history.
    Gap,
    /// Those numbers are for other receivers.
    Passed,
    Live,
    Behind,
    /// Nothing recent has come from the source. Fail safe.
    Silent,
}

/// An event. What it points to lasts until the subscriber's next event, or its end.
#[repr(C)]
pub struct RankcastEvent {
    pub kind: RankcastKind,
    pub seq: u64,
    pub end: u64,
    pub data: *const c_void,
    pub size: usize,
    pub publisher: *const c_char,
    /// An upper bound on a batch's age, or UINT64_MAX if none is known. Its publisher may set no limit, so have your own.
    pub age_us: u64,
    /// Do not act on a stale batch.
    pub stale: bool,
    /// Where to resume after this event, or "" if that is not known yet.
    pub position: *const c_char,
}

/// Subscribes at whichever of `count` receivers answers. `from` is "oldest", "now" or an event's position. Unless `consumer`
/// is NULL, it resumes after what was last acknowledged under that name, if anything was. A consumer that has no position is
/// refused "now", at `rankcast_next`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rankcast_subscriber_open(
    receivers: *const RankcastNode,
    count: usize,
    stream: *const c_char,
    from: *const c_char,
    consumer: *const c_char,
    opened: *mut *mut RankcastSubscriber,
) -> RankcastStatus {
    attempt(|| {
        // SAFETY: the header's contract.
        let (stream, from, consumer) = unsafe { (text(stream)?, text(from)?, text(consumer)?) };
        // SAFETY: the header's contract.
        let (receivers, opened) = unsafe { (endpoints(receivers, count)?, opened.as_mut()) };
        let (stream, opened) = (given("stream", stream)?.to_lowercase(), given("opened", opened)?);
        let start = match given("from", from)? {
            "oldest" => Start::Oldest(stream.clone()),
            "now" => Start::Now(stream.clone()),
            other => {
                let position = other.parse().ok().filter(|it: &Position| it.stream.to_lowercase() == stream);
                Start::At(
                    position
                        .ok_or_else(|| refused("`from` must be oldest, now or a position in this stream"))?,
                )
            }
        };
        let mut subscriber =
            consumer.into_iter().fold(Subscriber::new(receivers, [start]).passed(true), Subscriber::named);
        let runtime = runtime()?;
        runtime.block_on(subscriber.begin());
        *opened = Box::into_raw(Box::new(RankcastSubscriber {
            subscriber,
            stream,
            lent: Default::default(),
            runtime,
        }));
        Ok(())
    })
}

/// Waits for the next event.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rankcast_next(
    subscriber: Option<&mut RankcastSubscriber>,
    timeout_ms: u32,
    event: *mut RankcastEvent,
) -> RankcastStatus {
    attempt(|| {
        let RankcastSubscriber { subscriber, stream, lent, runtime } = given("subscriber", subscriber)?;
        let event = given("event", std::ptr::NonNull::new(event))?;
        let next = runtime.block_on(async { timeout(millis(timeout_ms), subscriber.next()).await });
        let next = next.map_err(|_| Failure(RankcastStatus::Timeout, "no event has come".into()))??;
        let (mut age_us, mut stale) = (u64::MAX, false);
        let position = String::from_iter(subscriber.positions().map(Position::to_string));
        (*stream, *lent) = (next.stream, (Bytes::new(), CString::default(), c_string(&position)));
        let (kind, seqs) = match next.kind {
            Kind::Begin(position) => (RankcastKind::Begin, position.next..position.next),
            Kind::NewConsumer => (RankcastKind::NewConsumer, 0..0),
            Kind::Batch(batch) => {
                (age_us, stale) = (batch.age.map_or(age_us, |age| age.as_micros() as u64), batch.stale);
                (lent.0, lent.1) = (batch.payload, c_string(&batch.publisher));
                (RankcastKind::Batch, batch.seq..batch.seq + 1)
            }
            Kind::Gap { seqs, .. } => (RankcastKind::Gap, seqs),
            Kind::Passed(seqs) => (RankcastKind::Passed, seqs),
            Kind::State(State::Live) => (RankcastKind::Live, 0..0),
            Kind::State(State::Behind) => (RankcastKind::Behind, 0..0),
            Kind::State(State::Silent) => (RankcastKind::Silent, 0..0),
        };
        let (data, size, publisher, position) =
            (lent.0.as_ptr().cast(), lent.0.len(), lent.1.as_ptr(), lent.2.as_ptr());
        let next = RankcastEvent {
            kind,
            seq: seqs.start,
            end: seqs.end,
            data,
            size,
            publisher,
            age_us,
            stale,
            position,
        };
        // SAFETY: the header's contract.
        unsafe { event.write(next) };
        Ok(())
    })
}

/// For a consumer that has begun: whether batches that an earlier run had may come again, as after a crash.
#[unsafe(no_mangle)]
pub extern "C" fn rankcast_may_repeat(subscriber: Option<&RankcastSubscriber>) -> bool {
    subscriber.is_some_and(|it| it.subscriber.may_repeat(&it.stream))
}

/// For a consumer: answers a batch with up to 4,096 bytes. Do so before you acknowledge it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rankcast_reply(
    subscriber: Option<&RankcastSubscriber>,
    seq: u64,
    data: *const c_void,
    size: usize,
) -> RankcastStatus {
    attempt(|| {
        let RankcastSubscriber { subscriber, stream, runtime, .. } = given("subscriber", subscriber)?;
        // SAFETY: the header's contract.
        Ok(runtime.block_on(subscriber.reply(stream, seq, unsafe { copy(data, size) }?))?)
    })
}

/// For a consumer: says whether it acts on a batch, or leaves it out. Its publisher hears what was last said before the
/// acknowledgement. If nothing was, a batch is taken unless it is stale.
#[unsafe(no_mangle)]
pub extern "C" fn rankcast_set_taken(
    subscriber: Option<&RankcastSubscriber>,
    seq: u64,
    taken: bool,
) -> RankcastStatus {
    attempt(|| {
        let RankcastSubscriber { subscriber, stream, .. } = given("subscriber", subscriber)?;
        let consumer = subscriber.consumer().ok_or_else(|| refused("only a consumer takes batches"))?;
        consumer.set_taken(stream, seq, taken);
        Ok(())
    })
}

/// For a consumer: acknowledges every event so far, and waits for nothing.
#[unsafe(no_mangle)]
pub extern "C" fn rankcast_ack(subscriber: Option<&RankcastSubscriber>) -> RankcastStatus {
    attempt(|| Ok(given("subscriber", subscriber)?.subscriber.ack()?))
}

/// For a consumer: waits until its acknowledgements are on a receiver's disk. Call it before you close.
#[unsafe(no_mangle)]
pub extern "C" fn rankcast_flush(subscriber: Option<&RankcastSubscriber>) -> RankcastStatus {
    attempt(|| {
        let RankcastSubscriber { subscriber, runtime, .. } = given("subscriber", subscriber)?;
        Ok(runtime.block_on(subscriber.flush())?)
    })
}

/// Frees a subscriber. A consumer first takes up to 0.25 s to tell its receivers that it has ended.
#[unsafe(no_mangle)]
pub extern "C" fn rankcast_subscriber_close(subscriber: Option<Box<RankcastSubscriber>>) {
    free_after(subscriber, |RankcastSubscriber { subscriber, runtime, .. }| {
        _ = runtime.block_on(async { timeout(millis(250), subscriber.close()).await });
    });
}
