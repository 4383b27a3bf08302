//! Publishers that offer more than the stream admits.

use rankcast_client::{
    Outcome,
    proto::{self, rankcast_client::RankcastClient},
};
use tokio::sync::mpsc;
use tokio_stream::wrappers::UnboundedReceiverStream;

use crate::{grid::Grid, outcomes::channel};

#[tokio::test]
async fn a_plain_client_that_is_pushed_back_with_tiny_offers_keeps_its_connection() {
    let mut grid = Grid::with_rate(20);
    grid.start_all();
    grid.publish("first");
    let (requests, outgoing) = mpsc::unbounded_channel();
    let publisher = Some(proto::Publisher { id: "plain".into(), ..Default::default() });
    let open = Some(proto::Open { publisher, ..Default::default() });
    requests.send(proto::PublishRequest { open, offers: Vec::new() }).unwrap();
    let mut stub = RankcastClient::new(channel(&grid, "source-1/api.sock").await);
    let mut replies = stub.publish(UnboundedReceiverStream::new(outgoing)).await.unwrap().into_inner();
    // More than fill the call's window, each in a frame of its own.
    for request in 1..=100_000 {
        let offers = vec![proto::Offer { request, payload: "open breaker 7".into(), ..Default::default() }];
        requests.send(proto::PublishRequest { open: None, offers }).unwrap();
        tokio::task::yield_now().await;
    }
    let until = tokio::time::Instant::now() + std::time::Duration::from_secs(2);
    while tokio::time::Instant::now() < until {
        let outcomes = replies.message().await.unwrap().unwrap().outcomes;
        assert!(outcomes.into_iter().all(|outcome| matches!(outcome.into(), Outcome::Committed(_))));
    }
}
