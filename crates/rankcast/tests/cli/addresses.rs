//! `publish --to`, and what subscribers elsewhere see of such a batch.

use rankcast_client::{
    Error, Kind, Outcome, Start, Subscriber,
    proto::{self, event, rankcast_client::RankcastClient},
};
use tokio_stream::StreamExt;

use crate::{
    grid::{Grid, eventually},
    outcomes::{channel, open},
    receipts::{failure, with_a_group},
};

/// Publishes `a`, `b` for `receiver-1` alone, `c`, and `d` and `e` for it alone.
fn mixed() -> Grid {
    let grid = Grid::running();
    for (words, to) in
        [("a", "all"), ("b", "receiver-1"), ("c", "receiver-1,receiver-2"), ("d\ne", "receiver-1")]
    {
        grid.pipe(&format!("publish source-1 --format lines --timeout 50s --to {to}"), words.as_bytes());
    }
    grid
}

#[test]
fn a_batch_reaches_only_the_subscribers_of_those_who_were_its_addressees() {
    let mut grid = with_a_group();
    assert!(failure(&grid, "--to east,west").contains("not sent: no receiver or group is named \"west\""));
    assert!(failure(&grid, "--to=").contains("not sent"));
    grid.kill("receiver-2");
    grid.pipe("publish source-1 --timeout 50s --to east --wait all", b"a");
    grid.start("receiver-2");
    grid.edit("topology.toml", "name = \"receiver-2\"\n", "name = \"receiver-2\"\ngroups = ['east']\n");
    grid.ok("topology apply --yes --wait 50s");
    grid.pipe("publish source-1 --timeout 50s --to east", b"b");
    grid.delivers("receiver-1", "a b");
    grid.delivers("receiver-2", "b");
    grid.ok("subscribe receiver-1 --from oldest --count 1 --out saved --headers");
    assert!(grid.ok("verify saved/north-00000000000000000001.batch").contains("to         receiver-1\n"));
}

#[tokio::test]
async fn a_consumers_position_moves_past_others_batches_but_never_past_its_own_unacknowledged() {
    let grid = mixed();
    let mut subscriber = Subscriber::new(grid.endpoints(["receiver-2"]), [Start::Oldest("north".into())])
        .named("c")
        .passed(true);
    let mut after_own = Vec::new();
    while subscriber.positions().all(|position| position.next < 6) {
        if let Kind::Batch(_) = subscriber.next().await.unwrap().kind {
            after_own.extend(subscriber.positions().cloned());
        }
    }
    for (position, resumes_at) in after_own.iter().zip(["/north/3\n", "/north/6\n"]) {
        subscriber.consumer().unwrap().ack(position).unwrap();
        subscriber.flush().await.unwrap();
        assert!(grid.ok("consumers list receiver-2").ends_with(resumes_at));
    }
}

#[tokio::test]
async fn a_client_that_does_not_know_passed_gets_a_gap_that_it_can_read() {
    let grid = mixed();
    for passed in [false, true] {
        let first = proto::SubscribeRequest {
            starts: vec![Start::Oldest("north".into()).into()],
            passed,
            ..Default::default()
        };
        let mut client = RankcastClient::new(channel(&grid, "receiver-2/api.sock").await);
        let mut replies = client
            .subscribe(tokio_stream::once(first).chain(tokio_stream::pending()))
            .await
            .unwrap()
            .into_inner();
        let mut next = 1;
        while next < 6 {
            for event in replies.message().await.unwrap().unwrap().events {
                let seqs = match event.kind.unwrap() {
                    event::Kind::Batch(batch) if [1, 3].contains(&batch.seq) => batch.seq..batch.seq + 1,
                    event::Kind::Passed(it) if passed && it.history != 0 => it.first..it.next,
                    event::Kind::Gap(it)
                        if !passed && it.passed && it.cause() == proto::gap::Cause::Expired =>
                    {
                        it.first..it.next
                    }
                    event::Kind::Begin(_) | event::Kind::State(_) => continue,
                    other => panic!("{other:?}"),
                };
                assert_eq!(std::mem::replace(&mut next, seqs.end), seqs.start);
            }
        }
    }
}

#[tokio::test]
async fn a_repeat_is_committed_although_its_group_has_gone() {
    let grid = with_a_group();
    grid.pipe("publish source-1 --timeout 50s --id p --to east", b"a");
    grid.edit("topology.toml", "groups = ['East']\n", "");
    grid.ok("topology apply --yes --wait 50s");
    let publisher = Some(proto::Publisher { id: "p".into(), ..Default::default() });
    let repeat = proto::PublishRequest {
        open: Some(proto::Open { publisher, ..Default::default() }),
        offers: vec![proto::Offer {
            request: 1,
            payload: "a".into(),
            to: vec!["east".into()],
            ..Default::default()
        }],
    };
    let mut client = RankcastClient::new(channel(&grid, "source-1/api.sock").await);
    let replies = client.publish(tokio_stream::once(repeat)).await.unwrap().into_inner();
    let outcome = replies.filter_map(|reply| reply.unwrap().outcomes.pop()).next().await.unwrap();
    assert_eq!(Outcome::from(outcome), Outcome::Committed(Some(1)));
}

#[tokio::test]
async fn small_batches_with_long_lists_of_addressees_can_be_sent_together() {
    let grid = Grid::running();
    let (mut publisher, mut receipts) = (open(&grid, "source-1").await, Vec::new());
    for _ in 0..100 {
        receipts.push(publisher.send_to(["receiver-1"; 1000], "a".into(), None).await.unwrap());
    }
    let too_long = publisher.send_to(vec!["receiver-1"; 100_000], "a".into(), None).await;
    assert!(matches!(too_long, Err(Error::NotSent(_))));
    receipts.push(publisher.send_to(vec!["receiver-1"; 53_000], "a".into(), None).await.unwrap());
    for receipt in receipts {
        receipt.await.unwrap();
    }
}

#[test]
fn a_job_is_not_resumed_for_other_addressees() {
    let grid = Grid::running();
    let job = "publish source-1 --format lines --timeout 50s --id job --resume --to";
    grid.pipe(&format!("{job} receiver-1"), b"a");
    let other = grid.run(&format!("{job} receiver-2"), b"a\nb");
    assert!(!other.status.success() && other.err.contains("other addressees"), "{}", other.err);
    grid.pipe(&format!("{job} receiver-1"), b"a\nb");
    grid.delivers("receiver-1", "a b");
}

#[test]
fn no_batch_is_committed_to_a_groups_former_member_once_apply_has_succeeded() {
    let mut grid = crate::receipts::add_a_group(Grid::running_with_manual_failover());
    grid.pipe("publish source-1 --timeout 50s --to east", b"a");
    // A dead writer may have left a signed batch with the keepers, which the next would commit.
    grid.kill("source-1");
    let text = grid.read("topology.toml");
    let group = text.lines().find(|line| line.starts_with("groups")).unwrap();
    grid.edit("topology.toml", group, "");
    grid.edit("topology.toml", "name = \"receiver-2\"\n", &format!("name = \"receiver-2\"\n{group}\n"));
    for _ in 0..2 {
        grid.is_not_in_effect("topology apply --yes --wait 1s", "of stream north have not changed yet");
    }
    grid.ok("takeover standby-1");
    eventually("the change", || grid.run("topology apply --yes --wait 1s", b"").status.success());
    grid.pipe("publish standby-1 --timeout 50s --to east", b"b");
    grid.delivers("receiver-2", "b");
}

#[test]
fn a_change_of_groups_succeeds_only_for_a_command_that_has_seen_it_take_effect() {
    let grid = crate::receipts::add_a_group(Grid::running());
    let text = grid.read("topology.toml");
    let group = text.lines().find(|line| line.starts_with("groups")).unwrap();
    grid.edit("topology.toml", "name = \"receiver-2\"\n", &format!("name = \"receiver-2\"\n{group}\n"));
    for blind in ["--via relay-1", "--wait 0s"] {
        eventually("the version", || {
            grid.run(&format!("topology apply --yes {blind}"), b"").status.code() != Some(1)
        });
        grid.is_not_in_effect(&format!("topology apply --yes {blind}"), "is in force, but not yet in effect");
    }
    grid.ok("topology apply --yes --wait 50s");
    grid.pipe("publish source-1 --standby standby-1 --timeout 50s --to east", b"a");
    grid.delivers("receiver-2", "a");

    grid.edit("topology.toml", "\nt = 4", "\nt = 3");
    grid.ok("topology apply --yes --wait 0s");
}
