//! Narrow flights: those so small that the source gives them a lower k, with the same t.
//!
//! Every packet costs n coefficients and a leaf, so at the topology's k a command of 100 B would take a hundred times its
//! size. A narrow flight follows the same plan with every flow scaled down. Each node works that out for itself, and
//! statements are judged by it, so it is part of topology format 5.

use std::ops::Range;

use rankcast_topology::{Code, Format, Topology};

use crate::{Feed, Plan, Stage, Traits, table::Slice, tariff::LEAF};

/// The k that a narrow flight may have. Nodes keep a plan for each that is in use.
pub const NARROW_K: [u8; 3] = [2, 6, 16];
/// A narrow flight's packets travel in its manifest, whose parity covers loss. These are for packets that lack a rank.
const SPARES: usize = 2;
/// A larger flight would gain little, and its packets fill frames without being copied.
const MOST_BYTES: usize = 16_000;

/// The code under which generations of these lengths take the fewest bytes.
pub fn cheapest_code(full: Code, lens: impl Iterator<Item = usize> + Clone) -> Code {
    let is_small = lens.clone().sum::<usize>() <= MOST_BYTES;
    let narrow = NARROW_K.into_iter().filter(|&k| is_small && k < full.k).map(|k| Code { k, ..full });
    let bytes = |code: &Code| {
        (code.n() + SPARES) * lens.clone().map(|len| code.packet_len(len) + LEAF).sum::<usize>()
    };
    narrow.min_by_key(bytes).unwrap_or(full)
}

/// A code's place in [`NARROW_K`], if it is narrow under this topology.
pub fn narrowness(topology: &Topology, code: Code) -> Option<usize> {
    let is_narrow = topology.format >= Format::Five && code.k < topology.code.k && code.t == topology.code.t;
    NARROW_K.iter().position(|&k| is_narrow && k == code.k)
}

impl Plan {
    /// Whether narrow flights are as safe under it as others. Stages that copy count on the full widths. So do those that
    /// decode several feeds, as one that fails passes on k − 1 packets, which must carry each parent's trail.
    /// But nobody counts on a standby that decodes.
    pub fn suits_narrow_flights(&self, topology: &Topology) -> bool {
        let is_single =
            |stage: &Stage| topology.format >= Format::Seven && Feed::usual(&stage.feeds).count() == 1;
        let usual = self.feeds().filter(|feed| !feed.is_dormant());
        let mut parents = usual.filter_map(|feed| self.stages.get(usize::from(feed.parent)));
        self.extensions.copiers.is_empty()
            && parents.all(|stage| stage.need != Stage::DECODE || is_single(stage))
    }

    /// Scales a whole plan to a code, if that is narrow.
    pub fn narrow(&mut self, topology: &Topology, code: Code) {
        let Some(scale) = Scale::new(topology, code) else { return };
        let traits = Traits::of(self);
        self.stages.iter_mut().zip(&traits).for_each(|(stage, traits)| scale.stage(stage, &traits.slices));
        let of_stages = self.stages.iter_mut().flat_map(|stage| &mut stage.feeds);
        for feed in of_stages.chain(self.sinks.iter_mut().flat_map(|sink| &mut sink.feeds)) {
            scale.feed(feed, traits.get(usize::from(feed.parent)).map_or(&[], |parent| &parent.slices));
        }
    }
}

/// From a topology's n to a narrow flight's. Flows are rounded up, so every cut keeps its share of the rank.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Scale {
    full: usize,
    narrow: usize,
}

impl Scale {
    pub fn new(topology: &Topology, code: Code) -> Option<Self> {
        narrowness(topology, code).map(|_| Self { full: topology.code.n(), narrow: code.n() })
    }

    /// Scales all but the feeds of a stage whose children take these `slices`.
    pub fn stage(self, stage: &mut Stage, slices: &[Slice]) {
        stage.width = self.place(stage.width, slices).max(1);
        if stage.need != Stage::DECODE {
            stage.need = self.of(stage.need.into()) as u8;
        }
    }

    /// Scales a feed, given all the `slices` of its parent.
    pub fn feed(self, feed: &mut Feed, slices: &[Slice]) {
        let kept = self.kept(&(feed.packets.clone(), feed.flow));
        feed.packets = self.place(kept.start, slices)..self.place(kept.end, slices);
        feed.flow = self.of(feed.flow.into()) as u8;
    }

    /// How many packets a feed keeps, if it had so many for a flow.
    pub fn slice(self, had: usize, flow: usize) -> usize {
        let spares = had.saturating_sub(flow).min(SPARES);
        had.min(if flow == 0 { self.of(had) + SPARES } else { self.of(flow) + spares })
    }

    fn of(self, packets: usize) -> usize {
        (packets * self.narrow).div_ceil(self.full).min(self.narrow)
    }

    /// Each slice keeps its first packets, so slices that were apart stay so.
    fn kept(self, (packets, flow): &Slice) -> Range<u8> {
        packets.start..packets.start + self.slice(packets.len(), usize::from(*flow)) as u8
    }

    /// How many of the packets before this one any slice keeps. The slices are sorted by their starts.
    fn place(self, packet: u8, slices: &[Slice]) -> u8 {
        let count = |(count, counted): (u8, u8), kept: Range<u8>| {
            let end = kept.end.min(packet);
            (count + end.saturating_sub(kept.start.max(counted)), counted.max(end))
        };
        slices.iter().map(|slice| self.kept(slice)).fold((0, 0), count).0
    }
}
