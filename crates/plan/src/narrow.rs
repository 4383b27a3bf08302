//! Narrow flights: those so small that the source gives them a lower k, with the same t.
//!
//! Every packet costs n coefficients and a leaf, so at the topology's k a command of 100 B would take a hundred times its
//! size. A narrow flight follows the same plan with every flow scaled down. Each node works that out for itself, and
//! statements are judged by it, so it is part of topology format 5.

use rankcast_topology::{Code, Format, Topology};

use crate::{BoundPlan, Feed, Plan, Stage, tariff::LEAF};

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
    /// Whether narrow flights are as safe under it as others. Stages that decode or copy count on the full widths.
    /// But nobody counts on a standby that decodes.
    pub fn suits_narrow_flights(&self) -> bool {
        let inputs =
            self.stages.iter().map(|stage| &stage.feeds).chain(self.sinks.iter().map(|sink| &sink.feeds));
        let mut parents = inputs
            .flat_map(|feeds| Feed::usual(feeds))
            .filter_map(|feed| self.stages.get(usize::from(feed.parent)));
        self.extensions.copiers.is_empty() && parents.all(|stage| stage.need != Stage::DECODE)
    }

    /// Scales a signed plan to a code, if that is narrow. Flows are rounded up, so every cut keeps its share of the rank.
    pub fn narrow(&mut self, topology: &Topology, code: Code) {
        if narrowness(topology, code).is_none() {
            return;
        }
        let scale = |packets: usize| (packets * code.n()).div_ceil(topology.code.n()).min(code.n());
        // Each slice keeps its first packets, so slices that were apart stay so.
        let mut kept = vec![[false; 256]; self.stages.len()];
        for feed in self.feeds_mut() {
            let (had, flow) = (feed.packets.len(), usize::from(feed.flow));
            let len = if flow == 0 {
                scale(had) + SPARES
            } else {
                scale(flow) + had.saturating_sub(flow).min(SPARES)
            };
            (feed.packets.end, feed.flow) = (feed.packets.start + len.min(had) as u8, scale(flow) as u8);
            if let Some(kept) = kept.get_mut(usize::from(feed.parent)) {
                kept[feed.packets.start.into()..feed.packets.end.into()].fill(true);
            }
        }
        let place = |stage: usize, packet: u8| {
            kept.get(stage)
                .map_or(packet, |kept| kept[..packet.into()].iter().filter(|&&is| is).count() as u8)
        };
        for Feed { parent, packets, .. } in self.feeds_mut() {
            *packets = place((*parent).into(), packets.start)..place((*parent).into(), packets.end);
        }
        for (id, stage) in self.stages.iter_mut().enumerate() {
            stage.width = place(id, stage.width).max(1);
            if stage.need != Stage::DECODE {
                stage.need = scale(stage.need.into()) as u8;
            }
        }
        self.extensions.narrowed = Some(code);
    }

    fn feeds_mut(&mut self) -> impl Iterator<Item = &mut Feed> {
        let of_stages = self.stages.iter_mut().flat_map(|stage| &mut stage.feeds);
        of_stages.chain(self.sinks.iter_mut().flat_map(|sink| &mut sink.feeds))
    }
}

impl BoundPlan {
    /// The same signed plan, as flights of this code follow it.
    pub fn for_code(&self, code: Code) -> Option<Self> {
        if self.plan.extensions.narrowed == narrowness(&self.mesh, code).and(Some(code)) {
            return Some(self.clone());
        }
        Some(Self { plan: self.plan.derive(|plan| plan.narrow(&self.mesh, code))?, ..self.clone() })
    }
}
