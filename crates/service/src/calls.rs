//! The service's calls: each asks a lane. Their grants have been checked by then.

use std::sync::Arc;

use futures_util::{StreamExt, stream::BoxStream};
use rankcast_client::proto::{self, outcome, rankcast_server::Rankcast};
use rankcast_node::Handle;
use rankcast_protocol::why::Why;
use rankcast_ring::Patience;
use rankcast_wire::{
    BEAT, Lane,
    api::{self, Answer},
    encode,
};
use tonic::{Request, Response, Status, Streaming};

use crate::{
    access::{Identity, caller},
    connection::{Connection, Connections},
    consumers,
    lanes::{ask, failure, own_stream},
    publish::{self, Publisher, check_sent},
    quotas::Quotas,
    sessions::Sessions,
    subscribe,
    terms::Terms,
    ties::TiedCalls,
};

type Reply<T> = Result<Response<T>, Status>;

/// What the client of a streaming call sends, by either transport.
pub type Requests<Q> = BoxStream<'static, Result<Q, Status>>;

pub struct Calls {
    pub node: Handle,
    sessions: Arc<Sessions>,
    tied: TiedCalls,
    terms: Terms,
    pub quotas: Quotas,
}

impl Calls {
    pub fn new(node: Handle, connections: Connections) -> Self {
        let sessions = Arc::new(Sessions::new(connections));
        Self {
            terms: Terms::follow(&node, &sessions),
            node,
            sessions,
            tied: TiedCalls::default(),
            quotas: Quotas::default(),
        }
    }

    pub async fn open_publish(
        &self,
        client: &Identity,
        connection: Connection,
        requests: Requests<proto::PublishRequest>,
    ) -> Result<<Self as Rankcast>::PublishStream, Status> {
        publish::open(&self.node, &self.sessions, connection, self.quotas.open(&self.node, client)?, requests)
            .await
    }

    pub async fn open_subscribe(
        &self,
        client: &Identity,
        consumes: bool,
        requests: Requests<proto::SubscribeRequest>,
        patience: Option<Patience>,
    ) -> Result<<Self as Rankcast>::SubscribeStream, Status> {
        subscribe::open(
            &self.node,
            &self.tied,
            consumes.then_some(client),
            self.quotas.open(&self.node, client)?,
            requests,
            patience,
        )
        .await
    }
}

#[tonic::async_trait]
impl Rankcast for Calls {
    type PublishStream = BoxStream<'static, Result<proto::PublishReply, Status>>;
    type AuditStream = BoxStream<'static, Result<proto::AuditReply, Status>>;
    type WaitStream = BoxStream<'static, Result<proto::WaitReply, Status>>;
    type SubscribeStream = BoxStream<'static, Result<proto::SubscribeReply, Status>>;
    type ConsumeStream = Self::SubscribeStream;

    async fn describe(&self, _: Request<proto::DescribeRequest>) -> Reply<proto::Description> {
        let (mesh, id) = (self.node.mesh(), self.node.node());
        let carried = mesh.streams.iter().filter(|&(&stream, _)| mesh.carries(id, stream));
        Ok(Response::new(proto::Description {
            deployment: mesh.deployment.to_string(),
            node: mesh.node_name(id),
            role: mesh
                .nodes
                .get(&id)
                .map(|node| format!("{:?}", node.role).to_lowercase())
                .unwrap_or_default(),
            has_left_no_stream: mesh.version == 1 || carried.clone().count() == usize::from(mesh.unused.2.0),
            rates: carried.clone().map(|(_, stream)| stream.rate).collect(),
            streams: carried.map(|(_, stream)| stream.name.clone()).collect(),
            topology_version: mesh.version,
            all_streams: mesh.streams.values().map(|stream| stream.name.clone()).collect(),
        }))
    }

    async fn publish(
        &self,
        request: Request<Streaming<proto::PublishRequest>>,
    ) -> Reply<Self::PublishStream> {
        let (client, connection) = (caller(&request)?.clone(), Connection::of(&request)?);
        self.open_publish(&client, connection, request.into_inner().boxed()).await.map(Response::new)
    }

    async fn await_writer(&self, request: Request<proto::AwaitWriterRequest>) -> Reply<proto::Term> {
        let (connection, request) = (Connection::of(&request)?, request.into_inner());
        if let Some(ticket) = request.ticket {
            let named = proto::Publisher { stream: request.stream.clone(), id: request.id.clone() };
            self.sessions.note_waiting(connection, Publisher::new(&self.node, named)?.id, ticket);
        }
        self.terms.after(&self.node, request).await.map(Response::new)
    }

    async fn get_outcome(&self, request: Request<proto::OutcomeRequest>) -> Reply<proto::Outcome> {
        let asker = Connection::of(&request)?;
        let proto::OutcomeRequest { publisher, request } = request.into_inner();
        let publisher = Publisher::new(&self.node, publisher.unwrap_or_default())?;
        let mut outcome = publisher.outcome(request).await?;
        // No other answer can be made untrue, so no other disturbs the publisher.
        if matches!(outcome.kind, Some(outcome::Kind::NotSent(_))) {
            self.sessions.end_for_question(&publisher.id, None, &asker).await;
            outcome = publisher.outcome(request).await?;
        }
        Ok(Response::new(outcome))
    }

    async fn get_last_request(&self, request: Request<proto::Publisher>) -> Reply<proto::LastRequest> {
        let asker = Connection::of(&request)?;
        let publisher = Publisher::new(&self.node, request.into_inner())?;
        self.sessions.end_for_question(&publisher.id, None, &asker).await;
        publisher.last_request().await.map(Response::new)
    }

    async fn check_sent(
        &self,
        request: Request<Streaming<proto::CheckSentRequest>>,
    ) -> Reply<proto::CheckSentReply> {
        check_sent(&self.node, &self.sessions, &Connection::of(&request)?, request.into_inner()).await?;
        Ok(Response::new(proto::CheckSentReply {}))
    }

    async fn wait(&self, request: Request<Streaming<proto::WaitRequest>>) -> Reply<Self::WaitStream> {
        Ok(Response::new(crate::wait::open(self.node.clone(), request.into_inner())))
    }

    async fn subscribe(
        &self,
        request: Request<Streaming<proto::SubscribeRequest>>,
    ) -> Reply<Self::SubscribeStream> {
        let client = caller(&request)?.clone();
        self.open_subscribe(&client, false, request.into_inner().boxed(), None).await.map(Response::new)
    }

    async fn consume(
        &self,
        request: Request<Streaming<proto::SubscribeRequest>>,
    ) -> Reply<Self::ConsumeStream> {
        let owner = caller(&request)?.clone();
        self.open_subscribe(&owner, true, request.into_inner().boxed(), None).await.map(Response::new)
    }

    async fn get_ties(&self, request: Request<proto::TiesRequest>) -> Reply<proto::TiesReply> {
        self.tied.get(request.into_inner()).map(Response::new)
    }

    async fn acknowledge(&self, request: Request<proto::AcknowledgeRequest>) -> Reply<proto::Consumer> {
        let (owner, connection) = (caller(&request)?.clone(), Connection::of(&request)?);
        consumers::acknowledge(&self.node, &owner, connection, request.into_inner()).await.map(Response::new)
    }

    async fn send_reply(&self, request: Request<proto::SendReplyRequest>) -> Reply<proto::ReplyTaken> {
        let owner = caller(&request)?.clone();
        consumers::reply(&self.node, &owner, request.into_inner()).await?;
        Ok(Response::new(proto::ReplyTaken {}))
    }

    async fn get_consumer(&self, request: Request<proto::ConsumerName>) -> Reply<proto::Consumer> {
        consumers::get(&self.node, &request.get_ref().name).map(Response::new)
    }

    async fn list_consumers(&self, _: Request<proto::ListConsumersRequest>) -> Reply<proto::ConsumerList> {
        consumers::list(&self.node).map(Response::new)
    }

    async fn delete_consumer(
        &self,
        request: Request<proto::ConsumerName>,
    ) -> Reply<proto::DeleteConsumerReply> {
        consumers::delete(&self.node, caller(&request)?, &request.get_ref().name).await?;
        Ok(Response::new(proto::DeleteConsumerReply {}))
    }

    async fn takeover(&self, request: Request<proto::TakeoverRequest>) -> Reply<proto::TakeoverReply> {
        let operator = caller(&request)?;
        let lane = Lane::Stream(own_stream(&self.node, &request.get_ref().stream)?);
        self.node.log("operator", format!("takeover ordered by {operator}"));
        self.sessions.begin_takeover(Connection::of(&request)?);
        match ask(&self.node, lane, |ticket| api::Request::Takeover { ticket }).await? {
            Answer::TookOver(term @ api::Term { epoch, .. }) => {
                self.sessions.note_term(term);
                Ok(Response::new(proto::TakeoverReply { epoch }))
            }
            other => Err(failure(other)),
        }
    }

    async fn get_status(&self, _: Request<proto::StatusRequest>) -> Reply<proto::StatusReply> {
        Ok(Response::new(proto::StatusReply { json: status(&self.node).await? }))
    }

    async fn why(&self, request: Request<proto::WhyRequest>) -> Reply<proto::StatusReply> {
        Ok(Response::new(proto::StatusReply { json: why(&self.node, &request.get_ref().receiver).await? }))
    }

    async fn trace(&self, request: Request<proto::TraceRequest>) -> Reply<proto::TraceReply> {
        crate::history::trace(&self.node, request.into_inner()).await.map(Response::new)
    }

    async fn audit(&self, request: Request<proto::AuditRequest>) -> Reply<Self::AuditStream> {
        Ok(Response::new(crate::history::audit(self.node.clone(), request.into_inner())))
    }

    async fn get_topology(&self, _: Request<proto::TopologyRequest>) -> Reply<proto::SignedTopology> {
        Ok(Response::new(proto::SignedTopology { topology: encode(self.node.mesh().signed()) }))
    }

    async fn apply_topology(&self, request: Request<proto::SignedTopology>) -> Reply<proto::ApplyReply> {
        let operator = caller(&request)?;
        self.node.log("operator", format!("topology offered by {operator}"));
        let topology = request.into_inner().topology;
        match ask(&self.node, Lane::Mesh, |ticket| api::Request::Apply { ticket, topology }).await? {
            Answer::Applied(version) => Ok(Response::new(proto::ApplyReply { version })),
            Answer::Failed(reason) => Err(Status::failed_precondition(reason)),
            other => Err(failure(other)),
        }
    }
}

/// Asks a monitor why a receiver is late, and again until the nodes on its route have answered, or have had time to.
async fn why(node: &Handle, receiver: &str) -> Result<String, Status> {
    let given_up = tokio::time::Instant::now() + 8 * BEAT;
    loop {
        match ask(node, Lane::Mesh, |ticket| api::Request::Why { ticket, receiver: receiver.into() }).await? {
            Answer::Status(json)
                if tokio::time::Instant::now() >= given_up
                    || !serde_json::from_str(&json).is_ok_and(|why: Why| why.pending) =>
            {
                return Ok(json);
            }
            Answer::Status(_) => tokio::time::sleep(BEAT / 5).await,
            Answer::Failed(reason) => return Err(Status::failed_precondition(reason)),
            other => return Err(failure(other)),
        }
    }
}

/// The node's status, as JSON.
pub async fn status(node: &Handle) -> Result<String, Status> {
    match ask(node, Lane::Mesh, |ticket| api::Request::Status { ticket }).await? {
        Answer::Status(json) => Ok(json),
        other => Err(failure(other)),
    }
}
