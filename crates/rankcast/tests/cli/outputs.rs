//! `subscribe --position` with a pipe that is read late.

use std::{
    fs,
    io::Read,
    process::{Command, Stdio},
};

use crate::grid::{Grid, Running, eventually};

const SUBSCRIBE: &str = "subscribe receiver-1 --from oldest --position";

#[test]
fn a_parent_that_reads_only_after_the_exit_moves_the_position_by_what_it_reads() {
    let grid = Grid::running();
    grid.publish("a b c d e");
    let exited = || {
        let mut subscriber = grid.spawn(&format!("{SUBSCRIBE} at --count 2"));
        assert!(subscriber.wait().success());
        subscriber.0.stdout.take().unwrap()
    };
    for (limit, wanted) in [(99, "a\nb\n"), (0, ""), (2, "c\n"), (99, "d\ne\n")] {
        assert_eq!(std::io::read_to_string(exited().take(limit)).unwrap(), wanted);
    }
}

#[test]
fn a_reader_that_is_only_slow_is_waited_for() {
    let grid = Grid::running();
    grid.publish("a b");
    for (position, is_own_parent) in [("partly-read", true), ("read-by-another", false)] {
        let mut subscriber = grid.spawn(&format!("{SUBSCRIBE} {position} --count 2"));
        let mut pipe = subscriber.0.stdout.take().unwrap();
        let (_reader, _pipe) = if is_own_parent {
            pipe.read_exact(&mut [0; 2]).unwrap();
            (None, Some(pipe))
        } else {
            (Some(Running(Command::new("sleep").arg("60").stdin(pipe).spawn().unwrap())), None)
        };
        std::thread::sleep(std::time::Duration::from_millis(2500));
        assert_eq!(subscriber.0.try_wait().unwrap(), None, "{position}");
    }
}

#[test]
fn a_subscriber_whose_reader_has_gone_says_what_will_not_come_again() {
    let grid = Grid::running();
    grid.publish("a");
    let notices = fs::File::create(grid.path("notices")).unwrap();
    let mut command = grid.command(&format!("{SUBSCRIBE} at"));
    let mut subscriber = Running(command.stdout(Stdio::piped()).stderr(notices).spawn().unwrap());
    subscriber.0.stdout.take().unwrap().read_exact(&mut [0; 2]).unwrap();
    eventually("its end", || {
        grid.publish("more");
        subscriber.0.try_wait().unwrap().is_some()
    });
    assert!(grid.read("notices").contains("/north/2, which will not come again"), "{}", grid.read("notices"));
}
