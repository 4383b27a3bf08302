//! What a source tells a keeper that doubts its own memory.

use rankcast_topology::NodeId;
use rankcast_wire::{Outbox, Time};

use super::Writer;
use crate::{
    group::SILENCE,
    message::{Account, Message, Writing},
};

impl Writer {
    /// When it started, or last woke from a long pause. That may have been a restore, with its clock set right.
    pub(super) fn awake_since(&self, now: Time) -> Time {
        if now.since(self.next_beat) > SILENCE { now } else { self.woke.max(self.started.unwrap_or(now)) }
    }

    /// Answers a keeper once a majority has reported its new incarnation. Their reports would have shown a later epoch,
    /// or that this source has gone back in time too.
    pub(super) fn give_account(&self, keeper: NodeId, out: &mut Outbox) {
        let Some(to) = self.roll.registered(keeper, &self.group, out.now) else { return };
        let Some(met) = self.group.sightings.met(keeper, to) else { return };
        let steady_since = self.group.sightings.steady_since().max(self.awake_since(out.now));
        let confirmed = self.confirmed_at().filter(|&at| at > steady_since);
        let writing = self.lead().zip(confirmed).map(|(lead, confirmed)| Writing {
            tip: lead.pipeline.end(),
            history: lead.pipeline.history(),
            marked: lead.pipeline.stored,
            unconfirmed: out.now.since(confirmed),
            met,
        });
        let (claimed, remembered) = (self.candidacy.claimed, out.now.since(steady_since));
        let known = self.used().0.max(self.roll.highest_ever);
        self.group.send(keeper, &Message::Account(Account { to, claimed, known, remembered, writing }), out);
    }
}
