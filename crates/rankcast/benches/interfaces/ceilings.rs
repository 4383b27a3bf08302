//! The most that each interface moves. Every batch is compared with what it should be.

use std::{
    env, fs,
    io::{BufReader, BufWriter, Read, Write},
    path::Path,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rankcast_client::{Endpoint, Kind, Publisher, Start, Subscriber, proto};
use rankcast_embed::{Delivery, Feed};
use rankcast_node::{Folder, Handle};
use tokio::runtime::Runtime;

use crate::{STAND_IN, committing, new_grid, noise, plain_stub, rankcast, row, stand_in};

const COUNT: usize = 20_000;

pub fn run(runtime: &Runtime) {
    let scratch = new_grid(1_000_000);
    let grid = scratch.path();
    let embedded =
        rankcast_node::start(Folder::open(grid.join("receiver-2")).unwrap(), stand_in::hooks(grid)).unwrap();
    let services = ["source-1", "receiver-1"].map(|node| {
        let service = Command::new(env::current_exe().unwrap()).current_dir(grid).env(STAND_IN, node).spawn();
        while !grid.join(node).join("api.sock").exists() {
            thread::sleep(Duration::from_millis(10));
        }
        service.unwrap()
    });
    let rates = |name: &str, run: &dyn Fn(&Bytes) -> Duration| {
        row(name, |size| {
            let payload = noise(size);
            fs::write(grid.join(stand_in::PAYLOAD), &payload).unwrap();
            let slowest = (0..3).map(|_| run(&payload)).max().unwrap();
            format!("{:.0}", COUNT as f64 / slowest.as_secs_f64())
        });
    };
    rates("subscribe, embedded", &|payload| timed(|| read_embedded(&embedded.handle(), payload)));
    rates("subscribe, plain gRPC", &|payload| timed(|| runtime.block_on(read_plain(grid, payload))));
    rates("subscribe, Rust client", &|payload| {
        timed(|| runtime.block_on(read_client(&grid.join("receiver-1"), payload)))
    });
    rates("subscribe, Rust client by gRPC", &|payload| {
        timed(|| runtime.block_on(read_client(&grid.join("receiver-1/api.sock"), payload)))
    });
    rates("subscribe, command line", &|payload| timed(|| read_command(grid, payload)));
    rates("consume, plain gRPC", &|payload| timed(|| runtime.block_on(consume_plain(grid, payload))));
    rates("consume, Rust client", &|payload| timed(|| runtime.block_on(consume_client(grid, payload))));
    rates("consume, --out", &|payload| consume_command(grid, payload, "--out"));
    rates("consume, --exec", &|payload| consume_command(grid, payload, "--exec"));
    rates("publish, Rust client", &|payload| {
        timed(|| runtime.block_on(write_client(&grid.join("source-1"), payload)))
    });
    rates("publish, Rust client by gRPC", &|payload| {
        timed(|| runtime.block_on(write_client(&grid.join("source-1/api.sock"), payload)))
    });
    rates("publish, plain gRPC", &|payload| {
        committing::plain(runtime, grid, payload, COUNT, committing::WINDOW)
    });
    rates("publish, command line", &|payload| timed(|| write_command(grid, payload)));
    for (language, variable, arguments) in
        [("Python", "PYTHON", &["-c", include_str!("client.py")][..]), ("C", "C_CLIENT", &[])]
    {
        let Some(program) = env::var_os(variable) else { continue };
        let run = |node, consumer| self_timed(Command::new(&program).args(arguments), node, consumer, grid);
        rates(&format!("subscribe, {language}"), &|_| run("receiver-1", None));
        rates(&format!("consume, {language}"), &|_| run("receiver-1", Some(new_name())));
        rates(&format!("publish, {language}"), &|_| run("source-1", None));
    }
    for mut service in services {
        service.kill().and_then(|()| service.wait()).unwrap();
    }
}

fn timed(work: impl FnOnce()) -> Duration {
    let start = Instant::now();
    work();
    start.elapsed()
}

fn read_embedded(node: &Handle, payload: &Bytes) {
    let mut feed = Feed::new(node, [("north", rankcast_embed::Start::Now)]).unwrap();
    for _ in 0..=COUNT {
        if let Delivery::Batch { batch, .. } = feed.recv().unwrap().delivery {
            assert!(batch.payload() == payload);
        }
    }
}

async fn read_plain(grid: &Path, payload: &Bytes) {
    let starts = vec![Start::Now("north".into()).into()];
    let requests = tokio_stream::iter([proto::SubscribeRequest { starts, ..Default::default() }]);
    let mut replies =
        plain_stub(&grid.join("receiver-1")).await.subscribe(requests).await.unwrap().into_inner();
    let mut count = 0;
    while count < COUNT {
        for event in replies.message().await.unwrap().unwrap().events {
            if let Some(proto::event::Kind::Batch(batch)) = event.kind {
                assert!(batch.payload == payload);
                count += 1;
            }
        }
    }
}

async fn read_client(node: &Path, payload: &Bytes) {
    let mut subscriber = Subscriber::new([Endpoint::local(node)], [Start::Now("north".into())]);
    for _ in 0..=COUNT {
        if let Kind::Batch(batch) = subscriber.next().await.unwrap().kind {
            assert!(batch.payload == payload);
        }
    }
}

fn read_command(grid: &Path, payload: &Bytes) {
    let mut command =
        rankcast(grid, &format!("subscribe receiver-1 --from now --format raw --count {COUNT}"));
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let (mut output, mut batch) = (BufReader::new(child.stdout.take().unwrap()), vec![0; payload.len()]);
    for _ in 0..COUNT {
        output.read_exact(&mut batch).unwrap();
        assert!(batch == *payload);
    }
    assert!(child.wait().unwrap().success());
}

/// A name that no run has used.
fn new_name() -> String {
    format!("{:x}", getrandom::u64().unwrap())
}

/// Acknowledges each reply, and waits for the answer.
async fn consume_plain(grid: &Path, payload: &Bytes) {
    let holder = Some(proto::Holder { name: new_name(), started_us: 1, ..Default::default() });
    let starts = vec![Start::Oldest("north".into()).into()];
    let first = proto::SubscribeRequest { starts, holder: holder.clone(), ..Default::default() };
    let mut stub = plain_stub(&grid.join("receiver-1")).await;
    let mut replies = stub.consume(tokio_stream::iter([first])).await.unwrap().into_inner();
    let (mut position, mut count) = (proto::Position::default(), 0);
    while count < COUNT {
        for event in replies.message().await.unwrap().unwrap().events {
            match event.kind {
                Some(proto::event::Kind::Begin(begin)) => position = begin,
                Some(proto::event::Kind::Batch(proto::Batch { seq, history, payload: got, .. })) => {
                    assert!(got == payload);
                    (position.next, position.last) = (seq + 1, Some(proto::LastBatch { seq, history }));
                    count += 1;
                }
                _ => {}
            }
        }
        let (holder, positions) = (holder.clone(), vec![position.clone()]);
        stub.acknowledge(proto::AcknowledgeRequest {
            holder,
            positions,
            sync: count >= COUNT,
            ..Default::default()
        })
        .await
        .unwrap();
    }
}

/// Acknowledges each batch.
async fn consume_client(grid: &Path, payload: &Bytes) {
    let receivers = [Endpoint::local(grid.join("receiver-1"))];
    let mut subscriber = Subscriber::new(receivers, [Start::Oldest("north".into())]).named(new_name());
    for _ in 0..COUNT + 2 {
        if let Kind::Batch(batch) = subscriber.next().await.unwrap().kind {
            assert!(batch.payload == payload);
            subscriber.ack().unwrap();
        }
    }
    subscriber.flush().await.unwrap();
}

/// A file or a process for each batch is slow, so this takes a fiftieth of them, and scales the time.
fn consume_command(grid: &Path, payload: &Bytes, output: &str) -> Duration {
    let (name, count) = (new_name(), COUNT / 50);
    let mut command =
        rankcast(grid, &format!("subscribe receiver-1 --consumer {name} --count {count} {output}"));
    command.arg(if output == "--out" { name.clone() } else { format!("cmp - {}", stand_in::PAYLOAD) });
    let took = timed(|| assert!(command.output().unwrap().status.success()));
    if let Ok(files) = fs::read_dir(grid.join(&name)) {
        assert_eq!(
            files.filter(|file| fs::read(file.as_ref().unwrap().path()).unwrap() == *payload).count(),
            count
        );
        fs::remove_dir_all(grid.join(&name)).unwrap();
    }
    took * 50
}

async fn write_client(node: &Path, payload: &Bytes) {
    let mut publisher = Publisher::builder("bench", [Endpoint::local(node)]).open().await.unwrap();
    for _ in 1..COUNT {
        publisher.send(payload.clone(), None).await.unwrap();
    }
    let last = publisher.send(payload.clone(), None).await.unwrap();
    assert_eq!(last.await.unwrap().seq, Some(COUNT as u64));
}

fn write_command(grid: &Path, payload: &Bytes) {
    let mut command =
        rankcast(grid, &format!("publish source-1 --quiet --format chunks --size {}", payload.len()));
    let mut child = command.stdin(Stdio::piped()).spawn().unwrap();
    let mut input = BufWriter::new(child.stdin.take().unwrap());
    (0..COUNT).for_each(|_| input.write_all(payload).unwrap());
    drop(input);
    assert!(child.wait().unwrap().success());
}

/// The client times itself, which leaves out an interpreter's start.
fn self_timed(client: &mut Command, node: &str, consumer: Option<String>, grid: &Path) -> Duration {
    let client = client.current_dir(grid).args([node, &COUNT.to_string()]).args(consumer);
    let seconds = String::from_utf8(client.stderr(Stdio::inherit()).output().unwrap().stdout).unwrap();
    Duration::from_secs_f64(seconds.trim().parse().unwrap())
}
