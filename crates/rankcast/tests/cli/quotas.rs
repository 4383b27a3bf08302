//! What one granted client can make a node hold or compute.

use std::{fs, future::poll_fn};

use prost::Message;
use rankcast_client::{Start, proto};
use rankcast_ring::{Receiver, Sender};
use tokio::time::timeout;
use tonic::Code;

use crate::{
    grid::{Grid, PATIENCE},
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
        starts: vec![Start::Now("north".into()).into()],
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
    let first =
        proto::SubscribeRequest { starts, window_bytes: 1, clock_us: 9_000_000, ..Default::default() };
    let (mut sender, mut replies) =
        call(&grid, "receiver-1", "Subscribe", &first.encode_to_vec()).await.unwrap();
    // This is how a request looks that has lain unread.
    send(&mut sender, proto::SubscribeRequest { clock_us: 5, ..Default::default() }).await;
    while reply::<proto::SubscribeReply>(&mut replies).await.unwrap().heard_us != Some(5) {}
}
