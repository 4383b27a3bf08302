//! Several subscribers with positions append to one file.

use std::{fs::File, io::Write};

use crate::grid::{Grid, Running, eventually};

fn output(grid: &Grid) -> File {
    File::options().create(true).append(true).open(grid.path("out")).unwrap()
}

fn append(grid: &Grid, flags: &str) -> Running {
    let mut command = grid.command(&format!("subscribe receiver-1 --from oldest --position {flags}"));
    Running(command.stdout(output(grid)).stderr(File::create(grid.path("notices")).unwrap()).spawn().unwrap())
}

fn with_one_subscriber() -> (Grid, Running) {
    let grid = Grid::running();
    grid.publish("a");
    let first = append(&grid, "first");
    eventually("its line", || grid.read("out") == "a\n");
    (grid, first)
}

#[test]
fn two_subscribers_with_positions_append_to_one_file() {
    let (grid, _first) = with_one_subscriber();
    assert!(append(&grid, "second --count 1 --format lines").wait().success());
    assert_eq!(grid.read("out"), "a\na\n");
}

#[test]
fn half_a_line_of_a_killed_subscriber_is_cut_off_by_one_that_starts_and_by_one_that_runs() {
    let (grid, first) = with_one_subscriber();
    drop(first);
    output(&grid).write_all(b"half").unwrap();
    let _second = append(&grid, "second");
    let third = append(&grid, "third");
    eventually("their lines", || grid.read("out").matches('\n').count() == 3);
    drop(third);
    output(&grid).write_all(b"half").unwrap();
    grid.publish("b");
    eventually("the next line", || grid.read("out").ends_with("b\n"));
    assert_eq!(grid.read("out"), "a\na\na\nb\n");
}

#[test]
fn a_turn_that_never_ends_stops_no_other_subscriber() {
    let (grid, _first) = with_one_subscriber();
    let paused = output(&grid);
    paused.lock().unwrap();
    grid.publish("b");
    eventually("the next line", || grid.read("out") == "a\nb\n");
}

#[test]
fn batches_that_are_not_single_lines_are_refused_a_shared_file() {
    let (grid, _first) = with_one_subscriber();
    assert!(!append(&grid, "framed --format framed").wait().success());
    assert!(grid.read("notices").contains("give each its own"));
    assert_eq!(grid.read("out"), "a\n");
}

#[test]
fn the_warning_of_a_crash_ends_no_half_line_if_it_goes_to_the_output_too() {
    let (grid, first) = with_one_subscriber();
    drop(first);
    output(&grid).write_all(b"half").unwrap();
    grid.publish("b");
    let mut again =
        grid.command("subscribe receiver-1 --from oldest --position first --format lines --count 1");
    assert!(again.stdout(output(&grid)).stderr(output(&grid)).status().unwrap().success());
    let out = grid.read("out");
    assert!(out.contains("may repeat") && !out.contains("half"), "{out}");
}
