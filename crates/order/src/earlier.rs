//! How far other writers' heartbeats say that the log has reached. A source whose keepers have gone back in time
//! learns it from these, and may have sent later heartbeats of its own by the time that they arrive.

use rankcast_topology::LinkId;
use rankcast_wire::{Epoch, Outbox, Seq, decode};

use crate::{Head, forgeries::Forgeries, message::HeadMessage, routes::Routes};

#[derive(Default)]
pub(crate) struct EarlierWriters {
    reached: (Epoch, Seq),
    forgeries: Forgeries,
}

impl EarlierWriters {
    /// Takes a message about heads. If it is a heartbeat that goes further than any before, and not one of the
    /// epoch that this source `writes` in, returns its epoch and the number below which all was committed.
    pub fn hear(
        &mut self,
        link: LinkId,
        bytes: &[u8],
        writes: Option<Epoch>,
        routes: &Routes,
        out: &mut Outbox,
    ) -> Option<(Epoch, Seq)> {
        let HeadMessage::Beat { head, .. } = decode(bytes)? else { return None };
        let claimed = head.peek().ok()?;
        let (epoch, next) = (claimed.clock?.epoch, claimed.extent.next);
        if Some(epoch) == writes || (epoch <= self.reached.0 && next <= self.reached.1) {
            return None;
        }
        let former = |_| Head::verify_former(&head, &routes.mesh, routes.stream);
        self.forgeries
            .check(link, out, || Head::verify(head.clone(), &routes.mesh, routes.stream).or_else(former))?;
        self.reached = (self.reached.0.max(epoch), self.reached.1.max(next));
        Some((epoch, next))
    }
}
