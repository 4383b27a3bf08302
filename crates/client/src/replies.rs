//! The replies of a call.

use tonic::{Status, Streaming};

use crate::Error;

/// The next reply. These calls have no end but an error. This is cancel safe.
pub(crate) async fn next<R>(replies: &mut Streaming<R>) -> Result<R, Error> {
    next_or(replies, Error::from).await
}

/// The same, with the error that `failed` makes of the call's end.
pub(crate) async fn next_or<R>(
    replies: &mut Streaming<R>,
    failed: impl FnOnce(Status) -> Error,
) -> Result<R, Error> {
    replies.message().await.map_err(failed)?.ok_or_else(|| Error::Unavailable("the node stopped".into()))
}
