//! The `Publish` call, and questions about a publisher.

use std::{sync::Arc, time::Duration};

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use rankcast_client::{
    proto::{self, outcome},
    transport::{LEAST_OFFERS, OFFERS_BYTES, offer_weight},
};
use rankcast_node::{Handle, now};
use rankcast_topology::{Directory, StreamId};
use rankcast_wire::{
    Lane, MAX_BATCH_BYTES, MAX_FLIGHT_GENERATIONS, MAX_PUBLISHER_BYTES, TEMPORARY_PUBLISHER, Time,
    api::{Answer, Digest, Numbering, Outcome, Publish, Request, names_weight},
    batch_hash, loaded_gap, request_fingerprint,
};
use tokio::sync::oneshot;
use tonic::{Status, Streaming};

use crate::{
    bundle::bundled,
    calls::Requests,
    connection::Connection,
    lanes::{ask, failure, own_stream, submit},
    outstanding::in_order,
    progress::{Owed, Replies, with_progress},
    quotas::Quota,
    sessions::{Session, Sessions},
};

// The client stands alone, so it has copies of these.
const _: () = assert!(rankcast_client::transport::FLIGHT_BATCHES == MAX_FLIGHT_GENERATIONS);
const _: () = assert!(rankcast_client::MAX_BATCH_BYTES == MAX_BATCH_BYTES);
const _: () =
    assert!(rankcast_client::transport::TEMPORARY_PUBLISHER.eq_ignore_ascii_case(TEMPORARY_PUBLISHER));

/// A call may have as many offers awaiting their outcome as its stream declares for this time. Past that it is not read.
const COMMIT_TIME: Duration = Duration::from_millis(50);
/// The writer can check a repeat of so many of a publisher's last batches.
const MOST_OFFERS: usize = 4096;
/// How many times a publisher should send its offers while a flight gathers.
const BUNDLES_A_FLIGHT: u32 = 4;
const AMBIGUOUS: &str =
    "this source has sent another stream before, or this one under another name; name the stream";

pub async fn open(
    node: &Handle,
    sessions: &Arc<Sessions>,
    connection: Connection,
    quota: Quota,
    mut requests: Requests<proto::PublishRequest>,
) -> Result<Replies, Status> {
    let may_open = connection.clone().begin_call();
    let check_early = connection.clone().early_offer_check();
    let proto::PublishRequest { open, offers } = requests.try_next().await?.unwrap_or_default();
    let mut open = open.ok_or_else(|| Status::invalid_argument("a Publish call must start with `open`"))?;
    let publisher = Publisher::new(node, open.publisher.take().unwrap_or_default())?;
    may_open(&publisher.id).inspect_err(|_| sessions.respites.put_out(&publisher.id))?;
    // Offers are dated by the source's clock, which comes no sooner than `opened`.
    let may_date = (open.clock || open.progress) && offers.is_empty();
    let check_first =
        move |offer: &proto::Offer| if may_date && offer.made_us.is_some() { Ok(()) } else { check_early() };
    let owed = Owed::new(Arc::clone(&connection.received));
    let (first, asked) = (Some(offers).filter(|offers| !offers.is_empty()), Arc::clone(&owed));
    let offers = stream::iter(first.map(Ok)).chain(requests.map_ok(|request| request.offers));
    let offers = offers.inspect_ok(move |offers| asked.asked(offers.len()));
    let (offers, reading) =
        stream::abortable(offers.map(move |offers| one_by_one(offers?, &quota)).try_flatten());
    let session = sessions.enter(&publisher.id, &open, connection, reading)?;
    let sessions = Arc::clone(sessions);
    let replies = async move { answer(publisher, &sessions, session, offers, check_first).await };
    let replies = if open.progress { stream::once(replies).try_flatten().boxed() } else { replies.await? };
    let [patience, pause] =
        [open.patience_ms, open.pause_ms].map(|ms| Some(Duration::from_millis(ms?.into())));
    Ok(if open.clock || open.progress {
        with_progress(replies, node.clone(), owed, patience, pause)
    } else {
        replies
    })
}

/// A request's offers, which count against the client's quota until the last has been taken.
fn one_by_one(
    offers: Vec<proto::Offer>,
    quota: &Quota,
) -> Result<impl Stream<Item = Result<proto::Offer, Status>> + use<>, Status> {
    let contents = offers.iter().map(|offer| offer.payload.len() + names_weight(&offer.to)).sum::<usize>();
    let held = quota.hold(size_of_val(&*offers) + contents)?;
    Ok(stream::iter(offers).map(move |offer| {
        let _held = &held;
        Ok(offer)
    }))
}

/// Finds where the publisher's numbering stands, and returns that and the outcomes of its offers.
async fn answer(
    publisher: Publisher,
    sessions: &Sessions,
    session: Arc<Session>,
    offers: impl Stream<Item = Result<proto::Offer, Status>> + Send + 'static,
    check_first: impl FnOnce(&proto::Offer) -> Result<(), Status> + Send + 'static,
) -> Result<Replies, Status> {
    let (node, entered) = (publisher.node.clone(), Arc::clone(&session));
    let mut check_first = Some(check_first);
    let offers = offers.map(move |offer: Result<_, Status>| {
        let offer = offer?;
        if let Some(check) = check_first.take() {
            check(&offer).inspect_err(|why| entered.end(why.clone()))?;
        }
        Ok(offer)
    });
    let numbering = publisher.numbering().await?;
    if session.ended.get().is_none() {
        sessions.note_term(numbering.term);
    }
    // A program that was told of an opening would reconnect as one that returns, and might yield to the one it replaces.
    if let Some(why) = session.ended.get() {
        return Err(why.clone());
    }
    let _ = session.opened.set(numbering);
    let window = publisher.window();
    let opened = proto::PublishReply {
        window: window as u32,
        opened: Some(last_request(numbering)),
        ticket: session.new_ticket().map(|(epoch, count)| proto::Ticket { epoch, count }),
        term: Some(proto::Term {
            deployment: node.mesh().deployment.to_string(),
            epoch: numbering.term.epoch,
        }),
        bundle_us: (loaded_gap(&node.mesh()) / BUNDLES_A_FLIGHT).as_micros() as u32,
        ..Default::default()
    };

    let outcomes = offers.enumerate().map(move |(place, offer): (_, Result<_, Status>)| {
        let weight = offer.as_ref().map_or(OFFERS_BYTES, |offer| {
            offer_weight(offer.payload.len() + names_weight(&offer.to), window).min(OFFERS_BYTES)
        });
        let outcome = offer.map(|offer| publisher.offer(offer, place == 0, numbering));
        (weight, async { Ok(outcome?.await) })
    });
    let mut taken = Taken(numbering.last);
    let replies = bundled(in_order(outcomes, OFFERS_BYTES).map_ok(move |outcome| taken.judge(outcome)))
        .map_ok(|outcomes| proto::PublishReply { outcomes, ..Default::default() });
    let end =
        stream::iter([session]).filter_map(|session| async move { session.ended.get().cloned().map(Err) });
    Ok(stream::iter([Ok(opened)]).chain(replies).chain(end).boxed())
}

/// The highest of a publisher's numbers that is committed, or may be.
///
/// Whoever turns an offer away knows only that this offer was not sent. A publisher that heard so of a number that is
/// taken would send the command anew.
struct Taken(u64);

impl Taken {
    /// What the publisher may be told. It takes a call's outcomes in order.
    fn judge(&mut self, proto::Outcome { request, kind, addressees }: proto::Outcome) -> proto::Outcome {
        let kind = match kind {
            Some(outcome::Kind::NotSent(outcome::NotSent { reason, retry }))
                if (1..=self.0).contains(&request) =>
            {
                Some(outcome::Kind::Unknown(outcome::Unknown { reason, unchecked: false, refused: !retry }))
            }
            Some(outcome::Kind::NotSent(_)) => kind,
            _ => {
                self.0 = self.0.max(request);
                kind
            }
        };
        proto::Outcome { request, kind, addressees }
    }
}

/// Checks that the payloads are all that their publisher has committed.
pub async fn check_sent(
    node: &Handle,
    sessions: &Sessions,
    asker: &Connection,
    mut requests: Streaming<proto::CheckSentRequest>,
) -> Result<(), Status> {
    let mut request = requests.message().await?;
    let publisher =
        Publisher::new(node, request.as_mut().and_then(|it| it.publisher.take()).unwrap_or_default())?;
    let own = request.as_ref().and_then(|it| it.instance);
    let resend = request.as_ref().is_some_and(|it| it.resend);
    let last_to = request.as_mut().map(|it| std::mem::take(&mut it.last_to)).unwrap_or_default();
    let was_sealed = node.mesh().sealed_since(publisher.stream) > 0;
    let keys = if was_sealed { publisher.numbering().await?.digest_keys } else { Default::default() };
    // What the log's digest would be under each key, and unsealed.
    let keys = keys.into_iter().filter(Option::is_some).chain([None]);
    let (mut count, mut digests) = (0, Vec::from_iter(keys.map(|key| (key, Digest::default()))));
    while let Some(proto::CheckSentRequest { payloads, .. }) = request {
        for hash in payloads.iter().map(|payload| batch_hash(payload)) {
            count += 1;
            for (key, digest) in &mut digests {
                *digest = digest.then(request_fingerprint(key.as_ref(), &publisher.id, count, &hash));
            }
        }
        request = requests.message().await?;
    }
    // Behind a proxy the call may be another program's, and must end. If it is the asker's, it would check again for ever.
    if own.is_none() && sessions.is_open_on(&publisher.id, asker) {
        return Err(Status::failed_precondition(
            "this publisher has a call open on this connection; name `instance`, or check before you open it",
        ));
    }
    sessions.end_for_question(&publisher.id, own, asker).await;
    let Numbering { last, digest: committed, digest_keys, last_terms, may_be_lost, .. } =
        publisher.numbering().await?;
    if may_be_lost && !resend {
        return Err(Status::failed_precondition(format!(
            "the log has {last} batches of {:?}, and operators may have given up later ones that were delivered. To send \
             the rest all the same, add `--resend`, or `resend` in a program",
            publisher.id
        )));
    }
    let problem = match committed {
        _ if count != last => format!("and {count} were given as those"),
        _ if !last_to.is_empty() && !last_terms.allow_names(&last_to) => "the last with other addressees".into(),
        None => "and the log does not know them all, as it was restarted or began before this release".into(),
        Some(committed) if digests.iter().any(|&(_, digest)| digest == committed) => return Ok(()),
        Some(_) if digest_keys[0].is_some() => {
            "which differ from those given, or cannot be compared as `sealed`, a source or an operator has changed".into()
        }
        Some(_) => "which differ from those given".into(),
    };
    Err(Status::failed_precondition(format!(
        "{:?} has committed {last} batches, {problem}; give other commands a new id",
        publisher.id
    )))
}

/// One publisher at its stream's source.
pub struct Publisher {
    node: Handle,
    stream: StreamId,
    pub id: String,
    /// The caller named no stream, and may mean one that this source has left.
    is_ambiguous: bool,
}

impl Publisher {
    pub fn new(node: &Handle, proto::Publisher { stream, id }: proto::Publisher) -> Result<Self, Status> {
        if !(1..=MAX_PUBLISHER_BYTES).contains(&id.len()) {
            let problem =
                format!("a publisher's id has 1 to {MAX_PUBLISHER_BYTES} bytes, and this has {}", id.len());
            return Err(Status::invalid_argument(problem));
        }
        let own = own_stream(node, &stream)?;
        let is_ambiguous =
            stream.is_empty() && node.mesh().streams_left_by(node.node()).any(|left| left != own);
        Ok(Self { node: node.clone(), stream: own, id, is_ambiguous })
    }

    pub async fn last_request(&self) -> Result<proto::LastRequest, Status> {
        if self.is_ambiguous {
            return Err(Status::failed_precondition(AMBIGUOUS));
        }
        self.numbering().await.map(last_request)
    }

    /// How many of its offers may await their outcome.
    fn window(&self) -> usize {
        let mesh = self.node.mesh();
        let offers = mesh.streams.get(&self.stream).map_or(0, |stream| (COMMIT_TIME * stream.rate).as_secs());
        (offers as usize).clamp(LEAST_OFFERS, MOST_OFFERS)
    }

    async fn numbering(&self) -> Result<Numbering, Status> {
        let publisher = self.id.clone();
        match ask(&self.node, Lane::Stream(self.stream), |ticket| Request::LastRequest { ticket, publisher })
            .await?
        {
            Answer::LastRequest(numbering) => Ok(numbering),
            Answer::Forgotten(reason) => Err(Status::failed_precondition(reason)),
            other => Err(failure(other)),
        }
    }

    pub async fn outcome(&self, request: u64) -> Result<proto::Outcome, Status> {
        if self.is_ambiguous {
            return Ok(to_proto(request, Outcome::Unknown { reason: AMBIGUOUS.into() }));
        }
        let publisher = self.id.clone();
        match ask(&self.node, Lane::Stream(self.stream), |ticket| Request::Outcome {
            ticket,
            publisher,
            request,
        })
        .await?
        {
            Answer::Outcome(outcome) => Ok(to_proto(request, outcome)),
            other => Err(failure(other)),
        }
    }

    /// Hands a batch to the source at once, and resolves to its outcome. A call's first offer
    /// `resumes`: it is the oldest that the publisher has left. The call `opened` with that numbering.
    fn offer(
        &self,
        offer: proto::Offer,
        resumes: bool,
        opened: Numbering,
    ) -> impl Future<Output = proto::Outcome> + use<> {
        let proto::Offer { request, payload, valid_for_ms, made_us, to } = offer;
        let answer = check(request, payload.len()).and_then(|()| {
            let repeats = request <= opened.last;
            let is_addressed_repeat = repeats && !to.iter().all(|name| Directory::is_all(name));
            let (epoch, made) = (
                Some(opened.term.epoch),
                Some(made_us.map_or_else(|| self.node.stream_clock().at(now()), Time)),
            );
            let publish = Publish {
                publisher: self.id.clone(),
                request,
                resumes,
                repeats,
                epoch,
                valid_for_ms,
                made,
                to,
                payload,
            };
            submit(&self.node, Lane::Stream(self.stream), |ticket| Request::Publish { ticket, publish })
                .map(|answer| if is_addressed_repeat { self.with_addressees(answer) } else { answer })
                .map_err(|cause| Outcome::NotSent { reason: cause.to_string(), retry: true })
        });
        async move {
            let outcome = match answer {
                Ok(answer) => match answer.await {
                    Ok(Answer::Outcome(outcome)) => outcome,
                    Ok(Answer::Addressed(seq, to)) => {
                        let addressees = to.bytes().to_vec().into();
                        return proto::Outcome {
                            addressees,
                            ..to_proto(request, Outcome::Committed(Some(seq)))
                        };
                    }
                    Ok(other) => Outcome::Unknown { reason: failure(other).message().into() },
                    Err(_) => Outcome::Unknown { reason: "the source stopped before it knew".into() },
                },
                Err(not_sent) => not_sent,
            };
            to_proto(request, outcome)
        }
    }

    /// Adds the addressees to the answer to a repeat. It keeps its first ones, which only the batch itself shows.
    fn with_addressees(&self, answer: oneshot::Receiver<Answer>) -> oneshot::Receiver<Answer> {
        let (node, lane, (reply, fuller)) =
            (self.node.clone(), Lane::Stream(self.stream), oneshot::channel());
        tokio::spawn(async move {
            let Ok(mut answer) = answer.await else { return };
            if let Answer::Outcome(Outcome::Committed(Some(seq))) = answer
                && let Ok(addressed @ Answer::Addressed(..)) =
                    ask(&node, lane, |ticket| Request::Addressees { ticket, seq }).await
            {
                answer = addressed;
            }
            let _ = reply.send(answer);
        });
        fuller
    }
}

fn last_request(Numbering { last, next, forgotten_below, may_be_lost, .. }: Numbering) -> proto::LastRequest {
    proto::LastRequest { request: last, next, forgotten_below, addresses: true, may_be_lost }
}

fn check(request: u64, size: usize) -> Result<(), Outcome> {
    let reason = match (request, size) {
        (0, _) => "request numbers start at 1".into(),
        (_, 1..=MAX_BATCH_BYTES) => return Ok(()),
        _ => format!("it has {size} bytes, and a batch holds 1 to {MAX_BATCH_BYTES}"),
    };
    Err(Outcome::NotSent { reason, retry: false })
}

fn to_proto(request: u64, outcome: Outcome) -> proto::Outcome {
    let kind = match outcome {
        Outcome::Committed(seq) => outcome::Kind::Committed(outcome::Committed { seq }),
        Outcome::NotSent { reason, retry } => outcome::Kind::NotSent(outcome::NotSent { reason, retry }),
        Outcome::Unknown { reason } => {
            outcome::Kind::Unknown(outcome::Unknown { reason, ..Default::default() })
        }
        Outcome::Unchecked => outcome::Kind::Unknown(outcome::Unknown {
            reason: format!(
                "a request {request} is committed, from too long ago to tell whether it had these bytes"
            ),
            unchecked: true,
            refused: false,
        }),
    };
    proto::Outcome { request, kind: Some(kind), ..Default::default() }
}
