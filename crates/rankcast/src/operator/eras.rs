//! Keeps the two sides of a split from numbering different batches in one era.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use rankcast_topology::{Mesh, NodeId, PublicKey, StreamId, Topology};

use rankcast_wire::era_start;

use super::Desk;

/// Leaves room for the other side to give its order again, a few times.
const LEAST_LEAP: u16 = 8;
/// Two sides that both leap meet once in this many. More would soon take numbers past what JSON's readers hold exactly.
const LEAPS: u8 = 64;
/// Numbers pass 2^53 at era 512. [Offsets](Topology::era_offsets) keep two sides' numbers apart, and
/// leaps only let one side go on when they meet. So they end here, which leaves over 300 orders.
const LAST_LEAP: u16 = 128;

fn keepers(topology: &Topology, stream: StreamId) -> BTreeSet<PublicKey> {
    topology.streams[&stream].keepers.iter().filter_map(|&keeper| topology.key(keeper)).collect()
}

impl Desk {
    /// The era for an order to restart a log. Keepers that it has had in this era may be running beyond a split, and
    /// be given the next one there. So unless the `founders` are among keepers that have always been the same, their
    /// keys choose a later one.
    pub fn next_era(
        &self,
        in_force: &Topology,
        next: &Topology,
        stream: StreamId,
        founders: &[NodeId],
    ) -> Result<u16> {
        let (era, present) = (in_force.streams[&stream].era, keepers(next, stream));
        let spares = founders.iter().filter(|it| !next.streams[&stream].keepers.contains(it));
        let spares = Vec::from_iter(spares.filter_map(|&spare| next.key(spare)));
        // A version that cannot be read may have had any.
        let earlier = self.history.newest_first().map(Result::ok);
        let earlier = earlier.filter(|past| past.as_ref().is_none_or(|past| past.version < in_force.version));
        let is_of_era = |past: &Mesh| {
            past.deployment == in_force.deployment
                && past.streams.get(&stream).is_some_and(|it| it.era == era)
        };
        let changed = next.has_other_founders(in_force, stream, founders)
            || earlier
                .take_while(|past| past.as_ref().is_none_or(is_of_era))
                .any(|past| past.is_none_or(|past| keepers(&past, stream) != present));
        let mixed = present.iter().chain(&spares).fold(0, |mixed, key| mixed ^ key.0[0]);
        let step = if changed && era < LAST_LEAP { LEAST_LEAP + u16::from(mixed % LEAPS) } else { 1 };
        era.checked_add(step).context("the stream has used up its eras")
    }

    /// The file as it would be with a restart of this stream's log, which allows an even number of keepers.
    pub fn as_restarted(&self, name: &str) -> Result<Topology> {
        let (mut draft, name) = (self.draft()?, name.to_lowercase());
        for stream in draft.streams.iter_mut().filter(|it| it.name.to_lowercase() == name) {
            (stream.era, stream.order) = (u16::MAX, None);
        }
        self.compile_draft(&draft, self.signed.as_ref())
    }

    /// Refuses an era that was raised by hand, and by too little, and a new stream whose first numbers have expired.
    pub(super) fn check_eras(&self, before: &Topology, next: &Topology) -> Result<()> {
        for (&id, stream) in &next.streams {
            ensure!(
                before.streams.contains_key(&id) || next.expire_before(id) <= era_start(stream.era),
                "stream {}: a new or renamed stream starts at number {}, which its `expire_before` would expire at once. \
                 Remove that line",
                stream.name,
                era_start(stream.era)
            );
            if before.streams.get(&id).is_some_and(|before| before.era < stream.era) {
                let founders =
                    Vec::from_iter(next.order(id).into_iter().flat_map(|it| it.seats.keys().copied()));
                let least = self.next_era(before, next, id, &founders)?;
                ensure!(
                    stream.era >= least,
                    "stream {}: its keepers have changed, and the former ones may be given era {} too. Set `era = {least}`",
                    stream.name,
                    stream.era
                );
            }
        }
        Ok(())
    }
}
