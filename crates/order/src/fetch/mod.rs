//! Getting batches and fresh heads from neighbours, and admitting their requests in turn.

mod fetcher;
mod quota;
mod ranks;
mod stretch;
mod upstream;
mod want;

use std::{collections::BTreeMap, time::Duration};

pub(crate) use fetcher::{Fetcher, Known};
pub(crate) use quota::{Asked, Form, Quotas};
use rankcast_topology::{LinkId, Role};
use rankcast_wire::{Carriage, MAX_FLIGHT_GENERATIONS, Outbox, Seq, Time, Topic, encode};
pub(crate) use ranks::{Background, Ranks};
pub(crate) use stretch::Stretch;
pub(crate) use want::Owner;

use crate::{
    Nonce,
    message::{Ask, HeadMessage, RepairMessage},
    routes::{CATCH_UP, Routes},
};

/// The longest that a request stands unless it is renewed: three renewals, so that one may be lost and one late.
pub(crate) const ASK_LIFE: Duration = Duration::from_secs(3);
/// A node's own requests are renewed this often. Those of neighbours are renewed as they are, at half the gain.
const RENEWAL: Duration = Duration::from_secs(1);
/// The most keys in one message, which then fits a few packets.
const MAX_KEYS: usize = 256;

/// The name of something that can be asked for.
pub(crate) trait Key: Copy + Ord {
    /// How much longer than its way explains an answer may take before another link is tried.
    const LEEWAY: Duration;
    /// Whether answers are large enough to queue on a link.
    const BULKY: bool;
    /// A link's first suspension, after which one that had a bad moment has lost little.
    const SUSPENSION: Duration = Duration::from_millis(500);
    /// How long a request waits for others to share its message.
    const GATHER: Duration = Duration::ZERO;

    /// Keys of one stripe are asked for on the same link, where several are needed.
    fn stripe(self) -> u64;
    /// The requests a second that a neighbour may make.
    fn quota(neighbour: Role, routes: &Routes) -> u64;
    /// The most requests that a neighbour may have standing.
    fn limit(routes: &Routes) -> usize;
    /// A key that nobody wants, and that names a time. A neighbour that is reminded of it says that it has no such
    /// request, behind all answers that it has queued.
    fn marker(_: Time) -> Option<Self> {
        None
    }
    /// The time that this key names, if it is a marker. Any other key's lies far in the future.
    fn marked(self) -> Time {
        Time::NEVER
    }
    fn ask(link: LinkId, ask: Ask<Self>, framed: bool, out: &mut Outbox);
    fn lack(link: LinkId, keys: Vec<Self>, out: &mut Outbox);
}

impl Key for Seq {
    /// Room for a busy node, a disk read or a packet sent again.
    const LEEWAY: Duration = Duration::from_millis(30);
    const BULKY: bool = true;

    fn stripe(self) -> u64 {
        self / MAX_FLIGHT_GENERATIONS as u64
    }

    fn quota(neighbour: Role, routes: &Routes) -> u64 {
        // A relay may ask for several receivers, each at its own position.
        routes.top_speed() * if neighbour == Role::Receiver { 1 } else { CATCH_UP }
    }

    fn limit(routes: &Routes) -> usize {
        routes.most_wanted()
    }

    fn marker(at: Time) -> Option<Self> {
        Some(Self::MAX - at.0)
    }

    fn marked(self) -> Time {
        Time(Self::MAX - self)
    }

    fn ask(link: LinkId, ask: Ask<Self>, framed: bool, out: &mut Outbox) {
        out.send(link, Topic::Repair, &RepairMessage::Ask { ask, framed });
    }

    fn lack(link: LinkId, keys: Vec<Self>, out: &mut Outbox) {
        out.send(link, Topic::Repair, &RepairMessage::Lack(keys));
    }
}

impl Key for Nonce {
    /// A signer polls its keepers first, and a detour that is not needed sends a nonce across the mesh. But three relays
    /// in turn may each wait for one withholder, within the second that the last tie has left.
    const LEEWAY: Duration = Duration::from_millis(280);
    const BULKY: bool = false;
    /// Longer than a tie's life, so that a quick tie is current whenever the link gets another try.
    const SUSPENSION: Duration = Duration::from_secs(4);
    /// Neighbours time their nonces to come together, and each hop's wait adds to every age.
    const GATHER: Duration = Duration::from_millis(1);

    fn stripe(self) -> u64 {
        0
    }

    /// A relay's window grows with the mesh. It must pass in about 50 ms, since honest nonces wait that long for each flood.
    fn quota(neighbour: Role, routes: &Routes) -> u64 {
        if neighbour == Role::Receiver { 50 } else { 5000.max(20 * routes.mesh.nodes.len() as u64) }
    }

    /// Every receiver's quota for a request's life, at the most.
    fn limit(routes: &Routes) -> usize {
        MAX_KEYS + 4 * routes.mesh.nodes.len()
    }

    fn ask(link: LinkId, ask: Ask<Self>, _: bool, out: &mut Outbox) {
        out.send_by(Carriage::Soft, link, Topic::Head, encode(&HeadMessage::Ask(ask)));
    }

    fn lack(link: LinkId, keys: Vec<Self>, out: &mut Outbox) {
        out.send_by(Carriage::Soft, link, Topic::Head, encode(&HeadMessage::Lack(keys)));
    }
}

/// Tells neighbours that their requests cannot be met.
pub(crate) fn refuse<K: Key>(requests: impl IntoIterator<Item = (LinkId, K)>, out: &mut Outbox) {
    for (link, keys) in by_link(requests) {
        keys.chunks(MAX_KEYS).for_each(|keys| K::lack(link, keys.to_vec(), out));
    }
}

/// Groups items by their link, in order.
pub(crate) fn by_link<T>(items: impl IntoIterator<Item = (LinkId, T)>) -> BTreeMap<LinkId, Vec<T>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    items.into_iter().for_each(|(link, item)| groups.entry(link).or_default().push(item));
    groups
}
