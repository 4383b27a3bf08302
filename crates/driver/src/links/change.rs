//! Bringing the links in line with a topology, without disturbing those that it leaves alone.

use std::{collections::BTreeMap, time::Duration};

use rankcast_protocol::keeps_sessions;
use rankcast_topology::{LinkId, Mesh, Neighbour, SecretKey};
use rankcast_wire::Time;

use super::{Links, Slot, broadcast, is_former};
use crate::{Host, Mail, Report, Route, worker::Worker};

/// How soon to try again for a port that could not be bound.
const RETRY: Duration = Duration::from_secs(1);
/// A topology waits this long for a neighbour to save it and prove its new key. Flights keep to the former plan for longer.
const PROOF_WAIT: Duration = Duration::from_millis(250);

/// A topology that is not in force yet, with the node's new key if it has one.
pub(super) struct Pending {
    mesh: Mesh,
    key: Option<Box<SecretKey>>,
    pub until: Time,
}

impl<O: Clone> Links<O> {
    /// Takes a topology. Sessions move to its keys before it comes into force, so that they need not end.
    pub(super) fn prepare(
        &mut self,
        mesh: Mesh,
        key: Option<Box<SecretKey>>,
        local: &mut Worker<O>,
        host: &mut dyn Host<O>,
    ) {
        self.adopt(local, host);
        let (now, me) = (host.now(), &local.identity);
        if let Some(key) = key.as_ref().filter(|_| keeps_sessions(&me.mesh, &mesh, me.node)) {
            for slot in self.slots.values_mut() {
                slot.link.prove(now, key);
                slot.due = now;
            }
        }
        self.pending = Some(Pending { mesh, key, until: now + PROOF_WAIT });
        self.adopt_if_ready(local, host);
    }

    /// No proof is awaited if the topology shuts a neighbour out.
    pub(super) fn adopt_if_ready(&mut self, local: &mut Worker<O>, host: &mut dyn Host<O>) {
        let (Some(Pending { mesh, until, .. }), old) = (&self.pending, &local.identity.mesh) else { return };
        let neighbours = old.neighbours(local.identity.node).iter();
        let mut rekeyed = neighbours.filter(|far| mesh.key(far.node) != old.key(far.node));
        let may_wait = host.now() < *until && rekeyed.clone().all(|far| keeps_sessions(old, mesh, far.node));
        let is_awaited = |far: &Neighbour| {
            let slot = self.slots.get_mut(&far.link).filter(|slot| slot.is_up());
            slot.zip(mesh.key(far.node)).is_some_and(|(slot, key)| !slot.link.has_proved(key))
        };
        if !(may_wait && rekeyed.any(is_awaited)) {
            self.adopt(local, host);
        }
    }

    /// Puts the pending topology in force on every worker.
    fn adopt(&mut self, local: &mut Worker<O>, host: &mut dyn Host<O>) {
        let Some(Pending { mesh, key, .. }) = self.pending.take() else { return };
        let (node, old) = (local.identity.node, local.identity.mesh.clone());
        // Its lanes may start afresh, and neighbours learn that from the link going down.
        let reconnects = key.is_some() && !keeps_sessions(&old, &mesh, node);
        for id in Vec::from_iter(self.slots.keys().copied()) {
            let (Some(Slot { link, .. }), far_key) = (self.slots.get_mut(&id), mesh.far_key(node, id)) else {
                continue;
            };
            let is_revoked = link.first_key().is_some_and(|key| mesh.is_revoked(key));
            // Lanes must not take what a replaced key has sealed for the work of its successor.
            if far_key != old.far_key(node, id)
                && (is_revoked || !far_key.is_some_and(|key| link.follow_key(key)))
            {
                broadcast(|| Mail::Down(id), local, host);
            }
            if reconnects || is_revoked {
                self.send_outgoing(local, host);
                self.slots.entry(id).and_modify(|slot| slot.close(&mut self.buffer, host));
                self.dispatch(id, local, host);
            }
        }
        let key = key.unwrap_or_else(|| Box::new(local.identity.key.clone()));
        let adopt = || Mail::Adopt(mesh.clone(), key.clone());
        host.adopt(&mesh, (1..local.placement.workers).map(|worker| (worker, adopt())).collect());
        local.take(adopt(), host);
        let now = host.now();
        self.known.follow(&mesh, now);
        self.rewire(local, host);
        self.slots.values_mut().filter(|slot| slot.lingers).for_each(|slot| slot.greet(&self.known, now));
        for slot in self.slots.values_mut().filter(|_| reconnects) {
            slot.link.rekeyed(now);
        }
    }

    /// Ends the links that are not wanted as they are, or lets them linger, and adds the missing ones.
    pub fn rewire(&mut self, local: &mut Worker<O>, host: &mut dyn Host<O>) {
        self.send_outgoing(local, host);
        let (now, mut totals) = (host.now(), BTreeMap::new());
        let plan = self.known.plan(now);
        let leaves = |&id: &LinkId, slot: &mut Slot<O>| plan.slot_for(id, &slot.link) != Some(id);
        for (id, mut slot) in Vec::from_iter(self.slots.extract_if(.., leaves)) {
            broadcast(|| Mail::Down(id), local, host);
            totals.insert(id, slot.link.health());
            match plan.slot_for(id, &slot.link) {
                Some(former) => drop(self.slots.insert(former, Slot { lingers: true, ..slot })),
                None => slot.close(&mut self.buffer, host),
            }
        }
        self.retry_at = Time::NEVER;
        for (id, terms) in plan.wanted {
            if self.slots.contains_key(&id) {
                continue;
            }
            let Some((link, outlet)) = host.open_link(id, terms) else {
                self.retry_at = now + RETRY;
                continue;
            };
            link.inherit(totals.get(&id).copied().unwrap_or_default());
            let slot = Slot { link: Box::new(link), outlet, due: now, heard: now, lingers: is_former(id) };
            self.slots.insert(id, slot);
        }
        self.routes = self.slots.iter().map(|(&id, slot)| (Route::of(slot.link.terms()), id)).collect();
        let open = self.slots.iter().map(|(&id, slot)| (id, &slot.outlet)).collect();
        let unlinked = local.identity.mesh.ports_for_the_removed(local.identity.node);
        host.report(Report::Rewired { open, unlinked, known: self.known.to_bytes() });
    }
}
