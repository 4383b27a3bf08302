//! A node's links for one stream, and which of them lead to the log.
//!
//! Each heartbeat comes with its sender's distance from the log, so routes follow failures with no
//! protocol of their own. A liar can claim any distance. That only gets it asked first.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::Duration,
};

use rankcast_topology::{Link, LinkId, Mesh, Neighbour, NodeId, Role, Stream, StreamId};
use rankcast_wire::{Identity, MAX_BATCH_BYTES, Time};

use crate::frames::Cut;

/// A link that has brought none of the heartbeats of this long is no longer a route.
const ROUTE_LIFE: Duration = Duration::from_millis(2500);
/// Caps distances, and so the patience that a liar's claim can buy.
const MAX_DISTANCE: Duration = Duration::from_millis(400);
/// The first requests on a capped link fill it for this many microseconds.
const BURST_US: u64 = 50_000;
/// On any link they are at most a busy flight.
const MAX_BURST: u64 = 8;
/// A repair message is passed on only when it is whole, so on a capped link it lasts about this long.
const PARCEL_US: u64 = 5_000;
/// A parcel's bytes: enough to outweigh its header, and at most four of the largest batches.
const PARCEL_BYTES: RangeInclusive<u64> = 4096..=4 * MAX_BATCH_BYTES as u64;
/// A link carries repairs as frames if its streams declare this many bytes a second, which shows that it takes
/// their bursts, and if any cap leaves room for this many times as much.
const FRAMED_LOAD: u64 = 4_000_000;
const AMPLE: u64 = 4;
/// From this load on it does so under any cap, as time is then scarcer than the capacity that spares take.
const HEAVY_LOAD: u64 = 48_000_000;
/// A link with no cap must show that room, or this many bytes a second, in messages of at least this length.
const FAST: u64 = 200_000_000;
const TIMED_BYTES: usize = 8 << 10;
/// The first requests there are this long a part of the stream, within these bounds.
const FRAMED_BURST_US: u64 = 50_000;
const FRAMED_BURST: RangeInclusive<u64> = MAX_BURST..=32;
/// What all streams may ask for at once as frames, beyond what the distance holds. More overflows a busy node.
const FRAMED_BYTES: u64 = 12 << 20;
/// What a node adds to a request's way.
const HOP: Duration = Duration::from_millis(1);

/// The neighbours that carry one stream.
pub(crate) struct Routes {
    pub node: NodeId,
    pub role: Role,
    pub stream: StreamId,
    pub mesh: Mesh,
    peers: BTreeMap<LinkId, Peer>,
    /// Kept apart from `peers`, since a link may come up before the topology that has it arrives.
    up: BTreeSet<LinkId>,
    last_news: Time,
    /// When the heartbeat before the latest first came.
    earlier_news: Time,
}

/// The far end of a link.
#[derive(Clone, Copy)]
pub(crate) struct Peer {
    pub node: NodeId,
    pub role: Role,
    /// The most bytes of batches to put in one message to it.
    pub parcel: usize,
    /// How repairs to it are cut, if it may have them as frames.
    pub cut: Option<Cut>,
    /// The bytes a second at which its frames must come, unless a pacer keeps them within its capacity.
    fast: Option<u64>,
    /// The link's delay, plus the time that a parcel takes on it.
    cost: Duration,
    burst: usize,
    /// When it last brought a current heartbeat, and the distance that it claimed.
    heard: Option<(Time, Duration)>,
}

impl Peer {
    fn new(neighbour: &Neighbour, link: &Link, stream: &Stream, load: u64) -> Option<Self> {
        let batch_bytes = u64::from(stream.batch_bytes);
        let framed = load >= if is_ample(link, load) { FRAMED_LOAD } else { HEAVY_LOAD };
        let (inbound, outbound) = link.seen_from(neighbour.node)?;
        let bytes_in = |micros: u64, capacity: Option<u64>| {
            capacity.map_or(u64::MAX, |bits| (bits / 8).saturating_mul(micros) / 1_000_000)
        };
        let parcel =
            |capacity| bytes_in(PARCEL_US, capacity).clamp(*PARCEL_BYTES.start(), *PARCEL_BYTES.end());
        let bits = 8 * parcel(inbound.capacity).max(batch_bytes);
        let sending = inbound.capacity.map_or(0, |capacity| bits * 1_000_000 / capacity.max(1));
        let burst = if framed {
            (u64::from(stream.rate) * FRAMED_BURST_US / 1_000_000)
                .clamp(*FRAMED_BURST.start(), *FRAMED_BURST.end())
        } else {
            (bytes_in(BURST_US, inbound.capacity) / batch_bytes.max(1)).clamp(2, MAX_BURST)
        };
        Some(Self {
            fast: inbound.capacity.is_none().then_some(FAST.min(AMPLE * load)),
            cut: framed.then(|| Cut::new(link)),
            node: neighbour.node,
            role: neighbour.role,
            parcel: parcel(outbound.capacity) as usize,
            cost: link.delay + HOP + Duration::from_micros(sending),
            burst: burst as usize,
            heard: None,
        })
    }

    /// Whether a message whose frames came over `spread` shows the path to have room for them, if it shows anything.
    pub fn is_fast(&self, len: usize, spread: Duration) -> Option<bool> {
        self.fast.filter(|_| len >= TIMED_BYTES).map(|rate| len as f64 >= rate as f64 * spread.as_secs_f64())
    }
}

/// Whether a link can carry repairs at full speed beside a live feed of `load` bytes a second.
fn is_ample(link: &Link, load: u64) -> bool {
    link.ends.iter().all(|end| end.capacity.is_none_or(|bits| bits / 8 >= AMPLE * load))
}

/// The bytes a second that some streams declare.
fn load<'a>(streams: impl Iterator<Item = &'a Stream>) -> u64 {
    streams.map(|stream| u64::from(stream.rate) * u64::from(stream.batch_bytes)).sum()
}

/// A link on which a request may be sent.
#[derive(Clone, Copy)]
pub(crate) struct Route {
    pub link: LinkId,
    /// Whether the far end is nearer to the log than this node.
    pub near: bool,
    /// How far the log is this way.
    pub distance: Duration,
    /// How many batches may be asked for at once before anything is known of the link's load.
    pub burst: usize,
    /// Whether batches may come as frames.
    pub framed: bool,
    /// The most to ask for at once if they do.
    pub most_framed: usize,
    /// The stream's declared batches a second.
    pub rate: u64,
}

impl Routes {
    pub fn new(identity: &Identity, stream: StreamId, role: Role) -> Self {
        let mut routes = Self {
            node: identity.node,
            role,
            stream,
            mesh: identity.mesh.clone(),
            peers: BTreeMap::new(),
            up: BTreeSet::new(),
            last_news: Time(0),
            earlier_news: Time(0),
        };
        routes.set_mesh(identity.mesh.clone());
        routes
    }

    pub fn set_mesh(&mut self, mesh: Mesh) {
        self.mesh = mesh;
        let neighbours = self.mesh.neighbours(self.node).iter();
        self.peers = neighbours
            .filter(|neighbour| self.mesh.carries(neighbour.node, self.stream))
            .filter_map(|neighbour| {
                let ends = [self.node, neighbour.node];
                let shared = self
                    .mesh
                    .streams
                    .iter()
                    .filter(|&(&id, _)| ends.iter().all(|&end| self.mesh.carries(end, id)));
                let (link, load) =
                    (self.mesh.links.get(&neighbour.link)?, load(shared.map(|(_, stream)| stream)));
                let peer = Peer::new(neighbour, link, self.declared()?, load)?;
                let heard = self.peers.get(&neighbour.link).and_then(|peer| peer.heard);
                Some((neighbour.link, Peer { heard, ..peer }))
            })
            .collect();
    }

    pub fn set_link(&mut self, link: LinkId, up: bool) {
        if up {
            self.up.insert(link);
        } else {
            self.up.remove(&link);
            self.peers.entry(link).and_modify(|peer| peer.heard = None);
        }
    }

    /// The stream as the topology declares it.
    pub fn declared(&self) -> Option<&Stream> {
        self.mesh.streams.get(&self.stream)
    }

    /// How many streams share the node's memory.
    pub fn streams(&self) -> usize {
        self.mesh.streams.keys().filter(|&&stream| self.mesh.carries(self.node, stream)).count().max(1)
    }

    /// The declared batches a second.
    pub fn rate(&self) -> u64 {
        self.declared().map_or(1, |stream| u64::from(stream.rate).max(1))
    }

    /// Whether every link has room for repairs beside the live feed of all streams.
    pub fn is_ample(&self) -> bool {
        let load = load(self.mesh.streams.values());
        self.mesh.links.values().all(|link| is_ample(link, load))
    }

    /// Whether repairs come as frames on every link, and so cost less than the live feed.
    pub fn is_framed(&self) -> bool {
        self.peers.values().all(|peer| peer.cut.is_some())
    }

    pub fn peer(&self, link: LinkId) -> Option<Peer> {
        self.peers.get(&link).copied()
    }

    /// The links that are up.
    pub fn peers(&self) -> impl Iterator<Item = (LinkId, Peer)> {
        self.peers.iter().filter(|(link, _)| self.up.contains(link)).map(|(&link, &peer)| (link, peer))
    }

    /// A link brought a heartbeat that was `news`, or else a copy of the latest.
    pub fn heard(&mut self, link: LinkId, distance: Duration, news: bool, now: Time) {
        self.peers.entry(link).and_modify(|peer| peer.heard = Some((now, distance.min(MAX_DISTANCE))));
        if news {
            (self.earlier_news, self.last_news) = (self.last_news, now);
        }
    }

    /// How far this node is from the log.
    pub fn distance(&self) -> Duration {
        if matches!(self.role, Role::Source | Role::Keeper) {
            return Duration::ZERO;
        }
        // Claims that came with the latest heartbeat go first. Older ones may rest on a relay that has died since,
        // or on this node's own claim, and would keep a dead end looking near for seconds.
        let through =
            |(_, peer): (LinkId, Peer)| Some((peer.heard?.0 < self.last_news, self.claim(peer)? + peer.cost));
        self.upstream().filter_map(through).min().map_or(MAX_DISTANCE, |(_, distance)| distance)
    }

    /// Every link on which this node may ask.
    pub fn routes(&self) -> Vec<Route> {
        let own = self.distance();
        let batch_bytes = self.declared().map_or(1, |stream| u64::from(stream.batch_bytes).max(1));
        let queued = FRAMED_BYTES / batch_bytes / self.streams() as u64;
        let most_framed = (queued + 4 * self.rate() * own.as_millis() as u64 / 1000) as usize;
        let route = |(link, peer): (LinkId, Peer)| {
            let claim = self.claim(peer);
            let near = match self.role {
                Role::Relay => claim.is_some_and(|claim| claim < own),
                Role::Keeper => claim.is_some() && peer.role == Role::Source,
                _ => claim.is_some(),
            };
            Route {
                link,
                // One that has missed two heartbeats may be dead, long before its link is found down.
                near: near && peer.heard.is_some_and(|(at, _)| at >= self.earlier_news),
                distance: claim.unwrap_or(own + peer.cost) + peer.cost,
                burst: peer.burst,
                framed: peer.cut.is_some(),
                most_framed,
                rate: self.rate(),
            }
        };
        self.upstream().map(route).collect()
    }

    fn upstream(&self) -> impl Iterator<Item = (LinkId, Peer)> {
        self.peers().filter(|(_, peer)| match self.role {
            Role::Source => peer.role == Role::Keeper,
            Role::Keeper => matches!(peer.role, Role::Source | Role::Keeper),
            _ => peer.role != Role::Receiver,
        })
    }

    fn claim(&self, peer: Peer) -> Option<Duration> {
        peer.heard.filter(|&(at, _)| self.last_news.since(at) < ROUTE_LIFE).map(|(_, distance)| distance)
    }
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;

    use super::*;

    #[test]
    fn a_neighbour_that_falls_silent_stops_counting_within_two_heartbeats() {
        let sample =
            Sample::new().stream("s", &["a", "b"]).link("a", "c").link("b", "c").receiver("x", &["c"]);
        let mesh = sample.mesh();
        let [a, b] = ["a", "b"].map(|name| {
            let (me, far) = (mesh.node_named("c").unwrap(), mesh.node_named(name).unwrap());
            mesh.neighbours(me).iter().find(|neighbour| neighbour.node == far).unwrap().link
        });
        let stream = *mesh.streams.keys().next().unwrap();
        let me =
            Identity { node: mesh.node_named("c").unwrap(), key: Sample::key("c"), mesh, entropy: [0; 32] };
        let mut routes = Routes::new(&me, stream, Role::Relay);
        let near = |routes: &Routes| {
            Vec::from_iter(routes.routes().iter().filter(|way| way.near).map(|way| way.link))
        };
        let [short, long] = [2, 50].map(Duration::from_millis);
        [a, b].into_iter().for_each(|link| routes.set_link(link, true));
        routes.heard(a, short, true, Time(100_000));
        routes.heard(b, long, false, Time(150_000));
        assert_eq!(near(&routes), [a]);

        routes.heard(b, long, true, Time(250_000));
        assert!(routes.distance() > long);
        routes.heard(b, long, true, Time(350_000));
        assert_eq!(near(&routes), [b]);
    }
}
