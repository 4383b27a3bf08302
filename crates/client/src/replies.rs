//! The replies of a call.

use tonic::Streaming;

use crate::Error;

/// The next reply. These calls have no end but an error. This is cancel safe.
pub(crate) async fn next<R>(replies: &mut Streaming<R>) -> Result<R, Error> {
    replies.message().await?.ok_or_else(|| Error::Unavailable("the node stopped".into()))
}
