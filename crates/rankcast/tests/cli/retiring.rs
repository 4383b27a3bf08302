//! Giving up most of a stream's keepers, or its whole site, while the old machines run on.

use std::fs;

use crate::{
    grid::{Grid, eventually},
    operating::second_desk,
    reshaping::delete,
};

const ORDER: &str = "log restart north --yes --give-up north --wait 0s";
const APPLY: &str = "topology apply --yes --all --wait 50s";

/// Puts two keepers under new names in `topology.toml`.
fn replace_two_keepers(grid: &Grid) {
    replace(grid, "keeper", &[("keeper-1", "fresh-1", 17401), ("keeper-2", "fresh-2", 17402)]);
}

fn replace(grid: &Grid, role: &str, nodes: &[(&str, &str, u16)]) {
    let mut draft = grid.read("topology.toml");
    for &(old, new, port) in nodes {
        let key = grid.ok(&format!("keygen node {new}"));
        let table = draft.split("\n[[").find(|it| it.contains(&format!("name = \"{old}\""))).unwrap();
        let address = format!("{}:{port}", grid.address);
        let fresh = format!(
            "node]]\nname = '{new}'\nrole = '{role}'\nkey = '{}'\naddress = '{address}'\n",
            key.trim()
        );
        draft = draft.replace(table, &fresh).replace(old, new);
    }
    grid.write("topology.toml", draft);
}

fn start_with_the_last_version(grid: &mut Grid, nodes: &str) {
    for node in nodes.split(' ') {
        fs::copy(grid.path("topology.signed"), grid.path(node).join("topology.signed")).unwrap();
    }
    grid.start(nodes);
}

fn remove_the_source(grid: &Grid) {
    grid.edit("topology.toml", "sources = [\"source-1\", ", "sources = [");
    delete(grid, "\"source-1\"");
}

#[test]
fn two_lost_keepers_are_replaced_by_one_order() {
    let mut grid = Grid::running();
    grid.publish("a");
    grid.kill("keeper-1 keeper-2");
    replace_two_keepers(&grid);
    grid.fails("topology apply --yes", "stream north would halt without keeper-1, keeper-2");
    grid.ok(ORDER);
    start_with_the_last_version(&mut grid, "fresh-1 fresh-2");
    grid.ok(APPLY);
    grid.publish("b");
    grid.delivers("receiver-2", "a b");
}

fn every_keeper_counts() -> Grid {
    let grid = Grid::running();
    grid.publish("a");
    await_every_keeper(&grid);
    grid
}

fn await_every_keeper(grid: &Grid) {
    for keeper in ["keeper-1", "keeper-2", "keeper-3"] {
        eventually("it to count", || grid.ok(&format!("status {keeper} --json")).contains("\"live\""));
    }
}

/// Waits until the old source says why it takes no batch.
fn is_dismissed(grid: &Grid) {
    eventually("its dismissal", || {
        let offer = grid.run("publish source-1 --timeout 4s", b"x");
        !offer.status.success() && offer.err.contains("has removed this source")
    });
}

#[test]
fn a_source_that_is_removed_while_it_is_away_with_two_keepers_stops_when_it_returns() {
    let mut grid = every_keeper_counts();
    grid.kill("relay-1 relay-2 keeper-3 standby-1");
    replace_two_keepers(&grid);
    remove_the_source(&grid);
    grid.ok(ORDER);
    start_with_the_last_version(&mut grid, "keeper-3 standby-1 relay-1 relay-2 fresh-1 fresh-2");
    grid.ok(APPLY);
    is_dismissed(&grid);
    assert!(grid.run("publish standby-1 --id b --timeout 50s", b"b").status.success());
    grid.delivers("receiver-1", "a b");

    // It knows the same after a restart, with nobody to tell it.
    grid.kill("source-1 relay-1 relay-2 keeper-3 standby-1");
    grid.start("source-1");
    is_dismissed(&grid);
}

#[test]
fn a_removed_source_stops_though_its_links_had_their_own_addresses_and_it_missed_a_move() {
    let mut grid = Grid::new();
    for (relay, port) in [("relay-1", 17410), ("relay-2", 17420)] {
        let (name, at) = (format!("name = \"source-1--{relay}\""), &grid.address);
        grid.edit(
            "topology.toml",
            &name,
            &format!("{name}\naddresses = ['{at}:{port}', '{at}:{}']", port + 1),
        );
    }
    grid.ok("topology sign");
    let others = "relay-1 relay-2 keeper-3 standby-1";
    start_with_the_last_version(&mut grid, &format!("source-1 keeper-1 keeper-2 monitor {others}"));
    grid.publish("a");
    await_every_keeper(&grid);
    grid.kill(others);
    for (old, new) in [(":17410", ":17415"), (":17420", ":17425")] {
        grid.edit("topology.toml", old, new);
    }
    grid.ok("topology sign");
    replace_two_keepers(&grid);
    remove_the_source(&grid);
    grid.ok(ORDER);
    start_with_the_last_version(&mut grid, "relay-1 relay-2");
    is_dismissed(&grid);
}

#[test]
fn a_source_whose_key_is_replaced_with_its_keepers_keys_while_it_is_away_stops_when_it_returns() {
    let mut grid = every_keeper_counts();
    grid.kill("keeper-3 standby-1 relay-1 relay-2");
    for (node, port) in [("source-1", 17401), ("keeper-1", 17402), ("keeper-2", 17403)] {
        let (old, new) =
            (grid.ok(&format!("keygen show {node}")), grid.ok(&format!("keygen node new/{node}")));
        let draft = grid.read("topology.toml");
        let key_and_address = draft[draft.find(old.trim()).unwrap()..].lines().take(2);
        let moved = format!("{}\"\naddress = '{}:{port}'", new.trim(), grid.address);
        grid.edit("topology.toml", &Vec::from_iter(key_and_address).join("\n"), &moved);
    }
    grid.ok("topology apply --yes --wait 0s");
    start_with_the_last_version(&mut grid, "keeper-3 standby-1 relay-1 relay-2");
    start_with_the_last_version(&mut grid, "new/source-1 new/keeper-1 new/keeper-2");
    grid.ok(APPLY);
    is_dismissed(&grid);
}

#[test]
fn a_source_that_is_rekeyed_while_its_old_machine_runs_and_is_connected_stops() {
    let grid = every_keeper_counts();
    for node in ["source-1", "keeper-1", "keeper-2"] {
        let (old, new) =
            (grid.ok(&format!("keygen show {node}")), grid.ok(&format!("keygen node new/{node}")));
        grid.edit("topology.toml", old.trim(), new.trim());
    }
    grid.ok("topology apply --yes --wait 0s");
    let has_it = |node: &str| {
        fs::read(grid.path(node).join("topology.signed")).ok() == fs::read(grid.path("topology.signed")).ok()
    };
    eventually("the relays to have it", || has_it("relay-1") && has_it("relay-2"));
    is_dismissed(&grid);
}

#[test]
fn a_source_whose_stream_is_renamed_without_it_stops() {
    let grid = every_keeper_counts();
    replace_two_keepers(&grid);
    grid.edit("topology.toml", "name = \"north\"", "name = \"south\"");
    remove_the_source(&grid);
    grid.ok("topology apply --yes --give-up north --wait 0s");
    is_dismissed(&grid);
}

#[test]
fn a_source_whose_stream_is_deleted_with_all_its_nodes_stops() {
    let mut grid = every_keeper_counts();
    replace_two_keepers(&grid);
    replace(&grid, "keeper", &[("keeper-3", "fresh-3", 17403)]);
    replace(&grid, "source", &[("standby-1", "fresh-4", 17404)]);
    remove_the_source(&grid);
    grid.edit("topology.toml", "name = \"north\"", "name = \"south\"");
    grid.ok("topology apply --yes --give-up north --wait 0s");
    start_with_the_last_version(&mut grid, "fresh-1 fresh-2 fresh-3 fresh-4");
    grid.ok(APPLY);
    is_dismissed(&grid);
}

/// Signs in `desk`, with the era that `sign` asks for.
fn sign_an_order(grid: &Grid, desk: &str) {
    let (file, sign) = (format!("{desk}/topology.toml"), format!("topology sign {desk} --give-up north"));
    let refusal = grid.run(&sign, b"").err;
    if let Some((_, era)) = refusal.split_once("Set `") {
        grid.edit(&file, "era = 1", era.split('`').next().unwrap());
    }
    grid.ok(&sign);
}

#[test]
fn a_fork_is_healed_on_the_side_that_the_other_gave_up() {
    let mut grid = Grid::new();
    grid.start("monitor");
    second_desk(&grid);
    let ours = grid.read("topology.toml");
    remove_the_source(&grid);
    fs::copy(grid.path("topology.toml"), grid.path("bob/topology.toml")).unwrap();
    grid.ok("topology sign bob");
    replace_two_keepers(&grid);
    grid.write("bob/topology.toml", grid.read("topology.toml").replace("era = 0", "era = 1"));
    sign_an_order(&grid, "bob");
    grid.write("topology.toml", ours.replace("\nt = 4", "\nt = 3"));
    grid.ok("topology apply --yes --wait 0s");
    grid.ok("topology sign --merge bob/topology.signed --give-up north");
    let report = grid.ok("topology apply --yes --give-up north --wait 0s");
    assert!(report.contains("! node source-1 is added anew"), "{report}");
}

#[test]
fn a_source_that_a_merge_removes_with_its_keepers_does_not_go_on() {
    let grid = every_keeper_counts();
    second_desk(&grid);
    let ours = grid.read("topology.toml");
    remove_the_source(&grid);
    grid.write("bob/topology.toml", grid.read("topology.toml"));
    grid.ok("topology sign bob");
    replace_two_keepers(&grid);
    let theirs = grid.read("topology.toml");
    grid.write("bob/topology.toml", theirs.replace("era = 0", "era = 1"));
    sign_an_order(&grid, "bob");
    grid.write("topology.toml", ours.replace("\nt = 4", "\nt = 3"));
    grid.ok(APPLY);
    grid.write("topology.toml", theirs);
    grid.ok("topology sign --merge bob/topology.signed --give-up north");
    grid.ok("topology apply --yes --give-up north --wait 0s");
    let has_it = || {
        fs::read(grid.path("keeper-3/topology.signed")).ok() == fs::read(grid.path("topology.signed")).ok()
    };
    eventually("the version", has_it);
    is_dismissed(&grid);
}

#[test]
fn a_merge_takes_the_keepers_and_the_era_of_the_side_that_restarted_the_log() {
    let grid = Grid::new();
    second_desk(&grid);
    replace_two_keepers(&grid);
    grid.write("bob/topology.toml", grid.read("topology.toml").replace("era = 0", "era = 1"));
    sign_an_order(&grid, "bob");
    grid.write("topology.toml", grid.read("bob/topology.toml"));
    grid.ok("topology sign --merge bob/topology.signed --give-up north");
    let era = |file| {
        *rankcast_node::folder::read_topology(&grid.path(file))
            .unwrap()
            .streams
            .values()
            .map(|it| &it.era)
            .next()
            .unwrap()
    };
    assert_eq!(era("topology.signed"), era("bob/topology.signed"));
}
