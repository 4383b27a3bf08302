//! How far other writers' heartbeats say that the log has reached. A source whose keepers have gone back in time
//! learns it from these, and may have sent later heartbeats of its own by the time that they arrive.

use rankcast_topology::LinkId;
use rankcast_wire::{Epoch, Outbox, Seq, decode};

use crate::{Head, forgeries::Forgeries, message::HeadMessage, routes::Routes};

/// What another writer's heartbeat shows.
#[derive(Clone, Copy, Debug)]
pub struct Reached {
    /// The epoch that it had opened.
    pub epoch: Epoch,
    /// The number below which it had committed everything.
    pub next: Seq,
    /// Its key has been revoked, so a thief may have signed it.
    pub revoked: bool,
}

#[derive(Default)]
pub(crate) struct EarlierWriters {
    reached: (Epoch, Seq),
    forgeries: Forgeries,
}

impl EarlierWriters {
    /// Takes a message about heads. If it is a heartbeat that goes further than any before, and not one of the
    /// epoch that this source `writes` in, returns what it shows.
    pub fn hear(
        &mut self,
        link: LinkId,
        bytes: &[u8],
        writes: Option<Epoch>,
        routes: &Routes,
        out: &mut Outbox,
    ) -> Option<Reached> {
        let HeadMessage::Beat { head, .. } = decode(bytes)? else { return None };
        let claimed = head.peek().ok()?;
        let (epoch, next) = (claimed.clock?.epoch, claimed.extent.next);
        if Some(epoch) == writes || (epoch <= self.reached.0 && next <= self.reached.1) {
            return None;
        }
        let former = |_| Head::verify_former(&head, &routes.mesh, routes.stream);
        let revoked = self.forgeries.check(link, out, || {
            let vouched = Head::verify(head.clone(), &routes.mesh, routes.stream).or_else(former);
            vouched
                .map(|_| false)
                .or_else(|_| Head::verify_revoked(&head, &routes.mesh, routes.stream).map(|_| true))
        })?;
        if revoked {
            self.forgeries.charge(link, out.now);
        } else {
            self.reached = (self.reached.0.max(epoch), self.reached.1.max(next));
        }
        Some(Reached { epoch, next, revoked })
    }
}
