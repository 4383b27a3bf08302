//! The streams that a source has sent before. A question about a publisher that names no stream may mean any of them.

use std::collections::BTreeSet;

use crate::{NodeId, StreamId, Topology};

impl Topology {
    /// The streams that a node may have signed for earlier. Format 4 forgets one with the stream, or with the node's key.
    pub fn streams_left_by(&self, node: NodeId) -> impl Iterator<Item = StreamId> {
        self.former_sources().filter(move |&(source, _)| source == node).map(|(_, stream)| stream)
    }

    fn former_sources(&self) -> impl Iterator<Item = (NodeId, StreamId)> {
        let by_key =
            self.streams.iter().flat_map(|(&id, it)| it.former_keys.iter().map(move |&(node, _)| (node, id)));
        by_key.chain(self.extensions.left.iter().copied())
    }

    /// Remembers the streams that this version's nodes sent under an `earlier` one, and no longer do.
    pub(crate) fn record_moves(&mut self, earlier: &Self) {
        let sent =
            earlier.streams.iter().flat_map(|(&id, it)| it.sources.iter().map(move |&node| (node, id)));
        let has_left =
            |&(node, id): &_| self.nodes.contains_key(&node) && self.source_key(id, node).is_none();
        let left: BTreeSet<_> = sent.chain(earlier.former_sources()).filter(has_left).collect();
        self.extensions.left.extend(left);
    }
}
