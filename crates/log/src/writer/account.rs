//! What a source tells a keeper that doubts its own memory (rule 15).

use std::collections::BTreeMap;

use rankcast_topology::{NodeId, Tail};
use rankcast_wire::{Carriage, Epoch, Outbox, Time, charter::Roll};

use super::Writer;
use crate::{
    group::SILENCE,
    message::{Account, Message, News, Writing},
};

/// What a source needs for its accounts.
#[derive(Default)]
pub struct Accounts {
    /// Each keeper's latest doubt, and when it first heard of that.
    met: BTreeMap<NodeId, (u64, Time)>,
    /// The doubts that each keeper has heard of.
    repeated: BTreeMap<NodeId, Vec<u64>>,
    /// The highest fence in any report.
    highest: Epoch,
    /// See [`Writer::awake_since`].
    woke: Time,
    next_greeting: Time,
}

impl Writer {
    /// When it started, or last woke from a long pause. That may have been a restore, with its clock set right.
    fn awake_since(&self, now: Time) -> Time {
        if now.since(self.next_beat) > SILENCE {
            now
        } else {
            self.accounts.woke.max(self.started.unwrap_or(now))
        }
    }

    /// Tells the keepers which run this is, so that they need not wait out a lease for it. It is called before each beat.
    pub(super) fn greet(&mut self, out: &mut Outbox) {
        self.accounts.woke = self.awake_since(out.now);
        if out.now >= self.accounts.next_greeting {
            self.accounts.next_greeting = out.now + SILENCE / 2;
            let greeting = Message::Greeting(self.run, Tail(self.lead().is_none().then(|| self.used())));
            self.group
                .peers()
                .for_each(|keeper| self.group.send_by(Carriage::InTurn, keeper, &greeting, out));
        }
    }

    /// Notes a keeper's fence, and what it says of doubts.
    pub(super) fn note_doubts(&mut self, keeper: NodeId, fence: Epoch, news: &News, now: Time) {
        let Accounts { met, repeated, highest, .. } = &mut self.accounts;
        *highest = fence.max(*highest);
        repeated.insert(keeper, news.doubts.clone());
        match news.doubt {
            Some(doubt) if met.get(&keeper).is_none_or(|&(known, _)| known != doubt) => {
                _ = met.insert(keeper, (doubt, now))
            }
            Some(_) => {}
            None => _ = met.remove(&keeper),
        }
    }

    /// Answers each doubt that a quorum has reported. Their reports would have shown a later epoch, or that this source
    /// has gone back in time too.
    pub(super) fn give_accounts(&self, out: &mut Outbox) {
        for (&keeper, &(doubt, met)) in &self.accounts.met {
            let said = |other| match other == keeper {
                true => self.reports.report(other),
                false => self
                    .reports
                    .sound(other, out.now)
                    .filter(|_| self.accounts.repeated.get(&other).is_some_and(|it| it.contains(&doubt))),
            };
            let charter = self.reports.roll.charter.as_ref();
            if !charter.is_some_and(|charter| {
                Roll::default().is_quorum(charter, |other| Some(said(other)?.state.run))
            }) {
                continue;
            }
            let steady_since = self.group.sightings.steady_since(keeper).max(self.awake_since(out.now));
            let confirmed = self.confirmed_at().filter(|&at| at > steady_since);
            let writing = self.lead().zip(confirmed).map(|(lead, confirmed)| {
                let (tip, history, marked) = lead.pipeline.end();
                Writing { tip, history, marked, unconfirmed: out.now.since(confirmed), met }
            });
            let account = Account {
                doubt,
                run: self.run,
                claimed: self.candidacy.claimed,
                known: self.used().0.max(self.accounts.highest),
                remembered: out.now.since(steady_since),
                writing,
            };
            self.group.send(keeper, &Message::Account(account), out);
        }
    }
}
