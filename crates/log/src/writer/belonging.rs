//! Whether the rest of the mesh still takes this source for one of its own. A source that has been replaced hears no more
//! versions, and with its old keepers it would go on acknowledging batches that nobody gets.

use std::time::Duration;

use rankcast_wire::{Outbox, Time};

use super::Writer;
use crate::{group::SILENCE, message::Terms};

/// A keeper's version reaches its source well within this time, unless they have forked.
const SPREAD_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Belonging {
    /// The version that has dismissed this source's key.
    dismissed_by: u64,
    /// The last version under which one beyond a fork has overruled it.
    overruled_under: u64,
    /// The latest version in which a keeper knows the stream to have been sealed, or its keys changed.
    sealed_since: u64,
    /// When it, or a keeper that it hears, last had a link to a relay. It gets the benefit of the doubt at its start.
    linked_at: Option<Time>,
    /// Whether that was so in this run, and whether the keepers had long had none when they promised its epoch.
    has_been_linked: bool,
    are_keepers_isolated: bool,
    /// The latest version that those had, and until when it waits for that.
    promised_under: (u64, Time),
    /// Since when it has had none itself.
    unlinked: Option<Time>,
}

impl Belonging {
    pub fn note_sealing(&mut self, version: u64) {
        self.sealed_since = self.sealed_since.max(version);
    }

    pub fn note_promises<'a>(&mut self, mut all: impl Iterator<Item = &'a Terms> + Clone, now: Time) {
        self.promised_under = (all.clone().map(|terms| terms.version).max().unwrap_or(0), now + SPREAD_TIME);
        self.are_keepers_isolated = all.any(|terms| terms.is_isolated);
    }

    pub fn note_own_relay(&mut self, is_linked: bool, now: Time) {
        self.unlinked = self.unlinked.or(Some(now)).filter(|_| !is_linked);
        self.note_relay(is_linked, now);
    }

    /// Whether it has had no relay for longer than a link takes to come back.
    pub fn lacks_own_relay(&self, now: Time) -> bool {
        self.unlinked.is_some_and(|since| now.since(since) >= SILENCE)
    }

    pub fn note_relay(&mut self, is_linked: bool, now: Time) {
        self.has_been_linked |= is_linked;
        if is_linked || self.linked_at.is_none() {
            self.linked_at = Some(now);
        }
    }
}

impl Writer {
    /// Takes an operator's word that a version has removed this source, or replaced its key.
    pub fn dismiss(&mut self, version: u64, out: &mut Outbox) {
        self.belonging.dismissed_by = version.max(self.belonging.dismissed_by);
        self.settle(out);
    }

    /// Takes word that it must not write under this version, because of another beyond a fork.
    pub fn overrule(&mut self, version: u64, out: &mut Outbox) {
        self.belonging.overruled_under = version.max(self.belonging.overruled_under);
        self.settle(out);
    }

    /// Why it must not be the writer, until it has the version that dismissed it and the key that this lists.
    pub(super) fn dismissal(&self) -> Option<String> {
        let mesh = &self.group.mesh;
        if self.belonging.overruled_under >= mesh.version {
            let cause = "the topology has forked, and the other side has restarted this log or revoked this source's key, or has \
                         shut a reader out of the sealed stream. Sign a version with `--merge`, and apply it";
            return Some(cause.into());
        }
        let version = self.belonging.dismissed_by.max(mesh.version);
        (version > mesh.version || mesh.key(self.group.me) != Some(self.key.public())).then(|| {
            format!(
                "topology version {version} has removed this source, or given it a key that it does not use. Publish at \
                 another, and switch this one off or give it that version and key"
            )
        })
    }

    /// Why it takes no batch, if those who have been shut out since its version could read that.
    pub(super) fn stale_sealing(&self) -> Option<String> {
        let version = self.belonging.sealed_since;
        (version > self.group.mesh.version).then(|| {
            format!("this source waits for topology version {version}, which has the sealed stream's key")
        })
    }

    /// Expires nothing while a later version, which may keep batches for longer, is on its way from the keepers.
    pub(super) fn advance_expiry(&mut self, now: Time) {
        let (version, until) = self.belonging.promised_under;
        if version <= self.group.mesh.version || until <= now {
            self.expiry.advance(&self.group, now);
        }
    }

    /// Whether every quorum has a keeper that knows of a later change of groups than this source does.
    pub(super) fn has_stale_groups(&self, now: Time) -> bool {
        let own = self.group.mesh.grouped_since(self.group.id);
        self.lead().is_some_and(|lead| self.reports.have_regrouped(own, &lead.pipeline.electorate, now))
    }

    /// Its topology's version, once it has committed all that was numbered under earlier ones.
    pub(super) fn committed_version(&self) -> Option<u64> {
        let lead = self.lead()?;
        let (next, at) = lead.version_began;
        (lead.pipeline.next? >= next && lead.pipeline.confirmed? >= at).then_some(self.group.mesh.version)
    }

    /// Why it takes no batch, if no relay has been in reach for as long as the log keeps one. No dismissal may reach it either.
    pub(super) fn isolation(&self, now: Time) -> Option<String> {
        let keep = self.group.mesh.keep(self.group.id);
        let Belonging { linked_at, has_been_linked, are_keepers_isolated, .. } = self.belonging;
        ((are_keepers_isolated && !has_been_linked) || linked_at.is_some_and(|at| now.since(at) > keep)).then(|| {
            format!(
                "neither this source nor its keepers have reached a relay for {} s, so nobody would get the batch. Mend \
                 their links, or switch them off if they have been replaced",
                keep.as_secs()
            )
        })
    }
}
