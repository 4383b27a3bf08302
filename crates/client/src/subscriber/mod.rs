//! A subscription that outlives its connections.

mod intake;
mod standings;

use std::{collections::VecDeque, pin::Pin, time::Duration};

use tokio::time::Instant;

use self::intake::Intake;
use crate::{Endpoint, Error, Event, Kind, Position, Start, State, clock, endpoint::Rotation, proto};

/// Reads streams in order, with no repeat and no silent skip.
///
/// It reports a stream as silent 3.5 s after the source was last heard, even if its receiver cannot.
/// When it loses its receiver it reports each stream as [`State::Silent`], then resumes from its
/// own position at whichever listed receiver answers. It reads only as fast as [`next`](Self::next)
/// is called, and states go ahead of the batches that are unread.
pub struct Subscriber {
    receivers: Rotation,
    cursors: Vec<Cursor>,
    headers: bool,
    as_of: Duration,
    call: Call,
    /// Events of the subscriber's own making.
    notices: VecDeque<Event>,
}

enum Call {
    /// To be opened, no sooner than this.
    Due(Instant),
    /// Kept here, so that a cancelled `next` does not start it over.
    Opening(Pin<Box<dyn Future<Output = Result<Intake, Error>> + Send>>),
    Open(Box<Intake>),
}

/// How far one stream has been read.
struct Cursor {
    start: Start,
    begun: bool,
    state: Option<State>,
}

impl Subscriber {
    /// Subscribes to one stream for each start. It connects at the first [`next`](Self::next).
    pub fn new(
        receivers: impl IntoIterator<Item = Endpoint>,
        starts: impl IntoIterator<Item = Start>,
    ) -> Self {
        Self {
            receivers: Rotation::new(receivers),
            cursors: starts.into_iter().map(|start| Cursor { start, begun: false, state: None }).collect(),
            headers: false,
            as_of: clock::boot_time(),
            call: Call::Due(Instant::now()),
            notices: VecDeque::new(),
        }
    }

    /// Sets whether batches come with their signed headers.
    #[must_use]
    pub fn headers(self, headers: bool) -> Self {
        Self { headers, ..self }
    }

    /// Where each stream resumes after the events returned so far. Save it with their effects.
    pub fn positions(&self) -> impl Iterator<Item = &Position> {
        self.cursors.iter().filter_map(|cursor| match &cursor.start {
            Start::At(position) => Some(position),
            _ => None,
        })
    }

    /// When the age of the last batch held, on Linux's `CLOCK_BOOTTIME`. Whoever acts on the batch later
    /// adds the time since then.
    pub fn as_of(&self) -> Duration {
        self.as_of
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
            if let Some(notice) = self.notices.pop_front() {
                return Ok(notice);
            }
            match self.read(batches).await {
                Ok(event) if self.advance(&event)? => return Ok(event),
                Ok(_) => {}
                Err(Error::Unavailable(reason)) => self.lost(&reason),
                Err(error) => {
                    self.call = Call::Due(Instant::now());
                    return Err(error);
                }
            }
        }
    }

    async fn read(&mut self, batches: bool) -> Result<Event, Error> {
        let intake = loop {
            match &mut self.call {
                &mut Call::Due(time) => {
                    let starts = self.cursors.iter().map(|cursor| cursor.start.clone().into()).collect();
                    let first =
                        proto::SubscribeRequest { starts, headers: self.headers, ..Default::default() };
                    let receiver = self.receivers.current()?.clone();
                    self.call = Call::Opening(Box::pin(async move {
                        tokio::time::sleep_until(time).await;
                        Intake::open(&receiver, first).await
                    }));
                }
                Call::Opening(opening) => self.call = Call::Open(Box::new(opening.await?)),
                Call::Open(intake) => break intake,
            }
        };
        let live = self.cursors.iter().all(|cursor| cursor.state == Some(State::Live));
        let event = intake.next(batches, live).await?;
        self.receivers.served();
        if matches!(event.kind, Some(proto::event::Kind::Batch(_))) {
            self.as_of = clock::boot_time();
        }
        Event::read(event, clock::now())
    }

    /// Moves past an event, and says whether it is news.
    fn advance(&mut self, event: &Event) -> Result<bool, Error> {
        let cursor = self.cursors.iter_mut().find(|cursor| cursor.start.stream() == event.stream);
        let cursor = cursor.ok_or_else(|| Error::unexpected("a stream that was not asked for"))?;
        match (&event.kind, &mut cursor.start) {
            (Kind::State(state), _) => return Ok(cursor.state.replace(*state) != Some(*state)),
            (Kind::Begin(begin), Start::At(at)) if begin == at => {
                return Ok(!std::mem::replace(&mut cursor.begun, true));
            }
            (Kind::Begin(begin), Start::Oldest(_) | Start::Now(_)) => {
                (cursor.start, cursor.begun) = (Start::At(begin.clone()), true);
            }
            (Kind::Batch(batch), Start::At(at)) if batch.seq == at.next => at.next += 1,
            (Kind::Gap { seqs, .. }, Start::At(at)) if seqs.start == at.next => at.next = seqs.end,
            _ => return Err(Error::unexpected("an event out of order")),
        }
        Ok(true)
    }

    fn lost(&mut self, reason: &str) {
        self.call = Call::Due(Instant::now() + self.receivers.failed());
        for cursor in &mut self.cursors {
            if cursor.state.replace(State::Silent) != Some(State::Silent) {
                let stream = cursor.start.stream().to_owned();
                tracing::warn!(stream, "{reason}; trying again");
                self.notices.push_back(Event { stream, kind: Kind::State(State::Silent) });
            }
        }
    }
}
