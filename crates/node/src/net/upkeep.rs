//! What worker 0 does a few times a second, and how it reports trouble with links.

use std::{collections::BTreeMap, time::Duration};

use rankcast_protocol::Input;
use rankcast_topology::LinkId;
use rankcast_wire::{Counter, Lane, Time};

use super::{Net, advice, links::is_former};
use crate::{
    Folder,
    certificate::Certificate,
    clock,
    mailbox::{Class, Mail},
    shared::lock,
    worker::Worker,
};

const EVERY: Duration = Duration::from_millis(250);
/// A lasting fault is reported again this often.
const REMIND: Duration = Duration::from_secs(300);
/// Handshakes fail for a moment whenever a topology with a new key is spreading.
const REFUSALS_BEFORE_ALARM: u32 = 10;

#[derive(Default)]
pub(super) struct Upkeep {
    pub(super) at: Time,
    alarmed: BTreeMap<(&'static str, Option<LinkId>), Time>,
    refusals: BTreeMap<LinkId, u32>,
    /// What to do about a socket whose buffer is too small, which lasts until a restart.
    pub(super) small_buffer: Option<String>,
    /// Those that the node serves with, which it reads only at its start.
    certificates: Vec<Certificate>,
}

impl Upkeep {
    pub(super) fn new(folder: &Folder) -> Self {
        Self { certificates: Certificate::all(folder), ..Self::default() }
    }
}

impl Net {
    pub(super) fn keep_up(&mut self, now: Time, local: &mut Worker) {
        self.upkeep.at = now.next_beat(EVERY, self.shared.node);
        let mut failed = Vec::new();
        for (&id, slot) in &mut self.links {
            self.shared.count(Counter::FramesShed, slot.outlet.gate.take_shed());
            self.shared.count(Counter::MessagesDropped, slot.link.take_skipped());
            failed.extend(slot.outlet.take_errors().filter(|_| !is_former(id)).map(|errors| (id, errors)));
            if slot.is_up() {
                self.known.note_up(id, now);
            }
        }
        self.watch_saving(local);
        for (link, (count, error)) in failed {
            self.shared.count(Counter::SendErrors, count);
            self.alarm("send_error", Some(link), advice::send_error(error));
        }
        self.report_small_buffer();
        let troubles = self.upkeep.certificates.iter().filter_map(|it| it.trouble(clock::wall()));
        if let Some((_, advice)) = troubles.max() {
            self.alarm("certificate", None, advice);
        }
        self.publish(now);
        let links = lock(&self.shared.view).links.iter().map(|&(link, _, health)| (link, health)).collect();
        let health = Input::Health { links, counters: Box::new(self.shared.totals()) };
        self.offer(Lane::Mesh, Mail::Input(Lane::Mesh, health), Class::Notes, 1 << 10, local);
        if let Some(watchdog) = self.shared.watchdog.get() {
            watchdog.feed();
        }
    }

    pub(super) fn publish(&self, now: Time) {
        let current = self.links.iter().filter(|(id, _)| self.mesh.links.contains_key(id));
        let links = current.map(|(&id, slot)| (id, slot.is_up(), slot.link.health())).collect();
        let mut view = lock(&self.shared.view);
        (view.links, view.at) = (links, now);
    }

    pub(super) fn report_state(&mut self, link: LinkId, up: bool) {
        self.upkeep.refusals.remove(&link);
        self.shared.count(Counter::LinkDowns, (!up).into());
        let state = if up { "up" } else { "down" };
        self.shared.events.log("link", format!("link {} is {state}", self.mesh.link_name(link)));
        self.publish(clock::now());
    }

    pub(super) fn report_refusal(&mut self, link: LinkId, cause: &str) {
        // The neighbour may expect a key that has been put in the folder since it was last read.
        self.saving.read_keys();
        let refusals = self.upkeep.refusals.entry(link).or_default();
        *refusals = refusals.saturating_add(1);
        if *refusals >= REFUSALS_BEFORE_ALARM {
            self.alarm("handshake", Some(link), advice::refusal(cause));
        }
    }

    pub(super) fn report_small_buffer(&mut self) {
        if let Some(advice) = self.upkeep.small_buffer.clone() {
            self.alarm("socket_buffer", None, advice);
        }
    }

    pub(super) fn report_narrow(&mut self, link: LinkId) {
        if let Some(slot) = self.links.get(&link) {
            self.alarm("path_mtu", Some(link), advice::narrow(slot.link.terms().mtu));
        }
    }

    /// Raises an alarm, unless it was raised lately.
    pub(super) fn alarm(&mut self, kind: &'static str, link: Option<LinkId>, detail: String) {
        let now = clock::now();
        self.upkeep.alarmed.retain(|_, &mut at| now.since(at) < REMIND);
        self.upkeep.alarmed.entry((kind, link)).or_insert_with(|| {
            let place = link.map(|link| format!("link {}: ", self.mesh.link_name(link)));
            self.shared.alarm(kind, place.unwrap_or_default() + &detail);
            now
        });
    }
}
