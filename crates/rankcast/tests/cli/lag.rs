//! The monitor shows how far a substation's application has got, and not how far its buffers have.

use std::fs;

use rankcast_client::{Start, Subscriber};
use serde_json::Value;

use crate::{
    consumers::{CONSUME, await_acted, await_position, running, spawn},
    grid::{Grid, eventually},
    taken::{breakers, next_batch},
};

#[track_caller]
fn await_shown(grid: &Grid, state: &str, newest: u64, lag: u64) {
    eventually("the monitor", || {
        let status: Value = serde_json::from_str(&grid.ok("status monitor --json")).unwrap();
        let node = status["nodes"].as_array().unwrap().iter().find(|it| it["name"] == "receiver-1").unwrap();
        node["streams"]["north"] == serde_json::json!({"state": state, "newest": newest, "lag": lag})
    });
}

#[test]
fn a_consumer_that_hangs_on_its_only_command_is_behind() {
    let grid = running();
    grid.write("before-a", "");
    let _consumer = spawn(&grid, CONSUME);
    grid.publish("a");
    await_shown(&grid, "behind", 1, 1);
    grid.publish("b c");
    await_shown(&grid, "behind", 3, 3);
    fs::remove_file(grid.path("held")).unwrap();
    await_acted(&grid, "c");
    await_shown(&grid, "live", 3, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subscriber_that_stops_reading_is_behind_until_it_leaves() {
    let grid = Grid::running();
    grid.publish("a b c");
    let mut hung = Subscriber::new(grid.endpoints(["receiver-1"]), [Start::Oldest("north".into())]);
    next_batch(&mut hung).await;
    await_shown(&grid, "behind", 3, 2);
    drop(hung);
    await_shown(&grid, "live", 3, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_consumer_owes_nothing_for_a_gap_or_once_it_has_been_deleted() {
    let grid = Grid::running();
    grid.ok("subscribe receiver-1 --consumer breakers --from now --count 0");
    grid.publish("a b");
    eventually("the order", || {
        grid.run("log expire north --before 3 --yes --all --wait 50s", b"").status.success()
    });
    let mut consumer = breakers(&grid, ["receiver-1"]);
    while !matches!(consumer.next().await.unwrap().kind, rankcast_client::Kind::Gap { seqs, .. } if seqs.end == 3)
    {
    }
    grid.publish("c");
    next_batch(&mut consumer).await;
    await_shown(&grid, "behind", 3, 1);
    drop(consumer);
    grid.publish("d");
    await_shown(&grid, "behind", 4, 2);
    eventually("the deletion", || grid.run("consumers delete receiver-1 breakers", b"").status.success());
    await_shown(&grid, "live", 4, 0);
}

#[test]
fn a_dead_consumer_is_behind_once_a_batch_for_its_receiver_waits_and_until_it_returns() {
    let mut grid = running();
    let consumer = spawn(&grid, CONSUME);
    grid.publish("a");
    await_position(&grid, "receiver-1", 2);
    drop(consumer);
    grid.pipe("publish source-1 --format lines --timeout 50s --to receiver-2", b"other");
    await_shown(&grid, "live", 2, 0);
    grid.publish("b");
    await_shown(&grid, "behind", 3, 1);
    grid.kill("receiver-1");
    grid.start("receiver-1");
    grid.publish("c");
    // It no longer knows whom the second batch was for.
    await_shown(&grid, "behind", 4, 3);
    let _consumer = spawn(&grid, CONSUME);
    await_shown(&grid, "live", 4, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hung_consumer_is_behind_at_a_receiver_that_only_gets_its_acknowledgements() {
    let grid = Grid::running();
    let mut consumer = breakers(&grid, ["receiver-2", "receiver-1"]);
    grid.publish("a");
    next_batch(&mut consumer).await;
    await_shown(&grid, "behind", 1, 1);
    consumer.ack().unwrap();
    await_shown(&grid, "live", 1, 0);
}
