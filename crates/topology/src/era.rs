//! Which numbers a stream may use. A position names a stream and a number, and a name can be given again.
//! So a new stream starts in an era that no deleted stream has reached.

use crate::{Format, Topology};

/// Carries eras on from `previous`, and gives new streams theirs. The file's `era` only ever raises one.
pub fn inherit(topology: &mut Topology, previous: &Topology) -> Result<(), String> {
    let fresh = fresh(previous);
    for (id, stream) in &mut topology.streams {
        let (least, first) = match previous.streams.get(id) {
            Some(before) => (before.era, previous.first_era(*id)),
            None => {
                let era =
                    u16::try_from(fresh).map_err(|_| "the deployment has no era left for a new stream")?;
                (era, era.max(stream.era))
            }
        };
        stream.era = stream.era.max(least);
        if first > 0 && topology.format >= Format::Three {
            topology.additions.first_eras.insert(*id, first);
        }
    }
    if topology.format >= Format::Three {
        let deleted = previous.streams.iter().filter(|(id, _)| !topology.streams.contains_key(id));
        topology.additions.fresh_era =
            deleted.map(|(_, stream)| u64::from(stream.era) + 1).fold(fresh, u64::max);
    }
    Ok(())
}

/// The first era that no deleted stream has reached.
pub fn fresh(topology: &Topology) -> u64 {
    let has_deleted = topology.deleted_streams().next().is_some();
    match topology.format {
        // These keep no record, but each restart of a log and each deletion took a version. Only a merge's
        // stand-in knows better.
        Format::One | Format::Two if has_deleted => topology.version.max(topology.additions.fresh_era),
        _ => topology.additions.fresh_era,
    }
}
