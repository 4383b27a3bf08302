//! What one stage holds of one generation.

use bytes::Bytes;
use rankcast_codec::{Rank, Shape};
use rankcast_evidence::{Input, Intake, Mix, Tentative, Terms, Voucher};
use rankcast_plan::Feed;
use rankcast_topology::Hash;
use rankcast_wire::Time;
use smallvec::SmallVec;

use super::premix::premix;
use crate::{
    format::{Draft, Packet, Sheet},
    gate::ParcelId,
    route::OwnStage,
};

/// What a pool keeps beside the packets that the plan counts on.
#[derive(Debug)]
enum Extra {
    /// Mixing makes new spares.
    Nothing,
    /// Copying does not, so it keeps the spares too, up to so many packets in all.
    Spares(usize),
    /// Packets that no statement vouches for. They may not be passed on, but a stage that decodes can correct them.
    Unvouched(Vec<Bytes>),
}

/// Packets that match their parents' roots, until the stage has emitted them for good.
#[derive(Debug)]
pub struct Pool {
    /// At most one for each feed.
    intakes: SmallVec<[(ParcelId, Intake); 1]>,
    /// What it has made of them ahead of its emission.
    mixed: Option<(Draft, Mix)>,
    /// What it has made of a preview, until any voucher comes.
    tentative: Option<(Draft, Tentative)>,
    /// Whether a tentative mix of rank n has been confirmed. Its packets were never pooled.
    is_confirmed: bool,
    rank: Rank,
    need: usize,
    /// Below rank n: the packets that the plan counts on from each feed. One feed's spares must not pass
    /// for another's flow, which some receiver may need.
    flows: Vec<(usize, usize)>,
    extra: Extra,
    /// Whether the stage will decode its packets, for children that take batches in their place.
    pub is_copied: bool,
    n: usize,
    packet_len: usize,
    packets: usize,
    /// The rank, with any false packets kept, at which it was emitted short, or 0.
    emitted: usize,
    /// When the first packet came that raised the rank above that.
    since: Option<Time>,
}

impl Pool {
    pub fn new(terms: &Terms, shape: Shape, stage: &OwnStage, feeds: &[Feed], is_copied: bool) -> Self {
        let flows = stage.feeds.clone().map(|feed| (feed, feeds[feed].flow.into()));
        let (rank, packet_len) = (Rank::new(shape.n), shape.packet_len());
        let extra = if terms.decodes(stage.id) {
            Extra::Unvouched(Vec::new())
        } else if terms.copies(stage.id) {
            Extra::Spares(feeds[stage.feeds.clone()].iter().map(|feed| feed.packets.len()).sum())
        } else {
            Extra::Nothing
        };
        Self {
            extra,
            is_copied,
            n: shape.n,
            intakes: SmallVec::new(),
            mixed: None,
            tentative: None,
            is_confirmed: false,
            rank,
            need: stage.need.min(shape.n),
            flows: flows.filter(|_| stage.need < shape.n).collect(),
            packet_len,
            packets: 0,
            emitted: 0,
            since: None,
        }
    }

    /// Whether it holds what the plan asks for.
    pub fn is_ready(&self) -> bool {
        let brought = |&(feed, flow): &(usize, usize)| {
            let intakes = self.intakes.iter().filter(|(parcel, _)| parcel.feed == feed);
            intakes.map(|(_, intake)| intake.count()).sum::<usize>() >= flow
        };
        self.is_confirmed
            || self.rank.is_full()
            || self.rank.rank() >= self.need && self.flows.iter().all(brought)
    }

    /// Whether it has no use for more.
    pub fn is_full(&self) -> bool {
        self.is_ready() && !matches!(self.extra, Extra::Spares(all) if self.packets < all)
    }

    /// Whether packets have ceased to raise the rank, as they do when the parent itself was short.
    pub fn is_saturated(&self) -> bool {
        self.packets >= self.rank.rank() + 2
    }

    /// Since when it has had something new to emit.
    pub fn since(&self) -> Option<Time> {
        self.since
    }

    /// Mixes one feed's packets unchecked, if they are all that it needs and it has no others. Returns whether it has
    /// such a mix.
    pub fn premix(
        &mut self,
        stage: (&Terms, &OwnStage),
        generation: u8,
        parent: (usize, Hash),
        packets: &[Packet],
    ) -> bool {
        let is_plain = self.need == self.n && matches!(self.extra, Extra::Nothing) && !self.is_copied;
        if is_plain && self.tentative.is_none() && self.intakes.is_empty() {
            self.tentative = premix(stage, generation, parent, packets);
        }
        self.tentative.is_some()
    }

    /// Keeps any tentative mix that the voucher bears out, and is then full. It forgets any other.
    pub fn confirm(&mut self, parcel: ParcelId, voucher: &Voucher, generation: u8, now: Time) {
        if let Some((draft, tentative)) = self.tentative.take()
            && let Some(mix) = tentative.confirm(voucher)
            && self.intake(parcel, voucher, generation).is_some()
        {
            (self.mixed, self.is_confirmed) = (Some((draft, mix)), true);
            self.note_news(now);
        }
    }

    /// The root of what it has mixed ahead of its emission, tentatively or not.
    pub fn root(&self) -> Option<Hash> {
        let tentative = || self.tentative.as_ref().map(|(_, tentative)| tentative.root());
        self.mixed.as_ref().map(|(_, mix)| mix.root()).or_else(tentative)
    }

    /// The packets under [`Pool::root`].
    pub fn sheet(&mut self, serial: u32, generation: u8) -> Option<Sheet> {
        let tentative = self.tentative.as_mut().map(|(draft, _)| draft);
        Some(self.mixed.as_mut().map(|(draft, _)| draft).or(tentative)?.number(serial, generation))
    }

    /// Checks packets against the voucher and keeps them, until it is full. Hashing is most of a relay's
    /// work, so the rest go unread. Returns how many were false.
    pub fn add(
        &mut self,
        parcel: ParcelId,
        voucher: &Voucher,
        generation: u8,
        mut packets: impl ExactSizeIterator<Item = (u8, Bytes)>,
        now: Time,
    ) -> usize {
        let Some(at) = self.intake(parcel, voucher, generation) else { return 0 };
        let mut false_packets = Vec::new();
        while !self.is_full() && packets.len() > 0 {
            let lacking = self.need.checked_sub(self.rank.rank()).filter(|&lacking| lacking > 0);
            self.intakes[at].1.take(
                packets.by_ref().take(lacking.unwrap_or(usize::MAX)),
                |packet, is_true| {
                    // A dependent packet stays too: it may be a deviation, which the decoder needs.
                    if is_true {
                        self.rank.insert(packet);
                        self.packets += 1;
                    } else {
                        false_packets.push(packet.clone());
                    }
                },
            );
        }
        false_packets.iter().for_each(|packet| self.add_unvouched(packet, now));
        self.note_news(now);
        false_packets.len()
    }

    /// Keeps a false packet, if the stage decodes.
    pub fn add_unvouched(&mut self, packet: &Bytes, now: Time) {
        if let Extra::Unvouched(kept) = &mut self.extra
            && packet.len() == self.packet_len
            && kept.len() < 2 * self.n
        {
            kept.push(packet.clone());
            self.note_news(now);
        }
    }

    fn unvouched(&self) -> &[Bytes] {
        if let Extra::Unvouched(kept) = &self.extra { kept } else { &[] }
    }

    /// What a decoder should get. False packets may hold any error, so they only make up for missing ones.
    pub fn packets(&self) -> impl Iterator<Item = &[u8]> {
        let vouched = self.intakes().flat_map(Intake::packets).map(|(_, packet)| packet);
        let (mut rank, unvouched) = (self.rank.clone(), self.unvouched().iter());
        vouched
            .chain(unvouched.take_while(move |packet| rank.insert(packet) || !rank.is_full()))
            .map(|it| &it[..])
    }

    /// The place of the feed's intake for this voucher. A parent's second emission replaces its first.
    fn intake(&mut self, parcel: ParcelId, voucher: &Voucher, generation: u8) -> Option<usize> {
        match self.intakes.iter().position(|(held, _)| held.feed == parcel.feed) {
            _ if self.is_full() => return None,
            Some(at) if self.intakes[at].0 == parcel => return Some(at),
            Some(at) if uses(self.intakes[at].1.voucher(), generation) >= uses(voucher, generation) => {
                return None;
            }
            _ => {}
        }
        let intake = Intake::new(voucher, generation).filter(|intake| !intake.is_void())?;
        self.retain(|held, _| held.feed != parcel.feed);
        self.intakes.push((parcel, intake));
        Some(self.intakes.len() - 1)
    }

    /// Forgets whatever rests on a trail that has proved forged.
    pub fn drop_void(&mut self, now: Time) {
        self.retain(|_, intake| !intake.is_void());
        self.note_news(now);
    }

    fn retain(&mut self, keep: impl Fn(ParcelId, &Intake) -> bool) {
        let before = self.intakes.len();
        self.intakes.retain(|(parcel, intake)| keep(*parcel, intake));
        if self.intakes.len() < before {
            (self.mixed, self.is_confirmed) = (None, false);
            self.rank.clear();
            let packets = self.intakes.iter().flat_map(|(_, intake)| intake.packets());
            self.packets = packets.map(|(_, packet)| self.rank.insert(packet)).count();
        }
    }

    fn note_news(&mut self, now: Time) {
        self.since = self.since.or(Some(now)).filter(|_| self.worth() > self.emitted);
    }

    fn worth(&self) -> usize {
        if self.is_confirmed { self.n } else { self.rank.rank() + self.unvouched().len() }
    }

    /// Mixes now if it can, while the packets are in the cache, and lets go of them. With several parents it waits, as one's
    /// trail may yet prove forged, and the others' packets would be needed again.
    pub fn mix_early(&mut self, terms: &Terms, stage: &OwnStage, generation: u8) {
        let decodes = terms.decodes(stage.id) || self.is_copied;
        if self.mixed.is_none() && self.intakes.len() == 1 && self.is_full() && !decodes {
            self.mixed = self.mix(terms, stage, generation);
            self.intakes[0].1.release();
        }
    }

    /// Its packets for an emission.
    pub fn mix(&mut self, terms: &Terms, stage: &OwnStage, generation: u8) -> Option<(Draft, Mix)> {
        self.mixed.take().or_else(|| {
            let intakes = SmallVec::<[_; 4]>::from_iter(self.intakes());
            let mix = |out: &mut [u8], stride| Mix::new(terms, (stage.id, generation), &intakes, out, stride);
            let (draft, mix) = Draft::new((stage.width, self.packet_len), mix);
            Some((draft, mix?))
        })
    }

    fn intakes(&self) -> impl Iterator<Item = &Intake> {
        self.intakes.iter().map(|(_, intake)| intake)
    }

    /// Notes an emission, and says whether it was the last: a full one, or the second.
    pub fn note_emitted(&mut self) -> bool {
        let last = self.is_ready() || self.emitted > 0;
        (self.emitted, self.since) = (self.worth(), None);
        last
    }

    pub fn packet_len(&self) -> usize {
        self.packet_len
    }

    pub fn held_bytes(&self) -> usize {
        let unmixed = (self.packets + self.unvouched().len()) * self.packet_len;
        self.mixed.as_ref().map_or(unmixed, |(draft, _)| draft.held_bytes())
            + self.tentative.as_ref().map_or(0, |(draft, _)| draft.held_bytes())
    }
}

/// How many packets a parent says that it mixed. Of two emissions that overtake each other, this
/// tells the later. One that was decoded uses none, and is always the last.
fn uses(voucher: &Voucher, generation: u8) -> usize {
    let inputs = voucher.statement().mixed(generation).into_iter().flat_map(|mixed| &mixed.inputs);
    inputs.map(Input::count).reduce(|sum, count| sum + count).unwrap_or(usize::MAX)
}
