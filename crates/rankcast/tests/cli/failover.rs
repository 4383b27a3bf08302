//! In a new deployment a standby takes over by itself, and publishers follow it.

use rankcast_client::{Client, Outcome, Publisher, proto::rankcast_client::RankcastClient};
use rustix::process::Signal;

use crate::{
    grid::{Grid, PATIENCE, eventually},
    outcomes::{Come, channel, open, stalled},
};

/// A mesh with the defaults, its writer and its standby. On a slow machine either may be the first to write.
fn running() -> (Grid, [&'static str; 2]) {
    let mut grid = Grid::empty();
    grid.ok(&format!("init . --address {}", grid.address));
    grid.start_all();
    grid.publish("first");
    eventually("a writer", || !grid.ok("status monitor").contains("north: no writer"));
    let is_first = grid.ok("status monitor").contains("north: source-1");
    (grid, if is_first { ["source-1", "standby-1"] } else { ["standby-1", "source-1"] })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_publisher_follows_a_takeover_and_operators_are_shown_who_writes() {
    let (mut grid, sources @ [writer, standby]) = running();
    let publisher = Publisher::builder("test", grid.endpoints(sources)).give_up_after(PATIENCE);
    let mut publisher = publisher.open().await.unwrap();
    grid.node(writer).signal(Signal::STOP);
    assert_eq!(publisher.send("second".into(), None).await.unwrap().await.unwrap().seq, Some(2));
    grid.node(writer).signal(Signal::CONT);
    assert_eq!(publisher.send("third".into(), None).await.unwrap().await.unwrap().seq, Some(3));
    grid.delivers("receiver-1", "first second third");

    let event = format!(r#""event":"takeover","stream":"north","source":"{standby}","from":"{writer}""#);
    eventually("the event", || grid.ok("events monitor").contains(&event));
    grid.kill(writer);
    eventually("the new writer", || grid.ok("status monitor").contains(&format!("north: {standby}")));
    grid.kill(standby);
    eventually("no writer", || grid.ok("status monitor").contains("north: no writer"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_offer_that_stalls_on_its_way_to_a_standby_stays_not_sent_when_that_takes_over() {
    for come in [Come::Headers, Come::Connection] {
        let (grid, [writer, standby]) = running();
        let stub = RankcastClient::new(channel(&grid, &format!("{standby}/api.sock")).await);
        let question = async {
            let mut client = Client::connect(&grid.endpoints([writer])[0]).await.unwrap();
            let outcome = client.outcome("", "shared", 1).await;
            assert!(matches!(outcome, Ok(Outcome::NotSent { .. })), "{outcome:?}");
            grid.node(writer).signal(Signal::KILL);
            grid.pipe(&format!("publish {standby} --timeout 50s"), b"second");
        };
        _ = stalled(stub, "shared", come, question).await;
        assert_eq!(open(&grid, standby).await.last_request(), 0, "{come:?}: it is committed");
    }
}

#[test]
fn a_publisher_that_lists_one_source_is_served_again_after_that_has_restarted() {
    let (mut grid, _) = running();
    grid.kill("source-1");
    grid.publish("second");
    grid.start("source-1");
    grid.pipe("publish source-1 --timeout 50s", b"third");
    grid.delivers("receiver-1", "first second third");
}
