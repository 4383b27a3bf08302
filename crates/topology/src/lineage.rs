//! Whether one version can have come from another. One that was signed without its history, or beside another
//! operator's, may give an id or an era a second meaning.

use std::collections::BTreeMap;

use crate::{Topology, era};

impl Topology {
    /// Checks that this version keeps the ids and eras of an `earlier` one, over any number of versions between.
    pub fn descends_from(&self, earlier: &Self) -> Result<(), String> {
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
