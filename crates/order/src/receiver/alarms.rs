//! Tells operators when a receiver is cut off, or losing ground.

use std::time::Duration;

use rankcast_wire::{Event, Outbox, REMIND, Time};

use crate::{heads::timing::RENEWAL, routes::Routes};

/// How often the receiver is looked at. Trouble must last from one look to the next.
const PERIOD: Duration = Duration::from_secs(2);

/// The time that the rest of the mesh gets to start.
const STARTUP: Duration = Duration::from_secs(6);

/// How a receiver stands at one look.
#[derive(Clone, Copy, Default)]
pub(super) struct Look {
    /// Nothing recent has come from the source or a keeper.
    pub cut_off: bool,
    /// The batches that a subscription waits for and the mesh has not brought, if it is behind.
    pub starved: Option<u64>,
    /// A subscription waits for the key of a sealed batch.
    pub lacks_key: bool,
}

/// Raises each alarm when its trouble begins, and again while that lasts.
#[derive(Default)]
pub(super) struct Alarms {
    next_look: Time,
    last: Option<Look>,
    told_cut_off: Option<Time>,
    told_behind: Option<Time>,
}

impl Alarms {
    pub fn deadline(&self) -> Time {
        self.next_look
    }

    pub fn look(&mut self, look: Look, routes: &Routes, out: &mut Outbox) {
        // The lane wakes for its nonce then anyway.
        self.next_look = (out.now + (PERIOD - RENEWAL / 2)).next_beat(RENEWAL, out.phase());
        // The first look is at a receiver that has only just started.
        let Some(last) = self.last.replace(look) else {
            (self.last, self.next_look) = (Some(Look::default()), out.now + STARTUP);
            return;
        };
        let now = out.now;
        self.told_cut_off.take_if(|at| !look.cut_off || now.since(*at) >= REMIND);
        self.told_behind
            .take_if(|at| (look.starved.is_none() && !look.lacks_key) || now.since(*at) >= REMIND);
        let mut raise = |kind: &str, trouble: &str| {
            let mesh = &routes.mesh;
            let links: Vec<_> =
                mesh.neighbours(routes.node).iter().map(|peer| mesh.link_name(peer.link)).collect();
            let (stream, links) = (mesh.stream_name(routes.stream), links.join(", "));
            let detail = format!("stream {stream}: {trouble}. Check {links}, and the relays beyond");
            out.event(Event::Alarm { kind: kind.into(), detail });
        };
        if look.cut_off && last.cut_off && self.told_cut_off.is_none() {
            self.told_cut_off = Some(now);
            raise("not_connected", "nothing recent comes from its source or its keepers");
        }
        if look.lacks_key && last.lacks_key && self.told_behind.is_none() {
            self.told_behind = Some(now);
            raise("falling_behind", "the topology version with a sealed batch's key has not come");
        }
        if let (Some(before), Some(lag)) = (last.starved, look.starved)
            && lag >= before
            && self.told_behind.is_none()
        {
            self.told_behind = Some(now);
            raise(
                "falling_behind",
                &format!("this receiver is {lag} batches behind, and repair is not gaining"),
            );
        }
    }
}
