//! A version is built on the last that was signed, and keeps its new ids, its eras, its revocations, its expiries
//! and its format. So a mistake that was signed and never applied outlasts its correction in `topology.toml`.

use anyhow::{Result, ensure};
use rankcast_topology::{Mesh, Topology};

use super::{Desk, changes, in_history};

impl Desk {
    /// Refuses what `next` would take from the running mesh, unless the file or a merge asks for that.
    pub(super) fn check_slips(&self, in_force: &Mesh, next: &Topology) -> Result<()> {
        let (asked, kept) = (self.compile(Some(in_force))?, self.left_by_merges(in_force, next.version)?);
        let renewed = changes::renewed(&kept, next).into_iter();
        let mut harms = Vec::from_iter(renewed.map(|thing| format!("{thing} would be added anew")));
        if next.format > asked.format.max(kept.format) {
            harms.push(format!("the format would be {0}. If that is meant, or in force elsewhere, write `format = {0}` in topology.toml and apply again", u8::from(next.format)));
        }
        for (id, stream) in &next.streams {
            let expired = next.expire_before(*id);
            if kept.streams.contains_key(id)
                && expired > asked.expire_before(*id).max(kept.expire_before(*id))
            {
                harms.push(format!("stream {} would expire its batches before {expired}. If that is meant, or in force elsewhere, write \
                     `expire_before = {expired}` in topology.toml and apply again", stream.name));
            }
            let Some((asked, before)) = asked.streams.get(id).zip(kept.streams.get(id)) else { continue };
            if stream.era > asked.era.max(before.era) {
                harms.push(format!("stream {} would go to era {}", stream.name, stream.era));
            }
            let lost = asked.former_keys.iter().filter(|signer| !stream.former_keys.contains(signer));
            for (_, key) in lost.filter(|&&(_, key)| !kept.is_revoked(key)) {
                harms.push(format!("stream {} would lose the batches that key {key} signed", stream.name));
            }
        }
        ensure!(
            harms.is_empty(),
            "nothing was applied: version {} is in force, and one that was signed since does what topology.toml does \
             not ask for:\n  {}\nTo undo that, move {} over topology.signed where you sign, and sign and apply again. \
             If it is meant, first run `rankcast topology sign --merge FILE` with the version that did it, and have \
             the same history/ where you apply",
            in_force.version,
            harms.join("\n  "),
            in_history(&self.history.0, in_force.version).display()
        );
        Ok(())
    }

    /// The version in force, without what the merges up to `last` have had to give up.
    pub(super) fn left_by_merges(&self, in_force: &Mesh, last: u64) -> Result<Topology> {
        let mut kept = Topology::clone(in_force);
        for version in in_force.version + 1..=last {
            let Some(other) = self.history.other_side(version)? else { continue };
            // A merge may be applied on its other side, too.
            let far = if other.hash() == in_force.hash() { self.history.get(version)? } else { Some(other) };
            kept = far.iter().fold(kept, |kept, far| kept.merged_with(far));
        }
        Ok(kept)
    }
}
