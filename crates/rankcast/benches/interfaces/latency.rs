//! One batch at a time through a real mesh: to the keepers' disks, through a relay, to a receiver.

use std::{
    io::{Read, Write},
    path::Path,
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rankcast_client::{Endpoint, Kind, Publisher, Start, Subscriber};
use rankcast_embed::{Delivery, Receiver};
use tokio::runtime::Runtime;

use crate::{Running, new_grid, noise, rankcast, row};

const SAMPLES: usize = 500;
const PAUSE: Duration = Duration::from_millis(2);
/// Long enough for a subscription from `now` to begin.
const SETTLE: Duration = Duration::from_secs(1);

pub fn run(runtime: &Runtime) {
    let scratch = new_grid(2_000);
    let grid = scratch.path();
    let receiver = Receiver::start(grid.join("receiver-2")).unwrap();
    let _running = Running::up(grid, "--without receiver-2");
    let open = Publisher::builder("bench", [Endpoint::local(grid.join("source-1"))]).open();
    let mut publisher = runtime.block_on(open).unwrap();

    let mut feed = receiver.feed([("north", rankcast_embed::Start::Now)]).unwrap();
    thread::sleep(SETTLE);
    percentiles("Rust client to embedded", |payload| {
        runtime.block_on(async {
            publisher.send(payload, None).await.unwrap();
            loop {
                let event = std::future::poll_fn(|context| feed.poll_recv(context)).await;
                if let Delivery::Batch { batch, .. } = event.unwrap().delivery {
                    return batch.payload().clone();
                }
            }
        })
    });
    drop(feed);

    let mut subscriber =
        Subscriber::new([Endpoint::local(grid.join("receiver-1"))], [Start::Now("north".into())]);
    runtime.block_on(async { while !matches!(subscriber.next().await.unwrap().kind, Kind::Begin(_)) {} });
    percentiles("Rust client to Rust client", |payload| {
        runtime.block_on(async {
            publisher.send(payload, None).await.unwrap();
            loop {
                if let Kind::Batch(batch) = subscriber.next().await.unwrap().kind {
                    return batch.payload;
                }
            }
        })
    });
    drop(subscriber);

    between_commands(grid);
}

fn between_commands(grid: &Path) {
    let mut publish =
        rankcast(grid, "publish source-1 --quiet --format framed").stdin(Stdio::piped()).spawn().unwrap();
    let mut subscribe = rankcast(grid, "subscribe receiver-1 --from now --format raw");
    let mut subscribe = subscribe.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    thread::sleep(SETTLE);
    percentiles("command to command", |payload| {
        let frame = [&(payload.len() as u32).to_be_bytes()[..], &payload].concat();
        publish.stdin.as_mut().unwrap().write_all(&frame).unwrap();
        let mut batch = vec![0; payload.len()];
        subscribe.stdout.as_mut().unwrap().read_exact(&mut batch).unwrap();
        batch.into()
    });
    subscribe.kill().and_then(|()| subscribe.wait()).unwrap();
    assert!(publish.wait().unwrap().success());
}

fn percentiles(name: &str, mut carry: impl FnMut(Bytes) -> Bytes) {
    row(name, |size| {
        let mut sample = || {
            thread::sleep(PAUSE);
            let (payload, start) = (noise(size), Instant::now());
            assert!(carry(payload.clone()) == payload);
            start.elapsed().as_micros()
        };
        let mut samples: Vec<_> = (0..SAMPLES).map(|_| sample()).collect();
        samples.sort();
        format!("{}, {}", samples[SAMPLES / 2], samples[SAMPLES * 99 / 100])
    });
}
