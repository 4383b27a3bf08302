//! `publish --wait` and `--taken-by`, and the Rust client's waits.

use std::time::Duration;

use rankcast_client::{Publisher, Unconfirmed, Wait};
use rustix::process::Signal;

use crate::grid::{Grid, PATIENCE};

/// A deployment in which `receiver-1` is the group `east`.
pub fn with_a_group() -> Grid {
    add_a_group(Grid::running())
}

pub fn add_a_group(grid: Grid) -> Grid {
    grid.edit("topology.toml", "name = \"receiver-1\"\n", "name = \"receiver-1\"\ngroups = ['East']\n");
    assert!(grid.ok("topology apply --yes --wait 50s").contains("groups [] -> [east]"));
    grid
}

#[track_caller]
fn confirms(grid: &Grid, flags: &str) -> String {
    String::from_utf8(grid.pipe(&format!("publish source-1 --timeout 50s {flags}"), b"x")).unwrap()
}

#[track_caller]
pub fn failure(grid: &Grid, flags: &str) -> String {
    let run = grid.run(&format!("publish source-1 --timeout 3s {flags}"), b"x");
    assert_eq!(run.status.code(), Some(1), "{}", run.err);
    run.err.trim().into()
}

#[test]
fn publish_succeeds_only_once_all_that_it_names_have_the_batch() {
    let mut grid = with_a_group();
    assert!(
        failure(&grid, "--wait east,west")
            .contains("nothing was sent: no receiver or group is named \"west\"")
    );
    assert_eq!(confirms(&grid, "--wait all"), "committed 1\nconfirmed 1\n");
    grid.kill("receiver-2");
    confirms(&grid, "--wait EAST,receiver-1");
    assert!(failure(&grid, "--wait all").ends_with("batch 3 is not confirmed by receiver-2"));
    grid.start("receiver-2");
    let job =
        grid.pipe("publish source-1 --timeout 50s --format lines --wait all", "x\n".repeat(3000).as_bytes());
    assert_eq!(String::from_utf8(job).unwrap().matches("confirmed").count(), 3000);
}

#[tokio::test]
async fn a_batch_is_taken_only_where_the_consumer_has_read_and_acknowledged_it() {
    let mut grid = Grid::running();
    grid.publish("a b c");
    let publisher = Publisher::temporary(grid.endpoints(["source-1"])).open().await.unwrap();
    let is_taken = async |seq, receiver: &str, seconds| {
        let wait = Wait::of([receiver]).taken_by("Breakers").timeout(Duration::from_secs(seconds));
        match publisher.confirmer().wait(seq, &wait).await {
            Err(Unconfirmed::Failed(error)) => panic!("{error}"),
            waited => waited.is_ok(),
        }
    };
    let deployment = grid.read("topology.toml").split("deployment = \"").nth(1).unwrap()[..32].to_owned();
    grid.ok(&format!("subscribe receiver-1 --fallback receiver-2 --consumer breakers --exec true --count 1 --from {deployment}/north/2"));
    grid.kill("receiver-1");
    grid.start("receiver-1");
    assert!(is_taken(2, "receiver-1", 50).await);
    let others = tokio::join!(
        is_taken(1, "receiver-1", 1),
        is_taken(3, "receiver-1", 1),
        is_taken(2, "receiver-2", 1)
    );
    assert_eq!(others, (false, false, false));

    let _consumer = grid.spawn("subscribe receiver-1 --consumer breakers --exec true");
    confirms(&grid, "--wait receiver-1 --taken-by breakers");
    assert!(failure(&grid, "--taken-by breakers").ends_with("batch 5 is not confirmed by receiver-2"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wait_outlasts_a_frozen_writer_and_a_restart_of_the_log() {
    let mut grid = Grid::running();
    grid.kill("receiver-2");
    let mut publisher = Publisher::temporary(grid.endpoints(["source-1", "standby-1"])).open().await.unwrap();
    let receipt = publisher.send("a".into(), None).await.unwrap();
    let waiting = tokio::spawn(receipt.wait(Wait::all().timeout(PATIENCE)));
    grid.delivers("receiver-1", "a");
    grid.node("source-1").signal(Signal::STOP);
    grid.ok("takeover standby-1");
    grid.ok("log restart north --yes --wait 0s --writer standby-1 --via monitor");
    crate::grid::eventually("the new era", || grid.run("publish standby-1", b"b").out.len() > 20);
    assert!(!waiting.is_finished());
    grid.start("receiver-2");
    assert_eq!(waiting.await.unwrap(), Ok(1));
    grid.pipe("publish standby-1 --timeout 50s --wait all", b"c");
}

#[tokio::test]
async fn a_wait_goes_by_the_signed_addressees_after_their_group_has_changed_and_at_a_new_writer() {
    let mut grid = with_a_group();
    let mut publisher = crate::outcomes::open(&grid, "source-1").await;
    let confirmer = publisher.confirmer().clone();
    let (member, other) = ("receiver-1", "receiver-2");
    grid.kill(member);
    publisher.send_to(["east"], "a".into(), None).await.unwrap().await.unwrap();
    grid.edit("topology.toml", "groups = ['East']\n", "");
    let name = format!("name = \"{other}\"\n");
    grid.edit("topology.toml", &name, &format!("{name}groups = ['East']\n"));
    // The dead receiver keeps this from succeeding.
    grid.command("topology apply --yes --wait 1s").output().unwrap();
    while confirmer.check(&Wait::of(["east"])).await.unwrap() != [other] {}

    let long = Duration::from_secs(50);
    for _ in ["the batch's writer", "a later one"] {
        let refusal = confirmer.wait(1, &Wait::of([other]).timeout(long)).await.unwrap_err();
        assert!(refusal.to_string().contains("is not addressed to"), "{refusal}");
        let lacking = confirmer.wait(1, &Wait::all().timeout(long / 25)).await;
        assert_eq!(lacking, Err(Unconfirmed::Lacking { seq: 1, receivers: vec![member.into()] }));
        grid.kill("source-1");
        grid.start("source-1");
    }
    grid.start(member);
    confirmer.wait(1, &Wait::all().timeout(long)).await.unwrap();
}
