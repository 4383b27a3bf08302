//! Offers that were dated by a source's clock, when that may since have stood still.

use rankcast_client::proto::{self, rankcast_client::RankcastClient};
use tokio::sync::mpsc;
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::Code;

use crate::{
    grid::{Grid, eventually},
    outcomes::channel,
};

#[tokio::test]
async fn a_call_takes_no_dated_offer_after_a_time_in_which_no_keeper_watched_the_clock() {
    let mut grid = Grid::running();
    // A plain call does not wait long for keepers that are slow to start.
    grid.publish("first");
    let (requests, outgoing) = mpsc::unbounded_channel();
    let publisher = Some(proto::Publisher { id: "dated".into(), ..Default::default() });
    let open = Some(proto::Open { publisher, clock: true, ..Default::default() });
    requests.send(proto::PublishRequest { open, offers: Vec::new() }).unwrap();
    let mut stub = RankcastClient::new(channel(&grid, "source-1/api.sock").await);
    let mut replies = stub.publish(UnboundedReceiverStream::new(outgoing)).await.unwrap().into_inner();
    let made_us = replies.message().await.unwrap().unwrap().clock_us;

    let stops = |grid: &Grid| {
        let status: serde_json::Value = serde_json::from_str(&grid.ok("status source-1 --json")).unwrap();
        status["nodes"][0]["counters"]["clock_stops"].as_u64().unwrap_or(0)
    };
    let before = stops(&grid);
    grid.kill("keeper-1 keeper-2 keeper-3");
    grid.start("keeper-1 keeper-2 keeper-3");
    eventually("the source doubts its clock", || stops(&grid) > before);

    let offer = proto::Offer { request: 1, payload: "old".into(), made_us, ..Default::default() };
    requests.send(proto::PublishRequest { open: None, offers: vec![offer] }).unwrap();
    let end = loop {
        match replies.message().await {
            Ok(reply) => assert_eq!(reply.unwrap().outcomes, []),
            Err(end) => break end,
        }
    };
    assert_eq!((end.code(), end.message().contains("clock")), (Code::Unavailable, true), "{end}");
}

/// A stop of the clock until then ends no call, so an offer that was dated by such a reading would look young.
#[tokio::test]
async fn a_call_shows_no_clock_before_it_has_opened() {
    let mut grid = Grid::running();
    grid.publish("first");
    // A worker shows its counters after it has replied. A call that saw this one rise would say that the source is busy.
    eventually("the count", || grid.ok("status source-1 --json").contains(r#""acknowledged":"#));
    grid.kill("keeper-1 keeper-2");
    let publisher = Some(proto::Publisher { id: "dated".into(), ..Default::default() });
    let open = Some(proto::Open { publisher, clock: true, progress: true, ..Default::default() });
    let requests = tokio_stream::once(proto::PublishRequest { open, offers: Vec::new() });
    let mut stub = RankcastClient::new(channel(&grid, "source-1/api.sock").await);
    let mut replies = stub.publish(requests).await.unwrap().into_inner();
    assert_eq!(replies.message().await.unwrap(), Some(proto::PublishReply::default()));
}
