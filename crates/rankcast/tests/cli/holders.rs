//! Who holds a consumer's name, and where it starts when some of its receivers are slow or away.

use std::{fs, thread, time::Duration};

use rankcast_client::{
    Error, Start, Subscriber,
    proto::{self, rankcast_client::RankcastClient},
};
use rustix::process::Signal;
use tokio::time::timeout;

use crate::{
    consumers::{CONSUME, acted, await_acted, await_position, running, spawn},
    grid::{Grid, PATIENCE, eventually},
    outcomes::channel,
};

const AT_BOTH: &str = "subscribe receiver-1 --fallback receiver-2 --consumer c --exec ./act";
const MAY_REPEAT: &str = "has not answered, so this start may repeat";

/// Of the batches a, b and c, receiver-1 knows that the consumer has acknowledged the first, and receiver-2 the first two.
fn with_the_fallback_ahead() -> Grid {
    let grid = running();
    grid.publish("a b c");
    grid.ok(&format!("{CONSUME} --count 1"));
    grid.ok("subscribe receiver-2 --consumer c --exec ./act --count 2");
    acted(&grid);
    grid
}

#[test]
fn a_starting_consumer_waits_for_a_slow_receiver_that_holds_a_further_position() {
    let grid = with_the_fallback_ahead();
    grid.node("receiver-2").signal(Signal::STOP);
    let mut consumer = spawn(&grid, &format!("{AT_BOTH} --count 1"));
    thread::sleep(Duration::from_millis(1500));
    grid.node("receiver-2").signal(Signal::CONT);
    assert!(consumer.wait().success());
    // A busy machine may stretch the pause until the receiver counts as lost.
    assert_eq!(acted(&grid), if grid.read("notices").contains(MAY_REPEAT) { "b" } else { "c" });
}

#[test]
fn a_consumer_that_starts_past_a_dead_receiver_is_told_of_repeats_and_does_not_set_that_one_back() {
    let mut grid = with_the_fallback_ahead();
    grid.ok("subscribe receiver-2 --consumer c --exec true --count 1");
    grid.kill("receiver-2");
    grid.write("before-c", "");
    let consumer = spawn(&grid, AT_BOTH);
    eventually("the batch", || grid.path("held").exists());
    eventually("the notice", || grid.read("notices").contains(MAY_REPEAT));
    grid.start("receiver-2");
    eventually("its acknowledgement", || !grid.ok("consumers list receiver-2").contains("not connected"));
    drop(consumer);
    fs::remove_file(grid.path("held")).unwrap();
    assert!(grid.ok("consumers list receiver-2").contains("/north/4\n"));
}

async fn read_to_the_end(subscriber: &mut Subscriber) -> Error {
    loop {
        if let Err(end) = subscriber.next().await {
            return end;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_two_programs_that_start_together_under_one_name_exactly_one_goes_on() {
    let grid = Grid::running();
    grid.publish("a");
    let named =
        |receivers| Subscriber::new(grid.endpoints(receivers), [Start::Oldest("north".into())]).named("c");
    for round in 0..60 {
        let second = [["receiver-1", "receiver-2"], ["receiver-2", "receiver-1"]][round % 2];
        let (mut older, mut younger) = (named(["receiver-1", "receiver-2"]), named(second));
        if round % 3 == 0 {
            // The one that was made first calls second.
            younger.next().await.unwrap();
        }
        let first_end = async {
            tokio::select! {
                end = read_to_the_end(&mut older) => (end, false),
                end = read_to_the_end(&mut younger) => (end, true),
            }
        };
        let (end, older_is_left) = timeout(PATIENCE, first_end).await.expect("both go on");
        assert!(end.to_string().contains("another program"), "{end}");
        let mut left = if older_is_left { older } else { younger };
        let second_end = timeout(Duration::from_millis(30), read_to_the_end(&mut left)).await;
        assert!(second_end.is_err(), "both ended in round {round}");
    }
}

#[tokio::test]
async fn a_run_whose_clock_was_fast_does_not_end_the_next_from_a_receiver_that_was_away() {
    let mut grid = with_the_fallback_ahead();
    let mut stub = RankcastClient::new(channel(&grid, "receiver-2/api.sock").await);
    let kept = stub.get_consumer(proto::ConsumerName { name: "c".into() }).await.unwrap().into_inner();
    let holder = Some(proto::Holder { name: "c".into(), started_us: 1 << 60, ..Default::default() });
    let mut request = proto::AcknowledgeRequest { holder, sync: true, ..Default::default() };
    request.positions = kept.acknowledged;
    stub.acknowledge(request).await.unwrap();
    fs::rename(grid.path("receiver-2/api.sock"), grid.path("receiver-2/aside")).unwrap();
    let mut consumer = spawn(&grid, AT_BOTH);
    await_acted(&grid, "c");
    fs::rename(grid.path("receiver-2/aside"), grid.path("receiver-2/api.sock")).unwrap();
    await_position(&grid, "receiver-2", 4);
    grid.kill("receiver-1");
    grid.publish("d");
    await_acted(&grid, "d");
    consumer.signal(Signal::TERM);
    assert!(consumer.wait().success(), "{}", grid.read("notices"));
}

#[test]
fn a_run_that_was_replaced_cannot_return_once_the_receiver_has_restarted() {
    let mut grid = running();
    let mut old = spawn(&grid, CONSUME);
    grid.publish("a");
    await_position(&grid, "receiver-1", 2);
    // Its call ends with the receiver, and so does not tell it that it has been replaced.
    old.signal(Signal::STOP);
    eventually("the save", || {
        fs::read_to_string(grid.path("receiver-1/consumers")).is_ok_and(|it| it.contains(":2,"))
    });
    grid.kill("receiver-1");
    grid.start("receiver-1");
    grid.publish("b");
    grid.ok(&format!("{CONSUME} --count 1"));
    grid.kill("receiver-1");
    grid.start("receiver-1");
    old.signal(Signal::CONT);
    assert_eq!(old.wait().code(), Some(1));
    assert_eq!(acted(&grid), "a b");
}

#[test]
fn a_fallback_refuses_to_delete_a_consumer_that_is_running() {
    let grid = running();
    grid.publish("a");
    let consumer = spawn(&grid, AT_BOTH);
    await_position(&grid, "receiver-2", 2);
    grid.fails("consumers delete receiver-2 c", "stop its program first");
    drop(consumer);
    eventually("the deletion", || grid.run("consumers delete receiver-2 c", b"").status.success());
}

/// A subscriber whose receiver has died, and which is retrying an acknowledgement.
async fn bereft(grid: &mut Grid) -> Subscriber {
    grid.publish("a");
    let mut subscriber =
        Subscriber::new(grid.endpoints(["receiver-1"]), [Start::Oldest("north".into())]).named("c");
    while !matches!(subscriber.next().await.unwrap().kind, rankcast_client::Kind::Batch(_)) {}
    subscriber.flush().await.unwrap();
    grid.kill("receiver-1");
    subscriber.ack().unwrap();
    tokio::time::sleep(Duration::from_millis(350)).await;
    subscriber
}

/// A test's runtime has one thread, so a subscriber's tasks stand still while the operator works.
async fn assert_that_a_deletion_holds(grid: &mut Grid) {
    grid.start("receiver-1");
    grid.ok("consumers delete receiver-1 c");
    // The receiver forgets whom it has deleted.
    grid.kill("receiver-1");
    grid.start("receiver-1");
    tokio::time::sleep(Duration::from_secs(1)).await;
    grid.fails("consumers delete receiver-1 c", "no consumer named");
}

#[tokio::test]
async fn a_closed_subscriber_whose_flush_failed_does_not_undo_a_deletion() {
    let mut grid = running();
    bereft(&mut grid).await.close().await.unwrap_err();
    assert_that_a_deletion_holds(&mut grid).await;
}

#[tokio::test]
async fn nor_does_one_that_is_dropped_while_it_retries() {
    let mut grid = running();
    let subscriber = bereft(&mut grid).await;
    subscriber.flush().await.unwrap_err();
    drop(subscriber);
    assert_that_a_deletion_holds(&mut grid).await;
}

#[tokio::test]
async fn nor_does_an_acknowledgement_of_its_that_comes_late() {
    let mut grid = running();
    let subscriber = bereft(&mut grid).await;
    let consumer = subscriber.consumer().unwrap().clone();
    subscriber.close().await.unwrap_err();
    grid.start("receiver-1");
    grid.ok("consumers delete receiver-1 c");
    assert!(matches!(consumer.flush().await, Err(Error::Refused(why)) if why.contains("deleted")));
    grid.fails("consumers delete receiver-1 c", "no consumer named");
}

#[test]
fn a_replaced_run_gives_way_at_a_restarted_fallback_that_it_never_reached() {
    let mut grid = running();
    grid.kill("receiver-2");
    let mut old = spawn(&grid, AT_BOTH);
    grid.publish("a");
    await_position(&grid, "receiver-1", 2);
    old.signal(Signal::STOP);
    grid.kill("receiver-1");
    grid.start("receiver-2");
    grid.publish("b");
    grid.ok(&format!("{AT_BOTH} --count 2"));
    acted(&grid);
    grid.kill("receiver-2");
    grid.start("receiver-2");
    old.signal(Signal::CONT);
    assert_eq!((old.wait().code(), &*acted(&grid)), (Some(1), ""));
}

#[tokio::test]
async fn a_start_that_is_refused_leaves_the_holder_alone() {
    let grid = running();
    let receivers = grid.endpoints(["receiver-1", "receiver-2"]);
    let mut holder = Subscriber::new(receivers, [Start::Oldest("north".into())]).named("c");
    while !matches!(holder.next().await.unwrap().kind, rankcast_client::Kind::Begin(_)) {}
    grid.fails(&format!("{AT_BOTH} --stream nroth"), "it takes north");
    grid.fails(&format!("{AT_BOTH} --stream north --stream suoth"), "it takes north");
    let first = proto::SubscribeRequest {
        starts: vec![Start::Now("nroth".into()).into()],
        holder: Some(proto::Holder { name: "c".into(), started_us: 1, ..Default::default() }),
        ..Default::default()
    };
    let mut stub = RankcastClient::new(channel(&grid, "receiver-1/api.sock").await);
    assert!(stub.consume(tokio_stream::once(first)).await.is_err());
    assert!(!matches!(holder.flush().await, Err(Error::Refused(_))));
}

/// Whether a consumer goes on when its fallback restarts with a dead run that has a `higher` rank, and is so much `further`.
/// Without an age, the receiver knows as little as after a boot.
async fn outlives_a_dead_run(higher: u64, further: u64, age_us: Option<u64>) -> bool {
    let mut grid = running();
    grid.publish("a");
    fs::rename(grid.path("receiver-2/api.sock"), grid.path("receiver-2/aside")).unwrap();
    let mut consumer = spawn(&grid, AT_BOTH);
    await_position(&grid, "receiver-1", 2);
    let mut first = RankcastClient::new(channel(&grid, "receiver-1/api.sock").await);
    let kept = first.get_consumer(proto::ConsumerName { name: "c".into() }).await.unwrap().into_inner();
    let holder =
        kept.holder.map(|it| proto::Holder { started_us: it.started_us + higher, instance: 7, age_us, ..it });
    let positions = vec![proto::Position { next: 2 + further, ..kept.acknowledged[0].clone() }];
    let request = proto::AcknowledgeRequest { holder, positions, sync: true, ..Default::default() };
    RankcastClient::new(channel(&grid, "receiver-2/aside").await).acknowledge(request).await.unwrap();
    grid.kill("receiver-2");
    grid.start("receiver-2");
    let mut runs = || consumer.0.try_wait().unwrap().is_none();
    eventually("its word or its end", || {
        !runs() || !grid.ok("consumers list receiver-2").contains("not connected")
    });
    runs()
}

#[tokio::test]
async fn a_dead_run_with_a_higher_rank_ends_nobody_from_a_restarted_receiver() {
    for (higher, further, age_us) in [(1, 1, Some(3_600_000_000)), (1, 0, None), (1 << 50, 1, None)] {
        assert!(outlives_a_dead_run(higher, further, age_us).await, "{higher} {further} {age_us:?}");
    }
}

#[tokio::test]
#[should_panic(expected = "known bug: it passes for a successor")]
async fn a_dead_run_that_is_further_and_had_a_fast_clock_ends_nobody_after_a_boot() {
    assert!(outlives_a_dead_run(1, 1, None).await, "known bug: it passes for a successor");
}
