//! After a revocation, a keeper has the writer [sign anew](super::endorsing) every flight that needs it, and saves the
//! headers. It can then serve those flights while no source runs.

use std::{ops::Range, time::Duration};

use rankcast_topology::Signed;
use rankcast_wire::{Epoch, Flight, FlightHeader, Outbox, Seq, Time};

use super::{reads::Asker, replica::Replica};
use crate::group::{BEAT, Group, SILENCE};

/// The ticket of its reads, which no caller of [`super::Keeper::read`] may use.
pub const TICKET: u64 = u64::MAX - 1;
/// A repair reads a whole file for some tens of its headers.
const HEADERS_A_FILE: usize = 256;
/// It rests for so many times as long as the last read took.
const REST: u32 = 3;
/// How many spans it passes over in one step.
const PASSED_AT_ONCE: usize = 1024;
/// How long it waits before it begins again, if it has had to pass over flights. That doubles each time.
const LEAST_WAIT: Duration = SILENCE;
const MOST_WAIT: Duration = Duration::from_secs(60);

/// A pass through the log, oldest first.
#[derive(Default)]
pub struct Gathering {
    /// How many keys were revoked when it began.
    revoked: u64,
    next: Seq,
    /// A writer changes its key only for a later one, so the rest of this epoch needs no new signatures.
    sound: Option<Epoch>,
    /// The headers that have yet to be saved, and their batches' numbers.
    headers: Vec<Signed<FlightHeader>>,
    seqs: Range<Seq>,
    /// It has passed over flights that it could not read, or that the writer did not sign.
    has_gaps: bool,
    wait: Duration,
    /// When the read under way began, or else when the next may.
    reading: Option<Time>,
    until: Time,
}

impl Replica {
    /// Starts the next read, if that is due.
    pub fn gather(&mut self, group: &Group, out: &mut Outbox) {
        let (revoked, now) = (group.mesh.additions.past.revoked.len() as u64, out.now);
        let is_ready =
            self.gathering.reading.is_none() && now >= self.gathering.until && !self.store.is_reindexing();
        if revoked == 0 || !is_ready || !self.counts() || !self.fencing.has_writer(now) {
            return;
        }
        if revoked != self.gathering.revoked {
            self.gathering = Gathering { revoked, ..Gathering::default() };
        }
        let (floor, end) = (self.retention.floor.max(self.oldest), self.store.index().at(self.commit).1);
        for _ in 0..PASSED_AT_ONCE {
            let seq = self.gathering.next.max(floor);
            if seq >= end {
                return self.end_pass(out);
            }
            let void = self.store.index().voids(end).into_iter().find(|void| void.contains(&seq));
            let held = self.store.epoch_of(seq);
            let sound = held.filter(|&(epoch, _)| Some(epoch) == self.gathering.sound).map(|(_, next)| next);
            self.gathering.next =
                match void.map(|it| it.end).or(sound).or(self.store.endorsements.end(seq, revoked)) {
                    Some(next) => next,
                    None if held.is_some() && self.serve(Asker::Repair(TICKET), seq..end, out) => {
                        (self.gathering.next, self.gathering.reading) = (seq, Some(now));
                        return;
                    }
                    None => {
                        self.gathering.has_gaps = true;
                        self.store.lacks(floor).get(&seq).map_or(seq + 1, |run| run.end)
                    }
                };
        }
        self.gathering.until = now + BEAT;
    }

    fn end_pass(&mut self, out: &mut Outbox) {
        self.save_headers(out);
        let gathering = &mut self.gathering;
        gathering.until = out.now + BEAT;
        if std::mem::take(&mut gathering.has_gaps) {
            gathering.wait = (2 * gathering.wait).clamp(LEAST_WAIT, MOST_WAIT);
            (gathering.next, gathering.sound, gathering.until) = (0, None, out.now + gathering.wait);
        }
    }

    /// Takes the answer to its read, whose flights either needed no new signatures or `are_endorsed`.
    pub fn gathered(&mut self, flights: &[Flight], are_endorsed: bool, out: &mut Outbox) {
        let Some(began) = self.gathering.reading.take() else { return };
        self.gathering.until = out.now + REST * out.now.since(began);
        let (Some(first), Some(last)) = (flights.first(), flights.last()) else {
            // The cause may pass, so the next pass comes back to these.
            let next = self.store.epoch_of(self.gathering.next).map_or(0, |(_, next)| next);
            (self.gathering.next, self.gathering.has_gaps) = (next.max(self.gathering.next + 1), true);
            return;
        };
        let seqs = first.header().first..last.header().seqs().end;
        self.gathering.next = seqs.end;
        if !are_endorsed {
            self.gathering.sound = Some(last.header().epoch);
            return;
        }
        if seqs.start != self.gathering.seqs.end || self.gathering.headers.len() >= HEADERS_A_FILE {
            self.save_headers(out);
            self.gathering.seqs.start = seqs.start;
        }
        self.gathering.seqs.end = seqs.end;
        self.gathering.headers.extend(flights.iter().map(|flight| flight.header().signed().clone()));
    }

    fn save_headers(&mut self, out: &mut Outbox) {
        let (Gathering { revoked, headers, seqs, .. }, label) = (&mut self.gathering, self.store.label);
        if !headers.is_empty() {
            self.store.endorsements.save(
                std::mem::take(seqs),
                &std::mem::take(headers),
                *revoked,
                label,
                out,
            );
        }
    }
}
