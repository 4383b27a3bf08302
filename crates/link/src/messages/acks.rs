//! What QUIC's acknowledgements show.
//!
//! QUIC is given a congestion controller that only watches, and never holds a packet back. The link decides how much it writes.
//! So acknowledgements and probes always get out, and a message is committed to no order before it leaves.

use std::{
    any::Any,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use quinn_proto::{
    Connection, RttEstimator,
    congestion::{Controller, ControllerFactory},
};

/// What has been seen since the link last looked.
#[derive(Default)]
pub(crate) struct Acks {
    /// When the packet that QUIC is reading reached the machine. Round trips end then, and leave out this end's waiting.
    pub reached: Option<Instant>,
    /// When the newest acknowledged packet was sent, and its round trip.
    pub newest: Option<(Instant, Duration)>,
    pub least: Option<Duration>,
    pub packets: u64,
    pub lost_bytes: u64,
    /// How often packets were found lost, and when the last of them was sent.
    pub losses: u64,
    pub lost_sent: Option<Instant>,
    /// The bytes in flight after the latest acknowledgement and loss.
    pub flight: Option<u64>,
}

#[derive(Clone, Default)]
pub(crate) struct Observer(Arc<Mutex<Acks>>);

impl Observer {
    /// The one that watches a connection.
    pub fn of(quic: &Connection) -> Self {
        *quic.congestion_state().clone_box().into_any().downcast().expect("every connection is given one")
    }

    pub fn acks(&self) -> MutexGuard<'_, Acks> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Controller for Observer {
    fn on_ack(&mut self, now: Instant, sent: Instant, _: u64, _: bool, _: &RttEstimator) {
        let mut acks = self.acks();
        let round_trip = acks.reached.unwrap_or(now).saturating_duration_since(sent);
        acks.newest = acks.newest.max(Some((sent, round_trip)));
        acks.least = Some(acks.least.map_or(round_trip, |least| least.min(round_trip)));
        acks.packets += 1;
    }

    fn on_end_acks(&mut self, _: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.acks().flight = Some(in_flight);
    }

    fn on_congestion_event(&mut self, _: Instant, sent: Instant, _: bool, lost: u64) {
        let mut acks = self.acks();
        acks.lost_sent = Some(sent);
        (acks.lost_bytes, acks.losses) = (acks.lost_bytes + lost, acks.losses + 1);
        acks.flight = acks.flight.map(|flight| flight.saturating_sub(lost));
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        u64::MAX
    }

    fn initial_window(&self) -> u64 {
        u64::MAX
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for Observer {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self::default())
    }
}
