//! Calls through shared memory.

use std::{fs, future::poll_fn, os::unix::net::UnixStream};

use futures_util::FutureExt;
use prost::Message;
use rankcast_client::{Kind, Publisher, Start, Subscriber, proto, transport::ShortPath};
use rankcast_ring::{Receiver, Sender};
use tokio::{task::unconstrained, time::timeout};
use tonic::Code;

use crate::grid::{Grid, PATIENCE, eventually, noise};

/// How many calls a node has rings for.
fn calls(grid: &Grid, node: &str) -> usize {
    let maps = fs::read_to_string(format!("/proc/{}/maps", grid.node(node).0.id())).unwrap();
    maps.matches("rankcast-ring").count() / 2
}

/// Makes a call with one request.
pub async fn call(
    grid: &Grid,
    node: &str,
    method: &str,
    request: &[u8],
) -> std::io::Result<(Sender, Receiver)> {
    let socket = UnixStream::connect(ShortPath::new(&grid.path(node).join("ring.sock")).unwrap()).unwrap();
    let (mut sender, receiver) = rankcast_ring::connect(socket, method).await?;
    assert!(sender.try_send(request.len(), |bytes| bytes.copy_from_slice(request))?);
    sender.flush();
    Ok((sender, receiver))
}

#[tokio::test]
async fn clients_that_stall_or_send_garbage_hold_up_nobody_and_leave_nothing_behind() {
    let (grid, oldest) = (Grid::running(), || Start::Oldest("north".into()));
    let batches: Vec<_> = (0..150).map(|count| noise([1, 100, 49_152][count % 3])).collect();
    let run = async {
        let first = proto::SubscribeRequest { starts: vec![oldest().into()], ..Default::default() };
        let _stalled = call(&grid, "receiver-1", "Subscribe", &first.encode_to_vec()).await.unwrap();
        // Enough for every thread of the service, by both transports.
        let mut subscribers = Vec::new();
        for node in ["receiver-1", "receiver-1/api.sock"].repeat(6) {
            subscribers.push_mut(Subscriber::new(grid.endpoints([node]), [oldest()])).next().await.unwrap();
        }
        let mut publisher = Publisher::builder("p", grid.endpoints(["source-1"])).open().await.unwrap();
        assert_eq!((calls(&grid, "source-1"), calls(&grid, "receiver-1")), (1, 7));
        for (node, method) in [("source-1", "Publish"), ("receiver-1", "Subscribe")] {
            let (_sender, mut replies) = call(&grid, node, method, &[0xff; 100]).await.unwrap();
            let reply = poll_fn(|context| replies.poll_recv(context)).await.unwrap().unwrap();
            assert_eq!(reply[0], Code::InvalidArgument as u8);
        }
        for batch in &batches {
            publisher.send(batch.clone().into(), None).await.unwrap();
        }
        for subscriber in &mut subscribers {
            let mut got = Vec::new();
            while got.len() < batches.len() {
                if let Kind::Batch(batch) = subscriber.next().await.unwrap().kind {
                    got.push(batch.payload);
                }
            }
            assert!(got == batches);
        }
    };
    timeout(PATIENCE, run).await.unwrap();
    eventually("the rings to go", || calls(&grid, "receiver-1") == 0);
}

#[tokio::test]
async fn a_publishers_window_follows_the_declared_rate() {
    for (rate, size, window) in [(2000, 100, 256), (100_000, 100, 4096), (100_000, 49_152, 512)] {
        let mut grid = Grid::with_rate(rate);
        grid.start("keeper-1 keeper-2 keeper-3 source-1 relay-1");
        let mut publisher = Publisher::builder("p", grid.endpoints(["source-1"])).open().await.unwrap();
        // Its task shares this thread, so nothing is settled meanwhile.
        let send = || unconstrained(publisher.send(vec![7; size].into(), None)).now_or_never();
        let mut receipts: Vec<_> = std::iter::from_fn(send).collect();
        assert_eq!(receipts.len(), window);
        assert_eq!(receipts.pop().unwrap().unwrap().await.unwrap().seq, Some(window as u64));
    }
}

#[test]
fn the_rings_of_a_killed_subscriber_are_let_go() {
    let mut grid = Grid::new();
    grid.start("receiver-1");
    let subscriber = grid.spawn("subscribe receiver-1 --from oldest");
    eventually("its rings", || calls(&grid, "receiver-1") == 1);
    drop(subscriber);
    eventually("them to go", || calls(&grid, "receiver-1") == 0);
}

#[tokio::test]
async fn only_a_streaming_call_with_its_grant_gets_rings() {
    let mut grid = Grid::new();
    grid.write("receiver-1/node.toml", "name = 'receiver-1'\n[api]\nsubscribe = []");
    grid.start("receiver-1");
    for method in ["Subscribe", "Consume", "Takeover", "Describe", ""] {
        assert!(call(&grid, "receiver-1", method, &[]).await.is_err(), "{method}");
    }
    assert!(call(&grid, "receiver-1", "Publish", &[]).await.is_ok());
}
