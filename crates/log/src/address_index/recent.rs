//! Whom each of the latest numbers was for. An `addressed_only` receiver fetches all that a denial leaves open, so this
//! is exact where the [index](super::AddressIndex) would have to guess. It is only in memory. See journal/addressed-only.md.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use rankcast_topology::{Badge, Topology};
use rankcast_wire::{Addressees, History, Seq};

use super::{FlightAddresses, MAX_SETS, Members};

/// They take 8 MB, and hold all that a log keeps by default of up to 1,700 batches a second, or of full ones at any rate.
const MAX_ENTRIES: usize = 1 << 20;
/// They take 2 MB.
const MAX_FLIGHTS: usize = 1 << 17;
/// One question reads no more entries, which takes a fifth of a millisecond. The asker goes on from there.
const MAX_READ: usize = 1 << 17;

/// Stands for everyone, for a large set or for a badge. Two badges may have one tag, which only leaves more numbers open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Tag(u32);

impl Tag {
    const EVERYONE: Self = Self(0);

    fn of_badge(Badge([a, b, c, d, ..]): Badge) -> Self {
        Self(u32::from_le_bytes([a, b, c, d]) | 1)
    }

    fn is_badge(self) -> bool {
        self.0 & 1 == 1
    }
}

/// Consecutive numbers, each with whom it was for.
#[derive(Debug)]
pub struct RecentAddresses {
    seqs: Range<Seq>,
    /// A number's low bits and a tag, once for each of its listed badges, and else just once.
    entries: VecDeque<(u32, Tag)>,
    /// The large sets, each with its tag and the last number that went to it.
    sets: BTreeMap<Addressees, (Tag, Seq)>,
    /// The tag of the last set that was new. Theirs are even, and none is given twice.
    last_set: Tag,
    /// The number after each flight, and the history up to there. The first may only give a start.
    histories: VecDeque<(Seq, History)>,
}

impl RecentAddresses {
    /// Begins at a number that has this history.
    pub fn new(next: Seq, history: History) -> Self {
        let histories = VecDeque::from([(next, history)]);
        Self {
            seqs: next..next,
            entries: VecDeque::new(),
            sets: BTreeMap::new(),
            last_set: Tag::EVERYONE,
            histories,
        }
    }

    /// The numbers that it knows.
    pub fn seqs(&self) -> Range<Seq> {
        self.seqs.clone()
    }

    /// Adds an entry's batches, and the history with them. If numbers were skipped, or tags run short, it begins again
    /// after those batches.
    pub fn add(&mut self, seqs: Range<Seq>, addresses: &FlightAddresses, history: History) {
        if seqs.start != self.seqs.end || self.last_set.0 > u32::MAX / 2 {
            return *self = Self::new(seqs.end, history);
        } else if seqs.is_empty() {
            return;
        }
        let mut tags = vec![Vec::new(); (seqs.end - seqs.start) as usize];
        for (to, places) in addresses.read() {
            let own = match to.listed_badges() {
                Some(badges) => badges.into_iter().map(Tag::of_badge).collect(),
                None => {
                    vec![self.tag_of_set(to, seqs.start + Seq::from(places.first().copied().unwrap_or(0)))]
                }
            };
            for place in places {
                tags.get_mut(usize::from(place)).into_iter().for_each(|tags| tags.clone_from(&own));
            }
        }
        for (seq, tags) in seqs.clone().zip(tags) {
            let tags = if tags.is_empty() { &[Tag::EVERYONE][..] } else { &tags };
            while self.entries.len() + tags.len() > MAX_ENTRIES {
                while self.entries.pop_front_if(|(low, _)| *low == self.seqs.start as u32).is_some() {}
                self.seqs.start += 1;
            }
            self.entries.extend(tags.iter().map(|&tag| (seq as u32, tag)));
        }
        self.seqs.end = seqs.end;
        self.histories.drain(..(self.histories.len() + 1).saturating_sub(MAX_FLIGHTS));
        self.histories.push_back((seqs.end, history));
    }

    fn tag_of_set(&mut self, to: Addressees, seq: Seq) -> Tag {
        if self.sets.len() == MAX_SETS && !self.sets.contains_key(&to) {
            let idlest = self.sets.values().map(|&(_, last)| last).min();
            self.sets.retain(|_, &mut (_, last)| Some(last) != idlest);
        }
        let (tag, last) = self.sets.entry(to).or_insert_with(|| {
            self.last_set.0 += 2;
            (self.last_set, seq)
        });
        *last = seq;
        *tag
    }

    /// The runs from the first of `asked` on in which nothing was for a badge, and the number at which it has stopped looking.
    /// That is after the badge's first batch beyond `asked`, at the latest.
    pub fn not_for(
        &self,
        badge: Badge,
        asked: Range<Seq>,
        members: &mut Members,
        topology: &Topology,
    ) -> (Vec<Range<Seq>>, Seq) {
        let first = asked.start.clamp(self.seqs.start, self.seqs.end);
        let seq_of = |low: u32| self.seqs.start + Seq::from(low.wrapping_sub(self.seqs.start as u32));
        let at = self.entries.partition_point(|&(low, _)| seq_of(low) < first);
        let mut end = self.entries.get(at + MAX_READ).map_or(self.seqs.end, |&(low, _)| seq_of(low));
        let (own, mut verdicts) = (Tag::of_badge(badge), BTreeMap::from([(Tag::EVERYONE, true)]));
        let mut may_hold = |tag: Tag| {
            // A set that has been forgotten may be anyone's.
            let set = self.sets.iter().find(|(_, (other, _))| *other == tag);
            set.is_none_or(|(to, _)| members.may_hold(to, badge, topology))
        };
        let (mut runs, mut open) = (Vec::new(), first);
        for &(low, tag) in self.entries.range(at..).take(MAX_READ) {
            if tag == own || !tag.is_badge() && *verdicts.entry(tag).or_insert_with(|| may_hold(tag)) {
                let seq = seq_of(low);
                runs.extend((open < seq).then_some(open..seq));
                open = seq + 1;
                if seq >= asked.end {
                    end = open;
                    break;
                }
            }
        }
        runs.extend((open < end).then_some(open..end));
        (runs, end)
    }

    /// The history of a subscriber whose next batch has this number, if it knows that.
    pub fn history_before(&self, seq: Seq) -> Option<History> {
        let at = self.histories.partition_point(|&(end, _)| end < seq);
        self.histories.get(at).filter(|&&(end, _)| at > 0 || end == seq).map(|&(_, history)| history)
    }
}
