//! `log restart`: whom an order names, and what becomes of it.

use std::{fs, process::Stdio};

use rankcast_protocol::status::{State, Status};

use crate::grid::{Grid, NODES, eventually};

const ORDER: &str = "log restart north --yes --wait 50s";

/// A deployment that has never run, whose first version has format 6.
fn at_format_six() -> Grid {
    let grid = Grid::new();
    fs::remove_file(grid.path("topology.signed")).unwrap();
    fs::remove_dir_all(grid.path("history")).unwrap();
    grid.write("topology.toml", format!("format = 6\n{}", grid.read("topology.toml")));
    grid.ok("topology sign");
    for node in NODES.split(' ') {
        fs::copy(grid.path("topology.signed"), grid.path(node).join("topology.signed")).unwrap();
    }
    grid
}

/// Cuts the log's power, and brings all back but the third keeper. The other two cannot know that their disks are whole.
fn halt(grid: &mut Grid) {
    grid.start_all();
    grid.publish("a");
    grid.kill("source-1 standby-1 keeper-1 keeper-2 keeper-3");
    grid.start("source-1 standby-1 keeper-1 keeper-2");
    assert!(!grid.run("publish source-1 --timeout 1s", b"x").status.success());
}

#[test]
fn an_order_names_the_keepers_that_run_and_the_writer_that_is_asked_for() {
    let mut grid = Grid::new();
    halt(&mut grid);
    grid.fails(&format!("{ORDER} --writer keeper-1"), "writer is not one of its sources");
    let report = grid.ok(&format!("{ORDER} --writer standby-1"));
    for line in
        ["it does without keeper-3", "order none -> [keeper-1, keeper-2] for standby-1", "Era 1 has begun"]
    {
        assert!(report.contains(line), "{report}");
    }
    assert!(grid.run("publish standby-1 --timeout 50s", b"b").status.success());
    grid.delivers("receiver-2", "a b");
}

#[test]
fn no_order_is_signed_while_too_few_keepers_run() {
    let mut grid = Grid::running();
    grid.publish("a");
    grid.kill("keeper-2 keeper-3");
    let signed = fs::read(grid.path("topology.signed")).unwrap();
    grid.fails(ORDER, "nothing is heard of keeper-2, keeper-3");
    assert_eq!(fs::read(grid.path("topology.signed")).unwrap(), signed);
}

#[test]
fn an_order_fails_if_a_named_keeper_restarts_before_it_is_carried_out() {
    let mut grid = Grid::running();
    grid.publish("a");
    grid.kill("source-1 standby-1");
    let order = grid.command(ORDER).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    eventually("the order", || grid.ok("status keeper-1").contains("topology version 2"));
    grid.kill("keeper-1");
    grid.start("keeper-1");
    let failure = order.wait_with_output().unwrap();
    let cause = String::from_utf8_lossy(&failure.stderr);
    assert!(!failure.status.success() && cause.contains("keeper-1 has restarted"), "{cause}");

    grid.start("source-1");
    assert!(!grid.run("publish source-1 --timeout 2s", b"x").status.success());
    assert!(grid.ok(ORDER).contains("Era 2 has begun"));
    grid.publish("b");
    grid.delivers("receiver-2", "a b");
}

#[test]
fn a_printed_order_is_signed_elsewhere_and_applied_without_a_key() {
    let mut grid = Grid::new();
    halt(&mut grid);
    fs::rename(grid.path("operator.key"), grid.path("offline.key")).unwrap();
    let (draft, line) = (grid.read("topology.toml"), grid.ok("log restart north --print"));
    assert_eq!(grid.read("topology.toml"), draft);
    grid.edit("topology.toml", "era = 0\n", &format!("era = 0\n{line}"));
    grid.ok("topology sign --key offline.key");
    assert!(grid.ok("topology apply --yes --wait 0s").contains("era 0 -> 1"));
    grid.publish("b");
    grid.delivers("receiver-2", "a b");
}

#[test]
fn an_order_says_whether_acknowledged_batches_are_at_risk() {
    let mut grid = Grid::new();
    halt(&mut grid);
    let report = grid.ok(ORDER);
    assert!(report.contains("no acknowledged batch is given up"), "{report}");
    grid.publish("b");
    grid.kill("keeper-1 keeper-2");
    fs::remove_dir_all(grid.path("keeper-1/data")).unwrap();
    grid.start("keeper-1 keeper-3");
    let question = || grid.run("log restart north", b"").err;
    eventually("a warning", || question().contains("AT RISK: any acknowledged batch of north after number"));
}

#[test]
fn no_order_gives_up_what_a_running_keeper_holds() {
    let grid = Grid::running();
    grid.publish("a");
    for keeper in ["keeper-1", "keeper-2", "keeper-3"] {
        let new = keeper.replace("keeper", "new");
        let keys = [format!("keygen show {keeper}"), format!("keygen node {new}")].map(|it| grid.ok(&it));
        grid.write(
            "topology.toml",
            grid.read("topology.toml").replace(keys[0].trim(), keys[1].trim()).replace(keeper, &new),
        );
    }
    grid.fails(ORDER, "holds batches up to 1, and the restarted log would end at 0");
}

#[test]
fn no_order_deletes_keepers_that_can_go_on_committing_without_the_others() {
    let mut grid = Grid::running();
    grid.publish("a");
    for keeper in ["keeper-1", "keeper-2"] {
        let new = keeper.replace("keeper", "new");
        let keys = [format!("keygen show {keeper}"), format!("keygen node {new}")].map(|it| grid.ok(&it));
        grid.write(
            "topology.toml",
            grid.read("topology.toml").replace(keys[0].trim(), keys[1].trim()).replace(keeper, &new),
        );
    }
    grid.fails("log restart north --yes --wait 0s", "keeper-1, keeper-2 can go on committing");
    grid.kill("keeper-1");
    grid.ok("log restart north --yes --wait 0s");
}

#[test]
fn an_order_gives_keepers_new_keys_only_once_they_can_commit_no_more() {
    let mut grid = Grid::running();
    grid.publish("a");
    for keeper in ["keeper-1", "keeper-2"] {
        let keys =
            [format!("keygen show {keeper}"), format!("keygen node new-{keeper}")].map(|it| grid.ok(&it));
        grid.edit("topology.toml", keys[0].trim(), keys[1].trim());
    }
    grid.fails("log restart north --yes --wait 0s", "keeper-1, keeper-2 can go on committing");
    grid.kill("keeper-1 keeper-2");
    ["keeper-1/data", "keeper-2/data"].iter().for_each(|data| fs::remove_dir_all(grid.path(data)).unwrap());
    grid.start("keeper-1 keeper-2");
    grid.ok("log restart north --yes --give-up north --wait 0s");
}

#[test]
fn a_monitors_uptime_counts_from_its_own_start() {
    let began = std::time::Instant::now();
    let mut grid = Grid::new();
    grid.start("monitor");
    let uptime =
        || serde_json::from_str::<Status>(&grid.ok("status monitor --json")).unwrap().uptime_ms.unwrap();
    eventually("a second", || uptime() > 1000);
    assert!(u128::from(uptime()) <= began.elapsed().as_millis());
}

#[test]
fn an_order_is_not_applied_once_a_keeper_that_it_names_has_restarted() {
    let mut grid = Grid::running();
    grid.publish("a");
    let line = grid.ok("log restart north --print");
    grid.edit("topology.toml", "era = 0\n", &format!("era = 0\n{line}"));
    grid.kill("keeper-1");
    grid.start("keeper-1");
    let refusal = || grid.run("topology apply", b"").err;
    eventually("the refusal", || refusal().contains("keeper-1 has restarted since"));
    grid.publish("b");
}

#[test]
fn an_order_is_not_applied_while_a_keeper_that_it_names_is_down() {
    let mut grid = Grid::running();
    grid.publish("a");
    let line = grid.ok("log restart north --print");
    grid.edit("topology.toml", "era = 0\n", &format!("era = 0\n{line}"));
    grid.kill("keeper-1");
    grid.fails("topology apply --yes --give-up north --wait 0s", "needs keeper-1, and would halt it");
    grid.edit("topology.toml", &format!("era = 0\n{line}"), "era = 1\n");
    grid.fails("topology apply --yes --give-up north --wait 0s", "needs keeper-1, and would halt it");
    grid.publish("b");
}

#[test]
fn an_order_that_is_refused_for_its_format_leaves_nothing_signed() {
    let mut grid = at_format_six();
    grid.start_all();
    grid.publish("a");
    grid.edit("topology.toml", "format = 6", "format = 7");
    let files = || ["topology.toml", "topology.signed"].map(|file| fs::read(grid.path(file)).unwrap());
    let before = files();
    grid.fails(
        &format!("{ORDER} --give-up north --via source-1"),
        "only a monitor knows whether every node is upgraded",
    );
    assert!(files() == before);
}

#[test]
fn no_keeper_is_deleted_through_a_node_that_knows_no_seats() {
    let grid = Grid::running();
    let keys = ["keygen show keeper-3", "keygen node new"].map(|it| grid.ok(it));
    grid.write(
        "topology.toml",
        grid.read("topology.toml").replace(keys[0].trim(), keys[1].trim()).replace("keeper-3", "new"),
    );
    grid.fails(
        "topology apply --yes --via relay-1",
        "does not know which keepers of stream north have seats",
    );
}

#[test]
fn a_stream_is_not_renamed_with_its_expire_before() {
    let grid = Grid::running();
    grid.edit("topology.toml", "name = \"north\"", "name = \"nord\"\nexpire_before = 8");
    grid.fails("topology apply --yes", "which its `expire_before` would expire at once");
}

#[test]
fn no_order_brings_an_expire_before_beyond_the_logs_end_into_effect() {
    let mut grid = Grid::running();
    grid.publish("a");
    grid.kill("receiver-2");
    grid.publish("b");
    grid.edit("topology.toml", "name = \"north\"", "name = \"north\"\nexpire_before = 800");
    grid.ok("topology apply --yes");
    grid.fails(ORDER, "so a restart would expire every batch");
    grid.edit("topology.toml", "expire_before = 800", "expire_before = 1");
    grid.ok(ORDER);
    grid.start("receiver-2");
    grid.delivers("receiver-2", "a b");
}

#[test]
fn a_halted_stream_shows_no_writer_though_a_keeper_without_a_seat_is_back() {
    let mut grid = Grid::running();
    grid.publish("a");
    eventually("a writer", || grid.ok("status monitor").contains("north: source-1"));
    grid.kill("keeper-1 keeper-2");
    eventually("no writer", || grid.ok("status monitor").contains("north: no writer"));
    grid.start("keeper-1");
    let own = || serde_json::from_str::<Status>(&grid.ok("status source-1 --json")).unwrap();
    eventually("a source that is not live", || {
        let Status { writers, nodes, .. } = own();
        let hears_two = nodes[0].log.as_ref().is_some_and(|log| log.runs.len() == 2);
        hears_two && writers.is_empty() && nodes[0].streams["north"].state == State::Behind
    });
}
