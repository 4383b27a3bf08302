//! Lies that nobody decodes. A relay with too few packets cannot see an error, but a trail and the true batch convict a liar
//! without them. So the trails of packets that may reach no receiver go up to a source, which audits them.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use rankcast_topology::{Hash, LinkId, NodeId, Role};
use rankcast_wire::{Budget, Generation, Identity, Outbox, Seq, Time, Topic};

use super::{Fetcher, held::Corrected, part::MAX_TRAIL_BYTES};
use crate::{fetch::ASK_LIFE, message::RepairMessage, routes::Routes};

/// The longest path that a topology may have.
const MOST_HOPS: u8 = 64;
/// The bytes a second that trails may take of a link, which is about what a source audits, and their share of a capped one.
const FLOW: (u64, f64) = (128 << 10, 0.05);
/// What a message takes beside its trail.
const OVERHEAD: usize = 64;
/// The time between two audits at a source, which keeps them within 5% of a core.
const PACE: Duration = Duration::from_millis(5);
/// The bytes of trails that may wait from one link: two seconds' worth, so that a naming is still in time.
const WAITING_BYTES: usize = 2 * FLOW.0 as usize;

/// Sends trails on their way to a source.
pub(crate) struct Referrer {
    /// What is left of each link's [`FLOW`].
    room: BTreeMap<LinkId, Budget>,
    /// The ways that this node's own trails take, with the topology and the writer that they were found for.
    ways: Option<(Hash, Option<NodeId>, [Vec<LinkId>; 3])>,
    /// The source that writes, as far as this node has heard. Only it keeps old plans.
    pub writer: Option<NodeId>,
    secret: [u8; 32],
}

impl Referrer {
    pub fn new(identity: &Identity) -> Self {
        Self { room: BTreeMap::new(), ways: None, writer: None, secret: identity.seed("referrals") }
    }

    /// Sends a trail by a way that no relay can foresee, since the liar may be on the nearest, and drop it.
    pub fn refer(&mut self, seq: Seq, trail: Bytes, routes: &Routes, out: &mut Outbox) {
        self.ways.take_if(|(topology, writer, _)| (*topology, *writer) != (routes.mesh.hash(), self.writer));
        let (.., ways) = self.ways.get_or_insert_with(|| {
            let sources = routes.mesh.streams.get(&routes.stream).map_or(&[][..], |stream| &stream.sources);
            let shortest = way_to(self.writer.as_slice(), routes, &[]);
            let ways = [Vec::new(), way_to(sources, routes, &shortest), shortest];
            (
                routes.mesh.hash(),
                self.writer,
                ways.map(|way| way.into_iter().rev().map(|(link, _)| link).collect()),
            )
        });
        let lot = blake3::keyed_hash(&self.secret, &seq.to_le_bytes()).as_bytes()[0];
        let way = ways[usize::from(lot) % ways.len()].clone();
        self.pass_up(seq, trail, (MOST_HOPS, way), routes, out);
    }

    /// Sends a trail over the next link of its way, or else toward the nearest source, if the link has room.
    pub fn pass_up(
        &mut self,
        seq: Seq,
        trail: Bytes,
        (hops, mut way): (u8, Vec<LinkId>),
        routes: &Routes,
        out: &mut Outbox,
    ) {
        let (mesh, hops) = (&routes.mesh, hops.min(MOST_HOPS));
        let fits = trail.len() <= MAX_TRAIL_BYTES && way.len().max(1) <= hops.into();
        if !fits || out.is_overloaded() {
            return;
        }
        let mut open = routes.routes();
        open.retain(|route| mesh.nodes.get(&route.node).is_some_and(|far| far.role != Role::Keeper));
        let link = way.pop().filter(|&next| open.iter().any(|route| route.link == next)).or_else(|| {
            way.clear();
            open.iter().filter(|route| route.near).min_by_key(|route| route.distance).map(|route| route.link)
        });
        let Some(link) = link else { return };
        let room = self.room.entry(link).or_insert_with(|| {
            let capacity = mesh.links.get(&link).and_then(|it| it.seen_from(routes.node)?.0.capacity);
            let flow = capacity.map_or(FLOW.0, |bits| (FLOW.1 * bits as f64 / 8.0) as u64).clamp(1, FLOW.0);
            Budget::new(flow as f64, flow)
        });
        if room.take(out.now, (trail.len() + size_of_val(&way[..]) + OVERHEAD) as u64) {
            out.send(link, Topic::Repair, &RepairMessage::Unchecked { seq, trail, hops: hops - 1, way });
        }
    }
}

/// The shortest way through relays to one of `sources`, among those that share the fewest relays with `other`.
fn way_to(sources: &[NodeId], routes: &Routes, other: &[(LinkId, NodeId)]) -> Vec<(LinkId, NodeId)> {
    let (mesh, node) = (&routes.mesh, routes.node);
    let ways = mesh.search(sources.iter().copied(), Some(node), |_, (shared, hops): (usize, usize), far| {
        let is_open = far.node == node || far.role == Role::Relay && mesh.carries(far.node, routes.stream);
        is_open.then(|| (shared + usize::from(other.iter().any(|&(_, relay)| relay == far.node)), hops + 1))
    });
    ways.back_from(node).take(MOST_HOPS.into()).collect()
}

/// The trails that wait for a source's audit.
#[derive(Default)]
pub(super) struct Referrals {
    /// Each link's trails. The links take turns, so that a flood on one hides nothing on another.
    waiting: VecDeque<(LinkId, VecDeque<(Seq, Bytes)>)>,
    /// Until when the first trail waits for its batch to come from the keepers.
    fetching: Option<Time>,
    next_audit: Time,
}

impl Referrals {
    /// Puts a trail in line for an audit.
    pub fn take(&mut self, link: LinkId, seq: Seq, trail: Bytes) {
        let at = self.waiting.iter().position(|&(from, _)| from == link).unwrap_or_else(|| {
            self.waiting.push_back((link, VecDeque::new()));
            self.waiting.len() - 1
        });
        let (_, line) = &mut self.waiting[at];
        if line.iter().map(|(_, trail)| trail.len() + OVERHEAD).sum::<usize>() < WAITING_BYTES {
            line.push_back((seq, trail));
        }
    }

    /// The next trail with its batch, if an audit is due. It fetches a batch only while nobody else waits for one.
    pub fn next(
        &mut self,
        stored: impl Fn(Seq) -> Option<Generation>,
        fetcher: &mut Fetcher,
        out: &Outbox,
    ) -> Option<Corrected> {
        let &(seq, _) = self.waiting.front().filter(|_| self.next_audit <= out.now)?.1.front()?;
        self.next_audit = out.now + PACE;
        let batch = stored(seq);
        if batch.is_none() && self.fetching.is_none() && fetcher.is_idle() {
            fetcher.want(seq, *self.fetching.insert(out.now + ASK_LIFE));
        }
        if batch.is_none() && fetcher.wants(seq) && self.fetching.is_some_and(|until| out.now < until) {
            return None;
        }
        self.fetching = None;
        let (link, mut line) = self.waiting.pop_front()?;
        let (_, trail) = line.pop_front()?;
        self.waiting.extend((!line.is_empty()).then_some((link, line)));
        Some(Corrected { batch: batch.filter(|_| !out.is_overloaded())?, rank: 0, trail })
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.waiting.is_empty()).then_some(self.next_audit)
    }
}
