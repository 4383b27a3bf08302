//! Datagrams that have been read, and wait for worker 0.
//!
//! Reading is a tenth of a frame's cost, so the sockets are emptied first, and the kernel's small buffer
//! has to cover only the time off the core. Messages wait their turn too. Their sender slows down once
//! they wait long, so they take only the time that the live feed leaves. Pulses and handshakes never wait.

use std::{collections::VecDeque, time::Duration};

use rankcast_link::Kind;
use rankcast_topology::LinkId;
use rankcast_wire::Time;

use super::shelf::Read;

/// Runs are joined up to this size, which stays in the core's cache from its seals to its decodes.
const JOINED_BYTES: usize = 200 << 10;
/// Reads further apart than this are of different flights. Joined, small ones would make a run of many times the work.
const JOINED_GAP: Duration = Duration::from_millis(2);
/// What worker 0 works off in one round, by [`Run::work`]: about a millisecond.
pub const ROUND_WORK: usize = 4 * JOINED_BYTES;
/// What it reads from one socket in a round, so that the others, mail and timers get their turn: 64 full batches.
const ROUND_READ: usize = 4 << 20;
/// A lone datagram takes as long as so many more bytes would, with the packets that an acknowledgement releases.
const DATAGRAM_WORK: usize = 12 << 10;
/// What a read costs beyond its bytes.
const KEEPING_BYTES: usize = 256;

/// Reads from a socket for one round, and returns whether that emptied it. `read` gives each batch's length.
pub fn read_round(read: impl FnMut() -> Option<usize>) -> bool {
    let mut work = 0;
    std::iter::from_fn(read).all(|len| {
        work += len + DATAGRAM_WORK;
        work < ROUND_READ
    })
}

/// Datagrams of `segment` bytes, from one or more reads.
pub struct Run {
    /// The link that brought them.
    pub link: LinkId,
    /// Who they are for.
    pub kind: Kind,
    /// The length of each, but for the last of a read.
    pub segment: usize,
    /// Their bytes.
    pub reads: Vec<Read>,
    /// When the last of them reached the machine.
    pub reached: Time,
}

impl Run {
    /// The run of one read.
    pub fn new(link: LinkId, kind: Kind, read: Read, segment: usize, reached: Time) -> Self {
        Self { link, kind, segment, reads: vec![read], reached }
    }

    /// Each datagram.
    pub fn datagrams(&self) -> impl Iterator<Item = &[u8]> {
        self.reads.iter().flat_map(|read| read.bytes.chunks(self.segment))
    }

    pub(super) fn weight(&self) -> usize {
        self.reads.iter().map(|read| read.held + KEEPING_BYTES).sum()
    }

    /// Its part of [`ROUND_WORK`]. Frames may complete a flight, however few they are. Acknowledgements must count
    /// for little, or a round would read more of them than it takes, and spend its time on being a round.
    pub fn work(&self) -> usize {
        if self.kind == Kind::Messages { self.weight() + DATAGRAM_WORK } else { JOINED_BYTES }
    }

    fn has_room_for(&self, next: &Self) -> bool {
        (self.link, self.kind, self.segment) == (next.link, next.kind, next.segment)
            && self.weight() + next.weight() <= JOINED_BYTES
            && next.reached.since(self.reached) <= JOINED_GAP
    }
}

/// Runs in their order of arrival, within a budget of bytes.
pub struct Backlog {
    runs: VecDeque<Run>,
    weight: usize,
    budget: usize,
}

impl Backlog {
    /// An empty one.
    pub fn new(budget: usize) -> Self {
        Self { runs: VecDeque::new(), weight: 0, budget }
    }

    /// Whether a link gets such datagrams at once.
    pub fn is_passed_by(&self, kind: Kind) -> bool {
        kind == Kind::Session || kind == Kind::Messages && self.is_empty()
    }

    /// Returns whether there was room.
    pub fn offer(&mut self, run: Run) -> bool {
        if self.weight >= self.budget {
            return false;
        }
        self.weight += run.weight();
        match self.runs.back_mut().filter(|last| last.has_room_for(&run)) {
            Some(last) => {
                last.reads.extend(run.reads);
                last.reached = run.reached;
            }
            None => self.runs.push_back(run),
        }
        true
    }

    /// The run to work on next.
    #[expect(clippy::should_implement_trait, reason = "more may come after it is empty")]
    pub fn next(&mut self) -> Option<Run> {
        self.runs.pop_front().inspect(|run| self.weight -= run.weight())
    }

    /// Drops a link's frames, as its new session's keys would take them for damage.
    pub fn drop_frames(&mut self, link: LinkId) {
        self.runs.retain(|run| run.link != link || run.kind == Kind::Messages);
        self.weight = self.runs.iter().map(Run::weight).sum();
    }

    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn like_runs_are_joined_in_order_within_the_budget() {
        let run =
            |link, byte| Run::new(LinkId(link), Kind::Messages, Read::copy(&[byte; 10_000]), 1_000, Time(0));
        let mut backlog = Backlog::new(35_000);
        let taken =
            [(0, 1), (0, 2), (1, 3), (0, 4), (0, 5)].map(|(link, byte)| backlog.offer(run(link, byte)));
        assert_eq!(taken, [true, true, true, true, false]);
        let firsts = |run: Run| run.reads.iter().map(|read| read.bytes[0]).collect::<Vec<_>>();
        let runs: Vec<_> = std::iter::from_fn(|| backlog.next()).map(firsts).collect();
        assert_eq!(runs, [vec![1, 2], vec![3], vec![4]]);
        assert!(backlog.offer(run(0, 6)));
    }
}
