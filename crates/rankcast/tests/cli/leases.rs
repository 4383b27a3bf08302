//! `live` ends on time, and ages stay true, when the receiver or the way to it stands still.

use std::{
    io::{BufRead, BufReader},
    sync::mpsc,
    thread,
    time::Duration,
};

use rankcast_client::{Endpoint, Kind, Publisher, Start, State, Subscriber, transport::ShortPath};
use rankcast_embed::{Delivery, Receiver, StreamState};
use rankcast_wire::api;
use rustix::process::Signal;
use serde_json::Value;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    grid::{Grid, PATIENCE},
    silence::{next, subscribe},
};

const SILENCE: Duration = Duration::from_millis(3500);
const LIVE: Kind = Kind::State(State::Live);
const SILENT: Kind = Kind::State(State::Silent);

async fn reaches(subscriber: &mut Subscriber, wanted: Kind) {
    while next(subscriber).await != wanted {}
}

/// Sends a batch that is valid for a second, and returns when it was known to be committed.
async fn send(grid: &Grid) -> Instant {
    let mut publisher = Publisher::builder("test", grid.endpoints(["source-1"])).open().await.unwrap();
    publisher.send("command".into(), Some(Duration::from_secs(1))).await.unwrap().await.unwrap();
    Instant::now()
}

/// Reads on to a batch, which must be as old as its wait, and must not pass for live.
async fn comes_aged(subscriber: &mut Subscriber, committed: Instant) {
    loop {
        let least = committed.elapsed();
        match next(subscriber).await {
            Kind::Batch(batch) => return assert!(batch.stale && batch.age.unwrap() >= least, "{batch:?}"),
            kind => assert_eq!(kind, SILENT),
        }
    }
}

/// Serves `held.sock`, which leads to a node. While the flag is set it holds back replies, but not
/// the answers to pings, so no timeout of the connection's can stand in for a lease.
fn hold_replies(grid: &Grid, node: &str) -> watch::Sender<bool> {
    let [near, far] =
        ["held.sock", &format!("{node}/api.sock")].map(|name| ShortPath::new(&grid.path(name)).unwrap());
    let (listener, (hold, holding)) = (UnixListener::bind(&near).unwrap(), watch::channel(false));
    tokio::spawn(async move {
        let (mut requests, mut to_client) = listener.accept().await.unwrap().0.into_split();
        let (mut replies, mut to_node) = UnixStream::connect(&far).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_node).await });
        let (mut head, mut held) = ([0; 9], Vec::new());
        while replies.read_exact(&mut head).await.is_ok() {
            let mut body = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            _ = replies.read_exact(&mut body).await;
            let (frame, is_data) = ([&head[..], &body].concat(), head[3] == 0);
            if is_data {
                held.extend(frame);
            } else {
                _ = to_client.write_all(&frame).await;
            }
            if !*holding.borrow() {
                _ = to_client.write_all(&std::mem::take(&mut held)).await;
            }
        }
    });
    hold
}

#[tokio::test]
async fn a_receiver_that_is_paused_just_before_it_would_report_a_silence() {
    let mut grid = Grid::running_with_manual_failover();
    let mut subscriber = subscribe(&grid);
    reaches(&mut subscriber, LIVE).await;
    send(&grid).await;
    grid.kill("source-1");
    let died = Instant::now();
    let overdue = async {
        sleep_until(died + Duration::from_secs(3)).await;
        grid.node("receiver-1").signal(Signal::STOP);
        sleep_until(died + SILENCE).await;
        // These timers share the subscriber's thread, so a busy machine holds up both alike.
        for _ in 0..4 {
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        biased;
        () = reaches(&mut subscriber, SILENT) => {}
        () = overdue => panic!("it is still live"),
    }
}

#[tokio::test]
async fn replies_that_are_held_up_keep_nothing_live_and_make_nothing_young() {
    let mut grid = Grid::running_with_manual_failover();
    let hold = hold_replies(&grid, "receiver-1");
    let mut subscriber =
        Subscriber::new([Endpoint::local(grid.path("held.sock"))], [Start::Oldest("north".into())]);
    reaches(&mut subscriber, LIVE).await;
    hold.send(true).unwrap();
    reaches(&mut subscriber, SILENT).await;
    hold.send(false).unwrap();
    reaches(&mut subscriber, LIVE).await;

    hold.send(true).unwrap();
    let committed = send(&grid).await;
    reaches(&mut subscriber, SILENT).await;
    grid.kill("source-1");
    sleep(SILENCE).await;
    hold.send(false).unwrap();
    comes_aged(&mut subscriber, committed).await;
}

#[tokio::test]
async fn a_publisher_whose_replies_are_held_up_stamps_a_batch_by_its_last_reading() {
    let grid = Grid::running();
    grid.publish("first");
    let hold = hold_replies(&grid, "source-1");
    let publisher = Publisher::builder("test", [Endpoint::local(grid.path("held.sock"))]);
    let mut publisher = publisher.open().await.unwrap();
    let mut subscriber = Subscriber::new(grid.endpoints(["receiver-1"]), [Start::Now("north".into())]);
    reaches(&mut subscriber, LIVE).await;
    hold.send(true).unwrap();
    sleep(Duration::from_millis(2500)).await;
    let receipt = publisher.send("command".into(), None).await.unwrap();
    let sent = Instant::now();
    sleep(Duration::from_millis(500)).await;
    let (least, batch) = loop {
        if let (least, Kind::Batch(batch)) = (sent.elapsed(), next(&mut subscriber).await) {
            break (least, batch);
        }
    };
    assert!((least..sent.elapsed() + Duration::from_secs(2)).contains(&batch.age.unwrap()), "{batch:?}");
    hold.send(false).unwrap();
    assert_eq!(receipt.await.unwrap().seq, Some(2));
}

#[tokio::test]
async fn the_command_ends_live_by_itself() {
    let grid = Grid::running();
    let hold = hold_replies(&grid, "receiver-1");
    let mut command = grid.spawn("subscribe held.sock --stream north --from oldest --format json");
    let lines = BufReader::new(command.0.stdout.take().unwrap()).lines();
    let mut events = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    let reader = tokio::task::spawn_blocking(move || {
        [("live", true), ("silent", false), ("live", false)]
            .into_iter()
            .all(|(state, holds)| events.any(|event| event["state"] == state) && hold.send(holds).is_ok())
    });
    assert!(timeout(PATIENCE, reader).await.unwrap().unwrap());
}

#[tokio::test]
async fn a_receiver_that_wakes_to_old_heartbeats_and_batches() {
    let mut grid = Grid::running_with_manual_failover();
    let mut subscriber = subscribe(&grid);
    reaches(&mut subscriber, LIVE).await;
    grid.node("receiver-1").signal(Signal::STOP);
    let committed = send(&grid).await;
    sleep(Duration::from_secs(1)).await;
    grid.kill("source-1");
    let died = Instant::now();
    reaches(&mut subscriber, SILENT).await;
    sleep_until(died + SILENCE).await;
    grid.node("receiver-1").signal(Signal::CONT);
    comes_aged(&mut subscriber, committed).await;
    assert!(timeout(Duration::from_secs(2), subscriber.next()).await.is_err());
}

#[tokio::test]
async fn a_reader_that_is_away_for_longer_than_a_lease_stays_live() {
    let grid = Grid::running();
    let mut subscriber = subscribe(&grid);
    reaches(&mut subscriber, LIVE).await;
    sleep(SILENCE + Duration::from_secs(1)).await;
    let event = timeout(Duration::from_secs(1), subscriber.next()).await;
    assert!(event.is_err(), "{event:?}");
}

#[test]
fn an_embedded_receiver_whose_lane_is_stuck() {
    let mut grid = Grid::running();
    grid.kill("receiver-2");
    let receiver = Receiver::start(grid.path("receiver-2")).unwrap();
    let mut feed = receiver.feed([("north", rankcast_embed::Start::Now)]).unwrap();
    let (told, states) = mpsc::channel();
    thread::spawn(move || {
        while let Ok(event) = feed.recv() {
            if let Delivery::State(state) = event.delivery {
                _ = told.send(state);
            }
        }
    });
    let reaches = |wanted| while states.recv_timeout(PATIENCE).unwrap() != wanted {};
    reaches(StreamState::Live);

    // Callbacks run on the lane's thread.
    let (node, (release, released)) = (receiver.handle(), mpsc::channel::<()>());
    let north = node.mesh().stream_named("north").unwrap();
    let _stuck =
        node.subscribe(north, api::Start::Now, 0, false, move |_, _| released.recv().map_or(0, |()| 0));
    reaches(StreamState::Silent);
    drop(release);
    reaches(StreamState::Live);
}
