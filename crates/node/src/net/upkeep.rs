//! What worker 0 does a few times a second, and how it reports trouble with links.

use std::collections::BTreeMap;

use rankcast_topology::LinkId;
use rankcast_wire::{Counter, LinkHealth};

use super::{Net, advice};
use crate::{Folder, certificate::Certificate, clock, shared::lock};

/// Handshakes fail for a moment whenever a topology with a new key is spreading.
const REFUSALS_BEFORE_ALARM: u32 = 10;

#[derive(Default)]
pub(super) struct Upkeep {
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
    pub(super) fn keep_up(&mut self, links: &[(LinkId, bool, LinkHealth)]) {
        self.watch_saving();
        self.watch_keys();
        self.report_failure();
        let failed = self.outlets.iter().filter_map(|(link, outlet)| Some((*link, outlet.take_errors()?)));
        for (link, (count, error)) in Vec::from_iter(failed) {
            self.shared.count(Counter::SendErrors, count);
            self.alarm("send_error", Some(link), advice::send_error(error));
        }
        self.report_small_buffer();
        let troubles = self.upkeep.certificates.iter().filter_map(|it| it.trouble(clock::wall()));
        if let Some((_, advice)) = troubles.max() {
            self.alarm("certificate", None, advice);
        }
        if let Some(watchdog) = self.shared.watchdog.get() {
            watchdog.feed();
        }
        self.shared.repeat_alarms();
        let mut view = lock(&self.shared.view);
        view.is_listed = self.mesh.key(self.shared.node) == Some(self.key.public());
        (view.links, view.at) = (links.to_vec(), clock::now());
    }

    pub(super) fn report_failure(&mut self) {
        if let Some(error) = self.failure.take() {
            self.alarm("cannot_listen", None, error.to_string());
        }
    }

    pub(super) fn report_state(&mut self, link: LinkId, up: bool) {
        self.upkeep.refusals.remove(&link);
        let state = if up { "up" } else { "down" };
        self.shared.events.log("link", format!("link {} is {state}", self.mesh.link_name(link)));
        lock(&self.shared.view).links.iter_mut().filter(|it| it.0 == link).for_each(|it| it.1 = up);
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

    /// Raises an alarm for a fault that shows again and again while it lasts.
    pub(super) fn alarm(&self, kind: &'static str, link: Option<LinkId>, detail: String) {
        let place = link.map(|link| format!("link {}: ", self.mesh.link_name(link))).unwrap_or_default();
        self.shared.alarm(kind, &place, format!("{place}{detail}"), |_| false);
    }
}
