//! `sealed = true`, as an operator and a publisher meet it.

use std::{fs, path::Path};

use rankcast_client::{
    Outcome,
    proto::{self, rankcast_client::RankcastClient},
};
use tokio_stream::StreamExt;

use crate::{
    grid::{Grid, noise},
    history::traced,
    outcomes::channel,
};

const APPLY: &str = "topology apply --yes --wait 50s";

fn seal(grid: &Grid) {
    grid.edit("topology.toml", "name = \"north\"\n", "name = \"north\"\nsealed = true\n");
    grid.ok(APPLY);
}

fn rotate(grid: &Grid, node: &str) {
    let [old, new] = ["show", "rotate"].map(|verb| grid.ok(&format!("keygen {verb} {node}")));
    grid.edit("topology.toml", old.trim(), new.trim());
    grid.ok(APPLY);
}

fn holds(path: &Path, wanted: &[u8]) -> bool {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| holds(&entry.path(), wanted)),
        Err(_) => fs::read(path).is_ok_and(|bytes| bytes.windows(wanted.len()).any(|it| it == wanted)),
    }
}

#[test]
fn no_disk_holds_a_sealed_command_or_its_hash_and_each_still_verifies() {
    let grid = Grid::running();
    grid.publish("open-breaker-17");
    seal(&grid);
    grid.publish("trip-breaker-18 trip-breaker-18 trip-breaker-19");
    let full = noise(49_152);
    grid.pipe("publish source-1 --timeout 50s --wait all", &full);
    let hashes = [2, 3, 4, 5].map(|seq| traced(&grid, seq, 2)["hash"].as_str().unwrap().to_owned());
    assert_ne!(hashes[0], hashes[1], "equal commands look alike");
    for (command, is_open) in [(&b"open-breaker-17"[..], true), (b"trip-breaker-18", false), (&full, false)] {
        assert_eq!(holds(&grid.path("."), &command[..15]), is_open);
        assert_eq!(holds(&grid.path("."), &rankcast_wire::batch_hash(command).0[..8]), is_open);
    }

    grid.delivers("receiver-2", "open-breaker-17 trip-breaker-18 trip-breaker-18 trip-breaker-19");
    grid.ok("subscribe receiver-1 --from oldest --count 5 --out saved --headers");
    let saved = |seq: u64| format!("saved/north-{seq:020}.batch");
    assert!(fs::read(grid.path(&saved(5))).unwrap() == full);
    for (seq, hash) in (2..).zip(hashes) {
        assert!(grid.ok(&format!("verify {}", saved(seq))).contains(&hash));
        grid.write(&saved(seq), "trip-breaker-20");
        grid.fails(&format!("verify {}", saved(seq)), "NOT VERIFIED");
    }
}

#[test]
fn a_job_resumes_at_a_standby_after_a_change_of_key_and_a_consumer_answers() {
    let mut grid = Grid::running();
    seal(&grid);
    let job = |source| format!("publish {source} --id job --resume --format lines --timeout 50s");
    grid.pipe(&job("source-1"), b"a\nb");
    rotate(&grid, "receiver-1");
    grid.kill("source-1");
    grid.ok("takeover standby-1");
    assert!(grid.run(&job("standby-1"), b"a\nx\nc").err.contains("differ from those given"));
    grid.pipe(&job("standby-1"), b"a\nb\nc");
    grid.delivers("receiver-1", "a b c");
    grid.kill("receiver-1");
    grid.start("receiver-1");
    grid.delivers("receiver-1", "a b c");
    let _echo = grid.spawn("subscribe receiver-1 --consumer echo --exec cat --reply");
    let reply = grid.pipe("publish standby-1 --replies --wait receiver-1 --timeout 50s", b"status");
    assert!(str::from_utf8(&reply).unwrap().contains("\"status\""));
}

/// What the standby answers to a publisher's first request.
async fn offer_again(grid: &Grid, id: &str, payload: &'static str) -> Outcome {
    let publisher = Some(proto::Publisher { id: id.into(), ..Default::default() });
    let request = proto::PublishRequest {
        open: Some(proto::Open { publisher, ..Default::default() }),
        offers: vec![proto::Offer { request: 1, payload: payload.into(), ..Default::default() }],
    };
    let mut client = RankcastClient::new(channel(grid, "standby-1/api.sock").await);
    let replies = client.publish(tokio_stream::once(request)).await.unwrap().into_inner();
    replies.filter_map(|reply| reply.unwrap().outcomes.pop()).next().await.unwrap().into()
}

#[tokio::test]
async fn a_retry_is_recognised_under_whichever_key_it_was_first_sent() {
    let grid = Grid::running();
    let send = |id: &str| grid.pipe(&format!("publish source-1 --timeout 50s --id {id}"), id.as_bytes());
    send("open");
    seal(&grid);
    send("former");
    rotate(&grid, "source-1");
    send("present");
    grid.ok("takeover standby-1");
    for (seq, id) in (1..).zip(["open", "former", "present"]) {
        assert_eq!(offer_again(&grid, id, id).await, Outcome::Committed(Some(seq)));
        assert!(format!("{:?}", offer_again(&grid, id, "other").await).contains("other bytes"));
    }
}

#[test]
fn apply_fails_while_a_writer_and_its_keepers_may_go_on_under_the_earlier_key() {
    let mut grid = Grid::running();
    seal(&grid);
    grid.kill("source-1 keeper-1 keeper-2");
    let [old, new] = ["show", "rotate"].map(|verb| grid.ok(&format!("keygen {verb} receiver-2")));
    grid.edit("topology.toml", old.trim(), new.trim());
    grid.is_not_in_effect("topology apply --yes --wait 1s", "under its earlier key");
    grid.start("source-1 keeper-1 keeper-2");
    grid.ok(APPLY);
}

/// A writer beyond a cut might go on under a key of its own side's, which the new reader would lack.
#[test]
fn a_new_reader_is_admitted_only_once_the_writer_has_its_version() {
    let mut grid = Grid::running();
    grid.edit("topology.toml", "name = \"receiver-2\"\n", "name = \"receiver-2\"\ntakes = []\n");
    seal(&grid);
    grid.kill("source-1 standby-1");
    grid.edit("topology.toml", "takes = []\n", "");
    for wait in ["1s", "0s", "1s"] {
        grid.is_not_in_effect(&format!("topology apply --yes --wait {wait}"), "stream north");
    }
    grid.start("source-1 standby-1");
    grid.ok(APPLY);
    grid.publish("a");
    grid.delivers("receiver-2", "a");
}
