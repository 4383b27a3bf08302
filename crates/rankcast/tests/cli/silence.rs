//! A slow reader learns of a silent source ahead of the batches that it has yet to read.

use std::{
    future::poll_fn,
    io::{BufRead, BufReader},
    time::Duration,
};

use rankcast_client::{Endpoint, Kind, Publisher, Start, State, Subscriber, transport::ShortPath};
use rankcast_embed::{Delivery, Feed, Receiver, StreamState};
use serde_json::Value;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::grid::{Grid, PATIENCE};

const SENT: usize = 300;

fn publish(grid: &Grid) {
    grid.publish(&vec!["command"; SENT].join(" "));
}

pub fn subscribe(grid: &Grid) -> Subscriber {
    Subscriber::new(grid.endpoints(["receiver-1"]), [Start::Oldest("north".into())])
}

pub async fn next(subscriber: &mut Subscriber) -> Kind {
    timeout(PATIENCE, subscriber.next()).await.unwrap().unwrap().kind
}

async fn recv(feed: &mut Feed) -> Delivery {
    timeout(PATIENCE, poll_fn(|context| feed.poll_recv(context))).await.unwrap().unwrap().delivery
}

/// Kills the source, and waits until receiver-1 has known of that for a second.
async fn silence(grid: &mut Grid) {
    let mut prompt = subscribe(grid);
    while next(&mut prompt).await != Kind::State(State::Live) {}
    grid.kill("source-1");
    while next(&mut prompt).await != Kind::State(State::Silent) {}
    sleep(Duration::from_secs(1)).await;
}

#[tokio::test]
async fn through_the_client() {
    let mut grid = Grid::running_with_manual_failover();
    let mut slow = subscribe(&grid);
    while next(&mut slow).await != Kind::State(State::Live) {}
    publish(&grid);
    let mut told = State::Live;
    loop {
        match next(&mut slow).await {
            Kind::State(state) => told = state,
            Kind::Batch(_) => break,
            _ => {}
        }
    }
    // The second counts from when the next batch reached the receiver.
    grid.delivers("receiver-1", "command command");
    sleep(Duration::from_secs(1)).await;
    // A slow mesh may have put it behind already, and a state is told only once.
    if told != State::Behind {
        assert_eq!(next(&mut slow).await, Kind::State(State::Behind));
    }

    silence(&mut grid).await;
    assert_eq!(next(&mut slow).await, Kind::State(State::Silent));
    for seq in 2..=SENT as u64 {
        let Kind::Batch(batch) = next(&mut slow).await else { panic!("batch {seq} is not next") };
        assert!(batch.seq == seq && batch.age.is_none_or(|age| age > Duration::from_secs(2)), "{batch:?}");
    }
    grid.start("source-1");
    while next(&mut slow).await != Kind::State(State::Live) {}
}

#[tokio::test]
async fn a_late_reader_is_behind_though_new_batches_keep_coming() {
    let grid = Grid::running();
    let mut publisher = Publisher::builder("test", grid.endpoints(["source-1"])).open().await.unwrap();
    let mut late = subscribe(&grid);
    while next(&mut late).await != Kind::State(State::Live) {}
    for _ in 0..25 {
        publisher.send("command".into(), None).await.unwrap().await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(next(&mut late).await, Kind::State(State::Behind));
}

/// Carries one connection to `node`, and holds what comes back for `delay`.
async fn delay_replies(listener: UnixListener, node: ShortPath, delay: watch::Receiver<Duration>) {
    let (mut requests, mut to_client) = listener.accept().await.unwrap().0.into_split();
    let (mut replies, mut to_node) = UnixStream::connect(&node).await.unwrap().into_split();
    let (hold, mut held) = mpsc::unbounded_channel();
    tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_node).await });
    tokio::spawn(async move {
        let mut buffer = [0; 4096];
        while let Ok(len @ 1..) = replies.read(&mut buffer).await {
            _ = hold.send((Instant::now() + *delay.borrow(), buffer[..len].to_vec()));
        }
    });
    while let Some((due, bytes)) = held.recv().await {
        sleep_until(due).await;
        _ = to_client.write_all(&bytes).await;
    }
}

#[tokio::test]
async fn over_a_connection_that_has_become_slow() {
    let mut grid = Grid::running_with_manual_failover();
    let [near, far] =
        ["slow.sock", "receiver-1/api.sock"].map(|name| ShortPath::new(&grid.path(name)).unwrap());
    let (delay, delayed) = watch::channel(Duration::ZERO);
    tokio::spawn(delay_replies(UnixListener::bind(&near).unwrap(), far, delayed));
    let mut remote =
        Subscriber::new([Endpoint::local(grid.path("slow.sock"))], [Start::Oldest("north".into())]);
    while next(&mut remote).await != Kind::State(State::Live) {}
    delay.send(Duration::from_millis(400)).unwrap();
    grid.publish("command");
    while !matches!(next(&mut remote).await, Kind::Batch(_)) {}
    grid.kill("source-1");
    while next(&mut remote).await != Kind::State(State::Silent) {}
}

#[tokio::test]
async fn through_an_embedded_receiver() {
    let mut grid = Grid::running_with_manual_failover();
    grid.kill("receiver-2");
    let receiver = Receiver::start(grid.path("receiver-2")).unwrap();
    let [mut slow, mut prompt] =
        [(); 2].map(|()| receiver.feed([("north", rankcast_embed::Start::Oldest)]).unwrap());
    for feed in [&mut slow, &mut prompt] {
        while !matches!(recv(feed).await, Delivery::State(StreamState::Live)) {}
    }
    publish(&grid);
    while !matches!(recv(&mut slow).await, Delivery::Batch { .. }) {}
    grid.kill("source-1");
    while !matches!(recv(&mut prompt).await, Delivery::State(StreamState::Silent)) {}
    sleep(Duration::from_millis(100)).await;
    assert!(matches!(recv(&mut slow).await, Delivery::State(StreamState::Silent)));
    assert!(matches!(recv(&mut slow).await, Delivery::Batch { batch, .. } if batch.seq() == 2));
}

#[tokio::test]
async fn through_a_pipe() {
    let mut grid = Grid::running_with_manual_failover();
    let mut command = grid.spawn("subscribe receiver-1 --from oldest --format json");
    let lines = BufReader::with_capacity(1, command.0.stdout.take().unwrap()).lines();
    let mut events = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    assert!(events.any(|event| event["state"] == "live"));
    publish(&grid);
    silence(&mut grid).await;
    let ahead = events.by_ref().take_while(|event| event["state"] != "silent").count();
    assert!(ahead < 10, "{ahead} events came before the silence");
    assert!(events.any(|event| event["seq"] == SENT));
}

#[test]
fn a_pipe_that_is_read_only_at_the_end_gets_everything() {
    let grid = Grid::running();
    publish(&grid);
    let mut command =
        grid.spawn(&format!("subscribe receiver-1 --from oldest --format lines --count {SENT}"));
    assert!(command.wait().success());
    assert_eq!(BufReader::new(command.0.stdout.take().unwrap()).lines().count(), SENT);
}
