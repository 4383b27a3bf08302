//! Whom to ask what, and when.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use rangemap::RangeSet;
use rankcast_topology::{Mesh, NodeId, StreamId};
use rankcast_wire::{BEAT, Phase, Seq, Time, earliest};

use super::{
    asker::{Ended, Job, Task},
    store::{Bookmark, Bookmarks},
};
use crate::message::{Answer, Cursor, HOLD, Question};

/// The least time between two questions of one job, unless an answer was full.
const PERIOD: Duration = Duration::from_millis(200);
/// A node that keeps having nothing to tell of what is lacking is asked half as often each time, down to once in 13 s.
const SLOWINGS: u32 = 6;
/// Receivers are asked in rounds, this far apart. A round's questions and answers share datagrams and wake-ups at every
/// hop. One by one, they would wake a relay more often than its flights do.
const BETWEEN_ROUNDS: Duration = BEAT;
/// So many questions a round cover the whole grid in 2 s for each stream.
const IN_A_ROUND: usize = 250;

#[derive(Default)]
struct Stream {
    head: Seq,
    holes: RangeSet<Seq>,
    cursors: BTreeMap<NodeId, Cursor>,
    /// For each task, the questions in a row that brought nothing.
    barren: BTreeMap<Task, u32>,
    /// Which keeper is asked.
    turn: usize,
    /// When a source last had news. While one has, keepers need not read the newest batches.
    followed: Option<Time>,
    /// The tasks that are due some time, or have a question out.
    active: BTreeSet<Task>,
}

pub(super) struct Agenda {
    streams: BTreeMap<StreamId, Stream>,
    /// For sources and keepers, and for receivers.
    due: [BTreeSet<(Time, Job)>; 2],
    /// What this round has yet to ask, and when the next may begin.
    round: Vec<(Time, Job)>,
    next_round: Time,
    pub phase: Phase,
}

impl Agenda {
    pub fn new(bookmarks: Bookmarks) -> Self {
        let stream = |Bookmark { head, holes, cursors, .. }| {
            let holes = holes.into_iter().filter(|hole| !hole.is_empty()).collect();
            Stream { head, holes, cursors, ..Stream::default() }
        };
        let streams = bookmarks.into_iter().map(|(id, bookmark)| (id, stream(bookmark))).collect();
        Self {
            streams,
            due: Default::default(),
            round: Vec::new(),
            next_round: Time(0),
            phase: Phase::default(),
        }
    }

    pub fn bookmarks(&self) -> Bookmarks {
        let bookmark = |it: &Stream| Bookmark {
            head: it.head,
            holes: it.holes.iter().cloned().collect(),
            marked: 0,
            cursors: it.cursors.clone(),
        };
        self.streams.iter().map(|(&id, stream)| (id, bookmark(stream))).collect()
    }

    /// Takes up a topology's streams and receivers.
    pub fn set_mesh(&mut self, mesh: &Mesh, now: Time) {
        self.streams.retain(|id, _| mesh.streams.contains_key(id));
        for (&id, declared) in &mesh.streams {
            let stream = self.streams.entry(id).or_default();
            stream.head = stream.head.max(1);
            stream.cursors.retain(|receiver, _| mesh.nodes.contains_key(receiver));
            declared.sources.iter().for_each(|&source| self.schedule((id, Task::Follow(source)), now));
            self.head_moved(id, mesh, now);
        }
    }

    fn head_moved(&mut self, id: StreamId, mesh: &Mesh, now: Time) {
        if !self.streams[&id].holes.is_empty() {
            self.schedule((id, Task::Backfill), now);
        }
        if self.streams[&id].head > 1 {
            // By then most have the batch.
            mesh.receivers(id)
                .for_each(|receiver| self.schedule((id, Task::Marks(receiver)), now + PERIOD / 2));
        }
    }

    fn schedule(&mut self, job: Job, at: Time) {
        if self.streams.get_mut(&job.0).is_some_and(|stream| stream.active.insert(job.1)) {
            self.due[usize::from(matches!(job.1, Task::Marks(_)))].insert((at, job));
        }
    }

    fn round_at(&self) -> Option<Time> {
        self.due[1].first().map(|&(at, _)| at.max(self.next_round))
    }

    /// Takes the receivers that have waited longest, each with all its questions that are due.
    fn begin_round(&mut self, now: Time) {
        self.round.extend(self.due[1].iter().take_while(|(at, _)| *at <= now));
        let mut since = BTreeMap::new();
        self.round.iter().for_each(|&(at, (_, task))| _ = since.entry(task).or_insert(at));
        self.round.sort_by_cached_key(|&(_, (_, task))| (since[&task], task));
        self.round.truncate(IN_A_ROUND);
        self.round.iter().for_each(|question| _ = self.due[1].remove(question));
        self.next_round = (now + BETWEEN_ROUNDS).nearest_beat(self.phase);
    }

    /// The next question that is due, and whom to ask.
    pub fn next(&mut self, mesh: &Mesh, now: Time) -> Option<(Job, NodeId, Question)> {
        if self.round.is_empty() && self.round_at().is_some_and(|at| at <= now) {
            self.begin_round(now);
        }
        loop {
            let is_of_log = self.due[0].first().is_some_and(|(at, _)| *at <= now);
            let (_, job @ (id, task)) = if is_of_log { self.due[0].pop_first() } else { self.round.pop() }?;
            let Some(stream) = self.streams.get_mut(&id) else { continue };
            let newest =
                stream.followed.is_none_or(|at| now.since(at) >= HOLD).then_some(stream.head..Seq::MAX);
            return Some(match task {
                Task::Follow(source) if mesh.carries(source, id) => {
                    (job, source, Question::Commits(stream.head..Seq::MAX))
                }
                Task::Backfill
                    if let Some(seqs) = stream.hole(mesh.keepers_and_spares(id).count()).or(newest) =>
                {
                    let keepers = Vec::from_iter(mesh.keepers_and_spares(id));
                    (job, keepers[stream.turn % keepers.len()], Question::Commits(seqs))
                }
                Task::Marks(receiver) if mesh.carries(receiver, id) => {
                    let cursor = stream.cursors.get(&receiver).copied().unwrap_or_default();
                    (job, receiver, Question::Marks { cursor, below: stream.head })
                }
                _ => {
                    stream.active.remove(&task);
                    continue;
                }
            });
        }
    }

    /// Takes note of an answer or its lack, and sets the job's next question.
    pub fn ended(&mut self, ended: &Ended, mesh: &Mesh, now: Time) {
        let (job @ (id, task), Some(stream)) = (ended.job, self.streams.get_mut(&ended.job.0)) else {
            return;
        };
        let head = stream.head;
        let (is_news, is_finished) = stream.learn(ended);
        stream.active.remove(&task);
        let barren = stream
            .barren
            .remove(&task)
            .filter(|_| !is_news)
            .map_or(u32::from(!is_news), |count| count.saturating_add(1));
        stream.barren.extend((barren > 0 && !is_finished).then_some((task, barren)));
        let pause = match task {
            Task::Marks(_) => PERIOD * (1 << barren.min(SLOWINGS)),
            _ if ended.is_full => Duration::ZERO,
            Task::Backfill if is_news => PERIOD / 4,
            Task::Follow(_) => PERIOD,
            Task::Backfill => (PERIOD * barren).min(HOLD),
        };
        stream.turn += usize::from(task == Task::Backfill && !is_news);
        stream.followed = (is_news && matches!(task, Task::Follow(_))).then_some(now).or(stream.followed);
        // A question that had no answer has waited long enough.
        let (has_moved, pause) =
            (stream.head > head, if ended.answer.is_some() { pause } else { Duration::ZERO });
        if !is_finished {
            self.schedule(job, ended.rested.max(now + pause));
        }
        if has_moved {
            self.head_moved(id, mesh, now);
        } else if matches!(task, Task::Follow(_)) && ended.answer.is_none() {
            // That source may have been the writer, and have died with its last batches untold.
            self.schedule((id, Task::Backfill), now);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let [of_log, begun] = [self.due[0].first(), self.round.first()].map(|due| due.map(|&(at, _)| at));
        earliest([of_log, begun, self.round_at()])
    }
}

impl Stream {
    /// The hole to ask about. One that none of so many `keepers` can fill gives way to the next.
    fn hole(&self, keepers: usize) -> Option<Range<Seq>> {
        self.holes.iter().nth((self.turn / keepers).checked_rem(self.holes.len())?).cloned()
    }

    /// Returns whether an answer was news, and whether its task has nothing left to ask until the head moves.
    fn learn(&mut self, ended: &Ended) -> (bool, bool) {
        match (ended.job.1, &ended.question, &ended.answer) {
            (
                Task::Marks(receiver),
                Question::Marks { below, .. },
                Some(Answer::Marks { marks, cursor, is_final, .. }),
            ) => {
                self.cursors.insert(receiver, *cursor);
                (!marks.is_empty(), *is_final && *below == self.head)
            }
            (task, Question::Commits(asked), Some(Answer::Commits { covers, .. })) => {
                self.holes.extend(Some(self.head..covers.start).filter(|skipped| !skipped.is_empty()));
                if !covers.is_empty() {
                    self.holes.remove(covers.clone());
                }
                self.head = self.head.max(covers.end);
                let is_news = covers.end > asked.start;
                (is_news, task == Task::Backfill && self.holes.is_empty() && !is_news)
            }
            _ => (false, false),
        }
    }
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;

    use super::*;

    #[test]
    fn a_hole_that_no_keeper_fills_gives_way_to_the_next() {
        let asked =
            |turn| Stream { holes: [2..5, 9..12].into(), turn, ..Stream::default() }.hole(3).unwrap().start;
        assert_eq!([0, 2, 3, 6].map(asked), [2, 2, 9, 2]);
    }

    #[test]
    fn receivers_are_asked_in_rounds_and_each_about_all_its_streams_at_once() {
        let sample = Sample::new().stream("s", &["r"]).stream("t", &["r"]);
        let mesh = (0..130).fold(sample, |it, number| it.receiver(&format!("x{number}"), &["r"])).mesh();
        let bookmark = || Bookmark { head: 2, holes: Vec::new(), marked: 0, cursors: BTreeMap::new() };
        let mut agenda = Agenda::new(mesh.streams.keys().map(|&id| (id, bookmark())).collect());
        agenda.set_mesh(&mesh, Time(0));
        agenda.phase = Phase::common(Time(100_000), 500_000);
        let asked = [100, 599, 600].map(|ms| {
            let all = std::iter::from_fn(|| agenda.next(&mesh, Time(ms * 1_000)));
            let nodes = Vec::from_iter(all.filter(|it| matches!(it.0.1, Task::Marks(_))).map(|it| it.1));
            (nodes.len(), BTreeSet::from_iter(nodes).len())
        });
        assert_eq!(asked, [(250, 125), (0, 0), (10, 5)]);
    }
}
