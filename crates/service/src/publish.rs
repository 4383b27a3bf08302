//! The `Publish` call, and questions about a publisher.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, OnceLock, PoisonError, Weak},
};

use futures_util::{
    StreamExt, TryStreamExt,
    stream::{self, AbortHandle, BoxStream},
};
use rankcast_client::proto::{self, outcome};
use rankcast_node::Handle;
use rankcast_wire::{
    Lane, MAX_BATCH_BYTES, MAX_FLIGHT_BATCHES, MAX_PUBLISHER_BYTES,
    api::{Answer, Outcome, Publish, Request},
    loaded_gap,
};
use tonic::{Status, Streaming};

use crate::{
    bundle::bundled,
    lanes::{ask, failure, own_stream, submit},
};

// The client stands alone, so it has copies of these.
const _: () = assert!(rankcast_client::transport::FLIGHT_BATCHES == MAX_FLIGHT_BATCHES);
const _: () = assert!(rankcast_client::MAX_BATCH_BYTES == MAX_BATCH_BYTES);

/// How many of a call's offers may await their outcome. Past that the call is not read.
const MAX_OUTSTANDING: usize = 256;
/// How many times a publisher should send its offers while a flight gathers.
const BUNDLES_A_FLIGHT: u32 = 4;

/// The open call of each publisher.
///
/// A publisher that reconnects asks where its numbering stands. Offers from its old call must not
/// slip in after that answer, or one number could stand for two batches. So a new call ends the old.
#[derive(Default)]
pub struct Sessions(Mutex<BTreeMap<String, Weak<Session>>>);

struct Session {
    instance: u64,
    reading: AbortHandle,
    superseded: OnceLock<Status>,
}

impl Sessions {
    pub async fn open(
        &self,
        node: &Handle,
        mut requests: Streaming<proto::PublishRequest>,
    ) -> Result<BoxStream<'static, Result<proto::PublishReply, Status>>, Status> {
        let proto::PublishRequest { open, offers } = requests.message().await?.unwrap_or_default();
        let open = open.ok_or_else(|| Status::invalid_argument("a Publish call must start with `open`"))?;
        let publisher = Publisher::new(node, open.publisher.unwrap_or_default())?;
        let offers = stream::iter([Ok(offers)]).chain(requests.map_ok(|request| request.offers));
        let (offers, reading) =
            stream::abortable(offers.map_ok(|offers| stream::iter(offers).map(Ok)).try_flatten());
        let session = Arc::new(Session { instance: open.instance, reading, superseded: OnceLock::new() });
        self.replace(&publisher.id, &session);
        let opened = proto::PublishReply {
            opened: Some(publisher.last_request().await?),
            outcomes: Vec::new(),
            bundle_us: (loaded_gap(&node.mesh()) / BUNDLES_A_FLIGHT).as_micros() as u32,
        };

        let outcomes = offers.enumerate().map(move |(place, offer): (_, Result<_, Status>)| {
            let outcome = offer.map(|offer| publisher.offer(offer, place == 0));
            async { Ok(outcome?.await) }
        });
        let replies = bundled(outcomes.buffered(MAX_OUTSTANDING))
            .map_ok(|outcomes| proto::PublishReply { outcomes, ..Default::default() });
        let end = stream::iter([session])
            .filter_map(|session| async move { session.superseded.get().cloned().map(Err) });
        Ok(stream::iter([Ok(opened)]).chain(replies).chain(end).boxed())
    }

    fn replace(&self, publisher: &str, session: &Arc<Session>) {
        let mut sessions = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        sessions.retain(|_, session| session.strong_count() > 0);
        let earlier = sessions.insert(publisher.into(), Arc::downgrade(session));
        let Some(earlier) = earlier.and_then(|earlier| earlier.upgrade()) else { return };
        let _ = earlier.superseded.set(if earlier.instance == session.instance {
            Status::unavailable("the publisher opened another call")
        } else {
            Status::aborted(format!(
                "another program began to publish as {publisher:?}; give each its own id"
            ))
        });
        earlier.reading.abort();
    }
}

/// One publisher at its stream's source.
pub struct Publisher {
    node: Handle,
    lane: Lane,
    id: String,
}

impl Publisher {
    pub fn new(node: &Handle, proto::Publisher { stream, id }: proto::Publisher) -> Result<Self, Status> {
        if !(1..=MAX_PUBLISHER_BYTES).contains(&id.len()) {
            let problem =
                format!("a publisher's id has 1 to {MAX_PUBLISHER_BYTES} bytes, and this has {}", id.len());
            return Err(Status::invalid_argument(problem));
        }
        Ok(Self { node: node.clone(), lane: Lane::Stream(own_stream(node, &stream)?), id })
    }

    pub async fn last_request(&self) -> Result<proto::LastRequest, Status> {
        let publisher = self.id.clone();
        match ask(&self.node, self.lane, |ticket| Request::LastRequest { ticket, publisher }).await? {
            Answer::LastRequest(request) => Ok(proto::LastRequest { request }),
            other => Err(failure(other)),
        }
    }

    pub async fn outcome(&self, request: u64) -> Result<proto::Outcome, Status> {
        let publisher = self.id.clone();
        match ask(&self.node, self.lane, |ticket| Request::Outcome { ticket, publisher, request }).await? {
            Answer::Outcome(outcome) => Ok(to_proto(request, outcome)),
            other => Err(failure(other)),
        }
    }

    /// Hands a batch to the source at once, and resolves to its outcome. A call's first offer
    /// `resumes`: it is the oldest that the publisher has left.
    fn offer(&self, offer: proto::Offer, resumes: bool) -> impl Future<Output = proto::Outcome> + use<> {
        let proto::Offer { request, payload, valid_for_ms } = offer;
        let answer = check(request, payload.len()).and_then(|()| {
            let publish = Publish { publisher: self.id.clone(), request, resumes, valid_for_ms, payload };
            submit(&self.node, self.lane, |ticket| Request::Publish { ticket, publish })
                .map_err(|cause| Outcome::NotSent { reason: cause.to_string(), retry: true })
        });
        async move {
            let outcome = match answer {
                Ok(answer) => match answer.await {
                    Ok(Answer::Outcome(outcome)) => outcome,
                    Ok(other) => Outcome::Unknown { reason: failure(other).message().into() },
                    Err(_) => Outcome::Unknown { reason: "the source stopped before it knew".into() },
                },
                Err(not_sent) => not_sent,
            };
            to_proto(request, outcome)
        }
    }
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
        Outcome::Unknown { reason } => outcome::Kind::Unknown(outcome::Unknown { reason }),
    };
    proto::Outcome { request, kind: Some(kind) }
}
