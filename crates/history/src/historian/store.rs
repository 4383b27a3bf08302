//! Writing the history: segments within a size, and a bookmark that is never ahead of them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use rankcast_topology::{Mesh, NodeId, Role, StreamId};
use rankcast_wire::{Identity, Outbox, Seq, Time, decode, disk::Op, earliest, encode};
use serde::{Deserialize, Serialize};

use crate::{
    message::{Commit, Cursor, Mark, doubtful},
    segment::{self, Block, Label, Opening, PREFIX, Steps},
};

pub(super) const BOOKMARK: &str = "history.bookmark";
/// The oldest segment goes when room is needed, so the history is always at least 15/16 of its size.
const SEGMENTS: u64 = 16;
/// How long marks wait for others to share a block with.
const GATHER: Duration = Duration::from_millis(100);
/// What a crash has not synced is asked for again, if its node still runs.
const SYNC: Duration = Duration::from_secs(2);
/// No more is asked for while so many operations wait for the disk.
const MOST_PENDING: usize = 64;

/// The tokens of the history's disk operations, which lie above those of the rest of its lane.
pub(super) mod token {
    pub const FIRST: u64 = 0x4849_5354 << 32;
    pub const LIST: u64 = FIRST;
    pub const BOOKMARK: u64 = FIRST + 1;
    pub const SYNC: u64 = FIRST + 2;
    pub const WRITE: u64 = FIRST + 3;
}

/// How far the history has got in one stream.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Bookmark {
    /// The number after the newest batch that is known of.
    pub head: Seq,
    /// The numbers below it that have no record yet.
    pub holes: Vec<Range<Seq>>,
    /// No mark goes beyond this number.
    pub marked: Seq,
    pub cursors: BTreeMap<NodeId, Cursor>,
}

pub(super) type Bookmarks = BTreeMap<StreamId, Bookmark>;

#[derive(Default)]
pub(super) struct Store {
    /// Their names and lengths, oldest first.
    segments: VecDeque<(String, u64)>,
    /// The topology version that the last segment has an opening for, if this run began it.
    opened: Option<u64>,
    /// The restarts of logs that the last segment records.
    restarts: BTreeSet<(StreamId, Seq)>,
    marked: BTreeMap<StreamId, Seq>,
    marks: BTreeMap<StreamId, Vec<(NodeId, Vec<Mark>)>>,
    marks_due: Option<Time>,
    sync_due: Option<Time>,
    /// What to save once the sync that is under way is done.
    syncing: Option<Bytes>,
    /// The room that the bookmark takes while it is replaced.
    reserved: u64,
    pending: usize,
}

impl Store {
    pub fn new(segments: Vec<(String, u64)>, bookmarks: &Bookmarks) -> Self {
        let marked = bookmarks.iter().map(|(&stream, bookmark)| (stream, bookmark.marked)).collect();
        let mut segments =
            VecDeque::from_iter(segments.into_iter().filter(|(name, _)| number(name).is_some()));
        // A full disk makes a file and takes none of its bytes. The next try uses the same one.
        segments.pop_back_if(|(_, len)| *len == 0);
        Self { segments, marked, ..Self::default() }
    }

    pub fn has_room(&self) -> bool {
        self.pending < MOST_PENDING
    }

    pub fn commits(&mut self, me: &Identity, stream: StreamId, commits: Vec<Bytes>, out: &mut Outbox) {
        let read = Vec::from_iter(commits.iter().filter_map(|commit| decode::<Commit>(commit)));
        let seqs = span(read.iter().map(|it| it.first..it.first.saturating_add(it.batches.len() as u64)));
        if let Some((seqs, walls)) = seqs.zip(span(read.iter().map(|it| it.wall..it.wall.saturating_add(1))))
        {
            self.append(
                me,
                segment::write(&Label::Commits(stream, seqs, walls), &Block::Commits(commits)),
                out,
            );
        }
    }

    /// Records that a log was restarted at these numbers, and so had used all of their eras' earlier ones.
    pub fn restarts(&mut self, me: &Identity, stream: StreamId, restarts: &[Seq], out: &mut Outbox) {
        for &seq in restarts {
            if self.restarts.insert((stream, seq)) {
                self.append(
                    me,
                    segment::write(&Label::Commits(stream, seq..seq, 0..0), &Block::Commits(Vec::new())),
                    out,
                );
            }
        }
    }

    pub fn marks(&mut self, stream: StreamId, receiver: NodeId, marks: Vec<Mark>, now: Time) {
        if !marks.is_empty() {
            self.marks.entry(stream).or_default().push((receiver, marks));
            self.marks_due.get_or_insert(now + GATHER);
        }
    }

    /// Does what is due.
    pub fn pump(&mut self, me: &Identity, bookmarks: impl FnOnce() -> Bookmarks, out: &mut Outbox) {
        // A version's receivers are recorded at once, as its batches may only be once another has replaced it.
        if self.opened != Some(me.mesh.version) {
            self.append(me, Bytes::new(), out);
        }
        let syncs = self.syncing.is_none() && self.sync_due.is_some_and(|due| due <= out.now);
        if self.marks_due.take_if(|due| syncs || *due <= out.now).is_some() {
            std::mem::take(&mut self.marks)
                .into_iter()
                .for_each(|(stream, marks)| self.write_marks(me, stream, &marks, out));
        }
        if let Some((file, _)) = self.segments.back().filter(|_| syncs).cloned() {
            let mut bookmarks = bookmarks();
            bookmarks
                .iter_mut()
                .for_each(|(stream, it)| it.marked = self.marked.get(stream).copied().unwrap_or(0));
            let bytes = encode(&bookmarks);
            self.reserved = 4 * bytes.len() as u64;
            (self.sync_due, self.syncing) =
                (None, Some([&bytes[..], &segment::checksum(&bytes)].concat().into()));
            self.start(token::SYNC, Op::Sync { file }, out);
        }
    }

    fn write_marks(
        &mut self,
        me: &Identity,
        stream: StreamId,
        marks: &[(NodeId, Vec<Mark>)],
        out: &mut Outbox,
    ) {
        let Some(seqs) = span(marks.iter().flat_map(|(_, marks)| marks).map(|mark| mark.seqs.clone())) else {
            return;
        };
        let doubtful = doubtful(marks.iter().flat_map(|(_, marks)| marks));
        let (mut steps, end) = (Steps::default(), seqs.end);
        let block = marks
            .iter()
            .map(|(node, marks)| (*node, marks.iter().map(|mark| steps.step_to(mark)).collect()))
            .collect();
        self.append(me, segment::write(&Label::Marks(stream, seqs), &Block::Marks(block, doubtful)), out);
        self.marked.entry(stream).and_modify(|marked| *marked = end.max(*marked)).or_insert(end);
    }

    fn append(&mut self, me: &Identity, block: Bytes, out: &mut Outbox) {
        let size = me.mesh.history_bytes(me.node);
        if let Some((file, _)) =
            self.segments.back().filter(|(_, len)| self.opened.is_some() && *len >= size / SEGMENTS)
        {
            self.opened = None;
            self.restarts.clear();
            self.start(token::WRITE, Op::Sync { file: file.clone() }, out);
        }
        if self.opened.is_none() {
            let last = self.segments.back().and_then(|(name, _)| number(name)).unwrap_or(0);
            self.segments.push_back((format!("{PREFIX}{:010}", u64::from(last) + 1), 0));
        }
        let is_new = self.opened.replace(me.mesh.version) != Some(me.mesh.version);
        let parts =
            Vec::from_iter(is_new.then(|| self.opening(&me.mesh, out.wall)).into_iter().chain([block]));
        let (file, len) = self.segments.back_mut().expect("one has been begun");
        *len += parts.iter().map(|part| part.len() as u64).sum::<u64>();
        let (file, mut total) =
            (file.clone(), self.reserved + self.segments.iter().map(|(_, len)| len).sum::<u64>());
        while let Some((oldest, len)) =
            self.segments.pop_front_if(|(oldest, _)| total > size && *oldest != file)
        {
            total -= len;
            self.start(token::WRITE, Op::Remove { file: oldest }, out);
        }
        self.start(token::WRITE, Op::Append { file, parts }, out);
        self.sync_due.get_or_insert(out.now + SYNC);
    }

    fn opening(&self, mesh: &Mesh, since: u64) -> Bytes {
        let nodes = mesh.nodes.iter().filter(|(_, node)| matches!(node.role, Role::Source | Role::Receiver));
        let receivers = nodes.clone().filter(|(_, node)| node.role == Role::Receiver);
        let opening = Opening {
            nodes: nodes.map(|(&id, node)| (id, node.name.clone())).collect(),
            streams: mesh.streams.iter().map(|(&id, stream)| (id, stream.name.clone())).collect(),
            marked: self.marked.clone(),
            takes: receivers.map(|(&id, node)| (id, node.takes.clone())).collect(),
            since,
            version: mesh.version,
        };
        segment::write(&Label::Opening, &Block::Opening(opening))
    }

    fn start(&mut self, token: u64, op: Op, out: &mut Outbox) {
        self.pending += 1;
        out.disk(token, op);
    }

    /// An operation has succeeded, as have all before it.
    pub fn done(&mut self, token: u64, out: &mut Outbox) {
        self.pending = self.pending.saturating_sub(1);
        if let Some(bytes) = self.syncing.take_if(|_| token == token::SYNC) {
            self.start(token::WRITE, Op::Replace { file: BOOKMARK.into(), bytes }, out);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.marks_due, self.sync_due.filter(|_| self.syncing.is_none())])
    }
}

fn number(name: &str) -> Option<u32> {
    name.strip_prefix(PREFIX)?.parse().ok()
}

/// The least range that holds all of these.
pub(crate) fn span(ranges: impl IntoIterator<Item = Range<u64>>) -> Option<Range<u64>> {
    ranges.into_iter().reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
}

#[cfg(test)]
mod tests {
    use std::io;

    use rankcast_topology::{Hash, Sample};
    use rankcast_wire::{Action, Lane};

    use super::*;
    use crate::{Wanted, message::Entry, search};

    #[test]
    fn a_full_history_drops_its_oldest_and_shows_no_batch_whose_marks_have_gone() {
        let mut sample =
            Sample::new().stream("s", &["r"]).receiver("x", &["r"]).attach("m", Role::Monitor, &["r"]);
        sample.draft.nodes.last_mut().unwrap().history_mb = Some(1);
        let (mesh, stream) = (sample.mesh(), StreamId(0));
        let [node, source, x] = ["m", "s", "x"].map(|name| mesh.node_named(name).unwrap());
        let me = Identity {
            node,
            key: Sample::key("m"),
            room: usize::MAX,
            held_keys: Vec::new(),
            mesh,
            entropy: [0; 32],
        };
        let (mut store, out, mut files) =
            (Store::default(), &mut Outbox::new(Lane::Mesh), BTreeMap::<_, Vec<u8>>::new());
        for seq in 1..=30_000_u64 {
            // Records lag marks, as they do when keepers supply them.
            store.write_marks(
                &me,
                stream,
                &[(x, vec![Mark { seqs: seq..seq + 1, wall_ms: seq, maybe_earlier: false }])],
                out,
            );
            let entry = Entry {
                publisher: Some("p".into()),
                request: 1,
                bytes: 1,
                hash: Hash::default(),
                to: Default::default(),
            };
            let commit =
                |first| encode(&Commit { first, source, wall: first, batches: vec![entry], version: None });
            store.commits(&me, stream, Vec::from_iter(seq.checked_sub(100).map(commit)), out);
            for action in out.actions.drain(..) {
                let Action::Disk(request) = action else { panic!("{action:?}") };
                match request.op {
                    Op::Append { file, parts } => files.entry(file).or_default().extend(parts.concat()),
                    Op::Remove { file } => drop(files.remove(&file)),
                    _ => {}
                }
                assert!(files.values().map(Vec::len).sum::<usize>() <= 1_000_000);
            }
        }
        let (files, mut seqs) = (Vec::from_iter(files.into_values()), Vec::new());
        let all = Wanted { stream: Some("S".into()), ..Wanted::ALL };
        let found =
            search((files.len(), |at: usize| Ok(io::Cursor::new(&files[at]))), &me.mesh, &all, |record| {
                assert_eq!(record.receivers[0].wall, Some(record.seq * 1000));
                seqs.push(record.seq);
                Ok(())
            });
        assert!((8000..20_000).contains(&seqs.len()), "{}", seqs.len());
        assert_eq!(seqs, Vec::from_iter(found.unwrap().oldest.unwrap()..=29_900));
    }
}
