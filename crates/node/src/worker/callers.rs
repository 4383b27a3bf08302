//! The local clients that wait for one lane's answers.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};

use rankcast_wire::{
    Time,
    api::{Answer, Reply, Request, Ticket},
};

use crate::handle::{Callback, Caller};

#[derive(Default)]
pub(super) struct Callers {
    waiting: BTreeMap<Ticket, Caller>,
    /// Credit that callbacks have returned.
    credits: VecDeque<(Ticket, u32)>,
}

impl Callers {
    pub(super) fn add(&mut self, ticket: Ticket, caller: Caller) {
        self.waiting.insert(ticket, caller);
    }

    /// Returns whether it was still waiting.
    pub(super) fn remove(&mut self, ticket: Ticket) -> bool {
        self.waiting.remove(&ticket).is_some()
    }

    /// Passes on an answer, whose ages held `now`.
    pub(super) fn answer(&mut self, Reply { ticket, answer }: Reply, now: Time) {
        let Entry::Occupied(mut caller) = self.waiting.entry(ticket) else { return };
        let (
            Callback::Subscriber(callback),
            Answer::Delivery(_)
            | Answer::History(_)
            | Answer::Lease(_)
            | Answer::Ties(_)
            | Answer::ClockLost
            | Answer::Cancelled { .. }
            | Answer::Outlived(_)
            | Answer::Awaited(_),
        ) = (&mut caller.get_mut().callback, &answer)
        else {
            return caller.remove().finish(answer);
        };
        match (callback(answer, now), self.credits.back_mut()) {
            (0, _) => {}
            (more, Some((last, credit))) if *last == ticket => *credit = credit.saturating_add(more),
            (more, _) => self.credits.push_back((ticket, more)),
        }
    }

    pub(super) fn next_credit(&mut self) -> Option<Request> {
        self.credits.pop_front().map(|(ticket, credit)| Request::Credit { ticket, credit })
    }
}
