//! Reading entries back from the disk, for repairs and for peers.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use rankcast_topology::NodeId;
use rankcast_wire::{
    Outbox, Seq, Topic,
    disk::{Done, Op, Outcome, is_missing},
};

use super::{Served, endorsing::Endorsing, replica::Replica};
use crate::{
    entry::{Body, Entry},
    epoch::Position,
    group::Group,
    pieces,
    store::{Place, Span, token},
};

/// Reads are kept few and small, since each holds its bytes in memory.
const MAX_READS: usize = 64;
pub const REPAIR_BYTES: u64 = 1 << 20;
/// How many reads for peers are at the disk together. While a peer copies, commits need this keeper, and
/// would wait behind a whole answer.
const COPYING_READS: usize = 2;

/// Whom a read is for.
pub enum Reader {
    /// The caller of `Keeper::read`, by its ticket.
    Repair(u64),
    /// The same, for these numbers in a span of the archive.
    Archive(u64, Range<Seq>, Span),
    /// See [`Replica::read_again`].
    Retry,
    /// See [`Replica::give_up_damage`].
    Recheck(Position),
    /// A peer, with the message that the entries will follow, and its label if it goes in pieces.
    Peer { peer: NodeId, message: Bytes, label: Option<Position> },
}

/// The reads under way, by token.
#[derive(Default)]
pub struct Reads {
    started: u64,
    pending: BTreeMap<u64, (Reader, Vec<(Position, Place)>)>,
    /// How many are for peers, and those of them that wait for their turn.
    copying: usize,
    queued: VecDeque<(u64, Op)>,
    pub endorsing: Endorsing,
}

impl Reads {
    /// How many more may start.
    pub fn room(&self) -> usize {
        MAX_READS - self.pending.len()
    }

    pub fn is_waiting(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Starts reading a span. Returns whether there was room.
    pub fn start(
        &mut self,
        reader: Reader,
        (op, places): (Op, Vec<(Position, Place)>),
        out: &mut Outbox,
    ) -> bool {
        let room = self.room() > 0;
        if room {
            let token = token::FIRST_READ + self.started;
            self.started += 1;
            let copies = matches!(reader, Reader::Peer { .. });
            self.copying += usize::from(copies);
            self.pending.insert(token, (reader, places));
            if copies && self.copying > COPYING_READS {
                self.queued.push_back((token, op));
            } else {
                out.disk(token, op);
            }
        }
        room
    }

    fn finish(&mut self, token: u64, out: &mut Outbox) -> Option<(Reader, Vec<(Position, Place)>)> {
        let read = self.pending.remove(&token)?;
        if matches!(read.0, Reader::Peer { .. }) {
            self.copying -= 1;
            self.queued.pop_front().into_iter().for_each(|(token, op)| out.disk(token, op));
        }
        Some(read)
    }
}

/// An entry as it was read.
struct Stored {
    entry: Entry,
    frame: Bytes,
    payloads: Bytes,
}

impl Replica {
    /// Starts reading committed flights. Returns whether there are any.
    pub fn serve(&mut self, ticket: u64, seqs: Range<Seq>, out: &mut Outbox) -> bool {
        let index = self.store.index();
        if seqs.is_empty() {
            return false;
        } else if seqs.start < index.base().next {
            let Some((op, span)) = self.store.archived(seqs.start) else { return false };
            return self.reads.start(Reader::Archive(ticket, seqs, span), (op, Vec::new()), out);
        }
        let last = (index.before(seqs.end - 1) + 1).min(self.commit);
        let mut slots = index.after(index.before(seqs.start));
        let first = slots.find(|(_, slot)| !slot.step.receipts.is_empty());
        let span = first.and_then(|(at, _)| self.store.span(at.index - 1, last, REPAIR_BYTES));
        span.is_some_and(|span| self.reads.start(Reader::Repair(ticket), span, out))
    }

    /// Tries the first entry that the disk has refused to read once more. It is called at each beat.
    pub fn read_again(&mut self, group: &mut Group, out: &mut Outbox) {
        let index = self.store.index();
        let Some(first) =
            self.probe.review(|at| self.catch_up.is_damaged(at) && at.index > index.base().at.index)
        else {
            return;
        };
        let is_under_way = self.reads.pending.values().any(|(reader, _)| matches!(reader, Reader::Retry));
        if let Some(span) = self.store.span(first.index - 1, u64::MAX, REPAIR_BYTES).filter(|_| !is_under_way)
        {
            self.reads.start(Reader::Retry, span, out);
        }
        if self.probe.is_refusing() {
            let detail = format!(
                "the disk refuses to read the entry that ends before batch {next}, and no other keeper has supplied it. \
                 While that is so at most keepers, nothing expires and the log cannot be restarted. Check the disk, or \
                 give the batches up with `rankcast log expire --before {next}`",
                next = index.at(first.index).1
            );
            group.alarm("disk_failed", detail, out);
        }
    }

    pub fn finish_read(&mut self, done: Done, group: &mut Group, out: &mut Outbox) -> Option<Served> {
        let (reader, places) = self.reads.finish(done.token, out)?;
        let sound = match &reader {
            Reader::Archive(_, seqs, span) => self.check_archived(seqs, span, done.result, group, out),
            _ => self.check(&places, done.result, group, out),
        };
        match reader {
            Reader::Repair(ticket) | Reader::Archive(ticket, ..) => {
                let flights =
                    sound.into_iter().filter_map(|Stored { entry, payloads, .. }| match entry.body {
                        Body::Flight(header) => Some((header, payloads)),
                        Body::Open(_) | Body::Charter(..) => None,
                    });
                self.vouch(ticket, flights.collect(), group, out)
            }
            Reader::Retry => None,
            Reader::Recheck(at) => {
                self.catch_up.rechecked = Some(at);
                None
            }
            Reader::Peer { peer, message, label } => {
                let parts: Vec<_> =
                    [message].into_iter().chain(sound.into_iter().map(|stored| stored.frame)).collect();
                let link = group.link_to(peer)?;
                match label.zip(group.mesh.links.get(&link)) {
                    Some((at, terms)) => out.frames(link, pieces::cut(at, &parts, [terms])),
                    None => out.send_bytes(link, Topic::Log, parts.concat().into()),
                }
                None
            }
        }
    }

    /// The flights of an archived span that hold any of `seqs`, unless it is damaged. Nothing mends the archive.
    fn check_archived(
        &mut self,
        seqs: &Range<Seq>,
        span: &Span,
        result: Result<Outcome, String>,
        group: &mut Group,
        out: &mut Outbox,
    ) -> Vec<Stored> {
        let frames = match result {
            Ok(Outcome::Read(bytes)) => span.pick(bytes).ok_or("a checksum fails".into()),
            other => Err(other.err().unwrap_or_default()),
        };
        // Its segment may have gone while it was being read.
        let is_held = self.store.archived(seqs.start).is_some();
        self.probe.note(frames.is_ok() || !is_held);
        if let (Err(cause), true) = (&frames, is_held) {
            let Range { start, end } = span.seqs;
            let detail = format!(
                "batches {start} to {} are unreadable ({cause}), and will come from other keepers. Check the disk. If no \
                 keeper has them, subscribers wait there until they expire, or until `rankcast log expire --before {end}`",
                end - 1
            );
            group.alarm("disk_damaged", detail, out);
        }
        let asked = |frame: Bytes| {
            let (entry, payloads) = Entry::open(&frame)?;
            let Body::Flight(header) = &entry.body else { return None };
            let held = header.peek().ok()?.seqs();
            (held.start.max(seqs.start) < held.end.min(seqs.end)).then_some(Stored { entry, frame, payloads })
        };
        frames.into_iter().flatten().filter_map(asked).collect()
    }

    /// The entries up to the first damaged one. Damaged ones are noted, to be mended or given up.
    fn check(
        &mut self,
        places: &[(Position, Place)],
        result: Result<Outcome, String>,
        group: &mut Group,
        out: &mut Outbox,
    ) -> Vec<Stored> {
        let (bytes, cause) = match result {
            Ok(Outcome::Read(bytes)) => (bytes, None),
            other => (Bytes::new(), other.err()),
        };
        let start = places.first().map_or(0, |(_, place)| place.offset);
        let (mut sound, mut bad) = (Vec::new(), 0);
        for &(at, place) in places {
            let within = |offset: u64| ((offset - start) as usize).min(bytes.len());
            let frame = bytes.slice(within(place.offset)..within(place.end()));
            let opened = Entry::open(&frame).filter(|(entry, _)| entry.at == at);
            self.probe.note_entry(at, cause.as_deref().is_some_and(|cause| !is_missing(cause)));
            if opened.is_some() {
                self.catch_up.note_sound(at);
            }
            match opened {
                Some((entry, payloads)) if bad == 0 => sound.push(Stored { entry, frame, payloads }),
                Some(_) => {}
                // It expired while it was being read, and its segment has gone.
                None if at.index <= self.store.index().base().at.index => break,
                None => {
                    self.catch_up.note_damage(at, out.now);
                    bad += 1;
                }
            }
        }
        self.probe.note(bad == 0 || !sound.is_empty());
        if bad > 0 {
            let cause = cause.unwrap_or_else(|| "a checksum fails".into());
            let detail = format!(
                "{bad} stored flights are unreadable ({cause}), and will come from other keepers. Check the disk"
            );
            group.alarm("disk_damaged", detail, out);
        }
        sound
    }
}
