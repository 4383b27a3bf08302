//! Publishing through a real source, to its keepers' disks: in a stream, and one batch at a time.

use std::{
    io::{BufRead, BufReader, Write},
    path::Path,
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rankcast_client::{
    Endpoint, Publisher,
    proto::{self, outcome},
};
use tokio::{runtime::Runtime, sync::mpsc};
use tokio_stream::wrappers::UnboundedReceiverStream;

use crate::{Running, new_grid, noise, plain_stub, rankcast, row};

/// As many batches as the service lets await their outcome at any rate.
pub const WINDOW: usize = 256;

/// Publishes `count` copies of a batch, of which `window` may await their outcome, and says how long that took.
type Interface = fn(&Runtime, &Path, &Bytes, usize, usize) -> Duration;

pub fn run(runtime: &Runtime) {
    let interfaces: [(_, Interface); _] =
        [("plain gRPC", plain), ("Rust client", client), ("command line", command)];
    for (manner, rate, window, count) in [("stream", 1_000_000, WINDOW, 3_000), ("in turn", 2_000, 1, 200)] {
        for (name, interface) in interfaces {
            let grid = new_grid(rate);
            let _running = Running::up(grid.path(), "");
            // Relays and receivers may be left behind, and get a moment to catch up.
            let run = |payload: &Bytes| {
                thread::sleep(Duration::from_millis(300));
                interface(runtime, grid.path(), payload, count, window)
            };
            row(&format!("{manner}, {name}"), |size| {
                let slowest = (0..3).map(|_| run(&noise(size))).max().unwrap();
                format!("{:.0}", count as f64 / slowest.as_secs_f64())
            });
        }
    }
}

/// A generated stub with its library's default settings, and one offer to a request.
pub fn plain(runtime: &Runtime, grid: &Path, payload: &Bytes, count: usize, window: usize) -> Duration {
    runtime.block_on(async {
        // The Rust client waits until the source is the writer.
        let last = open(grid, 1).await.last_request();
        let (requests, outgoing) = mpsc::unbounded_channel();
        let publisher = Some(proto::Publisher { stream: String::new(), id: "bench".into() });
        let open = Some(proto::Open { publisher, instance: 1, ..Default::default() });
        requests.send(proto::PublishRequest { open, offers: Vec::new() }).unwrap();
        let mut stub = plain_stub(&grid.join("source-1")).await;
        let mut replies = stub.publish(UnboundedReceiverStream::new(outgoing)).await.unwrap().into_inner();
        let (start, mut offered, mut committed) = (Instant::now(), 0, 0);
        while committed < count {
            while offered < count.min(committed + window) {
                offered += 1;
                let offer = proto::Offer {
                    to: Vec::new(),
                    made_us: None,
                    request: last + offered as u64,
                    payload: payload.clone(),
                    valid_for_ms: None,
                };
                requests.send(proto::PublishRequest { open: None, offers: vec![offer] }).unwrap();
            }
            for outcome in replies.message().await.unwrap().unwrap().outcomes {
                assert!(matches!(outcome.kind, Some(outcome::Kind::Committed(_))), "{outcome:?}");
                committed += 1;
            }
        }
        start.elapsed()
    })
}

async fn open(grid: &Path, window: usize) -> Publisher {
    Publisher::builder("bench", [Endpoint::local(grid.join("source-1"))]).window(window).open().await.unwrap()
}

fn client(runtime: &Runtime, grid: &Path, payload: &Bytes, count: usize, window: usize) -> Duration {
    runtime.block_on(async {
        let mut publisher = open(grid, window).await;
        let start = Instant::now();
        for _ in 1..count {
            publisher.send(payload.clone(), None).await.unwrap();
        }
        publisher.send(payload.clone(), None).await.unwrap().await.unwrap();
        start.elapsed()
    })
}

fn command(_: &Runtime, grid: &Path, payload: &Bytes, count: usize, window: usize) -> Duration {
    let mut command = rankcast(grid, &format!("publish source-1 --format chunks --size {}", payload.len()));
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut input, mut lines) =
        (child.stdin.take().unwrap(), BufReader::new(child.stdout.take().unwrap()).lines());
    let mut carry = |count: usize| {
        for step in 0..count + window - 1 {
            if step < count {
                input.write_all(payload).unwrap();
            }
            if step >= window - 1 {
                assert!(lines.next().unwrap().unwrap().starts_with("committed"));
            }
        }
    };
    // The first batch waits for the command to start.
    carry(1);
    let start = Instant::now();
    carry(count);
    let took = start.elapsed();
    drop(input);
    assert!(child.wait().unwrap().success());
    took
}
