//! Whether a subscription is live, behind or silent, and the lease by which its client knows that when the receiver hangs.

use std::time::Duration;

use rankcast_wire::{
    Outbox, Seq, Time,
    api::{Answer, Delivery, Reply, StreamState, Ticket},
    earliest,
};

use crate::receiver::clock::Clock;

/// A subscription is behind when it lacks what has been known of for this long.
const BEHIND: Duration = Duration::from_secs(1);
/// A lease is renewed by at least this much, since each renewal wakes the client.
const LEASE_STEP: Duration = Duration::from_millis(200);
/// One that has less than this left is renewed by any amount.
const LEASE_LOW: Duration = Duration::from_secs(2);

pub(in crate::receiver) struct Liveness {
    ticket: Ticket,
    /// What the client was last told.
    pub state: Option<StreamState>,
    /// Whether a batch has come for it with no current tie, and so perhaps after a stop of the local clock.
    pub awaits_tie: bool,
    /// The end of the client's lease.
    lease: Time,
    /// When the source was due to fall silent, and to be in doubt, as of the last look at the clock.
    silent_from: Time,
    live_until: Time,
    behind: bool,
    /// The end of the log when the subscription last reached its goal, and when that was.
    goal: Option<(Seq, Time)>,
}

impl Liveness {
    pub fn new(ticket: Ticket) -> Self {
        let (silent_from, live_until) = (Time::NEVER, Time::NEVER);
        Self {
            ticket,
            state: None,
            awaits_tie: false,
            lease: Time(0),
            silent_from,
            live_until,
            behind: true,
            goal: None,
        }
    }

    /// Tells the client what it must know before any more batches, at a `position` in a log that ends at `next`.
    pub fn look(&mut self, clock: &Clock, position: Seq, next: Seq, out: &mut Outbox) {
        // A receiver that was paused may hear the source again before it has noticed the silence.
        let slept = out.now >= std::mem::replace(&mut self.silent_from, clock.silent_from());
        let silent = out.now >= self.silent_from;
        self.live_until = clock.live_until();
        if silent || slept {
            self.judge(position, next, true, out);
        }
        if !silent {
            self.renew(out);
        }
        if self.state.is_none() || self.awaits_tie || out.now >= self.live_until {
            self.report(position, next, out);
        }
    }

    fn renew(&mut self, out: &mut Outbox) {
        if self.silent_from >= self.lease + LEASE_STEP
            || (self.silent_from > self.lease && out.now + LEASE_LOW >= self.lease)
        {
            self.lease = self.silent_from;
            out.reply(Reply { ticket: self.ticket, answer: Answer::Lease(self.lease) });
        }
    }

    /// Tells the client if its state has changed.
    pub fn report(&mut self, position: Seq, next: Seq, out: &mut Outbox) {
        self.judge(position, next, out.now >= self.silent_from, out);
    }

    fn judge(&mut self, position: Seq, next: Seq, silent: bool, out: &mut Outbox) {
        let in_doubt = silent || self.awaits_tie || out.now >= self.live_until;
        if in_doubt || position >= next {
            // After a silence or a lapse of ties it is behind until it has caught up.
            (self.behind, self.goal) = (in_doubt, None);
        } else {
            let (goal, set) = *self.goal.get_or_insert((next, out.now));
            let late = out.now.since(set) >= BEHIND;
            if position >= goal {
                self.behind &= late;
                self.goal = Some((next, out.now));
            } else {
                self.behind |= late;
            }
        }
        let state = match (silent, self.behind) {
            (true, _) => StreamState::Silent,
            (false, true) => StreamState::Behind,
            (false, false) => StreamState::Live,
        };
        self.tell(state, out);
    }

    /// A clock has stood still, or may have, so lateness that was counted on it is too low.
    pub fn clock_lost(&mut self, out: &mut Outbox) {
        out.reply(Reply { ticket: self.ticket, answer: Answer::ClockLost });
        (self.behind, self.goal) = (true, None);
        if self.state == Some(StreamState::Live) {
            self.tell(StreamState::Behind, out);
        }
    }

    fn tell(&mut self, state: StreamState, out: &mut Outbox) {
        if self.state.replace(state) != Some(state) {
            out.reply(Reply { ticket: self.ticket, answer: Answer::Delivery(Delivery::State(state)) });
        }
    }

    /// When its state may change, even if nothing arrives.
    pub fn deadline(&self) -> Option<Time> {
        earliest([self.goal.map(|(_, set)| set + BEHIND), Some(self.live_until)]).filter(|_| !self.behind)
    }
}

#[cfg(test)]
mod tests {
    use rankcast_wire::{Action, Lane};

    use super::*;

    /// What a subscription is told when its receiver runs at `now_ms`, having heard what was signed at `signed_ms`.
    fn told(liveness: &mut Liveness, signed_ms: u64, now_ms: u64) -> Vec<String> {
        let (mut clock, mut out) = (Clock::default(), Outbox::new(Lane::Mesh));
        out.now = Time(now_ms * 1000);
        clock.heard(Time(signed_ms * 1000));
        liveness.look(&clock, 1, 1, &mut out);
        liveness.report(1, 1, &mut out);
        let said = |action| match action {
            Action::Reply(Reply { answer: Answer::Lease(until), .. }) => format!("until {}", until.0 / 1000),
            Action::Reply(Reply { answer: Answer::Delivery(Delivery::State(state)), .. }) => {
                format!("{state:?}")
            }
            other => panic!("{other:?}"),
        };
        out.actions.into_iter().map(said).collect()
    }

    fn live() -> Liveness {
        let mut liveness = Liveness::new(0);
        assert_eq!(told(&mut liveness, 0, 10), ["until 3500", "Live"]);
        liveness
    }

    #[test]
    fn a_lease_counts_from_the_signing_and_not_from_the_hearing() {
        assert_eq!(told(&mut live(), 1000, 2999), ["until 4500"]);
        assert_eq!(told(&mut live(), 1000, 3000), ["until 4500", "Behind"]);
        assert_eq!(told(&mut live(), 1000, 9000), ["Silent"]);
    }

    #[test]
    fn a_small_renewal_waits_until_it_matters() {
        let mut liveness = live();
        assert_eq!(told(&mut liveness, 100, 110), [""; 0]);
        assert_eq!(told(&mut liveness, 100, 1500), ["until 3600"]);
    }

    #[test]
    fn a_silence_that_was_slept_through_is_still_told() {
        assert_eq!(told(&mut live(), 8000, 9000), ["Silent", "until 11500", "Live"]);
    }
}
