//! Bringing the links in line with a topology, without disturbing those that it leaves alone.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rankcast_link::{Link, Terms};
use rankcast_topology::{LinkId, Mesh, SecretKey};
use rankcast_wire::LinkHealth;

use super::{Net, Outlet, Slot, Socket, advice};
use crate::{Error, clock, folder, mailbox::Mail, shared::lock, sizing, worker::Worker};

/// A link that is removed or moved stays this long, to carry the new topology to its far end.
const LINGER: Duration = Duration::from_millis(500);
/// How soon to try again for a port that could not be bound.
const RETRY: Duration = Duration::from_secs(1);

impl Net {
    pub(super) fn adopt(&mut self, mesh: Mesh, key: Option<Box<SecretKey>>, local: &mut Worker) {
        if mesh.version <= self.mesh.version {
            return;
        }
        // Lanes must not take what a replaced key has sealed for the work of its successor.
        let far_key = |mesh: &Mesh, link| mesh.far_key(self.shared.node, link);
        for &link in self.links.keys().filter(|&&link| far_key(&mesh, link) != far_key(&self.mesh, link)) {
            self.broadcast(local, || Mail::Down(link));
        }
        if let Some(key) = key.filter(|key| key.public() != self.key.public()) {
            self.key = *key;
            // The lanes start afresh, and neighbours learn that from the link going down.
            for link in self.links.keys().copied().collect::<Vec<_>>() {
                self.links.entry(link).and_modify(|slot| slot.close(&mut self.buffer));
                self.dispatch(link, local);
            }
        }
        self.mesh = mesh;
        self.load_keys();
        // Other workers get the topology before any request that a handle sends on seeing it.
        let adopt = || Mail::Adopt(self.mesh.clone(), Box::new(self.key.clone()));
        self.shared.mailboxes[1..].iter().for_each(|mailbox| mailbox.post(adopt()));
        lock(&self.shared.view).mesh = self.mesh.clone();
        local.take(adopt());
        // A key that is no longer listed may be stolen, so its links do not linger.
        self.rewire(local, |old, new| new.is_some_and(|new| new.peer != old.peer));
        self.rewire_at = Some(clock::now() + LINGER);
    }

    /// Ends the links whose terms have changed, if `urgent` says so, and adds the missing ones.
    pub(super) fn rewire(&mut self, local: &mut Worker, urgent: impl Fn(&Terms, Option<&Terms>) -> bool) {
        let stale = |&id: &LinkId, slot: &mut Slot| {
            let (old, new) = (slot.link.terms(), Terms::new(&self.mesh, self.shared.node, id));
            new.as_ref() != Some(old) && urgent(old, new.as_ref())
        };
        let ended: Vec<_> = self.links.extract_if(.., stale).collect();
        let mut totals = BTreeMap::new();
        for (id, mut slot) in ended {
            slot.close(&mut self.buffer);
            self.routes.retain(|_, link| *link != id);
            self.broadcast(local, || Mail::Down(id));
            totals.insert(id, slot.link.health());
        }
        self.rewire_at = None;
        if let Err(error) = self.add_links(&totals) {
            self.alarm("cannot_listen", None, error.to_string());
            self.rewire_at = Some(clock::now() + RETRY);
        }
        self.sockets.retain(|socket| self.routes.keys().any(|&(near, far)| socket.serves(near, far)));
    }

    /// Adds each of the topology's links that is missing, unless one that lingers has its addresses.
    pub(super) fn add_links(&mut self, totals: &BTreeMap<LinkId, LinkHealth>) -> Result<(), Error> {
        let mut outcome = Ok(());
        for terms in Terms::all(&self.mesh, self.shared.node) {
            if !self.links.contains_key(&terms.link) && !self.routes.contains_key(&(terms.near, terms.far)) {
                let health = totals.get(&terms.link).copied().unwrap_or_default();
                outcome = outcome.and(self.add_link(terms, health));
            }
        }
        outcome
    }

    fn add_link(&mut self, terms: Terms, health: LinkHealth) -> Result<(), Error> {
        let (id, socket, seed) = (terms.link, self.socket(&terms)?, crate::folder::random()?);
        self.routes.insert((terms.near, terms.far), id);
        let link = Link::new(clock::now(), terms, &self.keyring, *seed);
        link.inherit(health);
        let shaper = self.shaper.as_ref().and_then(|make| make(&self.mesh, id));
        let outlet = Arc::new(Outlet::new(&link, socket, shaper));
        self.links.insert(id, Slot { link, outlet, stirred: true, shaper_at: None });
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

    pub(super) fn load_keys(&self) {
        self.keyring.set([&self.key].into_iter().chain(&folder::other_keys(&self.shared.folder)));
    }
}
