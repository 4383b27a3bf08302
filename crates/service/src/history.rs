//! The `Trace` and `Audit` calls, which read a monitor's history from its disk, each on a thread of its own.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, stream::BoxStream};
use rankcast_client::proto::{self, batch_record, history_reach};
use rankcast_history::{Had, Record, Wanted, segment::PREFIX};
use rankcast_node::{Handle, folder::DATA};
use rankcast_protocol::status::State;
use rankcast_topology::{Role, Stream, StreamId, majority_of};
use rankcast_wire::Seq;
use tokio::{
    sync::{Semaphore, mpsc},
    task::spawn_blocking,
};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

use crate::bundle::bundled;

/// The monitor hears of a batch, and from the whole grid, within this time. A trace of a younger one waits for that.
const TO_HEAR: Duration = Duration::from_secs(3);
/// What a node says of a stream may be a beat and a bulletin old.
const STATUS_LAG: Duration = Duration::from_millis(700);
const LOOK_AGAIN: Duration = Duration::from_millis(100);
/// Each search takes a thread, and up to a hundred megabytes. An export lasts as long as its reader likes, so traces
/// have turns of their own.
static EXPORTS: Semaphore = Semaphore::const_new(4);
static TRACES: Semaphore = Semaphore::const_new(4);

pub async fn trace(
    node: &Handle,
    proto::TraceRequest { stream, seq }: proto::TraceRequest,
) -> Result<proto::TraceReply, Status> {
    let (wanted, began) =
        (Wanted { stream: Some(stream), seqs: seq..seq.saturating_add(1), ..Wanted::ALL }, Instant::now());
    loop {
        let (found, mut records) = mpsc::unbounded_channel();
        let reach = Some(
            search(node.clone(), &TRACES, wanted.clone(), move |record| found.send(record).is_ok()).await?,
        );
        let record = records.try_recv().ok();
        let is_settled = record.as_ref().is_some_and(|it| {
            let age = Duration::from_micros(rankcast_node::wall().saturating_sub(it.committed_us));
            age > TO_HEAR || it.receivers.iter().all(|receiver| receiver.received_us.is_some())
        });
        if is_settled || began.elapsed() > TO_HEAR {
            let reach = reach.map(|reach| proto::HistoryReach { open_ends: Vec::new(), ..reach });
            return Ok(proto::TraceReply { record, reach });
        }
        tokio::time::sleep(LOOK_AGAIN).await;
    }
}

pub fn audit(
    node: Handle,
    request: proto::AuditRequest,
) -> BoxStream<'static, Result<proto::AuditReply, Status>> {
    let proto::AuditRequest { stream, from_us, to_us } = request;
    let (found, records) = mpsc::channel(256);
    let searching = tokio::spawn(async move {
        let (walls, began) = (from_us..to_us.unwrap_or(u64::MAX), Instant::now());
        let ended_ago = Duration::from_micros(rankcast_node::wall().saturating_sub(walls.end));
        let reached = loop {
            let reached = reached(&node, (ended_ago + began.elapsed()).saturating_sub(STATUS_LAG)).await?;
            if reached.len() == node.mesh().streams.len() || began.elapsed() > TO_HEAR + STATUS_LAG {
                break reached;
            }
            tokio::time::sleep(LOOK_AGAIN).await;
        };
        let wanted = Wanted { stream, walls, reached, ..Wanted::ALL };
        search(node, &EXPORTS, wanted, move |record| found.blocking_send(Ok(record)).is_ok()).await
    });
    let end = async {
        let reach = searching.await.map_err(|error| Status::internal(error.to_string()))??;
        Ok(proto::AuditReply { records: Vec::new(), reach: Some(reach) })
    };
    let replies = bundled(ReceiverStream::new(records));
    replies
        .map(|records| Ok(proto::AuditReply { records: records?, reach: None }))
        .chain(futures_util::stream::once(end))
        .boxed()
}

/// The number after each stream's newest, if its writer or most of its keepers have told that `within` so long. No other node can know.
async fn reached(node: &Handle, within: Duration) -> Result<Vec<(StreamId, Seq)>, Status> {
    let status: rankcast_protocol::status::Status = serde_json::from_str(&crate::calls::status(node).await?)
        .map_err(|error| Status::internal(error.to_string()))?;
    let mesh = node.mesh();
    let end = |(&id, stream): (_, &Stream)| {
        let heard = status
            .nodes
            .iter()
            .filter(|node| !node.unheard && matches!(node.role, Role::Source | Role::Keeper));
        let heard =
            heard.filter(|node| node.heard_ms_ago.is_some_and(|ago| Duration::from_millis(ago) < within));
        let standings = heard.filter_map(|node| Some((node.role, node.streams.get(&stream.name)?)));
        let live =
            |role| standings.clone().filter(|(own, it)| *own == role && it.state == State::Live).count();
        let is_known = live(Role::Source) > 0 || live(Role::Keeper) >= majority_of(stream.keepers.len());
        Some((id, standings.map(|(_, it)| it.newest.saturating_add(1)).max().filter(|_| is_known)?))
    };
    Ok(mesh.streams.iter().filter_map(end).collect())
}

/// Hands over records for as long as `take` says so.
async fn search(
    node: Handle,
    turns: &'static Semaphore,
    wanted: Wanted,
    mut take: impl FnMut(proto::BatchRecord) -> bool + Send + 'static,
) -> Result<proto::HistoryReach, Status> {
    let mesh = node.mesh();
    if mesh.nodes.get(&node.node()).is_none_or(|node| node.role != Role::Monitor) {
        return Err(Status::failed_precondition(format!(
            "{} is not a monitor; ask one that is",
            mesh.node_name(node.node())
        )));
    }
    let _turn =
        turns.try_acquire().map_err(|_| Status::unavailable("this monitor is busy with other searches"))?;
    let search = move || {
        let (_turn, files, mut has_found) = (_turn, segments(&node)?, false);
        let open = |at: usize| Ok(&files[at]);
        let found = rankcast_history::search((files.len(), open), &mesh, &wanted, |record| {
            has_found = true;
            if take(write(record)) { Ok(()) } else { Err(ErrorKind::BrokenPipe.into()) }
        })?;
        let misspelt = wanted.stream.filter(|name| !has_found && mesh.stream_named(name).is_none());
        io::Result::Ok((found, misspelt))
    };
    let searched = spawn_blocking(search).await.map_err(io::Error::other).flatten();
    let (found, misspelt) =
        searched.map_err(|error| Status::unavailable(format!("cannot read the history: {error}")))?;
    misspelt.map_or(Ok(()), |name| Err(Status::not_found(format!("no stream is named {name:?}"))))?;
    let lacking = found.lacking.into_iter().map(|(stream, seqs)| history_reach::Lacking {
        stream,
        first: seqs.start,
        next: seqs.end,
    });
    let open_ends =
        found.open_ends.into_iter().map(|(stream, first)| history_reach::OpenEnd { stream, first }).collect();
    Ok(proto::HistoryReach {
        open_ends,
        oldest_us: found.oldest,
        lacking: lacking.collect(),
        damaged: found.is_damaged,
    })
}

/// Oldest first. Once open, they can be read even if the monitor removes them.
fn segments(node: &Handle) -> io::Result<Vec<File>> {
    let entries = fs::read_dir(node.folder().join(DATA))?.collect::<io::Result<Vec<_>>>()?;
    let ours =
        entries.iter().filter(|entry| entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()));
    let mut paths = Vec::from_iter(ours.map(fs::DirEntry::path));
    paths.sort();
    let mut files = Vec::new();
    for opened in paths.iter().map(File::open) {
        let file = match opened {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            opened => opened?,
        };
        // A node cuts a removed file short unless it is locked, and may have begun on one that has lost its name.
        file.lock_shared()?;
        files.extend((file.metadata()?.nlink() > 0).then_some(file));
    }
    Ok(files)
}

fn write(
    Record { stream, seq, publisher, request, bytes, hash, source, committed, receivers }: Record,
) -> proto::BatchRecord {
    let receiver = |Had { receiver, is_addressee, maybe_left, wall, maybe_earlier }| batch_record::Receiver {
        name: receiver,
        addressed: is_addressee,
        maybe_left,
        received_us: wall,
        maybe_earlier,
    };
    let (hash, receivers) = (hash.0.to_vec().into(), receivers.into_iter().map(receiver).collect());
    proto::BatchRecord {
        stream,
        seq,
        publisher,
        request,
        bytes,
        hash,
        source,
        committed_us: committed,
        receivers,
    }
}
