//! Datagrams that have been read, and wait for their worker.
//!
//! Reading is a tenth of a frame's cost, so the sockets are emptied first, and the kernel's small buffer
//! has to cover only the time off the core. Messages wait their turn too. Their sender slows down once
//! they wait long, so they take only the time that the live feed leaves. Pulses and handshakes never wait.

use std::{collections::VecDeque, time::Duration};

use rankcast_link::{Kind, MAX_BATCH_BYTES};
use rankcast_topology::LinkId;
use rankcast_wire::{Lane, Time};

use crate::{Message, Read};

/// What may wait for worker 0, where the links' own datagrams wait too: 37 ms of the full load.
pub const BACKLOG_BYTES: usize = 32 << 20;
/// Runs are joined up to this size, which stays in the core's cache from its seals to its decodes.
const JOINED_BYTES: usize = 200 << 10;
/// Reads further apart than this are of different flights. Joined, small ones would make a run of many times the work.
const JOINED_GAP: Duration = Duration::from_millis(2);
/// What a worker works off in one round, by [`Run::work`]: about a millisecond.
pub(crate) const ROUND_WORK: usize = 4 * JOINED_BYTES;
/// A worker that is short of processor time takes far longer over that, and its neighbours give up a session that has been
/// silent for 0.2 s. So the clock too ends each part of a round.
pub(crate) const SLICE: Duration = Duration::from_millis(20);
/// What it reads from one socket in a round, so that the others, mail and timers get their turn: 64 full batches.
const ROUND_READ: usize = 4 << 20;
/// A lone datagram takes as long as so many more bytes would, with the packets that an acknowledgement releases.
const DATAGRAM_WORK: usize = 12 << 10;
/// What a read costs beyond its bytes.
const KEEPING_BYTES: usize = 256;

/// Reads from a socket for one round, and returns whether that emptied it. `read` gives each batch's length.
pub(crate) fn read_round(read: impl FnMut() -> Option<usize>) -> bool {
    let mut work = 0;
    std::iter::from_fn(read).all(|len| {
        work += len + DATAGRAM_WORK;
        work < ROUND_READ
    })
}

/// One link's datagrams of one kind, from one or more reads.
pub struct Run {
    pub(crate) link: LinkId,
    kind: Kind,
    /// The length of each, but for the last of a read.
    pub(crate) segment: usize,
    pub(crate) reads: Vec<Read>,
    /// When the first of them reached the machine, and the last.
    pub(crate) began: Time,
    pub(crate) reached: Time,
    weight: usize,
}

impl Run {
    pub(crate) fn new(link: LinkId, kind: Kind, read: Read, segment: usize, reached: Time) -> Self {
        let weight = read.held + KEEPING_BYTES;
        Self { link, kind, segment, reads: vec![read], began: reached, reached, weight }
    }

    /// The lane whose frames they are, unless they are the link's own.
    pub(crate) fn lane(&self) -> Option<Lane> {
        if let Kind::Frames(lane) = self.kind { Some(lane) } else { None }
    }

    pub(crate) fn datagrams(&self) -> impl Iterator<Item = &[u8]> {
        self.reads.iter().flat_map(|read| read.bytes.chunks(self.segment))
    }

    pub(crate) fn count(&self) -> u64 {
        self.reads.iter().map(|read| read.bytes.len().div_ceil(self.segment) as u64).sum()
    }

    pub(crate) fn weight(&self) -> usize {
        self.weight
    }

    fn has_room_for(&self, next: &Self) -> bool {
        (self.link, self.kind, self.segment) == (next.link, next.kind, next.segment)
            && self.weight + next.weight <= JOINED_BYTES
            && next.reached.since(self.reached) <= JOINED_GAP
    }
}

/// What waits its turn.
pub(crate) enum Entry {
    Run(Run),
    /// One that worker 0 has passed on.
    Message(Message),
}

impl Entry {
    fn weight(&self) -> usize {
        match self {
            Self::Run(run) => run.weight,
            Self::Message(message) => message.bytes.len() + KEEPING_BYTES,
        }
    }

    /// Its part of [`ROUND_WORK`]. Frames may complete a flight, however few they are. Acknowledgements must count
    /// for little, or a round would read more of them than it takes, and spend its time on being a round.
    pub fn work(&self) -> usize {
        match self {
            Self::Run(Run { kind: Kind::Frames(_), .. }) => JOINED_BYTES,
            _ => self.weight() + DATAGRAM_WORK,
        }
    }
}

/// Entries in their order of arrival. Runs and messages each have a budget of bytes, which the last may overdraw.
pub(crate) struct Backlog {
    entries: VecDeque<Entry>,
    run_bytes: usize,
    most_run_bytes: usize,
    room_for_messages: isize,
}

impl Backlog {
    pub fn new(runs: usize, messages: usize) -> Self {
        Self {
            entries: VecDeque::new(),
            run_bytes: 0,
            most_run_bytes: runs,
            room_for_messages: messages as isize,
        }
    }

    /// Whether a link gets such datagrams at once.
    pub fn is_passed_by(&self, kind: Kind) -> bool {
        kind == Kind::Session || kind == Kind::Messages && self.is_empty()
    }

    /// Gives the run back if there is no room.
    pub fn offer(&mut self, run: Run) -> Result<(), Run> {
        if self.run_bytes >= self.most_run_bytes {
            return Err(run);
        }
        self.run_bytes += run.weight;
        match self.entries.back_mut() {
            Some(Entry::Run(last)) if last.has_room_for(&run) => {
                last.reads.extend(run.reads);
                (last.reached, last.weight) = (run.reached, last.weight + run.weight);
            }
            _ => self.entries.push_back(Entry::Run(run)),
        }
        Ok(())
    }

    /// Returns whether there was room. One that `has_waited` its turn already, as datagrams, goes before all runs.
    pub fn offer_message(&mut self, message: Message, has_waited: bool) -> bool {
        let has_room = self.room_for_messages > 0;
        if has_room {
            let is_ahead = |entry: &Entry| !has_waited || matches!(entry, Entry::Message(_));
            let place = self.entries.partition_point(is_ahead);
            self.room_for_messages -=
                self.entries.insert_mut(place, Entry::Message(message)).weight() as isize;
        }
        has_room
    }

    /// Whether such a message would be the next entry.
    pub fn would_lead(&self, has_waited: bool) -> bool {
        self.entries.front().is_none_or(|first| has_waited && matches!(first, Entry::Run(_)))
    }

    /// Whether all that waits is a run of frames that no other long read could join.
    pub fn is_one_full_run(&self) -> bool {
        let is_full = |run: &Run| run.lane().is_some() && run.weight + MAX_BATCH_BYTES > JOINED_BYTES;
        self.entries.len() == 1 && matches!(&self.entries[0], Entry::Run(run) if is_full(run))
    }

    /// What to work on next.
    pub fn next(&mut self) -> Option<Entry> {
        self.entries.pop_front().inspect(|entry| match entry {
            Entry::Run(_) => self.run_bytes -= entry.weight(),
            Entry::Message(_) => self.room_for_messages += entry.weight() as isize,
        })
    }

    /// Takes a link's messages out of their turn.
    pub fn take_messages(&mut self, link: LinkId) -> Vec<Message> {
        let mut taken = Vec::new();
        for entry in std::mem::take(&mut self.entries) {
            let weight = entry.weight() as isize;
            match entry {
                Entry::Message(message) if message.link == link => {
                    self.room_for_messages += weight;
                    taken.push(message);
                }
                other => self.entries.push_back(other),
            }
        }
        taken
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use rankcast_wire::Topic;

    use super::*;

    fn run(link: u32, byte: u8) -> Run {
        Run::new(LinkId(link), Kind::Messages, Read::copy(&[byte; 10_000]), 1_000, Time(0))
    }

    /// The first byte of each read or message, entry by entry.
    fn drain(backlog: &mut Backlog) -> Vec<Vec<u8>> {
        let firsts = |entry| match entry {
            Entry::Run(run) => run.reads.iter().map(|read| read.bytes[0]).collect(),
            Entry::Message(message) => vec![message.bytes[0]],
        };
        std::iter::from_fn(|| backlog.next()).map(firsts).collect()
    }

    #[test]
    fn like_runs_are_joined_in_order_within_the_budget() {
        let mut backlog = Backlog::new(35_000, 0);
        let taken = [(0, 1), (0, 2), (1, 3), (0, 4), (0, 5)]
            .map(|(link, byte)| backlog.offer(run(link, byte)).is_ok());
        assert_eq!(taken, [true, true, true, true, false]);
        assert_eq!(drain(&mut backlog), [vec![1, 2], vec![3], vec![4]]);
        assert!(backlog.offer(run(0, 6)).is_ok());
    }

    #[test]
    fn messages_wait_their_turn_and_frames_cannot_crowd_them_out() {
        let message =
            |link, byte| Message::heard(LinkId(link), Lane::Mesh, Topic::Gossip, vec![byte; 1_000].into());
        let mut backlog = Backlog::new(1, 3_000);
        assert!(backlog.offer(run(0, 1)).is_ok() && backlog.offer(run(0, 2)).is_err());
        let taken = [(0, 3), (1, 4), (0, 5), (0, 6)]
            .map(|(link, byte)| backlog.offer_message(message(link, byte), false));
        assert_eq!(taken, [true, true, true, false]);
        assert_eq!(backlog.take_messages(LinkId(1)).len(), 1);
        assert!(backlog.offer_message(message(0, 7), false));
        assert_eq!(drain(&mut backlog), [[1], [3], [5], [7]]);
    }
}
