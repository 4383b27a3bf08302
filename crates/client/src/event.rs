//! What a subscriber is told.

use std::{ops::Range, time::Duration};

use bytes::Bytes;

use crate::{
    Error, Mark, Position,
    proto::{self, event, gap},
};

/// One event of one stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// The stream's name.
    pub stream: String,
    /// What happened.
    pub kind: Kind,
}

/// What happened in a stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Where the stream begins. It comes once, before any batch or gap.
    Begin(Position),
    /// No receiver that answered knows the consumer to have acknowledged anything in this stream, so the beginning that
    /// follows is not a resumption. If it has, its position was lost, and batches may be repeated or left out.
    NewConsumer,
    /// The next batch.
    Batch(Batch),
    /// These batches are for other receivers. It comes only if [asked for](crate::Subscriber::passed).
    Passed(Range<u64>),
    /// These numbers will never come.
    Gap {
        /// The numbers.
        seqs: Range<u64>,
        /// Why not.
        cause: GapCause,
        /// The signed notice that says so.
        notice: Bytes,
    },
    /// The stream's state changed.
    State(State),
}

/// Exactly the bytes that the source signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    /// Its number in the stream.
    pub seq: u64,
    /// Its bytes.
    pub payload: Bytes,
    /// Who published it.
    pub publisher: String,
    /// The publisher's own number for it.
    pub request: u64,
    /// The age past which it is stale.
    pub valid_for: Option<Duration>,
    /// An upper bound on its age when the subscriber returned it, if one is known.
    pub age: Option<Duration>,
    /// Whether it has a `valid_for`, and is older than that or of unknown age.
    pub stale: bool,
    /// The source's signed header, or nothing unless headers were asked for.
    pub header: Bytes,
    /// What [`set_taken`](Self::set_taken) works through.
    pub mark: Mark,
}

/// Why numbers are skipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GapCause {
    /// The source expired them.
    Expired,
    /// An operator restarted the log. Batches that had these numbers may be lost.
    LogRestarted,
    /// An operator restarted the log, which then ended before this position. Batches that the subscriber took are not in
    /// it, and others may have their numbers.
    Diverged,
    /// No number is skipped, but the position came with no history. So nothing shows that what the subscriber took before
    /// it is what the log holds.
    Unvouched,
    /// They name their addressees by ids that topologies disagree about, so they may or may not be for this receiver.
    Ambiguous,
}

/// How current a subscription is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// The source is heard, and the subscription is current.
    Live,
    /// The subscription is catching up, or the source has been quiet for about 2 s.
    Behind,
    /// Nothing provably recent has come from the source, or the receiver cannot be reached.
    Silent,
}

impl Event {
    /// Reads an event at the time `clock`, on the clock that the subscriber reports to the node.
    pub(crate) fn read(event: proto::Event, clock: Duration) -> Result<Self, Error> {
        let kind = match event.kind.ok_or_else(|| Error::unexpected("an unknown kind of event"))? {
            event::Kind::Begin(position) => Kind::Begin(position),
            event::Kind::NewConsumer(_) => Kind::NewConsumer,
            event::Kind::Batch(batch) => Kind::Batch(Batch::read(batch, clock)),
            event::Kind::Passed(passed) => Kind::Passed(passed.first..passed.next),
            event::Kind::Gap(gap) => {
                let cause = match gap.cause() {
                    _ if gap.first == gap.next => GapCause::Unvouched,
                    _ if gap.ambiguous => GapCause::Ambiguous,
                    _ if gap.diverged => GapCause::Diverged,
                    gap::Cause::Expired => GapCause::Expired,
                    gap::Cause::LogRestarted => GapCause::LogRestarted,
                    gap::Cause::Unspecified => return Err(Error::unexpected("an unknown kind of gap")),
                };
                Kind::Gap { seqs: gap.first..gap.next, cause, notice: gap.notice }
            }
            event::Kind::State(state) => Kind::State(match proto::State::try_from(state) {
                Ok(proto::State::Live) => State::Live,
                Ok(proto::State::Behind) => State::Behind,
                _ => State::Silent,
            }),
        };
        Ok(Self { stream: event.stream, kind })
    }
}

impl Batch {
    /// Whether it is not stale, and is known to be no older than `max_age`. A publisher need not set
    /// `valid_for`, so whoever acts on batches needs a limit of its own. The answer also goes to
    /// [`set_taken`](Self::set_taken), so that a batch which is too old for a consumer is not confirmed as taken.
    pub fn is_fresh(&self, max_age: Duration) -> bool {
        let is_fresh = !self.stale && self.age.is_some_and(|age| age <= max_age);
        self.set_taken(is_fresh);
        is_fresh
    }

    /// For a consumer: says whether it acts on the batch, or leaves it out. Its publisher hears what was last said
    /// before the acknowledgement. If nothing was, a batch is taken unless it is stale.
    pub fn set_taken(&self, is_taken: bool) {
        self.mark.set_taken(self.seq, is_taken);
    }

    /// For a consumer: whether an earlier run of it may have had this batch. If not, none has, unless one still
    /// runs at a receiver that this one cannot reach.
    pub fn may_repeat(&self) -> bool {
        self.mark.may_repeat(self.seq)
    }

    fn read(batch: proto::Batch, clock: Duration) -> Self {
        let proto::Batch { seq, payload, publisher, request, valid_for_ms, age, stale, header, .. } = batch;
        let valid_for = valid_for_ms.map(|ms| Duration::from_millis(ms.into()));
        let age = age.map(|age| {
            Duration::from_micros(age.at_most_us) + clock.saturating_sub(Duration::from_micros(age.as_of_us))
        });
        let stale = stale || valid_for.is_some_and(|limit| age.is_none_or(|age| age > limit));
        Self { seq, payload, publisher, request, valid_for, age, stale, header, mark: Mark::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_spent_in_a_buffer_makes_a_batch_stale() {
        let age = Some(proto::Age { at_most_us: 2_000, as_of_us: 1_000_000 });
        let sent = proto::Batch { valid_for_ms: Some(100), age, ..Default::default() };
        let prompt = Batch::read(sent.clone(), Duration::from_millis(1_001));
        assert_eq!((prompt.age, prompt.stale), (Some(Duration::from_millis(3)), false));
        let late = Batch::read(sent, Duration::from_millis(1_099));
        assert_eq!((late.age, late.stale), (Some(Duration::from_millis(101)), true));
    }
}
