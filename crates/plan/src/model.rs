//! The plan that a source signs.

use std::{ops::Range, time::Duration};

use rankcast_topology::{
    Hash, LinkId, NodeId, PublicKey, Rejected, Signable, Signed, StreamId, Tail, Topology, Verified,
    or_default_at_end,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{
    Loss, Table,
    tariff::{LEAF, LONGEST_CROSSING, OPENING, Tariff},
};

/// A flight's bytes times its hops that take relays about 12 ms in all.
const MOST_BYTES_TIMES_HOPS: usize = 64 * 48_000;

/// An index into [`Plan::stages`].
pub type StageId = u16;

/// How one stream's flights cross the mesh.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Plan {
    /// The stream.
    pub stream: StreamId,
    /// The hash of the signed topology whose keys and links it uses.
    pub topology: Hash,
    /// The signer's epoch, then its count of plans. A later plan compares higher, and those of one rota equal.
    pub number: (u64, u32),
    /// Parents come before their children, but for those of dormant feeds. Stage 0 is the source, which signs the plan.
    pub stages: Vec<Stage>,
    /// The receivers, sorted by node.
    pub sinks: Vec<Sink>,
    /// How full it leaves its fullest link at the declared rate, if all streams fill their shares alike.
    /// It is 0 without caps, and 900 at most.
    pub fill_permille: u16,
    /// Which flights it carries. A plan for all flights leaves it out, unless it has extensions.
    #[serde(deserialize_with = "Turn::at_end")]
    pub turn: Turn,
    /// What format 5 adds.
    pub extensions: Tail<Extensions>,
}

/// The tagged fields of a [`Plan`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Extensions {
    /// The stages that pass packets on as they came, in [`copy_order`], since they get a convicted liar's and too
    /// few to decode. Sorted.
    pub copiers: Vec<StageId>,
    /// The stages that may stir, which is a cheaper mix, since each child takes the whole rank from them. Sorted.
    pub stirrers: Vec<StageId>,
    /// About how long a flight takes by the longest way round a failure, the wait for its usual feed included.
    pub detour_ms: u16,
    /// Whether relays send packets ahead of their statement, to the stages that [take](Stage::cuts_through) them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub cuts_through: bool,
    /// From format 7: the quarantined relays whose dormant feeds a receiver takes only while its usual ones are silent. Sorted.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub last_resorts: Vec<NodeId>,
    /// In a [packed](Plan::packed) plan, this stands for the stages, the sinks, the copiers and the stirrers.
    #[serde(skip_serializing_if = "Table::is_empty")]
    pub table: Table,
}

impl Serialize for Plan {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { stream, topology, number, stages, sinks, fill_permille, turn, extensions } = self;
        let start = (stream, topology, number, stages, sinks, fill_permille);
        if *turn == Turn::ONLY && *extensions == Tail::default() {
            start.serialize(to)
        } else {
            (start, turn, extensions).serialize(to)
        }
    }
}

/// A plan's part in a rota: plans of one number, among which a source deals its flights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turn {
    /// Tells the rota's plans apart.
    pub place: u8,
    /// Its share of the batches, out of [`Turn::WHOLE`].
    pub parts: u8,
}

impl Turn {
    /// What the parts of a rota add up to.
    pub const WHOLE: u8 = 128;
    /// The most plans in a rota.
    pub const MOST: usize = 8;
    /// The turn of a plan that carries every flight.
    pub const ONLY: Self = Self { place: 0, parts: Self::WHOLE };

    /// Its parts, from 0 to 1.
    pub fn share(self) -> f64 {
        f64::from(self.parts) / f64::from(Self::WHOLE)
    }

    fn at_end<'de, D: Deserializer<'de>>(rest: D) -> Result<Self, D::Error> {
        let turn: Self = or_default_at_end(rest)?;
        let in_rota = usize::from(turn.place) < Self::MOST && (1..Self::WHOLE).contains(&turn.parts);
        (in_rota || turn == Self::ONLY)
            .then_some(turn)
            .ok_or_else(|| D::Error::custom("a plan's turn is out of range"))
    }
}

impl Default for Turn {
    fn default() -> Self {
        Self::ONLY
    }
}

impl Signable for Plan {
    const CONTEXT: &'static str = "rankcast plan 1";
}

/// One place where a node mixes. A relay on a ring has several.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stage {
    /// The node.
    pub node: NodeId,
    /// Its inputs, one for each parent and link.
    pub feeds: Vec<Feed>,
    /// It emits a generation as soon as it holds rank n, or else this rank and every feed's flow.
    /// See also [`Stage::DECODE`].
    pub need: u8,
    /// Failing that, it emits this many microseconds after the flight first reached it.
    pub wait_us: u32,
    /// The packets that it makes for each generation.
    pub width: u8,
}

impl Stage {
    /// The `need` of a stage that needs rank n and must decode, so that a lying parent's errors end
    /// there. No rank is as high.
    pub const DECODE: u8 = u8::MAX;
}

/// For each of the `width` packets of a stage that copies: the place of its original among all that the stage uses.
/// `inputs` give each feed's flow, and how many of its packets are used. Every flow goes first and then the spares,
/// and they repeat if there are too few.
pub fn copy_order(width: u8, inputs: impl Iterator<Item = (u8, usize)>) -> Vec<usize> {
    let spares =
        inputs.flat_map(|(flow, used)| (0..used).map(move |nth| (nth + 1).saturating_sub(flow.into())));
    let mut order = Vec::from_iter(spares.zip(0..));
    order.sort_unstable();
    order.into_iter().map(|(_, place)| place).cycle().take(width.into()).collect()
}

/// A receiver's inputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sink {
    /// The receiver.
    pub node: NodeId,
    /// Its inputs, one for each parent and link.
    pub feeds: Vec<Feed>,
    /// How long after a flight first reaches it the last feed should have come, in microseconds.
    pub wait_us: u32,
}

/// A slice of a parent's emission.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    /// The stage that makes the packets.
    pub parent: StageId,
    /// The link that they cross, or none from an earlier stage of the same node.
    pub link: Option<LinkId>,
    /// Which of the parent's packets.
    pub packets: Range<u8>,
    /// How many of them the plan counts on. The rest are spares. See also [`Feed::is_dormant`].
    pub flow: u8,
    /// The loss that the spares or the top-ups are for.
    pub loss: Loss,
}

impl Feed {
    /// Top-ups bring every packet, so one spare is enough, for random packets that lack a rank. Any other
    /// feed has more, which tells the two apart.
    pub const SPARES_WITH_TOP_UPS: usize = 1;

    /// How much later than its dormant feed a child's usual feed may be at most, beyond what the plan expects. It outlasts a
    /// busy relay's time slices, and leaves most of a batch's 50 ms for the way round.
    pub const GRACE: Duration = Duration::from_millis(10);

    /// The same for a stream with this `within_ms`, whose flights are larger in step. It stops at half the time for which a
    /// dormant parent keeps a parcel.
    pub fn grace(within_ms: u32) -> Duration {
        (Self::GRACE * within_ms / rankcast_topology::USUAL_WITHIN_MS).clamp(Self::GRACE, 5 * Self::GRACE)
    }

    /// Whether it carries only the flights that its child calls for. Its parent may be any stage, even a later one.
    pub fn is_dormant(&self) -> bool {
        self.flow == 0
    }

    /// Those of `feeds` that carry every flight.
    pub fn usual(feeds: &[Self]) -> impl Iterator<Item = &Self> + Clone {
        feeds.iter().filter(|feed| !feed.is_dormant())
    }

    /// Whether [`crate::TopUps`] cover its loss, in place of spares and parity.
    pub fn has_top_ups(&self) -> bool {
        self.packets.len() == usize::from(self.flow) + Self::SPARES_WITH_TOP_UPS
    }

    /// From topology format 7: whether its parent decodes, and sends signed copies of the batches in place of packets. No
    /// other feed is without a spare. A receiver that takes only what is addressed to it gets copies of just that.
    pub fn has_copies(&self) -> bool {
        !self.is_dormant() && self.packets.len() == usize::from(self.flow)
    }

    /// The packets that cross its link.
    pub fn sent(&self) -> Range<u8> {
        if self.has_copies() { 0..0 } else { self.packets.clone() }
    }

    /// About how many bytes tie one generation of its slice to the parent's root.
    pub fn opening_bytes(&self) -> usize {
        (self.packets.len() + OPENING) * LEAF
    }
}

impl Plan {
    /// Accepts a plan that one of the stream's sources signed for this topology.
    pub fn verify(signed: Signed<Self>, topology: &Verified<Topology>) -> Result<Verified<Self>, Rejected> {
        signed.verify(|plan| plan.heading().signer(topology))
    }

    /// Its heading, whether it is [packed](Plan::packed) or not.
    pub fn heading(&self) -> Heading {
        let Self { stream, topology, number, turn, .. } = *self;
        let source = self.extensions.table.nodes().next().or(self.stages.first().map(|stage| stage.node));
        Heading { stream, topology, number, turn, source, cuts_through: self.extensions.cuts_through }
    }

    /// The feeds of all stages, and then those of all receivers.
    pub(crate) fn feeds(&self) -> impl Iterator<Item = &Feed> {
        let of_stages = self.stages.iter().flat_map(|stage| &stage.feeds);
        of_stages.chain(self.sinks.iter().flat_map(|sink| &sink.feeds))
    }

    /// The same without the feeds of receivers that take only what is addressed to them.
    pub(crate) fn full_feeds(&self, topology: &Topology) -> impl Iterator<Item = &Feed> {
        let sinks = self.sinks.iter().filter(|sink| topology.addressed_only(sink.node).is_none());
        self.stages.iter().flat_map(|stage| &stage.feeds).chain(sinks.flat_map(|sink| &sink.feeds))
    }

    /// The most batches that a flight should hold. A larger one would stay on the fullest link so long that
    /// waits run out behind it, or packets are shed. And each hop works through a flight, or a part, before it sends
    /// any of that, so on a long path the batches that gather in a stall must not travel as one lump.
    pub fn largest_flight(&self, topology: &Topology) -> usize {
        let Some(stream) = topology.streams.get(&self.stream) else { return 1 };
        let tariff = Tariff::new(topology, stream, 1.0);
        let each = f64::from(self.fill_permille) / 1000.0 / (tariff.rate * self.turn.share());
        let overlap = if self.extensions.cuts_through { crate::cut_through::OVERLAP } else { 1 };
        let most = overlap * MOST_BYTES_TIMES_HOPS * topology.within_ms(self.stream) as usize
            / rankcast_topology::USUAL_WITHIN_MS as usize;
        let lump = most / (self.hops() * stream.batch_bytes as usize).max(1);
        tariff.flight.max(lump.min((LONGEST_CROSSING / each) as usize))
    }

    /// The most stages that a flight passes on its way to any receiver.
    pub(crate) fn hops(&self) -> usize {
        self.hops_where(|_| true)
    }

    /// The most stages that `count` on any one way.
    pub(crate) fn hops_where(&self, count: impl Fn(&Stage) -> bool) -> usize {
        let mut depths: Vec<usize> = Vec::new();
        for stage in &self.stages {
            let parents = Feed::usual(&stage.feeds).filter_map(|feed| depths.get(usize::from(feed.parent)));
            depths.push(usize::from(count(stage)) + parents.max().unwrap_or(&0));
        }
        depths.into_iter().max().unwrap_or(0)
    }

    /// A receiver's inputs.
    pub fn sink(&self, node: NodeId) -> Option<&Sink> {
        self.sinks.binary_search_by_key(&node, |sink| sink.node).ok().map(|at| &self.sinks[at])
    }
}

/// What a plan says besides its stages and sinks. [`Plan`] explains the fields.
#[derive(Clone, Copy, Debug)]
pub struct Heading {
    /// The stream.
    pub stream: StreamId,
    /// The hash of its topology.
    pub topology: Hash,
    /// Its number.
    pub number: (u64, u32),
    /// Its turn.
    pub turn: Turn,
    /// The node of stage 0.
    pub source: Option<NodeId>,
    /// See [`Extensions::cuts_through`].
    pub cuts_through: bool,
}

impl Heading {
    /// The key that must have signed the plan, if it is for this topology.
    pub fn signer(&self, topology: &Verified<Topology>) -> Option<PublicKey> {
        topology.source_key(self.stream, self.source?).filter(|_| self.topology == topology.hash())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan() -> Plan {
        let (stream, topology, stages, sinks) = (StreamId(1), Hash([2; 32]), Vec::new(), Vec::new());
        let (turn, extensions) = Default::default();
        Plan { stream, topology, number: (3, 4), stages, sinks, fill_permille: 5, turn, extensions }
    }

    fn read(bytes: &[u8]) -> Option<Plan> {
        rankcast_topology::take_decoded(bytes).map(|(plan, _)| plan)
    }

    #[test]
    fn a_plan_for_all_flights_adds_no_byte_and_a_turn_out_of_range_or_cut_short_is_refused() {
        let bytes = postcard::to_stdvec(&plan()).unwrap();
        assert_eq!(bytes.last(), Some(&5));
        let turn = |end: &[u8]| read(&[&bytes, end].concat()).map(|plan| plan.turn);
        assert_eq!([turn(&[]), turn(&[7, 9])], [Some(Turn::ONLY), Some(Turn { place: 7, parts: 9 })]);
        assert_eq!([turn(&[8, 9]), turn(&[0, 0]), turn(&[0, 129]), turn(&[7])], [None; 4]);
    }

    #[test]
    fn extensions_follow_any_turn() {
        for turn in [Turn::ONLY, Turn { place: 1, parts: 9 }] {
            let plan = Plan {
                turn,
                extensions: Tail(Extensions { copiers: vec![2, 300], ..Default::default() }),
                ..plan()
            };
            assert_eq!(read(&postcard::to_stdvec(&plan).unwrap()), Some(plan));
        }
    }

    /// Saved proofs rest on this.
    #[test]
    fn copies_are_of_every_flow_and_then_of_the_spares_in_turn() {
        assert_eq!(copy_order(10, [(2, 4), (3, 1), (1, 3)].into_iter()), [0, 1, 4, 5, 2, 6, 3, 7, 0, 1]);
        assert_eq!(copy_order(2, [(3, 4)].into_iter()), [0, 1]);
    }
}
