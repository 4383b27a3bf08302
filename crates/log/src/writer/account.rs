//! What a source tells a keeper that doubts its own memory.

use rankcast_topology::NodeId;
use rankcast_wire::Outbox;

use super::Writer;
use crate::message::{Account, Message, Writing};

impl Writer {
    /// Answers a keeper once a majority has reported its new incarnation. Their reports would have shown a later epoch,
    /// or that this source has gone back in time too.
    pub(super) fn give_account(&self, keeper: NodeId, out: &mut Outbox) {
        let Some(to) = self.roll.registered(keeper, &self.group, out.now) else { return };
        let steady_since = self.group.sightings.steady_since.max(self.started.unwrap_or(out.now));
        let confirmed = self.confirmed_at().filter(|&at| at > steady_since);
        let writing = self.lead().zip(confirmed).map(|(lead, confirmed)| Writing {
            tip: lead.pipeline.end(),
            history: lead.pipeline.history(),
            marked: lead.pipeline.stored,
            unconfirmed: out.now.since(confirmed),
        });
        let (claimed, remembered) = (self.candidacy.claimed, out.now.since(steady_since));
        let known = self.used().0.max(self.roll.highest.epoch);
        self.group.send(keeper, &Message::Account(Account { to, claimed, known, remembered, writing }), out);
    }
}
