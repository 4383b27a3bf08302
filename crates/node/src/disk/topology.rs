//! The threads that save topologies and read keys. Each is apart from the lanes' disk work and from the other, so
//! that a write which hangs holds up neither a version nor a new key.

use std::{
    sync::mpsc::{Receiver, RecvTimeoutError},
    time::Duration,
};

use bytes::Bytes;
use rankcast_topology::Mesh;
use rankcast_wire::moves::Move;

use crate::{
    Error, folder,
    mailbox::{Mail, NetMail},
    shared::{Shared, lock},
};

pub(crate) enum Save {
    Topology(Mesh),
    /// The contents of [`folder::KNOWN_LINKS`].
    Links(Bytes),
}

/// How soon a save that failed is tried again.
const RETRY: Duration = Duration::from_secs(2);

/// `last` is the topology that the node started with.
pub(crate) fn save(shared: &Shared, mut last: Mesh, jobs: Receiver<Save>) {
    // The newest of each kind, for as long as it is not on disk.
    let (mut topology, mut links) = (None::<Mesh>, None::<Bytes>);
    let save_links = |bytes: &Bytes| folder::replace(&shared.folder.join(folder::KNOWN_LINKS), bytes);
    loop {
        match jobs.recv_timeout(if topology.is_some() || links.is_some() { RETRY } else { Duration::MAX }) {
            Ok(Save::Topology(mesh)) => {
                let key = folder::listed_key(&shared.folder, &mesh, shared.node);
                let key = key.map_err(|error| report_unlisted(shared, mesh.version, &error)).ok();
                note_moves(shared, &std::mem::replace(&mut last, mesh.clone()), &mesh);
                topology = (!save_topology(shared, &mesh)).then(|| mesh.clone());
                // It is put in force all the same, since staying behind would keep revoked neighbours in.
                shared.mailboxes[0].post(Mail::Net(NetMail::Saved(mesh, key.map(Box::new))));
            }
            Ok(Save::Links(bytes)) => {
                links = save_links(&bytes).err().map(|error| {
                    shared.events.log("link", format!("cannot save {}: {error}", folder::KNOWN_LINKS));
                    bytes
                });
            }
            Err(RecvTimeoutError::Timeout) => {
                topology.take_if(|mesh| save_topology(shared, mesh));
                links.take_if(|bytes| save_links(bytes).is_ok());
            }
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

pub(crate) fn read_keys(shared: &Shared, requests: Receiver<()>) {
    for () in requests {
        let keys = Box::new(folder::Keys::read(&shared.folder));
        shared.mailboxes[0].post(Mail::Net(NetMail::Keys(keys)));
    }
}

fn report_unlisted(shared: &Shared, version: u64, error: &Error) {
    shared.alarm("key_not_listed", version, error.to_string(), move |shared| {
        let view = lock(&shared.view);
        view.mesh.version == version && !view.is_listed
    });
}

/// A note that fails costs only an order, and only if most keepers then lose power at once.
fn note_moves(shared: &Shared, old: &Mesh, new: &Mesh) {
    for file in Move::between(old, new, shared.node).into_iter().map(Move::file) {
        if let Err(error) = folder::replace(&shared.folder.join(folder::DATA).join(&file), &[]) {
            shared.events.log("disk", format!("cannot save {file}: {error}"));
        }
    }
}

/// Saves a topology and makes its key the current one. Returns whether that worked.
fn save_topology(shared: &Shared, mesh: &Mesh) -> bool {
    let saved = folder::write_topology(&shared.folder.join(folder::TOPOLOGY), mesh).and_then(|()| {
        let key = folder::listed_key(&shared.folder, mesh, shared.node);
        key.iter().try_for_each(|key| folder::promote(&shared.folder, key))
    });
    if let Err(error) = &saved {
        // Each try raises it.
        shared.alarm("topology_not_saved", mesh.version, error.to_string(), |_| false);
    }
    saved.is_ok()
}
