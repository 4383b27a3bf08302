//! Bringing the links in line with a topology, without disturbing those that it leaves alone.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rankcast_link::{Link, Terms};
use rankcast_topology::LinkId;
use rankcast_wire::LinkHealth;

use super::{
    Net, Outlet, Slot, Socket, advice,
    links::{Plan, is_former},
};
use crate::{Error, clock, disk::topology::Save, mailbox::Mail, sizing, worker::Worker};

/// How soon to try again for a port that could not be bound.
const RETRY: Duration = Duration::from_secs(1);

impl Net {
    /// Ends the links that are not wanted as they are, or lets them linger, and adds the missing ones.
    pub(super) fn rewire(&mut self, local: &mut Worker) {
        let plan = self.known.plan(clock::now());
        let leaves = |&id: &LinkId, slot: &mut Slot| plan.slot_for(id, &slot.link) != Some(id);
        let mut totals = BTreeMap::new();
        for (id, mut slot) in Vec::from_iter(self.links.extract_if(.., leaves)) {
            let route = (slot.link.terms().near, slot.link.terms().far);
            self.broadcast(local, || Mail::Down(id));
            totals.insert(id, slot.link.health());
            if let Some(former) = plan.slot_for(id, &slot.link) {
                self.routes.insert(route, former);
                self.links.insert(former, Slot { lingers: true, ..slot });
            } else {
                slot.close(&mut self.buffer);
                self.routes.remove(&route);
            }
        }
        if let Err(error) = self.add_links(plan, &totals) {
            self.alarm("cannot_listen", None, error.to_string());
        }
        self.sockets.retain(|socket| self.routes.keys().any(|&(near, far)| socket.serves(near, far)));
    }

    /// Adds each of the plan's links that is missing. It carries on the totals of the one that it replaces.
    pub(super) fn add_links(
        &mut self,
        plan: Plan,
        totals: &BTreeMap<LinkId, LinkHealth>,
    ) -> Result<(), Error> {
        let known = self.known.to_bytes();
        if known != self.known_saved {
            self.known_saved = known.clone();
            self.saving.send(Save::Links(known));
        }
        self.retry_at = None;
        let mut outcome = Ok(());
        for (id, terms) in plan.wanted {
            if !self.links.contains_key(&id)
                && let Err(error) = self.add_link(id, terms, totals.get(&id).copied().unwrap_or_default())
            {
                self.retry_at = Some(clock::now() + RETRY);
                // A machine may well have lost an address that its node has left.
                outcome = outcome.and(if is_former(id) { Ok(()) } else { Err(error) });
            }
        }
        outcome
    }

    fn add_link(&mut self, id: LinkId, terms: Terms, health: LinkHealth) -> Result<(), Error> {
        let (socket, seed) = (self.socket(&terms)?, crate::folder::random()?);
        self.routes.insert((terms.near, terms.far), id);
        let shaper = self.shaper.as_ref().and_then(|make| make(&self.mesh, terms.link));
        let link = Link::new(clock::now(), terms, &self.keyring, *seed);
        link.inherit(health);
        let outlet = Arc::new(Outlet::new(&link, socket, shaper));
        self.links.insert(id, Slot { link, outlet, stirred: true, shaper_at: None, lingers: is_former(id) });
        Ok(())
    }

    fn socket(&mut self, terms: &Terms) -> Result<Arc<Socket>, Error> {
        let purpose = format!("link {}", self.mesh.link_name(terms.link));
        let socket = Socket::find_or_bind(&mut self.sockets, terms.near)
            .map_err(Error::listen(terms.near, purpose))?;
        let needed = sizing::socket_buffer(&self.mesh, self.shared.node);
        if let Some(advice) = advice::buffers(socket.buffer_bytes, needed) {
            self.upkeep.small_buffer = Some(advice);
            self.report_small_buffer();
        }
        if sizing::needs_own_buffer(&self.mesh, self.shared.node, terms.link, socket.buffer_bytes) {
            self.branch(&socket, terms);
        }
        Ok(socket)
    }

    /// The kernel caps each socket's buffer, so a socket for each busy link rides out a longer pause.
    pub(super) fn branch(&mut self, socket: &Socket, terms: &Terms) {
        if self.sockets.iter().any(|other| (other.address, other.only) == (terms.near, Some(terms.far))) {
            return;
        }
        // It fails while there is no route to the neighbour. The shared socket then serves the link.
        match socket.branch(terms.far) {
            Ok(branch) => self.sockets.push(Arc::new(branch)),
            Err(error) => self.shared.events.log("link", format!("no own socket for {}: {error}", terms.far)),
        }
    }
}
