//! How a node divides its `memory_mb` among its buffers. This is the one place that does.
//!
//! Each buffer has a usual limit, which its own code knows. A node that declares its memory takes the lower of that and
//! the buffer's *allowance*. A full buffer drops what it has to, and that costs only time.

use std::time::Duration;

use crate::{NodeId, Role, Stream, StreamId, Topology};

const MEGABYTE: usize = 1_000_000;
/// What a node must have beyond its fixed part and its `store_mb`.
const LEAST_SPARE_MB: u32 = 24;

/// The things that a node holds in bulk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Buffer {
    /// Batches for those who are behind.
    Store,
    /// Datagrams and messages that have been read, and wait for their thread.
    Backlog,
    /// What its threads pass to each other.
    Mail,
    /// Frames that cannot be used yet.
    Early,
    /// The packets of open flights.
    Flights,
    /// Decoded batches, for checking the packets that come after them.
    Decoded,
    /// Receptions that wait to be audited.
    Audits,
    /// A relay's emissions, for auditors to ask about.
    Evidence,
    /// Parcels that a dormant child may call for.
    Offers,
    /// Messages that wait for a link. This part is only set aside: links hold what their rates and round trips need.
    Links,
}

impl Buffer {
    /// The percentage of a node's spare memory that it gets. Each role's add up to 80 at most. The allocator rounds sizes up
    /// by as much as a quarter, which takes the rest.
    fn percent(self, role: Role) -> usize {
        let [source, keeper, relay, receiver, monitor] = match self {
            Self::Store => [30, 0, 10, 18, 0],
            Self::Backlog => [10, 30, 12, 16, 30],
            Self::Mail => [15, 20, 10, 6, 20],
            Self::Early => [0, 0, 6, 8, 0],
            Self::Flights => [0, 0, 12, 18, 0],
            Self::Decoded => [0, 0, 0, 6, 0],
            Self::Audits => [0, 0, 0, 6, 0],
            Self::Evidence => [0, 0, 14, 0, 0],
            Self::Offers => [10, 0, 10, 0, 0],
            Self::Links => [15, 30, 6, 2, 30],
        };
        match role {
            Role::Source => source,
            Role::Keeper => keeper,
            Role::Relay => relay,
            Role::Receiver => receiver,
            Role::Monitor => monitor,
        }
    }
}

/// What a node takes whatever it declares: its code, its topology and its threads. A source also holds what its clients
/// offer and what its keepers have yet to take, and a keeper what its disk has yet to. A monitor holds the mesh's reports.
fn fixed_mb(role: Role) -> u32 {
    match role {
        Role::Source | Role::Keeper | Role::Monitor => 200,
        Role::Relay | Role::Receiver => 40,
    }
}

/// The least `memory_mb` for a node of this role and `store_mb`.
pub(crate) fn least_mb(role: Role, store_mb: Option<u32>) -> u32 {
    fixed_mb(role) + store_mb.map_or(0, |mb| mb.saturating_add(mb / 4)).saturating_add(LEAST_SPARE_MB)
}

impl Topology {
    /// The bytes of its `memory_mb` that a node divides among its buffers, if it declares that.
    pub fn spare_bytes(&self, node: NodeId) -> Option<usize> {
        let least = least_mb(self.nodes.get(&node)?.role, self.additions.stores.get(&node).copied());
        Some((self.resources(node).memory_mb?.saturating_sub(least) + LEAST_SPARE_MB) as usize * MEGABYTE)
    }

    /// The least `memory_mb` whose buffers carry a node's live feed at the declared rates. The whole grid runs with about these.
    pub fn needed_mb(&self, node: NodeId) -> u32 {
        let role = self.nodes[&node].role;
        let seconds = match role {
            Role::Source => 1.5,
            Role::Keeper => 0.7,
            Role::Relay => 0.3,
            Role::Receiver => 0.07,
            Role::Monitor => 0.0,
        };
        let buffers = (seconds * self.coded_load(node) / MEGABYTE as f64) as u32;
        least_mb(role, self.additions.stores.get(&node).copied()).saturating_add(buffers)
    }

    /// The most bytes that a node may hold in a buffer, over all its streams and links.
    pub fn allowance(&self, node: NodeId, buffer: Buffer) -> usize {
        self.spare_bytes(node)
            .map_or(usize::MAX, |spare| spare / 100 * buffer.percent(self.nodes[&node].role))
    }

    /// One stream's part of that. It is never less than a flight takes, and otherwise follows the declared loads.
    pub fn stream_allowance(&self, node: NodeId, stream: StreamId, buffer: Buffer) -> usize {
        let (Some(_), Some(declared)) = (self.spare_bytes(node), self.streams.get(&stream)) else {
            return usize::MAX;
        };
        let (all, streams) = (self.allowance(node, buffer), self.carried_by(node).count().max(1));
        let least = (all / streams).min(MEGABYTE * 3 / 2);
        let share = self.coded_rate(declared) / self.coded_load(node);
        least + ((all - least * streams) as f64 * share.min(1.0)) as usize
    }

    /// How long all of a node's streams take to fill a buffer with their packets, at the declared rates.
    pub fn allowance_lasts(&self, node: NodeId, buffer: Buffer) -> Duration {
        let seconds =
            self.spare_bytes(node).map(|_| self.allowance(node, buffer) as f64 / self.coded_load(node));
        seconds.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok()).unwrap_or(Duration::MAX)
    }

    fn carried_by(&self, node: NodeId) -> impl Iterator<Item = &Stream> {
        self.streams.iter().filter(move |&(&id, _)| self.carries(node, id)).map(|(_, stream)| stream)
    }

    /// The bytes a second of n packets for each of a stream's generations.
    fn coded_rate(&self, stream: &Stream) -> f64 {
        let (generations, len) = self.generations(stream);
        generations as f64 * (self.code.n() * self.code.packet_len(len)) as f64
    }

    fn coded_load(&self, node: NodeId) -> f64 {
        self.carried_by(node).map(|stream| self.coded_rate(stream)).sum::<f64>().max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::{Buffer::*, *};
    use crate::Sample;

    const ALL: [Buffer; 10] =
        [Store, Backlog, Mail, Early, Flights, Decoded, Audits, Evidence, Offers, Links];

    fn declaring(memory_mb: Option<u32>, store_mb: Option<u32>) -> Result<Topology, String> {
        let mut draft = Sample::new().stream("s", &["r"]).stream("t", &["r"]).receiver("x", &["r"]).draft;
        (draft.streams[0].rate, draft.streams[1].rate) = (2000, 1);
        draft.nodes.iter_mut().for_each(|node| (node.memory_mb, node.store_mb) = (memory_mb, store_mb));
        draft.compile(None, Sample::key("operator").public()).map_err(|mistake| mistake.cause)
    }

    #[test]
    fn full_buffers_fit_the_declared_memory_with_or_without_a_declared_store() {
        for store_mb in [None, Some(100)] {
            let mesh = declaring(Some(400), store_mb).unwrap();
            for (&id, node) in &mesh.nodes {
                let others = ALL[1..].iter().map(|&buffer| mesh.allowance(id, buffer)).sum::<usize>();
                let all = (others + mesh.store_bytes(id)) * 5 / 4 + fixed_mb(node.role) as usize * MEGABYTE;
                assert!(all <= 400 * MEGABYTE, "{}: {all}", node.name);
                assert!(store_mb.is_none_or(|mb| mesh.store_bytes(id) == mb as usize * MEGABYTE));
            }
        }
    }

    #[test]
    fn a_light_stream_beside_a_heavy_one_has_room_for_a_flight() {
        let mesh = declaring(Some(400), None).unwrap();
        let relay = mesh.node_named("r").unwrap();
        let [heavy, light] = [0, 1].map(|stream| mesh.stream_allowance(relay, StreamId(stream), Flights));
        assert!(
            light > 16 * 40 * 1600 && heavy > 20 * light && heavy + light <= mesh.allowance(relay, Flights)
        );
    }

    #[test]
    fn a_node_that_declares_no_memory_keeps_its_usual_limits() {
        let mesh = declaring(None, None).unwrap();
        let relay = mesh.node_named("r").unwrap();
        assert_eq!(mesh.stream_allowance(relay, StreamId(0), Flights), usize::MAX);
        assert_eq!(
            (mesh.store_bytes(relay), mesh.allowance_lasts(relay, Offers)),
            (500 * MEGABYTE, Duration::MAX)
        );
    }

    #[test]
    fn memory_that_cannot_hold_the_declared_store_is_refused() {
        assert!(declaring(Some(400), Some(300)).unwrap_err().contains("memory_mb is 400"));
    }
}
