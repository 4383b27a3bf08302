//! How entries leave a store: from the index to the archive, from there when their room is needed, and then a segment
//! at a time from the disk.

use rankcast_wire::{
    Outbox, Seq,
    disk::{Done, Op, Outcome},
};

use super::{Span, Store, archive::Archive, token};

/// Removing much at once would hold up syncs. So each beat allows this many bytes, and each write twice its own.
const FREED_A_BEAT: i64 = 16 << 20;
const MOST_CREDIT: i64 = 128 << 20;
/// What removing a small file counts as.
const LEAST_COST: u64 = 1 << 20;
/// How many beats lie between looks at the disk's free room.
const ROOM_BEATS: u32 = 10;

impl Store {
    /// Moves the entries up to `index` to the archive, as far as a start could find them there.
    pub fn archive_up_to(&mut self, index: u64) {
        self.expire(index.min(self.listed).min(self.synced_listed));
    }

    /// Takes the entries up to `index` out of the index. Their segments may go after the next checkpoint.
    pub(super) fn expire(&mut self, index: u64) {
        for (at, slot) in self.index.after(0).take_while(|(at, _)| at.index <= index) {
            self.archive.push(at, slot);
            self.expired_in = slot.place.segment;
        }
        self.index.expire(index);
    }

    /// Forgets the batches below a number, as far as they are committed.
    pub fn forget_below(&mut self, floor: Seq, commit: u64) {
        self.expire(self.index.before(floor).min(commit));
        self.archive.drop_below(floor);
    }

    /// Forgets all that has left the index.
    pub fn forget_archive(&mut self) {
        (self.archive, self.reindex) = (Archive::default(), None);
    }

    /// The archived span that holds the first batch from `seq` on, and a read of it.
    pub fn archived(&self, seq: Seq) -> Option<(Op, Span)> {
        let span = self.archive.find(seq)?.clone();
        let file = self.label.file(span.place.segment);
        Some((Op::Read { file, offset: span.place.offset, len: span.place.len as usize }, span))
    }

    /// The number below which it holds no batch, once it knows.
    pub fn floor(&self) -> Option<Seq> {
        self.reindex.is_none().then(|| self.archive.first().unwrap_or(self.index.base().next))
    }

    /// The bytes that the log could have on this disk: its own, and those that are free.
    pub fn room(&self) -> Option<u64> {
        self.room
    }

    /// The bytes of the segments that the index needs.
    pub fn indexed_bytes(&self) -> u64 {
        self.lengths.range(self.first_indexed().unwrap_or(u64::MAX)..).map(|(_, len)| len).sum()
    }

    fn first_indexed(&self) -> Option<u64> {
        self.index.after(0).next().map(|(_, slot)| slot.place.segment)
    }

    fn first_archived(&self) -> Option<u64> {
        self.reindex.iter().map(|reindex| reindex.first_segment).chain(self.archive.first_segment()).min()
    }

    /// Whether a new checkpoint would let a segment go, given the first that the last one `needs`.
    pub(super) fn is_untidy(&self, needs: u64, active: u64) -> bool {
        needs < self.first_indexed().unwrap_or(active).min(self.first_archived().unwrap_or(active))
    }

    /// The number below which batches must go for the log to fit in `bound` bytes.
    pub fn floor_within(&mut self, bound: u64) -> Seq {
        let (mut held, mut floor) = (self.lengths.values().sum::<u64>(), self.archive.overflow());
        let indexed = self.first_indexed().unwrap_or(u64::MAX);
        for (&segment, &len) in &self.lengths {
            if held <= bound {
                break;
            } else if segment >= indexed {
                return Seq::MAX;
            }
            (held, floor) = (held - len, floor.max(self.archive.end_of(segment)));
            // What has yet to be found again is the oldest, and cannot wait for that.
            self.reindex.iter_mut().for_each(|it| it.first_segment = it.first_segment.max(segment + 1));
        }
        floor
    }

    /// Does a beat's share of removing, and looks at the disk if the stream `keeps` an archive.
    pub fn reclaim(&mut self, keeps: bool, out: &mut Outbox) {
        self.remove_unneeded(FREED_A_BEAT, out);
        if !keeps {
            self.reindex = None;
        } else if self.beats == 0
            && let Some(reindex) = &self.reindex
        {
            out.disk(token::REINDEX, reindex.read(self.label));
        }
        if keeps && self.beats.is_multiple_of(ROOM_BEATS.into()) {
            out.disk(token::ROOM, Op::Room);
        }
        self.beats += 1;
    }

    /// Removes segments that nothing needs, as far as its credit allows with `more` bytes.
    pub(super) fn remove_unneeded(&mut self, more: i64, out: &mut Outbox) {
        let needed = self.needs.min(self.first_archived().unwrap_or(u64::MAX));
        self.credit = (self.credit + more).min(MOST_CREDIT);
        while (self.credit > 0 || self.is_failing())
            && let Some(&segment) = self.segments.keys().next().filter(|&&segment| segment < needed)
        {
            self.credit = (self.credit - self.remove(segment, out).max(LEAST_COST) as i64).max(-MOST_CREDIT);
        }
    }

    /// Returns the bytes that it held.
    fn remove(&mut self, segment: u64, out: &mut Outbox) -> u64 {
        self.segments.remove(&segment);
        out.disk(token::REMOVE, Op::Remove { file: self.label.file(segment) });
        self.lengths.remove(&segment).unwrap_or(0)
    }

    /// Frees what failed writes have left, and what has expired below segment `needs`.
    pub(super) fn make_room(&mut self, needs: u64, out: &mut Outbox) {
        self.forget_archive();
        self.remove_unneeded(0, out);
        for segment in Vec::from_iter(self.segments.range(self.synced_end.0 + 1..).map(|(&it, _)| it)) {
            self.remove(segment, out);
        }
        // A full disk has no room for the checkpoint that lets expired segments go. Until that is synced,
        // a start needs their checkpoints, so only their entries make way.
        let expired = self.segments.range(..needs.min(self.synced_end.0).min(self.expired_in));
        let expired = Vec::from_iter(expired.map(|(&segment, &len)| (segment, len)));
        if !expired.is_empty() {
            self.tally.free_below(self.index.base().next, out);
        }
        for (segment, len) in expired.into_iter().chain([self.synced_end]).filter(|&(_, len)| len > 0) {
            out.disk(token::REMOVE, Op::Truncate { file: self.label.file(segment), len });
            self.lengths.entry(segment).and_modify(|held| *held = len.min(*held));
        }
    }

    /// Takes the result of an operation that is the store's own business. Batches below `oldest` have expired.
    pub fn finish(&mut self, done: Done, oldest: Seq, out: &mut Outbox) {
        match (done.token, done.result) {
            (token::ROOM, Ok(Outcome::Room(free))) => {
                self.room = Some(free.saturating_add(self.lengths.values().sum()));
            }
            (token::TALLY, Err(_)) => self.tally.fail(),
            (token::REINDEX, result) => {
                let next = match (result, &mut self.reindex) {
                    (Ok(Outcome::Read(bytes)), Some(reindex)) => {
                        reindex.advance(bytes, (self.label, &self.lengths), oldest, &mut self.archive)
                    }
                    _ => None,
                };
                match next {
                    Some(op) => out.disk(token::REINDEX, op),
                    None => self.reindex = None,
                }
            }
            _ => {}
        }
    }
}
