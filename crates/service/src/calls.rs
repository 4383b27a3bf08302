//! The service's calls: each checks its grant, then asks a lane.

use futures_util::stream::BoxStream;
use rankcast_client::proto::{self, rankcast_server::Rankcast};
use rankcast_node::Handle;
use rankcast_wire::{
    Lane,
    api::{self, Answer},
    encode,
};
use tonic::{Request, Response, Status, Streaming};

use crate::{
    access::{Grant, require},
    lanes::{ask, failure, own_stream},
    publish::{Publisher, Sessions, check_sent},
    subscribe,
};

type Reply<T> = Result<Response<T>, Status>;

pub struct Calls {
    node: Handle,
    sessions: Sessions,
}

impl Calls {
    pub fn new(node: Handle) -> Self {
        Self { node, sessions: Sessions::default() }
    }
}

#[tonic::async_trait]
impl Rankcast for Calls {
    type PublishStream = BoxStream<'static, Result<proto::PublishReply, Status>>;
    type SubscribeStream = BoxStream<'static, Result<proto::SubscribeReply, Status>>;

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
            streams: carried.map(|(_, stream)| stream.name.clone()).collect(),
            topology_version: mesh.version,
        }))
    }

    async fn publish(
        &self,
        request: Request<Streaming<proto::PublishRequest>>,
    ) -> Reply<Self::PublishStream> {
        require(&request, Grant::Publish)?;
        self.sessions.open(&self.node, request.into_inner()).await.map(Response::new)
    }

    async fn get_outcome(&self, request: Request<proto::OutcomeRequest>) -> Reply<proto::Outcome> {
        require(&request, Grant::Publish)?;
        let proto::OutcomeRequest { publisher, request } = request.into_inner();
        Publisher::new(&self.node, publisher.unwrap_or_default())?.outcome(request).await.map(Response::new)
    }

    async fn get_last_request(&self, request: Request<proto::Publisher>) -> Reply<proto::LastRequest> {
        require(&request, Grant::Publish)?;
        Publisher::new(&self.node, request.into_inner())?.last_request().await.map(Response::new)
    }

    async fn check_sent(
        &self,
        request: Request<Streaming<proto::CheckSentRequest>>,
    ) -> Reply<proto::CheckSentReply> {
        require(&request, Grant::Publish)?;
        check_sent(&self.node, request.into_inner()).await?;
        Ok(Response::new(proto::CheckSentReply {}))
    }

    async fn subscribe(
        &self,
        request: Request<Streaming<proto::SubscribeRequest>>,
    ) -> Reply<Self::SubscribeStream> {
        require(&request, Grant::Subscribe)?;
        subscribe::open(&self.node, request.into_inner()).await.map(Response::new)
    }

    async fn takeover(&self, request: Request<proto::TakeoverRequest>) -> Reply<proto::TakeoverReply> {
        let operator = require(&request, Grant::Operate)?;
        let lane = Lane::Stream(own_stream(&self.node, &request.get_ref().stream)?);
        tracing::info!(%operator, "takeover ordered");
        match ask(&self.node, lane, |ticket| api::Request::Takeover { ticket }).await? {
            Answer::TookOver(epoch) => Ok(Response::new(proto::TakeoverReply { epoch })),
            other => Err(failure(other)),
        }
    }

    async fn get_status(&self, request: Request<proto::StatusRequest>) -> Reply<proto::StatusReply> {
        require(&request, Grant::Operate)?;
        match ask(&self.node, Lane::Mesh, |ticket| api::Request::Status { ticket }).await? {
            Answer::Status(json) => Ok(Response::new(proto::StatusReply { json })),
            other => Err(failure(other)),
        }
    }

    async fn get_topology(&self, request: Request<proto::TopologyRequest>) -> Reply<proto::SignedTopology> {
        require(&request, Grant::Operate)?;
        Ok(Response::new(proto::SignedTopology { topology: encode(self.node.mesh().signed()) }))
    }

    async fn apply_topology(&self, request: Request<proto::SignedTopology>) -> Reply<proto::ApplyReply> {
        let operator = require(&request, Grant::Operate)?;
        tracing::info!(%operator, "topology offered");
        let topology = request.into_inner().topology;
        match ask(&self.node, Lane::Mesh, |ticket| api::Request::Apply { ticket, topology }).await? {
            Answer::Applied(version) => Ok(Response::new(proto::ApplyReply { version })),
            Answer::Failed(reason) => Err(Status::failed_precondition(reason)),
            other => Err(failure(other)),
        }
    }
}
