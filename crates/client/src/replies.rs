//! The replies of a call.

use prost::Message;
use tonic::{Status, Streaming};

use crate::rings::RingReplies;

pub(crate) enum Replies<R> {
    Grpc(Streaming<R>),
    Ring(RingReplies),
}

impl<R: Message + Default> Replies<R> {
    /// The next reply. These calls have no end but an error. This is cancel safe.
    pub(crate) async fn next(&mut self) -> Result<R, Status> {
        let reply = match self {
            Self::Grpc(replies) => replies.message().await?,
            Self::Ring(replies) => replies.message().await?,
        };
        reply.ok_or_else(|| Status::unavailable("the node stopped"))
    }
}

impl<R> From<tonic::Response<Streaming<R>>> for Replies<R> {
    fn from(response: tonic::Response<Streaming<R>>) -> Self {
        Self::Grpc(response.into_inner())
    }
}
