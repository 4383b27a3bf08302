//! How much of the way back one receiver may take, in tokens.

use rankcast_topology::{Link, Mesh, Role, StreamId};
use rankcast_wire::Budget;

/// A receipt fits in one token, which so also stands for the work of passing a letter on.
pub(crate) const TOKEN_BYTES: usize = 256;
/// What all of a stream's receivers share each second, where no link is capped: 16 MB.
const TOTAL: f64 = 65_536.0;
/// The part of a capped link that they may take.
const OF_CAPACITY: f64 = 0.25;
/// A receiver's tokens a second in the largest mesh: three times its receipts.
const LEAST: f64 = 128.0;
/// What one receiver may send at once.
const BURST: u64 = 128;
/// An appeal crosses every link, and costs each node a signature check.
const APPEALS_PART: f64 = 1.0 / 8.0;

pub(crate) fn tokens(bytes: usize) -> u64 {
    bytes.div_ceil(TOKEN_BYTES).max(1) as u64
}

/// One stream's shares.
#[derive(Clone, Copy)]
pub(crate) struct Shares {
    pub receivers: u64,
    /// One receiver's tokens a second.
    rate: f64,
}

impl Shares {
    pub fn new(mesh: &Mesh, stream: StreamId) -> Self {
        let receivers = mesh.receivers(stream).count().max(1) as u64;
        let is_shared = |link: &&Link| {
            let mut roles = link.ends.iter().filter_map(|end| mesh.nodes.get(&end.node).map(|it| it.role));
            roles.all(|role| matches!(role, Role::Relay | Role::Source))
        };
        let capacities = mesh.links.values().filter(is_shared).flat_map(|link| &link.ends);
        let narrowest = capacities.filter_map(|end| end.capacity).min();
        let total =
            narrowest.map_or(TOTAL, |bits| TOTAL.min(OF_CAPACITY * bits as f64 / (8 * TOKEN_BYTES) as f64));
        Self { receivers, rate: (total / receivers.max(8) as f64).max(LEAST) }
    }

    /// What a forwarder takes from a link with so many receivers behind it.
    pub fn letters(self, receivers: u64) -> Budget {
        Budget::new((self.rate * receivers as f64).min(1e6), BURST * receivers)
    }

    /// What a receiver allows itself of those for replies. The rest is for its receipts, and slack.
    pub fn own_replies(self) -> Budget {
        Budget::new(self.rate / 2.0, BURST / 4)
    }

    /// Of so many steps a second, how many a token of receipts must take to stay within three eighths of a share.
    pub fn least_steps(self, steps_a_second: f64) -> u64 {
        (steps_a_second / (0.375 * self.rate)).ceil() as u64
    }

    /// What a forwarder takes of one receiver's appeals.
    pub fn appeals(self) -> Budget {
        Budget::new(self.rate * APPEALS_PART, BURST)
    }

    /// What a receiver allows itself of those. The rest is slack for appeals that bunch on the way.
    pub fn own_appeals(self) -> Budget {
        Budget::new(self.rate * APPEALS_PART / 2.0, BURST / 2)
    }
}
