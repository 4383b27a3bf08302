//! How many threads and how much socket buffer a node needs, and which thread runs which lane.

use std::{collections::BTreeMap, num::NonZeroU8, thread::available_parallelism};

use rankcast_topology::{LinkId, Mesh, NodeId, Role, Stream, StreamId};
use rankcast_wire::Lane;

/// What a batch costs beyond its size, in bytes' worth of work.
const BATCH_OVERHEAD: u64 = 2_000;
const MAX_DEFAULT_THREADS: usize = 8;
/// The declared bytes a second that one thread is given to seal and send, summed over links.
const SENT_BYTES_A_THREAD: u64 = 800_000_000;

fn carried(mesh: &Mesh, node: NodeId) -> impl Iterator<Item = (&StreamId, &Stream)> {
    mesh.streams.iter().filter(move |&(&stream, _)| mesh.carries(node, stream))
}

/// The declared bytes a second of the streams that a node carries.
pub(crate) fn load(mesh: &Mesh, node: NodeId) -> u64 {
    carried(mesh, node).map(|(_, stream)| stream_load(stream)).sum()
}

fn stream_load(stream: &Stream) -> u64 {
    u64::from(stream.rate) * (u64::from(stream.batch_bytes) + BATCH_OVERHEAD)
}

/// The links on which a relay may send frames.
fn outbound(mesh: &Mesh, node: NodeId) -> impl Iterator<Item = LinkId> {
    let far = mesh.neighbours(node).iter().filter(|far| matches!(far.role, Role::Relay | Role::Receiver));
    far.map(|far| far.link)
}

/// The least socket buffer that rides out an ordinary hiccup: about 6 ms of traffic.
pub(crate) fn socket_buffer(mesh: &Mesh, node: NodeId) -> usize {
    (200_000 + load(mesh, node) * 6 / 1_000).min(64 << 20) as usize
}

/// The read buffers that a node prepares at its start: 30 ms of frames, less what is cheap to get later.
pub(crate) fn stocked_bytes(mesh: &Mesh, node: NodeId) -> usize {
    let takes_frames = matches!(mesh.nodes[&node].role, Role::Relay | Role::Receiver);
    if takes_frames { (load(mesh, node) * 45 / 1_000).saturating_sub(8 << 20) as usize } else { 0 }
}

/// Whether a link may bring a heavy load, of which a shared buffer of `granted` bytes holds under 50 ms.
pub(crate) fn needs_own_buffer(mesh: &Mesh, node: NodeId, link: LinkId, granted: usize) -> bool {
    let feeds = mesh.neighbour(node, link).is_some_and(|far| matches!(far.role, Role::Source | Role::Relay));
    let shares =
        matches!(mesh.nodes[&node].role, Role::Relay | Role::Receiver) && mesh.neighbours(node).len() > 1;
    feeds && shares && load(mesh, node) / 20 > (granted as u64).max(4 << 20)
}

/// Which worker runs each lane. It is fixed for the life of the process, because a lane's replay
/// windows live on its worker. Worker 0 also runs the sockets and links.
pub(crate) struct Placement {
    pub(crate) workers: usize,
    pub(crate) audit: Option<usize>,
    mesh: usize,
    streams: [u8; 256],
    senders: BTreeMap<LinkId, usize>,
}

impl Placement {
    pub(crate) fn new(mesh: &Mesh, node: NodeId, threads: Option<NonZeroU8>) -> Self {
        let role = mesh.nodes[&node].role;
        let threads = threads.map_or_else(|| default_threads(mesh, node, role), |n| n.get().into());
        // Streams in use are dealt first, and worker 0 gets one last.
        let mut order: Vec<u8> = (0..=u8::MAX).collect();
        order.sort_by_key(|&stream| !mesh.carries(node, StreamId(stream)));
        let mut streams = [0; 256];
        for (stream, worker) in order.into_iter().zip((0..threads).rev().cycle()) {
            streams[usize::from(stream)] = worker as u8;
        }
        // Workers that are left without a stream share the links, and send for all streams.
        let idle = 1..threads.saturating_sub(carried(mesh, node).count());
        // None takes more links than would keep it wholly busy, and the streams' own workers send on the rest.
        let each = (2 * SENT_BYTES_A_THREAD / load(mesh, node).max(1)).max(1) as usize;
        let senders =
            outbound(mesh, node).zip(idle.clone().cycle()).take(each.saturating_mul(idle.len())).collect();
        // Planning and auditing take long, so they get a worker of their own.
        let (plans, audits) = (role == Role::Source, role == Role::Receiver);
        Self {
            workers: threads + usize::from(plans || audits),
            audit: audits.then_some(threads),
            mesh: if plans { threads } else { 0 },
            streams,
            senders,
        }
    }

    /// The worker that seals and sends a link's frames, unless each lane's own does.
    pub(crate) fn sender(&self, link: LinkId) -> Option<usize> {
        self.senders.get(&link).copied()
    }

    pub(crate) fn worker(&self, lane: Lane) -> usize {
        match lane {
            Lane::Mesh => self.mesh,
            Lane::Audit => self.audit.unwrap_or(0),
            Lane::Stream(stream) => self.streams[usize::from(stream.0)].into(),
        }
    }
}

/// Enough threads that each is less than half busy at the declared rates.
fn default_threads(mesh: &Mesh, node: NodeId, role: Role) -> usize {
    let bytes_a_thread = match role {
        Role::Source => 30_000_000,
        Role::Relay => 750_000_000 / (3 + outbound(mesh, node).count().min(10) as u64),
        Role::Keeper | Role::Receiver | Role::Monitor => 200_000_000,
    };
    let cores = available_parallelism().map_or(1, usize::from);
    let useful = cores.min(carried(mesh, node).count() + 1).min(MAX_DEFAULT_THREADS);
    match load(mesh, node).div_ceil(bytes_a_thread) as usize {
        0 | 1 => 1,
        // Once one thread is not enough, the links get one to themselves, and each stream too.
        _ if role == Role::Relay => useful + default_senders(mesh, node).min(cores - 1),
        _ => useful,
    }
}

/// A stream has one thread, so where sending it on every link would fill that, other threads send.
fn default_senders(mesh: &Mesh, node: NodeId) -> usize {
    let links = outbound(mesh, node).count() as u64;
    let busiest = carried(mesh, node).map(|(_, stream)| stream_load(stream)).max().unwrap_or(0);
    if busiest * links <= SENT_BYTES_A_THREAD {
        return 0;
    }
    ((load(mesh, node) * links).div_ceil(SENT_BYTES_A_THREAD).min(links) as usize).min(MAX_DEFAULT_THREADS)
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;

    use super::*;

    #[test]
    fn only_workers_without_a_stream_send_for_others() {
        let sample = Sample::new().stream("s", &["r"]).stream("t", &["r"]);
        let mesh = ["x", "y", "z"].iter().fold(sample, |sample, name| sample.receiver(name, &["r"])).mesh();
        let relay = mesh.node_named("r").unwrap();
        let place = |threads| {
            let placement = Placement::new(&mesh, relay, NonZeroU8::new(threads));
            let senders: Vec<_> = outbound(&mesh, relay).filter_map(|link| placement.sender(link)).collect();
            ([0, 1].map(|stream| placement.worker(Lane::Stream(StreamId(stream)))), senders)
        };
        assert_eq!(place(3), ([2, 1], vec![]));
        assert_eq!(place(5), ([4, 3], vec![1, 2, 1]));
    }

    #[test]
    fn one_spare_worker_is_not_given_more_links_than_it_can_carry() {
        let mut sample = ["x", "y", "z"]
            .iter()
            .fold(Sample::new().stream("s", &["r"]), |sample, name| sample.receiver(name, &["r"]));
        sample.draft.streams[0].rate = 15_000;
        let mesh = sample.mesh();
        let placement = Placement::new(&mesh, mesh.node_named("r").unwrap(), NonZeroU8::new(3));
        assert_eq!(placement.senders.into_values().collect::<Vec<_>>(), [1, 1]);
    }
}
