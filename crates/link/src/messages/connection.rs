//! A QUIC connection, with the sorter before it and the reading of its streams after.

use std::time::Instant;

use quinn_proto::{ConnectionEvent, ConnectionHandle};
use rankcast_wire::Time;

use super::{
    Incoming, Waits,
    numbering::Numbering,
    sorter::{Reader, Sorter},
};

pub(crate) struct Connection {
    pub(super) handle: ConnectionHandle,
    pub(super) began: Instant,
    pub(crate) quic: quinn_proto::Connection,
    pub(crate) incoming: Incoming,
    /// Known once the handshake has finished.
    numbering: Option<Numbering>,
    sorter: Sorter<ConnectionEvent>,
}

impl Connection {
    pub(super) fn new(handle: ConnectionHandle, began: Instant, quic: quinn_proto::Connection) -> Self {
        Self { handle, began, quic, incoming: Incoming::default(), numbering: None, sorter: Sorter::new() }
    }

    /// Starts to sort, as the handshake has finished.
    pub(super) fn establish(mut self) -> Self {
        self.numbering = Numbering::of(&self.quic);
        self
    }

    /// Takes a datagram, which the endpoint has made into `event`.
    pub(super) fn receive(&mut self, arrived: Time, datagram: &[u8], event: ConnectionEvent) {
        let Self { quic, incoming, numbering, sorter, .. } = self;
        if let Some(numbering) = numbering
            && let Some(number) = numbering.read(datagram)
        {
            sorter.push(arrived, number, event, &mut Sorted { quic, incoming, numbering });
        } else {
            quic.handle_event(event);
        }
    }

    /// Gives up the gaps that have been waited for.
    pub(crate) fn sort(&mut self, now: Time, waits: &Waits) {
        let Self { quic, incoming, numbering: Some(numbering), sorter, .. } = self else { return };
        sorter.release(now, &mut Sorted { quic, incoming, numbering });
        waits.set_near(sorter.hold());
    }

    /// When it next needs [`Connection::sort`].
    pub(crate) fn sort_at(&self) -> Option<Time> {
        self.sorter.deadline()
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
        self.quic.handle_event(packet);
        self.incoming.count_packet(self.quic);
    }
}
