//! The `Wait` call.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, TryStreamExt, stream::BoxStream};
use rankcast_client::proto::{self, wait_reply::Failure};
use rankcast_node::{Handle, consumers};
use rankcast_topology::{Directory, Mesh, NodeId, StreamId};
use rankcast_wire::{
    Addressees, Lane,
    api::{Answer, Request},
    receipt::{Reply, Wait, Waited},
};
use tonic::{Status, Streaming};

use crate::{
    directory::{Names, Roster, present_names},
    lanes::{ask, failure, own_stream},
};

/// Four seconds of a full stream. Further requests are not read until there is room.
const OPEN_IN_A_CALL: usize = 8192;
/// A wait outlasts its client by no more than this.
const LONGEST: Duration = Duration::from_secs(60);

pub fn open(
    node: Handle,
    requests: Streaming<proto::WaitRequest>,
) -> BoxStream<'static, Result<proto::WaitReply, Status>> {
    let mut names = Names::default();
    let begin = move |request: proto::WaitRequest| {
        let (node, mesh, id) = (node.clone(), node.mesh(), request.id);
        let roster = Roster::from_bytes(&request.roster).unwrap_or_else(|| Roster::of(&mesh));
        let wait = read(&node, &mesh, &mut names, request, roster).map_err(refusal);
        async move { Ok(write(&mesh, id, async { answer(&node, wait?, roster).await }.await)) }
    };
    requests.map_ok(begin).try_buffer_unordered(OPEN_IN_A_CALL).boxed()
}

fn read(
    node: &Handle,
    mesh: &Mesh,
    names: &mut Names,
    mut request: proto::WaitRequest,
    roster: Roster,
) -> Result<(StreamId, Wait), String> {
    let stream = own_stream(node, &request.stream).map_err(|status| status.message().to_owned())?;
    if !request.badges.is_empty() {
        request.who = present_names(mesh, &request.who, &request.badges, roster)?;
    }
    let taken_by = request.taken_by.as_deref().map(consumers::key).transpose();
    let (all, others): (Vec<_>, Vec<_>) =
        request.who.iter().cloned().partition(|name| Directory::is_all(name));
    let wait = Wait {
        seq: request.seq,
        replies: request.replies,
        who: names.resolve(mesh, stream, &request.who)?,
        is_for_all: !all.is_empty(),
        beside_all: if all.is_empty() || others.is_empty() {
            [].into()
        } else {
            names.resolve(mesh, stream, &others)?
        },
        sent_to: sent_to(&request, mesh, |to| names.resolve(mesh, stream, to).ok())?,
        taken_by: taken_by.map_err(|refusal| refusal.to_string())?,
        timeout: Duration::from_millis(request.timeout_ms.into()).min(LONGEST),
    };
    Ok((stream, wait))
}

/// Whom the client knows the batch to be for.
fn sent_to(
    request: &proto::WaitRequest,
    mesh: &Mesh,
    resolve: impl FnOnce(&[String]) -> Option<Arc<[NodeId]>>,
) -> Result<Option<Addressees>, String> {
    let proto::WaitRequest { badges, addressees, sent_to: names, .. } = request;
    // A group may have changed since.
    let is_exact = |name: &String| Directory::is_all(name) || mesh.node_named(name.trim()).is_some();
    Ok(if !badges.is_empty() {
        // The wait goes on for those whom a writer has already found among the addressees.
        Some(Addressees::EVERYONE)
    } else if !addressees.is_empty() {
        Some(Addressees::shown(addressees).ok_or("`addressees` are not those of any outcome")?)
    } else if names.is_empty() || !names.iter().all(is_exact) {
        None
    } else if names.iter().all(|name| Directory::is_all(name)) {
        Some(Addressees::EVERYONE)
    } else {
        resolve(names).and_then(|receivers| Addressees::named(names, &receivers, mesh))
    })
}

async fn answer(node: &Handle, (stream, wait): (StreamId, Wait), roster: Roster) -> Result<Waited, Failure> {
    if wait.seq == 0 {
        return Ok(Waited { lacking: wait.who.to_vec(), ..Waited::default() });
    }
    let who = wait.who.clone();
    let status = match ask(node, Lane::Stream(stream), |ticket| Request::Wait { ticket, wait }).await {
        Ok(Answer::Waited(waited)) => return roster.check(&node.mesh(), &who).and(waited).map_err(refusal),
        Ok(other) => failure(other),
        Err(status) => status,
    };
    Err(Failure { reason: status.message().into(), retry: true, ..Failure::default() })
}

fn refusal(reason: String) -> Failure {
    Failure { reason, ..Failure::default() }
}

fn write(mesh: &Mesh, id: u64, waited: Result<Waited, Failure>) -> proto::WaitReply {
    let reply = |(node, Reply { consumer, payload, .. })| proto::Reply {
        receiver: mesh.node_name(node),
        consumer,
        payload,
    };
    match waited {
        Ok(Waited { lacking, left_out, replies }) => proto::WaitReply {
            id,
            confirmed: lacking.is_empty(),
            badges: lacking
                .iter()
                .map(|&it| mesh.badge_once_of(it).map_or(0, |it| u64::from_le_bytes(it.0)))
                .collect(),
            lacking: lacking.into_iter().map(|node| mesh.node_name(node)).collect(),
            left_out: left_out.into_iter().map(|node| mesh.node_name(node)).collect(),
            replies: replies.into_iter().map(reply).collect(),
            failure: None,
            topology_version: mesh.version,
            roster: Roster::of(mesh).to_bytes(),
        },
        Err(failure) => proto::WaitReply {
            id,
            failure: Some(Failure { topology_version: mesh.version, ..failure }),
            ..Default::default()
        },
    }
}
