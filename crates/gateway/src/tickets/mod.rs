//! The commands that an RTU's gateway has in hand. Each goes through its states once, in order.

use std::time::{Duration, Instant};

use crate::{
    asdu::{Asdu, cause},
    awaited::{Awaited, Settled},
    master::MOST_OPEN,
    message::{Answer, NEVER, NO_COMMAND, TO_CONFIRM, TO_TERMINATE, Ticket},
    precedence::{Dates, OVERTAKEN},
};

/// `A` stands for a batch that awaits its reply.
enum State<A> {
    Prepared,
    /// A command for its object that was prepared later has gone to the RTU.
    Overtaken,
    Sent(A),
    /// Nobody waits for its confirmation, which may still come.
    Overdue,
    Confirmed(Option<A>),
}

struct Open<A> {
    ticket: Ticket,
    command: Asdu,
    prepare: Dates,
    state: State<A>,
    termination: Option<Asdu>,
    until: Instant,
}

pub struct Tickets<A> {
    /// In the order of their last changes.
    open: Vec<Open<A>>,
    confirmations: Awaited,
    /// Those that await the RTU's confirmation, oldest first, and until when.
    interrogations: Vec<(A, Asdu, Instant)>,
    /// The replies to send.
    pub answers: Vec<(A, Answer)>,
    /// The commands whose confirmation is no longer expected, to strike out of the notes.
    pub closed: Vec<Ticket>,
    /// Until this time, the RTU may answer an earlier gateway's command that this one knows nothing of.
    pub blind_until: Option<Instant>,
}

impl<A> Tickets<A> {
    pub fn new(blind_until: Option<Instant>) -> Self {
        let (open, confirmations, interrogations, answers, closed) = Default::default();
        Self { open, confirmations, interrogations, answers, closed, blind_until }
    }

    /// Takes on a command that an earlier gateway gave, and that the RTU may answer `until` then.
    pub fn inherit(&mut self, ticket: Ticket, command: Asdu, until: Instant) {
        self.confirmations.expect(ticket, &command);
        let prepare = Dates { made: until, arrived: until, valid_for: Duration::ZERO };
        self.open.push(Open { ticket, command, prepare, state: State::Overdue, termination: None, until });
    }

    /// Holds a command.
    pub fn prepare(&mut self, asker: A, ticket: Ticket, command: Asdu, prepare: Dates) {
        if command.selects().is_none() {
            return self.answers.push((asker, Answer::Refused(NO_COMMAND.into())));
        } else if self.open.len() >= MOST_OPEN {
            return self.answers.push((asker, Answer::Refused("too many commands are open".into())));
        }
        // It is kept while the master's gateway waits, which a late commit can then still tell that nothing was done.
        let until = prepare.arrived + prepare.valid_for + TO_CONFIRM;
        self.open.push(Open { ticket, command, prepare, state: State::Prepared, termination: None, until });
        self.answers.push((asker, Answer::Prepared(ticket)));
    }

    /// The RTU is being given an interrogation, whose answer is of use `until` then.
    pub fn interrogate(&mut self, asker: A, interrogation: Asdu, until: Instant, now: Instant) {
        self.interrogations.retain(|&(_, _, until)| now < until);
        self.interrogations.push((asker, interrogation, until));
    }

    /// The command that an unspent ticket is for, and the times of its first batch.
    pub fn command(&self, ticket: Ticket) -> Option<(&Asdu, Dates)> {
        self.open.iter().rfind(|open| open.ticket == ticket).map(|open| (&open.command, open.prepare))
    }

    /// Spends a ticket. Returns the command to send, unless there is an `obstacle`.
    pub fn commit(&mut self, asker: A, ticket: Ticket, obstacle: Option<&str>, now: Instant) -> Option<Asdu> {
        let is_it =
            |it: &Open<A>| it.ticket == ticket && matches!(it.state, State::Prepared | State::Overtaken);
        let Some(at) = self.open.iter().position(is_it) else {
            self.answers.push((asker, forgotten()));
            return None;
        };
        let open = self.open.remove(at);
        let overtaken = matches!(open.state, State::Overtaken).then_some(OVERTAKEN);
        if let Some(obstacle) = obstacle.or(overtaken) {
            self.answers.push((asker, Answer::Refused(obstacle.into())));
            return None;
        }
        // Each master's gateway keeps its own commands in order. Only here do those of several meet.
        for earlier in &mut self.open[..at] {
            if matches!(earlier.state, State::Prepared) && earlier.command.object() == open.command.object() {
                earlier.state = State::Overtaken;
            }
        }
        // A master that cannot select cannot operate, and a selection's answer that is taken amiss moves nothing.
        let is_lost = |it: &Open<A>| {
            matches!(it.state, State::Overdue) && it.command.subject() == open.command.subject()
        };
        while open.command.selects() == Some(true)
            && let Some(lost) = self.remove(is_lost)
        {
            self.forget(&lost, now);
        }
        self.confirmations.expect(ticket, &open.command);
        let sent = Open { state: State::Sent(asker), until: now + TO_CONFIRM, ..open };
        Some(self.open.push_mut(sent).command.clone())
    }

    /// Answers with a command's termination, now or when that comes.
    pub fn finish(&mut self, asker: A, ticket: Ticket) {
        match self.remove(|it| it.ticket == ticket && matches!(it.state, State::Confirmed(None))) {
            Some(open) => self.keep_unless_done(Open { state: State::Confirmed(Some(asker)), ..open }),
            None => self.answers.push((asker, forgotten())),
        }
    }

    /// Takes what the RTU has sent, on the command's connection or a later one. Telemetry matches no command.
    pub fn hear(&mut self, asdu: Asdu, now: Instant) {
        if asdu.is_interrogation() {
            // Any answer shows that the station is on. It says nothing of how the RTU treats a command's originator.
            let is_answered = |(_, asked, until): &mut (A, Asdu, Instant)| {
                asdu.is_confirmation() && now < *until && asked.bytes()[4..] == asdu.bytes()[4..]
            };
            let answered = self.interrogations.extract_if(.., is_answered);
            self.answers.extend(answered.map(|(asker, ..)| (asker, Answer::Rtu(asdu.clone()))));
        } else if asdu.is_confirmation() {
            self.confirmations.hear(asdu).into_iter().for_each(|settled| self.confirm(settled, now));
        } else if asdu.cause() == cause::TERMINATION {
            self.terminate(asdu);
        }
    }

    fn confirm(&mut self, Settled { ticket, answer, is_certain }: Settled, now: Instant) {
        let Some(mut open) = self.remove(|it| it.ticket == ticket) else { return };
        self.closed.push(ticket);
        let is_running = open.command.operates() && !answer.is_negative();
        if let State::Sent(asker) = std::mem::replace(&mut open.state, State::Confirmed(None)) {
            // A gateway that was replaced may still have given a command while that was valid.
            let is_blind = open.command.selects() == Some(false)
                && self
                    .blind_until
                    .is_some_and(|until| open.until - TO_CONFIRM < until + open.prepare.valid_for);
            let doubt = |what| Answer::InDoubt(format!("the RTU's answer may be for an equal command{what}"));
            let answer = match (is_blind, is_certain) {
                (true, _) => doubt(" from before its gateway restarted"),
                (false, false) => doubt(""),
                (false, true) => Answer::Rtu(answer),
            };
            self.answers.push((asker, answer));
        }
        if is_running {
            // The master's gateway asks for the termination behind all the commands that it has admitted.
            self.open.push(Open { until: now + TO_TERMINATE + open.prepare.valid_for, ..open });
        }
    }

    /// It is the latest confirmed command's, as an RTU need not terminate the earlier ones. Or its confirmation is being held.
    fn terminate(&mut self, end: Asdu) {
        let fits = |it: &&Open<A>| {
            matches!(it.state, State::Sent(_) | State::Confirmed(_))
                && it.termination.is_none()
                && it.command.object() == end.object()
                && it.command.operates()
                && [0, it.command.originator()].contains(&end.originator())
                && it.command.subject() == end.subject()
        };
        let likeliest = self.open.iter().filter(fits).max_by_key(|it| match it.state {
            State::Confirmed(_) => (true, it.until - it.prepare.valid_for),
            _ => (false, it.until),
        });
        let ticket = likeliest.map(|it| it.ticket);
        if let Some(open) = self.remove(|it| Some(it.ticket) == ticket) {
            self.keep_unless_done(Open { termination: Some(end), ..open });
        }
    }

    fn keep_unless_done(&mut self, open: Open<A>) {
        match open {
            Open { state: State::Confirmed(Some(asker)), termination: Some(end), .. } => {
                self.answers.push((asker, Answer::Rtu(end)))
            }
            open => self.open.push(open),
        }
    }

    /// When the next command's time is up.
    pub fn deadline(&self) -> Option<Instant> {
        self.open.iter().map(|open| open.until).min()
    }

    /// Gives up the commands whose time is up.
    pub fn expire(&mut self, now: Instant) {
        let doubt = || Answer::InDoubt("the RTU has not answered it, or an equal command beside it".into());
        while let Some(open) = self.remove(|open| open.until <= now) {
            match open.state {
                State::Sent(asker) => {
                    self.answers.push((asker, doubt()));
                    self.confirmations.miss(&open.command);
                    self.open.push(Open {
                        state: State::Overdue,
                        until: open.until + NEVER - TO_CONFIRM,
                        ..open
                    });
                }
                State::Confirmed(Some(asker)) => self.answers.push((asker, doubt())),
                State::Overdue => self.forget(&open, now),
                _ => {}
            }
        }
    }

    /// The connection to the RTU has ended, and its selections with it.
    pub fn disconnect(&mut self, now: Instant) {
        let is_selecting =
            |it: &&mut Open<A>| matches!(it.state, State::Sent(_)) && it.command.selects() == Some(true);
        self.open.iter_mut().filter(is_selecting).for_each(|it| it.until = now);
        self.expire(now);
        self.confirmations.disconnect();
    }

    fn forget(&mut self, overdue: &Open<A>, now: Instant) {
        self.closed.push(overdue.ticket);
        // An answer that was held may have been this command's after all.
        for settled in self.confirmations.withdraw(overdue.ticket, &overdue.command) {
            self.confirm(Settled { is_certain: false, ..settled }, now);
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
mod random;

#[cfg(test)]
mod tests {
    use super::*;

    const TICKET: Ticket = Ticket([7; 16]);

    fn dates(now: Instant) -> Dates {
        Dates { made: now, arrived: now, valid_for: Duration::ZERO }
    }

    fn prepared(now: Instant) -> (Tickets<u8>, Asdu) {
        let (mut tickets, command) =
            (Tickets::new(None), Asdu::new(&[45, 1, 6, 0, 17, 0, 1, 0, 0, 1]).unwrap());
        tickets.prepare(0, TICKET, command.clone(), dates(now));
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

    #[test]
    fn a_termination_is_kept_while_its_request_waits_behind_a_burst() {
        let (now, valid_for) = (Instant::now(), Duration::from_secs(60));
        let (mut tickets, command) = (Tickets::new(None), double(OPEN, cause::ACTIVATION, 0));
        tickets.prepare(0, TICKET, command.clone(), Dates { valid_for, ..dates(now) });
        tickets.commit(1, TICKET, None, now);
        for cause in [cause::CONFIRMATION, cause::TERMINATION] {
            tickets.hear(command.mirrored(cause), now);
        }
        tickets.expire(now + valid_for);
        tickets.finish(2, TICKET);
        assert_eq!(tickets.answers.last(), Some(&(2, Answer::Rtu(command.mirrored(cause::TERMINATION)))));
    }

    const OPEN: u8 = 1;
    const CLOSE: u8 = 2;
    const YES: u8 = cause::CONFIRMATION;
    const NO: u8 = YES | 0x40;

    fn double(state: u8, cause: u8, originator: u8) -> Asdu {
        Asdu::new(&[46, 1, cause, originator, 17, 0, 1, 0, 0, state]).unwrap()
    }

    /// An RTU's gateway, whose commands are known by numbers from 1 on.
    struct Bay(Tickets<u8>, Instant);

    impl Bay {
        fn new() -> Self {
            Self(Tickets::new(None), Instant::now())
        }

        fn give(&mut self, number: u8, command: Asdu) {
            self.0.prepare(0, Ticket([number; 16]), command, dates(self.1));
            assert!(self.0.commit(number, Ticket([number; 16]), None, self.1).is_some());
        }

        fn order(&mut self, number: u8, state: u8) {
            self.give(number, double(state, cause::ACTIVATION, 0));
        }

        fn hear(&mut self, state: u8, cause: u8) {
            self.0.hear(double(state, cause, 0), self.1);
        }

        fn wait(&mut self, time: Duration) {
            self.1 += time;
            self.0.expire(self.1);
        }

        /// Each command's cause, or none if it is in doubt.
        fn told(&mut self) -> Vec<(u8, Option<u8>)> {
            let told = self.0.answers.drain(..).filter_map(|(number, answer)| match answer {
                Answer::Prepared(_) => None,
                Answer::Rtu(asdu) => Some((number, Some(asdu.bytes()[2]))),
                Answer::InDoubt(_) => Some((number, None)),
                Answer::Refused(why) => panic!("{why}"),
            });
            told.collect()
        }
    }

    #[test]
    fn a_late_answer_is_never_taken_for_the_next_commands() {
        for (next, told) in [(OPEN, Some(YES)), (CLOSE, None)] {
            let mut bay = Bay::new();
            bay.order(1, CLOSE);
            bay.wait(TO_CONFIRM);
            bay.order(2, next);
            bay.hear(CLOSE, NO);
            bay.hear(next, YES);
            bay.order(3, next);
            bay.hear(next, NO);
            assert_eq!(bay.told(), [(1, None), (2, told), (3, Some(NO))]);
        }
    }

    #[test]
    fn equal_commands_are_answered_only_if_their_answers_agree() {
        for (first, second, told) in [(YES, YES, Some(YES)), (NO, NO, Some(NO)), (NO, YES, None)] {
            let mut bay = Bay::new();
            (1..=2).for_each(|number| bay.order(number, CLOSE));
            [first, second].into_iter().for_each(|cause| bay.hear(CLOSE, cause));
            assert_eq!(bay.told(), [(1, told), (2, told)]);
        }
    }

    #[test]
    fn a_command_that_is_never_answered_casts_doubt_on_its_repeats_for_a_minute() {
        let mut bay = Bay::new();
        bay.order(1, OPEN);
        for number in 2..=5 {
            bay.wait(NEVER / 4);
            bay.order(number, OPEN);
            bay.hear(OPEN, YES);
        }
        assert_eq!(bay.told(), [(1, None), (2, None), (3, None), (4, None), (5, Some(YES))]);
    }

    #[test]
    fn an_answer_that_comes_within_a_minute_is_not_taken_for_a_repeats() {
        let mut bay = Bay::new();
        bay.order(1, OPEN);
        bay.wait(NEVER - Duration::from_millis(1));
        bay.order(2, OPEN);
        bay.hear(OPEN, NO);
        assert_eq!(bay.told(), [(1, None)]);
    }

    #[test]
    fn a_lost_selection_casts_no_doubt_on_the_next() {
        for lose in [|bay: &mut Bay| bay.wait(TO_CONFIRM), |bay: &mut Bay| bay.0.disconnect(bay.1)] {
            let (mut bay, select) = (Bay::new(), OPEN | 0x80);
            bay.order(1, select);
            lose(&mut bay);
            bay.order(2, select);
            bay.hear(select, YES);
            assert_eq!(bay.told(), [(1, None), (2, Some(YES))]);
        }
    }

    #[test]
    fn a_command_that_is_never_terminated_keeps_no_termination_from_the_next() {
        let mut bay = Bay::new();
        for number in 1..=2 {
            bay.order(number, OPEN);
            bay.hear(OPEN, YES);
            bay.0.finish(number, Ticket([number; 16]));
        }
        bay.hear(OPEN, cause::TERMINATION);
        assert_eq!(bay.told()[2..], [(2, Some(cause::TERMINATION))]);
    }

    #[test]
    fn a_local_panels_confirmation_answers_no_command() {
        let mut bay = Bay::new();
        bay.order(1, OPEN);
        bay.hear(CLOSE, NO);
        bay.0.hear(double(OPEN, NO, 9), bay.1);
        bay.hear(OPEN, YES);
        assert_eq!(bay.told(), [(1, Some(YES))]);
    }

    #[test]
    fn an_rtu_may_leave_out_the_originator_and_confirm_a_deactivation_with_either_cause() {
        for confirmation in [YES, cause::DEACTIVATION_CONFIRMATION] {
            let mut bay = Bay::new();
            bay.give(1, double(OPEN, cause::DEACTIVATION, 3));
            bay.hear(OPEN, confirmation);
            assert_eq!(bay.told(), [(1, Some(confirmation))]);
        }
    }

    #[test]
    fn an_originator_is_demanded_of_a_station_that_has_given_one_until_a_new_connection_misses_an_answer() {
        for (station, reconnects, told) in
            [(17, false, [None, None]), (18, false, [Some(YES); 2]), (17, true, [None, Some(YES)])]
        {
            let mut bay = Bay::new();
            bay.0.hear(Asdu::new(&[46, 1, YES, 3, station, 0, 1, 0, 0, CLOSE]).unwrap(), bay.1);
            if reconnects {
                bay.0.disconnect(bay.1);
            }
            for (number, state) in [(1, OPEN), (2, CLOSE)] {
                bay.give(number, double(state, cause::ACTIVATION, 3));
                bay.hear(state, YES);
                bay.wait(TO_CONFIRM);
            }
            assert_eq!(bay.told(), [(1, told[0]), (2, told[1])]);
        }
    }

    /// A local panel's equal command at the former RTU gives the same inputs, as in the next test.
    #[test]
    #[should_panic(expected = "known bug: a new RTU's answer looks like a local panel's")]
    fn the_first_command_is_confirmed_once_an_rtu_with_originators_is_replaced_by_one_without() {
        let mut bay = Bay::new();
        bay.0.hear(double(CLOSE, YES, 3), bay.1);
        bay.0.disconnect(bay.1);
        bay.give(1, double(OPEN, cause::ACTIVATION, 3));
        bay.hear(OPEN, YES);
        bay.wait(TO_CONFIRM);
        assert_eq!(bay.told(), [(1, Some(YES))], "known bug: a new RTU's answer looks like a local panel's");
    }

    #[test]
    fn an_interrogations_answer_is_its_own_stations_and_says_nothing_of_originators() {
        let mut bay = Bay::new();
        let of = |station, cause| Asdu::new(&[100, 1, cause, 3, station, 0, 0, 0, 0, 20]).unwrap();
        for station in [17, 18] {
            bay.0.interrogate(station, of(station, cause::ACTIVATION), bay.1 + TO_CONFIRM, bay.1);
        }
        for answer in [of(18, cause::TERMINATION), of(17, YES)] {
            bay.0.hear(answer, bay.1);
        }
        bay.give(1, double(OPEN, cause::ACTIVATION, 3));
        bay.hear(OPEN, YES);
        assert_eq!(bay.told(), [(17, Some(YES)), (1, Some(YES))]);
    }

    #[test]
    fn an_answer_that_is_lost_with_its_connection_lets_no_panel_answer_a_command() {
        let mut bay = Bay::new();
        bay.0.hear(double(CLOSE, YES, 3), bay.1);
        bay.give(1, double(CLOSE, cause::ACTIVATION, 3));
        bay.0.disconnect(bay.1);
        // Nor does the true answer to a command without an originator.
        bay.order(3, OPEN);
        bay.hear(OPEN, YES);
        bay.wait(TO_CONFIRM);
        bay.give(2, double(OPEN, cause::ACTIVATION, 3));
        bay.hear(OPEN, YES);
        bay.0.hear(double(OPEN, NO, 3), bay.1);
        assert_eq!(bay.told(), [(3, Some(YES)), (1, None), (2, Some(NO))]);
    }

    #[test]
    fn a_termination_is_the_latest_commands_however_long_an_earlier_one_was_valid() {
        let mut bay = Bay::new();
        bay.0.prepare(
            0,
            TICKET,
            double(OPEN, cause::ACTIVATION, 0),
            Dates { valid_for: NEVER, ..dates(bay.1) },
        );
        bay.0.commit(1, TICKET, None, bay.1);
        bay.hear(OPEN, YES);
        bay.wait(TO_CONFIRM);
        bay.order(2, OPEN);
        bay.hear(OPEN, YES);
        bay.0.finish(2, Ticket([2; 16]));
        bay.hear(OPEN, cause::TERMINATION);
        assert_eq!(bay.told()[2..], [(2, Some(cause::TERMINATION))]);
    }

    #[test]
    fn a_command_that_another_gateways_has_overtaken_is_refused() {
        let mut bay = Bay::new();
        bay.0.prepare(0, TICKET, double(CLOSE, cause::ACTIVATION, 0), dates(bay.1));
        bay.order(2, OPEN);
        assert_eq!(bay.0.commit(1, TICKET, None, bay.1), None);
        assert!(matches!(bay.0.answers.last(), Some((1, Answer::Refused(_)))));
    }

    #[test]
    fn a_publisher_gets_no_ticket_for_what_is_no_command() {
        let (mut bay, reset) = (Bay::new(), Asdu::new(&[105, 1, 6, 0, 17, 0, 0, 0, 0, 1]).unwrap());
        bay.0.prepare(0, TICKET, reset, dates(bay.1));
        assert_eq!(bay.0.commit(1, TICKET, None, bay.1), None);
    }
}
