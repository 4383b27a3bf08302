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
    /// It comes from a disk, which may have been put back with the log's.
    pub is_recalled: bool,
}

#[derive(Default)]
pub(crate) struct EarlierWriters {
    reached: (Epoch, Seq),
    /// The same, by heartbeats from disks.
    recalled: (Epoch, Seq),
    /// The epoch of this run's last heartbeat, and its least serial in that.
    own: (Option<Epoch>, u64),
    forgeries: Forgeries,
}

impl EarlierWriters {
    /// Takes note of a heartbeat that this run has signed.
    pub fn note_own(&mut self, epoch: Option<Epoch>, serial: u64) {
        self.own = (epoch, if self.own.0 == epoch { self.own.1.min(serial) } else { serial });
    }

    /// Takes a message about heads. If it is a heartbeat that goes further than any before, and not this run's own in the
    /// epoch that it `writes` in, returns what it shows.
    pub fn hear(
        &mut self,
        link: LinkId,
        bytes: &[u8],
        writes: Option<Epoch>,
        routes: &Routes,
        out: &mut Outbox,
    ) -> Option<Reached> {
        let (head, is_recalled, reached) = match decode(bytes)? {
            HeadMessage::Beat { head, .. } => (head, false, &mut self.reached),
            HeadMessage::Recalled(head) => (head, true, &mut self.recalled),
            _ => return None,
        };
        let claimed = head.peek().ok()?;
        let (epoch, next) = (claimed.clock?.epoch, claimed.extent.next);
        // Keepers that were put back grant the same epochs again.
        let is_from_before = self.own.0 == writes && (1..self.own.1).contains(&claimed.serial);
        let is_own = Some(epoch) == writes && claimed.signer == routes.node && !is_from_before;
        if is_own || (epoch <= reached.0 && next <= reached.1) {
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
            *reached = (reached.0.max(epoch), reached.1.max(next));
        }
        Some(Reached { epoch, next, revoked, is_recalled })
    }
}
