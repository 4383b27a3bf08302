//! Which numbers were addressed to whom. This outlives the batches, so that a receiver can be shown that the expired ones
//! were all for others. See journal/denials.md.
//!
//! It errs on one side only: a number of which it knows nothing, or for which it has no room, counts as everyone's.

mod recent;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use rangemap::RangeSet;
use rankcast_topology::{Badge, Topology};
use rankcast_wire::{Addressees, Branch, Seq, decode, encode};
pub use recent::RecentAddresses;
use serde::{Deserialize, Serialize};

/// The most holes between runs, of all addressees together. Every checkpoint holds them, in about 8 B each.
const MAX_HOLES: usize = 8192;
/// The holes are counted after so many new runs.
const REVIEW: usize = MAX_HOLES / 4;
/// More large sets than a stream has groups.
const MAX_SETS: usize = 256;
/// The latest branches that it knows. Each start of a writer begins one, and before topology format 7 each flight does.
const MAX_BRANCHES: usize = 256;

/// Whom a flight's batches are for: each set of addressees with its batches' places. They stay encoded, as a keeper holds
/// them for every flight that is not due. A batch that is not listed counts as everyone's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlightAddresses {
    places: Box<[u8]>,
    /// Of the history that the flight ends.
    branch: Option<Branch>,
}

impl FlightAddresses {
    /// Takes the places and the addressees of those batches that are not for everyone.
    pub fn new(addressed: Vec<(u16, Addressees)>, branch: Option<Branch>) -> Self {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        addressed.into_iter().for_each(|(place, to)| places.entry(to).or_default().push(place));
        Self { places: if places.is_empty() { Box::default() } else { encode(&places)[..].into() }, branch }
    }

    fn read(&self) -> Vec<(Addressees, Vec<u16>)> {
        decode(&self.places).unwrap_or_default()
    }
}

/// Rising runs that cover some numbers, and maybe more.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Cover(Vec<Range<Seq>>);

impl Cover {
    /// Returns how many runs that has added.
    fn add(&mut self, mut run: Range<Seq>) -> usize {
        let before = self.0.len();
        if !run.is_empty() {
            while let Some(last) = self.0.pop_if(|last| last.end >= run.start) {
                run = last.start.min(run.start)..last.end.max(run.end);
            }
            self.0.push(run);
        }
        self.0.len().saturating_sub(before)
    }

    fn holes(&self) -> impl Iterator<Item = Range<Seq>> {
        self.0.windows(2).map(|pair| pair[0].end..pair[1].start)
    }

    /// Covers the holes that pass a test as well.
    fn fill(&mut self, test: impl Fn(Range<Seq>) -> bool) {
        self.0.dedup_by(|next, run| test(run.end..next.start).then(|| run.end = next.end).is_some());
    }

    fn from(&self, seq: Seq) -> impl Iterator<Item = Range<Seq>> {
        self.0.iter().filter(move |run| run.end > seq && !run.is_empty()).cloned()
    }
}

/// For each badge, each large set and everyone, runs that cover all that was addressed to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressIndex {
    /// It knows nothing from this number on.
    next: Seq,
    /// All below this number has expired.
    expired: Seq,
    everyone: Cover,
    badges: BTreeMap<Badge, Cover>,
    sets: BTreeMap<Addressees, Cover>,
    /// Rising runs of numbers, each with the branch of its batches' histories.
    branches: VecDeque<(Range<Seq>, Branch)>,
    /// The runs that have been added since the holes were counted.
    added: usize,
}

impl AddressIndex {
    /// Adds an entry's batches. Any numbers that were skipped on the way to them count as everyone's.
    pub fn add(&mut self, seqs: Range<Seq>, addresses: &FlightAddresses) {
        let sets = Vec::from_iter(addresses.read().into_iter().map(|(to, at)| (to.listed_badges(), to, at)));
        let mut batches = Vec::from_iter(sets.iter().flat_map(|(badges, to, places)| {
            places.iter().map(move |&place| (seqs.start.saturating_add(place.into()), badges, to))
        }));
        batches.retain(|&(seq, ..)| seq < seqs.end);
        batches.sort_unstable_by_key(|&(seq, ..)| seq);
        let mut unlisted = self.next.min(seqs.start);
        for (seq, badges, to) in batches {
            self.added += self.everyone.add(unlisted..seq);
            unlisted = seq + 1;
            self.added += match badges {
                Some(badges) => {
                    badges.iter().map(|&it| self.badges.entry(it).or_default().add(seq..seq + 1)).sum()
                }
                None => self.sets.entry(to.clone()).or_default().add(seq..seq + 1),
            };
        }
        self.added += self.everyone.add(unlisted..seqs.end);
        self.next = seqs.end;
        self.add_branch(seqs, addresses.branch);
        while self.sets.len() > MAX_SETS {
            self.forget_idlest_set();
        }
        if self.added >= REVIEW {
            self.coarsen();
        }
    }

    fn add_branch(&mut self, seqs: Range<Seq>, branch: Option<Branch>) {
        while self.branches.pop_back_if(|(run, _)| run.end > seqs.start).is_some() {}
        let Some(branch) = branch else { return };
        let before = self.branches.pop_back_if(|(run, known)| (run.end, *known) == (seqs.start, branch));
        self.branches.push_back((before.map_or(seqs.start, |(run, _)| run.start)..seqs.end, branch));
        self.branches.drain(..self.branches.len().saturating_sub(MAX_BRANCHES));
    }

    /// The branch of the history of a subscriber whose next batch has this number, if it knows that.
    pub fn branch_before(&self, seq: Seq) -> Option<Branch> {
        self.branches.iter().find(|(run, _)| run.start < seq && seq <= run.end).map(|&(_, branch)| branch)
    }

    /// Notes that all below this number has expired.
    pub fn note_expiry(&mut self, oldest: Seq) {
        self.expired = self.expired.max(oldest);
    }

    /// Whether any batch is known to have been for fewer than everyone.
    pub fn has_addressed(&self) -> bool {
        !(self.badges.is_empty() && self.sets.is_empty())
    }

    /// The number from which on it knows nothing.
    pub fn next(&self) -> Seq {
        self.next
    }

    /// The runs from `first` on in which nothing was for a badge.
    pub fn not_for(
        &self,
        badge: Badge,
        first: Seq,
        sets: &mut Members,
        topology: &Topology,
    ) -> Vec<Range<Seq>> {
        let recent = self.sets.iter().filter(|(_, cover)| cover.from(first).next().is_some());
        let own = recent.filter(|(to, _)| sets.may_hold(to, badge, topology)).map(|(_, cover)| cover);
        let covers = own.chain(self.badges.get(&badge)).chain([&self.everyone]);
        RangeSet::from_iter(covers.flat_map(|it| it.from(first)))
            .gaps(&(first..self.next.max(first)))
            .collect()
    }

    /// The bytes that follow a ledger's annex.
    pub fn bytes(&self) -> Bytes {
        encode(self)
    }

    fn covers(&mut self) -> impl Iterator<Item = &mut Cover> {
        self.badges.values_mut().chain(self.sets.values_mut()).chain([&mut self.everyone])
    }

    fn forget_idlest_set(&mut self) {
        let idlest = self.sets.iter().min_by_key(|(_, cover)| cover.0.last().map(|run| run.end));
        let Some(Cover(mut runs)) = idlest.map(|(to, _)| to.clone()).and_then(|to| self.sets.remove(&to))
        else {
            return;
        };
        runs.append(&mut self.everyone.0);
        runs.sort_by_key(|run| run.start);
        runs.into_iter().for_each(|run| _ = self.everyone.add(run));
    }

    /// Fills holes until few enough are left. Those before an expired run go first: whoever begins in one has missed that
    /// run anyway. The narrowest go next.
    fn coarsen(&mut self) {
        self.added = 0;
        if self.covers().map(|cover| cover.holes().count()).sum::<usize>() <= MAX_HOLES - REVIEW {
            return;
        }
        let (expired, width) = (self.expired, |hole: Range<Seq>| hole.end.saturating_sub(hole.start));
        self.covers().for_each(|cover| cover.fill(|hole| hole.end < expired));
        let mut widths = Vec::from_iter(self.covers().flat_map(|cover| cover.holes().map(width)));
        if let Some(excess) = widths.len().checked_sub(MAX_HOLES - REVIEW) {
            let widest = *widths.select_nth_unstable(excess).1;
            self.covers().for_each(|cover| cover.fill(|hole| width(hole) <= widest));
        }
    }
}

/// The badges of large sets, as one topology has given them. A set of thousands takes half a millisecond to work out.
#[derive(Default)]
pub struct Members(BTreeMap<Addressees, Option<BTreeSet<Badge>>>);

impl Members {
    fn may_hold(&mut self, to: &Addressees, badge: Badge, topology: &Topology) -> bool {
        if self.0.len() > 2 * MAX_SETS {
            self.0.clear();
        }
        let members =
            self.0.entry(to.clone()).or_insert_with(|| to.all_badges(topology).map(BTreeSet::from_iter));
        members.as_ref().is_none_or(|members| members.contains(&badge))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use rankcast_topology::{Format, Mesh, NodeId, Sample};

    use super::*;

    fn mesh() -> (Mesh, Vec<NodeId>) {
        let sample = Sample::new().stream("s", &["r"]);
        let mut sample = (0..80).fold(sample, |sample, nth| sample.receiver(&format!("x{nth}"), &["r"]));
        sample.draft.format = Some(Format::Seven);
        let mesh = sample.mesh();
        let receivers = mesh.bearers().into_values().collect();
        (mesh, receivers)
    }

    /// Draws flights, some of which are skipped, and returns each number's addressees. Everyone has none.
    fn draw(index: &mut AddressIndex, flights: usize, kept: Seq) -> Vec<Vec<NodeId>> {
        let ((mesh, receivers), mut rng, mut log) = (mesh(), ChaCha8Rng::seed_from_u64(1), vec![Vec::new()]);
        for _ in 0..flights {
            let (first, mut addressed) = (log.len() as Seq, Vec::new());
            let is_skipped = rng.random_ratio(1, 300);
            for place in 0..rng.random_range(1..5) {
                let draws = match rng.random_range(0..200) {
                    _ if is_skipped => 0,
                    0 => 0,
                    1..=6 => 60,
                    many => 1 + many % 2,
                };
                let to = Vec::from_iter((0..draws).map(|_| receivers[rng.random_range(0..receivers.len())]));
                addressed.extend((draws > 0).then(|| (place, Addressees::named(&[], &to, &mesh).unwrap())));
                log.push(to);
            }
            if !is_skipped {
                index.add(first..log.len() as Seq, &FlightAddresses::new(addressed, None));
                index.note_expiry(first.saturating_sub(kept));
            }
        }
        log.truncate(index.next() as usize);
        log
    }

    /// For each receiver: the numbers that were not for it, and those that the index says were not.
    fn answers(index: &AddressIndex, log: &[Vec<NodeId>]) -> Vec<[BTreeSet<Seq>; 2]> {
        let ((mesh, receivers), mut members) = (mesh(), Members::default());
        let answer = |id| {
            let others = (0..).zip(log).filter(|(_, to)| !to.is_empty() && !to.contains(&id));
            let told = index.not_for(mesh.badge(id).unwrap(), 0, &mut members, &mesh);
            [others.map(|(seq, _)| seq).collect(), told.into_iter().flatten().collect()]
        };
        receivers.into_iter().map(answer).collect()
    }

    #[test]
    fn it_is_exact_while_it_has_room() {
        let mut index = AddressIndex::default();
        let log = draw(&mut index, 1000, 100);
        assert!(answers(&decode(&index.bytes()).unwrap(), &log).iter().all(|[truth, told]| truth == told));
    }

    #[test]
    fn beyond_that_it_stays_small_and_gives_nobodys_batch_to_others() {
        for kept in [1000, Seq::MAX] {
            let mut index = AddressIndex::default();
            let log = draw(&mut index, 8000, kept);
            assert!(index.covers().map(|cover| cover.holes().count()).sum::<usize>() <= MAX_HOLES + MAX_SETS);
            assert_eq!(index.sets.len(), MAX_SETS);
            for [truth, told] in answers(&index, &log) {
                assert!(told.is_subset(&truth) && told.len() > truth.len() / 10);
                // All that a later expiry will be judged by is still there.
                let unexpired = index.expired..;
                assert!(kept == Seq::MAX || truth.range(unexpired.clone()).eq(told.range(unexpired)));
            }
        }
    }

    #[test]
    fn the_recent_list_is_exact_for_its_latest_million_entries() {
        let ((mesh, receivers), mut rng) = (mesh(), ChaCha8Rng::seed_from_u64(2));
        let lists = Vec::from_iter((0..200).map(|nth| {
            let draws = if nth < 10 { 60 } else { 1 + nth % 25 };
            Vec::from_iter((0..draws).map(|_| receivers[rng.random_range(0..receivers.len())]))
        }));
        let sets = Vec::from_iter(lists.iter().map(|to| Addressees::named(&[], to, &mesh).unwrap()));
        // Its numbers pass a multiple of 2^32.
        let (start, mut log) = ((1 << 32) - 100_000, Vec::new());
        let mut recent = RecentAddresses::new(start, 1);
        for _ in 0..1200 {
            let (first, flight) = (start + log.len() as Seq, [(); 100].map(|()| rng.random_range(0..210)));
            let addressed = (0..).zip(flight).filter_map(|(place, at)| Some((place, sets.get(at)?.clone())));
            recent.add(first..first + 100, &FlightAddresses::new(addressed.collect(), None), first);
            log.extend(flight.map(|at| lists.get(at)));
        }
        let (known, mut members) = (recent.seqs(), Members::default());
        assert!((start + 10_000..start + 40_000).contains(&known.start), "{known:?}");
        for id in [receivers[0], receivers[41]] {
            let (mut told, mut first) = (Vec::new(), 0);
            while first < known.end {
                let asked = first..first + rng.random_range(1..30_000);
                let (runs, end) = recent.not_for(mesh.badge(id).unwrap(), asked, &mut members, &mesh);
                told.extend(runs.into_iter().flatten());
                first = end;
            }
            let is_others = |seq: &Seq| log[(seq - start) as usize].is_some_and(|to| !to.contains(&id));
            assert!(known.clone().filter(is_others).eq(told));
        }
        let histories = [start - 1, start, start + 1, start + 100, start + 101, known.end + 1];
        let expected = [None, Some(1), Some(start), Some(start), Some(start + 100), None];
        assert_eq!(histories.map(|seq| recent.history_before(seq)), expected);
    }

    #[test]
    fn a_set_that_the_topology_cannot_read_may_be_anyones() {
        let (mesh, receivers) = mesh();
        let (badge, mut index) = (mesh.badge(receivers[0]).unwrap(), AddressIndex::default());
        let sets = [Addressees::named(&[], &receivers[1..], &mesh), Addressees::only([receivers[1]])];
        index.add(1..3, &FlightAddresses::new((0..).zip(sets.map(Option::unwrap)).collect(), None));
        assert!(index.not_for(badge, 1, &mut Members::default(), &mesh).into_iter().flatten().eq([1]));
        let older = Sample::new().stream("s", &["r"]).mesh();
        assert!(index.not_for(badge, 1, &mut Members::default(), &older).is_empty());
    }
}
