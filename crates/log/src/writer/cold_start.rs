//! The wait for witnesses on keepers that have all just started, and whose disks may have been put back.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::{Mesh, NodeId, Role, StreamId};
use rankcast_wire::Time;

use super::Writer;

/// How long after its start a source waits at most, since no dead node may halt a stream. A running node's link
/// is up well within this, even if it is long and a handshake is lost.
const WITNESS_TIME: Duration = Duration::from_secs(3);
/// A relay that has just started needs a knock and a handshake, which take two round trips, before it is told anything.
const CROSSINGS: u32 = 6;

impl Writer {
    /// Until when a first claim waits for the mesh's word, if it does: while most keepers have heard no writer since they
    /// started. A mesh that shows no heartbeat of their last epoch has restarted too, and may have a witness further on.
    pub(super) fn awaits_witnesses(&mut self, now: Time) -> Option<Time> {
        let is_cold = || self.roll.present(&self.group, now, |report| report.echo.is_none());
        let latest = self.started? + WITNESS_TIME;
        if now >= latest || self.candidacy.claimed != 0 || !is_cold() {
            return None;
        }
        let heard_at = self.group.relays_heard_at();
        if heard_at >= latest || self.candidacy.shown < self.roll.committed(now).epoch {
            return Some(latest);
        }
        let group = &self.group;
        let depth = *self.candidacy.depth.get_or_insert_with(|| depth(&group.mesh, group.me, group.id));
        Some(latest.min(heard_at + CROSSINGS * depth)).filter(|&until| now < until)
    }
}

/// The declared delay from a source's relays to the furthest node that hears its stream through them.
fn depth(mesh: &Mesh, source: NodeId, stream: StreamId) -> Duration {
    let own = mesh.neighbours(source).iter().filter(|far| far.role == Role::Relay);
    let mut delays: BTreeMap<_, _> = own.map(|relay| (relay.node, Duration::ZERO)).collect();
    let mut relays = delays.clone();
    while let Some((relay, delay)) = relays.pop_first() {
        let hears = |node, role| matches!(role, Role::Relay | Role::Receiver) && mesh.carries(node, stream);
        for far in mesh.neighbours(relay).iter().filter(|far| hears(far.node, far.role)) {
            let delay = delay + mesh.links[&far.link].delay;
            if delays.get(&far.node).is_none_or(|&known| delay < known) {
                delays.insert(far.node, delay);
                relays.extend((far.role == Role::Relay).then_some((far.node, delay)));
            }
        }
    }
    delays.into_values().max().unwrap_or_default()
}
