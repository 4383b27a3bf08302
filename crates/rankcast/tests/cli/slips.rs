//! What was signed by mistake and put right before `apply` never comes into force unasked.

use std::fs;

use crate::{
    grid::{Grid, NODES},
    operating::second_desk,
    reshaping::delete,
};

const APPLY: &str = "topology apply --yes --all --wait 50s";
const APPLY_NOW: &str = "topology apply --yes --wait 0s";
/// The operator heeds no refusal, and gives up the stream under either spelling.
const HEEDLESS: &str = "--give-up north,nort --deliver-revoked";

/// A deployment that has only ever had this format, with its monitor running.
fn monitor_at(format: u8) -> Grid {
    let mut grid = Grid::new();
    fs::remove_file(grid.path("topology.signed")).unwrap();
    fs::remove_dir_all(grid.path("history")).unwrap();
    grid.edit("topology.toml", "\nt = 4", &format!("\nt = 4\nformat = {format}"));
    grid.ok("topology sign");
    for node in NODES.split(' ') {
        fs::copy(grid.path("topology.signed"), grid.path(node).join("topology.signed")).unwrap();
    }
    grid.start("monitor");
    grid
}

fn sign_and_correct(grid: &Grid, slip: impl Fn(&Grid)) {
    let draft = grid.read("topology.toml");
    slip(grid);
    grid.ok(&format!("topology sign {HEEDLESS}"));
    grid.write("topology.toml", draft);
}

fn misspell(grid: &Grid) {
    grid.edit("topology.toml", "name = \"north\"", "name = \"nort\"");
}

/// Does as the refusal says.
fn go_back(grid: &Grid) {
    let refusal = grid.run(APPLY_NOW, b"").err;
    let file = refusal.split_once("move ").and_then(|(_, rest)| rest.split_once(" over topology.signed"));
    fs::rename(grid.path(file.expect(&refusal).0), grid.path("topology.signed")).unwrap();
}

#[test]
fn a_corrected_slip_costs_no_batch_and_no_node() {
    let grid = Grid::running();
    grid.publish("a");
    sign_and_correct(&grid, |grid| {
        misspell(grid);
        delete(grid, "\"receiver-1\"");
    });
    grid.ok(&format!("topology sign {HEEDLESS}"));
    grid.fails(APPLY_NOW, "stream north would be added anew");
    go_back(&grid);
    // No number is signed twice, and an order need not skip one.
    assert!(grid.ok(APPLY).contains("All 10 nodes have version 4"));
    assert!(grid.path("history/topology-1.signed").exists());
    grid.publish("b");
    grid.delivers("receiver-1", "a b");
    grid.ok("log restart north --yes --all --wait 50s");
}

#[test]
fn no_format_lets_a_corrected_slip_through() {
    for format in [6, 7] {
        let grid = monitor_at(format);
        let (old, new) = (grid.ok("keygen show source-1"), grid.ok("keygen rotate source-1"));
        grid.edit("topology.toml", old.trim(), new.trim());
        grid.ok(APPLY_NOW);
        let is_stopped = |harm: &str, slip: &dyn Fn(&Grid)| {
            sign_and_correct(&grid, slip);
            grid.fails(APPLY_NOW, harm);
            go_back(&grid);
            let report = grid.ok(APPLY_NOW);
            assert!(!report.contains(['+', '~', '!']), "{report}");
        };
        is_stopped("stream north would be added anew", &misspell);
        is_stopped("node receiver-1 would be added anew", &|grid| delete(grid, "\"receiver-1\""));
        is_stopped("link receiver-2--relay-2 would be added", &|grid| delete(grid, "receiver-2--relay-2"));
        is_stopped("north would go to era 1", &|grid| grid.edit("topology.toml", "era = 0", "era = 1"));
        is_stopped(&format!("the batches that key {} signed", old.trim()), &|grid| {
            grid.edit("topology.toml", "\nt = 4", &format!("\nt = 4\nrevoked = ['{}']", old.trim()));
        });
    }
}

#[test]
fn an_expiry_or_a_format_that_was_signed_and_taken_out_again_does_not_come_into_force() {
    let grid = monitor_at(6);
    for (harm, old, new) in [
        ("north would expire its batches before 9", "era = 0", "era = 0\nexpire_before = 9"),
        ("the format would be 7", "\nt = 4", "\nt = 4\nformat = 7"),
    ] {
        grid.write("topology.toml", grid.read("topology.toml").replace("\nformat = 6", ""));
        sign_and_correct(&grid, |grid| grid.edit("topology.toml", old, new));
        grid.fails(APPLY_NOW, harm);
        go_back(&grid);
        let report = grid.ok(APPLY_NOW);
        assert!(!report.contains(['+', '~', '!']), "{report}");
    }
}

#[test]
#[should_panic(expected = "known bug: it passes for a slip")]
fn a_node_that_lags_is_given_an_expiry_that_is_in_force_elsewhere_though_the_file_has_lost_its_line() {
    let mut grid = monitor_at(6);
    grid.start("receiver-2");
    grid.edit("topology.toml", "era = 0", "era = 0\nexpire_before = 1");
    grid.ok(APPLY_NOW);
    grid.edit("topology.toml", "\nexpire_before = 1", "");
    let refusal = grid.run(&format!("{APPLY_NOW} --via receiver-2"), b"").err;
    assert!(!refusal.contains("write `expire_before = 1`"), "known bug: it passes for a slip");
}

/// Adds a stream with a log of its own to a desk's file.
fn add_stream(grid: &Grid, file: &str, name: &str) {
    let members = ["source", "k1", "k2", "k3"].map(|it| format!("{name}-{it}"));
    let (sources, keepers) = members.split_at(1);
    let mut text = grid.read(file);
    text +=
        &format!("\n[[stream]]\nname = {name:?}\nsources = {sources:?}\nkeepers = {keepers:?}\nrate = 20\n");
    for (at, node) in members.iter().enumerate() {
        grid.run(&format!("keygen node {node}"), b"");
        let (key, role) =
            (grid.ok(&format!("keygen show {node}")), if at == 0 { "source" } else { "keeper" });
        let (key, address) = (key.trim(), format!("127.0.9.{}:{}", name.as_bytes()[0], 7000 + at));
        text +=
            &format!("[[node]]\nname = {node:?}\nrole = {role:?}\nkey = {key:?}\naddress = {address:?}\n");
        for other in members[..at].iter().map(String::as_str).chain(["relay-1"]) {
            text += &format!("[[link]]\nname = '{node}--{other}'\nends = [{node:?}, {other:?}]\n");
        }
    }
    grid.write(file, text);
}

/// The side in force has added the stream `south`, and bob's has done this. Both files then have both changes.
fn fork_with_a_new_stream(format: u8, at_bob: impl Fn(&Grid, &str)) -> Grid {
    let grid = monitor_at(format);
    second_desk(&grid);
    add_stream(&grid, "topology.toml", "south");
    grid.ok(APPLY_NOW);
    at_bob(&grid, "bob/topology.toml");
    grid.ok("topology sign bob");
    at_bob(&grid, "topology.toml");
    grid.write("bob/topology.toml", grid.read("topology.toml"));
    grid
}

#[test]
fn a_merge_from_either_side_keeps_a_stream_that_one_has_added() {
    for (format, desk) in [(7, "."), (7, "bob"), (6, "."), (6, "bob")] {
        let grid = fork_with_a_new_stream(format, |grid, file| grid.edit(file, "rate = 2000", "rate = 1000"));
        let other = if desk == "bob" { "." } else { "bob" };
        let report = grid.ok(&format!("topology sign {desk} --merge {other}/topology.signed"))
            + &grid.ok(&format!("{APPLY_NOW} --via monitor {desk}"));
        assert!(!report.contains("anew"), "{report}");
    }
}

#[test]
fn a_merge_keeps_the_other_sides_new_stream_though_its_own_side_has_a_new_operator() {
    let grid = monitor_at(6);
    second_desk(&grid);
    add_stream(&grid, "topology.toml", "south");
    grid.ok(APPLY_NOW);
    let [old, new] =
        ["show operator.key", "operator bob/next.key"].map(|it| grid.ok(&format!("keygen {it}")));
    let both = format!("{}\", \"{}", old.trim(), new.trim());
    grid.edit("bob/topology.toml", old.trim(), &both);
    grid.ok("topology sign bob");
    grid.write("bob/topology.toml", grid.read("topology.toml").replace(old.trim(), &both));
    grid.fails("topology sign bob --key bob/next.key --merge topology.signed", "an operator's on both sides");
    let report = grid.ok("topology sign bob --merge topology.signed")
        + &grid.ok(&format!("{APPLY_NOW} --via monitor bob"));
    assert!(!report.contains("anew"), "{report}");
}

/// The side in force has added five relays, and the other the stream `south`, whose file then has both.
fn fork_of_relays_and_a_stream(format: u8) -> Grid {
    let grid = monitor_at(format);
    second_desk(&grid);
    add_stream(&grid, "bob/topology.toml", "south");
    grid.ok("topology sign bob");
    let mut text = grid.read("topology.toml");
    for at in 0..5 {
        let key = grid.ok(&format!("keygen node r{at}"));
        text += &format!(
            "\n[[node]]\nname = 'r{at}'\nrole = 'relay'\nkey = '{}'\naddress = '127.0.8.1:700{at}'\n\
             [[link]]\nname = 'r{at}--relay-1'\nends = ['r{at}', 'relay-1']\n",
            key.trim()
        );
    }
    grid.write("topology.toml", text);
    grid.ok(APPLY_NOW);
    add_stream(&grid, "topology.toml", "south");
    grid
}

#[test]
fn a_merge_that_keeps_the_other_sides_new_stream_keeps_its_own_sides_undisputed_nodes_too() {
    for (format, kept) in [(7, 0..5), (6, 0..5)] {
        let report = fork_of_relays_and_a_stream(format).ok("topology sign --merge bob/topology.signed");
        assert!(!report.contains("starts anew"), "{report}");
        kept.for_each(|at| assert!(!report.contains(&format!("node r{at} is added anew")), "{report}"));
    }
}

#[test]
fn a_merge_lists_the_nodes_that_only_links_with_new_ids_lead_to() {
    let report = fork_of_relays_and_a_stream(6).ok("topology sign --merge bob/topology.signed");
    assert!(report.contains("node r0 may be cut off"), "{report}");
    assert!(
        !report.contains("node south-source may be") && !report.contains("node relay-1 may be"),
        "{report}"
    );
}

#[test]
fn a_merge_that_keeps_the_other_sides_new_stream_excuses_no_slip_of_its_own_side() {
    let grid = fork_of_relays_and_a_stream(6);
    let whole = grid.read("topology.toml");
    let (own, _) = whole.split_once("\n[[stream]]\nname = \"south\"").unwrap();
    grid.write("topology.toml", own.replacen("era = 0", "era = 0\nexpire_before = 9", 1));
    grid.ok("topology sign");
    grid.write("topology.toml", &whole);
    grid.ok("topology sign --merge bob/topology.signed");
    grid.fails(APPLY_NOW, "north would expire its batches before 9");
    go_back(&grid);
    grid.ok("topology sign --merge bob/topology.signed");
    grid.ok(APPLY_NOW);
}

#[test]
fn a_merge_gives_up_the_streams_that_each_side_has_added_only_if_both_are_named() {
    let grid = fork_with_a_new_stream(7, |grid, file| add_stream(grid, file, "west"));
    let (merge, signed) =
        ("topology sign bob --merge topology.signed", || fs::read(grid.path("bob/topology.signed")).unwrap());
    let before = signed();
    for flags in ["", " --give-up south", " --give-up north,west"] {
        grid.fails(&format!("{merge}{flags}"), "add `--give-up south,west`");
    }
    assert!(signed() == before);
    grid.ok(&format!("{merge} --give-up south,west"));
    grid.fails(&format!("{APPLY_NOW} --via monitor bob"), "add `--give-up south`");
    grid.ok(&format!("{APPLY_NOW} --via monitor bob --give-up south"));
}

#[test]
fn a_machine_that_has_never_seen_a_slip_does_not_let_it_through() {
    let grid = monitor_at(6);
    second_desk(&grid);
    sign_and_correct(&grid, misspell);
    grid.ok(&format!("topology sign {HEEDLESS}"));
    fs::copy(grid.path("topology.signed"), grid.path("bob/topology.signed")).unwrap();
    grid.fails("topology apply bob --via monitor --yes --wait 0s", "stream north would be added anew");
}

#[test]
fn a_merge_with_the_slip_says_that_it_was_meant_and_excuses_no_other() {
    for format in [6, 7] {
        let grid = monitor_at(format);
        sign_and_correct(&grid, misspell);
        grid.ok(&format!("topology sign --merge history/topology-2.signed {HEEDLESS}"));
        sign_and_correct(&grid, |grid| delete(grid, "\"receiver-1\""));
        grid.fails(APPLY_NOW, "node receiver-1 would be added anew");
        grid.ok("topology sign --merge history/topology-4.signed");
        grid.fails(APPLY_NOW, "stream north: it starts anew");
        let report = grid.ok(&format!("{APPLY_NOW} --give-up north"));
        assert!(report.contains("! stream north is added anew"), "{report}");
        assert!(report.contains("! node receiver-1 is added anew"), "{report}");
    }
}

#[test]
fn a_merge_that_adds_a_node_anew_is_applied_on_either_side() {
    for (desk, other) in [(".", "bob"), ("bob", ".")] {
        let grid = monitor_at(6);
        second_desk(&grid);
        grid.edit("topology.toml", "\nt = 4", "\nt = 3");
        grid.ok(APPLY_NOW);
        let draft = grid.read("topology.toml");
        grid.write("bob/topology.toml", draft.replace("receiver-1", "receiver-3"));
        grid.ok("topology sign bob");
        grid.write("bob/topology.toml", draft.replace("receiver-1", "receiver-4"));
        grid.ok("topology sign bob");
        grid.write("bob/topology.toml", draft);
        grid.ok(&format!("topology sign {desk} --merge {other}/topology.signed"));
        let report = grid.ok(&format!("{APPLY_NOW} --via monitor {desk}"));
        assert!(report.contains("! node receiver-1 is added anew"), "{report}");
    }
}

#[test]
fn an_operator_who_has_given_up_their_own_versions_can_order_a_restart() {
    let mut grid = monitor_at(6);
    grid.start("relay-1 keeper-1 keeper-2 keeper-3");
    second_desk(&grid);
    grid.edit("topology.toml", "\nt = 4", "\nt = 3");
    grid.ok(APPLY_NOW);
    for (from, to) in [("rate = 2000", "rate = 1200"), ("rate = 1200", "rate = 120")] {
        grid.edit("bob/topology.toml", from, to);
        grid.ok("topology sign bob");
    }
    for file in ["topology.toml", "topology.signed"] {
        fs::copy(grid.path(file), grid.path("bob").join(file)).unwrap();
    }
    let order = "log restart north --topology bob --via monitor --yes --give-up north --wait 0s";
    assert!(grid.ok(order).contains("From version 2 to 4"));
}

#[test]
fn what_is_signed_is_applied_without_a_key_whatever_numbers_were_given_up() {
    let grid = monitor_at(6);
    second_desk(&grid);
    for (from, to) in [("rate = 2000", "rate = 1200"), ("rate = 1200", "rate = 120")] {
        grid.edit("bob/topology.toml", from, to);
        grid.ok("topology sign bob");
    }
    fs::remove_file(grid.path("bob/operator.key")).unwrap();
    grid.edit("topology.toml", "\nt = 4", "\nt = 3");
    grid.ok("topology sign");
    for file in ["topology.toml", "topology.signed"] {
        fs::copy(grid.path(file), grid.path("bob").join(file)).unwrap();
    }
    assert!(grid.ok(&format!("{APPLY_NOW} --via monitor bob")).contains("From version 1 to 2"));
}
