//! Bringing the links in line with a topology, without disturbing those that it leaves alone.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::{LinkId, Mesh, SecretKey};
use rankcast_wire::Time;

use super::{Links, Slot, broadcast, is_former};
use crate::{Host, Mail, Report, Route, worker::Worker};

/// How soon to try again for a port that could not be bound.
const RETRY: Duration = Duration::from_secs(1);

impl<O: Clone> Links<O> {
    /// Puts a topology in force on every worker, with the node's new key if it has one.
    pub(super) fn adopt(
        &mut self,
        mesh: Mesh,
        key: Option<Box<SecretKey>>,
        local: &mut Worker<O>,
        host: &mut dyn Host<O>,
    ) {
        let node = local.identity.node;
        for link in Vec::from_iter(self.slots.keys().copied()) {
            // Lanes must not take what a replaced key has sealed for the work of its successor.
            if mesh.far_key(node, link) != local.identity.mesh.far_key(node, link) {
                broadcast(|| Mail::Down(link), local, host);
            }
            // The lanes start afresh, and neighbours learn that from the link going down.
            if key.is_some() {
                self.send_outgoing(local, host);
                self.slots.entry(link).and_modify(|slot| slot.close(&mut self.buffer, host));
                self.dispatch(link, local, host);
            }
        }
        let is_rekeyed = key.is_some();
        let key = key.unwrap_or_else(|| Box::new(local.identity.key.clone()));
        let adopt = || Mail::Adopt(mesh.clone(), key.clone());
        // Other workers get the topology before any request that a client sends on seeing it.
        (1..local.placement.workers).for_each(|worker| host.post(worker, adopt()));
        host.report(Report::Adopted(&mesh));
        local.take(adopt(), host);
        let now = host.now();
        self.known.follow(&mesh, now);
        self.rewire(local, host);
        self.slots.values_mut().filter(|slot| slot.lingers).for_each(|slot| slot.greet(&self.known, now));
        for slot in self.slots.values_mut().filter(|_| is_rekeyed) {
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
        host.report(Report::Rewired { open, known: self.known.to_bytes() });
    }
}
