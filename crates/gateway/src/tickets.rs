//! The commands that an RTU's gateway has in hand. Each goes through its states once, in order.

use std::time::{Duration, Instant};

use crate::{
    asdu::{Asdu, cause},
    master::MOST_OPEN,
    message::{Answer, TO_CONFIRM, TO_TERMINATE, Ticket},
};

/// `A` stands for a batch that awaits its reply.
enum State<A> {
    Prepared,
    Sent(A),
    Confirmed(Option<A>),
    Terminated(Asdu),
}

struct Open<A> {
    ticket: Ticket,
    command: Asdu,
    state: State<A>,
    until: Instant,
}

pub struct Tickets<A> {
    /// In the order of their last changes.
    open: Vec<Open<A>>,
    /// The replies to send.
    pub answers: Vec<(A, Answer)>,
}

impl<A> Tickets<A> {
    pub fn new() -> Self {
        Self { open: Vec::new(), answers: Vec::new() }
    }

    /// Holds a command that is valid for so long.
    pub fn prepare(&mut self, asker: A, ticket: Ticket, command: Asdu, valid_for: Duration, now: Instant) {
        if self.open.len() >= MOST_OPEN {
            return self.answers.push((asker, Answer::Refused("too many commands are open".into())));
        }
        // It is kept while the master's gateway waits, which a late commit can then still tell that nothing was done.
        self.open.push(Open { ticket, command, state: State::Prepared, until: now + valid_for + TO_CONFIRM });
        self.answers.push((asker, Answer::Prepared(ticket)));
    }

    /// Spends a ticket. Returns the command to send, unless there is an `obstacle`.
    pub fn commit(&mut self, asker: A, ticket: Ticket, obstacle: Option<&str>, now: Instant) -> Option<Asdu> {
        let open = self.remove(|it| it.ticket == ticket && matches!(it.state, State::Prepared));
        let answer = match (open, obstacle) {
            (Some(Open { command, .. }), None) => {
                let sent = Open { ticket, command, state: State::Sent(asker), until: now + TO_CONFIRM };
                return Some(self.open.push_mut(sent).command.clone());
            }
            (Some(_), Some(obstacle)) => Answer::Refused(obstacle.into()),
            (None, _) => forgotten(),
        };
        self.answers.push((asker, answer));
        None
    }

    /// Answers with a command's termination, now or when that comes.
    pub fn finish(&mut self, asker: A, ticket: Ticket) {
        match self.remove(|it| {
            it.ticket == ticket && matches!(it.state, State::Confirmed(None) | State::Terminated(_))
        }) {
            Some(Open { state: State::Terminated(asdu), .. }) => {
                self.answers.push((asker, Answer::Rtu(asdu)))
            }
            Some(open) => self.open.push(Open { state: State::Confirmed(Some(asker)), ..open }),
            None => self.answers.push((asker, forgotten())),
        }
    }

    /// Takes what the RTU has sent. Telemetry matches no command.
    pub fn hear(&mut self, asdu: Asdu, now: Instant) {
        // An RTU that is busy with an object may refuse a second command before it confirms the first. Of equals, take the oldest.
        let sent =
            self.open.iter().filter(|it| matches!(it.state, State::Sent(_)) && asdu.confirms(&it.command));
        let confirmed = sent.rev().max_by_key(|it| asdu.likeness(&it.command)).map(|it| it.ticket);
        let is_confirmed = |it: &Open<A>| Some(it.ticket) == confirmed;
        if let Some(Open { ticket, command, state: State::Sent(asker), .. }) = self.remove(is_confirmed) {
            if asdu.begins_operation() {
                self.open.push(Open {
                    ticket,
                    command,
                    state: State::Confirmed(None),
                    until: now + TO_TERMINATE,
                });
            }
            return self.answers.push((asker, Answer::Rtu(asdu)));
        }
        // The latest, as an RTU need not have terminated the earlier ones.
        let running = self
            .open
            .iter()
            .filter(|it| matches!(it.state, State::Confirmed(_)) && asdu.is_about(&it.command));
        let ended = running
            .max_by_key(|it| (asdu.likeness(&it.command), it.until))
            .filter(|_| asdu.cause() == cause::TERMINATION)
            .map(|it| it.ticket);
        match self.remove(|it| Some(it.ticket) == ended) {
            Some(Open { state: State::Confirmed(Some(asker)), .. }) => {
                self.answers.push((asker, Answer::Rtu(asdu)))
            }
            Some(open) => self.open.push(Open { state: State::Terminated(asdu), ..open }),
            None => {}
        }
    }

    /// When the next command's time is up.
    pub fn deadline(&self) -> Option<Instant> {
        self.open.iter().map(|open| open.until).min()
    }

    /// Forgets the commands whose time is up. Returns whether the RTU has left one unconfirmed.
    pub fn expire(&mut self, now: Instant) -> bool {
        let is_overdue = self.open.iter().any(|it| it.until <= now && matches!(it.state, State::Sent(_)));
        self.give_up(|open| open.until <= now, "the RTU has not answered");
        is_overdue
    }

    /// The connection to the RTU has ended.
    pub fn disconnect(&mut self) {
        self.give_up(
            |it| matches!(it.state, State::Sent(_) | State::Confirmed(_)),
            "the RTU's connection ended",
        );
    }

    fn give_up(&mut self, is_over: impl Fn(&Open<A>) -> bool, why: &str) {
        for open in self.open.extract_if(.., |open| is_over(open)) {
            if let State::Sent(asker) | State::Confirmed(Some(asker)) = open.state {
                self.answers.push((asker, Answer::InDoubt(why.into())));
            }
        }
    }

    fn remove(&mut self, is_it: impl Fn(&Open<A>) -> bool) -> Option<Open<A>> {
        self.open.iter().position(is_it).map(|at| self.open.remove(at))
    }
}

fn forgotten() -> Answer {
    Answer::InDoubt("the RTU's gateway has restarted, or was held up for long".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICKET: Ticket = Ticket([7; 16]);

    fn prepared(now: Instant) -> (Tickets<u8>, Asdu) {
        let (mut tickets, command) = (Tickets::new(), Asdu::new(&[45, 1, 6, 0, 17, 0, 1, 0, 0, 1]).unwrap());
        tickets.prepare(0, TICKET, command.clone(), Duration::ZERO, now);
        tickets.answers.clear();
        (tickets, command)
    }

    #[test]
    fn a_ticket_is_spent_by_its_first_commit_even_if_that_is_refused() {
        let now = Instant::now();
        for obstacle in [None, Some("stale")] {
            let (mut tickets, _) = prepared(now);
            assert_eq!(tickets.commit(1, TICKET, obstacle, now).is_some(), obstacle.is_none());
            assert_eq!(tickets.commit(2, TICKET, None, now), None);
            assert_eq!(tickets.answers.last(), Some(&(2, forgotten())));
        }
    }

    #[test]
    fn a_termination_is_passed_on_whether_it_comes_before_or_after_it_is_asked_for() {
        let now = Instant::now();
        for asked_after in [0, 1] {
            let (mut tickets, command) = prepared(now);
            tickets.commit(1, TICKET, None, now);
            let said = [cause::CONFIRMATION, cause::TERMINATION].map(|cause| command.mirrored(cause));
            for (at, asdu) in said.iter().enumerate() {
                tickets.hear(asdu.clone(), now);
                if at == asked_after {
                    tickets.finish(2, TICKET);
                }
            }
            assert_eq!(tickets.answers, Vec::from_iter((1..).zip(said.map(Answer::Rtu))));
            assert_eq!(tickets.deadline(), None);
        }
    }
}
