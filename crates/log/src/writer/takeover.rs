//! Operators' requests that this source become the writer (rule 10).

use std::time::Duration;

use rankcast_wire::{
    Epoch, Outbox, Time,
    api::{Answer, Reply, Term, Ticket},
};

use super::Writer;
use crate::group::SILENCE;

/// How long a takeover is tried for.
const TAKEOVER_TIME: Duration = Duration::from_secs(10);
/// The most that wait for an answer.
const MAX_TAKEOVERS: usize = 64;

/// The takeovers that wait. One that has been answered, even with a failure, claims nothing more.
#[derive(Default)]
pub struct Takeovers {
    /// Each with when it was asked for, oldest first.
    waiting: Vec<(Ticket, Time)>,
    /// The opening that they replace, once a quorum has shown one.
    replaces: Option<Epoch>,
}

impl Takeovers {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// The opening that a claim may replace, if a takeover waits.
    pub fn replaces(&self) -> Option<Epoch> {
        self.replaces.filter(|_| !self.is_empty())
    }
}

impl Writer {
    pub(super) fn take_over(&mut self, ticket: Ticket, out: &mut Outbox) {
        if self.takeovers.waiting.len() == MAX_TAKEOVERS {
            return out
                .reply(Reply { ticket, answer: Answer::Failed("a takeover is already under way".into()) });
        }
        self.takeovers.waiting.push((ticket, out.now));
        // At the writer it needs a new opening too, or an earlier takeover that is still on its way would undo it.
        if self.epoch().is_some() {
            self.resign("an operator has had this source take over anew", out);
        }
    }

    /// Names the opening that was the latest when the last takeover was asked for. Word of that may take a moment.
    pub(super) fn aim_takeovers(&mut self, now: Time) {
        let is_new = self.takeovers.waiting.last().is_some_and(|&(_, asked)| now.since(asked) < SILENCE);
        if is_new || self.takeovers.replaces.is_none() {
            self.takeovers.replaces = self.reports.opening;
        }
    }

    /// Answers the takeovers that have succeeded, have been overtaken or have run out of time.
    pub(super) fn answer_takeovers(&mut self, out: &mut Outbox) {
        for (ticket, asked) in std::mem::take(&mut self.takeovers.waiting) {
            let later = self.reports.best.filter(|&(epoch, writer)| {
                writer != self.group.me && self.replaces().is_some_and(|replaces| epoch > replaces)
            });
            let answer = match (self.epoch().filter(|_| self.confirmed_at() >= Some(asked)), later) {
                (Some(epoch), _) => Answer::TookOver(Term { epoch, succeeded: self.succession.epoch }),
                (None, Some((_, writer))) if out.now.since(asked) >= SILENCE => Answer::Failed(format!(
                    "nothing was taken over: {} has opened the log since this source last heard the keepers. Run it \
                     again to take over from that one",
                    self.group.mesh.node_name(writer)
                )),
                _ if out.now.since(asked) >= TAKEOVER_TIME => {
                    let why = self.reports.explain(&self.group, out.now);
                    Answer::Failed(format!(
                        "the takeover has not finished, and still may, unless another does first: {why}"
                    ))
                }
                _ => {
                    self.takeovers.waiting.push((ticket, asked));
                    continue;
                }
            };
            out.reply(Reply { ticket, answer });
        }
    }

    /// The opening that the takeovers replace. Any of an era that operators have ended will do.
    fn replaces(&self) -> Option<Epoch> {
        self.takeovers.replaces.map(|epoch| epoch.max(crate::epoch::era_floor(self.group.stream.era)))
    }
}
