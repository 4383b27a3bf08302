//! Ages on real processes: through restarts of the whole log, and for batches that wait in a client.

use std::{
    io::Write,
    net::Shutdown,
    os::{fd::OwnedFd, unix::net::UnixStream},
    time::{Duration, Instant},
};

use rankcast_client::{
    Batch, Kind, Publisher, Start, State, Subscriber,
    proto::{self, rankcast_client::RankcastClient},
};
use tokio::time::timeout;

use crate::{
    grid::{Grid, PATIENCE, eventually},
    outcomes::channel,
};

const KEEPERS: &str = "keeper-1 keeper-2 keeper-3";

/// Commits commands that are valid for an hour. Returns times just before and after.
async fn send(grid: &Grid, count: usize) -> (Instant, Instant) {
    let builder = Publisher::temporary(grid.endpoints(["source-1"])).give_up_after(PATIENCE);
    let (mut publisher, before) = (builder.open().await.unwrap(), Instant::now());
    for _ in 0..count {
        publisher.send("open".into(), Some(Duration::from_secs(3600))).await.unwrap().await.unwrap();
    }
    (before, Instant::now())
}

fn subscribe(grid: &Grid) -> Subscriber {
    Subscriber::new(grid.endpoints(["receiver-1"]), [Start::Oldest("north".into())])
}

async fn next_batch(subscriber: &mut Subscriber) -> Batch {
    loop {
        if let Kind::Batch(batch) = timeout(PATIENCE, subscriber.next()).await.unwrap().unwrap().kind {
            return batch;
        }
    }
}

/// Demands that the next batch is fresh, and has the age of one that was `sent` between two times.
async fn assert_next_is_fresh(subscriber: &mut Subscriber, (before, after): (Instant, Instant)) {
    let least = after.elapsed();
    let batch = next_batch(subscriber).await;
    let most = before.elapsed() + Duration::from_secs(5);
    assert!(
        !batch.stale && batch.age.is_some_and(|age| (least..most).contains(&age)),
        "{batch:?}, {least:?}"
    );
}

#[tokio::test]
async fn commands_keep_their_ages_through_a_restart_of_the_whole_log_and_the_receiver() {
    let mut grid = Grid::running();
    let sent = send(&grid, 1).await;
    eventually("a keeper has saved the clock", || grid.path("keeper-1/clocks").exists());
    let nodes = format!("{KEEPERS} source-1 standby-1 receiver-1");
    grid.kill(&nodes);
    grid.start(&nodes);
    assert_next_is_fresh(&mut subscribe(&grid), sent).await;
}

#[tokio::test]
async fn commands_that_wait_in_a_client_are_held_back_while_no_tie_comes_and_are_then_fresh() {
    let mut grid = Grid::running();
    let (sent, mut subscriber) = (send(&grid, 3).await, subscribe(&grid));
    assert_next_is_fresh(&mut subscriber, sent).await;
    grid.kill(&format!("{KEEPERS} source-1"));
    while subscriber.next_notice().await.unwrap().kind != Kind::State(State::Silent) {}
    let unvouched = timeout(Duration::from_secs(3), next_batch(&mut subscriber)).await;
    assert!(unvouched.is_err(), "{unvouched:?} came with no tie");
    grid.start(&format!("{KEEPERS} source-1"));
    for _ in 0..2 {
        assert_next_is_fresh(&mut subscriber, sent).await;
    }
}

/// The source may have no clock for its epoch until then, and an offer that was dated by another would be of any age.
#[tokio::test]
async fn a_call_shows_no_clock_before_it_has_opened() {
    let mut grid = Grid::running();
    grid.publish("first");
    // A worker shows its counters after it has replied. A call that saw this one rise would say that the source is busy.
    eventually("the count", || grid.ok("status source-1 --json").contains(r#""acknowledged":"#));
    grid.kill("keeper-1 keeper-2");
    let publisher = Some(proto::Publisher { id: "dated".into(), ..Default::default() });
    let open = Some(proto::Open { publisher, clock: true, progress: true, ..Default::default() });
    let requests = tokio_stream::once(proto::PublishRequest { open, offers: Vec::new() });
    let mut stub = RankcastClient::new(channel(&grid, "source-1/api.sock").await);
    let mut replies = stub.publish(requests).await.unwrap().into_inner();
    assert_eq!(replies.message().await.unwrap(), Some(proto::PublishReply::default()));
}

/// This process is the socket's other end, as a Node.js parent is.
#[tokio::test]
async fn a_command_that_lay_in_a_socket_is_fresh_only_if_its_caller_says_so() {
    const VALID_FOR: Duration = Duration::from_secs(10);
    let (began, grid) = (Instant::now(), Grid::running());
    grid.publish("first");
    let mut subscriber = subscribe(&grid);
    next_batch(&mut subscriber).await;
    tokio::time::sleep(VALID_FOR.saturating_sub(began.elapsed()) + Duration::from_secs(1)).await;
    for (flag, is_stale) in [("", true), (" --fresh-input", false)] {
        let (input, mut parent) = UnixStream::pair().unwrap();
        parent.write_all(b"open breaker 7").unwrap();
        parent.shutdown(Shutdown::Write).unwrap();
        let mut publish =
            grid.command(&format!("publish source-1 --standby standby-1 --valid-for 10s{flag}"));
        let run = publish.stdin(OwnedFd::from(input)).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&run.stderr).contains("add --fresh-input"), is_stale, "{run:?}");
        assert_eq!(next_batch(&mut subscriber).await.stale, is_stale);
    }
}
