//! One open `Publish` call, which sends offers in bundles.

use std::time::Duration;

use tokio::{sync::mpsc, time::Instant};
use tokio_stream::wrappers::UnboundedReceiverStream;

use super::{Pending, names_bytes, uplink::Uplink};
use crate::{
    Client, Endpoint, Error,
    clock::{self, StreamClock},
    proto,
    replies::Replies,
    rings::RingCall,
    transport::FLIGHT_BATCHES,
};

/// A bundle leaves once it holds this much. With one more batch it still fits in a socket's usual buffer.
const BUNDLE_BYTES: usize = 150_000;
/// Smaller batches share generations, so a few more of them fill no flight.
const SMALL_BYTES: usize = 4096;
/// What an offer takes beyond its batch and its addressees, at most.
const OFFER_BYTES: usize = 48;
/// Timers count milliseconds, so a shorter wait is not worth one. A longer is not worth the delay.
const LEAST_GAP: Duration = Duration::from_millis(1);
const MOST_GAP: Duration = Duration::from_millis(2);

pub(super) struct Call {
    pub(super) opened: proto::LastRequest,
    pub(super) ticket: Option<proto::Ticket>,
    pub(super) term: Option<proto::Term>,
    /// How many offers the source reads ahead.
    pub(super) window: usize,
    requests: mpsc::UnboundedSender<proto::PublishRequest>,
    replies: Replies<proto::PublishReply>,
    outcomes: std::vec::IntoIter<proto::Outcome>,
    clock: StreamClock,
    bundle: Vec<proto::Offer>,
    bundle_bytes: usize,
    /// The time between bundles that the source asks for, and when the next may leave.
    gap: Duration,
    due: Instant,
    uplink: Uplink,
}

/// What a source says.
pub(super) enum Heard {
    Opened,
    /// That of the oldest offer.
    Outcome(proto::Outcome),
    /// It owes an answer, and commits other batches meanwhile.
    Busy,
    /// It has answered all that has reached it, and more may be on its way.
    Idle,
    Clock,
}

impl Call {
    /// Makes the call, which takes no offer until it has [`Heard::Opened`].
    pub(super) async fn start(
        mut client: Client,
        (source, to_notice): (&Endpoint, Duration),
        open: proto::Open,
        clock: StreamClock,
    ) -> Result<Self, Error> {
        let (requests, outgoing) = mpsc::unbounded_channel();
        let _ = requests.send(proto::PublishRequest { open: Some(open), offers: Vec::new() });
        let outgoing = UnboundedReceiverStream::new(outgoing);
        let replies = match RingCall::connect(source, "Publish", to_notice).await? {
            Some(call) => call.start(outgoing, |_| false).await?,
            None => client.0.publish(outgoing).await?.into(),
        };
        Ok(Self {
            opened: Default::default(),
            ticket: None,
            term: None,
            window: 0,
            requests,
            replies,
            outcomes: Vec::new().into_iter(),
            clock,
            bundle: Vec::new(),
            bundle_bytes: 0,
            gap: Duration::ZERO,
            due: Instant::now(),
            uplink: Uplink::new(),
        })
    }

    /// Adds a batch to the bundle.
    pub(super) fn offer(&mut self, pending: &mut Pending) {
        pending.in_doubt += 1;
        let made_us = self.clock.stamp(pending.made);
        self.bundle.push(proto::Offer { made_us, ..pending.offer.clone() });
        self.bundle_bytes += pending.offer.payload.len() + names_bytes(&pending.offer.to) + OFFER_BYTES;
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

    /// Whether small batches wait for their bundle to be due. Waking for each one more would cost more than it does.
    pub(super) fn is_gathering(&self) -> bool {
        self.bundle_bytes < self.bundle.len() * SMALL_BYTES
    }

    pub(super) fn send(&mut self) {
        (self.bundle_bytes, self.due) = (0, Instant::now() + self.gap);
        self.uplink.sent();
        // A broken call shows in its replies.
        let _ = self
            .requests
            .send(proto::PublishRequest { open: None, offers: std::mem::take(&mut self.bundle) });
    }

    /// The next thing that the source says. This is cancel safe.
    pub(super) async fn hear(&mut self) -> Result<Heard, Error> {
        if self.outcomes.len() == 0 {
            let reply = self.replies.next().await?;
            if let Some((id, shown)) = reply.clock_id.zip(reply.clock_us) {
                self.clock.hear(id, shown, clock::now());
            }
            if let Some(opened) = reply.opened {
                let gap = Duration::from_micros(reply.bundle_us.into());
                (self.opened, self.gap) =
                    (opened, if gap < LEAST_GAP { Duration::ZERO } else { gap.min(MOST_GAP) });
                (self.ticket, self.term, self.window) = (reply.ticket, reply.term, reply.window as usize);
                return Ok(Heard::Opened);
            } else if reply.busy {
                return Ok(Heard::Busy);
            } else if reply.idle && self.uplink.moves(reply.received_bytes) {
                return Ok(Heard::Idle);
            }
            self.outcomes = reply.outcomes.into_iter();
        }
        Ok(self.outcomes.next().map_or(Heard::Clock, Heard::Outcome))
    }
}
