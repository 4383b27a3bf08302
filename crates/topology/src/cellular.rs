//! Receivers on cellular lines: they have no address that a relay could call, and pay for every byte.

use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use crate::{LinkId, Mesh, NodeId, Topology};

/// How often an idle receiver with a metered link hears from the source, ties its clock and tells its progress. That takes
/// about 2 KB on two uplinks, so it leaves half of 30 MB a day for pulses. See journal/dial-out.md.
pub const METERED_PERIOD: Duration = Duration::from_secs(15);

/// What stands in a link's end for the address of a node that dials out to `far`. It tells links apart as a true one
/// does, and nothing can be sent to it, as its port is 0.
pub fn stand_in(node: NodeId, far: SocketAddr) -> SocketAddr {
    match far {
        SocketAddr::V4(_) => (Ipv4Addr::from_bits(node.0), 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::from_bits(node.0.into()), 0).into(),
    }
}

/// Whether an address is a [`stand_in`].
pub fn is_stand_in(address: SocketAddr) -> bool {
    address.port() == 0
}

impl Topology {
    /// Whether a link is to carry as little as it can while it is idle.
    pub fn is_metered(&self, link: LinkId) -> bool {
        self.extensions.metered.contains(&link)
    }
}

impl Mesh {
    /// How much longer than others a node goes without word while it is idle.
    pub fn metered_rest(&self, node: NodeId) -> Duration {
        let receives = || self.nodes.get(&node).is_some_and(|node| node.role == crate::Role::Receiver);
        let pays = receives() && self.neighbours(node).iter().any(|far| self.is_metered(far.link));
        if pays { METERED_PERIOD } else { Duration::ZERO }
    }
}
