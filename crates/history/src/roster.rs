//! Who took which stream when a batch was sent. Today's topology does not say that of a receiver that has since left.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rankcast_topology::{NodeId, StreamId};

use crate::{message::Commit, segment::Opening};

/// A place in the history: a segment, and how many of its openings lie before.
pub(crate) type Place = (usize, usize);

/// A receiver's streams, if not all.
type Takes = Option<Vec<StreamId>>;

#[derive(Default)]
pub(crate) struct Roster {
    /// Those of the last opening, each with the first that said the same of it.
    present: BTreeMap<NodeId, (Takes, Place)>,
    former: Vec<Former>,
    /// The topology versions that the monitor has held.
    versions: BTreeSet<u64>,
    /// Each stream, and when the monitor learnt of its deletion, in Unix microseconds.
    streams: BTreeMap<StreamId, Option<u64>>,
}

/// A receiver that was removed, or given other streams, or whose stream was deleted.
struct Former {
    node: NodeId,
    takes: Takes,
    places: Range<Place>,
    /// When the monitor learnt of that, in Unix microseconds, and from which version.
    until: (u64, u64),
}

impl Roster {
    /// Takes each opening in turn, with the place after it.
    pub fn open(&mut self, opening: &Opening, place: Place) {
        self.versions.insert(opening.version);
        let former = |node, takes, first| Former {
            node,
            takes,
            places: first..place,
            until: (opening.since, opening.version),
        };
        for (&stream, deleted) in &mut self.streams {
            if deleted.is_none() && !opening.streams.contains_key(&stream) {
                *deleted = Some(opening.since);
                let takers = self.present.iter().filter(|(_, (takes, _))| includes(takes, stream));
                self.former
                    .extend(takers.map(|(&node, &(_, first))| former(node, Some(vec![stream]), first)));
            }
        }
        opening.streams.keys().for_each(|&stream| _ = self.streams.entry(stream).or_default());
        let left = self.present.extract_if(.., |node, (takes, _)| opening.takes.get(node) != Some(takes));
        self.former.extend(left.map(|(node, (takes, first))| former(node, takes, first)));
        for (&node, takes) in &opening.takes {
            self.present.entry(node).or_insert_with(|| (takes.clone(), place));
        }
    }

    /// The former receivers of batches that were recorded at `place`, which may be long after their commit. Each comes with whether
    /// it certainly took them. It may have left before a version that the monitor never held, and to leave it out could hide a miss.
    pub fn former(&self, stream: StreamId, commit: &Commit, place: Place) -> BTreeMap<NodeId, bool> {
        let mut former = BTreeMap::new();
        for it in self.former.iter().filter(|it| it.places.start <= place && includes(&it.takes, stream)) {
            let (may_have, has) = match commit.version {
                Some(version) => (version < it.until.1, self.versions.contains(&version)),
                None => (place < it.places.end || commit.wall < it.until.0, place < it.places.end),
            };
            if may_have {
                *former.entry(it.node).or_default() |= has;
            }
        }
        former
    }

    /// The deleted streams that may still have committed batches at `wall`.
    pub fn deleted_since(&self, wall: u64) -> impl Iterator<Item = StreamId> {
        self.streams.iter().filter(move |&(_, &deleted)| deleted > Some(wall)).map(|(&stream, _)| stream)
    }
}

fn includes(takes: &Takes, stream: StreamId) -> bool {
    takes.as_ref().is_none_or(|takes| takes.contains(&stream))
}
