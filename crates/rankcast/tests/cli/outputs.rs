//! A position moves only on a real acknowledgement, and an output file has one subscriber.

use std::{
    fs::{self, File},
    io::Write,
    net::{TcpListener, TcpStream},
    os::{
        fd::OwnedFd,
        unix::net::{UnixDatagram, UnixStream},
    },
};

use serde_json::Value;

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
fn a_position_is_refused_on_a_pipe_and_on_every_socket() {
    let grid = Grid::running();
    grid.publish("a");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let tcp = || OwnedFd::from(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
    let (pipe, stream) = (std::io::pipe().unwrap(), UnixStream::pair().unwrap());
    let datagrams = UnixDatagram::pair().unwrap();
    for output in [tcp(), pipe.1.into(), stream.1.into(), datagrams.1.into()] {
        let mut command = grid.command("subscribe receiver-1 --from oldest --position at --count 1");
        let run = command.stdout(output).output().unwrap();
        let said = String::from_utf8(run.stderr).unwrap();
        assert_eq!(run.status.code(), Some(1));
        assert!(said.contains("--exec CMD") && said.contains("--format json"), "{said}");
        assert!(!grid.path("at").exists());
    }
    let read = || std::io::read_to_string(listener.accept().unwrap().0).unwrap();
    assert_eq!([read(), std::io::read_to_string(pipe.0).unwrap()], ["", ""]);
    let mut plain = grid.command("subscribe receiver-1 --from oldest --count 1");
    assert!(plain.stdout(tcp()).status().unwrap().success());
    drop(plain);
    assert_eq!(read(), "a");
}

#[test]
fn a_pipes_reader_that_stores_positions_with_its_effects_acts_once_however_often_it_crashes() {
    let grid = Grid::running();
    grid.publish("a b");
    grid.pipe("publish source-1 --to receiver-2 --timeout 50s", b"for another");
    grid.publish("c");
    let (mut from, mut acted) = ("oldest".to_owned(), Vec::new());
    while acted.len() < 4 {
        // It crashes with all but one of the lines that it has read.
        let mut subscriber = grid.spawn(&format!("subscribe receiver-1 --format json --from {from}"));
        let lines = std::io::BufRead::lines(std::io::BufReader::new(subscriber.0.stdout.take().unwrap()));
        let mut events = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
        let event = events.find(|it| it["position"].is_string() && it["event"] != "begin").unwrap();
        from = event["position"].as_str().unwrap().into();
        acted.push(event["payload"].as_str().unwrap_or(event["event"].as_str().unwrap()).to_owned());
    }
    assert_eq!(acted, ["YQ==", "Yg==", "passed", "Yw=="]);
    assert_ne!(from.parse::<rankcast_client::Position>().unwrap().history(), 0);
}

#[test]
fn a_second_subscriber_is_refused_a_file_while_the_first_runs_and_until_that_has_mended_its_crash() {
    let (grid, first) = with_one_subscriber();
    let is_refused = |format| {
        let status = append(&grid, &format!("second --count 1 --format {format}")).wait();
        !status.success() && grid.read("notices").contains("give each its own")
    };
    assert!(is_refused("lines") && is_refused("framed"));
    eventually("its position", || grid.read("first").ends_with("/north/2\n"));
    drop(first);
    output(&grid).write_all(b"half").unwrap();
    assert!(is_refused("lines"));
    grid.publish("b");
    for flags in ["first", "second"] {
        assert!(append(&grid, &format!("{flags} --count 1 --format lines")).wait().success());
    }
    assert_eq!(grid.read("out"), "a\nb\na\n");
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
