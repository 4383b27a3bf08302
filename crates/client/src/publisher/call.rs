//! One open `Publish` call, which sends offers in bundles.

use std::time::Duration;

use tokio::{sync::mpsc, time::Instant};
use tokio_stream::wrappers::UnboundedReceiverStream;

use super::Pending;
use crate::{Client, Error, proto, replies::Replies, transport::FLIGHT_BATCHES};

/// A bundle leaves once it holds this much. With one more batch it still fits in a socket's usual buffer.
const BUNDLE_BYTES: usize = 150_000;
/// What an offer takes beyond its batch, at most.
const OFFER_BYTES: usize = 32;
/// Timers count milliseconds, so a shorter wait is not worth one. A longer is not worth the delay.
const LEAST_GAP: Duration = Duration::from_millis(1);
const MOST_GAP: Duration = Duration::from_millis(2);

pub(super) struct Call {
    pub(super) last_request: u64,
    requests: mpsc::UnboundedSender<proto::PublishRequest>,
    replies: Replies<proto::PublishReply, proto::Outcome>,
    bundle: Vec<proto::Offer>,
    bundle_bytes: usize,
    /// The time between bundles that the source asks for, and when the next may leave.
    gap: Duration,
    due: Instant,
}

impl Call {
    pub(super) async fn open(mut client: Client, open: proto::Open) -> Result<Self, Error> {
        let (requests, outgoing) = mpsc::unbounded_channel();
        let _ = requests.send(proto::PublishRequest { open: Some(open), offers: Vec::new() });
        let call = client.0.publish(UnboundedReceiverStream::new(outgoing)).await?;
        let mut replies = Replies::new(call.into_inner(), |reply| reply.outcomes);
        let first = replies.reply().await?;
        let last_request = first.opened.ok_or_else(|| Error::unexpected("no answer to `open`"))?.request;
        let gap = Duration::from_micros(first.bundle_us.into());
        let gap = if gap < LEAST_GAP { Duration::ZERO } else { gap.min(MOST_GAP) };
        Ok(Self {
            last_request,
            requests,
            replies,
            bundle: Vec::new(),
            bundle_bytes: 0,
            gap,
            due: Instant::now(),
        })
    }

    /// Adds a batch to the bundle.
    pub(super) fn offer(&mut self, pending: &mut Pending) {
        pending.in_doubt += 1;
        self.bundle.push(pending.offer.clone());
        self.bundle_bytes += pending.offer.payload.len() + OFFER_BYTES;
        if self.bundle_bytes >= BUNDLE_BYTES {
            self.send();
        }
    }

    /// Sends the bundle, or else says when it is due.
    pub(super) fn send_if_due(&mut self) -> Option<Instant> {
        if self.bundle.len() >= FLIGHT_BATCHES || (!self.bundle.is_empty() && self.due <= Instant::now()) {
            self.send();
        }
        (!self.bundle.is_empty()).then_some(self.due)
    }

    fn send(&mut self) {
        (self.bundle_bytes, self.due) = (0, Instant::now() + self.gap);
        // A broken call shows in its replies.
        let _ = self
            .requests
            .send(proto::PublishRequest { open: None, offers: std::mem::take(&mut self.bundle) });
    }

    /// The outcome of the oldest offer. This is cancel safe.
    pub(super) async fn outcome(&mut self) -> Result<proto::Outcome, Error> {
        self.replies.item().await
    }
}
