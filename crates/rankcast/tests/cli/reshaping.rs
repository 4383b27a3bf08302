//! The manual's changes to the nodes of a running mesh, under a subscriber that may see no gap.

use std::fs;

use crate::grid::{Grid, Running, eventually};

const APPLY: &str = "topology apply --yes --all --wait 50s";

struct Watched {
    subscriber: Running,
    grid: Grid,
    sent: Vec<String>,
}

impl Watched {
    fn new() -> Self {
        let grid = Grid::running();
        let subscriber = grid.spawn("subscribe receiver-1 --from oldest --format lines");
        let mut watched = Self { grid, subscriber, sent: Vec::new() };
        watched.flows();
        watched
    }

    fn flows(&mut self) {
        let word = format!("word-{}", self.sent.len());
        self.grid.publish(&word);
        self.subscriber.prints(&word);
        self.sent.push(word);
    }

    fn apply(&mut self, command: &str) -> String {
        let report = self.grid.ok(command);
        self.flows();
        report
    }

    fn install(&self, node: &str) {
        fs::copy(self.grid.path("topology.signed"), self.grid.path(node).join("topology.signed")).unwrap();
    }

    fn delivered_all(&self, receiver: &str) {
        self.grid.delivers(receiver, &self.sent.join(" "));
    }
}

fn key(grid: &Grid, node: &str) -> String {
    grid.ok(&format!("keygen show {node}")).trim().into()
}

#[test]
fn a_relay_is_drained_removed_and_revoked() {
    let mut mesh = Watched::new();
    mesh.grid.edit("topology.toml", "name = \"relay-1\"", "name = \"relay-1\"\ndrained = true");
    mesh.apply(APPLY);

    let draft = mesh.grid.read("topology.toml");
    let rest: Vec<_> = draft.split("\n[[").filter(|table| !table.contains("\"relay-1\"")).collect();
    let revoked = format!("revoked = ['{}']\n", key(&mesh.grid, "relay-1"));
    mesh.grid.write("topology.toml", revoked + &rest.join("\n[["));
    let report = mesh.apply(APPLY);
    assert!(report.contains("- node relay-1") && report.contains("All 9 nodes"), "{report}");
    let status = || mesh.grid.ok("status monitor");
    eventually("a mesh without it", || !status().contains("relay-1"));
    mesh.delivered_all("receiver-2");
}

#[test]
fn whoever_would_lose_n_minus_1_is_shown_first() {
    let grid = Grid::running();
    let draft = grid.read("topology.toml");
    let rest: Vec<_> = draft.split("\n[[").filter(|table| !table.contains("receiver-2--relay-2")).collect();
    grid.write("topology.toml", rest.join("\n[["));
    let shown = String::from_utf8(grid.run("topology apply", b"").out).unwrap();
    assert!(shown.contains("receiver-2 would lose N-1, and hang on relay-1"), "{shown}");
    assert!(grid.ok("status monitor").contains("topology version 1"));
}

#[test]
fn every_keeper_is_replaced_in_turn() {
    let mut mesh = Watched::new();
    for number in 1..=3 {
        let (old, new) = (format!("keeper-{number}"), format!("fresh-{number}"));
        let keys = [key(&mesh.grid, &old), mesh.grid.ok(&format!("keygen node {new}"))];
        let draft = mesh.grid.read("topology.toml").replace(&old, &new).replace(&keys[0], keys[1].trim());
        mesh.grid.write("topology.toml", draft);
        mesh.apply("topology apply --yes --wait 0s");
        mesh.grid.kill(&old);
        mesh.install(&new);
        mesh.grid.start(&new);
        eventually("it to catch up", || mesh.grid.ok(&format!("status {new} --json")).contains("\"live\""));
        mesh.flows();
    }
    // Only the new keepers can have the first batch now.
    let others = "source-1 standby-1 relay-1 relay-2 receiver-2";
    mesh.grid.kill(others);
    mesh.grid.start(others);
    mesh.delivered_all("receiver-2");
}

/// The keepers that have seats, as the writer reports them.
fn seats(grid: &Grid) -> String {
    let status: serde_json::Value = serde_json::from_str(&grid.ok("status source-1 --json")).unwrap();
    let lists = status["nodes"][0]["log"]["seats"].as_array().into_iter().flatten();
    Vec::from_iter(lists.flat_map(|seats| seats["runs"].as_object().unwrap().keys().cloned())).join(" ")
}

#[test]
fn a_stream_goes_to_three_keepers_of_which_one_is_dead_only_by_way_of_spares() {
    let mut mesh = Watched::new();
    let three = mesh.grid.read("topology.toml");
    let mut five = three.replace("\"keeper-3\"]\nrate", "\"keeper-3\", \"keeper-4\", \"keeper-5\"]\nrate");
    let mut peers = vec!["source-1", "standby-1", "relay-1", "keeper-1", "keeper-2", "keeper-3"];
    for (new, port) in [("keeper-4", 17404), ("keeper-5", 17405)] {
        let (key, host) = (mesh.grid.ok(&format!("keygen node {new}")), &mesh.grid.address);
        five += &format!(
            "[[node]]\nname = '{new}'\nrole = 'keeper'\nkey = '{}'\naddress = '{host}:{port}'\n",
            key.trim()
        );
        five.extend(
            peers
                .iter()
                .map(|peer| format!("[[link]]\nname = '{peer}--{new}'\nends = ['{peer}', '{new}']\n")),
        );
        peers.push(new);
    }
    mesh.grid.write("topology.toml", &five);
    mesh.apply("topology apply --yes --wait 0s");
    ["keeper-4", "keeper-5"].into_iter().for_each(|new| mesh.install(new));
    mesh.grid.start("keeper-4 keeper-5");
    mesh.apply(APPLY);

    eventually("five seats", || seats(&mesh.grid) == "keeper-1 keeper-2 keeper-3 keeper-4 keeper-5");

    mesh.grid.kill("keeper-3");
    mesh.grid.write("topology.toml", &three);
    let refused =
        |grid: &Grid| grid.run("topology apply", b"").err.contains("would halt without keeper-4, keeper-5");
    eventually("the monitor to miss it", || refused(&mesh.grid));
    mesh.grid.kill("monitor");
    mesh.grid.start("monitor");
    eventually("a monitor that has never heard it to miss it", || refused(&mesh.grid));

    let spares = "\"keeper-3\"]\nspares = [\"keeper-4\", \"keeper-5\"]\nrate";
    mesh.grid.write("topology.toml", five.replace("\"keeper-3\", \"keeper-4\", \"keeper-5\"]\nrate", spares));
    mesh.apply("topology apply --yes --wait 0s");
    eventually("three seats", || seats(&mesh.grid).split(' ').count() == 3);
    mesh.grid.write("topology.toml", three);
    mesh.apply("topology apply --yes --wait 0s");
    eventually("two seats", || seats(&mesh.grid) == "keeper-1 keeper-2");
    mesh.flows();
    mesh.delivered_all("receiver-2");
}

#[test]
fn a_spare_from_the_shelf_gets_the_versions_that_it_missed() {
    let mut mesh = Watched::new();
    mesh.grid.kill("receiver-2");
    let keys = [key(&mesh.grid, "operator.key"), mesh.grid.ok("keygen operator next.key")];
    mesh.grid.edit("topology.toml", &keys[0], keys[1].trim());
    mesh.apply("topology apply --yes --wait 0s");
    let keys = [key(&mesh.grid, "relay-1"), mesh.grid.ok("keygen rotate relay-1")];
    mesh.grid.edit("topology.toml", &keys[0], keys[1].trim());
    mesh.grid.edit("topology.toml", "\nt = 4", "\nt = 2");
    let report = mesh.apply("topology apply --yes --key next.key --wait 0s");
    assert!(report.contains("next in touch") && report.contains("  receiver-2"), "{report}");

    mesh.grid.start("receiver-2");
    assert!(mesh.apply(APPLY).contains("All 10 nodes have version 3"));
    mesh.delivered_all("receiver-2");
}

#[test]
fn a_receiver_on_the_far_side_of_a_fork_gets_what_a_sources_new_key_signs() {
    let mut mesh = Watched::new();
    mesh.grid.ok(APPLY);
    mesh.grid.kill("receiver-2");
    fs::create_dir(mesh.grid.path("far")).unwrap();
    for file in ["topology.toml", "topology.signed", "operator.key"] {
        fs::copy(mesh.grid.path(file), mesh.grid.path("far").join(file)).unwrap();
    }
    mesh.grid.edit("far/topology.toml", "\nt = 4", "\nt = 2");
    mesh.grid.ok("topology sign far");
    fs::copy(mesh.grid.path("far/topology.signed"), mesh.grid.path("receiver-2/topology.signed")).unwrap();

    let keys = [key(&mesh.grid, "source-1"), mesh.grid.ok("keygen rotate source-1")];
    mesh.grid.edit("topology.toml", &keys[0], keys[1].trim());
    mesh.apply("topology apply --yes --wait 0s");
    mesh.grid.start("receiver-2");
    mesh.delivered_all("receiver-2");
    eventually("the alarm", || mesh.grid.read("receiver-2/events.jsonl").contains("topology_fork"));
}

#[test]
fn a_handover_that_only_a_wiped_monitor_got_holds_nothing_up() {
    let mut grid = Grid::new();
    grid.start("monitor");
    let keys = [key(&grid, "operator.key"), grid.ok("keygen operator next.key")];
    grid.edit("topology.toml", &keys[0], keys[1].trim());
    grid.ok("topology apply --yes --wait 0s");
    grid.edit("topology.toml", "\nt = 4", "\nt = 2");
    grid.ok("topology apply --yes --key next.key --wait 0s");

    grid.kill("monitor");
    fs::remove_dir_all(grid.path("monitor/data")).unwrap();
    grid.start_all();
    assert!(grid.ok(APPLY).contains("All 10 nodes have version 3"));
}

/// Takes out every table of `topology.toml` that mentions `word`.
pub fn delete(grid: &Grid, word: &str) {
    let draft = grid.read("topology.toml");
    grid.write(
        "topology.toml",
        Vec::from_iter(draft.split("\n[[").filter(|it| !it.contains(word))).join("\n[["),
    );
}

#[test]
fn a_receiver_that_is_away_moves_to_another_relay_and_is_never_stranded() {
    let mut mesh = Watched::new();
    delete(&mesh.grid, "receiver-2--relay-2");
    mesh.apply(APPLY);
    let link = "[[link]]\nname = 'spur'\nends = ['receiver-2', 'relay-2']\naddresses = ['HOST:17401', 'HOST:17402']\n";
    delete(&mesh.grid, "receiver-2--relay-1");
    let moved = mesh.grid.read("topology.toml") + &link.replace("HOST", &mesh.grid.address);
    let refuse_to_remove_its_old_relay = |grid: &Grid| {
        grid.write("topology.toml", &moved);
        delete(grid, "\"relay-1\"");
        grid.fails(APPLY, "could never reach receiver-2");
        grid.write("topology.toml", &moved);
    };
    refuse_to_remove_its_old_relay(&mesh.grid);
    mesh.grid.kill("receiver-2");
    mesh.apply("topology apply --yes --wait 0s");
    refuse_to_remove_its_old_relay(&mesh.grid);

    let saved = |node: &str| fs::read(mesh.grid.path(node).join("topology.signed")).unwrap();
    eventually("the relay to have it", || saved("relay-1") == saved("."));
    mesh.grid.kill("relay-1");
    mesh.grid.start("relay-1 receiver-2");
    mesh.apply(APPLY);
    mesh.delivered_all("receiver-2");
}

#[test]
fn an_order_may_follow_a_version_that_was_signed_and_never_applied() {
    let grid = Grid::running();
    grid.edit("topology.toml", "name = \"relay-1\"", "name = \"relay-1\"\ndrained = true");
    grid.ok("topology sign");
    let report = grid.ok("log restart north --yes --all --wait 50s");
    assert!(report.contains("From version 1 to 3") && report.contains("Era 1 has begun"), "{report}");
}
