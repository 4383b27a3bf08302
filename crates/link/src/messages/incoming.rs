//! Putting messages back together from a neighbour's streams.
//!
//! `quinn-proto` ends a connection once it holds about a thousand pieces of one stream, which loss on a fast
//! link soon causes. So streams are emptied often and in any order, and what comes early waits here.

use std::collections::BTreeMap;

use bytes::Bytes;
use quinn_proto::{Connection, ConnectionError, Dir, Event, StreamEvent, StreamId};
use rankcast_wire::{Lane, MAX_MESSAGE_BYTES, Topic};

use super::{FIRST_STREAMS, TOPICS, reports::MOST_UNACKED};
use crate::datagram::{PULSE, lane_of};

/// A stream for each lane and topic.
const MAX_STREAMS: usize = PULSE as usize * TOPICS.len();
/// The most that unfinished messages hold. One that would pass it is skipped, unless it is small.
const PARTIAL_BYTES: usize = 3 * MAX_MESSAGE_BYTES;
const SMALL_BYTES: usize = 2048;
/// The most that waits behind gaps. An honest neighbour needs an eighth more than it may send, for urgent
/// topics and the pieces' cost.
const EARLY_BYTES: usize = MOST_UNACKED + MOST_UNACKED / 4;
/// What an early piece costs beyond its bytes.
const PIECE_BYTES: usize = 64;
/// The streams are emptied after this many packets at the latest.
const UNREAD_PACKETS: u32 = 64;

/// The neighbour broke the format, so the session cannot go on.
struct Malformed;

#[derive(Default)]
pub(crate) struct Incoming {
    readers: BTreeMap<StreamId, Reader>,
    partial_bytes: usize,
    early_bytes: usize,
    unread_packets: u32,
    /// The messages that are whole.
    pub(crate) messages: Vec<(Lane, Topic, Bytes)>,
    /// Set when a stream has had something new.
    pub(crate) heard: bool,
    /// Set when the session cannot go on, with QUIC's reason if it has one.
    pub(crate) ended: Option<Option<ConnectionError>>,
    /// Messages skipped for lack of room.
    pub(crate) skipped: u64,
}

impl Incoming {
    /// Notes that the connection has taken a packet.
    pub(super) fn count_packet(&mut self, connection: &mut Connection) {
        self.unread_packets += 1;
        if self.unread_packets >= UNREAD_PACKETS {
            self.read(connection);
        }
    }

    /// Takes all that the connection has received.
    pub(crate) fn read(&mut self, connection: &mut Connection) {
        self.unread_packets = 0;
        while self.ended.is_none()
            && let Some(event) = connection.poll()
        {
            let read = match event {
                Event::ConnectionLost { reason } => return self.ended = Some(Some(reason)),
                Event::Stream(StreamEvent::Opened { .. }) => self.accept(connection),
                Event::Stream(StreamEvent::Readable { id }) => self.read_stream(connection, id),
                _ => continue,
            };
            (self.heard, self.ended) = (true, read.is_err().then_some(None));
        }
    }

    /// Starts on the streams that the neighbour has opened.
    fn accept(&mut self, connection: &mut Connection) -> Result<(), Malformed> {
        let opened: Vec<_> = std::iter::from_fn(|| connection.streams().accept(Dir::Uni)).collect();
        self.readers.extend(opened.iter().map(|&id| (id, Reader::default())));
        let allowed = (2 * self.readers.len()).next_power_of_two() as u32;
        connection.set_max_concurrent_streams(Dir::Uni, allowed.max(FIRST_STREAMS).into());
        if self.readers.len() > MAX_STREAMS {
            return Err(Malformed);
        }
        opened.into_iter().try_for_each(|id| self.read_stream(connection, id))
    }

    fn read_stream(&mut self, connection: &mut Connection, id: StreamId) -> Result<(), Malformed> {
        let Some(mut reader) = self.readers.remove(&id) else { return Ok(()) };
        let mut stream = connection.recv_stream(id);
        let mut chunks = stream.read(false).map_err(|_| Malformed)?;
        while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
            self.place(&mut reader, chunk.offset, &chunk.bytes)?;
        }
        self.readers.insert(id, reader);
        Ok(())
    }

    /// Takes a piece of a stream. QUIC passes each byte on once.
    fn place(&mut self, reader: &mut Reader, offset: u64, piece: &[u8]) -> Result<(), Malformed> {
        if offset != reader.offset {
            // A copy, as the piece itself may pin a far larger allocation.
            reader.early.insert(offset, piece.into());
            self.early_bytes += piece.len() + PIECE_BYTES;
            return if self.early_bytes > EARLY_BYTES { Err(Malformed) } else { Ok(()) };
        }
        self.parse(reader, piece)?;
        while let Some(piece) = reader.early.remove(&reader.offset) {
            self.early_bytes -= piece.len() + PIECE_BYTES;
            self.parse(reader, &piece)?;
        }
        Ok(())
    }

    fn parse(&mut self, reader: &mut Reader, mut bytes: &[u8]) -> Result<(), Malformed> {
        reader.offset += bytes.len() as u64;
        while !bytes.is_empty() {
            self.step(reader, &mut bytes)?;
        }
        Ok(())
    }

    fn step(&mut self, reader: &mut Reader, bytes: &mut &[u8]) -> Result<(), Malformed> {
        let Some((lane, topic)) = reader.address else {
            if let Some([high, low, topic]) = reader.field(bytes) {
                let lane = lane_of(u16::from_be_bytes([high, low]));
                reader.address = Some(lane.zip(TOPICS.get(usize::from(topic)).copied()).ok_or(Malformed)?);
            }
            return Ok(());
        };
        if reader.missing == 0 {
            let Some(len) = reader.field(bytes) else { return Ok(()) };
            reader.missing = u32::from_be_bytes(len) as usize;
            reader.message = self.reserve(reader.missing)?;
        }
        let (taken, rest) = bytes.split_at(reader.missing.min(bytes.len()));
        *bytes = rest;
        reader.missing -= taken.len();
        if let Some(message) = &mut reader.message {
            message.extend_from_slice(taken);
        }
        if let Some(message) = reader.message.take_if(|_| reader.missing == 0) {
            self.partial_bytes -= message.len();
            self.messages.push((lane, topic, message.into()));
        }
        Ok(())
    }

    fn reserve(&mut self, len: usize) -> Result<Option<Vec<u8>>, Malformed> {
        if len > MAX_MESSAGE_BYTES {
            return Err(Malformed);
        }
        if len > SMALL_BYTES && self.partial_bytes + len > PARTIAL_BYTES {
            self.skipped += 1;
            return Ok(None);
        }
        self.partial_bytes += len;
        Ok(Some(Vec::with_capacity(len)))
    }
}

#[derive(Default)]
struct Reader {
    /// How far the stream has been parsed, and the pieces beyond a gap.
    offset: u64,
    early: BTreeMap<u64, Box<[u8]>>,
    address: Option<(Lane, Topic)>,
    field: Vec<u8>,
    /// The message so far, unless it is being skipped.
    message: Option<Vec<u8>>,
    missing: usize,
}

impl Reader {
    /// Gathers a field, which may be split between packets.
    fn field<const N: usize>(&mut self, bytes: &mut &[u8]) -> Option<[u8; N]> {
        self.field.extend(bytes.split_off(..bytes.len().min(N - self.field.len()))?);
        let field = self.field[..].try_into().ok()?;
        self.field.clear();
        Some(field)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(incoming: &mut Incoming, stream: &[u8]) -> Option<Vec<Bytes>> {
        let mut reader = Reader::default();
        for (offset, byte) in stream.chunks(1).enumerate().rev() {
            incoming.place(&mut reader, offset as u64, byte).ok()?;
        }
        Some(incoming.messages.drain(..).map(|(.., message)| message).collect())
    }

    #[test]
    fn what_waits_behind_a_gap_holds_bounded_memory() {
        let (mut incoming, mut reader) = (Incoming::default(), Reader::default());
        let taken = (1..).take_while(|offset| incoming.place(&mut reader, 2 * offset, b"x").is_ok()).count();
        assert_eq!(taken, EARLY_BYTES / (1 + PIECE_BYTES));
    }

    #[test]
    fn messages_survive_any_split_and_order_and_bad_framing_is_refused() {
        let incoming = &mut Incoming::default();
        assert_eq!(parse(incoming, b"\x01\0\x02\0\0\0\x02hi\0\0\0\0").unwrap(), ["hi", ""]);
        assert!(parse(incoming, b"\x01\x07\x02").is_none(), "no such lane");
        assert!(parse(incoming, b"\x01\0\x09").is_none(), "no such topic");
        assert!(parse(incoming, b"\x01\0\x02\xff\0\0\0").is_none(), "too long");
    }

    #[test]
    fn every_short_stream_of_edge_bytes_is_read_or_refused() {
        const EDGES: [u8; 4] = [0, 1, 2, 255];
        for number in 0..1_usize << 18 {
            let stream: Vec<_> = (0..9).map(|place| EDGES[number >> (2 * place) & 3]).collect();
            let incoming = &mut Incoming::default();
            let read = parse(incoming, &stream).unwrap_or_default();
            assert!(read.iter().all(|message| stream[7..].starts_with(message)));
            assert!(incoming.partial_bytes <= MAX_MESSAGE_BYTES);
        }
    }

    #[test]
    fn unfinished_messages_hold_bounded_memory() {
        let incoming = &mut Incoming::default();
        for _ in 0..10 {
            parse(incoming, &[&b"\0\0\x05"[..], &(MAX_MESSAGE_BYTES as u32).to_be_bytes()].concat());
        }
        assert_eq!((incoming.partial_bytes, incoming.skipped), (PARTIAL_BYTES, 7));
        assert_eq!(parse(incoming, b"\0\0\x01\0\0\0\x02hi").unwrap(), ["hi"]);
    }
}
