//! The threads that save topologies and read keys. Each is apart from the lanes' disk work and from the other, so
//! that a write which hangs holds up neither a version nor a new key.

use std::sync::mpsc::Receiver;

use bytes::Bytes;
use rankcast_topology::{Mesh, SecretKey};

use crate::{
    Error, folder,
    mailbox::{Mail, NetMail},
    shared::Shared,
};

pub(crate) enum Save {
    Topology(Mesh),
    /// The contents of [`folder::KNOWN_LINKS`].
    Links(Bytes),
}

pub(crate) fn save(shared: &Shared, jobs: Receiver<Save>) {
    for job in jobs {
        match job {
            Save::Topology(mesh) => {
                let key = save_topology(shared, &mesh).map(Box::new);
                shared.mailboxes[0].post(Mail::Net(NetMail::Saved(mesh, key)));
            }
            Save::Links(bytes) => {
                if let Err(error) = folder::replace(&shared.folder.join(folder::KNOWN_LINKS), &bytes) {
                    shared.events.log("link", format!("cannot save {}: {error}", folder::KNOWN_LINKS));
                }
            }
        }
    }
}

pub(crate) fn read_keys(shared: &Shared, requests: Receiver<()>) {
    for () in requests {
        let keys = Box::new(folder::Keys::read(&shared.folder));
        shared.mailboxes[0].post(Mail::Net(NetMail::Keys(keys)));
    }
}

/// Saves a topology, and returns the node's key under it. A version that cannot be saved is still
/// put in force, since staying behind would keep revoked neighbours in.
fn save_topology(shared: &Shared, mesh: &Mesh) -> Option<SecretKey> {
    let alarm = |kind| move |error: Error| shared.alarm(kind, error.to_string());
    let key = folder::listed_key(&shared.folder, mesh, shared.node).map_err(alarm("key_not_listed")).ok();
    folder::write_topology(&shared.folder.join(folder::TOPOLOGY), mesh)
        .and_then(|()| key.iter().try_for_each(|key| folder::promote(&shared.folder, key)))
        .unwrap_or_else(alarm("topology_not_saved"));
    key
}
