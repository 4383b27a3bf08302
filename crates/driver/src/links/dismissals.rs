//! Answers a source that has been removed or given a new key with its [`Dismissal`], and takes such answers. They cross
//! no link, as that source can no longer bring one up. Each ends with one of the topology's handovers, in turn, since the
//! source may never have heard of the operator who dismissed it.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use rankcast_protocol::{Input, Note, lanes};
use rankcast_topology::{Dismissal, Handover, Mesh, Operators, Signed, take_decoded};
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
    /// How often each address has been answered.
    turns: BTreeMap<SocketAddr, usize>,
    /// Whose dismissals count, and the version that this follows from.
    operators: Option<(u64, Operators)>,
}

fn is_due(turns: &mut BTreeMap<SocketAddr, Time>, address: SocketAddr, now: Time) -> bool {
    let turn = turns.entry(address).or_default();
    let is_due = *turn <= now;
    if is_due {
        *turn = now + GAP;
    }
    is_due
}

/// What follows a datagram's prefix. Release 0.5.0 neither sends nor reads the handover.
pub(super) type Notice = (Signed<Dismissal>, Option<Signed<Handover>>);

/// The notice in a datagram, if it is one.
pub(super) fn parse(datagram: &[u8]) -> Option<Notice> {
    take_decoded(datagram.strip_prefix(PREFIX)?).map(|(notice, rest)| (notice, decode(rest)))
}

impl<O: Clone> Links<O> {
    /// Tells whoever calls from a dismissed source's address, unless a link to there is up.
    pub(super) fn dismiss_caller(&mut self, route: Route, mesh: &Mesh, host: &mut dyn Host<O>) {
        let slot = || self.slots.get(self.routes.get(&route)?);
        if mesh.extensions.dismissed.is_empty() || slot().is_some_and(|slot| slot.link.is_up()) {
            return;
        }
        let callers = || mesh.dismissed_at(route.far);
        if callers().next().is_some() && is_due(&mut self.dismissals.answers, route.far, host.now()) {
            let (turn, handovers) =
                (self.dismissals.turns.entry(route.far).or_default(), &mesh.additions.handovers);
            // One turn has none, so that a handover which is too long for the path holds up no notice.
            let handover = handovers.get(*turn % (handovers.len() + 1)).map(encode).unwrap_or_default();
            *turn += 1;
            for notice in callers().filter_map(|source| source.notice.as_ref()) {
                host.send_unlinked(route, &mut [PREFIX, &encode(notice), &handover].concat());
            }
        }
    }

    /// Stops the node's writer, if a neighbour's address brings an operator's dismissal of its key.
    pub(super) fn take_dismissal(
        &mut self,
        (notice, handover): Notice,
        from: SocketAddr,
        local: &mut Worker<O>,
        host: &mut dyn Host<O>,
    ) {
        let (mesh, key) = (&local.identity.mesh, local.identity.key.public());
        self.dismissals.operators.take_if(|(version, _)| *version != mesh.version);
        let (_, operators) =
            self.dismissals.operators.get_or_insert_with(|| (mesh.version, Operators::of(mesh)));
        let handover = handover.filter(|handover| operators.would_gain_by(handover));
        let is_worth_a_check = (handover.is_some() || mesh.claims_to_dismiss(key, &notice, operators))
            && self.routes.keys().any(|route| route.far == from)
            && is_due(&mut self.dismissals.checks, from, host.now());
        if !is_worth_a_check {
            return;
        }
        handover.into_iter().for_each(|handover| _ = operators.follow(handover));
        let Some(version) = mesh.awaited_version(key, notice, operators) else { return };
        if self.known.dismissed.is_none_or(|earlier| earlier.0 != key || earlier.1 < version) {
            self.known.dismissed = Some((key, version));
            self.rewire(local, host);
        }
        self.stop_dismissed_writer(local, host);
    }

    /// Tells the node's writer of any dismissal, from this run or an earlier one.
    pub fn stop_dismissed_writer(&self, local: &mut Worker<O>, host: &mut dyn Host<O>) {
        let own = self.known.dismissed.filter(|&(key, _)| key == local.identity.key.public());
        let Some((_, version)) = own else { return };
        for lane in lanes(&local.identity.mesh, local.identity.node)
            .into_iter()
            .filter(|it| matches!(it, Lane::Stream(_)))
        {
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
