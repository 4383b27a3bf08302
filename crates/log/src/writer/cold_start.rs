//! The wait for witnesses on keepers that have all just started, and whose disks may have been put back.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::{Mesh, NodeId, Role, StreamId};
use rankcast_wire::{Outbox, Time};

use super::Writer;
use crate::{
    epoch::{era, era_floor},
    group::SILENCE,
};

/// How long after its start, or its first way to a relay, a source waits at most, since no dead node may halt a stream. A running node's link
/// is up well within this, even if it is long and a handshake is lost.
pub const WITNESS_TIME: Duration = Duration::from_secs(3);
/// A relay that has just started needs a knock and a handshake, which take two round trips, before it is told anything.
const CROSSINGS: u32 = 6;

/// What a source knows of the witnesses beyond its own relays.
#[derive(Default)]
pub struct ColdStart {
    /// How long after those relays any that runs has been heard.
    further: Duration,
    /// No writer's heartbeat has come yet.
    mesh_is_silent: bool,
    /// Whether it waits until it or a keeper has a link to a relay, and when one first had.
    needs_relay: bool,
    linked: Option<Time>,
}

impl ColdStart {
    pub fn note_relay(&mut self, is_linked: bool, now: Time) {
        self.linked = self.linked.or(is_linked.then_some(now));
    }
}

impl Writer {
    /// Has a first claim wait for witnesses beyond this source's own relays too. The caller passes heartbeats to
    /// [`Writer::witness`], and calls [`Writer::heard_heartbeat`].
    pub fn with_far_witnesses(mut self) -> Self {
        let further = CROSSINGS * depth(&self.group.mesh, self.group.me, self.group.id);
        let nodes = self.group.members.iter().chain([&self.group.me]);
        let needs_relay =
            nodes.flat_map(|&node| self.group.mesh.neighbours(node)).any(|far| far.role == Role::Relay);
        self.candidacy.cold_start =
            ColdStart { further, mesh_is_silent: true, needs_relay, ..ColdStart::default() };
        self
    }

    /// A heartbeat has come, so part of the mesh remembers an earlier writer.
    pub fn heard_heartbeat(&mut self, out: &mut Outbox) {
        if std::mem::take(&mut self.candidacy.cold_start.mesh_is_silent) {
            self.settle(out);
        }
    }

    /// Until when a first claim waits for the mesh's word, if it does: while most keepers have heard no writer since they
    /// started. If they have a log of which the mesh shows nothing, that has restarted too, and a witness may be late.
    pub(super) fn awaits_witnesses(&self, now: Time) -> Option<Time> {
        self.awaits_relays(now).max(self.awaits_keepers(now))
    }

    /// A source that starts under an order hears every keeper that runs before it gives up what any may hold.
    fn awaits_keepers(&self, now: Time) -> Option<Time> {
        let until = Some(self.started? + SILENCE + 2 * self.group.longest_round_trip())
            .filter(|&until| now < until)?;
        let is_ordered = self.reports.opening.is_some_and(|epoch| era(epoch) < self.group.stream.era);
        (is_ordered && self.group.peers().any(|keeper| self.reports.report(keeper).is_none()))
            .then_some(until)
    }

    /// Whether this run has claimed nothing, and most keepers have heard no writer since they started.
    fn is_cold(&self, now: Time) -> bool {
        self.candidacy.claimed == 0 && self.reports.present(now, |_, report| report.echo.is_none())
    }

    /// Whether it would go on with a log that only the mesh can vouch for. An order begins new numbers. Keepers with no
    /// log may have lost it, unless an order names their runs: a site that is installed again looks like a new deployment.
    fn needs_witness(&self, now: Time) -> bool {
        let is_ordered =
            self.group.mesh.order(self.group.id).is_some_and(|it| it.seats.values().any(Option::is_some));
        self.candidacy.cold_start.needs_relay
            && self
                .reports
                .opening
                .is_some_and(|epoch| epoch > era_floor(self.group.stream.era) || (epoch == 0 && !is_ordered))
            && self.is_cold(now)
    }

    /// Why it claims nothing, if no witness can have been heard and no operator has asked it to.
    pub(super) fn lacks_witness(&self, now: Time) -> Option<String> {
        (self.candidacy.cold_start.linked.is_none() && self.takeovers.is_empty() && self.needs_witness(now)).then(|| {
            "the keepers have just started, and no relay is in reach to show whether their disks have lost batches. \
             Start a relay or mend its links, or else run `rankcast log restart`".into()
        })
    }

    fn awaits_relays(&self, now: Time) -> Option<Time> {
        let ColdStart { further, mesh_is_silent, linked, .. } = self.candidacy.cold_start;
        let started = self.started.filter(|_| self.is_cold(now))?;
        let latest = linked.filter(|_| self.needs_witness(now)).unwrap_or(started) + WITNESS_TIME;
        let is_unwitnessed = mesh_is_silent && self.reports.committed(now).index > 0;
        let heard_at =
            if is_unwitnessed { latest } else { self.group.relays_heard_at().min(latest) + further };
        Some(heard_at.min(latest)).filter(|&until| now < until)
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
