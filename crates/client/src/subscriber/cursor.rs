//! How far one stream has been read, and how it stands.

use std::time::Duration;

use crate::{Error, Kind, Start, State, clock, proto::LastBatch};

/// A stream with no state by then is silent. A node says so itself after 3 s, unless it cannot be heard.
const TO_FIRST_STATE: Duration = Duration::from_millis(3100);
/// A reader that was away finds its replies in this time.
const GRACE: Duration = Duration::from_millis(150);

pub(super) struct Cursor {
    /// Its place among the subscriber's starts.
    pub place: usize,
    pub start: Start,
    pub begun: bool,
    pub may_repeat: bool,
    pub state: Option<State>,
    /// When it last had news, or was last asked for.
    pub stirred: Duration,
    /// When it was first asked for, and when it was found to have been without a state for too long.
    asked: Option<Duration>,
    doubted: Option<Duration>,
    /// Until when its state holds, if that is from a call that has been given up.
    pub holds_until: Option<Duration>,
}

impl Cursor {
    pub fn new(place: usize, start: Start) -> Self {
        Self {
            place,
            start,
            begun: false,
            may_repeat: false,
            state: None,
            stirred: Duration::ZERO,
            asked: None,
            doubted: None,
            holds_until: None,
        }
    }

    /// Its start, for a new call.
    pub fn ask(&mut self) -> Start {
        self.stirred = clock::now();
        self.asked.get_or_insert(self.stirred);
        self.start.clone()
    }

    /// At least how long its start has been asked for in vain, by any machine's clock.
    pub fn waited_ms(&self) -> u32 {
        let waited = self
            .asked
            .filter(|_| !self.begun)
            .map_or(Duration::ZERO, |asked| clock::now().saturating_sub(asked));
        (waited - waited / 500).as_millis().try_into().unwrap_or(u32::MAX)
    }

    /// Its call is given up, though it has not failed. The next must give a state before the `lease` ends.
    pub fn change_call(&mut self, lease: Option<Duration>) {
        if self.state.is_some_and(|state| state != State::Silent) {
            self.holds_until.get_or_insert(lease.unwrap_or_default().max(clock::now() + GRACE));
        }
    }

    /// When a stream that has no state from its present call is to be taken for silent.
    pub fn silent_from(&mut self, now: Duration) -> Option<Duration> {
        if self.holds_until.is_some() {
            return self.holds_until;
        }
        let due = self.asked.filter(|_| self.state.is_none())? + TO_FIRST_STATE;
        Some(if now < due { due } else { *self.doubted.get_or_insert(now) + GRACE })
    }

    /// Moves past an event, and says whether it is news. A batch or a gap comes with its `history`.
    pub fn advance(&mut self, kind: &mut Kind, history: u64) -> Result<bool, Error> {
        let mut news = true;
        let last = |seq| (history != 0).then_some(LastBatch { seq, history });
        match (kind, &mut self.start) {
            (Kind::State(state), _) => {
                (news, self.holds_until) = (self.state.replace(*state) != Some(*state), None)
            }
            (Kind::NewConsumer, _) => news = !self.begun,
            (Kind::Begin(begin), Start::At(at))
                if (&begin.deployment, begin.next) == (&at.deployment, at.next) =>
            {
                begin.last = at.last;
                news = !std::mem::replace(&mut self.begun, true);
            }
            (Kind::Begin(begin), Start::Oldest(_) | Start::Now(_)) => {
                (self.start, self.begun) = (Start::At(begin.clone()), true);
            }
            (Kind::Batch(batch), Start::At(at)) if batch.seq == at.next => {
                (at.next, at.last) = (batch.seq + 1, last(batch.seq))
            }
            (Kind::Gap { seqs, .. } | Kind::Passed(seqs), Start::At(at)) if seqs.start == at.next => {
                (at.next, at.last) = (seqs.end, last(seqs.end - 1))
            }
            _ => return Err(Error::unexpected("an event out of order")),
        }
        if news && self.state == Some(State::Silent) {
            self.stirred = clock::now();
        }
        Ok(news)
    }
}
