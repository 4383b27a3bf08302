//! An embedded receiver's reader gets every batch once, whichever node fails.

use std::future::poll_fn;

use rankcast_client::Publisher;
use rankcast_embed::{Delivery, Receiver, Start};
use tokio::time::timeout;

use crate::{
    grid::{Grid, PATIENCE, eventually},
    taken::{confirmer, has},
};

fn payload(seq: u64) -> Vec<u8> {
    seq.to_le_bytes().repeat(1 + seq as usize * 37 % 2000)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_restarts_with_its_receiver_misses_and_repeats_nothing_while_other_nodes_fail() {
    let mut grid = Grid::running();
    grid.kill("receiver-1");
    let mut publisher =
        Publisher::builder("p", grid.endpoints(["source-1", "standby-1"])).open().await.unwrap();
    let (mut start, mut next) = (Start::Oldest, 1);
    let faults = ["relay-1", "source-1", "relay-1 relay-2", "keeper-1", "source-1 relay-2"];
    for (round, nodes) in (0..).zip(faults) {
        // Another test's child holds the last receiver's lock and port, from its fork until its exec.
        let mut started = None;
        eventually("its start", || {
            started = Receiver::start(grid.path("receiver-1")).inspect_err(|cause| eprintln!("{cause}")).ok();
            started.is_some()
        });
        let receiver = started.unwrap();
        let mut feed = receiver.feed([("north", start)]).unwrap();
        for seq in 40 * round + 1..=40 * round + 40 {
            publisher.send(payload(seq).into(), None).await.map(drop).unwrap();
            if seq % 40 == 20 {
                grid.kill(nodes);
            }
        }
        grid.start(nodes);
        // It leaves some unread for the next run.
        while next <= 40 * round + 30 {
            match timeout(PATIENCE, poll_fn(|context| feed.poll_recv(context)))
                .await
                .unwrap()
                .unwrap()
                .delivery
            {
                Delivery::Batch { batch, .. } => {
                    assert!(batch.seq() == next && *batch.payload() == payload(next), "at {next}");
                    next += 1;
                    start = Start::After { deployment: feed.deployment(), next, history: feed.history() };
                }
                other => assert!(!matches!(other, Delivery::Gap { .. }), "{other:?}"),
            }
        }
        assert_eq!(confirmer(&grid).wait(next - 1, &has()).await, Ok(()));
    }
}
