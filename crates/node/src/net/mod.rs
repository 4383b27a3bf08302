//! The node's sockets, and what worker 0 does for its links beyond running them.

mod adopt;
pub(crate) mod advice;
mod drops;
mod outlet;
mod reader;
mod shelf;
mod socket;
mod sockets;
mod spill;
mod steering;
mod upkeep;

use std::{fs, sync::Arc};

pub(crate) use adopt::Saving;
use bytes::Bytes;
pub(crate) use outlet::{Held, Outlet};
use rankcast_driver::{Report, Route, is_former};
use rankcast_link::{Keyring, Link, Terms};
use rankcast_topology::{LinkId, Mesh, SecretKey};
use rankcast_wire::Counter;
pub(crate) use reader::Reader;
pub(crate) use socket::{Batch, READ_BYTES, Socket, listen_ahead};
pub(crate) use sockets::Sockets;
pub(crate) use steering::Steering;

use crate::{
    Error, Folder, clock,
    disk::topology::Save,
    folder::{self, Keys},
    hooks::MakeShaper,
    shared::Shared,
    sizing,
};

pub(crate) struct Net {
    shared: Arc<Shared>,
    mesh: Mesh,
    key: SecretKey,
    keys: Keys,
    keyring: Keyring,
    saving: Saving,
    /// What the folder holds of the present and former links, or soon will.
    pub(crate) known: Bytes,
    shaper: Option<Box<MakeShaper>>,
    /// Those of the topology's links.
    outlets: Vec<(LinkId, Arc<Outlet>)>,
    /// Whether a link of an earlier version is open.
    has_former_link: bool,
    upkeep: upkeep::Upkeep,
    /// Why a link could not be opened, until that has been told.
    failure: Option<Error>,
}

impl Net {
    pub(crate) fn new(
        shared: Arc<Shared>,
        folder: &Folder,
        shaper: Option<Box<MakeShaper>>,
        saving: Saving,
    ) -> Self {
        let net = Self {
            shared,
            mesh: folder.mesh.clone(),
            key: folder.key.clone(),
            keys: Keys::read(&folder.path),
            keyring: Keyring::default(),
            saving,
            // Without it, the node only lacks its former links.
            known: fs::read(folder.path.join(folder::KNOWN_LINKS)).unwrap_or_default().into(),
            shaper,
            outlets: Vec::new(),
            has_former_link: false,
            upkeep: upkeep::Upkeep::new(folder),
            failure: None,
        };
        net.show_keys();
        net
    }

    /// Whether the node can start with the links that have been opened.
    pub(crate) fn check_start(&mut self) -> Result<(), Error> {
        // A missing address is tried again, and the other links carry the traffic meanwhile. A former link can bring the
        // version that corrects any wrong address.
        let fatal = self.failure.take_if(|error| {
            !self.has_former_link && (!error.is_missing_address() || self.outlets.is_empty())
        });
        self.report_failure();
        fatal.map_or(Ok(()), Err)
    }

    pub(crate) fn open_link(&mut self, slot: LinkId, terms: Terms) -> Option<(Link, Arc<Outlet>)> {
        match self.try_open(terms) {
            Ok(opened) => return Some(opened),
            // A machine may well have lost an address that its node has left.
            Err(_) if is_former(slot) => {}
            Err(error) => _ = self.failure.get_or_insert(error),
        }
        None
    }

    fn try_open(&mut self, terms: Terms) -> Result<(Link, Arc<Outlet>), Error> {
        let purpose = format!("link {}", self.mesh.link_name(terms.link));
        let socket =
            self.shared.sockets.bind(terms.near, &self.shared).map_err(Error::listen(terms.near, purpose))?;
        let needed = sizing::socket_buffer(&self.mesh, self.shared.node);
        if let Some(advice) = advice::buffers(socket.buffer_bytes, needed) {
            self.upkeep.small_buffer = Some(advice);
            self.report_small_buffer();
        }
        let shapers =
            (0..self.shared.placement.workers).map(|_| self.shaper.as_ref()?(&self.mesh, terms.link));
        let shapers = shapers.collect::<Option<_>>().unwrap_or_default();
        let link = Link::new(clock::now(), terms, &self.keyring, *folder::random()?);
        let outlet = Arc::new(Outlet::new(&link, socket, shapers, self.shared.vm_generation));
        Ok((link, outlet))
    }

    pub(crate) fn send_unlinked(&self, Route { near, far }: Route, datagram: &[u8]) {
        let sent = self.shared.sockets.find(near).map(|socket| socket.send(far, 0, datagram, datagram.len()));
        self.shared.count(Counter::SendErrors, matches!(sent, Some(Err(_))).into());
    }

    pub(crate) fn report(&mut self, report: Report<'_, Arc<Outlet>>) {
        match report {
            Report::State(link, up) => self.report_state(link, up),
            Report::Refused(link, cause) => self.report_refusal(link, cause),
            Report::TooNarrow(link, mtu) => self.alarm("path_mtu", Some(link), advice::narrow(mtu)),
            Report::Beat(links) => self.keep_up(links),
            Report::Rewired { open, unlinked, known } => {
                let sockets = &self.shared.sockets;
                // A machine may well have lost such an address.
                unlinked.iter().for_each(|&address| _ = sockets.bind(address, &self.shared));
                sockets.keep_for(open.iter().map(|&(_, it)| it.clone()).collect(), &unlinked, &self.shared);
                self.has_former_link = open.iter().any(|&(slot, _)| is_former(slot));
                let current = open.into_iter().filter(|&(slot, _)| !is_former(slot));
                self.outlets = current.map(|(link, outlet)| (link, outlet.clone())).collect();
                if known != self.known {
                    self.known = known.clone();
                    self.saving.send(Save::Links(known));
                }
            }
        }
    }
}

impl Drop for Net {
    /// Frees the ports, as handles may outlive the node.
    fn drop(&mut self) {
        self.shared.sockets.keep_for(Vec::new(), &Default::default(), &self.shared);
    }
}
