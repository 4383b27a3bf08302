//! What a feed costs on the wire, every overhead counted.

use rankcast_topology::{Code, Link, Stream};

use crate::Loss;

/// The most packets in one feed's slice. A link that needs more is narrow, whatever its capacity.
const MOST_SLICE: usize = 200;
/// A flight should cross a link within this many seconds, where the planner has a choice.
pub(crate) const LONGEST_CROSSING: f64 = 0.025;
/// What a frame adds to its packets, and what it adds to a shard of evidence.
const FRAME_HEAD: usize = 6;
const SHARD_HEAD: usize = 11;
/// A source sends a flight about this often, in seconds, and puts at most `MOST_FLIGHT` batches in it.
const FLIGHT_GAP: f64 = 0.003;
const MOST_FLIGHT: usize = 8;
/// The evidence's bytes, each as so many for a flight and so many for each of its generations.
const HEADER: (usize, usize) = (200, 60);
const STATEMENT: (usize, usize) = (140, 46);
const LEAF: usize = 32;
/// Hashes that tie a slice's leaves to the root.
const OPENING: usize = 8;

/// One stream's traffic.
#[derive(Clone, Copy, Debug)]
pub struct Tariff {
    /// Batches a second.
    pub rate: f64,
    /// The generations in a usual flight.
    pub flight: usize,
    /// The code's n.
    pub n: usize,
    packet_len: usize,
}

/// What the cost depends on in one direction of a link.
#[derive(Clone, Copy, Debug)]
pub struct Carriage {
    /// What the spares are for.
    pub loss: Loss,
    /// The statements in its parent's trail.
    pub trail: usize,
    max_frame: usize,
    /// The seal and the UDP and IP headers.
    envelope: usize,
}

impl Carriage {
    /// For a link's MTU.
    pub fn new(link: &Link, loss: Loss, trail: usize) -> Self {
        let max_frame = link.max_frame();
        Self { loss, trail, max_frame, envelope: usize::from(link.mtu) - max_frame }
    }
}

/// The packets that a feed holds so that `flow` of them arrive.
pub fn slice(flow: usize, loss: Loss) -> usize {
    flow + loss.spares(flow)
}

impl Tariff {
    /// For `scale` times the declared rate, in whole batches a second.
    pub fn new(code: Code, stream: &Stream, scale: f64) -> Self {
        let rate = (f64::from(stream.rate) * scale).floor().max(1.0);
        let flight = ((rate * FLIGHT_GAP) as usize).clamp(1, MOST_FLIGHT);
        Self { rate, flight, n: code.n(), packet_len: code.packet_len(stream.batch_bytes as usize) }
    }

    /// The bytes a second of a feed, IP headers included.
    pub fn bytes(&self, flow: usize, carriage: &Carriage) -> f64 {
        let Carriage { loss, trail, max_frame, envelope } = *carriage;
        let packets = slice(flow, loss);
        let frames = packets.div_ceil((max_frame.saturating_sub(FRAME_HEAD) / self.packet_len).max(1));
        let frame_len = FRAME_HEAD + packets.div_ceil(frames) * self.packet_len;
        // A frame with several packets takes more than one spare with it, so such frames get parity.
        let frames = if frames < packets { slice(frames, loss) } else { frames };

        let evidence = HEADER.0
            + trail * STATEMENT.0
            + self.flight * (HEADER.1 + trail * STATEMENT.1 + (packets + OPENING) * LEAF);
        let shard_len = frame_len.max(700);
        let shards = slice(evidence.div_ceil(shard_len - SHARD_HEAD), loss);
        let flight = self.flight * frames * (frame_len + envelope) + shards * (shard_len + envelope);
        flight as f64 * self.rate / self.flight as f64
    }

    /// Whether a slice can hold a feed of rank n with its spares.
    pub(crate) fn is_wide(&self, loss: Loss) -> bool {
        slice(self.n, loss) <= MOST_SLICE
    }

    /// The largest flow, up to n, of a feed that may use `budget` bytes a second.
    pub fn widest(&self, budget: f64, carriage: &Carriage) -> usize {
        let fits = |flow| slice(flow, carriage.loss) <= MOST_SLICE && self.bytes(flow, carriage) <= budget;
        if fits(self.n) {
            return self.n;
        }
        let (mut fitting, mut too_wide) = (0, self.n);
        while too_wide - fitting > 1 {
            let flow = usize::midpoint(fitting, too_wide);
            *(if fits(flow) { &mut fitting } else { &mut too_wide }) = flow;
        }
        fitting
    }
}
