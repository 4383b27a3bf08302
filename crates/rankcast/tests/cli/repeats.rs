//! No command runs twice without a warning.

use std::{fs, time::Duration};

use rankcast_client::{Kind, State, Unconfirmed};
use rustix::process::Signal;

use crate::{
    consumers::{CONSUME, acted, running, spawn},
    grid::{Grid, eventually},
    taken::{breakers, confirmer, has, next_batch, settled, took},
};

fn warns(grid: &Grid, command: &str) -> bool {
    let run = grid.run(&format!("{command} --count 1"), b"");
    assert!(run.status.success(), "{}", run.err);
    run.err.contains("so this start may repeat batches")
}

fn kill_after(grid: &Grid, command: &str, batch: &str) {
    grid.write(&format!("after-{batch}"), "");
    let subscriber = spawn(grid, command);
    eventually("the command", || grid.path("held").exists());
    drop(subscriber);
    fs::remove_file(grid.path("held")).unwrap();
}

fn await_unsettled(grid: &Grid) {
    let saved = || fs::read_to_string(grid.path("receiver-1/consumers")).unwrap_or_default();
    eventually("the save", || saved().contains("\"is_unsettled\":true"));
}

#[test]
fn a_start_warns_of_repeats_after_a_kill_and_not_after_an_orderly_end() {
    for command in [CONSUME, "subscribe receiver-1 --from oldest --position at --exec ./act"] {
        let grid = running();
        grid.publish("a b c");
        assert!(!warns(&grid, command) && !warns(&grid, command));
        kill_after(&grid, command, "c");
        assert!(warns(&grid, command), "{command}");
        grid.publish("d");
        assert!(!warns(&grid, command), "{command}");
        grid.publish("bad");
        grid.fails(command, "is not acknowledged");
        grid.write("mended", "");
        assert!(warns(&grid, command), "{command}");
        assert_eq!(acted(&grid), "a b c c d bad");
    }
}

#[test]
fn a_restart_of_the_receiver_neither_hides_a_consumers_kill_nor_passes_for_one() {
    let mut grid = running();
    grid.publish("a b c");
    assert!(!warns(&grid, CONSUME));
    grid.kill("receiver-1");
    grid.start("receiver-1");
    assert!(!warns(&grid, CONSUME));
    kill_after(&grid, CONSUME, "c");
    // The batch waited 0.25 s for this, which a busy disk may overrun.
    eventually("the save", || !grid.read("receiver-1/consumers").contains("\"is_unsettled\":false"));
    grid.kill("receiver-1");
    grid.start("receiver-1");
    assert!(warns(&grid, CONSUME));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_that_an_earlier_run_was_sent_and_never_read_is_reported_as_left_out() {
    let grid = settled();
    grid.publish("a b");
    confirmer(&grid).wait(2, &has()).await.unwrap();
    grid.ok("subscribe receiver-1 --consumer breakers --exec true --count 1");
    let mut consumer = breakers(&grid, ["receiver-1"]);
    next_batch(&mut consumer).await.set_taken(false);
    consumer.ack().unwrap();
    let waited = confirmer(&grid).wait(2, &took()).await;
    assert!(matches!(waited, Err(Unconfirmed::LeftOut { .. })), "{waited:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_reply_to_a_repeat_that_is_left_out_reaches_a_wait_that_names_its_consumer() {
    let grid = Grid::running();
    grid.publish("a");
    next_batch(&mut breakers(&grid, ["receiver-1"])).await;
    let mut again = breakers(&grid, ["receiver-1"]);
    next_batch(&mut again).await.set_taken(false);
    again.reply("north", 1, "too old".into()).await.unwrap();
    again.ack().unwrap();
    assert_eq!(confirmer(&grid).replies(1, &took()).await.unwrap()[0].payload, "too old");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_is_reported_as_left_out_only_once_no_crash_can_bring_it_back() {
    let grid = settled();
    let draft = grid.path("receiver-1/.consumers.new");
    fs::create_dir(&draft).unwrap();
    grid.publish("a");
    let mut consumer = breakers(&grid, ["receiver-1"]);
    next_batch(&mut consumer).await;
    grid.publish("b c");
    next_batch(&mut consumer).await.set_taken(false);
    next_batch(&mut consumer).await;
    consumer.ack().unwrap();
    assert_eq!(confirmer(&grid).wait(3, &took()).await, Ok(()));
    let waited = confirmer(&grid).wait(2, &took().timeout(Duration::from_secs(1))).await;
    assert!(matches!(waited, Err(Unconfirmed::Lacking { .. })), "{waited:?}");
    drop(consumer);
    fs::remove_dir(&draft).unwrap();
    let waited = confirmer(&grid).wait(2, &took()).await;
    assert!(matches!(waited, Err(Unconfirmed::LeftOut { .. })), "{waited:?}");
}

#[test]
fn a_short_run_after_a_crash_of_consumer_and_receiver_leaves_the_warning_for_the_next() {
    let mut grid = running();
    grid.publish("a b c");
    kill_after(&grid, CONSUME, "a");
    await_unsettled(&grid);
    grid.kill("receiver-1");
    grid.start("receiver-1");
    grid.delivers("receiver-1", "a b c");
    assert_eq!([(); 3].map(|()| warns(&grid, CONSUME)), [true; 3]);
    grid.publish("d");
    assert!(!warns(&grid, CONSUME));
}

#[test]
fn a_run_has_marked_its_lock_before_a_batch_comes_that_would_have_to_wait_for_that_disk() {
    let (grid, command) = (running(), "subscribe receiver-1 --from oldest --position at --exec ./act");
    let mut subscriber = spawn(&grid, command);
    eventually("a position", || grid.path("at").exists());
    assert_eq!(grid.read("at.lock"), "+");
    subscriber.signal(Signal::TERM);
    subscriber.wait();
    grid.publish("a");
    assert!(!warns(&grid, command));
}

#[test]
fn a_run_at_a_receiver_that_is_cut_off_leaves_the_warning_for_the_next() {
    let mut grid = running();
    grid.publish("a");
    kill_after(&grid, CONSUME, "a");
    await_unsettled(&grid);
    grid.kill("receiver-1 relay-1 relay-2");
    grid.start("receiver-1");
    let mut idle = spawn(&grid, CONSUME);
    eventually("its state", || grid.read("notices").contains("north: silent"));
    idle.signal(Signal::TERM);
    idle.wait();
    grid.start("relay-1 relay-2");
    assert!(warns(&grid, CONSUME));
    assert_eq!(acted(&grid), "a a");
}

#[test]
fn a_run_in_another_stream_leaves_the_warning_for_the_stream_that_may_repeat() {
    let mut grid = crate::outages::two_streams();
    let publish = |source: u32| grid.pipe(&format!("publish source-{source} --timeout 50s"), b"a");
    _ = [1, 2, 2].map(publish);
    let [north, south] =
        ["north", "south"].map(|it| format!("subscribe receiver-1 --consumer c --stream {it} --exec"));
    grid.fails(&format!("{north} false"), "is not acknowledged");
    await_unsettled(&grid);
    grid.kill("receiver-1");
    grid.start("receiver-1");
    grid.ok(&format!("{south} true --count 2"));
    grid.pipe("publish source-2 --timeout 50s", b"b");
    assert!(!warns(&grid, &format!("{south} true")));
    assert!(warns(&grid, &format!("{north} true")));
}

#[test]
fn a_short_run_after_a_crash_leaves_the_warning_beside_the_position_file() {
    for output in ["--exec ./act", "--format lines"] {
        let (grid, command) = (running(), "subscribe receiver-1 --from oldest --position at");
        grid.publish("a");
        grid.ok(&format!("{command} --count 1"));
        let saved = grid.read("at");
        grid.publish("b c d");
        kill_after(&grid, &format!("{command} --exec ./act"), "d");
        // The kill came before any further save.
        grid.write("at", saved);
        let warns = || {
            let out = fs::File::options().create(true).append(true).open(grid.path("out")).unwrap();
            let run = grid.command(&format!("{command} {output} --count 1")).stdout(out).output().unwrap();
            String::from_utf8(run.stderr).unwrap().contains("so this start may repeat batches")
        };
        assert_eq!([(); 3].map(|()| warns()), [true; 3], "{output}");
        grid.publish("e");
        assert!(!warns() && !grid.path("at.crashed").exists(), "{output}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_that_ran_before_its_consumer_was_deleted_is_not_reported_as_left_out() {
    let grid = settled();
    grid.publish("a");
    grid.ok("subscribe receiver-1 --consumer breakers --exec true --count 1");
    eventually("its deletion", || grid.run("consumers delete receiver-1 breakers", b"").status.success());
    grid.ok("subscribe receiver-1 --consumer breakers --exec true --count 1 --max-age 1us");
    let waited = confirmer(&grid).wait(1, &took().timeout(Duration::from_secs(2))).await;
    assert!(matches!(waited, Err(Unconfirmed::Lacking { .. })), "{waited:?}");
}

#[test]
fn a_command_that_runs_again_after_a_kill_gets_its_number_and_is_told_that_it_may_repeat() {
    for keeps in ["--consumer c", "--position at"] {
        let (mut grid, command) = (running(), &format!("subscribe receiver-1 {keeps} --exec ./act"));
        grid.edit("act", "echo $batch", "echo $batch:$RANKCAST_SEQ:$RANKCAST_MAY_REPEAT");
        // The receiver is clearly older than the batches.
        std::thread::sleep(Duration::from_secs(4));
        grid.publish("a b");
        assert!(!warns(&grid, command));
        kill_after(&grid, command, "b");
        assert!(warns(&grid, command));
        grid.publish("c");
        assert!(!warns(&grid, command));
        assert_eq!(acted(&grid), "a:1:0 b:2:0 b:2:1 c:3:0", "{keeps}");
        if keeps.starts_with("--consumer") {
            grid.kill("receiver-1");
            fs::remove_file(grid.path("receiver-1/consumers")).unwrap();
            grid.start("receiver-1");
            grid.ok(&format!("{command} --count 3"));
            assert_eq!(acted(&grid), "a:1:1 b:2:1 c:3:1");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_of_unknown_age_is_reported_as_left_out_unless_an_earlier_run_may_have_had_it() {
    const LOG: [&str; 5] = ["source-1", "standby-1", "keeper-1", "keeper-2", "keeper-3"];
    for earlier in ["ended", "killed", "deleted"] {
        let (grid, consume) = (running(), "subscribe receiver-1 --consumer breakers --stale --exec ./act");
        grid.publish("a");
        grid.ok(&format!("{consume} --count 1"));
        grid.pipe("publish source-1 --valid-for 500ms --timeout 50s", b"b");
        if earlier != "ended" {
            kill_after(&grid, consume, "b");
        }
        if earlier == "deleted" {
            eventually("its deletion", || {
                grid.run("consumers delete receiver-1 breakers", b"").status.success()
            });
        }
        let mut consumer = breakers(&grid, ["receiver-1"]);
        while !matches!(consumer.next_notice().await.unwrap().kind, Kind::State(State::Live | State::Behind))
        {
        }
        // The batch has reached the client by then.
        tokio::time::sleep(Duration::from_millis(1500)).await;
        LOG.iter().for_each(|node| grid.node(node).signal(Signal::STOP));
        while consumer.next_notice().await.unwrap().kind != Kind::State(State::Silent) {}
        if earlier == "deleted" {
            assert!(next_batch(&mut consumer).await.may_repeat());
        }
        let batch = next_batch(&mut consumer).await;
        assert!(batch.age.is_none() && batch.stale, "{batch:?}");
        assert_eq!(batch.may_repeat(), earlier != "ended", "{earlier}");
        consumer.ack().unwrap();
        LOG.iter().for_each(|node| grid.node(node).signal(Signal::CONT));
        if earlier == "ended" {
            let waited = confirmer(&grid).wait(2, &took()).await;
            assert!(matches!(waited, Err(Unconfirmed::LeftOut { .. })), "{waited:?}");
        }
    }
}
