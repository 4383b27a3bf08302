//! Random runs of an RTU that drops answers or gives them late and out of turn, behind gateways that are killed and moved.

use std::{collections::HashMap, path::Path};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::notes::{Inherited, Notes};

const STEP: Duration = Duration::from_millis(500);

/// An RTU's gateway, whose commands are known by their numbers.
struct Gateway {
    tickets: Tickets<u32>,
    notes: Notes,
    holder: u64,
}

impl Gateway {
    fn succeed(path: &Path, last_holder: Option<u64>, boot: Instant, now: Duration) -> Self {
        let holder = last_holder.unwrap_or(0) + 1;
        let (notes, Inherited { unanswered, blind_until, .. }) =
            Notes::take_over(path, holder, last_holder, now).unwrap();
        let mut tickets = Tickets::new(blind_until.map(|until| boot + until));
        unanswered
            .into_iter()
            .for_each(|(ticket, command, until)| tickets.inherit(ticket, command, boot + until));
        Self { tickets, notes, holder }
    }
}

/// Returns how many commands were given and how many answered, having checked that each answer is the command's own.
fn run(seed: u64, faults: f64) -> (u32, u32) {
    let (mut random, boot, folder) =
        (ChaCha8Rng::seed_from_u64(seed), Instant::now(), tempfile::tempdir().unwrap());
    let (path, mut now) = (folder.path().join("notes"), NEVER);
    let mut gateway = Gateway::succeed(&path, None, boot, now);
    // As its logs would show.
    gateway.tickets.blind_until = None;
    gateway.notes.set_first().unwrap();
    let (uses_originators, busy) = (random.random_bool(0.5), random.random_range(0.02..0.4));
    // What the RTU has yet to say, and when. It is never behind with equal commands for a minute on end.
    let (mut owed, mut behind_since) = (Vec::<(Duration, Asdu)>::new(), HashMap::new());
    let (mut refused, mut given, mut answered) = (HashMap::new(), 0, 0);
    for step in 0..1000 {
        now += STEP;
        gateway.tickets.expire(boot + now);
        if step < 900 && random.random_bool(busy) {
            let (originator, state) = (random.random_range(1..=2), random.random_range(1..=2));
            let command = Asdu::new(&[46, 1, cause::ACTIVATION, originator, 17, 0, 1, 0, 0, state]).unwrap();
            let (ticket, dates) =
                (Ticket::draw(0).unwrap(), Dates { made: boot, arrived: boot + now, valid_for: STEP });
            given += 1;
            gateway.tickets.prepare(given, ticket, command.clone(), dates);
            gateway.tickets.commit(given, ticket, None, boot + now).unwrap();
            gateway.notes.note(ticket, &command, now + NEVER).unwrap();
            if !random.random_bool(faults) {
                let is_refused = *refused.entry(given).or_insert(random.random_bool(0.5));
                let cause = cause::CONFIRMATION | if is_refused { 0x40 } else { 0 };
                let answer = [46, 1, cause, originator * u8::from(uses_originators), 17, 0, 1, 0, 0, state];
                if owed.iter().all(|(_, it)| it.subject() != command.subject()) {
                    behind_since.insert(state, now);
                }
                let delay = STEP * if random.random_bool(faults) { random.random_range(0..120) } else { 0 };
                owed.push((
                    (now + delay).min(behind_since[&state] + NEVER - STEP),
                    Asdu::new(&answer).unwrap(),
                ));
            }
        }
        if random.random_bool(faults / 10.0) {
            if random.random_bool(0.2) {
                std::fs::remove_file(&path).unwrap();
            }
            gateway = Gateway::succeed(&path, Some(gateway.holder), boot, now);
        }
        for (_, answer) in owed.extract_if(.., |(due, _)| *due <= now) {
            gateway.tickets.hear(answer, boot + now);
        }
        gateway.tickets.closed.drain(..).for_each(|ticket| gateway.notes.strike(ticket).unwrap());
        for (number, answer) in gateway.tickets.answers.drain(..) {
            if let Answer::Rtu(said) = answer {
                assert_eq!(
                    Some(&said.is_negative()),
                    refused.get(&number),
                    "command {number} of seed {seed}"
                );
                answered += 1;
            }
        }
    }
    (given, answered)
}

#[test]
fn no_answer_is_anothers_unless_the_rtu_is_behind_for_a_minute_on_end() {
    for faults in [0.02, 0.1, 0.3] {
        let answered: u32 = (0..300).map(|seed| run(seed, faults).1).sum();
        assert!(answered > 300, "too few answers have been checked: {answered}");
    }
}

#[test]
fn without_faults_every_command_is_answered() {
    for (given, answered) in (0..20).map(|seed| run(seed, 0.0)) {
        assert_eq!(given, answered);
    }
}
