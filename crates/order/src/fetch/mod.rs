//! Getting batches and fresh heads from neighbours, and answering their requests in turn.

mod desk;
mod fetcher;
mod path;
mod record;
mod want;

use std::{collections::BTreeMap, time::Duration};

pub(crate) use desk::{Asked, Desk, Form};
pub(crate) use fetcher::Fetcher;
use rankcast_topology::{LinkId, Role};
use rankcast_wire::{Outbox, Seq, Topic};
pub(crate) use want::Owner;

use crate::{
    Nonce,
    message::{Ask, HeadMessage, RepairMessage},
    routes::Route,
};

/// The longest that a request stands.
pub(crate) const ASK_LIFE: Duration = Duration::from_secs(3);
/// The most requests that wait on one link: 12 MB of the largest batches.
const MAX_WINDOW: usize = 256;

/// The name of something that can be asked for.
pub(crate) trait Key: Copy + Ord {
    /// The requests that may wait on a link however slow it is.
    const LEAST_WINDOW: usize;
    /// For how long a link that lacks one is taken to lack all.
    const LACKS_ALL: Duration;
    /// Whether receivers want the same ones, so that their searches join.
    const SHARED: bool;
    /// Whether answers can come as frames.
    const FRAMED: bool;
    /// How much longer than a link's usual time an answer may take before it is late.
    const LEEWAY: Duration;
    /// How long a request waits for others to share its message.
    const GATHER: Duration = Duration::ZERO;

    /// The requests that may wait on a link before it has answered any.
    fn first_window(route: Route) -> usize;
    /// The requests a second that a neighbour may make, for a stream of `rate` batches a second.
    fn quota(neighbour: Role, rate: u64) -> u64;
    fn ask(link: LinkId, ask: Ask<Self>, out: &mut Outbox);
    fn lack(link: LinkId, keys: Vec<Self>, out: &mut Outbox);
}

impl Key for Seq {
    const LEAST_WINDOW: usize = 1;
    const LACKS_ALL: Duration = Duration::ZERO;
    const SHARED: bool = true;
    const FRAMED: bool = true;
    const LEEWAY: Duration = Duration::ZERO;

    fn first_window(route: Route) -> usize {
        route.burst
    }

    fn quota(neighbour: Role, rate: u64) -> u64 {
        // A relay may ask for several receivers, each at its own position.
        rate.max(100) * if neighbour == Role::Receiver { 4 } else { 16 }
    }

    fn ask(link: LinkId, ask: Ask<Self>, out: &mut Outbox) {
        let framed = ask.framed;
        out.send(link, Topic::Repair, &(RepairMessage::Ask(ask), framed));
    }

    fn lack(link: LinkId, keys: Vec<Self>, out: &mut Outbox) {
        out.send(link, Topic::Repair, &RepairMessage::Lack(keys));
    }
}

impl Key for Nonce {
    const LEAST_WINDOW: usize = MAX_WINDOW;
    // Otherwise each receiver's nonce would search the whole mesh while the log has no quorum.
    const LACKS_ALL: Duration = Duration::from_millis(200);
    const SHARED: bool = false;
    const FRAMED: bool = false;
    // A detour that is not needed sends a nonce across the mesh.
    const LEEWAY: Duration = Duration::from_millis(300);
    // Neighbours time their nonces to come together, and each hop's wait adds to every age.
    const GATHER: Duration = Duration::from_millis(1);

    fn first_window(_: Route) -> usize {
        MAX_WINDOW
    }

    fn quota(neighbour: Role, _: u64) -> u64 {
        if neighbour == Role::Receiver { 50 } else { 5000 }
    }

    fn ask(link: LinkId, ask: Ask<Self>, out: &mut Outbox) {
        out.send(link, Topic::Head, &HeadMessage::Ask(ask));
    }

    fn lack(link: LinkId, keys: Vec<Self>, out: &mut Outbox) {
        out.send(link, Topic::Head, &HeadMessage::Lack(keys));
    }
}

/// Tells neighbours that their requests cannot be met.
pub(crate) fn refuse<K: Key>(requests: impl IntoIterator<Item = (LinkId, K)>, out: &mut Outbox) {
    for (link, keys) in by_link(requests) {
        keys.chunks(MAX_WINDOW).for_each(|keys| K::lack(link, keys.to_vec(), out));
    }
}

/// Groups items by their link, in order.
pub(crate) fn by_link<T>(items: impl IntoIterator<Item = (LinkId, T)>) -> BTreeMap<LinkId, Vec<T>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    items.into_iter().for_each(|(link, item)| groups.entry(link).or_default().push(item));
    groups
}
