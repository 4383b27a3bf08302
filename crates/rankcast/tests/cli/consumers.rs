//! Named consumers. Whoever is killed, and whichever disk is lost, no batch is skipped in silence or left in half.

use std::{collections::BTreeSet, fs, os::unix::fs::PermissionsExt, thread, time::Duration};

use rankcast_client::{
    Client, Kind, Position, Start, Subscriber,
    proto::{self, event, rankcast_client::RankcastClient},
};
use rustix::{
    fs::{CWD, Mode, mkfifoat},
    process::Signal,
};
use tonic::Code;

use crate::{
    grid::{Grid, PATIENCE, Running, eventually, noise},
    outcomes::channel,
};

pub const CONSUME: &str = "subscribe receiver-1 --consumer c --exec ./act";
const NEW: &str = "the consumer is new here";

/// A deployment with a script `act`, which adds its batch as a line to `acted`. If a file `before-BATCH` or
/// `after-BATCH` exists, it renames that to `held` there, and waits until it has gone.
pub fn running() -> Grid {
    let grid = Grid::running();
    grid.write(
        "act",
        "#!/bin/sh\nbatch=$(cat)\n[ $batch = bad ] && [ ! -e mended ] && exit 3\n\
         hold() { if [ -e $1-$batch ]; then mv $1-$batch held; while [ -e held ]; do sleep 0.01; done; fi; }\n\
         hold before\necho $batch >> acted\nhold after\n",
    );
    fs::set_permissions(grid.path("act"), fs::Permissions::from_mode(0o755)).unwrap();
    grid.write("acted", "");
    grid
}

/// What has been acted on since the last call.
pub fn acted(grid: &Grid) -> String {
    let acted = grid.read("acted");
    grid.write("acted", "");
    acted.trim().replace('\n', " ")
}

pub fn await_acted(grid: &Grid, word: &str) {
    eventually(word, || grid.read("acted").lines().any(|line| line == word));
}

/// Runs to the end, and says whether the consumer was told that it is new.
fn is_new(grid: &Grid, command: &str) -> bool {
    let run = grid.run(command, b"");
    assert!(run.status.success(), "{}", run.err);
    run.err.contains(NEW)
}

/// Starts a consumer whose notices go to `notices`.
pub fn spawn(grid: &Grid, command: &str) -> Running {
    Running(grid.command(command).stderr(fs::File::create(grid.path("notices")).unwrap()).spawn().unwrap())
}

pub fn await_position(grid: &Grid, receiver: &str, next: u64) {
    let line = format!("/north/{next}\n");
    eventually("the position", || grid.ok(&format!("consumers list {receiver}")).contains(&line));
}

fn restart_without_consumers(grid: &mut Grid) {
    grid.kill("receiver-1");
    fs::remove_file(grid.path("receiver-1/consumers")).unwrap();
    grid.start("receiver-1");
}

#[test]
fn a_consumer_resumes_after_its_last_acknowledgement_though_its_receiver_was_killed() {
    let mut grid = running();
    grid.publish("a b bad c");
    assert!(is_new(&grid, &format!("{CONSUME} --count 1")));
    grid.fails(CONSUME, "batch 3 of stream north is not acknowledged");
    grid.kill("receiver-1");
    grid.start("receiver-1");
    grid.write("mended", "");
    assert!(!is_new(
        &grid,
        "subscribe receiver-1 --consumer C --stream NORTH --from oldest --exec ./act --count 2"
    ));
    assert_eq!(acted(&grid), "a b bad c");
}

#[test]
fn killing_any_party_at_any_step_of_a_command_skips_nothing() {
    let mut grid = running();
    let mut next = 1;
    for step in ["before", "after"] {
        for (kills_subscriber, kills_receiver) in [(true, false), (false, true), (true, true)] {
            let [done, held, later] = [0, 1, 2].map(|index| (next + index).to_string());
            grid.write(&format!("{step}-{held}"), "");
            grid.publish(&format!("{done} {held} {later}"));
            let mut consumer = Some(spawn(&grid, CONSUME));
            eventually("the step", || grid.path("held").exists());
            await_position(&grid, "receiver-1", next + 1);
            consumer.take_if(|_| kills_subscriber);
            if kills_receiver {
                grid.kill("receiver-1");
                grid.start("receiver-1");
            }
            fs::remove_file(grid.path("held")).unwrap();
            await_acted(&grid, &held);
            let mut consumer = consumer.unwrap_or_else(|| spawn(&grid, CONSUME));
            await_acted(&grid, &later);
            consumer.signal(Signal::TERM);
            assert!(consumer.wait().success(), "{}", grid.read("notices"));
            let (acted, case) = (acted(&grid), (step, kills_subscriber, kills_receiver));
            // Only if both die can the receiver's last acknowledgement have missed the disk.
            let again = match case {
                (_, false, _) => vec![String::new()],
                (_, true, false) => vec![format!(" {held}")],
                (_, true, true) => vec![format!(" {held}"), format!(" {done} {held}")],
            };
            assert!(
                again.iter().any(|again| acted == format!("{done} {held}{again} {later}")),
                "{case:?}: {acted}"
            );
            next += 3;
        }
    }
}

#[test]
fn a_first_batch_from_now_outlasts_a_kill() {
    let grid = running();
    grid.publish("old");
    grid.ok(&format!("{CONSUME} --from now --count 0"));
    let consumer = spawn(&grid, CONSUME);
    eventually("it to begin", || grid.read("notices").contains("begins at"));
    drop(consumer);
    grid.publish("a");
    grid.ok(&format!("{CONSUME} --count 1"));
    assert_eq!(acted(&grid), "a");
}

#[test]
fn files_are_all_there_and_whole_after_kills_under_load() {
    let mut grid = Grid::running();
    let sent = noise(600 * 20_000);
    grid.pipe("publish source-1 --format chunks --size 20000 --quiet --timeout 50s", &sent);
    let (path, mut got) = (grid.path("box"), BTreeSet::new());
    // Each file is taken away, so a skip cannot hide behind an earlier copy.
    let mut collect = || {
        for entry in fs::read_dir(&path).into_iter().flatten().map(Result::unwrap) {
            let name = entry.file_name().into_string().unwrap();
            let Some(seq) = name.strip_prefix("north-").map(|rest| rest[..20].parse::<usize>().unwrap())
            else {
                continue;
            };
            assert!(fs::read(entry.path()).unwrap() == sent[(seq - 1) * 20_000..][..20_000], "{name}");
            fs::remove_file(entry.path()).unwrap();
            got.insert(seq);
        }
        got.len()
    };
    for round in 1..=12 {
        let consumer = spawn(&grid, "subscribe receiver-1 --fallback receiver-2 --consumer c --out box");
        eventually("more files", || collect() >= 50 * round);
        let receiver = ["receiver-1", "receiver-2", ""][round % 3];
        grid.kill(receiver);
        drop(consumer);
        if !receiver.is_empty() {
            grid.start(receiver);
        }
    }
}

#[test]
fn an_old_disk_costs_repeats_and_an_empty_or_damaged_one_a_notice() {
    let mut grid = running();
    grid.publish("a b");
    let one = format!("{CONSUME} --count 1");
    grid.ok(&one);
    let old = grid.read("receiver-1/consumers");
    grid.ok(&one);
    for (file, expected) in [(old.clone(), (false, "b")), (old.replace(":2,", ":3,"), (true, "a"))] {
        acted(&grid);
        grid.kill("receiver-1");
        grid.write("receiver-1/consumers", file);
        grid.start("receiver-1");
        assert_eq!((is_new(&grid, &one), &*acted(&grid)), expected);
    }
    eventually("the alarm", || grid.ok("events receiver-1").contains("consumers_lost"));
    restart_without_consumers(&mut grid);
    let _consumer = spawn(&grid, CONSUME);
    eventually("the notice", || grid.read("notices").contains(NEW));
}

#[test]
fn a_running_consumer_gives_its_position_back_to_a_receiver_that_has_lost_it() {
    let mut grid = running();
    grid.publish("a");
    grid.ok(&format!("{CONSUME} --count 1"));
    let consumer = spawn(&grid, CONSUME);
    eventually("it to begin", || grid.read("notices").contains("begins at"));
    restart_without_consumers(&mut grid);
    await_position(&grid, "receiver-1", 2);
    drop(consumer);
    grid.publish("b");
    assert!(!is_new(&grid, &format!("{CONSUME} --count 1")));
    assert_eq!(acted(&grid), "a b");
}

#[test]
fn a_consumer_starts_at_the_furthest_position_that_any_of_its_receivers_holds() {
    let mut grid = running();
    grid.publish("a b c d e");
    let one = format!("{CONSUME} --fallback receiver-2 --count 1");
    grid.ok(&one);
    let next = |grid: &Grid| assert!(!is_new(grid, &one));
    // At the fallback alone, then at a first receiver that is behind, then at one that has lost its disk.
    grid.kill("receiver-1");
    next(&grid);
    grid.start("receiver-1");
    next(&grid);
    restart_without_consumers(&mut grid);
    next(&grid);
    assert_eq!(acted(&grid), "a b c d");
    // The only receiver that knows the position is away.
    restart_without_consumers(&mut grid);
    grid.kill("receiver-2");
    assert!(is_new(&grid, &one));
    assert_eq!(acted(&grid), "a");
}

#[test]
fn a_new_holder_ends_the_old_one_even_at_another_receiver() {
    let mut grid = running();
    for (word, next) in [("a", 2), ("c", 4)] {
        let mut old = spawn(&grid, &format!("{CONSUME} --fallback receiver-2"));
        grid.publish(word);
        await_position(&grid, "receiver-2", next);
        old.signal(Signal::STOP);
        grid.publish("new");
        if word == "c" {
            grid.kill("receiver-1");
        }
        grid.ok(&format!("{CONSUME} --fallback receiver-2 --count 1"));
        // What the old one has in its buffer is by now too old to hand out unasked.
        thread::sleep(Duration::from_millis(500));
        old.signal(Signal::CONT);
        assert_eq!(old.wait().code(), Some(1));
        assert!(grid.read("notices").contains("another program has taken over consumer c"));
        assert_eq!(acted(&grid), format!("{word} new"));
    }
}

#[test]
fn a_receivers_disk_that_hangs_or_fails_holds_up_no_batch() {
    let mut grid = running();
    let draft = grid.path("receiver-1/.consumers.new");
    // Opening a named pipe waits for a reader, as a write to a frozen disk waits for the thaw.
    mkfifoat(CWD, &draft, Mode::RWXU).unwrap();
    grid.publish("a b c d");
    grid.fails(&format!("{CONSUME} --count 2"), "the next start may repeat");
    grid.delivers("receiver-1", "a b c d");
    grid.fails(&format!("{CONSUME} --count 1"), "the next start may repeat");
    assert_eq!(acted(&grid), "a b c");

    grid.kill("receiver-1");
    fs::remove_file(&draft).and_then(|()| fs::create_dir(&draft)).unwrap();
    grid.start("receiver-1");
    grid.fails(&format!("{CONSUME} --count 3"), "cannot save");
    eventually("the alarm", || grid.ok("events receiver-1").contains("consumers_unsaved"));
    fs::remove_dir(&draft).unwrap();
    eventually("the save", || grid.path("receiver-1/consumers").exists());
    grid.kill("receiver-1");
    grid.start("receiver-1");
    grid.ok(&format!("{CONSUME} --count 1"));
    assert_eq!(acted(&grid), "a b c d");
}

#[test]
fn operators_list_consumers_and_delete_those_that_are_not_connected() {
    let mut grid = running();
    grid.publish("a");
    let consumer = spawn(&grid, CONSUME);
    await_position(&grid, "receiver-1", 2);
    let listed: serde_json::Value =
        serde_json::from_str(&grid.ok("consumers list receiver-1 --json")).unwrap();
    let position: Position = listed["acknowledged"][0].as_str().unwrap().parse().unwrap();
    assert!(listed["name"] == "c" && listed["connected"] == true && position.history() != 0, "{listed}");
    grid.fails("consumers delete receiver-1 c", "stop its program first");
    drop(consumer);
    eventually("its end", || grid.ok("consumers list receiver-1").contains("not connected"));
    grid.ok("consumers delete receiver-1 C");
    grid.kill("receiver-1");
    grid.start("receiver-1");
    assert_eq!(grid.ok("consumers list receiver-1"), "");
    grid.fails("consumers delete receiver-1 c", "no consumer named");
}

#[test]
fn bad_input_for_a_consumer_is_refused_and_leaves_no_name() {
    let grid = running();
    grid.fails("subscribe receiver-1 --consumer c", "needs --exec CMD or --out FOLDER");
    grid.fails(&format!("{CONSUME} --position at"), "cannot be used with");
    grid.fails("subscribe receiver-1 --consumer c --exec=", "--exec is empty");
    for name in ["../c", "", &"c".repeat(65)] {
        grid.fails(&format!("subscribe receiver-1 --consumer={name} --exec ./act"), "1 to 64 bytes");
    }
    grid.fails(&format!("{CONSUME} --stream south"), "it takes north");
    grid.fails(&format!("{CONSUME} --from {}/north/1", "00".repeat(16)), "from deployment");
    grid.fails("consumers list relay-1", "not a receiver");
    assert_eq!(grid.ok("consumers list receiver-1"), "");
}

#[test]
fn a_command_gets_each_batch_exactly_with_its_facts_and_no_stale_one() {
    let grid = running();
    let sent = noise(49_152);
    grid.pipe("publish source-1 --valid-for 0ms --timeout 50s", b"late");
    grid.pipe("publish source-1 --id dispatch", &sent);
    grid.write("act", "#!/bin/sh\ncat > $RANKCAST_STREAM-$RANKCAST_SEQ-$RANKCAST_PUBLISHER-$RANKCAST_STALE\necho >> acted\n");
    grid.ok(&format!("{CONSUME} --count 2"));
    assert!(fs::read(grid.path("north-2-dispatch-0")).unwrap() == sent && grid.read("acted") == "\n");
    await_position(&grid, "receiver-1", 3);
}

/// The next batch's number.
async fn next_seq(subscriber: &mut Subscriber) -> u64 {
    loop {
        if let Kind::Batch(batch) =
            tokio::time::timeout(PATIENCE, subscriber.next()).await.unwrap().unwrap().kind
        {
            return batch.seq;
        }
    }
}

#[tokio::test]
async fn a_client_that_changes_receivers_brings_what_it_acknowledged_and_not_what_it_read() {
    let mut grid = Grid::running();
    grid.publish("a b c");
    grid.kill("receiver-2");
    let receivers = grid.endpoints(["receiver-1", "receiver-2"]);
    let named = || Subscriber::new(receivers.clone(), [Start::Oldest("north".into())]).named("c");
    let mut subscriber = named();
    assert_eq!(next_seq(&mut subscriber).await, 1);
    subscriber.ack().unwrap();
    assert_eq!([next_seq(&mut subscriber).await, next_seq(&mut subscriber).await], [2, 3]);
    let unread = Position { next: 5, ..subscriber.positions().next().unwrap().clone() };
    assert!(subscriber.consumer().unwrap().ack(&unread).is_err());

    grid.kill("receiver-1");
    grid.start("receiver-2");
    grid.publish("d");
    assert_eq!(next_seq(&mut subscriber).await, 4);
    let kept = Client::connect(&receivers[1]).await.unwrap().consumer("c").await.unwrap().unwrap();
    assert_eq!(kept.acknowledged[0].next, 2);
    drop(subscriber);
    assert_eq!(next_seq(&mut named()).await, 2);
}

#[tokio::test]
async fn a_plain_client_keeps_its_beginning_and_its_notice_until_it_acknowledges() {
    let grid = Grid::running();
    grid.publish("old");
    let mut stub = RankcastClient::new(channel(&grid, "receiver-1/api.sock").await);
    grid.ok("subscribe receiver-1 --position head --from now --count 0");
    let head: Position = grid.read("head").parse().unwrap();
    let holder = |started_us| Some(proto::Holder { name: "c".into(), started_us, ..Default::default() });
    let first = |run| {
        // Only the first run's start counts.
        let start = if run == 1 { Start::At(head.clone()) } else { Start::Now("north".into()) };
        let starts = vec![start.into()];
        tokio_stream::iter([proto::SubscribeRequest { starts, holder: holder(run), ..Default::default() }])
    };
    assert_eq!(stub.subscribe(first(1)).await.unwrap_err().code(), Code::InvalidArgument);
    let mut calls = Vec::new();
    for (run, expected) in [(1, (true, 2)), (2, (true, 2)), (3, (false, 2))] {
        let (mut call, mut events) = (stub.consume(first(run)).await.unwrap().into_inner(), Vec::new());
        let begin = loop {
            events.extend(call.message().await.unwrap().unwrap().events.into_iter().filter_map(|it| it.kind));
            if let Some(event::Kind::Begin(begin)) =
                events.iter().find(|it| matches!(it, event::Kind::Begin(_)))
            {
                break begin.clone();
            }
        };
        assert_eq!((events.iter().any(|it| matches!(it, event::Kind::NewConsumer(_))), begin.next), expected);
        let ack = |position| proto::AcknowledgeRequest {
            holder: holder(run),
            positions: vec![position],
            sync: true,
            ..Default::default()
        };
        let unsent = stub.acknowledge(ack(Position { next: 99, ..begin.clone() })).await;
        assert_eq!(unsent.unwrap_err().code(), Code::OutOfRange);
        if run == 2 {
            stub.acknowledge(ack(begin)).await.unwrap();
        }
        grid.publish("later");
        calls.push(call);
    }
    let end = loop {
        if let Err(end) = calls[0].message().await {
            break end;
        }
    };
    assert_eq!(end.code(), Code::Aborted);
}

#[test]
fn a_consumer_that_starts_at_a_fallback_which_takes_fewer_streams_goes_on_with_all() {
    let mut grid = crate::outages::two_streams();
    grid.edit("topology.toml", "name = \"receiver-2\"\n", "name = \"receiver-2\"\ntakes = [\"north\"]\n");
    grid.ok("topology apply --yes --all --wait 50s");
    let consume = "subscribe receiver-1 --fallback receiver-2 --consumer c --out box";
    let file = |grid: &Grid, stream: &str, seq: u64| grid.path(&format!("box/{stream}-{seq:020}.batch"));
    grid.pipe("publish source-2 --timeout 50s", b"first");
    grid.ok(&format!("{consume} --count 1"));
    fs::remove_file(file(&grid, "south", 1)).unwrap();
    grid.kill("receiver-1");
    let _consumer = spawn(&grid, consume);
    grid.publish("a");
    eventually("the fallback's stream", || file(&grid, "north", 1).exists());
    grid.start("receiver-1");
    grid.pipe("publish source-2 --timeout 50s", b"second");
    eventually("the other", || file(&grid, "south", 2).exists());
    assert!(!file(&grid, "south", 1).exists());
}

#[test]
fn a_command_that_leaves_a_child_running_is_answered_and_holds_up_no_other() {
    let grid = running();
    // The child ends with the test's folder at the latest.
    grid.write(
        "act",
        "#!/bin/sh\necho done\n(while [ -e held ]; do sleep 0.1; done; echo more; echo child >> acted) &\n",
    );
    grid.write("held", "");
    let _consumer = spawn(&grid, &format!("{CONSUME} --reply"));
    for _ in 0..2 {
        let replies = grid.pipe("publish source-1 --to receiver-1 --replies --timeout 50s", b"open");
        assert!(String::from_utf8(replies).unwrap().contains("done"));
    }
    fs::remove_file(grid.path("held")).unwrap();
    await_acted(&grid, "child");
}

#[test]
fn a_consumer_starts_from_the_position_file_of_two_streams() {
    let grid = crate::outages::two_streams();
    let publish =
        |word: &[u8]| [1, 2].map(|it| grid.pipe(&format!("publish source-{it} --timeout 50s"), word));
    publish(b"before");
    grid.ok("subscribe receiver-1 --from oldest --position at --count 2");
    publish(b"after");
    let from = grid.read("at");
    assert_eq!(
        grid.ok(&format!("subscribe receiver-1 --consumer c --exec cat --count 2 --from {from}")),
        "afterafter"
    );
}

#[test]
fn a_power_cut_leaves_no_first_lines_of_a_batch_in_the_output() {
    let grid = Grid::running();
    let subscribe = |more: &str| {
        let out = fs::File::options().create(true).append(true).open(grid.path("out")).unwrap();
        Running(
            grid.command(&format!("subscribe receiver-1 --from oldest --position at{more}"))
                .stdout(out)
                .spawn()
                .unwrap(),
        )
    };
    let publish = |batch: &[u8]| grid.pipe("publish source-1 --timeout 50s", batch);
    publish(b"one\ntwo\n");
    let subscriber = subscribe("");
    eventually("the save", || fs::read_to_string(grid.path("at")).is_ok_and(|it| it.ends_with("/2\n")));
    drop(subscriber);
    publish(b"three\nfour\n");
    publish(b"five\n");
    // The disk kept a part of the next write, and not the note of it.
    grid.write("out", "one\ntwo\nthree\n");
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
    grid.write("at.lock", grid.read("at.lock").replace(boot.trim(), "earlier"));
    assert!(subscribe(" --count 2").wait().success());
    assert_eq!(grid.read("out"), "one\ntwo\nthree\nfour\nfive\n");
}

#[tokio::test]
async fn the_gateways_consumer_begins_at_now_though_its_receiver_cannot_save() {
    let grid = running();
    grid.publish("old");
    fs::create_dir(grid.path("receiver-1/.consumers.new")).unwrap();
    let mut gateway =
        Subscriber::new(grid.endpoints(["receiver-1"]), [Start::Now("north".into())]).named("iec104");
    while !matches!(gateway.next().await.unwrap().kind, Kind::Begin(_)) {}
    grid.publish("a");
    assert_eq!(next_seq(&mut gateway).await, 2);
}
