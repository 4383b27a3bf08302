//! Commands that an RTU may still answer, though the gateway that gave them has ended.
//!
//! A successor of release 0.6.0 has no [notes](crate::notes), and takes such an answer for an equal command's. This lets the two
//! gateways be upgraded in either order, and goes when that release does.

use std::{collections::VecDeque, time::Duration};

use crate::{
    asdu::Asdu,
    message::{NEVER, Ticket},
};

/// The commands that were committed and have no answer, oldest first. Its times are on [`rankcast_client::clock::now`].
#[derive(Default)]
pub struct Orphans(VecDeque<Unanswered>);

struct Unanswered {
    ticket: Ticket,
    command: Asdu,
    until: Duration,
}

impl Orphans {
    /// A command is being committed, and may reach its RTU until `stale_at`.
    pub fn commit(&mut self, ticket: Ticket, command: &Asdu, stale_at: Duration, now: Duration) {
        while self.0.pop_front_if(|oldest| oldest.until <= now).is_some() {}
        // A selection's answer that is taken amiss moves nothing.
        if command.selects() == Some(false) {
            self.0.push_back(Unanswered { ticket, command: command.clone(), until: stale_at + NEVER });
        }
    }

    /// The RTU was not given this command.
    pub fn withdraw(&mut self, ticket: Ticket) -> Option<usize> {
        let place = self.0.iter().position(|it| it.ticket == ticket)?;
        self.0.remove(place).and(Some(place))
    }

    /// Takes the answer that came for a ticket. Returns whether it may be an orphan's.
    pub fn may_own(&mut self, ticket: Ticket, answer: &Asdu) -> bool {
        let earlier = self.withdraw(ticket).unwrap_or(0);
        self.0.range(..earlier).any(|it| {
            it.ticket.run() != ticket.run()
                && it.command.subject() == answer.subject()
                && [0, it.command.originator()].contains(&answer.originator())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::asdu::cause;

    const OPEN: u8 = 1;
    const CLOSE: u8 = 2;

    /// Whether the answer to a command is in doubt, if run 1 has left one with the `first` state unanswered.
    fn is_doubted(first: u8, (state, run): (u8, u8), after: Duration) -> bool {
        let double = |state| Asdu::new(&[46, 1, cause::ACTIVATION, 0, 17, 0, 1, 0, 0, state]).unwrap();
        let (mut orphans, mut ticket) = (Orphans::default(), Ticket([run; 16]));
        ticket.0[15] = 0;
        orphans.commit(Ticket([1; 16]), &double(first), Duration::ZERO, Duration::ZERO);
        orphans.commit(ticket, &double(state), after, after);
        orphans.may_own(ticket, &double(state).mirrored(cause::CONFIRMATION))
    }

    #[test]
    fn only_an_equal_command_at_a_later_run_is_doubted_and_only_for_a_minute() {
        assert!(is_doubted(OPEN, (OPEN, 2), NEVER / 2));
        assert!(!is_doubted(OPEN, (OPEN, 2), NEVER));
        assert!(!is_doubted(OPEN, (CLOSE, 2), NEVER / 2));
        assert!(!is_doubted(OPEN, (OPEN, 1), NEVER / 2), "that run judges for itself");
        assert!(!is_doubted(OPEN | 0x80, (OPEN | 0x80, 2), NEVER / 2));
    }
}
