//! Several subscribers with positions append to one file.

use std::{
    fs::{self, File},
    io::Write,
    time::{Duration, Instant},
};

use rustix::process::Signal;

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

#[test]
fn a_notice_ends_no_half_line_of_another_subscriber() {
    let mut grid = Grid::running();
    let mut command = grid.command("subscribe receiver-1 --from oldest --position first");
    let _first = Running(command.stdout(output(&grid)).stderr(output(&grid)).spawn().unwrap());
    eventually("its state", || grid.read("out").ends_with("north: live\n"));
    output(&grid).write_all(b"half").unwrap();
    grid.kill("receiver-1");
    let has_told = |out: String| out.contains("north: silent\n") && out.contains("trying again");
    eventually("its notice and its warning", || has_told(grid.read("out")));
    assert!(!grid.read("out").contains("half"), "{}", grid.read("out"));
}

#[test]
fn a_batch_that_turns_stale_while_its_subscriber_waits_for_a_turn_is_left_out() {
    let grid = Grid::running();
    let _first = append(&grid, "first --max-age 900ms");
    eventually("its state", || grid.read("notices").contains("north: live"));
    let paused = output(&grid);
    paused.lock().unwrap();
    grid.publish("a");
    let position = || fs::read_to_string(grid.path("first")).unwrap_or_default();
    eventually("its position", || position().ends_with("/north/2\n"));
    assert_eq!(grid.read("out"), "");
    assert!(grid.read("notices").contains("batch 1 is stale"));
}

#[test]
fn a_subscriber_that_is_paused_while_half_a_line_settles_stops_no_other() {
    let (grid, _first) = with_one_subscriber();
    output(&grid).write_all(b"half").unwrap();
    let (second, mut was_free) = (append(&grid, "second"), Instant::now());
    eventually("the cut, or a long turn", || {
        if output(&grid).try_lock().is_ok() {
            was_free = Instant::now();
        }
        !grid.read("out").ends_with("half") || was_free.elapsed() > Duration::from_millis(80)
    });
    second.signal(Signal::STOP);
    grid.publish("b");
    eventually("the next line", || grid.read("out").ends_with("a\nb\n"));
}

#[test]
fn a_repair_after_a_boot_keeps_what_another_subscriber_has_appended_since() {
    let grid = Grid::running();
    grid.pipe("publish source-1 --standby standby-1 --timeout 50s", b"one\ntwo\n");
    let first = append(&grid, "first");
    let position = || fs::read_to_string(grid.path("first")).unwrap_or_default();
    eventually("its position", || position().ends_with("/north/2\n"));
    drop(first);
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
    grid.write("first.lock", grid.read("first.lock").replace(boot.trim(), "earlier"));
    grid.publish("a");
    for name in ["second --count 2", "first --count 1 --format lines"] {
        assert!(append(&grid, name).wait().success());
    }
    assert_eq!(grid.read("out"), "one\ntwo\none\ntwo\na\na\n");
}

#[test]
fn a_crash_just_after_a_rotation_leaves_no_half_batch() {
    let grid = Grid::running();
    grid.publish("a");
    let mut first = append(&grid, "first --format framed");
    let position = || fs::read_to_string(grid.path("first")).unwrap_or_default();
    eventually("its position", || position().ends_with("/north/2\n"));
    output(&grid).set_len(0).unwrap();
    // The kernel ends it within its next write.
    let limit = rustix::process::Rlimit { current: Some(1000), maximum: None };
    let pid = rustix::process::Pid::from_child(&first.0);
    rustix::process::prlimit(Some(pid), rustix::process::Resource::Fsize, limit).unwrap();
    grid.publish(&"x".repeat(2000));
    first.wait();
    assert!(append(&grid, "first --format framed --count 1").wait().success());
    assert_eq!(fs::read(grid.path("out")).unwrap().len(), 2004);
}

#[test]
#[should_panic(expected = "known bug: only lines can share a file")]
fn a_subscriber_of_bare_bytes_appends_to_anothers_file() {
    let (grid, _first) = with_one_subscriber();
    let is_done = append(&grid, "second --count 1").wait().success();
    assert!(is_done || grid.read("notices").contains("give each its own"));
    assert!(is_done, "known bug: only lines can share a file");
}
