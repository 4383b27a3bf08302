//! An earlier release and today's build, side by side in one mesh. `.ci/upgrade` runs these.

use std::{env, mem, path::PathBuf};

use rankcast_client::{Client, Error};
use rankcast_protocol::status::Status;
use rankcast_wire::LinkFault;

use crate::grid::{Grid, NODES, eventually, noise};

/// The last step of an upgrade, which is refused while any node is left.
const NEWEST: &str = "format = 5\n";
const BATCHES: usize = 10;
const RECEIVERS: [&str; 2] = ["receiver-1", "receiver-2"];

pub fn released() -> PathBuf {
    env::var_os("RANKCAST_RELEASED").expect("RANKCAST_RELEASED names a release's binary").into()
}

fn status(grid: &Grid, node: &str) -> Status {
    serde_json::from_str(&grid.ok(&format!("status {node} --json"))).unwrap()
}

/// Publishes a few batches, and checks that both receivers get them.
fn carries(grid: &Grid) {
    let sent = noise(BATCHES * 48_000);
    grid.pipe("publish source-1 --format chunks --timeout 50s", &sent);
    for receiver in RECEIVERS {
        let subscribe = format!("subscribe {receiver} --format raw --from oldest --position {receiver}.at");
        assert!(grid.pipe(&format!("{subscribe} --count {BATCHES}"), b"") == sent, "at {receiver}");
    }
}

/// Repair alone would deliver too, so this asks for decoded receptions, as the monitor hears of them.
fn carries_live(grid: &Grid) {
    let receptions = || {
        let nodes = status(grid, "monitor").nodes;
        RECEIVERS.map(|name| nodes.iter().find(|node| node.name == name)?.counters.get("receptions").copied())
    };
    let before = receptions();
    eventually("the live path", || {
        carries(grid);
        receptions().iter().zip(before).all(|(&now, before)| now.is_some() && now != before)
    });
}

fn upgrade<'a>(order: impl Iterator<Item = &'a str>) {
    let mut grid = Grid::empty();
    let today = mem::replace(&mut grid.binary, released());
    grid.ok(&format!("init . --address {}", grid.address));
    grid.start_all();
    grid.binary = today;
    carries(&grid);
    for (step, node) in order.enumerate() {
        eprintln!("upgrading {node}");
        let draft = grid.read("topology.toml");
        grid.write("topology.toml", format!("{NEWEST}{draft}"));
        grid.fails("topology apply --yes", node);
        grid.write("topology.toml", draft);

        grid.kill(node);
        // Whatever is published meanwhile must be fetched across the two builds.
        if node != "source-1" {
            grid.pipe("publish source-1 --timeout 50s", node.as_bytes());
        }
        grid.start(node);
        for receiver in RECEIVERS.iter().filter(|_| node != "source-1") {
            assert_eq!(
                grid.ok(&format!("subscribe {receiver} --format raw --position {receiver}.at --count 1")),
                node
            );
        }
        carries_live(&grid);

        grid.edit("topology.toml", &format!("rate = {}", 2000 - step), &format!("rate = {}", 1999 - step));
        grid.ok("topology apply --yes --all --wait 50s");
        let Status { named, bad_links, .. } = status(&grid, "monitor");
        assert_eq!(named, []);
        assert!(bad_links.iter().all(|bad| bad.kind != LinkFault::FalsePackets), "{bad_links:?}");
    }
    grid.write("topology.toml", format!("{NEWEST}{}", grid.read("topology.toml")));
    grid.ok("topology apply --yes --all --wait 50s");
    carries_live(&grid);
    for node in NODES.split(' ') {
        let events = grid.ok(&format!("events {node}"));
        for fault in ["named", "refused", "false_packets", "handshake", "disk_damaged", "disk_unusable"] {
            assert!(!events.contains(&format!(":\"{fault}\"")), "{node}: {events}");
        }
    }
}

#[test]
#[ignore = "needs a release's binary"]
fn nodes_are_upgraded_one_at_a_time_from_the_keepers_on() {
    upgrade(NODES.split(' '));
}

#[test]
#[ignore = "needs a release's binary"]
fn nodes_are_upgraded_one_at_a_time_from_the_sources_on() {
    upgrade(NODES.rsplit(' '));
}

#[tokio::test]
#[ignore = "needs a release's binary"]
async fn what_an_older_source_may_commit_behind_a_refused_batch_is_not_reported_as_not_sent() {
    let mut grid = Grid::empty();
    grid.binary = released();
    grid.ok(&format!("init . --address {}", grid.address));
    grid.start_all();
    // An older source leaves the call open through these.
    let mut first = crate::outcomes::open(&grid, "source-1").await;
    grid.ok("takeover standby-1");
    grid.pipe("publish standby-1 --id shared", b"other");
    grid.ok("takeover source-1");
    for receipt in crate::outcomes::offer_three(&mut first).await.into_iter().skip(1) {
        let request = receipt.request;
        if let Err(Error::NotSent(_)) = receipt.await {
            let mut source = Client::connect(&grid.endpoints(["source-1"])[0]).await.unwrap();
            assert!(source.last_request("", "shared").await.unwrap() < request);
        }
    }
}
