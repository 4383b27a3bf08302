//! A run that keeps positions has no `now`, so no lost position and no new stream makes it skip a batch.

use std::fs;

use rankcast_client::{
    Error, Kind, Start, Subscriber,
    proto::{self, rankcast_client::RankcastClient},
};

use crate::{
    consumers::{CONSUME, acted, await_acted, running, spawn},
    grid::{PATIENCE, eventually},
    outages::two_streams,
    outcomes::channel,
};

const KEEP: &str = "subscribe receiver-1 --position at --exec ./act";
const WAY_OUT: &str = "--from now --count 0";

#[test]
fn now_is_saved_once_and_then_refused() {
    for command in [CONSUME, KEEP] {
        let grid = running();
        grid.publish("old");
        grid.fails(&format!("{command} --from now --count 1"), WAY_OUT);
        let mut begin = grid.command(&format!("{} {WAY_OUT}", command.replace(" --exec ./act", "")));
        assert!(begin.output().unwrap().status.success());
        grid.publish("a");
        // A position that is there stays.
        grid.ok(&format!("{command} {WAY_OUT}"));
        grid.fails(&format!("{command} --from now"), WAY_OUT);
        let run = grid.run(&format!("{command} --count 1"), b"");
        assert!(run.status.success() && !run.err.contains("may repeat"), "{}", run.err);
        assert_eq!(acted(&grid), "a");
    }
}

#[test]
fn a_run_that_began_at_now_skips_nothing_though_its_position_is_lost() {
    for (command, file, notice) in
        [(CONSUME, "receiver-1/consumers", "the consumer is new here"), (KEEP, "at", "holds no position")]
    {
        let mut grid = running();
        grid.publish("old");
        grid.ok(&format!("{command} {WAY_OUT}"));
        grid.publish("a");
        grid.kill("receiver-1");
        fs::remove_file(grid.path(file)).unwrap();
        grid.start("receiver-1");
        let _run = spawn(&grid, command);
        await_acted(&grid, "a");
        assert_eq!(acted(&grid), "old a");
        eventually("the notice", || grid.read("notices").contains(notice));
    }
}

#[test]
fn now_is_not_called_saved_while_the_receiver_cannot_save() {
    let grid = running();
    fs::create_dir(grid.path("receiver-1/.consumers.new")).unwrap();
    grid.fails(&format!("{CONSUME} {WAY_OUT}"), "position is not saved");
}

#[test]
fn now_is_not_saved_while_a_fallback_that_may_hold_a_position_is_away() {
    let (mut grid, consume) = (running(), format!("{CONSUME} --fallback receiver-2"));
    grid.publish("a b");
    grid.ok("subscribe receiver-2 --consumer c --exec true --count 1");
    grid.kill("receiver-2");
    grid.fails(&format!("{consume} {WAY_OUT}"), "nothing is saved");
    grid.start("receiver-2");
    grid.ok(&format!("{consume} {WAY_OUT}"));
    grid.ok(&format!("{consume} --count 1"));
    assert_eq!(acted(&grid), "b");
}

async fn refusal(subscriber: &mut Subscriber) -> String {
    loop {
        match tokio::time::timeout(PATIENCE, subscriber.next()).await.unwrap() {
            Err(Error::Refused(reason)) => return reason,
            other => _ = other.unwrap(),
        }
    }
}

#[tokio::test]
async fn a_consumer_with_no_position_is_refused_now_by_the_library_and_by_the_receiver() {
    let mut grid = two_streams();
    grid.kill("receiver-2");
    let now = |stream: &str| Start::Now(stream.into());
    let named = |start| Subscriber::new(grid.endpoints(["receiver-1", "receiver-2"]), [start]).named("c");
    assert!(refusal(&mut named(now("north"))).await.contains(WAY_OUT));
    grid.ok(&format!("subscribe receiver-1 --consumer c --stream north {WAY_OUT}"));
    let mut holder = named(now("north"));
    while !matches!(holder.next().await.unwrap().kind, Kind::Begin(_)) {}

    let first = proto::SubscribeRequest {
        starts: vec![now("north").into(), now("south").into()],
        holder: Some(proto::Holder { name: "c".into(), started_us: 1, ..Default::default() }),
        ..Default::default()
    };
    let mut stub = RankcastClient::new(channel(&grid, "receiver-1/api.sock").await);
    let refused = stub.consume(tokio_stream::once(first)).await.unwrap_err();
    assert!(refused.code() == tonic::Code::FailedPrecondition && refused.message().contains("south"));
    assert_eq!(holder.flush().await, Ok(()));

    holder.add([now("south")]);
    assert!(refusal(&mut holder).await.contains(WAY_OUT));
}

#[test]
fn a_consumer_reads_an_old_stream_and_a_new_one_though_its_receiver_cannot_save() {
    let grid = two_streams();
    let publish =
        |word: &[u8]| [1, 2].map(|it| grid.pipe(&format!("publish source-{it} --timeout 50s"), word));
    publish(b"a");
    grid.ok("subscribe receiver-1 --consumer c --stream north --exec true --count 1");
    eventually("its last save", || fs::create_dir(grid.path("receiver-1/.consumers.new")).is_ok());
    publish(b"b");
    grid.write("ran", "");
    let _consumer = spawn(&grid, "subscribe receiver-1 --consumer c --exec cat>>ran");
    eventually("both streams", || grid.read("ran").len() == 3);
    assert_eq!(grid.read("ran").matches('b').count(), 2);
}

#[test]
fn positions_with_a_line_for_the_oldest_leave_out_no_other_stream() {
    let grid = two_streams();
    grid.publish("old");
    grid.ok(&format!("subscribe receiver-1 --stream north --position at {WAY_OUT}"));
    grid.pipe("publish source-2 --timeout 50s", b"south");
    grid.publish("north");
    let read = grid.ok(&format!("subscribe receiver-1 --count 2 --from {}oldest", grid.read("at")));
    assert!(["north\nsouth\n", "south\nnorth\n"].contains(&&*read), "{read}");
}

#[test]
fn a_run_from_now_gets_no_older_batch_of_a_stream_that_was_made_beyond_a_cut() {
    const SOUTH: &str = "source-2 standby-2 keeper-4 keeper-5 keeper-6";
    let mut grid = two_streams();
    // A stream is made and used where the receiver cannot hear of it.
    grid.kill("relay-1 relay-2");
    grid.edit("topology.toml", "name = \"south\"", "name = \"east\"");
    grid.ok("topology apply --yes --wait 0s --via source-2 --give-up south");
    eventually("the new stream", || grid.ok("status source-2").contains("east"));
    grid.pipe("publish source-2 --timeout 50s", b"old");
    grid.kill(SOUTH);
    grid.start("relay-1 relay-2");
    grid.write("ran", "");
    let _run = spawn(&grid, "subscribe receiver-1 --from now --exec cat>>ran");
    eventually("its state", || grid.read("notices").contains("north: live"));
    std::thread::sleep(std::time::Duration::from_secs(4));
    grid.start(SOUTH);
    eventually("the stream's beginning", || grid.read("notices").contains("east: begins at"));
    grid.pipe("publish source-2 --timeout 50s", b"new");
    eventually("the new batch", || grid.read("ran").contains("new"));
    assert_eq!(grid.read("ran"), "new");
}
