//! `--yes` gives up no acknowledged batch, and nothing that was given up is sent a second time unasked.

use std::{collections::BTreeSet, fs, os::unix::fs::symlink, time::Duration};

use rankcast_client::{Error, Publisher};
use rustix::process::Signal;

use crate::grid::{Grid, PATIENCE, eventually};

const ORDER: &str = "log restart north --yes --wait 50s";
const JOB: &str = "publish source-1 --standby standby-1 --format lines --timeout 50s --id job --resume";

fn is_unchanged(grid: &Grid) -> bool {
    !grid.path("history/topology-2.signed").exists()
        && grid.ok("status monitor").contains("topology version 1")
}

#[test]
fn a_stream_is_renamed_only_if_its_batches_are_given_up() {
    let grid = Grid::running();
    grid.pipe(JOB, b"a");
    grid.edit("topology.toml", "name = \"north\"", "name = \"nord\"");
    for command in ["topology apply --yes", "topology apply --yes --give-up nord", "topology sign"] {
        grid.fails(command, "add `--give-up north`");
    }
    assert!(is_unchanged(&grid));
    grid.delivers("receiver-1", "a");

    grid.ok("topology apply --yes --all --wait 50s --give-up NORTH");
    let again = grid.run(JOB, b"a");
    assert!(!again.status.success() && again.err.contains("--resend"), "{}", again.err);
}

#[test]
fn a_streams_name_in_another_letter_case_gives_nothing_up() {
    let mut grid = Grid::new();
    grid.start("monitor");
    grid.edit("topology.toml", "name = \"north\"", "name = \"North\"");
    grid.ok("topology apply --yes --wait 0s");
}

/// Empties the disks of the first two keepers. The third runs again, with what it had.
fn lose_two_disks(grid: &mut Grid) {
    grid.kill("source-1 standby-1 keeper-1 keeper-2 keeper-3");
    for keeper in ["keeper-1", "keeper-2"] {
        fs::remove_dir_all(grid.path(keeper).join("data")).unwrap();
    }
    grid.start("source-1 standby-1 keeper-1 keeper-2 keeper-3");
}

#[test]
fn a_job_whose_batches_an_order_gave_up_sends_them_again_only_if_it_is_told_to() {
    let mut grid = Grid::running();
    grid.pipe(JOB, b"a");
    eventually("every copy", || grid.ok("status keeper-3 --json").contains(r#""newest":1"#));
    grid.kill("keeper-3");
    grid.pipe(JOB, b"a\nb");
    grid.delivers("receiver-1", "a b");
    lose_two_disks(&mut grid);

    for command in [ORDER, "log restart north --print"] {
        grid.fails(command, "add `--give-up north`");
    }
    assert!(is_unchanged(&grid));
    grid.ok(&format!("{ORDER} --give-up north"));
    let refused = grid.run(JOB, b"a\nb\nc");
    assert!(refused.err.contains("nothing was sent") && refused.err.contains("--resend"), "{}", refused.err);
    assert_eq!(
        String::from_utf8(grid.pipe(&format!("{JOB} --resend"), b"a\nb\nc")).unwrap().lines().count(),
        2
    );
    // The log knows again where this id stands.
    grid.pipe(JOB, b"a\nb\nc\nd");
}

#[tokio::test]
async fn a_batch_in_doubt_is_offered_again_only_after_an_order_that_gave_nothing_up() {
    for is_lossy in [false, true] {
        let mut grid = Grid::running_with_manual_failover();
        let publisher = Publisher::builder("dispatch", grid.endpoints(["source-1"]));
        let mut publisher = publisher.give_up_after(2 * PATIENCE).open().await.unwrap();
        publisher.send("a".into(), None).await.unwrap().await.unwrap();
        grid.node("source-1").signal(Signal::STOP);
        let receipt = publisher.send("b".into(), None).await.unwrap();
        // The publisher's task runs on this thread, and only now.
        tokio::time::sleep(Duration::from_millis(100)).await;
        if is_lossy {
            lose_two_disks(&mut grid);
        } else {
            grid.kill("source-1");
            grid.start("source-1");
        }
        grid.ok(&format!("{ORDER} --give-up north"));
        match receipt.await {
            Err(Error::Unknown(cause)) => {
                assert!(is_lossy && cause.contains("might be sent twice"), "{cause}")
            }
            outcome => assert!(!is_lossy && outcome.is_ok(), "{outcome:?}"),
        }
    }
}

#[test]
fn apply_checks_a_printed_order_and_a_raised_era_as_log_restart_does() {
    let mut grid = Grid::running();
    grid.pipe(JOB, b"a");
    lose_two_disks(&mut grid);
    let (draft, apply) = (grid.read("topology.toml"), "topology apply --yes --wait 0s");
    let line = grid.ok("log restart north --print --give-up north");
    let write = |lines: &str| grid.write("topology.toml", draft.replacen("era = 0\n", lines, 1));

    write("era = 1\n");
    grid.fails("topology sign", "add `--give-up north`");
    grid.fails(apply, "add `--give-up north`");
    write(&line.replace(", gives_up = true", ""));
    grid.fails(&format!("{apply} --give-up north"), "says that it gives nothing up");
    write(&line);
    grid.fails(apply, "add `--give-up north`");
    assert!(is_unchanged(&grid));

    grid.ok(&format!("{apply} --give-up north"));
    grid.publish("b");
    assert!(grid.run(JOB, b"a\nc").err.contains("--resend"));
}

#[test]
fn an_order_waits_until_its_only_survivors_unreadable_file_is_moved_aside() {
    let mut grid = Grid::with_rate(100);
    grid.start_all();
    // A segment ends only between entries, and batches that are offered together can share one.
    for some in Vec::from_iter((0..200).map(|n| format!("{n:04}{}", "x".repeat(2000)))).chunks(20) {
        grid.publish(&some.join(" "));
    }
    eventually("every copy", || grid.ok("status keeper-3 --json").contains(r#""newest":200"#));
    grid.kill("keeper-3");
    let files = fs::read_dir(grid.path("keeper-3/data")).unwrap().map(|file| file.unwrap().file_name());
    let segments = BTreeSet::from_iter(
        files.map(|name| name.into_string().unwrap()).filter(|it| it.starts_with("log-")),
    );
    let name = segments.iter().nth(1).filter(|_| segments.len() > 3).expect("too few segments");
    // Not even root can read a link to itself.
    let file = grid.path("keeper-3/data").join(name);
    fs::remove_file(&file).and_then(|()| symlink(name, &file)).unwrap();
    lose_two_disks(&mut grid);

    let order = format!("{ORDER} --give-up north");
    let refusal = || grid.run(order.replace("--yes ", "").as_str(), b"").err;
    eventually("the file's name", || {
        refusal().contains(&format!("keeper-3 cannot read its disk (data/{name}"))
    });
    grid.fails(&order, "keeper-3 cannot read its disk");
    assert!(is_unchanged(&grid));

    fs::remove_file(file).unwrap();
    eventually("the order", || grid.run(&order, b"").status.success());
    let saved = grid.ok("subscribe receiver-1 --from oldest --format lines --count 120");
    assert_eq!(saved.lines().count(), 120);
}

#[test]
fn an_alarm_that_an_order_has_answered_puts_the_next_at_no_risk() {
    let mut grid = Grid::running();
    grid.publish("a");
    grid.kill("keeper-1 keeper-2 keeper-3");
    for keeper in ["keeper-1", "keeper-2", "keeper-3"] {
        fs::remove_dir_all(grid.path(keeper).join("data")).unwrap();
    }
    grid.start("keeper-1 keeper-2 keeper-3");
    eventually("the alarm", || grid.ok("events monitor").contains("log_diverged"));
    grid.ok(&format!("{ORDER} --give-up north"));
    grid.publish("b");
    assert!(grid.ok(ORDER).contains("no acknowledged batch is given up"));
}
