//! Some of a subscriber's streams, read in one call at one receiver after another.
//!
//! A receiver that is cut off still answers, and looks like one whose source is dead. So a silent stream tries the
//! other receivers in turn. If other streams are heard, it does so in a call of its own, and they stay as they are.

use std::{
    collections::{BTreeSet, VecDeque},
    pin::Pin,
    time::Duration,
};

use tokio::time::{Instant, timeout};

use super::{Consumer, cursor::Cursor, homing::Homing, intake::Intake};
use crate::{Error, Event, Kind, Start, State, clock, endpoint::Rotation, proto};

/// How long a receiver may bring nothing of a silent stream before the next is tried: enough to fetch a batch from the
/// keepers of a dead source, and a small part of the usual retention time.
const STAY: Duration = Duration::from_secs(5);

pub(super) struct Reading {
    pub receivers: Rotation,
    pub consumer: Option<Consumer>,
    pub cursors: Vec<Cursor>,
    pub headers: bool,
    pub timely: bool,
    /// When the age of its last batch held.
    pub as_of: Duration,
    /// Whether the subscriber has several streams, so that the deletion of one must not end it.
    pub several: bool,
    /// Whether a receiver has taken the subscription, so that no stream is misspelt.
    accepted: bool,
    /// How many receivers have turned it away in a row. One may only have missed a topology, so it takes them all.
    refusals: usize,
    /// Whether it goes on even then.
    is_optional: bool,
    /// Whether a refusal has been logged since it was last taken.
    warned: bool,
    call: Call,
    homing: Homing,
    /// The streams that have just been found live at the first receiver.
    live_at_home: Option<BTreeSet<String>>,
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

/// What comes of waiting.
pub(super) enum Step {
    Event(Event),
    /// A stream that goes its own way.
    Split(Reading),
}

impl Reading {
    pub fn new(receivers: Rotation, cursors: Vec<Cursor>) -> Self {
        Self {
            receivers,
            consumer: None,
            several: cursors.len() > 1,
            cursors,
            headers: false,
            timely: false,
            as_of: Duration::ZERO,
            accepted: false,
            refusals: 0,
            is_optional: false,
            warned: false,
            call: Call::Due(Instant::now()),
            homing: Homing::default(),
            live_at_home: None,
            notices: VecDeque::new(),
        }
    }

    /// One for another stream at the same receivers from the first on, which no refusal to open ends.
    pub fn optional(&self, cursor: Cursor) -> Self {
        let receivers = Rotation::new(self.receivers.all().to_vec());
        Self { is_optional: true, receivers, ..self.beside(vec![cursor]) }
    }

    /// One for others of the subscriber's streams.
    fn beside(&self, cursors: Vec<Cursor>) -> Self {
        let (alone, consumer) = (Self::new(self.receivers.clone(), cursors), self.consumer.clone());
        Self { headers: self.headers, timely: self.timely, consumer, several: true, accepted: true, ..alone }
    }

    /// The next notice, or else if `batches`, the next batch or gap. This is cancel safe.
    pub async fn next(&mut self, batches: bool) -> Result<Step, Error> {
        loop {
            if let Some(notice) = self.notices.pop_front() {
                return Ok(Step::Event(notice));
            }
            if let Some(split) = self.go_home().or_else(|| self.move_on()) {
                return Ok(Step::Split(split));
            }
            self.open_if_due()?;
            let read = match self.patience() {
                None => self.read(batches).await,
                Some(_) if !self.notices.is_empty() => continue,
                Some(patience) => timeout(patience, self.read(batches)).await.unwrap_or(Ok(None)),
            };
            match read {
                Ok(Some(event)) => return Ok(Step::Event(event)),
                Ok(None) => {}
                Err(error) => self.recover(error)?,
            }
        }
    }

    /// Reads beginnings, and keeps them as notices, until no stream is left to start at `Now`. This is cancel safe.
    pub async fn begin(&mut self) -> Result<(), Error> {
        while self.cursors.iter().any(|cursor| matches!(cursor.start, Start::Now(_))) {
            self.open_if_due()?;
            match async { self.intake().await?.beginning().await }.await.and_then(|event| self.take(event)) {
                Ok(beginning) => self.notices.extend(beginning),
                Err(error) => self.recover(error)?,
            }
        }
        Ok(())
    }

    /// Enters the event that it has just returned in its consumer's ledger.
    pub fn note_given(&self, event: &mut Event) {
        let (Some(consumer), Call::Open(intake)) = (&self.consumer, &self.call) else { return };
        let cursor = self.cursors.iter().find(|cursor| cursor.start.stream() == event.stream);
        if let Some(Start::At(after)) = cursor.map(|cursor| &cursor.start) {
            consumer.ledger().give(event, (self.receivers.place(), &intake.receiver), after.history());
        }
    }

    /// Gives up a call that has failed, and returns the error if no other can do better.
    fn recover(&mut self, error: Error) -> Result<(), Error> {
        match error {
            error if error.is_recall() => self.call_again(),
            Error::Unavailable(reason) => {
                // This one may take it when it is back, unless nothing shows that any would.
                self.refusals = if self.accepted { 0 } else { self.refusals };
                self.lost(&reason);
            }
            error
                if (self.is_optional || self.refusals < self.receivers.others())
                    && !error.refuses_now()
                    && matches!(self.call, Call::Opening(_)) =>
            {
                if !std::mem::replace(&mut self.warned, true) {
                    tracing::warn!("{error}; trying the next receiver");
                }
                self.refusals += 1;
                self.try_next();
            }
            error => {
                // The leases go with the call, and a caller may read on.
                let told = self.cursors.iter_mut().filter(|cursor| cursor.state.is_some());
                self.notices.extend(told.filter_map(silence));
                self.call = Call::Due(Instant::now());
                return Err(error);
            }
        }
        Ok(())
    }

    fn open_if_due(&mut self) -> Result<(), Error> {
        let Call::Due(time) = self.call else { return Ok(()) };
        self.consumer.iter().try_for_each(Consumer::check_held)?;
        let first = proto::SubscribeRequest {
            starts: self.cursors.iter_mut().map(|cursor| cursor.ask().into()).collect(),
            waited_ms: self.cursors.iter().map(Cursor::waited_ms).min().unwrap_or(0),
            headers: self.headers,
            timely: self.timely,
            all_gaps: true,
            passed: true,
            readings: true,
            wait_for_missing: self.several && self.accepted,
            ..Default::default()
        };
        let (receiver, consumer) = (self.receivers.current()?.clone(), self.consumer.clone());
        let place = self.receivers.place();
        self.call = Call::Opening(Box::pin(async move {
            tokio::time::sleep_until(time).await;
            Intake::open(&receiver, first, consumer.as_ref().map(|consumer| (consumer, place))).await
        }));
        Ok(())
    }

    /// The call, once it has opened. It must not be merely due.
    async fn intake(&mut self) -> Result<&mut Intake, Error> {
        if let Call::Opening(opening) = &mut self.call {
            self.call = Call::Open(Box::new(opening.await?));
            (self.accepted, self.refusals, self.warned) = (true, 0, false);
            self.watch_home();
        }
        let Call::Open(intake) = &mut self.call else { unreachable!("a call that is due is opened first") };
        Ok(intake)
    }

    /// The call's next event, if that is news.
    async fn read(&mut self, batches: bool) -> Result<Option<Event>, Error> {
        let live = self.cursors.iter().all(|cursor| cursor.state == Some(State::Live));
        self.intake().await?;
        let Call::Open(intake) = &mut self.call else { unreachable!("it has just opened") };
        tokio::select! {
            biased;
            live = self.homing.due() => {
                self.live_at_home = Some(live);
                Ok(None)
            }
            event = intake.next(batches, live) => self.take(event?),
        }
    }

    /// Moves past an event, and returns it if it is news.
    fn take(&mut self, event: proto::Event) -> Result<Option<Event>, Error> {
        self.receivers.served();
        let Some(cursor) = self.cursors.iter_mut().find(|cursor| cursor.start.stream() == event.stream)
        else {
            let left =
                matches!(&self.call, Call::Open(intake) if intake.has_left(&event.stream)).then_some(None);
            return left.ok_or_else(|| Error::unexpected("a stream that was not asked for"));
        };
        let mut history = 0;
        match &event.kind {
            Some(proto::event::Kind::Batch(batch)) => {
                (self.as_of, history) = (clock::boot_time(), batch.history)
            }
            Some(proto::event::Kind::Gap(gap)) => history = gap.history,
            Some(proto::event::Kind::Passed(passed)) => history = passed.history,
            _ => {}
        }
        let mut event = Event::read(event, clock::now())?;
        if let (Some(consumer), Kind::Begin(position), false) = (&self.consumer, &event.kind, cursor.begun) {
            cursor.start = Start::At(position.clone());
            consumer.begin(position.clone());
            if let Call::Open(intake) = &self.call
                && let Some(cause) = intake.answers.cause_of_repeats(position)
            {
                cursor.may_repeat = true;
                tracing::warn!(stream = event.stream, "{cause}, so this start may repeat batches");
            }
        }
        Ok(cursor.advance(&mut event.kind, history)?.then_some(event))
    }

    /// Silences the streams whose first state is overdue, and says how soon to look at the streams again, if at all.
    fn patience(&mut self) -> Option<Duration> {
        let mut patience = None;
        for cursor in self.cursors.iter_mut().filter(|cursor| {
            matches!(cursor.state, None | Some(State::Silent)) || cursor.holds_until.is_some()
        }) {
            let now = clock::now();
            let wait = cursor.silent_from(now).map(|due| due.saturating_sub(now));
            if wait == Some(Duration::ZERO) {
                self.notices.extend(silence(cursor));
            }
            let to_move_on = (self.receivers.others() > 0).then_some(clock::INTERVAL);
            patience = [patience, wait, to_move_on].into_iter().flatten().min();
        }
        patience
    }

    fn watch_home(&mut self) {
        let home = self.receivers.all().first().filter(|_| self.receivers.place() > 0);
        self.homing.watch(home, self.cursors.iter().map(|cursor| cursor.start.stream()));
    }

    /// Takes the streams that are live at the first receiver back there. Any others stay, in a call of their own.
    fn go_home(&mut self) -> Option<Self> {
        let live = self.live_at_home.take()?;
        let is_live = |cursor: &Cursor| live.contains(cursor.start.stream());
        if !self.cursors.iter().any(is_live) {
            // Those have gone their own way meanwhile.
            self.watch_home();
            return None;
        }
        self.call_again();
        let staying = Vec::from_iter(self.cursors.extract_if(.., |cursor| !is_live(cursor)));
        let split = (!staying.is_empty()).then(|| self.beside(staying));
        self.receivers.go_to(0);
        split
    }

    /// Sends a stream on to the next receiver, if this one has said for long enough that it has nothing of it.
    fn move_on(&mut self) -> Option<Self> {
        let Call::Open(intake) = &mut self.call else { return None };
        let is_dry =
            |cursor: &Cursor| cursor.state == Some(State::Silent) && !intake.holds(cursor.start.stream());
        let is_due = |cursor: &Cursor| intake.replied() >= cursor.stirred + STAY && is_dry(cursor);
        let index = self.cursors.iter().position(is_due).filter(|_| self.receivers.others() > 0)?;
        if self.cursors.iter().all(is_dry) {
            self.try_next();
            return None;
        }
        let cursor = self.cursors.remove(index);
        intake.leave(cursor.start.stream());
        let mut split = self.beside(vec![cursor]);
        split.try_next();
        Some(split)
    }

    fn call_again(&mut self) {
        if let Call::Open(intake) = std::mem::replace(&mut self.call, Call::Due(Instant::now())) {
            self.cursors
                .iter_mut()
                .for_each(|cursor| cursor.change_call(intake.lease(cursor.start.stream())));
        }
    }

    fn try_next(&mut self) {
        self.call = Call::Due(Instant::now() + self.receivers.failed());
    }

    fn lost(&mut self, reason: &str) {
        self.try_next();
        for notice in self.cursors.iter_mut().filter_map(silence) {
            tracing::warn!(stream = notice.stream, "{reason}; trying again");
            self.notices.push_back(notice);
        }
    }
}

/// Takes a stream for silent, and gives the notice if that is news.
fn silence(cursor: &mut Cursor) -> Option<Event> {
    let mut kind = Kind::State(State::Silent);
    (cursor.advance(&mut kind, 0) == Ok(true)).then(|| Event { stream: cursor.start.stream().into(), kind })
}
