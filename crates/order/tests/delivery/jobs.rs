//! A job of full batches among small ones, on a narrow link.

use std::time::Duration;

use rankcast_topology::{StreamId, draft::Capacity};
use rankcast_wire::api::Start;

use crate::{
    chain,
    log::{KEEP, RETENTION},
    world::{World, secs},
};

/// How many small batches expire, of those that come 4 s or more after a job of full ones.
fn lost_after_a_job(mbit: f64, delay_ms: f64, keep: Duration) -> u64 {
    let mut sample = chain();
    let link = sample.draft.links.iter_mut().find(|link| link.name == "b--x").unwrap();
    (link.capacity_mbit, link.delay_ms) = (Some(Capacity::Both(mbit)), delay_ms);
    let mut world = World::new(&sample, 1);
    world.log.keep = keep;
    world.live.cut.extend([world.id("x"), world.id("y")]);
    let client = world.subscribe("x", Start::At(1));
    world.load(90, 100, secs(10));
    world.load(100, 48_000, secs(3));
    world.load(90, 100, secs(4));
    let after = world.log.extent.next;
    world.load(90, 100, secs(if keep == RETENTION { 120 } else { 240 }));
    let client = &world.clients[client];
    assert!(client.next > after);
    assert!(
        keep == RETENTION || client.next + 5 * 90 > world.log.extent.next,
        "it is not current at {}",
        client.next
    );
    client.gaps.iter().map(|(seqs, _)| seqs.end.saturating_sub(seqs.start.max(after))).sum()
}

#[test]
fn the_tests_keep_batches_for_as_long_as_a_topology_does_by_default() {
    let mut sample = chain();
    sample.draft.streams[0].keep_s = None;
    assert_eq!(sample.mesh().keep(StreamId(0)), KEEP);
}

#[test]
fn a_job_of_full_batches_costs_no_later_ones_on_a_very_narrow_and_long_link() {
    assert_eq!(lost_after_a_job(2.0, 100.0, RETENTION), 0);
    assert_eq!(lost_after_a_job(1.0, 300.0, RETENTION), 0);
}

#[test]
fn a_job_of_full_batches_costs_no_later_ones_while_the_log_keeps_them() {
    assert_eq!(lost_after_a_job(1.0, 300.0, KEEP), 0);
}
