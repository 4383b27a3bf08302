//! The numbers of a connection's packets, read before QUIC takes them.
//!
//! QUIC masks each number with a key of the TLS session, and `quinn-proto` keeps that key to itself.
//! So the session is wrapped, and shares the key as it hands it over. Nothing changes on the wire.

use std::{
    any::Any,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::BytesMut;
use quinn_proto::{
    ConnectError, Connection, ConnectionId, Side, TransportError,
    crypto::{
        ClientConfig, CryptoError, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey,
        ServerConfig, Session, UnsupportedVersion, rustls::HandshakeData,
    },
    transport_parameters::TransportParameters,
};

use super::ids::{ID_BYTES, MARK};

/// A packet's flags, its connection id, up to 4 bytes of number, and the sample that the mask comes from.
const HEAD_BYTES: usize = 1 + ID_BYTES + 4 + 16;
/// Set in the first byte of the handshake's packets, which are numbered apart.
const LONG_HEADER: u8 = 0x80;

/// Reads the numbers of one connection's inbound packets.
#[derive(Clone)]
pub(super) struct Numbering {
    mask: Arc<dyn HeaderKey>,
    opened: Arc<Opened>,
}

/// What the packets that have proved authentic say.
#[derive(Default)]
struct Opened {
    next: AtomicU64,
    /// The id that the last was addressed to, or 0.
    id: AtomicU64,
}

fn id_of(packet: &[u8]) -> u64 {
    packet.get(1..).and_then(<[u8]>::first_chunk::<ID_BYTES>).map_or(0, |&id| u64::from_le_bytes(id))
}

/// What a finished handshake has settled.
pub(super) struct Handshake {
    pub(super) numbering: Numbering,
    pub(super) protocol: Vec<u8>,
    /// The name that the dialer asked for. Only the other end has it.
    pub(super) server_name: Option<String>,
}

impl Handshake {
    pub(super) fn of(connection: &Connection) -> Option<Self> {
        Some(*connection.crypto_session().handshake_data()?.downcast().ok()?)
    }
}

impl Numbering {
    /// One past the highest number that has proved authentic.
    pub(super) fn next(&self) -> u64 {
        self.opened.next.load(Relaxed)
    }

    /// The number that a packet claims. Only its low bytes travel, so it is the nearest that ends in them.
    pub(super) fn read(&self, packet: &[u8]) -> Option<u64> {
        let numbered = |head: &&[u8; HEAD_BYTES]| head[0] & LONG_HEADER == 0 && head[1..].starts_with(MARK);
        let mut head = *packet.first_chunk().filter(numbered)?;
        // An earlier connection's packet has another mask, and would seem to have a random number.
        if ![0, id_of(&head)].contains(&self.opened.id.load(Relaxed)) {
            return None;
        }
        self.mask.decrypt(1 + ID_BYTES, &mut head);
        let low = &head[1 + ID_BYTES..][..=usize::from(head[0] & 3)];
        let (next, unsent_bits) = (self.next(), 64 - 8 * low.len());
        let low = low.iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
        next.checked_add_signed((low.wrapping_sub(next) << unsent_bits) as i64 >> unsent_bits)
    }
}

impl HeaderKey for Numbering {
    fn decrypt(&self, number_at: usize, packet: &mut [u8]) {
        self.mask.decrypt(number_at, packet);
    }

    fn encrypt(&self, number_at: usize, packet: &mut [u8]) {
        self.mask.encrypt(number_at, packet);
    }

    fn sample_size(&self) -> usize {
        self.mask.sample_size()
    }
}

/// An inbound key that notes what it opens.
struct Opener {
    key: Box<dyn PacketKey>,
    opened: Arc<Opened>,
}

impl PacketKey for Opener {
    fn decrypt(&self, number: u64, header: &[u8], payload: &mut BytesMut) -> Result<(), CryptoError> {
        self.key.decrypt(number, header, payload)?;
        self.opened.next.fetch_max(number + 1, Relaxed);
        self.opened.id.store(id_of(header), Relaxed);
        Ok(())
    }

    fn encrypt(&self, number: u64, packet: &mut [u8], header_len: usize) {
        self.key.encrypt(number, packet, header_len);
    }

    fn tag_len(&self) -> usize {
        self.key.tag_len()
    }

    fn confidentiality_limit(&self) -> u64 {
        self.key.confidentiality_limit()
    }

    fn integrity_limit(&self) -> u64 {
        self.key.integrity_limit()
    }
}

/// TLS settings whose connections have a [`Numbering`].
pub(super) struct Numbered<T>(pub(super) Arc<T>);

impl<T: ClientConfig> ClientConfig for Numbered<T> {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        self.0.clone().start_session(version, name, parameters).map(Sharing::wrap)
    }
}

impl<T: ServerConfig> ServerConfig for Numbered<T> {
    fn start_session(self: Arc<Self>, version: u32, parameters: &TransportParameters) -> Box<dyn Session> {
        Sharing::wrap(self.0.clone().start_session(version, parameters))
    }

    fn initial_keys(&self, version: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        self.0.initial_keys(version, id)
    }

    fn retry_tag(&self, version: u32, id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.0.retry_tag(version, id, packet)
    }
}

/// A TLS session that shares its newest inbound keys. The last that a handshake makes are those for data.
struct Sharing {
    tls: Box<dyn Session>,
    numbering: Option<Numbering>,
}

impl Sharing {
    fn wrap(tls: Box<dyn Session>) -> Box<dyn Session> {
        Box::new(Self { tls, numbering: None })
    }
}

impl Session for Sharing {
    fn write_handshake(&mut self, buffer: &mut Vec<u8>) -> Option<Keys> {
        let mut keys = self.tls.write_handshake(buffer)?;
        let numbering = Numbering { mask: keys.header.remote.into(), opened: Arc::default() };
        keys.packet.remote = Box::new(Opener { key: keys.packet.remote, opened: numbering.opened.clone() });
        keys.header.remote = Box::new(self.numbering.insert(numbering).clone());
        Some(keys)
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        let mut keys = self.tls.next_1rtt_keys()?;
        keys.remote = Box::new(Opener { key: keys.remote, opened: self.numbering.as_ref()?.opened.clone() });
        Some(keys)
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        let HandshakeData { protocol, server_name, .. } = *self.tls.handshake_data()?.downcast().ok()?;
        Some(Box::new(Handshake { numbering: self.numbering.clone()?, protocol: protocol?, server_name }))
    }

    fn initial_keys(&self, id: &ConnectionId, side: Side) -> Keys {
        self.tls.initial_keys(id, side)
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.tls.peer_identity()
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        self.tls.early_crypto()
    }

    fn early_data_accepted(&self) -> Option<bool> {
        self.tls.early_data_accepted()
    }

    fn is_handshaking(&self) -> bool {
        self.tls.is_handshaking()
    }

    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        self.tls.read_handshake(bytes)
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        Ok(self.tls.transport_parameters()?.map(super::transport::with_prompt_acks))
    }

    fn is_valid_retry(&self, id: &ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        self.tls.is_valid_retry(id, header, payload)
    }

    fn export_keying_material(
        &self,
        output: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        self.tls.export_keying_material(output, label, context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct NoMask;

    impl HeaderKey for NoMask {
        fn decrypt(&self, _: usize, _: &mut [u8]) {}

        fn encrypt(&self, _: usize, _: &mut [u8]) {}

        fn sample_size(&self) -> usize {
            16
        }
    }

    #[test]
    fn only_a_packet_of_this_connection_has_a_number() {
        let packet = |id: &[u8; 6]| [&[0x40][..], MARK, id, &[7], &[0; 19]].concat();
        let numbering = Numbering { mask: Arc::new(NoMask), opened: Arc::default() };
        numbering.opened.id.store(id_of(&packet(b"latest")), Relaxed);
        assert_eq!([b"latest", b"former"].map(|id| numbering.read(&packet(id))), [Some(7), None]);
    }
}
