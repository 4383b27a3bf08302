//! A receiver that takes another's name brings no receipts with it.

use std::{fs, time::Duration};

use rankcast_client::{Error, Unconfirmed, Wait};

use crate::{
    grid::{Grid, PATIENCE},
    taken::{breakers, confirmer, next_batch},
};

/// Deletes receiver-2 from the topology's file.
pub fn delete(grid: &Grid) {
    let text = grid.read("topology.toml");
    let tables = Vec::from_iter(text.split("\n[[").filter(|table| !table.contains("\"receiver-2\"")));
    grid.write("topology.toml", tables.join("\n[["));
}

fn apply(grid: &Grid) {
    grid.ok("topology apply --yes --wait 0s --via source-1");
}

/// Makes receiver-1's machine receiver-2.
pub fn pass_name(grid: &mut Grid) {
    grid.kill("receiver-1");
    for file in ["topology.toml", "receiver-1/node.toml"] {
        grid.write(file, grid.read(file).replace("\"receiver-1\"", "\"receiver-2\""));
    }
    apply(grid);
    fs::copy(grid.path("topology.signed"), grid.path("receiver-1/topology.signed")).unwrap();
    grid.start("receiver-1");
}

async fn wait_fails(in_two_versions: bool) {
    let mut grid = Grid::running();
    grid.kill("receiver-2");
    grid.publish("a");
    grid.ok("subscribe receiver-1 --consumer c --exec cat --reply --count 1");
    let (confirmer, all) = (confirmer(&grid), Wait::all().timeout(PATIENCE));
    // The wait runs until its first answer, and then stands still until the name has passed.
    let (replies, mut replied) = tokio::sync::mpsc::unbounded_channel();
    let mut wait = std::pin::pin!(confirmer.each_reply(1, &all, |reply| replies.send(reply).unwrap()));
    tokio::select! {
        waited = &mut wait => panic!("{waited:?}"),
        _ = replied.recv() => {}
    }
    delete(&grid);
    if in_two_versions {
        apply(&grid);
    }
    pass_name(&mut grid);
    grid.ok("subscribe receiver-1 --consumer another --exec cat --reply --count 1");
    let waited = wait.await;
    assert!(matches!(waited, Err(Unconfirmed::Failed(Error::Refused(_)))), "{waited:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wait_fails_if_one_version_gives_its_receivers_name_to_another() {
    wait_fails(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wait_fails_if_its_receiver_is_deleted_and_a_later_version_uses_the_name() {
    wait_fails(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_that_a_consumer_passed_over_is_not_confirmed_once_its_receiver_has_the_addressees_name() {
    let mut grid = Grid::running();
    grid.kill("receiver-2");
    grid.pipe("publish source-1 --standby standby-1 --timeout 50s --to receiver-2", b"passed");
    grid.publish("a");
    let mut consumer = breakers(&grid, ["receiver-1"]);
    assert_eq!(next_batch(&mut consumer).await.seq, 2);
    consumer.ack().unwrap();
    consumer.flush().await.unwrap();
    delete(&grid);
    pass_name(&mut grid);
    grid.publish("b");
    assert_eq!(next_batch(&mut consumer).await.seq, 3);
    consumer.ack().unwrap();
    consumer.close().await.unwrap();
    grid.kill("receiver-1");
    grid.start("receiver-1");
    let took = |timeout| Wait::of(["receiver-2"]).taken_by("breakers").timeout(timeout);
    assert_eq!(confirmer(&grid).wait(3, &took(PATIENCE)).await, Ok(()));
    let waited = confirmer(&grid).wait(1, &took(Duration::from_secs(2))).await;
    assert!(matches!(waited, Err(Unconfirmed::Lacking { .. })), "{waited:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_position_from_under_another_name_confirms_no_batch_that_it_passed_over() {
    let mut grid = Grid::running();
    grid.kill("receiver-2");
    grid.pipe("publish source-1 --standby standby-1 --timeout 50s --to receiver-2", b"passed");
    grid.publish("a");
    let read = "subscribe receiver-1 --from oldest --position at --count 1";
    assert_eq!(grid.ok(read), "a");
    delete(&grid);
    pass_name(&mut grid);
    grid.publish("b");
    assert_eq!(grid.ok(read), "b");
    let has = |timeout| Wait::of(["receiver-2"]).timeout(timeout);
    assert_eq!(confirmer(&grid).wait(3, &has(PATIENCE)).await, Ok(()));
    let waited = confirmer(&grid).wait(1, &has(Duration::from_secs(2))).await;
    assert!(matches!(waited, Err(Unconfirmed::Lacking { .. })), "{waited:?}");
    assert_eq!(grid.ok("subscribe receiver-1 --from oldest --count 2 --format lines"), "passed\na\n");
    assert_eq!(confirmer(&grid).wait(1, &has(PATIENCE)).await, Ok(()));
}
