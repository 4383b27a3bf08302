//! A link's QUIC endpoint, and the handshakes in progress on it.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::{Bytes, BytesMut};
use quinn_proto::{
    ClientConfig, ConnectionError, ConnectionId, DatagramEvent, EndpointConfig, EndpointEvent, Event,
    Incoming, ServerConfig, TransportConfig, TransportErrorCode,
};

use super::{
    Arrival, Connection, Keyring,
    ids::{ID_BYTES, MarkedIds},
    numbering::{Handshake, Numbered},
    tls::{self, LinkKeys},
    transport,
};
use crate::{MAX_BATCH_BYTES, Terms};

/// Handshakes overlap: new ones find a healed path quickly, while the oldest waits out a slow one.
/// They are half a round trip apart, and one that is asked to retry needs two.
const MAX_ATTEMPTS: usize = 6;
/// Answers to a flood of forged handshakes must leave room for the one to the neighbour.
const MAX_LOOSE: usize = 64;
/// A retry's token is good for 15 s, in which fewer than this many can be accepted.
const SPENT_TOKENS: usize = 1024;
/// Beyond the declared round trip, twice: an attempt needs one, and another if a datagram is lost. On a slow link,
/// each may also wait for a full datagram. A queue that nobody declared may make the path as long as any that can be, 4 s.
const ATTEMPT_LIFE: Duration = Duration::from_secs(5);
/// Anyone can forge the start of a handshake, so they are rationed. Those beyond the ration are asked to retry
/// (RFC 9000, section 8.1.2), which only someone who gets the answer can do. Retries have a ration of their own.
const ACCEPT_GAP: Duration = Duration::from_millis(20);
/// Beyond half a round trip. Each end then keeps an attempt for longer than it needs to finish. Were it pushed out
/// at one end only, the other would finish alone, give up, and do so again in the same phase for ever.
const DIAL_GAP: Duration = Duration::from_millis(60);
/// The TLS alert `no_application_protocol`.
const NO_PROTOCOL: u8 = 120;

pub(crate) struct Endpoint {
    quic: quinn_proto::Endpoint,
    far: SocketAddr,
    keys: Arc<LinkKeys>,
    transport: Arc<TransportConfig>,
    /// For the end that dials: its settings, and the name that it asks for.
    dialer: Option<(ClientConfig, String)>,
    attempts: Vec<Connection>,
    next_attempt: Option<Instant>,
    next_retry: Option<Instant>,
    /// The first connection ids of the retries that were accepted, so that a recording of one is of no use.
    spent: VecDeque<ConnectionId>,
    attempt_life: Duration,
    /// As the last connection measured it, or else as declared.
    round_trip: Duration,
    /// What a handshake's own datagrams add to that.
    full_exchange: Duration,
    /// Single datagrams that belong to no living connection, each with where it goes.
    loose: VecDeque<(Vec<u8>, SocketAddr)>,
    /// Where datagrams are copied to be opened, and how large each allocation for them is.
    inbox: BytesMut,
    inbox_bytes: usize,
    /// Why the last handshake failed, if an operator can mend it.
    pub(crate) refusal: Option<&'static str>,
}

impl Endpoint {
    pub(crate) fn new(terms: &Terms, keys: &Keyring, seed: [u8; 32]) -> Self {
        let mut config = EndpointConfig::default();
        config.grease_quic_bit(false).rng_seed(Some(seed));
        config.cid_generator(|| Box::new(MarkedIds));
        config.max_udp_payload_size(terms.max_datagram as u16).expect("a topology's MTUs are at least 1280");
        let mut endpoint = Self {
            quic: quinn_proto::Endpoint::new(Arc::new(config), None, true, None),
            far: terms.far,
            keys: LinkKeys::new(keys),
            transport: transport::config(terms),
            dialer: None,
            attempts: Vec::new(),
            next_attempt: None,
            next_retry: None,
            spent: VecDeque::new(),
            attempt_life: ATTEMPT_LIFE + 2 * (terms.round_trip + 2 * terms.full_exchange()),
            full_exchange: terms.full_exchange(),
            round_trip: terms.round_trip,
            loose: VecDeque::new(),
            inbox: BytesMut::new(),
            // A packet that comes early pins its allocation, so only a trusted neighbour's share one.
            inbox_bytes: if terms.carries_log { MAX_BATCH_BYTES } else { 0 },
            refusal: None,
        };
        endpoint.pin(terms);
        endpoint
    }

    /// From now on, only a handshake with the key in these terms can finish.
    pub(crate) fn pin(&mut self, terms: &Terms) {
        self.abandon();
        if terms.dials {
            let mut client =
                ClientConfig::new(Arc::new(Numbered(tls::client(terms, self.keys.clone()).into())));
            client.transport_config(self.transport.clone());
            self.dialer = Some((client, tls::hint(&terms.peer)));
        } else {
            let mut server =
                ServerConfig::with_crypto(Arc::new(Numbered(tls::server(terms, &self.keys.keys).into())));
            server.migration(false).transport_config(self.transport.clone());
            self.quic.set_server_config(Some(Arc::new(server)));
        }
    }

    /// Lets the next handshake start without waiting for the last.
    pub(crate) fn hasten(&mut self) {
        self.next_attempt = None;
    }

    /// Starts a handshake, if this end dials and has not just done so.
    pub(crate) fn dial(&mut self, now: Instant) {
        if let Some((config, name)) = self.dialer.as_ref().filter(|_| Some(now) >= self.next_attempt)
            && let Ok((handle, quic)) = self.quic.connect(now, config.clone(), self.far, name)
        {
            self.next_attempt = Some(now + DIAL_GAP + self.round_trip / 2 + self.full_exchange);
            self.attempt(Connection::new(handle, now, quic));
        }
    }

    /// Takes a datagram. Returns false if it was of no use.
    pub(crate) fn receive(
        &mut self,
        now: Instant,
        arrival: Arrival,
        datagram: &[u8],
        live: Option<&mut Connection>,
    ) -> bool {
        if !self.inbox.try_reclaim(datagram.len()) {
            self.inbox = BytesMut::with_capacity(self.inbox_bytes.max(datagram.len()));
        }
        self.inbox.extend_from_slice(datagram);
        let datagram = self.inbox.split();
        match live {
            Some(live) => live.receive(now, arrival, datagram, self),
            None => self.route(now, arrival, datagram, None),
        }
    }

    /// Passes a datagram to its connection. Returns whether it had one. Only a handshake is told where a datagram is
    /// from, so QUIC never sees a caller move.
    pub(super) fn route(
        &mut self,
        now: Instant,
        arrival: Arrival,
        datagram: BytesMut,
        live: Option<&mut Connection>,
    ) -> bool {
        let (mut response, is_retry) = (Vec::new(), is_retry(&datagram));
        let from = arrival.from.or_else(|| Some(live.as_ref()?.quic.remote_address())).unwrap_or(self.far);
        match self.quic.handle(now, from, None, None, datagram, &mut response) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                if let Some(found) = live.into_iter().chain(&mut self.attempts).find(|c| c.handle == handle) {
                    // The handshake begins again, and needs as long as a new one.
                    if is_retry && !std::mem::replace(&mut found.retried, true) {
                        found.began = now;
                    }
                    found.handle(arrival, event);
                    return true;
                }
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                if self.accept(now, incoming, &mut response) {
                    return true;
                }
            }
            Some(DatagramEvent::Response(_)) | None => {}
        }
        self.send_loose(response, from);
        false
    }

    /// Runs the handshakes. The first to finish is returned, and ends the others.
    pub(crate) fn advance(&mut self, now: Instant) -> Option<Connection> {
        if self.attempts.is_empty() {
            return None;
        }
        let mut finished = None;
        for mut attempt in std::mem::take(&mut self.attempts) {
            // One that ends after a pause of this node would take the pause for the path's round trip.
            if now >= attempt.began + self.attempt_life {
                self.forget(attempt);
                continue;
            }
            self.serve(now, &mut attempt);
            let outcome = std::iter::from_fn(|| attempt.quic.poll()).find_map(|event| match event {
                Event::Connected => Some(Ok(())),
                Event::ConnectionLost { reason } => Some(Err(reason)),
                _ => None,
            });
            match outcome {
                Some(Ok(())) if finished.is_none() => finished = Some(attempt.establish()),
                Some(Err(reason)) => self.end(now, attempt, Some(&reason)),
                None => self.attempts.push(attempt),
                Some(Ok(())) => self.forget(attempt),
            }
        }
        if finished.is_some() {
            self.abandon();
        }
        finished
    }

    /// Whether that one knows this end by another key than the one in use.
    pub(crate) fn showed_spare_key(&self, finished: &Connection) -> bool {
        self.keys.showed_spare(Handshake::of(&finished.quic).and_then(|handshake| handshake.server_name))
    }

    /// Forgets the handshakes in progress.
    pub(crate) fn abandon(&mut self) {
        std::mem::take(&mut self.attempts).into_iter().for_each(|attempt| self.forget(attempt));
    }

    /// Runs a connection's timers, and does what it asks of the endpoint.
    pub(crate) fn serve(&mut self, now: Instant, connection: &mut Connection) {
        connection.quic.handle_timeout(now);
        while let Some(event) = connection.quic.poll_endpoint_events() {
            if !event.is_drained()
                && let Some(answer) = self.quic.handle_event(connection.handle, event)
            {
                connection.quic.handle_event(answer);
            }
        }
    }

    /// Ends a connection, with one datagram to tell the neighbour.
    pub(crate) fn end(&mut self, now: Instant, mut connection: Connection, why: Option<&ConnectionError>) {
        let to = if connection.numbering.is_some() { self.far } else { connection.quic.remote_address() };
        self.refusal = why.and_then(explain);
        self.round_trip = connection.quic.min_rtt();
        connection.quic.close(now, 0_u32.into(), Bytes::new());
        let mut farewell = Vec::new();
        if connection.quic.poll_transmit(now, 1, &mut farewell).is_some() {
            self.loose.truncate(MAX_LOOSE);
            self.loose.push_front((farewell, to));
        }
        self.forget(connection);
    }

    /// Puts one datagram in `buffer`, if there is one to send, and returns where it goes.
    pub(crate) fn transmit(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Option<SocketAddr> {
        if let Some((datagram, to)) = self.loose.pop_front() {
            buffer.extend(datagram);
            return Some(to);
        }
        self.attempts
            .iter_mut()
            .find_map(|attempt| Some(attempt.quic.poll_transmit(now, 1, buffer)?.destination))
    }

    pub(crate) fn deadline(&mut self) -> Option<Instant> {
        let timers =
            |attempt: &mut Connection| [attempt.quic.poll_timeout(), Some(attempt.began + self.attempt_life)];
        self.attempts.iter_mut().flat_map(timers).flatten().min()
    }

    /// Takes the start of a handshake. Returns whether it made an attempt, and else may leave a `response`.
    fn accept(&mut self, now: Instant, incoming: Incoming, response: &mut Vec<u8>) -> bool {
        let (retried, id) = (!incoming.may_retry(), *incoming.orig_dst_cid());
        if retried {
            if Some(now) < self.next_retry || self.spent.contains(&id) {
                self.quic.ignore(incoming);
                return false;
            }
            self.next_retry = Some(now + ACCEPT_GAP);
            self.spent.truncate(SPENT_TOKENS);
            self.spent.push_front(id);
        } else if id.len() == ID_BYTES {
            // It is addressed to an id of ours, so its handshake has been forgotten, and cannot finish.
            self.quic.ignore(incoming);
            return false;
        } else if Some(now) < self.next_attempt || self.attempts.len() == MAX_ATTEMPTS {
            _ = self.quic.retry(incoming, response).expect("it has not been asked before");
            return false;
        } else {
            self.next_attempt = Some(now + ACCEPT_GAP);
        }
        match self.quic.accept(incoming, now, response, None) {
            Ok((handle, quic)) => {
                let mut attempt = Connection::new(handle, now, quic);
                attempt.retried = retried;
                self.attempt(attempt);
                true
            }
            Err(error) => {
                self.refusal = explain(&error.cause);
                false
            }
        }
    }

    fn attempt(&mut self, attempt: Connection) {
        if self.attempts.len() == MAX_ATTEMPTS {
            // The second oldest goes, unless there is one that anyone could have forged.
            let unproved = (1..MAX_ATTEMPTS).find(|&at| self.dialer.is_none() && !self.attempts[at].retried);
            let evicted = self.attempts.remove(unproved.unwrap_or(1));
            self.forget(evicted);
        }
        self.attempts.push(attempt);
    }

    fn forget(&mut self, connection: Connection) {
        self.quic.handle_event(connection.handle, EndpointEvent::drained());
    }

    fn send_loose(&mut self, datagram: Vec<u8>, to: SocketAddr) {
        if !datagram.is_empty() && self.loose.len() < MAX_LOOSE {
            self.loose.push_back((datagram, to));
        }
    }
}

/// By its long header and its type (RFC 9000, section 17.2.5).
fn is_retry(datagram: &[u8]) -> bool {
    datagram.first().is_some_and(|first| first & 0xf0 == 0xf0)
}

fn explain(error: &ConnectionError) -> Option<&'static str> {
    let (code, if_key) = match error {
        ConnectionError::TransportError(error) => {
            (error.code, "the neighbour did not prove the key that the topology lists for it")
        }
        ConnectionError::ConnectionClosed(close) => {
            (close.error_code, "the neighbour's topology lists another key for this node")
        }
        _ => return None,
    };
    if code == TransportErrorCode::crypto(NO_PROTOCOL) {
        return Some(
            "the neighbour means another deployment or link, or shares no wire version with this node",
        );
    }
    (u64::from(code) >> 8 == 1).then_some(if_key)
}
