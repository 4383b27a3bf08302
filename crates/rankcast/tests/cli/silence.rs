//! A slow reader learns of a silent source ahead of the batches that it has yet to read.

use std::{
    future::poll_fn,
    io::{BufRead, BufReader},
    time::Duration,
};

use rankcast_client::{Kind, Start, State, Subscriber};
use rankcast_embed::{Delivery, Feed, Receiver, StreamState};
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::grid::{Grid, PATIENCE};

const SENT: usize = 300;

fn publish(grid: &Grid) {
    grid.publish(&vec!["command"; SENT].join(" "));
}

fn subscribe(grid: &Grid) -> Subscriber {
    Subscriber::new(grid.endpoints(["receiver-1"]), [Start::Oldest("north".into())])
}

async fn next(subscriber: &mut Subscriber) -> Kind {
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
    let mut grid = Grid::running();
    let mut slow = subscribe(&grid);
    while next(&mut slow).await != Kind::State(State::Live) {}
    publish(&grid);
    while !matches!(next(&mut slow).await, Kind::Batch(_)) {}
    sleep(Duration::from_secs(1)).await;
    assert_eq!(next(&mut slow).await, Kind::State(State::Behind));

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
async fn through_an_embedded_receiver() {
    let mut grid = Grid::running();
    grid.kill("receiver-2");
    let receiver = Receiver::start(grid.path("receiver-2")).unwrap();
    let [mut slow, mut prompt] =
        [(); 2].map(|()| receiver.feed([("north", rankcast_embed::Start::Oldest)]).unwrap());
    publish(&grid);
    for feed in [&mut slow, &mut prompt] {
        while !matches!(recv(feed).await, Delivery::Batch { .. }) {}
    }
    while !matches!(recv(&mut prompt).await, Delivery::State(StreamState::Live)) {}
    grid.kill("source-1");
    while !matches!(recv(&mut prompt).await, Delivery::State(StreamState::Silent)) {}
    sleep(Duration::from_millis(100)).await;
    assert!(matches!(recv(&mut slow).await, Delivery::State(StreamState::Silent)));
    assert!(matches!(recv(&mut slow).await, Delivery::Batch { batch, .. } if batch.seq() == 2));
}

#[tokio::test]
async fn through_a_pipe() {
    let mut grid = Grid::running();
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
