//! Release 0.6.0 and today's build, side by side in one mesh. `.ci/upgrade` runs these.

use std::{
    env,
    fs::{self, File},
    io::{self, Write},
    mem,
    path::PathBuf,
    process::Stdio,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use rankcast_client::{Client, Error, Publisher};
use rankcast_protocol::status::Status;
use rankcast_wire::LinkFault;
use rustix::process::Signal;

use crate::grid::{Grid, NODES, PATIENCE, Running, eventually, noise};

/// The last step of an upgrade, which is refused while any node is left.
const NEWEST: &str = "format = 7\n";
const RECEIVERS: [&str; 2] = ["receiver-1", "receiver-2"];
/// The stream's sources and keepers, which go first.
const LOG: &str = "keeper-1 keeper-2 keeper-3 source-1 standby-1";
const OTHERS: &str = "relay-1 receiver-1 monitor relay-2 receiver-2";

fn released() -> PathBuf {
    env::var_os("RANKCAST_RELEASED").expect("RANKCAST_RELEASED names a release's binary").into()
}

/// A running mesh of the release, in which today's build is yet to be chosen.
fn released_mesh() -> (Grid, PathBuf) {
    let mut grid = Grid::empty();
    let today = mem::replace(&mut grid.binary, released());
    // These tests choose the writer.
    grid.ok(&format!("init . --address {} --manual-failover", grid.address));
    grid.start_all();
    (grid, today)
}

fn status(grid: &Grid, node: &str) -> Status {
    serde_json::from_str(&grid.ok(&format!("status {node} --json"))).unwrap()
}

/// The release's own `publish`, which never pauses, and its `subscribe` at each receiver. That leaves out a command
/// whose age is unknown or too high, so the ages are tested too.
struct Load {
    publisher: Running,
    subscribers: [Running; 2],
    /// The bytes given to the publisher so far, which are what each subscriber must write.
    given: Arc<AtomicU64>,
    stop: Arc<AtomicBool>,
    feeder: JoinHandle<Vec<u8>>,
}

impl Load {
    fn start(grid: &Grid) -> Self {
        let subscribers = RECEIVERS.map(|receiver| {
            let mut subscribe = grid.command(&format!("subscribe {receiver} --from oldest --format framed"));
            Running(
                subscribe
                    .stdout(File::create(grid.path(&format!("{receiver}.got"))).unwrap())
                    .spawn()
                    .unwrap(),
            )
        });
        let mut publish = grid.command(
            "publish source-1 --standby standby-1 --format framed --valid-for 60s --timeout 60s --quiet",
        );
        let mut publisher = Running(publish.stdin(Stdio::piped()).spawn().unwrap());
        let mut input = publisher.0.stdin.take().unwrap();
        let (given, stop) = (Arc::new(AtomicU64::new(0)), Arc::new(AtomicBool::new(false)));
        let (count, stopped) = (given.clone(), stop.clone());
        let feeder = thread::spawn(move || {
            let mut sent = Vec::new();
            for size in [48_000, 14, 900, 49_152, 1, 7_000, 30]
                .into_iter()
                .cycle()
                .take_while(|_| !stopped.load(Relaxed))
            {
                let batch = [&(size as u32).to_be_bytes()[..], &noise(size)].concat();
                input.write_all(&batch).unwrap();
                sent.extend(batch);
                count.store(sent.len() as u64, Relaxed);
                thread::sleep(Duration::from_millis(10));
            }
            sent
        });
        Self { publisher, subscribers, given, stop, feeder }
    }

    /// Waits until a receiver's subscriber has some batches that are yet to be given.
    fn reaches(&self, grid: &Grid, receiver: &str) {
        let wanted = self.given.load(Relaxed) + 500_000;
        let got = || fs::metadata(grid.path(&format!("{receiver}.got"))).unwrap().len();
        eventually(&format!("new batches at {receiver}"), || got() >= wanted);
    }

    /// Repair alone would deliver too, so this asks for decoded receptions, as the monitor hears of them.
    fn flows_live(&self, grid: &Grid) {
        RECEIVERS.iter().for_each(|receiver| self.reaches(grid, receiver));
        let receptions = || {
            let nodes = status(grid, "monitor").nodes;
            RECEIVERS
                .map(|name| nodes.iter().find(|node| node.name == name)?.counters.get("receptions").copied())
        };
        // A first change may be only the news of earlier ones.
        for _ in 0..2 {
            let before = receptions();
            eventually("the live path", || {
                receptions().iter().zip(before).all(|(&now, before)| now.is_some() && now != before)
            });
        }
    }

    /// Checks that each subscriber got exactly what was given.
    fn finish(mut self, grid: &Grid) {
        self.stop.store(true, Relaxed);
        let sent = self.feeder.join().unwrap();
        assert!(self.publisher.wait().success());
        for (receiver, mut subscriber) in RECEIVERS.into_iter().zip(self.subscribers) {
            let got = || fs::read(grid.path(&format!("{receiver}.got"))).unwrap();
            eventually(&format!("the last batch at {receiver}"), || got().len() >= sent.len());
            subscriber.signal(Signal::TERM);
            assert!(subscriber.wait().success() && got() == sent, "at {receiver}");
        }
    }
}

/// Applies a version, which every node must take, and checks that nobody is suspected.
fn applies(grid: &Grid, step: usize) {
    grid.edit("topology.toml", &format!("rate = {}", 2000 - step), &format!("rate = {}", 1999 - step));
    grid.ok("topology apply --yes --all --wait 50s");
    let Status { named, suspected, bad_links, .. } = status(grid, "monitor");
    assert_eq!((named, suspected), (vec![], vec![]));
    assert!(bad_links.iter().all(|bad| bad.kind != LinkFault::FalsePackets), "{bad_links:?}");
}

fn is_refused_for(grid: &Grid, node: &str) {
    let draft = grid.read("topology.toml");
    grid.write("topology.toml", format!("{NEWEST}{draft}"));
    grid.fails("topology apply --yes", node);
    grid.write("topology.toml", draft);
}

fn upgrade<'a>(upgrade_log: impl FnOnce(&mut Grid), others: impl Iterator<Item = &'a str>) {
    let (mut grid, today) = released_mesh();
    let load = Load::start(&grid);
    grid.binary = today;
    load.flows_live(&grid);
    LOG.split(' ').for_each(|node| is_refused_for(&grid, node));
    upgrade_log(&mut grid);
    load.flows_live(&grid);
    applies(&grid, 0);
    // The release's relays and receivers must follow a new writer too.
    grid.ok("takeover standby-1");
    load.flows_live(&grid);

    for (step, node) in (1..).zip(others) {
        eprintln!("upgrading {node}");
        is_refused_for(&grid, node);
        grid.kill(node);
        // Whatever is published meanwhile must be fetched across the two builds.
        RECEIVERS
            .iter()
            .filter(|&&receiver| receiver != node)
            .for_each(|receiver| load.reaches(&grid, receiver));
        grid.start(node);
        load.flows_live(&grid);
        applies(&grid, step);
    }
    grid.write("topology.toml", format!("{NEWEST}{}", grid.read("topology.toml")));
    grid.ok("topology apply --yes --all --wait 50s");
    load.flows_live(&grid);
    grid.ok("takeover source-1");
    load.flows_live(&grid);
    load.finish(&grid);
    for node in NODES.split(' ') {
        let events = grid.ok(&format!("events {node}"));
        for fault in [
            "named",
            "suspected",
            "refused",
            "false_packets",
            "handshake",
            "disk_damaged",
            "disk_unusable",
            "log_diverged",
        ] {
            assert!(!events.contains(&format!(":\"{fault}\"")), "{node}: {events}");
        }
    }
}

#[test]
#[ignore = "needs a release's binary"]
fn a_loaded_mesh_is_upgraded_with_its_log_first() {
    let together = |grid: &mut Grid| {
        grid.kill(LOG);
        grid.start(LOG);
    };
    upgrade(together, OTHERS.split(' '));
}

#[test]
#[ignore = "needs a release's binary"]
fn nothing_is_lost_if_the_log_is_upgraded_one_node_at_a_time() {
    let in_turn = |nodes: Vec<&'static str>| {
        move |grid: &mut Grid| {
            for node in nodes {
                grid.kill(node);
                grid.start(node);
                // This gives the two builds time to meet.
                thread::sleep(Duration::from_secs(2));
            }
        }
    };
    thread::scope(|scope| {
        scope.spawn(|| upgrade(in_turn(LOG.split(' ').collect()), OTHERS.rsplit(' ')));
        upgrade(in_turn(LOG.rsplit(' ').collect()), OTHERS.rsplit(' '));
    });
}

#[test]
#[ignore = "needs a release's binary"]
fn commands_from_before_the_logs_upgrade_keep_their_ages_at_the_releases_receivers() {
    let (mut grid, today) = released_mesh();
    let publish = "publish source-1 --format lines --valid-for 1h --timeout 50s";
    grid.pipe(publish, b"before");
    grid.delivers("receiver-1", "before");
    grid.binary = today;
    grid.kill(LOG);
    grid.start(LOG);
    grid.pipe(publish, b"after");
    let events = grid.ok("subscribe receiver-1 --from oldest --format json --count 2");
    assert_eq!(events.matches(r#""stale":false"#).count(), 2, "{events}");
}

/// The release's source loses its quorum with a command on its way, which keeper-3 has stored and may have a commit mark for.
/// The source is upgraded so many `seconds` after the keepers.
fn a_command_outlasts_a_halt(is_marked: bool, seconds: u64) {
    let (mut grid, today) = released_mesh();
    let publish = "publish source-1 --standby standby-1 --format lines --quiet";
    let publish = format!("{publish} --valid-for {0}s --timeout {0}s", seconds + 56);
    let mut publisher = Running(grid.command(&publish).stdin(Stdio::piped()).spawn().unwrap());
    let mut input = publisher.0.stdin.take().unwrap();
    let mut subscribers = RECEIVERS
        .map(|receiver| grid.spawn(&format!("subscribe {receiver} --from oldest --format json --count 2")));
    writeln!(input, "before").unwrap();
    subscribers.iter_mut().for_each(|subscriber| subscriber.prints(r#""stale":false"#));

    // Nothing shows how far a commit has come, so each step gets ample time.
    let step = || thread::sleep(Duration::from_millis(200));
    grid.kill("keeper-1");
    grid.node(if is_marked { "keeper-3" } else { "keeper-2" }).signal(Signal::STOP);
    writeln!(input, "across").unwrap();
    step();
    grid.node("keeper-2").signal(Signal::STOP);
    grid.node("keeper-3").signal(Signal::CONT);
    step();
    grid.kill("keeper-2 keeper-3");
    grid.binary = today;
    grid.start("keeper-1 keeper-2 keeper-3");
    thread::sleep(Duration::from_secs(seconds));
    grid.kill("source-1");
    grid.start("source-1");

    drop(input);
    assert!(publisher.wait().success());
    for mut subscriber in subscribers {
        assert!(subscriber.wait().success());
        let events = io::read_to_string(subscriber.0.stdout.take().unwrap()).unwrap();
        assert!(events.contains(r#""stale":false"#), "{events}");
    }
}

#[test]
#[ignore = "needs a release's binary"]
fn a_command_that_was_only_stored_when_the_upgrade_halted_the_log_keeps_its_age() {
    a_command_outlasts_a_halt(false, 4);
}

#[test]
#[ignore = "needs a release's binary"]
fn a_command_that_was_marked_but_unsent_when_the_upgrade_halted_the_log_keeps_its_age() {
    a_command_outlasts_a_halt(true, 4);
}

#[test]
#[ignore = "needs a release's binary"]
fn either_builds_commands_resume_from_the_others_position_at_every_stage_of_an_upgrade() {
    let (mut grid, today) = released_mesh();
    for (stage, nodes) in [None, Some(LOG), Some(OTHERS), None].into_iter().enumerate() {
        grid.binary = today.clone();
        if let Some(nodes) = nodes {
            grid.kill(nodes);
            grid.start(nodes);
        } else if stage > 0 {
            grid.write("topology.toml", format!("{NEWEST}{}", grid.read("topology.toml")));
            eventually("the format", || {
                grid.run("topology apply --yes --all --wait 50s", b"").status.success()
            });
        }
        for (turn, binary) in [released(), today.clone()].into_iter().enumerate() {
            grid.binary = binary;
            let batch = format!("{stage}.{turn}");
            grid.pipe("publish source-1 --timeout 50s", batch.as_bytes());
            let run = grid.run("subscribe receiver-1 --from oldest --position at --count 1 --exec cat", b"");
            assert!(run.status.success() && run.out == batch.as_bytes(), "{batch}: {}", run.err);
        }
    }
}

#[tokio::test]
#[ignore = "needs a release's binary"]
async fn a_publisher_gives_up_on_time_when_an_older_source_has_no_keepers() {
    let (mut grid, _) = released_mesh();
    grid.publish("first");
    let began = Instant::now();
    let mut publisher = loop {
        let publisher = Publisher::builder("test", grid.endpoints(["source-1"]));
        match publisher.give_up_after(Duration::from_secs(1)).open().await {
            Ok(publisher) => break publisher,
            Err(error) => assert!(began.elapsed() < PATIENCE, "{error}"),
        }
    };
    grid.kill("keeper-1 keeper-2 keeper-3");
    let began = Instant::now();
    publisher.send("second".into(), None).await.unwrap().await.unwrap_err();
    assert!(began.elapsed() < Duration::from_millis(1500), "it gave up after {:?}", began.elapsed());
}

#[tokio::test]
#[ignore = "needs a release's binary"]
async fn what_an_older_source_may_commit_behind_a_refused_batch_is_not_reported_as_not_sent() {
    let (grid, _) = released_mesh();
    let mut first = crate::outcomes::open(&grid, "source-1").await;
    grid.ok("takeover standby-1");
    grid.pipe("publish standby-1 --id shared", b"other");
    grid.ok("takeover source-1");
    for receipt in crate::outcomes::offer_three(&mut first).await.into_iter().skip(1) {
        let request = receipt.request;
        if let Err(Error::NotSent(_)) = receipt.await {
            let mut source = Client::connect(&grid.endpoints(["source-1"])[0]).await.unwrap();
            assert!(source.last_request("", "shared").await.unwrap() < request);
        }
    }
}

#[test]
#[ignore = "needs a release's binary"]
fn groups_change_through_the_releases_monitor_once_the_log_is_upgraded() {
    let (mut grid, today) = released_mesh();
    grid.binary = today;
    grid.kill(LOG);
    grid.start(LOG);
    for (from, to) in
        [("name = \"receiver-1\"\n", "name = \"receiver-1\"\ngroups = ['east']\n"), ("'east'", "'west'")]
    {
        grid.edit("topology.toml", from, to);
        grid.ok("topology apply --yes --all --wait 20s");
    }
}
