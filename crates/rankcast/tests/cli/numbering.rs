//! One position never has two contents, whatever becomes of a stream's name, its history or its disks.

use std::fs;

use serde_json::Value;

use crate::grid::{Grid, NODES, copy, eventually};

const APPLY: &str = "topology apply --yes --all --wait 50s";
const KEEPERS: &str = "keeper-1 keeper-2 keeper-3";
const RESUME: &str = "subscribe receiver-1 --position position --format json";

/// A running mesh whose subscriber has read `a` and `b`.
fn read_twice() -> Grid {
    let grid = Grid::running();
    grid.publish("a b");
    grid.ok(&format!("{RESUME} --from oldest --count 2"));
    grid
}

/// The gaps and batches that a subscriber gets, up to its third batch.
fn next_three(grid: &Grid, subscribe: &str) -> Vec<String> {
    let brief = |line: &str| {
        let event: Value = serde_json::from_str(line).unwrap();
        match event["event"].as_str().unwrap() {
            "gap" => Some(format!("gap from {}", event["first"])),
            "batch" => Some(format!("request {}", event["request"])),
            _ => None,
        }
    };
    grid.ok(&format!("{subscribe} --count 3")).lines().filter_map(brief).collect()
}

fn publish_anew(grid: &Grid) {
    grid.pipe("publish source-1 --id anew --format lines --timeout 50s", b"x\ny\nz\n");
}

fn assert_told_and_nothing_skipped(grid: &Grid, gap: &str) {
    publish_anew(grid);
    assert_eq!(next_three(grid, RESUME), [gap, "request 1", "request 2", "request 3"]);
}

fn rename(grid: &Grid, from: &str, to: &str) {
    grid.edit("topology.toml", &format!("name = \"{from}\""), &format!("name = \"{to}\""));
    grid.ok(APPLY);
}

/// The source must refuse to go on until the log is restarted.
fn assert_halts_until_ordered(grid: &Grid) {
    eventually("the alarm", || grid.ok("events source-1").contains("log_diverged"));
    assert!(!grid.run("publish source-1 --id refused --timeout 1s", b"x").status.success());
    grid.ok("log restart north --yes --all --wait 50s");
}

#[test]
fn a_stream_that_is_deleted_and_added_again_uses_no_number_twice() {
    let grid = read_twice();
    rename(&grid, "north", "other");
    rename(&grid, "other", "north");
    assert_told_and_nothing_skipped(&grid, "gap from 3");
    let newcomer = "subscribe receiver-2 --from oldest --format json";
    assert_eq!(next_three(&grid, newcomer), ["request 1", "request 2", "request 3"]);
}

#[test]
fn a_lost_topology_is_taken_from_the_history_and_one_without_it_is_refused() {
    let grid = read_twice();
    rename(&grid, "north", "other");
    fs::remove_file(grid.path("topology.signed")).unwrap();
    rename(&grid, "other", "third");

    fs::remove_file(grid.path("topology.signed")).unwrap();
    fs::remove_dir_all(grid.path("history")).unwrap();
    grid.edit("topology.toml", "name = \"third\"", "name = \"north\"");
    for rate in 2000..2004 {
        grid.edit("topology.toml", &format!("rate = {rate}"), &format!("rate = {}", rate + 1));
        grid.ok("topology sign");
    }
    grid.fails(APPLY, "does not follow from version 3");

    fs::copy(grid.path("relay-1/topology.signed"), grid.path("topology.signed")).unwrap();
    grid.ok(APPLY);
    assert_told_and_nothing_skipped(&grid, "gap from 3");
}

#[test]
fn keepers_disks_that_are_put_back_while_the_mesh_is_down_use_no_number_twice() {
    let mut grid = read_twice();
    let data = |grid: &Grid, keeper| (grid.path(keeper).join("data"), grid.path(keeper).join("backup"));
    grid.kill(KEEPERS);
    KEEPERS.split(' ').map(|keeper| data(&grid, keeper)).for_each(|(data, backup)| copy(&data, &backup));
    grid.start(KEEPERS);
    let noted = || fs::read(grid.path("source-1/data/high-water-north")).ok();
    eventually("the source's note", || noted().is_some_and(|note| note.ends_with(&[3])));
    grid.publish("c");
    grid.ok(&format!("{RESUME} --count 1"));
    eventually("the source's note", || noted().is_some_and(|note| note.ends_with(&[4])));

    grid.kill(NODES);
    for (data, backup) in KEEPERS.split(' ').map(|keeper| data(&grid, keeper)) {
        fs::remove_dir_all(&data).and_then(|()| fs::rename(backup, data)).unwrap();
    }
    grid.start_all();
    assert_halts_until_ordered(&grid);
    assert_told_and_nothing_skipped(&grid, "gap from 4");
}

#[test]
fn a_deployment_that_is_signed_anew_over_empty_keepers_uses_no_number_twice() {
    let mut grid = read_twice();
    let note = grid.path("source-1/data/high-water-north");
    eventually("the source's note", || note.exists());
    grid.kill(NODES);
    fs::remove_file(grid.path("topology.signed")).unwrap();
    fs::remove_dir_all(grid.path("history")).unwrap();
    grid.ok("topology sign");
    for node in NODES.split(' ') {
        fs::copy(grid.path("topology.signed"), grid.path(node).join("topology.signed")).unwrap();
    }
    KEEPERS.split(' ').for_each(|keeper| fs::remove_dir_all(grid.path(keeper).join("data")).unwrap());
    grid.start_all();
    assert_halts_until_ordered(&grid);
    assert_told_and_nothing_skipped(&grid, "gap from 3");
}
