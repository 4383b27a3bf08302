//! A subscription that outlives its connections.

mod ages;
mod consumer;
mod cursor;
mod detour;
mod homing;
mod intake;
mod ledger;
mod reading;
mod repeats;
mod run;
mod states;

use std::{future::poll_fn, task::Poll, time::Duration};

pub use self::{
    consumer::{Consumer, GATEWAY_CONSUMER, MAX_REPLY_BYTES, check_consumers_starts},
    ledger::Mark,
};
use self::{
    cursor::Cursor,
    reading::{Reading, Step},
};
use crate::{
    Endpoint, Error, Event, Kind, Position, Start, clock,
    endpoint::{Rotation, TO_NOTICE},
};

/// Reads streams in order, with no repeat and no silent skip.
///
/// It reports a stream as silent 3.5 s after the source was last heard, even if its receiver cannot.
/// When it loses its receiver it reports each stream as [`Silent`](crate::State::Silent), then resumes from its
/// own position at whichever listed receiver answers. It reads only as fast as [`next`](Self::next)
/// is called, and states go ahead of the batches that are unread.
///
/// A stream that stays silent tries the other listed receivers, and one that is deleted is silent. Neither
/// disturbs the other streams.
pub struct Subscriber {
    /// One, until a silent stream goes its own way.
    readings: Vec<Reading>,
    as_of: Duration,
    consumer: Option<Consumer>,
    shows_passed: bool,
}

impl Subscriber {
    /// Subscribes to one stream for each start. It connects at [`begin`](Self::begin), or the first
    /// [`next`](Self::next).
    pub fn new(
        receivers: impl IntoIterator<Item = Endpoint>,
        starts: impl IntoIterator<Item = Start>,
    ) -> Self {
        let cursors = starts.into_iter().enumerate().map(|(place, start)| Cursor::new(place, start));
        let readings = vec![Reading::new(Rotation::new(receivers), cursors.collect())];
        Self { readings, as_of: clock::boot_time(), consumer: None, shows_passed: false }
    }

    /// Adds streams that its receivers may not take. They have a call of their own, and are silent while that is refused.
    #[must_use]
    pub fn also(mut self, starts: impl IntoIterator<Item = Start>) -> Self {
        self.add(starts);
        self
    }

    /// Like [`also`](Self::also), while it reads.
    pub fn add(&mut self, starts: impl IntoIterator<Item = Start>) {
        let first = self.readings.iter().map(|reading| reading.cursors.len()).sum();
        for (place, start) in (first..).zip(starts) {
            self.readings.push(self.readings[0].optional(Cursor::new(place, start)));
            self.readings.iter_mut().for_each(|reading| reading.several = true);
        }
    }

    /// Sets whether batches come with their signed headers.
    // Off by default, as the receiver has checked each batch, and a header adds bytes to each. Turn it on for
    // an archive that a third party can check later.
    #[must_use]
    pub fn headers(mut self, headers: bool) -> Self {
        self.readings.iter_mut().for_each(|reading| reading.headers = headers);
        self
    }

    /// Sets whether batches that have outlived the topology's `retention_s` are skipped, with a gap.
    // It is current sooner after a long outage. Off by default, as it gives up batches that the log still keeps. Turn it on
    // where only recent commands matter. See journal/complete-or-timely.md.
    #[must_use]
    pub fn timely(mut self, timely: bool) -> Self {
        self.readings.iter_mut().for_each(|reading| reading.timely = timely);
        self
    }

    /// Sets whether batches that are for other receivers show as [`Kind::Passed`]. Positions move past them either way.
    // Off by default, as there is nothing to act on. Turn it on to save your own position past them, or a restart after
    // they have expired begins with a gap. See journal/addresses.md.
    #[must_use]
    pub fn passed(mut self, shows_passed: bool) -> Self {
        self.shows_passed = shows_passed;
        self
    }

    /// Reads as the consumer of this name, and ends any other program that does. Each stream resumes after the last
    /// event that was [acknowledged](Self::ack) under it, and its start counts only if no receiver knows of one. That
    /// start must not be [`Start::Now`], or reading fails.
    #[must_use]
    pub fn named(mut self, name: impl Into<String>) -> Self {
        let consumer = Consumer::new(name.into(), self.readings[0].receivers.all());
        self.readings.iter_mut().for_each(|reading| reading.consumer = Some(consumer.clone()));
        self.consumer = Some(consumer);
        self
    }

    /// If it is [named](Self::named): a handle that acknowledges from elsewhere, or only up to an earlier position.
    pub fn consumer(&self) -> Option<&Consumer> {
        self.consumer.as_ref()
    }

    /// Acknowledges every event returned so far, and waits for nothing. It must be [named](Self::named).
    pub fn ack(&self) -> Result<(), Error> {
        let consumer = self.require_name()?;
        self.positions().filter(|it| consumer.has_returned(it)).try_for_each(|it| consumer.ack(it))
    }

    /// See [`Consumer::reply`].
    pub fn reply(
        &self,
        stream: &str,
        seq: u64,
        payload: bytes::Bytes,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let (consumer, stream) = (self.require_name().cloned(), stream.to_owned());
        async move { consumer?.reply(&stream, seq, payload).await }
    }

    /// Ends a consumer's reading, and [flushes](Self::flush). Its next run then knows that nothing more was read.
    pub fn close(self) -> impl Future<Output = Result<(), Error>> + use<> {
        self.flush()
    }

    /// See [`Consumer::flush`].
    pub fn flush(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        let consumer = self.require_name().cloned();
        async { consumer?.flush().await }
    }

    fn require_name(&self) -> Result<&Consumer, Error> {
        self.consumer()
            .ok_or_else(|| Error::Refused("only a subscriber with a consumer's name acknowledges".into()))
    }

    /// Where each stream resumes after the events returned so far. Save it with their effects.
    pub fn positions(&self) -> impl Iterator<Item = &Position> {
        let mut cursors: Vec<_> = self.readings.iter().flat_map(|reading| &reading.cursors).collect();
        cursors.sort_unstable_by_key(|cursor| cursor.place);
        cursors.into_iter().filter_map(|cursor| match &cursor.start {
            // A consumer's start may yet give way to its position.
            Start::At(position) if cursor.begun || self.consumer.is_none() => Some(position),
            _ => None,
        })
    }

    /// Whether a consumer may get batches of this stream that an earlier run had: because that was killed or left some
    /// unacknowledged, or because a listed receiver did not answer. Ask at [`Kind::Begin`].
    pub fn may_repeat(&self, stream: &str) -> bool {
        let mut cursors = self.readings.iter().flat_map(|reading| &reading.cursors);
        cursors.any(|cursor| cursor.may_repeat && cursor.start.stream() == stream)
    }

    /// When the age of the last batch held, on Linux's `CLOCK_BOOTTIME`. Whoever acts on the batch later
    /// adds the time since then.
    pub fn as_of(&self) -> Duration {
        self.as_of
    }

    /// Waits until a receiver has said where each [`Start::Now`] is, so that whatever is committed from then on is
    /// read. After 3 s or a refusal it leaves the rest to [`next`](Self::next), which reports why. This is cancel safe.
    pub async fn begin(&mut self) {
        let due = tokio::time::Instant::now() + TO_NOTICE;
        for reading in &mut self.readings {
            let _ = tokio::time::timeout_at(due, reading.begin()).await;
        }
    }

    /// The next event. It fails only for a cause that retrying cannot cure, and is cancel safe.
    pub async fn next(&mut self) -> Result<Event, Error> {
        self.take(true).await
    }

    /// Like [`next`](Self::next), but it leaves batches and gaps unread. So an application that is
    /// busy with one batch can still learn of a silence.
    pub async fn next_notice(&mut self) -> Result<Event, Error> {
        self.take(false).await
    }

    async fn take(&mut self, batches: bool) -> Result<Event, Error> {
        loop {
            let (index, step) = match &mut self.readings[..] {
                [only] => (0, only.next(batches).await),
                several => race(several, batches).await,
            };
            self.consumer.iter().try_for_each(Consumer::check_held)?;
            match step? {
                Step::Split(reading) => self.readings.push(reading),
                Step::Event(mut event) => {
                    if matches!(event.kind, Kind::Batch(_)) {
                        self.as_of = self.readings[index].as_of;
                    }
                    let receiver = self.readings[index].receivers.place();
                    self.readings[index].note_given(&mut event);
                    self.consumer.iter().for_each(|consumer| consumer.returned(&event, receiver));
                    if let (Kind::Passed(seqs), Some(consumer)) = (&event.kind, &self.consumer) {
                        self.positions()
                            .filter(|it| it.stream == event.stream)
                            .for_each(|after| consumer.pass(seqs.start, after));
                    }
                    // It goes last next time, so that a busy one starves no other.
                    self.readings[index..].rotate_left(1);
                    if self.shows_passed || !matches!(event.kind, Kind::Passed(_)) {
                        return Ok(event);
                    }
                }
            }
        }
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        self.consumer.iter().for_each(Consumer::end);
    }
}

/// The first step that any of them takes, and which took it. A notice that is ready goes before any batch.
async fn race(readings: &mut [Reading], batches: bool) -> (usize, Result<Step, Error>) {
    let first = async |readings: &mut [Reading], batches: bool, waits: bool| {
        let mut steps: Vec<_> = readings.iter_mut().map(|reading| Box::pin(reading.next(batches))).collect();
        poll_fn(|context| {
            for (index, step) in steps.iter_mut().enumerate() {
                if let Poll::Ready(step) = step.as_mut().poll(context) {
                    return Poll::Ready(Some((index, step)));
                }
            }
            if waits { Poll::Pending } else { Poll::Ready(None) }
        })
        .await
    };
    match first(readings, false, false).await {
        Some(notice) => notice,
        None => first(readings, batches, true).await.expect("it waits for a step"),
    }
}
