//! Batches that wait between a receiver's lane and a slow application.

use std::{ops::Range, time::Duration};

use rankcast_client::{GapCause, Kind, Publisher, Start, Subscriber};
use rankcast_embed::{self as embed, Delivery};
use rustix::process::Signal;
use tokio::time::{sleep, timeout};

use crate::{
    consumers::{await_acted, running, spawn},
    grid::{Grid, PATIENCE, eventually},
};

async fn next(subscriber: &mut Subscriber) -> Kind {
    timeout(PATIENCE, subscriber.next()).await.unwrap().unwrap().kind
}

/// A subscriber that has had the first batch.
async fn begun(mut subscriber: Subscriber) -> Subscriber {
    while !matches!(next(&mut subscriber).await, Kind::Batch(_)) {}
    subscriber
}

fn from_oldest<const N: usize>(grid: &Grid, receivers: [&str; N]) -> Subscriber {
    Subscriber::new(grid.endpoints(receivers), [Start::Oldest("north".into())])
}

/// Checks that signed gaps come in place of these batches, and then the next batch.
async fn skips(subscriber: &mut Subscriber, mut seqs: Range<u64>) {
    loop {
        match next(subscriber).await {
            Kind::Gap { seqs: gap, cause, notice } => {
                assert!(
                    gap.start == seqs.start && cause == GapCause::Expired && !notice.is_empty(),
                    "{gap:?}"
                );
                seqs.start = gap.end;
            }
            Kind::Batch(batch) => return assert_eq!((batch.seq, seqs.start), (seqs.end, seqs.end)),
            _ => {}
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn no_client_hands_out_batches_that_an_operator_has_expired() {
    let mut grid = Grid::running();
    grid.kill("receiver-2");
    let embedded = embed::Receiver::start(grid.path("receiver-2")).unwrap();
    let [mut slow, mut quick] = [(); 2].map(|()| embedded.feed([("north", embed::Start::Oldest)]).unwrap());
    let next_batch = |feed: &mut embed::Feed| loop {
        if let Delivery::Batch { batch, .. } = feed.recv().unwrap().delivery {
            return batch.seq();
        }
    };
    grid.publish("first");
    let mut subscribers = [
        begun(from_oldest(&grid, ["receiver-1"])).await,
        begun(from_oldest(&grid, ["receiver-1/api.sock"]).named("c")).await,
    ];
    grid.publish("unwanted unwanted unwanted");
    while next_batch(&mut quick) < 4 {}
    assert_eq!(next_batch(&mut slow), 1);
    grid.delivers("receiver-1", "first unwanted unwanted unwanted");
    // It is refused until the monitor has heard of those batches.
    eventually("the order", || {
        grid.run("log expire north --before 5 --yes --all --wait 50s", b"").status.success()
    });
    grid.publish("wanted");
    assert_eq!([next_batch(&mut quick), next_batch(&mut slow)], [5, 5]);
    grid.delivers("receiver-1", "wanted");
    sleep(Duration::from_millis(300)).await;
    for subscriber in &mut subscribers {
        skips(subscriber, 2..5).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_timely_subscriber_skips_what_was_outlived_in_its_buffer_and_a_complete_one_does_not() {
    let grid = Grid::running();
    grid.edit("topology.toml", "retention_s = 45", "retention_s = 35");
    grid.ok("topology apply --yes --all --wait 50s");
    grid.publish("first");
    let mut timely = begun(from_oldest(&grid, ["receiver-1"]).timely(true)).await;
    let mut complete = begun(from_oldest(&grid, ["receiver-1"])).await;
    grid.publish("waiting waiting waiting");
    let outlived = async {
        while !matches!(next(&mut from_oldest(&grid, ["receiver-1"]).timely(true)).await, Kind::Begin(at) if at.next == 5)
        {
            sleep(Duration::from_secs(1)).await;
        }
    };
    timeout(3 * PATIENCE, outlived).await.unwrap();
    grid.publish("last");
    skips(&mut timely, 2..5).await;
    skips(&mut complete, 2..2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn stalled_subscribers_pin_little_at_their_receiver_and_still_get_every_batch() {
    const STALLED: usize = 50;
    const EACH: usize = 90;
    let grid = Grid::running();
    grid.edit("topology.toml", "name = \"receiver-1\"\n", "name = \"receiver-1\"\nstore_mb = 16\n");
    grid.ok("topology apply --yes --all --wait 50s");
    let mut publisher = Publisher::builder("p", grid.endpoints(["source-1"])).open().await.unwrap();
    let (before, mut stalled) = (crate::quotas::heap_mb(&grid, "receiver-1"), Vec::new());
    for _ in 0..STALLED {
        let subscriber =
            stalled.push_mut(Subscriber::new(grid.endpoints(["receiver-1"]), [Start::Now("north".into())]));
        while !matches!(next(subscriber).await, Kind::Begin(_)) {}
        let mut last = None;
        for _ in 0..EACH {
            last = Some(publisher.send(vec![7; 48_000].into(), None).await.unwrap());
        }
        last.unwrap().await.unwrap();
        sleep(Duration::from_millis(150)).await;
    }
    // Their feeds alone could hold 150 MB.
    eventually("its memory to fall", || crate::quotas::heap_mb(&grid, "receiver-1") < before + 120);
    for subscriber in &mut stalled[..3] {
        let first = subscriber.positions().next().unwrap().next;
        for seq in first..first + 2 * EACH as u64 {
            skips(subscriber, seq..seq).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_subscriber_that_polls_shared_memory_leaves_a_frozen_receiver_within_a_few_cycles() {
    let grid = Grid::running();
    grid.publish("first");
    let mut subscriber = begun(from_oldest(&grid, ["receiver-1", "receiver-2"])).await;
    grid.node("receiver-1").signal(Signal::STOP);
    grid.publish("second");
    // Counted only while it waits, the quiet would take 20 cycles.
    for _ in 0..15 {
        while let Ok(event) = timeout(Duration::from_millis(50), next(&mut subscriber)).await {
            if matches!(event, Kind::Batch(_)) {
                return;
            }
        }
        sleep(Duration::from_secs(1)).await;
    }
    panic!("it is still at the frozen receiver");
}

#[test]
fn a_consumer_goes_back_to_its_first_receiver_and_gets_the_commands_for_that_one() {
    let mut grid = running();
    grid.kill("receiver-1");
    let _consumer = spawn(&grid, "subscribe receiver-1 --fallback receiver-2 --consumer c --exec ./act");
    grid.publish("all");
    await_acted(&grid, "all");
    grid.start("receiver-1");
    eventually("a command of its own", || {
        grid.pipe("publish source-1 --to receiver-1 --timeout 50s", b"own");
        grid.read("acted").contains("own")
    });
}

#[test]
fn a_stream_goes_back_to_the_first_receiver_though_another_is_dead_or_not_taken_there() {
    for is_dead in [true, false] {
        let mut grid = crate::outages::two_streams();
        if !is_dead {
            grid.edit(
                "topology.toml",
                "name = \"receiver-1\"\n",
                "name = \"receiver-1\"\ntakes = [\"north\"]\n",
            );
            grid.ok("topology apply --yes --all --wait 50s");
        }
        grid.kill("receiver-1");
        grid.write("ran", "");
        let _consumer =
            spawn(&grid, "subscribe receiver-1 --fallback receiver-2 --consumer c --exec cat>>ran");
        grid.pipe("publish source-2 --timeout 50s", b"first");
        eventually("a batch at the fallback", || grid.read("ran") == "first");
        if is_dead {
            grid.kill("source-2");
        }
        grid.start("receiver-1");
        eventually("a command of its own", || {
            grid.pipe("publish source-1 --to receiver-1 --timeout 50s", b"own");
            grid.read("ran").contains("own")
        });
        if is_dead {
            grid.start("source-2");
        }
        grid.pipe("publish source-2 --timeout 50s", b"second");
        eventually("the other stream", || grid.read("ran").contains("second"));
        assert_eq!(grid.read("ran").replace("own", ""), "firstsecond");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_bare_position_that_the_log_passes_while_its_receiver_is_down_is_refused_and_a_good_one_is_not() {
    let mut grid = Grid::running();
    grid.publish("a");
    let after_a = begun(from_oldest(&grid, ["receiver-1"])).await.positions().next().unwrap().clone();
    grid.kill("receiver-1");
    let at = |next| Start::At(rankcast_client::Position { next, last: None, ..after_a.clone() });
    let [mut good, mut beyond] =
        [2, 4].map(|next| Subscriber::new(grid.endpoints(["receiver-1"]), [at(next)]));
    next(&mut good).await;
    next(&mut beyond).await;
    let mut named = Subscriber::new(grid.endpoints(["receiver-1"]), [at(4)]).named("new");
    next(&mut named).await;
    // Ages are upper bounds, and on a busy machine loose ones.
    sleep(Duration::from_secs(5)).await;
    grid.publish("b c d");
    grid.start("receiver-1");
    grid.delivers("receiver-1", "a b c d");
    assert_eq!(begun(good).await.positions().next().unwrap().next, 3);
    for mut beyond in [beyond, named] {
        while let Ok(event) = timeout(PATIENCE, beyond.next()).await.unwrap() {
            assert!(matches!(event.kind, Kind::State(_)), "{event:?}");
        }
    }
}

/// Nothing shows that the subscriber has not had batch 2, which was published before it began.
#[tokio::test(flavor = "multi_thread")]
async fn a_bare_position_beyond_a_batch_that_awaited_its_commit_gets_a_notice_and_every_batch_from_there() {
    let mut grid = Grid::running();
    grid.publish("a");
    let after_a = begun(from_oldest(&grid, ["receiver-1"])).await.positions().next().unwrap().clone();
    grid.kill("receiver-1");
    let mut publisher = Publisher::builder("p", grid.endpoints(["source-1"])).open().await.unwrap();
    let made = rankcast_client::clock::now();
    let start = Start::At(rankcast_client::Position { next: 3, last: None, ..after_a });
    let mut beyond = Subscriber::new(grid.endpoints(["receiver-1"]), [start]);
    next(&mut beyond).await;
    sleep(Duration::from_secs(1)).await;
    publisher.send_made_to(None, "b".into(), None, made).await.unwrap().await.unwrap();
    grid.start("receiver-1");
    let mut told = Vec::new();
    while told.len() < 4 {
        match next(&mut beyond).await {
            Kind::Begin(at) => {
                told.push(format!("from {}", at.next));
                grid.publish("c d");
            }
            Kind::Gap { seqs, cause, .. } => told.push(format!("{cause:?} {seqs:?}")),
            Kind::Batch(batch) => told.push(format!("batch {}", batch.seq)),
            _ => {}
        }
    }
    assert_eq!(told, ["from 3", "Unvouched 3..3", "batch 3", "batch 4"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_reads_ahead_must_hear_when_its_unread_batches_are_expired() {
    use rankcast_client::proto::{self, rankcast_client::RankcastClient};
    let grid = Grid::running();
    grid.publish("a");
    let starts = vec![Start::Oldest("north".into()).into()];
    let deaf = proto::SubscribeRequest { starts, window_bytes: 1 << 20, ..Default::default() };
    let mut stub = RankcastClient::new(crate::outcomes::channel(&grid, "receiver-1/api.sock").await);
    let refused = stub.subscribe(tokio_stream::once(deaf.clone())).await.unwrap_err();
    assert!(refused.code() == tonic::Code::InvalidArgument && refused.message().contains("`ended`"));
    let first = tokio_stream::once(proto::SubscribeRequest { ended: true, ..deaf });
    let mut replies = stub.subscribe(first).await.unwrap().into_inner();
    let mut reply = async || timeout(PATIENCE, replies.message()).await.unwrap().unwrap().unwrap();
    while !reply().await.events.iter().any(|it| matches!(it.kind, Some(proto::event::Kind::Batch(_)))) {}
    eventually("the order", || {
        grid.run("log expire north --before 2 --yes --all --wait 50s", b"").status.success()
    });
    timeout(PATIENCE, async { while reply().await.ended.is_empty() {} }).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_goes_back_to_a_frozen_receiver_is_silent_when_its_lease_ends() {
    let mut grid = Grid::running();
    grid.kill("receiver-1");
    let mut subscriber = from_oldest(&grid, ["receiver-1", "receiver-2"]);
    while next(&mut subscriber).await != Kind::State(rankcast_client::State::Live) {}
    grid.start("receiver-1");
    sleep(Duration::from_secs(3)).await;
    grid.kill("source-1");
    grid.node("receiver-1").signal(Signal::STOP);
    sleep(Duration::from_secs(4)).await;
    // Noticing the frozen receiver would take 3 s.
    let told = timeout(Duration::from_secs(2), next(&mut subscriber)).await;
    assert_eq!(told, Ok(Kind::State(rankcast_client::State::Silent)));
}
