//! Answers a source that has been removed or given a new key with its [`Dismissal`], and takes such answers. They cross
//! no link, as that source can no longer bring one up.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use rankcast_protocol::{Input, Note, lanes};
use rankcast_topology::{Dismissal, Mesh, Signed};
use rankcast_wire::{Lane, Time, decode, encode};

use super::{Links, offer};
use crate::{Class, Host, Mail, Route, worker::Worker};

/// Its first two bytes are a slot that no link uses.
const PREFIX: &[u8] = b"\x01\x04rankcast dismissal";
/// How often one address is answered, and how often its notices are checked. A caller knocks as often.
const GAP: Duration = Duration::from_millis(100);

/// When each address may next be answered or believed. It holds only addresses that a topology has listed.
#[derive(Default)]
pub(super) struct Dismissals {
    answers: BTreeMap<SocketAddr, Time>,
    checks: BTreeMap<SocketAddr, Time>,
}

fn is_due(turns: &mut BTreeMap<SocketAddr, Time>, address: SocketAddr, now: Time) -> bool {
    let turn = turns.entry(address).or_default();
    let is_due = *turn <= now;
    if is_due {
        *turn = now + GAP;
    }
    is_due
}

/// The notice in a datagram, if it is one.
pub(super) fn parse(datagram: &[u8]) -> Option<Signed<Dismissal>> {
    decode(datagram.strip_prefix(PREFIX)?)
}

impl<O: Clone> Links<O> {
    /// Tells whoever calls from a dismissed source's address, unless a link to there is up.
    pub(super) fn dismiss_caller(&mut self, route: Route, mesh: &Mesh, host: &mut dyn Host<O>) {
        let dismissed = &mesh.extensions.dismissed;
        let slot = || self.slots.get(self.routes.get(&route)?);
        if dismissed.is_empty() || slot().is_some_and(|slot| slot.link.is_up()) {
            return;
        }
        let callers = || dismissed.iter().filter(|source| source.addresses.contains(&route.far));
        if callers().next().is_some() && is_due(&mut self.dismissals.answers, route.far, host.now()) {
            for notice in callers().filter_map(|source| source.notice.as_ref()) {
                host.send_unlinked(route, &mut [PREFIX, &encode(notice)].concat());
            }
        }
    }

    /// Stops the node's writer, if a neighbour's address brings an operator's dismissal of its key.
    pub(super) fn take_dismissal(
        &mut self,
        notice: Signed<Dismissal>,
        from: SocketAddr,
        local: &mut Worker<O>,
        host: &mut dyn Host<O>,
    ) {
        let (mesh, key) = (&local.identity.mesh, local.identity.key.public());
        let is_worth_a_check = mesh.claims_to_dismiss(key, &notice)
            && self.routes.keys().any(|route| route.far == from)
            && is_due(&mut self.dismissals.checks, from, host.now());
        let Some(version) = is_worth_a_check.then(|| mesh.awaited_version(key, notice)).flatten() else {
            return;
        };
        for lane in lanes(mesh, local.identity.node).into_iter().filter(|it| matches!(it, Lane::Stream(_))) {
            offer(
                lane,
                Mail::Input(lane, Input::Note(Note::Dismissed(version))),
                Class::Notes,
                0,
                local,
                host,
            );
        }
    }
}
