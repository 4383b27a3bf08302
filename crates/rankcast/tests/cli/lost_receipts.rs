//! True receipts and replies outlast takeovers and restarts.

use std::time::Duration;

use rankcast_client::{Confirmer, Publisher, Unconfirmed, Wait};

use crate::{
    grid::{Grid, PATIENCE, copy, eventually},
    receipts::with_a_group,
    taken::{breakers, confirmer, has, next_batch, settled, took},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_new_writer_confirms_runs_that_ended_before_it_and_before_a_restart_of_the_log() {
    let grid = Grid::running();
    grid.publish("a");
    grid.ok("subscribe receiver-1 --consumer breakers --exec true --count 1");
    grid.publish("b");
    grid.ok("log restart north --yes --wait 0s --via monitor");
    eventually("the new era", || grid.run("publish source-1", b"c").out.len() > 20);
    grid.ok("takeover standby-1");
    for wait in [took(), has()] {
        assert_eq!(confirmer(&grid).wait(1, &wait).await, Ok(()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_writer_answers_a_publisher_for_the_members_that_its_expired_batches_went_to() {
    let mut grid = with_a_group();
    grid.publish("first");
    let mut publisher = Publisher::temporary(grid.endpoints(["source-1", "standby-1"])).open().await.unwrap();
    let mut send = async || publisher.send_to(["east"], "x".into(), None).await.unwrap().await.unwrap();
    assert_eq!(send().await.seq, Some(2));
    grid.edit("topology.toml", "name = \"receiver-2\"\n", "name = \"receiver-2\"\ngroups = ['east']\n");
    grid.ok("topology apply --yes --wait 50s");
    grid.kill("receiver-2");
    assert_eq!(send().await.seq, Some(3));
    grid.pipe("publish source-1 --timeout 50s --wait receiver-1", b"last");
    eventually("the order", || grid.run("log expire north --before 4 --yes --wait 0s", b"").status.success());
    eventually("the expiry", || {
        grid.ok("subscribe receiver-1 --from oldest --count 1 --format lines") == "last\n"
    });
    // Keepers return an expired batch for a little longer, and a writer holds on to one that it has fetched.
    grid.kill("source-1");
    let (brief, began) = (Wait::all().timeout(Duration::from_secs(2)), std::time::Instant::now());
    loop {
        eventually("the takeover", || grid.run("takeover standby-1", b"").status.success());
        let stranger = confirmer(&grid).wait(2, &brief).await;
        if stranger.as_ref().is_err_and(|error| error.to_string().contains("cannot tell whom it is for")) {
            break;
        }
        assert!(began.elapsed() < PATIENCE, "{stranger:?}");
        grid.kill("standby-1");
        grid.start("standby-1");
    }

    let (confirmer, wait) = (publisher.confirmer(), Wait::all().timeout(PATIENCE / 6));
    assert_eq!(confirmer.wait(2, &wait).await, Ok(()));
    let refusal = confirmer.wait(2, &Wait::of(["east"])).await.unwrap_err();
    assert!(refusal.to_string().contains("is not addressed to receiver-2"), "{refusal}");
    let lacking = Unconfirmed::Lacking { seq: 3, receivers: vec!["receiver-2".into()] };
    assert_eq!(confirmer.wait(3, &brief).await, Err(lacking));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_that_was_in_hand_while_its_receiver_restarted_is_taken_and_keeps_its_first_reply() {
    let mut grid = Grid::running();
    grid.publish("a");
    let mut consumer = breakers(&grid, ["receiver-1"]);
    next_batch(&mut consumer).await;
    consumer.reply("north", 1, "first".into()).await.unwrap();
    eventually("the reply's write", || has_written(&grid, "replies"));
    grid.kill("receiver-1");
    grid.start("receiver-1");
    consumer.reply("north", 1, "second".into()).await.unwrap();
    consumer.ack().unwrap();
    assert_eq!(confirmer(&grid).replies(1, &has()).await.unwrap()[0].payload, "first");
    assert_eq!(confirmer(&grid).wait(1, &took()).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wait_that_names_a_consumer_gets_its_reply_though_another_was_first() {
    let grid = Grid::running();
    grid.publish("a");
    for name in ["archive", "breakers"] {
        grid.ok(&format!("subscribe receiver-1 --consumer {name} --exec cat --reply --count 1"));
    }
    let replier = async |wait: Wait| confirmer(&grid).replies(1, &wait).await.unwrap().remove(0).consumer;
    assert_eq!([replier(took()).await, replier(has()).await], ["breakers", "archive"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_batch_is_accounted_for_though_hundreds_of_gaps_in_the_consumers_taking_follow_it() {
    let grid = settled();
    grid.publish(&["x"; 400].join(" "));
    let mut consumer = breakers(&grid, ["receiver-1"]);
    for seq in 1..=400 {
        next_batch(&mut consumer).await.set_taken(seq % 2 == 0);
    }
    consumer.ack().unwrap();
    let (confirmer, wait) = (confirmer(&grid), took());
    let waits = futures_util::future::join_all((1..=400).map(|seq| confirmer.wait(seq, &wait))).await;
    for (seq, waited) in (1..).zip(waits) {
        let is_left_out = matches!(waited, Err(rankcast_client::Unconfirmed::LeftOut { .. }));
        assert!(if seq % 2 == 0 { waited.is_ok() } else { is_left_out }, "{seq}: {waited:?}");
    }
}

#[test]
fn a_receivers_times_outlast_its_restart_while_the_monitor_is_away() {
    assert_eq!(time_after_a_restart(false), (true, false));
}

/// Whether the history has the first time, and whether it marks the one that it has.
fn time_after_a_restart(loses_unsynced_writes: bool) -> (bool, bool) {
    let mut grid = Grid::running();
    eventually("a fresh head", || grid.ok("status receiver-1 --json").contains("\"live\""));
    grid.kill("monitor");
    grid.pipe("publish source-1 --timeout 50s --wait all", b"x");
    eventually("the time's write", || has_written(&grid, "times"));
    grid.kill("receiver-1");
    for kind in ["times", "received"].into_iter().filter(|_| loses_unsynced_writes) {
        grid.write(&format!("receiver-1/consumers.{kind}-0"), "");
    }
    let killed = jiff::Timestamp::now();
    grid.start("receiver-1 monitor");
    grid.delivers("receiver-1", "x");
    let first = &crate::history::traced(&grid, 1, 2)["receivers"][0];
    assert_eq!(first["receiver"], "receiver-1");
    let received: jiff::Timestamp = first["received"].as_str().unwrap().parse().unwrap();
    (received.as_millisecond() <= killed.as_millisecond() + 1, first["maybe_earlier"] == true)
}

fn has_written(grid: &Grid, kind: &str) -> bool {
    grid.path(&format!("receiver-1/consumers.{kind}-0")).metadata().is_ok_and(|file| file.len() > 0)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_with_an_old_topology_fails_no_wait_for_a_new_group() {
    let mut grid = Grid::new();
    // This copy of the standby hears nobody, as its neighbours will know it by another key.
    copy(&grid.path("standby-1"), &grid.path("cut-off"));
    grid.start_all();
    let old = grid.ok("keygen show standby-1");
    grid.edit("topology.toml", old.trim(), grid.ok("keygen rotate standby-1").trim());
    grid.edit("topology.toml", "name = \"receiver-1\"\n", "name = \"receiver-1\"\ngroups = ['east']\n");
    grid.ok("topology apply --yes --wait 50s");
    grid.kill("standby-1");
    grid.start("cut-off");
    grid.pipe("publish source-1 --timeout 50s", b"x");
    let wait = async |name| {
        let confirmer = Confirmer::new("", grid.endpoints(["cut-off", "source-1"]));
        confirmer.wait(1, &Wait::of([name]).timeout(PATIENCE)).await
    };
    assert_eq!(wait("east").await, Ok(()));
    assert!(wait("west").await.unwrap_err().to_string().contains("no receiver or group is named"));
    let alone = Confirmer::new("", grid.endpoints(["cut-off"])).check(&Wait::of(["east"])).await;
    assert!(alone.is_err(), "the copy has heard of the new topology");
}

#[test]
fn the_time_of_a_second_fetch_after_a_power_cut_is_marked() {
    assert_eq!(time_after_a_restart(true), (false, true));
}

#[tokio::test(flavor = "multi_thread")]
async fn scattered_batches_of_a_backlog_that_is_acknowledged_once_are_confirmed() {
    let grid = Grid::running();
    grid.publish(&["x"; 4000].join(" "));
    let mut consumer = breakers(&grid, ["receiver-1"]);
    for seq in 1..=4000 {
        next_batch(&mut consumer).await.set_taken(seq % 2 == 1);
    }
    consumer.ack().unwrap();
    let (confirmer, wait) = (confirmer(&grid), took().timeout(PATIENCE / 3));
    let waits = (1..4000).step_by(100).map(|seq| confirmer.wait(seq, &wait));
    futures_util::future::try_join_all(waits).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wait_follows_a_receiver_that_is_renamed_and_whose_name_becomes_anothers_group() {
    let mut grid = Grid::running();
    grid.kill("receiver-2");
    grid.publish("a");
    let [brief, patient] = [Duration::from_secs(8), PATIENCE].map(|timeout| {
        let confirmer = confirmer(&grid);
        tokio::spawn(async move { confirmer.wait(1, &Wait::all().timeout(timeout)).await })
    });
    let first_answer = Wait::all().timeout(Duration::from_secs(1));
    while !matches!(confirmer(&grid).wait(1, &first_answer).await, Err(Unconfirmed::Lacking { .. })) {}
    grid.write("topology.toml", grid.read("topology.toml").replace("\"receiver-2\"", "\"renamed\""));
    grid.edit("topology.toml", "name = \"receiver-1\"", "name = \"receiver-1\"\ngroups = [\"receiver-2\"]");
    grid.ok("topology apply --yes --wait 0s --via source-1");
    assert!(matches!(brief.await.unwrap(), Err(Unconfirmed::Lacking { .. })) && !patient.is_finished());
    std::fs::copy(grid.path("topology.signed"), grid.path("receiver-2/topology.signed")).unwrap();
    grid.edit("receiver-2/node.toml", "\"receiver-2\"", "\"renamed\"");
    grid.start("receiver-2");
    assert_eq!(patient.await.unwrap(), Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reply_outlasts_its_receivers_new_names() {
    let mut grid = Grid::running();
    grid.publish("a");
    for (old, new) in [("\"receiver-2\"", "\"second\""), ("\"second\"", "\"third\"")] {
        grid.ok("subscribe receiver-2 --consumer c --exec cat --reply --count 1");
        grid.kill("receiver-2");
        for file in ["topology.toml", "receiver-2/node.toml"] {
            grid.write(file, grid.read(file).replace(old, new));
        }
        grid.ok("topology apply --yes --wait 0s --via source-1");
        std::fs::copy(grid.path("topology.signed"), grid.path("receiver-2/topology.signed")).unwrap();
        grid.start("receiver-2");
        grid.publish("b");
    }
    for (seq, payload) in [(1, "a"), (2, "b")] {
        let replies = confirmer(&grid).replies(seq, &Wait::of(["third"]).timeout(PATIENCE)).await;
        assert_eq!(replies.unwrap()[0].payload, payload);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_with_an_old_topology_refuses_no_wait_while_the_writer_is_away() {
    let mut grid = Grid::running();
    grid.publish("a");
    grid.kill("standby-1");
    grid.edit("topology.toml", "name = \"receiver-1\"", "name = \"receiver-1\"\ngroups = [\"new\"]");
    grid.ok("topology apply --yes --wait 0s --via source-1");
    let (confirmer, wait) = (confirmer(&grid), Wait::of(["new"]).timeout(PATIENCE));
    assert_eq!(confirmer.wait(1, &wait).await, Ok(()));
    grid.kill("source-1 keeper-1 keeper-2 keeper-3 relay-1 relay-2");
    grid.start("standby-1");
    let waited = confirmer.wait(1, &wait.timeout(Duration::from_secs(1))).await;
    assert!(matches!(waited, Err(Unconfirmed::Failed(rankcast_client::Error::Unavailable(_)))), "{waited:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standbys_answer_does_not_hide_why_the_writer_fails() {
    let mut grid = Grid::running_with_manual_failover();
    grid.publish("a");
    grid.kill("source-1");
    let waited =
        confirmer(&grid).wait(1, &has().timeout(Duration::from_secs(2))).await.unwrap_err().to_string();
    assert!(waited.contains("cannot reach") && waited.contains("not the stream's writer"), "{waited}");
    eventually("both causes", || {
        let run = grid.run("publish source-1 --standby standby-1 --timeout 2s", b"b");
        run.err
            .lines()
            .last()
            .is_some_and(|last| last.contains("cannot reach") && last.contains("is a standby"))
    });
}
