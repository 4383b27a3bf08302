//! A QUIC connection, with the sorter before it and the reading of its streams after.

use std::time::{Duration, Instant};

use quinn_proto::{ConnectionEvent, ConnectionHandle};
use rankcast_topology::LinkId;
use rankcast_wire::Time;

use super::{
    Incoming,
    numbering::{Handshake, Numbering},
    sorter::{Reader, Sorter},
    tls,
};
use crate::{Cipher, Gate, Terms};

/// When a datagram came.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub(crate) now: Time,
    /// When it reached the machine. QUIC goes by this, so that its round trips leave out this end's waiting.
    pub(crate) reached: Time,
    pub(crate) instant: Instant,
}

pub(crate) struct Connection {
    pub(super) handle: ConnectionHandle,
    pub(super) began: Instant,
    /// Whether its handshake was asked to begin again, to show that the dialer hears the answers.
    pub(super) retried: bool,
    pub(crate) quic: quinn_proto::Connection,
    pub(crate) incoming: Incoming,
    /// Known once the handshake has finished.
    pub(super) numbering: Option<Numbering>,
    sorter: Sorter<ConnectionEvent>,
    /// When the oldest packet since the last [`Connection::sort`] reached the machine.
    unanswered: Option<Time>,
}

impl Connection {
    pub(super) fn new(handle: ConnectionHandle, began: Instant, quic: quinn_proto::Connection) -> Self {
        let (incoming, sorter) = (Incoming::default(), Sorter::new());
        Self { handle, began, retried: false, quic, incoming, numbering: None, sorter, unanswered: None }
    }

    /// Starts to sort, as the handshake has finished.
    pub(super) fn establish(mut self) -> Self {
        self.numbering = Handshake::of(&self.quic).map(|handshake| handshake.numbering);
        self
    }

    /// The link id and the cipher that the handshake agreed on.
    pub(crate) fn agreed(&self, terms: &Terms) -> Option<(LinkId, Cipher)> {
        let chosen = Handshake::of(&self.quic)?.protocol;
        tls::offers(terms).find_map(|(protocol, meaning)| (protocol == chosen).then_some(meaning))
    }

    /// Takes a datagram, which the endpoint has made into `event`.
    pub(super) fn receive(&mut self, arrival: Arrival, datagram: &[u8], event: ConnectionEvent) {
        self.unanswered.get_or_insert(arrival.reached);
        let Self { quic, incoming, numbering, sorter, .. } = self;
        if let Some(numbering) = numbering
            && let Some(number) = numbering.read(datagram)
        {
            sorter.push(arrival.now, number, event, &mut Sorted { quic, incoming, numbering });
        } else {
            quic.handle_event(event);
        }
    }

    /// Gives up the gaps that have been waited for, and notes how long packets wait.
    pub(crate) fn sort(&mut self, now: Time, gate: &Gate, declared_round_trip: Duration) {
        let Self { quic, incoming, numbering: Some(numbering), sorter, .. } = self else { return };
        // Jitter in one direction adds only half its reach to the mean.
        sorter.limit(declared_round_trip.max(2 * quic.rtt()));
        sorter.release(now, &mut Sorted { quic, incoming, numbering });
        let lag = self.unanswered.take().map(|reached| now.since(reached)).unwrap_or_default();
        gate.reports().measure(now, sorter.hold(), lag);
    }

    /// When it next has packets to sort or messages to give.
    pub(crate) fn read_at(&self, now: Time) -> Option<Time> {
        if self.incoming.is_behind() { Some(now) } else { self.sorter.deadline() }
    }
}

/// What lies beyond the sorter.
struct Sorted<'a> {
    quic: &'a mut quinn_proto::Connection,
    incoming: &'a mut Incoming,
    numbering: &'a Numbering,
}

impl Reader<ConnectionEvent> for Sorted<'_> {
    fn next(&self) -> u64 {
        self.numbering.next()
    }

    fn take(&mut self, packet: ConnectionEvent) {
        if !self.incoming.is_full() {
            self.quic.handle_event(packet);
            self.incoming.count_packet(self.quic);
        }
    }
}
