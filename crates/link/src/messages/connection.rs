//! A QUIC connection, with the sorter before it and the reading of its streams after.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use bytes::BytesMut;
use quinn_proto::{ConnectionEvent, ConnectionHandle};
use rankcast_topology::LinkId;
use rankcast_wire::Time;

use super::{
    Acks, Endpoint, Incoming,
    acks::Observer,
    ids::unmark_copy,
    numbering::{Handshake, Numbering},
    sorter::{Reader, Sorter},
    tls,
};
use crate::{Cipher, Terms, flow::Reports};

/// When a datagram came, and where from if that counts.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub(crate) now: Time,
    /// When it reached the machine, on both clocks.
    pub(crate) reached: (Time, Instant),
    pub(crate) from: Option<SocketAddr>,
}

pub(crate) struct Connection {
    pub(super) handle: ConnectionHandle,
    pub(super) began: Instant,
    /// Whether its handshake was asked to begin again, to show that the dialer hears the answers.
    pub(super) retried: bool,
    pub(crate) quic: quinn_proto::Connection,
    pub(crate) incoming: Incoming,
    observer: Observer,
    /// Whether the neighbour has been heard to ask for prompt acknowledgements.
    is_asked: bool,
    /// Known once the handshake has finished.
    pub(super) numbering: Option<Numbering>,
    sorter: Sorter<(Arrival, BytesMut)>,
    /// When the oldest packet since the last [`Connection::sort`] reached the machine.
    unanswered: Option<Time>,
}

impl Connection {
    pub(super) fn new(handle: ConnectionHandle, began: Instant, quic: quinn_proto::Connection) -> Self {
        let (incoming, observer, sorter) = (Incoming::default(), Observer::of(&quic), Sorter::new());
        Self {
            handle,
            began,
            retried: false,
            quic,
            incoming,
            observer,
            is_asked: false,
            numbering: None,
            sorter,
            unanswered: None,
        }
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

    /// Takes a datagram while this is the link's session. QUIC gets it when its turn comes, and is then told that it is `now`.
    /// Returns false if it has proved to be of no use.
    pub(super) fn receive(
        &mut self,
        now: Instant,
        arrival: Arrival,
        mut datagram: BytesMut,
        endpoint: &mut Endpoint,
    ) -> bool {
        self.unanswered.get_or_insert(arrival.reached.0);
        let is_copy = unmark_copy(&mut datagram);
        let Some(number) = self.numbering.as_ref().and_then(|numbering| numbering.read(&datagram)) else {
            return endpoint.route(now, arrival, datagram, Some(self));
        };
        self.sorting(now, endpoint, |sorter, reader| {
            if !is_copy {
                sorter.time(arrival.now, number);
            }
            sorter.push(arrival.now, number, (arrival, datagram), reader);
        })
    }

    /// Takes a datagram that the endpoint has made into `event`.
    pub(super) fn handle(&mut self, arrival: Arrival, event: ConnectionEvent) {
        if !self.incoming.is_full() {
            self.observer.acks().reached = Some(arrival.reached.1);
            self.quic.handle_event(event);
            if self.numbering.is_some() {
                self.incoming.count_packet(&mut self.quic);
            }
        }
    }

    /// Gives up the gaps that have been waited for, and reports how long packets wait. It is given two round trips.
    pub(crate) fn sort(
        &mut self,
        (now, instant): (Time, Instant),
        endpoint: &mut Endpoint,
        reports: &mut Reports,
        [declared, recent]: [Duration; 2],
    ) {
        // Jitter in one direction adds only half its reach to the mean. That mean has the hold in it, and by itself would
        // keep up a hold that was learnt as a queue drained.
        self.sorter.limit(declared.max(2 * self.quic.rtt().min(recent)));
        self.sorting(instant, endpoint, |sorter, reader| sorter.release(now, reader));
        let lag = self.unanswered.take().map(|reached| now.since(reached)).unwrap_or_default();
        reports.measure(now, self.sorter.hold(), lag);
    }

    /// Waits so long at gaps, unless the round trip shows that no packet can be so late.
    pub(crate) fn expect_reordering(&mut self, hold: Duration) {
        self.sorter.set_hold(hold);
    }

    /// Has what has come acknowledged at once. The neighbour asks for that only once, and `quinn-proto` 0.11 does not repeat a
    /// lost request. The 25 ms that acknowledgements would then wait pass for a queue, and hold up every resending.
    pub(crate) fn ack_promptly(&mut self) {
        self.is_asked = self.is_asked || self.quic.stats().frame_rx.ack_frequency > 0;
        if !self.is_asked {
            self.quic.ping();
        }
    }

    /// What acknowledgements have shown since the last call.
    pub(crate) fn take_acks(&mut self) -> Acks {
        std::mem::take(&mut self.observer.acks())
    }

    /// When it next has packets to sort or messages to give.
    pub(crate) fn read_at(&self, now: Time) -> Option<Time> {
        if self.incoming.is_behind() { Some(now) } else { self.sorter.deadline() }
    }

    /// Returns whether all that the sorter passed on was of use.
    fn sorting(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        act: impl FnOnce(&mut Sorter<(Arrival, BytesMut)>, &mut Sorted),
    ) -> bool {
        let mut sorter = std::mem::replace(&mut self.sorter, Sorter::new());
        let mut reader = Sorted { now, endpoint, connection: self, is_used: true };
        act(&mut sorter, &mut reader);
        reader.connection.sorter = sorter;
        reader.is_used
    }
}

/// What lies beyond the sorter.
struct Sorted<'a> {
    now: Instant,
    endpoint: &'a mut Endpoint,
    connection: &'a mut Connection,
    is_used: bool,
}

impl Reader<(Arrival, BytesMut)> for Sorted<'_> {
    fn next(&self) -> u64 {
        self.connection.numbering.as_ref().map_or(0, Numbering::next)
    }

    fn take(&mut self, (arrival, datagram): (Arrival, BytesMut)) {
        self.is_used &= self.endpoint.route(self.now, arrival, datagram, Some(self.connection));
    }
}
