//! Telling operators and the API's service that this source has become the writer.

use rankcast_topology::NodeId;
use rankcast_wire::{
    Counter, Epoch, Event, Outbox,
    api::{Answer, Reply, Term, Ticket},
};

use super::Writer;

#[derive(Default)]
pub struct Succession {
    /// See [`Term::succeeded`].
    pub epoch: Epoch,
    /// Whom it has taken the log from, and whether by itself, until an opening is committed.
    untold: Option<(NodeId, bool)>,
    /// The services that wait for a term other than the one that they know.
    watchers: Vec<(Ticket, Option<Term>)>,
}

impl Succession {
    /// In this epoch it continues a log that another source, or another copy of this one, has written.
    pub fn begin(&mut self, epoch: Epoch, from: NodeId, automatic: bool) {
        (self.epoch, self.untold) = (epoch, Some((from, automatic)));
    }

    pub fn watch(&mut self, ticket: Ticket, known: Option<Term>) {
        self.watchers.push((ticket, known));
    }
}

impl Writer {
    pub(super) fn announce_term(&mut self, out: &mut Outbox) {
        if let Some(epoch) = self.epoch()
            && let Some((from, automatic)) = self.succession.untold.take()
        {
            let [source, from] = [self.group.me, from].map(|node| self.group.mesh.node_name(node));
            out.count(Counter::Takeovers, 1);
            out.event(Event::Takeover {
                stream: self.group.stream.name.clone(),
                source,
                from,
                epoch,
                automatic,
            });
        }
        let epoch = self.epoch().filter(|_| self.is_current(out.now));
        let term = epoch.map(|epoch| Term { epoch, succeeded: self.succession.epoch });
        for (ticket, _) in self.succession.watchers.extract_if(.., |(_, known)| *known != term) {
            out.reply(Reply { ticket, answer: Answer::Term(term) });
        }
    }
}
