//! A subscriber is told of every silence, and one stream's trouble is not another's.

use std::{
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use futures_util::FutureExt;
use rankcast_client::{Endpoint, Kind, Publisher, Start, State, Subscriber, transport::ShortPath};
use rankcast_embed::{Delivery, Feed, Receiver, StreamState};
use rustix::process::Signal;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
    time::{sleep, timeout},
};

use crate::{
    grid::{Grid, PATIENCE, Running, eventually, noise},
    silence::next,
};

const APPLY: &str = "topology apply --yes --all --wait 50s";
const BOTH: [&str; 2] = ["receiver-1", "receiver-2"];
const SILENT: Kind = Kind::State(State::Silent);

pub fn two_streams() -> Grid {
    let mut grid = Grid::empty();
    grid.ok(&format!("init . --manual-failover --streams 2 --rate 100 --address {}", grid.address));
    let nodes = std::fs::read_dir(grid.path("")).unwrap().map(|entry| entry.unwrap().file_name());
    let nodes = nodes.map(|name| name.into_string().unwrap());
    let nodes: Vec<_> = nodes.filter(|name| grid.path(name).join("node.toml").exists()).collect();
    grid.start(&nodes.join(" "));
    grid
}

/// A subscriber to whom each of the streams is live.
async fn live<const N: usize>(grid: &Grid, receivers: [&str; N], streams: &[&str]) -> Subscriber {
    let starts = streams.iter().map(|&stream| Start::Oldest(stream.into()));
    let (mut subscriber, mut left) = (Subscriber::new(grid.endpoints(receivers), starts), streams.to_vec());
    while !left.is_empty() {
        let event = timeout(PATIENCE, subscriber.next()).await.unwrap().unwrap();
        left.retain(|&stream| event.stream != stream || event.kind != Kind::State(State::Live));
    }
    subscriber
}

/// The streams that fall silent, and then the next batch.
async fn up_to_batch(subscriber: &mut Subscriber) -> Vec<String> {
    let mut told = Vec::new();
    loop {
        let event = timeout(PATIENCE, subscriber.next()).await.unwrap().unwrap();
        match event.kind {
            SILENT => told.push(format!("{} silent", event.stream)),
            Kind::Batch(batch) => {
                return [told, vec![String::from_utf8(batch.payload.into()).unwrap()]].concat();
            }
            _ => {}
        }
    }
}

async fn recv(feed: &mut Feed) -> (String, Delivery) {
    let event = timeout(PATIENCE, poll_fn(|context| feed.poll_recv(context))).await.unwrap().unwrap();
    (event.stream.to_string(), event.delivery)
}

fn send(grid: &Grid, source: &str, payload: &str) {
    grid.pipe(&format!("publish {source} --timeout 50s"), payload.as_bytes());
}

#[tokio::test]
async fn a_publisher_passes_over_a_source_of_another_stream() {
    let mut grid = two_streams();
    let open = |id| Publisher::builder(id, grid.endpoints(["source-1", "source-2"]));
    // Both are writers from now on.
    send(&grid, "source-1", "north");
    send(&grid, "source-2", "south");
    let mut patient = open("patient").give_up_after(Duration::MAX).open().await.unwrap();
    let mut hasty = open("hasty").give_up_after(Duration::from_secs(5)).open().await.unwrap();
    grid.kill("source-1");
    let waiting = patient.send("second".into(), None).await.unwrap();
    hasty.send("stray".into(), None).await.unwrap().await.unwrap_err();
    let named = grid.run("publish source-1 --standby source-2 --stream north", b"stray");
    assert!(!named.status.success());
    grid.start("source-1");
    assert_eq!(waiting.await.unwrap().seq, Some(2));
    assert_eq!(grid.ok("subscribe receiver-1 --stream north --from oldest --count 2"), "north\nsecond\n");
}

#[tokio::test]
async fn a_subscription_that_starts_during_an_outage_is_silent() {
    let mut grid = Grid::running();
    grid.kill("relay-1 relay-2 receiver-2");
    let embedded = Receiver::start(grid.path("receiver-2")).unwrap();
    let mut feed = embedded.feed([("north", rankcast_embed::Start::Now)]).unwrap();
    let mut subscriber = Subscriber::new(grid.endpoints(["receiver-1"]), [Start::Now("north".into())]);
    let (told, (_, fed)) = tokio::join!(next(&mut subscriber), recv(&mut feed));
    assert!(told == SILENT && matches!(fed, Delivery::State(StreamState::Silent)), "{told:?}, {fed:?}");
    grid.start("relay-1");
    while next(&mut subscriber).await != Kind::State(State::Live) {}
    while !matches!(recv(&mut feed).await.1, Delivery::State(StreamState::Live)) {}
}

#[tokio::test]
async fn a_subscriber_leaves_a_receiver_that_is_cut_off() {
    let grid = Grid::running();
    let mut subscriber = live(&grid, BOTH, &["north"]).await;
    let [old, new] =
        ["show receiver-1", "node new --name receiver-1"].map(|how| grid.ok(&format!("keygen {how}")));
    grid.edit("topology.toml", old.trim(), new.trim());
    grid.ok("topology apply --yes --wait 2s");
    while next(&mut subscriber).await != SILENT {}
    send(&grid, "source-1", "after");
    assert_eq!(up_to_batch(&mut subscriber).await, ["after"]);
}

#[tokio::test]
async fn one_stream_moves_to_another_receiver_and_the_other_is_not_disturbed() {
    let grid = two_streams();
    let mut subscriber = live(&grid, BOTH, &["north", "south"]).await;
    grid.edit("topology.toml", "name = \"receiver-1\"\n", "name = \"receiver-1\"\ntakes = [\"north\"]\n");
    grid.ok(APPLY);
    send(&grid, "source-2", "south");
    assert_eq!(up_to_batch(&mut subscriber).await, ["south silent", "south"]);
    send(&grid, "source-1", "north");
    assert_eq!(up_to_batch(&mut subscriber).await, ["north"]);
    let positions: Vec<_> = subscriber.positions().map(|at| (at.stream.as_str(), at.next)).collect();
    assert_eq!(positions, [("north", 2), ("south", 2)]);
}

#[tokio::test]
async fn a_fallback_that_refuses_does_not_end_a_subscriber_whose_source_is_away() {
    let mut grid = Grid::with_manual_failover();
    grid.write("receiver-2/node.toml", "name = 'receiver-2'\n[api]\nsubscribe = []");
    grid.start_all();
    let mut subscriber = live(&grid, BOTH, &["north"]).await;
    grid.kill("source-1");
    while next(&mut subscriber).await != SILENT {}
    let event = timeout(Duration::from_secs(7), subscriber.next()).await;
    assert!(event.is_err(), "{event:?}");
    grid.start("source-1");
    send(&grid, "source-1", "back");
    assert_eq!(up_to_batch(&mut subscriber).await, ["back"]);
}

#[tokio::test]
async fn nor_one_whose_receiver_is_away() {
    let mut grid = Grid::new();
    grid.write("receiver-2/node.toml", "name = 'receiver-2'\n[api]\nsubscribe = []");
    grid.start_all();
    let mut subscriber = live(&grid, ["receiver-2", "receiver-1"], &["north"]).await;
    grid.kill("receiver-1");
    while next(&mut subscriber).await != SILENT {}
    let event = timeout(Duration::from_secs(1), subscriber.next()).await;
    assert!(event.is_err(), "{event:?}");
    // Nothing shows that any receiver would take a new one.
    let mut new = Subscriber::new(grid.endpoints(BOTH), [Start::Oldest("north".into())]);
    timeout(PATIENCE, async { while new.next().await.is_ok() {} }).await.unwrap();
    grid.start("receiver-1");
    send(&grid, "source-1", "back");
    assert_eq!(up_to_batch(&mut subscriber).await, ["back"]);
}

/// A receiver of an earlier release refuses a whole call for a stream that it does not take, as any does for this one.
#[tokio::test]
async fn an_added_stream_that_is_refused_is_silent_and_the_other_goes_on() {
    let grid = Grid::running();
    let refused = Start::At("0123456789abcdef0123456789abcdef/south/1".parse().unwrap());
    let mut subscriber =
        Subscriber::new(grid.endpoints(BOTH), [Start::Oldest("north".into())]).also([refused]);
    while timeout(PATIENCE, subscriber.next()).await.unwrap().unwrap().stream != "south" {}
    send(&grid, "source-1", "first");
    assert_eq!(up_to_batch(&mut subscriber).await.last().unwrap(), "first");
}

#[test]
fn a_running_consumer_reads_a_new_stream_whole_and_one_that_is_newly_taken_too() {
    let grid = two_streams();
    let publish = |word: &str| grid.pipe("publish source-2 --timeout 50s", word.as_bytes());
    let takes = "takes = [\"north\"]\n";
    grid.edit("topology.toml", "name = \"receiver-1\"\n", &format!("name = \"receiver-1\"\n{takes}"));
    grid.ok(APPLY);
    publish("old ");
    grid.write("ran", "");
    let mut command = grid.command("subscribe receiver-1 --consumer c --exec cat>>ran");
    let consumer =
        Running(command.stderr(std::fs::File::create(grid.path("notices")).unwrap()).spawn().unwrap());
    eventually("its beginning", || grid.read("notices").contains("north: begins at"));
    grid.edit("topology.toml", takes, "");
    grid.ok(APPLY);
    eventually("the second stream", || grid.read("notices").contains("south: begins at"));
    publish("taken ");
    eventually("its batch", || grid.read("ran") == "old taken ");
    // It hears of the third only after that has a batch.
    consumer.signal(Signal::STOP);
    grid.edit("topology.toml", "name = \"south\"", "name = \"east\"");
    grid.ok(&format!("{APPLY} --give-up south"));
    publish("new");
    consumer.signal(Signal::CONT);
    eventually("the third stream's batch", || grid.read("ran") == "old taken new");
}

#[test]
fn a_stream_that_its_receiver_hears_of_late_starts_at_now_only_in_a_run_from_now() {
    let mut grid = two_streams();
    let publish = |grid: &Grid, word: &str| grid.pipe("publish source-2 --timeout 50s", word.as_bytes());
    grid.kill("receiver-1");
    grid.edit("topology.toml", "name = \"south\"", "name = \"east\"");
    grid.ok("topology apply --yes --wait 0s --via source-2 --give-up south");
    eventually("the new stream", || grid.ok("status source-2").contains("east"));
    publish(&grid, "old");
    grid.kill("relay-1 relay-2");
    grid.start("receiver-1");
    let runs = [("--consumer c", "named"), ("--position at", "kept"), ("--from now", "plain")].map(
        |(flags, name)| {
            grid.write(name, "");
            let mut command = grid.command(&format!("subscribe receiver-1 {flags} --exec cat>>{name}"));
            let notices = format!("{name}.notices");
            let run =
                Running(command.stderr(std::fs::File::create(grid.path(&notices)).unwrap()).spawn().unwrap());
            eventually("its state", || grid.read(&notices).contains("north: silent"));
            (name, run)
        },
    );
    grid.start("relay-1 relay-2");
    for (name, _) in &runs {
        eventually("the stream's beginning", || {
            grid.read(&format!("{name}.notices")).contains("east: begins at")
        });
    }
    publish(&grid, "new");
    for (name, _run) in runs {
        eventually("the new batch", || grid.read(name).contains("new"));
        assert_eq!(grid.read(name), if name == "plain" { "new" } else { "oldnew" });
    }
}

#[tokio::test]
async fn an_added_stream_goes_on_when_the_first_is_taken_away() {
    let grid = two_streams();
    let mut subscriber = live(&grid, ["receiver-1"], &["north"]).await;
    subscriber.add([Start::Oldest("south".into())]);
    grid.edit("topology.toml", "name = \"receiver-1\"\n", "name = \"receiver-1\"\ntakes = [\"south\"]\n");
    grid.ok(APPLY);
    // Long enough for the first stream's call to have ended, and the next to be refused.
    _ = timeout(Duration::from_secs(2), up_to_batch(&mut subscriber)).await;
    send(&grid, "source-2", "south");
    assert_eq!(up_to_batch(&mut subscriber).await.last().unwrap(), "south");
}

#[tokio::test]
async fn an_added_stream_starts_at_the_first_receiver_wherever_the_others_are() {
    let mut grid = two_streams();
    grid.kill("receiver-1");
    let mut subscriber = live(&grid, BOTH, &["north"]).await;
    grid.start("receiver-1");
    grid.pipe("publish source-2 --to receiver-1 --wait all --timeout 50s", b"own");
    send(&grid, "source-2", "all");
    subscriber.add([Start::Oldest("south".into())]);
    assert_eq!(up_to_batch(&mut subscriber).await.last().unwrap(), "own");
}

#[tokio::test]
async fn a_subscriber_waits_for_a_place_at_a_receiver_that_is_full() {
    let grid = Grid::running();
    let mut others = Vec::new();
    for _ in 0..256 {
        let mut other = Subscriber::new(grid.endpoints(["receiver-1"]), [Start::Oldest("north".into())]);
        while !matches!(next(&mut other).await, Kind::Begin { .. }) {}
        others.push(other);
    }
    let mut late = Subscriber::new(grid.endpoints(["receiver-1"]), [Start::Oldest("north".into())]);
    assert_eq!(next(&mut late).await, SILENT);
    drop(others);
    send(&grid, "source-1", "room");
    assert_eq!(up_to_batch(&mut late).await, ["room"]);
}

#[tokio::test]
async fn a_subscriber_that_reads_on_after_a_refusal_is_not_left_live() {
    let grid = Grid::running();
    // It leads to receiver-1, and gives the stream another name in each reply that has a batch.
    let [near, far] =
        ["odd.sock", "receiver-1/api.sock"].map(|name| ShortPath::new(&grid.path(name)).unwrap());
    let listener = UnixListener::bind(&near).unwrap();
    tokio::spawn(async move {
        let (mut requests, mut to_client) = listener.accept().await.unwrap().0.into_split();
        let (mut replies, mut to_node) = UnixStream::connect(&far).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_node).await });
        let mut head = [0; 9];
        while replies.read_exact(&mut head).await.is_ok() {
            let mut body = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            _ = replies.read_exact(&mut body).await;
            if body.windows(7).any(|bytes| bytes == b"command") {
                while let Some(at) = body.windows(5).position(|bytes| bytes == b"north") {
                    body[at] = b'w';
                }
            }
            _ = to_client.write_all(&[&head[..], &body].concat()).await;
        }
    });
    let mut subscriber = live(&grid, ["odd.sock"], &["north"]).await;
    let mut last = Kind::State(State::Live);
    let refused = async {
        while let Ok(event) = timeout(PATIENCE, subscriber.next()).await.unwrap() {
            last = event.kind;
        }
    };
    let sent = async {
        let mut publisher = Publisher::builder("test", grid.endpoints(["source-1"])).open().await.unwrap();
        publisher.send("command".into(), None).await.unwrap().await.unwrap();
    };
    tokio::join!(refused, sent);
    // No new call can have failed yet.
    assert!(
        last == SILENT || subscriber.next().now_or_never().is_some_and(|event| event.unwrap().kind == SILENT)
    );
}

#[tokio::test]
async fn a_deleted_stream_is_silent_until_it_is_back_and_the_other_goes_on() {
    let mut grid = two_streams();
    let mut subscriber = live(&grid, ["receiver-1"], &["north", "south"]).await;
    grid.edit("topology.toml", "name = \"south\"", "name = \"east\"");
    grid.ok(&format!("{APPLY} --give-up south"));
    send(&grid, "source-1", "first");
    assert_eq!(up_to_batch(&mut subscriber).await, ["south silent", "first"]);

    // A program that restarts, and one that reconnects.
    let saved: Vec<_> = subscriber.positions().cloned().map(Start::At).collect();
    let mut restarted = Subscriber::new(grid.endpoints(["receiver-2"]), saved);
    grid.kill("receiver-1");
    grid.start("receiver-1");
    send(&grid, "source-1", "second");
    assert_eq!(up_to_batch(&mut subscriber).await, ["north silent", "second"]);
    assert_eq!(up_to_batch(&mut restarted).await, ["south silent", "second"]);

    grid.edit("topology.toml", "name = \"east\"", "name = \"south\"");
    grid.ok(&format!("{APPLY} --give-up east"));
    send(&grid, "source-2", "back");
    assert_eq!(up_to_batch(&mut restarted).await, ["back"]);
}

#[tokio::test]
async fn nor_does_it_end_an_embedded_feed() {
    let mut grid = two_streams();
    grid.kill("receiver-2");
    let embedded = Receiver::start(grid.path("receiver-2")).unwrap();
    let mut feed =
        embedded.feed(["north", "south"].map(|name| (name, rankcast_embed::Start::Oldest))).unwrap();
    grid.edit("topology.toml", "name = \"south\"", "name = \"east\"");
    grid.ok(&format!("{APPLY} --give-up south"));
    send(&grid, "source-1", "north");
    while !matches!(recv(&mut feed).await, (name, Delivery::State(StreamState::Silent)) if name == "south") {}
    while !matches!(recv(&mut feed).await.1, Delivery::Batch { .. }) {}
}

const LINE_BYTES: usize = 30 * 48_000;

/// Serves `slow.sock`, which leads to receiver-1. It counts the bytes that it has carried from there, and ends for
/// good at `LINE_BYTES`.
fn slow_line(grid: &Grid, bytes_a_tenth: usize) -> Arc<AtomicUsize> {
    let [near, far] =
        ["slow.sock", "receiver-1/api.sock"].map(|name| ShortPath::new(&grid.path(name)).unwrap());
    let (listener, carried) = (UnixListener::bind(&near).unwrap(), Arc::new(AtomicUsize::new(0)));
    let count = carried.clone();
    tokio::spawn(async move {
        while count.load(SeqCst) < LINE_BYTES {
            let (mut requests, mut to_client) = listener.accept().await.unwrap().0.into_split();
            let (mut replies, mut to_node) = UnixStream::connect(&far).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_node).await });
            let (count, mut buffer) = (count.clone(), vec![0; bytes_a_tenth]);
            tokio::spawn(async move {
                while count.load(SeqCst) < LINE_BYTES
                    && let Ok(len @ 1..) = replies.read(&mut buffer).await
                {
                    count.fetch_add(len, SeqCst);
                    _ = to_client.write_all(&buffer[..len]).await;
                    sleep(Duration::from_millis(100)).await;
                }
            });
        }
    });
    carried
}

#[tokio::test]
async fn a_batch_that_has_crossed_a_slow_line_does_not_wait_for_those_behind_it() {
    let grid = Grid::running();
    grid.pipe("publish source-1 --format chunks --timeout 50s", &noise(40 * 48_000));
    grid.ok("subscribe receiver-1 --from oldest --format json --count 40");
    let carried = slow_line(&grid, 10_000);
    let receivers = [Endpoint::local(grid.path("slow.sock"))];
    let mut subscriber = Subscriber::new(receivers, [Start::Oldest("north".into())]);
    loop {
        if let Kind::Batch(batch) = next(&mut subscriber).await {
            assert!(batch.age.is_some(), "a slow line must cost no batch its age");
            if batch.seq == 10 {
                break;
            }
        }
    }
    assert!(carried.load(SeqCst) < LINE_BYTES, "it waited for those behind it");
}

#[tokio::test]
async fn batches_cross_a_line_that_takes_seconds_for_each() {
    let grid = Grid::running();
    let sent = noise(48_000);
    grid.pipe("publish source-1 --timeout 50s", &sent);
    // About 80 kbit/s, so a batch takes longer than a lost receiver is waited for.
    slow_line(&grid, 1000);
    // A fallback must not tempt it away either.
    let receivers = ["slow.sock", "absent"].map(|name| Endpoint::local(grid.path(name)));
    let mut subscriber = Subscriber::new(receivers, [Start::Oldest("north".into())]);
    while !matches!(next(&mut subscriber).await, Kind::Batch(batch) if batch.payload == sent) {}
}
