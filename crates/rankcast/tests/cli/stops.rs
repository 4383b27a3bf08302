//! However `subscribe` stops, its next start repeats and skips nothing. However `publish` does, it says what it sent.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{Read, Write},
    os::{fd::OwnedFd, unix::net::UnixStream},
    process::{Command, Stdio},
    time::Duration,
};

use rankcast_client::Position;
use rustix::{
    io::{ioctl_fionbio, ioctl_fionread},
    process::Signal,
};

use crate::grid::{Grid, Running, eventually};

const SUBSCRIBE: &str = "subscribe receiver-1 --from oldest --position at";
const PLAIN: &str = "subscribe receiver-1 --from oldest";

/// Publishes numbered lines of this size, and returns them.
fn publish(grid: &Grid, count: usize, size: usize) -> String {
    let lines: String = (1..=count).map(|number| format!("{number:<size$}\n")).collect();
    grid.pipe("publish source-1 --format lines --quiet --timeout 50s", lines.as_bytes());
    lines
}

/// What the next start writes, up to the end of `sent`.
fn rest(grid: &Grid, sent: &str) -> String {
    let next: usize = grid.read("at").split('/').nth(2).unwrap().trim().parse().unwrap();
    grid.ok(&format!("{SUBSCRIBE} --format lines --count {}", sent.lines().count() + 1 - next))
}

#[test]
fn a_batch_that_is_not_text_stops_it_after_those_before() {
    let grid = Grid::running();
    grid.pipe("publish source-1 --format lines --timeout 50s", b"a\nb\nc\nM\xfchle\n");
    grid.ok("subscribe receiver-1 --from oldest --format json --count 4");
    for expected in ["a\nb\nc\n", ""] {
        let run = grid.run(SUBSCRIBE, b"");
        assert!(run.err.contains("batch 4 of stream north is not"), "{}", run.err);
        assert_eq!(run.out, expected.as_bytes());
    }
}

/// Kills a run that has appended one batch to `out`, adds what is `left` there, and runs again for a second batch.
fn appended_after_a_crash(grid: &Grid, format: &str, left: &[u8]) -> String {
    let open = || File::options().append(true).create(true).open(grid.path("out")).unwrap();
    let run = |more: &str| {
        Running(grid.command(&format!("{SUBSCRIBE} --format {format}{more}")).stdout(open()).spawn().unwrap())
    };
    grid.publish("a");
    let mut first = run("");
    eventually("the position", || grid.path("at").exists() && grid.read("at").trim().ends_with("/2"));
    first.signal(Signal::KILL);
    first.wait();
    open().write_all(left).unwrap();
    grid.publish("bb");
    assert!(run(" --count 1").wait().success());
    grid.read("out")
}

#[test]
fn half_a_batch_that_a_crash_has_left_is_joined_to_no_other() {
    for (format, left, expected) in [
        ("lines", "b", "a\nbb\n"),
        ("lines", "another program's\nb", "a\nanother program's\nbb\n"),
        ("raw", "b", "abb"),
        ("framed", "\0\0", "\0\0\0\x01a\0\0\0\x02bb"),
    ] {
        assert_eq!(appended_after_a_crash(&Grid::running(), format, left.as_bytes()), expected);
    }
}

#[test]
fn a_write_that_a_fatal_signal_cuts_short_is_taken_back_at_the_next_start() {
    let grid = Grid::running();
    let sent = publish(&grid, 100, 999);
    // The limit ends a write within a line, and the next brings SIGXFSZ.
    let script = format!("(ulimit -c 0 -f 41; exec \"$0\" {SUBSCRIBE}) >> out 2> /dev/null; cp out cut");
    let mut shell = Command::new("bash");
    shell.current_dir(grid.path("")).arg("-c").arg(script).arg(&grid.binary).stderr(Stdio::null());
    assert!(Running(shell.spawn().unwrap()).wait().success());
    assert!(!grid.read("cut").ends_with('\n'));
    let out = File::options().append(true).open(grid.path("out")).unwrap();
    let _next = Running(grid.command(SUBSCRIBE).stdout(out).spawn().unwrap());
    eventually("the last line", || grid.read("out").ends_with(&sent[99_000..]));
    let lines = |text: &str| BTreeSet::from_iter(text.lines().map(String::from));
    assert!(lines(&grid.read("out")) == lines(&sent));
}

#[test]
fn a_batch_of_many_lines_that_is_cut_short_at_the_end_of_one_is_taken_back_whole() {
    let grid = Grid::running();
    let batch = format!("{:63}\n", "set").repeat(100);
    grid.pipe("publish source-1 --timeout 50s", batch.as_bytes());
    let script = format!("(ulimit -c 0 -f 4; exec \"$0\" {SUBSCRIBE}) >> out 2> /dev/null; cp out cut");
    let mut shell = Command::new("bash");
    shell.current_dir(grid.path("")).arg("-c").arg(format!("{script}; \"$0\" {SUBSCRIBE} --count 1 >> out"));
    assert!(Running(shell.arg(&grid.binary).spawn().unwrap()).wait().success());
    assert_eq!(grid.read("cut"), batch[..4096]);
    assert_eq!(grid.read("out"), batch);
}

#[test]
fn nothing_is_cut_off_a_file_after_a_run_that_ended_well_or_off_another_file() {
    let grid = Grid::running();
    grid.publish("a b");
    let append = |more: &str| {
        let out = File::options().append(true).create(true).open(grid.path("out")).unwrap();
        Running(grid.command(&format!("{SUBSCRIBE} --format raw{more}")).stdout(out).spawn().unwrap())
    };
    append(" --count 1").wait();
    grid.write("out", "a, and more ");
    let killed = append("");
    eventually("the position", || grid.read("at").trim().ends_with("/3"));
    drop(killed);
    assert_eq!(grid.read("out"), "a, and more b");
    std::fs::rename(grid.path("out"), grid.path("old")).unwrap();
    grid.write("out", "a new file that is longer ");
    grid.publish("c");
    append(" --count 1").wait();
    assert_eq!(grid.read("out"), "a new file that is longer c");
}

#[test]
fn nothing_is_cut_off_a_file_after_a_run_that_has_failed_with_its_output_whole() {
    let grid = Grid::running();
    grid.publish("a");
    let append = |from: &str, position: &str| {
        let out = File::options().append(true).create(true).open(grid.path("out")).unwrap();
        let line = format!("subscribe receiver-1 {from} --position {position} --count 1");
        Running(grid.command(&line).stdout(out).spawn().unwrap()).wait().success()
    };
    assert!(!append("--stream nroth", "one"));
    assert!(append("--from oldest", "other") && append("--from oldest", "one"));
    assert_eq!(grid.read("out"), "aa");
}

#[test]
fn an_empty_position_file_is_an_error() {
    let grid = Grid::running();
    for empty in ["", "\n\n", "\u{feff}"] {
        grid.write("at", empty);
        grid.fails(SUBSCRIBE, "at is empty");
    }
}

#[test]
fn a_kill_leaves_no_half_batch_in_the_pipe_of_a_slow_reader() {
    let grid = Grid::running();
    publish(&grid, 200, 47_999);
    for lines in [20, 33, 47] {
        let mut subscribe = grid.spawn("subscribe receiver-1 --from oldest");
        let (mut pipe, mut read) = (subscribe.0.stdout.take().unwrap(), vec![0; 48_000]);
        for _ in 0..lines {
            pipe.read_exact(&mut read).unwrap();
            std::thread::sleep(Duration::from_millis(10));
        }
        subscribe.signal(Signal::KILL);
        subscribe.wait();
        assert_eq!(pipe.read_to_end(&mut read).unwrap() % 48_000, 0);
    }
}

#[test]
fn a_position_that_is_a_link_is_kept_where_it_leads() {
    let grid = Grid::running();
    for word in ["a", "b", "c"] {
        grid.publish(word);
        // The first leads to no file yet.
        std::os::unix::fs::symlink("kept", grid.path("at")).unwrap();
        assert_eq!(grid.ok(&format!("{SUBSCRIBE} --count 1")), word);
        std::fs::remove_file(grid.path("at")).unwrap();
    }
}

#[test]
fn a_position_that_cannot_be_looked_up_does_not_pass_for_none() {
    let grid = Grid::running();
    grid.publish("a");
    std::os::unix::fs::symlink("at", grid.path("at")).unwrap();
    grid.fails(&format!("{SUBSCRIBE} --count 1"), "cannot read at");
}

/// A pipe and a Unix socket, each as its reader's end and its writer's.
fn pipe_and_socket() -> [(File, OwnedFd); 2] {
    let (pipe, socket) = (std::io::pipe().unwrap(), UnixStream::pair().unwrap());
    [(OwnedFd::from(pipe.0).into(), pipe.1.into()), (OwnedFd::from(socket.0).into(), socket.1.into())]
}

#[test]
fn a_signal_on_a_full_output_cuts_no_batch_short() {
    let grid = Grid::running();
    let sent = publish(&grid, 40, 48_000);
    for is_read_at_once in [true, false] {
        for (near, far) in pipe_and_socket() {
            let mut subscribe = Running(grid.command(PLAIN).stdout(far).spawn().unwrap());
            eventually("a full output", || ioctl_fionread(&near).unwrap() > 48_001);
            // Time to fill it.
            std::thread::sleep(Duration::from_millis(500));
            subscribe.signal(Signal::TERM);
            assert!(is_read_at_once || subscribe.wait().success());
            let read = std::io::read_to_string(near).unwrap();
            assert!(subscribe.wait().success());
            assert!(read.ends_with('\n') && sent.starts_with(&read));
        }
    }
}

#[test]
fn a_kill_leaves_no_half_batch_in_a_pipe_that_is_not_paced_or_takes_long_lines() {
    let grid = Grid::running();
    publish(&grid, 40, 49_152);
    for flags in ["--format lines", "--format lines --count 40", "--format json"] {
        let mut subscribe = grid.spawn(&format!("subscribe receiver-1 --from oldest {flags}"));
        let pipe = subscribe.0.stdout.take().unwrap();
        eventually("a second batch", || ioctl_fionread(&pipe).unwrap() > 50_000);
        std::thread::sleep(Duration::from_millis(200));
        drop(subscribe);
        assert!(std::io::read_to_string(pipe).unwrap().ends_with('\n'), "{flags}");
    }
}

#[test]
fn a_full_pipe_that_does_not_block_is_waited_for() {
    let grid = Grid::running();
    let sent = publish(&grid, 40, 48_000);
    let (near, far) = std::io::pipe().unwrap();
    ioctl_fionbio(&far, true).unwrap();
    let command = format!("{PLAIN} --count 40");
    let mut subscribe = Running(grid.command(&command).stdout(far).spawn().unwrap());
    eventually("a full pipe", || ioctl_fionread(&near).unwrap() > 48_001);
    assert!(std::io::read_to_string(near).unwrap() == sent);
    assert!(subscribe.wait().success());
}

#[test]
fn publish_waits_for_an_input_and_an_output_that_do_not_block() {
    let grid = Grid::running();
    let ((input, mut lines), (mut numbers, mut output)) =
        (std::io::pipe().unwrap(), std::io::pipe().unwrap());
    ioctl_fionbio(&input, true).unwrap();
    ioctl_fionbio(&output, true).unwrap();
    let full = std::iter::from_fn(|| output.write(&[0; 4096]).ok()).sum();
    let command = "publish source-1 --format lines --timeout 50s";
    let mut publish = Running(grid.command(command).stdin(input).stdout(output).spawn().unwrap());
    lines.write_all(b"first\nsec").unwrap();
    // By then it has found its input empty, and has a number for its full output.
    grid.delivers("receiver-1", "first");
    lines.write_all(b"ond\n").unwrap();
    drop(lines);
    numbers.read_exact(&mut vec![0; full]).unwrap();
    assert_eq!(std::io::read_to_string(numbers).unwrap(), "committed 1\ncommitted 2\n");
    assert!(publish.wait().success());
    grid.delivers("receiver-1", "first second");
}

#[test]
fn a_file_that_cannot_grow_is_left_with_whole_batches() {
    let grid = Grid::running();
    let sent = publish(&grid, 100, 999);
    let mut limited = Command::new("sh");
    limited.current_dir(grid.path("")).stdout(File::create(grid.path("out")).unwrap()).stderr(Stdio::null());
    limited.arg("-c").arg(format!("trap '' XFSZ; ulimit -f 41; exec \"$0\" {SUBSCRIBE}")).arg(&grid.binary);
    assert_eq!(Running(limited.spawn().unwrap()).wait().code(), Some(1));
    assert!(grid.read("out") + &rest(&grid, &sent) == sent);
}

#[test]
fn a_position_holds_however_its_stream_is_spelt() {
    let grid = Grid::running();
    grid.publish("a b c d");
    let next = |stream: &str| grid.ok(&format!("{SUBSCRIBE} --count 1 --stream {stream}"));
    assert_eq!([next("north"), next("NORTH")], ["a", "b"]);
    // As earlier releases left it.
    let saved = grid.read("at");
    grid.write("at", saved.clone() + &saved.replace("NORTH/3", "north/2"));
    assert_eq!(next("North"), "c");
    assert_eq!(grid.read("at").lines().count(), 1);
    grid.fails(&format!("{SUBSCRIBE} --stream north --stream North"), "two starts");
}

#[test]
fn a_position_holds_when_letters_that_are_not_ascii_change_case() {
    let grid = Grid::running();
    grid.edit("topology.toml", "\"north\"", "\"Öst\"");
    grid.ok("topology apply --yes --give-up north --all --wait 50s");
    grid.publish("a b c");
    let next = |more: &str| grid.ok(&format!("{SUBSCRIBE} --count 1{more}"));
    assert_eq!(next(""), "a");
    grid.edit("topology.toml", "\"Öst\"", "\"öst\"");
    let run = grid.run("topology apply --yes --all --wait 50s", b"");
    let review = String::from_utf8(run.out).unwrap() + &run.err;
    assert_eq!([next(""), next(" --stream ÖST")], ["b", "c"]);
    assert!(review.contains("~ stream Öst: now stream öst") && !review.contains("- stream"), "{review}");
    grid.fails(&format!("{SUBSCRIBE} --stream öst --stream Öst"), "two starts");
    grid.ok("log restart ÖST --yes --wait 50s");
}

#[test]
fn publish_says_what_it_committed_when_it_is_interrupted_or_cannot_print() {
    let mut grid = Grid::with_rate(200);
    grid.start_all();
    grid.publish("first");
    grid.write("job", "command\n".repeat(100_000));
    let head =
        || grid.ok("publish source-1 topology.toml")["committed ".len()..].trim().parse::<u64>().unwrap();
    for interrupted in [true, false] {
        let (before, mut command) = (head(), grid.command("publish source-1 job --format lines"));
        let mut publish = Running(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap());
        publish.prints("committed");
        if interrupted {
            publish.signal(Signal::INT);
        } else {
            drop(publish.0.stdout.take());
        }
        assert_eq!(publish.wait().code(), Some(1));
        let said = std::io::read_to_string(publish.0.stderr.take().unwrap()).unwrap();
        let mut counts = said.lines().last().unwrap().split(' ').filter_map(|word| word.parse::<u64>().ok());
        let (committed, in_doubt) = (counts.next().unwrap(), counts.next().unwrap_or(0));
        assert!((committed..=committed + in_doubt).contains(&(head() - before - 1)), "{said}");
    }
}

#[test]
fn a_line_that_an_interrupt_cuts_short_is_not_published() {
    let grid = Grid::running();
    for _ in 0..10 {
        let mut command = grid.command("publish source-1 --format lines --timeout 50s");
        let mut publish = Running(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        let mut input = publish.0.stdin.take().unwrap();
        input.write_all(b"whole\nopen breaker 7").unwrap();
        publish.prints("committed");
        publish.signal(Signal::INT);
        drop(input);
        publish.wait();
    }
    grid.publish("end");
    grid.delivers("receiver-1", &("whole ".repeat(10) + "end"));
}

#[test]
fn a_saved_position_is_refused_by_a_stream_with_another_history() {
    let grid = Grid::running();
    ["a", "b", "c"].iter().for_each(|word| grid.publish(word));
    let next = format!("{SUBSCRIBE} --count 1");
    assert_eq!(grid.ok(&next), "a");
    let mut other: Position = grid.read("at").parse().unwrap();
    other.last.as_mut().unwrap().history ^= 1;
    grid.write("at", other.to_string());
    // A start that fails must not forget why.
    for _ in 0..2 {
        grid.fails(&next, "again");
    }
    grid.edit("at", "/north/2", "/north/3");
    assert_eq!(grid.ok(&next), "c");
}

#[test]
fn a_position_from_now_holds_the_history_of_the_batch_before() {
    let grid = Grid::running();
    grid.publish("a");
    grid.ok(&format!("{SUBSCRIBE} --count 1"));
    grid.ok("subscribe receiver-1 --from now --position now --count 0");
    assert_eq!(grid.read("now"), grid.read("at"));
}

#[test]
fn a_notice_that_cannot_be_written_is_an_error_that_leaves_the_position_true() {
    let grid = Grid::running();
    let sent = publish(&grid, 3, 1);
    grid.ok(&format!("{SUBSCRIBE} --format lines --count 1"));
    let full = File::options().write(true).open("/dev/full").unwrap();
    let out = File::create(grid.path("out")).unwrap();
    let status =
        grid.command(&format!("{SUBSCRIBE} --format lines")).stdout(out).stderr(full).status().unwrap();
    assert_eq!(status.code(), Some(1));
    let written = format!("1\n{}", grid.read("out"));
    assert_eq!(written + &rest(&grid, &sent), sent);
}

#[test]
fn a_disk_that_stalls_holds_back_no_state() {
    // Opening a named pipe waits for a reader, as a write to a frozen disk waits for the thaw.
    let mut grid = Grid::running();
    rustix::fs::mkfifoat(rustix::fs::CWD, grid.path(".at.new"), rustix::fs::Mode::RWXU).unwrap();
    grid.publish("a");
    let mut command = grid.command("subscribe receiver-1 --from oldest --position at");
    let _subscriber = Running(
        command.stdout(Stdio::null()).stderr(File::create(grid.path("notices")).unwrap()).spawn().unwrap(),
    );
    eventually("it to begin", || grid.read("notices").contains("begins at"));
    grid.delivers("receiver-1", "a");
    grid.kill("receiver-1");
    let last = || grid.read("notices").lines().rfind(|line| line.starts_with("north: ")).map(String::from);
    eventually("the silence", || last().is_some_and(|line| line == "north: silent"));
}

#[test]
fn a_standard_error_that_is_stuck_holds_back_no_state() {
    let mut grid = Grid::running();
    let (_unread, mut stderr) = std::io::pipe().unwrap();
    stderr.write_all(&vec![0; rustix::pipe::fcntl_getpipe_size(&stderr).unwrap()]).unwrap();
    let mut command = grid.command("subscribe receiver-1 --from oldest --format json");
    let _subscriber =
        Running(command.stdout(File::create(grid.path("events")).unwrap()).stderr(stderr).spawn().unwrap());
    let is = |grid: &Grid, state| grid.read("events").lines().last().is_some_and(|line| line.contains(state));
    eventually("it to be live", || is(&grid, "live"));
    grid.kill("receiver-1");
    eventually("the silence", || is(&grid, "silent"));
}

#[test]
fn a_start_at_a_fallback_that_takes_fewer_streams_leaves_out_none_that_was_read_before() {
    let mut grid = crate::outages::two_streams();
    grid.edit("topology.toml", "name = \"receiver-2\"\n", "name = \"receiver-2\"\ntakes = [\"north\"]\n");
    grid.ok("topology apply --yes --all --wait 50s");
    let south = |grid: &Grid, line: &[u8]| grid.pipe("publish source-2 --format lines --timeout 50s", line);
    south(&grid, b"first\n");
    grid.ok(&format!("{SUBSCRIBE} --count 1"));
    grid.kill("receiver-1");
    let mut command = grid.command(&format!("{SUBSCRIBE} --fallback receiver-2"));
    let _subscriber = Running(command.stdout(File::create(grid.path("out")).unwrap()).spawn().unwrap());
    grid.publish("north");
    eventually("the fallback's stream", || grid.read("out").contains("north"));
    grid.start("receiver-1");
    south(&grid, b"second\n");
    eventually("the other", || grid.read("out").contains("second"));
}

#[test]
fn a_start_at_a_fallback_that_takes_more_streams_needs_no_position_for_those() {
    let mut grid = crate::outages::two_streams();
    grid.publish("a");
    grid.publish("b");
    grid.ok(&format!("{SUBSCRIBE} --stream north --count 1"));
    grid.kill("receiver-1");
    assert_eq!(grid.ok("subscribe receiver-1 --fallback receiver-2 --position at --count 1"), "b");
}
