//! The Rust client and the embedded receiver.

use std::time::{Duration, Instant};

use bytes::Bytes;
use rankcast_client::{Batch, Client, Error, Kind, Outcome, Publisher, Start, State, Subscriber};
use rankcast_embed::{Delivery, Receiver};
use rustix::process::Signal;
use tokio::time::{sleep, timeout};

use crate::grid::{Grid, PATIENCE, noise};

fn from_oldest<const N: usize>(grid: &Grid, receivers: [&str; N]) -> Subscriber {
    Subscriber::new(grid.endpoints(receivers), [Start::Oldest("north".into())])
}

async fn next(subscriber: &mut Subscriber) -> Kind {
    timeout(PATIENCE, subscriber.next()).await.unwrap().unwrap().kind
}

async fn next_batch(subscriber: &mut Subscriber) -> Batch {
    loop {
        match next(subscriber).await {
            Kind::Batch(batch) => return batch,
            Kind::Gap { seqs, .. } => panic!("{seqs:?} were skipped"),
            _ => {}
        }
    }
}

async fn open(grid: &Grid) -> Publisher {
    Publisher::builder("test", grid.endpoints(["source-1", "standby-1"])).open().await.unwrap()
}

#[tokio::test]
async fn bundles_of_every_size_leave_with_no_offer_after_them() {
    let mut grid = Grid::with_rate(12_000);
    grid.start_all();
    let (mut publisher, mut seq) = (open(&grid).await, 0);
    for (count, size) in [(1, 1), (2, 100), (17, 100), (5, 49_152), (200, 9_000)] {
        let mut receipts = Vec::new();
        for _ in 0..count {
            receipts.push(publisher.send(vec![7; size].into(), None).await.unwrap());
            tokio::task::yield_now().await;
        }
        for receipt in receipts {
            seq += 1;
            assert_eq!(timeout(PATIENCE, receipt).await.unwrap().unwrap().seq, Some(seq));
        }
    }
}

#[tokio::test]
async fn a_publisher_rides_out_a_restart_and_a_takeover() {
    let mut grid = Grid::running();
    let mut publisher = open(&grid).await;
    let mut receipts = Vec::new();
    for number in 1..=600_u64 {
        receipts.push(publisher.send(number.to_string().into(), None).await.unwrap());
        if number == 300 {
            grid.kill("source-1");
            grid.start("source-1");
        } else if number == 590 {
            grid.node("source-1").signal(Signal::STOP);
            assert!(grid.ok("takeover standby-1").contains("standby-1 is now the writer"));
        }
    }
    let mut subscriber = from_oldest(&grid, ["receiver-1"]);
    for (number, receipt) in (1..).zip(receipts) {
        assert!(receipt.await.unwrap().seq.is_none_or(|seq| seq == number));
        let batch = next_batch(&mut subscriber).await;
        assert_eq!((batch.seq, batch.request, batch.payload), (number, number, number.to_string().into()));
    }

    let [standby] = grid.endpoints(["standby-1"]);
    let mut standby = Client::connect(&standby).await.unwrap();
    assert_eq!(standby.last_request("north", "test").await, Ok(600));
    assert_eq!(standby.outcome("", "test", 600).await, Ok(Outcome::Committed(Some(600))));
    assert!(matches!(standby.outcome("", "test", 601).await, Ok(Outcome::NotSent { .. })));
    assert!(matches!(standby.last_request("south", "test").await, Err(Error::Refused(_))));
}

#[tokio::test]
async fn age_runs_from_the_call_through_a_pause_and_a_takeover() {
    const WAIT: Duration = Duration::from_millis(1200);
    let mut grid = Grid::running();
    let (mut publisher, mut subscriber) = (open(&grid).await, from_oldest(&grid, ["receiver-1"]));
    // Too short a pause for the call to break, so the offer waits in the socket.
    grid.node("source-1").signal(Signal::STOP);
    publisher.send("paused".into(), Some(Duration::from_secs(1))).await.unwrap();
    sleep(WAIT).await;
    grid.node("source-1").signal(Signal::CONT);
    let paused = next_batch(&mut subscriber).await;

    grid.kill("source-1");
    publisher.send("taken over".into(), Some(Duration::from_secs(1))).await.unwrap();
    sleep(WAIT).await;
    grid.ok("takeover standby-1");
    for batch in [paused, next_batch(&mut subscriber).await] {
        assert!(batch.stale && batch.age.is_none_or(|age| age >= WAIT), "{batch:?}");
    }
    let called = Instant::now();
    publisher.send("prompt".into(), Some(PATIENCE)).await.unwrap();
    let prompt = next_batch(&mut subscriber).await;
    assert!(prompt.is_fresh(called.elapsed() + WAIT), "{prompt:?}");
}

#[tokio::test]
async fn a_publisher_that_gives_up_says_what_is_in_doubt() {
    let grid = Grid::running();
    grid.publish("warm");
    let publisher = Publisher::builder("test", grid.endpoints(["source-1"])).give_up_after(Duration::ZERO);
    let mut publisher = publisher.open().await.unwrap();
    grid.node("source-1").signal(Signal::STOP);
    let receipt = publisher.send("in doubt".into(), None).await.unwrap();
    assert!(matches!(receipt.await, Err(Error::Unknown(_))));
    assert!(matches!(publisher.send("too late".into(), None).await, Err(Error::NotSent(_))));
}

#[tokio::test]
async fn a_source_that_pushes_back_is_not_taken_for_a_lost_one() {
    let mut grid = Grid::with_rate(20);
    grid.start_all();
    let mut bulk = open(&grid).await;
    let impatient = Publisher::builder("other", grid.endpoints(["source-1"])).give_up_after(Duration::ZERO);
    let mut impatient = impatient.open().await.unwrap();
    let first = bulk.send(noise(48_000).into(), None).await.unwrap();
    for _ in 0..160 {
        bulk.send(noise(48_000).into(), None).await.unwrap();
    }
    first.await.unwrap();
    sleep(Duration::from_millis(200)).await;
    impatient.send("behind seconds of others".into(), None).await.unwrap().await.unwrap();
}

#[tokio::test]
async fn two_programs_with_one_id_never_pass_for_each_other() {
    let grid = Grid::running();
    let (mut first, mut second) = (open(&grid).await, open(&grid).await);
    assert_eq!(second.send("second".into(), None).await.unwrap().await.unwrap().seq, Some(1));
    let error = async { first.send("first".into(), None).await?.await }.await.unwrap_err();
    assert!(error.to_string().contains("another program"), "{error}");
}

#[tokio::test]
async fn batches_of_another_program_with_the_same_id_never_pass_for_a_retry() {
    let mut grid = Grid::running();
    let first = Publisher::builder("shared", grid.endpoints(["source-1"])).give_up_after(PATIENCE);
    let mut first = first.open().await.unwrap();
    grid.node("source-1").signal(Signal::STOP);
    let receipt = first.send("a".into(), None).await.unwrap();
    first.send("b".into(), None).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    grid.ok("takeover standby-1");
    grid.pipe("publish standby-1 --format lines --id shared", b"x\ny");
    // So many that the next writer is not told what "x" was.
    grid.pipe("publish standby-1 --format lines --quiet", &b"other\n".repeat(4100));
    grid.kill("source-1");
    grid.start("source-1");
    grid.ok("takeover source-1");
    let error = receipt.await.unwrap_err();
    assert!(error.to_string().contains("another program"), "{error}");
}

#[tokio::test]
async fn a_stalled_subscriber_stalls_nobody_and_finds_its_batches_aged() {
    let grid = Grid::running();
    let (mut stalled, mut reader) = (from_oldest(&grid, ["receiver-1"]), from_oldest(&grid, ["receiver-1"]));
    while !matches!(next(&mut stalled).await, Kind::Begin(_)) {}

    // More than every buffer between the receiver and the stalled subscriber holds.
    let sent: Vec<Bytes> = (0..400).map(|_| noise(48_000).into()).collect();
    let mut publisher = open(&grid).await;
    for payload in &sent {
        publisher.send(payload.clone(), Some(Duration::from_secs(1))).await.unwrap();
    }
    for payload in &sent {
        assert!(next_batch(&mut reader).await.payload == payload);
    }
    sleep(Duration::from_secs(1)).await;
    for payload in &sent {
        let batch = next_batch(&mut stalled).await;
        assert!(batch.payload == payload && batch.stale, "batch {} of age {:?}", batch.seq, batch.age);
    }
}

#[tokio::test]
async fn a_subscriber_reports_a_paused_receiver_and_goes_on_at_another() {
    let grid = Grid::running();
    let mut subscriber = from_oldest(&grid, ["receiver-1", "receiver-2"]);
    grid.publish("a");
    assert_eq!(next_batch(&mut subscriber).await.payload, "a");
    grid.node("receiver-1").signal(Signal::STOP);
    grid.publish("b");
    while next(&mut subscriber).await != Kind::State(State::Silent) {}
    assert_eq!(next_batch(&mut subscriber).await.payload, "b");
    assert_eq!(subscriber.positions().map(|position| position.next).collect::<Vec<_>>(), [3]);
}

#[tokio::test]
async fn an_application_can_embed_its_receiver() {
    let mut grid = Grid::running();
    grid.kill("receiver-1");
    let receiver = Receiver::start(grid.path("receiver-1")).unwrap();
    let mut feed = receiver.feed([("north", rankcast_embed::Start::Oldest)]).unwrap();
    let words: Vec<_> = (0..200).map(|number| number.to_string()).collect();
    grid.publish(&words.join(" "));
    let mut got = Vec::new();
    while got.len() < words.len() {
        let event = timeout(PATIENCE, std::future::poll_fn(|context| feed.poll_recv(context))).await;
        if let Delivery::Batch { batch, .. } = event.unwrap().unwrap().delivery {
            got.push(batch.payload().clone());
        }
    }
    assert_eq!(got, words);

    drop(receiver);
    let end = std::iter::repeat_with(|| feed.recv()).find_map(Result::err);
    assert!(matches!(end, Some(rankcast_embed::Error::Interrupted)));
}
