//! The task behind a publisher. After any failure it opens a new call, and offers again, in order
//! and under the same numbers, everything that is not known to be committed.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::Duration,
};

use tokio::{
    sync::mpsc,
    time::{Instant, sleep, sleep_until},
};

use super::{
    Committed, Pending,
    call::{Call, Heard},
    countdown::Countdown,
    lookout::Lookout,
    random,
};
use crate::{
    Client, Confirmer, Error, Outcome, clock,
    confirmer::SentTo,
    endpoint::{Rotation, TO_NOTICE},
    proto::{self, outcome},
};

/// A sound source, or its keepers, may be quiet for nearly this long on a busy machine.
const LEAST_TO_NOTICE: Duration = Duration::from_secs(1);
/// After this long, a source says by itself that it has no keepers, and which are missing.
const SOURCES_PATIENCE: Duration = Duration::from_secs(2);
/// A source that serves says so this many times within the limit.
const SIGNS_IN_LIMIT: u32 = 4;

pub(super) struct Driver {
    pub(super) sources: Rotation,
    /// Unless the stream was given, it is that of the first source that answers.
    pub(super) publisher: proto::Publisher,
    pub(super) instance: u64,
    /// It hears whom each committed batch was for, once the publisher has opened.
    pub(super) confirmer: Option<Confirmer>,
    /// That of its first opening, which ranks it among programs with the same id.
    ticket: Option<proto::Ticket>,
    give_up_after: Duration,
    queue: mpsc::UnboundedReceiver<Pending>,
    offered: VecDeque<Pending>,
    clock: clock::StreamClock,
    /// The highest request that this publisher has offered, or found committed when it first opened.
    highest: Option<u64>,
    /// The same, of those that it knows to be committed.
    committed: Option<u64>,
    /// Nothing that is on offer has a lower number in the stream.
    least_seq: u64,
    countdown: Countdown,
    lookout: Lookout,
    /// Why the latest try of this wait failed, at each source.
    causes: std::collections::BTreeMap<usize, Error>,
    warned: bool,
}

impl Driver {
    pub(super) fn new(
        sources: Rotation,
        publisher: proto::Publisher,
        give_up_after: Duration,
        queue: mpsc::UnboundedReceiver<Pending>,
    ) -> Self {
        let (instance, offered) = (random(), VecDeque::new());
        let countdown = Countdown::new(give_up_after, sources.others() > 0);
        Self {
            sources,
            publisher,
            instance,
            confirmer: None,
            ticket: None,
            give_up_after,
            queue,
            offered,
            clock: Default::default(),
            highest: None,
            committed: None,
            least_seq: 0,
            countdown,
            lookout: Lookout::default(),
            causes: Default::default(),
            warned: false,
        }
    }

    /// Tries the sources in turn until one is the writer.
    pub(super) async fn open(&mut self) -> Result<Call, Error> {
        let call = loop {
            match self.call().await {
                Ok(call) => break call,
                Err(error) => self.back_off(error).await?,
            }
        };
        let (proto::LastRequest { request, next, forgotten_below, .. }, id) =
            (call.opened, &self.publisher.id);
        if self.offered.front().is_none_or(|oldest| oldest.in_doubt == 0) {
            self.least_seq = next;
        } else if self.least_seq < forgotten_below {
            return Err(Error::Refused(format!(
                "the log has forgotten or lost what {id:?} last sent, so a retry might be sent twice"
            )));
        }
        if request > *self.highest.get_or_insert(request) {
            return Err(self.shared_id());
        }
        self.committed.get_or_insert(request);
        self.ticket = self.ticket.or(call.ticket);
        self.lookout.opened(self.sources.place(), call.term.clone());
        self.lookout.post(self.sources.all(), &self.publisher, self.ticket);
        if self.offered.is_empty() {
            (self.causes, self.warned) = Default::default();
            self.countdown.restart();
        }
        Ok(call)
    }

    /// Opens a call at a later writer if one is known, and else at the current source.
    async fn call(&mut self) -> Result<Call, Error> {
        self.lookout.post(self.sources.all(), &self.publisher, self.ticket);
        self.lookout.take_writer().into_iter().for_each(|writer| self.sources.go_to(writer));
        let (source, to_notice) = (self.sources.current()?.clone(), self.to_notice());
        let mut client = self.step(Client::connect_with(&source, to_notice)).await?;
        if self.publisher.stream.is_empty() {
            self.publisher.stream = self.stream_of(&mut client).await?;
        }
        match self.open_at(client.clone()).await {
            // A source that has left the stream is passed over, like one that is lost.
            Err(Error::Refused(reason)) if self.highest.is_some() => {
                let stream = self.stream_of(&mut client).await?;
                let stays = stream.to_lowercase() == self.publisher.stream.to_lowercase();
                Err(if stays { Error::Refused(reason) } else { Error::Unavailable(reason) })
            }
            call => call,
        }
    }

    /// The name of the stream that a node sends, which is empty if it is no source.
    async fn stream_of(&mut self, client: &mut Client) -> Result<String, Error> {
        let node = self.step(client.describe()).await?;
        Ok(node.streams.into_iter().next().filter(|_| node.role == "source").unwrap_or_default())
    }

    async fn open_at(&mut self, client: Client) -> Result<Call, Error> {
        let (to_notice, pause) = (self.to_notice(), self.give_up_after / SIGNS_IN_LIMIT);
        let open = proto::Open {
            publisher: Some(self.publisher.clone()),
            instance: self.instance,
            clock: true,
            returns_after: self.committed,
            ticket: self.ticket,
            progress: true,
            patience_ms: (to_notice < SOURCES_PATIENCE).then_some(to_notice.as_millis() as u32),
            pause_ms: (!pause.is_zero() && pause < clock::INTERVAL).then_some(pause.as_millis() as u32),
        };
        let source = self.sources.current()?.clone();
        let mut call = self.step(Call::start(client, (&source, to_notice), open, self.clock.clone())).await?;
        match self.answer(&mut call).await? {
            None => Ok(call),
            Some(_) => Err(Error::unexpected("no answer to `open`")),
        }
    }

    /// How soon to take a quiet source for lost: in time to try another, if there is one. A limit of zero only rules
    /// out a second try.
    fn to_notice(&self) -> Duration {
        let share = self.give_up_after / if self.sources.others() > 0 { 2 } else { 1 };
        if share.is_zero() { TO_NOTICE } else { share.clamp(LEAST_TO_NOTICE, TO_NOTICE) }
    }

    /// Runs until the publisher is dropped and its batches are settled, or until it gives up.
    pub(super) async fn run(mut self, mut call: Call, ended: Arc<OnceLock<String>>) {
        let error = loop {
            let Err(error) = self.exchange(&mut call).await else { return };
            // While it follows a takeover, its call at the former writer keeps out any program that it has replaced.
            let _former = self.lookout.knows_writer().then_some(call);
            match async {
                self.back_off(error).await?;
                self.open().await
            }
            .await
            {
                Ok(next) => call = next,
                Err(error) => break error,
            }
        };
        let reason = ended.get_or_init(|| error.to_string());
        self.queue.close();
        while let Some(pending) = self.queue.recv().await {
            self.offered.push_back(pending);
        }
        // Requests commit in order, so none can follow one that certainly was not sent.
        let mut in_doubt = true;
        for pending in self.offered {
            in_doubt &= pending.in_doubt > 0;
            let error =
                if in_doubt { Error::Unknown(reason.clone()) } else { Error::NotSent(reason.clone()) };
            pending.settle(Err(error));
        }
    }

    /// Waits before the next source is tried, or returns `error` if trying is of no use.
    async fn back_off(&mut self, error: Error) -> Result<(), Error> {
        self.countdown.fail();
        if self.is_idle()
            && let Ok(pending) = self.queue.try_recv()
        {
            self.take(pending);
        }
        let gives_up = if self.is_idle() {
            self.queue.is_closed() && self.queue.is_empty()
        } else {
            self.countdown.is_over()
        };
        if !matches!(error, Error::Unavailable(_)) {
            return Err(error);
        }
        self.causes.insert(self.sources.place(), error.clone());
        if gives_up {
            return Err(Error::unavailable_at_all(self.causes.values()).unwrap_or(error));
        }
        if !std::mem::replace(&mut self.warned, true) {
            tracing::warn!(publisher = self.publisher.id, "{error}; trying again");
        }
        let pause = self.sources.failed();
        self.in_time(None, sleep(pause))
            .await
            .or_else(|error| if self.lookout.knows_writer() { Ok(()) } else { Err(error) })
            .map_err(|error| Error::unavailable_at_all(self.causes.values()).unwrap_or(error))
    }

    /// Whether neither the opening nor a batch waits.
    fn is_idle(&self) -> bool {
        self.highest.is_some() && self.offered.is_empty()
    }

    /// Takes a batch from the queue.
    fn take(&mut self, pending: Pending) {
        if self.is_idle() {
            self.countdown.restart();
        }
        self.offered.push_back(pending);
    }

    /// Waits for `work`, unless this try runs out of time first, or a source becomes the writer where it is not `opening`.
    async fn in_time<T>(
        &mut self,
        opening: Option<usize>,
        work: impl Future<Output = T>,
    ) -> Result<T, Error> {
        let (mut work, mut pauses) = (std::pin::pin!(work), std::pin::pin!(self.clock.clone().watch()));
        loop {
            let is_idle = self.is_idle();
            tokio::select! {
                biased;
                done = &mut work => return Ok(done),
                Some(pending) = self.queue.recv(), if is_idle => self.take(pending),
                moved = self.lookout.later_writer(opening) => return Err(moved),
                () = self.countdown.expiry(!is_idle) => return Err(self.no_answer()),
                never = &mut pauses => match never {},
            }
        }
    }

    /// One of the round trips that open a call.
    async fn step<T>(&mut self, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let done = self.in_time(Some(self.sources.place()), work).await??;
        self.countdown.blame_the_line();
        Ok(done)
    }

    /// What to report of a try that ran out of time. If that was short, the one before has more to say.
    fn no_answer(&self) -> Error {
        let waited = self.countdown.unanswered();
        self.causes.get(&self.sources.place()).or(self.causes.values().next()).cloned().filter(|_| waited <= TO_NOTICE).unwrap_or_else(|| {
            Error::Unavailable(format!(
                "the source gave no answer for {:.1} s; check that it and its keepers run, or allow longer",
                waited.as_secs_f64()
            ))
        })
    }

    /// The next outcome, or `None` for the call's opening.
    async fn answer(&mut self, call: &mut Call) -> Result<Option<proto::Outcome>, Error> {
        loop {
            match self.in_time(Some(self.sources.place()), call.hear()).await?? {
                Heard::Opened => return Ok(None),
                Heard::Outcome(outcome) => return Ok(Some(outcome)),
                Heard::Busy => self.countdown.excuse(),
                Heard::Idle => self.countdown.blame_the_line(),
                Heard::Clock => {}
            }
        }
    }

    async fn outcome(&mut self, call: &mut Call) -> Result<proto::Outcome, Error> {
        self.answer(call).await?.ok_or_else(|| Error::unexpected("a second answer to `open`"))
    }

    async fn exchange(&mut self, call: &mut Call) -> Result<(), Error> {
        self.probe(call).await?;
        self.repeat(call).await?;
        // How many of the last in `offered` have yet to be offered in this call.
        let mut held = self.offered.len();
        let mut bundle_due = std::pin::pin!(sleep_until(Instant::now()));
        let mut more = true;
        while more || !self.offered.is_empty() {
            // An offer at a former writer would be in doubt, which a log that has forgotten this id cannot settle.
            if held > 0
                && held == self.offered.len()
                && let Some(moved) = self.lookout.writer_has_moved()
            {
                return Err(moved);
            }
            let first_held = self.offered.len().saturating_sub(held);
            for pending in self.offered.range_mut(first_held..) {
                call.offer(pending);
                (held, self.highest) = (held - 1, self.highest.max(Some(pending.offer.request)));
            }
            // What is queued already joins the bundle.
            let due = self.queue.is_empty().then(|| call.send_if_due()).flatten();
            if let Some(due) = due.filter(|&due| due != bundle_due.deadline()) {
                bundle_due.as_mut().reset(due);
            }
            let takes = more && !(due.is_some() && call.is_gathering());
            tokio::select! {
                biased;
                heard = call.hear() => match heard? {
                    Heard::Busy => self.countdown.excuse(),
                    Heard::Idle => self.countdown.blame_the_line(),
                    Heard::Opened | Heard::Clock => {}
                    Heard::Outcome(outcome) => {
                        let settled = self.settle(outcome);
                        // Its number may be another program's, and then those behind it were next in turn.
                        if matches!(settled, Err(Error::Refused(_))) && self.offered.len() > 1 {
                            self.offered[0].in_doubt += 1;
                        }
                        settled?;
                    }
                },
                pending = self.queue.recv(), if takes => match pending {
                    Some(pending) => {
                        self.take(pending);
                        held += 1;
                    }
                    None => more = false,
                },
                // An idle program stays, so that it does not race one that replaces it.
                moved = self.lookout.later_writer(None), if !self.offered.is_empty() => return Err(moved),
                () = &mut bundle_due, if due.is_some() => {}
                () = self.countdown.expiry(true), if !self.offered.is_empty() => return Err(self.no_answer()),
            }
        }
        Ok(())
    }

    /// The log can always check a repeat of a publisher's last request, and may have forgotten earlier ones. So
    /// that one goes first, or another program's batches under this id could pass for these.
    async fn probe(&mut self, call: &mut Call) -> Result<(), Error> {
        let last =
            self.offered.iter_mut().skip(1).find(|pending| pending.offer.request == call.opened.request);
        let Some(last) = last else { return Ok(()) };
        call.offer(last);
        call.send();
        let outcome = self.outcome(call).await?;
        let is_refused = unknown(&outcome).is_some_and(|it| it.refused);
        match outcome.into() {
            Outcome::Committed(_) => Ok(()),
            _ if is_refused => Err(self.shared_id()),
            Outcome::NotSent { retry: false, .. } => Err(self.shared_id()),
            Outcome::NotSent { reason, .. } | Outcome::Unknown { reason } => Err(Error::Unavailable(reason)),
        }
    }

    /// Settles the requests whose numbers the log has, before any other is offered. If one of those numbers is
    /// another program's, the rest are next in turn, and would be sent without it.
    async fn repeat(&mut self, call: &mut Call) -> Result<(), Error> {
        let last = call.opened.request;
        let count = self.offered.iter().take_while(|pending| pending.offer.request <= last).count();
        self.offered.iter_mut().take(count).for_each(|pending| call.offer(pending));
        if count > 0 {
            call.send();
        }
        for _ in 0..count {
            let outcome = self.outcome(call).await?;
            self.settle(outcome)?;
        }
        Ok(())
    }

    fn shared_id(&self) -> Error {
        Error::Refused(format!("another program publishes as {:?}; give each its own id", self.publisher.id))
    }

    /// Takes the outcome of the oldest batch on offer.
    fn settle(&mut self, outcome: proto::Outcome) -> Result<(), Error> {
        let oldest = self.offered.front_mut().filter(|oldest| oldest.offer.request == outcome.request);
        let oldest = oldest.ok_or_else(|| Error::unexpected("an outcome out of order"))?;
        let (is_unchecked, is_refused) =
            unknown(&outcome).map_or((false, false), |it| (it.unchecked, it.refused));
        let addressees = outcome.addressees.to_vec();
        let result = match outcome.into() {
            Outcome::Committed(seq) => {
                if let Some((confirmer, seq)) = self.confirmer.as_ref().zip(seq) {
                    let named = SentTo::Named(std::mem::take(&mut oldest.offer.to));
                    confirmer.note_sent(
                        seq,
                        if addressees.is_empty() { named } else { SentTo::Signed(addressees) },
                    );
                }
                self.least_seq = seq.map_or(self.least_seq, |seq| seq + 1);
                Ok(Committed { seq })
            }
            Outcome::Unknown { reason } if is_unchecked => Err(Error::Unknown(reason)),
            Outcome::Unknown { reason } if is_refused => return Err(Error::Refused(reason)),
            Outcome::NotSent { reason, retry } => {
                oldest.in_doubt -= 1;
                return Err(if retry { Error::Unavailable(reason) } else { Error::Refused(reason) });
            }
            Outcome::Unknown { reason } => return Err(Error::Unavailable(reason)),
        };
        self.committed = Some(oldest.offer.request);
        if let Some(pending) = self.offered.pop_front() {
            pending.settle(result);
        }
        (self.causes, self.warned) = Default::default();
        self.countdown.restart();
        self.sources.served();
        Ok(())
    }
}

fn unknown(outcome: &proto::Outcome) -> Option<&outcome::Unknown> {
    match &outcome.kind {
        Some(outcome::Kind::Unknown(unknown)) => Some(unknown),
        _ => None,
    }
}
