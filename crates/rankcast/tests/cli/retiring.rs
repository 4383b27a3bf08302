//! Giving up most of a stream's keepers in one order.

use std::fs;

use rustix::process::Signal;

use crate::{
    grid::{Grid, eventually},
    reshaping::delete,
};

const ORDER: &str = "log restart north --yes --wait 0s";
const SITE: &str = "source-1 keeper-1 keeper-2";

/// Puts two keepers under new names in `topology.toml`, on a host of their own.
fn replace_two_keepers(grid: &Grid) {
    let mut draft = grid.read("topology.toml");
    for (old, new, port) in [("keeper-1", "fresh-1", 17401), ("keeper-2", "fresh-2", 17402)] {
        let key = grid.ok(&format!("keygen node {new}"));
        let table = draft.split("\n[[").find(|it| it.contains(&format!("name = \"{old}\""))).unwrap();
        let address = format!("{}:{port}", grid.address);
        let fresh = format!(
            "node]]\nname = '{new}'\nrole = 'keeper'\nkey = '{}'\naddress = '{address}'\n",
            key.trim()
        );
        draft = draft.replace(table, &fresh).replace(old, new);
    }
    grid.write("topology.toml", draft);
}

fn start_the_new_keepers(grid: &mut Grid) {
    for keeper in ["fresh-1", "fresh-2"] {
        fs::copy(grid.path("topology.signed"), grid.path(keeper).join("topology.signed")).unwrap();
    }
    grid.start("fresh-1 fresh-2");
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
    grid.fails("topology apply --yes", "or restart the log");
    grid.ok(ORDER);
    start_the_new_keepers(&mut grid);
    grid.ok("topology apply --yes --all --wait 50s");
    grid.publish("b");
}

/// Orders a restart without two keepers that are frozen together with the source.
fn give_up_a_frozen_site() -> Grid {
    let mut grid = Grid::running();
    grid.publish("a");
    grid.ok("topology apply --yes --all --wait 50s");
    signal_the_site(&grid, Signal::STOP);
    replace_two_keepers(&grid);
    grid.edit("topology.toml", "era = 0", "era = 1");
    let with_the_source = grid.read("topology.toml");
    remove_the_source(&grid);
    grid.fails(ORDER, "source-1 could go on acknowledging");
    grid.write("topology.toml", with_the_source);
    grid.ok(ORDER);
    start_the_new_keepers(&mut grid);
    eventually("a takeover", || grid.run("takeover standby-1", b"").status.success());
    grid
}

fn signal_the_site(grid: &Grid, signal: Signal) {
    SITE.split(' ').for_each(|node| grid.node(node).signal(signal));
}

#[test]
fn a_source_is_not_removed_together_with_keepers_that_it_could_go_on_with() {
    let grid = give_up_a_frozen_site();
    signal_the_site(&grid, Signal::CONT);
    grid.ok("topology apply --yes --all --wait 50s");
    remove_the_source(&grid);
    grid.ok("topology apply --yes --all --wait 50s");
    let mut subscriber = grid.spawn("subscribe receiver-1 --from oldest --format lines");
    assert!(!grid.run("publish source-1 --id refused --timeout 2s", b"x").status.success());
    grid.publish("b");
    subscriber.prints("b");
}

#[test]
#[should_panic(expected = "known bug: a removed source acknowledges")]
fn nor_does_one_go_on_that_is_removed_later_while_it_is_still_away() {
    let grid = give_up_a_frozen_site();
    remove_the_source(&grid);
    grid.ok("topology apply --yes --all --wait 50s");
    signal_the_site(&grid, Signal::CONT);
    let offer = grid.run("publish source-1 --id refused --timeout 50s", b"x");
    assert!(!offer.status.success(), "known bug: a removed source acknowledges");
}
