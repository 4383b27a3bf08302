//! Whether one version can have come from another. One that was signed without its history, or beside another
//! operator's, may give an id or an era a second meaning.

use std::collections::BTreeMap;

use crate::{Format, Hash, Past, PublicKey, Topology, era, handover};

/// Far more versions than anybody signs without applying one, in about a kilobyte.
const MAX_ANCESTORS: usize = 32;

/// Fills in what `topology` remembers of `previous`, if its format has room.
pub fn record(topology: &mut Topology, previous: Option<&Topology>, revoked: &[PublicKey]) {
    if topology.format < Format::Four {
        return;
    }
    let mut past = Past { revoked: revoked.iter().copied().collect(), ..Past::default() };
    if let Some(previous) = previous {
        let is_former = |key: &PublicKey| !topology.operators.contains(key) && !revoked.contains(key);
        past.former_operators = handover::all_operators(previous).filter(is_former).collect();
        let ancestors = previous.additions.past.ancestors.iter().copied().chain([previous.as_ancestor()]);
        past.ancestors = ancestors.rev().take(MAX_ANCESTORS).collect();
    }
    topology.additions.past = past;
}

impl Topology {
    /// Checks that this version keeps the revocations, ids and eras of an `earlier` one, over any number of
    /// versions between.
    pub fn descends_from(&self, earlier: &Self) -> Result<(), String> {
        if let Some(key) = earlier.additions.past.revoked.iter().find(|&&key| !self.is_revoked(key)) {
            return Err(format!("key {key} would no longer be revoked"));
        }
        let unused = earlier.unused;
        keeps_ids("node", [&self.nodes, &earlier.nodes], unused.0, |node| &node.name)?;
        keeps_ids("link", [&self.links, &earlier.links], unused.1, |link| &link.name)?;
        keeps_ids("stream", [&self.streams, &earlier.streams], unused.2, |stream| &stream.name)?;
        for (&id, stream) in &self.streams {
            let Some(namesake) = earlier.stream_named(&stream.name) else { continue };
            if u32::from(stream.era) < u32::from(earlier.streams[&namesake].era) + u32::from(namesake != id) {
                return Err(format!("stream {} would use its numbers again", stream.name));
            }
        }
        let forgets = self.unused.0 < unused.0 || self.unused.1 < unused.1 || self.unused.2 < unused.2;
        if forgets || era::fresh(self) < era::fresh(earlier) {
            return Err("it does not know of all that was deleted".into());
        }
        Ok(())
    }

    /// Whether this version was made from `earlier`, if it remembers that far back.
    pub fn was_made_from(&self, earlier: &Self) -> Option<bool> {
        let ancestors = &self.additions.past.ancestors;
        (ancestors.first()?.0 <= earlier.version).then(|| ancestors.contains(&earlier.as_ancestor()))
    }

    /// Whether the two differ in nothing but their places in the line of versions.
    pub fn says_the_same_as(&self, other: &Self) -> bool {
        let mut this = Self { version: other.version, ..self.clone() };
        this.additions.past.ancestors.clone_from(&other.additions.past.ancestors);
        this == *other
    }

    fn as_ancestor(&self) -> (u64, Hash) {
        let contents = postcard::to_stdvec(self).expect("a topology always encodes");
        (self.version, blake3::hash(&contents).into())
    }
}

fn keeps_ids<I: Ord, T>(
    kind: &str,
    [now, before]: [&BTreeMap<I, T>; 2],
    unused: I,
    name: impl Fn(&T) -> &String,
) -> Result<(), String> {
    let had =
        |id, thing| before.get(id).is_some_and(|old| name(old).to_lowercase() == name(thing).to_lowercase());
    match now.range(..unused).find(|&(id, thing)| !had(id, thing)) {
        Some((_, thing)) => Err(format!("{kind} {} would get the id of another", name(thing))),
        None => Ok(()),
    }
}
