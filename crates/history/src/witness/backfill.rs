//! A keeper's answers, for batches whose source has died or forgotten them.

use std::ops::Range;

use rankcast_topology::NodeId;
use rankcast_wire::{Budget, Extent, Flight, Seq, Time};

use super::{Commits, NOTHING};
use crate::message::{Answer, Ask, Question};

/// A read takes about a megabyte, so history gets a fifth of what a full stream writes.
pub(crate) const READS_A_SECOND: u32 = 20;

/// Reads the log for monitors.
pub struct Backfill {
    read: Read,
    reads: Budget,
}

enum Read {
    None,
    Wanted(Range<Seq>),
    /// With the first number asked for.
    Begun(Seq),
    Done(Seq, Commits),
}

impl Default for Backfill {
    fn default() -> Self {
        Self { read: Read::None, reads: Budget::new(READS_A_SECOND.into(), READS_A_SECOND.into()) }
    }
}

impl Backfill {
    /// The answer, unless it needs a read first.
    pub fn answer(&mut self, ask: &Ask, log: Option<Extent>, now: Time) -> Option<Answer> {
        let (Question::Commits(seqs), Some(log)) = (&ask.question, log) else { return Some(NOTHING) };
        let past_void = |seq, void: &Range<Seq>| if void.contains(&seq) { void.end } else { seq };
        let held = log.voids.iter().fold(seqs.start.max(log.oldest), past_void)..seqs.end.min(log.next);
        if held.is_empty() {
            return Some(Answer::Commits { covers: seqs.start..held.start, commits: Vec::new() });
        }
        match &self.read {
            Read::Wanted(_) | Read::Begun(_) => None,
            Read::Done(first, commits) if *first == held.start => {
                let read = commits.read(&held, ask.room).filter(|(covers, _)| covers.contains(first));
                self.read = Read::None;
                Some(read.map_or(NOTHING, |(covers, commits)| Answer::Commits {
                    covers: seqs.start..covers.end,
                    commits,
                }))
            }
            _ if self.reads.take(now, 1) => {
                self.read = Read::Wanted(held);
                None
            }
            _ => Some(NOTHING),
        }
    }

    /// The numbers to read from the log. Each read must be answered with [`Self::read_done`].
    pub fn next_read(&mut self) -> Option<Range<Seq>> {
        let Read::Wanted(seqs) = &self.read else { return None };
        let seqs = seqs.clone();
        self.read = Read::Begun(seqs.start);
        Some(seqs)
    }

    /// Takes the result of a read, and the source that committed each flight. Another may have signed it since.
    pub fn read_done(&mut self, flights: &[Flight], sources: impl IntoIterator<Item = NodeId>) {
        let (&Read::Begun(first), mut commits) = (&self.read, Commits::default()) else { return };
        flights
            .iter()
            .zip(sources)
            .for_each(|(flight, source)| commits.push(flight, source, flight.header().wall));
        self.read = Read::Done(first, commits);
    }
}
