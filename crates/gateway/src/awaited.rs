//! Which command an RTU's answer is for.
//!
//! IEC 104 numbers no command: an answer only repeats the command's contents, and may come late or out of turn. So the answers
//! to equal commands are held until each command has had one, and are certain only if they agree.

use std::collections::{BTreeSet, HashMap};

use crate::{
    asdu::{Asdu, cause},
    message::Ticket,
};

/// The commands that await their confirmations.
#[derive(Default)]
pub struct Awaited {
    by_subject: HashMap<Vec<u8>, Equals>,
    /// The common addresses that have answered with an originator. Others answer with 0.
    with_originators: HashMap<u16, Shown>,
    /// How many commands have been given.
    given: u64,
}

/// When a station has shown that it uses originators.
#[derive(PartialEq)]
enum Shown {
    OnThisConnection,
    Earlier,
    /// Earlier, and on this connection it has given an answer without one.
    Doubtful,
}

/// A command that awaits no more.
pub struct Settled {
    pub ticket: Ticket,
    /// Its answer, if the RTU answered in turn.
    pub answer: Asdu,
    /// Whether it had that answer in whatever order the RTU answered.
    pub is_certain: bool,
}

/// Commands with one [`Asdu::subject`], and the answers that may be for several of them. Both are oldest first, and each says how
/// many commands had been given by its time: an answer is for no command that was given after it.
#[derive(Default)]
struct Equals {
    commands: Vec<(Ticket, Asdu, u64)>,
    answers: Vec<(Asdu, u64)>,
}

/// What an answer says of its command, besides the subject.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Clue {
    originator: Option<u8>,
    /// Another cause rules out no deactivation, as some RTUs confirm those as they do activations.
    is_deactivation: bool,
}

impl Clue {
    fn of(answer: &Asdu, knows_originators: bool) -> Self {
        Self {
            originator: knows_originators.then_some(answer.originator()),
            is_deactivation: answer.cause() == cause::DEACTIVATION_CONFIRMATION,
        }
    }

    fn fits(self, command: &Asdu) -> bool {
        self.originator.is_none_or(|originator| originator == command.originator())
            && (!self.is_deactivation || command.cause() == cause::DEACTIVATION)
    }
}

impl Awaited {
    /// The RTU is being given this command.
    pub fn expect(&mut self, ticket: Ticket, command: &Asdu) {
        self.given += 1;
        self.by_subject.entry(command.subject()).or_default().commands.push((
            ticket,
            command.clone(),
            self.given,
        ));
    }

    /// Takes an answer. One that fits no command, as a local panel's does, is dropped.
    pub fn hear(&mut self, answer: Asdu) -> Vec<Settled> {
        if answer.originator() != 0 {
            self.with_originators.insert(answer.common_address(), Shown::OnThisConnection);
        } else if let Some(equals) = self.by_subject.get(&answer.subject())
            && equals.commands.iter().all(|(_, command, _)| command.originator() != 0)
            && let Some(shown @ Shown::Earlier) = self.with_originators.get_mut(&answer.common_address())
        {
            *shown = Shown::Doubtful;
        }
        let knows_originators = self.with_originators.contains_key(&answer.common_address());
        let (clue, given) = (Clue::of(&answer, knows_originators), self.given);
        self.settle_after(answer.subject(), knows_originators, |equals| {
            if equals.commands.iter().any(|(_, command, _)| clue.fits(command)) {
                equals.answers.push((answer, given));
            }
        })
    }

    /// This command will get no answer, so any that are held are other commands'.
    pub fn withdraw(&mut self, ticket: Ticket, command: &Asdu) -> Vec<Settled> {
        let knows_originators = self.with_originators.contains_key(&command.common_address());
        self.settle_after(command.subject(), knows_originators, |equals| {
            equals.commands.retain(|(other, ..)| *other != ticket)
        })
    }

    /// The next connection may be to another RTU.
    pub fn disconnect(&mut self) {
        self.with_originators.values_mut().for_each(|shown| *shown = Shown::Earlier);
    }

    /// This command has had no answer in time. If its station has answered only without originators since it connected, it is
    /// taken for an RTU that has none. To assume that sooner would let a local panel's answer pass for a command's.
    pub fn miss(&mut self, command: &Asdu) {
        self.with_originators
            .retain(|&station, shown| *shown != Shown::Doubtful || station != command.common_address());
    }

    fn settle_after(
        &mut self,
        subject: Vec<u8>,
        knows_originators: bool,
        change: impl FnOnce(&mut Equals),
    ) -> Vec<Settled> {
        let Some(mut equals) = self.by_subject.remove(&subject) else { return Vec::new() };
        change(&mut equals);
        let settled = std::iter::from_fn(|| equals.settle(knows_originators)).flatten().collect();
        if !equals.commands.is_empty() {
            self.by_subject.insert(subject, equals);
        }
        settled
    }
}

impl Equals {
    /// Takes out the first answers with one clue, if they are as many as the commands that they may be for.
    fn settle(&mut self, knows_originators: bool) -> Option<Vec<Settled>> {
        let clue_of = |answer: &Asdu| Clue::of(answer, knows_originators);
        let clues = BTreeSet::from_iter(self.answers.iter().map(|(answer, _)| clue_of(answer)));
        let (clue, count, given) = clues.into_iter().find_map(|clue| {
            let places = self.commands.iter().filter(|(_, command, _)| clue.fits(command)).map(|it| it.2);
            let (mut answers, places) =
                (self.answers.iter().filter(|(it, _)| clue_of(it) == clue).zip(1..), Vec::from_iter(places));
            let (&(_, given), count) =
                answers.find(|&(&(_, given), count)| places.get(count).is_none_or(|&next| given < next))?;
            Some((clue, count, given))
        })?;
        let answers = self.answers.extract_if(.., |(answer, _)| clue_of(answer) == clue).take(count);
        let answers = Vec::from_iter(answers.map(|(answer, _)| answer));
        let is_certain = answers.iter().all(|answer| answer.is_negative() == answers[0].is_negative());
        let commands =
            self.commands.extract_if(.., |(_, command, place)| clue.fits(command) && *place <= given);
        Some(
            commands
                .zip(answers)
                .map(|((ticket, ..), answer)| Settled { ticket, answer, is_certain })
                .collect(),
        )
    }
}
