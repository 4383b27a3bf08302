//! A keeper's answers, for batches whose source has died or forgotten them.

use std::{collections::VecDeque, ops::Range};

use rangemap::RangeSet;
use rankcast_topology::{NodeId, StreamId, Topology};
use rankcast_wire::{Budget, Extent, Flight, Seq, Time};

use super::{Commits, NOTHING};
use crate::message::{Answer, Ask, MOST_ROOM, Question, restarts};

/// About what one read of the log takes.
const READ_BYTES: f64 = 1e6;
/// What a log holds beside each batch, at most.
const BYTES_BESIDE: f64 = 700.0;
/// The least reads a second.
const LEAST_READS: f64 = 20.0;
/// Expiry moves as fast as a source admits batches, at 1.2 times the declared rate. Reading must stay ahead of it, also
/// where flights fill only half of a read.
const SPEED: f64 = 2.5;
/// One for each monitor that is catching up.
const MAX_SCANS: usize = 4;

/// Reads the log for monitors, ahead of their questions, so that their distance does not set the pace.
pub struct Backfill {
    stream: StreamId,
    /// The one that was asked about last comes last.
    scans: VecDeque<Scan>,
    /// The first number of the read that is under way.
    reading: Option<Seq>,
    reads: Budget,
}

/// A stretch of the log that is being read.
struct Scan {
    /// The numbers that `commits` holds.
    read: Range<Seq>,
    end: Seq,
    commits: Commits,
    /// Whether this keeper could not read the next.
    is_stuck: bool,
}

impl Backfill {
    /// A keeper's for one stream.
    pub fn new(topology: &Topology, stream: StreamId) -> Self {
        Self { stream, scans: VecDeque::new(), reading: None, reads: budget(topology, stream) }
    }

    /// Moves to a newer topology.
    pub fn set_mesh(&mut self, topology: &Topology) {
        self.reads = budget(topology, self.stream);
    }

    /// The answer, unless it needs a read first. No keeper has the batches that are `lost`, and those that are `away` must be
    /// asked for again.
    pub fn answer(
        &mut self,
        ask: &Ask,
        log: Option<Extent>,
        lost: &[Range<Seq>],
        away: &[Range<Seq>],
    ) -> Option<Answer> {
        let (Question::Commits(seqs), Some(log)) = (&ask.question, log) else { return Some(NOTHING) };
        let mut absent =
            RangeSet::from_iter(log.voids.iter().chain(lost).filter(|run| !run.is_empty()).cloned());
        let first = seqs.start.max(log.oldest);
        let kept = absent.get(&first).map_or(first, |run| run.end)..seqs.end.min(log.next);
        let answer = |covers, commits| Some(Answer::Commits { covers, commits, restarts: restarts(&log) });
        absent.extend(away.iter().filter(|run| !run.is_empty()).cloned());
        let Some(held) = absent.gaps(&kept).next().filter(|_| !kept.is_empty()) else {
            return answer(seqs.start..kept.start, Vec::new());
        };
        let from = if held.start == kept.start { seqs.start } else { held.start };

        let begun =
            self.scans.iter().position(|scan| (scan.read.start..=scan.read.end).contains(&held.start));
        let new = Scan { read: held.start..held.start, end: 0, commits: Commits::default(), is_stuck: false };
        let mut scan = begun.and_then(|at| self.scans.remove(at)).unwrap_or(new);
        (scan.read.start, scan.end) = (held.start, held.end);
        scan.commits.drop_below(held.start);
        let read = scan.commits.read(&held, ask.room);
        if read.is_none() && scan.is_stuck {
            return Some(NOTHING);
        }
        self.scans.push_back(scan);
        self.scans.drain(..self.scans.len().saturating_sub(MAX_SCANS));
        read.and_then(|(covers, commits)| answer(from..covers.end, commits))
    }

    /// The numbers to read from the log. Each read must be answered with [`Self::read_done`].
    pub fn next_read(&mut self, now: Time) -> Option<Range<Seq>> {
        let goes_on =
            |scan: &&Scan| scan.read.end < scan.end && !scan.is_stuck && scan.commits.bytes() < MOST_ROOM;
        let scan = self.scans.iter().filter(goes_on).min_by_key(|scan| scan.commits.bytes())?;
        (self.reading.is_none() && self.reads.take(now, 1))
            .then(|| *self.reading.insert(scan.read.end)..scan.end)
    }

    /// Takes the result of a read, and the source that committed each flight. Another may have signed it since.
    pub fn read_done(&mut self, flights: &[Flight], sources: impl IntoIterator<Item = NodeId>) {
        let first = self.reading.take();
        let is_for =
            |scan: &&mut Scan| Some(scan.read.end) == first && scan.read.end < scan.end && !scan.is_stuck;
        let Some(scan) = self.scans.iter_mut().find(is_for) else { return };
        for (flight, source) in flights.iter().zip(sources) {
            if flight.header().seqs().contains(&scan.read.end) {
                let wall = flight.header().wall;
                scan.commits.push(flight, source, wall);
                scan.read.end = flight.header().seqs().end;
            }
        }
        scan.is_stuck = Some(scan.read.end) == first;
    }
}

fn budget(topology: &Topology, stream: StreamId) -> Budget {
    let declared = topology
        .streams
        .get(&stream)
        .map(|it| f64::from(it.rate) * (f64::from(it.batch_bytes) + BYTES_BESIDE));
    let reads = LEAST_READS.max(SPEED * declared.unwrap_or_default() / READ_BYTES);
    Budget::new(reads, reads as u64 / 2)
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;

    use super::*;

    #[test]
    fn batches_that_are_lost_or_away_hold_up_no_later_ones() {
        let mut backfill = Backfill::new(&Sample::new().stream("s", &["r"]).mesh(), StreamId(0));
        let ask = Ask { id: 0, room: 4096, is_patient: false, question: Question::Commits(10..30) };
        backfill.answer(
            &ask,
            Some(Extent { oldest: 1, next: 40, voids: Vec::new() }),
            &[10..12, 20..21],
            &[12..14, 25..26],
        );
        assert_eq!(backfill.next_read(Time(0)), Some(14..20));
    }
}
