//! Clients' requests, from their arrival to their answer. Questions queue behind their publisher's batches, so that
//! an answer covers everything that it offered before.

use std::time::Duration;

use rankcast_topology::StreamKeys;
use rankcast_wire::{
    Counter, Epoch, Hashed, MAX_BATCH_BYTES, MAX_PUBLISHER_BYTES, Outbox, RequestTerms, Seq, StreamClock,
    Time,
    api::{Answer, Fingerprint, Numbering, Outcome, Publish, Reply, Term, Ticket, names_weight},
};

use super::{
    addressing::Addressing,
    admission::Admission,
    boarding::Numbered,
    register::{Register, RequestStatus},
    turns::{Turns, Waiting},
};
use crate::ledger::{MAX_PUBLISHERS, Receipt, is_temporary};

/// The most requests that are held, and the most bytes among those not yet admitted.
const MAX_HELD: usize = 8192;
const MAX_HELD_BYTES: usize = 32 << 20;
/// How long a request waits for a log that makes no progress.
pub const PATIENCE: Duration = Duration::from_secs(2);

/// What a client asked.
pub enum Ask {
    Publish {
        batch: Hashed,
        to: Vec<String>,
        resumes: bool,
        repeats: bool,
        epoch: Option<Epoch>,
        made: Option<Time>,
    },
    Outcome {
        publisher: String,
        request: u64,
    },
    LastRequest(String),
}

impl Ask {
    /// Checks a publish, and hashes it.
    pub fn publish(mut publish: Publish) -> Result<Self, String> {
        let (bytes, id) = (publish.payload.len(), publish.publisher.len());
        if !(1..=MAX_BATCH_BYTES).contains(&bytes) {
            Err(format!("the batch has {bytes} bytes, and must have 1 to {MAX_BATCH_BYTES}"))
        } else if !(1..=MAX_PUBLISHER_BYTES).contains(&id) {
            Err(format!("the publisher id has {id} bytes, and must have 1 to {MAX_PUBLISHER_BYTES}"))
        } else if publish.request == 0 {
            Err("the request number is 0; a publisher numbers its requests from 1".into())
        } else {
            let Publish { resumes, repeats, epoch, made, .. } = publish;
            let to = std::mem::take(&mut publish.to);
            Ok(Self::Publish { to, resumes, repeats, epoch, made, batch: Hashed::new(publish) })
        }
    }

    fn bytes(&self) -> usize {
        match self {
            Self::Publish { batch, .. } => batch.bytes() as usize,
            Self::Outcome { publisher, .. } | Self::LastRequest(publisher) => publisher.len(),
        }
    }

    /// The memory that it takes while it waits.
    fn held_bytes(&self) -> usize {
        let names = if let Self::Publish { to, .. } = self { &to[..] } else { &[] };
        self.bytes() + names_weight(names)
    }

    fn publisher(&self) -> &str {
        match self {
            Self::Publish { batch, .. } => &batch.info().publisher,
            Self::Outcome { publisher, .. } | Self::LastRequest(publisher) => publisher,
        }
    }

    /// The answer when it cannot be taken up now.
    fn refusal(&self, reason: &str) -> Answer {
        match self {
            Self::Publish { .. } => not_sent(reason.into(), true),
            Self::Outcome { .. } => unknown(reason.into()),
            Self::LastRequest(_) => Answer::Failed(reason.into()),
        }
    }
}

pub fn not_sent(reason: String, retry: bool) -> Answer {
    Answer::Outcome(Outcome::NotSent { reason, retry })
}

fn unknown(reason: String) -> Answer {
    Answer::Outcome(Outcome::Unknown { reason })
}

fn committed(seq: Option<Seq>) -> Answer {
    Answer::Outcome(Outcome::Committed(seq))
}

/// A request that has not been taken up.
struct Queued {
    ticket: Ticket,
    ask: Ask,
    arrived: Time,
}

impl Waiting for Queued {
    fn weight(&self) -> usize {
        self.ask.held_bytes().max(MAX_HELD_BYTES / MAX_HELD)
    }

    fn bytes(&self) -> usize {
        self.ask.bytes()
    }

    fn is_small(&self) -> bool {
        self.is_batch() && self.ask.bytes() <= MAX_BATCH_BYTES / 8
    }

    fn is_batch(&self) -> bool {
        matches!(self.ask, Ask::Publish { .. })
    }
}

/// An answer that holds once the log catches up with the register.
struct Pending {
    reply: Reply,
    /// Everything below this number must be committed.
    next: Seq,
    /// Whether keepers must also confirm, after `since`, that no other writer knows better.
    confirm: bool,
    since: Time,
}

/// What came of taking up a request.
pub enum Taken {
    /// A batch has been numbered. It arrived at this time.
    Batch(Numbered, Time),
    /// An answer waits for the keepers' confirmation.
    Question,
    /// The same, and it says that the batch with this number, if that is known, is committed.
    Found(Option<Seq>),
    /// A publish was a repeat of the batch with this number, if that is known.
    Repeat(Option<Seq>),
    /// A publish was refused.
    Nothing,
}

/// Every request that has not been answered.
pub struct Intake {
    pub addressing: Addressing,
    pub keys: StreamKeys,
    queue: Turns<Queued>,
    queued_bytes: usize,
    pending: Vec<Pending>,
    /// How many of the first of those were found not to hold, and at which committed number and confirmation.
    judged: (usize, Seq, Option<Time>),
}

impl Intake {
    pub fn new(addressing: Addressing) -> Self {
        let (keys, queue, queued_bytes, pending, judged) = Default::default();
        Self { addressing, keys, queue, queued_bytes, pending, judged }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.len() == 0
    }

    /// The publishers whose requests have not been taken up.
    pub fn publishers(&self) -> impl Iterator<Item = &str> {
        self.queue.publishers()
    }

    /// Whether the next request need not wait for `admission`: a question, or a lone batch among others' jobs.
    pub fn may_go_early(&mut self, admission: &Admission) -> bool {
        self.queue.next().is_some_and(|(next, is_lone)| {
            !next.is_batch() || (is_lone && admission.can_lend(next.ask.bytes() as u32))
        })
    }

    pub fn offer(&mut self, ticket: Ticket, ask: Ask, out: &mut Outbox) {
        self.queued_bytes += ask.held_bytes();
        let publisher = ask.publisher().to_owned();
        self.queue.push(&publisher, Queued { ticket, ask, arrived: out.now });
        while (self.queue.len() + self.pending.len() > MAX_HELD || self.queued_bytes > MAX_HELD_BYTES)
            && let Some(queued) = self.queue.shed()
        {
            self.refuse(queued, "the source's queue is full; offer less, or declare a higher rate", out);
        }
    }

    fn refuse(&mut self, queued: Queued, reason: &str, out: &mut Outbox) {
        self.queued_bytes -= queued.ask.held_bytes();
        out.count(Counter::TurnedAway, 1);
        out.reply(Reply { ticket: queued.ticket, answer: queued.ask.refusal(reason) });
    }

    /// Takes up the next request in the epoch of `clock`. Batches below `oldest` are past the retention time.
    pub fn take(
        &mut self,
        register: &mut Register,
        admission: &Admission,
        clock: StreamClock,
        oldest: Seq,
        now: Time,
    ) -> Option<Taken> {
        (self.queue.longest_run, self.queue.quantum) =
            (admission.batches_in_a_burst(), admission.usual_bytes());
        let Queued { ticket, ask, arrived } = self.queue.pop()?;
        self.queued_bytes -= ask.held_bytes();
        let (all, epoch) = (register.ledger.next, clock.epoch);
        let (answer, next, taken) = match ask {
            Ask::Publish { epoch: Some(earlier), .. } if earlier != epoch => {
                let reason = "the source has become the writer anew since this call was opened; open another";
                (not_sent(reason.into(), true), 0, Taken::Nothing)
            }
            Ask::Publish { .. }
                if self.keys.is_sealed
                    && (self.keys.payloads.is_empty() || self.keys.fingerprints.is_empty()) =>
            {
                let reason =
                    "the stream is sealed, and the topology has no key for this source; publish at another";
                (not_sent(reason.into(), true), 0, Taken::Nothing)
            }
            Ask::Publish { batch, to, resumes, repeats, made, .. } => {
                // A repeat keeps the addressees that it was committed with, and its names may have gone since.
                let (batch, refusal) = match self.addressing.resolve(&to) {
                    _ if self.addressing.must_wait(&to) => {
                        let reason = "this source lacks the topology that has changed the groups. If the topology has forked, merge it";
                        (batch, Some((not_sent(reason.into(), true), 0)).filter(|_| !repeats))
                    }
                    Ok(addressees) => (batch.addressed(addressees), None),
                    Err(reason) => (batch, Some((not_sent(reason, false), 0)).filter(|_| !repeats)),
                };
                let fingerprint = batch.fingerprint(&self.keys);
                let receipt = Receipt {
                    publisher: batch.info().publisher.clone(),
                    request: batch.info().request,
                    fingerprint,
                    terms: RequestTerms::signed(batch.info().valid_for_ms, &batch.info().to),
                };
                let too_large = || Some((not_sent(admission.refusal(batch.bytes(), now)?, true), 0));
                let difference = |logged, terms: RequestTerms| match batch.has_fingerprint(logged, &self.keys)
                {
                    // A retry may have less validity left. The batch keeps what it was committed with.
                    true if terms.allow_names(&to) => None,
                    true => Some("other addressees"),
                    false => Some("other bytes"),
                };
                match objection(register, &receipt, difference, resumes, oldest)
                    .or(refusal)
                    .or_else(too_large)
                {
                    Some((Answer::Outcome(Outcome::Committed(seq)), next)) => {
                        (committed(seq), next, Taken::Repeat(seq))
                    }
                    Some((answer, next)) => (answer, next, Taken::Nothing),
                    None if repeats => {
                        let reason = "the log has forgotten this publisher since the call was opened";
                        (unknown(reason.into()), 0, Taken::Nothing)
                    }
                    None => {
                        let made = made.unwrap_or(Time::NEVER).min(clock.at(arrived));
                        let seq = register.number(receipt);
                        let batch = batch.sealed(&self.keys, seq, fingerprint);
                        let answer = match &batch.info().to {
                            to if to.is_everyone() => committed(Some(seq)),
                            to => Answer::Addressed(seq, to.clone()),
                        };
                        (answer, all + 1, Taken::Batch(Numbered { batch, seq, made }, arrived))
                    }
                }
            }
            Ask::Outcome { publisher, request } => match outcome(register, &publisher, request) {
                Answer::Outcome(Outcome::Committed(seq)) => (committed(seq), all, Taken::Found(seq)),
                answer => (answer, all, Taken::Question),
            },
            Ask::LastRequest(publisher) => {
                (numbering(register, &publisher, epoch, &self.keys), all, Taken::Question)
            }
        };
        let confirm = matches!(taken, Taken::Question | Taken::Found(_));
        self.pending.push(Pending { reply: Reply { ticket, answer }, next, confirm, since: now });
        Some(taken)
    }

    /// Gives the answers that now hold.
    pub fn answer(&mut self, next: Seq, confirmed: Option<Time>, out: &mut Outbox) {
        let holds = |pending: &mut Pending| {
            pending.next <= next && (!pending.confirm || confirmed >= Some(pending.since))
        };
        let (judged, then_next, then_confirmed) = self.judged;
        let first = if (then_next, then_confirmed) == (next, confirmed) { judged } else { 0 };
        self.pending.extract_if(first.., holds).for_each(|pending| out.reply(pending.reply));
        self.judged = (self.pending.len(), next, confirmed);
    }

    /// Whether any request that was taken up has waited for `span`.
    pub fn has_waited(&self, span: Duration, now: Time) -> bool {
        self.pending.first().is_some_and(|pending| now.since(pending.since) >= span)
    }

    /// Gives up on the requests that were taken up `span` ago or more. Their outcome is unknown.
    pub fn abandon(&mut self, span: Duration, reason: &str, out: &mut Outbox) {
        let now = out.now;
        self.judged.0 = 0;
        for Pending { mut reply, .. } in
            self.pending.extract_if(.., |pending| now.since(pending.since) >= span)
        {
            reply.answer = match reply.answer {
                Answer::Outcome(_) | Answer::Addressed(..) => unknown(reason.into()),
                _ => Answer::Failed(reason.into()),
            };
            out.reply(reply);
        }
    }

    /// Turns away the requests that arrived `span` ago or more, and have not been taken up.
    pub fn turn_away(&mut self, span: Duration, reason: &str, out: &mut Outbox) {
        for queued in self.queue.take_while(|queued| out.now.since(queued.arrived) >= span) {
            self.refuse(queued, reason, out);
        }
    }
}

/// The answer to a publish that gets no new number, and the number that the log must reach first.
fn objection(
    register: &Register,
    receipt: &Receipt,
    difference: impl Fn(Fingerprint, RequestTerms) -> Option<&'static str>,
    resumes: bool,
    oldest: Seq,
) -> Option<(Answer, Seq)> {
    let (ledger, publisher, request) = (&register.ledger, &receipt.publisher, receipt.request);
    let displaces = ledger.displaced_by(publisher).map(|(_, idlest)| idlest.seq);
    // A temporary id's client can tell from `forgotten_below` whether it is safe to go on.
    let goes_on = (displaces.is_some() && is_temporary(publisher)) || ledger.may_have_lost(publisher);
    let (reason, retry) = match register.status(publisher, request) {
        RequestStatus::Logged(Some((_, fingerprint, terms)))
            if let Some(other) = difference(fingerprint, terms) =>
        {
            (format!("request {request} was already sent with {other}; go on from the last request"), false)
        }
        RequestStatus::Logged(Some((seq, ..))) => return Some((committed(Some(seq)), seq + 1)),
        RequestStatus::Logged(None) if register.incomplete_below.is_some() => {
            return Some((
                unknown("the source has yet to learn this request's number from its keepers".into()),
                0,
            ));
        }
        RequestStatus::Logged(None) => return Some((Answer::Outcome(Outcome::Unchecked), ledger.next)),
        RequestStatus::Forgotten => (forgotten(request), false),
        _ if ledger.has_displaced(publisher) => (displaced(publisher), false),
        RequestStatus::Early(first) if !(resumes && goes_on) => {
            (format!("request {first} of this publisher has to come first"), true)
        }
        _ if !is_temporary(publisher) && displaces.is_some_and(|idlest| idlest >= oldest) => {
            (format!("{MAX_PUBLISHERS} other publishers have unexpired batches; reuse publisher ids"), true)
        }
        RequestStatus::Next | RequestStatus::Early(_) => return None,
    };
    Some((not_sent(reason, retry), 0))
}

fn forgotten(request: u64) -> String {
    format!("the log has forgotten request {request}, and later ones have been sent since")
}

fn displaced(publisher: &str) -> String {
    format!(
        "the log remembers only the latest {MAX_PUBLISHERS} publishers, and no longer knows what {publisher:?} \
         has sent; check that, and go on under a new id"
    )
}

fn numbering(register: &Register, publisher: &str, epoch: Epoch, keys: &StreamKeys) -> Answer {
    let ledger = &register.ledger;
    if ledger.has_displaced(publisher) {
        return Answer::Forgotten(displaced(publisher));
    }
    Answer::LastRequest(Numbering {
        last: register.last(publisher),
        digest: ledger.publishers.get(publisher).map_or(Some(Default::default()), |known| known.digest),
        last_terms: ledger.publishers.get(publisher).map(|known| known.terms).unwrap_or_default(),
        digest_keys: std::array::from_fn(|at| keys.fingerprints.get(at).copied()),
        next: ledger.next,
        forgotten_below: register.forgotten_below(publisher),
        may_be_lost: register.may_be_lost(publisher),
        term: Term { epoch, succeeded: register.succeeded },
    })
}

fn outcome(register: &Register, publisher: &str, request: u64) -> Answer {
    match register.status(publisher, request) {
        RequestStatus::Logged(known) => committed(known.map(|(seq, ..)| seq)),
        RequestStatus::Forgotten => unknown(forgotten(request)),
        // An id that has gone on since may have got further before.
        _ if register.is_restarted => unknown(
            "it is not in the log, but a restart of the log may have lost it, or the stream been renamed"
                .into(),
        ),
        _ if register.ledger.displaced_by(publisher).is_some() => {
            unknown("the log remembers only the latest publishers, and this is not one".into())
        }
        RequestStatus::Next | RequestStatus::Early(_) => not_sent("it is not in the log".into(), true),
    }
}
