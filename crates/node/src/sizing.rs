//! How many threads and how much socket buffer a node needs, and which thread runs which lane.

use std::{cmp::Reverse, collections::BTreeMap, num::NonZeroU8, thread::available_parallelism};

use rankcast_driver::{BACKLOG_BYTES, Class, Placement, Team};
use rankcast_plan::cost::Work;
use rankcast_topology::{Buffer, Mesh, Neighbour, NodeId, Role, Stream, StreamId};
use rankcast_wire::Lane;

/// What a batch costs beyond its size, in bytes' worth of work.
const BATCH_OVERHEAD: u64 = 2_000;
/// The same for one that shares its generation.
const BUNDLED_OVERHEAD: u64 = 300;
/// The flights a second of a busy stream. At higher rates its flights grow instead.
const BUSY_FLIGHT_RATE: u32 = 250;
const MAX_DEFAULT_THREADS: usize = 8;
const MAX_DEFAULT_SENDERS: usize = 32;
/// A stream's thread hands links over once it is this busy, by the table of costs. That is about half of a slower core.
const BUSY: f64 = 0.4;
/// It keeps urgent links up to this.
const VERY_BUSY: f64 = 0.6;
/// A source's hashing and cutting of batches for its log is the work of sending on this many links.
const LOG_LINKS: u64 = 2;

pub(crate) fn carried(mesh: &Mesh, node: NodeId) -> impl Iterator<Item = (&StreamId, &Stream)> {
    mesh.streams.iter().filter(move |&(&stream, _)| mesh.carries(node, stream))
}

/// The declared bytes a second of the streams that a node carries.
pub(crate) fn load(mesh: &Mesh, node: NodeId) -> u64 {
    carried(mesh, node).map(|(_, stream)| stream_load(mesh, stream)).sum()
}

/// The same of the busiest of them.
pub(crate) fn busiest_load(mesh: &Mesh, node: NodeId) -> u64 {
    carried(mesh, node).map(|(_, stream)| stream_load(mesh, stream)).max().unwrap_or(0)
}

/// The same of all the mesh's streams.
pub(crate) fn mesh_load(mesh: &Mesh) -> u64 {
    mesh.streams.values().map(|stream| stream_load(mesh, stream)).sum()
}

fn stream_load(mesh: &Mesh, stream: &Stream) -> u64 {
    let (generations, len) = mesh.generations(stream);
    generations * (len as u64 + BATCH_OVERHEAD) + (u64::from(stream.rate) - generations) * BUNDLED_OVERHEAD
}

/// The neighbours to which a relay or source may send every batch.
fn outbound(mesh: &Mesh, node: NodeId) -> impl Iterator<Item = &Neighbour> {
    let takers = if mesh.nodes[&node].role == Role::Source { Role::Keeper } else { Role::Receiver };
    mesh.neighbours(node).iter().filter(move |far| far.role == Role::Relay || far.role == takers)
}

/// The most that a stream's thread may have to do beyond mixing once, in links' worth of sending. Any failure
/// can bring a plan that asks for it.
fn most_links_of_work(mesh: &Mesh, node: NodeId) -> u64 {
    let own = if mesh.nodes[&node].role == Role::Source { LOG_LINKS } else { 0 };
    outbound(mesh, node).count() as u64 + own
}

/// The least socket buffer that rides out an ordinary hiccup: about 6 ms of traffic.
pub(crate) fn socket_buffer(mesh: &Mesh, node: NodeId) -> usize {
    (200_000 + load(mesh, node) * 6 / 1_000).min(64 << 20) as usize
}

/// The streams whose frames come in so fast that a pause of 50 ms would fill a usual socket buffer, busiest first.
pub(crate) fn busy_streams(mesh: &Mesh, node: NodeId) -> Vec<StreamId> {
    let is_busy = takes_feeds(mesh, node) && load(mesh, node) / 20 > 4 << 20;
    let mut streams = Vec::from_iter(carried(mesh, node).filter(|_| is_busy));
    streams.sort_by_key(|(_, stream)| Reverse(stream_load(mesh, stream)));
    streams.into_iter().map(|(&id, _)| id).collect()
}

/// The read buffers that a worker prepares at its start: its share of 30 ms of frames, less what is cheap to get later.
pub(crate) fn stocked_bytes(mesh: &Mesh, node: NodeId, placement: &Placement, worker: usize) -> usize {
    let own = carried(mesh, node).filter(|&(&id, _)| placement.worker(Lane::Stream(id)) == worker);
    let share =
        own.map(|(_, stream)| stream_load(mesh, stream)).sum::<u64>() as f64 / load(mesh, node).max(1) as f64;
    let all = (load(mesh, node) * 45 / 1_000).saturating_sub(8 << 20).min(BACKLOG_BYTES as u64);
    let all = all.min(mesh.allowance(node, Buffer::Backlog) as u64 / 2);
    if takes_feeds(mesh, node) { (all as f64 * share) as usize } else { 0 }
}

/// The bytes of each class of mail that may wait for one `worker` of so many `workers`.
pub(crate) fn mail_budgets(
    mesh: &Mesh,
    node: NodeId,
    room: usize,
    (worker, workers): (usize, usize),
) -> [usize; Class::COUNT] {
    let (role, mail) = (mesh.nodes[&node].role, mesh.allowance(node, Buffer::Mail));
    let mut budgets = [0; Class::COUNT];
    for (class, allowance) in [
        // Senders count a flight once for each link, though all of them hold the same bytes.
        (Class::Frames, if worker == 0 { mail / 4 } else { mail }),
        // All messages pass worker 0.
        (Class::Messages, if worker == 0 { mail / 4 } else { mail / 4 / workers }),
        // These get a quarter of the allowance, but each is counted at four times its usual size.
        (Class::Audits, mesh.allowance(node, Buffer::Audits)),
        // Notes are small, and clients' requests count in a source's fixed part.
        (Class::Notes, usize::MAX),
        (Class::Calls, usize::MAX),
    ] {
        budgets[class as usize] = class.budget(role, room).min(allowance);
    }
    budgets
}

/// Whether a relay or a receiver has a link on which its neighbour's sending is capped.
pub(crate) fn has_capped_feed(mesh: &Mesh, node: NodeId) -> bool {
    let mut far_ends = mesh.neighbours(node).iter().filter_map(|far| mesh.links[&far.link].seen_from(node));
    takes_feeds(mesh, node) && far_ends.any(|(_, far)| far.capacity.is_some())
}

fn takes_feeds(mesh: &Mesh, node: NodeId) -> bool {
    matches!(mesh.nodes[&node].role, Role::Relay | Role::Receiver)
}

/// Deals a node's lanes and links out to so many `threads`, or to as many as its declared load needs.
pub fn place(mesh: &Mesh, node: NodeId, threads: Option<NonZeroU8>) -> Placement {
    let role = mesh.nodes[&node].role;
    let declared = mesh.resources(node).cores.map(|cores| cores as usize);
    let cores = declared.unwrap_or_else(|| available_parallelism().map_or(1, usize::from));
    let threads = threads.map_or_else(|| default_threads(mesh, node, cores), |n| n.get().into());
    // Streams in use are dealt first, and worker 0 gets one last.
    let mut order: Vec<u8> = (0..=u8::MAX).collect();
    order.sort_by_key(|&stream| !mesh.carries(node, StreamId(stream)));
    let mut streams = [0; 256];
    for (stream, worker) in order.into_iter().zip((0..threads).rev().cycle()) {
        streams[usize::from(stream)] = worker as u8;
    }
    let teams = teams(mesh, node, &streams, threads.saturating_sub(carried(mesh, node).count() + 1));
    // Planning and auditing take long, so they get a worker of their own.
    let (plans, audits) = (role == Role::Source, role == Role::Receiver);
    Placement {
        workers: threads + usize::from(plans || audits),
        audit: audits.then_some(threads),
        mesh: if plans { threads } else { 0 },
        streams,
        teams,
    }
}

/// Has workers 1 to `idle`, which have no stream, send for the others. Each sends for as few streams as can be, since a
/// flight's frames must be fetched anew by every core that sends them.
fn teams(mesh: &Mesh, node: NodeId, workers: &[u8; 256], idle: usize) -> BTreeMap<usize, Team> {
    let (works, is_source) = (Work::at(mesh, node), mesh.nodes[&node].role == Role::Source);
    let groups = idle.min(works.len());
    let team = |(nth, ((id, _), work)): (usize, ((&StreamId, _), &Work))| {
        let links = |cores: f64| (cores / work.sending).max(0.0) as usize;
        let own = work.own + work.making;
        let team = Team {
            senders: (1..=idle).filter(|sender| (sender - 1) % groups == nth % groups).collect(),
            sharers: (0..works.len()).filter(|other| other % groups == nth % groups).count(),
            own_work: links(own),
            kept: if is_source { 0 } else { links(BUSY - own) },
            kept_if_urgent: links(VERY_BUSY - own),
        };
        (workers[usize::from(id.0)].into(), team)
    };
    carried(mesh, node).zip(&works).enumerate().filter(|_| idle > 0).map(team).collect()
}

/// The fewest threads that are each about half busy at the declared rates. Each further one costs wake-ups.
fn default_threads(mesh: &Mesh, node: NodeId, cores: usize) -> usize {
    let role = mesh.nodes[&node].role;
    // What fills that half by itself, in bytes a second and in flights a second.
    let (bytes, flights) = match role {
        Role::Source | Role::Keeper => (200e6, 1_000.0),
        Role::Relay => (900e6 / (3 + most_links_of_work(mesh, node).min(10)) as f64, 2_000.0),
        Role::Receiver | Role::Monitor => (200e6, 2_000.0),
    };
    let work = |stream: &Stream| {
        stream_load(mesh, stream) as f64 / bytes + f64::from(stream.rate.min(BUSY_FLIGHT_RATE)) / flights
    };
    let (streams, work) =
        (carried(mesh, node).count(), carried(mesh, node).map(|(_, it)| work(it)).sum::<f64>());
    let senders = if matches!(role, Role::Relay | Role::Source) { default_senders(mesh, node) } else { 0 };
    let wanted = match (streams as f64 / work) as usize {
        _ if work <= 1.0 && senders == 0 => 1,
        each @ 2.. if senders == 0 => streams.div_ceil(each),
        // Each stream has a thread to itself, and so do the links.
        _ => streams + 1,
    };
    let lanes = wanted.min(cores).min(MAX_DEFAULT_THREADS);
    // The links' thread has little to do where others send, so it needs no core to itself.
    lanes + senders.min(cores - 1).min(cores + 1 - lanes)
}

/// Enough to send on every link, since any failure can bring a plan that asks for that. A thread that has no link sleeps.
fn default_senders(mesh: &Mesh, node: NodeId) -> usize {
    let is_source = mesh.nodes[&node].role == Role::Source;
    let links = outbound(mesh, node).filter(|far| far.role != Role::Keeper).count();
    // All of a stream waits for its source's thread, so that is helped sooner.
    let limit = if is_source { BUSY } else { VERY_BUSY };
    let beyond = |work: &Work| {
        let (own, sending) = (work.own + work.making, work.logging + work.sending * links as f64);
        if own + sending > limit { sending.min(own + sending - BUSY) } else { 0.0 }
    };
    let cores: f64 = Work::at(mesh, node).iter().map(beyond).sum();
    ((cores / BUSY).ceil() as usize).min(MAX_DEFAULT_SENDERS)
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;

    use super::*;

    #[test]
    fn threads_are_added_as_the_declared_load_grows() {
        let threads = |rate, name, cores| {
            let sample =
                ["a", "b", "c", "d", "e", "f"].iter().fold(Sample::new(), |it, name| it.stream(name, &["r"]));
            let mut sample = sample.receiver("x", &["r"]).receiver("y", &["r"]);
            sample.draft.streams.iter_mut().for_each(|stream| stream.rate = rate);
            let mesh = sample.mesh();
            default_threads(&mesh, mesh.node_named(name).unwrap(), cores)
        };
        assert_eq!([10, 300, 900, 3_000].map(|rate| threads(rate, "r", 32)), [1, 2, 3, 7]);
        assert_eq!([10, 3_000, 7_000].map(|rate| threads(rate, "a", 32)), [1, 3, 4]);
        assert_eq!([1, 2, 32].map(|cores| threads(2_000, "x", cores)), [1, 2, 7]);
    }

    /// A relay `r` with so many streams and receivers.
    fn relay(streams: usize, rate: u32, receivers: usize, cores: u32) -> Mesh {
        let sample = (0..streams).fold(Sample::new(), |it, number| it.stream(&format!("s{number}"), &["r"]));
        let mut sample = (0..receivers).fold(sample, |it, number| it.receiver(&format!("x{number}"), &["r"]));
        sample.draft.streams.iter_mut().for_each(|stream| stream.rate = rate);
        sample.draft.nodes.iter_mut().for_each(|node| node.cores = Some(cores));
        sample.mesh()
    }

    /// See journal/bugs/known-issues-get-tests.md.
    #[test]
    #[should_panic(expected = "known bug: mail may take more than the node's memory")]
    fn the_mail_that_may_wait_for_a_busy_relays_threads_fits_its_memory() {
        let sample = (0..6).fold(Sample::new(), |it, number| it.stream(&format!("s{number}"), &["r"]));
        let mut sample = (0..12).fold(sample, |it, number| it.receiver(&format!("x{number}"), &["r"]));
        sample.draft.streams.iter_mut().for_each(|stream| stream.rate = 2_200);
        sample.draft.nodes.iter_mut().for_each(|node| (node.cores, node.memory_mb) = (Some(12), Some(280)));
        let mesh = sample.mesh();
        let node = mesh.node_named("r").unwrap();
        let workers = place(&mesh, node, None).workers;
        let frames =
            |worker| mail_budgets(&mesh, node, usize::MAX, (worker, workers))[Class::Frames as usize];
        let mb = (0..workers).map(frames).sum::<usize>() / 1_000_000;
        assert!(mb < 280, "known bug: mail may take more than the node's memory: {mb} MB");
    }

    /// Each stream's worker, with those that send for it.
    fn workers(mesh: &Mesh, name: &str, threads: u8) -> Vec<(usize, Vec<usize>)> {
        let (node, threads) = (mesh.node_named(name).unwrap(), NonZeroU8::new(threads));
        let placement = place(mesh, node, threads);
        let workers = carried(mesh, node).map(|(&id, _)| placement.worker(Lane::Stream(id)));
        workers.map(|it| (it, placement.teams.get(&it).cloned().unwrap_or_default().senders)).collect()
    }

    #[test]
    fn only_workers_without_a_stream_send_for_others_and_none_is_left_out() {
        let place = |threads| workers(&relay(2, 100, 3, 8), "r", threads);
        assert_eq!(place(3), [(2, vec![]), (1, vec![])]);
        assert_eq!(place(4), [(3, vec![1]), (2, vec![1])]);
        assert_eq!(place(6), [(5, vec![1, 3]), (4, vec![2])]);
    }

    #[test]
    fn the_grids_busiest_relay_has_a_sender_for_each_stream() {
        let expected = Vec::from_iter((0..6).map(|stream| (12 - stream, vec![1 + stream])));
        assert_eq!(workers(&relay(6, 2000, 30, 12), "r", 0), expected);
    }

    #[test]
    fn a_busy_streams_worker_leaves_seals_to_others() {
        let senders = |rate, name| workers(&relay(1, rate, 8, 32), name, 0)[0].1.len();
        assert_eq!([500, 2000, 7000].map(|rate| senders(rate, "r")), [0, 1, 5]);
        assert_eq!([500, 2500, 7000].map(|rate| senders(rate, "s0")), [0, 1, 2]);
    }
}
