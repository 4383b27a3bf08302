//! The parent's end. What a flight costs it grows with the children that the flight addresses, and not with the others.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use rankcast_codec::Encoder;
use rankcast_evidence::{Extract, SignedExtracts, Terms};
use rankcast_plan::{BoundPlan, Feed, StageId};
use rankcast_topology::{Badge, Hash, LinkId, NodeId, SecretKey};
use rankcast_wire::{Addressees, Content, FlightHeader, Generation, Outbox, Seq, SetHash};

use super::ExtractParcel;
use crate::{
    format::{Framing, Packed},
    generations::Generations,
};

/// Working out whom a large set holds takes time in its size, so the latest are remembered.
const SETS_KEPT: usize = 32;

/// A plan, one of its stages, and a set.
type SetKey = (Hash, StageId, SetHash);

#[derive(Debug)]
struct Child {
    link: LinkId,
    framing: Framing,
    /// Whether no other node feeds it, so that it must be able to correct this one's errors.
    is_coded: bool,
}

/// Those of one stage's children that take only what is addressed to them.
#[derive(Debug, Default)]
pub struct Children {
    all: Vec<Child>,
    /// Places in `all`.
    by_badge: BTreeMap<Badge, Vec<usize>>,
}

impl Children {
    /// Takes their feeds out of those that a stage of `node` fills.
    pub fn take_from(feeds: &mut Vec<Feed>, node: NodeId, BoundPlan { plan, mesh }: &BoundPlan) -> Self {
        let mut children = Self::default();
        let mut add = |feed: &Feed| {
            let (&id, link) = mesh.links.get_key_value(&feed.link.filter(|_| feed.has_copies())?)?;
            let child = link.seen_from(node)?.1.node;
            mesh.addressed_only(child)?;
            let is_own = |feed: &Feed| plan.stage(feed.parent).is_some_and(|stage| stage.node == node);
            let is_coded = plan.sink(child)?.feeds.iter().all(is_own);
            children.by_badge.entry(mesh.badge(child)?).or_default().push(children.all.len());
            children.all.push(Child { link: id, framing: Framing::with_parity(link, feed.loss), is_coded });
            Some(())
        };
        feeds.retain(|feed| add(feed).is_none());
        children
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        self.all.iter().map(|child| child.link)
    }

    /// The generations of a flight that may hold a batch for any of them, as far as its header tells.
    pub fn wanted(&self, header: &FlightHeader) -> Generations {
        if self.is_empty() {
            return Generations::NONE;
        }
        let is_wanted = |content: &Content| match content {
            Content::Batch(info) => {
                info.to.listed_badges().is_none_or(|badges| self.places(&badges).next().is_some())
            }
            Content::Bundle { .. } => true,
        };
        (0..)
            .zip(&header.generations)
            .filter(|(_, info)| is_wanted(&info.content))
            .map(|(at, _)| at)
            .collect()
    }

    fn places(&self, badges: &[Badge]) -> impl Iterator<Item = usize> {
        badges.iter().filter_map(|badge| self.by_badge.get(badge)).flatten().copied()
    }
}

/// Makes and sends a node's parcels of extracts.
#[derive(Debug)]
pub struct Pusher {
    serial: u32,
    /// The children that large sets hold. The latest first.
    sets: VecDeque<(SetKey, Arc<[usize]>)>,
    encoder: Encoder,
}

impl Pusher {
    /// `serial` is random, so that a restart repeats none.
    pub fn new(serial: u32) -> Self {
        Self { serial, sets: VecDeque::new(), encoder: Encoder::new() }
    }

    /// Sends each child that `is_fed` what is its own in these generations. Children with the same batches share a parcel.
    pub fn push(
        &mut self,
        (terms, stage, key): (&Terms, StageId, &SecretKey),
        children: &Children,
        generations: &[Generation],
        is_fed: impl Fn(LinkId) -> bool,
        out: &mut Outbox,
    ) {
        let (mut common, mut own) = (Vec::new(), BTreeMap::<usize, Vec<Seq>>::new());
        for generation in generations {
            let mut addressed = generation.addressed().into_iter().peekable();
            for seq in generation.seqs() {
                let to = addressed.next_if(|(at, _)| *at == seq);
                match to.and_then(|(_, to)| self.addressees(&to, (terms, stage), children)) {
                    Some(places) => places.iter().for_each(|&place| own.entry(place).or_default().push(seq)),
                    None => common.push(seq),
                }
            }
        }
        if !common.is_empty() {
            (0..children.all.len()).for_each(|place| _ = own.entry(place).or_default());
        }
        let mut alike = BTreeMap::<_, Vec<&Child>>::new();
        for (child, own) in own.into_iter().map(|(place, own)| (&children.all[place], own)) {
            if is_fed(child.link) {
                alike.entry((own, child.is_coded)).or_default().push(child);
            }
        }
        for ((own, is_coded), children) in alike {
            let seqs = BTreeSet::from_iter(own.iter().chain(&common).copied());
            let extracts = generations.iter().flat_map(|it| Extract::of(it, seqs.range(it.seqs()).copied()));
            let (k, header) = (terms.plan().mesh.code.k, terms.header());
            let extracts =
                extracts.map(|it| if is_coded { it.coded(k, header, &mut self.encoder) } else { it });
            let signed = SignedExtracts::sign(header.signed(), stage, extracts.collect(), key);
            self.serial = self.serial.wrapping_add(1);
            send(&ExtractParcel { serial: self.serial, signed }, &children, out);
        }
    }

    /// The places of the children that are among some addressees. If that cannot be told, all of them get the batch.
    fn addressees(
        &mut self,
        to: &Addressees,
        (terms, stage): (&Terms, StageId),
        children: &Children,
    ) -> Option<Arc<[usize]>> {
        let places = || Some(Arc::from_iter(children.places(&to.all_badges(&terms.plan().mesh)?)));
        let Some(set) = to.set_hash().map(|hash| (terms.header().plan, stage, hash)) else { return places() };
        let known = self.sets.iter().position(|(known, _)| *known == set).and_then(|at| self.sets.remove(at));
        let places = known.map(|(_, places)| places).or_else(places)?;
        self.sets.truncate(SETS_KEPT - 1);
        self.sets.push_front((set, Arc::clone(&places)));
        Some(places)
    }
}

fn send(parcel: &ExtractParcel, children: &[&Child], out: &mut Outbox) {
    let packet_bytes = parcel.signed.extracts.iter().map(|extract| extract.bytes.len() as u64).sum();
    let mut made: Vec<(Framing, Packed)> = Vec::new();
    for &&Child { link, framing, .. } in children {
        let at = made.iter().position(|(other, _)| *other == framing).unwrap_or_else(|| {
            let frames = parcel.frames(framing);
            let evidence_bytes = Packed::bytes(&frames) - packet_bytes;
            made.push((framing, Packed { frames, evidence_bytes, packet_bytes }));
            made.len() - 1
        });
        made[at].1.clone().send(link, out);
    }
}
