//! Changing a running mesh.

use std::{collections::BTreeSet, fs};

use crate::grid::{Grid, NODES, copy, eventually};

const APPLY: &str = "topology apply --yes --all --wait 50s";

#[test]
fn a_change_is_shown_confirmed_and_spread() {
    let mut grid = Grid::running();
    grid.publish("a");
    let mut events = grid.spawn("events receiver-2 --follow");
    let first_version = fs::read(grid.path("topology.signed")).unwrap();
    grid.edit("topology.toml", "\nt = 4", "\nt = 3");
    grid.fails("topology apply", "--yes");
    assert!(fs::read(grid.path("topology.signed")).unwrap() == first_version);

    let report = grid.ok(APPLY);
    assert!(report.contains("t 4 -> 3") && report.contains("All 10 nodes have version 2"), "{report}");
    events.prints("\"version\":2");
    grid.publish("b");
    grid.delivers("receiver-2", "a b");
    assert!(grid.ok(APPLY).contains("Nothing changes"));

    grid.kill("receiver-1");
    grid.edit("topology.toml", "rate = 2000", "rate = 1000");
    grid.fails("topology apply --yes --all --wait 1s", "receiver-1");

    // Another operator, who has not heard of these changes.
    grid.write("topology.signed", first_version);
    grid.fails(APPLY, "undo someone's change");
}

#[test]
fn every_key_can_be_rotated_with_no_gap() {
    let grid = Grid::running();
    grid.publish("a");
    let mut subscriber = grid.spawn("subscribe receiver-1 --from oldest --format lines");
    subscriber.prints("a");
    for node in ["source-1", "keeper-1", "relay-1", "receiver-1", "monitor"] {
        let (old, new) = (grid.ok(&format!("keygen show {node}")), grid.ok(&format!("keygen rotate {node}")));
        grid.edit("topology.toml", old.trim(), new.trim());
        grid.ok(APPLY);
        eventually("the new key", || grid.ok(&format!("keygen show {node}")) == new);
        grid.publish(node);
        subscriber.prints(node);
    }

    let (old, new) = (grid.ok("keygen show operator.key"), grid.ok("keygen operator next.key"));
    grid.edit("topology.toml", old.trim(), new.trim());
    grid.ok(APPLY);
    grid.edit("topology.toml", "rate = 2000", "rate = 1000");
    grid.fails(APPLY, "not an operator");
    grid.ok(&format!("{APPLY} --key next.key"));
    grid.delivers("receiver-2", "a source-1 keeper-1 relay-1 receiver-1 monitor");
}

#[test]
fn a_new_receiver_joins_a_running_mesh() {
    let mut grid = Grid::running();
    grid.publish("a");
    let key = grid.ok("keygen node spare");
    let address = format!("{}:17400", grid.address);
    let node = format!(
        "[[node]]\nname = 'spare'\nrole = 'receiver'\nkey = '{}'\naddress = '{address}'\n",
        key.trim()
    );
    let link = "[[link]]\nname = 'spur'\nends = ['relay-1', 'spare']\n";
    grid.write("topology.toml", grid.read("topology.toml") + &node + link);
    grid.ok("topology sign");
    fs::copy(grid.path("topology.signed"), grid.path("spare/topology.signed")).unwrap();
    grid.start("spare");

    // A signed version is applied with no key at hand.
    fs::remove_file(grid.path("operator.key")).unwrap();
    assert!(grid.ok(APPLY).contains("+ node spare"));
    grid.publish("b");
    grid.delivers("spare", "a b");
}

#[test]
fn a_log_restart_gets_commands_flowing_after_two_disks_are_lost() {
    let mut grid = Grid::running();
    grid.publish("a");
    grid.ok("subscribe receiver-1 --position place --from oldest --count 1");
    grid.kill("source-1 keeper-1 keeper-2 keeper-3");
    for keeper in ["keeper-1", "keeper-2"] {
        fs::remove_dir_all(grid.path(keeper).join("data")).unwrap();
    }
    grid.start("source-1 keeper-1 keeper-2 keeper-3");

    grid.fails("log restart south --yes", "no stream is named");
    grid.fails("log restart north --give-up north", "--yes");
    assert!(grid.read("topology.toml").contains("era = 0"));
    assert!(grid.ok("log restart north --yes --give-up north --wait 50s").contains("era 0 -> 1"));
    assert!(grid.read("topology.toml").contains("era = 1"));
    grid.publish("b");
    let after = grid.run("subscribe receiver-1 --position place --count 1", b"");
    assert_eq!(after.out, b"b");
    assert!(after.err.contains("restarted the log"), "{}", after.err);
}

#[test]
fn receivers_progress_is_on_record_and_can_be_checked_after_their_keys_change() {
    let grid = Grid::running();
    let recorded = |version: u64| {
        let lines = grid.ok("events monitor --only progress");
        let fields = [r#""by":"receiver-1""#, r#""state":"live""#, &format!(r#""version":{version}"#)];
        lines.lines().any(|line| fields.iter().all(|field| line.contains(field)))
    };
    eventually("progress", || recorded(1));
    let (old, new) = (grid.ok("keygen show receiver-1"), grid.ok("keygen rotate receiver-1"));
    grid.edit("topology.toml", old.trim(), new.trim());
    grid.ok(APPLY);
    eventually("progress under the new key", || recorded(2));

    let all = grid.ok("events monitor");
    let places = [r#""event":"progress""#, r#""event":"topology""#].map(|event| all.find(event).unwrap());
    assert!(places[0] < places[1] && places[1] < all.rfind(r#""event":"progress""#).unwrap(), "{all}");
    assert!(!grid.ok("events monitor --without progress").contains("signed"));
    assert_eq!(grid.ok("events monitor --since 0s --only topology"), "");

    assert!(grid.pipe("proof progress", all.as_bytes()).starts_with(b"verified"));
    let altered = grid.run("proof progress", all.replacen(r#""lag":0"#, r#""lag":1"#, 1).as_bytes());
    assert!(!altered.status.success() && altered.err.contains("is not what"), "{}", altered.err);
}

/// Gives another operator a copy of the files, in the folder `bob`.
pub fn second_desk(grid: &Grid) {
    copy(&grid.path("history"), &grid.path("bob/history"));
    for file in ["topology.toml", "topology.signed", "operator.key"] {
        fs::copy(grid.path(file), grid.path("bob").join(file)).unwrap();
    }
}

#[test]
fn stale_files_undo_nothing_however_often_they_are_signed() {
    for format in ["6", "7"] {
        let mut grid = Grid::with_manual_failover();
        grid.edit("topology.toml", "\nt = 4", &format!("\nt = 4\nformat = {format}"));
        grid.ok("topology sign");
        fs::copy(grid.path("topology.signed"), grid.path("monitor/topology.signed")).unwrap();
        grid.start("monitor");
        second_desk(&grid);
        grid.edit("topology.toml", "\nt = 4", "\nt = 3");
        grid.ok("topology apply --yes --wait 0s");

        for (from, to) in [("rate = 2000", "rate = 1200"), ("rate = 1200", "rate = 120")] {
            grid.edit("bob/topology.toml", from, to);
            grid.ok("topology sign bob");
        }
        let apply = "topology apply bob --via monitor --yes --wait 0s";
        grid.fails(apply, "undo someone's change");

        // He takes the other's files, as he is told to, and none of his own versions is lost or numbered again.
        let history = || {
            Vec::from_iter(
                fs::read_dir(grid.path("bob/history"))
                    .unwrap()
                    .map(|it| fs::read(it.unwrap().path()).unwrap()),
            )
        };
        let before = history();
        for file in ["topology.toml", "topology.signed"] {
            fs::copy(grid.path(file), grid.path("bob").join(file)).unwrap();
        }
        grid.edit("bob/topology.toml", "rate = 2000", "rate = 120");
        assert!(grid.ok("topology sign bob").contains(&format!("Signed version {}", before.len() + 1)));
        assert!(!grid.ok(apply).contains("t 3 -> 4"));
        assert!(before.iter().all(|version| history().contains(version)));
    }
}

#[test]
fn a_fork_fails_apply_and_is_healed_by_a_merge() {
    let mut grid = Grid::new();
    second_desk(&grid);
    grid.edit("bob/topology.toml", "era = 0", "era = 1");
    grid.ok("topology sign bob --give-up north");
    fs::copy(grid.path("bob/topology.signed"), grid.path("receiver-2/topology.signed")).unwrap();
    grid.edit("topology.toml", "\nt = 4", "\nt = 3");
    grid.start(&NODES.replace(" receiver-2", ""));
    grid.ok("topology apply --yes --wait 0s");
    let saved = |grid: &Grid, node: &str| fs::read(grid.path(node).join("topology.signed")).unwrap();
    eventually("its relays to have it", || {
        ["relay-1", "relay-2"].iter().all(|it| saved(&grid, it) == saved(&grid, "."))
    });
    grid.start("receiver-2");
    let look = || grid.run("topology apply --yes --all --wait 0s", b"").err;
    eventually("its word", || look().contains("not yet at receiver-2 (has another version 2);"));

    let merge = "topology sign --merge bob/topology.signed";
    grid.fails(merge, "the merge ends the era that it has in version 2");
    assert!(grid.ok(&format!("{merge} --give-up north")).contains("north gets a later era"));
    grid.fails(APPLY, "add `--give-up north`");
    let report = grid.ok(&format!("{APPLY} --give-up north"));
    assert!(report.contains("era 0 -> 1") && report.contains("All 10 nodes have version 3"), "{report}");
}

#[test]
fn the_two_sides_of_a_split_order_different_eras_and_merge_into_none_that_was_used() {
    let era = |grid: &Grid| -> u64 {
        let draft = grid.read("topology.toml");
        draft.split("\nera = ").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap()
    };
    let mut grid = Grid::running();
    grid.publish("before");
    // Bob's side has two of the keepers, and restarts the log from those.
    second_desk(&grid);
    grid.edit("bob/topology.toml", "era = 0", "era = 1");
    grid.ok("topology sign bob --give-up north");

    // This side takes them for lost, and sets up others.
    grid.kill("keeper-1 keeper-2");
    for keeper in ["keeper-1", "keeper-2"] {
        let old = grid.ok(&format!("keygen show {keeper}"));
        fs::remove_dir_all(grid.path(keeper)).unwrap();
        grid.edit("topology.toml", old.trim(), grid.ok(&format!("keygen node {keeper}")).trim());
        grid.ok("topology apply --yes --wait 0s");
    }
    for keeper in ["keeper-1", "keeper-2"] {
        fs::copy(grid.path("topology.signed"), grid.path(keeper).join("topology.signed")).unwrap();
    }
    grid.start("keeper-1 keeper-2");
    grid.ok(APPLY);
    // The version itself records that, and an era that is set by hand is held to it too.
    fs::remove_dir_all(grid.path("history")).unwrap();
    grid.edit("topology.toml", "era = 0", "era = 1");
    grid.fails("topology sign", "its keepers have changed");
    grid.ok("log restart north --yes --give-up north --all --wait 50s");
    let ours = era(&grid);
    assert!(ours > 2, "era {ours} may be Bob's, now or at his next order");
    grid.publish("after");
    let events = grid.ok("subscribe receiver-1 --from oldest --count 2 --format json");
    assert!(events.contains(&format!("\"seq\":{}", first_number(&grid))), "{events}");
    grid.ok("log restart north --yes --all --wait 50s");
    assert_eq!(era(&grid), ours + 1);

    // The order comes with the era, and names runs that Bob's keepers never had.
    grid.ok("topology sign bob --merge topology.signed --give-up north");
    let [ours, merged] = ["topology.signed", "bob/topology.signed"].map(|file| {
        let mesh = rankcast_node::folder::read_topology(&grid.path(file)).unwrap();
        let id = mesh.stream_named("north").unwrap();
        (mesh.streams[&id].era, mesh.order(id).unwrap().clone())
    });
    assert_eq!(ours, merged);
}

/// The number at which the signed topology's era begins.
fn first_number(grid: &Grid) -> u64 {
    let mesh = rankcast_node::folder::read_topology(&grid.path("topology.signed")).unwrap();
    let id = mesh.stream_named("north").unwrap();
    rankcast_wire::first_of_era(&mesh, id, rankcast_wire::era_start(mesh.streams[&id].era + 1) - 1)
}

/// Gives a keeper another key, and signs that with the least era that `sign` takes. Returns the era's first number.
fn raise_the_era_with_a_new_keeper(grid: &Grid, draft: &str, name: usize) -> u64 {
    let keys = ["keygen show keeper-1", &format!("keygen node new-{name}")].map(|it| grid.ok(it));
    let write = |era: &str| {
        grid.write(
            "topology.toml",
            draft.replace(keys[0].trim(), keys[1].trim()).replace("era = 0", &format!("era = {era}")),
        )
    };
    write(&(rankcast_wire::era_of(first_number(grid)) + 1).to_string());
    if let Some((_, advice)) = grid.run("topology sign --give-up north", b"").err.split_once("Set `era = ") {
        write(advice.split('`').next().unwrap());
        grid.ok("topology sign --give-up north");
    }
    first_number(grid)
}

/// Among 65 sides two must choose the same era, since there are only 64 to leap to.
#[test]
fn the_sides_of_a_split_use_different_numbers_if_each_has_changed_its_keepers() {
    let grid = Grid::new();
    let (draft, signed) = (grid.read("topology.toml"), fs::read(grid.path("topology.signed")).unwrap());
    let mut firsts = Vec::from_iter((0..65).map(|side| {
        grid.write("topology.signed", &signed);
        fs::remove_dir_all(grid.path("history")).unwrap();
        raise_the_era_with_a_new_keeper(&grid, &draft, side)
    }));
    firsts.sort_unstable();
    assert!(BTreeSet::from_iter(firsts.iter().map(|&first| rankcast_wire::era_of(first))).len() > 1);
    assert!(firsts.windows(2).all(|pair| pair[1] - pair[0] > 10_000), "{firsts:?}");
}

#[test]
fn numbers_stay_exact_in_json_through_many_orders_that_change_keepers() {
    let grid = Grid::new();
    let draft = grid.read("topology.toml");
    let firsts = Vec::from_iter((0..65).map(|order| raise_the_era_with_a_new_keeper(&grid, &draft, order)));
    assert!(firsts.is_sorted_by(|a, b| a < b) && firsts[64] < 1 << 53, "{firsts:?}");
}

#[test]
fn a_damaged_version_in_the_history_holds_up_no_order() {
    let grid = Grid::running();
    grid.edit("topology.toml", "\nt = 4", "\nt = 3");
    grid.ok(APPLY);
    grid.write("history/topology-1.signed", "damaged");
    grid.ok("log restart north --yes --all --wait 50s");
    grid.publish("a");
}
