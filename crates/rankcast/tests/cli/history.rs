//! `trace` and `audit`.

use serde_json::Value;

use crate::grid::{Grid, NODES, eventually};

/// A batch's trace, once so many receivers have been heard to have it.
pub fn traced(grid: &Grid, seq: u64, receivers: usize) -> Value {
    let mut trace = Value::Null;
    eventually("the trace", || {
        trace = serde_json::from_slice(&grid.run(&format!("trace monitor north/{seq} --json"), b"").out)
            .unwrap_or_default();
        trace["receivers"]
            .as_array()
            .is_some_and(|all| all.iter().filter(|it| it["received"].is_string()).count() == receivers)
    });
    trace
}

#[test]
fn the_history_says_who_had_each_batch_and_outlasts_every_node() {
    let mut grid = Grid::running();
    grid.pipe("publish source-1 --timeout 50s --id =1+1 --wait all", b"open");
    let first = traced(&grid, 1, 2);
    grid.ok("subscribe receiver-1 --from oldest --count 1 --out saved --headers");
    assert!(
        grid.ok("verify saved/north-00000000000000000001.batch").contains(first["hash"].as_str().unwrap())
    );
    grid.kill("receiver-2");
    grid.pipe("publish source-1 --timeout 50s --wait receiver-1", b"close");
    let second = traced(&grid, 2, 1);
    grid.fails("trace receiver-1 north/1", "not a monitor");

    grid.kill(NODES);
    grid.start("monitor");
    assert_eq!((traced(&grid, 1, 2), traced(&grid, 2, 1)), (first.clone(), second.clone()));
    assert!(grid.ok("trace monitor NORTH/2").contains("receiver-2  not received"));
    grid.fails("trace monitor north/3", &format!("reaches back to {}", first["committed"].as_str().unwrap()));
    grid.fails("trace monitor south/1", "no stream is named");

    let between = second["committed"].as_str().unwrap();
    let table = grid.ok(&format!("audit monitor --from 1h --to {between}"));
    assert!(
        table.lines().count() == 3 && table.lines().skip(1).all(|row| row.starts_with("north,1,'=1+1,1,4,")),
        "{table}"
    );
    let later: Value =
        serde_json::from_str(&grid.ok(&format!("audit monitor --from {between} --to now --format json")))
            .unwrap();
    assert_eq!(later["receivers"], second["receivers"]);
}

#[test]
fn an_export_does_not_take_a_standbys_word_for_where_the_log_ends() {
    let mut grid = Grid::running();
    grid.kill("monitor");
    grid.publish("a b");
    grid.kill(NODES);
    grid.start("standby-1 relay-1 relay-2 monitor");
    eventually("the standby to be heard", || grid.ok("status monitor --json").contains("\"standby\""));
    assert!(grid.run("audit monitor", b"").err.contains("no record of north/1 or the numbers after it"));
}

#[test]
fn an_export_up_to_now_accounts_for_the_latest_batch() {
    let grid = Grid::running();
    for seq in 1..=3 {
        grid.publish("a");
        grid.publish("b");
        let (run, last) = (grid.run("audit monitor --to now", b""), 2 * seq);
        let is_listed =
            run.err.contains(&format!(" to {last},")) || run.err.contains("or the numbers after it");
        assert!(is_listed || String::from_utf8(run.out).unwrap().contains(&format!("\nnorth,{last},")));
    }
}
