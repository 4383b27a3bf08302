//! What this receiver has handed to a consumer's holder, and what its acknowledgements then show.
//!
//! The libraries say what their application took. A client of release 0.5.0 or of plain gRPC gives only a position,
//! which also passes stale batches, and what a fallback receiver passed over or gave as a gap. For those clients the
//! receiver makes the statement, and only of batches that it is sure of.

use std::{collections::VecDeque, ops::Range, time::Duration};

use rankcast_wire::{History, Seq, Time, receipt::Run, taken::Reading};

/// Eight seconds of a full stream may await an acknowledgement. Older batches get no receipt.
const MAX_EVENTS: usize = 16_384;
/// A client bears a longer silence than this before it leaves a receiver.
const SILENCE: Duration = Duration::from_millis(1500);
/// After a silence, a call's end is noticed well within this time.
const TO_SETTLE: Duration = Duration::from_millis(500);

/// What a subscription has sent of one stream, since it last said.
#[derive(Debug, Default)]
pub struct Sent {
    /// The position after it.
    pub next: Seq,
    /// From the first batch among it to the last.
    pub batches: Option<Range<Seq>>,
    /// The batches among it, unless the client says for itself what it took.
    pub events: Vec<SentEvent>,
    /// The last of them that is a piece of a file.
    pub last_piece: Option<Seq>,
}

/// A batch, or a run of batches for other receivers.
#[derive(Debug)]
pub struct SentEvent {
    /// Its numbers.
    pub seqs: Range<Seq>,
    /// The history after it.
    pub history: History,
    /// When it turns stale.
    pub fresh_until: Time,
    /// Until when every other receiver would give the same batch in its place.
    pub alike_until: Time,
}

/// One holder's, in one stream.
#[derive(Default)]
pub(super) struct Handed {
    /// What is not settled yet, each with the time by which the application had it, if the client has said.
    events: VecDeque<(SentEvent, Option<Time>)>,
    /// The call that sends the stream, while it lasts.
    call: Option<Call>,
    acknowledged: Seq,
    /// The id of the last reading, and its end.
    reading: (u64, Seq),
    /// The latest numbers, among which there was no piece of a file.
    plain: Range<Seq>,
}

struct Call {
    id: u64,
    /// The first of its numbers that the client has not said were read.
    unread: Seq,
    /// The first and the last of its latest signs of life, with no silence between. The first is 0 if there was none.
    heard: Range<Time>,
}

impl Handed {
    /// Whether the batch is known to be no piece of a file.
    pub fn is_plain(&self, seq: Seq) -> bool {
        self.plain.contains(&seq)
    }

    pub fn add(&mut self, call: u64, sent: Sent) {
        if self.call.as_ref().is_some_and(|it| it.id == call) {
            self.plain = sent.last_piece.map_or(self.plain.start, |seq| seq + 1)..sent.next;
            self.events.extend(sent.events.into_iter().map(|event| (event, None)));
            self.events.drain(..self.events.len().saturating_sub(MAX_EVENTS));
        }
    }

    /// A call begins at `next`. What earlier ones were handed from there on may now come as a gap.
    pub fn rewind(&mut self, call: u64, next: Seq, now: Time) {
        self.plain = next..next;
        self.events.retain(|(event, _)| event.seqs.end <= next);
        self.acknowledged = self.acknowledged.min(next);
        self.call = Some(Call { id: call, unread: next, heard: Time(0)..now });
    }

    /// A call has shown that it is alive, and perhaps that its application has had all below `read`.
    pub fn hear(&mut self, call: u64, read: Option<Seq>, now: Time) {
        let Some(Call { unread, heard, .. }) = self.call.as_mut().filter(|it| it.id == call) else { return };
        *heard = if now > heard.end + SILENCE { now } else { heard.start }..now;
        let first = self.events.partition_point(|(event, _)| event.seqs.start < *unread);
        *unread = read.unwrap_or(0).max(*unread);
        let read = self.events.range_mut(first..).take_while(|(event, _)| event.seqs.end <= *unread);
        read.for_each(|(_, had_by)| *had_by = Some(now));
    }

    /// A call has ended, or left the stream.
    pub fn close(&mut self, call: u64) {
        self.call.take_if(|it| it.id == call);
    }

    /// The holder has acknowledged all below `next`.
    pub fn acknowledge(&mut self, next: Seq) {
        self.acknowledged = self.acknowledged.max(next);
    }

    /// What has become certain since the last call. `new_id` numbers a reading.
    pub fn settle(&mut self, now: Time, mut new_id: impl FnMut() -> u64) -> Vec<Reading> {
        let mut readings = Vec::new();
        while let Some((event, had_by)) = self.events.pop_front_if(|(it, _)| it.seqs.end <= self.acknowledged)
        {
            let call = self.call.as_ref().filter(|call| call.unread <= event.seqs.start);
            let is_had =
                had_by.is_some() || now < event.alike_until || call.is_some_and(|it| it.is_steady(now));
            if !is_had && call.is_some() {
                // The call will end, or else show that the client never left it.
                self.events.push_front((event, had_by));
                break;
            }
            // Only the client knows what the application did with a batch that may have been stale.
            if is_had && had_by.unwrap_or(now) < event.fresh_until {
                let SentEvent { seqs, history, .. } = event;
                let (id, next) =
                    (if self.reading.1 == seqs.start { self.reading.0 } else { new_id() }, seqs.end);
                self.reading = (id, next);
                readings.push(Reading {
                    id,
                    run: Run { seqs, history },
                    next,
                    left_out: Vec::new(),
                    repeats_below: 0,
                });
            }
        }
        readings
    }
}

impl Call {
    /// Whether its client has had no cause to leave it unnoticed.
    fn is_steady(&self, now: Time) -> bool {
        now <= self.heard.end + SILENCE && self.heard.start + TO_SETTLE <= self.heard.end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time(1_000_000_000 + 1000 * millis)
    }

    /// Call 1 has been sent the addressed batches 2 to 5 at time 0.
    fn handed(fresh_until: Time) -> Handed {
        let mut handed = Handed::default();
        handed.rewind(1, 2, at(0));
        send(&mut handed, 1, 2..6, fresh_until);
        handed
    }

    fn send(handed: &mut Handed, call: u64, seqs: Range<Seq>, fresh_until: Time) {
        let event = |seq| SentEvent { seqs: seq..seq + 1, history: seq, fresh_until, alike_until: Time(0) };
        handed.add(call, Sent { next: seqs.end, events: seqs.map(event).collect(), ..Sent::default() });
    }

    /// What an acknowledgement newly shows to be taken.
    fn taken(handed: &mut Handed, next: Seq, millis: u64) -> Vec<Seq> {
        handed.acknowledge(next);
        let readings = handed.settle(at(millis), || 7).into_iter();
        readings.flat_map(|it| it.run.seqs).collect()
    }

    #[test]
    fn only_what_was_both_handed_over_and_acknowledged_is_taken() {
        let handed = &mut handed(Time::NEVER);
        send(handed, 1, 8..12, Time::NEVER);
        assert_eq!(taken(handed, 10, 5), [2, 3, 4, 5, 8, 9]);
    }

    #[test]
    fn what_a_killed_consumer_left_unread_until_it_expired_is_not_taken() {
        let handed = &mut handed(Time::NEVER);
        handed.hear(1, Some(4), at(5));
        handed.rewind(2, 4, at(60_000));
        send(handed, 2, 7..9, Time::NEVER);
        assert_eq!(taken(handed, 9, 60_005), [2, 3, 7, 8]);
    }

    #[test]
    fn young_batches_for_everyone_are_taken_though_their_call_never_said_what_was_read() {
        let handed = &mut handed(Time::NEVER);
        handed.events.iter_mut().for_each(|(event, _)| event.alike_until = at(30_000));
        handed.rewind(2, 4, at(9000));
        send(handed, 2, 7..9, Time::NEVER);
        assert_eq!(taken(handed, 9, 9005), [2, 3, 7, 8]);
    }

    #[test]
    fn a_position_that_was_reached_elsewhere_shows_nothing_here() {
        // The receiver wakes from a freeze to old requests and a new position, and only then to the call's end.
        let handed = &mut handed(Time::NEVER);
        handed.hear(1, Some(3), at(5000));
        handed.hear(1, Some(3), at(5001));
        assert_eq!(taken(handed, 6, 5002), [2]);
        handed.close(1);
        handed.rewind(2, 6, at(6000));
        send(handed, 2, 6..7, Time::NEVER);
        assert_eq!(taken(handed, 7, 6005), [6]);
    }

    #[test]
    fn an_acknowledgement_after_a_silence_counts_once_the_call_proves_alive() {
        let handed = &mut handed(Time::NEVER);
        assert_eq!(taken(handed, 4, 5000), [0; 0]);
        [5100, 5700].into_iter().for_each(|millis| handed.hear(1, None, at(millis)));
        assert_eq!(taken(handed, 4, 5700), [2, 3]);
    }

    #[test]
    fn a_batch_is_taken_only_if_it_was_surely_fresh() {
        assert_eq!(taken(&mut handed(Time(0)), 6, 5), [0; 0]);
        let handed = &mut handed(at(1000));
        handed.hear(1, Some(3), at(500));
        handed.hear(1, Some(6), at(1200));
        assert_eq!(taken(handed, 6, 1300), [2]);
    }
}
