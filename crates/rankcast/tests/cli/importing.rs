//! A deployment from two tables.

use std::{os::unix::fs::MetadataExt, thread::sleep, time::Duration};

use crate::grid::{Grid, eventually};

const TABLES: &str = "--nodes nodes.csv --links links.csv";

/// Tables as a German spreadsheet saves them.
fn with_tables() -> Grid {
    let grid = Grid::empty();
    let nodes =
        ["s;Source", "k1;Keeper", "k2;Keeper", "k3;Keeper", "warte;Monitor", "r;Relay", "uw-1;Receiver"];
    let rows = nodes.iter().zip(7401..).map(|(node, port)| format!("{node};{}:{port};\r\n", grid.address));
    grid.write(
        "nodes.csv",
        format!("\u{feff}Knoten;;;\r\n;;;\r\nName;Role;Address;Key\r\n{}", String::from_iter(rows)),
    );
    grid.write("links.csv", "From;To;Delay ms\r\ns;r;0,5\r\nwarte;r;0,5\r\nuw-1;r;1,5\r\n");
    grid
}

fn add_substation(grid: &Grid, key: &str, relay: &str) {
    grid.write(
        "nodes.csv",
        format!("{}uw-2;Receiver;{}:7400;{key}\r\n", grid.read("nodes.csv"), grid.address),
    );
    grid.write("links.csv", format!("{}uw-2;{relay};2\r\n", grid.read("links.csv")));
}

#[test]
fn a_substation_is_added_before_it_starts_with_no_wait_and_no_alarm() {
    let mut grid = with_tables();
    grid.ok(&format!("init g {TABLES}"));
    grid.start("g/k1 g/k2 g/k3 g/s g/r g/warte g/uw-1");
    grid.pipe("publish g/s --wait all --timeout 50s", b"before");

    add_substation(&grid, "", "r");
    let shown = grid.ok(&format!("topology import g {TABLES}"));
    assert!(shown.contains("+ node uw-2") && !shown.contains('~'), "{shown}");
    // A wait this long would outlast the test's patience.
    let applied = grid.ok("topology apply g --yes --wait 10m");
    assert!(applied.contains("Not started yet: uw-2"), "{applied}");
    eventually("the link to count as down", || grid.ok("status g/warte").contains("uw-2--r"));
    grid.edit("g/topology.toml", "\nt = 4", "\nt = 3");
    grid.ok("topology apply g --yes --wait 10m");
    grid.fails("topology apply g --yes --all --wait 0s", "uw-2");
    sleep(Duration::from_secs(5));
    let is_unserved = |grid: &Grid| grid.ok("events g/s").contains("unserved");
    assert!(!is_unserved(&grid));

    grid.start("g/uw-2");
    grid.delivers("g/uw-2", "before");
    grid.kill("g/uw-2");
    eventually("the alarm for a substation that has run", || is_unserved(&grid));
}

#[test]
fn a_key_from_the_table_is_used_and_gets_no_folder() {
    let grid = with_tables();
    let key = grid.ok("keygen node uw-2");
    add_substation(&grid, key.trim(), "r");
    grid.ok(&format!("init g {TABLES}"));
    assert!(grid.read("g/topology.toml").contains(key.trim()));
    assert!(grid.path("g/uw-1/topology.signed").exists() && !grid.path("g/uw-2").exists());
}

#[test]
fn a_mistake_in_a_table_changes_nothing() {
    let grid = with_tables();
    grid.ok(&format!("init g {TABLES}"));
    let before = grid.read("g/topology.toml");
    add_substation(&grid, "", "warte");
    for command in ["init h", "topology import g"] {
        grid.fails(&format!("{command} {TABLES}"), "nodes.csv:11: node uw-2: no path through relays");
    }
    assert_eq!(grid.read("g/topology.toml"), before);
    assert!(!grid.path("h").exists() && !grid.path("g/uw-2").exists());
}

#[test]
fn the_folders_of_a_large_deployment_share_one_copy_of_its_topology() {
    let grid = with_tables();
    for (table, cells) in [("nodes.csv", "Receiver;;"), ("links.csv", "r;2")] {
        grid.write(
            table,
            grid.read(table) + &String::from_iter((2..1000).map(|n| format!("uw-{n};{cells}\r\n"))),
        );
    }
    grid.ok(&format!("init g {TABLES}"));
    let names = |file| grid.path(file).metadata().unwrap().nlink();
    assert_eq!(["g/topology.signed", "g/uw-999/topology.signed"].map(names), [1, 1005]);
}
