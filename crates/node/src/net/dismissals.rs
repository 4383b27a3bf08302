//! Answers a source that has been removed or given a new key with its [`Dismissal`], and takes such answers. They cross
//! no link, as that source can no longer bring one up.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use rankcast_protocol::{Input, Note, lanes};
use rankcast_topology::{Dismissal, Signed};
use rankcast_wire::{Counter, Lane, Time, decode, encode};

use super::Net;
use crate::{
    clock,
    mailbox::{Class, Mail},
    worker::Worker,
};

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

fn is_due(turns: &mut BTreeMap<SocketAddr, Time>, address: SocketAddr) -> bool {
    let (turn, now) = (turns.entry(address).or_default(), clock::now());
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

impl Net {
    /// Tells whoever calls from a dismissed source's address, unless a link to there is up.
    pub(super) fn dismiss_caller(&mut self, socket: usize, from: SocketAddr) {
        let (socket, dismissed) = (&self.sockets[socket], &self.mesh.extensions.dismissed);
        let slot = || self.links.get(self.routes.get(&(socket.address, from))?);
        if dismissed.is_empty() || slot().is_some_and(|slot| slot.link.is_up()) {
            return;
        }
        let callers = || dismissed.iter().filter(|source| source.addresses.contains(&from));
        if callers().next().is_some() && is_due(&mut self.dismissals.answers, from) {
            for notice in callers().filter_map(|source| source.notice.as_ref()) {
                let datagram = [PREFIX, &encode(notice)].concat();
                let failed = socket.send(from, 0, &datagram, datagram.len()).is_err();
                self.shared.count(Counter::SendErrors, failed.into());
            }
        }
    }

    /// Stops the node's writer, if a neighbour's address brings an operator's dismissal of its key.
    pub(super) fn take_dismissal(&mut self, notice: Signed<Dismissal>, from: SocketAddr, local: &mut Worker) {
        let key = self.key.public();
        let is_worth_a_check = self.mesh.claims_to_dismiss(key, &notice)
            && self.routes.keys().any(|&(_, far)| far == from)
            && is_due(&mut self.dismissals.checks, from);
        let Some(version) = is_worth_a_check.then(|| self.mesh.awaited_version(key, notice)).flatten() else {
            return;
        };
        for lane in
            lanes(&self.mesh, self.shared.node).into_iter().filter(|lane| matches!(lane, Lane::Stream(_)))
        {
            self.offer(
                lane,
                Mail::Input(lane, Input::Note(Note::Dismissed(version))),
                Class::Notes,
                0,
                local,
            );
        }
    }
}
