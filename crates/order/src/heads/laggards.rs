//! Heartbeats for relays that hear them late. Such a relay cannot tell that its feed is late too, so it would take the
//! blame for the link before it. A receiver with a faster way shows it how far the log has got.
//!
//! These copies only date the feed. They are signed, so nobody can make a sound link look late with them, and they
//! stay off the board, where they would make the relay's only route for repairs look dead.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::{LinkId, Role, Signed, Verified};
use rankcast_wire::{Outbox, Seq, Time, Topic, encode};

use crate::{Head, message::HeadMessage, routes::Routes};

/// Longer than a relay holds news back for its own beat, and under half of what makes a feed late at a receiver.
const LAG: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Uplink {
    /// News that it has yet to bring, and when this node had that.
    owed: Option<(Seq, Time)>,
    /// Whether the last that it owed came late. It then gets news at once.
    lags: bool,
    /// Whether there is news that it has neither brought nor been sent.
    untold: bool,
}

impl Uplink {
    fn due(&self) -> Option<Time> {
        let (_, since) = self.owed.filter(|_| self.untold)?;
        Some(if self.lags { since } else { since + LAG })
    }
}

/// A receiver's account of which uplinks are behind with heartbeats.
#[derive(Default)]
pub(super) struct Laggards {
    /// The first heartbeat that reached as far as any has, and when it came.
    newest: Option<(Verified<Head>, Time)>,
    uplinks: BTreeMap<LinkId, Uplink>,
}

impl Laggards {
    /// Takes a heartbeat that is new on the board.
    pub fn news(&mut self, head: &Verified<Head>, routes: &Routes, now: Time) {
        if self.newest.as_ref().is_some_and(|(newest, _)| head.extent.next <= newest.extent.next) {
            return;
        }
        self.newest = Some((head.clone(), now));
        for (link, _) in routes.peers().filter(|(_, peer)| peer.role == Role::Relay) {
            let uplink = self.uplinks.entry(link).or_default();
            uplink.owed.get_or_insert((head.extent.next, now));
            uplink.untold = true;
        }
    }

    /// A link has brought a heartbeat that says that the log reaches `next`.
    pub fn brought(&mut self, link: LinkId, next: Seq, now: Time) {
        if let Some(uplink) = self.uplinks.get_mut(&link)
            && let Some((_, since)) = uplink.owed.filter(|&(owed, _)| owed <= next)
        {
            let newest = self.newest.as_ref().map(|(head, at)| (head.extent.next, *at));
            (uplink.lags, uplink.owed) = (now.since(since) >= LAG, newest.filter(|&(owed, _)| next < owed));
        }
    }

    /// A link came up or went down.
    pub fn link(&mut self, link: LinkId) {
        self.uplinks.remove(&link);
    }

    pub fn flush(&mut self, out: &mut Outbox) {
        let Some((head, _)) = &self.newest else { return };
        for (&link, uplink) in &mut self.uplinks {
            if uplink.due().is_some_and(|due| due <= out.now) {
                uplink.untold = false;
                send(head.signed(), [link], out);
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.uplinks.values().filter_map(Uplink::due).min()
    }
}

pub(super) fn send(head: &Signed<Head>, links: impl IntoIterator<Item = LinkId>, out: &mut Outbox) {
    let bytes = encode(&HeadMessage::Ahead(head.clone()));
    links.into_iter().for_each(|link| out.send_bytes(link, Topic::Head, bytes.clone()));
}
