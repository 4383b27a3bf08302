//! Expected failures. `journal/what-no-consumer-can-know.md` says why each stays.

use std::fs;

use crate::{
    consumers::{CONSUME, acted, await_position, running, spawn},
    grid::eventually,
};

#[test]
#[should_panic(expected = "known bug: a consumer from now skips")]
fn a_consumer_from_now_skips_nothing_though_its_only_receiver_loses_its_disk() {
    let mut grid = running();
    grid.publish("old");
    let from_now = format!("{CONSUME} --from now");
    let consumer = spawn(&grid, &from_now);
    await_position(&grid, "receiver-1", 2);
    drop(consumer);
    grid.publish("a");
    grid.kill("receiver-1");
    for file in ["consumers", ".consumers.names"] {
        _ = fs::remove_file(grid.path("receiver-1").join(file));
    }
    grid.start("receiver-1");
    let _consumer = spawn(&grid, &from_now);
    eventually("it to begin", || {
        grid.read("notices").split_once("begins at").is_some_and(|(_, rest)| rest.contains('\n'))
    });
    assert!(grid.read("notices").contains("/north/2\n"), "known bug: a consumer from now skips");
}

#[test]
#[should_panic(expected = "known bug: the batch in hand runs twice")]
fn a_command_runs_once_though_its_consumer_is_killed_before_it_ends() {
    let grid = running();
    grid.write("after-a", "");
    grid.publish("a b");
    let consumer = spawn(&grid, CONSUME);
    eventually("the command", || grid.path("held").exists());
    drop(consumer);
    fs::remove_file(grid.path("held")).unwrap();
    grid.ok(&format!("{CONSUME} --count 1"));
    assert_eq!(acted(&grid), "a b", "known bug: the batch in hand runs twice");
}

#[test]
#[should_panic(expected = "known bug: one new stream holds up the other")]
fn a_consumer_from_now_resumes_in_one_stream_though_its_place_in_another_cannot_be_saved() {
    let grid = crate::outages::two_streams();
    _ = [1, 2].map(|it| grid.pipe(&format!("publish source-{it} --timeout 50s"), b"a"));
    grid.ok("subscribe receiver-1 --consumer c --stream north --exec true --count 1");
    eventually("its last save", || fs::create_dir(grid.path("receiver-1/.consumers.new")).is_ok());
    let _consumer = spawn(&grid, "subscribe receiver-1 --consumer c --from now --exec true");
    let is_refused = |stream: &str| {
        let stream = format!("\"{stream}\"");
        grid.read("notices").lines().any(|line| line.contains("cannot begin at") && line.contains(&stream))
    };
    eventually("the refusal", || is_refused("south"));
    assert!(!is_refused("north"), "known bug: one new stream holds up the other");
}

#[test]
#[should_panic(expected = "known bug: the stream passes for younger than the run")]
fn a_run_from_now_gets_no_older_batch_of_a_stream_that_was_made_beyond_a_cut() {
    const SOUTH: &str = "source-2 standby-2 keeper-4 keeper-5 keeper-6";
    let mut grid = crate::outages::two_streams();
    // A stream is made and used where the receiver cannot hear of it.
    grid.kill("relay-1 relay-2");
    grid.edit("topology.toml", "name = \"south\"", "name = \"east\"");
    grid.ok("topology apply --yes --wait 0s --via source-2");
    eventually("the new stream", || grid.ok("status source-2").contains("east"));
    grid.pipe("publish source-2 --timeout 50s", b"old");
    grid.kill(SOUTH);
    grid.start("relay-1 relay-2");
    grid.write("ran", "");
    let _run = spawn(&grid, "subscribe receiver-1 --from now --exec cat>>ran");
    eventually("its state", || grid.read("notices").contains("north: live"));
    std::thread::sleep(std::time::Duration::from_secs(4));
    grid.start(SOUTH);
    eventually("the stream's beginning", || grid.read("notices").contains("east: begins at"));
    grid.pipe("publish source-2 --timeout 50s", b"new");
    eventually("the new batch", || grid.read("ran").contains("new"));
    assert_eq!(grid.read("ran"), "new", "known bug: the stream passes for younger than the run");
}
