//! `rankcast file`

use std::fs;

use rankcast_client::{Kind, Start, Subscriber};

use crate::grid::{Grid, eventually, noise};

fn listing(grid: &Grid) -> Vec<String> {
    let entries = fs::read_dir(grid.path("in")).into_iter().flatten();
    entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

#[test]
fn a_file_appears_whole_through_commands_a_takeover_and_kills_of_its_receiver() {
    let mut grid = Grid::with_rate(50);
    grid.start_all();
    let contents = noise(15_000_000);
    grid.write("relay.set", &contents);
    let first = grid.spawn("file receive receiver-1 in");
    let mut sender =
        grid.spawn("file send source-1 --standby standby-1 relay.set --to receiver-1 --wait all");
    eventually("a draft", || !listing(&grid).is_empty());
    drop(first);
    assert!(!grid.path("in/relay.set").exists());
    eventually("its end", || !grid.ok("consumers list receiver-1").contains(": connected"));
    grid.publish("open close");
    let mut second = grid.spawn("file receive receiver-1 in");
    eventually("its return", || grid.ok("consumers list receiver-1").contains(": connected"));
    grid.kill("source-1 receiver-1");
    grid.ok("takeover standby-1");
    grid.start("receiver-1");
    assert!(sender.wait().success());
    second.prints("in/relay.set");
    assert_eq!(listing(&grid), ["relay.set"]);
    assert!(fs::read(grid.path("in/relay.set")).unwrap() == contents);
}

#[test]
fn a_sender_is_told_where_a_file_has_not_appeared() {
    let grid = Grid::running();
    fs::File::create(grid.path("huge")).unwrap().set_len((1 << 30) + 1).unwrap();
    grid.write("taken", "x");
    grid.fails("file send source-1 taken huge", "cannot send huge: it is larger");
    grid.publish("first");
    grid.delivers("receiver-1", "first");

    fs::create_dir_all(grid.path("in/taken")).unwrap();
    let _receiving = grid.spawn("file receive receiver-1 in");
    grid.fails("file send source-1 taken --wait receiver-1", "receiver-1: a folder has its name");
    grid.fails("file send source-1 taken --wait receiver-2 --timeout 2s", "no word from receiver-2");
}

#[test]
fn a_consumer_that_replies_to_commands_leaves_a_files_confirmation_alone() {
    let grid = Grid::running();
    grid.write("relay.set", "x");
    let mut sender = grid.spawn("file send source-1 relay.set --wait receiver-1");
    grid.ok("subscribe receiver-1 --consumer echo --from oldest --exec cat --reply --count 1");
    let _receiving = grid.spawn("file receive receiver-1 in");
    assert!(sender.wait().success());
}

#[tokio::test]
async fn a_program_that_replies_to_every_batch_leaves_a_files_confirmation_alone() {
    let grid = Grid::running();
    grid.write("relay.set", "x");
    let mut sender = grid.spawn("file send source-1 relay.set --wait receiver-1");
    let mut echo =
        Subscriber::new(grid.endpoints(["receiver-1"]), [Start::Oldest("north".into())]).named("echo");
    while !matches!(echo.next().await.unwrap().kind, Kind::Batch(_)) {}
    echo.consumer().unwrap().reply("north", 1, "done".into()).await.unwrap();
    let _receiving = grid.spawn("file receive receiver-1 in");
    assert!(sender.wait().success(), "another consumer's reply stands for the file's");
}
