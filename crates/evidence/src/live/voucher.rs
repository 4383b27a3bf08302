//! What a parent vouches for, and the packets that bear it out.

use std::sync::Arc;

use bytes::Bytes;
use rankcast_plan::{Feed, StageId};
use smallvec::SmallVec;

use super::entry::Entry;
use crate::{
    Statement, Terms,
    leaves::{LANES, Opening},
};

/// A parent's signed statement, with its whole trail and the leaves of one feed's slice.
/// Only [`crate::Trail::admit`] makes one. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Voucher(pub(crate) Arc<Parts>);

#[derive(Debug)]
pub(crate) struct Parts {
    pub terms: Terms,
    pub feed: Feed,
    pub tip: Arc<Entry>,
    /// One for each of the statement's generations.
    pub openings: Vec<Opening>,
}

impl Voucher {
    /// The parent's statement.
    pub fn statement(&self) -> &Statement {
        self.0.tip.statement()
    }

    /// The stages that its packets have been through.
    pub fn stages(&self) -> impl Iterator<Item = StageId> {
        self.0.tip.trail().into_iter().map(|entry| entry.statement().stage)
    }

    /// Whether it is for this flight, and its trail has not proved forged.
    pub(crate) fn stands_under(&self, terms: &Terms) -> bool {
        self.0.terms.header().hash() == terms.header().hash() && !self.0.tip.is_void()
    }
}

/// The packets of one feed and generation that match their parent's root. Nothing else is ever mixed.
#[derive(Clone, Debug)]
pub struct Intake {
    pub(crate) voucher: Voucher,
    /// The generation's place in the parent's statement.
    pub(crate) at: usize,
    /// One for each packet of the feed's slice.
    slots: Vec<Option<Bytes>>,
    count: usize,
}

impl Intake {
    /// An empty intake, if the voucher covers the generation.
    pub fn new(voucher: &Voucher, generation: u8) -> Option<Self> {
        let at = voucher.statement().generations.iter().position(|mixed| mixed.generation == generation)?;
        Some(Self { voucher: voucher.clone(), at, slots: Vec::new(), count: 0 })
    }

    /// The voucher.
    pub fn voucher(&self) -> &Voucher {
        &self.voucher
    }

    /// Whether its trail has proved forged, so that none of its packets will be mixed.
    pub fn is_void(&self) -> bool {
        self.voucher.0.tip.is_void()
    }

    /// The generation.
    pub fn generation(&self) -> u8 {
        self.voucher.statement().generations[self.at].generation
    }

    /// Checks packets, each with its index in the parent's emission, and keeps the true ones. It tells `judged` of
    /// each whether it was true. Packets are hashed several at a time, so pass all that have come.
    pub fn take(
        &mut self,
        mut packets: impl Iterator<Item = (u8, Bytes)>,
        mut judged: impl FnMut(&Bytes, bool),
    ) {
        let Parts { terms, feed, openings, .. } = &*self.voucher.0;
        let len = terms.shape(self.generation()).map(|shape| shape.packet_len());
        self.slots.resize_with(feed.packets.len(), || None);
        while let some = SmallVec::<[_; LANES]>::from_iter(packets.by_ref().take(LANES))
            && !some.is_empty()
        {
            for (is_vouched, (index, packet)) in openings[self.at].vouches(&some).into_iter().zip(some) {
                let is_true = is_vouched && feed.packets.contains(&index) && Some(packet.len()) == len;
                judged(&packet, is_true);
                if is_true {
                    let slot = &mut self.slots[usize::from(index - feed.packets.start)];
                    self.count += usize::from(slot.replace(packet).is_none());
                }
            }
        }
    }

    /// [`Intake::take`], for packets that the caller keeps too. Says for each whether it was true.
    pub fn add(&mut self, packets: &[(u8, Bytes)]) -> Vec<bool> {
        let mut verdicts = Vec::with_capacity(packets.len());
        self.take(packets.iter().cloned(), |_, is_true| verdicts.push(is_true));
        verdicts
    }

    /// How many true packets it has had.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Lets go of its packets, once they have been mixed for good.
    pub fn release(&mut self) {
        self.slots = Vec::new();
    }

    /// The packets kept, with their indices, in rising order.
    pub fn packets(&self) -> impl Iterator<Item = (u8, &Bytes)> {
        let slots = self.voucher.0.feed.packets.clone().zip(&self.slots);
        slots.filter_map(|(index, slot)| Some((index, slot.as_ref()?)))
    }
}
