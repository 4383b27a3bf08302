//! Single calls to one node.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::mpsc;
use tokio_stream::{Stream, StreamExt, wrappers::ReceiverStream};
use tonic::{Code, transport::Channel};

use crate::{
    Endpoint, Error,
    endpoint::TO_NOTICE,
    proto::{self, outcome, rankcast_client::RankcastClient},
    transport::TEMPORARY_PUBLISHER,
};

/// The status of a mesh of many thousands of nodes fits in this.
const MAX_REPLY_BYTES: usize = 64 << 20;

/// So many of the largest batches fit in a request.
const REQUEST_BATCHES: usize = 20;

/// A connection to one node. Where a call takes a stream, `""` stands for a source's only one.
#[derive(Clone, Debug)]
pub struct Client(pub(crate) RankcastClient<Channel>);

/// What became of a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It is in the log, under this number. That of an old request may be forgotten.
    Committed(Option<u64>),
    /// It was not sent, and will not be unless it is offered again.
    NotSent {
        /// Why not.
        reason: String,
        /// Whether offering it again can succeed.
        retry: bool,
    },
    /// It may yet be committed, and offering it again is safe.
    Unknown {
        /// Why the source cannot tell.
        reason: String,
    },
}

impl From<proto::Outcome> for Outcome {
    fn from(outcome: proto::Outcome) -> Self {
        match outcome.kind {
            Some(outcome::Kind::Committed(outcome::Committed { seq })) => Self::Committed(seq),
            Some(outcome::Kind::NotSent(outcome::NotSent { reason, retry })) => {
                Self::NotSent { reason, retry }
            }
            Some(outcome::Kind::Unknown(outcome::Unknown { reason, .. })) => Self::Unknown { reason },
            None => {
                Self::Unknown { reason: "the node gave an outcome that this client does not know".into() }
            }
        }
    }
}

/// A temporary id that the log has forgotten looks new. The source itself refuses a lasting one.
pub(crate) fn check_not_forgotten(id: &str, forgotten_below: u64) -> Result<(), Error> {
    if id.starts_with(TEMPORARY_PUBLISHER) && forgotten_below > 0 {
        return Err(Error::Refused(format!(
            "the log may have forgotten what the temporary id {id:?} has sent; check that, and send the rest \
             under a lasting id"
        )));
    }
    Ok(())
}

impl Client {
    /// Connects, with no retry.
    pub async fn connect(endpoint: &Endpoint) -> Result<Self, Error> {
        Self::connect_with(endpoint, TO_NOTICE).await
    }

    pub(crate) async fn connect_with(endpoint: &Endpoint, to_notice: Duration) -> Result<Self, Error> {
        let mut client = Self(
            RankcastClient::new(endpoint.connect(to_notice).await?)
                .max_decoding_message_size(MAX_REPLY_BYTES),
        );
        // Under TLS 1.3, a client learns only from its first call that its certificate was rejected.
        if let Endpoint::Remote(..) = endpoint
            && let Err(Error::Unavailable(cause)) = client.describe().await
        {
            return Err(endpoint.unreachable(&cause));
        }
        Ok(client)
    }

    /// Which node this is, and which streams it carries.
    pub async fn describe(&mut self) -> Result<proto::Description, Error> {
        Ok(self.0.describe(proto::DescribeRequest {}).await?.into_inner())
    }

    /// What became of a publisher's request. This never sends it. Before it says "not sent", the source ends
    /// the publisher's call, so that no offer is left on its way. One that still runs offers it again.
    pub async fn outcome(&mut self, stream: &str, publisher: &str, request: u64) -> Result<Outcome, Error> {
        let publisher = Some(proto::Publisher { stream: stream.into(), id: publisher.into() });
        Ok(self.0.get_outcome(proto::OutcomeRequest { publisher, request }).await?.into_inner().into())
    }

    /// A publisher's highest committed request number, or 0. The source ends its call first, and it opens another.
    pub async fn last_request(&mut self, stream: &str, publisher: &str) -> Result<u64, Error> {
        let name = proto::Publisher { stream: stream.into(), id: publisher.into() };
        let last = self.0.get_last_request(name).await?.into_inner();
        check_not_forgotten(publisher, last.forgotten_below).map(|()| last.request)
    }

    /// Checks that these are all the batches that a publisher has committed.
    pub(crate) async fn check_sent(
        &mut self,
        publisher: proto::Publisher,
        instance: u64,
        batches: impl Stream<Item = Bytes>,
        mut last_to: Vec<String>,
        resend: bool,
    ) -> Result<(), Error> {
        let (requests, outgoing) = mpsc::channel(1);
        let give = async move {
            let (mut batches, mut publisher, mut more) = (std::pin::pin!(batches), Some(publisher), true);
            while more {
                let payloads: Vec<_> = batches.as_mut().take(REQUEST_BATCHES).collect().await;
                more = payloads.len() == REQUEST_BATCHES;
                // A broken call shows in its reply.
                more &= requests
                    .send(proto::CheckSentRequest {
                        publisher: publisher.take(),
                        payloads,
                        instance: Some(instance),
                        last_to: std::mem::take(&mut last_to),
                        resend,
                    })
                    .await
                    .is_ok();
            }
        };
        tokio::join!(give, self.0.check_sent(ReceiverStream::new(outgoing))).1?;
        Ok(())
    }

    /// A receiver's consumer of this name, if it has one.
    pub async fn consumer(&mut self, name: &str) -> Result<Option<proto::Consumer>, Error> {
        match self.0.get_consumer(proto::ConsumerName { name: name.into() }).await {
            Err(status) if status.code() == Code::NotFound => Ok(None),
            reply => Ok(Some(reply?.into_inner())),
        }
    }

    /// All of a receiver's consumers.
    pub async fn consumers(&mut self) -> Result<Vec<proto::Consumer>, Error> {
        Ok(self.0.list_consumers(proto::ListConsumersRequest {}).await?.into_inner().consumers)
    }

    /// Makes a receiver forget a consumer that is not connected.
    pub async fn delete_consumer(&mut self, name: &str) -> Result<(), Error> {
        Ok(self.0.delete_consumer(proto::ConsumerName { name: name.into() }).await.map(drop)?)
    }

    /// Makes this source the stream's only writer, and returns its epoch.
    pub async fn takeover(&mut self, stream: &str) -> Result<u64, Error> {
        Ok(self.0.takeover(proto::TakeoverRequest { stream: stream.into() }).await?.into_inner().epoch)
    }

    /// What the node knows of the mesh, as JSON.
    pub async fn status(&mut self) -> Result<String, Error> {
        Ok(self.0.get_status(proto::StatusRequest {}).await?.into_inner().json)
    }

    /// A monitor's account of why a receiver is late, as JSON.
    pub async fn why(&mut self, receiver: &str) -> Result<String, Error> {
        Ok(self.0.why(proto::WhyRequest { receiver: receiver.into() }).await?.into_inner().json)
    }

    /// The signed topology in force, as in a `topology.signed` file.
    pub async fn topology(&mut self) -> Result<Bytes, Error> {
        Ok(self.0.get_topology(proto::TopologyRequest {}).await?.into_inner().topology)
    }

    /// Offers the contents of a `topology.signed` file, and returns the version now in force.
    pub async fn apply_topology(&mut self, topology: Bytes) -> Result<u64, Error> {
        Ok(self.0.apply_topology(proto::SignedTopology { topology }).await?.into_inner().version)
    }
}
