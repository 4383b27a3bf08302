//! What the topology says of one link, from one end.

use std::{net::SocketAddr, time::Duration};

use rankcast_topology::{
    DeploymentId, Format, Link, LinkId, Mesh, NodeId, PublicKey, Role, SEAL_BYTES, Topology, is_stand_in,
};

use crate::Cipher;

/// Batches a second. A busy link's two ends send this many pulses.
const SPARSE_RATE: u64 = 40;

/// Everything that a [`crate::Link`] is built from. A link whose terms change is built again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Terms {
    /// The deployment.
    pub deployment: DeploymentId,
    /// The link.
    pub link: LinkId,
    /// Other ids by which a neighbour with an earlier topology may know it. See [`crate::Session::is_former`].
    pub former_ids: Vec<LinkId>,
    /// The node at this end.
    pub node: NodeId,
    /// This end's address.
    pub near: SocketAddr,
    /// The neighbour's address.
    pub far: SocketAddr,
    /// The key that the neighbour must prove.
    pub peer: PublicKey,
    /// The ciphers that this end offers, preferred first.
    pub ciphers: &'static [Cipher],
    /// Whether this end starts the handshake.
    pub dials: bool,
    /// Whether this end is a source. What one signs is lost if its key has been revoked, so it must not pass for its
    /// next key while it still signs with the last.
    pub at_source: bool,
    /// Whether it joins a keeper to a source or another keeper.
    pub carries_log: bool,
    /// Whether it leads to a receiver that takes so few batches that a close watch would wake it more often
    /// than they do. A relay's death still shows as quickly on its links to other relays.
    pub sparse: bool,
    /// Whether the neighbour is a receiver. Nobody else waits for one, so there is no hurry to find it gone.
    pub to_receiver: bool,
    /// Whether its bytes are paid for.
    pub metered: bool,
    /// Whether one end is a receiver that takes only what is addressed to it.
    pub addressed_only: bool,
    /// Whether pulses may say what the neighbour needs to measure its rate, as they do from format 7.
    pub measures: bool,
    /// The declared round trip.
    pub round_trip: Duration,
    /// The declared loss, in thousandths.
    pub loss_permille: u16,
    /// The declared mean length of a run of losses.
    pub burst: u8,
    /// The largest IP packet.
    pub mtu: usize,
    /// The largest UDP payload.
    pub max_datagram: usize,
    /// The bits a second that this end may send, if there is a cap.
    pub capacity: Option<u64>,
    /// The same for the neighbour.
    pub far_capacity: Option<u64>,
    /// The DSCP of its datagrams.
    pub dscp: u8,
}

impl Terms {
    /// The terms of a link, if it ends at `node`.
    pub fn new(topology: &Topology, node: NodeId, id: LinkId) -> Option<Self> {
        Self::of(topology, node, id, topology.links.get(&id)?)
    }

    /// The same for a link that the topology need no longer have.
    pub fn of(topology: &Topology, node: NodeId, id: LinkId, link: &Link) -> Option<Self> {
        let (near, far) = link.seen_from(node)?;
        let receives = |end| topology.nodes.get(&end).is_some_and(|node| node.role == Role::Receiver);
        let sparse = |end: NodeId| {
            let taken = topology.streams.iter().filter(|&(&stream, _)| topology.carries(end, stream));
            receives(end) && taken.map(|(_, stream)| u64::from(stream.rate)).sum::<u64>() < SPARSE_RATE
        };
        Some(Self {
            sparse: sparse(near.node) || sparse(far.node),
            to_receiver: receives(far.node),
            deployment: topology.deployment,
            link: id,
            former_ids: Vec::new(),
            node,
            near: near.address,
            far: far.address,
            peer: topology.key(far.node)?,
            ciphers: Cipher::offered(),
            dials: is_stand_in(near.address) || !is_stand_in(far.address) && node < far.node,
            measures: topology.format >= Format::Seven,
            metered: topology.is_metered(id),
            addressed_only: [near, far].iter().any(|end| topology.addressed_only(end.node).is_some()),
            at_source: topology.nodes.get(&node).is_some_and(|node| node.role == Role::Source),
            carries_log: [near, far].into_iter().all(|end| {
                topology
                    .nodes
                    .get(&end.node)
                    .is_some_and(|node| matches!(node.role, Role::Source | Role::Keeper))
            }),
            round_trip: link.delay.saturating_mul(2),
            loss_permille: (link.loss * 1e3) as u16,
            burst: topology.burst(id),
            mtu: link.mtu.into(),
            max_datagram: link.max_frame() + SEAL_BYTES,
            capacity: near.capacity,
            far_capacity: far.capacity,
            dscp: link.dscp,
        })
    }

    /// The terms of each of a node's links.
    pub fn all(mesh: &Mesh, node: NodeId) -> Vec<Self> {
        mesh.neighbours(node).iter().filter_map(|next| Self::new(mesh, node, next.link)).collect()
    }

    /// The largest datagram of QUIC's, which leaves a caller room for its label.
    pub(crate) fn max_quic(&self) -> u16 {
        (self.max_datagram - if is_stand_in(self.near) { crate::caller::LABEL_BYTES } else { 0 }) as u16
    }

    /// The cap in bytes a second, which is infinite if there is none.
    pub(crate) fn rate(&self) -> f64 {
        self.capacity.map_or(f64::INFINITY, |bits| bits.max(1) as f64 / 8.0)
    }

    /// The declared share of loss.
    pub(crate) fn loss(&self) -> f64 {
        f64::from(self.loss_permille) / 1e3
    }

    /// How long an IP packet of so many bytes takes to send: at this end, and at the neighbour's.
    pub(crate) fn sending(&self, bytes: usize) -> [Duration; 2] {
        let time = |bits: u64| Duration::from_micros(bytes as u64 * 8_000_000 / bits.max(1));
        [self.capacity, self.far_capacity].map(|capacity| capacity.map(time).unwrap_or_default())
    }

    /// What a full datagram each way adds to a round trip. On a slow link that is most of it.
    pub fn full_exchange(&self) -> Duration {
        self.sending(self.mtu).into_iter().sum()
    }

    /// What IP and UDP add to a datagram.
    pub(crate) fn headers(&self) -> usize {
        self.mtu.saturating_sub(self.max_datagram)
    }
}
