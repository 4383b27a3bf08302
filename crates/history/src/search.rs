//! Reading the history, in bounded memory.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
};

use rangemap::{RangeMap, RangeSet};
use rankcast_topology::{Badge, Hash, NodeId, StreamId, Topology};
use rankcast_wire::{Addressees, Seq, decode, first_of_era};

use crate::{
    coverage::Coverage,
    historian::span,
    message::Commit,
    roster::{Place, Roster},
    segment::{Block, Label, Opening, Reader, Steps},
};

/// How many batches have their marks looked up in one pass: a few megabytes, and at most a hundred for the marks of
/// the whole grid.
const ROUND: usize = 4096;

/// Which batches to find.
#[derive(Clone, Debug)]
pub struct Wanted {
    /// Their stream's name, if not all.
    pub stream: Option<String>,
    /// Their numbers.
    pub seqs: Range<Seq>,
    /// When they were committed, in Unix microseconds.
    pub walls: Range<u64>,
    /// The numbers that logs have now reached, which the history may not have.
    pub reached: Vec<(StreamId, Seq)>,
}

impl Wanted {
    /// Every batch.
    pub const ALL: Self = Self { stream: None, seqs: 0..Seq::MAX, walls: 0..u64::MAX, reached: Vec::new() };
}

/// One batch's history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// Its stream's name.
    pub stream: String,
    /// Its number.
    pub seq: Seq,
    /// Who published it.
    pub publisher: String,
    /// The publisher's own number for it.
    pub request: u64,
    /// Its length.
    pub bytes: u32,
    /// See [`rankcast_wire::batch_hash`].
    pub hash: Hash,
    /// The source that committed it.
    pub source: String,
    /// See [`Commit::wall`].
    pub committed: u64,
    /// Those that take the stream or took it then, and any others that had the batch.
    pub receivers: Vec<Had>,
}

/// One receiver's part in a [`Record`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Had {
    /// Its name.
    pub receiver: String,
    /// Whether the batch was for it.
    pub is_addressee: bool,
    /// It has left, perhaps before the batch was sent. Then it was no addressee after all.
    pub maybe_left: bool,
    /// By when it had the batch, in Unix microseconds, if it has said so.
    pub wall: Option<u64>,
    /// See [`Mark::maybe_earlier`](crate::message::Mark::maybe_earlier).
    pub maybe_earlier: bool,
}

/// What a search has seen of the history as a whole.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Found {
    /// When its oldest batch was committed, in Unix microseconds.
    pub oldest: Option<u64>,
    /// The numbers that may be wanted and have no record, by their streams' names.
    pub lacking: Vec<(String, Range<Seq>)>,
    /// The numbers from which it cannot tell whether more batches were committed.
    pub open_ends: Vec<(String, Seq)>,
    /// Whether anything that it needed failed its checksum.
    pub is_damaged: bool,
}

/// Hands `take` each batch that is wanted, once. `open` gives each of so many `segments`, oldest first, as often as asked.
pub fn search<R: Read + Seek>(
    (segments, open): (usize, impl Fn(usize) -> io::Result<R>),
    topology: &Topology,
    wanted: &Wanted,
    mut take: impl FnMut(Record) -> io::Result<()>,
) -> io::Result<Found> {
    let (lens, known, roster, marked, coverage, found) = Default::default();
    let mut search = Search {
        open,
        bearers: topology.bearers(),
        lens,
        topology,
        wanted,
        known,
        roster,
        marked,
        coverage,
        found,
    };
    let mut holding = Vec::new();
    for segment in 0..segments {
        let earlier = BTreeMap::from_iter(search.coverage.iter().map(|(&id, it)| (id, it.recorded.clone())));
        holding.extend(search.survey(segment)?.then_some((segment, earlier)));
    }
    let (mut round, mut batches) = (Vec::new(), 0);
    for (segment, mut earlier) in holding {
        let (mut reader, mut openings) = (search.reader(segment)?, 0);
        while let Some(label) = reader.next_label()? {
            openings += usize::from(matches!(label, Label::Opening));
            let Some((stream, seqs)) = search.recorded(&label) else { continue };
            let earlier = earlier.entry(stream).or_default();
            if search.is_wanted(&label) {
                // A batch's first record stands, as a later one may have another time.
                let unread = search.coverage[&stream].recorded.gaps(&seqs);
                let new = RangeSet::from_iter(earlier.gaps(&seqs).chain(unread));
                let Some(Block::Commits(commits)) = reader.block()? else {
                    let coverage = search.coverage.entry(stream).or_default();
                    new.into_iter().for_each(|unread| coverage.recorded.remove(unread));
                    continue;
                };
                // It may stand in for a block that a crash has torn.
                search.coverage.entry(stream).or_default().recorded.extend(new.iter().cloned());
                let commits = commits.iter().filter_map(|commit| decode::<Commit>(commit));
                for commit in commits.filter(|commit| wanted.walls.contains(&commit.wall)) {
                    batches += commit.batches.len();
                    round.push((stream, commit, new.clone(), (segment, openings)));
                }
            }
            earlier.insert(seqs);
            if batches >= ROUND {
                batches = 0;
                search.finish_round(std::mem::take(&mut round), &mut take)?;
            }
        }
        search.found.is_damaged |= reader.is_damaged;
    }
    search.finish_round(round, &mut take)?;
    Ok(search.finish())
}

struct Search<'a, F> {
    open: F,
    /// Each segment's length when it was surveyed. Every pass reads just so much.
    lens: Vec<u64>,
    topology: &'a Topology,
    wanted: &'a Wanted,
    /// The latest names, and the oldest opening's numbers. Batches below those may have lost marks with a segment.
    known: Option<Opening>,
    roster: Roster,
    /// Today's receivers.
    bearers: BTreeMap<Badge, NodeId>,
    /// The numbers that each segment has marks of.
    marked: BTreeMap<(usize, StreamId), Range<Seq>>,
    coverage: BTreeMap<StreamId, Coverage>,
    found: Found,
}

/// For each receiver, the wall time in milliseconds by which it had each number, and whether that is in doubt.
type Times = BTreeMap<NodeId, RangeMap<Seq, (u64, bool)>>;

impl<R: Read + Seek, F: Fn(usize) -> io::Result<R>> Search<'_, F> {
    /// Reads a segment's labels, and returns whether it may hold a batch that is wanted.
    fn survey(&mut self, segment: usize) -> io::Result<bool> {
        self.lens.push((self.open)(segment)?.seek(SeekFrom::End(0))?);
        let (mut reader, mut holds, mut openings) = (self.reader(segment)?, false, 0);
        while let Some(label) = reader.next_label()? {
            holds |= self.is_wanted(&label);
            match label {
                Label::Opening => {
                    openings += 1;
                    let Some(Block::Opening(opening)) = reader.block()? else { continue };
                    self.roster.open(&opening, (segment, openings));
                    let known = self.known.get_or_insert_with(|| opening.clone());
                    known.nodes.extend(opening.nodes);
                    known.streams.extend(opening.streams);
                }
                Label::Commits(stream, seqs, _) if seqs.is_empty() => self
                    .coverage
                    .entry(stream)
                    .or_default()
                    .reach(first_of_era(self.topology, stream, seqs.end)..seqs.end),
                Label::Commits(_, ref all, ref walls) => {
                    let Some((stream, seqs)) = self.recorded(&label) else { continue };
                    let coverage = self.coverage.entry(stream).or_default();
                    let shows_its_first = seqs == *all && !coverage.recorded.contains(&seqs.start);
                    coverage.record(
                        &seqs,
                        first_of_era(self.topology, stream, seqs.end),
                        walls,
                        &self.wanted.walls,
                    );
                    if shows_its_first {
                        self.found.oldest = Some(self.found.oldest.unwrap_or(u64::MAX).min(walls.start));
                    }
                }
                Label::Marks(stream, seqs) => {
                    let marked = span(self.marked.remove(&(segment, stream)).into_iter().chain([seqs]));
                    self.marked.extend(marked.map(|seqs| ((segment, stream), seqs)));
                }
            }
        }
        self.found.is_damaged |= reader.is_damaged;
        Ok(holds)
    }

    fn reader(&self, segment: usize) -> io::Result<Reader<R>> {
        Ok(Reader::new((self.open)(segment)?, self.lens[segment]))
    }

    /// The batches of a label that can be shown, if any.
    fn recorded(&self, label: &Label) -> Option<(StreamId, Range<Seq>)> {
        let &Label::Commits(stream, ref seqs, _) = label else { return None };
        Some((stream, seqs.start.max(self.floor(stream))..seqs.end)).filter(|(_, seqs)| !seqs.is_empty())
    }

    fn floor(&self, stream: StreamId) -> Seq {
        self.known.as_ref().and_then(|known| known.marked.get(&stream)).copied().unwrap_or(0)
    }

    fn stream_name(&self, stream: StreamId) -> String {
        let known = self.known.as_ref().and_then(|known| known.streams.get(&stream));
        known.cloned().unwrap_or_else(|| self.topology.stream_name(stream))
    }

    fn node_name(&self, node: NodeId) -> String {
        let known = self.known.as_ref().and_then(|known| known.nodes.get(&node));
        known.cloned().unwrap_or_else(|| self.topology.node_name(node))
    }

    /// Whether a label is of commits that may be wanted.
    fn is_wanted(&self, label: &Label) -> bool {
        matches!(label, Label::Commits(stream, seqs, walls)
            if overlap(seqs, &self.wanted.seqs) && overlap(walls, &self.wanted.walls) && self.is_named(*stream))
    }

    fn is_named(&self, stream: StreamId) -> bool {
        self.wanted
            .stream
            .as_ref()
            .is_none_or(|name| name.to_lowercase() == self.stream_name(stream).to_lowercase())
    }

    fn finish_round(
        &mut self,
        mut round: Vec<(StreamId, Commit, RangeSet<Seq>, Place)>,
        take: &mut impl FnMut(Record) -> io::Result<()>,
    ) -> io::Result<()> {
        round.sort_by_key(|(_, commit, ..)| commit.wall);
        let mut numbers = BTreeMap::<_, RangeSet<Seq>>::new();
        for (stream, commit, ..) in &round {
            let end = commit.first.saturating_add(commit.batches.len() as u64).min(self.wanted.seqs.end);
            let seqs = commit.first.max(self.wanted.seqs.start)..end;
            numbers.entry(*stream).or_default().extend(Some(seqs).filter(|seqs| !seqs.is_empty()));
        }
        let times = self.times(&numbers)?;
        for (stream, commit, new, place) in round {
            let former = self.roster.former(stream, &commit, place);
            let mut publisher = String::new();
            for (seq, entry) in (commit.first..Seq::MAX).zip(commit.batches) {
                publisher = entry.publisher.unwrap_or(publisher);
                let taken = &mut self.coverage.entry(stream).or_default().taken;
                if taken.contains(&seq) || !new.contains(&seq) || !numbers[&stream].contains(&seq) {
                    continue;
                }
                taken.insert(seq..seq + 1);
                take(Record {
                    stream: self.stream_name(stream),
                    seq,
                    publisher: publisher.clone(),
                    request: entry.request,
                    bytes: entry.bytes,
                    hash: entry.hash,
                    source: self.node_name(commit.source),
                    committed: commit.wall,
                    receivers: self.receivers((stream, seq), &entry.to, &former, &times[&stream]),
                })?;
            }
        }
        Ok(())
    }

    /// A batch's rows. One that missed the batch must show, even once the topology has lost it.
    fn receivers(
        &self,
        (stream, seq): (StreamId, Seq),
        to: &Addressees,
        former: &BTreeMap<NodeId, bool>,
        times: &Times,
    ) -> Vec<Had> {
        let listed = to.receivers(self.topology).unwrap_or_default();
        let time = |node| times.get(&node).and_then(|times| times.get(&seq)).copied();
        // A renaming or a merge gives a receiver a second id.
        let present = |node| {
            self.topology
                .badge_once_of(node)
                .and_then(|badge| self.bearers.get(&badge))
                .map_or(node, |&id| id)
        };
        let shows = |&node: &NodeId| time(node).is_some() || self.topology.carries(node, stream);
        let row = |node| Had {
            receiver: self.node_name(node),
            is_addressee: to.is_everyone()
                || listed.contains(&present(node))
                || to.include(present(node), self.topology) != Some(false),
            maybe_left: !shows(&node) && !listed.contains(&node) && former.get(&node) == Some(&false),
            wall: time(node).map(|(ms, _)| ms.saturating_mul(1000)),
            maybe_earlier: time(node).is_some_and(|(_, maybe_earlier)| maybe_earlier),
        };
        let mut nodes = Vec::from_iter(times.keys().copied().filter(shows));
        nodes.extend(
            BTreeSet::from_iter(listed.iter().chain(former.keys()).copied())
                .into_iter()
                .filter(|node| !shows(node)),
        );
        // It has one row, with its first time.
        if nodes.iter().any(|node| !self.topology.nodes.contains_key(node)) {
            let (mut best, mut seen) = (nodes.clone(), BTreeSet::new());
            best.sort_by_key(|&node| time(node).unwrap_or((u64::MAX, true)));
            let best = BTreeSet::from_iter(best.into_iter().filter(|&node| seen.insert(present(node))));
            nodes.retain(|node| best.contains(node));
        }
        nodes.into_iter().map(row).collect()
    }

    /// A receiver's first word on a batch stands: after a restart it may get the batch again.
    fn times(
        &mut self,
        numbers: &BTreeMap<StreamId, RangeSet<Seq>>,
    ) -> io::Result<BTreeMap<StreamId, Times>> {
        let blank =
            |&stream| (stream, self.topology.receivers(stream).map(|node| (node, RangeMap::new())).collect());
        let mut times = BTreeMap::<_, Times>::from_iter(numbers.keys().map(blank));
        let is_wanted = |stream, seqs: &Range<Seq>| {
            !seqs.is_empty() && numbers.get(&stream).is_some_and(|it| it.overlaps(seqs))
        };
        let segments = self.marked.iter().filter(|&(&(_, stream), seqs)| is_wanted(stream, seqs));
        for segment in BTreeSet::from_iter(segments.map(|(&(segment, _), _)| segment)) {
            let mut reader = self.reader(segment)?;
            while let Some(label) = reader.next_label()? {
                if let Label::Marks(stream, seqs) = label
                    && is_wanted(stream, &seqs)
                    && let Some(Block::Marks(marks, doubtful)) = reader.block()?
                {
                    let (mut steps, times) = (Steps::default(), times.entry(stream).or_default());
                    let mut places = 0..;
                    for (node, marks) in marks {
                        for mark in marks
                            .into_iter()
                            .zip(&mut places)
                            .map(|(step, at)| steps.take(step, doubtful.contains(&at)))
                            .filter(|it| is_wanted(stream, &it.seqs))
                        {
                            let times = times.entry(node).or_default();
                            times.extend(Vec::from_iter(
                                times.gaps(&mark.seqs).map(|new| (new, (mark.wall_ms, mark.maybe_earlier))),
                            ));
                        }
                    }
                }
            }
            self.found.is_damaged |= reader.is_damaged;
        }
        Ok(times)
    }

    fn finish(mut self) -> Found {
        for &(stream, next) in &self.wanted.reached {
            self.coverage.entry(stream).or_default().reach(first_of_era(self.topology, stream, next)..next);
        }
        let deleted = BTreeSet::from_iter(self.roster.deleted_since(self.wanted.walls.start));
        self.topology
            .streams
            .keys()
            .chain(&deleted)
            .for_each(|&stream| _ = self.coverage.entry(stream).or_default());
        for (&stream, coverage) in &self.coverage {
            if self.is_named(stream) {
                let name = self.stream_name(stream);
                let is_known = !(self.topology.streams.contains_key(&stream) || deleted.contains(&stream))
                    || self.wanted.reached.iter().any(|it| it.0 == stream);
                self.found.open_ends.extend(coverage.open_ends(is_known).map(|first| (name.clone(), first)));
                self.found
                    .lacking
                    .extend(coverage.lacking(&self.wanted.seqs).into_iter().map(|seqs| (name.clone(), seqs)));
            }
        }
        self.found
    }
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start < b.end && b.start < a.end
}
