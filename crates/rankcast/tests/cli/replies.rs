//! `subscribe --reply` and `publish --replies`.

use std::io::Read;

use crate::grid::{Grid, Running, eventually};

fn replier(grid: &Grid, receiver: &str) -> Running {
    grid.spawn(&format!("subscribe {receiver} --consumer echo --exec cat --reply"))
}

/// Each line's receiver and payload, sorted.
fn read(output: &[u8]) -> Vec<String> {
    let line = |line| {
        let reply: serde_json::Value = serde_json::from_str(line).unwrap();
        format!("{} {}", reply["receiver"].as_str().unwrap(), reply["payload"].as_str().unwrap())
    };
    let mut replies = Vec::from_iter(str::from_utf8(output).unwrap().lines().map(line));
    replies.sort();
    replies
}

#[test]
fn publish_prints_each_reply_and_lists_who_gave_none() {
    let grid = Grid::running();
    let _first = replier(&grid, "receiver-1");
    assert_eq!(
        read(&grid.pipe("publish source-1 --replies --wait receiver-1 --timeout 50s", b"\xff")),
        ["receiver-1 /w=="]
    );
    let run = grid.run("publish source-1 --replies --timeout 3s", b"abc");
    assert_eq!((run.status.code(), read(&run.out)), (Some(1), vec!["receiver-1 YWJj".to_owned()]));
    assert!(run.err.ends_with("batch 2 is not answered by receiver-2\n"), "{}", run.err);

    let _second = replier(&grid, "receiver-2");
    let too_long = grid.run("publish source-1 --replies --timeout 1s", &[0; 4097]);
    assert!(!too_long.status.success() && too_long.out.is_empty());
    let job =
        grid.pipe("publish source-1 --replies --format chunks --size 4096 --timeout 50s", &[0; 20 * 4096]);
    assert_eq!(read(&job).len(), 40);
}

#[test]
fn no_reply_is_lost_or_shown_twice_when_the_writer_dies() {
    let mut grid = Grid::running();
    let _first = replier(&grid, "receiver-1");
    grid.write("command", "abc");
    let mut publish = grid.spawn("publish source-1 command --standby standby-1 --replies --timeout 50s");
    publish.prints("receiver-1");
    grid.kill("source-1");
    grid.ok("subscribe receiver-2 --consumer echo --exec cat --reply --count 1");
    grid.ok("takeover standby-1");
    assert!(publish.wait().success());
    let mut rest = Vec::new();
    publish.0.stdout.take().unwrap().read_to_end(&mut rest).unwrap();
    assert_eq!(read(&rest), ["receiver-2 YWJj"]);
}

#[tokio::test]
async fn a_reply_outlasts_its_receivers_change_of_key() {
    let grid = Grid::running();
    grid.publish("abc");
    grid.ok("subscribe receiver-1 --consumer echo --exec cat --reply --count 1");
    let old = grid.ok("keygen show receiver-1");
    let new = grid.ok("keygen rotate receiver-1");
    grid.edit("topology.toml", old.trim(), new.trim());
    grid.ok("topology apply --yes --wait 50s");
    eventually("the new key", || grid.ok("keygen show receiver-1") == new);
    let wait = rankcast_client::Wait::of(["receiver-1"]).taken_by("echo").timeout(crate::grid::PATIENCE);
    let replies = rankcast_client::Confirmer::new("", grid.endpoints(["source-1"])).replies(1, &wait).await;
    assert_eq!(replies.unwrap()[0].payload, "abc");
}
