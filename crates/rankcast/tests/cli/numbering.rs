//! One position never has two contents, whatever becomes of a stream's name, its history or its disks.

use std::{fs, path::Path};

use rankcast_client::{
    Position, Start,
    proto::{self, event, rankcast_client::RankcastClient},
};
use rustix::process::Signal;
use serde_json::Value;

use crate::{
    grid::{Grid, NODES, copy, eventually},
    outcomes::channel,
};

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
            "gap" => {
                assert_eq!(
                    event["position"].as_str().unwrap().parse::<Position>().unwrap().next,
                    event["next"]
                );
                Some(format!("gap from {}", event["first"]))
            }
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
    grid.ok(&format!("{APPLY} --give-up {from}"));
}

/// The source must refuse to go on until the log is restarted.
fn assert_halts_until_ordered(grid: &Grid) {
    eventually("the alarm", || grid.ok("events source-1").contains("log_diverged"));
    assert!(!grid.run("publish source-1 --id refused --timeout 1s", b"x").status.success());
    eventually("the monitor to know", || grid.ok("events monitor").contains("log_diverged"));
    grid.fails("log restart north --yes", "add `--give-up north`");
    grid.ok("log restart north --yes --give-up north --all --wait 50s");
}

#[test]
fn a_stream_that_is_deleted_and_added_again_uses_no_number_twice() {
    let grid = read_twice();
    rename(&grid, "north", "other");
    rename(&grid, "other", "north");
    assert_told_and_nothing_skipped(&grid, "gap from 3");
    let newcomer = "subscribe receiver-2 --from oldest --format json";
    assert_eq!(next_three(&grid, newcomer), ["request 1", "request 2", "request 3"]);
    let files = || fs::read_dir(grid.path("keeper-1/data")).unwrap().map(|file| file.unwrap().file_name());
    eventually("the old log to go", || files().all(|file| !file.to_string_lossy().starts_with("log-0-")));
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
    grid.ok(&format!("{APPLY} --give-up third"));
    assert_told_and_nothing_skipped(&grid, "gap from 3");
}

/// No commit waits for the sources to note how far they are.
fn await_notes(grid: &Grid, next: u8) {
    for source in ["source-1", "standby-1"] {
        let note = grid.path(source).join("data/high-water-north");
        // The number follows the frame's head and the deployment's id.
        eventually("the sources' notes", || fs::read(&note).is_ok_and(|note| note.get(24) == Some(&next)));
    }
}

/// Restores a folder as a backup program does, which makes new files.
fn restore_files(backup: &Path, data: &Path) {
    fs::remove_dir_all(data).and_then(|()| fs::rename(backup, data)).unwrap();
}

/// Restores it as a snapshot of the disk does, which leaves each file the one that it was.
fn restore_blocks(backup: &Path, data: &Path) {
    for file in
        fs::read_dir(data).unwrap().map(Result::unwrap).filter(|it| !backup.join(it.file_name()).exists())
    {
        fs::remove_file(file.path()).unwrap();
    }
    copy(backup, data);
}

/// Puts back these nodes' disks to before `c`, which the subscriber has read. They and the standby are then down.
fn put_back(nodes: &str, restore: fn(&Path, &Path)) -> Grid {
    let mut grid = read_twice();
    await_notes(&grid, 3);
    let folders = |grid: &Grid, node| (grid.path(node).join("data"), grid.path(node).join("backup"));
    for node in nodes.split(' ') {
        grid.node(node).signal(Signal::STOP);
        let (data, backup) = folders(&grid, node);
        copy(&data, &backup);
        grid.node(node).signal(Signal::CONT);
    }
    grid.publish("c");
    grid.ok(&format!("{RESUME} --count 1"));
    await_notes(&grid, 4);
    grid.kill(&format!("{nodes} standby-1"));
    for (data, backup) in nodes.split(' ').map(|node| folders(&grid, node)) {
        restore(&backup, &data);
    }
    grid
}

#[test]
fn keepers_disks_that_are_put_back_while_the_mesh_is_down_use_no_number_twice() {
    let mut grid = put_back(KEEPERS, restore_blocks);
    grid.kill(NODES);
    grid.start_all();
    assert_halts_until_ordered(&grid);
    assert_told_and_nothing_skipped(&grid, "gap from 4");
}

#[test]
fn nor_does_a_whole_site_that_is_restored_from_copies_of_its_files_though_no_witness_is_left() {
    let mut grid = put_back(&format!("{KEEPERS} source-1"), restore_files);
    grid.kill(NODES);
    for witness in ["standby-1", "relay-1", "relay-2", "receiver-1", "receiver-2"] {
        fs::remove_dir_all(grid.path(witness).join("data")).unwrap();
    }
    grid.start_all();
    assert_halts_until_ordered(&grid);
    assert_told_and_nothing_skipped(&grid, "gap from 4");
}

#[test]
fn nor_does_a_whole_site_that_is_put_back_and_hears_from_its_relays_late() {
    let site = format!("{KEEPERS} source-1");
    let mut grid = put_back(&site, restore_blocks);
    let signal_relays =
        |grid: &Grid, signal| ["relay-1", "relay-2"].iter().for_each(|relay| grid.node(relay).signal(signal));
    signal_relays(&grid, Signal::STOP);
    grid.start(&site);
    grid.ok("takeover source-1");
    signal_relays(&grid, Signal::CONT);
    grid.start("standby-1");
    assert_halts_until_ordered(&grid);
    assert_told_and_nothing_skipped(&grid, "gap from 4");
}

#[test]
fn a_deployment_that_is_signed_anew_over_empty_keepers_uses_no_number_twice() {
    let mut grid = read_twice();
    await_notes(&grid, 3);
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

#[tokio::test]
async fn a_client_that_cannot_read_a_diverged_gap_gets_an_error_in_its_place() {
    let grid = read_twice();
    grid.ok("log restart north --yes --all --wait 50s");
    publish_anew(&grid);
    let saved: Position = grid.read("position").parse().unwrap();
    let mut stub = RankcastClient::new(channel(&grid, "receiver-1/api.sock").await);
    // The log ended at 3, so a subscriber at 9 took batches that it lacks.
    for (next, all_gaps, expected) in [(3, false, Ok(false)), (9, true, Ok(true)), (9, false, Err(true))] {
        let last = saved.last.map(|last| proto::LastBatch { seq: next - 1, ..last });
        let starts = vec![Start::At(Position { next, last, ..saved.clone() }).into()];
        let first = proto::SubscribeRequest { starts, all_gaps, ..Default::default() };
        let mut call = stub.subscribe(tokio_stream::iter([first])).await.unwrap().into_inner();
        let told = loop {
            let events = match call.message().await {
                Ok(reply) => reply.unwrap().events,
                Err(status) => break Err(status.message().contains("used again")),
            };
            let diverged = |event: proto::Event| match event.kind {
                Some(event::Kind::Gap(gap)) => Some(gap.diverged),
                _ => None,
            };
            if let Some(diverged) = events.into_iter().find_map(diverged) {
                break Ok(diverged);
            }
        };
        assert_eq!(told, expected);
    }
}

#[tokio::test]
async fn only_a_client_that_knows_it_gets_the_empty_gap_after_a_bare_number() {
    let grid = read_twice();
    let bare = Position { next: 2, last: None, ..grid.read("position").parse().unwrap() };
    let mut stub = RankcastClient::new(channel(&grid, "receiver-1/api.sock").await);
    for all_gaps in [false, true] {
        let starts = vec![Start::At(bare.clone()).into()];
        let first = proto::SubscribeRequest { starts, all_gaps, ..Default::default() };
        let mut call = stub.subscribe(tokio_stream::iter([first])).await.unwrap().into_inner();
        let mut events = Vec::new();
        while !events.iter().any(|it| matches!(it, event::Kind::Batch(_))) {
            events.extend(call.message().await.unwrap().unwrap().events.into_iter().filter_map(|it| it.kind));
        }
        assert_eq!(events.iter().any(|it| matches!(it, event::Kind::Gap(_))), all_gaps);
    }
}
