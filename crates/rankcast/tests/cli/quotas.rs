//! What one granted client can make a node hold or compute.

use std::{fs, future::poll_fn};

use prost::Message;
use rankcast_client::{
    Start,
    proto::{self, rankcast_client::RankcastClient},
};
use rankcast_ring::{Receiver, Sender};
use tokio::time::timeout;
use tonic::Code;

use crate::{
    grid::{Grid, PATIENCE},
    outcomes::channel,
    rings::call,
};

/// A node's memory, without its code and its rings.
pub fn heap_mb(grid: &Grid, node: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", grid.node(node).0.id())).unwrap();
    let kilobytes = status.split_once("RssAnon:").unwrap().1.split_whitespace().next().unwrap();
    kilobytes.parse::<u64>().unwrap() / 1000
}

async fn send(sender: &mut Sender, request: impl Message) {
    let fill = |mut bytes: &mut [u8]| request.encode_raw(&mut bytes);
    timeout(PATIENCE, poll_fn(|context| sender.poll_send(context, request.encoded_len(), fill)))
        .await
        .unwrap()
        .unwrap();
    sender.flush();
}

/// The next reply, or how the call has ended.
async fn reply<R: Message + Default>(replies: &mut Receiver) -> Result<R, Code> {
    let reply =
        timeout(PATIENCE, poll_fn(|context| replies.poll_recv(context))).await.unwrap().unwrap().unwrap();
    if reply[0] == 0 { Ok(R::decode(&reply[1..]).unwrap()) } else { Err(i32::from(reply[0]).into()) }
}

fn receiver() -> Grid {
    let mut grid = Grid::new();
    grid.start("receiver-1");
    grid
}

#[tokio::test]
async fn a_receiver_keeps_no_name_that_a_consumer_leaves_and_never_had() {
    let grid = receiver();
    let holder = Some(proto::Holder { name: "c".into(), started_us: 1, ..Default::default() });
    let first = proto::SubscribeRequest {
        starts: vec![Start::Oldest("north".into()).into()],
        holder,
        ..Default::default()
    };
    let (mut sender, _replies) = call(&grid, "receiver-1", "Consume", &first.encode_to_vec()).await.unwrap();
    let before = heap_mb(&grid, "receiver-1");
    for turn in 0..400 {
        let leave = (0..50).map(|name| format!("{turn}-{name:10000}")).collect();
        send(&mut sender, proto::SubscribeRequest { leave, ..Default::default() }).await;
    }
    assert!(heap_mb(&grid, "receiver-1") < before + 100);
}

#[tokio::test]
async fn more_streams_or_a_longer_name_than_any_mesh_has_are_refused() {
    let grid = receiver();
    for (streams, letters, opens) in [(200, 60, true), (1000, 1, false), (1, 1000, false)] {
        let starts =
            (0..streams).map(|it| Start::Now(format!("{}{it}", "Σ".repeat(letters))).into()).collect();
        let first = proto::SubscribeRequest { starts, wait_for_missing: true, ..Default::default() };
        let (_sender, mut replies) =
            call(&grid, "receiver-1", "Subscribe", &first.encode_to_vec()).await.unwrap();
        assert_eq!(reply::<proto::SubscribeReply>(&mut replies).await.is_ok(), opens, "{streams}, {letters}");
    }
}

#[tokio::test]
async fn calls_that_read_no_outcomes_pin_little_at_a_source() {
    let grid = Grid::running();
    grid.publish("before");
    let (before, mut calls) = (heap_mb(&grid, "source-1"), Vec::new());
    for id in 0..16 {
        let publisher = Some(proto::Publisher { id: format!("tmp~{id}"), ..Default::default() });
        let open = Some(proto::Open { publisher, ..Default::default() });
        let request = proto::PublishRequest { open, offers: vec![Default::default(); 500_000] };
        let (_, replies) =
            calls.push_mut(call(&grid, "source-1", "Publish", &request.encode_to_vec()).await.unwrap());
        reply::<proto::PublishReply>(replies).await.unwrap();
    }
    // Their offers come to 700 MB.
    crate::grid::eventually("its memory to fall", || heap_mb(&grid, "source-1") < before + 400);
    drop(calls);
    grid.publish("after");
}

#[tokio::test]
async fn a_reply_says_which_request_its_ties_answer() {
    let grid = receiver();
    let starts = vec![Start::Now("north".into()).into()];
    let first = proto::SubscribeRequest {
        starts,
        window_bytes: 1,
        ended: true,
        clock_us: 9_000_000,
        ..Default::default()
    };
    let (mut sender, mut replies) =
        call(&grid, "receiver-1", "Subscribe", &first.encode_to_vec()).await.unwrap();
    // This is how a request looks that has lain unread.
    send(&mut sender, proto::SubscribeRequest { clock_us: 5, ..Default::default() }).await;
    while reply::<proto::SubscribeReply>(&mut replies).await.unwrap().heard_us != Some(5) {}
}

#[tokio::test]
async fn one_clients_idle_connections_leave_a_node_descriptors() {
    let grid = receiver();
    let node = grid.node("receiver-1").0.id();
    let limit = rustix::process::Rlimit { current: Some(400), maximum: Some(400) };
    rustix::process::prlimit(
        rustix::process::Pid::from_raw(node as i32),
        rustix::process::Resource::Nofile,
        limit,
    )
    .unwrap();
    for socket in ["api.sock", rankcast_client::transport::RING_SOCKET_FILE] {
        let path = rankcast_client::transport::ShortPath::new(&grid.path("receiver-1").join(socket)).unwrap();
        let idle = Vec::from_iter((0..420).map(|_| std::os::unix::net::UnixStream::connect(&path).unwrap()));
        idle.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
        // Which are turned away depends on when the node sees the earlier ones close.
        let is_closed = |mut socket: &std::os::unix::net::UnixStream| {
            std::io::copy(&mut socket, &mut std::io::sink()).is_ok()
        };
        crate::grid::eventually("the refusals", || idle.iter().filter(|it| is_closed(it)).count() >= 120);
        assert!(fs::read_dir(format!("/proc/{node}/fd")).unwrap().count() < 390);
    }
    crate::grid::eventually("room again", || grid.run("consumers list receiver-1", b"").status.success());
}

#[tokio::test]
async fn single_calls_past_a_clients_quota_of_number_or_bytes_are_refused() {
    let mut grid = Grid::new();
    grid.start("standby-1");
    for (count, id_bytes, cause) in [(200, 1_000_000, "requests wait here"), (4200, 0, "calls open here")] {
        let mut calls = tokio::task::JoinSet::new();
        for _ in 0..count / 50 {
            let stub = RankcastClient::new(channel(&grid, "standby-1/api.sock").await);
            for mut stub in std::iter::repeat_n(stub, 50) {
                let request = proto::AwaitWriterRequest { id: "x".repeat(id_bytes), ..Default::default() };
                calls.spawn(async move { stub.await_writer(request).await.unwrap_err() });
            }
        }
        while !timeout(PATIENCE, calls.join_next()).await.unwrap().unwrap().unwrap().message().contains(cause)
        {
        }
    }
}
