//! Named consumers: their calls, and what `Consume` adds to a subscription.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::poll_fn,
    sync::{Arc, Weak},
    task::Context,
    time::Duration,
};

use rankcast_client::{
    check_consumers_starts,
    proto::{self, event, start},
};
use rankcast_embed::{Delivery, Event, Feed, Start};
use rankcast_files::Piece;
use rankcast_node::{
    Handle,
    consumers::{Consumer, Consumers, Hold, Holder, Position, Rank, Refusal, Sent, SentEvent},
};
use rankcast_topology::Role;
use rankcast_wire::{
    Lane,
    api::{Answer, Request},
    receipt::{MAX_REPLY_BYTES, Reply},
};
use tonic::{Code, Status};

use crate::{
    access::Identity,
    connection::Connection,
    lanes::{ask, failure},
    readings, subscribe,
};

const _: () = assert!(rankcast_client::MAX_REPLY_BYTES == MAX_REPLY_BYTES);

/// A subscription's part as a consumer.
pub struct Consuming {
    node: Handle,
    name: String,
    hold: Hold,
    /// The streams in which the consumer has acknowledged anything, in lower case.
    acknowledged: BTreeSet<String>,
    /// The streams that the client now reads elsewhere. Some of their events may still go out.
    left: BTreeSet<String>,
    /// The events of the reply that is being made, by stream, unless the client says for itself what it took.
    sending: Option<BTreeMap<Arc<str>, Vec<SentEvent>>>,
}

impl Consuming {
    /// Takes the name, and puts the consumer's positions in place of the request's starts.
    pub fn open(
        node: &Handle,
        owner: &Identity,
        first: &mut proto::SubscribeRequest,
    ) -> Result<Self, Status> {
        let holder = read_holder(first.holder.take(), owner)?;
        let brought = read_positions(node, std::mem::take(&mut first.acknowledged))?;
        let own: BTreeSet<_> = brought.iter().map(|position| position.stream.to_lowercase()).collect();
        let check = |starts: &[proto::Start]| {
            check_consumers_starts(&holder.name, starts)
                .map_err(|it| Status::failed_precondition(it.to_string()))
        };
        check(&check_starts(node, &holder, &own, first.starts.clone(), first.wait_for_missing)?)?;
        let (hold, consumer) = consumers(node)?.hold(&holder, brought).map_err(status)?;
        let given = first.starts.clone();
        resume(&consumer.positions, &own, &mut first.starts);
        // An operator may have deleted the consumer meanwhile.
        check(&first.starts)?;
        if first.starts != given {
            // Its last holder may have reached that position meanwhile.
            first.waited_ms = 0;
        }
        let acknowledged = consumer
            .positions
            .iter()
            .filter(|it| it.acknowledged)
            .map(|it| it.stream.to_lowercase())
            .collect();
        let sending = (!first.readings).then(BTreeMap::new);
        Ok(Self {
            node: node.clone(),
            name: consumer.name,
            hold,
            acknowledged,
            left: BTreeSet::new(),
            sending,
        })
    }

    /// Takes an event of the reply that is being made, with the history after it.
    pub fn note_sending(&mut self, Event { stream, delivery }: &Event, history: u64) {
        if let Some(sending) = &mut self.sending {
            sending.entry(stream.clone()).or_default().extend(readings::sent_event(delivery, history));
        }
    }

    /// Takes a sign that the call is alive. With a window, the feed knows what the application has read.
    pub fn note_alive(&self, feed: &Feed, has_window: bool) {
        for (stream, reached) in feed.reached().take_while(|_| self.sending.is_some()) {
            self.hold.hear(stream, has_window.then_some(reached));
        }
    }

    /// Fails once the name has a newer holder.
    pub fn check_held(&mut self, context: &mut Context<'_>) -> Result<(), Status> {
        self.hold.check(context).map_err(status)
    }

    pub fn leave(&mut self, stream: &str) {
        self.hold.sent(stream, None);
        self.left.insert(stream.into());
    }

    /// Takes note of a reply's events, and adds the notice to each beginning that no acknowledgement led to.
    pub fn note_sent(&mut self, events: &mut Vec<proto::Event>) -> Result<(), Status> {
        let (mut sent, mut notices) = (BTreeMap::<_, Sent>::new(), Vec::new());
        for proto::Event { stream, kind } in events.iter().filter(|event| !self.left.contains(&event.stream))
        {
            let next = match kind {
                Some(event::Kind::Batch(batch)) => {
                    let sent = sent.entry(stream).or_default();
                    sent.batches.get_or_insert(batch.seq..batch.seq).end = batch.seq + 1;
                    if Piece::parse(&batch.payload).is_some() {
                        sent.last_piece = Some(batch.seq);
                    }
                    batch.seq + 1
                }
                Some(event::Kind::Passed(passed)) => passed.next,
                Some(event::Kind::Gap(gap)) => gap.next,
                Some(event::Kind::Begin(begin)) if self.acknowledged.contains(&stream.to_lowercase()) => {
                    self.hold.rewind(stream, begin.next);
                    begin.next
                }
                Some(event::Kind::Begin(begin)) => {
                    self.hold.rewind(stream, begin.next);
                    self.hold.begin(read_position(&self.node, begin.clone(), false)?).map_err(status)?;
                    let (name, next) = (&self.name, begin.next);
                    self.node.log(
                        "client",
                        format!("consumer {name} is new in stream {stream}, and begins at {next}"),
                    );
                    let kind = Some(event::Kind::NewConsumer(proto::NewConsumer {}));
                    notices.push(proto::Event { stream: stream.clone(), kind });
                    begin.next
                }
                _ => continue,
            };
            sent.entry(stream).or_default().next = next;
        }
        let mut sending = self.sending.as_mut().map(std::mem::take).unwrap_or_default();
        for (stream, sent) in sent {
            let events = sending.remove(stream.as_str()).unwrap_or_default();
            self.hold.sent(stream, Some(Sent { events, ..sent }));
        }
        events.splice(..0, notices);
        Ok(())
    }

    /// Adds the way out to a refusal, since no other start takes the place of a position that is refused.
    pub fn advise(consuming: Option<&Self>, refusal: Status) -> Status {
        match consuming.filter(|it| refusal.code() == Code::FailedPrecondition && !it.acknowledged.is_empty())
        {
            Some(Self { name, .. }) => Status::failed_precondition(format!(
                "{}. To start consumer {name} afresh, run `rankcast consumers delete` at each of its receivers",
                refusal.message()
            )),
            None => refusal,
        }
    }
}

/// Puts a consumer's positions in place of the starts, but for the streams in which the client brings its `own`.
fn resume(kept: &[Position], own: &BTreeSet<String>, starts: &mut [proto::Start]) {
    let kept: BTreeMap<_, _> = kept.iter().map(|it| (it.stream.to_lowercase(), it)).collect();
    for kind in starts.iter_mut().filter_map(|start| start.kind.as_mut()) {
        let (start::Kind::At(proto::Position { stream, .. })
        | start::Kind::Oldest(stream)
        | start::Kind::Now(stream)) = &*kind;
        let (stream, key) = (stream.clone(), stream.to_lowercase());
        if let Some(position) = kept.get(&key).filter(|_| !own.contains(&key)) {
            *kind = start::Kind::At(proto::Position { stream, ..write_position(position) });
        }
    }
}

/// Fails as the holder's subscription would, before that has ended another's. Returns the starts that it would have.
fn check_starts(
    node: &Handle,
    holder: &Holder,
    own: &BTreeSet<String>,
    mut starts: Vec<proto::Start>,
    wait_for_missing: bool,
) -> Result<Vec<proto::Start>, Status> {
    let kept = consumers(node)?.get(&holder.name).map(|it| it.positions).unwrap_or_default();
    // A kept position of another deployment is refused later, with the way out.
    let deployment = node.mesh().deployment;
    let kept = Vec::from_iter(kept.into_iter().map(|it| Position { deployment, ..it }));
    resume(&kept, own, &mut starts);
    let read: Vec<_> = starts.iter().cloned().map(subscribe::read_start).collect::<Result<_, _>>()?;
    let read = Vec::from_iter(read.iter().map(|(name, start)| (name.as_str(), *start)));
    Feed::check(node, &read, wait_for_missing).map_err(subscribe::status)?;
    Ok(starts)
}

pub async fn acknowledge(
    node: &Handle,
    owner: &Identity,
    connection: Connection,
    request: proto::AcknowledgeRequest,
) -> Result<proto::Consumer, Status> {
    let (consumers, mut holder) = (consumers(node)?, read_holder(request.holder, owner)?);
    if holder.rank.instance != 0 {
        holder.presence = connection.presence;
    }
    if !request.starts.is_empty() {
        // A start at `now` passes, as another receiver may hold a position that takes its place.
        check_starts(node, &holder, &BTreeSet::new(), request.starts, false)?;
    }
    let moves = readings::with_positions(node, read_positions(node, request.positions)?, request.readings);
    let consumer =
        consumers.acknowledge(&holder, moves, request.end.map(|end| end.reached)).map_err(status)?;
    if request.sync {
        consumers.sync().await.map_err(Status::unavailable)?;
    }
    Ok(write_consumer(node, consumer))
}

pub async fn reply(node: &Handle, owner: &Identity, request: proto::SendReplyRequest) -> Result<(), Status> {
    let proto::SendReplyRequest { holder, stream, seq, payload } = request;
    let (consumers, holder, mesh) = (consumers(node)?, read_holder(holder, owner)?, node.mesh());
    let id = mesh.stream_named(&stream).filter(|&id| mesh.carries(node.node(), id));
    let id = id.ok_or_else(|| Status::failed_precondition("this receiver takes no stream of that name"))?;
    if payload.len() > MAX_REPLY_BYTES {
        return Err(Status::invalid_argument(format!("a reply holds {MAX_REPLY_BYTES} bytes at most")));
    }
    consumers.may_reply(&holder, &stream, seq).map_err(status)?;
    // An error would stop a program that answers every batch, again at each of its starts.
    if holder.name.to_lowercase() != rankcast_files::CONSUMER
        && !consumers.is_plain(&holder.name, &stream, seq)
        && is_piece(node, &stream, seq).await.map_err(subscribe::status)?
    {
        return Ok(());
    }
    // A copy, or it would keep its connection's whole buffer.
    let reply = Reply { seq, consumer: holder.name.to_lowercase(), payload: payload.to_vec().into() };
    match ask(node, Lane::Stream(id), |ticket| Request::Reply { ticket, reply: reply.clone() }).await? {
        Answer::Replied { is_new, refusal } => {
            if is_new {
                consumers.keep_reply(id, reply).await;
            }
            refusal.map_or(Ok(()), |refusal| Err(Status::already_exists(refusal)))
        }
        other => Err(failure(other)),
    }
}

/// Whether the log has a piece of a file at this number. A reply may be to a batch that an earlier run of the node sent.
async fn is_piece(node: &Handle, stream: &str, seq: u64) -> Result<bool, rankcast_embed::Error> {
    let mut feed = Feed::new(node, [(stream, Start::At { deployment: node.mesh().deployment, next: seq })])?;
    loop {
        match poll_fn(|context| feed.poll_recv(context)).await?.delivery {
            Delivery::Batch { batch, .. } => return Ok(Piece::parse(batch.payload()).is_some()),
            Delivery::Gap { seqs, .. } if seqs.contains(&seq) => return Ok(false),
            _ => {}
        }
    }
}

pub fn get(node: &Handle, name: &str) -> Result<proto::Consumer, Status> {
    consumers(node)?.get(name).map(|it| write_consumer(node, it)).map_err(status)
}

pub fn list(node: &Handle) -> Result<proto::ConsumerList, Status> {
    Ok(proto::ConsumerList {
        consumers: consumers(node)?.list().into_iter().map(|it| write_consumer(node, it)).collect(),
    })
}

pub async fn delete(node: &Handle, operator: &Identity, name: &str) -> Result<(), Status> {
    let consumers = consumers(node)?;
    consumers.delete(name).map_err(status)?;
    node.log("operator", format!("consumer {name} deleted by {operator}"));
    let unsaved = |failure| Status::unavailable(format!("{name} is deleted until a restart, as {failure}"));
    consumers.sync().await.map_err(unsaved)
}

fn consumers(node: &Handle) -> Result<Consumers, Status> {
    let mesh = node.mesh();
    if mesh.nodes.get(&node.node()).is_some_and(|node| node.role == Role::Receiver) {
        return Ok(node.consumers());
    }
    let name = mesh.node_name(node.node());
    Err(Status::failed_precondition(format!("{name} is not a receiver; consumers are kept at one that is")))
}

fn read_holder(holder: Option<proto::Holder>, owner: &Identity) -> Result<Holder, Status> {
    let proto::Holder { name, started_us, returning, instance, age_us } = holder
        .filter(|holder| holder.started_us > 0)
        .ok_or_else(|| Status::invalid_argument("give a holder, with a name and `started_us`"))?;
    Ok(Holder {
        name,
        owner: owner.to_string(),
        rank: Rank { started_us, instance },
        insists: !returning && instance == 0,
        age: age_us.map(Duration::from_micros),
        presence: Weak::new(),
    })
}

fn read_positions(node: &Handle, acknowledged: Vec<proto::Position>) -> Result<Vec<Position>, Status> {
    acknowledged.into_iter().map(|position| read_position(node, position, true)).collect()
}

fn read_position(node: &Handle, position: proto::Position, acknowledged: bool) -> Result<Position, Status> {
    let (deployment, history) = (node.mesh().deployment, position.history());
    if position.deployment.parse() != Ok(deployment) {
        return Err(Status::failed_precondition(format!(
            "the position is not from deployment {deployment}, which this receiver is in"
        )));
    }
    Ok(Position { deployment, stream: position.stream, next: position.next, history, acknowledged })
}

fn write_position(position: &Position) -> proto::Position {
    let &Position { next, history, .. } = position;
    let last = (history != 0).then(|| proto::LastBatch { seq: next - 1, history });
    proto::Position {
        deployment: position.deployment.to_string(),
        stream: position.stream.clone(),
        next,
        last,
    }
}

fn write_consumer(node: &Handle, consumer: Consumer) -> proto::Consumer {
    let receiver_age_us = node.consumers().age(&consumer).as_micros() as u64;
    let known_from = node.consumers().known_numbers(&consumer);
    let Consumer { name, owner, positions, connected, holder, holder_born, sent, interrupted, .. } = consumer;
    let [acknowledged, begun] = [true, false]
        .map(|wanted| positions.iter().filter(|it| it.acknowledged == wanted).map(write_position).collect());
    let (Rank { started_us, instance }, age_us) =
        (holder, holder_born.map(|born| born.age().as_micros() as u64));
    let holder = Some(proto::Holder { name: name.clone(), started_us, returning: true, instance, age_us });
    let sent = sent.into_iter().collect();
    proto::Consumer {
        name,
        owner,
        connected,
        acknowledged,
        begun,
        holder,
        sent,
        receiver_age_us,
        known_from,
        interrupted,
    }
}

fn status(refusal: Refusal) -> Status {
    let code = match refusal {
        Refusal::BadName | Refusal::BadPosition => Code::InvalidArgument,
        Refusal::Unknown(_) => Code::NotFound,
        Refusal::NotOwner { .. } => Code::PermissionDenied,
        Refusal::Replaced(_) => Code::Aborted,
        Refusal::NotSent { .. } => Code::OutOfRange,
        Refusal::Full => Code::ResourceExhausted,
        Refusal::Connected(_) | Refusal::Deleted(_) => Code::FailedPrecondition,
    };
    Status::new(code, refusal.to_string())
}
