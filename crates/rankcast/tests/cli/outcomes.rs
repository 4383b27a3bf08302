//! What a publisher is told stays true, when calls stall and when two programs have one id.

use std::{fs, os::unix::fs::symlink, sync::Arc, time::Duration};

use hyper_util::rt::TokioIo;
use rankcast_client::{
    Client, Outcome, Publisher,
    proto::{self, rankcast_client::RankcastClient},
    transport::ShortPath,
};
use rustix::process::Signal;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        UnixListener, UnixStream,
        unix::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::mpsc,
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::{Code, Status, Streaming, transport::Channel};

use crate::grid::{Grid, PATIENCE, eventually, noise};

/// A connection for plain gRPC.
pub async fn channel(grid: &Grid, socket: &str) -> Channel {
    let socket = Arc::new(ShortPath::new(&grid.path(socket)).unwrap());
    let connect = tower::service_fn(move |_| {
        let socket = socket.clone();
        async move { UnixStream::connect(&*socket).await.map(TokioIo::new) }
    });
    Channel::from_static("http://localhost").connect_with_connector(connect).await.unwrap()
}

pub async fn open(grid: &Grid, source: &str) -> Publisher {
    Publisher::builder("shared", grid.endpoints([source])).give_up_after(PATIENCE).open().await.unwrap()
}

async fn client(grid: &Grid) -> Client {
    Client::connect(&grid.endpoints(["source-1"])[0]).await.unwrap()
}

pub async fn offer_three(publisher: &mut Publisher) -> Vec<rankcast_client::Receipt> {
    let mut receipts = Vec::new();
    for step in ["open breaker", "open isolator", "close earth switch"] {
        receipts.push(publisher.send(step.into(), None).await.unwrap());
    }
    receipts
}

#[tokio::test]
async fn no_batch_is_sent_behind_one_whose_number_another_program_took() {
    for others in ["other", "other\nopen isolator"] {
        let mut grid = Grid::running();
        let mut first = open(&grid, "source-1").await;
        grid.node("source-1").signal(Signal::STOP);
        let receipts = offer_three(&mut first).await;
        // The publisher's task runs on this thread.
        sleep(Duration::from_millis(100)).await;
        grid.ok("takeover standby-1");
        grid.pipe("publish standby-1 --format lines --id shared", others.as_bytes());
        grid.kill("source-1");
        grid.start("source-1");
        grid.ok("takeover source-1");
        for receipt in receipts {
            receipt.await.unwrap_err();
        }
        assert_eq!(client(&grid).await.last_request("", "shared").await, Ok(others.lines().count() as u64));
    }
}

#[tokio::test]
async fn nor_on_a_call_that_stayed_open_while_another_source_was_the_writer() {
    let grid = Grid::running();
    let mut first = open(&grid, "source-1").await;
    grid.ok("takeover standby-1");
    grid.pipe("publish standby-1 --id shared", b"other");
    grid.ok("takeover source-1");
    for receipt in offer_three(&mut first).await {
        receipt.await.unwrap_err();
    }
    assert_eq!(client(&grid).await.last_request("", "shared").await, Ok(1));
}

/// How much of a call has come when it stalls.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Come {
    Connection,
    Headers,
    Open,
}

/// Makes a call with one offer, whose rest comes only after `question`. It returns how the call ended.
pub async fn stalled(
    mut stub: RankcastClient<Channel>,
    id: &str,
    come: Come,
    question: impl Future,
) -> Result<(), Status> {
    let (requests, outgoing) = mpsc::unbounded_channel();
    let publisher = Some(proto::Publisher { id: id.into(), ..Default::default() });
    let mut open = Some(proto::Open { publisher, ..Default::default() });
    let mut other = stub.clone();
    let mut call = std::pin::pin!(async { other.publish(UnboundedReceiverStream::new(outgoing)).await });
    let mut replies = None;
    if come == Come::Open {
        requests.send(proto::PublishRequest { open: open.take(), offers: Vec::new() }).unwrap();
        replies = Some((&mut call).await.unwrap());
    } else if come == Come::Headers {
        assert!(timeout(Duration::from_millis(50), &mut call).await.is_err());
    }
    // A connection keeps its order, so what was sent has come.
    stub.describe(proto::DescribeRequest {}).await.unwrap();
    question.await;
    let offers = vec![proto::Offer { request: 1, payload: "stalled".into(), ..Default::default() }];
    _ = requests.send(proto::PublishRequest { open, offers });
    drop(requests);
    let mut replies = if let Some(replies) = replies { replies } else { call.await? }.into_inner();
    while replies.message().await?.is_some() {}
    Ok(())
}

#[tokio::test]
async fn a_stalled_offer_is_not_committed_after_an_answer_that_left_it_out() {
    let grid = Grid::running();
    grid.publish("first");
    let stub = async || RankcastClient::new(channel(&grid, "source-1/api.sock").await);
    for come in [Come::Open, Come::Headers, Come::Connection] {
        for (method, same_connection) in
            [("outcome", false), ("last", false), ("check", false), ("last", true), ("outcome", true)]
        {
            // On the asker's own connection, a call that comes after the answer was made after it.
            if same_connection && come == Come::Connection {
                continue;
            }
            let (id, own) = (format!("{come:?} {method} {same_connection}"), stub().await);
            let mut asker = if same_connection { own.clone() } else { stub().await };
            let name = proto::Publisher { id: id.clone(), ..Default::default() };
            let question = async {
                let publisher = Some(name.clone());
                if method == "outcome" {
                    let outcome = asker.get_outcome(proto::OutcomeRequest { publisher, request: 1 }).await;
                    assert!(matches!(outcome.unwrap().into_inner().into(), Outcome::NotSent { .. }));
                } else if method == "last" {
                    assert_eq!(asker.get_last_request(name).await.unwrap().into_inner().request, 0);
                } else {
                    let nothing = proto::CheckSentRequest { publisher, ..Default::default() };
                    asker.check_sent(tokio_stream::once(nothing)).await.unwrap();
                }
            };
            let end = stalled(own.clone(), &id, come, question).await;
            assert_eq!(client(&grid).await.last_request("", &id).await, Ok(0), "{id}");
            let end = end.unwrap_err();
            assert!(
                end.code() == Code::Unavailable || std::error::Error::source(&end).is_some(),
                "{id}: {end}"
            );
        }
    }
}

/// Behind a proxy, the call that is open on the asker's connection may be another program's.
#[tokio::test]
async fn a_check_that_names_no_instance_gives_no_answer_that_a_stalled_offer_could_undo() {
    let grid = Grid::running();
    grid.publish("first");
    let mut proxy = RankcastClient::new(channel(&grid, "source-1/api.sock").await);
    let publisher = Some(proto::Publisher { id: "shared".into(), ..Default::default() });
    let nothing = tokio_stream::once(proto::CheckSentRequest { publisher, ..Default::default() });
    let own = proxy.clone();
    let check = async {
        let refusal = proxy.check_sent(nothing).await.unwrap_err();
        assert!(refusal.code() == Code::FailedPrecondition && refusal.message().contains("name `instance`"));
    };
    stalled(own, "shared", Come::Open, check).await.unwrap();
    assert_eq!(client(&grid).await.last_request("", "shared").await.unwrap(), 1);
}

/// A call of a plain gRPC client.
struct PlainCall {
    requests: mpsc::UnboundedSender<proto::PublishRequest>,
    replies: Streaming<proto::PublishReply>,
    /// The source's clock, and ours when that came.
    clocks: (u64, Instant),
}

impl PlainCall {
    fn publisher() -> Option<proto::Publisher> {
        Some(proto::Publisher { id: "older".into(), ..Default::default() })
    }

    async fn open(mut stub: RankcastClient<Channel>) -> Self {
        let (requests, outgoing) = mpsc::unbounded_channel();
        let open =
            proto::Open { publisher: Self::publisher(), instance: 7, clock: true, ..Default::default() };
        requests.send(proto::PublishRequest { open: Some(open), offers: Vec::new() }).unwrap();
        let mut replies = stub.publish(UnboundedReceiverStream::new(outgoing)).await.unwrap().into_inner();
        let clocks = (replies.message().await.unwrap().unwrap().clock_us.unwrap(), Instant::now());
        Self { requests, replies, clocks }
    }

    fn made_now(&self) -> Option<u64> {
        Some(self.clocks.0 + self.clocks.1.elapsed().as_micros() as u64)
    }

    /// Offers request 1 once for each of these dates.
    async fn offer(&mut self, dates: &[Option<u64>]) -> Result<Outcome, Status> {
        let offer = proto::Offer { request: 1, payload: "command".into(), ..Default::default() };
        let offers = dates.iter().map(|&made_us| proto::Offer { made_us, ..offer.clone() }).collect();
        self.requests.send(proto::PublishRequest { open: None, offers }).unwrap();
        self.outcome().await
    }

    async fn outcome(&mut self) -> Result<Outcome, Status> {
        loop {
            if let Some(outcome) = self.replies.message().await?.unwrap().outcomes.pop() {
                return Ok(outcome.into());
            }
        }
    }
}

#[tokio::test]
async fn a_client_that_names_no_instance_may_check_before_each_opening() {
    let grid = Grid::running();
    grid.publish("first");
    let mut stub = RankcastClient::new(channel(&grid, "source-1/api.sock").await);
    let check = proto::CheckSentRequest { publisher: PlainCall::publisher(), ..Default::default() };
    stub.check_sent(tokio_stream::once(check)).await.unwrap();
    assert_eq!(PlainCall::open(stub).await.offer(&[None]).await.unwrap(), Outcome::Committed(Some(2)));
}

#[tokio::test]
async fn a_healthy_publisher_goes_on_through_questions_about_it() {
    let grid = Grid::running();
    let (mut publisher, mut asker) = (open(&grid, "source-1").await, client(&grid).await);
    for request in 1..=5 {
        assert!(matches!(asker.outcome("", "shared", request).await, Ok(Outcome::NotSent { .. })));
        let receipt = publisher.send("command".into(), None).await.unwrap();
        asker.last_request("", "shared").await.unwrap();
        assert_eq!(receipt.await.unwrap().seq, Some(request));
    }
}

/// Serves the source's socket as `far`, a tenth of a second's round trip away.
fn move_away(grid: &Grid) {
    async fn pass(mut from: OwnedReadHalf, mut to: OwnedWriteHalf) {
        let (line, mut arrivals) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
        tokio::spawn(async move {
            while let Some((due, bytes)) = arrivals.recv().await {
                sleep_until(due).await;
                _ = to.write_all(&bytes).await;
            }
        });
        let mut bytes = [0; 4096];
        while let Ok(len @ 1..) = from.read(&mut bytes).await {
            _ = line.send((Instant::now() + Duration::from_millis(50), bytes[..len].into()));
        }
    }
    let [far, source] = ["far", "source-1/api.sock"].map(|name| ShortPath::new(&grid.path(name)).unwrap());
    let listener = UnixListener::bind(&far).unwrap();
    tokio::spawn(async move {
        while let (Ok((client, _)), Ok(source)) =
            (listener.accept().await, UnixStream::connect(&source).await)
        {
            let (client, source) = (client.into_split(), source.into_split());
            tokio::spawn(pass(client.0, source.1));
            tokio::spawn(pass(source.0, client.1));
        }
    });
}

#[tokio::test]
async fn no_pace_of_questions_starves_a_publisher_that_is_far_away() {
    let grid = Grid::running();
    grid.publish("first");
    move_away(&grid);
    let watch = async |request: Option<u64>| {
        let mut asker = client(&grid).await;
        loop {
            match request {
                Some(request) => _ = asker.outcome("", "shared", request).await,
                None if asker.last_request("", "shared").await == Ok(20) => return,
                None => {}
            }
            sleep(Duration::from_millis(5)).await;
        }
    };
    let publish = async {
        let mut publisher = open(&grid, "far").await;
        for request in 1..=20 {
            let receipt = publisher.send("command".into(), None).await.unwrap();
            assert_eq!(receipt.await.unwrap().seq, Some(request + 1));
        }
    };
    tokio::select! {
        _ = async { tokio::join!(publish, watch(None)) } => {}
        () = watch(Some(99)) => unreachable!(),
    }
}

#[tokio::test]
async fn a_publisher_gives_up_on_time_when_its_source_has_no_keepers() {
    // Each try takes 2 s to fail, so counting from the first and looking only at each would take 8 s.
    const GIVE_UP: Duration = Duration::from_millis(4500);
    let mut grid = Grid::running();
    grid.publish("first");
    let publisher = Publisher::builder("test", grid.endpoints(["source-1"])).give_up_after(GIVE_UP);
    let mut publisher = publisher.open().await.unwrap();
    grid.kill("keeper-1 keeper-2");
    let began = Instant::now();
    let error = publisher.send("second".into(), None).await.unwrap().await.unwrap_err();
    let waited = began.elapsed().as_secs_f64();
    assert!((4.4..6.0).contains(&waited), "{waited}");
    assert!(error.to_string().contains("keepers"), "{error}");
}

#[tokio::test]
async fn so_does_one_with_a_short_timeout() {
    let mut grid = Grid::running();
    grid.publish("first");
    let publisher = Publisher::builder("test", grid.endpoints(["source-1"]));
    let mut publisher = publisher.give_up_after(Duration::from_millis(500)).open().await.unwrap();
    grid.kill("keeper-1 keeper-2 keeper-3");
    let began = Instant::now();
    publisher.send("second".into(), None).await.unwrap().await.unwrap_err();
    assert!(began.elapsed() < Duration::from_millis(1500), "a short timeout is overrun");
}

#[tokio::test]
async fn a_short_timeout_leaves_time_for_a_standby() {
    let grid = Grid::running();
    grid.publish("first");
    let publisher = Publisher::builder("test", grid.endpoints(["source-1", "standby-1"]));
    let mut publisher = publisher.give_up_after(Duration::from_millis(2800)).open().await.unwrap();
    grid.ok("takeover standby-1");
    grid.pipe("publish standby-1 --timeout 50s", b"second");
    grid.node("source-1").signal(Signal::STOP);
    assert_eq!(publisher.send("third".into(), None).await.unwrap().await.unwrap().seq, Some(3));
}

#[tokio::test]
async fn a_publisher_that_reconnects_waits_behind_its_own_offers_for_longer_than_its_timeout() {
    let mut grid = Grid::with_rate(20);
    grid.start_all();
    grid.publish("first");
    let [near, far] = ["proxy", "source-1/api.sock"].map(|name| ShortPath::new(&grid.path(name)).unwrap());
    let (listener, (reset, mut resets)) = (UnixListener::bind(&near).unwrap(), mpsc::unbounded_channel());
    tokio::spawn(async move {
        while let (Ok((mut client, _)), Ok(mut source)) =
            (listener.accept().await, UnixStream::connect(&far).await)
        {
            tokio::select! {
                _ = tokio::io::copy_bidirectional(&mut client, &mut source) => {}
                Some(()) = resets.recv() => {}
            }
        }
    });
    let publisher =
        Publisher::builder("test", grid.endpoints(["proxy"])).give_up_after(Duration::from_secs(4));
    let (mut publisher, mut receipts) = (publisher.open().await.unwrap(), Vec::new());
    for _ in 0..180 {
        receipts.push(publisher.send(noise(48_000).into(), None).await.unwrap());
    }
    for (place, receipt) in receipts.into_iter().enumerate() {
        receipt.await.unwrap();
        if place == 40 {
            reset.send(()).unwrap();
        }
    }
}

#[tokio::test]
async fn a_request_that_was_committed_before_a_rename_is_not_called_not_sent() {
    let grid = Grid::running();
    grid.pipe("publish source-1 --id ems --timeout 50s", b"first");
    grid.edit("topology.toml", "name = \"north\"", "name = \"east\"");
    grid.ok("topology apply --yes --give-up north --all --wait 50s");
    grid.publish("second");
    let outcome = client(&grid).await.outcome("", "ems", 1).await;
    assert!(matches!(outcome, Ok(rankcast_client::Outcome::Unknown { .. })), "{outcome:?}");
}

#[tokio::test]
async fn an_idle_publisher_outlasts_an_outage() {
    const GIVE_UP: Duration = Duration::from_secs(5);
    let mut grid = Grid::running();
    grid.publish("first");
    let publisher = Publisher::builder("test", grid.endpoints(["source-1"])).give_up_after(GIVE_UP);
    let mut publisher = publisher.open().await.unwrap();
    grid.kill("source-1");
    sleep(GIVE_UP + Duration::from_secs(1)).await;
    grid.start("source-1");
    grid.publish("second");
    assert_eq!(publisher.send("third".into(), None).await.unwrap().await.unwrap().seq, Some(3));
}

#[tokio::test]
async fn a_publisher_that_returns_leaves_its_replacement_alone() {
    for sent in [0, 1] {
        let mut grid = Grid::running();
        symlink("source-1", grid.path("way")).unwrap();
        let mut old = open(&grid, "way").await;
        grid.kill("source-1");
        let receipt = old.send("old".into(), None).await.unwrap();
        grid.ok("takeover standby-1");
        let mut new = open(&grid, "standby-1").await;
        for _ in 0..sent {
            new.send("new".into(), None).await.unwrap().await.unwrap();
        }
        fs::remove_file(grid.path("way")).and_then(|()| symlink("standby-1", grid.path("way"))).unwrap();
        assert!(receipt.await.unwrap_err().to_string().contains("another program"));
        assert_eq!(new.send("new".into(), None).await.unwrap().await.unwrap().seq, Some(sent + 1));
    }
}

async fn commit(publisher: &mut Publisher) {
    publisher.send("command".into(), None).await.unwrap().await.unwrap();
}

/// A program that lies idle at source-1, and the one that has replaced it at the standby.
async fn replaced(grid: &Grid) -> [Publisher; 2] {
    let old = open(grid, "source-1").await;
    grid.ok("takeover standby-1");
    let new = Publisher::builder("shared", grid.endpoints(["standby-1", "source-1"]));
    [old, new.give_up_after(PATIENCE).open().await.unwrap()]
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_that_lies_idle_at_the_former_writer() {
    let mut grid = Grid::running();
    let [_old, mut new] = replaced(&grid).await;
    commit(&mut new).await;
    // It tries source-1 next.
    grid.kill("standby-1");
    grid.start("standby-1");
    commit(&mut new).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_program_at_a_former_writer_yields_though_neither_has_sent_anything() {
    let mut grid = Grid::running();
    let [mut old, mut new] = replaced(&grid).await;
    grid.kill("standby-1");
    grid.start("standby-1");
    commit(&mut new).await;
    async { old.send("stale".into(), None).await?.await }.await.unwrap_err();
    commit(&mut new).await;
}

#[tokio::test]
async fn a_replaced_program_does_not_get_back_in_after_a_failback() {
    let grid = Grid::running();
    let old = Publisher::builder("shared", grid.endpoints(["source-1", "standby-1"]));
    let mut old = old.give_up_after(PATIENCE).open().await.unwrap();
    commit(&mut old).await;
    grid.ok("takeover standby-1");
    let new = Publisher::builder("shared", grid.endpoints(["standby-1", "source-1"]));
    let mut new = new.give_up_after(PATIENCE).open().await.unwrap();
    // The old program's task runs on this thread, so it meets the new one's call at what is by then a former writer.
    grid.ok("takeover source-1");
    let error = async { old.send("stale".into(), None).await?.await }.await.unwrap_err();
    assert!(error.to_string().contains("another program"), "{error}");
    commit(&mut new).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn even_if_a_restart_of_the_log_makes_that_the_writer_again() {
    let mut grid = Grid::running();
    let [_old, mut new] = replaced(&grid).await;
    commit(&mut new).await;
    let keepers = "keeper-1 keeper-2 keeper-3";
    grid.kill(&format!("{keepers} standby-1"));
    keepers.split(' ').for_each(|keeper| fs::remove_dir_all(grid.path(keeper).join("data")).unwrap());
    grid.start(keepers);
    grid.ok("log restart north --yes --give-up north --wait 2s");
    grid.pipe("publish source-1 --timeout 50s", b"other");
    commit(&mut new).await;
}

async fn temporary(grid: &Grid) -> Publisher {
    Publisher::temporary(grid.endpoints(["source-1"])).give_up_after(PATIENCE).open().await.unwrap()
}

async fn displace_temporary_ids(grid: &Grid) {
    let run = async |_| commit(&mut temporary(grid).await).await;
    futures_util::StreamExt::for_each_concurrent(futures_util::stream::iter(0..1024), 32, run).await;
}

#[tokio::test]
async fn a_retry_is_not_sent_again_if_its_id_is_forgotten_after_its_call_opened() {
    let grid = Grid::running();
    let mut stub = RankcastClient::new(channel(&grid, "source-1/api.sock").await);
    let mut calls = Vec::new();
    for last in [1, 2] {
        let id = format!("tmp~{last}");
        grid.pipe(&format!("publish source-1 --format lines --timeout 50s --id {id}"), &b"a\n".repeat(last));
        let (requests, outgoing) = mpsc::unbounded_channel();
        let publisher = Some(proto::Publisher { id, ..Default::default() });
        let open = Some(proto::Open { publisher, ..Default::default() });
        requests.send(proto::PublishRequest { open, offers: Vec::new() }).unwrap();
        let mut replies = stub.publish(UnboundedReceiverStream::new(outgoing)).await.unwrap().into_inner();
        let opened = replies.message().await.unwrap().unwrap().opened.unwrap();
        assert_eq!(opened.request, last as u64);
        calls.push((opened, requests, replies));
    }
    displace_temporary_ids(&grid).await;
    for (opened, requests, mut replies) in calls {
        let offers =
            vec![proto::Offer { request: opened.request, payload: "a".into(), ..Default::default() }];
        requests.send(proto::PublishRequest { open: None, offers }).unwrap();
        let outcome = replies.message().await.unwrap().unwrap().outcomes.remove(0).into();
        assert!(matches!(outcome, Outcome::Unknown { .. }), "{opened:?}: {outcome:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_publisher_that_the_log_has_forgotten_goes_on_after_a_takeover() {
    for is_frozen in [false, true] {
        let grid = Grid::running_with_manual_failover();
        let idle = Publisher::temporary(grid.endpoints(["source-1", "standby-1"]));
        let mut idle = idle.give_up_after(PATIENCE).open().await.unwrap();
        commit(&mut idle).await;
        displace_temporary_ids(&grid).await;
        if is_frozen {
            grid.node("source-1").signal(Signal::STOP);
        }
        grid.ok("takeover standby-1");
        grid.pipe("publish standby-1 --timeout 50s", b"other");
        let sent = idle.send("command".into(), None).await.unwrap().await.unwrap();
        assert_eq!(sent.seq, Some(1027));
    }
}

#[tokio::test]
async fn a_job_does_not_resume_under_a_temporary_id_that_the_log_has_forgotten() {
    let grid = Grid::running();
    let resume = "publish source-1 --format lines --timeout 50s --id tmp~job --resume";
    grid.pipe(resume, b"a\n");
    assert_eq!(grid.pipe(resume, b"a\nb\n"), b"committed 2\n");
    displace_temporary_ids(&grid).await;

    let run = grid.run(resume, b"a\nb\nc\n");
    assert!(run.status.code() == Some(1) && run.err.contains("nothing was sent"), "{}", run.err);
    let last = client(&grid).await.last_request("", "tmp~job").await;
    assert!(matches!(last, Err(rankcast_client::Error::Refused(_))), "{last:?}");
    // These have certainly sent nothing.
    temporary(&grid).await.skip_sent(tokio_stream::empty()).await.unwrap();
    grid.pipe("publish source-1 --timeout 50s --id lasting --resume", b"a");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_offer_that_stalls_while_a_takeover_is_under_way_stays_not_sent() {
    let keepers = "keeper-1 keeper-2 keeper-3";
    for come in [Come::Headers, Come::Connection] {
        let mut grid = Grid::running();
        grid.publish("first");
        grid.kill(&format!("standby-1 {keepers}"));
        grid.start("standby-1");
        let mut order = grid.spawn("takeover standby-1");
        eventually("the order", || grid.read("nodes.log").contains("takeover ordered"));
        let stub = RankcastClient::new(channel(&grid, "standby-1/api.sock").await);
        let question = async {
            grid.node("standby-1").signal(Signal::STOP);
            grid.start(keepers);
            grid.publish("second");
            let outcome = client(&grid).await.outcome("", "shared", 1).await;
            assert!(matches!(outcome, Ok(Outcome::NotSent { .. })), "{outcome:?}");
            grid.node("standby-1").signal(Signal::CONT);
            // On a slow machine the order runs out.
            if !order.wait().success() {
                grid.ok("takeover standby-1");
            }
        };
        _ = stalled(stub, "shared", come, question).await;
        assert_eq!(open(&grid, "standby-1").await.last_request(), 0, "{come:?}: it is committed");
    }
}

/// A mesh whose standby has taken over, and connections that were made to it while it did.
async fn connect_during_a_takeover() -> (Grid, Vec<RankcastClient<Channel>>) {
    let (keepers, began) = ("keeper-1 keeper-2 keeper-3", Instant::now());
    loop {
        let mut grid = Grid::running();
        grid.publish("first");
        grid.kill(&format!("standby-1 {keepers}"));
        grid.start("standby-1");
        let mut order = grid.spawn("takeover standby-1");
        eventually("the order", || grid.read("nodes.log").contains("takeover ordered"));
        let mut stubs = Vec::new();
        for _ in 0..2 {
            let mut stub = RankcastClient::new(channel(&grid, "standby-1/api.sock").await);
            stub.describe(proto::DescribeRequest {}).await.unwrap();
            stubs.push(stub);
        }
        grid.start(keepers);
        // On a slow machine the order runs out before the keepers are up.
        if order.wait().success() {
            return (grid, stubs);
        }
        assert!(began.elapsed() < PATIENCE, "no takeover succeeds");
    }
}

#[tokio::test]
async fn a_connection_made_during_a_takeover_serves_an_offer_that_shows_that_it_is_later() {
    let (_grid, mut stubs) = connect_during_a_takeover().await;
    let mut call = PlainCall::open(stubs.remove(0)).await;
    call.offer(&[None, call.made_now()]).await.unwrap_err();
    let mut call = PlainCall::open(stubs.remove(0)).await;
    assert_eq!(call.offer(&[call.made_now()]).await.unwrap(), Outcome::Committed(Some(2)));
}
