//! What a feed costs on the wire, every overhead counted.

use rankcast_topology::{
    BundledFlight, Code, Format, Link, LinkId, MAX_BATCH_BYTES, MAX_BUNDLED_BYTES, NodeId, OwnRate,
    RECORD_BYTES, Stream, Topology,
};

use crate::{Feed, Loss, TopUps, cheapest_code, narrow::Scale};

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
pub(crate) const LEAF: usize = 32;
/// Hashes that tie a slice's leaves to the root.
pub(crate) const OPENING: usize = 8;
/// The same for a narrow flight, whose tree is small, and the shards of parity that its frames are cut for.
const NARROW_OPENING: usize = 2;
const NARROW_PARITY: f64 = 3.0;
/// Packets grow in steps of 51 B. Batches whose mean is the declared length may on average take half a step more.
const HALF_A_STEP: usize = 25;
/// Under a plan with signed copies, flights are so many parts of `within_ms` apart, as each costs a line a header and parity.
const COPY_GAP: f64 = 0.25;
/// The bytes a second that a stream's heartbeats take on the line of a receiver that takes only what is addressed to it.
const UPKEEP: f64 = 1_500.0;
/// What a batch's addressees and counts add to a header.
const ADDRESS: usize = 40;
/// What a parent adds to the extracts that it signs.
const SIGNATURE: usize = 80;
/// The frames sent again for each that was lost: answers are padded, and one that is slow is asked for twice.
const RESENT: f64 = 1.5;
/// Wire bytes for each byte of a fetched batch: headers, seals and QUIC.
pub(crate) const OVERHEAD: f64 = 1.08;
/// What a batch takes beyond its bytes, on the wire and in a store: its share of a header.
pub(crate) const HEADER_BYTES: f64 = 512.0;

/// One stream's traffic.
#[derive(Clone, Copy, Debug)]
pub struct Tariff {
    /// Batches a second.
    pub rate: f64,
    /// The batches in a usual flight.
    pub flight: usize,
    /// The generations that they take.
    generations: usize,
    /// The code's n.
    pub n: usize,
    code: Code,
    packet_len: usize,
    batch_bytes: f64,
    /// If a usual flight is [narrow](crate::cheapest_code): its scale, and the length of its packets.
    narrow: Option<(Scale, usize)>,
    /// If its batches are small enough to go as signed copies: the least gap between flights then, in seconds.
    copy_gap: Option<f64>,
}

/// What the cost depends on in one direction of a link.
#[derive(Clone, Copy, Debug)]
pub struct Carriage {
    /// What the spares or the top-ups are for.
    pub loss: Loss,
    /// Whether top-ups cover it, in place of spares and parity.
    pub top_ups: bool,
    /// See [`Feed::has_copies`]. Copies have parity, so `top_ups` then holds only for if they are given up.
    pub copies: bool,
    /// The statements in its parent's trail.
    pub trail: usize,
    max_frame: usize,
    /// The seal and the UDP and IP headers.
    envelope: usize,
}

impl Carriage {
    /// With spares for `loss`, at a link's MTU.
    pub fn new(link: &Link, loss: Loss, trail: usize) -> Self {
        let max_frame = link.max_frame();
        Self {
            loss,
            top_ups: false,
            copies: false,
            trail,
            max_frame,
            envelope: usize::from(link.mtu) - max_frame,
        }
    }

    /// That of a plan's feed.
    pub fn of(link: &Link, feed: &Feed, trail: usize) -> Self {
        Self { top_ups: feed.has_top_ups(), copies: feed.has_copies(), ..Self::new(link, feed.loss, trail) }
    }

    /// What plans choose for the frames that `from` sends over a link, while it has room. Spares cost no time,
    /// and are cheap while losses come one by one. For runs of losses they are not.
    pub fn preferred(topology: &Topology, link: LinkId, from: NodeId, loss: Loss, trail: usize) -> Self {
        let top_ups = loss.burst > 1 && TopUps::new(topology, link, from, loss).is_some();
        Self { top_ups, ..Self::new(&topology.links[&link], loss, trail) }
    }

    /// The same link with signed copies, whose parity is for `loss`.
    pub(crate) fn of_copies(self, loss: Loss) -> Self {
        Self { loss, top_ups: false, copies: true, ..self }
    }

    /// The packets that a feed holds so that `flow` of them arrive.
    pub fn slice(&self, flow: usize) -> usize {
        match self {
            Self { copies: true, .. } => flow,
            Self { top_ups: true, .. } => flow + Feed::SPARES_WITH_TOP_UPS,
            _ => slice(flow, self.loss),
        }
    }

    fn with_parity(&self, frames: usize) -> usize {
        if self.top_ups && !self.copies { frames } else { slice(frames, self.loss) }
    }
}

/// `flow` packets and their spares.
pub fn slice(flow: usize, loss: Loss) -> usize {
    flow + loss.spares(flow)
}

/// What a manifest takes that holds a whole parcel. It is cut into the shards at which it and its parity take the least.
fn inline(len: usize, carriage: &Carriage) -> usize {
    let heads = SHARD_HEAD + carriage.envelope;
    let cheapest = (NARROW_PARITY * len as f64 / heads as f64).sqrt() as usize;
    let shards = cheapest.max(len.div_ceil(carriage.max_frame - SHARD_HEAD));
    carriage.with_parity(shards) * (len.div_ceil(shards) + heads)
}

impl Tariff {
    /// For `scale` times the declared rate, in whole batches a second.
    pub fn new(topology: &Topology, stream: &Stream, scale: f64) -> Self {
        let rate = (f64::from(stream.rate) * scale).floor().max(1.0);
        let flight = ((rate * FLIGHT_GAP) as usize).clamp(1, MOST_FLIGHT);
        let alone = BundledFlight {
            batches: flight,
            generations: flight,
            generation_bytes: stream.batch_bytes as usize,
        };
        let BundledFlight { batches: flight, generations, generation_bytes } =
            topology.bundled_flight(stream, rate as u32).unwrap_or(alone);
        let (n, packet_len) = (topology.code.n(), topology.code.packet_len(generation_bytes));
        let code = cheapest_code(topology.code, std::iter::repeat_n(generation_bytes, generations));
        // All sources must divide links alike, and those of release 0.6.0 take every flight to be wide.
        let narrow = Scale::new(topology, code).filter(|_| topology.format >= Format::Seven);
        let narrow = narrow.map(|scale| (scale, code.packet_len(generation_bytes) + HALF_A_STEP));
        let is_small = topology.format >= Format::Seven && stream.batch_bytes as usize <= MAX_BUNDLED_BYTES;
        let id = topology.streams.iter().find(|(_, it)| it.name == stream.name).map(|(&id, _)| id);
        let copy_gap =
            id.filter(|_| is_small).map(|id| COPY_GAP * f64::from(topology.within_ms(id)) / 1000.0);
        Self {
            rate,
            flight,
            generations,
            n,
            code: topology.code,
            packet_len,
            batch_bytes: stream.batch_bytes.into(),
            narrow,
            copy_gap,
        }
    }

    /// The same traffic under a plan that allows no narrow flight.
    pub fn wide(self) -> Self {
        Self { narrow: None, ..self }
    }

    /// Whether it counts on narrow flights.
    pub(crate) fn is_narrow(&self) -> bool {
        self.narrow.is_some()
    }

    /// Whether a last hop may carry it as signed copies.
    pub(crate) fn may_be_copied(&self) -> bool {
        self.copy_gap.is_some()
    }

    /// The least gap between flights, in seconds, that the price of copies counts on.
    pub(crate) fn copy_gap(&self) -> f64 {
        self.copy_gap.filter(|gap| gap * self.rate > 1.0).unwrap_or(0.0)
    }

    /// If batches are small: what a usual one costs a link beside its length, as so many more bytes of a large one.
    pub(crate) fn overhead(&self, carriage: &Carriage) -> Option<f64> {
        let each = self.bytes(self.n, carriage) / self.rate;
        let is_small = carriage.copies || self.is_narrow() || self.generations < self.flight;
        // Parity costs a copy less, the longer it is. A quarter of the largest stands for all that are large.
        let large = MAX_BATCH_BYTES / 4;
        let per_byte = if carriage.copies { inline(large, carriage) as f64 / large as f64 } else { 2.0 };
        is_small.then(|| (each / per_byte - self.batch_bytes).max(RECORD_BYTES as f64))
    }

    /// What each packet of a feed's slice comes to in a usual flight.
    pub fn packet_bytes(&self) -> usize {
        self.generations * self.packet_len
    }

    /// The bytes a second that fetching the stream takes, at its own pace.
    pub(crate) fn fetched(&self) -> f64 {
        OVERHEAD
            * self.rate
            * (self.batch_bytes
                + (HEADER_BYTES * self.generations as f64 / self.flight as f64).max(RECORD_BYTES as f64))
    }

    /// The bytes a second of a feed, IP headers included.
    pub fn bytes(&self, flow: usize, carriage: &Carriage) -> f64 {
        if carriage.copies {
            let batches = (self.rate * self.copy_gap()).max(1.0);
            let payload = (batches * (self.batch_bytes + RECORD_BYTES as f64)) as usize;
            return inline(self.evidence(0, 1) + payload, carriage) as f64 * self.rate / batches;
        }
        let packets = carriage.slice(flow);
        let flight = match self.narrow {
            Some((scale, len)) => self.narrow_flight(scale.slice(packets, flow), len, carriage),
            None => self.wide_flight(packets, carriage),
        };
        let resent = (RESENT * carriage.loss.odds()).min(1.0 / TopUps::QUOTA as f64);
        flight as f64 * self.rate / self.flight as f64 * (1.0 + if carriage.top_ups { resent } else { 0.0 })
    }

    /// The bytes a second of a feed that brings a receiver its own batches. They are priced as coded, which they are whenever
    /// it is down to one uplink, and as if each came in a flight of its own, with a heartbeat after it.
    pub(crate) fn own_bytes(&self, own: OwnRate, carriage: &Carriage) -> f64 {
        let path = if self.generations < self.flight { LEAF * (self.flight.ilog2() as usize + 1) } else { 0 };
        let coded = self.code.packet_len(own.batch_bytes as usize + path) - self.n;
        let batch = own.batch_bytes as usize + path + (1 + 2 * usize::from(self.code.t)) * coded;
        let (len, heads) = (
            self.evidence(0, 0) + SIGNATURE + self.generations * ADDRESS + batch,
            SHARD_HEAD + carriage.envelope,
        );
        let shards = carriage.loss.cheapest_shards(len, carriage.max_frame - SHARD_HEAD, heads);
        let parcel = (shards + carriage.loss.parity(shards)) * (len.div_ceil(shards) + heads);
        f64::from(own.rate) * (parcel + 2 * HEADER.0) as f64 + UPKEEP
    }

    /// A flight's header, its trail, and so many hashes for each generation.
    fn evidence(&self, hashes: usize, trail: usize) -> usize {
        HEADER.0 + trail * STATEMENT.0 + self.generations * (HEADER.1 + trail * STATEMENT.1 + hashes * LEAF)
    }

    fn narrow_flight(&self, packets: usize, packet_len: usize, carriage: &Carriage) -> usize {
        let len =
            self.evidence(packets + NARROW_OPENING, carriage.trail) + self.generations * packets * packet_len;
        inline(len, carriage)
    }

    fn wide_flight(&self, packets: usize, carriage: &Carriage) -> usize {
        let Carriage { trail, max_frame, envelope, .. } = *carriage;
        let frames = packets.div_ceil((max_frame.saturating_sub(FRAME_HEAD) / self.packet_len).max(1));
        let frame_len = FRAME_HEAD + packets.div_ceil(frames) * self.packet_len;
        // A frame with several packets takes more than one spare with it, so such frames get parity.
        let frames = if frames < packets { carriage.with_parity(frames) } else { frames };

        let evidence = self.evidence(packets + OPENING, trail);
        let shard_len = frame_len.max(700);
        let shards = carriage.with_parity(evidence.div_ceil(shard_len - SHARD_HEAD));
        self.generations * frames * (frame_len + envelope) + shards * (shard_len + envelope)
    }

    /// How many statements take as much room as so many more bytes in each generation.
    pub(crate) fn statements_for(&self, bytes: usize) -> usize {
        (bytes * self.generations).div_ceil(STATEMENT.0 + self.generations * STATEMENT.1)
    }

    /// Whether a slice can hold a feed of rank n with its spares.
    pub(crate) fn is_wide(&self, carriage: &Carriage) -> bool {
        carriage.slice(self.n) <= MOST_SLICE
    }

    /// The largest flow, up to n, of a feed that may use `budget` bytes a second.
    pub fn widest(&self, budget: f64, carriage: &Carriage) -> usize {
        let fits = |flow| {
            carriage.slice(flow) <= MOST_SLICE
                && (budget.is_infinite() || self.bytes(flow, carriage) <= budget)
        };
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
