//! With default settings, no command is skipped, repeated, changed or made to look fresh.

use std::{
    io::Write,
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use rustix::fs::{CWD, Mode, mkfifoat};
use serde_json::Value;

use crate::grid::{Grid, Running, noise};

/// A `publish` whose input the test writes as it goes.
fn publishing(grid: &Grid, flags: &str) -> Running {
    let mut command = grid.command(&format!("publish source-1 --format lines --timeout 50s {flags}"));
    Running(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap())
}

fn give(publish: &mut Running, lines: &str) {
    publish.0.stdin.as_mut().unwrap().write_all(lines.as_bytes()).unwrap();
}

#[test]
fn a_job_resumes_only_with_the_commands_that_it_began_with() {
    let mut grid = Grid::running();
    let resume = "publish source-1 --format lines --timeout 50s --id job --resume";
    grid.pipe(resume, b"a\nb\nc\n");
    grid.kill("source-1");
    grid.start("source-1");
    for other in ["x\ny\nz\nd\n", "x\nb\nc\nd\n", "b\na\nc\nd\n", "a\nb\n", ""] {
        let run = grid.run(resume, other.as_bytes());
        assert!(
            run.status.code() == Some(1) && run.err.contains("nothing was sent"),
            "{other:?}: {}",
            run.err
        );
    }
    assert_eq!(grid.pipe(resume, b"a\r\nb\r\nc\r\n"), b"");
    assert_eq!(grid.pipe(resume, b"a\nb\nc\nd\n"), b"committed 4\n");
    grid.delivers("receiver-1", "a b c d");

    let (resume, file) = ("publish source-1 --format chunks --id file --resume", noise(60 * 48_000));
    grid.pipe(resume, &file[..59 * 48_000]);
    assert_eq!(grid.pipe(resume, &file), b"committed 64\n");
}

#[test]
fn two_commands_publish_at_once() {
    let grid = Grid::running();
    let mut commands = [(); 2].map(|()| publishing(&grid, "--valid-for 1h"));
    for (turn, word) in ["a\n", "b\n", "c\n", "d\n"].into_iter().enumerate() {
        give(&mut commands[turn % 2], word);
        commands[turn % 2].prints("committed");
    }
    grid.delivers("receiver-1", "a b c d");
}

#[test]
fn commands_age_in_a_pipe_and_in_a_file_while_no_source_serves() {
    const WAIT: Duration = Duration::from_millis(1200);
    // Far more than a publisher takes in.
    const LINES: usize = 1000;
    let mut grid = Grid::running();
    let lines = "open\n".repeat(LINES);
    grid.write("order", &lines);
    let mut piped = publishing(&grid, "--standby standby-1 --valid-for 1s");
    give(&mut piped, "first\n");
    piped.prints("committed");
    grid.kill("source-1");
    let mut filed = publishing(&grid, "--standby standby-1 --valid-for 1s order");
    give(&mut piped, &lines);
    drop(piped.0.stdin.take());
    thread::sleep(2 * WAIT);
    grid.ok("takeover standby-1");
    assert!(piped.wait().success() && filed.wait().success());
    let events =
        grid.ok(&format!("subscribe receiver-1 --from oldest --format json --count {}", 1 + 2 * LINES));
    let events = events.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    for batch in events.filter(|event| event["seq"].as_u64() > Some(1)) {
        assert!(
            batch["stale"] == true && batch["age_us"].as_u64() >= Some(WAIT.as_micros() as u64),
            "{batch}"
        );
    }
}

#[test]
fn subscribe_neither_joins_commands_nor_cuts_up_a_file() {
    let grid = Grid::running();
    for batch in ["set tap 1", "2 open", "a\nb\n", "c\nset ta", "p 3\n"] {
        grid.pipe("publish source-1 --timeout 50s", batch.as_bytes());
    }
    assert_eq!(
        grid.ok("subscribe receiver-1 --from oldest --position at --count 3"),
        "set tap 1\n2 open\na\nb\n"
    );
    grid.fails("subscribe receiver-1 --position at --count 2", "--format raw");
    assert_eq!(grid.ok("subscribe receiver-1 --position at --count 2 --format raw"), "c\nset tap 3\n");
}

#[test]
fn a_subscriber_that_crashes_at_once_skips_nothing() {
    let grid = Grid::running();
    grid.publish("a b");
    let mut subscribe = grid.spawn("subscribe receiver-1 --from oldest --position at --exec cat;echo");
    subscribe.prints("a");
    drop(subscribe);
    assert!(grid.read("at").contains("/north/"));
}

#[test]
fn git_takes_no_private_key() {
    let grid = Grid::new();
    grid.write(".gitignore", grid.read(".gitignore") + "*.bak");
    for keygen in ["node spare", "rotate relay-1", "operator [second]*", "operator history/third"] {
        grid.ok(&format!("keygen {keygen}"));
    }
    grid.write("relay-2/node.key.previous", grid.read("relay-2/node.key"));
    let git = |arguments: &[&str]| {
        let output = Command::new("git").current_dir(grid.path("")).args(arguments).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    git(&["init"]);
    let added = git(&["add", "--dry-run", "."]);
    assert!(added.contains("topology.toml") && added.contains("spare/node.toml"), "{added}");
    assert!(!["key", "second", "third"].iter().any(|name| added.contains(name)), "{added}");
}

#[test]
fn a_command_ages_in_a_pipe_that_waits_for_its_turn() {
    const WAIT: Duration = Duration::from_millis(1500);
    let grid = Grid::running();
    for name in ["second", "third"] {
        mkfifoat(CWD, grid.path(name), Mode::RWXU).unwrap();
    }
    // With both ends open it takes bytes at once, like a shell's `<(...)`.
    let mut second = std::fs::File::options().read(true).write(true).open(grid.path("second")).unwrap();
    let mut publish = publishing(&grid, "--valid-for 1s - second third");
    give(&mut publish, "first\n");
    publish.prints("committed 1");
    second.write_all(b"old\n").unwrap();
    thread::sleep(WAIT);
    drop(publish.0.stdin.take());
    publish.prints("committed 2");
    drop(second);
    let written = std::time::Instant::now();
    grid.write("third", "new\n");
    assert!(publish.wait().success());
    let events = grid.ok("subscribe receiver-1 --from oldest --format json --count 3");
    let events = events.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let ages: Vec<_> = events.filter(|event| event["seq"].is_u64()).map(|it| it["age_us"].as_u64()).collect();
    let [old, new] = [ages[1], ages[2]].map(|age| Duration::from_micros(age.unwrap()));
    assert!(old >= WAIT && new < written.elapsed() + WAIT, "{old:?}, {new:?}");
}
