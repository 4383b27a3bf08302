//! Putting a new topology, and the node's key under it, in force. A version is saved first if the disk is prompt,
//! but a disk that hangs must not keep revoked neighbours in, or the node from taking what a new key signs.

use std::{
    collections::VecDeque,
    sync::mpsc::{self, Receiver, Sender, SyncSender},
};

use rankcast_topology::{Mesh, SecretKey};

use super::Net;
use crate::{clock, disk::topology::Save, folder::Keys, mailbox::Mail, shared::lock, worker::Worker};

/// How many beats of upkeep a version waits to be saved: 0.25 to 0.5 s. Beats, unlike time, stand still in a pause.
const WAIT_BEATS: u32 = 2;
/// After 2 s the disk is not merely busy.
const ALARM_BEATS: u32 = 8;

/// Worker 0's ends of the queues to the threads of [`crate::disk::topology`], which end with it.
pub(crate) struct Saving {
    saves: Sender<Save>,
    key_reads: SyncSender<()>,
    /// The versions that are being saved, oldest first, each with the beats that it has waited.
    unsaved: VecDeque<(Mesh, u32)>,
}

impl Saving {
    pub(crate) fn new() -> (Self, Receiver<Save>, Receiver<()>) {
        let ((saves, to_save), (key_reads, to_read)) = (mpsc::channel(), mpsc::sync_channel(1));
        (Self { saves, key_reads, unsaved: VecDeque::new() }, to_save, to_read)
    }

    pub(super) fn send(&self, save: Save) {
        // The thread is gone only once the node has stopped.
        _ = self.saves.send(save);
    }

    pub(super) fn read_keys(&self) {
        // If a read is waiting already, it will do.
        _ = self.key_reads.try_send(());
    }

    pub(super) fn save_topology(&mut self, mesh: Mesh) {
        self.send(Save::Topology(mesh.clone()));
        self.unsaved.push_back((mesh, 0));
    }
}

impl Net {
    pub(super) fn saved(&mut self, mesh: Mesh, key: Option<SecretKey>, local: &mut Worker) {
        self.saving.unsaved.pop_front();
        self.saving.read_keys();
        let mesh = if mesh.version < self.mesh.version { self.mesh.clone() } else { mesh };
        self.adopt(mesh, key, local);
    }

    /// Takes up a key that could not be read when the topology that lists it came.
    pub(super) fn keys_read(&mut self, keys: Keys, local: &mut Worker) {
        self.keys = keys;
        self.show_keys();
        if self.new_key(&self.mesh, None).is_some() {
            self.adopt(self.newest(), None, local);
        }
    }

    /// At each beat of upkeep.
    pub(super) fn watch_saving(&mut self, local: &mut Worker) {
        self.saving.unsaved.iter_mut().for_each(|(_, beats)| *beats = beats.saturating_add(1));
        let Some(&(_, waited)) = self.saving.unsaved.front() else { return };
        if waited >= WAIT_BEATS {
            self.adopt(self.newest(), None, local);
        }
        if waited >= ALARM_BEATS {
            let version = self.mesh.version;
            let detail = format!("version {version} is in force, but the disk hangs and has not saved it");
            self.alarm("topology_not_saved", None, detail);
        }
    }

    pub(super) fn show_keys(&self) {
        self.keyring.set([&self.key].into_iter().chain(self.keys.iter()));
    }

    fn newest(&self) -> Mesh {
        self.saving.unsaved.back().map_or(&self.mesh, |(newest, _)| newest).clone()
    }

    /// The key that `mesh` lists in place of the node's present one, if that is in its folder or the `saved` one.
    fn new_key(&self, mesh: &Mesh, saved: Option<&SecretKey>) -> Option<SecretKey> {
        let listed = mesh.key(self.shared.node).filter(|&listed| listed != self.key.public())?;
        saved.into_iter().chain(self.keys.iter()).find(|key| key.public() == listed).cloned()
    }

    fn adopt(&mut self, mesh: Mesh, saved: Option<SecretKey>, local: &mut Worker) {
        let key = self.new_key(&mesh, saved.as_ref());
        if mesh.version <= self.mesh.version && key.is_none() {
            return;
        }
        // Lanes must not take what a replaced key has sealed for the work of its successor.
        let far_key = |mesh: &Mesh, link| mesh.far_key(self.shared.node, link);
        for &link in self.links.keys().filter(|&&link| far_key(&mesh, link) != far_key(&self.mesh, link)) {
            self.broadcast(local, || Mail::Down(link));
        }
        self.mesh = mesh;
        if let Some(key) = key {
            // Saving is what makes it the folder's current key.
            if saved.is_none_or(|saved| saved.public() != key.public()) {
                self.saving.save_topology(self.newest());
            }
            self.key = key;
            self.show_keys();
            // The lanes start afresh, and neighbours learn that from the link going down.
            for link in self.links.keys().copied().collect::<Vec<_>>() {
                self.links.entry(link).and_modify(|slot| slot.close(&mut self.buffer));
                self.dispatch(link, local);
            }
        }
        // Other workers get the topology before any request that a handle sends on seeing it.
        let adopt = || Mail::Adopt(self.mesh.clone(), Box::new(self.key.clone()));
        self.shared.mailboxes[1..].iter().for_each(|mailbox| mailbox.post(adopt()));
        lock(&self.shared.view).mesh = self.mesh.clone();
        local.take(adopt());
        self.known.follow(&self.mesh, clock::now());
        self.rewire(local);
        self.links.values_mut().filter(|slot| slot.lingers).for_each(|slot| slot.greet(&self.known));
    }
}
