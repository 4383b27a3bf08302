//! Where a node's emissions leave it.

use std::sync::Arc;

use bytes::Bytes;
use rankcast_evidence::{Emission, PlainCopy, Terms};
use rankcast_plan::{Feed, StageId};
use rankcast_topology::{Buffer, Hash, LinkId, NodeId, SecretKey};
use rankcast_wire::{Budget, Identity, Outbox};

use crate::{
    addressed::Pusher,
    feed::{Need, Outbound},
    format::{Framing, Label, Packed, Serials, Sheet, Signal, ahead, pack},
    generations::Generations,
    route::OwnStage,
    top_up::Retained,
};

/// The flights that may go ahead and not be signed for: each second, and at once. A lying parent can make a relay send no
/// more than these twice.
const UNSIGNED: (f64, u64) = (1.0, 4);

/// The first generations of an emission, which have been sent before it was signed.
#[derive(Debug)]
pub struct Ahead {
    pub serial: u32,
    /// Those that have had all of them.
    pub feeds: Vec<Feed>,
    /// One for each generation.
    pub roots: Vec<Hash>,
}

/// A signed emission with its packets.
#[derive(Debug)]
pub struct Emitted {
    pub serial: u32,
    pub emission: Emission,
    pub sheets: Vec<Sheet>,
    pub ahead: Option<Ahead>,
    /// The generations that it has decoded, if any child takes copies.
    pub copy: Option<PlainCopy>,
    /// Those that it had to decode for such a child, and could not.
    pub uncopied: Generations,
}

impl Emitted {
    pub fn generations(&self) -> Generations {
        self.sheets.iter().map(|sheet| sheet.generation).collect()
    }

    /// The sheets that a feed has not had.
    fn unsent(&self, feed: &Feed) -> &[Sheet] {
        let ahead = self.ahead.as_ref().filter(|ahead| ahead.feeds.contains(feed));
        &self.sheets[ahead.map_or(0, |ahead| ahead.roots.len())..]
    }
}

/// Numbers a node's emissions, and sends each child its slice.
#[derive(Debug)]
pub struct Outlet {
    pub node: NodeId,
    pub key: SecretKey,
    pub former_key: Option<SecretKey>,
    pub feeds: Outbound,
    pub retained: Retained,
    pub pusher: Pusher,
    pub serials: Serials,
    /// See [`UNSIGNED`].
    pub unsigned: Budget,
}

impl Outlet {
    pub fn new(identity: &Identity) -> Self {
        let [a, b, c, d, ..] = identity.seed("emission serials");
        let start = u32::from_le_bytes([a, b, c, d]);
        let mut feeds = Outbound::default();
        feeds.longest = Some(identity.mesh.allowance_lasts(identity.node, Buffer::Offers));
        Self {
            node: identity.node,
            key: identity.key.clone(),
            former_key: None,
            feeds,
            retained: Retained::default(),
            pusher: Pusher::new(start),
            serials: Serials::new(start),
            unsigned: Budget::new(UNSIGNED.0, UNSIGNED.1),
        }
    }

    /// Sends the latest `sheets` of what goes ahead.
    pub fn send_ahead(
        terms: &Terms,
        Ahead { serial, feeds, roots }: &Ahead,
        sheets: &[Sheet],
        out: &mut Outbox,
    ) {
        let (links, all) = (&terms.plan().mesh.links, Generations::below(terms.header().generations.len()));
        for feed in feeds {
            let Some((&id, link)) = feed.link.and_then(|link| links.get_key_value(&link)) else { continue };
            let framing = Framing::new(link, feed);
            ahead(*serial, &label(terms, feed, all, framing), roots, sheets, framing).send(id, out);
        }
    }

    /// Sends to those of `children` that lie across a link, and keeps the parcel ready for the `dormant` ones. Children with
    /// one slice share its frames.
    pub fn send(
        &mut self,
        terms: &Terms,
        children: Vec<&Feed>,
        dormant: Vec<(&Feed, Need)>,
        emitted: &Emitted,
        out: &mut Outbox,
    ) {
        let mesh = &terms.plan().mesh;
        let mut parcels: Vec<(_, Arc<Packed>, _)> = Vec::new();
        self.retained.sweep(out.now);
        let dormant = dormant.into_iter().map(|(feed, need)| (feed, Some(need)));
        for (feed, need) in children.into_iter().map(|feed| (feed, None)).chain(dormant) {
            let Some((&id, link)) = feed.link.and_then(|link| mesh.links.get_key_value(&link)) else {
                continue;
            };
            if feed.has_copies() && emitted.copy.is_none() {
                continue;
            }
            let kind = (feed.sent(), Framing::new(link, feed), emitted.unsent(feed).len());
            let shared =
                parcels.iter().find(|(other, ..)| *other == kind).map(|(_, packed, _)| Arc::clone(packed));
            let packed = shared.unwrap_or_else(|| Arc::new(parcel(terms, feed, emitted, kind.1)));
            parcels.push((kind, packed, (feed, need, id, link)));
        }
        for (_, packed, (feed, need, id, link)) in parcels {
            let muted = || self.feeds.holds_back(id, packed.packet_bytes, out.now).then_some(Need::Likely);
            if let Some(need) = need.or_else(muted) {
                self.feeds.offer((id, link.delay), (terms.header().seqs().end, need), Some(packed), out);
                continue;
            }
            if let Some(top_ups) = terms.plan().top_ups(feed) {
                self.retained.keep(id, top_ups, &packed.frames, out.now);
            }
            Arc::unwrap_or_clone(packed).send(id, out);
        }
    }

    /// The dormant children of a stage whose feeds are not cut, and that could use an emission with this trail.
    pub fn dormant<'a>(&self, stage: &'a OwnStage, trail: &[StageId]) -> Vec<(&'a Feed, Need)> {
        let children =
            stage.dormant.iter().filter(|it| it.feed.link.is_some_and(|link| !self.feeds.is_cut(link)));
        children.filter_map(|child| Some((&child.feed, child.need(trail)?))).collect()
    }

    /// Takes children's requests and calls out of a link's frames, and answers them.
    pub fn answer(&mut self, link: LinkId, frames: &mut Vec<Bytes>, out: &mut Outbox) {
        self.retained.answer(link, frames, out);
        frames
            .retain(|frame| !Signal::parse(frame).is_some_and(|signal| self.feeds.signal(link, signal, out)));
    }
}

fn label(terms: &Terms, feed: &Feed, generations: Generations, framing: Framing) -> Label {
    Label {
        header: terms.header().signed().clone(),
        stage: feed.parent,
        generations: generations.0,
        packets: feed.packets.clone(),
        max_frame: if terms.plan().plan.is_narrowed() { Label::INLINE } else { framing.max_frame() },
    }
}

fn parcel(terms: &Terms, feed: &Feed, emitted: &Emitted, framing: Framing) -> Packed {
    let label = label(terms, feed, emitted.generations(), framing);
    if let Some(copy) = emitted.copy.as_ref().filter(|_| feed.has_copies()) {
        let generations = Generations::from_iter(copy.generations.iter().map(|&(at, _)| at)).0;
        let label = Label { generations, packets: feed.sent(), max_frame: Label::INLINE, ..label };
        return pack(emitted.serial, &label, &copy.to_bytes(), &[], framing);
    }
    pack(emitted.serial, &label, &emitted.emission.voucher(&feed.packets), emitted.unsent(feed), framing)
}
