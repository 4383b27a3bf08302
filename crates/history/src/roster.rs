//! Who took which stream when a batch was sent. Today's topology does not say that of a receiver that has since left.

use std::{collections::BTreeMap, ops::Range};

use rankcast_topology::{NodeId, StreamId};

use crate::segment::Opening;

/// A place in the history: a segment, and how many of its openings lie before.
pub(crate) type Place = (usize, usize);

/// A receiver's streams, if not all.
type Takes = Option<Vec<StreamId>>;

#[derive(Default)]
pub(crate) struct Roster {
    /// Those of the last opening, each with the first that said the same of it.
    present: BTreeMap<NodeId, (Takes, Place)>,
    former: Vec<Former>,
}

/// A receiver that was removed, or given other streams.
struct Former {
    node: NodeId,
    takes: Takes,
    places: Range<Place>,
    /// When the monitor learnt of that, in Unix microseconds.
    until: u64,
}

impl Roster {
    /// Takes each opening in turn, with the place after it.
    pub fn open(&mut self, opening: &Opening, place: Place) {
        let left = self.present.extract_if(.., |node, (takes, _)| opening.takes.get(node) != Some(takes));
        self.former.extend(left.map(|(node, (takes, first))| Former {
            node,
            takes,
            places: first..place,
            until: opening.since,
        }));
        for (&node, takes) in &opening.takes {
            self.present.entry(node).or_insert_with(|| (takes.clone(), place));
        }
    }

    /// The former receivers of a batch that was committed at `wall`, and recorded at `place`, which may be much later.
    pub fn former(&self, stream: StreamId, wall: u64, place: Place) -> impl Iterator<Item = NodeId> {
        let took = move |it: &&Former| {
            it.places.start <= place
                && (place < it.places.end || wall < it.until)
                && it.takes.as_ref().is_none_or(|takes| takes.contains(&stream))
        };
        self.former.iter().filter(took).map(|it| it.node)
    }
}
