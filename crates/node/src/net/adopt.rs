//! Putting a new topology, and the node's key under it, in force. A version is saved first if the disk is prompt,
//! but a disk that hangs must not keep revoked neighbours in, or the node from taking what a new key signs.

use std::{
    collections::VecDeque,
    sync::mpsc::{self, Receiver, Sender, SyncSender},
};

use rankcast_driver::LinkMail;
use rankcast_topology::{Mesh, Role, SecretKey};

use super::Net;
use crate::{
    disk::topology::Save,
    mailbox::{Mail, NetMail},
};

/// How many beats of upkeep a version waits to be saved: 0.25 to 0.5 s. Beats, unlike time, stand still in a pause.
const WAIT_BEATS: u32 = 2;
/// After 2 s the disk is not merely busy.
const ALARM_BEATS: u32 = 8;
/// A receiver reads its keys every 5 s.
const KEY_BEATS: u32 = 20;

/// Worker 0's ends of the queues to the threads of [`crate::disk::topology`], which end with it.
pub(crate) struct Saving {
    saves: Sender<Save>,
    key_reads: SyncSender<()>,
    key_beats: u32,
    /// The versions that are being saved, oldest first, each with the beats that it has waited.
    unsaved: VecDeque<(Mesh, u32)>,
}

impl Saving {
    pub(crate) fn new() -> (Self, Receiver<Save>, Receiver<()>) {
        let ((saves, to_save), (key_reads, to_read)) = (mpsc::channel(), mpsc::sync_channel(1));
        (Self { saves, key_reads, key_beats: 0, unsaved: VecDeque::new() }, to_save, to_read)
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
    /// Returns what to put in force, if anything.
    pub(crate) fn take(&mut self, mail: NetMail) -> Option<LinkMail> {
        match mail {
            NetMail::Adopt(mesh) => {
                self.saving.save_topology(mesh);
                self.saving.read_keys();
                None
            }
            NetMail::Saved(mesh, key) => {
                self.saving.unsaved.pop_front();
                self.saving.read_keys();
                let mesh = if mesh.version < self.mesh.version { self.mesh.clone() } else { mesh };
                self.adopt(mesh, key.map(|key| *key))
            }
            NetMail::Overdue => self.adopt(self.newest(), None),
            // A key may not have been readable when the topology that lists it came.
            NetMail::Keys(keys) => {
                if self.is_receiver()
                    && keys.iter().map(SecretKey::public).ne(self.keys.iter().map(SecretKey::public))
                {
                    let mail = || rankcast_driver::Mail::HeldKeys(keys.iter().cloned().collect());
                    self.shared.mailboxes.iter().for_each(|mailbox| mailbox.post(Mail::Driver(mail())));
                }
                self.keys = *keys;
                self.show_keys();
                self.new_key(&self.mesh, None).and_then(|_| self.adopt(self.newest(), None))
            }
        }
    }

    /// At each beat of upkeep. The other side of a fork may wrap a sealed stream's key for one that is new in the folder,
    /// and then neither a topology nor a neighbour asks for that.
    pub(super) fn watch_keys(&mut self) {
        self.saving.key_beats = (self.saving.key_beats + 1) % KEY_BEATS;
        if self.saving.key_beats == 0 && self.is_receiver() {
            self.saving.read_keys();
        }
    }

    fn is_receiver(&self) -> bool {
        self.mesh.nodes.get(&self.shared.node).is_some_and(|node| node.role == Role::Receiver)
    }

    /// At each beat of upkeep.
    pub(super) fn watch_saving(&mut self) {
        self.saving.unsaved.iter_mut().for_each(|(_, beats)| *beats = beats.saturating_add(1));
        let Some(&(_, waited)) = self.saving.unsaved.front() else { return };
        if waited >= WAIT_BEATS {
            self.shared.mailboxes[0].post(Mail::Net(NetMail::Overdue));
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

    fn adopt(&mut self, mesh: Mesh, saved: Option<SecretKey>) -> Option<LinkMail> {
        let key = self.new_key(&mesh, saved.as_ref());
        if mesh.version <= self.mesh.version && key.is_none() {
            return None;
        }
        self.mesh = mesh;
        if let Some(key) = &key {
            // Saving is what makes it the folder's current key.
            if saved.is_none_or(|saved| saved.public() != key.public()) {
                self.saving.save_topology(self.newest());
            }
            self.key = key.clone();
            self.show_keys();
        }
        Some(LinkMail::Topology(self.mesh.clone(), key.map(Box::new)))
    }
}
