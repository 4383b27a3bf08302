//! An operator's mistake is found, or can be corrected from the desk.

use std::fs;

use crate::grid::{Grid, eventually};

#[test]
fn a_node_that_restarts_with_a_mistyped_address_gets_the_correction() {
    let mut grid = Grid::running();
    grid.pipe("publish source-1 --timeout 50s --wait all", b"first");
    let good = grid.read("topology.toml");
    let own = good.split("name = \"receiver-1\"\n").nth(1).unwrap();
    let address = own.lines().find(|line| line.starts_with("address")).unwrap();
    let known = |grid: &Grid| fs::read(grid.path("receiver-1").join(rankcast_node::folder::KNOWN_LINKS)).ok();
    let before = known(&grid);
    // Its neighbours can send there, but the port is taken.
    let taken = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    grid.edit("topology.toml", address, &format!("address = '{}'", taken.local_addr().unwrap()));
    grid.ok("topology apply --yes --wait 0s");
    eventually("the mistake to be saved", || known(&grid) != before);
    grid.kill("receiver-1");
    grid.write("topology.toml", good);
    grid.ok("topology apply --yes --wait 0s");
    grid.start("receiver-1");
    grid.pipe("publish source-1 --timeout 50s --wait all", b"second");
}

#[test]
fn a_new_nodes_folder_does_not_keep_a_version_that_was_abandoned() {
    let grid = Grid::new();
    let key = grid.ok("keygen node uw-3");
    let node = format!("[[node]]\nname = 'uw-3'\nrole = 'receiver'\nkey = '{}'\n", key.trim());
    let link = "[[link]]\nname = 'to-uw-3'\nends = ['uw-3', 'relay-1']\n";
    grid.write("topology.toml", format!("{}\n{node}{link}", grid.read("topology.toml")));
    grid.ok("topology sign");
    fs::rename(grid.path("history/topology-1.signed"), grid.path("topology.signed")).unwrap();
    assert!(grid.ok("topology sign").contains("Signed version 3"));
    assert!(
        fs::read(grid.path("uw-3/topology.signed")).unwrap()
            == fs::read(grid.path("topology.signed")).unwrap()
    );
}

#[test]
fn doctor_finds_two_listeners_on_one_port() {
    let grid = Grid::new();
    let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    grid.write(
        "monitor/node.toml",
        format!("name = 'monitor'\nmetrics = '{address}'\n[console]\nlisten = '{address}'\n"),
    );
    let report = String::from_utf8(grid.run("doctor monitor", b"").out).unwrap();
    assert!(
        report.contains("[console]") && report.matches(&format!("{address} is free")).count() < 2,
        "{report}"
    );
}
