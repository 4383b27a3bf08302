//! How entries leave a store: from the index to the archive, from there when their room is needed, and then a segment
//! at a time from the disk.

use bytes::Bytes;
use rankcast_wire::{
    Outbox, Seq,
    disk::{Done, Op, Outcome, is_missing},
};

use super::{Reading, Store, archive::Archive, token};

/// Removing much at once would hold up syncs. So each beat allows this many bytes, and each write twice its own.
const FREED_A_BEAT: i64 = 16 << 20;
const MOST_CREDIT: i64 = 128 << 20;
/// What removing a small file counts as.
const LEAST_COST: u64 = 1 << 20;
/// How many beats lie between looks at the disk's free room.
const ROOM_BEATS: u32 = 10;
/// A full disk frees one part in this many of the log at a time.
const SHED_SHARE: u64 = 8;
/// How often a start's walk repeats reads that are refused, a beat apart. From then on it leaves such segments for peers to supply.
const MOST_REFUSALS: u32 = 600;

impl Store {
    /// Moves the entries up to `index` to the archive, as far as a start could find them there.
    pub fn archive_up_to(&mut self, index: u64) {
        self.expire(index.min(self.listed).min(self.synced_listed));
    }

    /// The same for damaged entries, which cannot wait for a segment to fill. A later call finds them in a checkpoint.
    /// If none can be written, they are stranded instead.
    pub fn archive_damage(&mut self, index: u64) {
        self.archived_early = self.archived_early.max(self.index.at(index).1);
        if self.is_failing() {
            return self.strand(index);
        }
        match &mut self.active {
            Some(active) if self.listed < index => active.limit = active.limit.min(active.len),
            _ => self.archive_up_to(index),
        }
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
    pub fn forget_below(&mut self, floor: Seq, commit: u64, out: &mut Outbox) {
        self.expire(self.index.before(floor).min(commit));
        self.drop_below(floor, out);
    }

    fn drop_below(&mut self, floor: Seq, out: &mut Outbox) {
        self.archive.drop_below(floor);
        self.patches.drop_below(floor, self.label, out);
        self.endorsements.drop_below(floor, self.label, out);
        self.note_reading(0..floor, Reading::Sound);
    }

    /// The disk is full, so the oldest part of the archive makes way. If that is not enough, the next write fails too.
    pub fn make_way(&mut self, out: &mut Outbox) {
        // A start needs all that it found, until the disk has heard of the salvage.
        if self.is_salvage_unrecorded() {
            return;
        }
        let floor = self.floor_within(self.bytes() - self.bytes() / SHED_SHARE).min(self.droppable());
        self.reindex.take_if(|_| floor > 0);
        self.drop_below(floor, out);
        self.shed = self.shed.max(Some(floor));
    }

    /// The number below which all has left the index, and is due.
    fn droppable(&self) -> Seq {
        let archived = self.index.base().next;
        if self.due < self.archived_early { self.due.min(archived) } else { archived }
    }

    /// Whether the disk is full, though the whole archive has made way.
    pub fn is_full(&self) -> bool {
        self.lacks_room && self.first_archived().is_none() && self.patches.copied_bytes() == 0
    }

    /// The number below which it has freed entries while it could not record their expiry.
    pub fn freed(&self) -> Seq {
        self.tally.freed()
    }

    /// The bytes of all its files.
    pub fn bytes(&self) -> u64 {
        self.lengths.values().sum::<u64>() + self.patches.copied_bytes()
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
        self.reindex
            .iter()
            .map(|reindex| reindex.first_segment)
            .chain(self.archive.first_segment())
            .chain(self.patches.first_segment())
            .chain(self.salvage.iter().flat_map(|salvage| salvage.segments()))
            .min()
    }

    /// Whether a new checkpoint would let a segment go, given the first that the last one `needs`.
    pub(super) fn is_untidy(&self, needs: u64, active: u64) -> bool {
        needs < self.first_indexed().unwrap_or(active).min(self.first_archived().unwrap_or(active))
    }

    /// The number below which batches must go for the log to fit in `bound` bytes.
    pub fn floor_within(&mut self, bound: u64) -> Seq {
        let (mut held, mut floor) = (self.bytes(), self.archive.overflow());
        let (indexed, mut copies) =
            (self.first_indexed().unwrap_or(u64::MAX), self.patches.copies().peekable());
        let mut segments = self.lengths.range(..indexed).peekable();
        while held > bound {
            let end = segments.peek().map(|&(&it, _)| self.archive.end_of(it).max(self.patches.end_of(it)));
            let (end, len) = match copies.next_if(|&(copied, _)| end.is_none_or(|end| copied <= end)) {
                Some(copy) => copy,
                None => {
                    let Some((end, (&segment, &len))) = end.zip(segments.next()) else { return Seq::MAX };
                    // What has yet to be found again is the oldest, and cannot wait for that.
                    self.reindex
                        .iter_mut()
                        .for_each(|it| it.first_segment = it.first_segment.max(segment + 1));
                    (end, len)
                }
            };
            (held, floor) = (held - len, floor.max(end));
        }
        floor
    }

    /// Does a beat's share of removing, and looks at the disk if the stream `keeps` an archive.
    pub fn reclaim(&mut self, keeps: bool, out: &mut Outbox) {
        self.remove_unneeded(FREED_A_BEAT, out);
        if !keeps {
            self.reindex = None;
        } else if let Some(reindex) = self.reindex.as_mut().filter(|reindex| reindex.is_idle) {
            out.disk(token::REINDEX, reindex.read(self.label, &self.lengths));
        }
        if keeps && self.beats.is_multiple_of(ROOM_BEATS.into()) {
            out.disk(token::ROOM, Op::Room);
        }
        self.beats += 1;
    }

    /// Removes segments that nothing needs, as far as its credit allows with `more` bytes.
    pub(super) fn remove_unneeded(&mut self, more: i64, out: &mut Outbox) {
        if self.is_load_unsynced {
            return;
        }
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
        self.remove_unneeded(0, out);
        let last =
            self.salvage.iter().flat_map(|salvage| salvage.segments()).fold(self.synced_end.0, u64::max);
        for segment in Vec::from_iter(self.segments.range(last + 1..).map(|(&it, _)| it)) {
            self.remove(segment, out);
        }
        // A full disk has no room for the checkpoint that lets expired segments go. Until that is synced,
        // a start needs their checkpoints, so only their entries make way.
        let needs = needs.min(self.first_archived().unwrap_or(u64::MAX));
        let expired = self.segments.range(..needs.min(self.synced_end.0).min(self.expired_in));
        let expired = Vec::from_iter(expired.map(|(&segment, &len)| (segment, len)));
        if !expired.is_empty() {
            self.tally.free_below(self.droppable(), out);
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
                self.room = Some(free.saturating_add(self.bytes()));
            }
            (token::TALLY, Err(_)) => self.tally.fail(),
            (token::REINDEX, result) => self.go_on_reindexing(result, oldest, out),
            _ => {}
        }
    }

    fn go_on_reindexing(&mut self, result: Result<Outcome, String>, oldest: Seq, out: &mut Outbox) {
        let Some(mut reindex) = self.reindex.take() else { return };
        let mut stranded = Archive::default();
        let archive = if reindex.is_stranded { &mut stranded } else { &mut self.archive };
        let bytes = match result {
            Ok(Outcome::Read(bytes)) => bytes,
            Err(cause) if !is_missing(&cause) && reindex.refusals < MOST_REFUSALS => {
                (reindex.is_idle, reindex.refusals) = (true, reindex.refusals + 1);
                reindex.refused = Some(format!("data/{}: {cause}", self.label.file(reindex.reading())));
                self.reindex = Some(reindex);
                return;
            }
            _ => Bytes::new(),
        };
        reindex.refused = None;
        let next = reindex.advance(bytes, (self.label, (&self.lengths, &self.patches)), oldest, archive);
        let goes_on = next.map(|op| out.disk(token::REINDEX, op)).is_some();
        stranded.into_spans().for_each(|span| self.patches.add(span));
        self.hide_voids();
        if goes_on {
            self.reindex = Some(reindex);
        } else if reindex.is_stranded {
            self.patches.save_list(self.label, out);
        }
    }
}
