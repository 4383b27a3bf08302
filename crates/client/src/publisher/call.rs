//! One open `Publish` call, which sends offers in bundles.

use std::time::Duration;

use tokio::{sync::mpsc, time::Instant};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::Streaming;

use super::Pending;
use crate::{
    Client, Error,
    clock::{self, PeerClock},
    proto, replies,
    transport::FLIGHT_BATCHES,
};

/// A bundle leaves once it holds this much. With one more batch it still fits in a socket's usual buffer.
const BUNDLE_BYTES: usize = 150_000;
/// What an offer takes beyond its batch, at most.
const OFFER_BYTES: usize = 48;
/// Timers count milliseconds, so a shorter wait is not worth one. A longer is not worth the delay.
const LEAST_GAP: Duration = Duration::from_millis(1);
const MOST_GAP: Duration = Duration::from_millis(2);

pub(super) struct Call {
    pub(super) opened: proto::LastRequest,
    requests: mpsc::UnboundedSender<proto::PublishRequest>,
    replies: Streaming<proto::PublishReply>,
    outcomes: std::vec::IntoIter<proto::Outcome>,
    /// A source of release 0.3.0 does not show its clock.
    source_clock: Option<PeerClock>,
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
        let mut replies = call.into_inner();
        let first = replies::next(&mut replies).await?;
        let opened = first.opened.ok_or_else(|| Error::unexpected("no answer to `open`"))?;
        let gap = Duration::from_micros(first.bundle_us.into());
        let gap = if gap < LEAST_GAP { Duration::ZERO } else { gap.min(MOST_GAP) };
        Ok(Self {
            opened,
            requests,
            replies,
            outcomes: Vec::new().into_iter(),
            source_clock: first.clock_us.map(|shown| PeerClock::new(shown, clock::now())),
            bundle: Vec::new(),
            bundle_bytes: 0,
            gap,
            due: Instant::now(),
        })
    }

    /// Adds a batch to the bundle.
    pub(super) fn offer(&mut self, pending: &mut Pending) {
        pending.in_doubt += 1;
        let made_us = self.source_clock.map(|source| source.at_least(pending.made));
        self.bundle.push(proto::Offer { made_us, ..pending.offer.clone() });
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

    pub(super) fn send(&mut self) {
        (self.bundle_bytes, self.due) = (0, Instant::now() + self.gap);
        // A broken call shows in its replies.
        let _ = self
            .requests
            .send(proto::PublishRequest { open: None, offers: std::mem::take(&mut self.bundle) });
    }

    /// The outcome of the oldest offer. This is cancel safe.
    pub(super) async fn outcome(&mut self) -> Result<proto::Outcome, Error> {
        loop {
            if let Some(outcome) = self.outcomes.next() {
                return Ok(outcome);
            }
            let reply = replies::next(&mut self.replies).await?;
            if let Some((source, shown)) = self.source_clock.as_mut().zip(reply.clock_us) {
                source.hear(shown, clock::now());
            }
            self.outcomes = reply.outcomes.into_iter();
        }
    }
}
