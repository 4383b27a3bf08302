//! Reading entries back from the disk, for repairs and for peers.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use rangemap::RangeSet;
use rankcast_topology::NodeId;
use rankcast_wire::{
    Outbox, Seq, Topic,
    disk::{Done, Op, Outcome, is_missing},
};

use super::{
    Served,
    endorsing::{Endorsing, StoredFlight},
    gathering,
    replica::Replica,
};
use crate::{
    entry::{Body, Entry},
    epoch::Position,
    group::Group,
    message::Message,
    pieces,
    store::{Place, Reading, Span, token},
};

/// Reads are kept few and small, since each holds its bytes in memory.
const MAX_READS: usize = 64;
pub const REPAIR_BYTES: u64 = 1 << 20;
/// How many reads for peers are at the disk together. While a peer copies, commits need this keeper, and
/// would wait behind a whole answer.
const COPYING_READS: usize = 2;
/// As many entries as an archived span has.
const SUPPLIED_ENTRIES: u64 = 64;

/// Who asks for committed batches by their numbers.
pub enum Asker {
    /// The caller of `Keeper::read`, by its ticket.
    Repair(u64),
    /// A peer that lacks them, and takes about so many bytes.
    Refill(NodeId, u64),
}

/// Whom a read is for.
pub enum Reader {
    Indexed(Asker),
    /// It `asked` for some of the numbers that are `held` in a span.
    Archived {
        asker: Asker,
        asked: Range<Seq>,
        held: Range<Seq>,
        span: Span,
    },
    /// The new headers of the flights that a repair has read.
    Headers {
        ticket: u64,
        stored: Vec<StoredFlight>,
    },
    /// See [`Replica::read_again`].
    Retry,
    /// See [`Replica::give_up_damage`].
    Recheck(Position),
    /// A peer, with the message that the entries will follow, and its label if it goes in pieces.
    Peer {
        peer: NodeId,
        message: Bytes,
        label: Option<Position>,
    },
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

    /// Whether no read waits for the disk or for the writer.
    pub fn are_answered(&self) -> bool {
        !self.is_waiting() && self.endorsing.is_idle()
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

/// The frames of the last flights that are of one epoch, and take about so many bytes.
fn last_flights(mut stored: Vec<Stored>, mut bytes: u64) -> Vec<Bytes> {
    stored.retain(|it| matches!(it.entry.body, Body::Flight(_)));
    let (epoch, mut frames) = (stored.last().map(|it| it.entry.at.epoch), VecDeque::new());
    while let Some(last) = stored.pop_if(|it| bytes > 0 && Some(it.entry.at.epoch) == epoch) {
        bytes = bytes.saturating_sub(last.frame.len() as u64);
        frames.push_front(last.frame);
    }
    frames.into()
}

impl Replica {
    /// Starts reading committed flights. Returns whether there are any.
    pub fn serve(&mut self, asker: Asker, seqs: Range<Seq>, out: &mut Outbox) -> bool {
        let index = self.store.index();
        if seqs.is_empty() {
            return false;
        } else if seqs.start < index.base().next {
            let Some((op, span, held)) = self.store.archived(seqs.start) else { return false };
            return self.reads.start(
                Reader::Archived { asker, asked: seqs, held, span },
                (op, Vec::new()),
                out,
            );
        }
        let last = (index.before(seqs.end - 1) + 1).min(self.commit);
        let mut slots = index.after(index.before(seqs.start));
        let first = slots.find(|(_, slot)| !slot.step.receipts.is_empty());
        let span = first.and_then(|(at, _)| self.store.span(at.index - 1, last, REPAIR_BYTES));
        span.is_some_and(|span| self.reads.start(Reader::Indexed(asker), span, out))
    }

    /// Starts reading the last of these batches for a peer.
    pub fn supply(&mut self, peer: NodeId, seqs: Range<Seq>, bytes: u64, group: &Group, out: &mut Outbox) {
        let (index, last) = (self.store.index(), seqs.end.saturating_sub(1));
        let first = match last < index.base().next {
            true => self.store.archived(last).map_or(last, |(.., held)| held.start),
            false => index.at(index.before(last).saturating_sub(SUPPLIED_ENTRIES)).1,
        };
        if !self.serve(Asker::Refill(peer, bytes), first.max(seqs.start)..seqs.end, out) {
            group.send(peer, &Message::Kept, out);
        }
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
        let served = self.answer_read(done, group, out)?;
        if served.ticket == gathering::TICKET {
            self.gathered(&served.flights, false, out);
            return None;
        }
        Some(served)
    }

    fn answer_read(&mut self, done: Done, group: &mut Group, out: &mut Outbox) -> Option<Served> {
        let (reader, places) = self.reads.finish(done.token, out)?;
        if let Reader::Headers { ticket, stored } = reader {
            return self.take_headers((ticket, stored), done.result, group, out);
        }
        let sound = match &reader {
            Reader::Archived { asked, held, span, .. } => {
                self.check_archived(asked, (held, span), done.result, group, out)
            }
            _ => self.check(&places, done.result, group, out),
        };
        match reader {
            Reader::Indexed(Asker::Refill(peer, bytes))
            | Reader::Archived { asker: Asker::Refill(peer, bytes), .. } => {
                let parts = [vec![Message::Kept.to_vec().into()], last_flights(sound, bytes)].concat();
                out.send_bytes(group.link_to(peer)?, Topic::Log, parts.concat().into());
                None
            }
            Reader::Indexed(Asker::Repair(ticket))
            | Reader::Archived { asker: Asker::Repair(ticket), .. } => {
                let flights =
                    sound.into_iter().filter_map(|Stored { entry, payloads, .. }| match entry.body {
                        Body::Flight(header) => Some((header, payloads)),
                        Body::Open(_) | Body::Charter(..) => None,
                    });
                self.vouch(ticket, flights.collect(), group, out)
            }
            Reader::Headers { .. } | Reader::Retry => None,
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

    /// The flights of an archived span that were `asked` for, up to the first that is damaged. Damage is noted, to be mended.
    fn check_archived(
        &mut self,
        asked: &Range<Seq>,
        (held, span): (&Range<Seq>, &Span),
        result: Result<Outcome, String>,
        group: &mut Group,
        out: &mut Outbox,
    ) -> Vec<Stored> {
        let (mut flights, cause) = match result {
            Ok(Outcome::Read(bytes)) => (span.pick(bytes), None),
            other => (Vec::new(), other.err()),
        };
        let overlap =
            |one: &Range<Seq>, other: &Range<Seq>| one.start.max(other.start) < one.end.min(other.end);
        flights.retain(|(seqs, _)| overlap(seqs, held));
        let mut next = asked.start.max(held.start);
        // It may have gone, or been mended, while it was being read.
        let is_held = self.store.archived(next).is_some_and(|(_, now, seqs)| (&now, &seqs) == (span, held));
        self.probe.note(!flights.is_empty() || !is_held);
        if is_held {
            let sound = RangeSet::from_iter(flights.iter().map(|(seqs, _)| seqs.clone()));
            sound.iter().for_each(|seqs| self.store.note_reading(seqs.clone(), Reading::Sound));
            let is_refused = cause.as_deref().is_some_and(|cause| !is_missing(cause));
            for seqs in sound.gaps(held) {
                let detail = format!(
                    "batches {} to {} are unreadable ({}), and will come from other keepers. Check the disk",
                    seqs.start,
                    seqs.end - 1,
                    cause.as_deref().unwrap_or("a checksum fails")
                );
                group.alarm("disk_damaged", detail, out);
                self.store.note_reading(seqs, if is_refused { Reading::Refused } else { Reading::Damaged });
            }
        }
        let open = |(seqs, frame): (Range<Seq>, Bytes)| {
            let (entry, payloads) = Entry::open(&frame).filter(|_| seqs.start <= next)?;
            next = seqs.end;
            Some(Stored { entry, frame, payloads })
        };
        flights.into_iter().filter(|(seqs, _)| overlap(seqs, asked)).map_while(open).collect()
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
