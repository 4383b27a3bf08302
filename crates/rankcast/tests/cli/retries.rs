//! What a plain gRPC client is told when it offers a number again.

use rankcast_client::proto::{
    self,
    outcome::{Committed, Kind, Unknown},
    rankcast_client::RankcastClient,
};
use tokio::sync::mpsc;
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::Streaming;

use crate::{grid::Grid, outcomes::channel, receipts::with_a_group};

struct Call {
    requests: mpsc::UnboundedSender<proto::PublishRequest>,
    replies: Streaming<proto::PublishReply>,
}

impl Call {
    async fn open(grid: &Grid) -> Self {
        Self::open_at(grid, "source-1/api.sock").await
    }

    async fn open_at(grid: &Grid, socket: &str) -> Self {
        let mut stub = RankcastClient::new(channel(grid, socket).await);
        let (requests, outgoing) = mpsc::unbounded_channel();
        let publisher = Some(proto::Publisher { id: "dispatch".into(), ..Default::default() });
        let open = Some(proto::Open { publisher, instance: 7, ..Default::default() });
        requests.send(proto::PublishRequest { open, offers: Vec::new() }).unwrap();
        let mut replies = stub.publish(UnboundedReceiverStream::new(outgoing)).await.unwrap().into_inner();
        replies.message().await.unwrap().unwrap().opened.unwrap();
        Self { requests, replies }
    }

    async fn offer(&mut self, offer: proto::Offer) -> Kind {
        self.outcome(offer).await.kind.unwrap()
    }

    async fn outcome(&mut self, offer: proto::Offer) -> proto::Outcome {
        self.requests.send(proto::PublishRequest { open: None, offers: vec![offer] }).unwrap();
        self.replies.message().await.unwrap().unwrap().outcomes.remove(0)
    }
}

fn command() -> proto::Offer {
    proto::Offer {
        request: 1,
        payload: "open breaker 7".into(),
        valid_for_ms: Some(30_000),
        ..Default::default()
    }
}

/// A grid that has committed the command as batch 2, and the call that did so or a later one.
async fn after_the_commit(is_same_call: bool) -> (Grid, Call) {
    let grid = Grid::running_with_manual_failover();
    grid.publish("first");
    let mut call = Call::open(&grid).await;
    assert_eq!(call.offer(command()).await, Kind::Committed(Committed { seq: Some(2) }));
    let call = if is_same_call { call } else { Call::open(&grid).await };
    (grid, call)
}

#[tokio::test]
async fn a_retry_with_less_validity_is_committed_under_its_first_number() {
    let (_grid, mut call) = after_the_commit(false).await;
    for valid_for_ms in [Some(29_000), Some(0), None] {
        let outcome = call.offer(proto::Offer { valid_for_ms, ..command() }).await;
        assert_eq!(outcome, Kind::Committed(Committed { seq: Some(2) }));
    }
}

#[tokio::test]
async fn no_offer_of_a_committed_number_is_told_that_it_was_not_sent() {
    for is_same_call in [false, true] {
        let (grid, mut call) = after_the_commit(is_same_call).await;
        for other in [
            proto::Offer { payload: "other".into(), ..command() },
            proto::Offer { payload: "".into(), ..command() },
            proto::Offer { to: vec!["receiver-1".into()], ..command() },
            proto::Offer { to: vec!["nobody".into()], ..command() },
        ] {
            let outcome = call.offer(other).await;
            assert!(matches!(outcome, Kind::Unknown(Unknown { refused: true, .. })), "{outcome:?}");
        }
        let next = || proto::Offer { request: 2, to: vec!["nobody".into()], ..command() };
        assert!(matches!(call.offer(next()).await, Kind::NotSent(_)));

        // A former writer turns offers away unread.
        grid.ok("takeover standby-1");
        let outcome = call.offer(command()).await;
        assert!(
            matches!(outcome, Kind::Committed(_) | Kind::Unknown(Unknown { refused: false, .. })),
            "{outcome:?}"
        );
    }
}

#[tokio::test]
async fn a_retry_at_a_new_writer_is_told_its_first_addressees_though_the_group_has_grown() {
    let grid = with_a_group();
    let offer = |request| proto::Offer { request, to: vec!["east".into()], ..command() };
    let first = Call::open(&grid).await.outcome(offer(1)).await;
    grid.edit("topology.toml", "name = \"receiver-2\"\n", "name = \"receiver-2\"\ngroups = ['east']\n");
    grid.ok("topology apply --yes --wait 50s");
    grid.ok("takeover standby-1");
    let mut call = Call::open_at(&grid, "standby-1/api.sock").await;
    assert_eq!(call.outcome(offer(1)).await, first);
    assert!(![&b""[..], &call.outcome(offer(2)).await.addressees].contains(&&first.addressees[..]));
}
