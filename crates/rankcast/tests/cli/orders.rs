//! `log restart`: whom an order names, and what becomes of it.

use std::{fs, process::Stdio};

use crate::{
    grid::{Grid, NODES, eventually},
    reshaping::delete,
};

const ORDER: &str = "log restart north --yes --wait 50s";

/// A deployment that has never run, whose first version has format 4.
pub fn at_format_four() -> Grid {
    let grid = Grid::new();
    fs::remove_file(grid.path("topology.signed")).unwrap();
    fs::remove_dir_all(grid.path("history")).unwrap();
    grid.write("topology.toml", format!("format = 4\n{}", grid.read("topology.toml")));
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
    let (draft, line) = (grid.read("topology.toml"), grid.ok("log restart north --print --via source-1"));
    assert_eq!(grid.read("topology.toml"), draft);
    grid.edit("topology.toml", "era = 0\n", &format!("era = 0\n{line}"));
    grid.ok("topology sign --key offline.key");
    assert!(grid.ok("topology apply --yes --wait 0s").contains("era 0 -> 1"));
    grid.publish("b");
    grid.delivers("receiver-2", "a b");
}

#[test]
fn at_format_four_an_order_does_without_a_dead_keeper_that_leaves_the_list() {
    let mut grid = at_format_four();
    halt(&mut grid);
    let refused = || grid.run("log restart north", b"").err.contains("nothing is heard of keeper-3.");
    eventually("the monitor to miss it", refused);
    grid.edit("topology.toml", ", \"keeper-3\"]\nrate", "]\nrate");
    delete(&grid, "\"keeper-3\"");
    grid.ok(ORDER);
    grid.publish("b");
    grid.delivers("receiver-2", "a b");
}
