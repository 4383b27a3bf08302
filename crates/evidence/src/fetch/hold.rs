//! How long a relay holds its emissions for auditors, and in how much memory.

use std::time::Duration;

use rankcast_topology::{Buffer, Mesh, NodeId, StreamId};

use super::route::longest_round_trip;

/// The bytes that are held while the stream is dirty, beside those of a round trip. They last for the waits of
/// relays and auditors: about a third of a second of a stream at full rate.
const WAITS_BYTES: usize = 48 << 20;
/// For each n, the packets of a usual emission, with room for its evidence.
const PACKETS_PER_N: usize = 2;

/// The bounds on what a relay holds of one stream.
#[derive(Clone, Copy, Debug)]
pub struct Hold {
    /// How long it holds an emission.
    pub time: Duration,
    /// What all of them may take.
    pub bytes: usize,
}

impl Hold {
    /// While no auditor has spoken of errors.
    pub(super) const CLEAN: Self = Self { time: Duration::from_secs(1), bytes: 12 << 20 };

    /// How long a relay holds an emission even if a suspect keeps the notice of errors from it.
    pub(crate) fn sure_time(mesh: &Mesh, holder: NodeId, stream: StreamId) -> Duration {
        let bytes = Self::CLEAN.within(mesh, holder, stream).bytes;
        let lasts = Duration::from_secs_f64(bytes as f64 / bytes_a_second(mesh, stream).max(1) as f64);
        lasts.min(Self::CLEAN.time)
    }

    /// While the stream is dirty: enough for the farthest receiver to get a packet and ask about it, at the
    /// declared rate.
    pub fn dirty(mesh: &Mesh, relay: NodeId, stream: StreamId) -> Self {
        let round_trip = longest_round_trip(mesh, relay);
        let each_second = bytes_a_second(mesh, stream);
        Self {
            time: Self::CLEAN.time + round_trip,
            bytes: WAITS_BYTES + (each_second as f64 * round_trip.as_secs_f64()) as usize,
        }
        .within(mesh, relay, stream)
    }

    /// The same, in what a relay's declared memory allows.
    pub(super) fn within(self, mesh: &Mesh, relay: NodeId, stream: StreamId) -> Self {
        Self { bytes: self.bytes.min(mesh.stream_allowance(relay, stream, Buffer::Evidence)), ..self }
    }
}

/// What a relay's emissions take at the declared rate.
fn bytes_a_second(mesh: &Mesh, stream: StreamId) -> usize {
    mesh.streams.get(&stream).map_or(0, |stream| {
        let (rate, len) = mesh.generations(stream);
        rate as usize * PACKETS_PER_N * mesh.code.n() * mesh.code.packet_len(len)
    })
}
