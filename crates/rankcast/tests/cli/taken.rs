//! "Confirmed" is never said of a command that the application did not get, or left out.

use std::{io::Read, process::Stdio, time::Duration};

use rankcast_client::{
    Batch, Confirmer, Kind, Publisher, Start, Subscriber, Unconfirmed, Wait,
    proto::{self, rankcast_client::RankcastClient},
};
use rustix::process::Signal;

use crate::{
    grid::{Grid, PATIENCE, Running},
    outcomes::channel,
    receipts::failure,
};

/// Long enough for a false receipt to come.
const BRIEFLY: Duration = Duration::from_secs(2);

/// A deployment whose receivers are clearly older than its batches, so that they know all that they have sent of those.
pub fn settled() -> Grid {
    let grid = Grid::running();
    std::thread::sleep(2 * BRIEFLY);
    grid
}

pub fn confirmer(grid: &Grid) -> Confirmer {
    Confirmer::new("", grid.endpoints(["source-1", "standby-1"]))
}

pub fn has() -> Wait {
    Wait::of(["receiver-1"]).timeout(PATIENCE)
}

pub fn took() -> Wait {
    has().taken_by("breakers")
}

pub fn breakers<const N: usize>(grid: &Grid, receivers: [&str; N]) -> Subscriber {
    Subscriber::new(grid.endpoints(receivers), [Start::Oldest("north".into())]).named("breakers")
}

pub async fn next_batch(subscriber: &mut Subscriber) -> Batch {
    loop {
        if let Kind::Batch(batch) = subscriber.next().await.unwrap().kind {
            return batch;
        }
    }
}

fn lacking(seq: u64) -> Result<(), Unconfirmed> {
    Err(Unconfirmed::Lacking { seq, receivers: vec!["receiver-1".into()] })
}

fn left_out(seq: u64) -> Result<(), Unconfirmed> {
    Err(Unconfirmed::LeftOut { seq, receivers: vec!["receiver-1".into()], lacking: Vec::new() })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_that_lay_unread_when_its_consumer_moved_to_a_fallback_is_not_taken() {
    let grid = Grid::running();
    grid.pipe("publish source-1 --timeout 50s --format lines --to receiver-1", b"run\nnever run");
    let mut consumer = grid.command("subscribe receiver-1 --fallback receiver-2 --consumer breakers --exec");
    consumer.arg("cat; echo; while [ -e topology.toml ] && ! rm go 2>/dev/null; do sleep 0.1; done");
    let mut consumer = Running(consumer.stdout(Stdio::piped()).spawn().unwrap());
    consumer.prints("run");
    // The second command is to lie in the consumer's read-ahead.
    grid.ok("subscribe receiver-1 --from oldest --count 2");
    tokio::time::sleep(BRIEFLY / 4).await;
    grid.node("receiver-1").signal(Signal::STOP);
    // The client hands out nothing more once its states are a quarter of a second old.
    tokio::time::sleep(BRIEFLY).await;
    grid.write("go", "");
    grid.publish("later");
    consumer.prints("later");
    grid.node("receiver-1").signal(Signal::CONT);
    let confirmer = confirmer(&grid);
    assert_eq!(confirmer.wait(1, &took()).await, Ok(()));
    // The receiver may hear of what was passed over only at the client's next repeat, after 5 s.
    assert_eq!(confirmer.wait(2, &took().timeout(4 * BRIEFLY)).await, lacking(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_is_left_out_if_it_is_stale_or_too_old_unless_the_application_says_otherwise() {
    let grid = settled();
    let mut publisher = Publisher::temporary(grid.endpoints(["source-1"])).open().await.unwrap();
    let short = Some(Duration::from_millis(1));
    for valid_for in [short, short, None, None, None] {
        publisher.send("x".into(), valid_for).await.unwrap().await.unwrap();
    }
    tokio::time::sleep(Duration::from_millis(10)).await;
    let consumer = &mut breakers(&grid, ["receiver-1"]);
    assert!(next_batch(consumer).await.stale);
    next_batch(consumer).await.set_taken(true);
    assert!(!next_batch(consumer).await.is_fresh(Duration::ZERO));
    next_batch(consumer).await.set_taken(false);
    next_batch(consumer).await;
    consumer.reply("north", 1, "too late".into()).await.unwrap();
    consumer.ack().unwrap();
    for (seq, expected) in (1..).zip([left_out(1), Ok(()), left_out(3), left_out(4), Ok(())]) {
        assert_eq!(publisher.confirmer().wait(seq, &took()).await, expected);
    }
    assert_eq!(publisher.confirmer().replies(1, &took()).await.unwrap()[0].payload, "too late");
}

#[test]
fn publish_says_that_a_command_over_the_consumers_max_age_was_not_acted_on() {
    let grid = settled();
    let _strict = grid.spawn("subscribe receiver-1 --consumer breakers --max-age 1us --exec true");
    let _lenient = grid.spawn("subscribe receiver-2 --consumer breakers --max-age 1us --stale --exec true");
    let run = grid.run("publish source-1 --timeout 50s --taken-by breakers", b"x");
    assert!(
        !run.status.success() && run.err.contains("batch 1 was not acted on at receiver-1,"),
        "{}",
        run.err
    );
    assert!(!run.err.contains("receiver-2"), "{}", run.err);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plain_grpc_clients_acknowledgement_counts_where_the_receiver_is_sure() {
    let grid = Grid::running();
    for flags in ["--valid-for 1ms", "--to receiver-1", "--to receiver-1"] {
        grid.pipe(&format!("publish source-1 --timeout 50s {flags}"), b"x");
    }
    let mut stub = RankcastClient::new(channel(&grid, "receiver-1/api.sock").await);
    let holder =
        |started_us| Some(proto::Holder { name: "breakers".into(), started_us, ..Default::default() });
    let starts = vec![Start::Oldest("north".into()).into()];
    let first = proto::SubscribeRequest { starts, holder: holder(1), ..Default::default() };
    let mut replies = stub.consume(tokio_stream::once(first)).await.unwrap().into_inner();
    let (mut begin, mut last) = (proto::Position::default(), 0);
    while last < 3 {
        for event in replies.message().await.unwrap().unwrap().events {
            match event.kind.unwrap() {
                proto::event::Kind::Begin(position) => begin = position,
                proto::event::Kind::Batch(batch) => last = batch.seq,
                _ => {}
            }
        }
    }
    let mut acknowledge = async |run, next| {
        let positions = vec![proto::Position { next, last: None, ..begin.clone() }];
        stub.acknowledge(proto::AcknowledgeRequest { holder: holder(run), positions, ..Default::default() })
            .await
    };
    acknowledge(1, 3).await.unwrap();
    let confirmer = confirmer(&grid);
    assert_eq!(confirmer.wait(2, &took()).await, Ok(()));
    assert_eq!(confirmer.wait(1, &took().timeout(BRIEFLY)).await, lacking(1));
    // A later run has got past the third batch at another receiver.
    acknowledge(2, 4).await.unwrap();
    assert_eq!(confirmer.wait(3, &took().timeout(BRIEFLY)).await, lacking(3));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receiver_confirms_nothing_that_its_only_subscriber_has_yet_to_read() {
    let grid = Grid::running();
    let mut subscriber = Subscriber::new(grid.endpoints(["receiver-1"]), [Start::Oldest("north".into())]);
    grid.pipe("publish source-1 --timeout 50s --format chunks", &vec![0; 300 * 48_000]);
    next_batch(&mut subscriber).await;
    let confirmer = confirmer(&grid);
    assert_eq!(confirmer.wait(1, &has()).await, Ok(()));
    // The one lies in the client's buffer, and the other beyond all buffers.
    for seq in [2, 300] {
        assert_eq!(confirmer.wait(seq, &has().timeout(BRIEFLY)).await, lacking(seq));
    }
    drop(subscriber);
    assert_eq!(confirmer.wait(300, &has()).await, Ok(()));
}

#[test]
fn a_resumed_job_waits_for_the_batches_of_its_earlier_run_too() {
    let mut grid = Grid::running();
    grid.kill("receiver-2");
    let job = "publish source-1 --format lines --id job";
    grid.pipe(&format!("{job} --timeout 50s"), b"a\nb");
    let run = grid.run(&format!("{job} --resume --wait all --timeout 3s"), b"a\nb");
    assert!(
        !run.status.success() && run.err.contains("batch 1 is not confirmed by receiver-2"),
        "{}",
        run.err
    );
    grid.start("receiver-2");
    let out = grid.pipe(&format!("{job} --resume --wait all --timeout 50s"), b"a\nb\nc");
    assert_eq!(
        String::from_utf8(out).unwrap().replace("committed 3\n", ""),
        "confirmed 1\nconfirmed 2\nconfirmed 3\n"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receiver_that_is_named_beside_all_must_be_an_addressee() {
    let grid = Grid::running();
    grid.pipe("publish source-1 --timeout 50s --to receiver-1 --wait all,receiver-1", b"x");
    let refusal =
        confirmer(&grid).wait(1, &Wait::of(["all", "receiver-2"]).timeout(PATIENCE)).await.unwrap_err();
    assert!(refusal.to_string().contains("is not addressed to receiver-2"), "{refusal}");
    let refusal = failure(&grid, "--to receiver-1 --wait all,receiver-2");
    assert!(refusal.contains("nothing was sent: the job is not addressed to receiver-2"), "{refusal}");
}

#[test]
fn publish_gives_its_account_at_a_hangup_or_a_quit_unless_that_is_ignored() {
    let grid = Grid::running();
    for (signal, handling) in [(Signal::HUP, "default"), (Signal::QUIT, "default"), (Signal::HUP, "ignore")] {
        let mut command = std::process::Command::new("env");
        command.arg(format!("--{handling}-signal=HUP,QUIT")).arg(&grid.binary).current_dir(grid.path(""));
        command.args("publish source-1 --format lines --timeout 50s".split(' '));
        let spawned = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
        let (mut publish, mut err) = (Running(spawned.unwrap()), String::new());
        std::io::Write::write_all(publish.0.stdin.as_mut().unwrap(), b"a\n").unwrap();
        publish.prints("committed");
        publish.signal(signal);
        publish.0.stdin.take_if(|_| handling == "ignore");
        assert_eq!(publish.wait().code(), Some((handling == "default").into()));
        publish.0.stderr.take().unwrap().read_to_string(&mut err).unwrap();
        assert_eq!(err.contains("1 batches were committed, and none after"), handling == "default", "{err}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subscriber_that_joins_past_an_unread_batch_does_not_confirm_it() {
    let grid = Grid::running();
    let subscribe = |start| Subscriber::new(grid.endpoints(["receiver-1"]), [start]);
    let (mut slow, mut late) =
        (subscribe(Start::Oldest("north".into())), subscribe(Start::Now("north".into())));
    grid.publish("read");
    next_batch(&mut slow).await;
    grid.publish("unread");
    while !matches!(late.next().await.unwrap().kind, Kind::Begin(_)) {}
    drop(slow);
    assert_eq!(confirmer(&grid).wait(1, &has()).await, Ok(()));
    assert_eq!(confirmer(&grid).wait(2, &has().timeout(BRIEFLY)).await, lacking(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_that_an_earlier_run_may_have_acted_on_is_never_said_to_be_left_out() {
    let mut grid = settled();
    for (seq, restarts) in [(1, false), (2, true)] {
        grid.publish("x");
        next_batch(&mut breakers(&grid, ["receiver-1"])).await;
        if restarts {
            grid.kill("receiver-1");
            grid.start("receiver-1");
        }
        let mut successor = breakers(&grid, ["receiver-1"]);
        next_batch(&mut successor).await.set_taken(false);
        successor.ack().unwrap();
        while successor.flush().await.is_err() {}
        assert_eq!(confirmer(&grid).wait(seq, &has()).await, Ok(()));
        assert_eq!(confirmer(&grid).wait(seq, &took().timeout(BRIEFLY)).await, lacking(seq));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hung_subscriber_holds_receipts_back_though_its_unread_batches_are_recalled() {
    let grid = Grid::running();
    grid.publish("a b");
    let mut hung = [breakers(&grid, ["receiver-1"]), breakers(&grid, ["receiver-2/api.sock"])];
    for subscriber in &mut hung {
        next_batch(subscriber).await;
    }
    crate::grid::eventually("the order", || {
        grid.run("log expire north --before 3 --yes --all --wait 50s", b"").status.success()
    });
    grid.publish("c");
    for seq in [2, 3] {
        let receivers = vec!["receiver-1".into(), "receiver-2".into()];
        assert_eq!(
            confirmer(&grid).wait(seq, &Wait::all().timeout(BRIEFLY)).await,
            Err(Unconfirmed::Lacking { seq, receivers })
        );
    }
    for subscriber in &mut hung {
        assert_eq!(next_batch(subscriber).await.seq, 3);
    }
    assert_eq!(confirmer(&grid).wait(3, &Wait::all().timeout(PATIENCE)).await, Ok(()));
}
