//! A keeper's log on disk. Records gather while one group is being synced, and go out as the next.

mod archive;
mod charters;
mod endorsements;
mod first_format;
mod index;
mod kept;
mod load;
mod patches;
mod rebuild;
mod reclaim;
mod reindex;
mod salvage;
mod scan;
mod seal;
mod segment;
mod tally;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use archive::Archive;
pub use archive::Span;
use bytes::Bytes;
use charters::Charters;
use endorsements::Endorsements;
pub use first_format::FirstState;
use index::Slot;
pub use index::{Index, Place};
use kept::Faults;
pub use kept::Reading;
pub use load::{Harm, Loaded, Loader, MAX_READ, Progress};
use patches::Patches;
use rankcast_wire::{
    Epoch, Outbox, Seq, Time,
    charter::Charter,
    disk::{BLOCK_BYTES, Op, Outcome, is_full},
    encode,
};
use reindex::Reindex;
use salvage::Salvage;
use seal::{Addendum, MAX_EARLIER_ENDS, Seal, Sealer};
use segment::Checkpoint;
pub use segment::Label;
pub use tally::Tally;

use crate::{
    entry::{Entry, Record, frame, frame_start},
    epoch::Position,
    ledger::{Ledger, Step},
    message::{Bequest, MAX_STAMPS, State},
};

/// What a disk operation's token stands for. Higher tokens are reads.
pub mod token {
    pub const LOAD: u64 = 0;
    pub const APPEND: u64 = 1;
    pub const SYNC: u64 = 2;
    pub const REMOVE: u64 = 3;
    pub const SWEEP: u64 = 4;
    pub const PROBE: u64 = 5;
    pub const TALLY: u64 = 6;
    pub const ROOM: u64 = 7;
    pub const REINDEX: u64 = 8;
    pub const MOVED: u64 = 9;
    pub const COPY: u64 = 10;
    pub const STRANDED: u64 = 11;
    pub const FIRST_READ: u64 = 12;
}

/// The most that may wait for the disk.
const MAX_BACKLOG: u64 = 64 << 20;
/// A segment ends half full, or after this long, if that lets expired ones be removed.
const TIDY_GAP: Duration = Duration::from_secs(5);
/// How long to wait after a failed write.
const RETRY_GAP: Duration = Duration::from_secs(1);
/// The same, if the archive has made way, as it must where the disk has a quota that its free room does not show.
const QUICK_RETRY_GAP: Duration = Duration::from_millis(50);

/// A group that takes longer counts as this slow. Four such make publishers give up, so no wider window would help.
const SLOWEST_SYNC: Duration = Duration::from_millis(400);

/// About 5 s: longer than a busy disk's stalls, and publishers would long have been turned away if commits needed it.
pub const HUNG_BEATS: u32 = 50;

/// A bequest is stored again in a new epoch, once this many bytes have followed it, or once it is this old.
/// So it takes little room, and whatever fills the disk is matched by time on the stored clock.
const BEQUEST_BYTES: u64 = 16 << 10;
const BEQUEST_GAP: Duration = Duration::from_secs(1);

static PADDING: [u8; BLOCK_BYTES] = [0; _];

/// What suits a segment that begins now.
pub struct Sizing {
    pub bytes: u64,
    /// Whether each group's last frame is padded to the end of a block, so that it can pass the cache by.
    pub whole_blocks: bool,
}

/// Whether a segment says which file it was written to. See [`Addendum::birth`].
#[derive(Clone, Copy, PartialEq)]
enum Birth {
    /// Its first sync will tell.
    Unknown,
    /// The next group says so, and goes out even if nothing else is new.
    Due(u64),
    /// A group has said so, or the file system keeps no births.
    Settled,
}

/// The segment that records are added to.
struct Active {
    number: u64,
    len: u64,
    /// The length at which the next one starts. At 0 it takes no more entries.
    limit: u64,
    whole_blocks: bool,
    sealer: Sealer,
    /// Where the last group that held a bequest ended, and that bequest's rank.
    bequeathed: Option<(u64, (Epoch, Time))>,
    began: Time,
    birth: Birth,
    /// The segment before it.
    previous: u64,
    /// Once its checkpoint is synced, segments below this one are not needed.
    needs: u64,
}

/// A group on its way to the disk.
struct Writing {
    state: State,
    /// Its segment, and the offset at which it ends.
    end: (u64, u64),
    /// Where its last frame begins.
    sealed_at: u64,
    /// How many entries it leaves both synced and in the log.
    entries: u64,
    needs: u64,
    /// The rank of the last bequest in its segment.
    bequeathed: Option<(Epoch, Time)>,
    error: Option<String>,
    began: Time,
    /// How many of the keeper's beats it has taken. A pause of the whole process adds none.
    beats: u32,
}

/// The index, and the files that back it.
pub struct Store {
    pub label: Label,
    index: Index,
    /// Each segment, and the length of its checkpoint, or 0 if a start does not read that.
    segments: BTreeMap<u64, u64>,
    /// Each segment's length.
    lengths: BTreeMap<u64, u64>,
    /// A start needs no segment below this one.
    needs: u64,
    archive: Archive,
    patches: Patches,
    salvage: Option<Salvage>,
    pub endorsements: Endorsements,
    faults: Faults,
    /// A full disk has made it let go of all below this number, since the keeper last looked.
    pub shed: Option<Seq>,
    /// All below this number is due, as the keeper last saw.
    pub due: Seq,
    /// Damage has sent the batches below this number to the archive, whether or not they were due.
    archived_early: Seq,
    /// The last write failed for lack of room.
    lacks_room: bool,
    /// Present until all that the archive held before the start has been found.
    reindex: Option<Reindex>,
    /// See [`Store::room`].
    room: Option<u64>,
    /// The bytes of segments that may be removed now.
    credit: i64,
    beats: u64,
    /// The segment of the last entry that this run has expired.
    expired_in: u64,
    /// None at the start, and after a failed write.
    active: Option<Active>,
    waiting: Vec<Bytes>,
    waiting_bytes: u64,
    writing: Option<Writing>,
    /// The last state that this run has synced.
    synced: Option<State>,
    /// The last that an earlier run did.
    loaded: State,
    /// See [`Loaded::is_unsynced`].
    is_load_unsynced: bool,
    /// The last segment that was synced, and its file's birth.
    synced_birth: (u64, u64),
    /// The segment and offset up to which everything is synced.
    synced_end: (u64, u64),
    /// Where the last frame that this run has synced begins.
    synced_seal: Option<u64>,
    synced_entries: u64,
    /// The smoothed time that a group takes.
    pub sync_time: Duration,
    /// The beats that the last took.
    synced_beats: u32,
    /// Checkpoints so far list the entries up to here as they now are.
    listed: u64,
    /// What `listed` falls back to, if checkpoints that are not yet synced fail.
    synced_listed: u64,
    bequest: Option<Bequest>,
    /// The clock in the first bequest that this run was left.
    first_clock: Option<Time>,
    tally: Tally,
    /// When to write again, if the last write failed.
    retry: Option<Time>,
}

impl Store {
    pub fn new(label: Label, loaded: Loaded) -> Self {
        let mut store = Self {
            tally: loaded.tally,
            label,
            synced_entries: loaded.index.tip().index,
            index: loaded.index,
            segments: loaded.segments,
            lengths: loaded.lengths,
            needs: loaded.needs,
            archive: loaded.archive,
            patches: loaded.patches,
            salvage: loaded.salvage,
            endorsements: loaded.endorsements,
            faults: Faults::default(),
            shed: None,
            due: 0,
            archived_early: 0,
            lacks_room: false,
            reindex: loaded.reindex,
            room: None,
            credit: 0,
            beats: 0,
            expired_in: loaded.expired_in,
            active: None,
            waiting: Vec::new(),
            waiting_bytes: 0,
            writing: None,
            synced: None,
            loaded: loaded.state,
            is_load_unsynced: loaded.is_unsynced,
            synced_birth: (loaded.last, loaded.birth),
            synced_end: (loaded.last, loaded.sound_len.unwrap_or(u64::MAX)),
            synced_seal: None,
            sync_time: Duration::ZERO,
            synced_beats: 0,
            listed: loaded.listed,
            synced_listed: u64::MAX,
            bequest: loaded.bequest,
            first_clock: None,
            retry: None,
        };
        store.hide_voids();
        store
    }

    pub fn index(&self) -> &Index {
        &self.index
    }

    /// The last state that the disk is known to hold. While no other can be stored, it ends where the log now does.
    pub fn durable(&self) -> State {
        let (state, index) = (self.synced.unwrap_or(self.loaded), &self.index);
        if self.synced.is_some() && !self.is_failing() {
            return state;
        }
        let tip = index.at(state.tip.index).0;
        let commit = index.at(state.commit.index.min(self.synced_entries)).0;
        State {
            tip,
            commit,
            tip_history: index.history(tip.index),
            commit_history: index.history(commit.index),
            ..state
        }
    }

    /// The last state that this run has synced.
    pub fn synced(&self) -> Option<&State> {
        self.synced.as_ref()
    }

    /// The latest that a writer has left, synced or not.
    pub fn bequest(&self) -> Option<&Bequest> {
        self.bequest.as_ref()
    }

    pub fn bequeath(&mut self, bequest: Bequest) {
        if bequest.ages.stamps.len() <= MAX_STAMPS {
            self.first_clock.get_or_insert(bequest.ages.clock);
            self.bequest = self.bequest.take().into_iter().chain([bequest]).max_by_key(Bequest::rank);
        }
    }

    /// Runs the log's clock on, in place of a writer. Returns the number below which all has then expired.
    pub fn age(&mut self, by: Duration, retention: Duration) -> Option<Seq> {
        let ages = &mut self.bequest.as_mut()?.ages;
        ages.clock = ages.clock + by;
        ages.stamps.iter().filter(|&&(at, _)| ages.clock.since(at) >= retention).map(|&(_, next)| next).max()
    }

    /// Notes that the log's clock has run on while nothing could be stored.
    pub fn tally(&mut self, by: Duration, out: &mut Outbox) {
        self.tally.add(by, out);
    }

    /// Whether batches have aged much since the disk last heard of it.
    fn has_aged(&self) -> bool {
        let stored = self.active.as_ref().and_then(|active| active.bequeathed);
        let (epoch, clock) = stored.map(|(_, rank)| rank).unwrap_or_default();
        let ageing = self.bequest().filter(|left| !left.ages.stamps.is_empty());
        // The gap grows with the run, so that even a short one has most of its time stored.
        let gap = self.first_clock.map_or(BEQUEST_GAP, |first| (clock.since(first) / 8).min(BEQUEST_GAP));
        ageing.is_some_and(|left| left.rank() > (epoch, clock + gap))
    }

    pub fn is_writing(&self) -> bool {
        self.writing.is_some()
    }

    pub fn beat(&mut self) {
        self.writing.iter_mut().for_each(|writing| writing.beats = writing.beats.saturating_add(1));
    }

    /// Whether a write has taken far too long. It may still land.
    pub fn is_hung(&self) -> bool {
        self.writing.as_ref().is_some_and(|writing| writing.beats >= HUNG_BEATS)
    }

    /// The beats that the last group took, or that the one under way has, if those are more.
    pub fn sync_beats(&self) -> u32 {
        self.writing.iter().fold(self.synced_beats, |beats, writing| beats.max(writing.beats)).min(HUNG_BEATS)
    }

    /// Has it try again to sync what it loaded.
    pub fn retry_later(&mut self, now: Time) {
        self.retry = Some(now + RETRY_GAP);
    }

    pub fn is_failing(&self) -> bool {
        self.retry.is_some()
    }

    /// Whether it takes records now.
    pub fn has_room(&self) -> bool {
        self.active.as_ref().is_some_and(|active| active.limit > 0) && self.waiting_bytes < MAX_BACKLOG
    }

    /// The bytes that wait for the group being written.
    pub fn backlog(&self) -> u64 {
        self.waiting_bytes
    }

    /// Adds a frame to the next group, if there is room.
    fn push(&mut self, frame: Bytes) -> Option<Place> {
        let active = self.active.as_mut()?;
        let place = Place { segment: active.number, offset: active.len, len: frame.len() as u32 };
        active.sealer.add(&frame);
        self.push_bytes(frame);
        Some(place)
    }

    fn push_bytes(&mut self, bytes: Bytes) {
        if let Some(active) = &mut self.active {
            active.len += bytes.len() as u64;
            self.waiting_bytes += bytes.len() as u64;
            self.waiting.push(bytes);
        }
    }

    /// Stores an entry that follows one in the log. See [`Index::put`].
    pub fn put(&mut self, entry: &Entry, step: Step, frame: Bytes) {
        let at = entry.at;
        let Some(place) = self.push(frame) else { return };
        if !self.index.holds(at) {
            self.cut(at.index - 1);
        }
        self.listed = self.listed.min(at.index - 1);
        self.index.put(at.index, Slot { step, place }, entry.charter());
    }

    /// Drops the entries after `index`.
    pub fn cut(&mut self, index: u64) {
        self.index.cut(index);
        self.listed = self.listed.min(index);
        self.synced_entries = self.synced_entries.min(index);
        if let Some(writing) = &mut self.writing {
            writing.entries = writing.entries.min(index);
        }
    }

    /// The same, where others of their epoch may replace them. Those go to a new segment, or else damage to one could
    /// make the entry that it replaced pass for it in the archive.
    pub fn cut_fork(&mut self, index: u64) {
        self.cut(index);
        self.active.iter_mut().for_each(|active| active.limit = 0);
    }

    /// Goes on from `base`. Of its own entries, only the batches from `floor` up to the entry `commit` stay.
    pub fn reset(
        &mut self,
        base: Ledger,
        charter: Option<Arc<Charter>>,
        floor: Seq,
        commit: u64,
        out: &mut Outbox,
    ) {
        self.push(frame(&Record::Reset(
            charter.clone(),
            base.clone(),
            base.annex(),
            base.addresses.clone().into(),
        )));
        self.strand(commit);
        self.cut(0);
        self.index = Index::new(base);
        self.index.charters = Charters::starting(charter);
        self.hide_voids();
        self.patches.drop_below(floor, self.label, out);
        self.patches.save_list(self.label, out);
    }

    /// See [`Index::list_recent`].
    pub fn list_recent(&mut self, index: Option<u64>) {
        self.index.list_recent(index);
    }

    /// See [`Index::sum_towards`].
    pub fn sum_towards(&mut self, index: u64, oldest: Seq) {
        self.index.sum_towards(index, oldest);
    }

    /// One read that covers entries from after `index` up to `last`: as many as lie in order in one
    /// segment and fit in `limit` bytes, and at least one.
    pub fn span(&self, index: u64, last: u64, limit: u64) -> Option<(Op, Vec<(Position, Place)>)> {
        let mut places = self.index.after(index).map(|(at, slot)| (at, slot.place));
        let readable = |&(at, place): &(Position, Place)| {
            at.index <= last && (place.segment, place.end()) <= self.synced_end
        };
        let (at, first) = places.next().filter(readable)?;
        let near = |(_, place): &(Position, Place)| {
            place.segment == first.segment
                && place.offset > first.offset
                && place.end() - first.offset <= limit
        };
        let span: Vec<_> =
            [(at, first)].into_iter().chain(places.take_while(readable).take_while(near)).collect();
        let len = span.iter().map(|(_, place)| place.end() - first.offset).max()? as usize;
        Some((Op::Read { file: self.label.file(first.segment), offset: first.offset, len }, span))
    }

    /// A read of the last frame that this run has synced.
    pub fn last_frame(&self) -> Option<Op> {
        let (offset, (segment, end)) = (self.synced_seal?, self.synced_end);
        Some(Op::Read { file: self.label.file(segment), offset, len: (end - offset) as usize })
    }

    /// Starts writing the next group, if the disk is free and anything is new. `sizing` is given the bytes in the log.
    pub fn flush(&mut self, state: State, sizing: impl FnOnce(u64) -> Sizing, out: &mut Outbox) {
        if self.is_writing() || self.retry.is_some_and(|retry| out.now < retry) {
            return;
        }
        if self.is_load_unsynced {
            self.retry = Some(Time::NEVER);
            return out.disk(token::LOAD, Op::Sync { file: self.label.file(self.synced_end.0) });
        }
        self.review_salvage(self.synced.unwrap_or(self.loaded).commit, state.oldest, out);
        let begin = self.active.as_ref().is_none_or(|active| self.is_spent(active, out.now));
        let owes_birth = self.active.as_ref().is_some_and(|active| matches!(active.birth, Birth::Due(_)));
        if !self.waiting.is_empty()
            || owes_birth
            || (!begin && (self.synced.as_ref() != Some(&state) || self.has_aged()))
        {
            self.write(state, out);
            if begin {
                self.begin_segment(sizing, out);
            }
        } else if begin {
            self.begin_segment(sizing, out);
            self.write(state, out);
        }
    }

    fn is_spent(&self, active: &Active, now: Time) -> bool {
        let untidy = self.is_untidy(active.needs, active.number);
        let tidies = untidy && (active.len >= active.limit / 2 || now.since(active.began) >= TIDY_GAP);
        active.len >= active.limit || tidies
    }

    fn begin_segment(&mut self, sizing: impl FnOnce(u64) -> Sizing, out: &mut Outbox) {
        let Sizing { bytes, whole_blocks } =
            sizing(self.index.after(0).map(|(_, slot)| u64::from(slot.place.len)).sum());
        let number = self.segments.last_key_value().map_or(1, |(last, _)| last + 1);
        let needs = self.index.after(0).map(|(_, slot)| slot.place.segment).min().unwrap_or(number);
        if self.is_failing() {
            self.make_room(needs, out);
        }
        let listed = self.listed.max(self.index.base().at.index);
        let previous = self.active.as_ref().map_or(self.synced_end.0, |active| active.number);
        let frame = self.label.write(&Checkpoint {
            base: self.index.base().clone(),
            previous,
            listed,
            slots: self.index.after(listed).map(|(_, slot)| slot.clone()).collect(),
            charters: self.index.charters.clone(),
        });
        (self.listed, self.synced_listed) = (self.index.tip().index, self.synced_listed.min(self.listed));
        self.segments.insert(number, frame.len() as u64);
        // Each checkpoint repeats the base, which must stay a small part of the log. Its slots are as many as the last
        // segment had, and allowing for them could make each segment longer than that.
        let limit = bytes
            + frame.len() as u64
            + 3 * encode(&(self.index.base(), self.index.base().annex(), &self.index.base().addresses)).len()
                as u64;
        self.active = Some(Active {
            number,
            len: 0,
            limit,
            whole_blocks,
            sealer: Sealer::new(number),
            bequeathed: None,
            began: out.now,
            birth: Birth::Unknown,
            previous,
            needs,
        });
        self.push(frame);
    }

    fn write(&mut self, state: State, out: &mut Outbox) {
        let sealed_at = self.active.as_ref().map_or(0, |active| active.len);
        self.end_group(state);
        let Some(&Active { number, len, needs, bequeathed, .. }) = self.active.as_ref() else { return };
        let file = self.label.file(number);
        out.disk(token::APPEND, Op::Append { file: file.clone(), parts: std::mem::take(&mut self.waiting) });
        out.disk(token::SYNC, Op::Sync { file });
        self.lengths.insert(number, len);
        self.credit += 2 * std::mem::take(&mut self.waiting_bytes) as i64;
        self.writing = Some(Writing {
            entries: state.tip.index,
            state,
            end: (number, len),
            sealed_at,
            needs,
            bequeathed: bequeathed.map(|(_, rank)| rank),
            error: None,
            began: out.now,
            beats: 0,
        });
    }

    fn end_group(&mut self, state: State) {
        let aged = self.has_aged();
        let Some(active) = &mut self.active else { return };
        let due = aged || active.bequeathed.is_none_or(|(at, _)| active.len - at >= BEQUEST_BYTES);
        let bequest = self.bequest.clone().filter(|_| due);
        active.bequeathed = bequest.as_ref().map(|left| (active.len, left.rank())).or(active.bequeathed);
        let start = active.len - self.waiting_bytes;
        let earlier_ends = self.index.ends(state.commit.index).skip(1).filter(|end| end.index > 0);
        let earlier_ends = earlier_ends.take(MAX_EARLIER_ENDS).collect();
        let mut birth = 0;
        if let Birth::Due(due) = active.birth {
            (birth, active.birth) = (due, Birth::Settled);
        } else if start == 0 && self.synced_birth.0 == active.previous {
            birth = self.synced_birth.1;
        }
        let seal = Seal { bequest, start, ..active.sealer.seal(active.len) };
        let record = (Record::State(state), Some(seal), Addendum { earlier_ends, birth });
        let end = active.len as usize + frame(&record).len();
        let padding = if active.whole_blocks { end.next_multiple_of(BLOCK_BYTES) - end } else { 0 };
        let padding = Bytes::from_static(&PADDING[..padding]);
        self.push(frame_start(&record, std::slice::from_ref(&padding)));
        self.push_bytes(padding);
    }

    /// Takes the result of an append or a sync. Returns how the group ended, once it has.
    pub fn written(
        &mut self,
        token: u64,
        result: Result<Outcome, String>,
        out: &mut Outbox,
    ) -> Option<Result<(), String>> {
        let writing = self.writing.as_mut()?;
        let birth = if let Ok(Outcome::Synced(birth)) = result { birth } else { 0 };
        writing.error = writing.error.take().or(result.err());
        let Writing { state, end, sealed_at, entries, needs, bequeathed, error, began, beats } =
            self.writing.take_if(|_| token == token::SYNC)?;
        if let Some(error) = error {
            // Nothing since the last sync can be trusted, or was told to anyone.
            self.cut(self.synced_entries);
            self.waiting.clear();
            self.salvage.iter_mut().for_each(|salvage| salvage.is_unsaved = true);
            (self.active, self.waiting_bytes, self.listed) = (None, 0, self.listed.min(self.synced_listed));
            let before = self.bytes();
            (self.retry, self.lacks_room) = (Some(out.now + RETRY_GAP), is_full(&error));
            if self.lacks_room {
                self.make_way(out);
            }
            self.remove_unneeded(0, out);
            if self.bytes() < before {
                self.retry = Some(out.now + QUICK_RETRY_GAP);
            }
            return Some(Err(error));
        }
        if self.is_failing() {
            self.patches.save_list(self.label, out);
        }
        (self.synced, self.synced_end, self.synced_entries, self.retry) = (Some(state), end, entries, None);
        (self.synced_seal, self.lacks_room) = (Some(sealed_at), false);
        self.sync_time = (3 * self.sync_time + out.now.since(began).min(SLOWEST_SYNC)) / 4;
        (self.synced_beats, self.synced_birth) = (beats, (end.0, birth));
        self.tally.restart(bequeathed, out);
        if let Some(active) = self.active.as_mut().filter(|active| active.number == end.0) {
            self.synced_listed = u64::MAX;
            if active.birth == Birth::Unknown {
                active.birth = if birth == 0 { Birth::Settled } else { Birth::Due(birth) };
            }
        }
        self.needs = needs;
        self.remove_unneeded(0, out);
        Some(Ok(()))
    }
}
