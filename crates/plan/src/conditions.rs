//! What is known of the mesh beyond its topology.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_topology::{LinkId, NodeId};

use crate::Loss;

/// The state of the mesh. A link's direction is named by the node that receives.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Conditions {
    /// Relays to use only where no other path exists.
    pub quarantined: BTreeSet<NodeId>,
    /// Named relays that plans go on using, as quarantine is off. Like a quarantined one's, their packets are not mixed.
    pub contained: BTreeSet<NodeId>,
    /// Directions that carry nothing. A plan keeps them only for those with no other path, who are
    /// then served at once when the link is back.
    pub down: BTreeSet<(LinkId, NodeId)>,
    /// Directions that are up, but withhold or falsify traffic.
    pub suspect: BTreeSet<(LinkId, NodeId)>,
    /// Those of them that bring bytes which their sender has not signed.
    pub falsifying: BTreeSet<(LinkId, NodeId)>,
    /// Directions that lose more than the topology says.
    pub loss: BTreeMap<(LinkId, NodeId), Loss>,
}

impl Conditions {
    /// Whether they say anything of a direction.
    pub(crate) fn bear_on(&self, direction: (LinkId, NodeId)) -> bool {
        [&self.down, &self.suspect, &self.falsifying].iter().any(|set| set.contains(&direction))
            || self.quarantined.contains(&direction.1)
            || self.loss.contains_key(&direction)
    }
}
