//! Many items in one gRPC message. In Python a message costs far more than its contents.

use std::task::Poll;

use futures_util::{Stream, StreamExt, stream};
use prost::Message;
use tonic::Status;

/// A bundle closes once it holds this much.
pub const BUNDLE_BYTES: usize = 192 << 10;

/// Bundles the items that are ready, and never waits for more. An error follows the items before it.
pub fn bundled<T: Message>(
    items: impl Stream<Item = Result<T, Status>>,
) -> impl Stream<Item = Result<Vec<T>, Status>> {
    let (mut items, mut failure) = (Box::pin(items.fuse()), None);
    stream::poll_fn(move |context| {
        let (mut bundle, mut bytes) = (Vec::new(), 0);
        while bytes < BUNDLE_BYTES && failure.is_none() {
            match items.poll_next_unpin(context) {
                Poll::Ready(Some(Ok(item))) => {
                    bytes += item.encoded_len();
                    bundle.push(item);
                }
                Poll::Ready(Some(Err(status))) => failure = Some(status),
                Poll::Pending if bundle.is_empty() => return Poll::Pending,
                Poll::Pending | Poll::Ready(None) => break,
            }
        }
        Poll::Ready(if bundle.is_empty() { failure.take().map(Err) } else { Some(Ok(bundle)) })
    })
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn bundles_are_bounded_and_lose_nothing_to_an_error() {
        let items = (0..6).map(|_| Ok(vec![0_u8; 50_000])).chain([Err(Status::aborted(""))]);
        let bundles: Vec<_> = bundled(stream::iter(items)).collect().now_or_never().unwrap();
        let sizes: Vec<_> = bundles.into_iter().map(|bundle| bundle.ok().map(|items| items.len())).collect();
        assert_eq!(sizes, [Some(4), Some(2), None]);
    }

    #[test]
    fn a_lone_item_does_not_wait() {
        let mut bundles = bundled(stream::iter([Ok(7_u64)]).chain(stream::pending()));
        assert_eq!(bundles.next().now_or_never().unwrap().unwrap().unwrap(), [7]);
    }
}
