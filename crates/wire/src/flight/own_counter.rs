//! Works out a writer's [`OwnCounts`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rankcast_topology::{Badge, Mesh, StreamId};

use super::{Addressees, OwnCounts, Seat, Seq, own_counts::RosterHash};
use crate::{History, Lineage};

/// More large sets than a stream has groups.
const MAX_SETS: usize = 256;

/// One flight's batches.
struct Counted {
    end: Seq,
    /// The history up to there.
    history: History,
    everyone: u32,
    /// Places, each with some batches that were not for everyone.
    places: Vec<(u32, u32)>,
}

/// The latest consecutive flights of one epoch, by whom they were for.
pub struct OwnCounter {
    mesh: Mesh,
    roster: RosterHash,
    places: BTreeMap<Badge, u32>,
    /// The places that large sets hold.
    sets: BTreeMap<Addressees, Vec<u32>>,
    /// The first number that it has counted, and the history up to that.
    start: (Seq, History),
    flights: VecDeque<Counted>,
    /// The sums of all those flights, by place and for everyone.
    totals: Vec<u32>,
    everyone: u32,
    marks: VecDeque<Seq>,
}

impl OwnCounter {
    /// Counts reach back to the earliest of so many [marks](Self::mark). Marks are a second apart, so a receiver that has
    /// lost one heartbeat on all its uplinks still has the start of the next counts.
    pub const MARKS: usize = 3;

    /// One for a stream, if that has an `addressed_only` receiver.
    pub fn new(mesh: &Mesh, stream: StreamId) -> Option<Self> {
        let seats = Vec::from_iter(Seat::all(mesh, stream));
        Some(Self {
            mesh: mesh.clone(),
            roster: seats.first()?.2.roster,
            places: seats.iter().map(|&(_, badge, seat)| (badge, seat.place)).collect(),
            sets: BTreeMap::new(),
            start: (0, 0),
            flights: VecDeque::new(),
            totals: vec![0; seats.len()],
            everyone: 0,
            marks: VecDeque::new(),
        })
    }

    /// Moves to a newer topology. It keeps its counts if the same receivers are `addressed_only`.
    pub fn renew(counter: &mut Option<Self>, mesh: &Mesh, stream: StreamId) {
        *counter = Self::new(mesh, stream).map(|new| match counter.take() {
            Some(old) if old.roster == new.roster => Self { mesh: new.mesh, ..old },
            _ => new,
        });
    }

    /// The number after the last that it has counted.
    pub fn next(&self) -> Seq {
        self.end().0
    }

    fn end(&self) -> (Seq, History) {
        self.flights.back().map_or(self.start, |last| (last.end, last.history))
    }

    /// Forgets all, and counts from a number that has this history.
    pub fn restart(&mut self, start: (Seq, History)) {
        (self.start, self.everyone) = (start, 0);
        self.totals.fill(0);
        self.flights.clear();
        self.marks.clear();
    }

    /// Counts a flight, given the addressees of those of its batches that are not for everyone. It starts anew unless
    /// the flight follows the last.
    pub fn add(
        &mut self,
        seqs: std::ops::Range<Seq>,
        lineage: Lineage,
        addressed: impl IntoIterator<Item = Addressees>,
    ) {
        if self.end() != (seqs.start, lineage.before) {
            self.restart((seqs.start, lineage.before));
        }
        let mut batches = BTreeMap::<_, u32>::new();
        addressed.into_iter().for_each(|to| *batches.entry(to).or_default() += 1);
        let everyone = (seqs.end - seqs.start) as u32 - batches.values().sum::<u32>();
        let mut places = Vec::new();
        for (to, count) in batches {
            let Some(held) = self.places_in(to) else {
                // A receiver may take it for its own, and so it must be in no count.
                return self.restart((seqs.end, lineage.after));
            };
            places.extend(held.into_iter().map(|place| (place, count)));
        }
        places.iter().for_each(|&(place, count)| self.totals[place as usize] += count);
        self.everyone += everyone;
        self.flights.push_back(Counted { end: seqs.end, history: lineage.after, everyone, places });
    }

    fn places_in(&mut self, to: Addressees) -> Option<Vec<u32>> {
        if let Some(known) = self.sets.get(&to) {
            return Some(known.clone());
        }
        let badges = to.all_badges(&self.mesh)?;
        let places = Vec::from_iter(badges.iter().filter_map(|badge| self.places.get(badge).copied()));
        if to.set_hash().is_some() {
            if self.sets.len() == MAX_SETS {
                self.sets.clear();
            }
            self.sets.insert(to, places.clone());
        }
        Some(places)
    }

    /// Notes where the log ends, once a second. It forgets the flights before the earliest mark that it keeps.
    pub fn mark(&mut self, end: Seq) {
        self.marks.push_back(end);
        self.marks.drain(..self.marks.len().saturating_sub(Self::MARKS));
        if self.marks.len() == Self::MARKS {
            self.forget_before(self.marks[0]);
        }
    }

    /// Has later counts begin at the end of a flight.
    pub fn forget_before(&mut self, end: Seq) {
        while let Some(flight) = self.flights.pop_front_if(|flight| flight.end <= end) {
            flight.places.iter().for_each(|&(place, count)| self.totals[place as usize] -= count);
            (self.start, self.everyone) = ((flight.end, flight.history), self.everyone - flight.everyone);
        }
    }

    /// The counts up to the end of a flight, for those whom the flights after `since` have addressed. With no `since`, they
    /// are for all.
    pub fn counts(&self, since: Option<Seq>, end: Seq) -> Option<OwnCounts> {
        let place_of = |seq| self.flights.partition_point(|flight| flight.end <= seq);
        let upto = place_of(end);
        if upto.checked_sub(1).map_or(self.start.0, |last| self.flights[last].end) != end {
            return None;
        }
        let (mut later, mut everyone) = (BTreeMap::<_, u32>::new(), self.everyone);
        for flight in self.flights.range(upto..) {
            flight.places.iter().for_each(|&(place, count)| *later.entry(place).or_default() += count);
            everyone -= flight.everyone;
        }
        let count = |place: u32| (place, self.totals[place as usize] - later.get(&place).unwrap_or(&0));
        let news = since.filter(|&since| since >= self.start.0);
        let news = news.map(|since| self.flights.range(place_of(since).min(upto)..upto));
        match news.filter(|news| news.clone().all(|flight| flight.everyone == 0)) {
            Some(news) => {
                let addressed = BTreeSet::from_iter(news.flat_map(|it| &it.places).map(|&(place, _)| place));
                OwnCounts::new(self.start, self.roster, (everyone, false), addressed.into_iter().map(count))
            }
            None => {
                let all = (0..self.totals.len() as u32).map(count).filter(|&(_, count)| count > 0);
                OwnCounts::new(self.start, self.roster, (everyone, true), all)
            }
        }
    }
}
